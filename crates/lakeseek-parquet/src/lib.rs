//! Parquet page scanning, footerless decoding and clustered writing for lakeseek.
