//! A boat with the shipped logbook, and a plain model of the rest of its daemon.

use std::rc::Rc;

use driftnet_base::{Time, seconds};
use driftnet_verdict::{Clock, LastWord, Logbook, Measurements, Metric, Radio, Runs, Saved, turn};

use super::{
    detector::{Detector, SECOND_METRIC, Start},
    ledger::{Signed, live, version},
    story::{Absence, NEVER, Relay},
    world::{TICK, Throw, World, id, index},
};

/// As in the daemon, a boat with no news reports about this often.
const HEARTBEAT_S: f64 = 600.0;
/// The delta moves, and has the air, for this long after a release's first stage.
const BUSY_S: i32 = 200;
const LOOK_EVERY_S: i32 = 3 * TICK;
/// How often a neighbour misses all the frames that say what a boat has in hand.
const WORDS_LOST: f64 = 0.1;
/// What the clocks of shore and the boats read at the first stage.
const EPOCH: i32 = 100_000;

pub fn clock(now: i32) -> Clock {
    Clock((EPOCH + now) as u32)
}

fn time(now: i32) -> Time {
    Time::default() + seconds(clock(now).0.into())
}

pub struct Boat {
    number: usize,
    pub detector: Detector,
    logbook: Logbook,
    disk: Saved,
    ledger: Rc<Vec<Signed>>,
    /// When its turn comes for each release of the ledger.
    switch_at: Vec<i32>,
    is_off: bool,
    heartbeat_at: i32,
    said: State,
    /// When the radio last heard each group mate.
    mates: Vec<(usize, i32)>,
    word: Option<(i32, u64)>,
    /// The version that it was checking or loading in the last tick.
    tried: Option<u64>,
}

/// What a boat's neighbours can hear of it.
#[derive(Clone, Copy)]
pub struct Signal {
    is_silent: bool,
    /// When it last said what it had in hand, and the version.
    word: Option<(i32, u64)>,
}

#[derive(Clone, Copy, Default, PartialEq)]
pub struct State {
    pub running: Option<usize>,
    refused: Option<usize>,
    pub is_held: bool,
    pub is_waiting: bool,
    /// Whether a pause of deliveries keeps the newest release that has staged the boat from it.
    pub is_fetching: bool,
}

#[derive(Clone)]
pub struct Report {
    pub state: State,
    pub measurements: Measurements,
    pub last_words: Vec<LastWord>,
    /// The truth, which the judge does not see: the report tells of a gross fall that the running release causes.
    pub has_gross_fall: bool,
}

impl State {
    /// As shore reads a report.
    pub fn runs(self, release: usize, ledger: &[Signed]) -> Runs {
        let runs = match self.running {
            running if running > Some(release) => Runs::Newer,
            _ if self.refused == Some(release) => return Runs::Rejected,
            running if running == Some(release) => return Runs::This,
            _ if self.is_held => return Runs::Held,
            _ if self.is_waiting => Runs::Waiting,
            _ => Runs::Older,
        };
        if self.running.is_some_and(|it| ledger[it].is_rolled_back) { Runs::Unknown } else { runs }
    }
}

/// What a boat has heard from shore.
pub struct News<'a> {
    /// All that shore has signed. The boat hears of it if it is in contact.
    pub ledger: &'a Rc<Vec<Signed>>,
    pub is_asked: bool,
}

impl Boat {
    pub fn new(world: &World, number: usize, now: i32) -> Self {
        let mut boat = Self {
            number,
            detector: Detector::new(world, number),
            logbook: Logbook::new(time(now), id(number), None, Saved::default()),
            disk: Saved::default(),
            ledger: Rc::default(),
            switch_at: Vec::new(),
            is_off: false,
            heartbeat_at: now,
            said: State::default(),
            mates: Vec::new(),
            word: None,
            tried: None,
        };
        boat.start(world, now, Start::Orderly);
        boat
    }

    fn is_silent(&self) -> bool {
        self.is_off || self.detector.died_at.is_some()
    }

    pub fn signal(&self) -> Signal {
        Signal { is_silent: self.is_silent(), word: self.word }
    }

