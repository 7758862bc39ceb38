use std::fs;

use crate::harbour::Harbour;

#[test]
fn by_itself_once_its_detector_is_back() {
    let mut harbour = Harbour::new(&["auk", "brant"]);
    // One shows that it is down by failing to go back, and the other by giving no score.
    harbour.configure("auk", "[detector]\nactivate = 'test ! -e ../down'\nstop = 'true'");
    let health = "health = 'test ! -e ../down && echo 0.9'\nhealth_every = '1s'";
    harbour.configure("brant", &format!("[detector]\ncheck = 'test ! -e ../down'\n{health}"));
    harbour.start_all();
    harbour.publish(2);
    ["auk", "brant"].iter().for_each(|boat| harbour.wait_for(boat, "delivered", 2));
    harbour.wait_running("auk", 1);
    fs::write(harbour.path("down"), "").unwrap();
    harbour.at_shore("stage 2 --percent 100");
    // With no shore, nothing recalls a release that every boat has refused.
    harbour.wait_for("auk", "heard_stage", 2);
    harbour.stop("shore", rustix::process::Signal::TERM);
    harbour.wait_for("auk", "load_failed", 1);
    harbour.wait_for("brant", "load_failed", 2);
    harbour.wait_until("health has failed", || harbour.read("brant/log").contains(r#""hook":"Health""#));
    fs::remove_file(harbour.path("down")).unwrap();
    harbour.wait_running("auk", 2);
    harbour.wait_running("brant", 2);
}

#[test]
fn when_the_operator_orders_it() {
    let mut harbour = Harbour::new(&["auk", "brant", "coot"]);
    harbour.configure("brant", "[detector]\ncheck = 'test -e fixed'");
    harbour.start_all();
    harbour.publish(2);
    harbour.at_shore("stage 2 --percent 66 --exclude coot --soak 1h");
    harbour.wait_for("brant", "load_failed", 2);
    harbour.refused("retry 2 coot --config shore/driftnet.toml", &["no stage", "coot"]);
    harbour.refused("retry 2 dodo --config shore/driftnet.toml", &["no boat is named"]);
    fs::write(harbour.path("brant/fixed"), "").unwrap();
    harbour.at_shore("retry 2 brant");
    harbour.wait_running("brant", 2);
    let audit = harbour.at_shore("status --audit");
    assert!(audit.contains("1 of the boats told to try again by the operator (tester)"), "{audit}");
    harbour.at_shore("rollback 2");
    harbour.refused("retry 2 brant --config shore/driftnet.toml", &["rolled back"]);
}
