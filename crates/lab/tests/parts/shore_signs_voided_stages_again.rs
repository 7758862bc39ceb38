//! A rotation whose export lacked a stage voids it. Shore signs it again if its own log shows that it confirmed it.

use driftnet_node::wire::{Message, Piece};
use driftnet_release::*;
use driftnet_shore::{Alert, AuditAction, Order, Picks, Plan};

use crate::{sea::*, shore_alone::ShoreAlone};

fn next_key() -> Secret<role::Rollout> {
    Secret::from_seed([9; 32])
}

/// It keeps the release, if asked to, and no stage.
fn rotation(keeps_the_release: bool) -> Verified<Record> {
    let keys = Keys { rollout: next_key().public(), ..FLEET.trust.keys() };
    let releases = keeps_the_release.then(|| (NEW, RELEASE.release.id())).into_iter().collect();
    Change::Rotate(Rotation { keys, releases, stages: [].into() }).sign(&FLEET.root, &FLEET.trust).unwrap()
}

fn hear(shore: &mut ShoreAlone, record: &Record) {
    shore.receive(Message::Piece(Piece::of(record, FLEET.trust.fleet(), 0)));
}

fn settle(shore: &mut ShoreAlone) {
    for _ in 0..5 {
        shore.meet_a_boat();
        shore.wait(2);
    }
}

fn shore_with_both_keys() -> ShoreAlone {
    let mut shore = ShoreAlone::new();
    shore.restart_with_the_next_key(next_key());
    settle(&mut shore);
    shore
}

fn stage(shore: &mut ShoreAlone, percent: f64) {
    let plan = Plan { picks: Picks { exclude: names(&[1, 2]), ..Picks::default() }, ..Plan::default() };
    assert_eq!(shore.order(Order::Stage(plan.staging(NEW, percent))), Some(Ok(())));
}

/// Narrowest first, as if they were of the first epoch.
fn stages(shore: &ShoreAlone) -> Vec<Stage> {
    let stages = shore.node.ledger().stages(&RELEASE.release).iter();
    let mut stages = Vec::from_iter(stages.map(|it| Stage { epoch: Epoch::FIRST, ..it.clone() }));
    stages.sort_by_key(|stage| stage.plan.signed_at);
    stages
}

fn is_alerted(shore: &ShoreAlone) -> bool {
    shore.view().alerts.contains(&Alert::StageVoided(NEW))
}

#[test]
fn each_has_the_same_boats_and_rules_and_is_signed_once() {
    let mut shore = shore_with_both_keys();
    [10.0, 50.0].into_iter().for_each(|percent| stage(&mut shore, percent));
    let before = stages(&shore);
    hear(&mut shore, &rotation(true));
    settle(&mut shore);
    shore.restart_with_the_next_key(next_key());
    settle(&mut shore);
    assert_eq!(stages(&shore), before);
    let audit = shore.view().audit;
    assert_eq!(audit.iter().filter(|it| matches!(it.action, AuditAction::Staged { .. })).count(), 4);
    assert!(!audit.iter().any(|it| it.action == AuditAction::Alerted(Alert::StageVoided(NEW))));
}

#[test]
fn a_shore_that_lacks_the_new_key_alerts_until_it_has_it() {
    let mut shore = ShoreAlone::new();
    settle(&mut shore);
    stage(&mut shore, 50.0);
    shore.submit(&rotation(true));
    settle(&mut shore);
    assert!(shore.percent() == 0.0 && is_alerted(&shore));
    shore.restart_with_the_next_key(next_key());
    settle(&mut shore);
    assert!(shore.percent() == 50.0 && !is_alerted(&shore));
}

#[test]
fn a_stage_that_shore_only_heard_or_was_handed_stays_void() {
    let mut shore = shore_with_both_keys();
    stage(&mut shore, 10.0);
    hear(&mut shore, &FLEET.stage(&RELEASE.release, 90.0));
    shore.submit(&FLEET.stage(&RELEASE.release, 100.0));
    assert_eq!(stages(&shore).len(), 3);
    shore.submit(&rotation(true));
    settle(&mut shore);
    assert_eq!((stages(&shore).len(), shore.percent()), (1, 10.0));
}

