//! A shore that may lack a confirmed order or release signs no stage, takes no release, and says why.

use driftnet_node::{
    BundlePart,
    wire::{Digest, Message},
};
use driftnet_release::{TrackName, Version};
use driftnet_shore::{
    Alert, AuditAction, Bookmark, HoldBack, Order, Patience, Plan, Trouble, Unproven, notes_of_restore,
};

use crate::{
    shore_alone::{
        fleet::{noise, one_file},
        *,
    },
    three_shores::*,
};

fn mark_restored(shore: &mut ShoreAlone) {
    shore.add_notes(notes_of_restore(&shore.notes(), 0, 7).0);
}

fn restored() -> ShoreAlone {
    let mut shore = ShoreAlone::new();
    mark_restored(&mut shore);
    shore.restart();
    shore
}

/// As the daemon does.
fn hand_in_a_release(shore: &mut ShoreAlone) {
    let third = FLEET.publish(&RELEASE, one_file(&noise(3, 2000)));
    let part = BundlePart { records: third.records, chunks: third.chunks };
    shore.node.submit_as(shore.time(), part, OPERATOR.into());
    shore.carry_out();
}

fn takes_a_release(shore: &mut ShoreAlone) -> bool {
    hand_in_a_release(shore);
    shore.wait(2);
    shore.node.ledger().release(Version(3)).is_some()
}

#[test]
fn no_timer_ends_a_restore() {
    for hellos in [1, 100] {
        let mut shore = restored();
        for _ in 0..hellos {
            shore.receive(Message::Hello(Digest(7)));
            shore.wait(5);
        }
        shore.wait(300);
        assert!(shore.view().restored && !takes_a_release(&mut shore));
        assert_eq!(shore.view().may_be_old, Some(Unproven::Restored));
        assert_eq!(shore.order(Order::Abort(NEW)), Some(Ok(())));
    }
}

#[test]
fn a_restore_ends_once_most_boats_have_reported_and_none_names_a_later_version() {
    let mut shore = restored();
    assert_eq!(shore.order(Order::Begin(NEW, Plan::default())), Some(Ok(())));
    shore.hear(1..=BOATS / 2, |_| {});
    assert_eq!(shore.view().may_be_old, Some(Unproven::FewBoats { agreeing: 100, boats: 200 }));
    shore.hear([BOATS], |report| report.state.newest = Version(3));
    shore.hear(1..BOATS, |_| {});
    assert!(shore.order(Order::Promote(NEW)).unwrap().unwrap_err().contains("only 199 of 200 boats"));
    assert!(shore.percent() == 0.0 && !takes_a_release(&mut shore));

    shore.hear([BOATS], |_| {});
    assert!(shore.percent() > 0.0);
    shore.restart();
    assert!(shore.view().may_be_old.is_none() && takes_a_release(&mut shore));
}

#[test]
fn or_on_the_operators_word() {
    let mut shore = restored();
    assert_eq!(shore.order(Order::Vouch), Some(Ok(())));
    shore.restart();
    assert!(shore.view().audit.iter().any(|it| it.action == AuditAction::CaughtUp && it.who.is_some()));
    assert!(takes_a_release(&mut shore));
    assert!(shore.order(Order::Vouch).unwrap().unwrap_err().contains("nothing to vouch for"));
}

fn stop_all(coast: &mut ThreeShores) {
    ALL.into_iter().for_each(|shore| coast.set_reach(shore, Reach::Off));
}

#[test]
fn on_an_empty_log_no_shore_ends_anothers_restore() {
    for kept in [&[][..], &[EAST], &[WEST, EAST]] {
        let mut coast = ThreeShores::new();
        stop_all(&mut coast);
        coast.log = SharedLog::default();
        mark_restored(&mut coast.shores[FIRST]);
        [WEST, EAST].into_iter().filter(|it| !kept.contains(it)).for_each(|it| coast.shores[it].lose_disk());
        for shore in ALL {
            coast.start(shore, Reach::All);
            coast.wait(40);
            assert!(coast.view(FIRST).restored);
        }
        ALL.into_iter().for_each(|it| assert_eq!(coast.view(it).may_be_old, Some(Unproven::Restored)));
        assert_the_boats_end_the_doubt(&mut coast);
    }
}

fn assert_the_boats_end_the_doubt(coast: &mut ThreeShores) {
    coast.wait(70);
    let leader = coast.leader().unwrap();
    coast.shores[leader].hear(1..=BOATS, |_| {});
    coast.wait(10);
    assert_eq!(ALL.map(|shore| coast.view(shore).may_be_old), [None, None, None]);
}

