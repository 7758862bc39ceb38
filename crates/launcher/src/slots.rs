//! The slots that have proved good, and the count of attempts on those that have not.

use serde::{Deserialize, Serialize};

/// Enough for three trials that fail, or six that a power cut ends. Even a good release fails one trial if the boat
/// drifts out of range just then.
const CREDIT: u8 = 6;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Kind {
    Program,
    Config,
}

/// A built release of the program or the config. The launcher copies nothing: the files stay in the data folder.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Slot {
    pub kind: Kind,
    /// The name of the release's folder, such as `driftnet@2-080efad4c1b97e53`.
    pub name: String,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Slots {
    /// At most two of each kind, the most recently kept first. Behind them are the packaged program and the boat's own
    /// config file.
    pub kept: Vec<Slot>,
    /// For each kind, the slot that was last tried, unless it has had a steady run since.
    pub attempts: Vec<Attempts>,
    /// Since the last run that was steady or ended in order: one for each start on kept slots, and one more for each
    /// failure that the launcher lived to see.
    #[serde(default)]
    pub strikes: u8,
    /// The slots that were left for those strikes, in their order. They may have been power cuts.
    #[serde(default)]
    pub set_aside: Vec<Slot>,
    /// How often such slots have been taken back, with no steady run.
    #[serde(default)]
    pub returns: u8,
    /// For each kind, the last slot that passed its trial and then gave up its place to a newer one.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub in_reserve: Vec<Slot>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Attempts {
    pub slot: Slot,
    /// Falls by one when a trial begins, and by one more when the slot is seen to fail.
    pub credit: u8,
    /// Why the boat last went back from the slot.
    pub reason: String,
}

impl Attempts {
    pub fn are_used_up(&self) -> bool {
        self.credit == 0
    }
}

impl Slots {
    pub fn attempts_on(&self, slot: &Slot) -> Option<&Attempts> {
        self.attempts.iter().find(|it| it.slot == *slot)
    }

    /// The reason is written beforehand, because a power cut leaves no time to write it.
    pub(crate) fn count_trial(&mut self, slot: &Slot) {
        self.charge(slot, "the boat restarted during the trial");
    }

    pub(crate) fn count_failure(&mut self, slot: &Slot, reason: &str) {
        self.kept.retain(|other| other != slot);
        self.charge(slot, reason);
    }

    pub(crate) fn set_aside(&mut self, slot: &Slot, reason: &str) {
        self.count_failure(slot, reason);
        self.set_aside.push(slot.clone());
        self.strikes = 0;
        self.draw_on_reserve();
    }

    /// A slot that is set aside, and has no fallback, gets the one in reserve.
    pub(crate) fn draw_on_reserve(&mut self) {
        let count = |slots: &[Slot], kind| slots.iter().filter(|it| it.kind == kind).count();
        let is_needed =
            |it: &mut Slot| (count(&self.kept, it.kind), count(&self.set_aside, it.kind)) == (0, 1);
        let needed = Vec::from_iter(self.in_reserve.extract_if(.., is_needed));
        self.kept.extend(needed);
    }

    pub(crate) fn take_back(&mut self) {
        self.kept.splice(..0, self.set_aside.drain(..));
    }

    fn charge(&mut self, slot: &Slot, reason: &str) {
        let credit = self.attempts_on(slot).map_or(CREDIT, |it| it.credit).saturating_sub(1);
        self.attempts.retain(|it| it.slot.kind != slot.kind);
        self.attempts.push(Attempts { slot: slot.clone(), credit, reason: reason.into() });
    }

    /// The slot that ran before it stays as its fallback, and the one before that goes into reserve.
    pub fn keep(&mut self, slot: &Slot) {
        let fallback = self.kept.iter().find(|other| other.kind == slot.kind && *other != slot).cloned();
        let gone =
            self.kept.extract_if(.., |other| other.kind == slot.kind && Some(&*other) != fallback.as_ref());
        let displaced = Vec::from_iter(gone).into_iter().find(|other| other != slot);
        // A boat with no fallback has found only the package or its own file good.
        let is_outdated = displaced.is_some() || fallback.is_none();
        self.in_reserve.retain(|other| other != slot && !(other.kind == slot.kind && is_outdated));
        self.in_reserve.extend(displaced);
        self.kept.insert(0, slot.clone());
    }

    pub(crate) fn clear_attempts(&mut self, slot: &Slot) {
        self.attempts.retain(|it| it.slot != *slot);
    }

    pub fn forget(&mut self, slot: &Slot) {
        self.kept.retain(|other| other != slot);
        self.set_aside.retain(|other| other != slot);
        self.in_reserve.retain(|other| other != slot);
        self.clear_attempts(slot);
    }
}
