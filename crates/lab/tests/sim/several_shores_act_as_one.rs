//! Three shores along a coast. The lab itself checks every shore's log against the answers that the orders got.

use driftnet_lab::{
    director::Outcome,
    history::{Answer, Happening},
    scenario::{Chart, Scenario},
    sim,
};
use driftnet_shore::{Alert, AuditAction, Author, Trouble};

use crate::simulated::Run;

const COAST: &str = include_str!("../../../../scenarios/coast.csv");
const SHORES: [&str; 3] = ["shore", "shore-middle", "shore-east"];
const PUBLISH: &str = "{ at = '0s', do = 'publish', version = 2, delta = '1MB' },";
const PUBLISH_SICK: &str = "{ at = '0s', do = 'publish', version = 2, delta = '1MB', health = 0.2 },";
const ROLLOUT: &str = "{ after = '0s', do = 'rollout', version = 2, stages = [25, 50, 100], soak = '40s' },";

#[track_caller]
fn play_on(positions: &str, events: &str, rest: &str) -> Run {
    let text = format!(
        "warm_up = '30s'\nlimit = '20m'\nsettled_for = '3m'\nevent = [{events}]\n{rest}\n[fleet]\npositions = ''\nmodel = '10MB'"
    );
    let scenario = Scenario::parse(&text, Chart::read(positions.as_bytes()).unwrap()).unwrap();
    let Outcome { report, history } = sim::run(&scenario, sim::Options::default()).unwrap();
    assert!(report.passed(), "{text}\n{report:#?}");
    Run { report, history }
}

#[track_caller]
fn play(events: &str, rest: &str) -> Run {
    play_on(COAST, events, rest)
}

/// When and how the order of this event was answered.
fn answer(run: &Run, event: usize) -> (f64, &Answer) {
    let mut answers = run.history.iter().filter_map(|line| match &line.event {
        Happening::Answered { order, answer } if *order == event => Some((line.t, answer)),
        _ => None,
    });
    answers.next().unwrap()
}

fn entered(run: &Run, shore: &str, is_it: impl Fn(&AuditAction) -> bool) -> Vec<f64> {
    run.times(Some(shore), |event| matches!(event, Happening::Audit { action, .. } if is_it(action)))
}

fn last_delivery(run: &Run) -> f64 {
    run.report.release(2).unwrap().last_s.unwrap()
}

#[test]
fn a_rollout_that_any_shore_takes_is_in_every_log_once() {
    for via in SHORES {
        let rollout = ROLLOUT.replace("soak", &format!("via = '{via}', soak"));
        let run = play(
            &format!("{PUBLISH}{rollout}"),
            "expect = { running = 2, rollout_within = { version = 2, time = '8m' } }",
        );
        for shore in SHORES {
            for percent in [25.0, 50.0, 100.0] {
                assert_eq!(
                    entered(&run, shore, |it| *it == AuditAction::Staged { percent, by: Author::Shore })
                        .len(),
                    1
                );
            }
            // The verdict may ask for an extra draw between the planned stages.
            let signed = run.history.iter().filter(|line| matches!(line.event, Happening::Stage { .. }));
            assert_eq!(
                entered(&run, shore, |it| matches!(it, AuditAction::Staged { .. })).len(),
                signed.count()
            );
            assert_eq!(entered(&run, shore, |it| matches!(it, AuditAction::Published { .. })).len(), 1);
            assert_eq!(entered(&run, shore, |it| matches!(it, AuditAction::Alerted(_))), [0.0; 0]);
        }
    }
}

/// Strikes the shore that is given each kind of order, at each step of that order. A step is one way to the log.
fn strike_during_each_order(fault: &str, cure: Option<&str>) {
    let orders = [
        "do = 'publish', version = 3, delta = '1MB'",
        "do = 'stage', version = 2, percent = 25",
        "do = 'rollout', version = 2, stages = [25], soak = '20s'",
    ];
    for (order, delay_ms) in
        orders.iter().flat_map(|order| [0, 150, 250, 350, 450, 700, 1200].map(|ms| (order, ms)))
    {
        let cure = cure
            .map(|cure| format!("{{ after = '5s', do = '{cure}', boats = 'shore' }},"))
            .unwrap_or_default();
        let events = format!(
            "{{ at = '0s', do = 'snapshot', boats = 'shore' }}, {PUBLISH}
             {{ at = '20s', via = 'shore', may_be_refused = true, {order} }},
             {{ at = '{}ms', do = '{fault}', boats = 'shore' }},
             {{ after = '0s', via = 'shore-east', do = 'stage', version = 2, percent = 25 }},
             {{ after = '15s', via = 'shore-east', do = 'publish', version = 4, base = 2, delta = '100kB' }},
             {{ after = '0s', via = 'shore-middle', do = 'rollout', version = 4, stages = [100], soak = '20s' }}, {cure}",
            20_000 + delay_ms
        );
        let run = play(&events, "expect = { running = 4, ever_ran_at_most = { version = 2, boats = 3 } }");
        assert!(answer(&run, 5).0 < 50.0, "{events}");
    }
}

