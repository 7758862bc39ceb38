//! The pause of a rollout, through the commands: its confirmation, and an export to a boat that is out of range.

use std::fs;

use rustix::process::Signal;

use crate::harbour::Harbour;

#[test]
fn an_export_carries_a_pause_and_its_end() {
    let mut harbour = Harbour::running(&["auk", "brant"]);
    harbour.stop("brant", Signal::TERM);
    harbour.ok("hold 1h --config auk/driftnet.toml");
    harbour.publish(2);
    harbour.at_shore("rollout 2 --stages 100 --hold-back 0");
    harbour.wait_for("auk", "heard_stage", 2);
    let said = harbour.at_shore("rollout 2 pause");
    assert!(said.contains("may still switch to version 2") && said.contains("brant"), "{said}");
    harbour.wait_until("auk confirms the pause", || {
        harbour.at_shore("status").contains("will not switch to version 2: auk.")
    });

    harbour.at_shore("export paused");
    harbour.at_shore("rollout 2 resume");
    harbour.wait_until("auk hears the resume", || harbour.count("auk", "heard_pause", 2) == 2);
    harbour.at_shore("export resumed --records-only");
    ["shore", "auk"].into_iter().for_each(|station| _ = harbour.stop(station, Signal::TERM));

    harbour.start("brant");
    let is_stopped = || harbour.ok("status --config brant/driftnet.toml").contains("version 2 is paused");
    harbour.ok("import paused --config brant/driftnet.toml");
    harbour.wait_until("brant obeys the pause", is_stopped);
    let pauses = harbour.read("resumed.pauses");
    fs::write(harbour.path("resumed.pauses"), &pauses[..31]).unwrap();
    harbour.refused("import resumed --config brant/driftnet.toml", &["resumed.pauses is damaged"]);
    fs::write(harbour.path("resumed.pauses"), pauses.replace('\n', "\r\n")).unwrap();
    harbour.ok("import resumed --config brant/driftnet.toml");
    harbour.wait_until("brant is free", || !is_stopped());
}
