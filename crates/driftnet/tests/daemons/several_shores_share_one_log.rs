//! Two shores on one real etcd member, with a boat between them. The rig's tests make the members fail too.

use std::{
    fs::{self, File},
    io::{Read, Write},
    net::{SocketAddrV4, TcpStream},
    process::{Child, Command},
    thread,
};

use rustix::process::Signal;
use serde_json::{Value, json};

use crate::{browser::Browser, harbour::Harbour, stations_can_be_watched::http};

pub const SHORES: [&str; 2] = ["shore", "shore-west"];

pub struct Coast {
    pub harbour: Harbour,
    etcd: Child,
}

pub fn etcd_address(harbour: &Harbour, place: u16) -> SocketAddrV4 {
    let shore = harbour.address("shore");
    SocketAddrV4::new(*shore.ip(), shore.port() + 100 + place)
}

fn start_etcd(harbour: &Harbour) -> Child {
    start_etcd_with(harbour, &[])
}

fn start_etcd_with(harbour: &Harbour, more: &[&str]) -> Child {
    let [client, peer] = [0, 1].map(|place| etcd_address(harbour, place));
    let line = format!(
        "--data-dir data --listen-client-urls https://{client} --advertise-client-urls https://{client} \
         --listen-peer-urls http://{peer} --initial-advertise-peer-urls http://{peer} --initial-cluster default=http://{peer} \
         --client-cert-auth --trusted-ca-file etcd-ca.pem --cert-file etcd.pem --key-file etcd.key"
    );
    let mut etcd = Command::new("etcd");
    etcd.args(line.split(' '))
        .args(more)
        .current_dir(harbour.path("etcd"))
        .stderr(File::create(harbour.path("etcd/log")).unwrap());
    harbour.group.spawn(&mut etcd).expect("these tests need Debian's etcd-server")
}

pub fn make_shore(harbour: &Harbour, name: &str) {
    let (own, etcd) = (harbour.address(name), etcd_address(harbour, 0));
    harbour.ok(&format!("new-shore --fleet fleet --name {name} --out {name}"));
    harbour.ok(&format!("certify --fleet fleet {name} --host {} --out {name}/identity", own.ip()));
    let shores = SHORES.map(|shore| harbour.address(shore).to_string());
    harbour.configure(
        name,
        &format!("[backhaul]\nlisten = '{own}'\nshores = {shores:?}\netcd = ['https://{etcd}']"),
    );
    harbour.open_api(name, "");
}

fn at(station: &str, line: &str) -> String {
    format!("{line} --config {station}/driftnet.toml")
}

impl Coast {
    pub fn running() -> Self {
        Self::with_keys(|_| String::new())
    }

    /// `keys` gives further options for `new-fleet`.
    pub fn with_keys(keys: impl FnOnce(&Harbour) -> String) -> Self {
        let mut harbour = Harbour::empty(&["auk", "shore-west"]);
        harbour.write_model(1);
        harbour.ok(&format!("new-fleet fleet --model model1 {}", keys(&harbour)));
        harbour.ok("enrol --fleet fleet --out . auk");
        harbour.configure("auk", "");
        SHORES.iter().for_each(|shore| make_shore(&harbour, shore));
        harbour.ok(&format!("certify --fleet fleet --host {} --out etcd", etcd_address(&harbour, 0).ip()));
        let etcd = start_etcd(&harbour);
        harbour.start_all();
        let coast = Self { harbour, etcd };
        SHORES.iter().for_each(|shore| coast.wait_joined(shore));
        coast
    }

    fn fleet(&self, shore: &str) -> Value {
        self.harbour.status(shore)["fleet"].take()
    }

    fn wait_joined(&self, shore: &str) {
        self.harbour.wait_until(&format!("{shore} reaches etcd and the other shore"), || {
            let shores = &self.fleet(shore)["shores"];
            shores[0]["has_shared_all"] == true
                && shores[0]["log_error"].is_null()
                && shores[1]["is_here"] == false
                && shores[1]["unreachable_s"].is_null()
        });
    }

    fn wait_same_audit(&self) -> Vec<Value> {
        let mut logs = [Value::Null, Value::Null];
        self.harbour.wait_until("both shores have the same audit log", || {
            logs = SHORES.map(|shore| self.fleet(shore)["audit"].take());
            logs[0] == logs[1]
        });
        logs[0].as_array().unwrap().clone()
    }

