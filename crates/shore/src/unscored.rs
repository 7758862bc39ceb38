//! Whether a version keeps its boats' `health` command from starting, say by exhausting the computer.
//!
//! A command that could not be run blames no version by itself, since a computer can run short on any. So shore stages a
//! few more boats, and it counts only if most of those then cannot run theirs either.

use std::time::Duration;

use driftnet_base::Time;
use driftnet_release::{Health, Hook, Report, Version, Watch};

use crate::{
    Heard, Membership, Observation,
    rules::OTHERS_IN_STORM,
    tally::Tally,
    verdict::{SECOND_LOOK, Since},
};

/// It had a score on an older version. It has none now and has not fallen, as it would if the command ran and failed.
pub(crate) fn cannot_score(report: &Report) -> bool {
    let Health { score, baseline, fell_at_s, .. } = report.health;
    let never_ran = report.diagnosis.failure.as_ref().is_some_and(|it| {
        it.hook == Hook::Health && it.exit_status.is_none() && Some(it.version) == report.state.running
    });
    never_ran && baseline.is_some() && score.is_none() && fell_at_s.is_none()
}

#[derive(Clone, Copy, Default)]
pub(crate) struct Unscored {
    began: Since,
    /// Most of the newest boats cannot score, and the other boats can.
    since: Since,
    /// That has lasted.
    has_lasted: bool,
    /// It had at the stage that this one widens.
    was_so_before: bool,
}

impl Unscored {
    pub fn widened(self) -> Self {
        Self { was_so_before: self.has_lasted, ..Self::default() }
    }

    /// Returns the same fleet with such boats as fallen, once the version has been shown to be the cause.
    pub fn look(
        &mut self,
        now: Time,
        version: Version,
        watch: Watch,
        fleet: &[Observation],
    ) -> Option<Vec<Observation>> {
        let looked = self.began.lasted(true, now);
        let of = |membership| fleet.iter().filter(move |it| it.membership == membership && !it.has_left);
        let is_hit = |it: &&Observation| it.cannot_score && it.runs(version) && it.heard == Heard::Lately;
        let (newest, others) = (of(Membership::Newcomer), of(Membership::Outside));
        let are_most = newest.clone().filter(is_hit).count() * 2 > newest.count();
        // A boat that cannot score raises no alarm. So the few that answer shore's poll must stand for the rest.
        let are_hit_too = [Duration::MAX, looked].into_iter().any(|within| {
            let heard = others.clone().filter(|it| it.quiet <= within);
            Tally::new(heard.clone().filter(|it| it.cannot_score).count(), heard.count())
                .exceeds_one_in(OTHERS_IN_STORM)
        });
        let is_so = are_most && others.count() > 0 && !are_hit_too;
        self.has_lasted = self.since.lasted(is_so, now) >= watch.soak().min(SECOND_LOOK) && is_so;
        let fallen = |it: &Observation| {
            let fell_at_s = |health: Health| if it.cannot_score { Some(1) } else { health.fell_at_s };
            let report = it.report.map(|(state, it)| (state, Health { fell_at_s: fell_at_s(it), ..it }));
            Observation { report, ..*it }
        };
        (self.has_lasted && self.was_so_before).then(|| fleet.iter().map(fallen).collect())
    }

    pub fn need_company(&self) -> bool {
        self.has_lasted && !self.was_so_before
    }
}
