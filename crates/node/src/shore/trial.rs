//! The judging of one stage, and which of its verdicts go in the audit log.

use std::time::Duration;

use driftnet_release::{Roster, Stage};

use super::{Deed, Evidence, Finding, Judge, Logbook, Place, Verdict, Witness};
use crate::{Time, time::seconds};

/// The least time between two entries, so that a wavering verdict cannot fill the disk.
const REST: Duration = seconds(5);

pub(super) struct Trial {
    pub stage: Stage,
    pub finding: Option<Finding>,
    judge: Judge,
    logged: Option<(Verdict, Time)>,
}

impl Trial {
    pub fn new(stage: &Stage) -> Self {
        Self { stage: stage.clone(), finding: None, judge: Judge::default(), logged: None }
    }

    pub fn is_of(&self, stage: &Stage) -> bool {
        self.stage == *stage
    }

    /// Returns an entry for the log if the verdict has changed.
    pub fn look(&mut self, now: Time, witnesses: &[Witness]) -> Option<Deed> {
        let Stage { version, percent, watch, .. } = self.stage;
        let finding = self.judge.look(now, watch, Evidence::gather(version, watch, witnesses));
        let finding = self.finding.insert(finding);
        let is_news = |(logged, at)| {
            finding.verdict != logged && (finding.verdict == Verdict::Sick || now - at >= REST)
        };
        self.logged.is_none_or(is_news).then(|| {
            self.logged = Some((finding.verdict, now));
            Deed::Judged { percent, finding: finding.clone() }
        })
    }

    /// The verdict to act on: the present one, once it is in the log.
    pub fn verdict(&self) -> Option<Verdict> {
        let (logged, _) = self.logged?;
        (self.finding.as_ref()?.verdict == logged).then_some(logged)
    }
}

pub(super) fn witnesses(roster: &Roster, stages: &[Stage], logbook: &Logbook, now: Time) -> Vec<Witness> {
    let boats = || roster.boats.iter().map(|member| member.id);
    let joined_at = |boat| {
        let including = stages.iter().filter(|stage| stage.includes(boat));
        including.map(|stage| stage.percent).min_by(f64::total_cmp)
    };
    let last = boats().filter_map(joined_at).max_by(f64::total_cmp);
    let witness = |boat| Witness {
        boat,
        place: match joined_at(boat) {
            None => Place::Outside,
            joined if joined == last => Place::Newcomer,
            Some(_) => Place::Veteran,
        },
        heard: logbook.heard(boat, now),
        word: logbook.report(boat).map(|report| (report.state, report.health)),
    };
    boats().map(witness).collect()
}
