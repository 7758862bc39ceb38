//! With several shores, `--shore` uses one that answers, and its exit codes stay true when shores and answers are lost.

use std::{
    fs,
    io::{BufRead, BufReader},
    process::{Command, Stdio},
};

use rustix::process::Signal;

use crate::{
    api::{Holder, lossy_relay},
    harbour::{DRIFTNET, Harbour},
    several_shores_share_one_log::{Coast, SHORES, etcd_address},
};

/// Made at the first shore, and known to both.
fn holder(harbour: &Harbour, name: &str, role: &str) -> Holder {
    let holder = harbour.holder(name, role);
    let west = holder.at(&harbour.api_url("shore-west"));
    harbour.wait_until("the other shore knows the token", || west.run("status").status.success());
    holder.at(&SHORES.map(|shore| harbour.api_url(shore)).join(","))
}

/// The first shore's answers are lost from the moment that it has saved one more order of the token `ci`.
fn losing_an_answer(harbour: &Harbour, ci: &Holder) -> Holder {
    // The daemon's own log is written by another thread, and can lag behind the answer. The audit log cannot.
    let folder = harbour.path("shore");
    let orders = move || {
        let audit = Command::new(DRIFTNET).args(["status", "--audit"]).current_dir(&folder).output().unwrap();
        String::from_utf8_lossy(&audit.stdout).matches("(token ci)").count()
    };
    let before = orders();
    let is_lost = move || orders() > before;
    let east = lossy_relay(harbour.api_address("shore"), is_lost.clone());
    // A client takes whichever shore greets it first, so the other one is kept waiting until then.
    let west = lossy_relay(harbour.api_address("shore-west"), move || {
        while !is_lost() {
            std::thread::sleep(std::time::Duration::from_millis(50));
        }
        false
    });
    ci.at(&format!("{east},{west}"))
}

#[test]
fn a_lost_answer_repeats_a_rollback_and_no_other_order() {
    let coast = Coast::running();
    let (harbour, ci) = (&coast.harbour, holder(&coast.harbour, "ci", "release"));
    let staged = || harbour.status("shore-west")["releases"][0]["staged_percent"].take();
    harbour.publish(2);
    harbour.at_shore("rollout 2 --stages 10,50,100 --gate");
    harbour.wait_until("the first stage is signed", || staged() == 10.0);

    assert_eq!(losing_an_answer(harbour, &ci).run("rollout 2 promote").status.code(), Some(7));
    // This order follows any that is still on its way.
    harbour.ok("rollout 2 pause --config shore-west/driftnet.toml");
    assert_eq!(staged(), 50.0);

    let counted = harbour.at_shore("status --audit").matches("(token ci)").count();
    losing_an_answer(harbour, &ci).ok("rollback 2");
    // The relay counts these entries, so it has lost the rollback's answer too.
    assert!(harbour.at_shore("status --audit").matches("(token ci)").count() > counted);
    harbour.wait_for("auk", "heard_rollback", 2);
}

#[test]
fn waiting_carries_on_at_another_shore_when_its_own_hangs_and_is_destroyed() {
    let mut coast = Coast::running();
    let ci = holder(&coast.harbour, "ci", "release");
    let harbour = &mut coast.harbour;
    (2..=3).for_each(|version| harbour.write_model(version));
    ci.ok("publish model2 --key fleet/release.key");
    let mut wait = ci.command("rollout 2 --stages 100 --soak 1h --wait --timeout 2m");
    let mut wait = harbour.group.spawn(wait.stderr(Stdio::piped()).stdout(Stdio::null())).unwrap();
    let mut progress = BufReader::new(wait.stderr.take().unwrap()).lines();
    assert!(progress.any(|line| line.unwrap().contains("At 100%")));

    harbour.signal("shore", Signal::STOP);
    assert_eq!(ci.json("status")["name"], "shore-west");
    harbour.stop("shore", Signal::KILL);
    fs::remove_dir_all(harbour.path("shore")).unwrap();
    ci.ok("rollback 2");
    assert_eq!(wait.wait().unwrap().code(), Some(3));
    assert_eq!(ci.json("publish model3 --key fleet/release.key")["version"], 3);

    harbour.stop("shore-west", Signal::KILL);
    ci.refused("rollout 3", "Connection refused");
}

