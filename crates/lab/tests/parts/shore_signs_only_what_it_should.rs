use std::sync::Arc;

use crate::shore_alone::*;
use driftnet_node::wire::*;
use driftnet_release::{BoatId, Report, Version};
use driftnet_shore::*;

fn well(_: &mut Report) {}

fn stage(percent: f64, picks: Picks) -> Order {
    Order::Stage(Staging { version: NEW, percent, watch: Watch::default(), picks, named: None })
}

/// With nine canaries staged.
fn rolling_out(plan: Plan) -> ShoreAlone {
    let mut shore = ShoreAlone::new();
    shore.hear(1..=BOATS, well);
    assert_eq!(shore.order(Order::Begin(NEW, Plan { stages: vec![4.5, 25.0, 100.0], ..plan })), Some(Ok(())));
    shore.wait(2);
    assert_eq!(shore.cohorts[0].1.len(), 9);
    shore
}

fn canaries(shore: &ShoreAlone) -> Vec<u16> {
    shore.cohorts[0].1.iter().map(|boat| boat.0).collect()
}

fn verdict(shore: &ShoreAlone) -> Verdict {
    shore.view().trial.unwrap().finding.unwrap().verdict
}

#[test]
fn cohorts_are_exact_nested_and_spread_over_the_boats_that_were_heard() {
    let mut shore = ShoreAlone::new();
    shore.hear(1..=3 * ISLAND, well);
    for percent in [3.0, 25.0, 80.0] {
        assert_eq!(shore.order(stage(percent, Picks::default())), Some(Ok(())));
    }
    let [(_, first), (_, second), (_, third)] = &shore.cohorts[..] else { panic!() };
    assert_eq!([first.len(), second.len(), third.len()], [6, 50, 160]);
    assert!(first.is_subset(second) && second.is_subset(third));
    let on_island = |island| first.iter().filter(|boat| (boat.0 - 1) / ISLAND == island).count();
    assert_eq!([0, 1, 2, 3].map(on_island), [2, 2, 2, 0]);
    assert!(second.iter().all(|boat| boat.0 <= 3 * ISLAND));
}

#[test]
fn the_operator_pins_and_excludes_boats() {
    let mut shore = ShoreAlone::new();
    shore.hear(1..=10, well);
    let names = |boats: &[u16]| boats.iter().map(|boat| format!("boat{boat}")).collect();
    let picks = |pin, exclude| Picks { labels: Default::default(), pin: names(pin), exclude: names(exclude) };
    for wrong in [picks(&[999], &[]), picks(&[1], &[1]), picks(&[1, 2, 3, 4, 5, 6, 7], &[])] {
        assert!(shore.order(stage(3.0, wrong)).unwrap().is_err());
    }
    assert_eq!(shore.order(stage(3.0, picks(&[200], &[1, 2, 3, 4, 5]))), Some(Ok(())));
    assert_eq!(canaries(&shore), [6, 7, 8, 9, 10, 200]);
}

#[test]
fn reports_from_before_a_restart_are_no_evidence() {
    for were_down in [false, true] {
        let mut shore = rolling_out(Plan { gate: true, ..Plan::default() });
        let recorded: Vec<_> = (1..=BOATS)
            .map(|boat| if were_down { shore.sick_report(boat) } else { shore.report(boat) })
            .collect();
        shore.reports.clear();
        shore.restart();
        shore.hear([], well);
        recorded.iter().for_each(|old| shore.deliver(old.sign(&key(old.boat.0), &FLEET.trust)));
        shore.wait(600);
        assert_eq!(verdict(&shore), Verdict::NotEnoughEvidence(Doubt::Absent));
        assert_eq!(shore.missing_list.awaited.len(), usize::from(BOATS));
    }
}

#[test]
fn forged_and_replayed_reports_count_for_nothing() {
    let mut shore = rolling_out(Plan { gate: true, ..Plan::default() });
    let mut replays = Vec::new();
    for boat in canaries(&shore) {
        let report = shore.sick_report(boat);
        replays.push(report.sign(&key(boat), &FLEET.trust));
        shore.deliver(Report { serial: u32::MAX, ..report }.sign(&key(boat + 1), &FLEET.trust));
    }
    shore.hear(1..=BOATS, well);
    replays.into_iter().for_each(|report| shore.deliver(report));
    shore.wait(60);
    assert_eq!(verdict(&shore), Verdict::Healthy);
}

#[test]
fn a_gate_or_a_pause_stops_stages_and_never_a_rollback() {
    let mut shore = rolling_out(Plan { gate: true, ..Plan::default() });
    shore.hear(1..=BOATS, well);
    assert_eq!((shore.percent(), verdict(&shore)), (4.5, Verdict::Healthy));
    assert_eq!((shore.order(Order::Promote(NEW)), shore.percent()), (Some(Ok(())), 25.0));

    let mut shore = rolling_out(Plan::default());
    assert_eq!(shore.order(Order::Pause(NEW)), Some(Ok(())));
    shore.restart();
    shore.hear(1..=BOATS, well);
    assert_eq!(shore.percent(), 4.5);
    assert_eq!(shore.order(Order::Resume(NEW)), Some(Ok(())));
    assert_eq!(shore.order(Order::Pause(NEW)), Some(Ok(())));
    assert_eq!(shore.percent(), 25.0);
    shore.hear_a_sickness();
    shore.wait(20);
    assert!(shore.is_rolled_back());
    assert!(shore.order(Order::Resume(Version(2))).unwrap().is_err());
}

