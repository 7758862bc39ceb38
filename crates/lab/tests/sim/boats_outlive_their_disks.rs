//! Power cuts, and disks that are old, empty, full or corrupt, may cost time and never a promise.

use driftnet_lab::{history::Happening, scenario::Scenario, sim};

use crate::{
    common,
    simulated::{self, RADIOS, Run, event, release},
};

fn on_east(trigger: &str, action: &str) -> String {
    event(trigger, action, "boats = 'group:east'")
}

#[test]
fn a_download_survives_power_cuts() {
    for radio in RADIOS {
        let mut events = vec![release("at = '0s'", 2, "")];
        for _ in 0..10 {
            events.extend([
                event("after = '3s'", "power-cut", "boats = 'random:4'"),
                event("after = '1s'", "start", "boats = 'same'"),
            ]);
        }
        Run::passing(radio, &events, "running = 2");
    }
}

#[test]
fn a_wiped_boat_catches_up() {
    for radio in RADIOS {
        let events = [release("at = '0s'", 2, ""), release("at = '2m'", 3, ""), on_east("at = '5m'", "wipe")];
        let run = Run::passing(radio, &events, "running = 3\nsettled_within = '3m'");
        assert_eq!(run.times(Some("boat12"), |event| *event == Happening::Activated { version: 3 }).len(), 2);
    }
}

#[test]
fn a_restored_boat_learns_the_rollback_again() {
    for radio in RADIOS {
        let events = [
            release("at = '0s'", 2, ""),
            on_east("at = '3m'", "snapshot"),
            event("at = '4m'", "rollback", "version = 2"),
            on_east("at = '5m'", "restore"),
        ];
        let run = Run::passing(radio, &events, "running = 1\nsettled_within = '30s'");
        assert_eq!(
            run.times(Some("boat12"), |event| *event == Happening::HeardRollback { version: 2 }).len(),
            2
        );
    }
}

#[test]
fn a_full_disk_delays_a_release_and_never_a_rollback() {
    for radio in RADIOS {
        let events = [
            release("at = '0s'", 2, ""),
            on_east("at = '3m'", "fill-disk"),
            event("after = '0s'", "rollback", "version = 2"),
            on_east("after = '30s'", "power-cut"),
            on_east("after = '1s'", "start"),
            release("after = '1s'", 3, ""),
            on_east("at = '8m'", "free-disk"),
        ];
        let run =
            Run::passing(radio, &events, "running = 3\nrollback_heard_within = '10s'\nsettled_within = '3m'");
        assert!(run.report.releases[1].last_s.unwrap() > 260.0);
    }
}

#[test]
fn corruption_found_at_a_start_is_repaired() {
    for (radio, what) in
        RADIOS.into_iter().flat_map(|radio| ["chunks", "running", "records"].map(|what| (radio, what)))
    {
        let events = [
            release("at = '0s'", 2, ""),
            on_east("at = '3m'", "kill"),
            event("after = '0s'", "rot", &format!("boats = 'same'\nwhat = '{what}'")),
            event("after = '0s'", "skew", "boats = 'same'\nby = '-3h'"),
            on_east("after = '1s'", "start"),
        ];
        Run::passing(radio, &events, "running = 2\nsettled_within = '3m'");
    }
}

#[test]
fn the_scrub_finds_a_corrupt_model_and_the_boat_repairs_it_and_loads_it_again() {
    for radio in RADIOS {
        let rot = event("at = '3m'", "rot", "boats = 'boat12'\nwhat = 'running'");
        let run =
            Run::passing(radio, &[release("at = '0s'", 2, ""), rot], "running = 2\nsettled_within = '90s'");
        let ran = |wanted| {
            run.times(
                Some("boat12"),
                |event| matches!(*event, Happening::Running { version, .. } if version == wanted),
            )
        };
        let found = run.times(Some("boat12"), |event| *event == Happening::Damaged { version: 2 })[0];
        assert!(ran(1).len() == 1 && 180.0 < found && (found..found + 30.0).contains(&ran(2)[1]));
    }
}

