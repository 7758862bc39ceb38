//! What a shore enters while it is cut off reaches every log, at its end, and no revoked token comes back.

use driftnet_node::wire::Message;
use driftnet_shore::{Alert, AuditAction, Author, Order, Plan, Role, TokenHash, notes_of_restore};

use crate::{shore_alone::NEW, three_shores::*};

fn make(name: &str, secret: impl ToString) -> Order {
    Order::MakeToken { name: name.into(), role: Role::Admin, hash: TokenHash(secret.to_string()) }
}

fn revoke(name: &str) -> Order {
    Order::RevokeToken(name.into())
}

fn accepting(coast: &ThreeShores, secret: &str) -> Vec<usize> {
    let hash = TokenHash(secret.into());
    let accepts = |&at: &usize| {
        let shore = &coast.shores[at].node;
        shore.takes_tokens() && shore.tokens().unwrap().get(&hash).is_some_and(|it| !it.is_suspended)
    };
    ALL.into_iter().filter(accepts).collect()
}

fn with_a_token() -> ThreeShores {
    let mut coast = ThreeShores::new();
    coast.order(FIRST, make("ci", "leaked"));
    assert_eq!(accepting(&coast, "leaked"), ALL);
    coast
}

#[test]
fn a_revocation_and_a_rollback_reach_every_log_though_the_others_have_archived_a_volume() {
    let mut coast = with_a_token();
    coast.set_reach(EAST, Reach::Nothing);
    coast.order(EAST, revoke("ci"));
    coast.order(EAST, Order::Abort(NEW));
    (0..1050).for_each(|_| coast.order(FIRST, hold(0)));
    coast.start(EAST, Reach::All);
    for _ in 0..2 {
        coast.wait(10);
        assert_eq!(accepting(&coast, "leaked"), [0; 0]);
        let view = coast.view(FIRST);
        let count =
            |is_it: fn(&AuditAction) -> bool| view.audit.iter().filter(|it| is_it(&it.action)).count();
        assert_eq!(count(|it| matches!(it, AuditAction::TokenRevoked { .. })), 1);
        assert_eq!(count(|it| matches!(it, AuditAction::RolledBack { .. })), 1);
        assert_eq!(view.history.rollbacks[0].entry.action, AuditAction::RolledBack { by: Author::Operator });
        for other in [WEST, EAST].map(|it| coast.view(it)) {
            assert!(other.audit == view.audit && other.history == view.history);
        }
        ALL.into_iter().for_each(|shore| coast.start(shore, Reach::All));
    }
}

#[test]
fn a_late_revocation_takes_the_newest_token_of_its_name_and_none_that_is_made_afterwards() {
    let mut coast = with_a_token();
    coast.set_reach(EAST, Reach::Nothing);
    coast.order(FIRST, revoke("ci"));
    coast.order(FIRST, make("ci", "second"));
    coast.order(EAST, revoke("ci"));
    coast.set_reach(EAST, Reach::All);
    coast.wait(3);
    assert_eq!(accepting(&coast, "second"), [0; 0]);
    coast.order(FIRST, make("ci", "third"));
    coast.start(EAST, Reach::All);
    coast.wait(3);
    assert_eq!(accepting(&coast, "third"), ALL);
}

#[test]
fn a_shore_that_slept_through_hundreds_of_revocations_and_a_refill_revives_no_token() {
    let mut coast = with_a_token();
    coast.order(FIRST, make("ana", "kept"));
    coast.set_reach(EAST, Reach::Off);
    coast.order(FIRST, revoke("ci"));
    for job in 0..600 {
        coast.order(FIRST, make("job", job));
        coast.order(FIRST, revoke("job"));
    }
    (0..400).for_each(|_| coast.order(FIRST, hold(0)));
    coast.log = SharedLog::default();
    coast.wait(5);
    coast.start(EAST, Reach::All);
    coast.wait(5);
    assert_eq!([accepting(&coast, "leaked"), accepting(&coast, "kept")], [vec![], ALL.into()]);
}

