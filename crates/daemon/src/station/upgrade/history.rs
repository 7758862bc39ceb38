//! What the daemon must know of earlier trials, and the launcher does not remember.
//!
//! It is saved as each trial is asked for. A boat that loses it needs shore to return to an old release, and may give
//! a new one more trials.

use std::{io, time::Duration};

use driftnet_host::{config::Config, data::SECOND_PLACE};
use driftnet_launcher::{Kind, Slot, Slots};
use driftnet_release::BoatId;
use driftnet_store::{Memo, MemoWriter, Reading};
use serde::{Deserialize, Serialize};

use super::detectors::Metrics;

const FILE: &str = "trials";
/// The bounds of the wait for a detector that went down in a trial.
const PATIENCE: (Duration, Duration) = (Duration::from_secs(600), Duration::from_secs(24 * 3600));

pub struct TrialHistory {
    saved: Saved,
    memos: MemoWriter,
}

#[derive(Default, Serialize, Deserialize)]
struct Saved {
    /// The slots that were still kept when the launcher needed their place for a newer one, or when they were damaged.
    displaced: Vec<Slot>,
    /// For each kind, the slot that was last tried, if every detector ran just before one of its trials. The number counts
    /// its trials since then that began with a detector down.
    #[serde(default)]
    suspects: Vec<(Slot, u32)>,
    /// The config that was last tried, and the program that it was tried under, unless that was the package's.
    #[serde(default)]
    config_tried: Option<(Slot, Option<Slot>)>,
    /// Of the trial that is about to begin.
    #[serde(default)]
    control: Option<Control>,
}

/// What the daemon before a trial was doing, which the one on trial must do too.
#[derive(Default, Serialize, Deserialize)]
pub struct Control {
    /// The first of the node's groups, which on one radio is the only one.
    dependants: Vec<BoatId>,
    #[serde(default)]
    further_dependants: Vec<Vec<BoatId>>,
    pub metrics: Metrics,
}

impl Control {
    pub fn new(mut dependants: Vec<Vec<BoatId>>, metrics: Metrics) -> Self {
        let further_dependants = dependants.split_off(dependants.len().min(1));
        Self { dependants: dependants.concat(), further_dependants, metrics }
    }

    pub fn dependants(&self) -> Vec<Vec<BoatId>> {
        [&self.dependants].into_iter().chain(&self.further_dependants).cloned().collect()
    }
}

impl TrialHistory {
    /// `known` has the slots whose releases the boat has not forgotten.
    pub fn resume(config: &Config, known: &[Slot]) -> io::Result<Self> {
        let places = [&*config.data, &config.second];
        let mut saved: Saved = match Memo::read_latest(places, FILE, SECOND_PLACE) {
            Reading::Found(saved) => saved,
            Reading::Absent | Reading::Unknown(_) => Saved::default(),
        };
        saved.displaced.retain(|slot| known.contains(slot));
        Ok(Self { saved, memos: MemoWriter::start(places)? })
    }

    /// Whether the launcher dropped the slot only for want of room or for damage, and not for crashes or deafness.
    pub fn is_displaced(&self, slot: &Slot) -> bool {
        self.saved.displaced.contains(slot)
    }

    /// Call before [`note_trial`](Self::note_trial), which saves this.
    pub fn note_program(&mut self, tried: &Slot, running: &[Slot]) {
        if tried.kind == Kind::Config {
            self.saved.config_tried = Some((tried.clone(), program_among(running).cloned()));
        }
    }

    /// Whether this config's failures say nothing of it, since it may need the program that has come since.
    pub fn was_tried_under_another(&self, slot: &Slot, running: &[Slot]) -> bool {
        let tried = self.saved.config_tried.as_ref().filter(|(config, _)| config == slot);
        tried.zip(program_among(running)).is_some_and(|((_, then), now)| then.as_ref() != Some(now))
    }

    /// Call before the launcher is told to forget a kept slot that is only damaged.
    pub fn note_damaged(&mut self, slot: &Slot) {
        self.saved.displaced.push(slot.clone());
        self.save_before_the_end();
    }

    /// Call once the slot is kept again, or has used up its attempts. It then has no more right to a return.
    pub fn note_tried(&mut self, slot: &Slot) {
        if self.saved.displaced.extract_if(.., |it| it == slot).count() > 0 {
            self.memos.save(FILE, &self.saved);
        }
    }

