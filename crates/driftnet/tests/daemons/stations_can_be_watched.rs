//! The dashboard, the metrics, and the command line's output for programs.

use std::{
    fs,
    io::{self, BufRead, BufReader, Read, Write},
    net::TcpStream,
    process::{Command, Stdio},
};

use rustix::process::Signal;
use serde_json::Value;

use crate::faulty_disk::{Calls, EIO, FaultyDisk};
use crate::harbour::{DRIFTNET, Harbour};

/// Returns the whole reply. `Host` is the address unless `headers` has one.
pub fn http(harbour: &Harbour, station: &str, line: &str, headers: &str, body: &str) -> String {
    let address = harbour.events(station, "serving")[0]["address"].as_str().unwrap().to_owned();
    let host = if headers.contains("Host:") { String::new() } else { format!("Host: {address}\r\n") };
    let (mut stream, mut reply) = (TcpStream::connect(&address).unwrap(), String::new());
    let fixed =
        format!("Content-Type: application/json\r\nContent-Length: {}\r\nConnection: close", body.len());
    stream.write_all(format!("{line} HTTP/1.1\r\n{host}{headers}{fixed}\r\n\r\n{body}").as_bytes()).unwrap();
    stream.read_to_string(&mut reply).unwrap();
    reply
}

fn bearer(harbour: &Harbour) -> String {
    format!("Authorization: Bearer {}\r\n", harbour.at_shore("dashboard").trim().split_once('#').unwrap().1)
}

#[test]
fn a_recall_alerts_until_the_next_release() {
    let mut harbour = Harbour::new(&["auk"]);
    harbour.configure(
        "auk",
        "[detector]\nhealth = 'test $DRIFTNET_VERSION != 2 && echo 0.9'\nhealth_every = '1s'",
    );
    harbour.start_all();
    harbour.publish(2);
    harbour.at_shore("rollout 2 --stages 50,100 --soak 6s");
    let is_warning =
        |line: &Value| line["level"] == "warn" && line["entry"]["action"]["alerted"]["recalled"] == 2;
    harbour.wait_until("it is logged", || harbour.events("shore", "audit").iter().any(is_warning));
    let metrics = || http(&harbour, "shore", "GET /metrics", "", "");
    let recalls = |count: u8| metrics().contains(&format!("driftnet_alerts{{reason=\"recalled\"}} {count}"));
    harbour.wait_until("the metrics show it", || recalls(1));
    for shown in [harbour.at_shore("status"), http(&harbour, "shore", "GET /fleet", "", "")] {
        assert!(shown.contains("ALERT: version 2 was recalled"), "{shown}");
    }
    harbour.release(3);
    harbour.wait_until("it is over", || recalls(0));
}

