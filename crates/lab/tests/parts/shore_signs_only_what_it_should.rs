use std::sync::Arc;

use crate::shore_alone::*;
use driftnet_node::wire::*;
use driftnet_release::{BoatId, Report, Score, Version, Watch};
use driftnet_shore::*;

fn well(_: &mut Report) {}

/// Staged boats that pass the test say that their score fell a minute after they switched.
fn sick(test: impl Fn(u16) -> bool) -> impl Fn(&mut Report) {
    move |report| {
        report.health.fell_at_s = (report.state.running == Some(NEW) && test(report.boat.0)).then_some(60);
    }
}

fn storm(report: &mut Report) {
    report.health.fell_at_s = Some(900);
}

fn stage(percent: f64, picks: Picks) -> Order {
    Order::Stage(Staging { version: NEW, percent, watch: Watch::default(), picks })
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

/// It says so in its status, and in its audit log.
fn has_alerted(shore: &ShoreAlone) -> bool {
    let is_alert =
        |entry: &Entry| matches!(&entry.action, AuditAction::Judged { finding, .. } if finding.alert);
    shore.view().trial.unwrap().finding.unwrap().alert && shore.view().audit.iter().any(is_alert)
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
    let picks = |pin, exclude| Picks { pin: names(pin), exclude: names(exclude) };
    for wrong in [picks(&[999], &[]), picks(&[1], &[1]), picks(&[1, 2, 3, 4, 5, 6, 7], &[])] {
        assert!(shore.order(stage(3.0, wrong)).unwrap().is_err());
    }
    assert_eq!(shore.order(stage(3.0, picks(&[200], &[1, 2, 3, 4, 5]))), Some(Ok(())));
    assert_eq!(canaries(&shore), [6, 7, 8, 9, 10, 200]);
}

#[test]
fn silence_and_half_a_soak_never_promote() {
    let mut shore = rolling_out(Plan::default());
    let canaries = canaries(&shore);
    shore.hear(1..=BOATS, |report| report.health.watched_s = 299);
    shore.hear(canaries[..6].to_vec(), well);
    shore.wait(600);
    assert_eq!(shore.percent(), 4.5);
    let awaited = shore.view().trial.unwrap().finding.unwrap().evidence.awaited;
    assert!(awaited.iter().map(|boat| boat.0).eq(canaries[6..].iter().copied()));
    shore.hear([canaries[6]], well);
    assert_eq!(shore.percent(), 25.0);
}

#[test]
fn two_liars_among_nine_neither_veto_a_release_nor_hide_one() {
    let mut shore = rolling_out(Plan::default());
    let liars = canaries(&shore)[..2].to_vec();
    shore.hear(1..=BOATS, sick(|boat| liars.contains(&boat)));
    assert_eq!(shore.percent(), 25.0);

    let mut shore = rolling_out(Plan::default());
    shore.hear(1..=BOATS, sick(|boat| !liars.contains(&boat)));
    shore.wait(20);
    assert!(shore.is_rolled_back() && shore.percent() == 4.5);
    let evidence = shore.view().audit.into_iter().find_map(|entry| match entry.action {
        AuditAction::Judged { finding, .. } if finding.verdict == Verdict::Sick => Some(finding.evidence),
        _ => None,
    });
    assert_eq!(evidence.unwrap().unhealthy.len(), 7);
}

#[test]
fn two_liars_gain_nothing_by_silencing_the_other_canaries() {
    let mut shore = rolling_out(Plan::default());
    let canaries = canaries(&shore);
    let (liars, silenced) = canaries.split_at(2);
    // Shore forgets every report.
    shore.restart();
    shore.hear(liars.to_vec(), sick(|_| true));
    shore.wait(60);
    shore.hear((1..=BOATS).filter(|boat| !silenced.contains(boat)), sick(|boat| liars.contains(&boat)));
    shore.wait(60);
    assert!(!shore.is_rolled_back() && shore.percent() == 4.5);
}

#[test]
fn two_liars_gain_nothing_from_a_stage_that_adds_few_boats() {
    let mut shore = ShoreAlone::new();
    shore.hear(1..=BOATS, well);
    for percent in [4.0, 5.0] {
        assert_eq!(shore.order(stage(percent, Picks::default())), Some(Ok(())));
    }
    let (liars, staged) = (canaries(&shore)[..2].to_vec(), shore.cohorts[1].1.clone());
    shore.restart();
    let heard = (1..=BOATS).filter(|boat| liars.contains(boat) || !staged.contains(&BoatId(*boat)));
    shore.hear(heard, sick(|_| true));
    shore.wait(600);
    assert!(!shore.is_rolled_back());
}

#[test]
fn boats_that_are_down_on_any_version_do_not_hold_a_rollout() {
    let mut shore = rolling_out(Plan::default());
    let canaries = canaries(&shore);
    shore.hear(1..=BOATS, |report| report.health.watched_s = 100);
    let liars: Vec<_> = (1..=BOATS).filter(|boat| !canaries.contains(boat)).take(4).collect();
    let lie = |report: &mut Report| report.health.fell_at_s = liars.contains(&report.boat.0).then_some(1);
    shore.hear(liars.clone(), lie);
    let pin = liars[..3].iter().map(|boat| format!("boat{boat}")).collect();
    assert_eq!(shore.order(stage(25.0, Picks { pin, exclude: Vec::new() })), Some(Ok(())));
    shore.hear(1..=BOATS, lie);
    shore.wait(6);
    assert_eq!(shore.percent(), 100.0);
}

#[test]
fn one_silent_canary_of_three_costs_a_few_more_boats_and_never_the_next_stage() {
    for next in [25.0, 100.0] {
        let mut shore = ShoreAlone::new();
        shore.hear(1..=BOATS, well);
        shore.order(Order::Begin(NEW, Plan { stages: vec![1.5, next], ..Plan::default() }));
        shore.wait(2);
        let silent = canaries(&shore)[0];
        let rest = || (1..=BOATS).filter(|&boat| boat != silent);
        shore.hear(rest(), well);
        shore.wait(200);
        assert_eq!(shore.percent(), 1.5);
        shore.wait(60);
        assert_eq!(shore.percent(), 2.0);
        shore.hear(rest(), well);
        shore.wait(240);
        assert_eq!(shore.percent(), 3.0);
        shore.hear(rest(), well);
        assert_eq!(shore.percent(), next);
    }
}

/// With three canaries staged, of which two say that they are down.
fn split(plan: Plan) -> (ShoreAlone, Vec<u16>) {
    let mut shore = ShoreAlone::new();
    shore.hear(1..=BOATS, well);
    shore.order(Order::Begin(NEW, Plan { stages: vec![1.5, 25.0, 100.0], ..plan }));
    shore.wait(2);
    let canaries = canaries(&shore);
    shore.hear(1..=BOATS, sick(|boat| canaries[..2].contains(&boat)));
    (shore, canaries)
}

#[test]
fn two_liars_of_three_canaries_are_outvoted_by_fresh_ones() {
    let (mut shore, canaries) = split(Plan::default());
    for _ in 0..4 {
        shore.wait(240);
        shore.hear(1..=BOATS, sick(|boat| canaries[..2].contains(&boat)));
    }
    assert!(!shore.is_rolled_back() && shore.percent() == 100.0);
    assert!(shore.cohorts.iter().map(|(_, boats)| boats.len()).eq([3, 4, 6, 9, 50, 200]));
}

#[test]
fn a_third_canary_that_flatters_or_wavers_costs_one_more_boat() {
    for wavers in [false, true] {
        let (mut shore, canaries) = split(Plan::default());
        for turn in 0..48 {
            shore.hear([canaries[2]], sick(|_| wavers && turn % 2 == 0));
        }
        shore.hear(1..=BOATS, sick(|boat| boat != canaries[2]));
        shore.wait(20);
        assert!(shore.is_rolled_back() && shore.percent() == 2.0);
    }
}

#[test]
fn two_canaries_of_three_are_believed_if_shore_may_not_ask_a_fourth() {
    let (mut shore, _) = split(Plan { gate: true, ..Plan::default() });
    shore.wait(20);
    assert!(shore.is_rolled_back() && shore.percent() == 1.5);
}

#[test]
fn liars_all_over_the_fleet_do_not_hold_a_stage_that_has_a_few_more_than_its_share() {
    let mut shore = rolling_out(Plan::default());
    shore.hear(1..=BOATS, well);
    let (inside, outside): (Vec<_>, Vec<_>) =
        (1..=BOATS).partition(|&boat| shore.cohorts[1].1.contains(&BoatId(boat)));
    let liars = [&inside[..4], &outside[..5]].concat();
    shore.hear(1..=BOATS, |report| report.health.fell_at_s = liars.contains(&report.boat.0).then_some(1));
    assert_eq!(shore.percent(), 100.0);
}

#[test]
fn a_relay_that_passes_on_only_the_canaries_alarms_in_a_storm_recalls_nothing() {
    let mut shore = rolling_out(Plan::default());
    let canaries = canaries(&shore);
    shore.reports.clear();
    shore.hear(canaries, storm);
    shore.wait(180);
    assert_eq!(verdict(&shore), Verdict::NotEnoughEvidence(Doubt::Confirming));
    assert_eq!(shore.missing_list.unhealthy.len(), 9);
    // The others see from the missing-report list that shore takes them for well, and flood.
    shore.hear(1..=BOATS, storm);
    shore.wait(600);
    assert!(!shore.is_rolled_back());
}

#[test]
fn silence_of_the_other_boats_only_delays_a_rollback() {
    let mut shore = rolling_out(Plan::default());
    shore.reports.clear();
    shore.hear(canaries(&shore), sick(|_| true));
    shore.wait(240);
    assert!(shore.is_rolled_back());
}

#[test]
fn reports_from_before_a_restart_are_no_evidence() {
    for were_down in [false, true] {
        let mut shore = rolling_out(Plan { gate: true, ..Plan::default() });
        shore.hear(1..=BOATS, sick(|_| were_down));
        let recorded = std::mem::take(&mut shore.reports);
        shore.restart();
        shore.hear([], well);
        recorded.values().for_each(|old| shore.deliver(old.sign(&key(old.boat.0), &FLEET.trust)));
        shore.wait(600);
        assert_eq!(verdict(&shore), Verdict::NotEnoughEvidence(Doubt::Soaking));
        assert_eq!(shore.missing_list.awaited.len(), usize::from(BOATS));
    }
}

#[test]
fn after_a_restart_shore_waits_for_the_last_few_who_may_be_the_sick_ones() {
    let mut shore = rolling_out(Plan::default());
    shore.hear(1..=BOATS, well);
    let far: Vec<_> = shore.cohorts[1].1.iter().rev().take(6).map(|boat| boat.0).collect();
    shore.restart();
    shore.hear((1..=BOATS).filter(|boat| !far.contains(boat)), well);
    shore.wait(180);
    shore.hear(far, sick(|_| true));
    shore.wait(20);
    assert!(shore.is_rolled_back() && shore.percent() == 25.0);
}

#[test]
fn a_fall_in_the_last_soak_counts_though_shore_was_down_until_its_end() {
    let mut shore = rolling_out(Plan::default());
    (0..2).for_each(|_| shore.hear(1..=BOATS, well));
    let old_hands = shore.cohorts[1].1.clone();
    shore.restart();
    shore.hear(1..=BOATS, sick(|boat| !old_hands.contains(&BoatId(boat))));
    shore.wait(20);
    assert!(shore.is_rolled_back());
}

#[test]
fn scores_with_nothing_to_compare_them_to_never_promote() {
    let mut shore = rolling_out(Plan::default());
    let canaries = canaries(&shore);
    // A canary that restarts loses its baseline, and a shore that restarts the scores of the other boats.
    let restarted = |report: &mut Report| {
        (report.health.baseline, report.health.score) = (None, Some(Score::new(0.5)));
    };
    shore.restart();
    shore.hear(canaries.clone(), restarted);
    assert_eq!(shore.percent(), 4.5);
    shore.hear((1..=BOATS).filter(|boat| !canaries.contains(boat)), well);
    shore.wait(30);
    assert!(shore.is_rolled_back());
}

#[test]
fn a_few_sick_canaries_are_settled_by_a_few_more_boats() {
    let mut shore = rolling_out(Plan::default());
    let spared = canaries(&shore)[3..].to_vec();
    let island = sick(|boat| !spared.contains(&boat) && boat <= 2 * ISLAND);
    for _ in 0..3 {
        shore.hear(1..=BOATS, &island);
        shore.wait(240);
    }
    assert!(shore.is_rolled_back() && shore.percent() <= 9.0, "{}", shore.percent());
}

#[test]
fn doubt_that_more_boats_do_not_settle_alerts_and_never_signs_the_next_stage() {
    let mut shore = rolling_out(Plan::default());
    let liars = canaries(&shore)[..3].to_vec();
    for _ in 0..8 {
        shore.hear(1..=BOATS, sick(|boat| liars.contains(&boat)));
        shore.wait(240);
    }
    assert!(shore.cohorts.iter().map(|(_, boats)| boats.len()).eq([9, 13, 18]));
    assert!(!shore.is_rolled_back() && has_alerted(&shore));
}

#[test]
fn a_soak_that_never_ends_and_a_storm_that_never_passes_alert() {
    for stormy in [false, true] {
        let mut shore = rolling_out(Plan::default());
        shore.hear((1..=BOATS).filter(|_| stormy), storm);
        shore.wait(800);
        assert!(!has_alerted(&shore));
        shore.wait(450);
        assert!(has_alerted(&shore) && shore.percent() == 4.5);
    }
}

#[test]
fn canaries_that_were_well_and_fell_silent_do_not_outvote_those_that_are_down() {
    let mut shore = rolling_out(Plan { gate: true, ..Plan::default() });
    let canaries = canaries(&shore);
    shore.hear(1..=BOATS, |report| report.health.watched_s = 30);
    shore.reports.retain(|boat, _| !canaries[3..].contains(&boat.0));
    shore.hear(canaries[..3].to_vec(), sick(|_| true));
    shore.wait(240);
    assert!(!shore.is_rolled_back());
    shore.wait(240);
    assert!(shore.is_rolled_back());
}

#[test]
fn one_boat_outside_the_stage_cannot_pass_a_sick_release_off_as_weather() {
    let mut shore = ShoreAlone::new();
    shore.hear(1..=BOATS, well);
    assert_eq!(shore.order(stage(1.5, Picks::default())), Some(Ok(())));
    let canaries = canaries(&shore);
    shore.restart();
    let others: Vec<_> = (1..=BOATS).filter(|boat| !canaries.contains(boat)).take(3).collect();
    shore.hear([others[0]], storm);
    shore.hear([&canaries, &others[1..]].concat(), sick(|_| true));
    shore.wait(300);
    assert!(shore.is_rolled_back());
}

#[test]
fn a_shore_that_is_cut_off_does_not_take_the_well_canaries_for_silent() {
    let mut shore = rolling_out(Plan { gate: true, ..Plan::default() });
    let liars = canaries(&shore)[..3].to_vec();
    shore.hear(1..=BOATS, sick(|boat| liars.contains(&boat)));
    shore.reports.clear();
    shore.wait(1200);
    // The liars are the first to get through again.
    shore.hear(liars.clone(), sick(|_| true));
    shore.wait(200);
    shore.hear(1..=BOATS, sick(|boat| liars.contains(&boat)));
    shore.wait(300);
    assert!(!shore.is_rolled_back());
}

#[test]
fn forged_and_replayed_reports_count_for_nothing() {
    let mut shore = rolling_out(Plan { gate: true, ..Plan::default() });
    let mut replays = Vec::new();
    for boat in canaries(&shore) {
        let mut report = shore.report(boat);
        report.health.fell_at_s = Some(10);
        replays.push(report.sign(&key(boat), &FLEET.trust));
        shore.deliver(Report { serial: u32::MAX, ..report }.sign(&key(boat + 1), &FLEET.trust));
    }
    shore.hear(1..=BOATS, well);
    replays.into_iter().for_each(|report| shore.deliver(report));
    shore.wait(60);
    assert_eq!(verdict(&shore), Verdict::Healthy);
}

#[test]
fn a_storm_holds_a_rollout_and_after_the_last_soak_only_alerts() {
    let mut shore = rolling_out(Plan::default());
    shore.hear(1..=BOATS, storm);
    shore.wait(60);
    assert_eq!(verdict(&shore), Verdict::NotEnoughEvidence(Doubt::Weather));
    shore.hear(1..=BOATS, well);
    shore.wait(110);
    assert_eq!(shore.percent(), 4.5, "the other boats' scores may still be the storm's");
    (0..3).for_each(|_| shore.hear(1..=BOATS, well));
    assert_eq!((shore.percent(), shore.view().rollout), (100.0, None));

    shore.restart();
    for island in 0..4 {
        shore.hear(island * ISLAND + 1..=(island + 1) * ISLAND, storm);
        shore.wait(60);
    }
    assert_eq!(verdict(&shore), Verdict::NotEnoughEvidence(Doubt::FleetWideDrop));
    assert!(!shore.is_rolled_back());
}

#[test]
fn in_the_last_soak_the_old_hands_tell_a_storm_from_a_late_sickness() {
    for late_sickness in [false, true] {
        let mut shore = rolling_out(Plan::default());
        (0..2).for_each(|_| shore.hear(1..=BOATS, well));
        let old_hands = shore.cohorts[1].1.clone();
        shore.hear(1..=BOATS, |report| {
            let old_hand = old_hands.contains(&report.boat);
            report.health.watched_s = if old_hand { 500 } else { 100 };
            report.health.fell_at_s = (old_hand || !late_sickness).then_some(report.health.watched_s);
        });
        shore.wait(60);
        assert_eq!((shore.percent(), shore.is_rolled_back()), (100.0, late_sickness));
    }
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
    shore.hear(1..=BOATS, sick(|_| true));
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
            let late = shore.percent() > 3.0;
            shore.hear(1..=BOATS - torn, sick(|_| bad && late));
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

/// Their scores are as good as any, but they may have been far better.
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

const UNSYNCED: &str = "in force, but synced nowhere";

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
    shore.hear(1..=BOATS, sick(|_| true));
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
fn canaries_that_have_lost_their_baselines_never_promote() {
    let mut shore = rolling_out(Plan::default());
    shore.hear(canaries(&shore), |report| report.health.baseline = None);
    shore.wait(60);
    assert_eq!(shore.percent(), 4.5);
}

#[test]
fn the_earlier_stages_falling_late_is_no_recall_if_the_last_is_in_the_same_storm_unheard() {
    let mut shore = rolling_out(Plan::default());
    (0..3).for_each(|_| shore.hear(1..=BOATS, well));
    shore.reports.values_mut().for_each(storm);
    shore.hear(shore.cohorts[1].1.clone().iter().map(|boat| boat.0), storm);
    shore.wait(120);
    assert!(!shore.is_rolled_back());
}

/// Shore looks for as long as the version is the newest, so sooner or later chance alone puts a few falls together.
#[test]
fn after_the_last_soak_it_takes_most_of_the_canaries_or_of_the_earlier_stages() {
    for (of_canaries, of_second, is_recalled) in [(4, 12, false), (5, 0, true), (0, 26, true)] {
        let mut shore = rolling_out(Plan::default());
        (0..3).for_each(|_| shore.hear(1..=BOATS, well));
        let (first, second) = (&shore.cohorts[0].1, &shore.cohorts[1].1);
        let fallen = first.iter().take(of_canaries).chain(second.difference(first).take(of_second));
        shore.hear(fallen.map(|boat| boat.0).collect::<Vec<_>>(), storm);
        shore.wait(40);
        assert_eq!(shore.is_rolled_back(), is_recalled, "{of_canaries} and {of_second}");
    }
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