    /// Fills the audit log with so many orders, and leaves a rollout of version 2 paused.
    fn log_orders(&self, orders: usize) {
        self.harbour.publish(2);
        self.harbour.at_shore("rollout 2 --stages 50,100 --gate");
        for _ in 0..orders / 2 {
            self.harbour.at_shore("rollout 2 resume");
            self.harbour.ok(&at("shore-west", "rollout 2 pause"));
        }
    }

    /// The lines of a shore's archived volumes, sorted.
    fn archived(&self, shore: &str) -> Vec<String> {
        let files = fs::read_dir(self.harbour.path(shore).join("data/audit")).into_iter().flatten();
        let files =
            files.map(|file| file.unwrap().path()).filter(|it| it.extension() == Some("jsonl".as_ref()));
        let text: String = files.map(|file| fs::read_to_string(file).unwrap()).collect();
        let mut lines = Vec::from_iter(text.lines().map(String::from));
        lines.sort();
        lines
    }

    pub fn restart_etcd(&mut self) {
        self.etcd = start_etcd(&self.harbour);
    }

    pub fn force_new_cluster(&mut self) {
        self.etcd = start_etcd_with(&self.harbour, &["--force-new-cluster"]);
    }

    pub fn signal_etcd(&self, signal: Signal) {
        rustix::process::kill_process(rustix::process::Pid::from_child(&self.etcd), signal).unwrap();
    }

    pub fn stop_etcd(&mut self) {
        self.etcd.kill().unwrap();
        self.etcd.wait().unwrap();
    }
}

#[test]
fn of_two_releases_with_one_number_exactly_one_is_published() {
    let coast = Coast::running();
    let harbour = &coast.harbour;
    for version in 2..6 {
        for (shore, model) in SHORES.iter().zip([version, version + 100]) {
            harbour.write_model(model);
            let publish =
                format!("publish model{model} --version {version} --base 1 --key fleet/release.key");
            harbour.ok(&at(shore, &format!("{publish} --out {shore}-{version}")));
        }
        let mut codes = thread::scope(|scope| {
            let import =
                |shore| scope.spawn(move || harbour.run(&at(shore, &format!("import {shore}-{version}"))));
            SHORES.map(import).map(|import| import.join().unwrap().status.code())
        });
        codes.sort();
        assert_eq!(codes, [Some(0), Some(1)]);
    }
    harbour.wait_for("auk", "delivered", 5);
    for station in ["shore", "auk", "shore-west"] {
        assert_eq!(harbour.status(station)["releases"].as_array().unwrap().len(), 5);
    }
}

#[test]
fn a_leader_that_slept_through_a_pause_signs_no_stage() {
    let coast = Coast::running();
    let harbour = &coast.harbour;
    harbour.publish(2);
    let leads = |shore| coast.fleet(shore)["shores"][0]["leads"] == true;
    harbour.wait_until("a shore leads", || SHORES.into_iter().any(leads));
    let [leader, other] = if leads("shore") { SHORES } else { ["shore-west", "shore"] };
    harbour.signal(leader, Signal::STOP);
    harbour.ok(&at(other, "rollout 2 --stages 100"));
    harbour.ok(&at(other, "rollout 2 pause"));
    harbour.signal(leader, Signal::CONT);
    // This order follows whatever the leader does on waking.
    harbour.ok(&at(leader, "rollout 2 pause"));
    let audit = coast.wait_same_audit();
    let mut since_pause = audit.iter().skip_while(|entry| entry["action"] != "paused");
    assert!(since_pause.all(|entry| entry["action"]["staged"].is_null()), "{audit:#?}");

    harbour.signal(leader, Signal::STOP);
    harbour.ok(&at(other, "rollout 2 resume"));
    harbour.wait_running("auk", 2);
}

