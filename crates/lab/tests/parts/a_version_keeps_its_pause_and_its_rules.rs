//! What the operator has ordered for a version lasts until an order names it again.

use std::collections::BTreeSet;

use driftnet_lab::seed::{Dice, dice};
use driftnet_release::{
    BoatId, Score, Version,
    verdict::{Better, Metric},
};
use driftnet_shore::*;
use rand::RngExt;

use crate::sea::{
    fleet::{noise, one_file},
    *,
};

fn paused_in_the_last_stage() -> Sea {
    let hold_back = Some(HoldBack { percent: None, for_s: 600 });
    let mut sea = Sea::rolling_out(Plan { hold_back, ..plan(&[100.0]) });
    sea.order(Order::Pause(NEW));
    sea.sail(15 * MINUTE, well);
    sea
}

fn unstaged(sea: &Sea) -> usize {
    (1..=BOATS).filter(|&boat| !sea.shore.node.ledger().allows(&RELEASE.release, BoatId(boat))).count()
}

#[test]
fn a_pause_in_the_last_stage_holds_the_rollout_and_its_holdback() {
    let mut sea = paused_in_the_last_stage();
    check!(sea, !sea.is_complete() && unstaged(&sea) == 6);
    sea.order(Order::Resume(NEW));
    check!(sea, sea.sail_until(10 * MINUTE, well, |sea| sea.is_complete() && unstaged(sea) == 0).is_some());
}

#[test]
fn a_newer_rollout_goes_on_beside_a_pause_and_does_not_end_it() {
    let mut sea = paused_in_the_last_stage();
    sea.shore.publish(&FLEET.publish(&RELEASE, one_file(&noise(3, 2000))));
    sea.order(Order::Begin(Version(3), gated(NINE_CANARIES)));
    sea.shore.restart();
    sea.sail(12 * MINUTE, well);
    check!(sea, sea.running(Version(3)).len() == 9 && unstaged(&sea) == 6);
    sea.order(Order::Resume(NEW));
    check!(sea, sea.sail_until(10 * MINUTE, well, |sea| unstaged(sea) == 0).is_some());
}

#[test]
fn a_rollout_that_is_begun_again_takes_the_new_plan_and_stays_paused() {
    let mut sea = Sea::rolling_out(plan(NINE_CANARIES));
    sea.order(Order::Pause(NEW));
    let mut sea = sea.begin(plan(&[4.5, 40.0]));
    check!(sea, !sea.reaches(5.0, 8 * MINUTE, well));
    sea.order(Order::Resume(NEW));
    check!(sea, sea.reaches(40.0, 3 * MINUTE, well));
}

#[test]
fn a_rollout_goes_on_with_the_rules_that_a_stage_named() {
    let mut sea = Sea::rolling_out(gated(NINE_CANARIES));
    let watch = Watch { drop: Some(Score::new(0.01)), ..Watch::default() };
    sea.order(Order::Stage(Staging {
        version: NEW,
        percent: 10.0,
        watch: watch.clone(),
        picks: Picks::default(),
        named: None,
    }));
    sea.shore.restart();
    sea.sail(10, well);
    sea.order(Order::Promote(NEW));
    assert_eq!((sea.percent(), sea.trial().watch), (25.0, watch));
}

/// What a command sends: the defaults, for all that it does not name.
fn naming(named: Named) -> Plan {
    let plan = named.applied_to(Watch::default(), Picks::default());
    Plan { named: Some(Box::new(named)), ..plan }
}

