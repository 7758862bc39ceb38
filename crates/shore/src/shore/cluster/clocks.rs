//! Shores date their stages, holds and lists by one clock, whatever their wall clocks say.
//!
//! Each run starts its clock from its own wall clock. It then takes on that of any shore whose clock has run for longer,
//! along with that clock's age. So the clock that dated the standing holds lasts for as long as any shore stays up.
//!
//! A shared clock that is slow would jump at the next start from a right wall clock, and that would end holds. So the shores
//! put it forward while no hold runs. While one does, a run starts from that hold's date.

use std::collections::BTreeMap;

use driftnet_release::{BoatId, Task};

use crate::{
    backhaul::{Body, ClockReading},
    log::AuditAction,
    shore::Shore,
};

/// Readings are whole seconds, and take time to arrive.
const SLACK_S: u32 = 3;

/// Setting the clock begins every trial again, which a smaller lag is not worth.
const MOST_LAG_S: u32 = 30;

#[derive(Default)]
struct Pedigree {
    /// The boot of the run that started the clock, if that is not this one.
    origin: Option<u32>,
    /// How old the clock was when this run started.
    age_at_start_s: u32,
}

#[derive(Default)]
pub(super) struct Clocks {
    pedigree: Pedigree,
    is_started: bool,
    /// What each connected shore's wall clock last read.
    walls: BTreeMap<BoatId, u32>,
}

impl Shore {
    /// Call before any order is decided, or any list is signed.
    pub(super) fn review_clock(&mut self) {
        let counted = self.counted_seconds();
        if !std::mem::replace(&mut self.cluster().clocks.is_started, true) {
            if let Some(seconds) =
                self.seconds_by_last_hold().filter(|it| it.saturating_add(SLACK_S) < counted)
            {
                self.set_counted_seconds(seconds);
            }
        } else if let Some(seconds) = self.agreed_wall_seconds()
            && seconds > counted.saturating_add(MOST_LAG_S)
            && !self.may_have_a_running_hold()
        {
            // The mended clock counts as the older one, so that every shore takes it on.
            let origin = self.node.rng().u32(1..);
            let pedigree = &mut self.cluster().clocks.pedigree;
            pedigree.origin = Some(origin);
            pedigree.age_at_start_s = pedigree.age_at_start_s.saturating_add(MOST_LAG_S);
            self.set_counted_seconds(seconds);
        }
        if self.backhaul.is_hello_due(self.now) || self.counted_seconds() != counted {
            let reading = self.clock_reading();
            self.backhaul.tell_shores(&Body::Clock(reading));
        }
    }

    /// The date of the latest hold that still runs, plus the time since its entry by the wall clock.
    fn seconds_by_last_hold(&self) -> Option<u32> {
        self.log.entries().iter().rev().find_map(|entry| {
            let AuditAction::Held { hold, .. } = entry.action else { return None };
            let passed_s = self.wall_seconds().saturating_sub(entry.unix_s as u32);
            (passed_s < hold.length_s).then(|| hold.since.saturating_add(passed_s))
        })
    }

    /// The time that most wall clocks have reached. It needs every shore, since one that is away may still date holds.
    fn agreed_wall_seconds(&mut self) -> Option<u32> {
        let own = self.wall_seconds();
        let cluster = self.cluster.as_mut()?;
        cluster.clocks.walls.retain(|&shore, _| self.backhaul.peers().any(|peer| peer == shore));
        let mut walls = Vec::from_iter(cluster.clocks.walls.values().copied().chain([own]));
        walls.sort_unstable();
        let are_all_here = cluster.company.unanswered.is_empty() && walls.len() >= cluster.shores().max(2);
        are_all_here.then(|| walls[(walls.len() - 1) / 2])
    }

    fn may_have_a_running_hold(&self) -> bool {
        let is_current = self.cluster.as_ref().is_some_and(|it| {
            it.log.is_complete
                && !it.log.has_draft()
                && it.log.is_in_touch(self.now)
                && it.log.length() >= it.longest_heard
        });
        let runs = |task| matches!(task, Task::Hold(hold) if hold.left_s(self.verdict_clock().0) > 0);
        !is_current || self.state.instructions.standing.iter().any(|it| runs(it.task))
    }

    fn wall_seconds(&self) -> u32 {
        self.clock.unix_s(self.now) as u32
    }

    pub(super) fn handle_clock(&mut self, from: BoatId, theirs: ClockReading) {
        self.cluster().clocks.walls.insert(from, theirs.wall_seconds);
        let own = self.clock_reading();
        // Of two clocks of about one age, that of the lower number wins. The ranges overlap, so one side always yields.
        let yields = match from < self.node.id() {
            true => theirs.age_s.saturating_add(2 * SLACK_S) >= own.age_s,
            false => theirs.age_s > own.age_s.saturating_add(SLACK_S),
        };
        if theirs.origin != own.origin && yields {
            let age_at_start_s = theirs.age_s.saturating_sub(self.uptime_s());
            self.cluster().clocks.pedigree = Pedigree { origin: Some(theirs.origin), age_at_start_s };
            if theirs.seconds.abs_diff(own.seconds) > SLACK_S {
                self.set_counted_seconds(theirs.seconds);
            }
        }
    }

    fn clock_reading(&mut self) -> ClockReading {
        let Pedigree { origin, age_at_start_s } = self.cluster().clocks.pedigree;
        ClockReading {
            origin: origin.unwrap_or(self.node.boot()),
            age_s: age_at_start_s.saturating_add(self.uptime_s()),
            seconds: self.counted_seconds(),
            wall_seconds: self.wall_seconds(),
        }
    }

    fn uptime_s(&self) -> u32 {
        (self.now - self.started).as_secs() as u32
    }
}
