//! What the commands and the API say at a shore that cannot prove that it is current.

use std::{fs, process::Command, thread, time::Duration};

use rustix::process::Signal;

use crate::{
    api::answer_of,
    harbour::Harbour,
    several_shores_share_one_log::{Coast, SHORES, etcd_address},
};

const SHORE: &str = "--config shore/driftnet.toml";

fn restore(harbour: &mut Harbour) {
    harbour.stop("shore", Signal::KILL);
    fs::remove_dir_all(harbour.path("shore")).unwrap();
    harbour.ok("restore copy --out shore");
    harbour.start("shore");
}

fn doubt(harbour: &Harbour) -> serde_json::Value {
    harbour.status("shore")["fleet"]["may_be_old"]["because"].clone()
}

#[test]
fn a_restored_shore_takes_no_release_by_api_until_the_operator_vouches() {
    let mut harbour = Harbour::with_api(&["auk"]);
    let pipeline = harbour.holder("ci", "release");
    harbour.write_model(2);
    harbour.at_shore("publish model2 --key fleet/release.key --out second");
    harbour.at_shore("backup copy");
    harbour.stop("auk", Signal::KILL);
    restore(&mut harbour);
    harbour.at_shore("token confirm");
    let post = || {
        answer_of(
            pipeline.curl_command("POST /v1/releases").args(["--data-binary", "@second"]).output().unwrap(),
        )
    };
    for (status, body) in [post(), pipeline.curl("GET /v1/records", "")] {
        assert!(status >= 400 && body.to_string().contains("since it was restored"), "{status} {body}");
    }
    pipeline.refused("vouch", "admin");
    harbour.at_shore("vouch");
    assert_eq!(post().0, 204);
}

#[test]
fn a_lone_shore_that_no_boat_has_answered_exports_nothing_to_build_on() {
    let mut harbour = Harbour::new(&["auk"]);
    harbour.start_all();
    harbour.publish(2);
    harbour.wait_until("shore has saved a checkpoint", || harbour.path("shore/data/checkpoint").exists());
    harbour.stop("auk", Signal::KILL);
    harbour.stop("shore", Signal::TERM);
    harbour.start("shore");
    assert_eq!(doubt(&harbour), "unanswered");
    assert!(harbour.warnings(&format!("export records --records-only {SHORE}")).contains("may be old"));
    harbour.refused("rotate --fleet fleet --records records release", &["may be old"]);

    harbour.start("auk");
    harbour.wait_until("auk has answered", || doubt(&harbour).is_null());
    harbour.at_shore("export later --records-only");
    harbour.ok("rotate --fleet fleet --records later release");
}

#[test]
fn a_shore_that_has_just_lost_etcd_gives_no_answer_but_a_rollback() {
    let coast = Coast::running();
    let harbour = &coast.harbour;
    harbour.publish(2);
    harbour.at_shore("rollout 2 --stages 100 --soak 1h");
    harbour.publish(3);
    coast.signal_etcd(Signal::STOP);
    let wait = |version| harbour.run(&format!("rollout {version} wait --timeout 20s {SHORE}")).status.code();
    thread::scope(|scope| {
        scope.spawn(|| assert_eq!(wait(3), Some(4)));
        scope.spawn(|| {
            harbour.refused(&format!("publish model3 --key fleet/release.key {SHORE}"), &["no majority"])
        });
        for line in ["export records", "backup copy"] {
            scope.spawn(move || {
                assert!(harbour.warnings(&format!("{line} {SHORE}")).contains("no majority"), "{line}")
            });
        }
        assert_eq!(doubt(harbour), "cut_off");
    });
    harbour.refused("rotate --fleet fleet --records records release", &["may be old"]);
    harbour.refused(
        &format!("publish model2 --records records --base-model model3 --dry-run {SHORE}"),
        &["may be old"],
    );
    harbour.ok("import records --config auk/driftnet.toml");

    harbour.ok("rollback 2 --config shore-west/driftnet.toml");
    assert_eq!(wait(2), Some(3));
}

