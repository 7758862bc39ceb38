//! Many lone boats with the licence to step back, in sickness and in weather. Run with `--nocapture` for the figures.

use std::{f64::consts::TAU, time::Duration};

use driftnet_base::{Rng, Time, seconds};
use driftnet_verdict::{Better, Clock, Metric, Plan, StepBack, Trials};

const BOATS: u64 = 900;
const EVERY: Duration = seconds(10);
/// A 600 MB model takes this long to verify and load, and the last one runs meanwhile.
const CHANGE_S: u64 = 12;
const SWITCH_AT: u64 = 600;
const END: u64 = 3 * 3600;

#[derive(Clone, Copy)]
struct Story<'a> {
    /// What version 2 takes off the score, from this many seconds after the switch.
    harm: f64,
    onset: u64,
    /// What the weather takes off it, by the seconds since the switch.
    weather: &'a dyn Fn(f64) -> f64,
    noise: f64,
    restart_every: u64,
}

const CALM: Story = Story { harm: 0.0, onset: 0, weather: &|_| 0.0, noise: 0.02, restart_every: u64::MAX };

#[derive(Debug, Default)]
struct Fleet {
    rejected: u64,
    longest_sick_s: u64,
    over_ten_minutes: u64,
    loads: u64,
}

fn plan(metric: Metric) -> Plan {
    Plan { step_back: true, ..Plan::new(Clock(1), 300, vec![metric]) }
}

fn start(now: Time, trials: Trials, plan: &Plan, running: u32) -> StepBack {
    let mut boat = StepBack::new(now, Some(EVERY), trials);
    boat.follow([(2, plan)]);
    boat.note_load(now, running);
    boat
}

/// Returns whether the boat rejected the version, the seconds that it was sick, and how often it changed model.
fn sail(story: Story, plan: &Plan, print: &dyn Fn(f64) -> Option<f64>, rng: &mut Rng) -> (bool, u64, u64) {
    let (mut boat, mut running) = (start(Time(0), Trials::default(), plan, 1), 1);
    let (mut sick_s, mut loads, mut changing_s) = (0, 0, 0);
    let (switch_at, phase) = (SWITCH_AT - rng.u64(..60), rng.u64(..END));
    for second in 0..END {
        let now = Time(0) + seconds(second);
        if (second + phase + 1) % story.restart_every == 0 {
            let saved = postcard::to_stdvec(boat.trials()).unwrap();
            boat = start(now, postcard::from_bytes(&saved).unwrap(), plan, running);
        }
        let is_sick = running == 2 && story.harm > 0.0 && second >= switch_at + story.onset;
        sick_s += u64::from(is_sick);
        let wanted = if second >= switch_at && boat.set_aside().next().is_none() { 2 } else { 1 };
        changing_s = if wanted == running { 0 } else { changing_s + 1 };
        if changing_s > CHANGE_S {
            (running, loads) = (wanted, loads + 1);
            boat.note_load(now, running);
        } else if changing_s == 0 && second % EVERY.as_secs() == 0 {
            let noise = story.noise * (-2.0 * (1.0 - rng.f64()).ln()).sqrt() * (TAU * rng.f64()).cos();
            let weather = (story.weather)(second as f64 - SWITCH_AT as f64);
            let score = 0.9 + noise - weather - if is_sick { story.harm } else { 0.0 };
            let values = Vec::from_iter(print(score).map(|value| (plan.metrics[0].name.as_str(), value)));
            boat.note_sample(now, &values, true, rng);
        }
    }
    (boat.outcome() == Some((2, true)), sick_s, loads - 1)
}

