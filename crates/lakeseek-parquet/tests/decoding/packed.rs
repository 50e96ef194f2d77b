//! Packed rows decode to the file's own rows, for every column type.

use arrow::array::UInt64Array;
use arrow::compute::take_record_batch;
use lakeseek_parquet::{FileScanner, RowPacker};
use rand::prelude::*;

use crate::generator::generate_file;
use crate::support::{
    block_on, get_rows, index_file, list_seeds, read_with_library, sample_rows, sample_size,
};

#[test]
fn packed_rows_match_the_ordinary_reader_and_corruption_does_not_panic() {
    let (mut packed_count, mut declined_count) = (0, 0);
    for seed in list_seeds(200) {
        println!("seed {seed}");
        let random = &mut StdRng::seed_from_u64(seed);
        let row_count = sample_size(random, 3000);
        let file = generate_file(random, row_count as usize, None);
        let (indexed, all_rows) = (index_file(&file).unwrap(), read_with_library(&file));
        let decoder = indexed.select_all();
        let open_packer = async { RowPacker::open(&FileScanner::open(file, None).await?).await };
        let mut packer = block_on(open_packer).unwrap();
        for location in indexed.locations.iter().cycle().take(6) {
            let rows = sample_rows(random, get_rows(location));
            let Some(packed) = packer.pack_rows(&rows, usize::MAX) else {
                assert!(rows.row_count() > 100, "a small row set was declined");
                declined_count += 1;
                continue;
            };
            packed_count += 1;
            let expected =
                take_record_batch(&all_rows, &UInt64Array::from_iter_values(rows.iter()));
            let actual = decoder.decode_packed(&packed, rows.row_count()).unwrap();
            assert_eq!(actual.columns(), expected.unwrap().columns());
            assert_eq!(packer.pack_rows(&rows, packed.len() - 1), None);
            assert!(
                decoder
                    .decode_packed(&packed[..packed.len() - 1], rows.row_count())
                    .is_err()
            );
            for _ in 0..10 {
                let mut corrupt = packed.to_vec();
                *corrupt.choose_mut(random).unwrap() = random.random();
                if let Ok(batch) = decoder.decode_packed(&corrupt, rows.row_count()) {
                    assert_eq!(batch.num_rows() as u64, rows.row_count());
                }
            }
        }
    }
    assert!(
        packed_count > 50 * declined_count,
        "{packed_count} packed, {declined_count} declined"
    );
}