#[test]
fn a_shore_has_heard_of_a_revocation_only_by_its_own_word() {
    for (reach, has_said, refuses) in [
        (Reach::All, true, true),
        (Reach::OnlyLinks, true, true),
        (Reach::OnlyLog, false, true),
        (Reach::Nothing, false, false),
    ] {
        let mut coast = with_a_token();
        coast.order(FIRST, revoke("ci"));
        coast.order(FIRST, make("ci", "second"));
        coast.set_reach(EAST, reach);
        coast.order(FIRST, revoke("ci"));
        coast.wait(1);
        let east = coast.view(FIRST).shores.into_iter().find(|it| it.name == NAMES[EAST]).unwrap();
        assert_eq!([east.has_revoked == ["ci"], accepting(&coast, "second").is_empty()], [has_said, refuses]);
    }
}

#[test]
fn a_shore_takes_no_token_until_it_has_read_the_log_however_long_that_takes() {
    let mut coast = with_a_token();
    coast.order(FIRST, make("ana", "kept"));
    coast.set_reach(EAST, Reach::Off);
    coast.order(FIRST, revoke("ci"));
    coast.start(EAST, Reach::OnlyLinks);
    coast.wait(600);
    assert_eq!(accepting(&coast, "leaked"), [0; 0]);
    for reach in [Reach::All, Reach::Nothing] {
        coast.set_reach(EAST, reach);
        coast.wait(60);
        assert_eq!([accepting(&coast, "leaked"), accepting(&coast, "kept")], [vec![], ALL.into()]);
    }
}

#[test]
fn a_restore_pauses_rollouts_and_suspends_tokens_only_if_the_shared_log_is_lost_too() {
    for is_log_lost in [false, true] {
        let mut coast = with_a_token();
        coast.order(FIRST, Order::Begin(NEW, Plan::default()));
        coast.set_reach(EAST, Reach::Off);
        let (east, restore) = (&mut coast.shores[EAST], |notes: &[_]| notes_of_restore(notes, 0, 7).0);
        let notes = restore(&east.notes());
        east.add_notes(notes.clone());
        if is_log_lost {
            ALL.into_iter().for_each(|shore| coast.set_reach(shore, Reach::Off));
            coast.log = SharedLog::default();
        }
        coast.start(EAST, Reach::Nothing);
        coast.wait(40);
        for shore in [EAST, WEST, FIRST] {
            coast.start(shore, Reach::All);
            coast.wait(15);
        }
        assert_eq!(accepting(&coast, "leaked").len(), if is_log_lost { 0 } else { 3 });
        assert_eq!(coast.shores[EAST].notes().contains(&notes[0]), is_log_lost);
        for view in ALL.map(|shore| coast.view(shore)) {
            assert!(view.audit == coast.view(FIRST).audit);
            let is_suspended = view.alerts.contains(&Alert::TokensSuspended);
            assert_eq!([view.rollout.unwrap().paused, is_suspended], [is_log_lost; 2]);
        }
    }
}

#[test]
fn a_shore_that_is_first_on_an_emptied_log_revives_no_token() {
    let mut coast = with_a_token();
    coast.order(FIRST, make("ana", "kept"));
    coast.set_reach(EAST, Reach::Off);
    coast.order(FIRST, revoke("ci"));
    ALL.into_iter().for_each(|shore| coast.set_reach(shore, Reach::Off));
    coast.log = SharedLog::default();
    for _ in 0..2 {
        coast.start(EAST, Reach::All);
        coast.wait(60);
        assert_eq!(accepting(&coast, "leaked"), [0; 0]);
    }
    coast.start(WEST, Reach::All);
    coast.wait(6);
    assert_eq!([accepting(&coast, "leaked"), accepting(&coast, "kept")], [vec![], ALL.into()]);

    // A shore that has nothing to add counts all the same.
    ALL.into_iter().for_each(|shore| coast.set_reach(shore, Reach::Off));
    coast.log = SharedLog::default();
    [EAST, WEST].into_iter().for_each(|shore| coast.start(shore, Reach::All));
    coast.wait(6);
    assert_eq!(accepting(&coast, "kept"), ALL);
}