#[test]
fn an_old_disk_signs_only_rollbacks_until_it_has_the_records_of_the_boats() {
    let mut shore = ShoreAlone::new();
    let old = shore.disk.fork();
    shore.hear(1..=ISLAND, well);
    assert_eq!(shore.order(stage(3.0, Picks::default())), Some(Ok(())));
    let (digest, records) =
        (shore.node.ledger().digest(), shore.node.ledger().records().cloned().collect::<Vec<_>>());

    shore.disk = Arc::new(old.fork());
    shore.restart();
    shore.receive(Message::Hello(digest));
    shore.wait(10);
    assert!(!shore.view().recovered);
    for record in records {
        let piece = Piece { record: record.id.into(), number: 0, count: 1, bytes: record.bytes.clone() };
        shore.receive(Message::Piece(piece));
    }
    shore.hear(ISLAND + 1..=BOATS, well);
    assert_eq!(shore.order(stage(3.0, Picks::default())), Some(Ok(())));
    assert!(shore.cohorts.iter().all(|(_, boats)| boats.len() == 6 && boats.last() <= Some(&BoatId(ISLAND))));

    shore.disk = Arc::new(old);
    shore.restart();
    assert!(shore.order(stage(3.0, Picks::default())).unwrap().unwrap_err().contains("only rollbacks"));
    assert_eq!((shore.order(Order::Abort(NEW)), shore.is_rolled_back()), (Some(Ok(())), true));
}

#[test]
fn a_power_cut_in_any_job_costs_only_time() {
    for (job, torn, bad) in (0..14).flat_map(|job| (0..5).map(move |torn| (job, torn, torn % 2 == 1))) {
        let mut shore = ShoreAlone::new();
        shore.hear(1..=BOATS - torn, well);
        shore.jobs_until_cut = job;
        while shore.order(Order::Begin(NEW, Plan::default())).is_none() {}
        for _ in 0..12 {
            if bad && shore.percent() > 3.0 {
                shore.hear_a_sickness();
            } else {
                shore.hear(1..=BOATS - torn, well);
            }
        }
        assert_eq!(
            (shore.is_rolled_back(), shore.percent()),
            (bad, if bad { 25.0 } else { 100.0 }),
            "job {job}"
        );
        assert_eq!(shore.view().rollout, None);
        for (percent, boats) in &shore.cohorts {
            assert_eq!(boats.len() as f64, percent * 2.0);
            assert!(shore.cohorts.iter().all(|(wider, more)| wider < percent || boats.is_subset(more)));
        }
    }
}

/// Shore has sent a rollback, and audits it once, under this author, when its disk answers again.
fn assert_rolled_back_without_its_disk(mut shore: ShoreAlone, by: Author) {
    let rollback = FLEET.rollback(&RELEASE.release);
    assert!(shore.sent.contains(&rollback.id.into()));
    assert!(
        matches!(&shore.answers[..], [(_, Err(said))] if said.contains(UNSYNCED)),
        "nothing is confirmed before it is saved"
    );
    shore.disk_hangs = false;
    shore.wait(2);
    assert_eq!(shore.submit(&rollback), Some(Ok(())), "it is synced once the disk is back");
    shore.restart();
    let actions = shore.view().audit.into_iter().map(|entry| entry.action);
    let rollbacks: Vec<_> = actions.filter(|it| matches!(it, AuditAction::RolledBack { .. })).collect();
    assert!(shore.is_rolled_back() && rollbacks == [AuditAction::RolledBack { by }]);
}

const UNSYNCED: &str = "it is synced nowhere";

fn with_a_hung_disk() -> ShoreAlone {
    let mut shore = rolling_out(Plan::default());
    shore.disk_hangs = true;
    shore.answers.clear();
    shore
}

#[test]
fn a_disk_that_hangs_does_not_hold_up_the_operators_rollback() {
    let mut shore = with_a_hung_disk();
    shore.order(Order::Abort(NEW));
    assert_rolled_back_without_its_disk(shore, Author::Operator);

    let mut shore = with_a_hung_disk();
    shore.submit(&FLEET.rollback(&RELEASE.release));
    assert_rolled_back_without_its_disk(shore, Author::Operator);
}

#[test]
fn nor_the_recall_of_a_sick_release() {
    let mut shore = with_a_hung_disk();
    shore.hear_a_sickness();
    shore.wait(30);
    assert_rolled_back_without_its_disk(shore, Author::Shore);
}

#[test]
fn but_no_stage_leaves_before_it_is_saved() {
    let mut shore = with_a_hung_disk();
    shore.hear(1..=BOATS, well);
    assert!(!shore.order(stage(50.0, Picks::default())).unwrap().unwrap_err().contains(UNSYNCED));
    shore.wait(60);
    assert_eq!(shore.percent(), 4.5);
    shore.disk_hangs = false;
    shore.wait(30);
    shore.restart();
    assert!(shore.cohorts.iter().all(|(percent, _)| *percent != 50.0), "it was refused");
}

