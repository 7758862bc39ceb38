//! Three real shores, each with a real etcd member, are struck in turn while they take orders.
//!
//! The rig checks each shore's log against the commands' exit codes.

use std::{fs, process::Command};

use driftnet_lab::{
    history::{self, Answer, Happening},
    report::Report,
};
use tempfile::TempDir;

const POSITIONS: &str = "name,x,y,group\nshore,0,0,shore\nshore-middle,1.2,0.8,shore\nshore-east,2.4,0,shore\n\
    auk,0.8,0.2,a\nbrant,0.8,-0.2,a\ncormorant,1.6,0.2,a\ndiver,1.6,-0.2,a\n";
const SHORES: [&str; 3] = ["shore", "shore-middle", "shore-east"];
/// With 50 ms of latency, these fall before an order's read, in its write, before its answer, and in a release's copying.
const DELAYS_MS: [u32; 4] = [40, 200, 350, 700];

/// Each round gives one shore a stage and a release at once, and strikes it. The next shore must then take an order.
fn strike(fault: &str, cure: Option<&str>, delays_ms: &[u32]) {
    let mut events = vec![
        "at = '0s', do = 'snapshot', boats = 'shores'".to_owned(),
        "after = '0s', do = 'publish', version = 2, delta = '200kB'".to_owned(),
    ];
    let (mut probes, last) = (Vec::new(), delays_ms.len() + 3);
    for (round, delay) in delays_ms.iter().enumerate() {
        let (victim, next, version) = (SHORES[round % 3], SHORES[(round + 1) % 3], round + 3);
        let doomed = format!("via = '{victim}', may_be_refused = true");
        let at_ms = 10_000 + 25_000 * round as u32;
        events.extend([
            format!(
                "at = '{at_ms}ms', do = 'publish', version = {version}, base = 1, delta = '200kB', {doomed}"
            ),
            format!("at = '{at_ms}ms', do = 'stage', version = 2, percent = 50, {doomed}"),
            // Packing the release takes real time, so the delay is counted from this event, which does nothing.
            format!("at = '{at_ms}ms', do = 'skew', boats = 'auk', by = '1s'"),
            format!("after = '{delay}ms', do = '{fault}', boats = '{victim}'"),
            format!("after = '0s', do = 'stage', version = 2, percent = 50, via = '{next}'"),
        ]);
        probes.push(events.len());
        events.extend(cure.map(|cure| format!("after = '2s', do = '{cure}', boats = '{victim}'")));
    }
    events.push(format!(
        "after = '15s', do = 'publish', version = {last}, base = 2, delta = '100kB', via = 'shore-east'"
    ));
    events.push(format!(
        "after = '0s', do = 'rollout', version = {last}, stages = [100], soak = '5s', via = 'shore-east'"
    ));
    let scenario = format!(
        "warm_up = '15s'\nlimit = '8m'\nsettled_for = '12s'\nevent = [{{ {} }}]\nradio.kind = 'links'\n\
         fleet = {{ positions = 'coast.csv', model = '2MB', sample_every = '1s' }}\n\
         expect = {{ running = {last}, ever_ran_at_most = {{ version = 2, boats = 2 }} }}",
        events.join(" },\n{ ")
    );
    let history = play(&scenario, &[]);
    for order in probes {
        assert!(history.contains(&Happening::Answered { order, answer: Answer::Confirmed }), "event {order}");
    }
}

/// A radio that lags on a busy machine is no fault of the shores', so that complaint is passed over.
fn play(scenario: &str, options: &[&str]) -> Vec<Happening> {
    let folder = TempDir::new().unwrap();
    fs::write(folder.path().join("coast.csv"), POSITIONS).unwrap();
    fs::write(folder.path().join("coast.toml"), scenario).unwrap();
    let mut rig = Command::new(env!("CARGO_BIN_EXE_driftnet-lab"));
    rig.args(["rig", "coast.toml", "--report", "report.json", "--history", "history.jsonl"]);
    let output = rig.args(options).current_dir(&folder).output().unwrap();
    let read = |name| fs::read_to_string(folder.path().join(name)).unwrap_or_default();
    let report: Report = serde_json::from_str(&read("report.json")).unwrap_or_else(|_| panic!("{output:?}"));
    let lag = Vec::from_iter(report.rig.as_ref().unwrap().complaints(false));
    assert!(report.violations.is_empty() && report.unmet == lag, "{report:#?}\n{}", read("history.jsonl"));
    history::read(&read("history.jsonl")).unwrap().into_iter().map(|line| line.event).collect()
}

#[test]
fn shores_are_killed() {
    strike("kill", Some("start"), &DELAYS_MS);
}

#[test]
fn shores_are_paused() {
    strike("pause", Some("resume"), &DELAYS_MS);
}

#[test]
fn shores_are_cut_off() {
    strike("cut-backhaul", Some("heal-backhaul"), &DELAYS_MS);
}

#[test]
fn shores_come_back_with_old_disks() {
    strike("restore", None, &DELAYS_MS);
}

#[test]
fn a_shore_is_destroyed() {
    std::thread::scope(|scope| {
        DELAYS_MS.into_iter().for_each(|delay| _ = scope.spawn(move || strike("destroy", None, &[delay])))
    });
}

#[test]
fn a_rollout_outlives_the_disks_of_two_shores() {
    lose_the_disks_of_two_shores(&[]);
}

#[test]
fn even_if_etcds_last_member_is_killed_before_it_is_forced() {
    lose_the_disks_of_two_shores(&["--force-a-killed-etcd"]);
}

/// The loss pauses the rollout. It must end once it is resumed, or the last event, which does nothing, never fires.
/// On a busy machine it may have ended before the loss, and there is then nothing to resume.
fn lose_the_disks_of_two_shores(options: &[&str]) {
    play(
        "warm_up = '15s'\nlimit = '8m'\nsettled_for = '12s'\nradio.kind = 'links'\nexpect.running = 2
         fleet = { positions = 'coast.csv', model = '2MB', sample_every = '1s' }
         event = [
             { at = '0s', do = 'publish', version = 2, delta = '200kB' },
             { after = '0s', do = 'rollout', version = 2, stages = [50, 100], soak = '10s', via = 'shore-east' },
             { after = '1s', do = 'wipe', boats = ['shore', 'shore-middle'] },
             { after = '60s', do = 'destroy', boats = 'shore-east' },
             { after = '0s', do = 'stage', version = 2, percent = 100, via = 'shore-middle' },
             { after = '0s', do = 'resume-rollout', version = 2, via = 'shore-middle', may_be_refused = true },
             { ended = 2, do = 'skew', boats = 'auk', by = '1s' },
         ]",
        options,
    );
}