/// Names each setting now and then, and notes in `wanted` what must follow from that.
fn any_names(dice: &mut Dice, wanted: &mut Plan, unstaged: &[u16], is_rollout: bool) -> Named {
    let mut named = Named::default();
    let mut names_it = || dice.random_range(0..4) == 0;
    let [soak, drop, metric, step_back, boat, stages, gate, share, time] =
        std::array::from_fn(|_| names_it());
    if soak {
        wanted.watch.soak_s = *named.soak_s.insert(dice.random_range(40_u32..90));
    }
    if drop {
        named.drop = Some(Score::new(f64::from(dice.random_range(10_u32..50)) / 100.0));
        wanted.watch.drop = named.drop;
    }
    if metric {
        let name = format!("metric{}", dice.random_range(0..2));
        let metric =
            Metric { name: name.clone(), better: Better::Lower, drop: dice.random_range(1_u32..9).into() };
        let is_watched = wanted.watch.metrics.iter().any(|it| it.name == name);
        let metric = (dice.random_bool(0.5) || !is_watched).then_some(metric);
        wanted.watch.metrics.retain(|it| it.name != name);
        wanted.watch.metrics.extend(metric.clone());
        named.metrics.push((name, metric));
    }
    if step_back {
        wanted.watch.step_back = *named.step_back.insert(dice.random_bool(0.5));
    }
    for name in names(&unstaged[..unstaged.len().min(3)]).into_iter().filter(|_| boat) {
        let pick = [Pick::Pinned, Pick::Excluded, Pick::ByLot][dice.random_range(0..3)];
        for (list, its) in
            [(&mut wanted.picks.pin, Pick::Pinned), (&mut wanted.picks.exclude, Pick::Excluded)]
        {
            list.retain(|it| *it != name);
            list.extend((pick == its).then(|| name.clone()));
        }
        named.boats.insert(name, pick);
    }
    let held = wanted.hold_back.as_mut().unwrap();
    if is_rollout && stages {
        wanted.stages =
            named.course.stages.insert(vec![10.0, 30.0, dice.random_range(50_u32..90).into(), 100.0]).clone();
    }
    if is_rollout && gate {
        wanted.gate = *named.course.gate.insert(dice.random_bool(0.5));
    }
    if is_rollout && share {
        named.course.held_share =
            Some(HeldShare::Percent(*held.percent.insert(dice.random_range(3_u32..9).into())));
    }
    if is_rollout && time {
        held.for_s = *named.course.held_for_s.insert(dice.random_range(60_u32..300));
    }
    named
}

fn in_order(mut watch: Watch) -> Watch {
    watch.metrics.sort_by(|a, b| a.name.cmp(&b.name));
    watch
}

#[test]
fn whatever_orders_and_restarts_come_each_stage_has_what_was_last_named() {
    let mut signers = BTreeSet::new();
    for seed in 0..12 {
        let (mut sea, mut dice) = (Sea::calm(), dice(seed, "orders", 0));
        let (mut wanted, mut checked) = (naming(Named::default()), BTreeSet::new());
        for turn in 0..30 {
            let ledger = sea.shore.node.ledger();
            let unstaged =
                Vec::from_iter((1..=BOATS).filter(|&it| !ledger.allows(&RELEASE.release, BoatId(it))));
            let (was_under_way, percent) = (sea.shore.view().rollout.is_some(), sea.percent());
            let signer = match dice.random_range(0..10) {
                0..3 => {
                    // A rollout with no stage left takes no new pin.
                    let boats = if percent < 100.0 { &unstaged[..] } else { &[] };
                    sea.order(Order::Begin(NEW, naming(any_names(&mut dice, &mut wanted, boats, true))));
                    "rollout"
                }
                3 | 4 if percent < 90.0 || unstaged.is_empty() => {
                    let plan = naming(any_names(&mut dice, &mut wanted, &unstaged, false));
                    sea.order(Order::Stage(plan.staging(NEW, (percent + 3.0).min(100.0))));
                    "stage"
                }
                5 if was_under_way && !(7.0..10.0).contains(&percent) && percent < 25.0 => {
                    sea.order(Order::Promote(NEW));
                    "promote"
                }
                6 if percent > 0.0 => {
                    sea.order(Order::Retry(NEW, names(&sea.canaries()[..1])));
                    "retry"
                }
                7 => {
                    sea.shore.restart();
                    "restart"
                }
                _ => {
                    sea.sail(4 * MINUTE, well);
                    if percent == 100.0 { "the holdback's end" } else { "shore" }
                }
            };
            sea.sail(8, well);
            let at = format!("seed {seed}, turn {turn}, after {signer}");
            let stages = sea.shore.node.ledger().stages(&RELEASE.release).iter().filter(|it| it.retry == 0);
            for stage in stages.filter(|it| checked.insert(it.plan.signed_at)) {
                signers.insert(signer);
                assert_eq!(in_order(Watch::of(&stage.plan)), in_order(wanted.watch.clone()), "{at}");
                let boats = names(&Vec::from_iter((1..=BOATS).filter(|&it| stage.includes(BoatId(it)))));
                if stage.percent < 100.0 {
                    let pinned = names(&Vec::from_iter(stage.plan.lots.pinned().map(|it| it.0)));
                    assert_eq!(BTreeSet::from_iter(&pinned), BTreeSet::from_iter(&wanted.picks.pin), "{at}");
                    assert!(wanted.picks.exclude.iter().all(|it| !boats.contains(it)), "{at}");
                } else if boats.len() < BOATS.into() {
                    let held = wanted.hold_back.unwrap();
                    let signed = (stage.plan.lots.held.len(), stage.hold_back_s);
                    assert_eq!(signed, (held.boats(BOATS.into()), held.for_s), "{at}");
                }
            }
            match sea.shore.view().rollout {
                Some(Rollout { plan, .. }) => assert_eq!(
                    (&plan.stages, plan.gate, plan.hold_back, in_order(plan.watch)),
                    (&wanted.stages, wanted.gate, wanted.hold_back, in_order(wanted.watch.clone())),
                    "{at}"
                ),
                None => wanted.stages = Plan::default().stages,
            }
        }
    }
    assert!(["rollout", "stage", "promote", "shore"].iter().all(|it| signers.contains(it)), "{signers:?}");
}

