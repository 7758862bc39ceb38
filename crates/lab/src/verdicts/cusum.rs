//! Plays a rollout with the judge that guesses at the weather, in the same worlds as the one that draws lots.
//!
//! This judge is given an easier radio: every boat reports every score, and no report is lost.

use std::{collections::VecDeque, mem::take};

use driftnet_base::{Time, seconds};
use driftnet_node::Cusum;
use driftnet_release::{Health, State, Version, Watch};
use driftnet_shore::{
    Circumstances, Doubt, Heard, Judge, LATELY, Membership, Observation, Restarting, Restarts, Verdict,
    Widening, a_few_more,
};
use driftnet_verdict::cohort_size;

use super::{
    detector::Detector,
    outcome::Outcome,
    story::NEVER,
    world::{END, TICK, World, id},
};

const OLD: Version = Version(1);
const NEW: Version = Version(3);
/// From when shore begins to ask until it finds a boat silent.
const FOUND_SILENT_S: i32 = 330;
const POLLED: usize = 12;

struct Boat {
    detector: Detector,
    cusum: Cusum,
    switch_at: i32,
    heard_at: i32,
    has_restarted: bool,
    sent: VecDeque<(i32, State, Health, bool)>,
    restarts: Restarts,
}

fn time(now: i32) -> Time {
    Time::default() + seconds(now as u64)
}

fn state(running: Version, refused: bool) -> State {
    State {
        running: Some(running),
        newest: NEW,
        held_percent: 100,
        waiting: None,
        refused: refused.then_some(NEW),
    }
}

impl Boat {
    fn warmed_up(world: &World, number: usize) -> (Self, Observation) {
        let mut detector = Detector::new(world, number);
        let mut cusum = Cusum::default();
        for now in (-world.story.scores.history_s..0).step_by(TICK as usize) {
            let tick = detector.tick(world, now, false);
            if tick.start.is_some() {
                cusum = Cusum::default();
            }
            cusum.set_running(OLD);
            cusum.sample(tick.score, seconds(TICK as u64));
        }
        let observation = Observation {
            boat: id(number),
            membership: Membership::Outside,
            heard: Heard::Lately,
            quiet: seconds(0),
            report: Some((state(OLD, false), Health { trial: None, ..cusum.health() })),
            score_before: cusum.health().score,
            unhealthy_already: false,
            restarting: Restarting::No,
            restarts: 0,
            cannot_score: false,
            silent: false,
            since_restart: None,
            has_left: false,
        };
        cusum.set_trial(NEW, Watch::default(), None);
        let restarts = Restarts::default();
        let sent = VecDeque::new();
        (
            Self { detector, cusum, switch_at: NEVER, heard_at: 0, has_restarted: false, sent, restarts },
            observation,
        )
    }

    fn sample(&mut self, world: &World, number: usize, now: i32) {
        let tick = self.detector.tick(world, now, now >= self.switch_at);
        if tick.start.is_some() {
            let checkpoint = take(&mut self.cusum).checkpoint(NEW);
            self.cusum.set_trial(NEW, Watch::default(), checkpoint);
            self.has_restarted = true;
        }
        let running = if self.detector.switched_at.is_some() { NEW } else { OLD };
        self.cusum.set_running(running);
        self.cusum.sample(tick.score, seconds(TICK as u64));
        if !self.detector.is_dead && world.is_in_contact(number, now) {
            let state = state(running, self.detector.refuses);
            self.sent.push_back((
                now + world.delay(number, now),
                state,
                self.cusum.health(),
                take(&mut self.has_restarted),
            ));
        }
    }

    fn deliver(&mut self, now: i32, asked_at: Option<i32>, seen: &mut Observation) {
        while let Some(&(_, state, health, has_restarted)) = self.sent.front().filter(|it| it.0 <= now) {
            self.sent.pop_front();
            self.heard_at = now;
            seen.report = Some((state, health.about(NEW)));
            seen.unhealthy_already = health.is_unhealthy(&state)
                && (seen.unhealthy_already || seen.membership == Membership::Outside);
            self.restarts.note(time(now), &state, &health, has_restarted);
        }
        seen.restarting = self.restarts.at(time(now));
        seen.restarts = self.restarts.on(NEW);
        seen.since_restart = self.restarts.latest().map(|at| time(now) - at);
        seen.quiet = seconds((now - self.heard_at) as u64);
        seen.silent = asked_at.is_some_and(|at| now - at.max(self.heard_at) >= FOUND_SILENT_S);
        seen.heard = if seen.quiet < LATELY { Heard::Lately } else { Heard::AWhileAgo };
    }
}

