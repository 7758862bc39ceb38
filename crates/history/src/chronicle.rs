//! All that shore has of one boat's journal. Two copies can be merged in any order and any number of times.

use std::collections::BTreeMap;

use driftnet_release::{
    Hash, TrackName,
    journal::{BootId, Entry, Page, RunId},
};
use serde::{Deserialize, Serialize};

use crate::When;

/// A run keeps its latest entries up to this many, which is four times what a boat holds.
const MOST_ENTRIES: usize = 8192;
/// This many entries take about 12 kB.
const PART_SIZE: usize = 256;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Chronicle(pub(crate) BTreeMap<RunId, Run>);

/// One run of the boat's daemon.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Run {
    pub id: RunId,
    pub(crate) follows: Option<RunId>,
    pub(crate) boot: BootId,
    /// In the order of their numbers, of which some may be missing.
    pub(crate) entries: Vec<Dated>,
    pub(crate) end: End,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Dated {
    pub number: u32,
    pub entry: Entry,
    pub when: When,
    /// If the next entry is missing: how long after this one the run is known to have had no other.
    pub quiet_ms: u64,
}

/// The last moment that a run is known to have reached, and how many entries it had by then.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct End {
    pub count: u32,
    pub uptime_ms: u64,
    pub when: When,
}

impl Run {
    /// `date` tells when the page's computer had been up for so long.
    pub(crate) fn of(page: &Page, date: impl Fn(u64) -> When) -> Self {
        let dated = |(&entry, number): (&Entry, u32)| Dated {
            number,
            entry,
            when: date(entry.uptime_ms),
            quiet_ms: 0,
        };
        let count = page.first + page.entries.len() as u32;
        Self {
            id: page.run,
            follows: page.follows,
            boot: page.boot,
            entries: page.entries.iter().zip(page.first..).map(dated).collect(),
            end: End { count, uptime_ms: page.until_ms, when: date(page.until_ms) },
        }
    }

    /// The latest that the run's known part can have ended.
    pub fn latest_ms(&self) -> u64 {
        self.end.when.latest
    }

    pub fn tells_of(&self, track: TrackName) -> bool {
        self.entries.iter().any(|it| it.entry.track == track)
    }

    pub(crate) fn has(&self, number: u32) -> bool {
        self.entries.binary_search_by_key(&number, |it| it.number).is_ok()
    }

    fn merge(&mut self, other: &Self) {
        // A boat may learn only after its first piece that entries before this run were lost.
        self.follows = self.follows.filter(|_| other.follows.is_some());
        for dated in &other.entries {
            match self.entries.binary_search_by_key(&dated.number, |it| it.number) {
                Ok(at) => {
                    let known = &mut self.entries[at];
                    known.when.close(dated.when);
                    known.quiet_ms = known.quiet_ms.max(dated.quiet_ms);
                }
                Err(at) => self.entries.insert(at, *dated),
            }
        }
        self.entries.drain(..self.entries.len().saturating_sub(MOST_ENTRIES));
        // Only the later end is kept, so what the earlier says of the time is passed on first.
        let ends = [self.end, other.end];
        self.end = ends[usize::from((ends[1].count, ends[1].uptime_ms) > (ends[0].count, ends[0].uptime_ms))];
        for end in ends {
            let is_before_a_gap = end.count < self.end.count && !self.has(end.count);
            if let Some(last) =
                self.entries.iter_mut().find(|it| is_before_a_gap && it.number + 1 == end.count)
            {
                last.quiet_ms = last.quiet_ms.max(end.uptime_ms.saturating_sub(last.entry.uptime_ms));
            }
            self.moments().for_each(|(uptime_ms, when)| when.close(end.when.moved(end.uptime_ms, uptime_ms)));
        }
    }

    /// The uptime and the time of each entry, and then of the end.
    pub(crate) fn moments(&mut self) -> impl DoubleEndedIterator<Item = (u64, &mut When)> {
        let entries = self.entries.iter_mut().map(|it| (it.entry.uptime_ms, &mut it.when));
        entries.chain([(self.end.uptime_ms, &mut self.end.when)])
    }
}

impl Chronicle {
    pub fn add(&mut self, run: &Run) {
        self.0.entry(run.id).and_modify(|known| known.merge(run)).or_insert_with(|| run.clone());
    }

    pub fn merge(&mut self, other: &Self) {
        if self != other {
            other.runs().for_each(|run| self.add(run));
        }
    }

    pub fn run(&self, id: RunId) -> Option<&Run> {
        self.0.get(&id)
    }

    pub fn runs(&self) -> impl Iterator<Item = &Run> {
        self.0.values()
    }

    /// How many runs and entries it has.
    pub fn size(&self) -> usize {
        self.runs().map(|run| 1 + run.entries.len()).sum()
    }

    /// The runs, in parts of some hundreds of entries.
    pub fn parts(&self) -> Vec<Vec<Run>> {
        let (mut parts, mut size) = (Vec::<Vec<Run>>::new(), PART_SIZE);
        for run in self.runs() {
            if size >= PART_SIZE {
                parts.push(Vec::new());
                size = 0;
            }
            size += 1 + run.entries.len();
            parts.last_mut().expect("there is one").push(run.clone());
        }
        parts
    }

    /// Two copies with the same fingerprint have the same entries, and the same ends of every run that another follows.
    pub fn fingerprint(&self) -> u64 {
        let followed = self.runs().filter_map(|run| self.0.get(&run.follows?)).map(|run| run.end.uptime_ms);
        let sizes = Vec::from_iter(self.runs().map(|run| (run.id, run.entries.len())));
        Hash::of(&postcard::to_stdvec(&(sizes, Vec::from_iter(followed))).expect("it is plain data")).short()
    }
}

impl FromIterator<Run> for Chronicle {
    fn from_iter<T: IntoIterator<Item = Run>>(runs: T) -> Self {
        Self(runs.into_iter().map(|run| (run.id, run)).collect())
    }
}