#[test]
fn without_etcd_a_shore_only_rolls_back_and_then_fills_an_empty_one() {
    let mut coast = Coast::running();
    coast.harbour.release(2);
    coast.harbour.wait_running("auk", 2);
    coast.stop_etcd();
    let harbour = &coast.harbour;
    harbour.write_model(3);
    let publish = at("shore-west", "publish model3 --version 3 --base 1 --key fleet/release.key");
    harbour.refused(&publish, &["reaches no majority", "etcd at"]);
    harbour.refused(&at("shore", "rollout 2"), &["reaches no majority"]);
    harbour.ok(&at("shore-west", "rollback 2"));
    harbour.wait_running("auk", 1);

    fs::remove_dir_all(harbour.path("etcd/data")).unwrap();
    coast.etcd = start_etcd(harbour);
    coast.wait_joined("shore-west");
    assert!(harbour.warnings(&publish).contains("Version 3 is saved at 2 shores"));
    let audit = coast.wait_same_audit();
    let by_operator = |kind: &str| {
        Vec::from_iter(
            audit.iter().filter(|it| it["action"][kind]["by"] == "operator").map(|it| &it["version"]),
        )
    };
    assert_eq!(by_operator("published"), [2, 3]);
    assert_eq!(by_operator("rolled_back"), [2]);
}

#[test]
fn a_new_first_shore_gets_a_log_of_several_volumes_and_the_releases() {
    let mut coast = Coast::running();
    coast.log_orders(1100);
    coast.harbour.stop("shore", Signal::KILL);
    coast.harbour.stop("auk", Signal::KILL);
    fs::remove_dir_all(coast.harbour.path("shore")).unwrap();
    coast.harbour.write_model(3);
    let warnings =
        coast.harbour.warnings(&at("shore-west", "publish model3 --version 3 --key fleet/release.key"));
    assert!(warnings.contains("only one copy of version 3"), "{warnings}");

    make_shore(&coast.harbour, "shore");
    coast.harbour.start("shore");
    coast.harbour.stop("shore-west", Signal::KILL);
    coast.harbour.start("shore-west");
    SHORES.iter().for_each(|shore| coast.wait_joined(shore));
    assert_eq!(coast.wait_same_audit()[0]["action"]["heading"]["volume"], 2);
    assert_eq!(coast.fleet("shore")["rollout"]["paused"], true);
    coast.harbour.wait_for("shore", "built", 3);
}

#[test]
fn the_archived_volumes_outlast_etcd_and_every_shore() {
    let mut coast = Coast::running();
    coast.log_orders(1600);
    coast.harbour.wait_until("two volumes are archived", || coast.archived("shore").len() >= 1000);
    coast.wait_same_audit();
    let archived = coast.archived("shore");
    coast.stop_etcd();
    fs::remove_dir_all(coast.harbour.path("etcd/data")).unwrap();
    coast.restart_etcd();

    for shore in ["shore-west", "shore"] {
        coast.harbour.stop(shore, Signal::KILL);
        fs::remove_dir_all(coast.harbour.path(shore)).unwrap();
        make_shore(&coast.harbour, shore);
        coast.harbour.start(shore);
        coast.wait_joined(shore);
        coast
            .harbour
            .wait_until("the new shore has each archived entry once", || coast.archived(shore) == archived);
    }
    assert_eq!(coast.wait_same_audit()[0]["action"]["heading"]["volume"], 3);
}

