use std::{fs, process::Command};

use rustix::process::Signal;

use crate::harbour::{DRIFTNET, Harbour};

fn wait_said(harbour: &Harbour, text: &str) {
    harbour.wait_until(&format!("shore says {text}"), || harbour.at_shore("status --boats").contains(text));
}

#[test]
fn a_failing_command_is_quoted_and_is_remembered_through_restarts() {
    let mut harbour = Harbour::new(&["auk", "brant"]);
    let script = r#"echo loading; printf 'in %0900d: no "Conv\033[2J" <b>\n\n' 0 >&2; exit 7"#;
    fs::write(harbour.path("auk/check"), script).unwrap();
    harbour.configure("auk", "[detector]\ncheck = ['sh', 'check']");
    harbour.start_all();
    harbour.publish(2);
    harbour.at_shore("stage 2 --percent 50 --pin auk --soak 1h");
    // An error ends with its cause, so the end of a long line is what shore must show.
    let said = r#"`check` of version 2 exited with status 7: "...000"#;
    wait_said(&harbour, said);
    assert!(harbour.at_shore("status").contains(r#"000: no \"Conv?[2J\" <b>""#));
    assert!(harbour.at_shore("status").contains(&format!("auk: {said}")));
    assert!(harbour.at_shore("status --boats").contains(env!("CARGO_PKG_VERSION")));

    for runs in 1..=3 {
        let counted = format!(r#""short_runs":{runs}"#);
        harbour
            .wait_until("the run is counted", || harbour.read("auk/data/diagnosis.json").contains(&counted));
        harbour.stop("auk", Signal::KILL);
        harbour.start("auk");
    }
    wait_said(&harbour, &format!("its daemon has restarted 3 times in a row; {said}"));
}

#[test]
fn health_output_is_read_if_it_is_clear_and_quoted_if_it_is_not() {
    let mut harbour = Harbour::new(&["auk", "brant"]);
    for (boat, printed) in [("auk", "\u{feff}warm\r\n0,93\r\n"), ("brant", "warm\nNaN\n")] {
        fs::write(harbour.path(format!("{boat}/printed")), printed).unwrap();
        harbour.configure(boat, "[detector]\nhealth = 'cat printed'\nhealth_every = '1s'");
    }
    harbour.start_all();
    wait_said(&harbour, "0.930");
    wait_said(&harbour, r#"`health` of version 1 exited with status 0: "no score in \"NaN\"""#);
}

#[test]
fn a_boat_with_no_word_of_a_release_is_not_said_to_hold_it() {
    let mut harbour = Harbour::running(&["auk"]);
    wait_said(&harbour, "100%");
    harbour.stop("auk", Signal::KILL);
    harbour.publish(2);
    harbour.wait_until("its share is blank", || !harbour.at_shore("status --boats").contains("100%"));
}

#[test]
fn a_disk_that_is_full_or_read_only_is_named() {
    let unshare = || {
        let mut command = Command::new("unshare");
        command.args(["--map-root-user", "--mount", "sh", "-ec"]);
        command
    };
    if !unshare().arg("mount -t tmpfs none /tmp").status().is_ok_and(|status| status.success()) {
        return eprintln!("skipped: this system allows no mount namespace");
    }
    let mut harbour = Harbour::new(&["auk", "brant"]);
    let full = "mv data was; mkdir data; mount -t tmpfs -o size=16m none data; cp -a was/. data; \
                cat /dev/zero > data/filler 2> /dev/null || true";
    for (boat, set_up) in [("auk", full), ("brant", "mount --bind data data; mount -o remount,bind,ro data")]
    {
        let mut command = unshare();
        command.arg(format!("{set_up}; exec \"$0\" \"$@\"")).arg(DRIFTNET);
        harbour.start_with(boat, command);
    }
    harbour.start("shore");
    harbour.wait_until("shore names both", || {
        let said = harbour.at_shore("status");
        said.contains("auk: its disk is full") && said.contains("brant: its disk is read-only")
    });
}