#[test]
fn a_restore_stands_beside_a_log_that_a_stale_shore_has_refilled() {
    let mut coast = with_a_token();
    coast.order(FIRST, Order::Begin(NEW, Plan::default()));
    coast.wait(3);
    ALL.into_iter().for_each(|shore| coast.set_reach(shore, Reach::Off));
    let notes = notes_of_restore(&coast.shores[FIRST].notes(), 0, 7).0;
    coast.shores[FIRST].add_notes(notes);
    coast.log = SharedLog::default();
    for shore in [EAST, WEST, FIRST] {
        coast.start(shore, Reach::All);
        coast.wait(10);
    }
    assert_eq!(accepting(&coast, "leaked"), [0; 0]);
    assert_eq!(ALL.map(|shore| coast.view(shore).rollout.unwrap().paused), [true; 3]);
}

#[test]
fn a_revocation_crosses_a_link_that_comes_back() {
    for reach_of_others in [Reach::OnlyLinks, Reach::All] {
        let mut coast = with_a_token();
        [FIRST, WEST].into_iter().for_each(|shore| coast.set_reach(shore, reach_of_others));
        coast.set_reach(EAST, Reach::Nothing);
        coast.order(FIRST, revoke("ci"));
        coast.wait(60);
        assert_eq!(accepting(&coast, "leaked"), [EAST]);
        coast.set_reach(EAST, Reach::OnlyLinks);
        coast.wait(2);
        assert_eq!(accepting(&coast, "leaked"), [0; 0]);
        ALL.into_iter().for_each(|shore| coast.set_reach(shore, Reach::All));
        coast.wait(30);
        assert!(coast.view(EAST).audit == coast.view(FIRST).audit);
    }
}

#[test]
fn a_shore_that_restarts_alone_knows_that_the_others_have_joined_the_log() {
    let mut coast = with_a_token();
    ALL.into_iter().for_each(|shore| coast.set_reach(shore, Reach::Off));
    coast.log = SharedLog::default();
    ALL.into_iter().for_each(|shore| coast.start(shore, Reach::All));
    coast.wait(10);
    ALL.into_iter().for_each(|shore| coast.set_reach(shore, Reach::Off));
    coast.start(FIRST, Reach::All);
    coast.wait(5);
    assert!(accepting(&coast, "leaked").contains(&FIRST));
}

/// A known limit: nothing ever leaves the shared log.
#[test]
#[should_panic(expected = "it read what is archived")]
fn a_start_reads_only_the_end_of_the_shared_log() {
    let mut coast = ThreeShores::new();
    (0..1100).for_each(|_| coast.order(FIRST, hold(0)));
    coast.log.batches_read = 0;
    coast.start(EAST, Reach::All);
    assert!(coast.log.batches_read < 1100, "it read what is archived");
}

/// Every shore refuses the token from now on, through a restart too, until the operator confirms it.
fn assert_the_token_is_suspended(coast: &mut ThreeShores) {
    for run in 0..2 {
        for second in 0..90 {
            coast.wait(1);
            assert_eq!(
                accepting(coast, "leaked"),
                [0; 0],
                "a revoked token works at {second} s of run {run}"
            );
        }
        assert!(ALL.iter().all(|&shore| coast.view(shore).alerts.contains(&Alert::TokensSuspended)));
        ALL.into_iter().for_each(|shore| coast.start(shore, Reach::All));
    }
    coast.order(EAST, make("ana", "new"));
    coast.wait(10);
    assert_eq!(accepting(coast, "new"), ALL);
    coast.order(WEST, Order::ConfirmTokens);
    coast.wait(3);
    assert_eq!(accepting(coast, "leaked"), ALL);
}

