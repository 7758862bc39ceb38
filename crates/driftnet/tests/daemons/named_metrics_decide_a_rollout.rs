use crate::harbour::Harbour;

const BOATS: [&str; 3] = ["auk", "brant", "cormorant"];

/// Three boats whose `health` prints `usual`, except that on version 3 it prints `on_three`.
fn fleet(usual: &str, on_three: &str) -> Harbour {
    let mut harbour = Harbour::new(&BOATS);
    let health = format!("if [ $DRIFTNET_VERSION = 3 ]; then echo {on_three}; else echo {usual}; fi");
    for boat in BOATS {
        harbour.configure(boat, &format!("[detector]\nhealth = '{health}'\nhealth_every = '1s'"));
    }
    harbour.start_all();
    harbour.wait_until("they report", || !harbour.at_shore("status --boats").contains("not heard"));
    harbour
}

/// Returns the exit code, and the last words.
fn roll_out(harbour: &Harbour, version: u32, options: &str) -> (Option<i32>, String) {
    harbour.publish(version);
    let line = format!("rollout {version} --stages 33,100 {options} --wait --config shore/driftnet.toml");
    let output = harbour.run(&line);
    (output.status.code(), String::from_utf8_lossy(&output.stdout).into_owned())
}

#[test]
fn a_rise_in_latency_recalls_a_release_whose_score_is_as_good_as_ever() {
    let harbour = fleet("score=0.95 latency_ms=40", "score=0.95 latency_ms=90");
    let options = "--soak 10s --metric latency_ms:lower:20 --timeout 2m";
    assert_eq!(roll_out(&harbour, 2, options).0, Some(0));
    assert_eq!(harbour.status("shore")["fleet"]["trial"]["watch"]["drop"], 300, "the score is watched too");
    let (code, said) = roll_out(&harbour, 3, options);
    assert!(code == Some(3) && said.contains("from 40.0 to 90.0 in latency_ms"), "{said}");
    assert_eq!(BOATS.iter().map(|boat| harbour.count(boat, "activated", 3)).sum::<usize>(), 1);
}

#[test]
fn a_fleet_with_no_score_is_judged_by_its_other_metrics_and_a_change_for_the_better_passes() {
    let harbour = fleet("latency_ms=90", "latency_ms=40");
    let (code, said) = roll_out(&harbour, 3, "--soak 5s --metric latency_ms:lower:20 --timeout 2m");
    assert_eq!(code, Some(0), "{said}");
}

#[test]
fn a_metric_that_no_boat_prints_holds_the_rollout_and_status_gives_the_cause() {
    let harbour = fleet("score=0.95 latency=40", "score=0.95 latency=40");
    harbour.publish(2);
    harbour.at_shore("rollout 2 --stages 33,100 --soak 3s --metric latency_ms:lower:20");
    harbour.wait_until("shore says why it waits", || {
        let status = harbour.at_shore("status");
        status.contains("report no latency_ms") && status.contains("no latency_ms in")
    });
    let fleet = &harbour.status("shore")["fleet"];
    assert!(fleet["trial"]["percent"] == 33.0 && fleet["alerts"] == serde_json::json!([]), "{fleet}");
}

#[test]
fn rules_that_make_no_sense_are_refused_before_anything_is_signed() {
    let harbour = fleet("0.95", "0.95");
    harbour.publish(2);
    for (options, hint) in [
        ("--metric a:lower:1,a:lower:2", "twice"),
        ("--metric a:lower:1,b:lower:1,c:lower:1,d:lower:1 --drop 0.1", "four metrics"),
        ("--metric score:lower:0.1", "higher score"),
        ("--drop 3", "0.03"),
        ("--hold-back 50", "at most 20%"),
        ("--hold-back 0.02", "2%"),
        ("--hold-back-for 0s", "from a second"),
    ] {
        harbour.refused(&format!("rollout 2 {options} --config shore/driftnet.toml"), &[hint]);
    }
    assert!(harbour.status("shore")["fleet"]["trial"].is_null());
}
