//! The boats hand shore its newest checkpoint back, and shore waits for them after a start.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use driftnet_lab::sim::disk::MemoryDisk;
use driftnet_node::{
    BundlePart, Ticket,
    wire::{Message, RollCall},
};
use driftnet_release::{BoatId, Checkpoint, Echo, EntryMark, Epoch, Licence, TrackName, Version};
use driftnet_shore::*;

use crate::shore_alone::{fleet::*, *};

/// A shore, and the checkpoint that its boats hold.
struct Harbour {
    shore: ShoreAlone,
    aboard: Option<Bytes>,
}

fn number(signed: &Bytes) -> u64 {
    Checkpoint::claimed(signed).unwrap().number
}

fn token() -> Caller {
    Caller { name: "token ci".into(), token: Some(TokenHash("ci".into())) }
}

fn stage(percent: f64) -> Order {
    Order::Stage(Staging {
        version: NEW,
        percent,
        watch: Watch::default(),
        picks: Picks::default(),
        named: None,
    })
}

impl Harbour {
    /// Shore has a token, and a rollout that waits at its first gate. Its boats know of both.
    fn new() -> Self {
        let mut harbour = Self { shore: ShoreAlone::new(), aboard: None };
        harbour.meet(3, 5);
        harbour.order(Order::MakeToken {
            name: "ci".into(),
            role: Role::Admin,
            hash: TokenHash("ci".into()),
        });
        harbour.order(Order::Begin(NEW, Plan { stages: vec![25.0, 100.0], gate: true, ..Plan::default() }));
        harbour
    }

    /// So many boats are in range for so long.
    fn meet(&mut self, boats: u16, seconds: u64) {
        for _ in 0..seconds {
            self.shore.meet_a_boat();
            let ashore = self.shore.node.signed_checkpoint().cloned();
            self.aboard = ashore.into_iter().chain(self.aboard.take()).max_by_key(number);
            self.aboard.clone().into_iter().for_each(|it| self.shore.receive(Message::Checkpoint(it)));
            if let Some(call) = self.shore.node.roll_call() {
                let echoes = (1..=boats).map(|boat| self.echo(boat, call.challenge)).collect();
                self.shore.receive(Message::RollCall(RollCall { hops: 1, echoes, ..call }));
            }
            self.shore.wait(1);
        }
    }

    fn echo(&self, boat: u16, challenge: u64) -> Bytes {
        let licence =
            Licence { station: BoatId(boat), key: key(boat).public() }.sign(&FLEET.root, &FLEET.trust);
        let number = self.aboard.as_ref().map_or(0, number);
        Echo { challenge, epoch: Epoch::FIRST, number, licence }.sign(&key(boat), &FLEET.trust)
    }

    fn give(&mut self, order: Order, who: Caller) -> Ticket {
        let now = self.shore.time();
        let ticket = self.shore.node.order_as(now, TrackName::DEFAULT, order, Some(who));
        self.shore.carry_out();
        ticket
    }

    fn publish(&mut self) -> Ticket {
        let Published { records, chunks, .. } = FLEET.publish(&RELEASE, one_file(&noise(3, 2000)));
        let now = self.shore.time();
        self.shore.node.submit_as(now, BundlePart { records, chunks }, OPERATOR.into())
    }

    fn answer(&self, ticket: Ticket) -> Option<Result<(), String>> {
        self.shore.answers.iter().find(|(it, _)| *it == ticket).map(|(_, answer)| answer.clone())
    }

    #[track_caller]
    fn assert_refused(&self, ticket: Ticket, hint: &str) {
        let answer = self.answer(ticket);
        assert!(matches!(&answer, Some(Err(why)) if why.contains(hint)), "{answer:?}");
    }

    #[track_caller]
    fn order(&mut self, order: Order) {
        let ticket = self.give(order, OPERATOR.into());
        self.meet(3, 5);
        assert_eq!(self.answer(ticket), Some(Ok(())));
    }

    /// Takes an image, gives the order with boats in range, and puts the image back.
    fn lose(&mut self, order: Order) {
        let image = self.shore.disk.fork();
        self.order(order);
        self.put_back(image);
    }

    fn put_back(&mut self, image: MemoryDisk) {
        self.shore.disk = Arc::new(image);
        self.shore.restart();
    }

