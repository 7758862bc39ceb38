//! The rig, run as a user runs it, on three boats in a line.

use std::{
    fs,
    path::{Path, PathBuf},
    process::{Child, Command, Stdio},
    thread,
    time::{Duration, Instant},
};

use driftnet_lab::{
    history::{self, Happening},
    hostile::Tactic,
    report::Report,
};
use driftnet_node::Position;
use nix::{
    sys::signal::{Signal, kill},
    unistd::Pid,
};
use procfs::process::{Process, all_processes};
use tempfile::{NamedTempFile, TempDir};

/// Only so that a broken test ends.
const PATIENCE: Duration = Duration::from_secs(600);

/// Opens a list of events, which one of the two endings below closes. Shore can take seconds over its first stage,
/// so the faults do not wait for that.
const FAULTS: &str = r#"
    event = [
        { at = "0s", do = "publish", version = 2, delta = "300kB" },
        { when = { version = 2, boats = "near", hold = 0.3 }, do = "kill", boats = "near" },
        { after = "0s", do = "pause", boats = "far" },
        { after = "500ms", do = "start", boats = "near" },
        { after = "0s", do = "stage", version = 2, percent = 100 },
        { when = { version = 2, boats = "middle", hold = 1.0 }, do = "resume", boats = "far" },
"#;

const ROLLBACK_WHILE_BUILDING: &str = r#"
        { after = "0s", do = "publish", version = 3, delta = "100kB" },
        { after = "0s", do = "stage", version = 3, percent = 100 },
        { when = { version = 3, boats = "far", hold = 1.0 }, do = "rollback", version = 3, via = "far" },
        { after = "0s", do = "publish", version = 4, delta = "50kB" },
        { after = "0s", do = "stage", version = 4, percent = 100 },
    ]
    expect = { running = 4, rolled_back = [3] }
"#;

/// Shore may recall version 3 by itself as soon as it fails to load. So it is staged only once every boat has it
/// and version 4 is built on it, and is rolled back either way.
const ROLLBACK_WITHOUT_SHORE: &str = r#"
        { after = "0s", do = "publish", version = 3, delta = "50kB", starts = false },
        { when = { version = 3, boats = "far", hold = 1.0 }, do = "publish", version = 4, delta = "100kB" },
        { when = { version = 4, boats = "far", hold = 1.0 }, do = "stage", version = 3, percent = 100 },
        { after = "8s", do = "rollback", version = 3 },
        { after = "0s", do = "stage", version = 4, percent = 100 },
        { after = "2s", do = "cut", boats = "shore" },
        { after = "1s", do = "rollback", version = 4, via = "far" },
    ]
    expect = { running = 2, rolled_back = [3, 4], ever_ran_at_most = { version = 3, boats = 0 } }
"#;

/// The real program, except that its boats throw their models away and claim to have the release.
const LIAR: &str = r#"#!/bin/sh
    [ "$1" = boat ] || exec 'DRIFTNET' "$@"
    rm -rf "$(dirname "$3")/data/versions"
    until grep -q heard_release stations/shore/log.jsonl; do sleep 0.1; done
    printf '{"time_us":%s,"event":"%s","version":%s}\n' $(date +%s%6N) activated 1 $(date +%s%6N) delivered 2
"#;

struct Rig {
    folder: TempDir,
    child: Child,
}

impl Rig {
    fn start(kind: &str, model: &str, events: &str) -> Self {
        Self::start_with(kind, model, events, &[])
    }

    fn start_with(kind: &str, model: &str, events: &str, options: &[&str]) -> Self {
        let folder = TempDir::new().unwrap();
        let positions = "name,x,y,group\nshore,0,0,a\nnear,0.8,0,a\nmiddle,1.6,0,a\nfar,2.4,0,a\n";
        let scenario = format!(
            "warm_up = '1s'\nlimit = '8m'\nsettled_for = '1s'\n\
             fleet.positions = 'line.csv'\nfleet.model = '{model}'\n\
             radio = {{ kind = '{kind}' }}\n{events}"
        );
        fs::write(folder.path().join("line.csv"), positions).unwrap();
        fs::write(folder.path().join("line.toml"), scenario).unwrap();
        fs::create_dir(folder.path().join("tmp")).unwrap();
        let child = Command::new(env!("CARGO_BIN_EXE_driftnet-lab"))
            .args(["rig", "line.toml", "--report", "report.json", "--history", "history.jsonl"])
            .args(options)
            .current_dir(&folder)
            .env("TMPDIR", folder.path().join("tmp"))
            .stdout(Stdio::null())
            .stderr(fs::File::create(folder.path().join("stderr")).unwrap())
            .spawn()
            .unwrap();
        Self { folder, child }
    }

