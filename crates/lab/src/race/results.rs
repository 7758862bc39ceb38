//! Judges each run against the promised 15 minutes, and sums up each variant.
//!
//! No run is ever left out. One that has no time of its own counts as having taken until its limit, so the figures
//! that include it are too low, and are marked `>`.

use std::{fmt, path::PathBuf};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize, de::IgnoredAny};

use super::{Purpose, variant::Entry};
use crate::{scenario::RadioSettings, units::seconds};

/// The promise, in seconds.
const PROMISED: f64 = 900.0;
/// How many yardsticks a run may take, and be near what its fleet allows.
const ON_THE_DEFAULT_RADIO: f64 = 1.12;
const ON_ANY_RADIO: f64 = 1.2;
/// Where the yardstick is over this, the default radio is allowed as much as any.
const HARD_FLEET: f64 = 800.0;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Verdict {
    /// The run kept the promise.
    Met,
    /// The run missed the promise, on a fleet whose yardstick leaves little room or none.
    Late,
    /// The run missed the promise, and was far from its yardstick too.
    Missed,
    /// Some boat never got the release.
    Unfinished,
    /// The run broke a promise, or gave no report.
    Failed,
}

impl Verdict {
    pub fn of(time: f64, yardstick: Option<f64>, is_default_radio: bool) -> Self {
        let is_hard = yardstick.is_some_and(|yardstick| yardstick > HARD_FLEET);
        let allowed = if is_default_radio && !is_hard { ON_THE_DEFAULT_RADIO } else { ON_ANY_RADIO };
        if time <= PROMISED {
            Self::Met
        } else if yardstick.is_some_and(|yardstick| time <= allowed * yardstick) {
            Self::Late
        } else {
            Self::Missed
        }
    }
}

/// The parts of a report that a race reads. They are all in the contract, so every build has them.
#[derive(Deserialize)]
struct Report {
    violations: Vec<IgnoredAny>,
    releases: Vec<Release>,
    air: Air,
    other_traffic: Option<OtherTraffic>,
}

/// What a run cost other traffic, as its report gives it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct OtherTraffic {
    pub loss: f64,
    pub worst_loss: Option<f64>,
    pub delay_s: f64,
}

impl OtherTraffic {
    const HEAD: &str = "other traffic: added loss, at one boat, wait";

    fn worse(self, other: Self) -> Self {
        Self {
            loss: self.loss.max(other.loss),
            worst_loss: self.worst_loss.into_iter().chain(other.worst_loss).reduce(f64::max),
            delay_s: self.delay_s.max(other.delay_s),
        }
    }

    fn cell(cost: Option<Self>) -> String {
        cost.map_or(String::new(), |Self { loss, worst_loss, delay_s }| {
            format!("{loss:.3}, {}, {:.0} ms", figure(worst_loss, 3, false), delay_s * 1e3)
        })
    }
}

#[derive(Deserialize)]
struct Release {
    delivered: usize,
    last_s: Option<f64>,
}

#[derive(Deserialize)]
struct Air {
    busiest_link: f64,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Run {
    pub variant: String,
    pub fleet: String,
    pub boats: usize,
    pub radio: String,
    pub seed: u64,
    /// Until the last boat held the first release.
    pub last_s: Option<f64>,
    pub limit_s: f64,
    pub yardstick_s: Option<f64>,
    /// The time, or else the limit, in yardsticks.
    pub ratio: Option<f64>,
    pub verdict: Verdict,
    pub busiest_link: Option<f64>,
    pub other_traffic: Option<OtherTraffic>,
    /// Why it is unfinished, or failed.
    pub trouble: Option<String>,
    /// `sim` replays the run from this file.
    pub scenario: PathBuf,
}

impl Run {
    pub(super) fn new(
        entry: &Entry,
        scenario: PathBuf,
        yardstick_s: Option<f64>,
        report: Result<serde_json::Value>,
    ) -> Self {
        let report: Result<Report> =
            report.and_then(|json| serde_json::from_value(json).context("a strange report"));
        let release = report.as_ref().ok().and_then(|report| report.releases.first());
        let (last_s, limit_s) = (release.and_then(|release| release.last_s), seconds(entry.scenario.limit.0));
        let is_default_radio = entry.scenario.radio == RadioSettings::default();
        let (verdict, trouble) = match (&report, last_s) {
            (Err(error), _) => (Verdict::Failed, Some(format!("{error:#}"))),
            (Ok(Report { violations, .. }), _) if !violations.is_empty() => {
                (Verdict::Failed, Some(format!("{} violations", violations.len())))
            }
            (Ok(_), None) => {
                let delivered = release.map_or(0, |release| release.delivered);
                (Verdict::Unfinished, Some(format!("{delivered} boats hold it")))
            }
            (Ok(_), Some(time)) => (Verdict::of(time, yardstick_s, is_default_radio), None),
        };
        Self {
            variant: entry.variant.name.clone(),
            fleet: entry.course.fleet.clone(),
            boats: entry.course.chart.boats().len(),
            radio: entry.course.radio.clone(),
            seed: entry.course.seed,
            last_s,
            limit_s,
            yardstick_s,
            ratio: yardstick_s.map(|yardstick| last_s.unwrap_or(limit_s) / yardstick),
            verdict,
            other_traffic: report.as_ref().ok().and_then(|report| report.other_traffic),
            busiest_link: report.ok().map(|report| report.air.busiest_link),
            trouble,
            scenario,
        }
    }

    fn time(&self) -> f64 {
        self.last_s.unwrap_or(self.limit_s)
    }

    fn course(&self) -> String {
        format!("{}:{} {} seed {}", self.fleet, self.boats, self.radio, self.seed)
    }

