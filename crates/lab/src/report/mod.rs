//! The figures of a run, worked out from its history. Boats that are down at the end are left out.

mod expect;
mod radios;
mod sick_time;

use std::{collections::BTreeMap, fmt};

use driftnet_release::TrackName;
use driftnet_shore::AuditAction;
use serde::{Deserialize, Serialize};

pub use self::radios::RadioFigures;
use crate::{
    checker::{self, Log, Logs, Violation},
    history::{Happening, Line, of_track},
    radio::{AirUse, OtherTrafficFigures},
    rig::RigFigures,
    scenario::{Scenario, Version},
    sickness::Sickness,
    units::{Micros, seconds},
};

/// The most boats that the summary names. The report has them all.
const NAMED: usize = 10;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Report {
    pub boats: usize,
    pub hops: usize,
    pub seconds: f64,
    /// From the last event until the fleet settled for good.
    pub settled_s: Option<f64>,
    pub violations: Vec<Violation>,
    pub unmet: Vec<String>,
    pub running: BTreeMap<Version, usize>,
    pub releases: Vec<ReleaseFigures>,
    pub rollbacks: Vec<RollbackFigures>,
    /// The longest that an honest boat ran one version on which it was sick.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub longest_sick_s: Option<f64>,
    /// Over all radios.
    pub air: AirUse,
    /// Empty if there is only one.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub radios: Vec<RadioFigures>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub other_traffic: Option<OtherTrafficFigures>,
    /// The boats that have no honest path along which captured boats spoil under half of the symbols.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub drowned: Vec<String>,
    /// The boats that end without the newest live release, because no station that holds it can reach them.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub out_of_reach: Vec<String>,
    /// In `sim`: for each shore's data folder, and then its second place.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub histories: Vec<Coverage>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub rig: Option<RigFigures>,
}

/// Times are from `publish`, and `None` if that boat never gets there.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ReleaseFigures {
    pub version: Version,
    pub delta_bytes: u64,
    pub delivered: usize,
    /// Unlike the rest, this counts boats that are down at the end too.
    pub ever_ran: usize,
    pub median_s: Option<f64>,
    pub p99_s: Option<f64>,
    pub last_s: Option<f64>,
    pub last_running_s: Option<f64>,
    /// From the `rollout` event, not from `publish`, until shore called the rollout complete.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub rollout_s: Option<f64>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RollbackFigures {
    pub version: Version,
    pub last_heard_s: Option<f64>,
    pub slowest_revert_s: Option<f64>,
}

/// How much of the truth one copy of shore's history had at the end.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Coverage {
    /// The loads that boats confirmed, and those of them that the history has.
    pub loads: usize,
    pub found: usize,
    /// The widest range that it gives for the time of one.
    pub vaguest_s: f64,
}

/// What a report needs that is not in the history.
pub(crate) struct Ending {
    pub hops: usize,
    pub air: AirUse,
    pub radios: Vec<RadioFigures>,
    pub drowned: Vec<String>,
    pub out_of_reach: Vec<String>,
    pub settled_after: Option<Micros>,
    pub unmet: Vec<String>,
    pub sicknesses: BTreeMap<Version, Sickness>,
}

/// The boats that are up at the end, each with its log.
type Survivors<'a> = BTreeMap<&'a str, &'a Log<'a>>;

impl Report {
    pub(crate) fn new(scenario: &Scenario, history: &[Line], ending: Ending) -> Self {
        let mut report = Self {
            boats: scenario.chart.boats().len(),
            hops: ending.hops,
            seconds: history.last().map_or(0.0, |line| line.t),
            settled_s: ending.settled_after.map(seconds),
            violations: checker::check(history),
            unmet: ending.unmet,
            running: BTreeMap::new(),
            releases: Vec::new(),
            rollbacks: Vec::new(),
            longest_sick_s: None,
            air: ending.air,
            other_traffic: radios::worst_other_traffic(&ending.radios),
            radios: if scenario.radios.is_empty() { Vec::new() } else { ending.radios.clone() },
            drowned: ending.drowned,
            out_of_reach: ending.out_of_reach,
            histories: Vec::new(),
            rig: None,
        };
        scenario.tracks().for_each(|track| {
            report.add_track(scenario, track, &of_track(history, track), &ending.sicknesses)
        });
        report.unmet.extend(expect::unmet(&scenario.expect, &report));
        report.unmet.extend(radios::broken_caps(scenario, &ending.radios));
        report
    }