#[test]
fn a_corrupt_factory_version_is_repaired_with_no_neighbour() {
    let events = [
        event("at = '0s'", "cut", "boats = 'boat12'"),
        event("at = '0s'", "rot", "boats = 'same'\nwhat = 'running'"),
    ];
    let run = Run::passing(RADIOS[0], &events, "settled_within = '90s'");
    assert_eq!(run.times(Some("boat12"), |event| *event == Happening::Activated { version: 1 }).len(), 2);
}

#[test]
fn corrupt_chunks_are_fetched_again_and_no_others() {
    for radio in RADIOS {
        let events = [
            release("at = '0s'", 2, ""),
            event("at = '3m'", "rot", "boats = 'boat12'\nwhat = 'chunks'"),
            event("at = '5m'", "heal", ""),
        ];
        let run = Run::passing(radio, &events, "running = 2");
        let found = run.times(Some("boat12"), |event| *event == Happening::Damaged { version: 2 })[0];
        let repaired = run.times(Some("boat12"), |event| *event == Happening::Delivered { version: 2 })[1];
        // The whole delta takes ten seconds of air.
        assert!(repaired - found < 8.0, "{radio}: {} s", repaired - found);
    }
}

#[test]
fn records_corrupt_in_both_copies_are_repaired_before_a_restart_can_forget_them() {
    let events = [
        release("at = '0s'", 2, ""),
        event("at = '3m'", "cut", "boats = 'boat12'"),
        event("at = '3m'", "rot", "boats = 'same'\nwhat = 'records'").repeat(20),
        event("at = '5m'", "power-cut", "boats = 'same'"),
        event("at = '5m'", "start", "boats = 'same'"),
    ];
    Run::passing(RADIOS[0], &events, "running = 2");
}

/// Small releases, of which stations keep two deltas. Those up to `staged` go to every boat.
fn many_releases(last: u32, staged: u32) -> Vec<String> {
    // All must fit well within the run's twenty minutes.
    let gap = format!("after = '{}s'", (720 / last).min(15));
    let publish = |version| event(&gap, "publish", &format!("version = {version}\ndelta = '20kB'"));
    let stage = |version| event("after = '0s'", "stage", &format!("version = {version}\npercent = 100"));
    let releases = (2..=last)
        .map(|version| publish(version) + &if version <= staged { stage(version) } else { String::new() });
    ["[fleet.keep]\ndeltas = 2\n".to_owned()].into_iter().chain(releases).collect()
}

#[test]
fn a_wiped_boat_catches_up_though_old_deltas_are_gone() {
    for radio in RADIOS {
        let events =
            [many_releases(30, 30), vec![event("after = '1m'", "wipe", "boats = ['boat12', 'shore']")]]
                .concat();
        let run = Run::passing(radio, &events, "running = 30\nsettled_within = '90s'");
        assert_eq!(run.times(Some("boat12"), |event| *event == Happening::Delivered { version: 2 }).len(), 1);
    }
}

#[test]
fn an_island_that_missed_a_hundred_releases_reverts_at_once_and_catches_up() {
    for radio in RADIOS {
        let mut events = many_releases(102, 102);
        events[1] += &(on_east("after = '1m'", "cut") + &event("after = '0s'", "rollback", "version = 2"));
        events.push(event("after = '1m'", "heal", ""));
        let run = Run::passing(radio, &events, "running = 102\nsettled_within = '5m'");
        let healed = run.times(None, |event| *event == Happening::Heal)[0];
        let heard = run.times(None, |event| *event == Happening::HeardRollback { version: 2 });
        assert!(heard.last().is_some_and(|at| (healed..healed + 15.0).contains(at)), "{radio}: {heard:?}");
    }
}

#[test]
fn a_version_staged_long_ago_reaches_a_wiped_boat_and_can_be_rolled_back() {
    for radio in RADIOS {
        let mut events = many_releases(80, 3);
        events.push(event("after = '1m'", "wipe", "boats = 'boat12'"));
        events.push(event("after = '3m'", "rollback", "version = 3"));
        let run = Run::passing(radio, &events, "running = 2\nrolled_back = [3]");
        assert_eq!(run.times(Some("boat12"), |event| *event == Happening::Activated { version: 3 }).len(), 2);
    }
}

