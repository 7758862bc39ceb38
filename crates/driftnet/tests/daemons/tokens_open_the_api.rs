//! Shore's commands work from elsewhere, for whoever has a token, and only as far as its role allows.

use std::{
    fs::{self, File},
    io::Write,
    net::TcpStream,
    process::{Command, Stdio},
    sync::atomic::{AtomicBool, Ordering},
    thread,
};

use rustix::process::Signal;
use serde_json::{Value, json};

use crate::{
    api::{Holder, answer_of},
    harbour::Harbour,
    stations_can_be_watched::http,
};

const KEY: &str = "--key fleet/release.key";

fn audited(harbour: &Harbour, who: &str) -> usize {
    harbour.status("shore")["fleet"]["audit"].as_array().unwrap().iter().filter(|it| it["who"] == who).count()
}

#[test]
fn every_command_of_shore_works_from_elsewhere_under_the_tokens_name() {
    let mut harbour = Harbour::new(&["auk", "brant"]);
    harbour.configure("shore", "[notify]\ncommand = 'true'");
    harbour.open_api("shore", "");
    harbour.start_all();
    let ana = harbour.holder("ana", "admin");
    (2..=4).for_each(|version| harbour.write_model(version));
    let orders = [
        &format!("publish model2 {KEY}"),
        "rollout 2 --stages 50,100 --gate",
        "rollout 2 pause",
        "rollout 2 promote",
        "rollout 2 resume",
        &format!("publish model3 {KEY}"),
        "stage 3 --percent 100",
        "retry 3 auk",
        "rollback 3",
        "rollout 2 abort",
        "token create bo --role view",
        "token revoke bo",
    ];
    for line in orders {
        let before = audited(&harbour, "token ana");
        assert!(ana.json(line).is_object());
        assert_eq!(audited(&harbour, "token ana"), before + 1, "{line}");
    }
    ana.ok(&format!("publish model4 {KEY} --out bundle"));
    harbour.ok("revoke brant --fleet fleet");
    for line in ["import bundle", "import fleet/amendments", "export remote", "test-notify", "status --boats"]
    {
        assert!(ana.json(line).is_object());
    }
    harbour.at_shore("export local");
    assert!(fs::read(harbour.path("remote")).unwrap() == fs::read(harbour.path("local")).unwrap());
    assert_eq!(ana.json("status")["amendments"], 1);
    assert_eq!(ana.run("rollout 2 wait").status.code(), Some(3));
    assert_eq!(ana.ok("dashboard").trim(), format!("{}/#{}", ana.urls, ana.token));
    ana.ok("stage 4 --percent 100");
    harbour.wait_running("auk", 4);
    assert_eq!(audited(&harbour, "someone else"), 0);
}