/// Whether three in four of a dozen other boats that seem well would say so if asked.
fn poll(world: &World, now: i32, order: &[usize], boats: &[Boat], seen: &[Observation]) -> bool {
    let seems_well = |&&number: &&usize| {
        seen[number].membership == Membership::Outside
            && seen[number].report.is_some_and(|(state, it)| !it.is_unhealthy(&state))
    };
    let is_well = |&number: &usize| {
        let is_low =
            boats[number].sent.back().is_some_and(|(_, state, health, _)| health.is_unhealthy(state));
        seen[number].heard == Heard::Lately && world.is_in_contact(number, now) && !is_low
    };
    let answers: Vec<_> = order.iter().filter(seems_well).take(POLLED).map(is_well).collect();
    4 * answers.iter().filter(|&&it| it).count() >= 3 * answers.len()
}

pub fn play(world: &World) -> Outcome {
    let (fleet, stages) = (world.story.boats, &world.story.stages);
    let (mut boats, mut seen): (Vec<_>, Vec<_>) =
        (0..fleet).map(|number| Boat::warmed_up(world, number)).unzip();
    let mut rng = world.lots();
    let mut order: Vec<_> = (0..fleet).collect();
    rng.shuffle(&mut order);
    let mut newcomers: Vec<_> = (0..fleet).filter(|&number| world.boats[number].is_canary).collect();
    let (mut judge, mut step, mut percent, mut asked_at) = (Judge::default(), 0, stages[0], None);
    let mut outcome = Outcome::default();
    let mut signed_at = 0;
    for now in (0..END).step_by(5) {
        for number in newcomers.drain(..) {
            boats[number].switch_at = world.ready_at(number, signed_at);
            seen[number].membership = Membership::Newcomer;
        }
        asked_at = asked_at.or(judge.needs_answers().then_some(now));
        for (number, (boat, seen)) in boats.iter_mut().zip(&mut seen).enumerate() {
            if now % TICK == 0 {
                boat.sample(world, number, now);
            }
            boat.deliver(now, asked_at, seen);
        }
        let next = stages.get(step + 1).copied();
        let wider = next.and_then(|next| a_few_more(fleet, percent, stages[step], next));
        let circumstances = Circumstances {
            checked: poll(world, now, &order, &boats, &seen),
            widening: if wider.is_some() { Widening::Possible } else { Widening::NoRoom },
            may_promote: !outcome.is_complete,
        };
        let finding = judge.look(time(now), NEW, Watch::default(), &seen, circumstances);
        outcome.is_complete |= next.is_none() && finding.verdict == Verdict::Healthy;
        outcome.alerts = finding.alert;
        match (finding.verdict, wider, next) {
            (Verdict::Sick, ..) => {
                outcome.recalled_at = Some(now);
                break;
            }
            (Verdict::Healthy, _, Some(next)) => (step, percent, judge) = (step + 1, next, Judge::default()),
            (Verdict::NotEnoughEvidence(Doubt::Inconclusive), Some(wider), _) => {
                (percent, judge) = (wider, judge.widened())
            }
            _ => continue,
        }
        let left: Vec<_> =
            (0..fleet).filter(|&number| seen[number].membership == Membership::Outside).collect();
        for (fate, seen) in
            world.boats.iter().zip(&mut seen).filter(|(_, it)| it.membership != Membership::Outside)
        {
            seen.membership = if fate.is_canary { Membership::Canary } else { Membership::Earlier };
        }
        let count = cohort_size(fleet, percent) - (fleet - left.len());
        newcomers = (0..count)
            .map(|nth| left[rng.usize(nth * left.len() / count..(nth + 1) * left.len() / count)])
            .collect();
        signed_at = now;
    }
    outcome.has_reached_all = percent == 100.0;
    outcome.with_harm(boats.iter().map(|boat| &boat.detector))
}
