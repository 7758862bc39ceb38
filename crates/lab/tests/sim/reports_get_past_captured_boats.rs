use driftnet_lab::{history::Happening, scenario::Scenario, sim};

use crate::{
    common,
    seeds::any_fails,
    simulated::{RADIOS, Run, event},
};

/// The middle of the second column plays shore, and draws in the reports of the two columns behind it.
fn rollout(keys: &str) -> Vec<String> {
    vec![
        event("at = '0s'", "hostile", "boats = 'boat5'\ntactic = 'lure'"),
        event("at = '1m'", "publish", &format!("version = 2\ndelta = '200kB'\n{keys}")),
        event("after = '0s'", "rollout", "version = 2\nstages = [75, 100]\nsoak = '2m'"),
    ]
}

fn recalled_at(run: &Run) -> f64 {
    run.times(Some("shore"), |event| matches!(event, Happening::Rollback { .. }))[0]
}

#[test]
fn a_good_release_reaches_every_boat_past_a_false_shore() {
    for radio in RADIOS {
        Run::passing(radio, &rollout(""), "running = 2\nrolled_back = []");
    }
}

#[test]
fn a_sick_release_is_recalled_past_a_false_shore() {
    for radio in RADIOS {
        let run = Run::passing(radio, &rollout("health = 0.8"), "running = 1\nrolled_back = [2]");
        assert!(recalled_at(&run) < 400.0, "{radio}: {}", recalled_at(&run));
    }
}

#[test]
fn a_restarted_shore_hears_the_fleet_again_past_a_false_one() {
    let restart = event("after = '100s'", "kill", "boats = 'shore'")
        + &event("after = '5s'", "start", "boats = 'shore'");
    for radio in RADIOS {
        Run::passing(radio, &[rollout("").concat(), restart.repeat(2)], "running = 2\nrolled_back = []");
    }
}

/// Whether the canaries of four hops of four boats, on capped links, still run a sick release four minutes into its rollout.
fn is_recalled_late(seed: u64, noise_only: bool) -> bool {
    let story = "
        warm_up = '70s'
        limit = '14m'
        fleet = { positions = '', model = '1MB' }
        radio = { kind = 'links', share = 0.2 }
        event = [
            { at = '0s', do = 'publish', version = 2, delta = '10kB', health = 0.3 },
            { at = '5m', do = 'hostile', boats = 'boat17', tactic.scheme = { names = 'aliases', lies.hops = 5 } },
            { at = '10m', do = 'rollout', version = 2, stages = [25, 100] },
        ]";
    let honest = (0..16).map(|n| [0.9 * f64::from(1 + n / 4), 0.02 * f64::from(n % 4)]);
    let boats = Vec::from_iter(honest.chain([[1.8, 0.3]]));
    let text = format!("seed = {seed}\nnoise_only = {noise_only}{story}");
    let scenario = Scenario::parse(&text, common::chart(&boats)).unwrap();
    sim::run(&scenario, Default::default()).unwrap().report.rollbacks.is_empty()
}

#[test]
fn under_a_cap_a_liars_noise_holds_up_no_recall() {
    assert!(!any_fails(8, |seed| is_recalled_late(seed, true)), "noise held up a recall");
}

/// An open bug: see journal/bugs/V50-made-up-names-delay-a-recall.md.
#[test]
#[should_panic(expected = "made-up names held up a recall")]
fn nor_do_the_names_that_it_makes_up() {
    assert!(!any_fails(8, |seed| is_recalled_late(seed, false)), "made-up names held up a recall");
}
