//! Each boat as a row of a table, and the counts of them.

use std::collections::{BTreeMap, BTreeSet};

use driftnet_node::Coordinates;
use driftnet_release::{BoatId, Score, Version};
use driftnet_shore::BoatView;
use serde::Serialize;

use super::{
    air_order, diagnosis,
    overview::{Facts, Tone},
    radios,
    unreverted::Unreverted,
    words,
};

#[derive(Serialize)]
pub struct Boat<'a> {
    #[serde(skip)]
    pub view: &'a BoatView,
    pub id: BoatId,
    pub name: &'a str,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub labels: Option<String>,
    staged: bool,
    pub state: String,
    /// How long it has waited for a safe moment, if it does.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub waited: Option<String>,
    /// Why the boat is stuck.
    pub why: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub radio_trouble: Option<String>,
    tone: Tone,
    /// The place of `tone` in the order of worry.
    rank: u8,
    pub daemon: Option<String>,
    pub heard_s_ago: Option<u64>,
    pub silent: bool,
    pub unhealthy: bool,
    pub unreverted: bool,
    /// The verdict waits for its report.
    pub awaited: bool,
    pub running: Option<Version>,
    /// That version stands for no model.
    pub without_model: bool,
    /// How much of the newest release it holds. `None` if it has not said.
    pub held_percent: Option<u8>,
    pub score: Option<Score>,
    pub hops: Option<u8>,
    position: Option<Coordinates>,
    neighbours: &'a [BoatId],
    /// Every word by which a search finds it, in lower case.
    keywords: String,
}

#[derive(Serialize)]
pub struct Count {
    tone: Option<Tone>,
    boats: usize,
    text: String,
}

/// The colours say how far each boat is from running `subject`.
pub fn rows<'a>(facts: &Facts<'a>, subject: Version, unreverted: &[Unreverted]) -> Vec<Boat<'a>> {
    let unreverted: BTreeSet<_> = unreverted.iter().flat_map(|group| &group.boats).collect();
    let newest = facts.newest();
    let row = |view| {
        let boat = Boat::new(view, facts, newest);
        let boat = Boat { unreverted: unreverted.contains(&boat.id), ..boat };
        let tone = boat.tone(subject, newest);
        Boat { tone, rank: tone as u8, keywords: boat.keywords(), ..boat }
    };
    facts.fleet.boats.iter().map(row).collect()
}

impl<'a> Boat<'a> {
    fn new(view: &'a BoatView, facts: &Facts, newest: Version) -> Self {
        let (report, judgement) = (view.report.as_ref(), facts.judgement.as_ref());
        let silent = view.is_silent(facts.fleet.delivery.as_ref());
        let held_percent = report.and_then(|report| match report.state {
            state if state.running == Some(newest) => Some(100),
            state => (state.newest == newest).then_some(state.held_percent),
        });
        let running = report.and_then(|report| report.state.running);
        let without_model = facts.is_no_model(running);
        let state = words::state(view, without_model, air_order::pauses(facts.fleet, view));
        Self {
            view,
            id: view.id,
            name: &view.name,
            labels: (!view.labels.is_empty()).then(|| words::labels(&view.labels)),
            staged: view.staged,
            state: if silent && report.is_some() {
                format!("out of contact; last said: {state}")
            } else {
                state
            },
            waited: super::moment::of_boat(view),
            why: diagnosis::why(view),
            radio_trouble: radios::of_boat(view),
            tone: Tone::Unheard,
            rank: 0,
            daemon: diagnosis::daemon(view),
            heard_s_ago: view.heard_s_ago,
            silent,
            unhealthy: view.unhealthy,
            unreverted: false,
            awaited: judgement.is_some_and(|it| it.awaited.contains(&view.id)),
            running,
            without_model,
            held_percent,
            score: report.and_then(|report| report.health.score),
            hops: report.map(|report| report.hops),
            position: report.and_then(|report| report.position).map(|position| position.coordinates()),
            neighbours: report.map_or(&[], |report| &report.neighbours),
            keywords: String::new(),
        }
    }