#[test]
fn so_does_one_of_a_release_that_is_withdrawn_or_rolled_back() {
    for is_kept in [false, true] {
        let mut shore = shore_with_both_keys();
        stage(&mut shore, 50.0);
        if is_kept {
            shore.order(Order::Abort(NEW));
        }
        shore.submit(&rotation(is_kept));
        settle(&mut shore);
        assert!(stages(&shore).is_empty() && !is_alerted(&shore));
    }
}

#[test]
fn a_paused_version_gets_its_stage_back_once_it_is_resumed() {
    let mut shore = shore_with_both_keys();
    shore.order(Order::Begin(NEW, gated(NINE_CANARIES)));
    settle(&mut shore);
    shore.order(Order::Pause(NEW));
    let before = stages(&shore);
    assert_eq!(before.len(), 1);
    shore.submit(&rotation(true));
    settle(&mut shore);
    assert!(stages(&shore).is_empty() && is_alerted(&shore));
    shore.order(Order::Resume(NEW));
    settle(&mut shore);
    assert!(stages(&shore) == before && !is_alerted(&shore));
}

#[test]
fn and_is_recalled_meanwhile_if_it_falls_sick() {
    let mut sea = Sea::rolling_out(gated(&[25.0, 100.0]));
    sea.sail(6 * MINUTE, well);
    sea.order(Order::Pause(NEW));
    let keys = FLEET.trust.keys();
    let kept = Rotation { keys, releases: [(NEW, RELEASE.release.id())].into(), stages: [].into() };
    sea.shore.submit(&Change::Rotate(kept).sign(&FLEET.root, &FLEET.trust).unwrap());
    sea.sail(MINUTE, well);
    assert!(sea.recalls(5 * MINUTE, sick(|_| true)), "it is not recalled");
}

#[test]
fn but_the_alert_stays_if_most_boats_that_run_it_are_too_old_to_keep_their_baselines() {
    for (older, stays) in [(9, true), (5, true), (4, false)] {
        let mut shore = shore_with_both_keys();
        shore.order(Order::Begin(NEW, gated(NINE_CANARIES)));
        settle(&mut shore);
        let canaries = Vec::from_iter(shore.cohorts[0].1.iter().map(|boat| boat.0));
        shore.hear(canaries.clone(), |it| {
            it.diagnosis.daemon = if canaries[..older].contains(&it.boat.0) { [0, 4, 0] } else { [0, 5, 0] };
        });
        shore.order(Order::Pause(NEW));
        shore.submit(&rotation(true));
        settle(&mut shore);
        assert_eq!((stages(&shore).is_empty(), is_alerted(&shore)), (stays, stays), "{older}");
    }
}

#[test]
fn a_waiver_and_a_retry_are_signed_again_for_their_own_boats() {
    let mut shore = shore_with_both_keys();
    stage(&mut shore, 100.0);
    for order in
        [Order::Waive(NEW, names(&[3])), Order::Retry(NEW, names(&[4])), Order::Waive(NEW, names(&[5]))]
    {
        assert_eq!(shore.order(order), Some(Ok(())));
    }
    hear(&mut shore, &rotation(true));
    (0..10).for_each(|_| settle(&mut shore));
    let orders = stages(&shore).into_iter().filter(|it| it.retry > 0);
    let mut orders =
        Vec::from_iter(orders.map(|it| (it.is_waiver(), Vec::from_iter(it.boats.unwrap().iter()))));
    orders.sort();
    assert_eq!(orders, [(false, vec![4]), (true, vec![3, 5])]);
    assert!(!is_alerted(&shore));
}

#[test]
fn a_waiver_that_is_signed_again_stages_no_boat() {
    let mut shore = shore_with_both_keys();
    shore.submit(&FLEET.stage(&RELEASE.release, 100.0));
    assert_eq!(shore.order(Order::Waive(NEW, names(&[3]))), Some(Ok(())));
    hear(&mut shore, &rotation(true));
    settle(&mut shore);
    assert_eq!(stages(&shore), []);
}
