//! Finds the smallest shard that has all keys of a file, to check the file's recorded bucket.

use arrow::array::ArrayRef;
use arrow::compute::partition;
use lakeseek_metadata::MAX_SHARD_COUNT;
use lakeseek_source::SchemaError;
use lakeseek_types::{KeyColumns, Shard};

/// Widens `shard` until it has all of `keys`. `None` is the shard of no keys.
pub(super) fn widen_shard(shard: &mut Option<Shard>, keys: &[ArrayRef]) -> Result<(), SchemaError> {
    if shard.is_some_and(|shard| shard.bits == 0) {
        return Ok(());
    }
    let (column, runs) = (KeyColumns::new(keys)?, partition(keys)?);
    for key in runs.ranges().iter().filter_map(|run| column.get(run.start)) {
        let hash = key.bucket_hash();
        let count_common_bits =
            |shard: Shard| shard.bits.min((shard.index ^ hash).trailing_zeros() as u8);
        let bits = shard.map_or(MAX_SHARD_COUNT.ilog2() as u8, count_common_bits);
        *shard = Some(Shard::from_hash(hash, bits));
    }
    Ok(())
}