#[test]
fn a_kill_at_any_step_of_an_order_keeps_its_answer_true() {
    strike_during_each_order("power-cut", Some("start"));
}

#[test]
fn a_pause_at_any_step_of_an_order_keeps_its_answer_true() {
    strike_during_each_order("pause", Some("resume"));
}

#[test]
fn a_cut_at_any_step_of_an_order_keeps_its_answer_true() {
    strike_during_each_order("cut-backhaul", Some("heal-backhaul"));
}

#[test]
fn an_old_disk_at_any_step_of_an_order_keeps_its_answer_true() {
    strike_during_each_order("restore", None);
}

#[test]
fn a_shore_destroyed_at_any_step_of_an_order_keeps_its_answer_true() {
    strike_during_each_order("destroy", None);
}

#[test]
fn a_confirmed_release_and_rollout_outlive_the_leader_that_took_them() {
    let events = format!("{PUBLISH}{ROLLOUT}{{ after = '0s', do = 'destroy', boats = 'shore' }}")
        .replace("1MB", "8MB");
    let run = play(&events, "expect = { running = 2, rollout_within = { version = 2, time = '8m' } }");
    let alert = AuditAction::Alerted(Alert::Shore { name: "shore".into(), trouble: Trouble::Unreachable });
    assert_eq!(entered(&run, "shore-east", |it| *it == alert).len(), 1);
}

#[test]
fn stages_given_at_once_at_three_shores_keep_to_their_share() {
    let stage = |via| format!("{{ at = '20s', do = 'stage', version = 2, percent = 25, via = '{via}' }},");
    let run = play(&format!("{PUBLISH}{}", SHORES.map(stage).concat()), "");
    assert_eq!(run.report.release(2).unwrap().ever_ran, 3);
}

#[test]
fn a_shore_that_is_cut_off_rolls_back_and_refuses_the_rest() {
    let events = format!(
        "{PUBLISH} {{ after = '0s', do = 'stage', version = 2, percent = 25 }},
         {{ at = '30s', do = 'cut-backhaul', boats = 'shore-east' }},
         {{ after = '1s', do = 'stage', version = 2, percent = 100, via = 'shore-east', may_be_refused = true }},
         {{ after = '0s', do = 'publish', version = 3, delta = '1MB', via = 'shore-east', may_be_refused = true }},
         {{ at = '60s', do = 'rollback', version = 2, via = 'shore-east' }},
         {{ at = '100s', do = 'heal-backhaul', boats = 'shore-east' }}"
    );
    let run = play(
        &events,
        "expect = { running = 1, rollback_heard_within = '5s', ever_ran_at_most = { version = 2, boats = 3 } }",
    );
    for event in [4, 5] {
        assert!(matches!(answer(&run, event).1, Answer::Refused(why) if why.contains("no majority")));
    }
    assert_eq!(run.report.release(3).unwrap().delivered, 0);
    let by_operator = entered(&run, "shore", |it| *it == AuditAction::RolledBack { by: Author::Operator });
    assert!(matches!(by_operator[..], [at] if at > 100.0), "{by_operator:?}");
}

#[test]
fn a_sick_release_is_recalled_with_no_majority() {
    for fault in [
        "{ after = '0s', do = 'cut-backhaul', boats = 'shore' }, { after = '0s', do = 'cut-backhaul', boats = 'shore-east' }",
        "{ after = '2s', do = 'destroy', boats = ['shore', 'shore-middle'] }",
    ] {
        let events =
            format!("{PUBLISH_SICK} {{ after = '0s', do = 'stage', version = 2, percent = 50 }}, {fault}");
        for seed in 1..=6 {
            play(
                &events,
                &format!(
                    "seed = {seed}\nexpect = {{ running = 1, rolled_back = [2], sick_for_at_most = '3m' }}"
                ),
            );
        }
    }
}

#[test]
fn the_majority_finishes_a_rollout_beside_a_shore_that_restarts_while_cut_off() {
    let events = format!(
        "{PUBLISH}{ROLLOUT} {{ after = '0s', do = 'cut-backhaul', boats = 'shore' }},
         {{ after = '20s', do = 'kill', boats = 'shore' }}, {{ after = '5s', do = 'start', boats = 'shore' }}"
    );
    play(&events, "expect = { running = 2, rollout_within = { version = 2, time = '8m' } }");
}

