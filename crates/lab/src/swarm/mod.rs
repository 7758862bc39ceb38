//! Searches for what nobody thought of. Each seed draws a fleet, a radio, releases and faults, heals
//! everything, and demands that no promise was broken and that the fleet settles.
//!
//! A draw is an ordinary scenario, so a failure replays with `sim`.

mod air_orders;
mod approvals;
mod copies;
mod drawn;
mod exceptions;
mod fleet;
mod gates;
mod history;
mod holds;
mod images;
mod moments;
mod other_traffic;
mod radios;
mod rates;
mod shores;
mod story;
mod tracks;
mod upkeep;
mod weather;
mod wide;

use std::{
    collections::BTreeSet,
    fmt, fs,
    num::NonZero,
    ops::Range,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use rand::RngExt;
use rayon::prelude::*;

pub use self::drawn::Drawn;
use self::{exceptions::exception, fleet::Fleet};
use crate::{
    director::Outcome,
    hostile::Tactic,
    scenario::{Chart, Scenario},
    seed::dice,
    sim,
    units::seconds,
};

/// A fleet that needs more than this share of its time is shown, since the next like it may fail.
const NEAR_MISS: f64 = 0.5;
/// The tests have always played the seeds below this, so their stories stay as they are.
pub const PINNED: u64 = 300;
/// The journal names seeds below this, so only the later ones draw crowds, real air, caps and bad detectors.
pub const WIDE: u64 = 1_000_000;
/// These seeds also draw tracks.
pub const TRACKS: Range<u64> = 1_000_000_000..2_000_000_000;
/// These seeds draw several shores, and faults only at those.
pub const SEVERAL_SHORES: Range<u64> = 2_000_000_000..3_000_000_000;
/// Each seed from this one on may draw tracks, several shores, weather, holds and jumps of the clock, in any combination.
pub const MIXED: u64 = 3_000_000_000;
/// Each seed from this one on may also draw other traffic.
pub const MIXED_IN_TRAFFIC: u64 = 5_000_000_000;
/// Each seed from this one on may also draw further radios, gates, `may_switch`, two people, an old image of shore, and a
/// clock that is always right. So it may cross any feature with any other.
pub const TOGETHER: u64 = 10_000_000_000;
/// These seeds mix as [`MIXED`] does, but shore's clock is always right, so that every time in its history can be checked.
pub const DATED: Range<u64> = 300_000_000..400_000_000;
/// These seeds draw a long history, and an island behind a gateway.
pub const LONG: Range<u64> = 900_000_000..1_000_000_000;
/// These seeds draw a `may_switch` command and waivers, and mix in all that those from [`MIXED`] do.
pub const MOMENTS: Range<u64> = 400_000_000..500_000_000;
/// These among them also require two people.
pub const TWO_PEOPLE: Range<u64> = 450_000_000..MOMENTS.end;
/// These seeds put an old image of shore back, crossed with tracks, holds and several shores.
pub const IMAGES: Range<u64> = 600_000_000..650_000_000;
/// These seeds draw orders of every kind, tokens, real restores and rotations.
pub const UPKEEP: Range<u64> = 650_000_000..700_000_000;
/// These seeds also draw further radios, and switch radios off.
pub const SEVERAL_RADIOS: Range<u64> = 700_000_000..800_000_000;
/// These seeds draw orders about the air, crossed with several shores, tracks, further radios and other traffic.
pub const AIR_ORDERS: Range<u64> = 500_000_000..600_000_000;
/// These seeds also draw other traffic.
pub const SHARED_AIR: Range<u64> = 800_000_000..900_000_000;
/// Those of them also draw gates, which some boats lack and which die.
pub const GATES: Range<u64> = 850_000_000..900_000_000;
/// These seeds draw radios whose rate is wrong, and changes. Most draw other traffic, and some gates.
pub const WRONG_RATES: Range<u64> = 200_000_000..300_000_000;

#[derive(clap::Args)]
pub struct Options {
    /// How many seeds to run
    #[arg(long, default_value_t = 10_000)]
    seeds: u64,
    /// The first of them
    #[arg(long, default_value_t = TOGETHER)]
    from: u64,
    /// How many to run at once [default: one for each core]
    #[arg(long, value_name = "N")]
    threads: Option<NonZero<usize>>,
    /// Also write each failure's scenario and positions into this folder
    #[arg(long, value_name = "DIR")]
    out: Option<PathBuf>,
    /// Run nothing: only say what the seeds draw, and write every scenario to `--out`
    #[arg(long)]
    dry_run: bool,
}

/// Returns whether every seed passed.
pub fn run(options: &Options) -> Result<bool> {
    let threads = options.threads.map_or_else(std::thread::available_parallelism, Ok)?;
    let seeds = options.from..options.from + options.seeds;
    if options.dry_run {
        if let Some(folder) = &options.out {
            seeds.clone().try_for_each(|seed| Draw::new(seed).save(folder))?;
        }
        print!("{}", drawn(seeds)?);
        return Ok(true);
    }
    let failures = search(seeds.clone(), threads)?;
    for failure in &failures {
        println!("{failure}");
        options.out.iter().try_for_each(|folder| failure.draw.save(folder))?;
    }
    print!("{}", drawn(seeds)?);
    println!("{} passed, {} failed", options.seeds - failures.len() as u64, failures.len());
    Ok(failures.is_empty())
}

/// The failures among these seeds, in order.
pub fn search(seeds: Range<u64>, threads: NonZero<usize>) -> Result<Vec<Failure>> {
    let pool = rayon::ThreadPoolBuilder::new().num_threads(threads.get()).build()?;
    let trials = || seeds.par_bridge().filter_map(|seed| Draw::new(seed).try_out().transpose()).collect();
    let mut failures: Vec<Failure> = pool.install::<_, Result<_>>(trials)?;
    failures.sort_by_key(|failure| failure.draw.seed);
    Ok(failures)
}

/// What these seeds draw. It runs none of them.
pub fn drawn(seeds: Range<u64>) -> Result<Drawn> {
    let mut drawn = Drawn::default();
    for seed in seeds {
        drawn.add(&Draw::new(seed).parse()?);
    }
    Ok(drawn)
}

/// The tactic that takes the place of the first pirate's, in some of the seeds that are not pinned.
fn later_tactic(seed: u64) -> Option<Tactic> {
    let mut dice = dice(seed, "swarm's later tactics", 0);
    match seed {
        ..PINNED => None,
        _ if dice.random_ratio(1, 3) => Some(fleet::pick(&mut dice, &[Tactic::Usurp, Tactic::Spoil])),
        WIDE.. => dice.random_ratio(1, 3).then_some(Tactic::Extremes),
        _ => None,
    }
}

/// Puts whatever events `draw` gives before each event up to the end of the faults, and `last` after that.
fn before_the_calm(scenario: &str, mut draw: impl FnMut() -> Option<String>, last: &str) -> String {
    let lines: Vec<_> = scenario.split_inclusive('\n').collect();
    let endings = ["'destroy'", "['all', 'shore']", "['all', 'shores']"];
    let ends_the_faults = |line: &&str| endings.iter().any(|ending| line.contains(ending));
    let last_fault = lines.iter().rposition(ends_the_faults).expect("every story ends its faults");
    let (faulty, calm) = lines.split_at(last_fault + 1);
    let mut text = String::new();
    for line in faulty {
        // `same` names the boats of the event just before, so nothing may come between the two.
        if line.contains("do = ") && !line.contains("'same'") {
            text.extend(draw());
        }
        text += line;
    }
    text + last + &calm.concat()
}

struct Draw {
    seed: u64,
    scenario: String,
    positions: String,
}

impl Draw {
    fn new(seed: u64) -> Self {
        let mut fleet = Fleet::draw(&mut dice(seed, "swarm's fleet", 0));
        let is_mixed = seed >= MIXED || MOMENTS.contains(&seed) || DATED.contains(&seed);
        let mixes_in = |part, one_in| is_mixed && dice(seed, part, 1).random_ratio(1, one_in);
        let crosses = |part| AIR_ORDERS.contains(&seed) && dice(seed, part, 2).random_ratio(1, 4);
        let joins = |part, one_in| seed >= TOGETHER && dice(seed, part, 3).random_ratio(1, one_in);
        let has_clone = mixes_in("swarm's clone", 4);
        // The earlier seeds keep their stories, though a few of those wait in vain for the clone's hull.
        fleet.spare_hulls = usize::from(has_clone && seed >= TOGETHER);
        let story =
            if SEVERAL_SHORES.contains(&seed) || mixes_in("swarm's shores", 3) || crosses("swarm's shores") {
                shores::tell(&mut fleet, dice(seed, "swarm's shores", 0))
            } else if IMAGES.contains(&seed) || joins("swarm's images", 6) {
                images::tell(&mut fleet, dice(seed, "swarm's images", 0))
            } else if UPKEEP.contains(&seed) {
                upkeep::tell(&mut fleet, dice(seed, "swarm's upkeep", 0))
            } else if LONG.contains(&seed) {
                history::tell(&mut fleet, dice(seed, "swarm's history", 0))
            } else {
                if seed >= WIDE {
                    wide::widen(&mut fleet, &mut dice(seed, "swarm's wide draw", 0));
                }
                story::tell(&fleet, dice(seed, "swarm's story", 0), later_tactic(seed))
            };
        let Fleet { boats, model, stations, radio, mut positions, .. } = fleet;
        let mut scenario = format!(
            "seed = {seed}\n{story}\n[fleet]\npositions = '{seed}.csv'\nmodel = '{model}kB'\n{stations}[radio]\n{radio}"
        );
        let at_a_wrong_rate =
            |part, in_four| WRONG_RATES.contains(&seed) && dice(seed, part, 4).random_ratio(in_four, 4);
        if SHARED_AIR.contains(&seed)
            || at_a_wrong_rate("swarm's other traffic", 3)
            || seed >= MIXED_IN_TRAFFIC && mixes_in("swarm's other traffic", 4)
            || crosses("swarm's other traffic")
            || joins("swarm's other traffic", 5)
        {
            scenario += &other_traffic::draw(&mut dice(seed, "swarm's other traffic", 0));
        }
        if GATES.contains(&seed)
            || scenario.contains("other_traffic")
                && (joins("swarm's gates", 2) || at_a_wrong_rate("swarm's gates", 1))
        {
            scenario = gates::add(&scenario, dice(seed, "swarm's gates", 0));
        }
        if WRONG_RATES.contains(&seed) {
            scenario = rates::add(&scenario, dice(seed, "swarm's rates", 0));
        }
        if SEVERAL_RADIOS.contains(&seed) || crosses("swarm's radios") || joins("swarm's radios", 3) {
            scenario = radios::add(&scenario, dice(seed, "swarm's radios", 0));
        }
        if TRACKS.contains(&seed)
            || IMAGES.contains(&seed) && seed.is_multiple_of(2)
            || mixes_in("swarm's tracks", 3)
            || crosses("swarm's tracks")
        {
            scenario = tracks::add(&scenario, dice(seed, "swarm's tracks", 0));
        }
        if mixes_in("swarm's copied folders", 3) {
            scenario = copies::add_copied_folders(&scenario, boats, dice(seed, "swarm's copied folders", 0));
        }
        if has_clone {
            scenario = copies::add_clone(&scenario, boats, &mut positions, dice(seed, "swarm's clone", 0));
        }
        if mixes_in("swarm's weather", 2) {
            scenario = weather::add(&scenario, dice(seed, "swarm's weather", 0));
        }
        if mixes_in("swarm's holds", 2) {
            // Shore refuses to hold back over a fifth of the fleet, so the earlier seeds only try to.
            let held_back = if seed >= TOGETHER { 20 } else { 25 };
            scenario = holds::add_holds(&scenario, held_back, dice(seed, "swarm's holds", 0));
        }
        if DATED.contains(&seed) || joins("swarm's true clock", 3) {
            scenario = scenario.replace("[fleet]\n", "[fleet]\nshore_keeps_time = true\n");
        } else if mixes_in("swarm's clocks", 2) {
            let names = positions.lines().filter_map(|row| row.split(',').next());
            let shores = Vec::from_iter(names.filter(|name| name.starts_with("shore")));
            scenario = holds::add_jumps(&scenario, &shores, dice(seed, "swarm's clocks", 0));
        }
        if MOMENTS.contains(&seed)
            || DATED.contains(&seed) && mixes_in("swarm's moments", 4)
            || joins("swarm's moments", 3)
        {
            scenario = moments::add(&scenario, dice(seed, "swarm's moments", 0));
        }
        if AIR_ORDERS.contains(&seed)
            || seed >= MIXED_IN_TRAFFIC && mixes_in("swarm's orders about the air", 4)
        {
            scenario = air_orders::add(&scenario, dice(seed, "swarm's orders about the air", 0));
        }
        if TWO_PEOPLE.contains(&seed) || joins("swarm's approvals", 4) {
            scenario = approvals::add(&scenario, dice(seed, "swarm's approvals", 0));
        }
        Self { seed, scenario, positions }
    }

    fn parse(&self) -> Result<Scenario> {
        let scenario = Scenario::parse(&self.scenario, Chart::read(self.positions.as_bytes())?);
        scenario.with_context(|| format!("seed {} is no scenario", self.seed))
    }

    fn try_out(self) -> Result<Option<Failure>> {
        let scenario = self.parse()?;
        let outcome = sim::run_on_this_pool(&scenario)?;
        let allowed = scenario.expect.settled_within.map_or(f64::MAX, |limit| seconds(limit.0));
        if let Some(took) = outcome.report.settled_s.filter(|&took| took > allowed * NEAR_MISS) {
            eprintln!("seed {}: settled after {took:.0} s of {allowed:.0}", self.seed);
        }
        let exceptions = outcome.report.violations.iter().filter_map(|it| exception(it, &outcome.history));
        BTreeSet::from_iter(exceptions)
            .iter()
            .for_each(|it| eprintln!("seed {}: a stated exception: {it}", self.seed));
        let complaints = complaints(&outcome);
        complaints.iter().take(1).for_each(|complaint| eprintln!("seed {}: {complaint}", self.seed));
        Ok((!complaints.is_empty()).then_some(Failure { draw: self, complaints }))
    }

    fn save(&self, folder: &Path) -> Result<()> {
        fs::create_dir_all(folder)?;
        fs::write(folder.join(format!("{}.toml", self.seed)), &self.scenario)?;
        Ok(fs::write(folder.join(format!("{}.csv", self.seed)), &self.positions)?)
    }
}

/// A random operator asks for much that shore rightly refuses, so that is no failure.
pub fn complaints(Outcome { report, history }: &Outcome) -> Vec<String> {
    let violations = report.violations.iter().filter(|violation| exception(violation, history).is_none());
    let unmet = report.unmet.iter().filter(|unmet| !unmet.contains("was refused")).cloned();
    violations.map(ToString::to_string).chain(unmet).collect()
}

pub struct Failure {
    draw: Draw,
    pub complaints: Vec<String>,
}

impl Failure {
    pub fn seed(&self) -> u64 {
        self.draw.seed
    }
}

impl fmt::Display for Failure {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Draw { seed, scenario, positions } = &self.draw;
        self.complaints.iter().try_for_each(|complaint| writeln!(f, "# seed {seed}: {complaint}"))?;
        write!(f, "# {seed}.toml\n{scenario}\n# {seed}.csv\n{positions}")
    }
}
