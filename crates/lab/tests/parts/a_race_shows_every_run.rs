//! Races of a tiny delta over a few boats, through the command itself.

use std::{fs, os::unix::fs::PermissionsExt, process::Command};

use driftnet_lab::race::{Results, Verdict};
use tempfile::TempDir;

const LAB: &str = env!("CARGO_BIN_EXE_driftnet-lab");
const SCENARIO: &str = "limit = '5m'\nwarm_up = '10s'\nsettled_for = '1s'\n\
    [fleet]\npositions = 'pair.csv'\nmodel = '100kB'\n\
    [[event]]\nat = '0s'\ndo = 'publish'\nversion = 2\ndelta = '50kB'\n";

struct Folder(TempDir);

impl Folder {
    fn new() -> Self {
        let folder = TempDir::new().unwrap();
        fs::write(folder.path().join("pair.toml"), SCENARIO).unwrap();
        let positions = "name,x,y,group\nshore,0,0,shore\nnear,0.9,0,sea\nfar,1.8,0,sea\n";
        fs::write(folder.path().join("pair.csv"), positions).unwrap();
        Self(folder)
    }

    fn script(&self, name: &str, body: &str) {
        let path = self.0.path().join(name);
        fs::write(&path, format!("#!/bin/sh\n{body}\n")).unwrap();
        fs::set_permissions(path, fs::Permissions::from_mode(0o755)).unwrap();
    }

    fn command(&self, args: &str, variants: &[&str]) -> Command {
        let mut command = Command::new(LAB);
        command.current_dir(self.0.path()).args(["race", "--jobs", "2"]).args(args.split(' '));
        command.args(variants.iter().flat_map(|variant| ["--variant", variant]));
        command
    }

    fn race(&self, args: &str, variants: &[&str]) -> Results {
        let output = self.command(args, variants).arg("--json").output().unwrap();
        let complaint = String::from_utf8_lossy(&output.stderr);
        let results: Results = serde_json::from_slice(&output.stdout).expect(&complaint);
        assert_eq!(output.status.success(), results.variants.iter().all(|variant| variant.failed == 0));
        results
    }
}

#[test]
fn runs_that_do_not_finish_or_crash_are_shown_and_counted() {
    let folder = Folder::new();
    folder.script("crash", "echo out of memory >&2; exit 9");
    let variants = ["pull transfer.strategy=pull", "short limit=10ms", "crash program=crash"];
    let results = folder.race("--fleets pair.toml", &variants);
    let [pull, short, crash] = &results.runs[..] else { panic!("{results}") };
    assert_eq!(
        [pull.verdict, short.verdict, crash.verdict],
        [Verdict::Met, Verdict::Unfinished, Verdict::Failed]
    );
    assert_eq!(pull.ratio, Some(pull.last_s.unwrap() / pull.yardstick_s.unwrap()));
    assert!(crash.trouble.as_ref().unwrap().contains("out of memory"));
    assert_eq!((results.variants[2].unfinished, results.variants[2].mean_s), (1, Some(300.0)));
    assert!(results.to_string().contains(">300"));
}

#[test]
fn shards_fill_a_cache_from_which_the_whole_race_is_read() {
    let folder = Folder::new();
    folder.script("counted", &format!("echo >>calls; exec '{LAB}' \"$@\""));
    let calls = || fs::read(folder.0.path().join("calls")).unwrap().len();
    let seeds = |more: &str, variant: &str| {
        let results = folder.race(&format!("--fleets pair.toml --seeds 3 {more}"), &[variant]);
        Vec::from_iter(results.runs.iter().map(|run| run.seed))
    };
    assert_eq!(seeds("--shard 1/2", "a program=counted"), [1, 3]);
    assert_eq!(seeds("--shard 2/2", "a program=counted"), [2]);
    assert_eq!((seeds("--for tuning", "renamed program=counted"), calls()), (vec![1, 2, 3], 3));

    // Other seeds, another setting and another program are each another question.
    assert_eq!(seeds("--for report --shard 1/3", "a program=counted"), [1_000_001]);
    seeds("--shard 1/3", "a program=counted transfer.strategy=pull");
    folder.script("counted", &format!("echo >>calls;  exec '{LAB}' \"$@\""));
    seeds("--shard 1/3", "a program=counted");
    assert_eq!(calls(), 6);
}

