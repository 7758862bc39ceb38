//! A boat with the shipped logbook, and a plain model of the rest of its daemon.

use driftnet_base::{Time, seconds};
use driftnet_verdict::{Clock, Logbook, Measurements, Metric, Radio, Runs, Saved, Stage, turn};

use super::{
    detector::{Detector, Start},
    story::{NEVER, Relay},
    world::{TICK, Throw, World, id, index},
};

const OLD: u64 = 1;
const NEW: u64 = 2;
/// As in the daemon, a boat with no news reports about this often.
const HEARTBEAT_S: f64 = 600.0;
/// The delta moves, and has the air, for this long after the first stage.
const BUSY_S: i32 = 200;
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
    stages_heard: usize,
    switch_at: i32,
    heartbeat_at: i32,
    said: Runs,
    /// When the radio last heard each group mate.
    mates: Vec<(usize, i32)>,
}

/// What a boat has heard from shore.
pub struct News<'a> {
    /// Every stage that shore has signed. The boat hears of them if it is in contact.
    pub stages: &'a [Stage<'a>],
    pub is_asked: bool,
}

impl Boat {
    pub fn new(world: &World, number: usize, now: i32) -> Self {
        let mut boat = Self {
            number,
            detector: Detector::new(world, number),
            logbook: Logbook::new(time(now), id(number), None, Saved::default()),
            disk: Saved::default(),
            stages_heard: 0,
            switch_at: NEVER,
            heartbeat_at: now,
            said: Runs::Older,
            mates: Vec::new(),
        };
        boat.start(world, now, &[]);
        boat
    }

    pub fn runs(&self) -> Runs {
        match self.detector.switched_at {
            Some(_) => Runs::This,
            None if self.detector.refuses => Runs::Rejected,
            None => Runs::Older,
        }
    }

    /// Lives for one tick, and returns the report that leaves, if one does. `is_dead` tells of the other boats.
    pub fn tick(&mut self, world: &World, now: i32, news: &News, is_dead: &[bool]) -> Option<Measurements> {
        self.hear_stages(world, now, news.stages);
        let is_waiting =
            self.runs() == Runs::Older && (now < self.switch_at || self.logbook.needs_baseline(time(now)));
        let tick = self.detector.tick(world, now, !is_waiting);
        if self.detector.is_dead {
            return None;
        }
        if tick.has_switched {
            self.logbook.note_load(time(now), NEW);
            self.save(now);
        }
        if let Some(start) = tick.start {
            self.start(world, now, &news.stages[..self.stages_heard]);
            if start == Start::AfterCrash {
                self.logbook.note_crash(time(now));
            }
        }
        if (now / TICK + self.number as i32) % (world.story.scores.every_s / TICK) == 0 {
            match tick.score {
                Some(score) => self.logbook.note_sample(time(now), &[(Metric::SCORE, score)]),
                None => self.logbook.note_failed_sample(time(now)),
            }
        }
        if now % (3 * TICK) == 0 {
            self.look_around(world, now, is_dead);
        }
        self.save(now);
        self.report(world, now, news.is_asked)
    }

    /// Makes the boat report soon, as it does when it hears that shore has restarted.
    pub fn prompt(&mut self, now: i32) {
        self.heartbeat_at = self.heartbeat_at.min(now + 2 * TICK);
    }

    fn start(&mut self, world: &World, now: i32, stages: &[Stage]) {
        let every = seconds(world.story.scores.every_s as u64);
        self.logbook = Logbook::new(time(now), id(self.number), Some(every), self.disk.clone());
        // The list that sets the clock is some seconds old.
        let lag = (8.0 * world.throw(Throw::List, self.number, now)) as i32;
        self.logbook.set_clock(time(now), clock(now - lag));
        self.logbook.follow(time(now), &[(NEW, stages)]);
        self.logbook.note_load(time(now), if self.runs() == Runs::This { NEW } else { OLD });
        self.mates.clear();
        self.prompt(now);
    }

    fn hear_stages(&mut self, world: &World, now: i32, stages: &[Stage]) {
        if stages.len() == self.stages_heard || !world.is_in_contact(self.number, now) {
            return;
        }
        self.stages_heard = stages.len();
        self.logbook.follow(time(now), &[(NEW, stages)]);
        if let Some(turn) = turn(stages, id(self.number)) {
            let after_staged = world.ready_at(self.number, now) + turn.after_staged.as_secs() as i32;
            let after_ready = world.ready_at(self.number, 0) + turn.after_ready.as_secs() as i32;
            self.switch_at = self.switch_at.min(after_staged.max(after_ready));
        }
    }

    fn look_around(&mut self, world: &World, now: i32, is_dead: &[bool]) {
        let story = &world.story;
        let is_behind_relay = |boat: usize| world.boats.get(boat).is_some_and(|fate| fate.is_behind_relay);
        // The relay itself is the first boat behind it.
        let is_relay = is_behind_relay(self.number) && !is_behind_relay(self.number.wrapping_sub(1));
        if is_relay && story.relay.1 == Relay::DropsStaged {
            return self.logbook.look_around(time(now), |_| Some(Time::default()));
        }
        for mate in self.logbook.group_mates().iter().map(|&mate| index(mate)) {
            if !is_dead[mate] && world.hears(self.number, mate, now) {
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

    fn report(&mut self, world: &World, now: i32, is_asked: bool) -> Option<Measurements> {
        if !world.is_in_contact(self.number, now) {
            // A boat reports when it regains a way to shore.
            self.prompt(now);
            return None;
        }
        let radio = Radio { is_asked, is_busy: (0..BUSY_S).contains(&now) };
        let has_news = self.said != self.runs() || now >= self.heartbeat_at;
        if !has_news && self.logbook.report_due(time(now), radio).is_none() {
            return None;
        }
        self.said = self.runs();
        self.heartbeat_at =
            now + (HEARTBEAT_S * (2.0 + 2.0 * world.throw(Throw::List, self.number, now)) / 3.0) as i32;
        self.logbook.note_reported(time(now));
        Some(self.logbook.measurements(time(now)))
    }
}
