# An index on a Delta Lake table followed a reused column id

**Found by** an independent check of the Delta Lake support, on generated logs. Not released.

**Symptom.** A lookup of key 2 returned the rows of key 1, whose other column was 2.

**Cause.** An index follows its key's field id through renames, and two commits gave that id to another column. With mapping by id, the field id was the mapping id, and Spark's `assignColumnIdAndPhysicalName` numbers the columns of a replaced table from 1 again. Sail does so too, but changes the table's id. Otherwise the field id is a hash of the physical name, and the end of column mapping makes the logical names physical.

**Fix.** With mapping by id, the field id is a hash of both the physical name and the mapping id. A schema without column mapping says so, and a field id that has changed its name in it counts as another column. Both commits now rebuild the index.

**Tests.** `test_the_index_does_not_follow_a_reused_id_or_physical_name`.

**Cost.** None: both commits replace every data file.
