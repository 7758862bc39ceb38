//! Second shores, clones, twins and recalls raise an alert, and nothing else does. Every record is audited.

use crate::shore_alone::{
    fleet::{noise, one_file},
    *,
};
use driftnet_node::wire::*;
use driftnet_release::*;
use driftnet_shore::*;

fn well(_: &mut Report) {}

fn actions(shore: &ShoreAlone) -> Vec<AuditAction> {
    shore.view().audit.into_iter().map(|entry| entry.action).collect()
}

fn hear_record(shore: &mut ShoreAlone, record: &Record) {
    let piece = Piece { record: record.id.into(), number: 0, count: 1, bytes: record.bytes.clone() };
    shore.receive(Message::Piece(piece));
}

/// Shores with different boots.
fn two_shores() -> [ShoreAlone; 2] {
    let [first, mut second] = [(); 2].map(|()| ShoreAlone::new());
    second.wait(5);
    second.restart();
    [first, second]
}

/// The boats between them pass on every missing-report list. Returns how often those changed boots.
fn run_together([first, second]: &mut [ShoreAlone; 2], seconds: u32) -> usize {
    let mut boots = Vec::new();
    for _ in 0..seconds {
        first.receive(Message::MissingList(second.signed_missing_list.clone()));
        first.wait(1);
        second.receive(Message::MissingList(first.signed_missing_list.clone()));
        second.wait(1);
        boots.extend([first.missing_list.stamp.shore_boot, second.missing_list.stamp.shore_boot]);
    }
    boots.dedup();
    boots.len() - 1
}

#[test]
fn of_two_shores_the_one_in_use_leads_and_both_alert_until_one_stops() {
    for used in [0, 1] {
        let mut shores = two_shores();
        run_together(&mut shores, 30);
        shores[used].hear(1..=BOATS, well);
        assert_eq!(shores[used].order(Order::Begin(NEW, Plan::default())), Some(Ok(())));
        run_together(&mut shores, 60);
        assert_eq!(run_together(&mut shores, 1800), 0);
        for (place, shore) in shores.iter().enumerate() {
            let alert = Alert::SecondShore { standing_by: place != used };
            assert_eq!(
                actions(shore)
                    .iter()
                    .filter(|&action| *action == AuditAction::Alerted(alert.clone()))
                    .count(),
                1
            );
            assert_eq!(shore.view().alerts, [alert]);
        }
        // Alone, either takes reports under a missing-report list of its own.
        for shore in &mut shores {
            shore.wait(125);
            shore.hear([BOATS], |report| report.hops = 7);
            assert_eq!(shore.view().alerts, []);
            assert_eq!(shore.view().boats.last().unwrap().report.as_ref().unwrap().hops, 7);
            assert_eq!(shore.missing_list.signer.boot, shore.missing_list.stamp.shore_boot);
        }
    }
}

/// The one that leads comes first.
fn two_with_one_rollout() -> [ShoreAlone; 2] {
    let mut shores = two_shores();
    for shore in &mut shores {
        shore.hear(1..=BOATS, well);
        assert_eq!(shore.order(Order::Begin(NEW, Plan::default())), Some(Ok(())));
    }
    run_together(&mut shores, 60);
    shores.sort_by_key(|shore| shore.view().alerts == [Alert::SecondShore { standing_by: true }]);
    shores
}

#[test]
fn a_shore_that_stands_by_refuses_what_it_cannot_do() {
    let [mut leader, mut standby] = two_with_one_rollout();
    let begin = Order::Begin(NEW, Plan::default());
    for order in [Order::Pause(NEW), Order::Resume(NEW), Order::Promote(NEW), begin] {
        assert!(standby.order(order).unwrap().unwrap_err().contains("another shore leads"));
    }
    assert_eq!(standby.order(Order::Abort(NEW)), Some(Ok(())));
    assert_eq!(leader.order(Order::Pause(NEW)), Some(Ok(())));
}

#[test]
fn a_rollout_that_was_paused_does_not_go_on_when_the_other_shore_takes_over() {
    let [mut leader, mut standby] = two_with_one_rollout();
    assert_eq!(leader.order(Order::Pause(NEW)), Some(Ok(())));
    standby.wait(125);
    standby.hear(1..=BOATS, well);
    assert_eq!(standby.percent(), 3.0);
}

