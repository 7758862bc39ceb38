//! Two copies of the fleet's folder each sign an amendment for one place, and a boat takes the one that shore has not.

use rustix::process::Signal;
use serde_json::json;

use crate::harbour::Harbour;

/// `fleet/` has revoked dunlin. Coot was away, and has taken what `old/` signed by these commands. Auk lies between it and
/// shore, which has published version 2.
fn split_by(commands: &[&str]) -> Harbour {
    let mut harbour = Harbour::new(&["auk", "coot", "brant", "dunlin"]);
    harbour.copy("fleet", "old");
    ["shore", "auk"].iter().for_each(|station| harbour.start(station));
    harbour.publish(2);
    harbour.at_shore("export records --records-only");
    harbour.ok("revoke dunlin --fleet fleet");
    harbour.at_shore("import fleet/amendments");
    harbour.wait_until("auk has the revocation", || harbour.status("auk")["amendments"] == 1);
    harbour.stop("auk", Signal::TERM);
    harbour.start("coot");
    commands.iter().for_each(|line| _ = harbour.ok(&format!("{line} --fleet old")));
    harbour.ok("import old/amendments --config coot/driftnet.toml");
    harbour.start("auk");
    harbour
}

fn is_alerted(harbour: &Harbour) -> bool {
    harbour.status("shore")["fleet"]["alerts"].as_array().unwrap().contains(&json!("split"))
}

#[test]
fn shore_alerts_though_it_cannot_hear_the_boat() {
    let harbour = split_by(&["revoke brant"]);
    harbour.wait_until("shore alerts", || is_alerted(&harbour));
    assert!(
        harbour.at_shore("status").contains("ALERT: some boats follow amendments that contradict shore's")
    );
}