/// `stale` misses a pause, which etcd then loses. Only that shore runs afterwards.
fn after_a_lost_pause(stale: usize, keeps_one_member: bool) -> ThreeShores {
    let mut coast = ThreeShores::new();
    coast.log.members.ids = [1, 2, 3].into();
    // No shore leads so soon after its start, so no stage comes before the pause.
    ALL.into_iter().for_each(|shore| coast.start(shore, Reach::All));
    coast.order(stale, Order::Begin(NEW, Plan::default()));
    coast.wait(2);
    coast.set_reach(stale, Reach::Off);
    let survivor = coast.log.clone();
    coast.order(WEST, Order::Pause(NEW));
    coast.wait(2);
    stop_all(&mut coast);
    coast.log = if keeps_one_member { survivor } else { SharedLog::default() };
    coast.log.members.ids = if keeps_one_member { [3, 4, 5] } else { [1, 2, 3] }.into();
    for _ in 0..2 {
        coast.start(stale, Reach::All);
        coast.wait(20);
        hand_in_a_release(&mut coast.shores[stale]);
        coast.wait(200);
    }
    assert_eq!(coast.shores[stale].percent(), 0.0, "a stage followed the pause");
    assert!(coast.shores[stale].node.ledger().release(Version(3)).is_none());
    assert!(coast.view(stale).alerts.iter().any(|alert| matches!(alert, Alert::Shore { .. })));
    coast
}

#[test]
fn a_log_that_may_have_lost_a_pause_waits_for_every_shore() {
    for (stale, next, keeps_one_member) in [(EAST, FIRST, false), (FIRST, EAST, false), (EAST, FIRST, true)] {
        let mut coast = after_a_lost_pause(stale, keeps_one_member);
        coast.start(next, Reach::All);
        coast.wait(20);
        assert_eq!(
            coast.view(stale).may_be_old,
            Some(Unproven::Unmerged { awaited: vec![NAMES[WEST].into()] })
        );
        coast.start(WEST, Reach::All);
        coast.wait(20);
        assert!(coast.view(stale).rollout.unwrap().paused);

        stop_all(&mut coast);
        coast.start(stale, Reach::All);
        coast.order(stale, Order::Resume(NEW));
        coast.wait(15);
        assert!(coast.shores[stale].percent() > 0.0, "the doubt came back");
    }
}

#[test]
fn or_for_the_operator() {
    for keeps_one_member in [false, true] {
        let mut coast = after_a_lost_pause(EAST, keeps_one_member);
        coast.order(EAST, Order::Vouch);
        coast.start(EAST, Reach::All);
        coast.wait(15);
        assert!(coast.shores[EAST].percent() > 0.0);
    }
}

#[test]
fn shores_that_were_replaced_or_restored_cannot_speak_for_what_the_lost_ones_knew() {
    for (keeps_one_member, is_restored) in [(false, false), (true, false), (true, true)] {
        let mut coast = after_a_lost_pause(EAST, keeps_one_member);
        for shore in [FIRST, WEST] {
            coast.has_founder = is_restored;
            coast.shores[shore].lose_disk();
            is_restored.then(|| mark_restored(&mut coast.shores[shore]));
            coast.start(shore, Reach::All);
        }
        for _ in 0..2 {
            coast.wait(40);
            hand_in_a_release(&mut coast.shores[EAST]);
            coast.wait(20);
            assert!(coast.shores[EAST].node.ledger().release(Version(3)).is_none(), "it took a release");
            assert!(ALL.iter().all(|&shore| coast.view(shore).may_be_old.is_some()));
            ALL.into_iter().for_each(|shore| coast.start(shore, Reach::All));
        }
        assert_the_boats_end_the_doubt(&mut coast);
        assert!(coast.view(EAST).rollout.unwrap().paused && coast.shores[EAST].percent() == 0.0);
    }
}

#[test]
fn even_if_the_first_shore_has_been_off_since_the_fleet_grew() {
    refill_from_a_stale_first_shore(|first| first.node.bookmark().unwrap());
}

/// A known limit: 0.2.0 leaves no bookmark and marks no entry as shared, so the refill looks like the first filling.
#[test]
#[should_panic(expected = "it passes for current")]
fn or_since_it_last_ran_0_2_0() {
    refill_from_a_stale_first_shore(|_| Bookmark::default());
}