    fn tone(&self, subject: Version, newest: Version) -> Tone {
        match self.held_percent.filter(|_| subject == newest) {
            _ if self.view.no_fallback.is_some() || self.unreverted => Tone::Trouble,
            _ if self.silent => Tone::Silent,
            _ if self.heard_s_ago.is_none() => Tone::Unheard,
            _ if self.unhealthy => Tone::Trouble,
            _ if self.running == Some(subject) && self.without_model => Tone::Warning,
            _ if self.running == Some(subject) => Tone::Newest,
            Some(100..) => Tone::Holding,
            Some(1..) => Tone::Fetching,
            _ => Tone::Older,
        }
    }

    /// The other version that the boat is unhealthy for: one that it could not load, or has stepped back from.
    pub fn harmed_by_another(&self) -> Option<Version> {
        let report = self.view.report.as_ref().filter(|it| self.unhealthy && !it.health.is_low)?;
        report.accused().filter(|&version| Some(version) != self.running)
    }

    fn keywords(&self) -> String {
        let flags = [
            (self.silent, "silent, out of contact"),
            (self.unreverted, "not reverted, unreverted"),
            (self.awaited, "awaited"),
        ];
        let flags = flags.into_iter().filter_map(|(is_so, word)| is_so.then_some(word));
        let said = self.why.iter().chain(&self.radio_trouble).chain(&self.labels).map(String::as_str);
        let words: Vec<_> = [self.name, &self.state].into_iter().chain(said).chain(flags).collect();
        words.join(", ").to_lowercase()
    }
}

/// The boats that last said that they are on each version.
pub fn by_version<'b, 'a>(boats: &'b [Boat<'a>]) -> BTreeMap<Version, Vec<&'b Boat<'a>>> {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    for boat in boats {
        boat.running.into_iter().for_each(|version| groups.entry(version).or_default().push(boat));
    }
    groups
}

pub fn totals(boats: &[Boat], subject: Version) -> Vec<Count> {
    let count = |tone, text: &str, test: fn(&Boat) -> bool| {
        let boats = boats.iter().filter(|boat| test(boat)).count();
        Count { tone: (boats > 0).then_some(tone), boats, text: text.into() }
    };
    let with_model = by_version(boats).into_iter().rev().filter(|(_, boats)| !boats[0].without_model);
    let running = with_model.map(|(version, boats)| Count {
        tone: (version == subject).then_some(Tone::Newest),
        boats: boats.len(),
        text: format!("run version {version}"),
    });
    let rare = [
        count(Tone::Warning, "stopped, with no model", |boat| boat.without_model),
        count(Tone::Warning, "not heard yet", |boat| boat.heard_s_ago.is_none() && !boat.silent),
        count(Tone::Trouble, "not reverted", |boat| boat.unreverted),
    ];
    let mut totals = vec![Count { tone: None, boats: boats.len(), text: "boats".into() }];
    totals.extend(running.chain(rare.into_iter().filter(|count| count.boats > 0)));
    totals.push(count(Tone::Warning, "out of contact", |boat| boat.silent));
    totals.push(count(Tone::Trouble, "unhealthy", |boat| boat.unhealthy));
    totals
}

pub fn legend(boats: &[Boat], subject: Version) -> Vec<Count> {
    let meanings = [
        (Tone::Newest, format!("on version {subject}")),
        (Tone::Holding, format!("holding version {subject}")),
        (Tone::Fetching, "fetching".into()),
        (Tone::Older, "on another version".into()),
        (Tone::Warning, "stopped, with no model".into()),
        (Tone::Trouble, "unhealthy or not reverted".into()),
        (Tone::Silent, "out of contact".into()),
        (Tone::Unheard, "not heard yet".into()),
    ];
    let count = |(tone, text)| Count {
        tone: Some(tone),
        boats: boats.iter().filter(|it| it.tone == tone).count(),
        text,
    };
    meanings.into_iter().map(count).filter(|count| count.boats > 0).collect()
}