    /// Lives for one tick, and returns the report that leaves, if one does. `signals` tell of the other boats.
    pub fn tick(
        &mut self,
        world: &World,
        now: i32,
        news: &News,
        signals: &[Signal],
        squall: f64,
    ) -> Option<Report> {
        let is_off =
            [Absence::Off, Absence::Unenrolled].iter().any(|&it| world.is_absent(self.number, it, now));
        let was_off = std::mem::replace(&mut self.is_off, is_off);
        if is_off {
            return None;
        }
        let is_repaired = self.detector.died_at.take_if(|at| now - *at >= world.story.repair_s).is_some();
        let is_cycled = world.story.power_cycles.contains(&now) && self.seems_stuck(world, now);
        if was_off || is_repaired || is_cycled {
            self.detector.note_start(now);
            self.start(world, now, if is_repaired || is_cycled { Start::AfterCrash } else { Start::Orderly });
        }
        let mut wanted = self.detector.running;
        let was_alive = !self.is_silent();
        if was_alive {
            self.hear(world, now, news.ledger);
            wanted = self.wanted(world, now);
        }
        let tick = self.detector.tick(world, now, &self.ledger, wanted, squall);
        if was_alive {
            self.tried = tick.tried.map(|it| version(Some(it)));
            self.logbook.note_trying(time(now), self.tried);
            self.word = self.logbook.in_hand(time(now)).map(|version| (now, version));
        }
        if self.is_silent() {
            return None;
        }
        if let Some(next) = self.next().filter(|_| world.is_absent(self.number, Absence::Held, now)) {
            self.logbook.note_put_off(time(now), version(Some(next)));
        }
        if self.detector.put_off.is_some() {
            self.logbook.note_put_off(time(now), version(self.detector.put_off));
        }
        if tick.has_switched {
            self.logbook.note_load(time(now), version(wanted));
            self.save(now);
        }
        if let Some(start) = tick.start {
            self.start(world, now, start);
        }
        if !tick.is_checking && (now / TICK + self.number as i32) % (world.story.scores.every_s / TICK) == 0 {
            match tick.values {
                Some([score, second]) => {
                    self.logbook.note_sample(
                        time(now),
                        &[(Metric::SCORE, score), (SECOND_METRIC, second)][..world.story.metrics()],
                    );
                }
                None => self.logbook.note_failed_sample(time(now)),
            }
        }
        if now % LOOK_EVERY_S == 0 {
            self.look_around(world, now, signals);
        }
        self.save(now);
        self.report(world, now, news.is_asked)
    }

    /// Makes the boat report soon, as it does when it hears that shore has restarted.
    pub fn prompt(&mut self, now: i32) {
        self.heartbeat_at = self.heartbeat_at.min(now + 2 * TICK);
    }

    fn start(&mut self, world: &World, now: i32, start: Start) {
        let every = seconds(world.story.scores.every_s as u64);
        self.logbook = Logbook::new(time(now), id(self.number), Some(every), self.disk.clone());
        // The list that sets the clock is some seconds old.
        let lag = (8.0 * world.throw(Throw::List, self.number, now)) as i32;
        self.logbook.set_clock(time(now), clock(now - lag));
        self.follow(now);
        self.logbook.note_load(time(now), version(self.detector.running));
        if start == Start::AfterCrash {
            self.logbook.note_trying(time(now), self.tried.take());
            self.logbook.note_crash(time(now));
        }
        self.mates.clear();
        self.prompt(now);
    }

    fn follow(&mut self, now: i32) {
        let stages: Vec<_> = self.ledger.iter().map(Signed::stages).collect();
        let releases: Vec<_> = live(&self.ledger).map(|it| (version(Some(it)), &stages[it][..])).collect();
        self.logbook.follow(time(now), &releases);
    }

    fn hear(&mut self, world: &World, now: i32, ledger: &Rc<Vec<Signed>>) {
        if Rc::ptr_eq(ledger, &self.ledger) || ledger.is_empty() || !world.is_in_contact(self.number, now) {
            return;
        }
        self.ledger = ledger.clone();
        self.follow(now);
        self.switch_at.resize(ledger.len(), NEVER);
        for (signed, switch_at) in ledger.iter().zip(&mut self.switch_at) {
            let Some(turn) = turn(&signed.stages(), id(self.number)) else { continue };
            let ready_at = |staged_at| world.ready_at(self.number, signed.began_at, staged_at);
            let after_staged = ready_at(now) + turn.after_staged.as_secs() as i32;
            let after_ready = ready_at(signed.began_at) + turn.after_ready.as_secs() as i32;
            *switch_at = after_staged.max(after_ready).min(*switch_at);
        }
    }