fn resume(coast: &mut ThreeShores, shore: usize, bookmark: Bookmark) {
    coast.start(shore, Reach::Nothing);
    coast.shores[shore].node.resume_from(bookmark);
    coast.set_reach(shore, Reach::All);
}

fn refill_from_a_stale_first_shore(bookmark_of: fn(&ShoreAlone) -> Bookmark) {
    let mut coast = ThreeShores::new();
    let bookmark = bookmark_of(&coast.shores[FIRST]);
    coast.set_reach(FIRST, Reach::Off);
    coast.order(WEST, hold(600));
    stop_all(&mut coast);
    coast.log = SharedLog::default();
    [WEST, EAST].into_iter().for_each(|shore| coast.shores[shore].lose_disk());
    resume(&mut coast, FIRST, bookmark);
    [WEST, EAST].into_iter().for_each(|shore| coast.start(shore, Reach::All));
    coast.wait(20);
    assert!(ALL.iter().all(|&shore| coast.view(shore).may_be_old.is_some()), "it passes for current");
    assert_the_boats_end_the_doubt(&mut coast);
}

#[test]
fn one_shore_is_replaced_with_no_trace_in_a_log_that_is_whole() {
    let mut coast = ThreeShores::new();
    coast.order(FIRST, Order::Begin(NEW, Plan::default()));
    coast.shores[EAST].lose_disk();
    coast.start(EAST, Reach::All);
    coast.wait(5);
    stop_all(&mut coast);
    coast.log = SharedLog::default();
    ALL.into_iter().for_each(|shore| coast.start(shore, Reach::All));
    coast.wait(10);
    for view in ALL.map(|shore| coast.view(shore)) {
        assert!(view.may_be_old.is_none() && !view.rollout.unwrap().paused);
        assert!(view.audit.iter().all(|it| it.action != AuditAction::Restored));
    }
}

#[test]
fn a_shore_that_starts_with_an_order_which_the_log_has_lost_tells_the_others() {
    let mut coast = ThreeShores::new();
    coast.log.members.ids = [1, 2, 3].into();
    coast.wait(3);
    let old = coast.log.clone();
    coast.order(EAST, hold(600));
    stop_all(&mut coast);
    coast.log = old;
    for shore in [EAST, FIRST, EAST] {
        coast.start(shore, Reach::All);
        coast.wait(20);
        assert!(matches!(coast.view(shore).may_be_old, Some(Unproven::Unmerged { .. })));
    }
    coast.start(WEST, Reach::All);
    coast.wait(20);
    assert_eq!(ALL.map(|shore| coast.view(shore).may_be_old), [None, None, None]);
}

/// A known limit: until that shore starts, all is as if the order had never been given.
#[test]
#[should_panic(expected = "it passes for current")]
fn and_they_know_it_before_that_shore_starts() {
    let mut coast = ThreeShores::new();
    coast.log.members.ids = [1, 2, 3].into();
    coast.wait(3);
    let old = coast.log.clone();
    coast.set_reach(FIRST, Reach::Off);
    coast.order(EAST, hold(600));
    stop_all(&mut coast);
    coast.log = old;
    coast.start(FIRST, Reach::All);
    coast.wait(20);
    assert!(coast.view(FIRST).may_be_old.is_some(), "it passes for current");
}

#[test]
fn a_log_that_is_put_back_under_a_running_shore_is_in_doubt_too() {
    let mut coast = ThreeShores::new();
    coast.log.members.ids = [1, 2, 3].into();
    coast.wait(3);
    let old = coast.log.clone();
    coast.order(EAST, hold(600));
    coast.set_reach(WEST, Reach::Off);
    coast.log = old;
    coast.wait(20);
    assert_eq!(coast.view(EAST).may_be_old, Some(Unproven::Unmerged { awaited: vec![NAMES[WEST].into()] }));
    coast.start(WEST, Reach::All);
    coast.wait(20);
    assert_eq!(ALL.map(|shore| coast.view(shore).may_be_old), [None, None, None]);
}

#[test]
fn members_can_be_replaced_in_turn_while_a_shore_is_off() {
    let mut coast = ThreeShores::new();
    coast.set_reach(EAST, Reach::Off);
    for members in [&[1, 2, 3][..], &[1, 2], &[1, 2, 4], &[1, 4], &[1, 4, 5], &[4, 5], &[4, 5, 6]] {
        coast.log.members.ids = members.iter().copied().collect();
        coast.wait(3);
        assert_eq!(coast.view(FIRST).may_be_old, None);
    }
}

