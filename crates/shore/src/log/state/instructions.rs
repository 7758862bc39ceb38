//! The holds that shore has ordered, and the logs that it has asked for and not yet had.

use std::collections::BTreeMap;

use driftnet_release::{BitSet, BoatId, Epoch, Hold, Instruction, Task, TrackName};
use serde::{Deserialize, Serialize};

use crate::{
    countdowns::Wait,
    log::{AuditAction, Entry},
};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct Instructions {
    last_number: u32,
    /// The instructions in force, oldest first.
    pub standing: Vec<Instruction>,
    /// The last number before the latest restore.
    #[serde(skip_serializing_if = "Option::is_none")]
    restored_after: Option<u32>,
    /// The standing holds that are counted down, by number. Any other runs from its date, as earlier releases had it.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    counted: BTreeMap<u32, Counted>,
}

/// What the log notes with a hold that is counted down.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Counted {
    /// The keys that were in force when it was entered.
    pub epoch: Epoch,
    /// If shore gave it by itself: the number of the operator's order that it stands in for.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub repeats: Option<u32>,
}

#[derive(Clone, Copy)]
pub(crate) struct StandingHold {
    pub number: u32,
    pub hold: Hold,
    pub counted: Option<Counted>,
}

impl StandingHold {
    /// The number under which the operator ordered it.
    pub fn first_number(&self) -> u32 {
        self.counted.and_then(|it| it.repeats).unwrap_or(self.number)
    }

    pub fn wait(&self) -> Option<Wait> {
        let Hold { since, length_s, .. } = self.hold;
        self.counted.map(|_| Wait::Hold { number: self.number, since, length_s })
    }
}

impl Instructions {
    pub fn is_unused(&self) -> bool {
        self.last_number == 0
    }

    pub(super) fn apply(&mut self, entry: &Entry) {
        match &entry.action {
            AuditAction::Held { hold, boats, .. } => {
                self.remove_holds_replaced_by(*hold, boats);
                self.last_number = self.last_number.max(entry.basis.obeyed.unwrap_or(0));
                let is_forgotten = |number| Some(number) <= entry.basis.forgets_up_to;
                self.standing
                    .retain(|it| !(self.counted.contains_key(&it.number) && is_forgotten(it.number)));
                self.add(hold.since, Task::Hold(*hold), boats);
                self.counted.extend(entry.basis.counted.map(|it| (self.last_number, it)));
                self.counted
                    .retain(|number, _| self.standing.binary_search_by_key(number, |it| it.number).is_ok());
            }
            AuditAction::AskedForLogs { clock, boats, .. } => {
                self.remove(boats, |it| it.task == Task::SendLog);
                self.add(*clock, Task::SendLog, boats);
            }
            AuditAction::GotLogs { number, boats } => {
                self.remove(boats, |it| (it.task, it.number) == (Task::SendLog, *number))
            }
            AuditAction::Restored if !self.is_unused() => self.restored_after = Some(self.last_number),
            _ => {}
        }
    }

    pub fn last_number(&self) -> u32 {
        self.last_number
    }

    /// Whether the order is from a backup, so that one which is lost may have replaced it.
    pub fn is_from_a_backup(&self, number: u32) -> bool {
        Some(number) <= self.restored_after
    }

    /// Numbers keep up with the clock, so that those of a shore which has lost its log still pass the ones that boats have.
    fn add(&mut self, clock: u32, task: Task, boats: &BitSet) {
        self.last_number = self.last_number.saturating_add(1).max(clock);
        let is_long_past =
            |task| matches!(task, Task::Hold(it) if clock.saturating_sub(it.since) >= Hold::LONGEST_S);
        self.standing.retain(|it| self.counted.contains_key(&it.number) || !is_long_past(it.task));
        self.standing.extend(Instruction::for_boats(self.last_number, task, boats));
    }

    /// How many separate holds would stand after this one.
    pub fn holds_after(&self, hold: Hold, boats: &BitSet) -> usize {
        let mut after = self.clone();
        after.remove_holds_replaced_by(hold, boats);
        after.add(hold.since, Task::Hold(hold), boats);
        after.all_holds().count()
    }

    fn remove_holds_replaced_by(&mut self, hold: Hold, boats: &BitSet) {
        self.remove(
            boats,
            |it| matches!(it.task, Task::Hold(old) if hold.track.is_none() || hold.track == old.track),
        );
    }

    fn remove(&mut self, boats: &BitSet, applies: impl Fn(&Instruction) -> bool) {
        let rest = |it: Instruction| {
            if applies(&it) { it.only_for(|boat| !boats.contains(boat.0)) } else { Some(it) }
        };
        self.standing = std::mem::take(&mut self.standing).into_iter().filter_map(rest).collect();
    }

    pub fn latest_hold(&self) -> Option<u32> {
        Some(self.standing.iter().rfind(|it| it.task != Task::SendLog)?.number)
    }

    /// The hold that a standing instruction gives, if it is no request for logs.
    pub fn hold_in(&self, &Instruction { number, task, .. }: &Instruction) -> Option<StandingHold> {
        let Task::Hold(hold) = task else { return None };
        Some(StandingHold { number, hold, counted: self.counted.get(&number).copied() })
    }

    /// Oldest first. A hold for many boats may come more than once.
    pub fn all_holds(&self) -> impl Iterator<Item = StandingHold> {
        self.standing.iter().filter_map(|it| self.hold_in(it))
    }

    /// Each boat's latest hold on this track, of those that `counts` picks.
    pub fn holds(
        &self,
        track: TrackName,
        counts: impl Fn(&StandingHold) -> bool,
    ) -> BTreeMap<BoatId, StandingHold> {
        self.by_boat(|it| self.hold_in(it).filter(|it| it.hold.covers(track) && counts(it)))
    }

    /// The boats that have a hold with a higher number, on any track.
    pub fn boats_held_after(&self, number: u32) -> BitSet {
        let later = self.standing.iter().filter(|it| it.number > number && it.task != Task::SendLog);
        later.flat_map(Instruction::boats).map(|boat| boat.0).collect()
    }

    /// The boats whose logs are wanted, each with the number of that request.
    pub fn log_requests(&self) -> BTreeMap<BoatId, u32> {
        self.by_boat(|it| (it.task == Task::SendLog).then_some(it.number))
    }

    fn by_boat<T: Copy>(&self, value: impl Fn(&Instruction) -> Option<T>) -> BTreeMap<BoatId, T> {
        let valued = self.standing.iter().filter_map(|it| Some((it, value(it)?)));
        valued.flat_map(|(it, value)| it.boats().map(move |boat| (boat, value))).collect()
    }
}
