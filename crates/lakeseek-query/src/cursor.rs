//! Paging cursors. They hold no server state, so any node continues any page.

use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use serde::{Deserialize, Serialize};

use crate::error::{ErrorCode, LookupError, Result};

const FORMAT_VERSION: u8 = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Cursor {
    /// Of the key, the range, the order, the filter and the time zone.
    pub query_hash: u64,
    /// Of the table's schema and the joined tables, which determine the values of those rows. It is
    /// inverted if `history_hash` digests row positions, which makes release 0.1.0 ask for a restart.
    pub schema_hash: u64,
    /// Of the key's entries in the whole range, which identify its rows there.
    pub history_hash: u128,
    /// The order value of the previous page's last row.
    pub last_value: i64,
}

impl Cursor {
    pub fn encode(&self) -> String {
        BASE64_URL_SAFE_NO_PAD
            .encode(postcard::to_stdvec(&(FORMAT_VERSION, self)).expect("a cursor is serializable"))
    }

    pub fn decode(text: &str) -> Result<Self> {
        let bytes = BASE64_URL_SAFE_NO_PAD.decode(text).unwrap_or_default();
        match postcard::take_from_bytes(&bytes) {
            Ok(((FORMAT_VERSION, cursor), [])) => Ok(cursor),
            _ if bytes
                .first()
                .is_some_and(|version| (1..FORMAT_VERSION).contains(version)) =>
            {
                Err(build_restart_error("the cursor is from an earlier release"))
            }
            _ => {
                Err(ErrorCode::BadRequest
                    .with_message("cursor is not the next_cursor of an answer"))
            }
        }
    }

    pub fn check_lookup(&self, query_hash: u64, schema_hash: u64) -> Result<()> {
        if self.query_hash != query_hash {
            return Err(ErrorCode::BadRequest.with_message(
                "cursor was issued for another key, from, to, filter, time_zone or order",
            ));
        }
        if self.schema_hash != schema_hash {
            return Err(build_restart_error(
                "a joined table, the order column or the table's schema changed since the cursor was issued",
            ));
        }
        Ok(())
    }
}

pub(crate) fn build_restart_error(cause: &str) -> LookupError {
    ErrorCode::HistoryChanged.with_message(format_args!("{cause}; restart from the first page"))
}

pub(crate) fn build_change_error() -> LookupError {
    build_restart_error("the key's rows in the range changed since the cursor was issued")
}
