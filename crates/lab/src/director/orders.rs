//! Which shore an order is given to, how it is answered, and whether the shores' logs bear the answer out in the end.

use anyhow::{Context, Result, ensure};
use driftnet_shore::{AuditAction, Author, Entry, FleetView};

use super::{Director, Fleet};
use crate::{
    history::{Answer, Happening, Life},
    scenario::{Action, SHORE, Station},
    units::{Micros, SECOND},
};

/// A shore that reaches a majority has read a confirmed order within this time.
const READ_WITHIN: Micros = 10 * SECOND;

/// One `publish`, `stage` or `rollout`: its place among the scenario's events, and the shore that is given it.
#[derive(Clone, Copy, Debug)]
pub struct Given {
    pub event: usize,
    pub via: Station,
}

impl Director<'_> {
    /// The first shore that is up. A lone shore that is down may still be waited for.
    pub(super) fn first_shore(&self) -> Station {
        let is_awake = |&shore: &Station| self.knowledge.stations[shore].life == Life::Awake;
        self.scenario.chart.shores().find(is_awake).unwrap_or(SHORE)
    }

    /// Whether the event is an order that needs a release whose `publish` has not returned. An operator would wait for that.
    pub(super) fn awaits_release(&self, event: usize) -> bool {
        let needed = match &self.scenario.events[event].action {
            Action::Stage { version, .. } | Action::Rollout { version, .. } => Some(*version),
            Action::Publish(release) => release.base,
            _ => return false,
        };
        self.scenario.events.iter().zip(&self.events).any(|(other, progress)| {
            progress.awaits_answer
                && matches!(&other.action, Action::Publish(it) if needed.is_none_or(|needed| needed == it.version))
        })
    }

    pub(super) fn give(&mut self, event: usize, fleet: &mut impl Fleet) -> Result<Given> {
        let chart = &self.scenario.chart;
        let mut shores = match self.scenario.events[event].action.order().and_then(|(via, _)| via) {
            Some(via) => self.select(event, via, fleet),
            None => chart.shores().collect(),
        };
        ensure!(shores.iter().all(|&it| chart.is_shore(it)), "`via` must name a shore");
        shores.retain(|&it| !chart.has_several_shores() || self.knowledge.stations[it].life == Life::Awake);
        let via = *shores.first().context("the shore is down or paused")?;
        self.events[event].awaits_answer = chart.has_several_shores();
        if let Action::Rollout { version, .. } = self.scenario.events[event].action {
            let track = self.track_of(version);
            self.events[event].rollout_before = (track.rollout, track.held_back);
        }
        Ok(Given { event, via })
    }

    pub(super) fn note_refusal(&mut self, event: usize, why: &str) {
        self.events[event].awaits_answer = false;
        if self.scenario.events[event].action.order().is_none_or(|(_, may_be_refused)| !may_be_refused) {
            self.refusals.push(format!("event {} was refused: {why}", event + 1));
        }
    }

    pub(super) fn take_answers(&mut self, fleet: &mut impl Fleet) {
        for (at, Given { event, via }, answer) in fleet.take_answers() {
            if self.scenario.chart.has_several_shores() {
                self.events[event].awaits_answer = false;
                self.events[event].answer = Some((at, answer.clone()));
                self.record(at, via, Happening::Answered { order: event + 1, answer: answer.clone() });
                if matches!(answer, Answer::Refused(_)) {
                    self.stop_expecting(event);
                }
            }
            if let Answer::Refused(why) = answer {
                self.note_refusal(event, &why);
            }
        }
    }

    /// The fleet settles without what a refused order would have brought.
    fn stop_expecting(&mut self, event: usize) {
        self.staging_since = None;
        match &self.scenario.events[event].action {
            Action::Publish(release) => {
                _ = self.track_of_mut(release.version).releases.remove(&release.version)
            }
            Action::Rollout { version, .. } if self.track_of(*version).rollout == Some(*version) => {
                let (before, track) = (self.events[event].rollout_before, self.track_of_mut(*version));
                (track.rollout, track.held_back) = before;
            }
            _ => {}
        }
    }

    /// Compares the log of each shore that is awake with the answers.
    pub fn check_orders(&mut self, now: Micros, fleet: &mut impl Fleet) {
        let chart = &self.scenario.chart;
        for shore in chart.shores().filter(|_| chart.has_several_shores()) {
            match (self.knowledge.stations[shore].life == Life::Awake).then(|| fleet.view_from(shore)) {
                Some(Ok(view)) => self.check_log(now, shore, &view),
                Some(Err(error)) => {
                    self.refusals.push(format!("{} gave no status at the end: {error:#}", chart.name(shore)))
                }
                None => {}
            }
        }
    }

    /// Each entry stands for one order. Of orders that are alike, the confirmed ones have the first claim.
    fn check_log(&mut self, now: Micros, shore: Station, view: &FleetView) {
        let events = &self.scenario.events;
        let (mut entries, mut refused) = (Vec::from_iter(&view.audit), Vec::new());
        let mut claim = |event: usize| {
            let at = entries.iter().position(|entry| tells_of(entry, &events[event].action));
            at.map(|at| entries.remove(at)).is_some()
        };
        let fired = (0..events.len()).filter(|&event| self.events[event].fired.is_some());
        let mut answers = Vec::from_iter(fired.map(|event| (event, self.events[event].answer.clone())));
        answers.sort_by_key(|(_, answer)| !matches!(answer, Some((_, Answer::Confirmed))));
        for (event, answer) in answers {
            match answer {
                Some((_, Answer::Refused(_))) => refused.push(event),
                _ if claim(event) => {}
                Some((at, Answer::Confirmed)) if at + READ_WITHIN <= now && has_whole_log(view) => {
                    self.record(now, shore, Happening::OrderLost { order: event + 1 });
                }
                _ => {}
            }
        }
        for event in refused.into_iter().filter(|&event| claim(event)) {
            self.record(now, shore, Happening::RefusedOrderObeyed { order: event + 1 });
        }
    }
}

fn has_whole_log(view: &FleetView) -> bool {
    let is_archived = view.audit.first().is_some_and(|first| matches!(first.action, AuditAction::Heading(_)));
    !is_archived && view.shores.iter().all(|shore| shore.log_error.is_none())
}

fn tells_of(entry: &Entry, order: &Action) -> bool {
    let version = match (&entry.action, order) {
        (AuditAction::TwoPeople { .. }, Action::TwoPeople {}) => return true,
        (AuditAction::Published { .. }, Action::Publish(release)) => release.version,
        (AuditAction::Began(_), Action::Rollout { version, .. })
        | (AuditAction::Waived { .. }, Action::Waive { version, .. })
        | (AuditAction::Paused, Action::PauseRollout { version, .. })
        | (AuditAction::Resumed, Action::ResumeRollout { version, .. }) => *version,
        (
            AuditAction::Staged { percent: signed, by: Author::Operator },
            Action::Stage { version, percent, .. },
        ) if signed == percent => *version,
        // A restore pauses every rollout.
        (AuditAction::Restored, Action::PauseRollout { .. }) => return true,
        (AuditAction::Held { .. }, Action::Hold { .. }) => return !entry.repeats_a_hold(),
        (AuditAction::OrderedAir(order), Action::Deliveries { allowance, .. }) => {
            return order.allowance == *allowance && !order.is_repeat;
        }
        (AuditAction::AskedForLogs { .. }, Action::Logs { .. }) => return true,
        _ => return false,
    };
    entry.version.0 == version
}