#[test]
fn every_radio_can_be_raced_and_a_mixture_replays_by_its_name() {
    let folder = Folder::new();
    let radios = "mixed,default,links,interference,physical,sea,swell,rough,wide-sense,slow-radio";
    let runs = folder.race(&format!("--fleets pair.toml --radios {radios}"), &[]).runs;
    assert!(
        runs.iter().all(|run| run.last_s.is_some() && run.yardstick_s.is_some() == (run.radio != "links"))
    );
    let again = folder.race(&format!("--fleets pair.toml --radios {}", runs[0].radio), &[]).runs;
    assert_eq!(again[0].scenario, runs[0].scenario);
}

#[test]
fn other_traffic_is_raced_and_its_worst_run_is_shown() {
    let radios = "default,even-5,even-10,local-10,physical+relayed-10";
    let results = Folder::new().race(&format!("--fleets pair.toml --radios {radios}"), &[]);
    let waits = Vec::from_iter(results.runs.iter().filter_map(|run| Some(run.other_traffic?.delay_s)));
    assert!(waits.len() == 4 && results.runs[0].other_traffic.is_none(), "{results}");
    assert_eq!(results.variants[0].other_traffic.unwrap().delay_s, waits.into_iter().fold(0.0, f64::max));
    assert!(results.to_string().contains("other traffic"));
}

#[test]
fn a_drawn_fleet_is_the_one_that_the_fleet_command_draws() {
    let folder = Folder::new();
    let small = "--set event.0.delta=20kB --set fleet.model=100kB --set warm_up=10s --set settled_for=1s";
    let run = &folder.race(&format!("--fleets crowd:40 --skip 6 {small}"), &[]).runs[0];
    let drawn = Command::new(LAB).args(["fleet", "crowd", "--boats", "40", "--seed", "7"]).output().unwrap();
    assert_eq!(
        fs::read(folder.0.path().join(&run.scenario).with_file_name("fleet.csv")).unwrap(),
        drawn.stdout
    );
    assert_eq!(run.verdict, Verdict::Met);
}

#[test]
fn a_mistake_stops_the_race_before_anything_runs() {
    let folder = Folder::new();
    for (args, variants, complaint) in [
        ("--fleets pair.toml", ["good", "bad transfer.strategy=shout"], "no strategy"),
        ("--fleets pair.toml", ["twin", "twin"], "two variants"),
        ("--fleets pair.toml --skip 1000000", ["a", "b"], "only 1000000 seeds"),
    ] {
        let output = folder.command(args, &variants).output().unwrap();
        let said = String::from_utf8_lossy(&output.stderr);
        assert!(!output.status.success() && said.starts_with("error") && said.contains(complaint), "{said}");
    }
}

#[test]
fn no_run_over_fifteen_minutes_is_called_met() {
    for (time, yardstick, is_default_radio, verdict) in [
        (900.0, Some(600.0), true, Verdict::Met),
        (901.0, Some(600.0), false, Verdict::Missed),
        (901.0, None, false, Verdict::Missed),
        (901.0, Some(790.0), true, Verdict::Missed),
        (912.0, Some(820.0), true, Verdict::Late),
        (947.0, Some(790.0), false, Verdict::Late),
        (1119.0, Some(1000.0), true, Verdict::Late),
        (1121.0, Some(1000.0), true, Verdict::Late),
        (1201.0, Some(1000.0), true, Verdict::Missed),
        (1199.0, Some(1000.0), false, Verdict::Late),
        (1201.0, Some(1000.0), false, Verdict::Missed),
    ] {
        assert_eq!(Verdict::of(time, yardstick, is_default_radio), verdict, "{time} s against {yardstick:?}");
    }
}
