//! One row of the table and its 12 columns.

use super::{Random, Stream, TimeRange, mix_bits};

const ARTIST_COUNT: u64 = 400_000;
const ALBUMS_PER_ARTIST: u64 = 4;
/// The width of artist and album ids, chosen so that a clustered row takes about 31 bytes.
const CATALOG_ID_BITS: u32 = 36;
const TRACK_PREFIX: &[u8] = b"ravel:track:";
const TRACK_DIGITS: &[u8; 62] = b"0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz";
/// A track id has 22 base-62 digits, like a 128-bit identifier.
const TRACK_ID_LENGTH: usize = TRACK_PREFIX.len() + 22;

const COUNTRIES: [&str; 24] = [
    "US", "BR", "GB", "DE", "MX", "IN", "FR", "ID", "ES", "CA", "JP", "IT", "AU", "NL", "SE", "PH",
    "TR", "PL", "AR", "NG", "ZA", "KR", "EG", "NO",
];
const PLATFORMS: [&str; 7] = [
    "android",
    "ios",
    "desktop",
    "web_player",
    "speaker",
    "car",
    "tv",
];
const CONTEXTS: [&str; 6] = ["playlist", "album", "radio", "library", "search", "artist"];
const SKIP_REASONS: [&str; 4] = ["next_button", "stopped", "back_button", "logout"];

/// A column of the table, in schema order.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Column {
    ListenerId,
    PlayedAt,
    TrackId,
    ArtistId,
    AlbumId,
    MsPlayed,
    Country,
    Platform,
    Context,
    EndReason,
    Shuffle,
    Skipped,
}

impl Column {
    pub const ALL: [Self; 12] = [
        Self::ListenerId,
        Self::PlayedAt,
        Self::TrackId,
        Self::ArtistId,
        Self::AlbumId,
        Self::MsPlayed,
        Self::Country,
        Self::Platform,
        Self::Context,
        Self::EndReason,
        Self::Shuffle,
        Self::Skipped,
    ];

    /// The projection of lookups with a time window.
    pub const NARROW: [Self; 4] = [
        Self::PlayedAt,
        Self::TrackId,
        Self::ArtistId,
        Self::MsPlayed,
    ];

    /// The projection of lookups by track.
    pub const BY_TRACK: [Self; 3] = [Self::ListenerId, Self::PlayedAt, Self::MsPlayed];

    pub fn get_name(self) -> &'static str {
        match self {
            Self::ListenerId => "listener_id",
            Self::PlayedAt => "played_at",
            Self::TrackId => "track_id",
            Self::ArtistId => "artist_id",
            Self::AlbumId => "album_id",
            Self::MsPlayed => "ms_played",
            Self::Country => "country",
            Self::Platform => "platform",
            Self::Context => "context",
            Self::EndReason => "end_reason",
            Self::Shuffle => "shuffle",
            Self::Skipped => "skipped",
        }
    }

    /// Returns the Iceberg field id.
    pub fn get_field_id(self) -> i32 {
        self as i32 + 1
    }
}

/// One cell. Timestamps are integers in microseconds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Value<'a> {
    Null,
    Boolean(bool),
    Integer(i64),
    Text(&'a [u8]),
}

/// Holds a formatted track id, so that reading a cell does not allocate.
pub struct TextBuffer([u8; TRACK_ID_LENGTH]);

impl Default for TextBuffer {
    fn default() -> Self {
        let mut bytes = [0; TRACK_ID_LENGTH];
        bytes[..TRACK_PREFIX.len()].copy_from_slice(TRACK_PREFIX);
        Self(bytes)
    }
}

impl TextBuffer {
    pub fn format_track_id(&mut self, track: u32) -> &[u8] {
        let mut random = Random::new(0, Stream::Track, track.into());
        for digits in self.0[TRACK_PREFIX.len()..].chunks_mut(8) {
            let mut fraction = random.sample_bits();
            for digit in digits {
                let product = u128::from(fraction) * TRACK_DIGITS.len() as u128;
                *digit = TRACK_DIGITS[(product >> 64) as usize];
                fraction = product as u64;
            }
        }
        &self.0
    }
}