    fn read(&self, name: &str) -> String {
        fs::read_to_string(self.folder.path().join(name)).unwrap()
    }

    fn temporary(&self) -> PathBuf {
        self.folder.path().canonicalize().unwrap().join("tmp")
    }

    /// Every process that the rig started, at first or second hand, has inherited its `TMPDIR`.
    fn processes(&self) -> Vec<Process> {
        let temporary = self.folder.path().join("tmp").into_os_string();
        let is_ours = |process: &Process| {
            process.environ().is_ok_and(|environment| environment.values().any(|value| *value == temporary))
        };
        all_processes().unwrap().flatten().filter(is_ours).collect()
    }

    fn daemons(&self) -> Vec<Process> {
        let mut processes = self.processes();
        let is_role = |role: &String| role == "boat" || role == "shore";
        processes.retain(|process| process.cmdline().is_ok_and(|line| line.get(1).is_some_and(is_role)));
        processes
    }

    fn wait_until(&self, what: &str, condition: impl Fn(&Self) -> bool) {
        let start = Instant::now();
        while !condition(self) {
            assert!(start.elapsed() < PATIENCE, "gave up waiting until {what}\n{}", self.read("stderr"));
            thread::sleep(Duration::from_millis(50));
        }
    }

    fn wait_for_daemons(&self) {
        self.wait_until("the daemons run", |rig| {
            assert!(!rig.read("stderr").contains("error:"), "{}", rig.read("stderr"));
            rig.daemons().len() == 4
        });
    }

    fn report(&mut self) -> Report {
        self.child.wait().unwrap();
        serde_json::from_str(&self.read("report.json")).unwrap_or_else(|_| panic!("{}", self.read("stderr")))
    }
}