    fn restores(&self) -> usize {
        self.shore.view().audit.iter().filter(|it| it.action == AuditAction::Restored).count()
    }

    fn is_paused(&self) -> bool {
        self.shore.view().rollout.unwrap().paused
    }

    /// The boats hold a checkpoint that this shore has not signed.
    fn forge(&mut self, amend: impl FnOnce(&mut Checkpoint)) {
        let mut checkpoint = self.shore.node.checkpoint().unwrap().clone();
        checkpoint.number += 1;
        amend(&mut checkpoint);
        self.aboard = Some(checkpoint.sign(&FLEET.rollout_key, &FLEET.trust));
    }
}

#[test]
fn an_ordinary_restart_only_delays_a_pipeline_until_three_boats_answer() {
    let mut harbour = Harbour::new();
    harbour.shore.restart();
    let tickets = [harbour.give(Order::Pause(NEW), token()), harbour.publish()];
    harbour.meet(2, 50);
    assert_eq!(tickets.map(|it| harbour.answer(it)), [None, None]);
    harbour.meet(3, 3);
    assert_eq!(tickets.map(|it| harbour.answer(it)), [Some(Ok(())), Some(Ok(()))]);
    assert_eq!(harbour.restores(), 0);
}

#[test]
fn a_lost_pause_is_made_again_once() {
    let mut harbour = Harbour::new();
    harbour.lose(Order::Pause(NEW));
    assert!(!harbour.is_paused());
    harbour.meet(1, 2);
    assert!(harbour.is_paused());
    harbour.shore.hear(1..=BOATS, |_| {});
    harbour.order(Order::Resume(NEW));
    harbour.shore.restart();
    harbour.meet(3, 5);
    assert!(!harbour.is_paused() && harbour.restores() == 1);
}

#[test]
fn even_if_the_image_has_since_written_more_entries_than_it_lost() {
    let mut harbour = Harbour::new();
    harbour.lose(Order::Pause(NEW));
    assert_eq!(harbour.shore.order(Order::Vouch), Some(Ok(())));
    (0..5).for_each(|_| assert_eq!(harbour.shore.order(Order::Resume(NEW)), Some(Ok(()))));
    harbour.meet(1, 2);
    assert!(harbour.is_paused());
}

/// The boats that answer were away when the pause was given.
fn outnumber_a_lost_pause() -> (Harbour, Bytes) {
    let mut harbour = Harbour::new();
    let stale = harbour.aboard.clone();
    harbour.lose(Order::Pause(NEW));
    let witness = std::mem::replace(&mut harbour.aboard, stale.clone()).unwrap();
    harbour.meet(3, 5);
    (0..3).for_each(|_| harbour.order(Order::Resume(NEW)));
    harbour.shore.receive(Message::Checkpoint(stale.unwrap()));
    harbour.meet(3, 5);
    assert_eq!(harbour.restores(), 0);
    (harbour, witness)
}

#[test]
fn or_has_signed_more_checkpoints_by_the_time_that_a_witness_returns() {
    let (mut harbour, witness) = outnumber_a_lost_pause();
    for _ in 0..3 {
        harbour.shore.receive(Message::Checkpoint(witness.clone()));
        harbour.meet(3, 5);
    }
    assert!(harbour.is_paused() && harbour.restores() == 1);
}

/// A known limit: a boat cannot tell which of two checkpoints descends from the other, and keeps the higher number.
#[test]
#[should_panic(expected = "it is never found out")]
fn even_if_that_witness_meets_another_boat_first() {
    let (mut harbour, witness) = outnumber_a_lost_pause();
    harbour.aboard = harbour.aboard.take().into_iter().chain([witness]).max_by_key(number);
    harbour.meet(3, 30);
    assert!(harbour.is_paused(), "it is never found out");
}

#[test]
fn a_revoked_token_gives_no_order_before_the_boats_answer_or_after() {
    let mut harbour = Harbour::new();
    harbour.lose(Order::RevokeToken("ci".into()));
    let tickets = [Order::Promote(NEW), Order::Abort(NEW)].map(|order| harbour.give(order, token()));
    harbour.shore.wait(5);
    harbour.meet(3, 5);
    tickets.into_iter().for_each(|it| harbour.assert_refused(it, "suspended"));
    assert!(harbour.shore.percent() == 25.0 && !harbour.shore.is_rolled_back());
}

