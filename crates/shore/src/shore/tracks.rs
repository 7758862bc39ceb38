//! Shore attends to one track at a time. The rest of this crate is written as if there were only that one.
//!
//! Between calls it attends to the default track, which also stands for the fleet: the log's upkeep, the missing-report
//! lists and the alerts about shore itself are that track's work.

use std::{collections::BTreeMap, mem};

use driftnet_release::{Roster, TrackName};

use super::{Shore, alerts::Troubles, rollout::Judging};
use crate::{delivery::Tracker, orders::Refusal, reports::ReportTable};

/// For each track but the default one, the fields of [`Shore`] that every track has its own of.
pub(crate) type OtherTracks = BTreeMap<TrackName, TrackParts>;

pub(crate) struct TrackParts {
    pub reports: ReportTable,
    pub judging: Judging,
    troubles: Troubles,
    tracker: Option<Tracker>,
}

impl Shore {
    /// Attends to a track for the length of `act`.
    pub(crate) fn on_track<T>(&mut self, track: TrackName, act: impl FnOnce(&mut Self) -> T) -> T {
        if track == self.track {
            return act(self);
        }
        assert!(self.track.is_default(), "one track's work never calls for another's");
        let mut parts = self.other_tracks.remove(&track).unwrap_or_else(|| TrackParts {
            reports: ReportTable::new(self.reports.boot()),
            judging: self.judging.for_another_track(),
            troubles: Troubles::default(),
            tracker: None,
        });
        parts.reports.follow_lists_of(&self.reports);
        self.turn_to(track, &mut parts);
        let result = act(self);
        self.turn_to(TrackName::DEFAULT, &mut parts);
        self.other_tracks.insert(track, parts);
        result
    }

    /// Attends to a track that the operator named, or refuses an unknown name.
    pub(crate) fn on_known_track(
        &mut self,
        track: TrackName,
        act: impl FnOnce(&mut Self) -> Result<(), Refusal>,
    ) -> Result<(), Refusal> {
        self.node.ledgers().of(track)?;
        self.on_track(track, act)
    }

    fn turn_to(&mut self, track: TrackName, parts: &mut TrackParts) {
        (self.track, self.out.track) = (track, track);
        mem::swap(&mut self.reports, &mut parts.reports);
        self.judging.swap_all_but_the_clock(&mut parts.judging);
        mem::swap(&mut self.troubles, &mut parts.troubles);
        mem::swap(&mut self.tracker, &mut parts.tracker);
    }

    pub(crate) fn on_each_track(&mut self, mut act: impl FnMut(&mut Self)) {
        self.on_any_track(|shore| {
            act(shore);
            false
        });
    }

    /// Attends to each track in turn, until `act` returns true. Returns whether it did.
    pub(crate) fn on_any_track(&mut self, mut act: impl FnMut(&mut Self) -> bool) -> bool {
        let tracks: Vec<_> = self.node.ledgers().iter().map(|ledger| ledger.track()).collect();
        tracks.into_iter().any(|track| self.on_track(track, &mut act))
    }

    /// The tracks besides the default one, each with the boats that run it.
    pub(crate) fn other_tracks(&self) -> impl Iterator<Item = (Roster, &TrackParts)> {
        let tracks = self.other_tracks.iter();
        tracks.map(|(&track, parts)| (self.credentials.roster(self.node.ledger_of(track)), parts))
    }
}
