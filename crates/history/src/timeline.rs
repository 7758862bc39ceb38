//! What one boat's detector ran on one track, as a row of spans that leaves no moment out.
//!
//! A boat vouches for its detector only from an entry until the last moment that the same run is known to have reached, and only
//! if no entry is missing in between. All other time is a [`Gap`].

use driftnet_release::{Hash, TrackName, Version, journal::Deed};

use crate::{Chronicle, Run, When, chronicle::Dated, dating};

const DAWN: When = When::exactly(0);
const FOR_EVER: When = When::exactly(u64::MAX);

#[derive(Clone, Debug, PartialEq)]
pub struct Span {
    pub state: State,
    pub began: When,
    pub ended: When,
    /// What the boat's own wall clock read as the span began, if that is within `began`.
    pub boats_unix_s: Option<u64>,
}

#[derive(Clone, Debug, PartialEq)]
pub enum State {
    /// Unless the version `is_confirmed`, the boat has only pointed `current` at it, since no command controls the detector.
    Running {
        version: Version,
        digest: Hash,
        cause: Cause,
        is_confirmed: bool,
    },
    Stopped,
    /// A command is under way or has failed, or the detector has fallen silent. It may have any of these, of which the last is
    /// the one that it was last given, or none. If no command has succeeded since a gap, it may also have what it got in that.
    Unsure(Vec<Version>, Option<Gap>),
    Unknown(Gap),
}

/// How a version came to run.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cause {
    /// It is the first that the boat is known to have confirmed, after a gap.
    Start,
    Switch,
    /// The boat has gone back to it, as after a rollback.
    Revert,
    /// It ran before, and has been loaded again.
    Reload,
    /// It ran before, and the boat is sure of it again with no load, as when `health` gives scores once more.
    Reassured,
}

/// Why nothing is known.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Gap {
    /// Shore has no earlier entry.
    BeforeJournal,
    /// No daemon is known to have been running, or it had yet to load anything.
    Restart,
    /// The boat may have made entries that shore lacks: its journal overflowed, or its data folder was replaced or put back.
    Lost,
    /// The boat has sent nothing later.
    Unheard,
}

/// The spans, oldest first.
pub struct Timeline {
    spans: Vec<Span>,
    /// The places of each series of spans with no gap in it.
    stretches: Vec<std::ops::Range<usize>>,
}

impl Timeline {
    pub fn new(chronicle: Chronicle, track: TrackName) -> Self {
        let mut timeline = Self { spans: Vec::new(), stretches: Vec::new() };
        let (mut gap, mut last_run, mut detector) = (Gap::BeforeJournal, None, Detector::default());
        let runs = dating::date(chronicle.0.into_values().collect());
        for run in runs.iter().filter(|run| run.end.count > 0) {
            let (mut next_number, mut is_lost) = (0, last_run.replace(run.id) != run.follows);
            for entries in run.entries.chunk_by(|a, b| a.number + 1 == b.number) {
                if is_lost || entries[0].number != next_number {
                    gap = Gap::Lost;
                }
                (next_number, is_lost) = (entries[entries.len() - 1].number + 1, false);
                if timeline.add_stretch(run, entries, track, gap, &mut detector) {
                    gap = Gap::Restart;
                }
            }
            if is_lost || next_number != run.end.count {
                gap = Gap::Lost;
            }
        }
        // No entry about the track has come since the loss.
        if let Some(last) = runs.last().filter(|_| gap == Gap::Lost && !timeline.spans.is_empty()) {
            timeline.add_gap(Gap::Lost, last.end.when);
        }
        timeline.add_gap(Gap::Unheard, FOR_EVER);
        timeline
    }

    fn add_gap(&mut self, gap: Gap, ended: When) {
        let began = self.spans.last().map_or(DAWN, |span| span.ended);
        self.spans.push(Span { state: State::Unknown(gap), began, ended, boats_unix_s: None });
    }

    /// Adds the spans of some consecutive entries, behind a gap. Returns whether any was about the track.
    fn add_stretch(
        &mut self,
        run: &Run,
        entries: &[Dated],
        track: TrackName,
        gap: Gap,
        detector: &mut Detector,
    ) -> bool {
        let last = &entries[entries.len() - 1];
        let ended =
            if last.number + 1 == run.end.count { run.end.when } else { last.when.moved(0, last.quiet_ms) };
        let mut own = entries.iter().filter(|it| it.entry.track == track).peekable();
        let Some(first) = own.peek() else { return false };
        self.add_gap(gap, first.when);
        let start = self.spans.len();
        detector.cross(gap);
        for &Dated { entry, when, .. } in own {
            let Some(state) = detector.follow(entry.deed) else { continue };
            self.spans.last_mut().expect("a gap comes first").ended = when;
            let unix_ms = u64::from(entry.unix_s) * 1000;
            let is_plausible =
                unix_ms > 0 && when.meet(When { earliest: unix_ms, latest: unix_ms + 999 }).is_some();
            let boats_unix_s = is_plausible.then_some(entry.unix_s.into());
            self.spans.push(Span { state, began: when, ended, boats_unix_s });
        }
        self.stretches.push(start..self.spans.len());
        true
    }