#[test]
fn a_gateway_needs_its_own_certificate_and_gets_nothing_once_revoked() {
    let mut coast = Coast::running();
    let harbour = &mut coast.harbour;
    let (own, shore) = (harbour.address("auk"), harbour.address("shore"));
    let (bind, nobody) = (etcd_address(harbour, 2), etcd_address(harbour, 3));
    harbour.configure_radio(
        "auk",
        &format!(
            "kind = 'links'\nbind = '{bind}'\nneighbours = ['{nobody}']\n[backhaul]\nshores = ['{shore}']"
        ),
    );
    let restart_until = |harbour: &mut Harbour, logged: &str| {
        harbour.stop("auk", Signal::KILL);
        harbour.start("auk");
        harbour.wait_until(logged, || harbour.read("auk/log").contains(logged));
    };
    restart_until(harbour, "`driftnet certify` writes it");
    harbour.release(2);

    harbour.copy("fleet", "other");
    fs::remove_file(harbour.path("other/backhaul-ca.key")).unwrap();
    harbour.ok("certify --fleet other auk --out auk/identity");
    harbour.copy("shore/identity/backhaul-ca.pem", "auk/identity");
    restart_until(harbour, "cannot reach a shore");
    let (mut stranger, mut answer) = (TcpStream::connect(shore).unwrap(), Vec::new());
    stranger.write_all(b"GET / HTTP/1.0\r\n\r\n").unwrap();
    let _ = stranger.read_to_end(&mut answer);
    assert!(answer.len() <= 7, "more than a TLS alert: {answer:?}");
    assert_eq!(harbour.status("auk")["records"], 0);

    harbour.refused(
        &format!("certify --fleet fleet auk --host {} --out auk/identity", own.ip()),
        &["must not reach etcd"],
    );
    harbour.ok("certify --fleet fleet auk --out auk/identity");
    restart_until(harbour, "connected on the backhaul");
    harbour.wait_until("shore hears that the gateway runs version 2", || {
        harbour.status("shore")["fleet"]["boats"][0]["report"]["state"]["running"] == 2
    });
    assert!(harbour.at_shore("status").contains("Gateways: auk."));

    harbour.ok("revoke --fleet fleet auk");
    harbour.at_shore("import fleet/amendments");
    harbour.publish(3);
    restart_until(harbour, "lost a connection on the backhaul");
    assert_eq!(harbour.count("auk", "heard_release", 3), 0);
    assert_eq!(harbour.status("shore")["fleet"]["gateways"], json!([]));
}

#[test]
fn etcd_takes_no_certificate_of_the_backhaul_and_a_shore_does_not_run_without_etcd() {
    let mut coast = Coast::running();
    coast.harbour.stop("shore-west", Signal::KILL);
    for kind in ["pem", "key"] {
        coast.harbour.copy(
            &format!("shore-west/identity/backhaul.{kind}"),
            &format!("shore-west/identity/etcd.{kind}"),
        );
    }
    coast.harbour.start("shore-west");
    coast.harbour.publish(2);
    coast.harbour.refused(&at("shore-west", "stage 2 --percent 100"), &["reaches no majority"]);
    assert_eq!(coast.fleet("shore-west")["audit"], json!([]));

    for shore in SHORES {
        coast.harbour.stop(shore, Signal::KILL);
        coast.harbour.configure(shore, "");
        coast.harbour.refused(&at(shore, "shore"), &["one of several", "`etcd`"]);
    }
    coast.harbour.refused("new-shore --fleet fleet --name west --out west", &["begin with"]);
    coast.harbour.refused("enrol --fleet fleet --out boats shore-west", &["already in the fleet"]);
    coast.harbour.refused("certify --fleet fleet shore-east --out east", &["not in the fleet"]);
}

#[test]
fn a_track_that_one_shore_takes_is_steered_from_either() {
    let coast = Coast::running();
    let harbour = &coast.harbour;
    let sorts = |version: u32| {
        let runs = || harbour.status("auk")["tracks"]["sorter"]["running"] == version;
        harbour.wait_until(&format!("auk runs version {version} of the sorter"), runs);
    };
    (11..=12).for_each(|model| harbour.write_model(model));
    harbour.ok("label auk --add gpu --fleet fleet");
    harbour.ok("new-track sorter --fleet fleet --model model11 --only gpu --config shore/driftnet.toml");
    harbour.ok(&at("shore-west", "import fleet/sorter.track"));
    sorts(1);
    harbour.release(2);
    harbour.ok(&at("shore", "publish model12 --version 2 --track sorter --key fleet/release.key"));
    harbour.ok(&at("shore-west", "rollout 2 --stages 100 --track sorter"));
    sorts(2);
    harbour.ok(&at("shore", "rollback 2 --track sorter"));
    sorts(1);
    harbour.wait_running("auk", 2);
    coast.wait_same_audit();
}

