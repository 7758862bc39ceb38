use std::{
    fs,
    io::{BufRead, BufReader, Read, Write},
    net::TcpListener,
    process::Command,
    sync::Arc,
    thread,
    time::Duration,
};

use rustix::process::Signal;
use serde_json::Value;

use crate::{
    faulty_disk::{Calls, EIO, Effect, FaultyDisk},
    harbour::{DRIFTNET, Harbour},
    several_shores_share_one_log::{Coast, make_shore},
    stations_can_be_watched::http,
};

/// Notes each notification in `woken`, but only while the link is up.
const COMMAND: &str = r#"command = 'test ! -e down && echo "$DRIFTNET_KIND $DRIFTNET_TEXT" >> woken'"#;

fn wait_woken(harbour: &Harbour, text: &str) {
    harbour.wait_until(&format!("someone is told {text}"), || harbour.read("shore/woken").contains(text));
}

/// Takes one request, and returns its body.
fn answer(listener: &TcpListener, status: &str) -> Value {
    answer_with(listener, status, "")
}

fn answer_with(listener: &TcpListener, status: &str, reason: &str) -> Value {
    let mut request = BufReader::new(listener.accept().unwrap().0);
    let head: Vec<_> =
        request.by_ref().lines().map(Result::unwrap).take_while(|line| !line.is_empty()).collect();
    let len = head
        .iter()
        .find_map(|line| Some(line.to_lowercase().strip_prefix("content-length: ")?.to_owned()))
        .unwrap();
    let mut body = vec![0; len.parse().unwrap()];
    request.read_exact(&mut body).unwrap();
    write!(
        request.get_mut(),
        "HTTP/1.1 {status}\r\nLocation: /login\r\nContent-Length: {}\r\n\r\n{reason}",
        reason.len()
    )
    .unwrap();
    serde_json::from_slice(&body).unwrap()
}

#[test]
fn a_recall_waits_for_no_link_and_is_told_after_a_kill() {
    let mut harbour = Harbour::new(&["auk", "brant"]);
    // The listener takes connections and answers none, so the webhook hangs from the first notification on.
    let deaf = TcpListener::bind("127.0.0.1:0").unwrap();
    let webhook = format!("webhook = 'http://{}/'", deaf.local_addr().unwrap());
    harbour.configure("shore", &format!("[notify]\nlimit = '1h'\n{COMMAND}\n{webhook}"));
    for boat in ["auk", "brant"] {
        let health = "health = '[ $DRIFTNET_VERSION != 3 ] && echo 0.95'\nhealth_every = '1s'";
        harbour.configure(boat, &format!("[detector]\n{health}"));
    }
    harbour.start_all();
    harbour.write_model(2);
    harbour.at_shore("publish model2 --version 2 --key fleet/release.key --label run-7");
    harbour.at_shore("rollout 2 --stages 100 --soak 2s");
    wait_woken(&harbour, "rollout_complete Version 2 (run-7)");

    fs::write(harbour.path("shore/down"), "").unwrap();
    harbour.publish(3);
    harbour.at_shore("rollout 3 --stages 50,100 --soak 6s --exclude auk");
    harbour.wait_for("brant", "heard_rollback", 3);
    harbour.wait_until("a try has failed", || !harbour.events("shore", "notify_failed").is_empty());
    harbour.stop("shore", Signal::KILL);
    fs::remove_file(harbour.path("shore/down")).unwrap();
    harbour.start("shore");
    wait_woken(&harbour, "recalled Version 3: rolled back by shore. The last verdict, at 50%, sick");
    assert_eq!(harbour.read("shore/woken").matches("rollout_complete").count(), 1);
}

fn recall_at_sea(harbour: &Harbour, version: u32) {
    harbour.wait_running("auk", version);
    harbour.ok(&format!("rollback {version} --key fleet/rollout.key --config auk/driftnet.toml"));
}

/// Notifications go out in order, so one that has not come before a later one never will.
fn assert_the_first_recall_is_told(harbour: &Harbour) {
    harbour.at_shore("stage 3 --percent 100");
    recall_at_sea(harbour, 3);
    wait_woken(harbour, "recalled Version 3");
    assert!(harbour.read("shore/woken").contains("recalled Version 2"), "Z5: nobody was told");
}