#[test]
fn a_wiped_canary_finds_its_way_though_the_first_manifests_are_forgotten() {
    for radio in RADIOS {
        let mut events = many_releases(80, 79);
        events.push(event("after = '1m'", "stage", "version = 80\npercent = 25"));
        events.push(event("after = '1m'", "wipe", "boats = 'canaries'"));
        assert_eq!(Run::passing(radio, &events, "settled_within = '150s'").report.running[&80], 3);
    }
}

#[test]
fn a_canary_finds_its_way_after_many_releases_that_nobody_ran() {
    for (radio, wiped) in RADIOS.into_iter().zip(["random:0", "canaries"]) {
        let mut events = many_releases(9, 2);
        events.push(event("after = '1m'", "stage", "version = 9\npercent = 25"));
        events.push(event("after = '0s'", "wipe", &format!("boats = '{wiped}'")));
        assert_eq!(Run::passing(radio, &events, "").report.running[&9], 3);
    }
}

#[test]
fn a_release_that_was_lost_does_not_keep_boats_from_the_one_before() {
    let events = [
        event("at = '0s'", "publish", "version = 2\ndelta = '100kB'"),
        event("at = '1m'", "snapshot", "boats = 'shore'"),
        release("at = '70s'", 3, ""),
        event("after = '1s'", "stage", "version = 2\npercent = 100"),
        event("after = '1s'", "restore", "boats = 'shore'"),
    ];
    Run::passing(RADIOS[0], &events, "running = 2");
}

#[test]
fn relays_fetch_the_model_for_a_canary_when_its_delta_is_gone() {
    let mut events = many_releases(1, 1);
    events.extend([
        event("at = '0s'", "cut", "boats = 'shore'"),
        event("at = '0s'", "publish", "version = 2\ndelta = '20kB'"),
        event("at = '5s'", "publish", "version = 3\ndelta = '20kB'\nbase = 1"),
        event("at = '10s'", "publish", "version = 4\ndelta = '20kB'\nbase = 1"),
        event("at = '20s'", "heal", ""),
        event("at = '1m'", "stage", "version = 2\npercent = 25"),
        event("at = '5m'", "heal", ""),
    ]);
    assert_eq!(Run::passing(RADIOS[1], &events, "").report.running[&2], 3);
}

#[test]
fn a_base_that_is_rolled_back_while_a_release_is_handed_over_is_kept_for_it() {
    let events = [
        event("at = '0s'", "publish", "version = 2\ndelta = '100kB'"),
        event("at = '1m'", "rollback", "version = 2\nvia = 'boat2'"),
        event("at = '1m'", "publish", "version = 3\ndelta = '3MB'\nbase = 2"),
        event("after = '0s'", "stage", "version = 3\npercent = 100"),
    ];
    Run::passing("kind = 'links'\nloss = 0\nlatency = '5ms'", &events, "running = 3");
}

#[test]
fn shore_refuses_a_release_whose_base_it_has_cleared_away() {
    // Shore keeps eight versions built: 5 to 12.
    let on =
        |base| [many_releases(12, 12), vec![release("after = '1m'", 13, &format!("base = {base}"))]].concat();
    Run::passing(RADIOS[1], &on(5), "running = 13");
    let report = sim::run(&simulated::scenario(RADIOS[1], &on(4), ""), Default::default()).unwrap().report;
    assert!(report.unmet.iter().any(|unmet| unmet.contains("version 4 is so old")), "{report:#?}");
    assert_eq!(report.running[&12], 12);
}

#[test]
fn a_whole_model_crosses_several_hops_at_once() {
    let text = "
        limit = '30m'
        fleet = { positions = '', model = '20MB', keep.deltas = 1 }
        radio.kind = 'links'
        event = [
            { at = '0s', do = 'cut', boats = 'shore' },
            { at = '0s', do = 'publish', version = 2, delta = '20MB' },
            { at = '5s', do = 'publish', version = 3, delta = '1kB' },
            { at = '10s', do = 'heal' },
            { at = '10s', do = 'stage', version = 3, percent = 100 },
        ]";
    let line = common::chart(&[0.9, 1.8, 2.7, 3.6, 4.5].map(|x| [x, 0.0]));
    let report = sim::run(&Scenario::parse(text, line).unwrap(), Default::default()).unwrap().report;
    // The model takes 105 s of air, so five hops one after another would take 525.
    assert!(report.release(3).unwrap().last_running_s.unwrap() < 350.0, "{report:#?}");
}
