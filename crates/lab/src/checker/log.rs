//! A history, sorted into each boat's own lines and what the operator signed.

use std::collections::{BTreeMap, BTreeSet};

use super::second::SecondPlace;
use crate::{
    history::{Happening, Life, Line, Memory},
    scenario::{FACTORY, Version},
};

/// Seconds in which a daemon that has started says what is on its disk.
const AT_ONCE: f64 = 0.1;

pub(crate) struct Logs<'a> {
    pub boats: BTreeMap<&'a str, Log<'a>>,
    pub signed: Signed<'a>,
}

/// Each with the time that it was first signed.
#[derive(Default)]
pub(crate) struct Signed<'a> {
    /// Each version's true hash.
    pub models: BTreeMap<Version, (f64, &'a str)>,
    /// For each version, the boats that its stages include.
    pub stages: BTreeMap<Version, BTreeMap<&'a str, f64>>,
    /// For each version, the boats that its stages allow to step back.
    pub licences: BTreeMap<Version, BTreeMap<&'a str, f64>>,
    pub rollbacks: BTreeMap<Version, f64>,
}

impl Signed<'_> {
    pub fn rolled_back_by(&self, t: f64) -> BTreeSet<Version> {
        self.rollbacks.iter().filter(|&(_, &at)| at <= t).map(|(&version, _)| version).collect()
    }
}

/// One boat's lines. The last is always `End`.
#[derive(Default)]
pub(crate) struct Log<'a> {
    pub entries: Vec<Entry<'a>>,
    memory: Memory,
    second: SecondPlace,
    /// What the second place was sure to hold, at each entry that ends a daemon or starts from a lost log.
    in_second: BTreeMap<usize, BTreeSet<Version>>,
}

#[derive(Clone, Copy)]
pub(crate) struct Entry<'a> {
    pub t: f64,
    /// A clock that runs only while the boat is up and not paused.
    pub awake: f64,
    /// The station's state once this has happened.
    pub life: Life,
    /// Whether it starts here from a data folder that may have lost records. Promise 4 then begins afresh.
    pub forgets: bool,
    pub event: &'a Happening,
}

impl<'a> Log<'a> {
    fn push(&mut self, t: f64, event: &'a Happening) {
        let (awake, life) = match self.entries.last() {
            Some(last) if last.life == Life::Awake => (last.awake + (t - last.t), last.life),
            Some(last) => (last.awake, last.life),
            None => (0.0, Life::Awake),
        };
        let forgets = self.memory.is_lost_by(life, event);
        self.second.follow(awake, event);
        if forgets || event.stops() {
            self.in_second.insert(self.entries.len(), self.second.holds.clone());
        }
        self.entries.push(Entry { t, awake, life: life.after(event), forgets, event });
    }

    /// Whether the second place was sure to hold this rollback, for the first start from this line on.
    pub fn second_holds(&self, line: usize, version: Version) -> bool {
        self.in_second.range(line..).next().is_some_and(|(_, holds)| holds.contains(&version))
    }

    /// The versions that the boat holds a stage of 100% for at this start, and the factory's. It names its stages at once.
    pub fn through_at_start(&self, start: &Entry) -> BTreeSet<Version> {
        let at_once = self.entries.iter().filter(|it| it.t >= start.t && it.awake <= start.awake + AT_ONCE);
        let named = at_once.filter_map(|it| match *it.event {
            Happening::HeardStage { version, percent: 100.0 } => Some(version),
            _ => None,
        });
        named.chain([FACTORY]).collect()
    }

    pub fn end(&self) -> Entry<'a> {
        *self.entries.last().expect("every log has an end")
    }

    /// The time of the first line that matches.
    pub fn first(&self, matches: impl Fn(&Happening) -> bool) -> Option<f64> {
        self.entries.iter().find(|entry| matches(entry.event)).map(|entry| entry.t)
    }
}

impl<'a> Logs<'a> {
    pub fn new(history: &'a [Line]) -> Self {
        let (mut boats, mut signed) = (BTreeMap::<_, Log>::new(), Signed::default());
        for Line { t, boat, event, .. } in history {
            match event {
                Happening::Install { version, hash, .. } | Happening::Publish { version, hash, .. } => {
                    signed.models.entry(*version).or_insert((*t, hash));
                }
                Happening::Stage { version, includes, step_back, .. } => {
                    for lists in
                        [&mut signed.stages].into_iter().chain(step_back.then_some(&mut signed.licences))
                    {
                        let listed = lists.entry(*version).or_default();
                        includes.iter().for_each(|name| _ = listed.entry(name).or_insert(*t));
                    }
                }
                Happening::Rollback { version, .. } => _ = signed.rollbacks.entry(*version).or_insert(*t),
                Happening::End => {}
                _ => boats.entry(boat.as_str()).or_default().push(*t, event),
            }
        }
        let end = history.last().map_or(0.0, |line| line.t);
        boats.values_mut().for_each(|log| log.push(end, &Happening::End));
        Self { boats, signed }
    }
}