#[test]
fn only_a_read_that_follows_the_question_proves_the_answer() {
    for reach in [Reach::All, Reach::Nothing] {
        let mut coast = ThreeShores::new();
        coast.set_reach(EAST, reach);
        let asked_at = coast.shores[EAST].time() + std::time::Duration::from_millis(1);
        coast.shores[EAST].skip_to(asked_at);
        coast.shores[EAST].node.begin_question(asked_at);
        let may_answer = |patience| coast.shores[EAST].node.may_answer(asked_at, asked_at, patience);
        assert_eq!([Patience::None, Patience::Brief].map(may_answer), [true, false]);
        coast.wait(1);
        let (now, east) = (coast.shores[EAST].time(), &mut coast.shores[EAST].node);
        assert!(east.may_answer(now, asked_at, Patience::Brief));
        assert_eq!(
            east.answer(now, asked_at, TrackName::DEFAULT).unwrap().may_be_old.is_none(),
            reach == Reach::All
        );
    }
}

#[test]
fn a_member_of_etcd_that_stays_silent_raises_an_alert() {
    let mut coast = ThreeShores::new();
    let alert = Alert::Shore { name: "the etcd member at there".into(), trouble: Trouble::Unreachable };
    for (silent, seconds, alerts) in
        [(true, 20, false), (false, 2, false), (true, 20, false), (true, 15, true), (false, 2, false)]
    {
        coast.log.members.silent = Vec::from_iter(silent.then(|| "there".into()));
        coast.wait(seconds);
        assert_eq!(coast.view(FIRST).alerts.contains(&alert), alerts);
    }
}

#[test]
fn a_pause_in_the_same_second_refuses_a_promotion_that_waits_behind_another() {
    let mut shore = ShoreAlone::new();
    shore.restart_with_an_outside_key();
    shore.hear(1..=BOATS, |_| {});
    assert_eq!(shore.order(Order::Begin(NEW, Plan::default())), Some(Ok(())));
    shore.wait(3);
    shore.signer.mood = Mood::Hangs;
    for order in [Order::Promote(NEW), Order::Promote(NEW), Order::Pause(NEW)] {
        shore.node.order(shore.time(), order);
        shore.carry_out();
    }
    shore.signer.mood = Mood::Signs;
    shore.wait(10);
    assert_eq!(shore.percent(), 3.0, "a stage followed the pause");
}

#[test]
fn a_restore_from_before_the_fleet_grew_ends_no_later_doubt() {
    let (mut coast, mut lone) = (ThreeShores::new(), restored());
    assert_eq!(lone.order(Order::Vouch), Some(Ok(())));
    stop_all(&mut coast);
    coast.shores[EAST].add_notes(lone.notes());
    coast.log = SharedLog::default();
    coast.start(EAST, Reach::All);
    coast.wait(20);
    assert!(matches!(coast.view(EAST).may_be_old, Some(Unproven::Unmerged { .. })));
}

#[test]
fn an_entry_that_was_only_merged_into_a_log_does_not_show_that_it_is_whole() {
    let mut coast = ThreeShores::new();
    coast.set_reach(FIRST, Reach::Off);
    coast.order(WEST, hold(600));
    coast.wait(3);
    stop_all(&mut coast);
    coast.log = SharedLog::default();
    mark_restored(&mut coast.shores[EAST]);
    for shore in ALL {
        coast.start(shore, Reach::All);
        coast.wait(20);
    }
    assert!(tells_of_a_restore(&coast, FIRST));
}

fn tells_of_a_restore(coast: &ThreeShores, shore: usize) -> bool {
    coast.view(shore).audit.iter().any(|it| it.action == AuditAction::Restored)
}

#[test]
fn one_of_several_that_is_put_back_counts_as_restored_only_if_the_log_is_lost_too() {
    for is_log_lost in [false, true] {
        let mut coast = ThreeShores::new();
        coast.order(FIRST, Order::Begin(NEW, Plan::default()));
        coast.wait(3);
        let old = coast.shores[WEST].notes();
        [FIRST, EAST].into_iter().for_each(|shore| coast.set_reach(shore, Reach::Off));
        coast.order(WEST, hold(600));
        let bookmark = coast.shores[WEST].node.bookmark().unwrap();
        coast.shores[WEST].lose_disk();
        coast.shores[WEST].add_notes(old);
        is_log_lost.then(|| coast.log = SharedLog::default());
        resume(&mut coast, WEST, bookmark);
        [FIRST, EAST].into_iter().for_each(|shore| coast.start(shore, Reach::All));
        coast.wait(20);
        for shore in ALL {
            assert_eq!(tells_of_a_restore(&coast, shore), is_log_lost);
            assert_eq!(coast.view(shore).rollout.unwrap().paused, is_log_lost);
        }
    }
}