#[test]
fn a_stage_at_the_same_share_still_awaits_its_pinned_boat() {
    let mut sea = Sea::calm();
    sea.on_hold = set(&[1]);
    let picking = |pick| Named { boats: [("boat1".into(), pick)].into(), ..Named::default() };
    let mut sea = sea.begin(naming(picking(Pick::Pinned)));
    let drop = Named { drop: Some(Score::new(0.1)), ..Named::default() };
    sea.order(Order::Stage(naming(drop).staging(NEW, 3.0)));
    check!(sea, !sea.reaches(25.0, 15 * MINUTE, well));
    sea.order(Order::Stage(naming(picking(Pick::ByLot)).staging(NEW, sea.percent())));
    check!(sea, sea.reaches(25.0, 15 * MINUTE, well));
}

#[test]
fn the_end_of_a_holdback_has_a_rule_that_was_named_in_the_last_stage() {
    let course = Course { stages: Some(vec![100.0]), held_for_s: Some(900), ..Course::default() };
    let drop = Some(Score::new(0.1));
    let mut sea = Sea::rolling_out(naming(Named { course, ..Named::default() }))
        .begin(naming(Named { drop, ..Named::default() }));
    check!(sea, sea.sail_until(30 * MINUTE, well, |sea| sea.is_complete() && unstaged(sea) == 0).is_some());
    assert_eq!(sea.trial().watch.drop, drop);
}

#[test]
fn two_orders_on_their_way_to_the_disk_do_not_undo_each_other() {
    let mut shore = ShoreAlone::new();
    shore.disk_hangs = true;
    let gate = Named { course: Course { gate: Some(true), ..Course::default() }, ..Named::default() };
    for named in [Named { soak_s: Some(77), ..gate }, Named { step_back: Some(true), ..Named::default() }] {
        shore.node.order(shore.time(), Order::Begin(NEW, naming(named)));
    }
    shore.disk_hangs = false;
    shore.wait(2);
    let plan = shore.view().rollout.unwrap().plan;
    assert_eq!((plan.gate, plan.watch.soak_s, plan.watch.step_back), (true, 77, true));
}

#[test]
fn a_shore_that_has_lost_its_log_takes_the_settings_from_the_newest_stage() {
    let boats = [("boat1".into(), Pick::Pinned), ("boat2".into(), Pick::Excluded)].into();
    let first = naming(Named { soak_s: Some(77), boats, ..Named::default() });
    let mut shore = Sea::rolling_out(first.clone()).shore;
    let records = Vec::from_iter(shore.node.ledger().records().cloned());
    shore.lose_disk();
    shore.restart();
    records.iter().for_each(|record| _ = shore.submit(record));
    shore.order(Order::Begin(NEW, naming(Named::default()))).unwrap().unwrap();
    assert_eq!(shore.view().rollout.unwrap().plan, Plan { named: None, ..first });
}

