use std::fs;

use rustix::process::Signal;

use crate::{
    harbour::Harbour,
    several_shores_share_one_log::{Coast, SHORES},
    signers::PIN,
};

const SHORE: &str = "--config shore/driftnet.toml";

/// Version 3 is sick. Shore's notifications go to the file `shore/woken`.
fn launch(harbour: &mut Harbour, keys: &str) {
    harbour.write_model(1);
    harbour.ok(&format!("new-fleet fleet --model model1 {keys}"));
    harbour.ok("enrol --fleet fleet --out . auk brant");
    harbour.ok("new-shore --fleet fleet --out shore");
    harbour.configure("shore", "[notify]\ncommand = 'echo \"$DRIFTNET_KIND: $DRIFTNET_TEXT\" >>woken'");
    let health = "health = '[ $DRIFTNET_VERSION = 3 ] && echo 0.4 || echo 0.95'\nhealth_every = '1s'";
    ["auk", "brant"].iter().for_each(|boat| harbour.configure(boat, &format!("[detector]\n{health}")));
    harbour.start_all();
}

fn with_a_signing_command() -> Harbour {
    let mut harbour = Harbour::empty(&["auk", "brant"]);
    let signer = harbour.make_signing_command("kms");
    launch(&mut harbour, &format!("--rollout-public kms.pub --rollout-signer {signer}"));
    harbour
}

fn restart_shore(harbour: &mut Harbour) {
    harbour.stop("shore", Signal::KILL);
    harbour.start("shore");
}

#[test]
fn a_fleet_with_every_key_on_a_token_releases_recalls_and_is_restored() {
    let mut harbour = Harbour::empty(&["auk", "brant"]);
    harbour.make_token(&["root", "release", "rollout", "sorter"]);
    let keys = ["root", "release", "rollout"].map(|role| format!("--{role}-signer {}", harbour.uri(role)));
    launch(&mut harbour, &keys.join(" "));
    harbour.publish(2);
    harbour.at_shore("rollout 2 --stages 50,100 --soak 2s --wait --timeout 2m");
    harbour.publish(3);
    let recalled = harbour.run(&format!("rollout 3 --stages 50,100 --soak 6s --wait --timeout 2m {SHORE}"));
    assert_eq!(recalled.status.code(), Some(3));

    harbour.ok("new-track sorter --fleet fleet --model model1 --release-public sorter.pub");
    harbour.at_shore("import fleet/sorter.track");
    let publish =
        |key| format!("publish model2 --version 2 --track sorter --key {} {SHORE}", harbour.uri(key));
    harbour.refused(&publish("release"), &["nothing was published", "no signature by release key"]);
    harbour.ok(&publish("sorter"));

    assert!(harbour.at_shore("backup saved").contains("not the rollout key"));
    for file in ["fleet/root.key", "fleet/release.key", "saved/identity/rollout.key", "shore/log"] {
        let text = harbour.read(file);
        assert!(!text.is_empty() && !text.contains(PIN) && !text.contains("-key "), "{file}: {text}");
    }
    harbour.stop("shore", Signal::KILL);
    fs::remove_dir_all(harbour.path("shore")).unwrap();
    harbour.ok("restore saved --out shore");
    harbour.start("shore");
    harbour.at_shore("rollback 2");
    ["auk", "brant"].iter().for_each(|boat| harbour.wait_running(boat, 1));
}

#[test]
fn a_key_that_wants_its_pin_for_each_signature_signs() {
    let mut harbour = Harbour::empty(&["auk"]);
    harbour.make_token(&[]);
    harbour.make_guarded_key("root");
    harbour.write_model(1);
    harbour.ok(&format!("new-fleet fleet --model model1 --root-signer {}", harbour.uri("root")));
    harbour.ok("enrol --fleet fleet --out . auk");
}

#[test]
fn keys_in_files_are_rotated_to_outside_ones() {
    let mut harbour = Harbour::running(&["auk"]);
    harbour.make_token(&["release", "rollout"]);
    harbour.environment.insert("DRIFTNET_PIN", PIN.into());
    let (root, rollout) = (harbour.make_signing_command("root"), harbour.bare_uri("rollout"));
    harbour.at_shore("export records --records-only");
    let rotate = "rotate --fleet fleet --records records";
    harbour.refused(&format!("{rotate} rollout --release-public release.pub"), &["name `release`"]);
    harbour.refused(
        &format!("{rotate} root --root-public release.pub --root-signer {root}"),
        &["no signature by root"],
    );
    let one_for_both = "release rollout --release-public release.pub --rollout-public release.pub";
    harbour.refused(&format!("{rotate} {one_for_both}"), &["used that key already"]);
    assert!(!harbour.path("fleet/amendments").exists());

    let made = harbour.ok(&format!(
        "{rotate} root release rollout --root-public root.pub --root-signer {root} --release-public release.pub \
         --rollout-signer {rollout} --json"
    ));
    let made: serde_json::Value = serde_json::from_str(&made).unwrap();
    harbour.refused(&format!("{rotate} rollout --rollout-public release.pub"), &["used that key already"]);
    harbour.ok("enrol --fleet fleet --out . coot");
    harbour.copy(made["keys"]["rollout"].as_str().unwrap(), "shore/identity");
    restart_shore(&mut harbour);
    harbour.at_shore("import fleet/amendments");
    harbour.write_model(2);
    let publish = |key: &str| format!("publish model2 --version 2 --key {key} {SHORE}");
    harbour.refused(&publish(made["keys"]["release"].as_str().unwrap()), &["only the public key"]);
    harbour.ok(&publish(&harbour.bare_uri("release")));
    harbour.at_shore("stage 2 --percent 100");
    harbour.wait_running("auk", 2);
}