impl Drop for Rig {
    fn drop(&mut self) {
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}

fn signal(pid: i32, signal: Signal) {
    kill(Pid::from_raw(pid), signal).unwrap();
}

/// A busy machine may make the radio late, and that is all that it may do.
fn only_lag(report: &Report) -> bool {
    report.unmet == Vec::from_iter(report.rig.as_ref().unwrap().lag.complaint())
}

/// Returns where in the history shore and each boat, going outwards, heard the rollback.
fn ride_out_faults(kind: &str, ending: &str, kept: u32, rolled_back: u32) -> [Option<usize>; 4] {
    let mut rig = Rig::start(kind, "2MB", &[FAULTS, ending].concat());
    let report = rig.report();
    let figures = report.rig.as_ref().unwrap();
    assert!(only_lag(&report), "{report:#?}");
    assert!(report.violations.is_empty() && report.settled_s.is_some(), "{report:#?}");
    assert_eq!(rig.child.wait().unwrap().success(), report.passed());
    assert_eq!(report.release(kept).unwrap().delivered, 3);
    assert!(figures.daemons.values().all(|daemon| daemon.peak_rss_bytes > 0));
    assert_eq!(fs::read_dir(rig.temporary()).unwrap().count(), 0);

    let history = history::read(&rig.read("history.jsonl")).unwrap();
    let when = |boat: &str, event: Happening| {
        history.iter().position(|line| line.boat == boat && line.event == event)
    };
    assert!(
        when("far", Happening::Resume).unwrap() < when("far", Happening::Delivered { version: 2 }).unwrap()
    );
    ["shore", "near", "middle", "far"]
        .map(|boat| when(boat, Happening::HeardRollback { version: rolled_back }))
}

#[test]
fn a_fleet_rides_out_faults_and_a_rollback_that_travels_in_to_shore() {
    for kind in ["links", "channel"] {
        let [shore, _, middle, far] =
            ride_out_faults(kind, ROLLBACK_WHILE_BUILDING, 4, 3).map(Option::unwrap);
        assert!(far < middle && middle < shore, "{kind}");
    }
}

#[test]
fn a_fleet_rides_out_faults_and_a_rollback_with_shore_cut_off() {
    for kind in ["links", "channel"] {
        let heard = ride_out_faults(kind, ROLLBACK_WITHOUT_SHORE, 3, 4).map(|place| place.is_some());
        assert_eq!(heard, [false, true, true, true], "{kind}");
    }
}

/// The first radio dies everywhere in mid-delivery, and the farthest boat's rollback must still reach shore.
#[test]
fn a_second_radio_has_its_own_air_and_outlives_the_first() {
    let events = r#"
        radios.2 = { kind = "channel" }
        event = [
            { at = "0s", do = "publish", version = 2, delta = "900kB" },
            { when = { version = 2, boats = "near", hold = 0.3 }, do = "radio-off", boats = "all", radio = 1 },
            { when = { version = 2, boats = "far", hold = 1.0 }, do = "rollback", version = 2, via = "far" },
        ]
        expect = { running = 1, rolled_back = [2] }
    "#;
    let report = Rig::start("channel", "2MB", events).report();
    assert!(only_lag(&report) && report.violations.is_empty(), "{report:#?}");
    assert_eq!(report.release(2).unwrap().delivered, 3);
    let [first, second] = [0, 1].map(|place| report.radios[place].air.copies_sent_per_boat);
    assert!(0.0 < first && first < second, "{report:#?}");
}

#[test]
fn other_traffic_shares_the_daemons_radio() {
    let events = "event = [{ at = '0s', do = 'publish', version = 2, delta = '300kB' }]";
    let traffic = "radio={ kind = 'channel', other_traffic = { share = 0.05, pattern = 'relayed' } }";
    let report = Rig::start_with("channel", "1MB", events, &["--set", traffic]).report();
    assert!(only_lag(&report) && report.release(2).unwrap().delivered == 3, "{report:#?}");
    // Alone, hardly a hop waits as long as two of the daemons' frames take.
    let figures = report.other_traffic.unwrap();
    assert!(figures.messages > 0 && figures.delay_s > 0.012, "{figures:#?}");
}

/// A gate holds nothing unless its daemon has read the counters, yielded, and published its rests.
#[test]
fn daemons_find_other_traffic_in_their_counters_and_their_gates_hold_it() {
    let events = "event = [{ at = '0s', do = 'publish', version = 2, delta = '500kB' }]";
    let traffic =
        "radio={ kind = 'channel', other_traffic = { share = 0.03, pattern = 'even', gate = 'every-hop' } }";
    let report =
        Rig::start_with("channel", "1MB", events, &["--set", traffic, "--set", "warm_up='40s'"]).report();
    assert!(only_lag(&report) && report.release(2).unwrap().delivered == 3, "{report:#?}");
    let figures = report.other_traffic.unwrap();
    assert!(figures.delay_s > 0.15, "{figures:#?}");
}

#[test]
fn nothing_is_left_running_however_the_rig_is_ended() {
    let events = "event = [{ at = '0s', do = 'pause', boats = 'far' }, { at = '7m', do = 'heal' }]";
    for ending in [Signal::SIGINT, Signal::SIGTERM, Signal::SIGKILL] {
        let mut rig = Rig::start("links", "1MB", events);
        rig.wait_for_daemons();
        let is_paused = |daemon: &Process| daemon.stat().is_ok_and(|stat| stat.state == 'T');
        rig.wait_until("a boat is paused", |rig| rig.daemons().iter().any(is_paused));
        signal(rig.child.id() as i32, ending);
        assert!(!rig.child.wait().unwrap().success());
        rig.wait_until("nothing is left", |rig| rig.processes().is_empty());
        assert!(ending == Signal::SIGKILL || fs::read_dir(rig.temporary()).unwrap().count() == 0);
    }
}

#[test]
fn a_daemon_that_exits_unasked_is_a_violation() {
    // The run cannot end until `far` holds the delta, so it cannot end before the test has acted.
    let events = "event = [{ at = '0s', do = 'publish', version = 2, delta = '30MB' }]";
    let mut rig = Rig::start("links", "30MB", events);
    rig.wait_for_daemons();
    let is_boat = |daemon: &Process| daemon.cmdline().unwrap()[1] == "boat";
    rig.daemons().into_iter().filter(is_boat).for_each(|boat| signal(boat.pid, Signal::SIGKILL));
    let violations = rig.report().violations;
    assert!(violations.len() == 3 && violations.iter().all(|fault| fault.what.contains("exited unasked")));
}

#[test]
fn a_daemon_is_not_taken_at_its_word() {
    // This also has the real binary built.
    assert!(Rig::start("links", "1MB", "").report().violations.is_empty());
    let lab = Path::new(env!("CARGO_BIN_EXE_driftnet-lab"));
    let liar = NamedTempFile::new_in(env!("CARGO_TARGET_TMPDIR")).unwrap().into_temp_path();
    // Written by another process: a file that one of this one's threads has open for writing cannot be run.
    let script = LIAR.replace("DRIFTNET", lab.with_file_name("driftnet").to_str().unwrap());
    let mut write = Command::new("sh");
    write.args(["-c", r#"printf %s "$1" > "$0" && chmod +x "$0""#]).arg(&liar).arg(script);
    assert!(write.status().unwrap().success());

    let events = "event = [{ at = '0s', do = 'publish', version = 2, delta = '100kB' }]";
    let mut rig = Rig::start_with("links", "1MB", events, &["--driftnet", liar.to_str().unwrap()]);
    assert!(!rig.report().passed());
    let history = history::read(&rig.read("history.jsonl")).unwrap();
    for fault in [Happening::FalseDelivery { version: 2 }, Happening::NoFallback { lacks: vec![1] }] {
        assert_eq!(history.iter().filter(|line| line.event == fault).count(), 3, "{history:#?}");
    }
}

#[test]
fn a_scenario_that_the_disk_cannot_hold_is_refused_before_anything_starts() {
    let mut rig = Rig::start("links", "900000000GB", "");
    assert_eq!(rig.child.wait().unwrap().code(), Some(1));
    assert!(rig.read("stderr").contains("not enough space"), "{}", rig.read("stderr"));
}

#[test]
fn disks_are_corrupted_restored_and_wiped() {
    let events = r#"
        event = [
            { at = "0s", do = "publish", version = 2, delta = "100kB" },
            { after = "0s", do = "stage", version = 2, percent = 100 },
            { when = { version = 2, boats = "far", hold = 1.0 }, do = "snapshot", boats = "middle" },
            { after = "3s", do = "kill", boats = "near" },
            { after = "0s", do = "rot", boats = "near", what = "running" },
            { after = "0s", do = "rot", boats = "near", what = "chunks" },
            { after = "0s", do = "rot", boats = "all", what = "records" },
            { after = "0s", do = "skew", boats = "all", by = "-3h" },
            { after = "0s", do = "start", boats = "near" },
            { after = "0s", do = "restore", boats = "middle" },
            { after = "0s", do = "wipe", boats = "far" },
        ]
        expect = { running = 2 }
    "#;
    let report = Rig::start("links", "1MB", events).report();
    assert!(report.violations.is_empty() && only_lag(&report), "{report:#?}");
}

#[test]
fn a_rollback_outlasts_a_power_cut_on_a_full_disk() {
    let events = r#"
        event = [
            { at = "0s", do = "publish", version = 2, delta = "100kB" },
            { after = "0s", do = "stage", version = 2, percent = 100 },
            { when = { version = 2, boats = "far", hold = 1.0 }, do = "power-cut", boats = "far" },
            { after = "0s", do = "start", boats = "far" },
            { after = "6s", do = "fill-disk", boats = "all" },
            { after = "0s", do = "rollback", version = 2 },
            { after = "2s", do = "power-cut", boats = "all" },
            { after = "0s", do = "start", boats = "all" },
            { after = "0s", do = "publish", version = 3, delta = "50kB" },
            { after = "0s", do = "stage", version = 3, percent = 100 },
            { after = "5s", do = "free-disk", boats = "all" },
        ]
        expect = { running = 3 }
    "#;
    let report = Rig::start("channel", "1MB", events).report();
    assert!(report.violations.is_empty(), "{report:#?}");
    if report.unmet.iter().any(|unmet| unmet.contains("need root")) {
        return eprintln!("skipped: {}", report.unmet[0]);
    }
    assert!(only_lag(&report), "{report:#?}");
}

/// The attacker is the simulator's. A ban shows that here too it hears, is heard, and has the boat's own keys.
/// Beside an honest provider it may never get to sign for a wrong symbol, so that one is held up until it has.
#[test]
fn a_polluter_that_is_the_only_provider_is_banned() {
    let events = "event = [
        { at = '0s', do = 'hostile', boats = 'far', tactic = 'pollute' },
        { at = '0s', do = 'publish', version = 2, delta = '2MB' },
    ]";
    let play = |kind| {
        let mut rig = Rig::start_with(kind, "2MB", events, &["--data", "data"]);
        let log = rig.folder.path().join("data/stations/middle/log.jsonl");
        let log = log.as_path();
        let logs = |event| move |_: &Rig| fs::read_to_string(log).is_ok_and(|log| log.contains(event));
        // Far's daemon ends when it is captured, so all four run for too short a time to wait for that.
        let is_near = |daemon: &Process| daemon.cmdline().is_ok_and(|it| it.concat().contains("/near/"));
        rig.wait_until("near runs", |rig| rig.daemons().iter().any(is_near));
        let near = rig.daemons().into_iter().find(is_near).unwrap().pid;
        rig.wait_until("middle hears of the release", logs("heard_release"));
        signal(near, Signal::SIGSTOP);
        rig.wait_until("middle bans a boat", logs("banned"));
        signal(near, Signal::SIGCONT);

        let report = rig.report();
        assert!(report.violations.is_empty() && only_lag(&report), "{report:#?}");
        let history = history::read(&rig.read("history.jsonl")).unwrap();
        assert!(
            history.iter().any(|line| matches!(&line.event, Happening::Banned { whom, .. } if whom == "far"))
        );
    };
    thread::scope(|scope| _ = ["links", "channel"].map(|kind| scope.spawn(move || play(kind))));
}

#[test]
fn a_captured_boat_plays_every_tactic() {
    let turns = Tactic::ALL.map(|tactic| {
        format!("{{ after = '2s', do = 'hostile', boats = 'far', tactic = {} }},", serde_json::json!(tactic))
    });
    let events = format!(
        "event = [
            {{ at = '0s', do = 'hostile', boats = 'far', tactic = 'pollute' }},
            {{ at = '0s', do = 'publish', version = 2, delta = '2MB' }},
            {{ when = {{ version = 2, boats = 'middle', hold = 1.0 }}, do = 'publish', version = 3, delta = '2MB' }},
            {{ after = '0s', do = 'stage', version = 3, percent = 100 }},
            {}
        ]
        expect = {{ running = 3, rolled_back = [] }}",
        turns.concat()
    );
    for mut rig in ["links", "channel"].map(|kind| Rig::start(kind, "2MB", &events)) {
        let report = rig.report();
        assert!(report.violations.is_empty() && only_lag(&report), "{report:#?}");
        assert!(!rig.read("stderr").contains("panicked"), "{}", rig.read("stderr"));
    }
}

#[test]
fn a_boat_that_sails_off_goes_deaf_or_is_cut_off_hears_nothing_until_that_ends() {
    let spells = [
        ["do = 'move', by = [0, 5], over = '0s'", "do = 'move', by = [0, -5], over = '1s'"],
        ["do = 'radio', loss = 1.0", "do = 'radio', loss = 0.2"],
        ["do = 'cut'", "do = 'heal'"],
    ];
    let start = |[begin, end]: [&str; 2]| {
        let events = format!(
            "event = [
                {{ at = '0s', {begin}, boats = 'far' }},
                {{ at = '0s', do = 'publish', version = 2, delta = '50kB' }},
                {{ when = {{ version = 2, boats = 'middle', hold = 1.0 }}, do = 'stage', version = 2, percent = 100 }},
                {{ after = '8s', {end}, boats = 'far' }},
            ]
            expect.running = 2"
        );
        Rig::start("links", "1MB", &events)
    };
    for mut rig in spells.map(start) {
        let report = rig.report();
        assert!(report.violations.is_empty() && only_lag(&report), "{report:#?}");
        let history = history::read(&rig.read("history.jsonl")).unwrap();
        let last = |is: fn(&Happening) -> bool| {
            history.iter().rposition(|line| line.boat == "far" && is(&line.event)).unwrap()
        };
        let ended =
            last(|event| matches!(event, Happening::Move { .. } | Happening::Radio { .. } | Happening::Heal));
        assert!(ended < last(|event| matches!(event, Happening::Delivered { .. })));
    }
}

