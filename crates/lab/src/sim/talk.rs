//! Measures the air that reports take on the first radio, minute by minute.

use std::io::Write;

use anyhow::Result;
use driftnet_node::{
    Frame,
    wire::{Body, Message},
};
use serde::Serialize;

use super::{fleet::SimFleet, packet::Outgoing};
use crate::{
    scenario::{RadioKind, Scenario, Station},
    units::{Micros, SECOND},
};

const ROW_EVERY: Micros = 60 * SECOND;

#[derive(Clone, Copy)]
enum Kind {
    /// Batches of reports, and their acks.
    Relayed,
    Flooded,
    /// Shore's missing-report lists.
    List,
}

#[derive(Serialize)]
struct Row {
    /// The end of the minute, in seconds since the warm-up.
    t: i64,
    /// The boats from which shore has a report, and those of them that it knows to run their newest version.
    heard: usize,
    up_to_date: usize,
    /// The share of the air that all three kinds took around the busiest shore.
    percent_at_a_shore: f64,
    /// The air of each kind, summed over the whole fleet.
    relayed_ms: u64,
    flooded_ms: u64,
    lists_ms: u64,
}

pub(super) struct TalkMeter<'a, W: Write> {
    scenario: &'a Scenario,
    rows: csv::Writer<W>,
    since: Micros,
    by_kind: [Micros; 3],
    by_shore: Vec<(Station, Micros)>,
    points: Vec<[f64; 2]>,
}

impl<'a, W: Write> TalkMeter<'a, W> {
    pub fn new(scenario: &'a Scenario, out: W) -> Self {
        Self {
            scenario,
            rows: csv::Writer::from_writer(out),
            since: 0,
            by_kind: [0; 3],
            by_shore: scenario.chart.shores().map(|shore| (shore, 0)).collect(),
            points: scenario.chart.points(),
        }
    }

    /// A frame counts at a shore if its sender began the run in range, unless it goes over a link to another station.
    pub fn add(&mut self, sent: &Outgoing) {
        let frame = sent.packet.frame.as_ref().filter(|it| it.radio == self.scenario.radio.number);
        let Some(kind) = frame.and_then(kind_of) else { return };
        let airtime = self.scenario.radio.airtime(sent.length);
        self.by_kind[kind as usize] += airtime;
        let to = sent.to.filter(|_| self.scenario.radio.kind == RadioKind::Links);
        for (shore, air) in &mut self.by_shore {
            let ([x, y], [shore_x, shore_y]) = (self.points[sent.from], self.points[*shore]);
            let is_in_range = (x - shore_x).hypot(y - shore_y) <= 1.0;
            if sent.from == *shore || is_in_range && to.is_none_or(|to| to == *shore) {
                *air += airtime;
            }
        }
    }

    /// Writes a row if a minute has ended.
    pub fn review(&mut self, fleet: &SimFleet) -> Result<()> {
        let span = fleet.now() - self.since;
        if span < ROW_EVERY {
            return Ok(());
        }
        self.since = fleet.now();
        let boats = fleet.view().map(|view| view.boats).unwrap_or_default();
        let states = || boats.iter().filter_map(|boat| Some(boat.report.as_ref()?.state));
        let busiest = self.by_shore.iter_mut().map(|(_, air)| std::mem::take(air)).max().unwrap_or(0);
        let [relayed_ms, flooded_ms, lists_ms] = std::mem::take(&mut self.by_kind).map(|air| air / 1000);
        self.rows.serialize(Row {
            t: (fleet.now() / SECOND) as i64 - (self.scenario.warm_up.0 / SECOND) as i64,
            heard: states().count(),
            up_to_date: states().filter(|state| state.running == Some(state.newest)).count(),
            percent_at_a_shore: (busiest * 10_000 / span) as f64 / 100.0,
            relayed_ms,
            flooded_ms,
            lists_ms,
        })?;
        Ok(self.rows.flush()?)
    }
}

fn kind_of(frame: &Frame) -> Option<Kind> {
    let Body::Messages(messages) = &frame.body else { return None };
    messages.iter().find_map(|message| match message {
        Message::Reports(_) | Message::Taken { .. } => Some(Kind::Relayed),
        Message::FloodedReport(_) => Some(Kind::Flooded),
        Message::MissingList(_) => Some(Kind::List),
        _ => None,
    })
}
