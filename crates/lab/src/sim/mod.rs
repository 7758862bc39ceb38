//! Runs a scenario in virtual time, in one process, on the shipped protocol and store. Only the clock, the
//! radio and the disk's lowest layer are simulated, and a frame that no radio can damage is passed on unsealed.
//!
//! Time passes in windows no longer than the radio's latency. Nothing sent in a window can arrive within
//! it, so the boats go through it side by side, and then the radio does. Boats share nothing but remembered
//! answers to pure computations, so the history depends on the seed and never on the number of threads.

mod backhaul;
mod boat;
mod captured;
mod clock;
mod clones;
mod daemon;
pub mod disk;
mod errands;
mod fleet;
mod forecasts;
mod hindsight;
mod inspector;
mod lanes;
mod logs;
pub mod math;
mod notes;
mod packet;
mod processor;
mod provision;
mod shared_log;
mod shelves;
mod stand_in;
mod suspicion;
mod talk;
mod wall_clock;
mod world;

use std::{cell::RefCell, io::Write, num::NonZero};

use anyhow::Result;
use driftnet_node::Frame;

use self::{fleet::SimFleet, packet::Outgoing, talk::TalkMeter};
pub use self::{
    forecasts::{Look, Watched, forecast_errors, watch_delivery},
    notes::Note,
};
use crate::{
    director::{Director, Outcome},
    scenario::Scenario,
    units::{Micros, SECOND},
};

/// Virtual time between two lines of progress.
const PROGRESS_INTERVAL: Micros = 30 * SECOND;
/// With fewer boats than this each, threads spend more on meeting after every window than they save.
const BOATS_PER_THREAD: usize = 100;

#[derive(Clone, Copy, Default)]
pub struct Options {
    /// By default, as many as the fleet and the machine make worth while.
    pub threads: Option<NonZero<usize>>,
    /// Whether to show on standard error how far the run has come.
    pub progress: bool,
}

pub fn run(scenario: &Scenario, options: Options) -> Result<Outcome> {
    run_tapped(scenario, options, |_| {})
}

/// Shows `tap` every frame that is sent.
pub fn run_tapped(
    scenario: &Scenario,
    options: Options,
    mut tap: impl FnMut(&Frame) + Send,
) -> Result<Outcome> {
    let tap = |sent: &Outgoing| sent.packet.frame.iter().for_each(&mut tap);
    pool(scenario, options).build()?.install(|| play(scenario, options.progress, tap, |_| Ok(())))
}

/// Writes to `out`, as CSV, how much air the reports take in each minute.
pub fn run_metered(scenario: &Scenario, options: Options, out: impl Write + Send) -> Result<Outcome> {
    pool(scenario, options).build()?.install(|| {
        let meter = RefCell::new(TalkMeter::new(scenario, out));
        let tap = |sent: &Outgoing| meter.borrow_mut().add(sent);
        play(scenario, options.progress, tap, |fleet| meter.borrow_mut().review(fleet))
    })
}

/// Shows `watch` every note, in time order.
pub fn run_watched(
    scenario: &Scenario,
    options: Options,
    mut watch: impl FnMut(&Note) + Send,
) -> Result<Outcome> {
    let pool = pool(scenario, options).start_handler(|_| notes::keep_events());
    let show_notes = |fleet: &mut SimFleet| {
        fleet.take_notes().iter().for_each(&mut watch);
        Ok(())
    };
    pool.build()?.install(|| play(scenario, options.progress, |_| {}, show_notes))
}

fn pool(scenario: &Scenario, options: Options) -> rayon::ThreadPoolBuilder {
    let cores = std::thread::available_parallelism().map_or(1, NonZero::get);
    let useful = (scenario.chart.boats().len() / BOATS_PER_THREAD).clamp(1, cores);
    rayon::ThreadPoolBuilder::new().num_threads(options.threads.map_or(useful, NonZero::get))
}

/// As [`run`], but on the caller's pool of threads.
pub(crate) fn run_on_this_pool(scenario: &Scenario) -> Result<Outcome> {
    play(scenario, false, |_| {}, |_| Ok(()))
}

fn play(
    scenario: &Scenario,
    progress: bool,
    mut tap: impl FnMut(&Outgoing),
    mut after_each_step: impl FnMut(&mut SimFleet) -> Result<()>,
) -> Result<Outcome> {
    driftnet_release::signature_cache::enable();
    let mut director = Director::new(scenario);
    let mut fleet = SimFleet::new(scenario, director.factory())?;
    let mut next_progress = 0;
    while let Some(until) = director.step(fleet.now(), &mut fleet) {
        fleet.run(until, |at, station, event| director.record(at, station, event), &mut tap);
        after_each_step(&mut fleet)?;
        if progress && fleet.now() >= next_progress {
            eprintln!("{}", director.progress(fleet.now()));
            next_progress = fleet.now() + PROGRESS_INTERVAL;
        }
    }
    director.check_orders(fleet.now(), &mut fleet);
    let mut outcome = director.finish(fleet.now(), &mut fleet);
    outcome.report.unmet.extend(fleet.refusals());
    fleet.check_histories(scenario, &mut outcome);
    Ok(outcome)
}