#[test]
fn a_restore_pauses_the_holdback_of_a_rollout_that_began_after_the_backup() {
    restore_during_a_paused_holdback(false);
}

/// Several shores put what they hear into an empty log with no entries.
#[test]
fn even_if_its_stage_has_no_entry_after_the_restore() {
    restore_during_a_paused_holdback(true);
}

#[test]
fn but_not_that_of_a_later_rollout_whose_beginning_is_archived() {
    let mut shore = restored();
    shore.hear(1..=BOATS, |_| {});
    shore.wait(5);
    let hold_back = Some(HoldBack { percent: None, for_s: 600 });
    let plan = Plan { stages: vec![25.0, 100.0], gate: true, hold_back, ..Plan::default() };
    assert_eq!(shore.order(Order::Begin(NEW, plan)), Some(Ok(())));
    (0..1100).for_each(|_| _ = shore.order(hold(0)));
    shore.wait(30);
    assert!(shore.view().audit.iter().all(|it| !matches!(it.action, AuditAction::Began(_))));
    assert_eq!(shore.order(Order::Promote(NEW)), Some(Ok(())));
    shore.wait(10);
    assert!(shore.percent() == 100.0 && !shore.view().rollout.unwrap().paused, "it is paused");
}

fn restore_and_hear_the_records(shore: &mut ShoreAlone, backup: Vec<bytes::Bytes>) {
    let records = Vec::from_iter(shore.node.ledger().records().cloned());
    shore.lose_disk();
    shore.add_notes(backup);
    mark_restored(shore);
    shore.restart();
    for record in records {
        let now = shore.time();
        shore.node.hear_record(now, record);
        shore.wait(1);
    }
}

fn pauses(shore: &ShoreAlone) -> usize {
    shore.view().audit.iter().filter(|it| it.action == AuditAction::Paused).count()
}

#[test]
fn nor_that_of_one_which_newer_releases_have_crowded_out() {
    use crate::sea::{MINUTE, Sea, plan, well};
    let mut sea = Sea::calm();
    mark_restored(&mut sea.shore);
    sea.shore.restart();
    sea.sail(2 * MINUTE, well);
    sea = sea.begin(Plan { hold_back: Some(HoldBack { percent: None, for_s: 86_400 }), ..plan(&[100.0]) });
    assert!(sea.sail_until(30 * MINUTE, well, Sea::is_complete).is_some());
    let mut newest = RELEASE.clone();
    for seed in 3..75 {
        newest = FLEET.publish(&newest, one_file(&noise(seed, 2000)));
        for record in [newest.records[0].clone(), FLEET.stage(&newest.release, 100.0)] {
            let now = sea.shore.time();
            sea.shore.node.hear_record(now, record);
            sea.shore.wait(1);
        }
    }
    assert_eq!(pauses(&sea.shore), 0);
}

#[test]
fn even_after_the_rollback_of_a_still_older_version() {
    use crate::sea::{MINUTE, Sea, plan, well};
    let mut sea = Sea::calm();
    mark_restored(&mut sea.shore);
    sea.shore.restart();
    sea.sail(2 * MINUTE, well);
    let mut newest = FLEET.publish(&RELEASE, one_file(&noise(3, 2000)));
    assert_eq!(sea.shore.publish(&newest), Some(Ok(())));
    let hold_back = Some(HoldBack { percent: None, for_s: 86_400 });
    sea.order(Order::Begin(Version(3), Plan { hold_back, ..plan(&[100.0]) }));
    sea.shore.wait(5);
    for seed in 4..75 {
        newest = FLEET.publish(&newest, one_file(&noise(seed, 2000)));
        for record in [newest.records[0].clone(), FLEET.stage(&newest.release, 100.0)] {
            let now = sea.shore.time();
            sea.shore.node.hear_record(now, record);
            sea.shore.wait(1);
        }
    }
    let before = pauses(&sea.shore);
    sea.order(Order::Abort(NEW));
    sea.shore.wait(5);
    assert_eq!(pauses(&sea.shore), before);
}