#[test]
fn a_role_forbids_the_same_by_command_and_by_curl() {
    let harbour = Harbour::with_api(&["auk", "brant"]);
    harbour.release(2);
    harbour.write_model(3);
    harbour.at_shore(&format!("publish model3 {KEY} --out bundle"));
    harbour.ok("revoke brant --fleet fleet");
    let (viewer, ci) = (harbour.holder("viewer", "view"), harbour.holder("ci", "release"));
    for (line, request, body) in [
        (&*format!("publish model3 {KEY}"), "GET /v1/releases/2/model", ""),
        ("import bundle", "POST /v1/releases", "@bundle"),
        ("export all", "GET /v1/export", ""),
        ("rollout 2", "POST /v1/releases/2/rollout", ""),
        ("stage 2 --percent 100", "POST /v1/releases/2/stage", r#"{"percent":100}"#),
        ("rollback 2", "POST /v1/releases/2/rollback", ""),
        ("rollout 2 abort", "POST /v1/order", r#"{"Abort":2}"#),
    ] {
        viewer.refused(line, "needs a token with the role release");
        assert_eq!(viewer.curl(request, body).0, 403, "{request}");
    }
    for (line, request, body) in [
        ("token create x --role admin", "POST /v1/tokens", r#"{"name":"x","role":"admin"}"#),
        ("token revoke viewer", "DELETE /v1/tokens/viewer", ""),
        ("token revoke ci", "POST /v1/order", r#"{"RevokeToken":"viewer"}"#),
        ("token list", "GET /v1/tokens", ""),
        ("backup copy", "GET /v1/backup", ""),
        ("test-notify", "POST /v1/test-notify", ""),
    ] {
        ci.refused(line, "needs a token with the role admin");
        assert_eq!(ci.curl(request, body).0, 403, "{request}");
    }
    ci.refused("import fleet/amendments", "needs a token with the role admin");
    assert_eq!(ci.curl("POST /v1/releases", "@fleet/amendments").0, 409);
    assert_eq!([audited(&harbour, "token viewer"), audited(&harbour, "token ci")], [0, 0]);
    assert_eq!(viewer.json("status")["amendments"], 0);
    viewer.ok("export records --records-only");
}

#[test]
fn every_described_route_answers_401_to_a_missing_wrong_or_revoked_token() {
    let harbour = Harbour::with_api(&["auk"]);
    let old = harbour.holder("old", "admin");
    let (_, description) = old.curl("GET /v1/openapi.json", "");
    harbour.at_shore("token revoke old");
    let mut wrong = harbour.holder("old", "admin");
    wrong.token.replace_range(15..47, &"0".repeat(32));
    let session = harbour.holder_of(harbour.at_shore("dashboard").trim().split_once('#').unwrap().1);
    let mut requests = vec!["GET /v1/openapi.json".to_owned(), "GET /fleet".into(), "POST /order".into()];
    for (path, methods) in description["paths"].as_object().unwrap() {
        let path = path.replace("{version}", "2").replace("{name}", "old");
        requests
            .extend(methods.as_object().unwrap().keys().map(|it| format!("{} {path}", it.to_uppercase())));
    }
    assert!(requests.len() > 25);
    for stranger in [&harbour.holder_of(""), &wrong, &old, &session] {
        for request in &requests {
            let (status, body) = stranger.curl(request, "");
            assert!(status == 401 && body["error"].is_string(), "{request}: {status} {body}");
        }
    }
    old.refused("status", "the token is wrong, or has been revoked");
    old.refused("rollback 2", "the token is wrong, or has been revoked");
    assert_eq!(http(&harbour, "shore", "GET /v1/status", "", "")[9..12], *"401");
}

#[test]
fn every_reference_in_the_description_leads_somewhere() {
    let harbour = Harbour::with_api(&["auk"]);
    let (_, description) = harbour.holder("viewer", "view").curl("GET /v1/openapi.json", "");
    let text = description.to_string();
    let references =
        Vec::from_iter(text.split(r##""$ref":"#"##).skip(1).map(|it| it.split_once('"').unwrap().0));
    assert!(references.contains(&"/components/schemas/PlanArgs"));
    references.iter().for_each(|it| assert!(description.pointer(it).is_some(), "{it}"));
}

#[test]
fn curl_alone_takes_a_release_out_and_back() {
    let harbour = Harbour::with_api(&["auk", "brant"]);
    let (status, made) =
        harbour.holder("ana", "admin").curl("POST /v1/tokens", r#"{"name":"ci","role":"release"}"#);
    assert_eq!(status, 201);
    let ci = harbour.holder_of(made["token"].as_str().unwrap());
    let fetch = |request, file| {
        assert!(ci.curl_command(request).args(["-fo", file]).output().unwrap().status.success())
    };
    fetch("GET /v1/records", "records");
    fetch("GET /v1/releases/1/model", "base.tar");
    let unpack = Command::new("tar")
        .args(["xf", "base.tar", "--one-top-level"])
        .current_dir(harbour.path(""))
        .status();
    assert!(unpack.unwrap().success());
    harbour.write_model(2);
    harbour.at_shore(&format!("publish model2 {KEY} --records records --base-model base --out bundle"));

    for (request, body, expected, hint) in [
        ("POST /v1/releases/2/rollout", "", 404, "no version 2"),
        ("POST /v1/releases", "@model2/name", 409, "not written by"),
        ("POST /v1/releases", "@bundle", 204, ""),
        ("POST /v1/releases", "@bundle", 204, ""),
        ("POST /v1/releases/2/rollout", r#"{"saok":"5m"}"#, 400, "saok"),
        ("POST /v1/releases/2/rollout", r#"{"stages":[0.5,1]}"#, 400, "looks like fractions"),
        ("POST /v1/releases/2/rollout", r#"{"soak":"5M"}"#, 400, "months"),
        ("POST /v1/releases/2/rollout?track=sonar", "", 404, "no track named sonar"),
        ("POST /v1/releases/2/rollback?trak=sonar", "", 400, "trak"),
        ("POST /v1/releases/2/rollback", r#"{"track":"sonar"}"#, 400, "track"),
        ("GET /v1/releases/2/rollback", "", 405, "openapi.json"),
        ("POST /v1/releases/2/rollout/pause", "", 409, "no rollout of version 2"),
        ("POST /v1/releases/2/rollout", r#"{"stages":[50,"100%"],"soak":"1h","pin":["auk"]}"#, 204, ""),
    ] {
        let (status, answer) = ci.curl(request, body);
        let error = answer["error"].as_str().unwrap_or_default();
        assert!(status == expected && error.contains(hint), "{request} {body}: {status} {answer}");
    }
    harbour.wait_running("auk", 2);
    assert_eq!(ci.curl("GET /v1/status", "").1["fleet"]["rollout"]["plan"]["watch"]["soak_s"], 3600);
    assert_eq!(ci.curl("GET /v1/releases/2/rollout", "").1.get("outcome"), Some(&Value::Null));
    assert_eq!(ci.curl("POST /v1/releases/2/rollback", "").0, 204);
    harbour.wait_running("auk", 1);
    assert_eq!(ci.curl("GET /v1/releases/2/rollout", "").1["outcome"], "recalled");
    assert_eq!(ci.curl("GET /v1/releases", "").1["releases"][0]["rolled_back"], true);
}

#[test]
fn tokens_and_revocations_outlast_a_crash_and_a_restore_and_no_file_holds_a_secret() {
    let mut harbour = Harbour::with_api(&["auk"]);
    let (kept, revoked) = (harbour.holder("kept", "view"), harbour.holder("revoked", "admin"));
    harbour.at_shore("token revoke revoked");
    harbour.refused("token create kept --role admin --config shore/driftnet.toml", &["already a token"]);
    harbour.refused("token create a/b --role view --config shore/driftnet.toml", &["letters, digits"]);
    harbour.refused("token create x --role view --config auk/driftnet.toml", &["only shore"]);
    harbour.at_shore("backup backup");
    harbour.copy("shore/data/api-ca.pem", "first-ca.pem");
    for is_lost in [false, true] {
        harbour.stop("shore", Signal::KILL);
        if is_lost {
            fs::remove_dir_all(harbour.path("shore")).unwrap();
            assert!(harbour.ok("restore backup --out shore").contains("driftnet token list"));
        }
        harbour.start("shore");
        if is_lost {
            harbour.at_shore("token confirm");
        }
        kept.ok("status");
        revoked.refused("status", "revoked");
        harbour.copy("first-ca.pem", "shore/data/api-ca.pem");
        assert_eq!(kept.curl("GET /v1/status", "").0, 200);
    }
    let found = Command::new("grep").args(["-rqF", &kept.token[15..79]]).arg(harbour.path("")).status();
    assert_eq!(found.unwrap().code(), Some(1));

    harbour.write_model(2);
    fs::write(harbour.path("model2/settings"), format!("DRIFTNET_TOKEN={}\n", kept.token)).unwrap();
    harbour.refused(&format!("publish model2 {KEY} --config shore/driftnet.toml"), &["holds a token"]);
}

#[test]
fn a_backup_from_elsewhere_has_no_key_and_restores_once_the_keys_are_added() {
    let mut harbour = Harbour::with_api(&["auk"]);
    harbour.release(2);
    let ana = harbour.holder("ana", "admin");
    ana.ok("backup copy");
    let keys = Command::new("grep").args(["-rqE", "driftnet-[a-z]+-key"]).arg(harbour.path("copy")).status();
    assert_eq!(keys.unwrap().code(), Some(1));

    harbour.stop("shore", Signal::KILL);
    fs::remove_dir_all(harbour.path("shore")).unwrap();
    harbour.refused("restore copy --out shore", &["has no keys"]);
    harbour.ok("new-shore --fleet fleet --out spare");
    harbour.copy("spare/identity", "copy");
    harbour.ok("restore copy --out shore");
    harbour.start("shore");
    harbour.at_shore("token confirm");
    assert!(ana.ok("status --audit").contains("staged to 100% by the operator (tester)"));
}

#[test]
fn a_backup_from_elsewhere_has_no_secret_of_the_routes_for_alerts_and_says_so() {
    let mut harbour = Harbour::with_api(&["auk"]);
    harbour.stop("shore", Signal::TERM);
    let routes = "[notify]\nwebhook = 'http://127.0.0.1:9/unguessable'\ncommand = 'true unguessable'\n";
    fs::write(harbour.path("shore/driftnet.toml"), harbour.read("shore/driftnet.toml") + "\n" + routes)
        .unwrap();
    harbour.start("shore");
    harbour.holder("ana", "admin").ok("backup copy");
    let found = Command::new("grep").args(["-rq", "unguessable"]).arg(harbour.path("copy")).status();
    assert_eq!(found.unwrap().code(), Some(1));
    assert!(harbour.read("copy/README").contains("[notify]"));

    harbour.copy("shore/identity", "copy");
    assert!(harbour.warnings("restore copy --out restored").contains("nobody will be woken"));
}

#[test]
fn a_restore_brings_back_no_token_that_was_revoked_after_the_backup() {
    let mut harbour = Harbour::with_api(&["auk"]);
    let (kept, leaked) = (harbour.holder("kept", "view"), harbour.holder("leaked", "admin"));
    harbour.at_shore("backup backup");
    harbour.at_shore("token revoke leaked");
    harbour.stop("shore", Signal::KILL);
    fs::remove_dir_all(harbour.path("shore")).unwrap();
    harbour.ok("restore backup --out shore");
    harbour.start("shore");
    leaked.refused("token list", "suspended");

    let new = harbour.holder("new", "admin");
    harbour.stop("shore", Signal::KILL);
    harbour.start("shore");
    leaked.refused("token confirm", "suspended");
    assert!(new.ok("status").contains("`driftnet token confirm`"));
    assert_eq!(new.ok("token list").matches("(suspended)").count(), 2);
    new.ok("token revoke leaked");
    new.ok("token confirm");
    assert!(!kept.ok("status").contains("`driftnet token confirm`"));
    leaked.refused("status", "revoked");
    new.refused("token confirm", "nothing to confirm");
}

#[test]
fn a_command_trusts_its_own_fleets_shore_or_a_certificate_that_the_system_does() {
    let (ours, mut theirs) = (Harbour::with_api(&["auk"]), Harbour::new(&["auk"]));
    let own = rcgen::generate_simple_self_signed([theirs.address("shore").ip().to_string()]).unwrap();
    fs::write(theirs.path("shore/own.pem"), own.cert.pem().replace('\n', "\r\n")).unwrap();
    theirs.open_api("shore", "certificate = 'own.pem'\nkey = 'own.key'");
    let doctor = theirs.run("doctor --no-radio --config shore/driftnet.toml");
    assert!(!doctor.status.success() && String::from_utf8_lossy(&doctor.stdout).contains("own.key"));
    fs::write(theirs.path("shore/own.key"), own.signing_key.serialize_pem()).unwrap();
    theirs.start("shore");

    let holder = theirs.holder("ana", "view");
    holder.at(&ours.api_url("shore")).refused("status", "not from the shore that made this token");
    holder.refused("status", "SSL_CERT_FILE");
    assert!(
        holder.command("status").env("SSL_CERT_FILE", "shore/own.pem").output().unwrap().status.success()
    );
    let plain = holder.at(&holder.urls.replace("https", "http")).run("status");
    assert_eq!(plain.status.code(), Some(2));
}

#[test]
fn publish_picks_the_next_version_and_can_be_repeated() {
    let harbour = Harbour::with_api(&["auk"]);
    let ci = harbour.holder("ci", "release");
    let publish = |line: &str| {
        let result = ci.json(&format!("publish {line} {KEY}"));
        (
            json!([result["version"], result["already_published"]]),
            result["digest"].as_str().unwrap().to_owned(),
        )
    };
    (2..=3).for_each(|version| harbour.write_model(version));
    let (first, digest) = publish("model2");
    assert_eq!(first, json!([2, false]));
    assert_eq!(ci.curl("GET /v1/releases", "").1["releases"][0]["digest"], *digest);
    assert_eq!(publish("model2 --label again"), (json!([2, true]), digest.clone()));
    ci.refused(&format!("publish model3 --version 2 {KEY}"), "does not rise");
    assert_eq!(publish("model3").0, json!([3, false]));
    assert_eq!(publish("model2 --version 2"), (json!([2, true]), digest.clone()));
    assert!(harbour.at_shore(&format!("publish model3 {KEY}")).contains("already published, as version 3"));
    assert_eq!(publish("model2"), (json!([4, false]), digest));
    assert_eq!(audited(&harbour, "token ci"), 3);

    ci.ok("rollback 4");
    ci.refused(&format!("publish model2 {KEY}"), "which was rolled back");
    ci.refused(&format!("publish model2 --version 4 {KEY}"), "does not rise");
}

#[test]
fn a_repeated_publish_brings_the_delta_that_shore_lacks() {
    let mut harbour = Harbour::with_api(&["auk"]);
    harbour.write_model(2);
    harbour.at_shore(&format!("publish model2 {KEY} --out bundle"));
    harbour.stop("shore", Signal::TERM);
    harbour.ok("import bundle --config auk/driftnet.toml");
    harbour.ok("export records --records-only --config auk/driftnet.toml");
    harbour.stop("auk", Signal::TERM);
    harbour.start("shore");
    harbour.vouch();
    harbour.at_shore("import records");

    let again = harbour.holder("ci", "release").json(&format!("publish model2 {KEY}"));
    assert_eq!(json!([again["version"], again["already_published"]]), json!([2, true]));
    harbour.wait_for("shore", "built", 2);
}

#[test]
fn a_refusal_in_the_middle_of_an_upload_is_told_as_a_refusal() {
    let harbour = Harbour::with_api(&["auk"]);
    harbour.write_model_with_head(3, 40_000_000);
    harbour.at_shore(&format!("publish model3 --version 2 {KEY} --out bundle"));
    harbour.publish(2);
    let ci = harbour.holder("ci", "release");
    ci.refused("import bundle", "does not rise");
    assert_eq!(ci.curl("POST /v1/releases", "@bundle").0, 409);
}

/// A request whose body begins and never ends.
fn stalled(holder: &Holder, request: &str) -> std::process::Child {
    let mut curl = holder.curl_command(request);
    let mut curl = curl
        .args(["-T", "."])
        .stdin(Stdio::piped())
        .stdout(Stdio::piped())
        .stderr(Stdio::null())
        .spawn()
        .unwrap();
    curl.stdin.as_mut().unwrap().write_all(b"{").unwrap();
    curl
}

#[test]
fn oversized_and_endless_requests_are_refused_and_a_rollback_passes_them() {
    let harbour = Harbour::with_api(&["auk"]);
    harbour.release(2);
    harbour.wait_running("auk", 2);
    let (ci, viewer) = (harbour.holder("ci", "release"), harbour.holder("viewer", "view"));
    for (holder, request, expected) in [
        (&ci, "POST /v1/releases/2/rollout", 413),
        (&ci, "POST /v1/releases", 409),
        (&ci, "POST /v1/control", 400),
        (&harbour.holder_of(""), "POST /v1/releases", 401),
    ] {
        let endless =
            holder.curl_command(request).args(["-T", "-"]).stdin(File::open("/dev/zero").unwrap()).output();
        assert_eq!(answer_of(endless.unwrap()).0, expected, "{request}");
    }

    let mut uploads = Vec::from_iter((0..4).map(|_| stalled(&ci, "POST /v1/releases")));
    let mut slow = stalled(&ci, "POST /v1/releases/2/rollout");
    let _open_end = slow.stdin.take();
    assert_eq!(answer_of(slow.wait_with_output().unwrap()).0, 408);
    let _silent = Vec::from_iter((0..200).map(|_| TcpStream::connect(harbour.api_address("shore")).unwrap()));
    let is_over = AtomicBool::new(false);
    let rollback = thread::scope(|scope| {
        for _ in 0..8 {
            scope.spawn(|| {
                while !is_over.load(Ordering::Relaxed) {
                    viewer.ok("status");
                }
            });
        }
        let rollback = ci.run("rollback 2");
        is_over.store(true, Ordering::Relaxed);
        rollback
    });
    assert!(rollback.status.success());
    assert!(
        uploads.iter_mut().all(|curl| curl.try_wait().unwrap().is_none()),
        "the rollback waited for an upload"
    );
    harbour.wait_running("auk", 1);
    for mut upload in uploads {
        let _open_end = upload.stdin.take();
        assert_eq!(answer_of(upload.wait_with_output().unwrap()).0, 409);
    }
}

#[test]
fn an_upload_may_take_long_over_one_part() {
    let harbour = Harbour::with_api(&["auk"]);
    harbour.write_model_with_head(2, 4_500_000);
    let url = crate::api::paced_relay(harbour.api_address("shore"), |sent| {
        if (2_700_000..3_400_000).contains(&sent) {
            std::thread::sleep(std::time::Duration::from_secs(1));
        }
    });
    let said = harbour.holder("ci", "release").at(&url).ok("publish model2 --key fleet/release.key");
    assert!(said.contains("Signed version 2."));
}