#[test]
fn the_metrics_and_the_dashboard_show_the_shores() {
    let mut coast = Coast::running();
    // The metrics are worked out once a second.
    let wait_for = |coast: &Coast, lines: [&str; 2]| {
        coast.harbour.wait_until(&lines.join(" and "), || {
            let metrics = http(&coast.harbour, "shore", "GET /metrics", "", "");
            lines.iter().all(|line| metrics.contains(&format!("\ndriftnet_{line}\n")))
        });
    };
    wait_for(&coast, ["shores_reachable 2", "shore_has_majority 1"]);
    coast.harbour.stop("shore-west", Signal::KILL);
    coast.stop_etcd();
    wait_for(&coast, ["shores_reachable 1", "shore_has_majority 0"]);
    let link = coast.harbour.at_shore("dashboard");
    let Some(page) = Browser::open_at(&coast.harbour, link.trim()) else { return };
    page.wait_for("#headline", "Shore shore-west has been out of reach");
    assert!(page.text("#headline").contains("The first shore (this one) reaches no majority"));
}

#[test]
fn a_track_that_one_shore_took_is_rolled_out_and_recalled_by_the_other() {
    let mut coast = Coast::running();
    let harbour = &mut coast.harbour;
    harbour.stop("auk", Signal::KILL);
    let health = "if grep -q 13 $DRIFTNET_CURRENT/name; then echo 0.1; else echo 0.9; fi";
    harbour.configure("auk", &format!("[tracks.sorter]\nhealth = '{health}'\nhealth_every = '1s'"));
    harbour.start("auk");
    [11, 12, 13].into_iter().for_each(|model| harbour.write_model(model));
    harbour.at_shore("new-track sorter --fleet fleet --model model11");
    harbour.at_shore("import fleet/sorter.track");
    let publish = |version| {
        format!("publish model1{version} --version {version} --key fleet/release.key --track sorter")
    };
    assert!(harbour.warnings(&at("shore", &publish(2))).contains("saved at 2 shores"));
    harbour.at_shore("rollout 2 --stages 100 --soak 5s --track sorter");
    harbour.stop("shore", Signal::KILL);

    harbour.ok(&at("shore-west", "rollout 2 wait --timeout 3m --track sorter"));
    harbour.ok(&at("shore-west", &publish(3)));
    let sick = harbour
        .run(&at("shore-west", "rollout 3 --stages 100 --soak 60s --wait --timeout 3m --track sorter"));
    assert_eq!(sick.status.code(), Some(3), "{sick:?}");
    assert_eq!(coast.fleet("shore-west")["shores"][0]["holds"], json!([]));
}

#[test]
fn a_release_whose_only_copy_went_with_its_shore_is_not_the_next_ones_base() {
    let mut coast = Coast::running();
    coast.harbour.publish(2);
    coast.harbour.stop("auk", Signal::KILL);
    coast.harbour.stop("shore-west", Signal::KILL);
    coast.harbour.publish(3);
    coast.harbour.stop("shore", Signal::KILL);

    let harbour = &mut coast.harbour;
    harbour.start("shore-west");
    harbour.start("auk");
    harbour.wait_for("shore-west", "heard_release", 3);
    harbour.write_model(4);
    let warnings = harbour.warnings(&at("shore-west", "publish model4 --version 4 --key fleet/release.key"));
    assert!(warnings.contains("so the base is version 2"), "{warnings}");
    harbour.ok(&at("shore-west", "stage 4 --percent 100"));
    harbour.wait_running("auk", 4);
}

#[test]
fn a_leader_whose_signer_fails_leaves_the_rollout_to_the_other_shore() {
    let coast = Coast::with_keys(|it| {
        format!("--rollout-public kms.pub --rollout-signer {}", it.make_signing_command("kms"))
    });
    let harbour = &coast.harbour;
    harbour.set_fault("kms", "sleep 15");
    harbour.release(2);
    harbour.wait_running("auk", 2);

    harbour.publish(3);
    let leads = |shore| coast.fleet(shore)["shores"][0]["leads"] == true;
    harbour.wait_until("a shore leads", || SHORES.into_iter().any(leads));
    let [leader, other] = if leads("shore") { SHORES } else { ["shore-west", "shore"] };
    harbour.set_fault("kms", &format!("case $PWD in */{leader}/identity) exit 9; esac"));
    harbour.refused(&at(leader, "stage 3 --percent 100"), &["nothing was signed", "exit status: 9"]);
    harbour.ok(&at(leader, "rollout 3 --stages 100"));
    harbour.wait_running("auk", 3);
    assert!(
        leads(other) && harbour.ok(&at(other, "status")).contains(&format!("{leader} gets no signature"))
    );
}