    /// The newest live release that has staged the boat, unless it runs that.
    fn next(&self) -> Option<usize> {
        live(&self.ledger)
            .rfind(|&it| self.switch_at[it] < NEVER)
            .filter(|&it| Some(it) > self.detector.running)
    }

    fn is_fetching(&self, world: &World, now: i32) -> bool {
        self.next().is_some_and(|it| now < world.sent_at(self.ledger[it].began_at))
    }

    fn seems_stuck(&self, world: &World, now: i32) -> bool {
        let is_held = self.next().is_some() && world.is_absent(self.number, Absence::Held, now);
        !self.is_silent() && (is_held || self.detector.put_off.is_some() || self.is_fetching(world, now))
    }

    /// The newest live release whose turn has come. Nothing delays a revert.
    fn wanted(&self, world: &World, now: i32) -> Option<usize> {
        let waits =
            || world.is_absent(self.number, Absence::Held, now) || self.logbook.needs_baseline(time(now));
        let mut due =
            live(&self.ledger).filter(|&it| now >= self.switch_at[it] && !self.detector.stints[it].refuses);
        due.rfind(|&it| Some(it) <= self.detector.running || !waits())
    }

    fn look_around(&mut self, world: &World, now: i32, signals: &[Signal]) {
        let story = &world.story;
        let is_behind_relay = |boat: usize| world.boats.get(boat).is_some_and(|fate| fate.is_behind_relay);
        // The relay itself is the first boat behind it.
        let is_relay = is_behind_relay(self.number) && !is_behind_relay(self.number.wrapping_sub(1));
        if is_relay && story.relay.1 == Relay::DropsStaged {
            return self.logbook.look_around(time(now), |_| Some(Time::default()));
        }
        for at in 0..self.logbook.group_mates().len() {
            let mate = index(self.logbook.group_mates()[at]);
            let Signal { is_silent, word } = signals[mate];
            let is_heard = |&(said_at, _): &(i32, u64)| {
                now - said_at <= LOOK_EVERY_S
                    && world.hears(self.number, mate, said_at)
                    && world.throw(Throw::Word, self.number, said_at + mate as i32 % TICK) >= WORDS_LOST
            };
            if let Some((said_at, version)) = word.filter(is_heard) {
                self.logbook.note_in_hand(time(said_at), id(mate), version);
            }
            if !is_silent && world.hears(self.number, mate, now) {
                match self.mates.iter_mut().find(|(known, _)| *known == mate) {
                    Some((_, heard_at)) => *heard_at = now,
                    None => self.mates.push((mate, now)),
                }
            }
        }
        let last_heard =
            |mate| self.mates.iter().find(|(known, _)| *known == index(mate)).map(|&(_, at)| time(at));
        self.logbook.look_around(time(now), last_heard);
    }

    fn save(&mut self, now: i32) {
        if let Some(saved) = self.logbook.take_unsaved(time(now)) {
            self.disk = saved;
        }
    }

    fn report(&mut self, world: &World, now: i32, is_asked: bool) -> Option<Report> {
        if !world.is_in_contact(self.number, now) {
            // A boat reports when it regains a way to shore.
            self.prompt(now);
            return None;
        }
        let radio = Radio {
            is_asked,
            is_busy: self
                .ledger
                .last()
                .is_some_and(|it| (0..BUSY_S).contains(&(now - world.sent_at(it.began_at)))),
        };
        let state = State {
            running: self.detector.running,
            refused: live(&self.ledger).rfind(|&it| self.detector.stints[it].refuses),
            is_held: world.is_absent(self.number, Absence::Held, now),
            is_waiting: self.detector.put_off.is_some(),
            is_fetching: self.is_fetching(world, now),
        };
        let has_news = self.said != state || now >= self.heartbeat_at;
        if !has_news && self.logbook.report_due(time(now), radio).is_none() {
            return None;
        }
        self.said = state;
        self.heartbeat_at =
            now + (HEARTBEAT_S * (2.0 + 2.0 * world.throw(Throw::List, self.number, now)) / 3.0) as i32;
        self.logbook.note_reported(time(now));
        let measurements = self.logbook.measurements(time(now));
        let last_words = self.logbook.last_words().to_vec();
        Some(Report { state, measurements, last_words, has_gross_fall: self.detector.has_fallen_grossly() })
    }
}