#[test]
fn one_shores_disk_refills_a_log_that_most_members_have_lost() {
    let events =
        format!("{PUBLISH}{ROLLOUT} {{ after = '20s', do = 'wipe', boats = ['shore', 'shore-middle'] }}");
    play(&events, "expect = { running = 2, rollout_within = { version = 2, time = '8m' } }");
}

#[test]
fn shores_follow_a_rotation_and_a_revocation_that_one_of_them_missed() {
    let events = format!(
        "{PUBLISH} {{ after = '0s', do = 'kill', boats = 'shore-east' }}, {{ after = '1s', do = 'rotate' }},
         {{ after = '5s', do = 'revoke', boats = 'boat1' }}, {{ after = '0s', do = 'kill', boats = 'boat1' }},
         {{ after = '5s', do = 'wipe', boats = 'shore-east' }},
         {{ after = '20s', do = 'publish', version = 3, delta = '1MB', via = 'shore-east' }},
         {{ after = '0s', do = 'stage', version = 3, percent = 100, via = 'shore-east' }}"
    );
    play(&events, "expect = { running = 3 }");
}

#[test]
fn every_shore_seeds() {
    let alone: String =
        COAST.lines().filter(|row| !row.starts_with("shore-")).flat_map(|row| [row, "\n"]).collect();
    for radio in ["radio.kind = 'channel'", "radio.kind = 'links'"] {
        let [one, three] =
            [&alone, COAST].map(|it| last_delivery(&play_on(it, &PUBLISH.replace("1MB", "8MB"), radio)));
        assert!(three < one, "{radio}: {three} s with three shores, and {one} s with one");
    }
}

#[test]
fn a_gateway_seeds_an_island_and_carries_its_reports() {
    let islands =
        "name,x,y,group\nshore,0,0,shore\nnear,0.5,0,bay\ngate,9,0,isle\nmid,9.8,0,isle\nfar,10.6,0,isle\n";
    let backhaul = "backhaul = { gateways = ['gate'], rate = '512kbps', latency = '600ms' }";
    let good =
        format!("{backhaul}\nexpect = {{ running = 2, rollout_within = {{ version = 2, time = '8m' }} }}");
    play_on(islands, &format!("{PUBLISH}{ROLLOUT}"), &good);
    let sick = PUBLISH_SICK.replace("health", "sick = 'group:isle', health");
    let events = format!("{sick} {{ after = '60s', do = 'stage', version = 2, percent = 100 }}");
    play_on(islands, &events, &format!("{backhaul}\nexpect = {{ running = 1, rolled_back = [2] }}"));
}

#[test]
fn a_release_is_not_confirmed_by_a_shore_that_is_cut_off_while_it_is_copied() {
    let run = play(
        &format!("{PUBLISH} {{ at = '1s', do = 'cut-backhaul', boats = 'shore' }}").replace("1MB", "8MB"),
        "",
    );
    assert_eq!(*answer(&run, 1).1, Answer::Unknown);
    assert_eq!(run.report.release(2).unwrap().delivered, 12);
}

#[test]
fn a_rollback_that_is_handed_to_a_boat_is_entered_once() {
    let run = play(&format!("{PUBLISH} {{ after = '30s', do = 'rollback', version = 2, via = 'all' }}"), "");
    for shore in SHORES {
        assert_eq!(
            entered(&run, shore, |it| *it == AuditAction::RolledBack { by: Author::Elsewhere }).len(),
            1
        );
    }
}

#[test]
fn an_order_for_a_release_waits_until_its_publish_has_returned() {
    let events =
        format!("{PUBLISH} {{ at = '0s', do = 'stage', version = 2, percent = 100, via = 'shore-east' }}");
    play(&events, "expect = { running = 2 }");
}

#[test]
fn a_hold_and_a_request_for_logs_outlive_the_shore_that_took_them() {
    for via in SHORES {
        let events = format!(
            "{{ at = '0s', do = 'cut', boats = 'random:1' }}, {{ at = '0s', do = 'hold', boats = 'same', for = '10m', via = '{via}' }},
             {{ after = '0s', do = 'logs', boats = 'same', via = '{via}' }}, {PUBLISH}
             {{ after = '0s', do = 'stage', version = 2, percent = 100 }}, {{ at = '2m', do = 'destroy', boats = '{via}' }},
             {{ at = '4m', do = 'heal' }},"
        );
        let run = play(&events, "expect = { running = 2 }");
        let switches = run.times(None, |it| *it == Happening::Activated { version: 2 });
        assert!(matches!(switches[..], [.., 0.0..200.0, 599.0..640.0]), "{switches:?}");
        for shore in SHORES.into_iter().filter(|&shore| shore != via) {
            assert_eq!(
                run.times(Some(shore), |it| matches!(it, Happening::GotLog { is_exact: true, .. })).len(),
                1
            );
        }
    }
}