#[inline]
fn get_album_number(track: u32) -> u64 {
    mix_bits(!u64::from(track)) % (ARTIST_COUNT * ALBUMS_PER_ARTIST)
}

#[inline]
pub fn get_artist_number(track: u32) -> u64 {
    get_album_number(track) % ARTIST_COUNT
}

/// One play of one track, in compact form.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Play {
    pub listener_id: i64,
    pub played_at: i64,
    pub track: u32,
    pub ms_played: u32,
    country_index: u8,
    platform_index: u8,
    context_index: Option<u8>,
    skip_reason_index: Option<u8>,
    shuffle: Option<bool>,
}

impl Play {
    /// Samples the columns that do not follow from the arguments.
    #[inline]
    pub(super) fn sample(
        listener_id: i64,
        played_at: i64,
        track: u32,
        random: &mut Random,
    ) -> Self {
        let mut listener_random = Random::new(0, Stream::ListenerId, listener_id as u64);
        let country_index = listener_random.sample_skewed(COUNTRIES.len()) as u8;
        let platform_index = if random.sample_percent(75) {
            listener_random.sample_skewed(PLATFORMS.len())
        } else {
            random.sample_skewed(PLATFORMS.len())
        };
        let track_length_ms = 120_000 + mix_bits(track.into()) % 240_000;
        let is_skipped = random.sample_percent(30);
        let unplayed_limit_ms = if is_skipped { track_length_ms } else { 2_000 };
        Self {
            listener_id,
            played_at,
            track,
            ms_played: (track_length_ms - random.sample_below(unplayed_limit_ms)) as u32,
            country_index,
            platform_index: platform_index as u8,
            context_index: random
                .sample_percent(92)
                .then(|| random.sample_skewed(CONTEXTS.len()) as u8),
            skip_reason_index: is_skipped.then(|| random.sample_skewed(SKIP_REASONS.len()) as u8),
            shuffle: random.sample_percent(98).then(|| random.sample_percent(40)),
        }
    }

    /// Returns a row whose other columns are constant, so that it takes little space.
    pub fn from_padding_key(listener_id: i64, played_at: i64) -> Self {
        Self {
            listener_id,
            played_at,
            track: 0,
            ms_played: 0,
            country_index: 0,
            platform_index: 0,
            context_index: None,
            skip_reason_index: None,
            shuffle: None,
        }
    }

    pub fn is_in_any(&self, ranges: &[TimeRange]) -> bool {
        ranges.iter().any(|range| range.contains(self.played_at))
    }

    #[inline(always)]
    pub fn get_value<'a>(&self, column: Column, buffer: &'a mut TextBuffer) -> Value<'a> {
        let get_text =
            |names: &[&'static str], index: u8| Value::Text(names[usize::from(index)].as_bytes());
        let get_catalog_id =
            |ordinal| Value::Integer((mix_bits(ordinal) >> (64 - CATALOG_ID_BITS)) as i64);
        match column {
            Column::ListenerId => Value::Integer(self.listener_id),
            Column::PlayedAt => Value::Integer(self.played_at),
            Column::TrackId => Value::Text(buffer.format_track_id(self.track)),
            Column::ArtistId => get_catalog_id(!get_artist_number(self.track)),
            Column::AlbumId => get_catalog_id(get_album_number(self.track)),
            Column::MsPlayed => Value::Integer(self.ms_played.into()),
            Column::Country => get_text(&COUNTRIES, self.country_index),
            Column::Platform => get_text(&PLATFORMS, self.platform_index),
            Column::Context => self
                .context_index
                .map_or(Value::Null, |index| get_text(&CONTEXTS, index)),
            Column::EndReason => self
                .skip_reason_index
                .map_or(Value::Text(b"track_done"), |index| {
                    get_text(&SKIP_REASONS, index)
                }),
            Column::Shuffle => self.shuffle.map_or(Value::Null, Value::Boolean),
            Column::Skipped => Value::Boolean(self.skip_reason_index.is_some()),
        }
    }
}
