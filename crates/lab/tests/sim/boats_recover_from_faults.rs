//! Kills, pauses and partitions may cost time, never a promise.

use driftnet_lab::{director::Outcome, history::Happening, scenario::Scenario, sim};

use crate::seeds::Figures;
use crate::simulated::{RADIOS, Run, event, release};

#[test]
fn a_download_resumes_after_a_kill() {
    let big = event("at = '0s'", "publish", "version = 2\ndelta = '3MB'");
    for radio in RADIOS {
        let after_restart = |trigger| {
            let kill = event(trigger, "kill", "boats = 'boat12'");
            let run =
                Run::passing(radio, &[big.clone(), kill, event("at = '10m'", "start", "boats = 'same'")], "");
            run.times(Some("boat12"), |event| *event == Happening::Delivered { version: 2 })[0] - 600.0
        };
        let afresh = after_restart("at = '0s'");
        let resumed = after_restart("when = { version = 2, boats = 'boat12', hold = 0.6 }");
        assert!(resumed < afresh * 0.8, "{resumed} s against {afresh} s");
    }
}

#[test]
fn a_boat_that_missed_versions_catches_up() {
    for radio in RADIOS {
        let mut events = vec![event("at = '0s'", "kill", "boats = ['boat1', 'boat12']")];
        events.extend([2, 3, 4].map(|version| release("after = '3m'", version, "")));
        events.push(event("after = '3m'", "start", "boats = 'same'"));
        Run::passing(radio, &events, "running = 4");
    }
}

#[test]
fn an_island_lags_and_catches_up_after_healing() {
    for radio in RADIOS {
        let events = [
            event("at = '0s'", "cut", "boats = 'group:east'"),
            release("at = '0s'", 2, ""),
            event("at = '5m'", "heal", ""),
        ];
        let run = Run::passing(radio, &events, "running = 2\nsettled_within = '3m'");
        let delivered = run.times(None, |event| *event == Happening::Delivered { version: 2 });
        assert_eq!(delivered.iter().filter(|&&t| t > 300.0).count(), 6);
    }
}

#[test]
fn a_stale_island_reverts_soon_after_contact() {
    for radio in RADIOS {
        for [leave, rejoin] in [["cut", "heal"], ["pause", "resume"], ["kill", "start"]] {
            let events = [
                release("at = '0s'", 2, ""),
                event("at = '4m'", leave, "boats = 'group:east'"),
                event("at = '5m'", "rollback", "version = 2"),
                event("at = '15m'", rejoin, "boats = 'same'"),
            ];
            Run::passing(radio, &events, "running = 1\nsettled_within = '30s'");
        }
    }
}

#[test]
fn a_boat_that_sails_in_is_served() {
    for radio in RADIOS {
        let events = [
            event("at = '0s'", "move", "boats = 'boat12'\nby = [0, 5]\nover = '0s'"),
            release("at = '0s'", 2, ""),
            event("at = '4m'", "move", "boats = 'same'\nby = [0, -5]\nover = '50s'"),
        ];
        let run = Run::passing(radio, &events, "running = 2");
        assert!(run.report.releases[0].last_s.unwrap() > 275.0);
    }
}

#[test]
fn the_fleet_finishes_without_shore_and_its_busiest_relay() {
    for radio in RADIOS {
        let one_copy = "when = { version = 2, boats = 'group:east', hold = 1.0 }";
        let events = [release("at = '0s'", 2, ""), event(one_copy, "kill", "boats = ['shore', 'busiest:1']")];
        assert_eq!(Run::passing(radio, &events, "running = 2").report.running[&2], 11);
    }
}

/// Each boat is killed 25 ms later than the one before, counted from `trigger`. All boats hold the delta by
/// then and are one hop from each other's news, so over the offsets the kills land on every step of a swap.
fn kills_after(trigger: String, offset_ms: u32) -> Vec<String> {
    let kill = |boat, ms| event(&format!("after = '{ms}ms'"), "kill", &format!("boats = 'boat{boat}'"));
    let mut events = vec![trigger, kill(1, offset_ms)];
    events.extend((2..=12).map(|boat| kill(boat, 25)));
    events.push(event("after = '5s'", "start", "boats = 'all'"));
    events
}

fn assert_kills_break_nothing(later_ms: u32, until_rollback: &str) {
    for offset_ms in (0..600).step_by(15) {
        let mut events = vec![event("at = '0s'", "publish", "version = 2\ndelta = '100kB'")];
        events.extend(kills_after(
            event("at = '1m'", "stage", "version = 2\npercent = 100"),
            later_ms + offset_ms,
        ));
        events.extend(kills_after(event(until_rollback, "rollback", "version = 2"), offset_ms));
        let run = Run::passing(RADIOS[0], &events, "running = 1");
        assert_eq!(run.report.releases[0].ever_ran, 12, "offset {offset_ms} ms");
    }
}

