//! What shore's musters say, and when it signs one.

use std::time::Duration;

use driftnet_base::{backoff, seconds};
use driftnet_release::{BoatId, MUSTERED, Muster, Report, Roster, Stage, Stamp};

use crate::{Heard, ReportTable, Shore, second_shore::REMIND_EVERY};
use driftnet_node::{HEARTBEAT, Time};

/// Between musters, however fast the news comes. One costs a neighbourhood about 40 ms of air.
const SOONEST: Duration = seconds(10);
/// A boat shouts once for each muster, so shore signs one even with no news: after this, then ever more rarely.
const FIRST_REPEAT: Duration = seconds(60);
/// Boats that are polled at once in case they have a clone. A muster must fit in one frame.
const MOST_RESTARTED: usize = 8;

pub(crate) struct Musters {
    /// The last that was signed since the start.
    last: Option<Muster>,
    called_at: Time,
    repeat: Duration,
}

impl Musters {
    pub fn new(now: Time) -> Self {
        Self { last: None, called_at: now, repeat: FIRST_REPEAT }
    }

    pub fn stamp(&self) -> Stamp {
        self.last.as_ref().map(|muster| muster.stamp).unwrap_or_default()
    }
}

impl Shore {
    /// Finds out whether another shore is running. Returns whether this one stands by for it.
    pub(crate) fn stands_by(&mut self) -> bool {
        self.second_shore.review(self.now, self.node.latest_list().0, self.writer.audit.newest_ordered());
        self.node.stand_by(self.second_shore.leads());
        self.second_shore.leads()
    }

    /// Tells the leading shore that this one is still here, by repeating its muster. The boats see no change.
    pub(crate) fn repeat_muster(&mut self) {
        let (ledger, (latest, at_sea)) = (self.node.ledger(), self.node.latest_list());
        if self.now - self.musters.called_at >= REMIND_EVERY
            && let (Ok(key), Some(latest)) = (self.credentials.key(ledger), latest)
        {
            let stamp = Stamp { number: at_sea.number.saturating_add(1), ..latest.stamp };
            let muster = Muster { stamp, signer: self.second_shore.signer(), ..latest.clone() };
            self.node.flood_list(&muster.sign(key, ledger.trust()));
            self.musters.called_at = self.now;
        }
    }

    /// Signs a muster if one is due.
    pub(crate) fn call_muster(&mut self) {
        let (ledger, (_, at_sea)) = (self.node.ledger(), self.node.latest_list());
        let Ok(key) = self.credentials.key(ledger) else { return };
        let musters = &mut self.musters;
        // After a start, the boats hold a muster of an earlier boot, and heed only a higher number.
        let standing = musters.last.as_ref().filter(|last| last.stamp == at_sea);
        let waited = self.now - musters.called_at;
        if standing.is_some() && waited < SOONEST {
            return;
        }
        let stage = ledger.on_trial().map(|(_, stage)| stage);
        let mut muster = draw_up(&self.credentials.roster(ledger), stage, &self.reports, self.now);
        muster.polled = self.trial.iter().flat_map(|trial| trial.polled(&self.reports)).collect();
        muster.polled.extend(self.reports.restarted(self.now).take(MOST_RESTARTED));
        (muster.stamp, muster.signer) = (at_sea, self.second_shore.signer());
        musters.repeat = match standing {
            Some(last) if *last == muster && waited < musters.repeat => return,
            Some(last) if *last == muster => backoff(musters.repeat, 1, HEARTBEAT),
            _ => FIRST_REPEAT,
        };
        muster.stamp = Stamp { number: at_sea.number.saturating_add(1), shore_boot: self.reports.boot() };
        self.node.flood_list(&muster.sign(key, ledger.trust()));
        self.reports.note_muster(muster.stamp.number);
        (musters.last, musters.called_at) = (Some(muster), self.now);
    }
}

fn draw_up(roster: &Roster, stage: Option<&Stage>, reports: &ReportTable, now: Time) -> Muster {
    let boats = || roster.boats.iter().map(|member| member.id).filter(|&boat| boat < MUSTERED);
    let is_unhealthy =
        |report: &Report| report.is_unhealthy() && report.health.trial == stage.map(|stage| stage.version);
    let is_awaited = |&boat: &BoatId| {
        let Some(report) = reports.current(boat) else { return true };
        reports.heard(boat, now) != Heard::Lately
            || stage
                .is_some_and(|stage| stage.includes(boat) && !stage.is_soaked(&report.state, &report.health))
    };
    Muster {
        unhealthy: boats()
            .filter(|&boat| reports.current(boat).is_some_and(is_unhealthy))
            .map(|boat| boat.0)
            .collect(),
        awaited: boats().filter(is_awaited).map(|boat| boat.0).collect(),
        ..Muster::default()
    }
}