    fn add_track(
        &mut self,
        scenario: &Scenario,
        track: TrackName,
        history: &[Line],
        sicknesses: &BTreeMap<Version, Sickness>,
    ) {
        let (logs, silent) = (Logs::new(history), Log::default());
        let names = scenario.runners(track).into_iter().map(|boat| scenario.chart.name(boat));
        let mut up: Survivors = names.map(|name| (name, logs.boats.get(name).unwrap_or(&silent))).collect();
        up.retain(|_, log| log.entries.last().is_none_or(|end| end.life.is_up()));

        let is_its_own = |version: Version| scenario.track_of(version) == track;
        for version in up.values().filter_map(|log| running_at_end(log)).filter(|&it| is_its_own(it)) {
            *self.running.entry(version).or_default() += 1;
        }
        self.releases.extend(history.iter().filter_map(|line| release(line, history, &logs, &up)));
        self.rollbacks.extend(logs.signed.rollbacks.iter().map(|(&version, &at)| rollback(version, at, &up)));
        let sickest = sick_time::longest(&logs, &scenario.chart, sicknesses);
        self.longest_sick_s = sickest.iter().map(|it| it.seconds).chain(self.longest_sick_s).reduce(f64::max);
        self.unmet.extend(expect::unmet_on_track(&scenario.expect, self, &up, is_its_own));
        self.unmet.extend(expect::sick_for_too_long(&scenario.expect, sickest));
    }

    pub fn passed(&self) -> bool {
        self.violations.is_empty() && self.unmet.is_empty()
    }

    pub fn release(&self, version: Version) -> Option<&ReleaseFigures> {
        self.releases.iter().find(|release| release.version == version)
    }
}

fn running_at_end(log: &Log) -> Option<Version> {
    let mut since_start = log.entries.iter().rev().take_while(|entry| !entry.event.stops());
    since_start.find_map(|entry| match *entry.event {
        Happening::Running { version, .. } => Some(version),
        _ => None,
    })
}

fn first_ran(log: &Log, wanted: Version) -> Option<f64> {
    log.first(|event| matches!(*event, Happening::Running { version, .. } if version == wanted))
}

fn release(line: &Line, history: &[Line], logs: &Logs, up: &Survivors) -> Option<ReleaseFigures> {
    let Happening::Publish { version, delta, .. } = line.event else { return None };
    let delivered = up.values().map(|log| log.first(|event| *event == Happening::Delivered { version }));
    let delivered = Times::new(line.t, delivered);
    let staged = logs.signed.stages.get(&version).into_iter().flat_map(BTreeMap::keys);
    let running =
        Times::new(line.t, staged.filter_map(|boat| up.get(boat)).map(|log| first_ran(log, version)));
    let honest = logs.boats.values().filter(|log| !log.end().life.is_hostile());
    Some(ReleaseFigures {
        version,
        delta_bytes: delta.0,
        delivered: delivered.finished.len(),
        ever_ran: honest.filter_map(|log| first_ran(log, version)).count(),
        median_s: delivered.percentile(50),
        p99_s: delivered.percentile(99),
        last_s: delivered.percentile(100),
        last_running_s: running.percentile(100),
        rollout_s: rollout_time(history, version),
    })
}

fn rollout_time(history: &[Line], wanted: Version) -> Option<f64> {
    let complete =
        Happening::Audit { version: wanted, action: AuditAction::Ended(driftnet_shore::Ending::Complete) };
    let mut lines = history.iter();
    let began =
        lines.find(|line| matches!(line.event, Happening::Rollout { version, .. } if version == wanted))?;
    Some(lines.find(|line| line.event == complete)?.t - began.t)
}

