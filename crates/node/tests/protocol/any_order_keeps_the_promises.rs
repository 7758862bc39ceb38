//! Records, symbols, jobs, answers, restarts and corruption, shuffled. Set `SEEDS` for a longer search.

use std::{collections::BTreeMap, env, fs};

use crate::bench::{Bench, FLEET, fleet::Published, publish};
use driftnet_node::{Event, Hook, Time};
use driftnet_release::{Part, Record, Verified, Version};
use driftnet_store::{CURRENT, Lane, chunk_file, version_folder};
use fastrand::Rng;

const STEPS_PER_RECORD: usize = 100;
/// After the last record, with no more faults: about a quarter of an hour.
const CALM_STEPS: usize = 3000;

#[test]
fn with_a_sound_disk() {
    seeds().for_each(|seed| Voyage::new(seed, &[Part::Delta], false).sail());
}

#[test]
fn with_corruption_and_a_neighbour_to_repair_from() {
    seeds().for_each(|seed| Voyage::new(seed, &[Part::Delta, Part::Index, Part::Model], true).sail());
}

#[test]
fn with_corruption_and_a_neighbour_that_has_no_deltas() {
    seeds().for_each(|seed| Voyage::new(seed, &[Part::Index, Part::Model], true).sail());
}

fn seeds() -> impl Iterator<Item = u64> {
    0..env::var("SEEDS").map_or(20, |seeds| seeds.parse().unwrap())
}

struct Voyage {
    seed: u64,
    dice: Rng,
    offered: &'static [Part],
    rots: bool,
    /// Versions 1 to 6, each made from any earlier one.
    versions: Vec<Published>,
    records: Vec<Verified<Record>>,
    /// The one call that the detector fails.
    refused: (u32, Hook),
    due: Published,
    rolled_back_at: BTreeMap<Version, Time>,
    /// Whether the command that is running is the one that a restart began with.
    first_call: bool,
    /// When the daemon started, until an `activate` or a `stop` has succeeded.
    unsure_since: Option<Time>,
    /// How many rollbacks the daemon knows, and whether one came before a run's first load, with no load since.
    rollbacks: usize,
    is_unsettled: bool,
}

impl Voyage {
    fn new(seed: u64, offered: &'static [Part], rots: bool) -> Self {
        let mut dice = Rng::with_seed(seed);
        let refused = (dice.u32(2..=9), if dice.bool() { Hook::Check } else { Hook::Activate });
        let (mut versions, mut records, mut due) =
            (vec![FLEET.factory.clone()], vec![], FLEET.factory.clone());
        for number in 2..=6 {
            let version = publish(number, &versions[dice.usize(..versions.len())]);
            records.extend([version.records[0].clone(), FLEET.stage(&version.release, 100.0)]);
            if dice.u8(..5) < 2 {
                records
                    .insert(dice.usize(records.len() - 2..=records.len()), FLEET.rollback(&version.release));
            } else if number != refused.0 {
                due = version.clone();
            }
            versions.push(version);
        }
        if dice.bool() {
            dice.shuffle(&mut records);
        }
        Self {
            seed,
            dice,
            offered,
            rots,
            versions,
            records,
            refused,
            due,
            rolled_back_at: BTreeMap::new(),
            first_call: false,
            unsure_since: Some(Time(0)),
            rollbacks: 0,
            is_unsettled: false,
        }
    }

    fn sail(mut self) {
        let (mut bench, stormy_steps) = (Bench::new(), self.records.len() * STEPS_PER_RECORD);
        for step in 0..stormy_steps + CALM_STEPS {
            if step < stormy_steps && self.dice.u8(..150) == 0 {
                self.corrupt(&bench);
                bench = bench.restart();
                (self.first_call, self.unsure_since) = (bench.call.is_some(), Some(bench.now));
                self.rollbacks = self.rollbacks_known(&bench);
            }
            self.step(&mut bench, step / STEPS_PER_RECORD + 1);
            self.check(&bench);
        }
        assert!(bench.runs(&self.due), "seed {}: {:#?}", self.seed, bench.node.status());
    }