    pub(super) fn cells(&self) -> [String; 9] {
        let is_more = self.last_s.is_none();
        [
            self.course(),
            self.variant.clone(),
            figure(Some(self.time()), 0, is_more),
            figure(self.yardstick_s, 0, false),
            figure(self.ratio, 2, is_more),
            figure(self.busiest_link, 2, false),
            format!("{:?}", self.verdict).to_lowercase(),
            OtherTraffic::cell(self.other_traffic),
            self.trouble.as_ref().map_or(String::new(), |trouble| {
                format!(
                    "{}: {}",
                    self.scenario.display(),
                    Vec::from_iter(trouble.split_whitespace()).join(" ")
                )
            }),
        ]
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Summary {
    pub variant: String,
    pub runs: usize,
    pub met: usize,
    /// Runs that have no time, and count as their limit.
    pub unfinished: usize,
    pub failed: usize,
    pub mean_s: Option<f64>,
    pub worst_s: Option<f64>,
    pub mean_ratio: Option<f64>,
    pub worst_ratio: Option<f64>,
    pub busiest_link: Option<f64>,
    /// The worst of each figure, since every run must leave other traffic its room.
    pub other_traffic: Option<OtherTraffic>,
    /// The one with the worst ratio, or without yardsticks the slowest.
    pub worst_course: String,
}

impl Summary {
    fn new(runs: &[&Run]) -> Self {
        let count = |holds: fn(&Run) -> bool| runs.iter().filter(|run| holds(run)).count();
        let all = |figure: fn(&Run) -> Option<f64>| Vec::from_iter(runs.iter().filter_map(|run| figure(run)));
        let mean = |figures: &[f64]| {
            (!figures.is_empty()).then(|| figures.iter().sum::<f64>() / figures.len() as f64)
        };
        let worst = |figures: &[f64]| figures.iter().copied().reduce(f64::max);
        let (times, ratios) = (all(|run| Some(run.time())), all(|run| run.ratio));
        let is_worse = |a: &Run, b: &Run| (a.ratio, a.time()) > (b.ratio, b.time());
        Self {
            variant: runs[0].variant.clone(),
            runs: runs.len(),
            met: count(|run| run.verdict == Verdict::Met),
            unfinished: count(|run| run.last_s.is_none()),
            failed: count(|run| run.verdict == Verdict::Failed),
            mean_s: mean(&times),
            worst_s: worst(&times),
            mean_ratio: mean(&ratios),
            worst_ratio: worst(&ratios),
            busiest_link: worst(&all(|run| run.busiest_link)),
            other_traffic: runs.iter().filter_map(|run| run.other_traffic).reduce(OtherTraffic::worse),
            worst_course: runs
                .iter()
                .fold(runs[0], |so_far, run| if is_worse(run, so_far) { run } else { so_far })
                .course(),
        }
    }

    fn cells(&self) -> [String; 11] {
        let is_more = self.unfinished > 0;
        [
            self.variant.clone(),
            format!("{} of {}", self.met, self.runs),
            self.unfinished.to_string(),
            self.failed.to_string(),
            figure(self.mean_s, 0, is_more),
            figure(self.worst_s, 0, is_more),
            figure(self.mean_ratio, 2, is_more),
            figure(self.worst_ratio, 2, is_more),
            figure(self.busiest_link, 2, false),
            self.worst_course.clone(),
            OtherTraffic::cell(self.other_traffic),
        ]
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Results {
    pub purpose: Purpose,
    pub runs: Vec<Run>,
    pub variants: Vec<Summary>,
}

impl Results {
    pub(super) fn new(purpose: Purpose, runs: Vec<Run>) -> Self {
        let mut variants: Vec<Summary> = Vec::new();
        for Run { variant, .. } in &runs {
            if variants.iter().all(|summary| summary.variant != *variant) {
                variants
                    .push(Summary::new(&Vec::from_iter(runs.iter().filter(|run| run.variant == *variant))));
            }
        }
        Self { purpose, runs, variants }
    }
}

impl fmt::Display for Results {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let others =
            if self.runs.iter().any(|run| run.other_traffic.is_some()) { OtherTraffic::HEAD } else { "" };
        let heads =
            ["course", "variant", "seconds", "yardstick", "ratio", "busiest link", "verdict", others, ""];
        table(f, heads, self.runs.iter().map(Run::cells))?;
        writeln!(f)?;
        let heads = [
            "variant",
            "met 900 s",
            "unfinished",
            "failed",
            "mean s",
            "worst s",
            "mean ratio",
            "worst ratio",
            "busiest link",
            "worst course",
            others,
        ];
        table(f, heads, self.variants.iter().map(Summary::cells))?;
        match self.purpose {
            Purpose::Tuning => {
                writeln!(f, "\nThese seeds are for tuning. Quote only results from `--for report`.")
            }
            Purpose::Report => writeln!(f, "\nThese seeds are for reporting. Tune nothing on them."),
        }
    }
}

fn figure(value: Option<f64>, decimals: usize, is_more: bool) -> String {
    value.map_or("-".into(), |value| format!("{}{value:.decimals$}", if is_more { ">" } else { "" }))
}

fn table<const N: usize>(
    f: &mut fmt::Formatter<'_>,
    heads: [&str; N],
    rows: impl Iterator<Item = [String; N]>,
) -> fmt::Result {
    let rows = Vec::from_iter([heads.map(String::from)].into_iter().chain(rows));
    let widths: [usize; N] =
        std::array::from_fn(|column| rows.iter().map(|row| row[column].len()).max().unwrap_or(0));
    rows.iter().try_for_each(|row| {
        let line: String = row.iter().zip(widths).map(|(cell, width)| format!("{cell:width$}  ")).collect();
        writeln!(f, "{}", line.trim_end())
    })
}
