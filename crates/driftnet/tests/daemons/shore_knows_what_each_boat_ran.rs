use std::fs;

use rustix::process::Signal;
use serde_json::{Value, json};

use crate::{browser::Browser, harbour::Harbour, several_shores_share_one_log::Coast};

const SHORE: &str = "--config shore/driftnet.toml";
const DETECTOR: &str =
    "[detector]\nactivate = 'true'\nstop = 'true'\nhealth = 'echo 0.9'\nhealth_every = '1s'";

fn spans(harbour: &Harbour, shore: &str) -> Vec<Value> {
    let history = harbour.ok(&format!("history auk --json --config {shore}/driftnet.toml"));
    serde_json::from_str::<Value>(&history).unwrap()["boats"][0]["spans"].as_array().unwrap().clone()
}

/// The versions that the boat ran, with each repeat left out.
fn versions(harbour: &Harbour, shore: &str) -> Vec<u64> {
    let mut versions =
        Vec::from_iter(spans(harbour, shore).iter().filter_map(|span| span["version"].as_u64()));
    versions.dedup();
    versions
}

#[test]
fn what_a_boat_ran_while_shore_was_away_is_known_after_a_restart_of_both_and_is_in_a_backup() {
    let mut harbour = Harbour::new(&["auk"]);
    harbour.configure("auk", DETECTOR);
    harbour.start_all();
    harbour.wait_running("auk", 1);
    harbour.release(2);
    harbour.wait_running("auk", 2);
    harbour.at_shore("rollback 2 --key fleet/rollout.key --out rollback");
    harbour.stop("shore", Signal::TERM);
    harbour.ok("import rollback --config auk/driftnet.toml");
    harbour.wait_for("auk", "heard_rollback", 2);
    harbour.wait_until("it has reverted", || harbour.count("auk", "activated", 1) == 2);
    harbour.stop("auk", Signal::TERM);
    harbour.start_all();
    harbour.wait_until("shore has the journal", || versions(&harbour, "shore") == [1, 2, 1]);

    let spans = spans(&harbour, "shore");
    assert!(spans.iter().any(|span| span["why"] == "revert" && span["version"] == 1), "{spans:#?}");
    assert_eq!([&spans[0]["why"], &spans[spans.len() - 1]["why"]], ["before_journal", "unheard"]);
    let on_2 = spans.iter().find(|span| span["version"] == 2).unwrap();
    let time = on_2["began"]["earliest"].as_str().unwrap();
    let digest = on_2["digest"].as_str().unwrap();
    assert!(harbour.at_shore(&format!("history auk --since {time}")).contains(&digest[..12]));
    let table = harbour.at_shore("history --version 2 --csv");
    assert!(
        table.contains(&format!("auk,default,running,2,{digest},")) && !table.contains("running,1"),
        "{table}"
    );

    harbour.at_shore("backup backup");
    harbour.stop("auk", Signal::TERM);
    harbour.stop("shore", Signal::TERM);
    fs::remove_dir_all(harbour.path("shore")).unwrap();
    harbour.ok("restore backup --out shore");
    harbour.start("shore");
    assert_eq!(versions(&harbour, "shore"), [1, 2, 1]);
}

