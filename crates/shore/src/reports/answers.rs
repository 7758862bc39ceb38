//! Shore's answers to boats that are changing their program or config, and must know that shore can hear them.
//!
//! The answers ride in the missing-report lists, so one signature serves some hundreds of boats.

use std::collections::BTreeMap;

use driftnet_node::wire::{self, MAX_DATAGRAM, Message};
use driftnet_release::{BoatId, MissingList, Report, Waiting};

/// A boat that misses one list is sent only the newest, so each answer stands in this many lists.
const LISTS: u8 = 2;
/// The most bytes that a boat's number and its boot take in a list.
const ANSWER_SIZE: usize = 6;

#[derive(Default)]
pub(crate) struct Answers(BTreeMap<BoatId, Owed>);

struct Owed {
    boot: u16,
    /// The boat has already switched, and goes back unless it is answered soon.
    is_on_trial: bool,
    times_listed: u8,
}

impl Answers {
    /// Takes every verified report.
    pub fn note(&mut self, report: &Report) {
        if report.state.waiting == Some(Waiting::Shore) {
            self.0.insert(
                report.boat,
                Owed { boot: report.boot, is_on_trial: report.state.running.is_none(), times_listed: 0 },
            );
        }
    }

    pub fn are_owed(&self) -> bool {
        !self.0.is_empty()
    }

    /// Adds as many answers as the list's frame has room for. Boats on trial go first, so no more boats
    /// switch than the lists can then answer in time.
    pub fn add_to(&mut self, list: &mut MissingList) {
        let room = room_in(list).saturating_sub(ANSWER_SIZE);
        let mut owed: Vec<_> = self.0.iter_mut().collect();
        owed.sort_by_key(|(_, owed)| (!owed.is_on_trial, owed.times_listed));
        for (&boat, owed) in owed.into_iter().take(room / ANSWER_SIZE) {
            list.answered.push((boat, owed.boot));
            owed.times_listed += 1;
        }
        self.0.retain(|_, owed| owed.times_listed < LISTS);
    }
}

/// How many more bytes the list's frame has room for.
pub(crate) fn room_in(list: &MissingList) -> usize {
    MAX_DATAGRAM.saturating_sub(wire::size(&[Message::MissingList(vec![0; list.signed_size()].into())]))
}

#[cfg(test)]
mod tests {
    use driftnet_release::{State, Version};

    use super::*;

    fn asking(boat: BoatId, boot: u16, running: Option<Version>) -> Report {
        let waiting = Some(Waiting::Shore);
        let state = State { running, newest: Version(2), held_percent: 100, waiting, refused: None };
        Report { boot, ..Report::new(boat, state) }
    }

    #[test]
    fn when_a_whole_fleet_asks_at_once_each_boat_on_trial_is_in_the_very_next_list() {
        const BEFORE: u16 = 60_000;
        const ON_TRIAL: u16 = 60_001;
        let (mut answers, boats) = (Answers::default(), 1..5000);
        let mut waiting: Vec<_> = boats.clone().map(BoatId).collect();
        let mut on_trial = Vec::new();
        waiting.iter().for_each(|&boat| answers.note(&asking(boat, BEFORE, Some(Version::FACTORY))));
        for _ in 0..200 {
            let mut list = MissingList { awaited: boats.clone().collect(), ..MissingList::default() };
            answers.add_to(&mut list);
            assert!(wire::fits(&[Message::MissingList(vec![0; list.signed_size()].into())]));
            assert!(on_trial.iter().all(|&boat| list.answered.contains(&(boat, ON_TRIAL))));
            on_trial = waiting.extract_if(.., |boat| list.answered.contains(&(*boat, BEFORE))).collect();
            on_trial.iter().for_each(|&boat| answers.note(&asking(boat, ON_TRIAL, None)));
        }
        assert!(waiting.is_empty() && !answers.are_owed());
    }
}
