//! A stage with `--step-back` lets a boat leave a sick model while shore is down.

use std::fs;

use rustix::process::Signal;

use crate::harbour::Harbour;

const BOATS: [&str; 3] = ["auk", "brant", "coot"];
const HEALTH: &str = r#"[detector]
health = "cat \"latency$DRIFTNET_VERSION\""
health_every = "1s"
"#;

#[test]
fn a_boat_whose_latency_rises_steps_back_stays_back_and_tells_shore() {
    let mut harbour = Harbour::new(&BOATS);
    for boat in BOATS {
        harbour.configure(boat, HEALTH);
        fs::write(harbour.path(format!("{boat}/latency1")), "latency_ms=40").unwrap();
        fs::write(harbour.path(format!("{boat}/latency2")), "latency_ms=41").unwrap();
    }
    harbour.start_all();
    harbour.wait_until("they report", || !harbour.at_shore("status --boats").contains("not heard"));
    harbour.publish(2);
    harbour.at_shore("stage 2 --percent 100 --soak 4s --metric latency_ms:lower:20 --step-back");
    BOATS.iter().for_each(|boat| harbour.wait_running(boat, 2));
    harbour.stop("shore", Signal::KILL);

    fs::write(harbour.path("auk/latency2"), "latency_ms=200").unwrap();
    let has_helped =
        |harbour: &Harbour| harbour.events("auk", "stepped_back").iter().any(|it| it["has_helped"] == true);
    // The first load was at the start. Each turn is waited for by itself, since together they take minutes.
    for turn in 1..=6 {
        harbour.wait_until("auk tries the old version", || harbour.count("auk", "activated", 1) > turn);
    }
    harbour.wait_until("stepping back has clearly helped", || has_helped(&harbour));
    assert!(harbour.is_current("auk", 1) && harbour.is_current("brant", 2));
    assert!(harbour.events("brant", "stepped_back").is_empty());

    harbour.stop("auk", Signal::TERM);
    harbour.start("auk");
    harbour.start("shore");
    harbour.wait_until("shore is told", || {
        let report = &harbour.status("shore")["fleet"]["boats"][0]["report"];
        report["state"]["running"] == 1 && report["health"]["stepped_back"]["has_helped"] == true
    });
    assert!(harbour.at_shore("status --boats").contains("stepped back"));
    assert_eq!(harbour.count("auk", "activated", 2), 0, "since its restart");

    fs::write(harbour.path("auk/latency2"), "latency_ms=41").unwrap();
    harbour.wait_until("shore takes orders again", || harbour.status("shore")["fleet"]["recovered"] == true);
    harbour.at_shore("retry 2 auk");
    harbour.wait_running("auk", 2);
}

#[test]
fn but_not_from_a_tracks_first_model() {
    let mut harbour = Harbour::new(&["auk"]);
    harbour.configure("auk", "[tracks.sorter]\nhealth = 'echo >> samples; cat score'\nhealth_every = '1s'");
    fs::write(harbour.path("auk/score"), "0.9").unwrap();
    harbour.start_all();
    harbour.ok("new-track sorter --fleet fleet");
    harbour.at_shore("import fleet/sorter.track");
    let runs = |version| harbour.status("auk")["tracks"]["sorter"]["running"] == version;
    harbour.wait_until("it has no model", || runs(1));
    harbour.write_model(2);
    harbour.at_shore("publish model2 --version 2 --track sorter --key fleet/release.key --yes");
    harbour.at_shore("stage 2 --percent 100 --soak 4s --step-back --track sorter");
    harbour.assert_a_fall_brings_no_step_back(|| fs::write(harbour.path("auk/score"), "0.1").unwrap());
}

impl Harbour {
    /// Auk's `health` must add a line to the file `samples` each time.
    pub fn assert_a_fall_brings_no_step_back(&self, fall: impl FnOnce()) {
        let take_samples = |more| {
            let count = self.read("auk/samples").len() + more;
            self.watch_until("it takes samples", || {
                assert!(!self.read("auk/log").contains("stepped_back"), "it stepped back");
                self.read("auk/samples").len() >= count
            })
        };
        take_samples(35);
        fall();
        take_samples(70);
    }
}