    pub fn spans(&self) -> &[Span] {
        &self.spans
    }

    /// The last moment that the journal surely reaches. `None` if it has no entry about the track.
    pub fn known_until(&self) -> Option<u64> {
        self.stretches.iter().map(|places| self.spans[places.end - 1].ended.earliest).max()
    }

    /// Every span that may overlap the period.
    pub fn during(&self, period: When) -> Vec<&Span> {
        self.spans.iter().filter(|span| span.extent().meet(period).is_some()).collect()
    }

    /// Every span that the moment may lie in. There is at least one, and if there is only one, the moment surely lies in it.
    ///
    /// A boat has one daemon at a time. So a run that surely covers the moment rules out those whose times are vague.
    pub fn at(&self, unix_ms: u64) -> Vec<&Span> {
        let stretches = self.stretches.iter().map(|places| &self.spans[places.clone()]);
        let covers = |spans: &&[Span]| {
            spans[0].began.latest <= unix_ms && unix_ms <= spans[spans.len() - 1].ended.earliest
        };
        let mut candidates = Vec::from_iter(stretches.filter(covers));
        if candidates.is_empty() {
            candidates.push(&self.spans);
        }
        candidates.into_iter().flatten().filter(|span| span.extent().contains(unix_ms)).collect()
    }
}

impl State {
    /// Whether the detector had this version, or had been given it.
    pub fn names(&self, wanted: Version) -> bool {
        match self {
            Self::Running { version, .. } => *version == wanted,
            Self::Unsure(versions, _) => versions.contains(&wanted),
            Self::Stopped | Self::Unknown(_) => false,
        }
    }

    /// The gap because of which the detector may have had a version that is not named.
    pub fn gap(&self) -> Option<Gap> {
        match *self {
            Self::Unknown(gap) => Some(gap),
            Self::Unsure(_, gap) => gap,
            Self::Running { .. } | Self::Stopped => None,
        }
    }
}

impl Span {
    /// All the time that the span may cover.
    pub fn extent(&self) -> When {
        self.began.join(self.ended)
    }
}

/// Follows one track's entries.
#[derive(Default)]
struct Detector {
    last: Option<Deed>,
    confirmed: Option<Version>,
    may_have: Vec<Version>,
    /// The gap since which no command has succeeded.
    gap: Option<Gap>,
    is_loading: bool,
    is_reverting: bool,
}

impl Detector {
    /// The detector outlives the daemon, so it may still have whatever it had before a gap.
    fn cross(&mut self, gap: Gap) {
        let gap = self.gap.filter(|_| gap == Gap::Restart).or(Some(gap));
        *self = Self { may_have: std::mem::take(&mut self.may_have), gap, ..Self::default() };
    }

    /// `None` if the entry changes nothing.
    fn follow(&mut self, deed: Deed) -> Option<State> {
        if self.last.replace(deed) == Some(deed) {
            return None;
        }
        Some(match deed {
            Deed::Loaded { version, digest } | Deed::Linked { version, digest } => {
                let cause = match self.confirmed.replace(version) {
                    before if before == Some(version) && self.is_loading => Cause::Reload,
                    before if before == Some(version) => Cause::Reassured,
                    before if self.is_reverting || before > Some(version) => Cause::Revert,
                    None => Cause::Start,
                    Some(_) => Cause::Switch,
                };
                (self.gap, self.is_loading, self.is_reverting) = (None, false, false);
                self.may_have.clear();
                self.may_have.push(version);
                State::Running { version, digest, cause, is_confirmed: matches!(deed, Deed::Loaded { .. }) }
            }
            Deed::Loading { version, is_revert } => {
                self.is_loading = true;
                self.is_reverting |= is_revert;
                self.may_have.retain(|&it| it != version);
                self.may_have.push(version);
                State::Unsure(self.may_have.clone(), self.gap)
            }
            Deed::Stopping | Deed::Doubted => State::Unsure(self.may_have.clone(), self.gap),
            Deed::Stopped => {
                self.gap = None;
                self.may_have.clear();
                State::Stopped
            }
        })
    }
}