#[test]
fn a_kill_at_any_moment_of_a_swap_or_a_revert_breaks_nothing() {
    assert_kills_break_nothing(1200, "after = '1m'");
}

/// A boat that starts may listen for 21 s, let its detector settle for 30 s, and await a baseline for 20 s.
#[test]
fn nor_does_a_kill_before_the_boat_has_its_baseline() {
    assert_kills_break_nothing(0, "after = '72s'");
}

/// Plays one of the repository's own scenarios of a hundred boats, on each radio.
fn at_the_bay(name: &str) -> [Outcome; 2] {
    ["channel", "links"].map(|radio| {
        let path = format!("{}/../../scenarios/faults/{name}-bay-{radio}.toml", env!("CARGO_MANIFEST_DIR"));
        let outcome = sim::run(&Scenario::load(path.as_ref(), &[]).unwrap(), Default::default()).unwrap();
        assert!(outcome.report.passed(), "{path}: {:#?}", outcome.report);
        outcome
    })
}

/// Seconds from the first such line to each later `delivered`.
fn deliveries_after(outcome: &Outcome, matches: impl Fn(&Happening) -> bool) -> Vec<f64> {
    let start = outcome.history.iter().find(|line| matches(&line.event)).unwrap().t;
    let delivered = outcome.history.iter().filter(|line| matches!(line.event, Happening::Delivered { .. }));
    delivered.map(|line| line.t - start).filter(|&after| after > 0.0).collect()
}

#[test]
fn one_copy_among_the_boats_is_enough() {
    for outcome in at_the_bay("shore-vanishes") {
        assert!(deliveries_after(&outcome, |event| *event == Happening::Kill).len() > 90);
    }
}

#[test]
fn a_passing_boat_is_noticed_within_seconds() {
    for outcome in at_the_bay("passing-boat") {
        let delivered = deliveries_after(&outcome, |event| matches!(event, Happening::Move { .. }));
        assert!(delivered.len() == 10 && delivered[0] < 15.0, "{delivered:?}");
    }
}

#[test]
fn a_stale_island_spreads_nothing_when_it_rejoins() {
    for Outcome { history, .. } in at_the_bay("stale-island") {
        let island: Vec<_> =
            history.iter().filter(|line| line.event == Happening::Cut).map(|line| &line.boat).collect();
        let since = history.iter().skip_while(|line| !matches!(line.event, Happening::Wipe { .. }));
        let mut delivered = since.filter(|line| line.event == Happening::Delivered { version: 2 });
        assert!(delivered.all(|line| island.contains(&&line.boat)));

        let healed = history.iter().find(|line| line.event == Happening::Heal).unwrap().t;
        let mut sent = history.iter().filter(|line| line.event == Happening::SentRolledBack { version: 2 });
        assert!(sent.all(|line| island.contains(&&line.boat) && line.t < healed + 10.0));
    }
}

/// The island is busy refilling its own wiped boats when it rejoins, and the boats that it meets know nothing yet.
#[test]
fn the_bytes_of_a_rolled_back_version_stop_at_the_first_contact() {
    for radio in RADIOS {
        let events = [
            release("at = '0s'", 2, ""),
            event("at = '4m'", "cut", "boats = 'group:east'"),
            event("at = '5m'", "rollback", "version = 2"),
            event("at = '15m'", "wipe", "boats = ['boat10', 'boat11', 'boat12']"),
            event("after = '6s'", "heal", ""),
            event("after = '0s'", "wipe", "boats = ['boat4', 'boat5', 'boat6']"),
        ];
        let last_sent = Figures::over_seeds(9, |seed| {
            let run = Run::passing_on(seed, radio, &events, "running = 1\nsettled_within = '30s'");
            let sent = |boat| run.times(boat, |event| *event == Happening::SentRolledBack { version: 2 });
            assert!(sent(None).iter().any(|&at| at < 906.0), "{radio}, seed {seed}: no bytes were moving");
            let boats: Vec<_> = (1..=12).map(|number| format!("boat{number}")).collect();
            for boat in &boats {
                let heard = run.times(Some(boat), |event| *event == Happening::HeardRollback { version: 2 });
                assert!(sent(Some(boat)).last() < heard.last(), "{radio}, seed {seed}, {boat}: {heard:?}");
            }
            sent(None).into_iter().fold(0.0, f64::max)
        });
        assert!(last_sent.mean() < 916.0, "{radio}: {last_sent:?}");
        // The boats meet at 906 s, so the worst run may take twice as long as is allowed on average.
        assert!(last_sent.worst() < 926.0, "{radio}: {last_sent:?}");
    }
}
