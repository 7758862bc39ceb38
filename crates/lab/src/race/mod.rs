//! Races variants of Driftnet over many fleets, radios and seeds in `sim`, and holds each run against the yardstick.
//!
//! A `course` is a fleet on a radio with one seed. A `variant` is a program and the settings that it changes.
//! Every variant runs every course, as a process of its own, and the `cache` keeps each answer.

mod cache;
mod course;
mod radios;
mod results;
mod variant;

use std::{collections::BTreeMap, num::NonZero, path::PathBuf, str::FromStr};

use anyhow::{Result, ensure};
use clap::ValueEnum;
use rayon::prelude::*;

pub use self::results::{OtherTraffic, Results, Run, Summary, Verdict};
use self::{
    cache::Cache,
    course::{Course, Fleet},
    radios::Radio,
    variant::{Entry, Program, Variant},
};
use crate::{
    fleets::{self, Kind},
    scenario::Override,
    yardstick::Job,
};

/// Seeds up to this one are for tuning, and those above it for reporting.
const LAST_TUNING_SEED: u64 = 1_000_000;

#[derive(clap::Args)]
pub struct Options {
    /// A name, and then what it changes: 'pull transfer.strategy=pull', or 'old program=PATH' for another build of the lab
    #[arg(long = "variant", value_name = "'NAME KEY=VALUE ...'", default_value = "default")]
    variants: Vec<Variant>,
    /// Kinds that `fleet` draws, each with a size if need be (crowd:200), or scenario files [default: every kind]
    #[arg(long, value_name = "KIND[:BOATS]|FILE.toml,...", value_delimiter = ',')]
    fleets: Vec<Fleet>,
    /// The size of a drawn fleet that names none
    #[arg(long, default_value_t = fleets::BOATS, value_name = "N")]
    boats: usize,
    #[arg(long, value_name = "NAME,...", value_delimiter = ',', default_value = "default", help = radios::help())]
    radios: Vec<Radio>,
    /// How many seeds to run. Each draws its own fleets, mixtures and losses
    #[arg(long, default_value_t = 1, value_name = "N")]
    seeds: u64,
    /// How many seeds to pass over first
    #[arg(long, default_value_t = 0, value_name = "N")]
    skip: u64,
    /// What the results are for. The two purposes have no seed in common
    #[arg(long = "for", default_value = "tuning")]
    purpose: Purpose,
    /// Change one value for every variant, such as event.0.delta=4MB
    #[arg(long = "set", value_name = "KEY=VALUE")]
    overrides: Vec<Override>,
    /// Run only the I-th of N parts, counting from 1
    #[arg(long, value_name = "I/N", default_value = "1/1")]
    shard: Shard,
    /// How many to run at once [default: one for each core]
    #[arg(long, value_name = "N")]
    jobs: Option<NonZero<usize>>,
    /// Where to keep each run's scenario and report, and each yardstick
    #[arg(long, value_name = "DIR", default_value = "target/race")]
    cache: PathBuf,
    /// Print the results as JSON
    #[arg(long)]
    json: bool,
}

#[derive(Clone, Copy, Debug, ValueEnum, serde::Serialize, serde::Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Purpose {
    Tuning,
    Report,
}

#[derive(Clone, Copy)]
struct Shard {
    index: usize,
    count: usize,
}

impl FromStr for Shard {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let numbers =
            text.split_once('/').and_then(|(part, count)| part.parse().ok().zip(count.parse().ok()));
        match numbers {
            Some((part, count)) if (1..=count).contains(&part) => Ok(Self { index: part - 1, count }),
            _ => Err("write I/N, with I from 1 to N"),
        }
    }
}

/// Returns whether every run could be made and broke no promise. Being slow is a result, and no failure.
pub fn run(options: &Options) -> Result<bool> {
    let jobs = options.jobs.map_or_else(std::thread::available_parallelism, Ok)?;
    let pool = rayon::ThreadPoolBuilder::new().num_threads(jobs.get()).build()?;
    let results = pool.install(|| race(options))?;
    match options.json {
        true => println!("{}", serde_json::to_string_pretty(&results)?),
        false => print!("{results}"),
    }
    Ok(results.runs.iter().all(|run| run.verdict != Verdict::Failed))
}

fn race(options: &Options) -> Result<Results> {
    let Options { variants, .. } = options;
    for (index, Variant { name, .. }) in variants.iter().enumerate() {
        ensure!(variants[..index].iter().all(|other| other.name != *name), "two variants are named {name}");
    }
    let cache = Cache::open(&options.cache)?;
    let programs: Vec<Program> =
        variants.iter().map(|variant| variant.program(&cache)).collect::<Result<_>>()?;
    let courses = courses(options)?;
    // Whatever is wrong with a scenario is found here, before anything has run.
    let mut entries = Vec::new();
    for course in &courses {
        for (variant, program) in variants.iter().zip(&programs) {
            entries.push(Entry::new(course, variant, program)?);
        }
    }
    let yardsticks = yardsticks(&entries, &cache)?;
    let in_turn = entries.iter().enumerate().par_bridge();
    let runs: BTreeMap<usize, Run> = in_turn
        .map(|(index, entry)| {
            let yardstick = entry.job.as_ref().map(|job| yardsticks[job.fingerprint().as_bytes()]);
            let run = Run::new(entry, entry.file(&cache), yardstick, entry.report(&cache));
            eprintln!("[{}/{}] {}", index + 1, entries.len(), run.cells().join(" "));
            (index, run)
        })
        .collect();
    Ok(Results::new(options.purpose, runs.into_values().collect()))
}

/// This shard's. A course is never split, so that its yardstick is worked out on one machine only.
fn courses(options: &Options) -> Result<Vec<Course>> {
    let &Options { seeds, skip, boats, shard, .. } = options;
    ensure!(skip.saturating_add(seeds) <= LAST_TUNING_SEED, "each purpose has only {LAST_TUNING_SEED} seeds");
    let first = match options.purpose {
        Purpose::Tuning => 1 + skip,
        Purpose::Report => 1 + skip + LAST_TUNING_SEED,
    };
    let every_kind = Vec::from_iter(Kind::value_variants().iter().map(|&kind| Fleet::Drawn(kind, None)));
    let fleets = if options.fleets.is_empty() { &every_kind } else { &options.fleets };
    // Seeds vary fastest, so that the slow kinds are spread over the shards.
    let pairs = fleets.iter().flat_map(|fleet| options.radios.iter().map(move |radio| (fleet, radio)));
    let all = pairs.flat_map(|pair| (first..first + seeds).map(move |seed| (pair, seed)));
    let ours = all.skip(shard.index).step_by(shard.count);
    ours.map(|((fleet, radio), seed)| Course::new(fleet, boats, radio, seed, &options.overrides)).collect()
}

/// By fingerprint, since most variants leave a course's yardstick as it is.
fn yardsticks(entries: &[Entry], cache: &Cache) -> Result<BTreeMap<[u8; 32], f64>> {
    let jobs = entries.iter().filter_map(|entry| entry.job.as_ref());
    let jobs: BTreeMap<[u8; 32], &Job> = jobs.map(|job| (job.fingerprint().into(), job)).collect();
    let answers = jobs.into_iter().par_bridge().map(|(fingerprint, job)| {
        Ok((fingerprint, cache.remember(job.fingerprint(), "yardstick.json", || job.seconds())?))
    });
    answers.collect()
}
