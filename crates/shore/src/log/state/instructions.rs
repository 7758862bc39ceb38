//! The holds that shore has ordered, and the logs that it has asked for and not yet had.

use std::collections::BTreeMap;

use driftnet_release::{BitSet, BoatId, Hold, Instruction, Task, TrackName};
use serde::{Deserialize, Serialize};

use crate::log::{AuditAction, Entry};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct Instructions {
    last_number: u32,
    /// The instructions in force, oldest first.
    pub standing: Vec<Instruction>,
    /// The last number before the latest restore.
    #[serde(skip_serializing_if = "Option::is_none")]
    restored_after: Option<u32>,
}

impl Instructions {
    pub fn is_unused(&self) -> bool {
        self.last_number == 0
    }

    pub(super) fn apply(&mut self, entry: &Entry) {
        match &entry.action {
            AuditAction::Held { hold, boats, .. } => {
                let is_replaced =
                    |task| matches!(task, Task::Hold(old) if hold.track.is_none() || hold.track == old.track);
                self.remove(boats, |it| is_replaced(it.task));
                self.last_number = self.last_number.max(entry.basis.obeyed.unwrap_or(0));
                self.add(hold.since, Task::Hold(*hold), boats);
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

    pub fn has_reached(&self, number: u32) -> bool {
        number <= self.last_number
    }

    /// Whether the order is from a backup, so that one which is lost may have replaced it.
    pub fn is_from_a_backup(&self, number: u32) -> bool {
        Some(number) <= self.restored_after
    }

    /// Numbers keep up with the clock, so that those of a shore which has lost its log still pass the ones that boats have.
    fn add(&mut self, clock: u32, task: Task, boats: &BitSet) {
        self.last_number = self.last_number.saturating_add(1).max(clock);
        self.standing.retain(|it| !matches!(it.task, Task::Hold(hold) if is_forgotten(hold, clock)));
        self.standing.extend(Instruction::for_boats(self.last_number, task, boats));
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

    /// Each boat's latest hold on this track, with its number.
    pub fn holds(&self, track: TrackName, clock: u32) -> BTreeMap<BoatId, (u32, Hold)> {
        self.by_boat(|it| match it.task {
            Task::Hold(hold) if hold.covers(track) && !is_forgotten(hold, clock) => Some((it.number, hold)),
            _ => None,
        })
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

/// A hold that has run out must still reach a boat that was away, for as long as the one that it replaced could last there.
fn is_forgotten(hold: Hold, clock: u32) -> bool {
    clock.saturating_sub(hold.since) >= Hold::LONGEST_S
}
