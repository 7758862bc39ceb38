//! Ways to watch the transfer in a simulated run. All are made from the boats' [notes](crate::sim::Note), and none
//! changes the run.

mod draw;
mod explain;
mod shares;
mod timeline;
mod trace;

use std::{
    io::{BufWriter, Write},
    path::PathBuf,
};

use anyhow::{Context, Result};

pub use self::{draw::Drawing, explain::Explanation, timeline::Timelines, trace::Trace};
use crate::{director::Outcome, run::create, scenario::Scenario, sim};

#[derive(clap::Args)]
pub struct Options {
    /// Write the transfer's events here, one JSON object a line
    #[arg(long, value_name = "OUT.jsonl")]
    trace: Option<PathBuf>,
    /// Trace only these stations
    #[arg(long, value_name = "NAME,...", value_delimiter = ',', requires = "trace")]
    trace_boats: Vec<String>,
    /// Trace only these events, such as win,collision
    #[arg(long, value_name = "EVENT,...", value_delimiter = ',', requires = "trace")]
    trace_events: Vec<String>,
    /// Draw which boats sent in which round
    #[arg(long, value_name = "OUT.svg")]
    draw: Option<PathBuf>,
    /// Say where the time of the N slowest boats went
    #[arg(long, value_name = "N", num_args = 0..=1, default_missing_value = "3")]
    explain: Option<usize>,
    /// Write how much air the reports take in each minute here
    #[arg(long, value_name = "OUT.csv", conflicts_with_all = ["trace", "draw", "explain"])]
    talk: Option<PathBuf>,
}

impl Options {
    /// Plays the scenario, and writes whatever was asked for.
    pub fn run(&self, scenario: &Scenario, options: sim::Options) -> Result<Outcome> {
        if let Some(path) = &self.talk {
            return sim::run_metered(scenario, options, create(path)?);
        }
        let trace = self.trace.as_deref().map(|path| {
            Trace::new(scenario, &self.trace_boats, &self.trace_events, BufWriter::new(create(path)?))
        });
        let (mut trace, drawing) = (trace.transpose()?, self.draw.as_deref().map(create).transpose()?);
        let mut timelines = (drawing.is_some() || self.explain.is_some()).then(|| Timelines::new(scenario));
        if trace.is_none() && timelines.is_none() {
            return sim::run(scenario, options);
        }
        let outcome = sim::run_watched(scenario, options, |note| {
            trace.iter_mut().for_each(|trace| trace.add(note));
            timelines.iter_mut().for_each(|timelines| timelines.add(note));
        })?;
        trace.map(Trace::finish).transpose().context("cannot write the trace")?;
        if let Some((mut file, timelines)) = drawing.zip(timelines.as_ref()) {
            file.write_all(Drawing(timelines).to_string().as_bytes()).context("cannot write the drawing")?;
        }
        if let Some((slowest, timelines)) = self.explain.zip(timelines.as_ref()) {
            println!("{}", Explanation { timelines, history: &outcome.history, slowest });
        }
        Ok(outcome)
    }
}
