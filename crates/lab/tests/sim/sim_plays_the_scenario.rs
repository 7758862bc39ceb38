//! The simulator and the director themselves.

use std::{fs, path::Path, process::Command};

use driftnet_lab::{
    history::{self, Happening},
    report::Report,
    scenario::{Chart, Scenario},
    sim,
};

use crate::simulated::{RADIOS, Run, event, release, scenario};

#[test]
fn the_seed_decides_the_history_whatever_the_threads() {
    // A dozen boats are too few to be shared out between threads.
    let bay = Chart::load(&Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios/bay.csv")).unwrap();
    for radio in RADIOS {
        let events = [
            event("at = '0s'", "publish", "version = 2\ndelta = '300kB'"),
            event("at = '0s'", "stage", "version = 2\npercent = 50"),
            event("at = '5s'", "kill", "boats = 'random:25%'"),
            event("at = '9s'", "start", "boats = 'same'"),
        ];
        let play = |seed, threads: usize| {
            let scenario = Scenario { seed, chart: bay.clone(), ..scenario(radio, &events, "") };
            let options = sim::Options { threads: threads.try_into().ok(), progress: false };
            let outcome = sim::run(&scenario, options).unwrap();
            (outcome.history, outcome.report)
        };
        let alone = play(1, 1);
        assert!(alone == play(1, 4));
        assert!(alone != play(2, 1));
    }
}

#[test]
fn selectors_choose_as_the_contract_says() {
    let events = [
        event("at = '0s'", "publish", "version = 2\ndelta = '100kB'"),
        event("at = '0s'", "stage", "version = 2\npercent = 10"),
        event("at = '0s'", "stage", "version = 2\npercent = 50"),
        event("at = '1s'", "kill", "boats = 'random:30%'"),
        event("at = '2s'", "radio", "loss = 0.1"),
        event("at = '3s'", "start", "boats = 'same'"),
        event("at = '4s'", "radio", "loss = 0.2\nboats = ['canaries', 'shore']"),
    ];
    let run = Run::passing(RADIOS[0], &events, "");
    let chosen = |wanted: Happening| -> Vec<_> {
        run.history.iter().filter(|line| line.event == wanted).map(|line| line.boat.as_str()).collect()
    };
    assert_eq!(chosen(Happening::Kill).len(), 4);
    assert_eq!(chosen(Happening::Kill), chosen(Happening::Start));
    assert_eq!(chosen(Happening::Radio { loss: 0.1 }).len(), 12);
    assert_eq!(chosen(Happening::Radio { loss: 0.2 }).len(), 3);
}

#[test]
fn the_run_ends_a_minute_after_the_fleet_settles() {
    let run = Run::passing(RADIOS[1], &[release("at = '0s'", 2, "")], "");
    let last_running = run.times(None, |event| matches!(event, Happening::Running { .. })).pop().unwrap();
    assert!((60.0..=61.0).contains(&(run.report.seconds - last_running)), "{}", run.report);
}

#[test]
fn boats_out_of_reach_and_events_that_never_fire_are_reported() {
    let events = [
        event("at = '0s'", "cut", "boats = 'boat12'"),
        release("at = '0s'", 2, ""),
        event("when = { version = 2, boats = 'boat12', hold = 0.1 }", "heal", ""),
    ];
    let report =
        sim::run(&scenario(RADIOS[1], &events, "running = 2"), sim::Options::default()).unwrap().report;
    assert_eq!(report.unmet, ["event 4 never fired", "running: 11 of 12 boats end on version 2"]);
    assert_eq!((report.seconds, report.releases[0].last_s), (1200.0, None));
    assert!(report.releases[0].median_s.is_some() && report.settled_s.is_some());
}

#[test]
fn the_command_exits_with_0_1_or_2_and_writes_its_files() {
    let folder = tempfile::tempdir().unwrap();
    let read = |name| fs::read_to_string(folder.path().join(name)).unwrap();
    fs::write(folder.path().join("two.csv"), "name,x,y,group\nskiff,0.5,0,a\nshore,0,0,shore\n").unwrap();
    for (expect, code) in [("running = 1", 0), ("running = 2", 1), ("runing = 1", 2)] {
        let text = format!("limit = '5m'\n[fleet]\npositions = 'two.csv'\nmodel = '1kB'\n[expect]\n{expect}");
        fs::write(folder.path().join("s.toml"), text).unwrap();
        let mut command = Command::new(env!("CARGO_BIN_EXE_driftnet-lab"));
        command.current_dir(&folder).args(["sim", "s.toml", "--report", "r.json", "--history", "h.jsonl"]);
        assert_eq!(command.output().unwrap().status.code(), Some(code));
        assert_eq!(serde_json::from_str::<Report>(&read("r.json")).unwrap().passed(), code == 0);
        assert_eq!(history::read(&read("h.jsonl")).unwrap().last().unwrap().event, Happening::End);
    }
}