    /// How long the slot's next trial waits for a detector that an earlier one may have knocked out.
    pub fn patience(&self, slot: &Slot) -> Duration {
        self.saved.patience(slot)
    }

    /// Call at each start, so that a trial for which an older daemon asks finds none from long ago.
    pub fn take_control(&mut self) -> Option<Control> {
        self.saved.control.take().inspect(|_| _ = self.memos.save(FILE, &self.saved))
    }

    /// Call before asking for a trial that shore has answered for. `kept` has the slots that the launcher will still keep
    /// when it begins.
    pub fn note_trial(&mut self, slot: &Slot, kept: &[Slot], detectors_run: bool, control: Control) {
        self.saved.control = Some(control);
        self.saved.displace(slot, kept);
        self.saved.suspect(slot, detectors_run);
        self.save_before_the_end();
    }

    fn save_before_the_end(&self) {
        let saving = self.memos.save(FILE, &self.saved);
        [saving.data, saving.second].iter().for_each(|answer| _ = answer.recv_timeout(SECOND_PLACE));
    }
}

fn program_among(slots: &[Slot]) -> Option<&Slot> {
    slots.iter().find(|it| it.kind == Kind::Program)
}

impl Saved {
    fn suspect(&mut self, tried: &Slot, detectors_run: bool) {
        self.suspects.retain(|(slot, _)| slot.kind != tried.kind || slot == tried);
        match self.suspects.iter_mut().find(|(slot, _)| slot == tried) {
            Some((_, in_vain)) => *in_vain = in_vain.saturating_add((!detectors_run).into()),
            None => self.suspects.extend(detectors_run.then(|| (tried.clone(), 0))),
        }
    }

    /// Each trial may knock the detector out afresh, so the wait must come to outlast any recovery.
    fn patience(&self, tried: &Slot) -> Duration {
        let grown = |&(_, in_vain): &(_, u32)| PATIENCE.0.saturating_mul(4_u32.saturating_pow(in_vain));
        self.suspects.iter().find(|(slot, _)| slot == tried).map_or(Duration::ZERO, grown).min(PATIENCE.1)
    }

    fn displace(&mut self, tried: &Slot, kept: &[Slot]) {
        // A boat that has fallen past all its slots has found only the package or its own file good.
        let has_fallen = kept.iter().all(|slot| slot.kind != tried.kind);
        self.displaced.retain(|slot| slot.kind != tried.kind || !(has_fallen || kept.contains(slot)));
        self.displaced.retain(|slot| slot != tried);
        let mut after = Slots { kept: kept.to_vec(), ..Slots::default() };
        after.keep(tried);
        self.displaced.extend(kept.iter().filter(|slot| !after.kept.contains(slot)).cloned());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_wait_for_a_detector_comes_to_outlast_a_recovery_of_two_hours() {
        let [wedging, mend] = ["2", "3"].map(|name| Slot { kind: Kind::Config, name: name.into() });
        let (mut saved, mut is_back) = (Saved::default(), true);
        let counted = [(); 5].map(|()| {
            saved.suspect(&wedging, is_back);
            is_back = saved.patience(&wedging) >= Duration::from_secs(7200);
            is_back
        });
        assert_eq!(counted, [false, false, true, true, true]);
        saved.suspect(&mend, false);
        assert_eq!(saved.patience(&mend), Duration::ZERO);
    }

    #[test]
    fn a_slot_that_was_left_is_never_among_the_displaced() {
        let slot = |version: &u8| Slot { kind: Kind::Config, name: version.to_string() };
        let slots = |versions: &[u8]| Vec::from_iter(versions.iter().map(slot));
        let mut saved = Saved::default();
        let mut assert_trial = |tried, kept: &[u8], displaced: &[u8]| {
            saved.displace(&slot(&tried), &slots(kept));
            assert_eq!(saved.displaced, slots(displaced));
        };
        assert_trial(3, &[2], &[]);
        // The boat has left 3.
        assert_trial(4, &[2], &[]);
        assert_trial(5, &[4, 2], &[2]);
        assert_trial(6, &[5, 4], &[2, 4]);
        // That trial has failed, and the boat has then left 5 and 4.
        assert_trial(7, &[], &[]);
    }
}
