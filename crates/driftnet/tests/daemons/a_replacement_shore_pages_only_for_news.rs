use std::fs;

use rustix::process::Signal;

use crate::{harbour::Harbour, stations_can_be_watched::http};

#[test]
fn and_not_for_a_rollback_from_which_the_fleet_has_moved_on() {
    let mut harbour = Harbour::running(&["auk"]);
    for version in 2..=5 {
        harbour.release(version);
        harbour.wait_running("auk", version);
        if version <= 3 {
            harbour.at_shore(&format!("rollback {version}"));
        }
    }
    harbour.stop("shore", Signal::KILL);
    fs::remove_dir_all(harbour.path("shore")).unwrap();
    harbour.ok("new-shore --fleet fleet --out shore");
    harbour.configure("shore", "[notify]\ncommand = 'echo \"$DRIFTNET_KIND $DRIFTNET_TEXT\" >> woken'");
    harbour.start("shore");
    harbour.wait_until("shore has caught up", || {
        let audit = harbour.status("shore")["fleet"]["audit"].take();
        audit.as_array().unwrap().iter().any(|entry| entry["action"] == "caught_up")
    });
    harbour.wait_until("the metrics have the boat, and no recall", || {
        let metrics = http(&harbour, "shore", "GET /metrics", "", "");
        let runs_5 = |line: &str| line.starts_with("driftnet_fleet_") && line.ends_with("version=\"5\"} 1");
        metrics.lines().any(runs_5) && metrics.contains("\ndriftnet_last_recall_timestamp_seconds 0\n")
    });

    // Notifications go out in order, so one that has not come before this one never will.
    harbour.ok("rollback 4 --key fleet/rollout.key --config auk/driftnet.toml");
    harbour.wait_until("someone is told", || harbour.read("shore/woken").contains("recalled Version 4"));
    let woken = harbour.read("shore/woken");
    assert_eq!(woken.matches("recalled Version").count(), 1, "{woken}");
}