/// Each manifest is as long as one can be, so these few fill the quota as some 870 of a 45 MB delta do.
#[test]
fn a_restored_shore_takes_a_later_release_however_many_it_has_kept() {
    use driftnet_node::wire::{Message, Piece};
    use driftnet_release::{Cut, Delta, Hash, Manifest};
    let manifest = |version| {
        let (cut, chunks) = (Cut { chunk_size: 1, expansion: 2 }, vec![Hash::of(b"chunk"); 8192]);
        let delta = Some(Delta { base: FLEET.factory.release.id(), len: 8192, cut, chunks });
        FLEET.sign(&Manifest { version: Version(version), delta, ..(*FLEET.factory.release).clone() }).1
    };
    let mut shore = ShoreAlone::new();
    shore.disk = std::sync::Arc::new(driftnet_lab::sim::disk::MemoryDisk::new(Default::default(), 1 << 30));
    driftnet_store::Store::provision(&*shore.disk, &FLEET.trust, &FLEET.factory.model).unwrap();
    shore.restart();
    (2..140).for_each(|version| assert_eq!(shore.submit(&manifest(version)), Some(Ok(()))));
    mark_restored(&mut shore);
    shore.restart();
    let later = manifest(140);
    for number in 0..Piece::count(&later) {
        shore.receive(Message::Piece(Piece::of(&later, FLEET.trust.fleet(), number)));
    }
    shore.wait(5);
    assert_eq!(shore.node.ledger().newest_live().version, Version(140));
}

#[test]
fn nor_that_of_one_which_was_resumed_and_then_replaced() {
    use crate::sea::{MINUTE, Sea, gated, well};
    let hold_back = Some(HoldBack { percent: None, for_s: 86_400 });
    let mut sea = Sea::rolling_out(Plan { hold_back, ..gated(&[50.0, 100.0]) });
    let backup = sea.shore.notes();
    sea.order(Order::Promote(NEW));
    sea.sail(MINUTE, well);
    restore_and_hear_the_records(&mut sea.shore, backup);
    sea.sail(2 * MINUTE, well);
    sea.order(Order::Resume(NEW));
    let before = pauses(&sea.shore);
    for version in [&*RELEASE, &FLEET.publish(&RELEASE, one_file(&noise(3, 2000)))] {
        assert_eq!(sea.shore.publish(version), Some(Ok(())));
        sea.shore.wait(5);
    }
    sea.order(Order::Begin(Version(3), gated(&[3.0, 100.0])));
    sea.shore.wait(20);
    assert_eq!(pauses(&sea.shore), before);
}

#[test]
fn a_narrower_rollout_that_the_backup_has_as_complete_saves_no_holdback_from_that() {
    use crate::sea::{MINUTE, Sea, plan, well};
    let mut sea = Sea::complete(plan(&[25.0]));
    let backup = sea.shore.notes();
    sea = sea.begin(Plan { hold_back: Some(HoldBack { percent: None, for_s: 600 }), ..plan(&[100.0]) });
    assert!(sea.sail_until(5 * MINUTE, well, |sea| sea.percent() == 100.0).is_some());
    sea.order(Order::Pause(NEW));
    restore_and_hear_the_records(&mut sea.shore, backup);
    sea.sail(25 * MINUTE, well);
    assert!(!sea.shore.view().trial.unwrap().held_back.is_empty(), "the holdback has ended");
}

fn restore_during_a_paused_holdback(has_the_records: bool) {
    use crate::sea::{MINUTE, Sea, plan, well};
    let has_held_boats = |sea: &Sea| !sea.shore.view().trial.unwrap().held_back.is_empty();
    let hold_back = Some(HoldBack { percent: None, for_s: 600 });
    let mut sea = Sea::rolling_out(Plan { hold_back, ..plan(&[100.0]) });
    sea.order(Order::Pause(NEW));
    sea.sail(MINUTE, well);
    let records = Vec::from_iter(sea.shore.node.ledger().records().cloned());
    sea.shore.lose_disk();
    if has_the_records {
        sea.shore.restart();
        records.iter().for_each(|record| _ = sea.shore.submit(record));
    }
    mark_restored(&mut sea.shore);
    sea.shore.restart();
    records.iter().for_each(|record| _ = sea.shore.submit(record));
    sea.sail(25 * MINUTE, well);
    assert!(sea.shore.view().may_be_old.is_none() && has_held_boats(&sea), "the holdback has ended");
    sea.order(Order::Resume(NEW));
    sea.shore.restart();
    assert!(sea.sail_until(10 * MINUTE, well, |sea| !has_held_boats(sea)).is_some());
}