#[test]
fn a_rollout_that_names_nothing_new_replaces_no_plan() {
    let mut sea = Sea::calm();
    let boats = [("boat1".into(), Pick::Excluded)].into();
    sea.order(Order::Stage(naming(Named { boats, ..Named::default() }).staging(NEW, 25.0)));
    let mut sea = sea.begin(naming(Named::default()));
    check!(sea, sea.reaches(100.0, 15 * MINUTE, well));
    let sea = sea.begin(naming(Named::default()));
    assert_eq!(sea.shore.view().history.replaced.get(&NEW), None);
    let sea = sea.begin(naming(Named { soak_s: Some(77), ..Named::default() }));
    assert_eq!(sea.shore.view().history.replaced.get(&NEW), Some(&1));
}

#[test]
fn only_a_metric_that_the_version_has_watched_can_be_switched_off() {
    let rule =
        |name: &str, metric| naming(Named { metrics: vec![(name.into(), metric)], ..Named::default() });
    let lag = Metric { name: "lag".into(), better: Better::Lower, drop: 5.0 };
    let mut sea = Sea::rolling_out(rule("lag", Some(lag)));
    for order in [Order::Begin(NEW, rule("lga", None)), Order::Stage(rule("lga", None).staging(NEW, 10.0))] {
        let refusal = sea.shore.order(order).unwrap().expect_err("the slip was confirmed");
        assert!(refusal.contains("\"lga\"") && refusal.contains("score, lag"), "{refusal}");
    }
    for _ in 0..2 {
        sea.order(Order::Stage(rule("lag", None).staging(NEW, 10.0)));
        assert_eq!(sea.trial().watch.metrics, []);
    }
}

/// Another shore signs the stage, so this one's log has no order for it, as after a restore or an upgrade.
#[test]
fn the_labels_and_exclusions_of_a_stage_outlast_the_rotation_that_voids_it_and_its_rules_do_not() {
    use driftnet_release::*;
    let label: Label = "gpu".parse().unwrap();
    let subject = Subject::Label { label: label.clone(), boats: (1..=10).collect() };
    let declared = subject.sign(&FLEET.root, &FLEET.trust).unwrap();
    let [mut other, mut shore] = [(); 2].map(|()| ShoreAlone::new());
    for shore in [&mut other, &mut shore] {
        shore.submit(&declared);
        shore.meet_a_boat();
    }
    let labels = Selection { only: [label].into(), never: [].into() };
    let picks = Picks { labels, exclude: names(&[1, 2, 3, 4, 5]), pin: Vec::new() };
    let plan = Plan { picks, watch: Watch { soak_s: 1, ..Watch::default() }, ..Plan::default() };
    assert_eq!(other.order(Order::Stage(plan.staging(NEW, 20.0))), Some(Ok(())));
    let stage = other.node.ledger().records().find(|it| matches!(it.content, Content::Stage(_)));
    shore.submit(stage.unwrap());
    let keys = Keys { release: Secret::from_seed([9; 32]).public(), ..FLEET.trust.keys() };
    let rotation =
        Rotation { keys, releases: [(NEW, RELEASE.release.id())].into(), stages: [declared.id].into() };
    shore.submit(&Change::Rotate(rotation).sign(&FLEET.root, shore.node.ledger().trust()).unwrap());
    shore.restart();
    shore.meet_a_boat();
    assert_eq!(shore.percent(), 0.0);
    assert_eq!(shore.order(Order::Stage(naming(Named::default()).staging(NEW, 50.0))), Some(Ok(())));
    assert_eq!(shore.cohorts.last().unwrap().1, (6..=10).map(BoatId).collect());
    assert_eq!(shore.view().trial.unwrap().watch, Watch::default());
}

#[test]
fn the_holdbacks_time_runs_only_while_most_other_boats_run_the_version() {
    let hold_back = Some(HoldBack { percent: None, for_s: 1200 });
    let mut sea = Sea::calm();
    sea.on_hold = all_but(&[]);
    sea = sea.begin(Plan { hold_back, ..plan(&[100.0]) });
    sea.sail(20 * MINUTE, well);
    sea.on_hold.clear();
    let lasted_s = sea.sail_until(25 * MINUTE, well, |sea| unstaged(sea) == 0);
    check!(sea, lasted_s.is_some_and(|it| it.abs_diff(1200) <= 2), lasted_s);
}