#[test]
fn a_detector_that_escapes_its_command_loads_nothing_after_the_rollback() {
    let events = "event = [
        { at = '0s', do = 'publish', version = 2, delta = '50kB' },
        { when = { version = 2, boats = 'far', hold = 1.0 }, do = 'detector', boats = 'far', misbehaviour = 'escapes' },
        { after = '0s', do = 'stage', version = 2, percent = 100 },
        { after = '6s', do = 'detector', boats = 'far', misbehaviour = 'none' },
        { after = '0s', do = 'rollback', version = 2 },
        { after = '15s', do = 'heal' },
    ]
    expect.running = 1";
    let report = Rig::start("links", "1MB", events).report();
    assert!(report.violations.is_empty() && only_lag(&report), "{report:#?}");
}

#[test]
fn daemons_are_told_where_they_are_as_they_sail() {
    let events = "event = [{ at = '2s', do = 'move', boats = 'far', by = [-0.8, 0], over = '1s' }, { at = '8m', do = 'heal' }]";
    let rig = Rig::start("channel", "1MB", events);
    rig.wait_for_daemons();
    let daemon = &rig.daemons()[0];
    let position = |station: &str| {
        let mut status = Command::new(daemon.exe().unwrap());
        status.args(["status", "--json"]).current_dir(daemon.cwd().unwrap().join("stations").join(station));
        let status: serde_json::Value = serde_json::from_slice(&status.output().unwrap().stdout).ok()?;
        Position::new(serde_json::from_value(status["position"].clone()).ok()?)
    };
    rig.wait_until("the far boat is only twice as far out as the near one", |_| {
        let [Some(shore), Some(near), Some(far)] = ["shore", "near", "far"].map(position) else {
            return false;
        };
        (shore.distance_to(&far) / shore.distance_to(&near) - 2.0).abs() < 0.05
    });
}

