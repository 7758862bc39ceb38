//! One boat's detector, as the release and the story treat it.

use super::{
    story::{Harm, Lie, NEVER, Onset},
    world::{TICK, Throw, World},
};

/// A drop of this much is harm, which is the default of `--drop`.
pub const DROP: f64 = 0.03;
const COLD_BY: f64 = 0.25;

#[derive(Clone)]
pub struct Detector {
    boat: usize,
    pub switched_at: Option<i32>,
    pub refuses: bool,
    pub is_dead: bool,
    pub first_harmed_at: Option<i32>,
    pub harmed_s: i32,
    loaded_at: i32,
    started_at: i32,
    wander: f64,
    /// How far the release has lowered the score so far.
    lowered: f64,
}

/// What happened in one tick.
pub struct Tick {
    pub start: Option<Start>,
    pub has_switched: bool,
    /// `None` if `health` failed.
    pub score: Option<f64>,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Start {
    Orderly,
    AfterCrash,
}

impl Detector {
    pub fn new(world: &World, boat: usize) -> Self {
        Self {
            boat,
            switched_at: None,
            refuses: false,
            is_dead: false,
            first_harmed_at: None,
            harmed_s: 0,
            loaded_at: -NEVER,
            started_at: -NEVER,
            wander: world.story.scores.wander * world.normal(Throw::Wander, boat, NEVER),
            lowered: 0.0,
        }
    }

    pub fn tick(&mut self, world: &World, now: i32, is_staged: bool) -> Tick {
        let harm = if world.boats[self.boat].is_harmed { world.story.release.harm } else { Harm::None };
        self.refuses = is_staged && harm == Harm::DoesNotLoad;
        let has_switched = is_staged && !self.refuses && self.switched_at.is_none();
        if has_switched {
            self.switched_at = Some(now);
            self.loaded_at = now;
        }
        let harm = if self.switched_at.is_some() { harm } else { Harm::None };
        let age_s = now - self.switched_at.unwrap_or(now);
        self.is_dead |= matches!(harm, Harm::KillsAfter(after) if age_s >= after);
        let drop = self.drop(world, now, harm);
        let start = self.restart(world, now, harm);

        let is_harmed =
            self.is_dead || drop >= DROP || matches!(harm, Harm::FailsHealth(_) | Harm::CrashesAfter(_));
        self.harmed_s += if is_harmed { TICK } else { 0 };
        if is_harmed || self.refuses {
            self.first_harmed_at.get_or_insert(now);
        }
        let honest = self.measure(world, now, harm, drop);
        Tick { start, has_switched, score: self.lie(world, now).or(honest) }
    }

    fn drop(&self, world: &World, now: i32, harm: Harm) -> f64 {
        let (Harm::LowersScore(by), Some(switched_at)) = (harm, self.switched_at) else { return 0.0 };
        by * match world.story.release.onset {
            Onset::AtOnce => 1.0,
            Onset::AtAge(age) => f64::from(now - switched_at >= age),
            Onset::AtUptime(uptime) => f64::from(now - self.loaded_at >= uptime),
            Onset::AtTime(time) => f64::from(now >= time),
            Onset::Creeping(over) => (f64::from(now - switched_at) / f64::from(over)).min(1.0),
        }
    }

    fn restart(&mut self, world: &World, now: i32, harm: Harm) -> Option<Start> {
        let cuts = world.story.power_cuts.as_ref().filter(|cuts| cuts.during.contains(&now));
        let is_cut = cuts
            .is_some_and(|cuts| world.throw(Throw::Power, self.boat, now) < f64::from(TICK) / cuts.every_s);
        let start = if is_cut || matches!(harm, Harm::CrashesAfter(after) if now - self.loaded_at >= after) {
            Start::AfterCrash
        } else if world.boats[self.boat].is_restarted && world.story.restarts.1.contains(&now) {
            Start::Orderly
        } else {
            return None;
        };
        self.started_at = now;
        self.loaded_at = now;
        Some(start)
    }

    fn measure(&mut self, world: &World, now: i32, harm: Harm, drop: f64) -> Option<f64> {
        let scores = &world.story.scores;
        let kept = |constant_s: f64| (-f64::from(TICK) / constant_s).exp();
        self.lowered =
            if scores.memory_s > 0.0 { drop + (self.lowered - drop) * kept(scores.memory_s) } else { drop };
        if scores.wander > 0.0 {
            let kept = kept(scores.wander_s);
            let kick = scores.wander * (1.0 - kept * kept).sqrt();
            self.wander = self.wander * kept + kick * world.normal(Throw::Wander, self.boat, now);
        }
        let failures = if let Harm::FailsHealth(probability) = harm { probability } else { scores.failures };
        if now - self.started_at < world.story.boot_s
            || world.throw(Throw::Failure, self.boat, now) < failures
        {
            return None;
        }
        let cold = if now - self.loaded_at < scores.cold_s { COLD_BY } else { 0.0 };
        Some((world.score(self.boat, now) + self.wander - self.lowered - cold).clamp(0.0, 1.0))
    }

    fn lie(&self, world: &World, now: i32) -> Option<f64> {
        let lie = match world.story.liars.1 {
            Lie::Ambush => self.switched_at.map(|_| 0.0),
            Lie::SlanderFrom(time) => (now >= time).then_some(0.0),
            Lie::Flatter => self.switched_at.map(|_| 1.0),
        };
        lie.filter(|_| world.boats[self.boat].is_liar)
    }
}
