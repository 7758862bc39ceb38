//! One boat of the [`Sea`]: it follows the stages, takes its turn, samples its detector and reports, much as a node does.

use std::time::Duration;

use driftnet_lab::{seed::Dice, sickness::noisy};
use driftnet_node::{HEARTBEAT, Ledger, Time};
use driftnet_release::{
    verdict::{self, Logbook, Metric, Radio, Saved, turn},
    *,
};

use super::{ISLAND, NEW, Sea, follow, health_of, staged_releases, way_to_shore};

const NOISE: f64 = 0.02;
const SAMPLE_EVERY: Duration = Duration::from_secs(10);
/// From a start until the detector has a model.
const LOAD_TAKES: Duration = Duration::from_secs(20);
const RESTART_EVERY_S: u64 = 12;

/// The outcome of one run of `health`.
#[derive(Clone, Copy)]
pub enum Reading {
    Score(f64),
    Fails,
    CannotBeRun,
}

impl From<f64> for Reading {
    fn from(score: f64) -> Self {
        Self::Score(score)
    }
}

pub struct Boat {
    pub id: u16,
    pub running: Version,
    /// How long ago it switched to that version.
    pub ran_s: u64,
    logbook: Logbook,
    saved: Saved,
    boot: u16,
    started_at: Time,
    serial: u32,
    is_loaded: bool,
    refused: Option<Version>,
    failure: Option<HookFailure>,
    /// The records that it has heard of, and shore's latest list.
    ledger: Option<Ledger>,
    list: MissingList,
    /// The version that it is to switch to, and when its turn comes.
    target: (Version, Time),
    /// When it first heard of a stage of the newest staged version.
    ready: (Version, Time),
    /// When it last reported, and what it then said. `None` makes it report now.
    said: Option<(Time, State, bool)>,
}

impl Boat {
    pub(super) fn new(id: u16, now: Time) -> Self {
        let mut logbook = Logbook::new(now, BoatId(id), Some(SAMPLE_EVERY), Saved::default());
        logbook.note_load(now, Version::FACTORY.0.into());
        Self {
            id,
            running: Version::FACTORY,
            ran_s: 0,
            logbook,
            saved: Saved::default(),
            boot: 0,
            started_at: now,
            serial: 0,
            is_loaded: true,
            refused: None,
            failure: None,
            ledger: None,
            list: MissingList::default(),
            target: (Version::FACTORY, now),
            ready: (Version::FACTORY, now),
            said: None,
        }
    }

    pub fn is_new(&self) -> bool {
        self.running == NEW
    }

    pub fn crash(&mut self, now: Time) {
        self.logbook = Logbook::new(now, BoatId(self.id), Some(SAMPLE_EVERY), self.saved.clone());
        self.follow(now);
        self.logbook.note_crash(now);
        (self.boot, self.started_at, self.serial) = (self.boot + 1, now, 0);
        (self.is_loaded, self.list, self.said) = (false, MissingList::default(), None);
    }

    /// The boat starts again with an empty disk, but for its model.
    pub fn lose_baselines(&mut self, now: Time) {
        self.saved = Saved::default();
        self.crash(now);
    }

    pub(super) fn live_a_second(
        &mut self,
        sea: &Sea,
        health: &dyn Fn(&Self) -> Reading,
        dice: &mut Dice,
    ) -> Option<Report> {
        let now = sea.shore.time();
        let phase = now.0 / 1_000_000 + u64::from(self.id);
        self.ran_s += 1;
        if sea.restarting.contains(&self.id) && phase.is_multiple_of(RESTART_EVERY_S) {
            self.crash(now);
        }
        if !sea.away.contains(&self.id) {
            self.listen(sea, now);
        }
        self.switch(sea, now);
        if phase.is_multiple_of(SAMPLE_EVERY.as_secs()) {
            self.sample(now, health(self), dice);
            let is_near = |mate: BoatId| (mate.0 - 1) / ISLAND == (self.id - 1) / ISLAND;
            self.logbook.look_around(now, |mate| is_near(mate).then(|| sea.last_on_the_air(mate.0)));
        }
        if let Some(saved) = self.logbook.take_unsaved(now) {
            self.saved = saved;
        }
        self.report(sea, now)
    }