#[test]
fn a_signer_that_is_slow_absent_or_wrong_signs_nothing() {
    let mut harbour = Harbour::empty(&["auk", "brant"]);
    harbour.make_token(&["other"]);
    let signer = harbour.make_signing_command("kms");
    launch(&mut harbour, &format!("--release-public kms.pub --release-signer {signer}"));
    harbour.write_model(2);
    let refused = |key: &str, cause: &str| {
        let output = harbour.run(&format!("publish model2 --version 2 --key {key} {SHORE}"));
        let said = String::from_utf8_lossy(&output.stderr);
        assert!(
            output.status.code() == Some(1) && said.contains(cause) && !said.contains(PIN),
            "{key}: {said}"
        );
    };
    let uri = harbour.uri("other");
    refused(&uri, "no signature by release key");
    refused(&harbour.uri("lost"), "no private Ed25519 key");
    refused(&uri.replace("token=fleet", "token=feet"), "[\"fleet\"]");
    refused(&uri.replace("libsofthsm2", "libnone"), "cannot load");
    refused(&harbour.bare_uri("other"), "needs a PIN");
    refused(&format!("{}&pin-value={PIN}", harbour.bare_uri("other")), "a PIN in a URI");
    refused(&format!("{uri}.lost"), "pin-source");
    refused("command:no-such-program", "not found");
    for (fault, cause) in [
        ("echo AccessDenied >&2; exit 254", "AccessDenied"),
        ("echo done; exit", "no Ed25519 signature"),
        ("head -c 64 /dev/zero; exit", "no signature by release key"),
        ("kill -SEGV $$", "signing command failed"),
    ] {
        harbour.set_fault("kms", fault);
        refused("fleet/release.key", cause);
    }
    harbour.edit("fleet/release.key", "30s", "1s");
    for fault in ["sleep 600", "yes"] {
        harbour.set_fault("kms", fault);
        refused("fleet/release.key", "did not answer within 1s");
    }
    assert_eq!(harbour.status("shore")["releases"].as_array().unwrap().len(), 1);
    harbour.set_fault("kms", "");
    harbour.at_shore(&format!("publish model2 --version 2 --key {signer}"));
}

#[test]
fn a_shore_that_cannot_sign_a_recall_wakes_someone_and_goes_on_trying() {
    let harbour = with_a_signing_command();
    harbour.publish(3);
    harbour.ok("hold 1h --config auk/driftnet.toml");
    harbour.at_shore("stage 3 --percent 50 --soak 6s --pin auk");
    harbour.set_fault("kms", "echo ThrottlingException >&2; exit 1");
    harbour.ok("hold 0s --config auk/driftnet.toml");
    for news in ["version 3 is sick, and shore cannot sign", "ThrottlingException"] {
        let is_it = |line: &str| line.starts_with("cannot_go_on") && line.contains(news);
        harbour.wait_until(news, || harbour.read("shore/woken").lines().any(is_it));
    }
    harbour.refused(&format!("rollback 3 {SHORE}"), &["nothing was signed", "ThrottlingException"]);
    let doctor = || String::from_utf8(harbour.run(&format!("doctor {SHORE}")).stdout).unwrap();
    assert!(doctor().contains("ThrottlingException") && harbour.is_current("auk", 3));

    harbour.set_fault("kms", "");
    harbour.wait_running("auk", 1);
    harbour.wait_until("the alerts end", || {
        harbour.status("shore")["fleet"]["alerts"] == serde_json::json!([{ "recalled": 3 }])
    });
    assert!(doctor().contains("the rollout key signed in"));
}

#[test]
fn shore_works_on_while_its_signer_hangs() {
    let mut harbour = with_a_signing_command();
    harbour.release(2);
    harbour.wait_running("brant", 2);
    harbour.stop("auk", Signal::TERM);
    harbour.at_shore("rollback 2");
    harbour.set_fault("kms", "sleep 600");
    harbour.edit("shore/identity/rollout.key", "30s", "10m");
    restart_shore(&mut harbour);
    harbour.start("auk");
    harbour.wait_running("brant", 1);
    harbour.publish(4);
    harbour.wait_for("brant", "delivered", 4);
    // Two are `new-fleet`'s trial and the first warrant, two the stage and the rollback, and the last still hangs.
    assert_eq!(harbour.read("kms.calls").len(), 5);
}