    fn step(&mut self, bench: &mut Bench, signed: usize) {
        match self.dice.u8(..100) {
            0..4 => self.records.iter().take(signed).for_each(|record| bench.hear(record)),
            4..10 => {
                let part = self.offered[self.dice.usize(..self.offered.len())];
                self.versions.iter().for_each(|version| bench.hear_part(version, part));
            }
            10..20 => bench.wait(self.dice.f64() * 7.0),
            20..25 => {
                if let Some(call) = &bench.call {
                    self.first_call = false;
                    let passes = (call.version.0, call.hook) != self.refused;
                    self.unsure_since.take_if(|_| passes && call.hook != Hook::Check);
                    bench.answer(passes);
                }
            }
            25..50 => bench.report_jobs(),
            _ => drop(bench.run_job(Lane::ALL[self.dice.usize(..Lane::ALL.len())])),
        }
    }

    fn corrupt(&mut self, bench: &Bench) {
        for Published { release, .. } in self.versions.iter().filter(|_| self.rots) {
            let loose = [Part::Delta, Part::Index, Part::Model].map(|part| chunk_file(release, part, 0));
            for file in loose.into_iter().chain([version_folder(release).join("model.bin")]) {
                if self.dice.u8(..4) == 0 && fs::remove_file(bench.path(&file)).is_ok() {
                    fs::write(bench.path(&file), b"rot").unwrap();
                }
            }
        }
    }

    fn rollbacks_known(&self, bench: &Bench) -> usize {
        self.versions.iter().filter(|it| bench.node.ledger().is_rolled_back(&it.release)).count()
    }

    fn check(&mut self, bench: &Bench) {
        for Published { release, .. } in &self.versions {
            if bench.node.ledger().is_rolled_back(release) {
                self.rolled_back_at.entry(release.version).or_insert(bench.now);
            }
        }
        let known = self.rollbacks_known(bench);
        let has_loaded = bench.events.iter().any(|event| matches!(event, Event::Activated { .. }));
        self.is_unsettled = !has_loaded && (self.is_unsettled || known > self.rollbacks);
        self.rollbacks = known;
        let (seed, whole) = (self.seed, self.versions.iter().any(|version| bench.holds(CURRENT, version)));
        assert!(whole || self.rots, "seed {seed}: no model is current");
        let Some(call) = &bench.call else { return };
        if call.hook == Hook::Stop {
            let rolled_back = self.rolled_back_at.contains_key(&call.version);
            let lingers = |version: &Published| {
                let since = self.rolled_back_at.get(&version.release.version);
                since.is_some_and(|&at| (bench.now - at).as_secs() >= 20)
                    && bench.path(version_folder(&version.release)).exists()
            };
            // A data folder that was put back has no folder for the version that the detector runs.
            let unsure =
                self.unsure_since.filter(|_| self.is_unsettled).zip(self.rolled_back_at.get(&call.version));
            let late = self.versions.iter().any(lingers)
                || unsure.is_some_and(|(started, &heard)| (bench.now - started.max(heard)).as_secs() >= 20);
            // A restart cannot tell how much of a revert's time is left.
            let cut_short = self.first_call && bench.path(&call.folder).exists();
            let was_corrupt = bench.events.contains(&Event::Damaged { version: call.version });
            return assert!(
                (self.rots || late || cut_short) && rolled_back || self.rots && was_corrupt,
                "seed {seed}: {call:?} has no cause"
            );
        }
        let version = &self.versions[call.version.0 as usize - 1];
        assert!(bench.holds(&call.folder, version), "seed {seed}: {call:?} has no model");
        assert!(
            call.hook != Hook::Activate || bench.holds(CURRENT, version),
            "seed {seed}: {call:?} is not current"
        );
        let rolled_back = bench.events.contains(&Event::HeardRollback { version: call.version });
        assert!(!rolled_back, "seed {seed}: {call:?} is rolled back");
    }
}
