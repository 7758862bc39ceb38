//! One of three shores has lost etcd and the other shores, and hears of their revocations only from a boat.

use std::{
    fs,
    io::Write,
    process::Stdio,
    thread,
    time::{Duration, Instant},
};

use driftnet_release::Postscript;
use rustix::process::Signal;

use crate::{
    api::{Holder, answer_of},
    three_shores::ThreeShores,
};

/// Returns the holders of so many tokens, which are named by their places.
fn cut_off_with_tokens(count: usize) -> (ThreeShores, Vec<Holder>) {
    let mut three = ThreeShores::running();
    let harbour = &mut three.harbour;
    harbour.release(2);
    harbour.wait_running("auk", 2);
    let holders = Vec::from_iter((0..count).map(|at| harbour.holder(&at.to_string(), "release")));
    harbour.stop("shore", Signal::TERM);
    let own = format!("{}:{}", harbour.address("shore").ip(), harbour.address("shore").port() + 201);
    let alone = |line: &str| match line.split_once(" = ") {
        Some(("listen", _)) => format!("listen = '{own}'\n"),
        Some(("shores", _)) => format!("shores = ['{own}']\n"),
        _ => format!("{line}\n"),
    };
    let config = String::from_iter(harbour.read("shore/driftnet.toml").lines().map(alone));
    fs::write(harbour.path("shore/driftnet.toml"), config).unwrap();
    harbour.open_api("shore", "");
    harbour.start("shore");
    harbour.wait_until("shore takes tokens", || holders[0].run("status").status.success());
    three.isolate_the_first();
    (three, holders)
}

fn status_for(holder: &Holder) -> u16 {
    answer_of(holder.curl_command("GET /v1/releases").args(["-H", "Prefer: wait=0"]).output().unwrap()).0
}

#[test]
fn it_takes_a_valid_tokens_rollback_once_the_boats_have_named_what_it_lacks() {
    let (three, holders) = cut_off_with_tokens(2);
    three.at_west("token revoke 1");
    three.harbour.wait_until("shore refuses the revoked token", || status_for(&holders[1]) == 401);
    holders[0].ok("rollback 2");
    three.harbour.wait_running("auk", 1);
}

#[test]
fn once_it_cannot_tell_it_answers_503_even_to_a_request_under_way() {
    let (three, holders) = cut_off_with_tokens(Postscript::MOST_REVOCATIONS + 2);
    three.harbour.signal("auk", Signal::STOP);
    (1..holders.len()).for_each(|at| three.at_west(&format!("token revoke {at}")));
    assert_eq!(status_for(&holders[0]), 200);
    let mut is_boat_back = false;
    // Shore waits ten seconds for a body. There is no version 9, so it answers 404 while it takes the token.
    three.harbour.wait_until("a request is under way as shore hears of the revocations", || {
        let mut curl = holders[0].curl_command("POST /v1/releases/9/rollback");
        let curl = curl.args(["-T", "-", "-H", "Expect:"]).stdin(Stdio::piped()).stdout(Stdio::piped());
        let mut request = curl.spawn().unwrap();
        request.stdin.as_mut().unwrap().write_all(b"{").unwrap();
        thread::sleep(Duration::from_secs(1));
        if !std::mem::replace(&mut is_boat_back, true) {
            three.harbour.signal("auk", Signal::CONT);
        }
        let began = Instant::now();
        while status_for(&holders[0]) == 200 && began.elapsed() < Duration::from_secs(3) {
            thread::sleep(Duration::from_millis(100));
        }
        request.stdin.take().unwrap().write_all(b"}").unwrap();
        let (status, answer) = answer_of(request.wait_with_output().unwrap());
        assert!(status == 404 || status == 503, "{status} {answer}");
        status == 503
    });
    three.harbour.wait_until("a revoked token gets the same answer", || status_for(&holders[1]) == 503);
}
