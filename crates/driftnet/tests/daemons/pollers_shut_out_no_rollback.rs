//! Two hundred clients poll the API from the address that a pipeline uses too.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
    thread,
    time::Duration,
};

use ureq::{Agent, tls::TlsConfig};

use crate::harbour::Harbour;

/// Each keeps its connection for as long as shore does.
fn poller() -> Agent {
    let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
    let tls = TlsConfig::builder().disable_verification(true).unversioned_rustls_crypto_provider(provider);
    let config = Agent::config_builder().tls_config(tls.build()).proxy(None);
    config.timeout_global(Some(Duration::from_secs(20))).build().new_agent()
}

#[test]
fn eighty_of_eighty_are_taken() {
    let harbour = Harbour::with_api(&["auk"]);
    (2..22).for_each(|version| harbour.publish(version));
    let bearer = format!("Bearer {}", harbour.at_shore("token create pollers --role view").trim());
    let (job, url) = (harbour.holder("ci", "release"), format!("{}/v1/status", harbour.api_url("shore")));
    let (is_over, answers) = (AtomicBool::new(false), AtomicUsize::new(0));
    let poll = |number: u64| {
        let agent = poller();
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
