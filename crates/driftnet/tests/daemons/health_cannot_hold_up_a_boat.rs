use std::{
    fs,
    time::{Duration, Instant},
};

use crate::harbour::Harbour;

/// Ten times what the supervisor keeps. The part that it keeps has one long heading, and thousands of scores under it.
#[test]
fn a_long_report_from_health_holds_up_no_rollback() {
    let mut harbour = Harbour::new(&["auk"]);
    let scores = String::from_iter((0..9000).map(|at| format!("  score=0.{at}\n")));
    let report = "column ".repeat(18_000) + "\n" + &scores + "  score=0.9\n";
    fs::write(harbour.path("auk/report2"), report.repeat(11)).unwrap();
    fs::write(harbour.path("auk/report1"), "0.9").unwrap();
    let health = "cat report$DRIFTNET_VERSION; touch printed$DRIFTNET_VERSION";
    harbour.configure("auk", &format!("[detector]\nhealth = '{health}'\nhealth_every = '1s'"));
    harbour.start_all();
    harbour.publish(2);
    harbour.at_shore("stage 2 --percent 100");
    harbour.wait_until("the report is printed", || harbour.path("auk/printed2").exists());

    let began = Instant::now();
    harbour.at_shore("rollback 2");
    harbour.wait_running("auk", 1);
    assert!(began.elapsed() < Duration::from_secs(30), "the revert took {:?}", began.elapsed());
}