#[test]
fn each_part_of_its_state_is_marked() {
    let coast = Coast::running();
    let admin = coast.harbour.holder("ana", "admin");
    coast.harbour.wait_until("no mark is shown", || admin.json("status --audit")["may_be_old"].is_null());
    coast.signal_etcd(Signal::STOP);
    for line in ["status --audit", "status --boats", "token list"] {
        assert_eq!(admin.json(line)["may_be_old"]["because"], "cut_off", "{line}");
        assert!(admin.ok(line).contains("may be old"), "{line}");
    }
    for route in ["audit", "boats", "releases", "tokens"] {
        assert_eq!(
            admin.curl(&format!("GET /v1/{route}"), "").1["may_be_old"]["because"],
            "cut_off",
            "{route}"
        );
    }
}

#[test]
fn more_waits_than_a_token_has_room_for_all_hear_of_its_rollback() {
    let coast = Coast::running();
    coast.harbour.publish(2);
    coast.harbour.at_shore("rollout 2 --stages 100 --soak 1h");
    let job = coast.harbour.holder("ci", "release");
    coast.signal_etcd(Signal::STOP);
    thread::scope(|scope| {
        let waits = [(); 12].map(|()| scope.spawn(|| job.run("rollout 2 wait --timeout 3m").status.code()));
        thread::sleep(Duration::from_secs(2));
        job.ok("rollback 2");
        assert_eq!(waits.map(|wait| wait.join().unwrap()), [Some(3); 12]);
    });
}

#[test]
fn its_export_carries_a_rollback_across_a_withdrawal_that_it_missed() {
    let mut coast = Coast::running();
    coast.harbour.publish(2);
    coast.harbour.publish(3);
    coast.harbour.at_shore("export records --records-only");
    coast.harbour.stop("auk", Signal::TERM);
    coast.signal_etcd(Signal::STOP);
    let harbour = &mut coast.harbour;
    harbour.at_shore("rollback 2");
    assert!(harbour.warnings(&format!("export stick {SHORE}")).contains("no majority"));
    harbour.ok("import stick --config shore-west/driftnet.toml");

    harbour.ok("rotate --fleet fleet --records records release --withdraw 3");
    let read = |name: &str, known: Option<driftnet_node::Ledgers>| {
        let file = std::fs::File::open(harbour.path(name)).unwrap();
        driftnet::BundleReader::new(file, known.as_ref().map(|it| it.trust().clone()))?.merge_into(known)
    };
    let rotated = read("fleet/amendments", Some(read("records", None).unwrap())).unwrap();
    let merged = read("stick", Some(rotated)).unwrap();
    assert_eq!(Vec::from_iter(merged.main().live().map(|it| it.version.0)), [1]);
}

#[test]
fn a_repeated_publish_waits_for_the_second_copy_as_the_first_did() {
    let coast = Coast::running();
    let harbour = &coast.harbour;
    let chunks = harbour.path("shore-west/data/chunks");
    let _ = fs::remove_dir_all(&chunks);
    std::os::unix::fs::symlink("/proc", &chunks).unwrap();
    harbour.write_model(2);
    for _ in 0..2 {
        assert_eq!(
            harbour.run(&format!("publish model2 --key fleet/release.key {SHORE}")).status.code(),
            Some(8)
        );
    }
}