fn stages_audited(shore: &ShoreAlone) -> usize {
    shore.view().audit.iter().filter(|entry| matches!(entry.action, AuditAction::Staged { .. })).count()
}

#[test]
fn a_stage_that_a_read_only_disk_refuses_is_not_audited() {
    let mut shore = rolling_out(Plan::default());
    shore.disk.set_read_only(true);
    shore.hear(1..=BOATS, well);
    shore.wait(60);
    assert_eq!((shore.percent(), stages_audited(&shore)), (4.5, 1));
    shore.disk.set_read_only(false);
    shore.wait(15);
    shore.restart();
    assert_eq!((shore.percent(), stages_audited(&shore)), (25.0, 2));
}

#[test]
fn an_order_that_the_disk_hangs_on_takes_effect_and_those_behind_it_are_refused_for_good() {
    let mut shore = with_a_hung_disk();
    assert!(shore.order(stage(10.0, Picks::default())).unwrap().unwrap_err().contains(UNSYNCED));
    assert!(!shore.order(stage(50.0, Picks::default())).unwrap().unwrap_err().contains(UNSYNCED));
    assert_eq!((shore.percent(), stages_audited(&shore)), (10.0, 2));
    // The write that hung fails in the end.
    shore.disk.set_read_only(true);
    shore.disk_hangs = false;
    shore.wait(1);
    shore.disk.set_read_only(false);
    shore.wait(15);
    shore.restart();
    assert_eq!((shore.percent(), stages_audited(&shore)), (10.0, 2));
}

#[test]
fn a_promotion_is_signed_only_as_it_was_shown() {
    let mut shore = ShoreAlone::new();
    shore.hear(1..=BOATS, |_| {});
    assert_eq!(shore.order(Order::Begin(NEW, Plan { gate: true, ..Plan::default() })), Some(Ok(())));
    shore.wait(3);
    let verdict = |shore: &ShoreAlone| Some(shore.view().trial.unwrap().finding.unwrap().verdict);
    let soaking = Shown { version: NEW, percent: 25.0, verdict: verdict(&shore) };
    shore.hear(1..=BOATS, |_| {});
    let healthy = Shown { verdict: verdict(&shore), ..soaking };
    for stale in [soaking, Shown { percent: 100.0, ..healthy }] {
        assert!(shore.order(Order::PromoteAsShown(stale)).unwrap().is_err(), "{stale:?}");
        assert_eq!(shore.percent(), 3.0);
    }
    assert_eq!(shore.order(Order::PromoteAsShown(healthy)), Some(Ok(())));
    assert_eq!(shore.percent(), 25.0);
}

#[test]
fn a_stage_of_shores_own_that_waits_for_the_disk_stays_behind_a_pause() {
    let mut shore = rolling_out(Plan::default());
    shore.disk_hangs_from_a_stage = true;
    shore.hear(1..=BOATS, well);
    assert!(shore.order(Order::Pause(NEW)).unwrap().unwrap_err().contains(UNSYNCED));
    assert_eq!(shore.percent(), 4.5);
    (shore.disk_hangs, shore.disk_hangs_from_a_stage) = (false, false);
    shore.wait(5);
    assert_eq!(shore.percent(), 4.5, "P2: a stage left after the pause");
}

#[test]
fn and_no_restart_sends_it_until_the_rollout_is_resumed() {
    let mut shore = rolling_out(Plan::default());
    shore.disk_hangs_from_a_stage = true;
    shore.hear(1..=BOATS, well);
    assert!(shore.disk_hangs);
    shore.order(Order::Pause(NEW));
    (shore.disk_hangs, shore.disk_hangs_from_a_stage) = (false, false);
    shore.wait(5);
    shore.restart();
    shore.hear(1..=BOATS, well);
    assert_eq!((shore.percent(), stages_audited(&shore)), (4.5, 1));
    assert_eq!(shore.order(Order::Resume(NEW)), Some(Ok(())));
    shore.wait(15);
    shore.restart();
    assert_eq!((shore.percent(), stages_audited(&shore)), (25.0, 2));
}

#[test]
fn nor_does_it_leave_after_an_abort_a_new_plan_or_a_restore() {
    let plan = Plan { stages: vec![4.5, 50.0], gate: true, ..Plan::default() };
    for order in [Some(Order::Abort(NEW)), Some(Order::Begin(NEW, plan)), None] {
        let mut shore = rolling_out(Plan::default());
        shore.disk_hangs_from_a_stage = true;
        shore.hear(1..=BOATS, well);
        (shore.disk_hangs, shore.disk_hangs_from_a_stage) = (false, false);
        match order {
            Some(order) => assert_eq!(shore.order(order), Some(Ok(()))),
            None => shore.restart_with(notes_of_restore(&shore.notes(), 0, 7).0),
        }
        shore.restart();
        shore.hear(1..=BOATS, well);
        assert_eq!(stages_audited(&shore), 1);
    }
}
