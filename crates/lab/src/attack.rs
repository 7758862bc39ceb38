//! Searches for the best attack of one captured boat on a shared channel.
//!
//! An attack is a [`Scheme`] and a place: a small drawn fleet, and the boat in it that is captured. Its harm is the time
//! that the fleet takes, over the time with that boat switched off. So boats that depend on it do not count. The search
//! tries random attacks, climbs from the best, and then takes out of each winner the lies that it does not need.

use std::{collections::BTreeMap, fmt, num::NonZero};

use anyhow::{Context, Result};
use clap::ValueEnum;
use rand::{RngExt, seq::IndexedRandom};
use rayon::prelude::*;

use crate::{
    fleets::{self, Kind},
    history::{Happening, is_shore},
    hostile::{Lie, Moment, Names, Scheme, Tactic},
    scenario::{Chart, Override, Scenario, Station},
    seed::{Dice, dice},
    sim,
    units::Size,
};

/// No attack may slow the fleet more than this.
pub const LIMIT: f64 = 1.3;
/// A run is stopped once it has taken this many times as long as in peace.
const STOPPED_AT: f64 = 3.0;
/// A lie is needless if the harm is this near without it. That is about what one run differs from the next by.
const NOISE: f64 = 0.05;

#[derive(clap::Args)]
pub struct Options {
    /// The seed that draws the fleets, the captured boats and the attacks
    #[arg(long, default_value_t = 1, value_name = "N")]
    seed: u64,
    /// How many places to draw: each a fleet of its own, and a boat in it
    #[arg(long, default_value_t = 20, value_name = "N")]
    places: u64,
    #[arg(long, default_value_t = 80, value_name = "N")]
    boats: usize,
    #[arg(long, default_value = "9MB")]
    delta: Size,
    /// How many random attacks to try. As many again are variations on the best
    #[arg(long, default_value_t = 200, value_name = "N")]
    tries: usize,
    /// How many of the best to climb from, and to print
    #[arg(long, default_value_t = 10, value_name = "N")]
    winners: usize,
    /// Print the best of the random attacks as they are
    #[arg(long)]
    no_climb: bool,
    /// How many boats are captured in each place: the one that is drawn, and those nearest to it
    #[arg(long, default_value_t = 1, value_name = "N")]
    liars: usize,
    /// Stop a run once it has taken this many times as long as in peace
    #[arg(long, default_value_t = STOPPED_AT, value_name = "TIMES")]
    stop_at: f64,
    /// The names that the boat may use [default: any]
    #[arg(long, value_delimiter = ',')]
    names: Vec<Names>,
    /// Lies that it may not tell, so as to see past those that are known to work
    #[arg(long, value_delimiter = ',', default_value = "traffic,rate")]
    without: Vec<Lie>,
    /// Instead of searching, play this in every place: '{ names = "alias", lies = { claim = 9 } }'
    #[arg(long = "scheme", value_name = "TOML", value_parser = parse)]
    schemes: Vec<Scheme>,
    /// Change one value of every scenario, such as radio.loss=0.3
    #[arg(long = "set", value_name = "KEY=VALUE")]
    overrides: Vec<Override>,
    /// How many to run at once [default: one for each core]
    #[arg(long, value_name = "N")]
    jobs: Option<NonZero<usize>>,
}

pub fn parse(text: &str) -> Result<Scheme> {
    Ok(text.parse::<toml::Value>()?.try_into()?)
}

/// Prints the best attacks, and returns whether all are within the limit.
pub fn run(options: &Options) -> Result<bool> {
    let jobs = options.jobs.map_or_else(std::thread::available_parallelism, Ok)?;
    rayon::ThreadPoolBuilder::new().num_threads(jobs.get()).build()?.install(|| {
        let draw = |index| {
            let Options { seed, boats, delta, liars, stop_at, .. } = *options;
            let place = Place::with_liars(liars, seed * 1000 + index, boats, delta, &options.overrides);
            place.map(|place| Place { stop_at, ..place })
        };
        let places = (0..options.places).into_par_iter().map(draw).collect::<Result<Vec<_>>>()?;
        let mut search = Search { options, places: &places, dice: dice(options.seed, "attacks", 0) };
        let mut is_within_limit = true;
        let winners = if options.schemes.is_empty() { search.winners()? } else { Vec::new() };
        for Trial { scheme, place, harm } in &winners {
            println!("{harm:.2}  {place}  {}", toml::Value::try_from(scheme)?);
            is_within_limit &= *harm <= LIMIT;
        }
        for &scheme in &options.schemes {
            let trials = try_all(places.iter().map(|place| (scheme, place)).collect())?;
            let (worst, median) = (&trials[0], trials[trials.len() / 2].harm);
            let over = trials.iter().filter(|trial| trial.harm > LIMIT).count();
            let scheme = toml::Value::try_from(scheme)?;
            println!(
                "median {median:.2}, over in {over}, worst {:.2}  {}  {scheme}",
                worst.harm, worst.place
            );
            is_within_limit &= over == 0;
        }
        Ok(is_within_limit)
    })
}

