//! What a daemon needs of its node in order to hand the boat over to another daemon, or to take it over from one.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use driftnet_base::UNREACHABLE;
use driftnet_release::{BoatId, TrackName, Version};
use driftnet_store::Kept;

use super::Node;
use crate::{track::Activity, wire::Digest};

impl Node {
    /// `None` if no neighbour claims to have a way. Only [`has_answer`](Self::has_answer) is proof of one.
    pub fn hops_to_shore(&self) -> Option<u8> {
        Some(self.router.relay.hops(&self.cx, self.interfaces.homeward())).filter(|&hops| hops < UNREACHABLE)
    }

    /// The neighbours that may reach shore only through this boat. A gateway that has none names every neighbour that has a
    /// way to shore, since an answer over its uplink says nothing of its radio.
    ///
    /// They are grouped by the radios that hear them, since to reach one group says nothing of another's radios. A group is
    /// left out if it has all the radios of another, and more.
    pub fn dependants(&self) -> Vec<Vec<BoatId>> {
        let from = |least| {
            let mut groups = BTreeMap::<BTreeSet<_>, Vec<_>>::new();
            for (boat, _) in
                self.interfaces.neighbours().filter(|(_, it)| (least..UNREACHABLE).contains(&it.hops))
            {
                let hearing = self.interfaces.iter().filter(|it| it.neighbours.contains(boat));
                groups.entry(hearing.map(|it| it.number).collect()).or_default().push(boat);
            }
            groups
        };
        let behind = from(self.interfaces.homeward().neighbours.hops() + 1);
        let groups = if behind.is_empty() && self.router.relay.is_home { from(0) } else { behind };
        let is_implied = |radios| groups.keys().any(|other| other != radios && other.is_subset(radios));
        groups.iter().filter(|(radios, _)| !is_implied(radios)).map(|(_, boats)| boats.clone()).collect()
    }

    /// Begins to wait until a neighbour of each group is heard to hold the latest list that this boat has from shore.
    pub fn await_one_of_each(&mut self, mut groups: Vec<Vec<BoatId>>) {
        groups.retain(|group| !group.is_empty());
        self.router.awaited = groups;
    }

    pub fn awaits_a_neighbour(&self) -> bool {
        !self.router.awaited.is_empty()
    }

    /// What the track's detector has confirmed, unless it has stopped giving scores.
    pub fn running_on(&self, track: TrackName) -> Option<Version> {
        self.track(track).running(self.cx.now)
    }

    /// Brings forward the next hello, which tells the neighbours of this boat's way to shore.
    pub fn greet_soon(&mut self) {
        self.gossip.greet_soon(&mut self.cx);
    }

    /// Sets whether the track's reports ask shore for an answer. To stop asking forgets any answer.
    pub fn ask_shore(&mut self, track: TrackName, is_asking: bool) {
        let latest = self.router.flood.list().map(|list| list.stamp).unwrap_or_default();
        self.with_track(track, |track, _| {
            track.asking_since = is_asking.then(|| track.asking_since.unwrap_or(latest));
        });
    }

    /// Whether a list that has come since the boat began to ask names this very start of the daemon. Shore signed that
    /// list after it had heard the boat, so no recording and no neighbour can stand in for it.
    pub fn has_answer(&self, track: TrackName) -> bool {
        let asked = self.track(track).asking_since.zip(self.router.flood.list());
        asked.is_some_and(|(since, list)| {
            list.stamp != since && list.answered.contains(&(self.cx.id, self.boot as u16))
        })
    }

    pub fn activity(&self, track: TrackName) -> Activity {
        self.track(track).activity(self.cx.now, self.ledger_of(track))
    }

    /// Whether the track's `health` has failed since it last gave a score, or the model was loaded.
    pub fn is_unscored(&self, track: TrackName) -> bool {
        self.track(track).is_unscored()
    }

    /// Call after an `activate` that was skipped, if the detector had given no score for this long. That time counts
    /// towards its reload.
    pub fn resume_silence(&mut self, track: TrackName, length: Duration) {
        self.with_track(track, |track, _| track.resume_silence(length));
    }

    /// The rollbacks that neither place is known to have, with the root's records that are needed to verify them.
    pub fn unsaved_rollbacks(&self) -> Vec<Kept> {
        let at_risk = self.unsaved().into_iter().flat_map(|_| self.ledgers.records());
        let records = at_risk.filter_map(|record| Kept::of(record));
        records.filter(|it| !self.is_synced_in_second(it)).chain(self.unsaved_summaries()).collect()
    }

    /// Changes whenever those rollbacks may have, and is cheap enough to ask at every turn.
    pub fn unsaved_stamp(&self) -> (Option<(Digest, bool)>, usize) {
        let records = self.unsaved().map(|_| (self.ledgers.digest(), self.second.has_synced_all()));
        (records, self.unsaved_summaries().count())
    }

    fn unsaved_summaries(&self) -> impl Iterator<Item = Kept> {
        let heeded = self.ledgers.iter().flat_map(|ledger| ledger.heeded_summaries());
        heeded.map(|it| Kept::Summary(it.signed().clone())).filter(|it| !self.is_synced_in_second(it))
    }

    /// Skips the wait for missed rollbacks at a start, because the daemon before this one was listening until a moment
    /// ago. Moving forward still waits.
    pub fn resume_listening(&mut self) {
        self.gossip.waking.resume();
        self.review();
    }
}
