//! Shore's answers to boats that are changing their program or config, and must know that shore can hear them.
//!
//! The answers ride in the missing-report lists, so one signature serves some hundreds of boats.

use std::collections::BTreeMap;

use driftnet_release::{BoatId, MissingList, Report, Waiting};

use crate::missing_lists::room_in;

/// A boat that misses one list is sent only the newest, so each answer stands in this many.
const LISTS: u8 = 2;
/// The most bytes that a boat's number and its boot take in a list.
const ANSWER_SIZE: usize = 6;

#[derive(Default)]
pub(crate) struct Answers(BTreeMap<BoatId, Owed>);

struct Owed {
    boot: u16,
    times_listed: u8,
}

impl Answers {
    /// Takes every verified report.
    pub fn note(&mut self, report: &Report) {
        if report.state.waiting == Some(Waiting::Shore) {
            self.0.insert(report.boat, Owed { boot: report.boot, times_listed: 0 });
        }
    }

    pub fn are_owed(&self) -> bool {
        !self.0.is_empty()
    }

    /// Adds as many answers as the list's frame has room for. Those that no list has carried yet go first.
    pub fn add_to(&mut self, list: &mut MissingList) {
        let room = room_in(list).saturating_sub(ANSWER_SIZE);
        let mut owed: Vec<_> = self.0.iter_mut().collect();
        owed.sort_by_key(|(_, owed)| owed.times_listed);
        for (&boat, owed) in owed.into_iter().take(room / ANSWER_SIZE) {
            list.answered.push((boat, owed.boot));
            owed.times_listed += 1;
        }
        self.0.retain(|_, owed| owed.times_listed < LISTS);
    }
}