#[test]
fn missing_lists_from_before_a_restart_are_no_second_shore() {
    let (mut shore, mut recorded) = (ShoreAlone::new(), Vec::new());
    for boat in 1..=60 {
        shore.hear([boat], well);
        recorded.push(shore.signed_missing_list.clone());
        if boat % 20 == 0 {
            shore.restart();
            shore.receive(Message::MissingList(recorded.last().unwrap().clone()));
        }
    }
    shore.restart();
    for missing_list in recorded {
        shore.receive(Message::MissingList(missing_list));
        shore.wait(2);
    }
    assert!(!actions(&shore).iter().any(|action| matches!(action, AuditAction::Alerted(_))));
}

#[test]
fn a_new_boot_is_polled_so_that_a_clone_shows_at_once() {
    let mut shore = ShoreAlone::new();
    for boot in [1, 2] {
        let report = Report { boot, ..shore.report(7) };
        shore.deliver(report.sign(&key(7), &FLEET.trust));
    }
    shore.wait(11);
    assert_eq!(MissingList::claimed(&shore.signed_missing_list).unwrap().polled, [BoatId(7)]);
    // Each answers one list, and then the next, which must come at once and poll it again.
    for round in 0..2 {
        let list = MissingList::claimed(&shore.signed_missing_list).unwrap();
        assert_eq!((list.polled, shore.view().alerts), (vec![BoatId(7)], vec![]), "{round}");
        for boot in [1, 2] {
            let report = Report { boot, ..shore.report(7) };
            shore.deliver(report.sign(&key(7), &FLEET.trust));
        }
        shore.wait(11);
    }
    assert!(matches!(shore.view().alerts[..], [Alert::Cloned { .. }]));
    assert_eq!(MissingList::claimed(&shore.signed_missing_list).unwrap().polled, []);
}

/// Each start writes so few reports that the serial numbers of a later one do not give that away.
fn assert_no_clone(boots: &[u16]) {
    let mut shore = ShoreAlone::new();
    for &boot in boots {
        shore.hear([7], |report| report.boot = boot);
        shore.wait(30);
        assert_eq!(shore.view().alerts, [], "J2");
    }
}

#[test]
fn a_start_that_draws_an_earlier_ones_number_is_no_clone() {
    assert_no_clone(&[1, 2, 3, 1, 4, 5, 4]);
}

#[test]
fn nor_are_two_such_starts_in_a_row() {
    assert_no_clone(&[1, 2, 1, 2]);
}

/// Each start lasts longer than the one before, and reports as it ends. So its serial number gives nothing away.
#[test]
fn nor_any_number_of_them() {
    let mut shore = ShoreAlone::new();
    for (lasts, boot) in (8..40).zip([1, 2].into_iter().cycle()) {
        shore.wait(lasts.into());
        let report = Report { boot, serial: lasts + 2, ..shore.report(7) };
        shore.deliver(report.sign(&key(7), &FLEET.trust));
        assert_eq!(shore.view().alerts, [], "J2");
    }
}

#[test]
fn restarts_replays_and_false_names_are_no_clone() {
    let (mut shore, mut withheld) = (ShoreAlone::new(), Vec::new());
    for boot in 0..5 {
        for _ in 0..2 {
            shore.hear([7], |report| report.boot = boot);
            let forged = Report { boot: 99, ..shore.report(7) };
            shore.deliver(forged.sign(&key(8), &FLEET.trust));
            shore.wait(200);
        }
        withheld.extend([(); 3].map(|()| Report { boot, ..shore.report(7) }.sign(&key(7), &FLEET.trust)));
    }
    for report in withheld {
        shore.deliver(report);
        shore.hear([7], |report| report.boot = 5);
        shore.wait(200);
    }
    assert!(!actions(&shore).iter().any(|action| matches!(action, AuditAction::Alerted(_))));
}

/// Shore's disk was restored, so it did not know that the fleet already runs another version 2.
#[test]
fn a_twin_refuses_a_rollout_and_ends_one_that_is_under_way() {
    let mut shore = ShoreAlone::new();
    assert_eq!(shore.order(Order::Begin(NEW, Plan::default())), Some(Ok(())));
    let twin = FLEET.publish(&FLEET.factory, one_file(&noise(2, 2000)));
    hear_record(&mut shore, &twin.records[0]);
    hear_record(&mut shore, &FLEET.stage(&twin.release, 100.0));
    shore.hear(1..=BOATS, |report| report.state.running = Some(NEW));
    shore.wait(30);
    let endings: Vec<_> =
        actions(&shore).into_iter().filter(|action| matches!(action, AuditAction::Ended(_))).collect();
    assert_eq!(
        (endings, shore.view().alerts),
        (vec![AuditAction::Ended(Ending::Twins)], vec![Alert::Twins(NEW)])
    );
    let refusal = Refusal::Twins(NEW).to_string();
    assert_eq!(shore.order(Order::Begin(NEW, Plan::default())), Some(Err(refusal)));
    assert_eq!(shore.order(Order::Abort(NEW)), Some(Ok(())));
    assert_eq!(shore.view().alerts, []);
}