#[test]
fn a_wrong_pin_is_tried_once_and_can_be_mended_without_a_restart() {
    let mut harbour = Harbour::empty(&["auk", "brant"]);
    harbour.make_token(&["rollout"]);
    let keys = format!("--rollout-signer {}", harbour.uri("rollout"));
    launch(&mut harbour, &keys);
    harbour.edit("pin", "pin", "wrong");
    restart_shore(&mut harbour);
    harbour.wait_until("the token refuses", || !harbour.events("shore", "cannot_sign").is_empty());
    // If shore went to the token again, it would now fail in another way.
    fs::rename(harbour.path("tokens"), harbour.path("away")).unwrap();
    harbour.wait_until("shore alerts", || harbour.read("shore/woken").contains("refused the PIN"));
    let failures = harbour.events("shore", "cannot_sign");
    assert!(failures.len() > 1 && failures.iter().all(|it| it.to_string().contains("refused the PIN")));
    assert!(!harbour.read("shore/log").contains("8675309"));
    fs::rename(harbour.path("away"), harbour.path("tokens")).unwrap();
    harbour.edit("pin", "wrong", "pin");
    harbour.release(2);
    harbour.wait_running("brant", 2);
}

#[test]
fn rollbacks_that_are_given_at_once_take_turns_on_the_token() {
    let mut harbour = Harbour::empty(&["auk", "brant"]);
    harbour.make_token(&["rollout"]);
    let keys = format!("--rollout-signer {}", harbour.uri("rollout"));
    launch(&mut harbour, &keys);
    let harbour = &harbour;
    (2..34).for_each(|version| harbour.publish(version));
    for first in [2, 18] {
        std::thread::scope(|scope| {
            for version in first..first + 16 {
                scope.spawn(move || harbour.at_shore(&format!("rollback {version}")));
            }
        });
    }
}

#[test]
fn no_rollback_is_turned_away_while_its_tokens_others_await_the_signer() {
    let mut harbour = with_a_signing_command();
    harbour.open_api("shore", "");
    restart_shore(&mut harbour);
    (2..8).for_each(|version| harbour.publish(version));
    let ci = &harbour.holder("ci", "release");
    harbour.set_fault("kms", "sleep 12");
    std::thread::scope(|scope| {
        for version in 2..8 {
            scope.spawn(move || {
                assert_eq!(ci.curl(&format!("POST /v1/releases/{version}/rollback"), "").0, 204)
            });
        }
    });
}

#[test]
fn a_rollback_goes_on_to_the_next_shore_if_the_first_cannot_sign_it() {
    for fault in ["sleep 600", "exit 1"] {
        let coast = Coast::with_keys(|harbour| {
            format!("--rollout-public kms.pub --rollout-signer {}", harbour.make_signing_command("kms"))
        });
        let (harbour, ci) = (&coast.harbour, coast.harbour.holder("ci", "release"));
        let urls = SHORES.map(|shore| harbour.api_url(shore));
        harbour.publish(2);
        harbour
            .wait_until("the other shore knows the token", || ci.at(&urls[1]).run("status").status.success());
        harbour.set_fault("kms", &format!("case $PWD in */shore/*) {fault};; esac"));
        ci.at(&urls.join(",")).ok("rollback 2");
        harbour.wait_for("auk", "heard_rollback", 2);
    }
}

#[test]
fn two_fleets_with_the_same_keys_take_none_of_each_others_records() {
    let [mut harbour, mut trial] = [(); 2].map(|()| Harbour::empty(&["auk", "brant"]));
    let outside = |role| {
        let (signer, public) = (harbour.make_signing_command(role), harbour.path(format!("{role}.pub")));
        format!("--{role}-public {} --{role}-signer {signer}", public.display())
    };
    let keys = ["root", "release", "rollout"].map(outside).join(" ");
    for fleet in [&mut harbour, &mut trial] {
        launch(fleet, &keys);
        fleet.release(2);
        fleet.wait_running("auk", 2);
    }
    trial.at_shore("rollback 2 --key fleet/rollout.key --out rollback.bundle");
    trial.ok("revoke --fleet fleet brant");
    trial.ok("new-track sorter --fleet fleet --model model1");
    for (file, key) in
        [("rollback.bundle", "rollout"), ("fleet/amendments", "root"), ("fleet/sorter.track", "root")]
    {
        let import = format!("import {} {SHORE}", trial.path(file).display());
        harbour.refused(&import, &[&format!("not signed by this fleet's {key} key")]);
    }
    trial.at_shore("import rollback.bundle");
    trial.wait_running("auk", 1);
    assert_eq!(harbour.count("shore", "heard_rollback", 2), 0);
}