/// Returns once shore has been killed, with word of the recall undelivered.
fn recall_while_the_link_is_down(harbour: &mut Harbour) {
    fs::write(harbour.path("shore/down"), "").unwrap();
    recall_at_sea(harbour, 2);
    harbour.wait_until("the second place has the recall, and a try has failed", || {
        !harbour.events("shore", "notify_failed").is_empty()
            && harbour.at_shore("status --audit").contains("ALERT: version 2 was recalled")
    });
    harbour.stop("shore", Signal::KILL);
    fs::remove_file(harbour.path("shore/down")).unwrap();
}

#[test]
fn a_recall_that_comes_late_from_the_second_place_is_told() {
    let (mut harbour, disk) = (Harbour::new(&["auk"]), FaultyDisk::new());
    harbour.configure("shore", &format!("[notify]\n{COMMAND}"));
    harbour.start_with("shore", disk.driftnet());
    harbour.start("auk");
    harbour.release(2);
    let failing = disk.fault(Calls::CHANGE, "shore/data", EIO);
    recall_while_the_link_is_down(&mut harbour);
    harbour.stop("auk", Signal::KILL);
    drop(failing);

    let late = disk.fault(Calls::READ, "shore/second", Effect::Hang);
    harbour.start_with("shore", disk.driftnet());
    harbour.vouch();
    harbour.write_model(3);
    harbour.at_shore_only_in("data folder", "publish model3 --version 3 --key fleet/release.key");
    let audit = harbour.status("shore")["fleet"]["audit"].clone();
    let is_new = |it: &&Value| it["version"] == 3 && it["action"]["published"].is_object();
    let new = audit.as_array().unwrap().iter().find(is_new).unwrap();
    harbour.wait_until("the route has read the new entry", || {
        let memory: Value =
            serde_json::from_str(&harbour.read("shore/data/notify-command.json")).unwrap_or_default();
        memory["triggers"]["seen"]
            .as_array()
            .into_iter()
            .flatten()
            .any(|it| it[0] == new["serial"] && it[1] == new["unix_s"])
    });
    drop(late);
    harbour.wait_for("shore", "heard_rollback", 2);
    harbour.start("auk");
    assert_the_first_recall_is_told(&harbour);
}

