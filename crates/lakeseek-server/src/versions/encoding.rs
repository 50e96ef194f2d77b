//! The envelope of small index objects: 4 magic bytes, a format version byte, a `postcard` body,
//! and the little-endian CRC-32 of all of those.

use bytes::Bytes;
use lakeseek_storage::Storage;
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::VersionError;

/// A checksum can also fail because of corruption in transit, so a failed read is repeated.
const MAX_READ_ATTEMPTS: usize = 5;

/// A value that is stored as one object.
pub trait StoredFormat: Serialize + DeserializeOwned {
    const MAGIC: [u8; 4];
    const FORMAT_VERSION: u8;

    fn encode(&self) -> Bytes {
        let header = [&Self::MAGIC[..], &[Self::FORMAT_VERSION]].concat();
        let mut bytes = postcard::to_extend(self, header).expect("writing to a Vec cannot fail");
        bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
        bytes.into()
    }

    /// `url` names the origin of `bytes` in errors.
    fn decode(url: &str, bytes: &[u8]) -> Result<Self, VersionError> {
        let build_error = |reason: &str| VersionError::Corrupt {
            url: url.into(),
            reason: reason.into(),
        };
        let (content, _) = bytes
            .split_last_chunk()
            .filter(|(content, checksum)| {
                crc32fast::hash(content) == u32::from_le_bytes(**checksum)
            })
            .ok_or_else(|| build_error("the checksum does not match"))?;
        let (&found, body) = content
            .strip_prefix(&Self::MAGIC)
            .and_then(<[u8]>::split_first)
            .ok_or_else(|| build_error("the magic number does not match"))?;
        if found != Self::FORMAT_VERSION {
            return Err(VersionError::UnsupportedFormat {
                url: url.into(),
                found,
                expected: Self::FORMAT_VERSION,
            });
        }
        postcard::from_bytes(body).map_err(|error| build_error(&error.to_string()))
    }
}

/// Reads and verifies the object at `url`. `Corrupt` means that several reads failed verification.
pub async fn read_object<T: StoredFormat>(storage: &Storage, url: &str) -> Result<T, VersionError> {
    let mut attempt_count = 1;
    loop {
        match T::decode(url, &storage.get(url).await?) {
            Err(VersionError::Corrupt { .. }) if attempt_count < MAX_READ_ATTEMPTS => {
                attempt_count += 1
            }
            result => return result,
        }
    }
}

/// Like [`read_object`], but returns `None` if the object is missing or corrupt.
pub async fn read_intact_object<T: StoredFormat>(
    storage: &Storage,
    url: &str,
) -> Result<Option<T>, VersionError> {
    match read_object(storage, url).await {
        Err(error) if error.get_damaged_url().is_some() => Ok(None),
        result => result.map(Some),
    }
}

pub async fn write_object<T: StoredFormat>(
    storage: &Storage,
    url: &str,
    value: &T,
) -> Result<(), VersionError> {
    Ok(storage.put(url, value.encode()).await?)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::versions::FileIdSet;

    #[test]
    fn every_truncation_and_bit_flip_is_detected() {
        let value = FileIdSet((5..900).chain([1 << 40]).collect());
        let bytes = value.encode();
        assert_eq!(FileIdSet::decode("object", &bytes).unwrap(), value);
        for index in 0..bytes.len() {
            let mut flipped = bytes.to_vec();
            flipped[index] ^= 4;
            for damaged in [&bytes[..index], &flipped] {
                let error = FileIdSet::decode("object", damaged).unwrap_err();
                assert_eq!(error.get_damaged_url(), Some("object"));
            }
        }
    }
}