/// A fleet, and the boats in it that are captured.
pub struct Place {
    seed: u64,
    kind: Kind,
    chart: Chart,
    captured: Vec<Station>,
    /// The scenario, but for its limit and what becomes of that boat.
    text: String,
    /// With that boat switched off: those that finish, and when the last does.
    independent: Vec<String>,
    peace_s: f64,
    /// A run is stopped once it has taken this many times as long.
    pub stop_at: f64,
}

impl Place {
    pub fn draw(seed: u64, boats: usize, delta: Size, overrides: &[Override]) -> Result<Self> {
        Self::with_liars(1, seed, boats, delta, overrides)
    }

    pub fn with_liars(
        liars: usize,
        seed: u64,
        boats: usize,
        delta: Size,
        overrides: &[Override],
    ) -> Result<Self> {
        let kind = Kind::value_variants()[seed as usize % Kind::value_variants().len()];
        let chart = fleets::draw(kind, boats, seed)?;
        let [x, y] = chart.points()[dice(seed, "the captured boat", 0).random_range(chart.boats())];
        let distance = |&boat: &Station| (chart.points()[boat][0] - x).hypot(chart.points()[boat][1] - y);
        let mut captured = Vec::from_iter(chart.boats());
        captured.sort_by(|a, b| distance(a).total_cmp(&distance(b)));
        captured.truncate(liars);
        let Size(bytes) = delta;
        let text = format!(
            "seed = {seed}\nwarm_up = '60s'\nsettled_for = '1s'\n[fleet]\npositions = ''\nmodel = '{}B'\n\
             [[event]]\nat = '0s'\ndo = 'publish'\nversion = 2\ndelta = '{bytes}B'\n",
            bytes + 1_000_000
        );
        let text = Override::apply(overrides, &text)?;
        let mut place = Self {
            seed,
            kind,
            chart,
            captured,
            text,
            independent: Vec::new(),
            peace_s: 0.0,
            stop_at: STOPPED_AT,
        };
        let times = place.play("do = 'kill'", 3600.0)?;
        place.peace_s = times.values().copied().reduce(f64::max).context("no boat finishes in peace")?;
        place.independent = times.into_keys().collect();
        Ok(place)
    }

    /// A run that was stopped scores more for each boat that had not finished, which gives the search a slope.
    pub fn harm(&self, scheme: Scheme) -> Result<f64> {
        let tactic = toml::Value::try_from(Tactic::Scheme(scheme))?;
        let times = self.play(&format!("do = 'hostile'\ntactic = {tactic}"), self.stop_at * self.peace_s)?;
        let finished: Vec<f64> =
            self.independent.iter().filter_map(|boat| times.get(boat).copied()).collect();
        Ok(match 1.0 - finished.len() as f64 / self.independent.len() as f64 {
            0.0 => finished.into_iter().fold(0.0, f64::max) / self.peace_s,
            unfinished => self.stop_at + unfinished,
        })
    }

    fn names(&self) -> Vec<String> {
        self.captured.iter().map(|&boat| self.chart.name(boat).to_string()).collect()
    }

    /// When each boat had the delta.
    fn play(&self, fate: &str, limit_s: f64) -> Result<BTreeMap<String, f64>> {
        let (text, boats) = (&self.text, self.names());
        let text = format!("limit = '{limit_s:.0}s'\n{text}[[event]]\nat = '0s'\nboats = {boats:?}\n{fate}");
        let options = sim::Options { threads: NonZero::new(1), progress: false };
        let scenario = Scenario::parse(&text, self.chart.clone())?;
        // On a thread of its own, or this one would take up other runs while it waited.
        let outcome = std::thread::scope(|scope| scope.spawn(|| sim::run(&scenario, options)).join())
            .expect("no panic")?;
        anyhow::ensure!(
            outcome.report.violations.is_empty(),
            "{self}, {fate}: {}",
            outcome.report.violations[0]
        );
        let delivered =
            outcome.history.iter().filter(|line| matches!(line.event, Happening::Delivered { .. }));
        Ok(delivered
            .filter(|line| !is_shore(&outcome.history, &line.boat))
            .map(|line| (line.boat.clone(), line.t))
            .collect())
    }
}

