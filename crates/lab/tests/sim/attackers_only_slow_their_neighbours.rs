use driftnet_lab::{
    history::{Happening, Line},
    hostile::Tactic,
    sim,
};

use crate::{
    common,
    simulated::{RADIOS, Run, event, release},
};

/// The middle of the second column, in range of eight honest boats.
const CAPTURED: &str = "boat5";
/// Boat 2 hears only boat 1 and boat 3, which is captured. So shunning the honest one leaves it with nothing.
const STRAIT: [[f64; 2]; 3] = [[0.9, 0.0], [1.8, 0.0], [1.6, 0.3]];

fn capture(tactic: Tactic) -> String {
    event("at = '0s'", "hostile", &format!("boats = '{CAPTURED}'\ntactic = {}", serde_json::json!(tactic)))
}

fn delivery(run: &Run) -> f64 {
    run.report.releases[0].last_s.unwrap()
}

#[test]
fn no_tactic_doubles_the_time_or_recalls_a_good_release() {
    for radio in RADIOS {
        let expect = "running = 2\nrolled_back = []";
        let peace = delivery(&Run::passing(radio, &[release("at = '0s'", 2, "")], expect));
        for tactic in Tactic::ALL {
            let run = Run::passing(radio, &[capture(tactic), release("at = '0s'", 2, "")], expect);
            assert!(delivery(&run) <= 2.0 * peace, "{radio}, {tactic:?}: {} s, not {peace}", delivery(&run));
            assert_eq!(run.report.releases[0].delivered, 11);
        }
    }
}

#[test]
fn a_rollback_gets_past_every_tactic() {
    let rollback = event("at = '20s'", "rollback", "version = 2");
    for (radio, tactic) in RADIOS.into_iter().flat_map(|radio| Tactic::ALL.map(|tactic| (radio, tactic))) {
        let events = [capture(tactic), release("at = '0s'", 2, ""), rollback.clone()];
        Run::passing(radio, &events, "running = 1\nrolled_back = [2]\nrollback_heard_within = '10s'");
    }
}

#[test]
fn a_polluter_is_banned_and_the_boats_whose_names_it_uses_are_not_for_long() {
    let run =
        Run::passing(RADIOS[1], &[capture(Tactic::Pollute), release("at = '0s'", 2, "")], "running = 2");
    let longest = |of_polluter| {
        let bans = run.history.iter().filter_map(|line| match &line.event {
            Happening::Banned { whom, seconds } if (whom == CAPTURED) == of_polluter => Some(*seconds),
            _ => None,
        });
        bans.max().unwrap_or(0)
    };
    assert!(longest(true) >= 3600 && longest(false) <= 3, "{} s and {} s", longest(true), longest(false));
}

#[test]
fn a_polluter_cannot_cut_a_boat_off_from_its_only_provider() {
    for radio in RADIOS {
        let mut events = vec![event("at = '0s'", "hostile", "boats = 'boat3'\ntactic = 'pollute'")];
        events.extend([2, 3, 4].map(|version| release("after = '3m'", version, "")));
        let text = format!("[radio]\n{radio}\n{}[expect]\nrunning = 4", events.concat());
        let run = sim::run(&common::scenario(&STRAIT, &text), Default::default()).unwrap();
        let banned = |name| {
            let bans = run.history.iter().filter_map(|line| match &line.event {
                Happening::Banned { whom, seconds } if whom == name => Some(*seconds),
                _ => None,
            });
            bans.sum::<u64>()
        };
        assert!(run.report.passed(), "{:#?}", run.report);
        assert!(run.report.releases.iter().all(|release| release.last_s.unwrap() < 120.0), "{radio}");
        assert!(
            banned("boat3") > 4 * banned("boat1"),
            "{radio}: {} s and {} s",
            banned("boat3"),
            banned("boat1")
        );
    }
}

/// A polluter that keeps time with shore could drown shore's vouchers, and the first frames of every short turn.
#[test]
fn a_hidden_polluter_gains_nothing_by_keeping_time_with_a_sender() {
    let mut events = vec![event("at = '0s'", "hostile", "boats = 'boat3'\ntactic = 'pollute'")];
    events.extend([2, 3, 4].map(|version| release("after = '3m'", version, "")));
    for seed in 1..=8 {
        let mut scenario = common::scenario(&STRAIT, &format!("[radio]\n{}\n{}", RADIOS[0], events.concat()));
        scenario.seed = seed;
        let report = sim::run(&scenario, Default::default()).unwrap().report;
        // The first goes to finding it out. Of 96 later ones, none took over 57 s.
        let later: Vec<_> = report.releases[1..].iter().map(|release| release.last_s.unwrap()).collect();
        assert!(later.iter().all(|&took| took < 80.0), "seed {seed}: {later:?}");
    }
}

/// Shunning a provider for 20 s whenever a voucher is lost would make this three times as slow as in peace.
#[test]
fn an_honest_provider_is_not_taken_for_slow_beside_a_polluter() {
    let last_s = |tactic| {
        let capture = event("at = '0s'", "hostile", &format!("boats = 'boat3'\ntactic = '{tactic}'"));
        let publish = event("at = '0s'", "publish", "version = 2\ndelta = '3MB'");
        let scenario = common::scenario(&STRAIT, &format!("[radio]\n{}\n{capture}{publish}", RADIOS[1]));
        sim::run(&scenario, Default::default()).unwrap().report.releases[0].last_s.unwrap()
    };
    let (peace, polluted) = (last_s("flatter"), last_s("pollute"));
    assert!(polluted < 2.0 * peace, "{polluted} s, not {peace}");
}

#[test]
fn a_captured_boat_that_is_killed_stays_out_of_the_counts() {
    let events = [
        capture(Tactic::Garbage),
        event("at = '1s'", "kill", "boats = 'same'"),
        event("at = '2s'", "start", "boats = 'all'"),
        event("at = '3s'", "wipe", &format!("boats = '{CAPTURED}'")),
        release("at = '4s'", 2, ""),
    ];
    assert_eq!(Run::passing(RADIOS[0], &events, "running = 2").report.running[&2], 11);
}

/// The other boats are out of range, and only make the revocation as long as it is in a real fleet.
#[test]
fn a_spoiler_does_not_hold_up_its_own_revocation() {
    let boats: Vec<_> = STRAIT.into_iter().chain((3..900).map(|at| [3.0 * f64::from(at), 9.0])).collect();
    let events = [
        event("at = '0s'", "hostile", "boats = 'boat3'\ntactic = 'spoil'"),
        event("at = '10s'", "revoke", "boats = 'boat3'"),
        event("at = '2m'", "kill", "boats = 'same'"),
    ];
    for radio in RADIOS {
        let scenario = common::scenario(&boats, &format!("[radio]\n{radio}\n{}", events.concat()));
        let history = sim::run(&scenario, Default::default()).unwrap().history;
        let heard =
            |line: &&Line| line.boat == "boat2" && matches!(line.event, Happening::HeardAmendment { .. });
        let took = history.iter().find(heard).map_or(f64::INFINITY, |line| line.t - 10.0);
        println!("{radio}: {took} s");
        assert!(took < 60.0, "{radio}: {took} s");
    }
}
