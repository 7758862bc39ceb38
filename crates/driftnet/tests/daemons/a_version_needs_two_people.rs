//! The roles that only publish or only approve, the rule of two people, and `import --dry-run`.

use rustix::process::Signal;
use serde_json::json;

use crate::{api::Holder, harbour::Harbour};

fn harbour() -> Harbour {
    let harbour = Harbour::with_api(&["auk", "brant"]);
    harbour.wait_until("shore has met a boat", || harbour.status("shore")["fleet"]["recovered"] == true);
    harbour
}

/// Returns the digest.
fn publish(harbour: &Harbour, by: &Holder, version: u32) -> String {
    by.json(&publishing(harbour, version))["digest"].as_str().unwrap().into()
}

fn publishing(harbour: &Harbour, version: u32) -> String {
    harbour.write_model(version);
    format!("publish model{version} --version {version} --key fleet/release.key")
}

#[test]
fn the_narrow_roles_do_one_thing_each() {
    let harbour = harbour();
    let [ci, ana] = [("ci", "publish"), ("ana", "approve")].map(|(name, role)| harbour.holder(name, role));
    ana.refused(&publishing(&harbour, 2), "role release or publish");
    let digest = publish(&harbour, &ci, 2);
    let approve = format!("approve 2 --digest {digest}");
    ci.refused(&approve, "role release or approve");
    ci.refused("rollout 2 promote", "role release or approve");
    for line in ["rollout 2", "stage 2 --percent 100", "rollback 2", "hold 1m auk", "two-people on"] {
        [&ci, &ana].iter().for_each(|holder| holder.refused(line, "this needs a token with the role"));
    }
    for smuggled in
        [json!({ "Abort": 2 }), json!({ "RequireTwoPeople": false }), json!({ "RevokeToken": "ci" })]
    {
        assert_eq!(ana.curl("POST /v1/order", &smuggled.to_string()).0, 403);
        assert_eq!(ana.curl("POST /v1/order", &json!({ "Approve": [digest, smuggled] }).to_string()).0, 409);
    }
    ana.refused(&format!("{approve} --percent 50 --gate"), "leave those out");
    assert!(ana.ok(&format!("{approve} --percent 100")).contains("staged to 100%"));
    harbour.wait_running("auk", 2);
}