#[test]
fn a_webhook_is_called_until_it_takes_word_of_a_boat_that_could_not_revert() {
    let mut harbour = Harbour::new(&["auk"]);
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let webhook = format!("webhook = 'http://{}/'", listener.local_addr().unwrap());
    harbour.configure("shore", &format!("[notify]\n{COMMAND}\n{webhook}"));
    harbour.configure("auk", "[detector]\nactivate = 'test ! -e broken'\nstop = 'test -e stoppable'");
    harbour.start_all();
    harbour.release(2);
    harbour.wait_running("auk", 2);
    fs::write(harbour.path("auk/broken"), "").unwrap();
    harbour.at_shore("rollback 2");
    wait_woken(&harbour, "could_not_revert Could not revert, and may still run a rolled-back version: auk.");

    // The page is a snapshot, up to a second old.
    harbour.wait_until("the dashboard shows it", || {
        http(&harbour, "shore", "GET /fleet", "", "").contains(r#""not_reverted":[1]"#)
    });
    let page = || http(&harbour, "shore", "GET /fleet", "", "");
    harbour.wait_until("the track's tab shows it", || page().contains("No model "));
    assert!(!page().contains("No model runs"), "the detector still has version 2");

    let first = answer(&listener, "503 Service Unavailable");
    assert_eq!(first["kind"], "could_not_revert");
    assert_eq!(answer(&listener, "200 OK"), first);
    fs::write(harbour.path("auk/stoppable"), "").unwrap();
    wait_woken(&harbour, "no_model Running no model: auk.");
    harbour.wait_until("the tab says so", || page().contains("No model runs on 1 boat."));
}

#[test]
fn the_routes_can_be_tried_by_hand() {
    let harbour = Harbour::new(&["auk"]);
    harbour.refused("test-notify --config shore/driftnet.toml", &["nobody would be woken"]);
    harbour.configure("shore", &format!("[notify]\n{COMMAND}"));
    harbour.at_shore("test-notify");
    assert!(harbour.read("shore/woken").starts_with("test "));
    fs::write(harbour.path("shore/down"), "").unwrap();
    harbour.refused("test-notify --config shore/driftnet.toml", &["the command failed"]);
}

#[test]
fn only_a_status_of_2xx_counts_as_delivered() {
    let (harbour, listener) = (Harbour::new(&["auk"]), TcpListener::bind("127.0.0.1:0").unwrap());
    harbour.configure("shore", &format!("[notify]\nwebhook = 'http://{}/'", listener.local_addr().unwrap()));
    for status in ["300 Multiple Choices", "302 Found", "304 Not Modified", "204 No Content"] {
        let is_delivered = thread::scope(|scope| {
            scope.spawn(|| answer(&listener, status));
            harbour.run("test-notify --config shore/driftnet.toml").status.success()
        });
        assert_eq!(is_delivered, status.starts_with('2'), "{status}");
    }
}

fn with_a_webhook(scheme: &str, more: &str) -> (Harbour, TcpListener) {
    let (harbour, listener) = (Harbour::new(&["auk"]), TcpListener::bind("127.0.0.1:0").unwrap());
    let address = listener.local_addr().unwrap();
    harbour.configure("shore", &format!("[notify]\nwebhook = '{scheme}://{address}/'\n{more}"));
    (harbour, listener)
}

#[test]
fn a_test_tries_every_route_and_gives_each_reason() {
    let (harbour, listener) = with_a_webhook("http", "command = 'false'");
    let receiver =
        thread::spawn(move || answer_with(&listener, "404 Not Found", "channel_is_archived\x1b[2J"));
    let hints = ["the command failed", "404", r"channel_is_archived\u{1b}"];
    harbour.refused("test-notify --config shore/driftnet.toml", &hints);
    assert_eq!(receiver.join().unwrap()["kind"], "test");
}

#[test]
fn a_webhook_needs_no_other_program_and_no_proxy_of_another_scheme() {
    let (harbour, listener) = with_a_webhook("http", "");
    thread::spawn(move || answer(&listener, "200 OK"));
    let proxy = TcpListener::bind("127.0.0.1:0").unwrap();
    let mut bare = Command::new(DRIFTNET);
    bare.env_clear()
        .env("PATH", "/nowhere")
        .env("https_proxy", format!("http://{}", proxy.local_addr().unwrap()));
    let output = harbour.run_with(bare, "test-notify --config shore/driftnet.toml");
    assert!(output.status.success(), "{output:?}");
}

#[test]
fn a_webhook_takes_the_proxy_of_its_own_scheme_unless_its_host_is_excepted() {
    let (harbour, receiver) = with_a_webhook("http", "limit = '5s'");
    let [proxy, wrong] = [(); 2].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
    let address = |listener: &TcpListener| format!("http://{}", listener.local_addr().unwrap());
    let settings =
        [("http_proxy", address(&proxy)), ("https_proxy", address(&wrong)), ("ALL_PROXY", address(&wrong))];
    thread::spawn(move || answer(&proxy, "200 OK"));
    thread::spawn(move || answer(&receiver, "418 Teapot"));
    let test = |no_proxy| {
        let mut driftnet = Command::new(DRIFTNET);
        driftnet.env_clear().envs(settings.clone()).env("no_proxy", no_proxy);
        harbour.run_with(driftnet, "test-notify --config shore/driftnet.toml")
    };
    let (through_the_proxy, direct) = (test("example.com"), test("example.com, 127.0.0.1"));
    assert!(through_the_proxy.status.success(), "{through_the_proxy:?}");
    assert!(String::from_utf8_lossy(&direct.stderr).contains("418"), "{direct:?}");
}

#[test]
fn a_certificate_must_be_among_the_systems_and_the_error_says_so() {
    let (harbour, listener) = with_a_webhook("https", "");
    let made = rcgen::generate_simple_self_signed(["127.0.0.1".into()]).unwrap();
    fs::write(harbour.path("root.pem"), made.cert.pem()).unwrap();
    let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
    let tls = rustls::ServerConfig::builder_with_provider(provider).with_safe_default_protocol_versions();
    let tls = tls.unwrap().with_no_client_auth();
    let tls = Arc::new(tls.with_single_cert(vec![made.cert.der().clone()], made.signing_key.into()).unwrap());
    thread::spawn(move || {
        for socket in listener.incoming() {
            let connection = rustls::ServerConnection::new(tls.clone()).unwrap();
            let mut stream = rustls::StreamOwned::new(connection, socket.unwrap());
            // The first client breaks off the handshake.
            let _ = stream.write_all(b"HTTP/1.1 204 No Content\r\n\r\n");
            let _ = stream.read_to_end(&mut Vec::new());
        }
    });
    harbour.refused("test-notify --config shore/driftnet.toml", &["the webhook failed", "certificate"]);
    let mut trusting = Command::new(DRIFTNET);
    trusting.env("SSL_CERT_FILE", harbour.path("root.pem"));
    let output = harbour.run_with(trusting, "test-notify --config shore/driftnet.toml");
    assert!(output.status.success(), "{output:?}");
}

#[test]
fn a_label_is_no_markup_in_a_chat() {
    let (mut harbour, listener) = with_a_webhook("http", "");
    harbour.start_all();
    harbour.write_model(2);
    harbour.at_shore("publish model2 --version 2 --key fleet/release.key --label <!channel>@here");
    harbour.at_shore("stage 2 --percent 100");
    recall_at_sea(&harbour, 2);
    let told = answer(&listener, "200 OK");
    assert!(told["text"].as_str().unwrap().contains("(＜!channel＞＠here)"), "{told}");
    assert!(told["exact_text"].as_str().unwrap().contains("(<!channel>@here)"), "{told}");
}

#[test]
fn a_label_reverses_no_text_in_a_terminal_or_a_notification() {
    let (mut harbour, listener) = with_a_webhook("http", "");
    harbour.start_all();
    harbour.write_model(2);
    harbour.at_shore("publish model2 --version 2 --key fleet/release.key --label a\u{202e}b");
    harbour.at_shore("stage 2 --percent 100");
    recall_at_sea(&harbour, 2);
    let told = answer(&listener, "200 OK");
    for text in [&harbour.at_shore("status"), told["exact_text"].as_str().unwrap()] {
        assert!(text.contains(r"a\u{202e}b") && !text.contains('\u{202e}'), "{text}");
    }
}

#[test]
fn a_shore_with_no_route_fails_the_doctor_and_a_rollout_says_so_unless_that_is_waived() {
    let mut harbour = Harbour::new(&["auk"]);
    harbour.start("shore");
    harbour.publish(2);
    for (notify, is_fit) in [("", false), ("required = false", true), (COMMAND, true)] {
        harbour.configure("shore", &format!("[notify]\n{notify}"));
        let doctor = harbour.run("doctor --no-radio --config shore/driftnet.toml");
        assert_eq!(doctor.status.success(), is_fit, "{doctor:?}");
        let warnings = harbour.warnings("rollout 2 --config shore/driftnet.toml");
        assert_eq!(warnings.contains("nobody would be woken"), !is_fit, "{warnings}");
    }
}

#[test]
fn a_test_fails_if_shore_itself_cannot_use_the_route() {
    let mut harbour = Harbour::new(&["auk"]);
    harbour.configure("shore", "[notify]\ncommand = 'test -z \"$SANDBOXED\"'");
    let mut sandboxed = Command::new(DRIFTNET);
    sandboxed.env("SANDBOXED", "yes");
    harbour.start_with("shore", sandboxed);
    harbour.refused("test-notify --config shore/driftnet.toml", &["the command failed"]);
}

/// Version 2 is rolled back at a boat, and shore's link to the outside is `down`.
fn with_a_recall_to_tell(disk: &FaultyDisk) -> Harbour {
    let mut harbour = Harbour::new(&["auk"]);
    harbour.configure("shore", &format!("[notify]\n{COMMAND}"));
    fs::write(harbour.path("shore/down"), "").unwrap();
    harbour.start_with("shore", disk.driftnet());
    harbour.start("auk");
    harbour.release(2);
    harbour.wait_running("auk", 2);
    harbour.ok("rollback 2 --key fleet/rollout.key --config auk/driftnet.toml");
    harbour
}

#[test]
fn an_unsent_notification_outlasts_read_errors() {
    for reads in [1..=1, 1..=u32::MAX] {
        let disk = FaultyDisk::new();
        let mut harbour = with_a_recall_to_tell(&disk);
        harbour.wait_until("it is queued", || {
            harbour.read("shore/data/notify-command.json").contains("recalled")
        });
        harbour.stop("shore", Signal::KILL);
        // So that the recall is from an earlier second than the start.
        thread::sleep(std::time::Duration::from_secs(2));
        fs::remove_file(harbour.path("shore/down")).unwrap();
        let fault = disk.fault_at(reads, Calls::READ, "notify-command.json", EIO);
        harbour.start_with("shore", disk.driftnet());
        wait_woken(&harbour, "recalled Version 2");
        assert!(fault.struck() > 0);
    }
}

#[test]
fn the_second_place_keeps_the_queue_of_a_shore_that_restarts_on_a_failing_disk() {
    let (mut harbour, disk) = (Harbour::new(&["auk"]), FaultyDisk::new());
    harbour.configure("shore", &format!("[notify]\n{COMMAND}"));
    harbour.configure("auk", "[detector]\nactivate = 'test ! -e broken'\nstop = 'true'");
    fs::write(harbour.path("shore/down"), "").unwrap();
    harbour.start_with("shore", disk.driftnet());
    harbour.start("auk");
    harbour.release(2);
    harbour.wait_running("auk", 2);
    let _failing = disk.fault(Calls::CHANGE, "shore/data", EIO);
    fs::write(harbour.path("auk/broken"), "").unwrap();
    harbour.ok("rollback 2 --key fleet/rollout.key --config auk/driftnet.toml");
    harbour.wait_until("it is queued", || {
        harbour.read("shore/second/notify-command.json").contains("Running no model")
    });
    harbour.stop("shore", Signal::KILL);
    harbour.stop("auk", Signal::KILL);
    let memory: Value = serde_json::from_str(&harbour.read("shore/second/notify-command.json")).unwrap();
    harbour.edit("shore/driftnet.toml", "$DRIFTNET_TEXT", "$DRIFTNET_JSON");
    fs::remove_file(harbour.path("shore/down")).unwrap();
    // So that a notification that is made afresh has another date.
    thread::sleep(Duration::from_secs(2));
    harbour.start_with("shore", disk.driftnet());
    let mut queued = memory["queue"].as_array().unwrap().iter().map(|it| &it["notification"]);
    let queued = queued.find(|it| it["kind"] == "no_model").unwrap();
    let is_it = |line: &str| line.starts_with("no_model") && line.contains(&queued["unix_s"].to_string());
    harbour.wait_until("it is told", || harbour.read("shore/woken").lines().any(is_it));
}

#[test]
fn a_queue_that_cannot_be_saved_is_still_sent() {
    let disk = FaultyDisk::new();
    let hang = disk.fault(Calls::SYNC, "shore/data/.tmp", Effect::Hang);
    let harbour = with_a_recall_to_tell(&disk);
    fs::remove_file(harbour.path("shore/down")).unwrap();
    wait_woken(&harbour, "recalled Version 2");
    assert!(hang.struck() > 0);
}

#[test]
fn when_shore_lacks_the_rollout_key() {
    let mut harbour = Harbour::new(&["auk"]);
    harbour.configure("shore", &format!("[notify]\n{COMMAND}"));
    harbour.start("shore");
    harbour.at_shore("export records --records-only");
    harbour.ok("rotate --fleet fleet --records records rollout");
    harbour.at_shore("import fleet/amendments");
    wait_woken(&harbour, "cannot_go_on ALERT: shore lacks the rollout key");
}

#[test]
fn when_shores_disk_fails_or_hangs() {
    for effect in [EIO, Effect::Hang] {
        let (mut harbour, disk) = (Harbour::new(&["auk"]), FaultyDisk::new());
        harbour.configure("shore", &format!("[notify]\n{COMMAND}"));
        harbour.start_with("shore", disk.driftnet());
        harbour.publish(2);
        harbour.wait_until("its second place is noted", || harbour.path("shore/data/last-second").exists());
        let fault = disk.fault(Calls::CHANGE, "shore/data/", effect);
        harbour.at_shore_only_in("second place", "rollback 2");
        wait_woken(&harbour, "cannot_go_on ALERT: shore cannot save");
        drop(fault);
        harbour.wait_until("it is over", || !harbour.at_shore("status").contains("cannot save"));
    }
}

/// Its first stage is healthy, and some boats are revoked before the next.
fn revoking_in_a_rollout(picks: &str, revoked: &str) -> Harbour {
    let boats = ["auk", "brant", "coot", "diver"];
    let mut harbour = Harbour::new(&boats);
    harbour.configure("shore", &format!("[notify]\n{COMMAND}"));
    boats.iter().for_each(|it| harbour.configure(it, "[detector]\nhealth = 'echo 0.9'\nhealth_every = '1s'"));
    harbour.start_all();
    harbour.publish(2);
    harbour.at_shore(&format!("rollout 2 --stages 25,50,100 --soak 10s --pin auk {picks}"));
    harbour.wait_for("auk", "heard_stage", 2);
    harbour.at_shore("rollout 2 pause");
    harbour.ok(&format!("revoke --fleet fleet {revoked}"));
    harbour.at_shore("import fleet/amendments");
    harbour.at_shore("rollout 2 resume");
    harbour
}

#[test]
fn a_rollout_goes_on_without_a_pick_that_is_revoked() {
    let harbour = revoking_in_a_rollout("--exclude diver", "diver");
    harbour.wait_until("the next stage is signed", || {
        harbour.at_shore("status --audit").contains("to 50% by shore")
    });
}

#[test]
fn when_shore_has_to_pause_a_rollout() {
    let mut harbour = revoking_in_a_rollout("--exclude brant,coot", "diver");
    wait_woken(&harbour, "cannot_go_on ALERT: shore has paused the rollout of version 2");
    harbour.stop("shore", Signal::KILL);
    harbour.start("shore");
    assert_eq!(harbour.status("shore")["fleet"]["alerts"][0]["stuck"], 2);
    assert!(harbour.at_shore("status --audit").contains("too few boats are left"));
}

#[test]
fn publishing_does_not_end_the_count_of_boats_that_cannot_load() {
    let mut harbour = Harbour::new(&["auk"]);
    harbour.configure("auk", "[detector]\ncheck = 'false'");
    harbour.start_all();
    harbour.publish(2);
    harbour.publish(3);
    harbour.wait_for("auk", "heard_release", 3);
    harbour.at_shore("stage 2 --percent 100");
    harbour.wait_until("it is counted", || {
        http(&harbour, "shore", "GET /metrics", "", "").contains("\ndriftnet_fleet_refusing 1")
    });
}

#[test]
fn trouble_that_comes_and_goes_while_a_try_hangs_is_told() {
    let mut harbour = Harbour::new(&["auk"]);
    let command =
        "command = 'touch trying; while test -e hangs; do sleep 0.1; done; echo $DRIFTNET_KIND >> woken'";
    harbour.configure("shore", &format!("[notify]\nlimit = '1h'\n{command}"));
    harbour.configure("auk", "[detector]\nactivate = 'test ! -e broken'\nstop = 'true'");
    fs::write(harbour.path("shore/hangs"), "").unwrap();
    harbour.start_all();
    harbour.release(2);
    recall_at_sea(&harbour, 2);
    harbour.wait_until("a try hangs", || harbour.path("shore/trying").exists());

    harbour.release(3);
    harbour.wait_running("auk", 3);
    fs::write(harbour.path("auk/broken"), "").unwrap();
    harbour.at_shore("rollback 3");
    let has_no_model = || harbour.status("shore")["fleet"]["boats"][0]["no_model"] == true;
    harbour.wait_until("shore knows that it is stopped", has_no_model);
    // A route looks every two seconds.
    thread::sleep(Duration::from_secs(6));
    fs::remove_file(harbour.path("auk/broken")).unwrap();
    harbour.wait_until("shore knows that it is well", || !has_no_model());
    fs::remove_file(harbour.path("shore/hangs")).unwrap();
    wait_woken(&harbour, "no_model");
}

#[test]
fn a_route_whose_file_is_gone_is_not_taken_for_a_new_one() {
    let mut harbour = Harbour::new(&["auk"]);
    harbour.configure("shore", &format!("[notify]\n{COMMAND}"));
    harbour.start_all();
    harbour.release(2);
    harbour.publish(3);
    recall_while_the_link_is_down(&mut harbour);
    fs::remove_file(harbour.path("shore/data/notify-command.json")).unwrap();
    // So that the recall is from an earlier second than the start.
    thread::sleep(Duration::from_secs(2));
    harbour.start("shore");
    assert_the_first_recall_is_told(&harbour);
}

#[test]
fn a_replaced_shore_tells_nothing_of_the_past_that_it_reads_from_the_shared_log() {
    let mut coast = Coast::running();
    let harbour = &mut coast.harbour;
    harbour.release(2);
    recall_at_sea(harbour, 2);
    harbour.wait_until("it is entered", || {
        harbour.at_shore("status --audit").contains("version 2 was recalled")
    });
    harbour.stop("shore-west", Signal::KILL);
    fs::remove_dir_all(harbour.path("shore-west")).unwrap();
    make_shore(harbour, "shore-west");
    harbour.edit("shore-west/driftnet.toml", "notify.required = false", &format!("notify.{COMMAND}"));
    // So that the recall is from an earlier second than the start.
    thread::sleep(Duration::from_secs(2));
    harbour.start("shore-west");
    harbour.release(3);
    recall_at_sea(harbour, 3);
    harbour.wait_until("the new shore tells", || {
        harbour.read("shore-west/woken").contains("recalled Version 3")
    });
    assert!(!harbour.read("shore-west/woken").contains("recalled Version 2"));
}

#[test]
fn one_that_is_new_tells_nothing_of_the_past() {
    let mut harbour = Harbour::running(&["auk"]);
    harbour.release(2);
    harbour.publish(3);
    recall_at_sea(&harbour, 2);
    harbour.wait_for("shore", "heard_rollback", 2);
    harbour.stop("shore", Signal::TERM);
    harbour.configure("shore", &format!("[notify]\n{COMMAND}"));
    thread::sleep(Duration::from_secs(2));
    harbour.start("shore");
    harbour.at_shore("stage 3 --percent 100");
    recall_at_sea(&harbour, 3);
    wait_woken(&harbour, "recalled Version 3");
    assert!(!harbour.read("shore/woken").contains("Version 2"));
}

#[test]
fn a_recall_that_is_signed_again_after_a_rotation_is_told_once() {
    let mut harbour = Harbour::new(&["auk"]);
    harbour.configure("shore", &format!("[notify]\n{COMMAND}"));
    harbour.start_all();
    harbour.release(2);
    recall_at_sea(&harbour, 2);
    wait_woken(&harbour, "recalled Version 2");
    harbour.publish(3);
    harbour.at_shore("export records --records-only");
    harbour.ok("rotate --fleet fleet --records records release");
    harbour.at_shore("import fleet/amendments");
    harbour.ok("import fleet/amendments --config auk/driftnet.toml");
    harbour.ok("rollback 2 --key fleet/rollout.key --config auk/driftnet.toml");
    harbour.wait_until("shore has both", || harbour.count("shore", "heard_rollback", 2) == 2);
    assert_the_first_recall_is_told(&harbour);
    assert_eq!(harbour.read("shore/woken").matches("recalled Version 2").count(), 1, "Z36");
}

#[test]
fn a_recall_is_told_even_if_the_queue_and_the_second_place_are_both_gone() {
    let mut harbour = Harbour::new(&["auk"]);
    harbour.configure("shore", &format!("[notify]\n{COMMAND}"));
    fs::write(harbour.path("shore/down"), "").unwrap();
    harbour.start_all();
    harbour.release(2);
    recall_at_sea(&harbour, 2);
    harbour
        .wait_until("it is queued", || harbour.read("shore/data/notify-command.json").contains("recalled"));
    harbour.publish(3);
    harbour.stop("shore", Signal::TERM);
    fs::remove_file(harbour.path("shore/down")).unwrap();
    fs::remove_file(harbour.path("shore/data/notify-command.json")).unwrap();
    fs::rename(harbour.path("shore/second"), harbour.path("unmounted")).unwrap();
    fs::create_dir(harbour.path("shore/second")).unwrap();
    // So that the recall is from an earlier second than the start.
    thread::sleep(Duration::from_secs(2));
    harbour.start("shore");
    assert_the_first_recall_is_told(&harbour);
}

#[test]
fn a_boats_markup_reaches_no_form_of_a_notification() {
    let mut harbour = Harbour::new(&["auk", "brant"]);
    harbour.configure("shore", &format!("[notify]\n{}", COMMAND.replace("_TEXT", "_TEXT $DRIFTNET_JSON")));
    let health =
        r#"health = '[ $DRIFTNET_VERSION = 1 ] && echo 0.95 || { echo "<!here> @all" >&2; false; }'"#;
    for boat in ["auk", "brant"] {
        harbour.configure(boat, &format!("[detector]\n{health}\nhealth_every = '1s'"));
    }
    harbour.start_all();
    harbour.publish(2);
    harbour.at_shore("rollout 2 --stages 50,100 --soak 6s");
    wait_woken(&harbour, "!here");
    let woken = harbour.read("shore/woken");
    assert!(!woken.contains(['<', '@']), "{woken}");
}
