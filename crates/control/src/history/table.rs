//! The history as CSV, with a row for each span, or for each report.

use anyhow::Result;
use serde::Serialize;

use super::answer::{History, State, Why};

const SPAN_COLUMNS: [&str; 13] = [
    "boat",
    "track",
    "state",
    "version",
    "digest",
    "may_have",
    "why",
    "began_earliest",
    "began_latest",
    "ended_earliest",
    "ended_latest",
    "boats_clock",
    "is_certain",
];
const REPORT_COLUMNS: [&str; 6] = ["boat", "track", "time", "version", "score", "is_unhealthy"];

/// A cell that a spreadsheet must take as it is.
struct Text<'a>(&'a str);

/// A spreadsheet takes `=1+1` for a formula, `007` for a number, and `mar-12` or `true` for a date or a truth, however they are
/// quoted. An apostrophe in front keeps each as text. A name that is plainly a word needs none.
impl Serialize for Text<'_> {
    fn serialize<S: serde::Serializer>(&self, out: S) -> Result<S::Ok, S::Error> {
        const TAKEN: [&str; 26] = [
            "jan",
            "january",
            "feb",
            "february",
            "mar",
            "march",
            "apr",
            "april",
            "may",
            "jun",
            "june",
            "jul",
            "july",
            "aug",
            "august",
            "sep",
            "sept",
            "september",
            "oct",
            "october",
            "nov",
            "november",
            "dec",
            "december",
            "true",
            "false",
        ];
        let word = self.0.split(|it: char| !it.is_alphabetic()).next().unwrap_or_default().to_lowercase();
        match word.is_empty() || TAKEN.contains(&word.as_str()) {
            true => out.collect_str(&format_args!("'{}", self.0)),
            false => out.serialize_str(self.0),
        }
    }
}

#[derive(Serialize)]
struct SpanRow<'a> {
    names: [Text<'a>; 2],
    state: State,
    version: Option<u32>,
    digest: &'a Option<String>,
    may_have: String,
    why: Option<Why>,
    times: [&'a Option<String>; 5],
    is_certain: Option<bool>,
}

pub fn to_csv(history: &History, of_health: bool) -> Result<String> {
    let mut table = csv::WriterBuilder::new().has_headers(false).from_writer(Vec::new());
    let columns = if of_health { &REPORT_COLUMNS[..] } else { &SPAN_COLUMNS };
    table.write_record(columns)?;
    // A table gets passed on without whatever was printed beside it.
    for warning in &history.warnings {
        table
            .write_record([warning.as_str()].into_iter().chain(std::iter::repeat_n("", columns.len() - 1)))?;
    }
    for boat in &history.boats {
        let names = || [Text(&boat.boat), Text(&history.track)];
        for report in boat.reports.iter().filter(|_| of_health) {
            table.serialize((names(), &report.time, report.version, report.score, report.is_unhealthy))?;
        }
        for span in boat.spans.iter().filter(|_| !of_health) {
            let (began, ended) = (&span.began, &span.ended);
            table.serialize(SpanRow {
                names: names(),
                state: span.state,
                version: span.version,
                digest: &span.digest,
                may_have: Vec::from_iter(span.may_have.iter().map(u32::to_string)).join(" or "),
                why: span.why,
                times: [&began.earliest, &began.latest, &ended.earliest, &ended.latest, &span.boats_clock],
                is_certain: boat.is_certain,
            })?;
        }
    }
    Ok(String::from_utf8(table.into_inner()?)?)
}
