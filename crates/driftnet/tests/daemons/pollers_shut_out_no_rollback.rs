//! The API takes a rollback, however busy it is with pollers and uploads, and though an answer is lost.

use std::{
    fs,
    io::{self, Read},
    process::Command,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
    thread,
    time::Duration,
};

use serde_json::Value;
use ureq::{Agent, SendBody, tls::TlsConfig};

use crate::{
    api::lossy_relay,
    harbour::{DRIFTNET, Harbour},
};

/// Each keeps its connection for as long as shore does.
fn client(patience: Option<Duration>) -> Agent {
    let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
    let tls = TlsConfig::builder().disable_verification(true).unversioned_rustls_crypto_provider(provider);
    let config = Agent::config_builder().tls_config(tls.build()).proxy(None);
    config.timeout_global(patience).build().new_agent()
}

/// Gives its bytes at 20 kB/s, and ends early once the flag is set.
struct Trickle<'a>(&'a [u8], &'a AtomicBool);

impl Read for Trickle<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        thread::sleep(Duration::from_millis(100));
        if self.1.load(Relaxed) { Ok(0) } else { self.0.by_ref().take(2000).read(buffer) }
    }
}

#[test]
fn a_signed_rollback_passes_the_tokens_own_uploads_however_it_is_handed_in() {
    let harbour = Harbour::with_api(&["auk"]);
    (2..=4).for_each(|version| harbour.publish(version));
    for version in [3, 4] {
        harbour.at_shore(&format!("rollback {version} --key fleet/rollout.key --out rollback{version}"));
    }
    harbour.write_model_with_head(5, 8_000_000);
    harbour.at_shore("publish model5 --base 1 --key fleet/release.key --out release");
    let (job, url) = (harbour.holder("ci", "release"), format!("{}/v1/releases", harbour.api_url("shore")));
    let (release, bearer) = (fs::read(harbour.path("release")).unwrap(), format!("Bearer {}", job.token));
    let is_over = AtomicBool::new(false);
    let upload = || {
        while !is_over.load(Relaxed) {
            let request = client(None).post(&url).header("Authorization", &bearer);
            _ = request.send(SendBody::from_reader(&mut Trickle(&release, &is_over)));
        }
    };
    let (was_full, by_command, by_curl) = thread::scope(|scope| {
        (0..6).for_each(|_| _ = scope.spawn(upload));
        let status = |line, body| job.curl_command(line).args(body).output().unwrap().stdout;
        let was_full = (0..1000).any(|_| status("GET /v1/records", &[][..]).ends_with(b"\n429"));
        let by_command = ["rollback 2 --key fleet/rollout.key", "import rollback3"].map(|line| job.run(line));
        let by_curl = status("POST /v1/releases", &["--data-binary", "@rollback4"]);
        is_over.store(true, Relaxed);
        (was_full, by_command, String::from_utf8(by_curl).unwrap())
    });
    assert!(was_full, "the uploads never filled their lane");
    assert!(by_command.iter().all(|it| it.status.success()), "{by_command:?}");
    assert_eq!(by_curl, "\n204");
    (2..=4).for_each(|version| harbour.wait_for("auk", "heard_rollback", version));
}

#[test]
fn a_signed_rollback_goes_to_the_next_address_if_its_answer_is_lost() {
    let harbour = Harbour::with_api(&["auk"]);
    (2..=3).for_each(|version| harbour.publish(version));
    harbour.at_shore("rollback 3 --key fleet/rollout.key --out rollback3");
    let job = harbour.holder("ci", "release");
    for (version, line) in [(2, "rollback 2 --key fleet/rollout.key"), (3, "import rollback3")] {
        let (folder, was_taken) = (harbour.path("shore"), Arc::new(AtomicBool::new(false)));
        let look = move || {
            let status = Command::new(DRIFTNET).args(["status", "--json"]).current_dir(&folder).output();
            let status: Value = serde_json::from_slice(&status.unwrap().stdout).unwrap_or_default();
            let mut releases = status["releases"].as_array().into_iter().flatten();
            releases.any(|it| it["version"] == version && it["rolled_back"] == true)
        };
        let is_taken = move || {
            if !was_taken.load(Relaxed) {
                was_taken.fetch_or(look(), Relaxed);
            }
            was_taken.load(Relaxed)
        };
        let first = lossy_relay(harbour.api_address("shore"), is_taken.clone());
        // A client takes whichever address greets it first, so the other one hangs up until then.
        let second = lossy_relay(harbour.api_address("shore"), move || !is_taken());
        job.at(&format!("{first},{second}")).ok(line);
        harbour.wait_for("auk", "heard_rollback", version);
    }
}

#[test]
fn eighty_of_eighty_are_taken() {
    let harbour = Harbour::with_api(&["auk"]);
    (2..22).for_each(|version| harbour.publish(version));
    let bearer = format!("Bearer {}", harbour.at_shore("token create pollers --role view").trim());
    let (job, url) = (harbour.holder("ci", "release"), format!("{}/v1/status", harbour.api_url("shore")));
    let (is_over, answers) = (AtomicBool::new(false), AtomicUsize::new(0));
    let poll = |number: u64| {
        let agent = client(Some(Duration::from_secs(20)));
        while !is_over.load(Relaxed) {
            let answer = agent.get(&url).header("Authorization", &bearer).call();
            let is_answered = answer.and_then(|it| it.into_body().read_to_vec()).is_ok();
            answers.fetch_add(is_answered.into(), Relaxed);
            thread::sleep(Duration::from_millis(if is_answered { 500 } else { 50 + number / 2 }));
        }
    };
    let rollbacks = thread::scope(|scope| {
        (0..200).for_each(|number| _ = scope.spawn(move || poll(number)));
        thread::sleep(Duration::from_secs(3));
        let rollbacks = Vec::from_iter((0..80).map(|turn| job.run(&format!("rollback {}", 2 + turn % 20))));
        is_over.store(true, Relaxed);
        rollbacks
    });
    let failed = Vec::from_iter(rollbacks.iter().filter(|it| !it.status.success()));
    assert!(failed.is_empty(), "{} of 80 failed: {failed:?}", failed.len());
    assert!(answers.into_inner() > 0, "no poller reached shore");
}
