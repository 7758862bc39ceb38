//! What the drawing and the explanation need of the notes, kept small enough for a thousand boats.

use std::{collections::BTreeMap, ops::Range};

use crate::{
    radio::Radio,
    scenario::{Scenario, Station, Version},
    sim::Note,
    units::SECOND,
};

/// Seconds from time zero, as in the history.
pub(super) type Seconds = f64;

/// An event's name and its reason.
pub(super) type Kind = (String, String);

pub struct Timelines<'a> {
    pub(super) scenario: &'a Scenario,
    /// By station.
    pub(super) boats: Vec<Timeline>,
    /// Every kind of event that a strategy noted. A timeline holds places in this list.
    pub(super) kinds: Vec<Kind>,
}

/// Each list is in time order.
#[derive(Default)]
pub(super) struct Timeline {
    /// Both are as the run began.
    pub hops: Option<usize>,
    pub neighbours: Vec<Station>,
    pub manifests: BTreeMap<Version, Seconds>,
    pub events: Vec<(Seconds, usize)>,
    pub rounds: Vec<Round>,
    pub traffic: Vec<Traffic>,
    /// The chunk that it won the round under way for.
    won: Option<u64>,
}

pub(super) struct Round {
    pub span: Range<Seconds>,
    pub kind: usize,
    /// The chunk, if the boat was a sender.
    pub won: Option<u64>,
}

pub(super) struct Traffic {
    pub span: Range<Seconds>,
    pub messages_sent: u32,
    pub messages_heard: u32,
    pub symbols_sent: u32,
    pub symbols_heard: u32,
    pub symbols_needed: u32,
    /// The last chunk that it sent a symbol of.
    pub sent: Option<u64>,
}

impl<'a> Timelines<'a> {
    pub fn new(scenario: &'a Scenario) -> Self {
        let mut radio = Radio::<()>::new(scenario);
        let medium = radio.medium();
        let boats = medium.hop_counts().into_iter().enumerate().map(|(station, hops)| Timeline {
            hops,
            neighbours: medium.neighbours(station).to_vec(),
            ..Timeline::default()
        });
        Self { scenario, boats: boats.collect(), kinds: Vec::new() }
    }

    pub fn add(&mut self, note: &Note) {
        let now = (note.at as f64 - self.scenario.warm_up.0 as f64) / SECOND as f64;
        let span = now - note.number("micros") as f64 / SECOND as f64..now;
        let (boat, count) = (&mut self.boats[note.station], |field| note.number(field) as u32);
        match note.event.as_str() {
            Note::CHUNK => {}
            Note::MANIFEST => boat.manifests.extend([(count("version"), now)]),
            Note::TRAFFIC => boat.traffic.push(Traffic {
                span,
                messages_sent: count("messages_sent"),
                messages_heard: count("messages_heard"),
                symbols_sent: count("symbols_sent"),
                symbols_heard: count("symbols_heard"),
                symbols_needed: count("symbols_needed"),
                sent: (count("symbols_sent") > 0).then(|| note.number("chunk")),
            }),
            event => {
                let known = self.kinds.iter().position(|kind| kind.0 == event && kind.1 == note.reason);
                let kind = known.unwrap_or_else(|| {
                    self.kinds.push((event.into(), note.reason.clone()));
                    self.kinds.len() - 1
                });
                boat.events.push((now, kind));
                match event {
                    "win" => boat.won = Some(note.number("chunk")),
                    "round" => {
                        let won = boat.won.take().filter(|_| note.reason == "sent");
                        boat.rounds.push(Round { span, kind, won });
                    }
                    _ => {}
                }
            }
        }
    }

    pub(super) fn name(&self, station: Station) -> &str {
        self.scenario.chart.name(station)
    }

    /// When a boat noted this event, for whatever reason.
    pub(super) fn times_of(&self, boat: &Timeline, event: &str) -> impl Iterator<Item = Seconds> {
        boat.events.iter().filter(move |&&(_, kind)| self.kinds[kind].0 == event).map(|&(at, _)| at)
    }
}

impl Timeline {
    pub fn round_at(&self, time: Seconds) -> Option<&Round> {
        let round = self.rounds.get(self.rounds.partition_point(|round| round.span.end <= time));
        round.filter(|round| round.span.contains(&time))
    }

    pub fn traffic_at(&self, time: Seconds) -> Option<&Traffic> {
        let traffic = self.traffic.get(self.traffic.partition_point(|traffic| traffic.span.end <= time));
        traffic.filter(|traffic| traffic.span.contains(&time))
    }
}
