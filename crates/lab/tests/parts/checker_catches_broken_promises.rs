use driftnet_lab::{checker, history};

/// Versions 2 and 3 are staged for `a`, which runs version 1. Nothing is staged for `b`.
const START: &str = r#"
{"t":-9,"boat":"shore","event":"install","version":1,"hash":"h1"}
{"t":-8,"boat":"a","event":"running","version":1,"hash":"h1"}
{"t":0,"boat":"shore","event":"publish","version":2,"delta":"1MB","base":1,"starts":true,"hash":"h2"}
{"t":0,"boat":"shore","event":"publish","version":3,"delta":"1MB","base":2,"starts":true,"hash":"h3"}
{"t":0,"boat":"shore","event":"stage","version":2,"percent":50,"includes":["a"]}
{"t":0,"boat":"shore","event":"stage","version":3,"percent":50,"includes":["a"]}
"#;

/// The promises broken by a story of `TIME BOAT EVENT [VERSION [HASH]]`, separated by semicolons.
fn broken(story: &str) -> Vec<u8> {
    let mut text = START.to_owned();
    for line in story.split(';').chain(["1000 shore end"]) {
        let words: Vec<_> = line.split_whitespace().collect();
        let (t, boat, event, version) = (words[0], words[1], words[2], words.get(3).unwrap_or(&"0"));
        let hash = words.get(4).unwrap_or(version);
        // What is corrupted is always version 3's.
        let (what, version) =
            if matches!(event, "rot" | "detector" | "in_range" | "second" | "restore" | "wipe") {
                (version, &"0")
            } else {
                (&"", version)
            };
        // A hold's seconds stand in the version's place.
        let (spares, stations) = (*what == "data", Vec::from_iter(what.split('+')));
        text += &format!(
            r#"{{"t":{t},"boat":"{boat}","event":"{event}","version":{version},"hash":"h{hash}","via":"shore","reason":"","what":"{what}","misbehaviour":"{what}","versions":[3],"stations":{stations:?},"loss":0.85,"spares_second":{spares},"for":"{version}s","seconds":{version}}}"#
        );
    }
    checker::check(&history::read(&text).unwrap()).iter().map(|violation| violation.promise).collect()
}

const NONE: [u8; 0] = [];
const ROLLED_BACK: &str = "1 a running 2; 1 a activated 2; 9 shore rollback 2; 10 a heard_rollback 2";