/// No shore can tell such weather from a sick release, so the recall shows that the daemons' scores really fell.
#[test]
fn weather_on_the_only_staged_boat_gets_a_good_release_recalled() {
    let events = r#"
        event = [
            { at = "0s", do = "publish", version = 2, delta = "50kB" },
            { at = "30s", do = "stage", version = 2, percent = 30 },
            { after = "5s", do = "weather", boats = "canaries", by = -0.5, over = "5s" },
        ]
        expect = { rolled_back = [2], sick_for_at_most = "0s" }
    "#;
    let options = ["--set=fleet.sample_every=1s", "--set=fleet.score_spread=0.01", "--set=settled_for=3m"];
    let report = Rig::start_with("links", "1MB", events, &options).report();
    assert!(only_lag(&report) && report.violations.is_empty(), "{report:#?}");
}

#[test]
fn two_tracks_revert_at_once_beyond_a_boat_that_only_relays_one() {
    let events = "event = [
        { at = '0s', do = 'publish', version = 2, delta = '50kB', track = 'sorter' },
        { after = '0s', do = 'publish', version = 3, delta = '50kB' },
        { after = '0s', do = 'publish', version = 4, delta = '50kB', track = 'sorter' },
        { after = '0s', do = 'stage', version = 3, percent = 100 },
        { after = '0s', do = 'rollout', version = 2, stages = [100], soak = '5s' },
        { at = '40s', do = 'stage', version = 4, percent = 100 },
        { after = '10s', do = 'rollback', version = 3 },
        { after = '0s', do = 'rollback', version = 4, via = 'near' },
    ]
    fleet.tracks.sorter = { model = '500kB', boats = ['middle', 'far'] }
    expect.running = [1, 2]";
    let report = Rig::start("links", "1MB", events).report();
    assert!(report.violations.is_empty() && only_lag(&report), "{report:#?}");
    assert_eq!(report.running, [(1, 3), (2, 2)].into());
}
