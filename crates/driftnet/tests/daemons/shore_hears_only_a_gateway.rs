//! A shore with no boat in radio range works through its gateways.

use std::fs;

use rustix::process::Signal;

use crate::{
    harbour::{Harbour, known_bug},
    several_shores_share_one_log::etcd_address,
};

fn shore_and_gateway() -> Harbour {
    let mut harbour = Harbour::new(&["auk"]);
    let (shore, bind, nobody) =
        (harbour.address("shore"), etcd_address(&harbour, 2), etcd_address(&harbour, 3));
    harbour.ok("certify --fleet fleet shore --out shore/identity");
    harbour.ok("certify --fleet fleet auk --out auk/identity");
    harbour.configure("shore", &format!("[backhaul]\nlisten = '{shore}'"));
    harbour.configure_radio(
        "auk",
        &format!(
            "kind = 'links'\nbind = '{bind}'\nneighbours = ['{nobody}']\n[backhaul]\nshores = ['{shore}']"
        ),
    );
    harbour.start("shore");
    harbour.start("auk");
    harbour
}

#[test]
fn a_restored_shore_fetches_a_later_release_from_it() {
    let mut harbour = shore_and_gateway();
    harbour.at_shore("backup copy");
    harbour.release(2);
    harbour.wait_running("auk", 2);
    harbour.stop("shore", Signal::KILL);
    fs::remove_dir_all(harbour.path("shore")).unwrap();
    harbour.ok("restore copy --out shore");
    harbour.start("shore");
    harbour.wait_until("shore has built version 2", || {
        let newest = &harbour.status("shore")["releases"][0];
        newest["version"] == 2 && newest["built"] == true
    });
}

#[test]
fn and_a_whole_model_if_the_deltas_are_gone() {
    let mut harbour = shore_and_gateway();
    // Shore would rather have the model of version 3, and the delta from there. The gateway never builds that one.
    for (station, deltas) in [("shore", 2), ("auk", 1)] {
        harbour.stop(station, Signal::TERM);
        let config = format!("{station}/driftnet.toml");
        let text = format!("disk.deltas = {deltas}\n{}", harbour.read(&config));
        fs::write(harbour.path(&config), text).unwrap();
    }
    harbour.start("shore");
    harbour.at_shore("backup copy");
    (2..=4).for_each(|version| harbour.publish(version));
    harbour.start("auk");
    harbour.wait_until("shore stages version 4", || {
        harbour.run("stage 4 --percent 100 --config shore/driftnet.toml").status.success()
    });
    harbour.wait_running("auk", 4);
    harbour.stop("shore", Signal::KILL);
    fs::remove_dir_all(harbour.path("shore")).unwrap();
    harbour.ok("restore copy --out shore");
    harbour.start("shore");
    harbour.wait_until("shore has built version 4", || {
        let newest = &harbour.status("shore")["releases"][0];
        newest["version"] == 4 && newest["built"] == true
    });
}

/// `rollback` warns unless this count rises within seconds.
#[test]
fn a_gateway_counts_as_having_a_rollback_once_it_has_said_so() {
    let harbour = shore_and_gateway();
    let in_step = |harbour: &Harbour| harbour.status("shore")["neighbours_in_step"] == 1;
    harbour.publish(2);
    harbour.wait_until("the gateway says that it has the release", || in_step(&harbour));
    harbour.signal("auk", Signal::STOP);
    let warnings = harbour.warnings("rollback 2 --config shore/driftnet.toml");
    assert!(warnings.contains("no other station") && !in_step(&harbour), "{warnings}");
    harbour.signal("auk", Signal::CONT);
    let mut versions = 3..;
    harbour.wait_until("a rollback that the gateway takes in time draws no warning", || {
        let version = versions.next().unwrap();
        harbour.publish(version);
        !harbour
            .warnings(&format!("rollback {version} --config shore/driftnet.toml"))
            .contains("no other station")
    });
    harbour.wait_for("auk", "heard_rollback", 2);
}

/// A station's hellos carry the summary that it has saved.
#[test]
fn a_gateway_gets_the_summary_of_the_rollbacks_whether_or_not_it_was_away() {
    let mut harbour = shore_and_gateway();
    let summary =
        |harbour: &Harbour, station: &str| fs::read(harbour.path(station).join("data/summary")).ok();
    for (versions, is_away) in [(2..4, true), (4..5, false)] {
        let before = summary(&harbour, "shore");
        if is_away {
            harbour.stop("auk", Signal::TERM);
        }
        for version in versions {
            harbour.publish(version);
            harbour.at_shore(&format!("rollback {version}"));
        }
        harbour.wait_until("shore has signed a summary", || summary(&harbour, "shore") != before);
        if is_away {
            harbour.start("auk");
        }
        harbour.wait_until("the gateway has it", || summary(&harbour, "auk") == summary(&harbour, "shore"));
    }
}

/// An open bug: journal/bugs/2.140.
#[test]
fn so_does_a_boat_that_only_gets_bundles() {
    known_bug("the bundle had no summary", || {
        let mut harbour = Harbour::new(&["auk"]);
        harbour.start("shore");
        for version in 2..4 {
            harbour.publish(version);
            harbour.at_shore(&format!("rollback {version}"));
        }
        harbour.wait_until("shore has signed a summary", || harbour.path("shore/data/summary").exists());
        harbour.at_shore("export bundle");
        harbour.stop("shore", Signal::TERM);
        harbour.start("auk");
        harbour.ok("import bundle --config auk/driftnet.toml");
        assert!(harbour.path("auk/data/summary").exists(), "the bundle had no summary");
    });
}