    fn listen(&mut self, sea: &Sea, now: Time) {
        let (ledger, list) = (sea.shore.node.ledger(), &sea.shore.missing_list);
        if self.ledger.as_ref().is_none_or(|known| known.digest() != ledger.digest()) {
            self.ledger = Some(Ledger::with_records(ledger.trust().clone(), ledger.records().cloned()));
            self.follow(now);
        }
        if list.stamp != self.list.stamp {
            self.logbook.set_clock(now, sea.shore.clock());
            self.said.take_if(|&mut (_, _, is_low)| list.misses(BoatId(self.id), is_low));
            self.list = list.clone();
        }
    }

    fn follow(&mut self, now: Time) {
        let Some(ledger) = &self.ledger else { return };
        follow(&mut self.logbook, now, ledger);
        let releases = staged_releases(ledger);
        if let Some(&(newest, _)) = releases.last().filter(|(newest, _)| *newest != self.ready.0) {
            self.ready = (newest, now);
        }
        let mine = releases
            .iter()
            .rev()
            .find_map(|(version, stages)| Some((*version, turn(stages, BoatId(self.id))?)));
        let (version, turn) = mine.unwrap_or((Version::FACTORY, verdict::Turn::default()));
        if version != self.target.0 {
            let at = (now + turn.after_staged).max(self.ready.1 + turn.after_ready);
            self.target = (version, if version < self.running { now } else { at });
        }
    }

    fn switch(&mut self, sea: &Sea, now: Time) {
        let (version, at) = self.target;
        let is_held = sea.on_hold.contains(&self.id) && version > self.running;
        if version != self.running && now >= at && !is_held {
            self.refused = Some(version).filter(|_| version == NEW && sea.refusing.contains(&self.id));
            if self.refused.is_none() {
                (self.running, self.ran_s, self.is_loaded, self.failure) = (version, 0, true, None);
                self.logbook.note_load(now, version.0.into());
            }
        }
        if !self.is_loaded && now - self.started_at >= LOAD_TAKES {
            self.is_loaded = true;
            self.logbook.note_load(now, self.running.0.into());
        }
    }

    fn sample(&mut self, now: Time, reading: Reading, dice: &mut Dice) {
        let failure = |exit_status| {
            let line = Line::new("too many open files");
            Some(HookFailure { hook: Hook::Health, version: self.running, exit_status, line })
        };
        self.failure = match reading {
            _ if !self.is_loaded => None,
            Reading::Score(score) => {
                self.logbook.note_sample(now, &[(Metric::SCORE, noisy(score, NOISE, dice))]);
                None
            }
            Reading::Fails => {
                self.logbook.note_failed_sample(now);
                failure(Some(1))
            }
            Reading::CannotBeRun => failure(None),
        };
    }

    fn report(&mut self, sea: &Sea, now: Time) -> Option<Report> {
        let (id, running) = (BoatId(self.id), self.is_loaded.then_some(self.running));
        let state = State { running, newest: NEW, held_percent: 100, waiting: None, refused: self.refused };
        let is_low = self.logbook.is_low(now) || self.refused.is_some();
        let radio = Radio { is_asked: self.list.polled.contains(&id), is_busy: false };
        let is_known = self
            .said
            .is_some_and(|(at, said, was_low)| now - at < HEARTBEAT && (said, was_low) == (state, is_low));
        if is_known && self.logbook.report_due(now, radio).is_none() {
            return None;
        }
        let health = Health {
            last_ran: running.is_none().then_some(self.running),
            bound_for: None,
            is_held: sea.on_hold.contains(&self.id),
            ..health_of(&self.logbook, now)
        };
        self.logbook.note_reported(now);
        self.said = Some((now, state, is_low));
        self.serial = (self.serial + 1).max((now - self.started_at).as_secs() as u32);
        Some(Report {
            boot: self.boot,
            serial: self.serial,
            health,
            hops: 2,
            neighbours: vec![way_to_shore(self.id)],
            stamp: self.list.stamp,
            diagnosis: Diagnosis { failure: self.failure.clone(), ..Diagnosis::default() },
            ..Report::new(id, state)
        })
    }
}
