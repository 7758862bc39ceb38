//! Each boat's latest report. It is never saved: when shore starts, the boats report again.
//!
//! A report from before that start could be a replay, however true it once was. It is shown until the boat sends
//! another, and is no evidence.

use std::{collections::BTreeMap, time::Duration};

use driftnet_release::{BoatId, Report, Verified};

use super::{Restarting, Restarts};
use crate::{Time, health::HEARTBEAT, recent::Recent, time::seconds};

/// A boat that is silent for longer has missed a heartbeat.
pub const LATELY: Duration = seconds(HEARTBEAT.as_secs() * 3 / 2);
/// Routine reports wait while a release moves, so a boat that is silent this long may still be well.
const A_WHILE: Duration = seconds(3600);
/// A report could be replayed once its boat has restarted this often since.
const BOOTS_KEPT: usize = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Heard {
    /// It has not missed a heartbeat.
    Lately,
    AWhileAgo,
    /// Or too long ago to count.
    Never,
}

pub struct Logbook {
    /// Shore's. Its musters carry it to the boats, and their reports bring it back.
    boot: u32,
    pages: BTreeMap<BoatId, Page>,
}

struct Page {
    report: Verified<Report>,
    heard_at: Time,
    /// The highest serial number of each boot.
    serials: Recent<(u16, u32), BOOTS_KEPT>,
    down_already: bool,
    restarts: Restarts,
}

impl Logbook {
    pub fn new(boot: u32) -> Self {
        Self { boot, pages: BTreeMap::new() }
    }

    pub fn boot(&self) -> u32 {
        self.boot
    }

    /// Ignores a report that is a repeat, or was overtaken on its way.
    pub fn enter(&mut self, now: Time, report: Verified<Report>, staged: bool) {
        if report.stamp.shore_boot != self.boot && self.word(report.boat).is_some() {
            return;
        }
        let new = || Page {
            report: report.clone(),
            heard_at: now,
            serials: Recent::default(),
            down_already: false,
            restarts: Restarts::default(),
        };
        let page = self.pages.entry(report.boat).or_insert_with(new);
        if page.serials.iter().any(|&(boot, serial)| boot == report.boot && serial >= report.serial) {
            return;
        }
        // An old boot's report that comes late, or is replayed, names an old muster.
        let is_new_boot = !page.serials.is_empty() && page.serials.iter().all(|it| it.0 != report.boot);
        page.restarts.note(
            now,
            &report.state,
            &report.health,
            is_new_boot && report.stamp >= page.report.stamp,
        );
        page.serials.retain(|&(boot, _)| boot != report.boot);
        page.serials.push((report.boot, report.serial));
        page.down_already = report.is_down() && (page.down_already || !staged);
        (page.report, page.heard_at) = (report, now);
    }

    pub fn report(&self, boat: BoatId) -> Option<&Report> {
        self.pages.get(&boat).map(|page| &*page.report)
    }

    /// Its report, if that was written since shore started.
    pub fn word(&self, boat: BoatId) -> Option<&Report> {
        self.report(boat).filter(|report| report.stamp.shore_boot == self.boot)
    }

    /// Whether it has been down since before any stage included it.
    pub fn was_down_already(&self, boat: BoatId) -> bool {
        self.pages.get(&boat).is_some_and(|page| page.down_already)
    }

    pub fn restarting(&self, boat: BoatId, now: Time) -> Restarting {
        self.pages.get(&boat).map_or(Restarting::No, |page| page.restarts.at(now))
    }

    pub fn silence(&self, boat: BoatId, now: Time) -> Option<Duration> {
        self.pages.get(&boat).map(|page| now - page.heard_at)
    }

    pub fn heard(&self, boat: BoatId, now: Time) -> Heard {
        match self.silence(boat, now) {
            Some(silence) if silence < LATELY => Heard::Lately,
            Some(silence) if silence < A_WHILE => Heard::AWhileAgo,
            _ => Heard::Never,
        }
    }
}