#[test]
fn an_order_passes_over_a_shore_that_answers_but_has_no_majority() {
    let mut coast = Coast::running();
    let ci = holder(&coast.harbour, "ci", "release");
    let harbour = &mut coast.harbour;
    harbour.publish(2);
    harbour.stop("shore", Signal::TERM);
    let (etcd, cut) = (etcd_address(harbour, 0).to_string(), harbour.path("cut"));
    let relay = lossy_relay(etcd.clone(), move || cut.exists());
    let config = harbour.read("shore/driftnet.toml").replace(&format!("https://{etcd}"), &relay);
    fs::write(harbour.path("shore/driftnet.toml"), config).unwrap();
    harbour.start("shore");
    let (first, has_majority) = (ci.at(&harbour.api_url("shore")), || {
        harbour.status("shore")["fleet"]["shores"][0]["log_error"].is_null()
    });
    harbour.wait_until("shore has read the log", has_majority);
    fs::write(harbour.path("cut"), "").unwrap();
    harbour.wait_until("shore has lost its majority", || !has_majority());

    assert!(first.json("status")["fleet"]["shores"][0]["log_error"].is_string());
    ci.ok("stage 2 --percent 100");
    harbour.wait_running("auk", 2);

    harbour.stop("shore", Signal::TERM);
    harbour.start("shore");
    first.refused("status", "has not reached etcd");
    assert!(harbour.at_shore("token list").contains("ci"));
    ci.ok("hold 0s auk --timeout 0s");
}

#[test]
fn a_shore_without_etcd_honours_and_revokes_its_tokens_and_makes_none() {
    let mut coast = Coast::running();
    let (ana, ci) = (holder(&coast.harbour, "ana", "admin"), holder(&coast.harbour, "ci", "release"));
    let [east, west] = SHORES.map(|shore| coast.harbour.api_url(shore));
    coast.harbour.release(2);
    coast.harbour.wait_running("auk", 2);
    coast.stop_etcd();

    ana.refused("token create new --role view", "reaches no majority");
    ci.ok("rollback 2");
    coast.harbour.wait_running("auk", 1);
    ana.at(&west).ok("token revoke ci");
    ci.at(&west).refused("status", "revoked");
    coast
        .harbour
        .wait_until("the link has carried it", || ci.at(&east).run("status").status.code() == Some(1));

    coast.harbour.stop("shore", Signal::KILL);
    assert_eq!(ana.at(&west).json("token revoke ana")["out_of_touch"][0], "shore");
    coast.restart_etcd();
    coast.harbour.start("shore");
    coast.harbour.wait_until("etcd has carried it", || ana.at(&east).curl("GET /v1/status", "").0 == 401);
    ci.refused("rollback 2", "revoked");
}

#[test]
fn a_shore_that_missed_a_revocation_catches_up_before_it_answers() {
    let mut coast = Coast::running();
    let ci = holder(&coast.harbour, "ci", "release").at(&coast.harbour.api_url("shore-west"));
    coast.harbour.stop("shore-west", Signal::TERM);
    coast.harbour.at_shore("token revoke ci");
    // This order needs etcd, and follows the revocation into it.
    coast.harbour.holder("ana", "view");

    coast.signal_etcd(Signal::STOP);
    coast.harbour.start("shore-west");
    let mut asking = ci.command("status").stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap();
    std::thread::sleep(std::time::Duration::from_millis(500));
    coast.signal_etcd(Signal::CONT);
    assert_eq!(asking.wait().unwrap().code(), Some(1));
    ci.refused("status", "revoked");
}

#[test]
fn a_shore_that_hangs_up_before_it_has_seen_the_token_is_greeted_again() {
    let harbour = Harbour::with_api(&["auk"]);
    harbour.publish(2);
    let answers = std::sync::Arc::new(std::sync::atomic::AtomicU32::new(0));
    let is_cut = move || answers.fetch_add(1, std::sync::atomic::Ordering::Relaxed) < 3;
    let url = crate::api::lossy_relay(harbour.api_address("shore"), is_cut);
    harbour.holder("ci", "release").at(&url).ok("rollback 2");
}
