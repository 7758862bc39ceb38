//! A time as an operator writes it.

use anyhow::{Context, Result, ensure};
use driftnet_host::quantities;
use jiff::{
    Timestamp,
    tz::{Offset, TimeZone},
};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) enum Moment {
    UnixS(u64),
    /// By shore's clock.
    SecondsAgo(u64),
}

/// Which second of its day a date alone stands for.
#[derive(Clone, Copy)]
pub(super) enum Second {
    First,
    Last,
}

/// The library takes a frame of the stack for each open bracket, and the API reads times inside shore's daemon.
const LONGEST: usize = 100;
/// The names of zones that mean different ones in different countries.
const AMBIGUOUS_ZONES: [&str; 12] =
    ["adt", "ast", "bst", "cdt", "cst", "est", "gst", "ist", "mst", "pst", "sst", "nst"];

impl Moment {
    /// A time of day with no zone is refused, since the crew's and shore's may differ. A date alone is a day in UTC.
    pub fn parse(text: &str, of_a_date: Second) -> Result<Self> {
        let text = text.trim();
        let advice = || {
            format!(
                "{text:?} is not a time with a zone; write one such as \"2026-03-10 14:05Z\" for UTC, \
                 \"2026-03-10 14:05+01:00\", \"3h ago\" or \"now\""
            )
        };
        ensure!(text.len() <= LONGEST, advice());
        if text == "now" {
            return Ok(Self::SecondsAgo(0));
        }
        if let Some(length) = text.strip_suffix("ago") {
            return Ok(Self::SecondsAgo(quantities::duration(length).with_context(advice)?.as_secs()));
        }
        let time_of_day = match of_a_date {
            Second::First => "00:00:00",
            Second::Last => "23:59:59",
        };
        // A text takes a time of day only if it has none, and a zone likewise. Git puts the year between a time and its offset.
        let as_git_writes = text
            .rsplit_once(' ')
            .filter(|it| it.1.starts_with(['+', '-']))
            .map(|(time, offset)| format!("{time} UTC{offset}"));
        let spellings = [format!("{time_of_day} UTC {text}"), format!("{time_of_day} {text}"), text.into()];
        let loosely = || {
            spellings
                .iter()
                .chain(&as_git_writes)
                .find_map(|it| one_reading_of(it))
                .filter(|_| !has_two_meanings(text))
        };
        let by_iso_8601 = text.parse().or_else(|_| format!("{text}T{time_of_day}Z").parse());
        let unix_s = by_iso_8601.map(Timestamp::as_second).ok().or_else(loosely);
        let unix_s = unix_s.with_context(advice)?.try_into();
        Ok(Self::UnixS(unix_s.ok().with_context(|| format!("{text:?} is before 1970"))?))
    }

    pub fn unix_s(self, now_s: u64) -> u64 {
        match self {
            Self::UnixS(unix_s) => unix_s,
            Self::SecondsAgo(seconds) => now_s.saturating_sub(seconds),
        }
    }
}

/// The time, if the text means the same wherever and whenever it is read.
fn one_reading_of(text: &str) -> Option<i64> {
    let read = |(unix_s, hours)| {
        let reader =
            Timestamp::from_second(unix_s).ok()?.to_zoned_datetime(TimeZone::fixed(Offset::constant(hours)));
        Some(parse_datetime::parse_datetime_at_date(reader, text).ok()?.into_zoned()?.timestamp().as_second())
    };
    let [here, there] = [(1_000_000_000, 3), (1_500_000_000, -4)].map(read);
    here.filter(|_| here == there)
}

/// The library reads `03/04/2026` as in the United States, `10-03-26` with the year first, `10 Mar 26` with it last, and `IST` as in India.
fn has_two_meanings(text: &str) -> bool {
    let text = text.to_lowercase().replace(".m.", "m");
    let has_a_whole_year = text.split(|it: char| !it.is_ascii_digit()).any(|number| number.len() >= 4);
    let is_unclear_date = |word: &str| {
        let numbers = Vec::from_iter(
            word.split(['/', '-', '.']).take_while(|it| it.starts_with(|it: char| it.is_ascii_digit())),
        );
        let is_year = |number: &&str| number.len() == 4 && number.bytes().all(|it| it.is_ascii_digit());
        (numbers.len() > 2 || word.contains('/'))
            && !word.contains(':')
            && !numbers.first().is_some_and(is_year)
    };
    let is_unclear_zone =
        |word: &str| AMBIGUOUS_ZONES.contains(&word) || word.len() == 1 && !["z", "t"].contains(&word);
    // It adds the two in `CET +0100`. What stands in brackets is only a comment.
    let zone = text.split_once(':').map_or("", |it| it.1).split(['(', '[']).next().unwrap_or_default();
    let is_a_zone = |word: &str| !["", "am", "pm", "utc", "gmt"].contains(&word);
    let has_two_zones =
        zone.contains(['+', '-']) && zone.split(|it: char| !it.is_alphabetic()).any(is_a_zone);
    !has_a_whole_year
        || has_two_zones
        || text.split([' ', 't']).any(is_unclear_date)
        || text.split(|it: char| !it.is_alphabetic()).any(is_unclear_zone)
        || text.ends_with(" t")
}