#[test]
fn a_rollback_from_sea_is_audited_and_alerts_through_a_restart_until_a_newer_stage() {
    let mut shore = ShoreAlone::new();
    hear_record(&mut shore, &FLEET.rollback(&RELEASE.release));
    shore.restart();
    let expected =
        [AuditAction::Published { by: Author::Operator }, AuditAction::RolledBack { by: Author::Elsewhere }];
    assert_eq!((&actions(&shore)[..2], shore.view().alerts), (&expected[..], vec![Alert::Recalled(NEW)]));
    let next = FLEET.publish(&RELEASE, one_file(&noise(3, 2000)));
    shore.submit(&next.records[0]);
    assert_eq!(shore.view().alerts, [Alert::Recalled(NEW)]);
    shore.submit(&FLEET.stage(&next.release, 100.0));
    assert_eq!(shore.view().alerts, []);
}

#[test]
fn a_rollback_that_is_handed_in_is_audited_once_wherever_the_power_is_cut() {
    for cut_after in [0, 1, 2, usize::MAX] {
        let mut shore = ShoreAlone::new();
        shore.jobs_until_cut = cut_after;
        shore.submit(&FLEET.rollback(&RELEASE.release));
        shore.jobs_until_cut = usize::MAX;
        shore.submit(&FLEET.rollback(&RELEASE.release));
        let entries =
            actions(&shore).into_iter().filter(|action| matches!(action, AuditAction::RolledBack { .. }));
        assert_eq!(entries.count(), 1, "{cut_after}");
    }
}

#[test]
fn every_order_is_audited_under_the_name_of_whoever_gave_it() {
    let mut shore = ShoreAlone::new();
    shore.hear(1..=BOATS, well);
    shore.wait(5);
    let staging = Staging {
        version: NEW,
        percent: 100.0,
        watch: Watch::default(),
        picks: Picks::default(),
        named: None,
    };
    let boat = shore.view().boats.remove(0).name;
    let orders = [Order::Stage(staging), Order::Retry(NEW, vec![boat]), Order::Begin(NEW, Plan::default())];
    for order in orders.into_iter().chain([Order::Pause(NEW), Order::Resume(NEW), Order::Abort(NEW)]) {
        let before = shore.view().audit.len();
        assert_eq!(shore.order(order.clone()), Some(Ok(())));
        let named = shore.view().audit.split_off(before).into_iter().filter_map(|entry| entry.who);
        assert_eq!(named.collect::<Vec<_>>(), [OPERATOR], "{order:?}");
    }
}

#[test]
fn a_recall_alerts_below_a_version_that_was_rolled_back_by_hand() {
    let (mut shore, third) = (ShoreAlone::new(), FLEET.publish(&RELEASE, one_file(&noise(3, 2000))));
    assert_eq!(shore.publish(&third), Some(Ok(())));
    assert_eq!(shore.order(Order::Abort(third.release.version)), Some(Ok(())));
    let rollback =
        rollback(shore.node.ledger(), NEW).unwrap().sign(&FLEET.rollout_key, &FLEET.trust).unwrap();
    hear_record(&mut shore, &rollback);
    shore.wait(2);
    assert_eq!(shore.view().alerts, [Alert::Recalled(NEW)]);
}

fn with_no_model(waiting: Waiting) -> impl Fn(&mut Report) {
    move |report| (report.state.running, report.state.waiting) = (None, Some(waiting))
}

/// Three volumes of entries, so that the first has left shore's mind.
fn move_the_log_on(shore: &mut ShoreAlone, version: Version) {
    for _ in 0..160 {
        (0..10).for_each(|_| assert_eq!(shore.order(Order::Abort(version)), Some(Ok(()))));
        shore.wait(1);
    }
    assert!(shore.view().audit[0].serial > 500);
}

#[test]
fn a_boat_that_could_not_revert_is_remembered_until_it_says_otherwise() {
    let mut shore = ShoreAlone::new();
    shore.hear([1], well);
    shore.hear([1], with_no_model(Waiting::StopFailed));
    shore.reports.clear();
    move_the_log_on(&mut shore, NEW);
    shore.restart();
    shore.wait(10);
    assert_eq!(shore.view().boats[0].no_fallback, Some(Waiting::StopFailed));
    shore.hear([1], well);
    shore.restart();
    assert_eq!(shore.view().boats[0].no_fallback, None);
}

