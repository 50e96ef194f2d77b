//! The `deletion-vector-v1` blob of a Puffin file: a big-endian length, a magic number, a portable
//! 64-bit Roaring bitmap, and a big-endian CRC-32 of the magic number and the bitmap.
//! Delta Lake stores its deletion vectors in the same form.

use roaring::{RoaringBitmap, RoaringTreemap};

const MAGIC: [u8; 4] = [0xd1, 0xd3, 0x39, 0x64];
const TRUNCATED: &str = "the deletion vector is truncated";

/// Decodes a blob whose manifest entry records `cardinality` positions.
pub(super) fn parse_deletion_vector(
    blob: &[u8],
    cardinality: u64,
) -> Result<RoaringTreemap, &'static str> {
    let (length, rest) = blob.split_first_chunk().ok_or(TRUNCATED)?;
    let (body, checksum) = rest.split_last_chunk().ok_or(TRUNCATED)?;
    if u32::from_be_bytes(*length) as usize != body.len() {
        return Err("the deletion vector's length differs from content_size_in_bytes");
    }
    if crc32fast::hash(body) != u32::from_be_bytes(*checksum) {
        return Err("the deletion vector has the wrong checksum");
    }
    let bitmap = body
        .strip_prefix(&MAGIC)
        .ok_or("the deletion vector has the wrong magic number")?;
    parse_positions(bitmap, cardinality)
}

/// Decodes a bitmap that should have `cardinality` positions.
pub(super) fn parse_positions(
    bitmap: &[u8],
    cardinality: u64,
) -> Result<RoaringTreemap, &'static str> {
    let positions = parse_bitmap(bitmap)?;
    if positions.len() != cardinality {
        return Err("the deletion vector's cardinality differs from record_count");
    }
    Ok(positions)
}

/// Unlike `RoaringTreemap::deserialize_from`, drops the empty 32-bit bitmaps that Iceberg's Java
/// library writes, and rejects repeated keys instead of losing their positions.
fn parse_bitmap(bytes: &[u8]) -> Result<RoaringTreemap, &'static str> {
    let (count, mut rest) = bytes.split_first_chunk().ok_or(TRUNCATED)?;
    let mut bitmaps = Vec::new();
    for _ in 0..u64::from_le_bytes(*count) {
        let key;
        (key, rest) = rest.split_first_chunk().ok_or(TRUNCATED)?;
        let bitmap = RoaringBitmap::deserialize_from(&mut rest)
            .map_err(|_| "the deletion vector has an invalid bitmap")?;
        bitmaps.push((u32::from_le_bytes(*key), bitmap));
    }
    if !rest.is_empty() || !bitmaps.is_sorted_by(|left, right| left.0 < right.0) {
        return Err("the deletion vector has unordered keys or trailing bytes");
    }
    Ok(RoaringTreemap::from_bitmaps(
        bitmaps.into_iter().filter(|(_, bitmap)| !bitmap.is_empty()),
    ))
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;
    use proptest::sample::Index;

    use super::*;

    fn frame_bitmap(bitmap: &[u8]) -> Vec<u8> {
        let body = [&MAGIC, bitmap].concat();
        [
            &(body.len() as u32).to_be_bytes(),
            &body[..],
            &crc32fast::hash(&body).to_be_bytes(),
        ]
        .concat()
    }

    /// Produces array, bitset and run containers, on both sides of 2^32.
    fn generate_bitmap() -> impl Strategy<Value = (RoaringTreemap, Vec<u8>)> {
        vec(
            (
                0..3_u64,
                0..200_000_u64,
                prop_oneof![8 => 1..9_u64, 1 => 9_000..9_500_u64],
                1..3_usize,
            ),
            0..5,
        )
        .prop_map(|runs| {
            let mut positions = RoaringTreemap::new();
            for (key, start, length, step) in runs {
                positions.extend(
                    (start..start + length)
                        .step_by(step)
                        .map(|low| key << 32 | low),
                );
            }
            positions.optimize();
            let mut bytes = Vec::new();
            positions.serialize_into(&mut bytes).unwrap();
            (positions, bytes)
        })
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(10_000))]

        #[test]
        fn valid_blobs_parse_and_any_damage_is_detected((positions, bitmap) in generate_bitmap(), index: Index, bit in 0..8_u8) {
            let mut blob = frame_bitmap(&bitmap);
            prop_assert_eq!(parse_deletion_vector(&blob, positions.len()), Ok(positions.clone()));
            prop_assert!(parse_deletion_vector(&blob, positions.len() + 1).is_err());
            prop_assert!(parse_deletion_vector(&blob[..index.index(blob.len())], positions.len()).is_err());
            *index.get_mut(&mut blob) ^= 1_u8 << bit;
            prop_assert!(parse_deletion_vector(&blob, positions.len()).is_err());
        }

        /// Bypasses the checksum, which would reject nearly every mutation.
        #[test]
        fn mutated_bitmaps_fail_or_are_well_formed((_, mut bitmap) in generate_bitmap(), edits in vec((0..80_usize, prop_oneof![Just(0), Just(255), any::<u8>()]), 1..5)) {
            let length = bitmap.len();
            for (index, byte) in edits {
                bitmap[index % length] = byte;
            }
            if let Ok(positions) = parse_bitmap(&bitmap) {
                prop_assert!(positions.iter().is_sorted_by(|left, right| left < right));
                prop_assert_eq!(positions.iter().count() as u64, positions.len());
            }
        }
    }
}
