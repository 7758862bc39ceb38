//! The notes as JSON lines, written as the run goes.

use std::io::{self, Write};

use anyhow::{Context, Result};
use serde_json::Value;

use crate::{
    scenario::{Scenario, Station},
    sim::Note,
    units::SECOND,
};

/// These fields hold a station's number, which is written as its name.
const STATION_FIELDS: [&str; 8] =
    ["asker", "coordinator", "from", "other", "peer", "provider", "sender", "to"];

pub struct Trace<'a, W> {
    scenario: &'a Scenario,
    /// An empty list lets all through.
    stations: Vec<Station>,
    events: &'a [String],
    /// The first error ends the writing.
    out: io::Result<W>,
}

impl<'a, W: Write> Trace<'a, W> {
    pub fn new(scenario: &'a Scenario, boats: &[String], events: &'a [String], out: W) -> Result<Self> {
        let find =
            |name: &String| scenario.chart.find(name).with_context(|| format!("no boat is named {name}"));
        Ok(Self { scenario, stations: boats.iter().map(find).collect::<Result<_>>()?, events, out: Ok(out) })
    }

    pub fn add(&mut self, note: &Note) {
        if (self.stations.is_empty() || self.stations.contains(&note.station))
            && (self.events.is_empty() || self.events.contains(&note.event))
            && let Ok(out) = &mut self.out
            && let Err(error) = write_line(out, self.scenario, note)
        {
            self.out = Err(error);
        }
    }

    pub fn finish(self) -> io::Result<()> {
        self.out?.flush()
    }
}

fn write_line(out: &mut impl Write, scenario: &Scenario, note: &Note) -> io::Result<()> {
    let Scenario { chart, warm_up, .. } = scenario;
    let t = (note.at as f64 - warm_up.0 as f64) / SECOND as f64;
    write!(out, r#"{{"t":{t:.6},"boat":{},"event":"{}""#, Value::from(chart.name(note.station)), note.event)?;
    if !note.reason.is_empty() {
        write!(out, r#","reason":"{}""#, note.reason)?;
    }
    for (field, value) in &note.fields {
        // An attacker can send under a number that no station has.
        let station = value.as_u64().map(|number| number as Station);
        match station.filter(|station| STATION_FIELDS.contains(field) && chart.stations().contains(station)) {
            Some(station) => write!(out, r#","{field}":{}"#, Value::from(chart.name(station)))?,
            None => write!(out, r#","{field}":{value}"#)?,
        }
    }
    writeln!(out, "}}")
}