#[test]
fn with_no_boat_in_range_a_release_needs_the_operators_word() {
    let mut harbour = Harbour::new();
    harbour.shore.restart();
    let ticket = harbour.publish();
    harbour.shore.wait(61);
    harbour.assert_refused(ticket, "driftnet vouch");
    assert_eq!(harbour.shore.order(Order::Vouch), Some(Ok(())));
    let ticket = harbour.publish();
    harbour.shore.wait(1);
    assert_eq!(harbour.answer(ticket), Some(Ok(())));
}

#[test]
fn a_local_rollback_waits_for_no_boat_and_no_forged_checkpoint() {
    let mut harbour = Harbour::new();
    harbour.forge(|it| {
        (it.number, it.last_entry) = (u64::MAX, Some(EntryMark { term: u32::MAX, ..EntryMark::default() }))
    });
    harbour.meet(3, 5);
    harbour.shore.restart();
    let ticket = harbour.give(Order::Abort(NEW), OPERATOR.into());
    assert!(harbour.answer(ticket) == Some(Ok(())) && harbour.shore.is_rolled_back());
    assert_eq!(harbour.restores(), 1);
}

#[test]
fn a_tokens_rollback_is_kept_and_signed_at_the_first_answer() {
    let mut harbour = Harbour::new();
    harbour.shore.restart();
    let ticket = harbour.give(Order::Abort(NEW), token());
    harbour.shore.wait(600);
    harbour.assert_refused(ticket, "signs it when a boat answers");
    assert!(!harbour.shore.is_rolled_back());
    harbour.meet(1, 1);
    assert!(harbour.shore.is_rolled_back());
}

#[test]
fn a_kept_rollback_is_tried_until_the_signer_signs_it() {
    let mut harbour = Harbour::new();
    harbour.shore.restart_with_an_outside_key();
    harbour.give(Order::Abort(NEW), token());
    harbour.shore.wait(15);
    harbour.shore.signer.mood = Mood::Fails;
    harbour.meet(3, 30);
    assert!(!harbour.shore.is_rolled_back() && harbour.shore.signer.calls < 20);
    harbour.shore.signer.mood = Mood::Signs;
    harbour.meet(3, 7);
    assert!(harbour.shore.is_rolled_back());
}

#[test]
fn and_so_is_one_whose_caller_has_left_and_no_stage_passes_it() {
    let mut harbour = Harbour::new();
    harbour.shore.restart_with_an_outside_key();
    harbour.meet(3, 5);
    harbour.shore.signer.mood = Mood::Hangs;
    let ticket = harbour.give(Order::Abort(NEW), OPERATOR.into());
    harbour.shore.node.handle_caller_gone(ticket);
    harbour.shore.signer.mood = Mood::Fails;
    harbour.meet(3, 1);
    harbour.shore.signer.mood = Mood::Hangs;
    let ticket = harbour.give(stage(50.0), OPERATOR.into());
    harbour.meet(3, 3);
    harbour.assert_refused(ticket, "a rollback of version 2 has been ordered");
    harbour.shore.signer.mood = Mood::Signs;
    harbour.meet(3, 7);
    assert!(harbour.shore.is_rolled_back());
}

#[test]
fn a_kept_rollback_that_is_refused_raises_an_alert_until_it_is_given_again() {
    let mut harbour = Harbour::new();
    harbour.lose(Order::RevokeToken("ci".into()));
    harbour.give(Order::Abort(NEW), token());
    harbour.shore.wait(15);
    harbour.meet(3, 10);
    harbour.shore.restart();
    let is_it = |alert: &Alert| matches!(alert, Alert::RollbackRefused { version: NEW, .. });
    let view = harbour.shore.view();
    let entry =
        view.audit.iter().find(|it| matches!(&it.action, AuditAction::Alerted(alert) if is_it(alert)));
    assert!(view.alerts.iter().any(is_it) && entry.unwrap().who == Some(token().name));
    harbour.order(Order::Abort(NEW));
    assert!(!harbour.shore.view().alerts.iter().any(is_it));
}