fn play_with(name: &str, story: Story, metric: Metric, print: &dyn Fn(f64) -> Option<f64>) -> Fleet {
    let (mut fleet, plan) = (Fleet::default(), plan(metric));
    for seed in 0..BOATS {
        let (has_rejected, sick_s, loads) = sail(story, &plan, print, &mut Rng::with_seed(seed));
        fleet.rejected += u64::from(has_rejected);
        fleet.longest_sick_s = fleet.longest_sick_s.max(sick_s);
        fleet.over_ten_minutes += u64::from(sick_s > 600);
        fleet.loads += loads;
    }
    println!("{name}: {fleet:?}");
    fleet
}

fn play(name: &str, story: Story) -> Fleet {
    play_with(name, story, Metric::score(0.03), &Some)
}

fn storm(depth: f64, from: f64, to: f64) -> impl Fn(f64) -> f64 {
    move |at| if (from..to).contains(&at) { depth } else { 0.0 }
}

#[test]
fn every_sick_boat_is_back_within_ten_minutes_in_all() {
    let mut fleets = Vec::new();
    for (harm, onset) in [(0.5, 0), (0.5, 1800), (0.15, 0), (0.1, 0), (0.07, 600), (0.05, 0), (0.05, 1800)] {
        fleets.push(play(&format!("harm {harm} after {onset} s"), Story { harm, onset, ..CALM }));
    }
    for (from, to) in [(-100.0, 900.0), (200.0, 1500.0), (0.0, 300.0)] {
        let story = Story { harm: 0.4, weather: &storm(0.2, from, to), ..CALM };
        fleets.push(play(&format!("sick in a storm from {from} to {to}"), story));
    }
    assert!(fleets.iter().all(|fleet| (fleet.rejected, fleet.over_ten_minutes) == (BOATS, 0)));
}

#[test]
fn restarts_do_not_make_a_boat_forget_its_test() {
    let fleet = play("restarts", Story { harm: 0.5, restart_every: 600, ..CALM });
    assert_eq!((fleet.rejected, fleet.over_ten_minutes), (BOATS, 0));
}

#[test]
fn a_rise_in_latency_and_a_failing_command_both_count() {
    let latency = Metric { name: "latency_ms".into(), better: Better::Lower, drop: 30.0 };
    let sick = Story { harm: 0.5, ..CALM };
    let slow = play_with("latency", sick, latency.clone(), &|score| Some(1000.0 * (1.0 - score)));
    let failing = play_with("failing", sick, Metric::score(0.03), &|score| (score > 0.6).then_some(score));
    assert!([slow, failing].iter().all(|fleet| (fleet.rejected, fleet.over_ten_minutes) == (BOATS, 0)));
    assert_eq!(play_with("faster", sick, latency, &|score| Some(1000.0 * score)).loads, 0);
    assert_eq!(play_with("never readable", sick, Metric::score(0.03), &|_| None).loads, 0);
}

#[test]
fn no_storm_strands_a_boat() {
    let mut fleets = vec![play("calm", CALM), play("noisy", Story { noise: 0.06, ..CALM })];
    assert!(fleets[0].loads < BOATS / 10);
    for (depth, from, to) in [(0.3, 0.0, 150.0), (0.3, 300.0, 400.0), (0.05, 0.0, 3600.0), (0.3, 60.0, 1e9)] {
        let story = Story { weather: &storm(depth, from, to), ..CALM };
        fleets.push(play(&format!("storm of {depth} from {from} to {to}"), story));
    }
    for period in [200.0, 400.0, 900.0, 2400.0] {
        for depth in [0.06, 0.3] {
            let swell = move |at: f64| depth * (1.0 - (TAU * at.max(0.0) / period).cos()) / 2.0;
            fleets
                .push(play(&format!("swell of {depth} every {period} s"), Story { weather: &swell, ..CALM }));
            let squalls = move |at: f64| if at > 0.0 && at % period < 0.4 * period { depth } else { 0.0 };
            let story = Story { weather: &squalls, ..CALM };
            fleets.push(play(&format!("squalls of {depth} every {period} s"), story));
        }
    }
    assert!(fleets.iter().all(|fleet| fleet.rejected == 0));
}