#[cfg(test)]
mod tests {
    use super::*;

    const NEW_YEAR_S: u64 = 1_767_225_600;

    #[test]
    fn a_time_of_day_needs_a_zone() {
        let parse = |text| Moment::parse(text, Second::First);
        for text in ["2026-01-01", "2026-01-01T00:00Z", " 2026-01-01 01:00:00+01:00", "2026-01-01 00:00 UTC"]
        {
            assert_eq!(parse(text).unwrap(), Moment::UnixS(NEW_YEAR_S), "{text}");
        }
        assert_eq!(parse("90m ago").unwrap(), Moment::SecondsAgo(5400));
        for text in [
            "2026-01-01 14:05",
            "14:05",
            "",
            "ago",
            "5M ago",
            "2026-02-30",
            "1969-12-31",
            "tuesday",
            "99999999999999999999d ago",
        ] {
            assert!(parse(text).is_err(), "{text}");
        }
    }

    #[test]
    fn every_spelling_with_one_meaning_is_read() {
        let spellings = [
            "2026-01-01 01:00 +01:00",
            "2026-01-01 01:00:00 +0100",
            "2026-01-01 01:00+01",
            "2026-01-01T01:00:00.250+01:00",
            "2026-01-01 00:00 Z",
            "2026-01-01t00:00z",
            "2026-01-01 00:00 GMT",
            "2026-01-01 00:00 utc",
            "2026-01-01 01:00 UTC+01:00",
            "2026-01-01 01:00 GMT+1",
            "2026-01-01 01:00 CET",
            "2026/01/01 00:00Z",
            "2025-12-31 19:00 -05:00",
            "20260101T000000Z",
            "2026-01-01T01:00+01:00[Europe/Oslo]",
            "Thu Jan  1 00:00:00 UTC 2026",
            "Thu Jan 1 01:00:00 2026 +0100",
            "Thu, 01 Jan 2026 01:00:00 +0100",
            "1 January 2026 1:00 am CET",
            "Jan 1, 2026 1:00 a.m. CET",
            "@1767225600",
        ];
        let is_misread =
            |text: &&str| Moment::parse(text, Second::Last).ok() != Some(Moment::UnixS(NEW_YEAR_S));
        assert_eq!(Vec::from_iter(spellings.into_iter().filter(is_misread)), [""; 0]);
    }

    #[test]
    fn a_spelling_with_two_meanings_is_refused() {
        let spellings = [
            "03/04/2026 14:05Z",
            "03/04/2026",
            "10-03-26 14:05Z",
            "10-03-26T14:05Z",
            "2026-03-10 14:05 IST",
            "2026-03-10 14:05 cst",
            "2026-03-10 14:05 h",
            "2026-03-10 2pm",
            "2026-03-10 14",
            "2026-03-10T14:05 01:00",
            "10 March 14:05Z",
            "14:05Z",
            "26 Mar 10",
            "2026-03-10 14:05:00 CET +0100",
            "yesterday",
            "2026",
        ];
        let is_read = |text: &&str| Moment::parse(text, Second::First).is_ok();
        assert_eq!(Vec::from_iter(spellings.into_iter().filter(is_read)), [""; 0]);
    }

    #[test]
    fn brackets_without_end_do_not_overflow_the_stack() {
        assert!(
            [LONGEST, 60_000].iter().all(|&count| Moment::parse(&"(".repeat(count), Second::First).is_err())
        );
    }

    #[test]
    fn a_period_that_ends_on_a_date_includes_that_day() {
        for (text, lead_s) in [
            ("2026-01-01", 0),
            ("1 Jan 2026", 0),
            ("20260101", 0),
            ("2026-01-01 UTC", 0),
            ("2026-01-01 UTC+1", 3600),
        ] {
            let day = [Second::First, Second::Last].map(|it| Moment::parse(text, it).unwrap());
            assert_eq!(day, [0, 86_399].map(|it| Moment::UnixS(NEW_YEAR_S - lead_s + it)), "{text}");
        }
    }
}
