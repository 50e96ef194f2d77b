//! The demo's table of tracks, which gives the history's track ids their names.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;

use anyhow::Result;
use arrow::array::{ArrayRef, RecordBatch, StringArray};
use arrow::datatypes::{DataType, Field, Schema};
use lakeseek_layout::commit::{FileContent, NewFile, SnapshotChange, TableDefinition, TableWriter};
use lakeseek_layout::writer::FileSummary;
use parquet::arrow::{ArrowWriter, PARQUET_FIELD_ID_META_KEY};

use super::{TABLE_BUCKET, TableEndpoints};
use crate::model::{Listener, Population, TextBuffer, TimeRange, get_artist_number, mix_bits};

pub const TRACKS_TABLE_NAME: &str = "ravel.tracks";
/// The tracks that only other listeners have played get no name, so that the demo starts sooner.
const MAX_LISTENER_COUNT: u64 = 200;
/// Each column's name and comment.
const COLUMNS: [(&str, &str); 3] = [
    ("track_id", "The track's URI"),
    ("title", "The track's title"),
    ("artist", "The name of the track's main artist"),
];
const ADJECTIVES: &str = "Amber Blue Broken Distant Electric Endless Golden Hollow Little Lonely \
                          Midnight Northern Paper Quiet Restless Silver Slow Summer Velvet Wild";
const NOUNS: &str = "Avenue Bridge Daylight Echo Fever Garden Harbor Heart Highway Horizon Letter \
                     Mirror Morning Ocean Rain River Signal Sky Waltz Window";
const FIRST_NAMES: &str = "Ada Amir Bea Caio Dara Elin Femi Hana Ines Jonas Kofi Lena Mateo Nia \
                           Omar Priya Rui Sana Teo Yuki";
const LAST_NAMES: &str = "Alder Berg Costa Diallo Eze Fontaine Gill Haddad Ito Juarez Kaya Lind \
                          Moreau Novak Okafor Park Quist Rao Sol Vega";

/// Creates the table, with the tracks in the base files of the first listeners.
pub async fn create_tracks_table(
    population: &Population,
    endpoints: &TableEndpoints,
) -> Result<()> {
    let listeners = (0..population.listener_count.min(MAX_LISTENER_COUNT)).map(Listener);
    let plays = listeners.flat_map(|it| population.get_series(it).generate_plays(TimeRange::ALL));
    let batch = build_track_batch(&plays.map(|play| play.track).collect())?;
    let mut bytes = Vec::new();
    let mut writer = ArrowWriter::try_new(&mut bytes, batch.schema(), None)?;
    writer.write(&batch)?;
    let summary = FileSummary::from_metadata(&writer.close()?, bytes.len() as u64);

    let (catalog, location) = (
        endpoints.connect_catalog().await?,
        format!("s3://{TABLE_BUCKET}/tracks"),
    );
    let url = format!("{location}/data/tracks.parquet");
    catalog.storage().put(&url, bytes.into()).await?;
    let definition = TableDefinition::new(location, batch.schema());
    let mut table = TableWriter::create(&catalog, TRACKS_TABLE_NAME, definition).await?;
    let file = NewFile::new(&url, FileContent::Data, summary);
    table
        .commit(&SnapshotChange::from_added_files(vec![file]))
        .await?;
    Ok(())
}

fn build_track_batch(tracks: &BTreeSet<u32>) -> Result<RecordBatch> {
    let build_field = |(index, (name, comment)): (usize, &(&str, &str))| {
        Field::new(*name, DataType::Utf8, true).with_metadata(HashMap::from([
            (PARQUET_FIELD_ID_META_KEY.into(), (index + 1).to_string()),
            ("doc".into(), (*comment).into()),
        ]))
    };
    let format_id = |track: u32| {
        String::from_utf8_lossy(TextBuffer::default().format_track_id(track)).into_owned()
    };
    let format_title = |track: u32| choose_words([ADJECTIVES, NOUNS], track.into());
    let format_artist = |track| choose_words([FIRST_NAMES, LAST_NAMES], get_artist_number(track));
    let columns = [
        &format_id as &dyn Fn(u32) -> String,
        &format_title,
        &format_artist,
    ]
    .map(|format| {
        Arc::new(StringArray::from_iter_values(
            tracks.iter().copied().map(format),
        )) as ArrayRef
    });
    let fields = Vec::from_iter(COLUMNS.iter().enumerate().map(build_field));
    Ok(RecordBatch::try_new(
        Arc::new(Schema::new(fields)),
        columns.into(),
    )?)
}

/// Joins one word of each list.
fn choose_words(lists: [&str; 2], mut seed: u64) -> String {
    let choose_word = |list: &'_ str| {
        let words = Vec::from_iter(list.split(' '));
        seed = mix_bits(!seed);
        words[seed as usize % words.len()].to_owned()
    };
    lists.map(choose_word).join(" ")
}
