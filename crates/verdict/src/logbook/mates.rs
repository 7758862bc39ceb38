//! Which of its group mates a boat has lost, and what each had in hand when it was last heard.
//!
//! A release can kill a boat before shore hears of the switch. So a boat tells its neighbours of the newest version that it is
//! checking, loading or running, and they pass that on if it falls silent.

use std::{cmp::Reverse, collections::BTreeMap};

use driftnet_base::{BoatId, Time, seconds};

use super::{Logbook, Urgency};
use crate::{
    LastWord,
    constants::{LOST_AFTER_S, STILL_THERE_S, WORD_LASTS_S},
    measurements::MOST_LOST,
};

/// A boat may hear a word just before the stage that makes its sender a mate. It keeps so many such words for a minute.
const MOST_STRANGERS: usize = 256;

#[derive(Clone, Debug, Default)]
pub(super) struct Mates {
    pub lost: Vec<LastWord>,
    /// When the boat heard of each staged version. A mate that had gone by then says nothing of it.
    pub heard_of: BTreeMap<u64, Time>,
    /// What each neighbour last said that it had in hand, and when.
    words: BTreeMap<BoatId, (Time, u64)>,
}

impl Logbook {
    /// What to tell the neighbours, while a newer version is staged for the boat and for a while after a load. By the end of
    /// that, shore has the boat's own word.
    pub fn in_hand(&self, now: Time) -> Option<u64> {
        let is_in_flux = Some(self.role.stagings.first()?.version) > self.saved.version
            || self.loaded_at.is_none_or(|at| now - at < seconds(LOST_AFTER_S.into()));
        self.trying.max(self.saved.version).filter(|_| is_in_flux)
    }

    /// A neighbour has said what it has [in hand](Self::in_hand).
    pub fn note_in_hand(&mut self, now: Time, boat: BoatId, version: u64) {
        let (words, mates) = (&mut self.mates.words, &self.role.mates);
        if words.len() < MOST_STRANGERS + mates.len() || words.contains_key(&boat) || mates.contains(&boat) {
            words.insert(boat, (now, version));
        }
    }

    /// The boats that [`look_around`](Self::look_around) asks about.
    pub fn group_mates(&self) -> &[BoatId] {
        &self.role.mates
    }

    /// Notes which group mates have gone silent. `last_heard` says when the boat's own radio last heard another boat,
    /// if it has since its start.
    pub fn look_around(&mut self, now: Time, last_heard: impl Fn(BoatId) -> Option<Time>) {
        let (Mates { lost: known, heard_of, words }, role) = (&mut self.mates, &self.role);
        let just_before = seconds(STILL_THERE_S.into());
        words.retain(|boat, (at, _)| now - *at <= just_before || role.mates.binary_search(boat).is_ok());
        let if_lost = |(&boat, &staged_by): (&BoatId, &u64)| {
            let at = last_heard(boat).filter(|&at| now - at >= seconds(LOST_AFTER_S.into()))?;
            let word = words.get(&boat).filter(|(said_at, _)| at - *said_at <= seconds(WORD_LASTS_S.into()));
            let version = word.map(|&(_, version)| version);
            let on_trial = version.filter(|it| heard_of.contains_key(it));
            let answerable = on_trial.unwrap_or(staged_by);
            // The boats that had a release in hand come first, so that lost controls cannot crowd them out.
            let rank = (Reverse(on_trial), Reverse(answerable));
            (heard_of[&answerable] - at <= just_before)
                .then(|| (rank, LastWord { boat, heard_at: self.clock.at(at), version }))
        };
        let mut lost = Vec::from_iter(role.mates.iter().zip(&role.answerable).filter_map(if_lost));
        lost.sort_by_key(|&(rank, _)| rank);
        lost.truncate(MOST_LOST);
        if lost.iter().any(|(_, mate)| known.iter().all(|it| it.boat != mate.boat)) {
            self.voice.note_news(Urgency::News);
        }
        *known = lost.into_iter().map(|(_, word)| word).collect();
    }

    /// What must go to shore with a report, since that names only the lost boats themselves.
    pub fn last_words(&self) -> &[LastWord] {
        &self.mates.lost
    }
}