#[test]
fn the_transfer_is_counted_everywhere_and_logged_on_request() {
    let mut harbour = Harbour::new(&["auk"]);
    harbour.configure("auk", "[transfer]\nstrategy = 'pull'");
    harbour.configure("shore", "[transfer]\nstrategy = 'pull'");
    let config = format!("log.level = 'debug'\n{}", harbour.read("shore/driftnet.toml"));
    fs::write(harbour.path("shore/driftnet.toml"), config).unwrap();
    harbour.start_all();
    harbour.publish(2);
    harbour.wait_for("auk", "delivered", 2);

    harbour.wait_until("shore has logged an answer", || !harbour.events("shore", "pull_answer").is_empty());
    assert!(harbour.events("shore", "pull_answer")[0]["symbols"].is_u64());
    assert!(harbour.at_shore("status --transfer").contains("  pull_answer"));
    let metrics = http(&harbour, "shore", "GET /metrics", "", "");
    assert!(metrics.contains(r#"driftnet_transfer_events_total{event="pull_answer"}"#), "{metrics}");
    assert!(harbour.status("auk")["transfer"]["pull_ask"].is_u64());
    assert!(harbour.events("auk", "pull_ask").is_empty());
}

#[test]
fn what_the_operator_hands_to_shore_is_audited() {
    let mut harbour = Harbour::new(&["auk"]);
    harbour.start("shore");
    harbour.publish(2);
    harbour.at_shore("rollback 2");
    harbour.ok("revoke auk --fleet fleet");
    harbour.at_shore("import fleet/amendments");
    let log = harbour.at_shore("status --audit");
    for entry in ["published by the operator", "rolled back by the operator", "amendment 1"] {
        assert!(log.contains(entry), "{log}");
    }
}

#[test]
fn only_the_token_from_the_dashboards_own_page_changes_anything() {
    let mut harbour = Harbour::running(&["auk"]);
    let old = bearer(&harbour);
    harbour.stop("shore", Signal::KILL);
    harbour.start("shore");
    harbour.release(2);
    harbour.wait_running("auk", 2);
    let (token, abort) =
        (bearer(&harbour), |headers: &str| http(&harbour, "shore", "POST /order", headers, r#"{"Abort":2}"#));
    for (headers, status) in [
        (String::new(), 401),
        (old, 401),
        (format!("{token}Origin: http://elsewhere.example\r\n"), 403),
        (format!("{token}Origin: null\r\n"), 403),
        (format!("{token}Host: rebound.example\r\nOrigin: http://rebound.example\r\n"), 403),
    ] {
        assert!(abort(&headers).starts_with(&format!("HTTP/1.1 {status}")), "{headers}");
    }
    assert!(
        http(&harbour, "shore", "GET /fleet", "Host: rebound.example\r\n", "").starts_with("HTTP/1.1 403")
    );
    assert!(http(&harbour, "shore", "GET /", "", "").contains("frame-ancestors 'none'"));
    assert_eq!(harbour.count("shore", "heard_rollback", 2), 0);

    assert!(abort(&token).starts_with("HTTP/1.1 204"));
    harbour.wait_running("auk", 1);
    assert!(http(&harbour, "auk", "POST /order", &token, r#"{"Abort":2}"#).starts_with("HTTP/1.1 404"));
}

#[test]
fn the_dashboard_says_if_no_other_station_has_its_rollback() {
    let mut harbour = Harbour::new(&["auk"]);
    harbour.start("shore");
    harbour.publish(2);
    let reply = http(&harbour, "shore", "POST /order", &bearer(&harbour), r#"{"Abort":2}"#);
    assert!(reply.starts_with("HTTP/1.1 204") && reply.contains("no other station"), "{reply}");
}

#[test]
fn the_dashboard_tells_an_unsynced_order_from_a_refused_one() {
    let (mut harbour, disk) = (Harbour::new(&["auk"]), FaultyDisk::new());
    harbour.start_with("shore", disk.driftnet());
    harbour.publish(2);
    harbour.at_shore("rollout 2");
    let _failing = ["shore/data/records", "shore/second"].map(|path| disk.fault(Calls::CHANGE, path, EIO));
    for (order, status) in [(r#"{"Pause":2}"#, 507), (r#"{"Resume":2}"#, 409)] {
        let reply = http(&harbour, "shore", "POST /order", &bearer(&harbour), order);
        assert!(reply.starts_with(&format!("HTTP/1.1 {status}")), "{reply}");
    }
}

#[test]
fn boats_and_shore_have_metrics() {
    let harbour = Harbour::running(&["auk"]);
    harbour.release(2);
    for (station, line) in [("auk", "running_version 2"), ("shore", r#"fleet_running{version="2"} 1"#)] {
        let has_line =
            || http(&harbour, station, "GET /metrics", "", "").contains(&format!("\ndriftnet_{line}\n"));
        harbour.wait_until(line, has_line);
    }
}

#[test]
fn a_browser_shows_the_fleet() {
    if Command::new("chromium").arg("--version").output().is_err() {
        assert!(std::env::var_os("CI").is_none(), "the dashboard's page needs chromium");
        // Not `eprintln!`, which the test runner hides when a test passes.
        return io::stderr().write_all(b"skipped: the dashboard's page needs chromium\n").unwrap();
    }
    let harbour = Harbour::running(&["auk", "brant"]);
    harbour.publish(2);
    harbour.at_shore("rollout 2 --stages 50,100 --pin auk");
    let reported = || http(&harbour, "shore", "GET /fleet", "", "").contains("waiting for a stage");
    harbour.wait_until("both have reported", reported);
    harbour.wait_until("the first stage is shown", || {
        http(&harbour, "shore", "GET /fleet", "", "").contains(r#""staged_percent":50"#)
    });
    let mut browser = Command::new("chromium");
    browser.args(["--headless", "--no-sandbox", "--virtual-time-budget=3000", "--dump-dom"]);
    browser.arg(format!("--user-data-dir={}", harbour.path("browser").display()));
    browser.arg(harbour.at_shore("dashboard").trim());
    let mut look = || String::from_utf8(browser.output().unwrap().stdout).unwrap();
    let page = look();
    for text in
        ["Promote to 100%", "Runs 1, waiting for a stage of 2", "Delivery of version 2", "Rollout begun"]
    {
        assert!(page.contains(text), "{text} is not in {page}");
    }

    harbour.at_shore("stage 2 --percent 100");
    harbour.release(3);
    harbour.at_shore("rollback 3");
    harbour.wait_until("the recall is shown", || {
        http(&harbour, "shore", "GET /fleet", "", "").contains(r#""recall":{"#)
    });
    harbour.wait_until("the boats are back", || {
        http(&harbour, "shore", "GET /fleet", "", "").contains("Back on version 2")
    });
    let page = look();
    assert!(
        page.contains("It was rolled back by the operator (tester)") && page.contains("Back on version 2"),
        "{page}"
    );
    assert!(
        page.contains(r#"<button class="" data-meaning="2 Roll back 2"#),
        "its button must be plain: {page}"
    );
}

#[test]
fn every_command_can_answer_in_json() {
    let harbour = Harbour::running(&["auk"]);
    harbour.write_model(2);
    let at_shore = [
        "publish model2 --version 2 --key fleet/release.key",
        "rollout 2",
        "rollout 2 pause",
        "stage 2 --percent 100",
        "status --boats",
        "status --audit",
        "dashboard",
        "rollback 2",
        "export records",
        "import records",
    ];
    let elsewhere = [
        "hold 1m --config auk/driftnet.toml",
        "new-fleet other --model model1",
        "enrol --fleet other --out . tern",
        "new-shore --fleet other --out other-shore",
        "recover --config tern/driftnet.toml",
        "rotate --fleet fleet --records records release rollout",
        "revoke --fleet fleet shore",
    ];
    let at_shore = at_shore.map(|line| format!("{line} --config shore/driftnet.toml"));
    for line in at_shore.iter().map(String::as_str).chain(elsewhere) {
        let answer = harbour.ok(&format!("{line} --json"));
        assert!(
            serde_json::from_str::<Value>(&answer).is_ok_and(|json| json.is_object()),
            "{line}: {answer}"
        );
    }
    assert!(harbour.ok("completions bash").contains("--watch"));
}

#[test]
fn a_watch_outlasts_a_restart() {
    let mut harbour = Harbour::running(&["auk"]);
    let mut watch = Command::new(DRIFTNET);
    watch.args(["status", "--watch", "--json"]).current_dir(harbour.path("auk")).stdout(Stdio::piped());
    let mut watch = harbour.group.spawn(&mut watch).unwrap();
    let mut lines = BufReader::new(watch.stdout.take().unwrap()).lines();
    let mut wait_for = |text| assert!(lines.any(|line| line.unwrap().contains(text)));
    wait_for(r#""name":"auk""#);
    harbour.stop("auk", Signal::KILL);
    wait_for("is not running");
    harbour.start("auk");
    wait_for(r#""name":"auk""#);
    drop(lines);
    assert!(watch.wait().unwrap().success());
}

/// The page says that boats are back on an older version only if the recalled one was staged.
#[test]
fn a_recall_says_whether_it_was_staged_and_after_a_rotation_how_far() {
    let harbour = Harbour::running(&["auk"]);
    let fleet = || http(&harbour, "shore", "GET /fleet", "", "");
    let was_staged = |version: u32| {
        let recall = format!(r#""recall":{{"version":{version},"#);
        harbour.wait_until("the recall is shown", || fleet().contains(&recall));
        fleet().contains(r#""was_staged":true"#)
    };
    harbour.publish(2);
    harbour.at_shore("rollback 2");
    assert!(!was_staged(2));

    harbour.release(3);
    harbour.at_shore("rollback 3");
    harbour.at_shore("export records --records-only");
    harbour.ok("rotate --fleet fleet --records records release");
    harbour.at_shore("import fleet/amendments");
    for station in ["shore", "auk"] {
        harbour.wait_until("the rotation has come", || harbour.status(station)["amendments"] == 1);
        let release = &harbour.status(station)["releases"][0];
        assert!(release["rolled_back"] == true && release["staged_percent"] == 100.0, "{station}: {release}");
    }
    harbour.wait_until("the page has the rotation", || fleet().contains("amendment 1"));
    assert!(was_staged(3), "the rotation hid that it was staged");
}