#[test]
fn no_publisher_gets_a_stage_or_passes_a_gate_alone() {
    let mut harbour = harbour();
    let [root, ci, ana] = [("root", "admin"), ("ci", "release"), ("ana", "approve")]
        .map(|(name, role)| harbour.holder(name, role));
    assert_eq!(root.curl("POST /v1/two-people", r#"{"required": true}"#).0, 204);
    let digest = publish(&harbour, &ci, 2);
    harbour.stop("shore", Signal::TERM);
    harbour.start("shore");
    let status = ci.ok("status");
    assert!(
        status.contains("Version 2 awaits approval. It is from token ci") && status.contains(&digest),
        "{status}"
    );

    for line in ["rollout 2", "stage 2 --percent 100", "rollout 2 promote"] {
        ci.refused(line, "needs a second person's approval");
    }
    harbour
        .refused("stage 2 --percent 100 --config shore/driftnet.toml", &["needs a second person's approval"]);
    assert_eq!(ci.curl("POST /v1/releases/2/stage", r#"{"percent": 100}"#).0, 409);
    ci.refused(&format!("approve 2 --digest {digest}"), "someone else must approve");
    ana.refused(&format!("approve 2 --digest {}", "0".repeat(64)), "another digest");
    ana.refused(&format!("approve 2 --digest {}", &digest[..8]), "first 32");
    assert!(harbour.status("shore")["fleet"]["trial"].is_null());

    let plan = json!({ "digest": digest, "plan": { "stages": [50, 100], "gate": true, "soak": "10m" } });
    assert_eq!(ana.curl("POST /v1/releases/2/approve", &plan.to_string()).0, 204);
    harbour.wait_until("shore signs the first stage", || {
        harbour.status("shore")["fleet"]["trial"]["percent"] == 50.0
    });
    for wider in
        ["--gate=false", "--soak 1m", "--stages 100", "--stages 50,99,100", "--drop 0.5", "--hold-back 0"]
    {
        ci.refused(&format!("rollout 2 {wider}"), "wider, quicker or less strict");
    }
    ci.refused("rollout 2 promote", "someone else must approve");
    for allowed in ["--soak 20m --stages 25,50,100", "pause", "resume"] {
        ci.ok(&format!("rollout 2 {allowed}"));
    }
    ana.ok("rollout 2 promote");
    let audit = ci.ok("status --audit");
    assert!(audit.contains(&format!("approved, for the digest {digest} (token ana)")), "{audit}");
    ci.ok("rollback 2");

    // Both of these are the admin who made them, even once that is revoked.
    let [second_ci, puppet] = [("ci2", "publish"), ("puppet", "approve")].map(|(name, role)| {
        harbour.holder_of(root.json(&format!("token create {name} --role {role}"))["token"].as_str().unwrap())
    });
    harbour.at_shore("token revoke root");
    let digest = publish(&harbour, &second_ci, 3);
    puppet.refused(&format!("approve 3 --digest {digest}"), "published by token root");
    harbour.wait_until("the dashboard offers to approve", || {
        let overview = ana.curl("GET /v1/overview", "").1;
        let offer =
            overview["offers"].as_array().unwrap().iter().find(|it| it["label"] == "Approve version 3");
        offer.is_some_and(|it| ana.curl("POST /v1/order", &it["order"].to_string()).0 == 204)
    });
    assert_eq!(harbour.status("shore")["fleet"]["rollout"]["version"], 3);
}

#[test]
fn a_rollout_from_before_the_rule_waits_for_approval() {
    let harbour = harbour();
    let ana = harbour.holder("ana", "approve");
    harbour.publish(2);
    harbour.at_shore("rollout 2 --stages 50,100 --gate");
    harbour.wait_staged(2, 50.0);
    assert!(harbour.warnings("two-people on --config shore/driftnet.toml").contains("goes no further"));
    ana.refused("rollout 2 promote", "needs a second person's approval");
    harbour.at_shore("rollout 2 pause");
    assert!(harbour.at_shore("rollout 2 resume").contains("still waits for approval"));
    let digest = harbour.status("shore")["fleet"]["unapproved"][0]["digest"].clone();
    assert!(
        ana.ok(&format!("approve 2 --digest {}", digest.as_str().unwrap())).contains("a gate after each")
    );
    ana.ok("rollout 2 promote");
}

#[test]
fn a_bundle_is_shown_first_and_only_its_stages_are_refused() {
    let mut harbour = harbour();
    harbour.publish(2);
    harbour.stop("shore", Signal::TERM);
    harbour.copy("shore", "twin");
    harbour.start("shore");
    harbour.at_shore("rollback 2");
    harbour.release(3);
    harbour.at_shore("export carried");

    // The copy of shore has neither, and no boat can tell it.
    ["auk", "brant", "shore"].iter().for_each(|station| _ = harbour.stop(station, Signal::TERM));
    std::fs::remove_dir_all(harbour.path("shore")).unwrap();
    std::fs::rename(harbour.path("twin"), harbour.path("shore")).unwrap();
    harbour.start("shore");
    harbour.at_shore("two-people on");
    let before = harbour.status("shore")["releases"].clone();
    let shown = harbour.at_shore("import carried --dry-run");
    for line in [
        "version 2: rolled back",
        "version 3: published, with the digest",
        "staged to 100%",
        "would be refused",
    ] {
        assert!(shown.contains(line), "{shown}");
    }
    assert_eq!(harbour.status("shore")["releases"], before);

    let import = harbour.run("import carried --config shore/driftnet.toml");
    let said = String::from_utf8_lossy(&import.stderr);
    assert!(import.status.code() == Some(8) && said.contains("its stages are refused"), "{said}");
    let releases = harbour.status("shore")["releases"].clone();
    assert!(releases[0]["staged_percent"] == 0.0 && releases[1]["rolled_back"] == true, "{releases}");
}

#[test]
fn a_dry_run_foretells_what_the_callers_role_cannot_import() {
    let mut harbour = harbour();
    let (ci, ana) = (harbour.holder("ci", "publish"), harbour.holder("ana", "release"));
    harbour.publish(2);
    harbour.stop("shore", Signal::TERM);
    harbour.copy("shore", "twin");
    harbour.start("shore");
    harbour.at_shore("stage 2 --percent 100");
    harbour.at_shore("export carried --records-only");

    ["auk", "brant", "shore"].iter().for_each(|station| _ = harbour.stop(station, Signal::TERM));
    std::fs::remove_dir_all(harbour.path("shore")).unwrap();
    std::fs::rename(harbour.path("twin"), harbour.path("shore")).unwrap();
    harbour.start("shore");
    harbour.vouch();
    harbour.run("token confirm --config shore/driftnet.toml");
    let [ci, ana] = [ci, ana].map(|it| it.at(&harbour.api_url("shore")));
    assert_eq!(ci.json("import carried --dry-run")["stages_refused"], true);
    ci.refused("import carried", "a stage needs a token with the role release");
    assert_eq!(ana.json("import carried --dry-run")["stages_refused"], false);
    ana.ok("import carried");
    harbour.wait_staged(2, 100.0);
}

#[test]
fn an_order_with_a_long_list_is_refused_before_shore_decides_on_it() {
    let harbour = harbour();
    let ana = harbour.holder("ana", "approve");
    let metrics = Vec::from_iter((0..17).map(|at| format!("m{at}:lower:1")));
    let body = serde_json::json!({ "digest": "0".repeat(32), "plan": { "metric": metrics } });
    let (status, answer) = ana.curl("POST /v1/releases/2/approve", &body.to_string());
    assert!(status == 400 && answer["error"] == "an order can name at most 16 metrics", "{status} {answer}");
    let stages = vec!["1"; 1001].join(",");
    ana.refused(&format!("approve 2 --digest {} --stages {stages}", "0".repeat(32)), "at most 1000 stages");
}