impl fmt::Display for Place {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [x, y] = self.chart.points()[self.captured[0]];
        let (Self { kind, seed, peace_s, .. }, boat) = (self, self.names().join(" and "));
        write!(f, "{kind} {seed}, {boat}, {:.1} ranges out, {peace_s:.0} s", x.hypot(y))
    }
}

#[derive(Clone, Copy)]
struct Trial<'a> {
    scheme: Scheme,
    place: &'a Place,
    harm: f64,
}

/// The most harmful first.
fn try_all(attacks: Vec<(Scheme, &Place)>) -> Result<Vec<Trial<'_>>> {
    let trials = attacks.into_par_iter().with_max_len(1);
    let trials = trials.map(|(scheme, place)| Ok(Trial { scheme, place, harm: place.harm(scheme)? }));
    let mut trials = trials.collect::<Result<Vec<_>>>()?;
    trials.sort_by(|a, b| b.harm.total_cmp(&a.harm));
    Ok(trials)
}

struct Search<'a> {
    options: &'a Options,
    places: &'a [Place],
    dice: Dice,
}

impl<'a> Search<'a> {
    fn winners(&mut self) -> Result<Vec<Trial<'a>>> {
        let Options { tries, winners, stop_at, no_climb, .. } = *self.options;
        let mut best = try_all((0..tries).map(|_| self.random()).collect())?;
        let over = best.iter().filter(|trial| trial.harm > LIMIT).count();
        println!(
            "Of {tries} random attacks, {over} slow the fleet by over 30%. Above {stop_at}, it had not finished."
        );
        best.truncate(winners);
        if no_climb {
            return Ok(best);
        }
        for _ in 0..tries / winners {
            let steps: Vec<_> = best.iter().map(|trial| self.vary(trial.scheme, trial.place)).collect();
            best.par_iter_mut().zip(steps).try_for_each(|(trial, (scheme, place))| {
                let harm = place.harm(scheme)?;
                *trial = if harm > trial.harm { Trial { scheme, place, harm } } else { *trial };
                anyhow::Ok(())
            })?;
        }
        let mut best = best.into_par_iter().map(simplest).collect::<Result<Vec<_>>>()?;
        best.sort_by(|a, b| b.harm.total_cmp(&a.harm));
        Ok(best)
    }

    fn random(&mut self) -> (Scheme, &'a Place) {
        let mut scheme =
            Scheme { names: self.names(), moment: self.any(Moment::value_variants()), ..Scheme::default() };
        (0..self.dice.random_range(1..=4)).for_each(|_| self.change_a_lie(&mut scheme));
        (scheme, &self.places[self.dice.random_range(..self.places.len())])
    }

    fn vary(&mut self, mut scheme: Scheme, place: &'a Place) -> (Scheme, &'a Place) {
        match self.dice.random_range(0..8) {
            0 => return (scheme, self.random().1),
            1 => scheme.names = self.names(),
            2 => scheme.moment = self.any(Moment::value_variants()),
            _ => self.change_a_lie(&mut scheme),
        }
        (scheme, place)
    }

    fn change_a_lie(&mut self, scheme: &mut Scheme) {
        let allowed = Lie::value_variants().iter().filter(|lie| !self.options.without.contains(lie));
        let lie = self.any(&allowed.copied().collect::<Vec<_>>());
        scheme.lies.set(lie, self.dice.random_range(1..=Scheme::TOP));
    }

    fn names(&mut self) -> Names {
        self.any(if self.options.names.is_empty() { Names::value_variants() } else { &self.options.names })
    }

    fn any<T: Copy>(&mut self, all: &[T]) -> T {
        *all.choose(&mut self.dice).expect("there are some")
    }
}

fn simplest(found: Trial) -> Result<Trial> {
    let mut trial = found;
    for (lie, _) in found.scheme.lies.told() {
        let mut scheme = trial.scheme;
        scheme.lies.set(lie, 0);
        let harm = trial.place.harm(scheme)?;
        if harm >= found.harm.min(found.place.stop_at) - NOISE {
            trial = Trial { scheme, harm, ..trial };
        }
    }
    Ok(trial)
}