#[test]
fn a_recall_alerts_however_far_the_log_moves_on() {
    let (mut shore, third) = (ShoreAlone::new(), FLEET.publish(&RELEASE, one_file(&noise(3, 2000))));
    assert_eq!(shore.publish(&third), Some(Ok(())));
    hear_record(&mut shore, &FLEET.rollback(&RELEASE.release));
    shore.wait(2);
    move_the_log_on(&mut shore, third.release.version);
    shore.restart();
    assert_eq!(shore.view().alerts, [Alert::Recalled(NEW)]);
}

#[test]
fn only_a_boat_that_goes_on_saying_so_has_no_model() {
    let mut shore = ShoreAlone::new();
    shore.hear([1, 2], well);
    shore.hear([1, 2], with_no_model(Waiting::Installing));
    // The first has left range, and answers no poll.
    shore.reports.remove(&BoatId(1));
    shore.wait(280);
    assert!(!shore.view().boats[1].no_model);
    shore.wait(40);
    assert_eq!([0, 1].map(|boat| shore.view().boats[boat].no_model), [false, true]);
}

#[test]
fn a_boat_that_was_away_between_two_loads_is_not_said_to_have_no_model() {
    for away in [600, 3000] {
        let mut shore = ShoreAlone::new();
        shore.hear([1], with_no_model(Waiting::Installing));
        shore.reports.clear();
        shore.wait(away);
        shore.hear([1], with_no_model(Waiting::Installing));
        assert!(!shore.view().boats[0].no_model);
        shore.wait(320);
        assert!(shore.view().boats[0].no_model);
    }
}

#[test]
fn a_boat_that_is_never_heard_is_out_of_contact_in_time() {
    let mut shore = ShoreAlone::new();
    let is_silent = |shore: &ShoreAlone| shore.view().boats[0].is_silent(None);
    shore.wait(880);
    assert!(!is_silent(&shore));
    shore.wait(30);
    assert!(is_silent(&shore));
}

#[test]
fn a_recall_alerts_below_the_version_on_trial() {
    let (mut shore, third) = (ShoreAlone::new(), FLEET.publish(&RELEASE, one_file(&noise(3, 2000))));
    assert_eq!(shore.publish(&third), Some(Ok(())));
    shore.hear(1..=BOATS, well);
    let stage = |version, percent| {
        Order::Stage(Staging {
            version,
            percent,
            watch: Watch::default(),
            picks: Picks::default(),
            named: None,
        })
    };
    assert_eq!(shore.order(stage(NEW, 25.0)), Some(Ok(())));
    assert_eq!(shore.order(stage(third.release.version, 0.5)), Some(Ok(())));
    shore.hear_a_sickness();
    assert!(shore.is_rolled_back());
    assert_eq!(shore.view().alerts, [Alert::Recalled(NEW)]);
    assert_eq!(shore.order(stage(third.release.version, 3.0)), Some(Ok(())));
    assert_eq!(shore.view().alerts, []);
}

/// The thief runs a shore of their own, which comes to lead.
#[test]
fn a_thief_of_the_rollout_key_holds_up_no_recall() {
    let [mut thief, mut shore] = two_with_one_rollout();
    for _ in 0..20 {
        let mut shores = [thief, shore];
        run_together(&mut shores, 30);
        [thief, shore] = shores;
        shore.hear_a_sickness();
    }
    assert!(shore.is_rolled_back(), "the thief held up a recall");
}

/// Such a shore thus never has to ask which of a boat's two starts is the later. Its rows only age.
#[test]
fn a_shore_that_stands_by_and_has_staged_nothing_takes_no_report() {
    let mut shores = two_shores();
    shores.iter_mut().for_each(|shore| shore.hear(1..=BOATS, well));
    assert_eq!(shores[0].order(Order::Begin(NEW, Plan::default())), Some(Ok(())));
    run_together(&mut shores, 60);
    let [_, mut standby] = shores;
    let row = |shore: &ShoreAlone| shore.view().boats.swap_remove(6);
    let before = row(&standby);
    let report = Report { boot: 1, ..before.report.clone().unwrap() }.sign(&key(7), &FLEET.trust);
    standby.deliver(report.clone());
    standby.receive(Message::FloodedReport(FloodedReport { licence: Default::default(), report }));
    assert_eq!(row(&standby), before);
}