#[test]
fn no_other_rollback_takes_the_room_of_one_that_is_to_be_kept() {
    let mut harbour = Harbour::new();
    harbour.shore.restart();
    let unknown = Vec::from_iter((3..3 + 65).map(|it| harbour.give(Order::Abort(Version(it)), token())));
    let repeats = Vec::from_iter((0..100).map(|_| harbour.give(Order::Abort(NEW), token())));
    harbour.shore.wait(61);
    for &ticket in unknown[..64].iter().chain(&repeats) {
        harbour.assert_refused(ticket, "signs it when a boat answers");
    }
    harbour.assert_refused(unknown[64], "driftnet vouch");
    harbour.meet(1, 1);
    assert!(harbour.shore.is_rolled_back());
}

#[test]
fn a_signed_rollback_takes_the_same_path_whatever_comes_with_it() {
    let mut harbour = Harbour::new();
    harbour.shore.restart();
    let rollback =
        rollback(harbour.shore.node.ledger(), NEW).unwrap().sign(&FLEET.rollout_key, &FLEET.trust).unwrap();
    let later = FLEET.publish(&RELEASE, one_file(&noise(3, 2000)));
    let records = [RELEASE.records.clone(), later.records, vec![rollback]].concat();
    let ticket = harbour.shore.node.submit_as(
        harbour.shore.time(),
        BundlePart { records, chunks: Vec::new() },
        token(),
    );
    harbour.shore.wait(100);
    harbour.assert_refused(ticket, "signs it when a boat answers");
    harbour.meet(1, 1);
    assert!(harbour.shore.is_rolled_back());
}

/// That is all that a shore sees when it is resumed from an image of its memory.
#[test]
fn a_running_shore_asks_a_boat_before_each_stage() {
    let mut harbour = Harbour::new();
    harbour.forge(|it| it.last_entry.as_mut().unwrap().name ^= 1);
    let ticket = harbour.give(stage(50.0), OPERATOR.into());
    harbour.shore.wait(2);
    assert_eq!(harbour.answer(ticket), None);
    harbour.meet(3, 40);
    harbour.assert_refused(ticket, "was restored");
    assert!(harbour.shore.percent() == 25.0 && harbour.restores() == 1);
}

#[test]
fn boats_whose_program_knows_no_checkpoints_answer_by_their_reports() {
    let mut harbour = Harbour::new();
    harbour.shore.restart();
    let ticket = harbour.give(stage(50.0), token());
    (0..5).for_each(|_| harbour.shore.hear(1..=3, |_| {}));
    assert_eq!(harbour.answer(ticket), Some(Ok(())));
}

#[test]
fn and_one_such_report_is_enough_for_a_tokens_rollback() {
    let mut harbour = Harbour::new();
    harbour.shore.restart();
    harbour.give(Order::Abort(NEW), token());
    (0..5).for_each(|_| harbour.shore.hear([1], |_| {}));
    assert!(harbour.shore.is_rolled_back());
}

#[test]
fn a_roster_that_is_shorter_than_the_checkpoints_bars_the_all_clear() {
    let mut harbour = Harbour::new();
    harbour.forge(|it| it.last_boat += 1);
    harbour.meet(3, 2);
    harbour.order(Order::Abort(NEW));
    harbour.shore.restart();
    assert!(harbour.shore.view().alerts.contains(&Alert::UnknownBoats));
}

#[test]
fn shore_says_whether_a_boat_knows_of_its_last_order() {
    let mut harbour = Harbour::new();
    assert_eq!(harbour.shore.order(Order::Pause(NEW)), Some(Ok(())));
    harbour.shore.wait(5);
    assert!(harbour.shore.view().no_boat_knows_last_order);
    harbour.meet(1, 1);
    assert!(!harbour.shore.view().no_boat_knows_last_order);
}

fn hold(boat: u16, seconds: u64) -> Order {
    let boats = Addressees { names: vec![format!("boat{boat}")], ..Addressees::default() };
    Order::Hold { boats, length: Duration::from_secs(seconds), on_every_track: true }
}

impl Harbour {
    /// Shore wakes with its clocks where they stopped, and hears of its replacement's hold.
    fn wake_replaced(&mut self) {
        self.forge(|it| (it.last_entry.as_mut().unwrap().name, it.last_hold) = (1, it.last_hold + 600));
        self.meet(3, 10);
        assert_eq!(self.restores(), 1);
    }

