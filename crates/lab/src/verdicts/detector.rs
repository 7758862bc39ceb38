//! One boat's detector, as the release and the story treat it.

use super::{
    ledger::Signed,
    story::{Harm, Lie, NEVER, Onset},
    world::{TICK, Throw, World},
};

/// A drop of this much is harm, which is the default of `--drop`.
pub const DROP: f64 = 0.03;
/// A fall of this much is gross, once it has lasted for a minute of samples.
const GROSS: f64 = 5.0 * DROP;
const GROSS_AFTER_S: i32 = 60;
const COLD_BY: f64 = 0.25;
pub const SECOND_METRIC: &str = "recall";

#[derive(Clone)]
pub struct Detector {
    boat: usize,
    pub running: Option<usize>,
    /// In step with the story's releases.
    pub stints: Vec<Stint>,
    pub died_at: Option<i32>,
    /// The release that `may_switch` is putting off.
    pub put_off: Option<usize>,
    loaded_at: i32,
    started_at: i32,
    /// The release that `check` is testing, and when it will have done.
    checking: Option<(usize, i32)>,
    wander: f64,
    /// How far releases have lowered the score and the second metric so far.
    lowered: [f64; 2],
    /// For how long since the last load the samples have shown a gross fall that the running release causes.
    gross_s: i32,
}

/// What one release has done to the boat.
#[derive(Clone, Default)]
pub struct Stint {
    pub switched_at: Option<i32>,
    pub refuses: bool,
    pub first_harmed_at: Option<i32>,
    pub harmed_s: i32,
}

/// What happened in one tick.
pub struct Tick {
    pub start: Option<Start>,
    pub has_switched: bool,
    pub is_checking: bool,
    /// The release that the boat has been checking or loading.
    pub tried: Option<usize>,
    /// The score and the second metric, or `None` if `health` failed.
    pub values: Option<[f64; 2]>,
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
            running: None,
            stints: vec![Stint::default(); world.story.releases().count()],
            died_at: None,
            put_off: None,
            loaded_at: -NEVER,
            started_at: -NEVER,
            checking: None,
            wander: world.story.scores.wander * world.normal(Throw::Wander, boat, NEVER),
            lowered: [0.0; 2],
            gross_s: 0,
        }
    }

    pub fn has_fallen_grossly(&self) -> bool {
        self.gross_s > GROSS_AFTER_S
    }

    /// `wanted` is the release that the boat should run, and `squall` what the usual boat loses to one now.
    pub fn tick(
        &mut self,
        world: &World,
        now: i32,
        ledger: &[Signed],
        wanted: Option<usize>,
        squall: f64,
    ) -> Tick {
        let is_checking = self.check(world, now, wanted);
        let is_put_off = wanted > self.running && !world.may_switch(self.boat, now);
        self.put_off = wanted.filter(|_| if is_checking { self.put_off == wanted } else { is_put_off });
        let tried = wanted.filter(|_| wanted > self.running && (is_checking || !is_put_off));
        let wanted = if is_checking || is_put_off { self.running } else { wanted };
        let refused = wanted.filter(|_| world.harm(self.boat, wanted) == Harm::DoesNotLoad);
        if let Some(release) = refused {
            self.stints[release].refuses = true;
            self.stints[release].first_harmed_at.get_or_insert(now);
        }
        let has_switched = wanted != self.running && refused.is_none();
        if has_switched {
            (self.running, self.loaded_at, self.gross_s) = (wanted, now, 0);
        }
        let switched_at = self.running.map_or(now, |it| *self.stints[it].switched_at.get_or_insert(now));
        let onset = self.running.map(|it| world.story.nth(it).onset);
        let harm = match (world.harm(self.boat, self.running), onset) {
            (Harm::CrashesAfter(_), Some(Onset::AtAge(age))) if now - switched_at < age => Harm::None,
            (harm, _) => harm,
        };
        if matches!(harm, Harm::KillsAfter(after) if now - switched_at >= after) {
            self.died_at.get_or_insert(now);
        }
        let drop = self.drop(world, now, ledger, switched_at);
        let start = self.restart(world, now, harm);

        let is_harmed = self.died_at.is_some()
            || drop >= DROP
            || matches!(harm, Harm::FailsHealth(_) | Harm::CrashesAfter(_));
        if let Some(release) = self.running.filter(|_| is_harmed) {
            self.stints[release].harmed_s += TICK;
            self.stints[release].first_harmed_at.get_or_insert(now);
        }
        let (honest, lie) = (self.measure(world, now, harm, drop, squall), self.lie(world, now));
        if drop < GROSS || self.lowered.iter().all(|&it| it < GROSS) || lie.is_some() {
            self.gross_s = 0;
        } else if honest.is_some() && !is_checking {
            self.gross_s += TICK;
        }
        Tick { start, has_switched, is_checking, tried, values: lie.map(|it| [it; 2]).or(honest) }
    }

    pub fn note_start(&mut self, now: i32) {
        (self.started_at, self.loaded_at, self.gross_s, self.checking) = (now, now, 0, None);
    }

    /// Whether `check` is still testing the wanted release. A boat that has to leave its version does not wait for one.
    fn check(&mut self, world: &World, now: i32, wanted: Option<usize>) -> bool {
        let new = wanted.filter(|&it| wanted > self.running && self.stints[it].switched_at.is_none());
        let begun = self.checking.filter(|&(release, _)| Some(release) == new);
        self.checking = begun.or_else(|| Some((new?, now + world.check_s(self.boat))));
        self.checking.is_some_and(|(_, ends_at)| now < ends_at)
    }

    fn drop(&self, world: &World, now: i32, ledger: &[Signed], switched_at: i32) -> f64 {
        let harm = world.harm(self.boat, self.running);
        let (Harm::LowersScore(by), Some(release)) = (harm, self.running) else { return 0.0 };
        by * match world.story.nth(release).onset {
            Onset::AtOnce => 1.0,
            Onset::AtAge(age) => f64::from(now - switched_at >= age),
            Onset::AtUptime(uptime) => f64::from(now - self.loaded_at >= uptime),
            Onset::AtTime(time) => f64::from(now - ledger[release].began_at >= time),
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
        self.note_start(now);
        Some(start)
    }

    fn measure(&mut self, world: &World, now: i32, harm: Harm, drop: f64, squall: f64) -> Option<[f64; 2]> {
        let scores = &world.story.scores;
        let kept = |constant_s: f64| (-f64::from(TICK) / constant_s).exp();
        let is_second = self.running.is_some_and(|it| world.story.nth(it).lowers_second_metric);
        for (lowered, drop) in self.lowered.iter_mut().zip(if is_second { [0.0, drop] } else { [drop, 0.0] })
        {
            *lowered =
                if scores.memory_s > 0.0 { drop + (*lowered - drop) * kept(scores.memory_s) } else { drop };
        }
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
        // The second metric has the same weather, and noise of its own.
        let value =
            |metric: usize| world.score(self.boat, now + metric as i32) + self.wander - self.lowered[metric];
        Some(
            [0, 1]
                .map(|metric| (value(metric) - cold - squall * world.boats[self.boat].feels).clamp(0.0, 1.0)),
        )
    }

    fn lie(&self, world: &World, now: i32) -> Option<f64> {
        let lie = match world.story.liars.1 {
            Lie::Ambush => self.running.map(|_| 0.0),
            Lie::SlanderFrom(time) => (now >= time).then_some(0.0),
            Lie::Flatter => self.running.map(|_| 1.0),
        };
        lie.filter(|_| world.boats[self.boat].is_liar)
    }
}