#[test]
fn a_restore_suspends_the_tokens_of_a_later_term_that_it_never_knew() {
    for later_entries in [0, 1050] {
        let mut coast = ThreeShores::new();
        let backup = coast.shores[FIRST].notes();
        let restore = |coast: &mut ThreeShores, name| {
            ALL.into_iter().for_each(|shore| coast.set_reach(shore, Reach::Off));
            [FIRST, WEST].into_iter().for_each(|shore| coast.shores[shore].lose_disk());
            coast.shores[FIRST].add_notes([backup.clone(), notes_of_restore(&backup, 0, name).0].concat());
            coast.log = SharedLog::default();
            ALL.into_iter().for_each(|shore| coast.start(shore, Reach::All));
        };
        restore(&mut coast, 9);
        coast.wait(30);
        coast.order(FIRST, make("ci", "leaked"));
        (0..later_entries).for_each(|_| coast.order(FIRST, hold(0)));
        coast.wait(30);
        assert_eq!(accepting(&coast, "leaked"), ALL);
        coast.set_reach(EAST, Reach::Off);
        coast.order(FIRST, revoke("ci"));
        restore(&mut coast, 7);
        assert_the_token_is_suspended(&mut coast);
    }
}

/// The replacement's restore gets its place in a log that the first shore has filled from long ago.
fn after_a_restore_that_is_placed_too_early() -> ThreeShores {
    let mut coast = ThreeShores::new();
    coast.order(FIRST, hold(0));
    coast.set_reach(FIRST, Reach::Off);
    (0..20).for_each(|_| coast.order(WEST, hold(0)));
    coast.order(WEST, make("ci", "leaked"));
    coast.order(WEST, Order::Begin(NEW, Plan::default()));
    coast.wait(3);
    coast.set_reach(EAST, Reach::Off);
    coast.order(WEST, revoke("ci"));
    coast.order(WEST, Order::Pause(NEW));
    coast.set_reach(WEST, Reach::Off);
    coast.shores[WEST].lose_disk();
    coast.log = SharedLog::default();
    for shore in ALL {
        coast.start(shore, Reach::All);
        coast.wait(5);
    }
    coast
}

#[test]
fn and_those_that_a_shore_merges_after_it() {
    assert_the_token_is_suspended(&mut after_a_restore_that_is_placed_too_early());
}

#[test]
fn and_it_pauses_a_rollout_that_a_shore_merges_after_it() {
    let mut coast = after_a_restore_that_is_placed_too_early();
    coast.wait(30);
    assert_eq!(ALL.map(|shore| coast.view(shore).rollout.unwrap().paused), [true; 3]);
    coast.order(EAST, Order::Resume(NEW));
    coast.wait(3);
    assert_eq!(ALL.map(|shore| coast.view(shore).rollout.unwrap().paused), [false; 3]);
}

#[test]
fn a_shore_that_is_cut_off_refuses_a_token_once_the_boats_tell_of_a_revocation_that_it_lacks() {
    let hear_the_boats = |coast: &mut ThreeShores| {
        coast.wait(5);
        let newest = coast.shores[FIRST].node.signed_checkpoint().unwrap().clone();
        assert_ne!(coast.shores[EAST].node.signed_checkpoint(), Some(&newest));
        coast.shores[EAST].receive(Message::Checkpoint(newest.clone()));
        assert_eq!(coast.shores[EAST].node.signed_checkpoint(), Some(&newest));
    };
    let mut coast = with_a_token();
    coast.order(FIRST, make("other", "sound"));
    coast.set_reach(EAST, Reach::Nothing);
    coast.order(FIRST, hold(0));
    hear_the_boats(&mut coast);
    assert_eq!(accepting(&coast, "leaked"), ALL, "it lacks only a hold");

    coast.order(FIRST, revoke("ci"));
    // The revocation is no longer the last entry.
    coast.order(FIRST, hold(0));
    assert_eq!(accepting(&coast, "leaked"), [EAST]);
    hear_the_boats(&mut coast);
    assert_eq!(accepting(&coast, "leaked"), [0; 0]);
    coast.wait(600);
    assert_eq!(accepting(&coast, "leaked"), [0; 0]);

    coast.set_reach(EAST, Reach::All);
    coast.wait(10);
    assert_eq!((accepting(&coast, "leaked"), accepting(&coast, "sound")), (vec![], ALL.to_vec()));
}