    fn own_holds(&self) -> usize {
        let own = self.shore.view().audit.into_iter().filter(|it| it.who.is_none());
        own.filter(|it| matches!(it.action, AuditAction::Held { .. })).count()
    }
}

#[test]
fn a_hold_whose_checkpoint_a_boat_has_kept_is_older_than_any_that_shore_hears_of_later() {
    let mut harbour = Harbour::new();
    harbour.order(hold(7, 3600));
    harbour.wake_replaced();
    harbour.shore.hear(8..=BOATS, |_| {});
    harbour.meet(3, 10);
    assert_eq!(harbour.own_holds(), 0);
}

/// No boat has heard the hold, and the replacement's number is ahead of the clock that stopped with shore.
#[test]
fn so_is_one_that_shore_gave_before_it_heard_of_a_restore_that_it_lacks() {
    for (term_id, own_holds) in [(9, 0), (0, 1)] {
        let mut harbour = Harbour::new();
        assert_eq!(harbour.shore.order(hold(7, 3600)), Some(Ok(())));
        harbour.shore.wait(2);
        harbour.forge(|it| {
            it.last_entry = Some(EntryMark { term: term_id.min(1), term_id, serial: 1, name: 1 });
            it.last_hold += 600;
        });
        harbour.meet(3, 10);
        harbour.shore.hear(8..=BOATS, |_| {});
        harbour.meet(3, 10);
        assert_eq!(harbour.own_holds(), own_holds);
    }
}

/// The operator's next order passes the replacement's number, and so would the end of the old hold.
#[test]
fn a_report_from_before_the_freeze_lets_shore_end_no_hold() {
    let mut harbour = Harbour::new();
    harbour.shore.hear([7], |_| {});
    harbour.order(hold(7, 100));
    harbour.wake_replaced();
    harbour.shore.hear(8..=BOATS, |_| {});
    harbour.order(hold(8, 3600));
    harbour.meet(3, 100);
    assert_eq!(harbour.own_holds(), 0);
    harbour.shore.hear([7], |_| {});
    assert_eq!(harbour.own_holds(), 1);
}

/// The same boats meet both copies, and all but one report to both. Returns how many restores each has entered.
fn run_together(copies: &mut [Harbour; 2], minutes: u32, lists_pass: bool) -> [usize; 2] {
    for turn in 0..minutes * 10 {
        for (here, there) in [(0, 1), (1, 0)] {
            let (aboard, list) =
                (copies[there].aboard.clone(), copies[there].shore.signed_missing_list.clone());
            let copy = &mut copies[here];
            copy.aboard = copy.aboard.take().into_iter().chain(aboard).max_by_key(number);
            if lists_pass {
                copy.shore.receive(Message::MissingList(list));
            }
            copy.meet(3, 6);
            if turn % 20 == 0 {
                copy.shore.hear(1..BOATS, |_| {});
            }
        }
    }
    copies.each_ref().map(Harbour::restores)
}

/// Each hold that a copy ends, or gives again, is an order, and so can restore the other. That must come to an end.
#[test]
fn two_copies_of_a_lone_shore_do_not_restore_each_other_for_ever() {
    for (lists_pass, hold_s) in [(false, 300), (true, 300), (false, 86_400), (true, 86_400)] {
        let length = Duration::from_secs(hold_s);
        let hold = || Order::Hold { boats: Addressees::default(), length, on_every_track: true };
        let mut first = Harbour::new();
        first.order(hold());
        let mut second = Harbour { shore: ShoreAlone::new(), aboard: first.aboard.clone() };
        second.shore.skip_to(first.shore.time());
        second.put_back(first.shore.disk.fork());
        // Their logs part, and the boats have the first one's checkpoint.
        second.order(hold());
        first.order(hold());
        first.order(hold());
        let mut copies = [first, second];
        let settled = run_together(&mut copies, 10, lists_pass);
        let later = run_together(&mut copies, 30, lists_pass);
        assert!(settled[1] > 0, "the second copy was not found out");
        assert_eq!(later, settled, "holds of {hold_s} s, and lists pass: {lists_pass}");
    }
}
