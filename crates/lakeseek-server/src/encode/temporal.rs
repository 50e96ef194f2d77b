//! ISO 8601 text for dates, times and timestamps, over their whole range and without allocation.

use std::io::Write;

use chrono::{Datelike, NaiveDate};

pub(super) const MICROSECONDS_PER_SECOND: i64 = 1_000_000;
pub(super) const NANOSECONDS_PER_SECOND: i64 = 1_000_000_000;
const SECONDS_PER_DAY: i64 = 86_400;
/// The Gregorian calendar repeats after this many days.
const DAYS_PER_400_YEARS: i64 = 146_097;

/// The text of each number below 100.
const DIGIT_PAIRS: [[u8; 2]; 100] = {
    let (mut pairs, mut value) = ([[0; 2]; 100], 0);
    while value < 100 {
        pairs[value as usize] = [b'0' + value / 10, b'0' + value % 10];
        value += 1;
    }
    pairs
};

pub(super) fn write_date(epoch_days: i64, output: &mut Vec<u8>) {
    let date = NaiveDate::from_epoch_days(epoch_days.rem_euclid(DAYS_PER_400_YEARS) as i32)
        .expect("the date is within 400 years of 1970");
    let year = i64::from(date.year()) + 400 * epoch_days.div_euclid(DAYS_PER_400_YEARS);
    let mut text = *b"0000-00-00";
    set_digits(&mut text[5..7], date.month());
    set_digits(&mut text[8..], date.day());
    if (0..10_000).contains(&year) {
        set_digits(&mut text[..4], year as u32);
        output.extend_from_slice(&text);
    } else {
        write!(output, "{year:+07}").expect("writing to memory cannot fail");
        output.extend_from_slice(&text[4..]);
    }
}

/// Writes the fraction only if it is not zero.
pub(super) fn write_time<const UNITS_PER_SECOND: i64>(value: i64, output: &mut Vec<u8>) {
    let (seconds, fraction) = (value / UNITS_PER_SECOND, value % UNITS_PER_SECOND);
    let (seconds, fraction, mut text) = (seconds as u32, fraction as u32, *b"00:00:00.000000000");
    set_digits(&mut text[..2], seconds / 3_600);
    set_digits(&mut text[3..5], seconds / 60 % 60);
    set_digits(&mut text[6..8], seconds % 60);
    if fraction == 0 {
        return output.extend_from_slice(&text[..8]);
    }
    let end = 9 + UNITS_PER_SECOND.ilog10() as usize;
    set_digits(&mut text[9..end], fraction);
    output.extend_from_slice(&text[..end]);
}

pub(super) fn write_timestamp<const UNITS_PER_SECOND: i64>(
    value: i64,
    has_zone: bool,
    output: &mut Vec<u8>,
) {
    let units_per_day = SECONDS_PER_DAY * UNITS_PER_SECOND;
    write_date(value.div_euclid(units_per_day), output);
    output.push(b'T');
    write_time::<UNITS_PER_SECOND>(value.rem_euclid(units_per_day), output);
    if has_zone {
        output.push(b'Z');
    }
}

/// Fills `digits` with the last digits of `value`.
#[inline(always)]
fn set_digits(digits: &mut [u8], mut value: u32) {
    let (first_digit, pairs) = digits.as_rchunks_mut();
    for pair in pairs.iter_mut().rev() {
        *pair = DIGIT_PAIRS[(value % 100) as usize];
        value /= 100;
    }
    if let [digit] = first_digit {
        *digit = b'0' + (value % 10) as u8;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn timestamps_cover_the_whole_range() {
        let cases = [
            (1_554_189_300_000_000, "2019-04-02T07:15:00Z"),
            (-1, "1969-12-31T23:59:59.999999Z"),
            (i64::MAX, "+294247-01-10T04:00:54.775807Z"),
        ];
        for (microseconds, expected) in cases {
            let mut text = Vec::new();
            write_timestamp::<MICROSECONDS_PER_SECOND>(microseconds, true, &mut text);
            assert_eq!(String::from_utf8(text).unwrap(), expected);
        }
        let mut text = Vec::new();
        write_timestamp::<NANOSECONDS_PER_SECOND>(86_399_102_030_405, false, &mut text);
        assert_eq!(text, b"1970-01-01T23:59:59.102030405");
    }
}