#[test]
fn a_forced_cluster_is_in_doubt_until_every_shore_is_back() {
    let mut coast = Coast::running();
    let [first, client, peer] = [0, 4, 5].map(|place| etcd_address(&coast.harbour, place));
    let folder = coast.harbour.path("etcd");
    let add = format!(
        "--endpoints https://{first} --cacert etcd-ca.pem --cert etcd.pem --key etcd.key --command-timeout 60s \
         member add second --peer-urls http://{peer}"
    );
    assert!(
        Command::new("etcdctl").args(add.split(' ')).current_dir(&folder).output().unwrap().status.success()
    );
    let join = format!(
        "--name second --data-dir second --listen-client-urls http://{client} --advertise-client-urls http://{client} \
         --listen-peer-urls http://{peer} --initial-advertise-peer-urls http://{peer} --initial-cluster-state existing \
         --initial-cluster default=http://{},second=http://{peer}",
        etcd_address(&coast.harbour, 1)
    );
    let log = fs::File::create(folder.join("second.log")).unwrap();
    let mut second = coast
        .harbour
        .group
        .spawn(Command::new("etcd").args(join.split(' ')).current_dir(&folder).stderr(log))
        .unwrap();
    // A shore that starts lists the members at once, and renews the seal before it takes an order.
    coast.harbour.stop("shore-west", Signal::KILL);
    coast.harbour.stop("shore", Signal::KILL);
    coast.harbour.start("shore");
    coast.harbour.wait_until("shore takes an order", || {
        coast.harbour.run(&format!("token create ci --role view {SHORE}")).status.success()
    });

    coast.harbour.stop("shore", Signal::KILL);
    second.kill().unwrap();
    second.wait().unwrap();
    coast.stop_etcd();
    coast.force_new_cluster();
    coast.harbour.start("shore");
    coast.harbour.wait_until("shore has read the log", || doubt(&coast.harbour) != "cut_off");
    assert_eq!(doubt(&coast.harbour), "unmerged");
    let waited = coast.harbour.run(&format!("rollout 2 wait --timeout 45s {SHORE}"));
    assert_eq!(waited.status.code(), Some(4), "{waited:?}");
    coast.harbour.start("shore-west");
    coast.harbour.wait_until("the doubt has ended", || doubt(&coast.harbour).is_null());
}

#[test]
fn a_dead_member_of_etcd_is_named_though_no_shore_uses_it() {
    let mut coast = Coast::running();
    let (harbour, file) = (&mut coast.harbour, format!("{}/driftnet.toml", SHORES[0]));
    let [live, dead] = [0, 4].map(|place| etcd_address(harbour, place));
    let config = harbour.read(&file).replace(&format!("{live}'"), &format!("{live}', '{dead}'"));
    fs::write(harbour.path(file), config).unwrap();
    harbour.stop("shore", Signal::KILL);
    harbour.start("shore");
    let names = |member| harbour.at_shore("status").contains(&format!("the etcd member at {member}"));
    harbour.wait_until("shore alerts", || names(dead));
    assert!(!names(live));
}

#[test]
fn a_restored_shore_lists_a_boat_on_a_version_that_was_withdrawn_since_the_backup() {
    let mut harbour = Harbour::running(&["auk", "brant"]);
    harbour.at_shore("backup copy");
    harbour.release(2);
    ["auk", "brant"].iter().for_each(|boat| harbour.wait_running(boat, 2));
    harbour.stop("brant", Signal::KILL);
    harbour.at_shore("export records --records-only");
    harbour.ok("rotate --fleet fleet --records records release --withdraw 2");
    harbour.at_shore("import fleet/amendments --withdraw");
    harbour.wait_running("auk", 1);
    restore(&mut harbour);
    harbour.wait_until("shore lists brant", || {
        harbour.at_shore("status").lines().any(|line| line.contains("not reverted") && line.contains("brant"))
    });
    assert_eq!(doubt(&harbour), "few_boats");
}

#[test]
fn a_publish_can_be_repeated_once_its_base_is_withdrawn() {
    let harbour = Harbour::running(&["auk"]);
    (2..=3).for_each(|version| harbour.publish(version));
    harbour.wait_for("shore", "built", 3);
    harbour.at_shore("export records --records-only");
    harbour.ok("rotate --fleet fleet --records records release --withdraw 2");
    harbour.at_shore("import fleet/amendments --withdraw");
    assert!(harbour.at_shore("publish model3 --key fleet/release.key").contains("already published"));
}

#[test]
fn the_loser_of_a_race_to_publish_is_not_told_that_shore_lost_a_release() {
    let harbour = Harbour::running(&["auk"]);
    harbour.write_model(3);
    // The loser reads its key after the ledger, so a pipe holds it just there.
    assert!(Command::new("mkfifo").arg(harbour.path("fleet/slow.key")).status().unwrap().success());
    thread::scope(|scope| {
        scope.spawn(|| {
            harbour.refused(&format!("publish model3 --key fleet/slow.key {SHORE}"), &["another run"])
        });
        let mut pipe = fs::File::create(harbour.path("fleet/slow.key")).unwrap();
        harbour.publish(2);
        std::io::copy(&mut fs::File::open(harbour.path("fleet/release.key")).unwrap(), &mut pipe).unwrap();
    });
}