fn rollback(version: Version, signed: f64, up: &Survivors) -> RollbackFigures {
    let heard = up.values().map(|log| log.first(|event| *event == Happening::HeardRollback { version }));
    let reverts =
        up.values().flat_map(|log| checker::reverts(log)).filter(|revert| revert.version == version);
    // The boats that were not running it took no time.
    let reverts = reverts.map(|revert| revert.finished.then_some(revert.took)).chain([Some(0.0)]);
    RollbackFigures {
        version,
        last_heard_s: Times::new(signed, heard).percentile(100),
        slowest_revert_s: Times::new(0.0, reverts).percentile(100),
    }
}

/// How long each of some boats took, where some may never have finished.
struct Times {
    boats: usize,
    finished: Vec<f64>,
}

impl Times {
    fn new(start: f64, ends: impl Iterator<Item = Option<f64>>) -> Self {
        let ends: Vec<_> = ends.collect();
        let to_micros = |time: f64| (time * 1e6).round() / 1e6;
        let mut finished: Vec<_> = ends.iter().flatten().map(|end| to_micros(end - start)).collect();
        finished.sort_by(f64::total_cmp);
        Self { boats: ends.len(), finished }
    }

    /// By nearest rank.
    fn percentile(&self, percent: usize) -> Option<f64> {
        self.finished.get((self.boats * percent).div_ceil(100).checked_sub(1)?).copied()
    }
}

pub(crate) fn shown(time: Option<f64>) -> String {
    time.map_or("never".into(), |time| format!("{time:.1} s"))
}

/// The one-line summary.
impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}: {} boats", if self.passed() { "pass" } else { "FAIL" }, self.boats)?;
        if !self.out_of_reach.is_empty() {
            let (count, named) = (self.out_of_reach.len(), self.out_of_reach.iter().take(NAMED));
            let (names, more) =
                (Vec::from_iter(named.cloned()).join(", "), if count > NAMED { ", ..." } else { "" });
            write!(f, ", but NOTHING CAN BRING THE RELEASE TO {count} ({names}{more})")?;
        }
        for ReleaseFigures { version, delivered, median_s, last_s, ever_ran, .. } in &self.releases {
            let (median, last) = (shown(*median_s), shown(*last_s));
            write!(
                f,
                "; version {version} held by {delivered} (median {median}, last {last}), run by {ever_ran}"
            )?;
        }
        for RollbackFigures { version, last_heard_s, slowest_revert_s } in &self.rollbacks {
            let (heard, reverted) = (shown(*last_heard_s), shown(*slowest_revert_s));
            write!(f, "; rollback of {version} (last heard {heard}, slowest revert {reverted})")?;
        }
        let AirUse { copies_per_link, busiest_link, copies_sent_per_boat, control_share, busiest_share } =
            self.air;
        write!(f, "; copies {copies_per_link:.2} a link, {busiest_link:.2} busiest")?;
        write!(f, ", {copies_sent_per_boat:.2} a boat; control {:.1}%", control_share * 100.0)?;
        for RadioFigures { number, air, .. } in &self.radios {
            write!(
                f,
                "; radio {number} {:.2} busiest, {:.2} a boat",
                air.busiest_link, air.copies_sent_per_boat
            )?;
        }
        if let Some(share) = busiest_share {
            write!(f, "; at most {:.1}% of the air", share * 100.0)?;
        }
        if let Some(other_traffic) = &self.other_traffic {
            write!(f, "; {other_traffic}")?;
        }
        if !self.drowned.is_empty() {
            write!(f, "; {} drowned by captured boats", self.drowned.len())?;
        }
        if let Some(rig) = &self.rig {
            write!(f, "; {rig}")?;
        }
        write!(f, "; {} violations, {} unmet", self.violations.len(), self.unmet.len())
    }
}