#[test]
fn widening_a_paused_version_breaks_promise_4() {
    let broken = |actions: &[&str]| {
        let pause = r#"{"t":1,"boat":"shore","event":"pause-rollout","version":2}"#;
        let audit = |it| format!(r#"{{"t":2,"boat":"shore","event":"audit","version":2,"action":{it}}}"#);
        let lines = Vec::from_iter(actions.iter().map(audit)).join("\n");
        let violations = checker::check(&history::read(&format!("{START}{pause}\n{lines}")).unwrap());
        Vec::from_iter(violations.iter().map(|it| it.promise))
    };
    let (paused, widened) = (r#""paused""#, r#"{"staged":{"percent":100,"by":"shore"}}"#);
    assert_eq!(broken(&[paused, widened]), [4]);
    assert_eq!(broken(&[widened, paused, widened]), NONE);
    assert_eq!(broken(&[paused, r#""resumed""#, widened]), NONE);
}

#[test]
fn wrong_bytes_break_promise_1() {
    assert_eq!(broken("1 a running 2"), NONE);
    assert_eq!(broken("1 a running 2 forged"), [1]);
    assert_eq!(broken("1 a sent_bad 2"), [1]);
    assert_eq!(broken("1 a false_delivery 2"), [1]);
}

#[test]
fn running_a_rolled_back_version_breaks_promise_2() {
    assert_eq!(broken("9 shore rollback 2; 11 a running 2"), NONE, "it has not heard yet");
    assert_eq!(broken("9 shore rollback 2; 10 a heard_rollback 2; 11 a running 2"), [2]);
    assert_eq!(broken(&format!("{ROLLED_BACK}; 11 a kill; 12 a start; 13 a running 2; 14 a running 1")), [2]);
}

#[test]
fn a_slow_revert_breaks_promise_2() {
    assert_eq!(broken(&format!("{ROLLED_BACK}; 40 a running 1")), NONE);
    assert_eq!(broken(&format!("{ROLLED_BACK}; 41 a running 1")), [2]);
    assert_eq!(broken(&format!("{ROLLED_BACK}; 35 a heard_rollback 2; 41 a running 1")), [2]);
    assert_eq!(broken(ROLLED_BACK), [2]);
}

#[test]
fn the_revert_clock_runs_only_while_the_boat_is_awake() {
    for (stop, go) in [("pause", "resume"), ("kill", "start")] {
        assert_eq!(broken(&format!("{ROLLED_BACK}; 30 a {stop}; 500 a {go}; 509 a running 1")), NONE);
        assert_eq!(broken(&format!("{ROLLED_BACK}; 30 a {stop}; 500 a {go}; 511 a running 1")), [2]);
    }
}

#[test]
fn having_no_model_breaks_promise_3() {
    assert_eq!(broken("1 a kill; 2 a start; 9 a running 1"), NONE);
    assert_eq!(broken("1 a kill; 2 a start"), [3]);
    assert_eq!(broken("1 shore kill; 2 shore start"), NONE, "shore runs no model");
    assert_eq!(broken("1 a no_fallback"), [3]);
    assert_eq!(broken("1 a exited"), [3]);
}

#[test]
fn running_without_a_stage_breaks_promise_4() {
    assert_eq!(broken("1 b running 2"), [4]);
}

#[test]
fn an_unsigned_step_back_breaks_promise_4() {
    assert_eq!(broken("1 a running 3; 2 a running 2"), [4]);
}

#[test]
fn a_revert_must_stop_at_the_last_known_good_unless_that_is_rolled_back_too() {
    let on_three = "1 a running 2; 2 a running 3; 3 shore rollback 3";
    assert_eq!(broken(&format!("{on_three}; 5 a running 2")), NONE);
    assert_eq!(broken(&format!("{on_three}; 5 a running 1")), [4]);
    assert_eq!(broken(&format!("{on_three}; 4 shore rollback 2; 5 a running 1")), NONE);
}

#[test]
fn only_a_swap_cut_short_may_be_undone_by_a_restart() {
    let restart = "9 a start; 10 a running 1";
    assert_eq!(broken(&format!("1 a running 2; 1.01 a kill; {restart}")), NONE);
    assert_eq!(broken(&format!("1 a running 2; 1.01 a activated 2; 1.02 a kill; {restart}")), [4]);
    assert_eq!(broken(&format!("1 a running 2; 8 a kill; {restart}")), [4]);
    let reloaded = "1 a running 2; 1 a activated 2; 2 a kill; 3 a start; 4 a running 2; 4.01 a kill";
    assert_eq!(broken(&format!("{reloaded}; {restart}")), [4]);
}

#[test]
fn only_the_loss_of_both_places_lets_a_boat_forget_and_only_if_it_is_alone() {
    let reverted = format!("0 a snapshot; {ROLLED_BACK}; 10 shore heard_rollback 2; 11 a running 1");
    for (loss, promises) in [
        ("20 a restore", &NONE[..]),
        ("20 a wipe", &NONE),
        ("30 a restore", &[2]),
        ("30 a restore; 31 shore kill", &NONE),
        ("30 a restore; 44 a heard_rollback 3", &[2]),
        ("30 a restore; 31 a heard_rollback 3", &NONE),
        ("30 a restore; 31 b start", &NONE),
        ("15 a snapshot; 20 a restore", &[2]),
        ("20 a restore data", &[2]),
        ("20 a wipe data", &[2]),
        ("15 a second wipe; 20 a wipe data", &NONE),
        ("20 a rot records; 21 a kill; 22 a start", &[2]),
        ("20 a rot records", &[2]),
        ("20 a rot chunks; 21 a power-cut; 22 a start", &[2]),
        ("20 a snapshot; 21 a fill-disk", &[2]),
    ] {
        assert_eq!(broken(&format!("{reverted}; {loss}; 45 a running 2")), promises, "{loss}");
    }
    assert_eq!(broken(&format!("{reverted}; 20 a restore; 41 a running 2; 42 a heard_rollback 2")), [2]);
    assert_eq!(broken("1 b wipe; 2 b running 2"), [4], "it still needs a stage");
    assert_eq!(broken("1 a wipe"), [3]);
}

#[test]
fn it_is_not_alone_beside_a_station_that_knows() {
    let reverted =
        format!("0 a snapshot; 0 b start; {ROLLED_BACK}; 10 shore heard_rollback 2; 11 a running 1");
    for (loss, promises) in [
        ("20 a restore; 20 a in_range shore", &[2][..]),
        ("30 a restore; 30 a in_range shore", &[2]),
        ("30 a restore; 30 a in_range nobody", &[2]),
        ("25 b kill; 30 a restore; 30 a in_range b", &[2]),
        ("30 a restore; 30 a in_range b", &NONE),
        ("30 a restore; 30 a in_range b+shore", &[2]),
        ("20 a restore; 20 a in_range nobody", &NONE),
        ("20 a restore; 20 a in_range shore; 21 a in_range nobody", &NONE),
        ("15 shore pause; 20 a restore; 20 a in_range shore", &NONE),
        ("15 a radio; 20 a restore; 20 a in_range shore", &NONE),
    ] {
        assert_eq!(broken(&format!("{reverted}; {loss}; 45 a running 2")), promises, "{loss}");
    }
}

#[test]
fn corruption_lets_a_boat_fall_past_the_corrupt_version_once() {
    let corrupted = "1 a running 2; 2 a running 3; 9 a rot running";
    assert_eq!(broken(&format!("{corrupted}; 10 a running 2; 11 a running 3")), NONE);
    assert_eq!(broken(&format!("{corrupted}; 10 a running 1")), [4]);
    assert_eq!(broken(&format!("{corrupted}; 10 a running 2; 11 a running 3; 12 a running 2")), [4]);
    assert_eq!(broken(&format!("{corrupted}; 10 a running 3 corrupt")), [1]);
}

#[test]
fn only_a_detector_that_misbehaves_in_a_revert_excuses_falling_past_a_version() {
    let on_third = "1 a running 2; 1 a activated 2; 2 a running 3; 2 a activated 3; 5 a detector refuses";
    let revert = "9 shore rollback 3; 10 a heard_rollback 3; 11 a load_failed 2; 12 a running 1";
    assert_eq!(broken(&format!("{on_third}; {revert}")), NONE);
    assert_eq!(broken(&format!("{on_third}; 6 a detector none; {revert}")), [4]);
    let no_revert = "9 shore rollback 2; 10 a heard_rollback 2; 11 a load_failed 3; 12 a running 1";
    assert_eq!(broken(&format!("{on_third}; {no_revert}")), [4]);
}

const ON_SECOND: &str = "1 a running 2; 1 a activated 2";
const THIRD_ROLLED_BACK: &str = "9 shore rollback 3; 10 a heard_rollback 3";

#[test]
fn a_rollback_of_a_version_that_never_loaded_is_no_lasting_excuse() {
    let news = format!("{ON_SECOND}; {THIRD_ROLLED_BACK}");
    let fall = "900 a load_failed 2; 901 a running 1";
    assert_eq!(broken(&format!("{news}; 500 a detector refuses; 501 a detector none; {fall}")), [4]);
    assert_eq!(broken(&format!("{news}; 11 a detector refuses; {fall}")), [4]);
    // The detector may have been offered version 3, and then these are true reverts.
    assert_eq!(broken(&format!("{news}; 11 a detector refuses; 12 a load_failed 2; 13 a running 1")), NONE);
    assert_eq!(broken(&format!("{news}; 11 a detector hangs; 36 a stopped; {fall}")), NONE);
}

#[test]
fn a_refusal_is_no_excuse_once_a_version_is_activated() {
    let refused = format!(
        "{ON_SECOND}; 2 a running 3; 2 a activated 3; 5 a detector refuses; {THIRD_ROLLED_BACK}; 11 a load_failed 2"
    );
    let loaded = "12 a detector none; 13 a running 2; 13 a activated 2";
    assert_eq!(broken(&format!("{refused}; {loaded}")), NONE);
    assert_eq!(broken(&format!("{refused}; {loaded}; 900 a running 1")), [4]);
}

#[test]
fn a_detector_that_loads_only_current_is_an_excuse_only_on_a_read_only_disk() {
    let on_third = format!("{ON_SECOND}; 2 a running 3; 2 a activated 3; 5 a detector only-current");
    let revert = format!("{THIRD_ROLLED_BACK}; 11 a load_failed 2; 12 a running 1");
    assert_eq!(broken(&format!("{on_third}; {revert}")), [4]);
    assert_eq!(broken(&format!("{on_third}; 6 a read-only; {revert}")), NONE);
    assert_eq!(broken(&format!("{on_third}; 6 a read-only; 7 a writable; {revert}")), [4]);
}

#[test]
fn moving_on_before_a_holds_end_breaks_promise_4() {
    let held = "0 a hold 300; 5 a heard_hold 295";
    assert_eq!(broken(&format!("{held}; 100 a running 2")), [4]);
    assert_eq!(broken(&format!("{held}; 50 a heard_hold 0; 100 a running 2")), [4], "shore ended it");
    assert_eq!(broken(&format!("{held}; 50 a kill; 60 a start; 100 a running 2")), [4]);
    assert_eq!(broken("0 a hold 300; 5 a heard_hold 20; 100 a running 2"), [4], "shore listed too little");
    assert_eq!(broken(&format!("{held}; 300 a running 2")), NONE);
    assert_eq!(broken(&format!("{held}; 90 a hold 0; 100 a running 2")), NONE);
    assert_eq!(broken(&format!("{held}; 6 a kill; 60 a start; 100 a running 2")), NONE, "it was not saved");
    assert_eq!(broken("0 a hold 300; 100 a running 2"), NONE, "it has not heard");
}

#[test]
fn so_does_a_holdback_that_shore_ends_early() {
    let violations = |t: u32, by: &str| {
        let story = format!(
            r#"{START}
            {{"t":1,"boat":"shore","event":"rollout","version":3,"stages":[100],"soak":"30s","hold_back":{{"percent":50,"for":"5m"}}}}
            {{"t":2,"boat":"shore","event":"stage","version":3,"percent":100,"includes":["a"]}}
            {{"t":{t},"boat":"shore","event":"audit","version":3,"action":{{"staged":{{"percent":100,"by":"{by}"}}}}}}
            {{"t":{t},"boat":"shore","event":"stage","version":3,"percent":100,"includes":["a","b"]}}
            {{"t":1000,"boat":"shore","event":"end"}}"#
        );
        checker::check(&history::read(&story).unwrap()).len()
    };
    assert_eq!([violations(200, "shore"), violations(302, "shore"), violations(200, "operator")], [1, 0, 0]);
}