#[test]
fn the_api_and_the_dashboard_show_the_history_and_bad_questions_are_refused() {
    let mut harbour = Harbour::new(&["auk"]);
    harbour.open_api("shore", "");
    harbour.configure("auk", DETECTOR);
    harbour.start_all();
    let viewer = harbour.holder("wall", "view");
    harbour.wait_until("shore has the journal", || versions(&harbour, "shore") == [1]);
    let scores = || viewer.curl("GET /v1/history?boats=auk&health=true&csv=true", "").1;
    harbour.wait_until("shore has a score", || scores().as_str().unwrap().contains(",1,0.9,false"));
    assert_eq!(viewer.json("history --at 2001-01-01")["boats"][0]["is_certain"], json!(false));

    for (query, status) in [
        ("boats=awk", 404),
        ("track=sorter", 404),
        ("at=14:05", 400),
        ("at=2999-01-01", 400),
        ("bot=auk", 400),
        ("at=2020-03-10T14:05+01:00", 200),
        ("at=2020-03-10%2014:05", 400),
    ] {
        assert_eq!(viewer.curl(&format!("GET /v1/history?{query}"), "").0, status, "{query}");
    }
    assert_eq!(harbour.holder_of("").curl("GET /v1/history", "").0, 401);
    for (line, hint) in [
        ("awk", "no boat \"awk\""),
        ("--at 2026-03-10T14:05", "with a zone"),
        ("--at now --since 1hago", "either about one time"),
        ("--since now --until 1hago", "ends before it begins"),
        ("--csv --json", "one of"),
    ] {
        harbour.refused(&format!("history {line} {SHORE}"), &[hint]);
    }
    harbour.refused("history --config auk/driftnet.toml", &["only shore"]);

    let Some(browser) = Browser::open(&harbour) else { return };
    browser.wait_for("#boats tbody", "auk");
    browser.run("document.querySelector('[data-boat=auk] td').click()");
    browser.wait_for("#history ol", "Version 1, digest");
    assert!(
        browser
            .run("document.querySelector('#history circle').textContent")
            .as_str()
            .unwrap()
            .contains("0.900")
    );
}

#[test]
fn a_shore_that_has_lost_its_history_gets_it_from_another() {
    let mut coast = Coast::running();
    let harbour = &mut coast.harbour;
    harbour.wait_until("both have the journal", || {
        ["shore", "shore-west"].iter().all(|shore| versions(harbour, shore) == [1])
    });
    harbour.stop("auk", Signal::TERM);
    harbour.stop("shore-west", Signal::TERM);
    for place in ["data", "second"] {
        _ = fs::remove_file(harbour.path(format!("shore-west/{place}/history.db")));
    }
    harbour.start("shore-west");
    harbour.wait_until("it has the history again", || versions(harbour, "shore-west") == [1]);
}

#[test]
fn a_data_folder_that_was_put_back_leaves_a_gap_with_lost_entries() {
    let mut harbour = Harbour::new(&["auk"]);
    harbour.configure("auk", DETECTOR);
    harbour.start_all();
    harbour.wait_until("shore has the journal", || versions(&harbour, "shore") == [1]);
    harbour.stop("shore", Signal::TERM);
    harbour.stop("auk", Signal::TERM);
    harbour.copy("auk/data", "old-data");
    let marked_run = |harbour: &Harbour| {
        serde_json::from_str::<Value>(&harbour.read("auk/second/journal-mark")).unwrap()["run"].clone()
    };
    let first_run = marked_run(&harbour);
    harbour.start("auk");
    harbour.wait_until("the second place knows of this run", || marked_run(&harbour) != first_run);
    harbour.stop("auk", Signal::TERM);
    fs::remove_dir_all(harbour.path("auk/data")).unwrap();
    harbour.copy("old-data", "auk/data");
    harbour.start_all();
    let gaps = || {
        Vec::from_iter(
            spans(&harbour, "shore")
                .into_iter()
                .filter(|it| it["state"] == "unknown")
                .map(|it| it["why"].clone()),
        )
    };
    harbour.wait_until("shore has the new run", || gaps().len() == 3);
    assert_eq!(gaps(), ["before_journal", "lost", "unheard"]);
}

#[test]
fn a_staged_boat_that_is_unheard_may_have_had_the_version_even_once_it_is_revoked() {
    let mut harbour = Harbour::new(&["auk", "brant"]);
    harbour.start_all();
    let table = |harbour: &Harbour, question: &str| harbour.at_shore(&format!("history {question} --csv"));
    harbour.wait_until("shore has the journal", || table(&harbour, "brant").contains("unconfirmed,1,"));
    harbour.stop("brant", Signal::TERM);
    harbour.publish(2);
    assert!(!table(&harbour, "--version 2").contains("brant"), "no stage includes it");
    harbour.at_shore("stage 2 --percent 100");
    harbour.wait_staged(2, 100.0);
    assert!(table(&harbour, "--version 2").contains("\nbrant,default,unknown,,,,unheard,"));
    harbour.ok("revoke --fleet fleet brant");
    harbour.at_shore("import fleet/amendments");
    assert!(table(&harbour, "--version 2").contains("\nbrant,default,unknown,,,,unheard,"));
}
