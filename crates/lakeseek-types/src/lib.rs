//! Keys, index entries, shard placement and wire types of lakeseek.
