//! Segment formats, probing and merging of the lakeseek index.
