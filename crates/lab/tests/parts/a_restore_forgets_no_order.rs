//! Every confirmed order outlives a restore, or else shore says so and takes the more cautious side.

use std::sync::Arc;

use bytes::Bytes;
use driftnet_lab::sim::disk::MemoryDisk;
use driftnet_node::{
    BundlePart,
    wire::{Message, PassedOrder, Piece, RollCall},
};
use driftnet_release::*;
use driftnet_shore::*;

use crate::shore_alone::*;

/// A shore, and what its boats hold.
struct Harbour {
    shore: ShoreAlone,
    checkpoint: Option<Bytes>,
    postscript: Option<Bytes>,
    air_order: Option<PassedOrder>,
    records: Vec<Verified<Record>>,
    /// The boats run 0.4.0.
    drops_postscripts: bool,
}

fn next_key() -> Secret<role::Rollout> {
    Secret::from_seed([9; 32])
}

fn plan(stages: &[f64], gate: bool) -> Order {
    Order::Begin(NEW, Plan { stages: stages.into(), gate, ..Plan::default() })
}

impl Harbour {
    /// Shore has a token, of which its boats know.
    fn new() -> Self {
        let (checkpoint, postscript, air_order, records, drops_postscripts) = Default::default();
        let mut harbour =
            Self { shore: ShoreAlone::new(), checkpoint, postscript, air_order, records, drops_postscripts };
        harbour.meet(5);
        harbour.order(Order::MakeToken {
            name: "ci".into(),
            role: driftnet_shore::Role::Admin,
            hash: TokenHash("ci".into()),
        });
        harbour
    }

    fn meet(&mut self, seconds: u64) {
        for _ in 0..seconds {
            self.swap_records();
            self.shore.meet_a_boat();
            self.swap_checkpoints();
            self.air_order.clone().into_iter().for_each(|it| self.shore.receive(Message::AirOrder(it)));
            self.air_order = self.shore.node.air_order_to_pass_on();
            if let Some(call) = self.shore.node.roll_call() {
                let echoes = (1..=3).map(|boat| self.echo(boat, call.challenge)).collect();
                self.shore.receive(Message::RollCall(RollCall { hops: 1, echoes, ..call }));
            }
            self.shore.wait(1);
        }
    }

    fn swap_records(&mut self) {
        for record in self.records.clone() {
            if self.shore.node.ledger().record(record.id.into()).is_none() {
                self.shore.receive(Message::Piece(Piece::of(&record, FLEET.trust.fleet(), 0)));
            }
        }
        self.records = self.shore.node.ledger().records().cloned().collect();
    }

    fn swap_checkpoints(&mut self) {
        let (node, trust) = (&self.shore.node, self.shore.node.ledger().trust());
        let checkpoints = node.signed_checkpoint().cloned().into_iter().chain(self.checkpoint.take());
        self.checkpoint = checkpoints
            .filter_map(|it| Some((Checkpoint::verify(&it, trust).ok()?.number, it)))
            .max()
            .map(|(_, it)| it);
        let postscripts = node.signed_postscript().cloned().into_iter().chain(self.postscript.take());
        self.postscript = postscripts
            .filter_map(|it| Some((Postscript::verify(&it, trust).ok()?.number, it)))
            .max()
            .map(|(_, it)| it)
            .filter(|_| !self.drops_postscripts);
        self.postscript.clone().into_iter().for_each(|it| self.shore.receive(Message::Postscript(it)));
        self.checkpoint.clone().into_iter().for_each(|it| self.shore.receive(Message::Checkpoint(it)));
    }

    fn echo(&self, boat: u16, challenge: u64) -> Bytes {
        let licence =
            Licence { station: BoatId(boat), key: key(boat).public() }.sign(&FLEET.root, &FLEET.trust);
        let number = self.checkpoint.as_ref().map_or(0, |it| Checkpoint::claimed(it).unwrap().number);
        let epoch = self.shore.node.ledger().trust().epoch();
        Echo { challenge, epoch, number, licence }.sign(&key(boat), &FLEET.trust)
    }

    #[track_caller]
    fn order(&mut self, order: Order) {
        let now = self.shore.time();
        let ticket = self.shore.node.order_as(now, TrackName::DEFAULT, order, Some(OPERATOR.into()));
        self.meet(5);
        assert!(self.shore.answers.contains(&(ticket, Ok(()))), "{:?}", self.shore.answers);
    }

    fn put_back(&mut self, image: MemoryDisk) {
        self.shore.disk = Arc::new(image);
        self.shore.restart_with_the_next_key(next_key());
    }

    fn restore(&mut self, backup: MemoryDisk) {
        self.put_back(backup);
        self.shore.add_notes(notes_of_restore(&self.shore.notes(), 0, 7).0);
        self.shore.restart_with_the_next_key(next_key());
    }

    fn catch_up(&mut self) {
        self.meet(15);
        self.shore.hear(1..=BOATS, |_| {});
        self.meet(5);
        assert_eq!(self.shore.view().may_be_old, None);
    }

    fn restores(&self) -> usize {
        self.shore.view().audit.iter().filter(|it| it.action == AuditAction::Restored).count()
    }

    fn alerts(&self, alert: Alert) -> bool {
        self.shore.view().alerts.contains(&alert)
    }
}

/// An image that is put back, and a backup that is restored.
const WAYS: [fn(&mut Harbour, MemoryDisk); 2] = [Harbour::put_back, Harbour::restore];

#[test]
fn a_stage_whose_plan_is_lost_waits_at_a_gate() {
    for (go_back, had_a_plan) in WAYS.into_iter().flat_map(|way| [(way, false), (way, true)]) {
        let mut harbour = Harbour::new();
        had_a_plan.then(|| harbour.order(plan(&[25.0, 100.0], false)));
        let copy = harbour.shore.disk.fork();
        harbour.order(plan(&[25.0, 50.0, 100.0], true));
        go_back(&mut harbour, copy);
        harbour.catch_up();
        let rollout = harbour.shore.view().rollout.expect("the stage has a rollout");
        assert!(rollout.paused && rollout.plan.gate && harbour.alerts(Alert::PlanLost(NEW)), "{rollout:?}");

        harbour.order(Order::Resume(NEW));
        harbour.order(Order::Begin(NEW, Plan { named: Some(Box::default()), ..Plan::default() }));
        (0..60).for_each(|_| harbour.shore.hear(1..=BOATS / 2 + 9, |_| {}));
        assert!(harbour.shore.percent() == 25.0 && !harbour.alerts(Alert::PlanLost(NEW)));
        harbour.order(Order::Promote(NEW));
        assert_eq!(harbour.shore.percent(), 100.0);
    }
}

#[test]
fn the_operators_own_plan_ends_that_pause_and_no_other() {
    for is_paused_too in [false, true] {
        let mut harbour = Harbour::new();
        let backup = harbour.shore.disk.fork();
        harbour.order(plan(&[25.0, 100.0], true));
        harbour.restore(backup);
        harbour.catch_up();
        is_paused_too.then(|| harbour.order(Order::Pause(NEW)));
        let course = Course { stages: Some(vec![25.0, 50.0, 100.0]), ..Course::default() };
        let named = Some(Box::new(Named { course, ..Named::default() }));
        harbour.order(Order::Begin(NEW, Plan { named, ..Plan::default() }));
        harbour.shore.restart();
        let rollout = harbour.shore.view().rollout.unwrap();
        assert_eq!((rollout.paused, rollout.plan.gate), (is_paused_too, is_paused_too));
        assert!(!harbour.alerts(Alert::PlanLost(NEW)));
    }
}

#[test]
fn a_plan_that_the_log_has_and_a_finished_stage_are_left_alone() {
    let finished = Order::Stage(Plan::default().staging(NEW, 100.0));
    for (go_back, lost) in
        WAYS.into_iter().flat_map(|way| [(way, Order::Pause(NEW)), (way, finished.clone())])
    {
        let mut harbour = Harbour::new();
        harbour.order(plan(&[25.0, 100.0], false));
        let copy = harbour.shore.disk.fork();
        harbour.order(lost);
        go_back(&mut harbour, copy);
        harbour.catch_up();
        assert!(!harbour.shore.view().rollout.unwrap().plan.gate && !harbour.alerts(Alert::PlanLost(NEW)));
    }
}

#[test]
fn the_rule_of_two_people_comes_back_from_the_boats_or_is_said_to_be_in_doubt() {
    for go_back in WAYS {
        for (was_on, drops_postscripts, expected) in [
            (true, false, (true, false)),
            (false, false, (false, false)),
            (true, true, (false, true)),
            (false, true, (false, true)),
        ] {
            let mut harbour = Harbour { drops_postscripts, ..Harbour::new() };
            let copy = harbour.shore.disk.fork();
            harbour.order(Order::RequireTwoPeople(was_on));
            go_back(&mut harbour, copy);
            harbour.catch_up();
            harbour.order(Order::ConfirmTokens);
            harbour.shore.restart();
            let view = harbour.shore.view();
            assert_eq!((view.needs_two_people, view.may_have_lost_two_people), expected);

            harbour.order(Order::RequireTwoPeople(false));
            let view = harbour.shore.view();
            assert!(!view.needs_two_people && !view.may_have_lost_two_people);
        }
    }
}

#[test]
fn a_token_that_the_boats_know_to_be_revoked_cannot_be_confirmed() {
    for go_back in WAYS {
        let mut harbour = Harbour::new();
        let role = driftnet_shore::Role::View;
        harbour.order(Order::MakeToken { name: "kept".into(), role, hash: TokenHash("kept".into()) });
        let copy = harbour.shore.disk.fork();
        harbour.order(Order::RevokeToken("ci".into()));
        go_back(&mut harbour, copy);
        harbour.catch_up();
        harbour.order(Order::ConfirmTokens);
        let tokens = harbour.shore.node.tokens().unwrap().values();
        assert!(tokens.filter(|it| !it.is_suspended).map(|it| &it.name).eq(["kept"]));
        assert!(harbour.shore.order(Order::ConfirmTokens).unwrap().unwrap_err().contains("token revoke ci"));
        harbour.order(Order::RevokeToken("ci".into()));
        assert!(!harbour.alerts(Alert::TokensSuspended));
    }
}

#[test]
fn even_before_the_first_answer_or_once_its_revocation_is_archived() {
    for is_archived in [false, true] {
        let mut harbour = Harbour::new();
        let backup = harbour.shore.disk.fork();
        harbour.order(Order::RevokeToken("ci".into()));
        let logs = Order::Logs(Addressees { names: vec!["boat1".into()], ..Addressees::default() });
        for _ in 0..if is_archived { 1600 } else { 0 } {
            harbour.shore.order(logs.clone());
            harbour.shore.pass_a_second();
        }
        harbour.order(air(Allowance::Paused));
        harbour.restore(backup);
        is_archived.then(|| harbour.catch_up());
        harbour.shore.order(Order::ConfirmTokens);
        harbour.catch_up();
        assert!(harbour.shore.node.tokens().unwrap().values().all(|it| it.is_suspended), "{is_archived}");
    }
}

#[test]
fn a_restore_that_was_rehearsed_excuses_no_later_order() {
    for (vouches, is_switched_off) in [(true, true), (true, false), (false, true), (false, false)] {
        let mut harbour = Harbour::new();
        harbour.order(plan(&[25.0, 100.0], true));
        let mut spare = Harbour::new();
        spare.shore.skip_to(harbour.shore.time());
        spare.restore(harbour.shore.disk.fork());
        spare.shore.wait(20);
        for order in
            vouches.then_some(Order::Vouch).into_iter().chain([Order::ConfirmTokens, Order::Resume(NEW)])
        {
            assert_eq!(spare.shore.order(order), Some(Ok(())));
        }
        harbour.order(Order::Pause(NEW));
        harbour.shore = spare.shore;
        is_switched_off.then(|| harbour.shore.restart());
        harbour.catch_up();
        assert!(harbour.shore.view().rollout.unwrap().paused && harbour.alerts(Alert::TokensSuspended));
        assert_eq!(harbour.restores(), 2);
    }
}

#[test]
fn an_order_in_the_first_seconds_of_a_real_restore_stands() {
    let mut harbour = Harbour::new();
    let backup = harbour.shore.disk.fork();
    harbour.order(plan(&[25.0, 100.0], true));
    harbour.restore(backup);
    assert_eq!(harbour.shore.order(Order::ConfirmTokens), Some(Ok(())));
    harbour.catch_up();
    harbour.shore.restart();
    harbour.meet(5);
    assert!(harbour.restores() == 1 && !harbour.alerts(Alert::TokensSuspended));
}

/// Entries that are no orders fill whole volumes, so the checkpoint's own entry is archived.
#[test]
fn archiving_neither_hides_an_old_copy_nor_makes_one_up() {
    for is_old in [false, true] {
        let mut harbour = Harbour::new();
        let copy = harbour.shore.disk.fork();
        harbour.order(Order::RevokeToken("ci".into()));
        is_old.then(|| harbour.put_back(copy));
        for _ in 0..1600 {
            assert_eq!(
                harbour
                    .shore
                    .order(Order::Logs(Addressees { names: vec!["boat1".into()], ..Addressees::default() })),
                Some(Ok(()))
            );
            harbour.shore.pass_a_second();
        }
        harbour.shore.restart();
        assert!(matches!(harbour.shore.view().audit[0].action, AuditAction::Heading(_)));
        harbour.meet(5);
        assert_eq!(harbour.restores(), usize::from(is_old));
    }
}

fn rotation(replaces_the_rollout_key: bool) -> Verified<Record> {
    let keys = FLEET.trust.keys();
    let keys =
        Keys { rollout: if replaces_the_rollout_key { next_key().public() } else { keys.rollout }, ..keys };
    let releases = [(NEW, RELEASE.release.id())].into();
    Change::Rotate(Rotation { keys, releases, stages: [].into() }).sign(&FLEET.root, &FLEET.trust).unwrap()
}

#[test]
fn a_new_rollout_key_that_comes_before_the_boats_answers_proves_nothing() {
    for (has_started, replaces_the_key, restores) in [(true, true, 1), (true, false, 0), (false, true, 0)] {
        let mut harbour = Harbour::new();
        harbour.shore.restart_with_the_next_key(next_key());
        (!has_started).then(|| harbour.meet(5));
        harbour.records.push(rotation(replaces_the_key));
        harbour.catch_up();
        harbour.shore.restart_with_the_next_key(next_key());
        harbour.meet(5);
        assert_eq!((harbour.restores(), harbour.alerts(Alert::TokensSuspended)), (restores, restores > 0));
    }
}

#[test]
fn so_one_that_is_handed_in_just_after_a_start_waits_for_them() {
    for (is_old, is_answered, restores) in [(false, true, 0), (true, true, 1), (true, false, 1)] {
        let mut harbour = Harbour::new();
        let copy = harbour.shore.disk.fork();
        harbour.order(Order::RevokeToken("ci".into()));
        is_old.then(|| harbour.put_back(copy));
        harbour.shore.restart_with_the_next_key(next_key());
        let (now, part) =
            (harbour.shore.time(), BundlePart { records: vec![rotation(true)], chunks: vec![] });
        let ticket = harbour.shore.node.submit_as(now, part, OPERATOR.into());
        harbour.shore.carry_out();
        for _ in 0..25 {
            match is_answered {
                true => harbour.meet(1),
                false => harbour.shore.pass_a_second(),
            }
        }
        assert!(harbour.shore.answers.contains(&(ticket, Ok(()))), "{:?}", harbour.shore.answers);
        assert_eq!((harbour.restores(), harbour.alerts(Alert::TokensSuspended)), (restores, restores > 0));
    }
}

#[test]
fn even_if_the_power_fails_between_the_rotation_and_the_restore() {
    for jobs in 0..4 {
        let mut harbour = Harbour::new();
        harbour.shore.restart();
        harbour.shore.jobs_until_cut = jobs;
        let rotation = rotation(true);
        for _ in 0..3 {
            harbour.shore.receive(Message::Piece(Piece::of(&rotation, FLEET.trust.fleet(), 0)));
            harbour.shore.wait(2);
        }
        assert_eq!(harbour.restores(), 1, "after {jobs} jobs");
    }
}

fn air(allowance: Allowance) -> Order {
    Order::Air { allowance, length: std::time::Duration::from_secs(3600) }
}

impl Harbour {
    /// The order that binds the boats.
    fn allowance(&self) -> Allowance {
        let edition = self.air_order.as_ref().map(|it| AirOrder::claimed(&it.signed).unwrap());
        edition.filter(|it| it.left_s > 0).map_or(Allowance::Usual, |it| it.allowance)
    }

    fn rotate(&mut self) {
        self.records.push(rotation(true));
        self.meet(10);
    }
}

#[test]
fn the_order_about_the_air_that_the_boats_follow_outlives_a_restore_and_a_rotation() {
    use Allowance::*;
    for go_back in WAYS {
        for (kept, lost) in [
            (Some(Paused), Some(Usual)),
            (None, Some(Paused)),
            (Some(Paused), Some(Capped(40))),
            (Some(Paused), None),
        ] {
            let mut harbour = Harbour::new();
            kept.into_iter().for_each(|it| harbour.order(air(it)));
            let copy = harbour.shore.disk.fork();
            lost.into_iter().for_each(|it| harbour.order(air(it)));
            let number = harbour.shore.node.air_order().unwrap().number;
            go_back(&mut harbour, copy);
            harbour.catch_up();
            harbour.shore.hear(1..=BOATS, |it| it.health.air_order = Obedience::Obeys(number));
            harbour.rotate();
            assert_eq!(Some(harbour.allowance()), lost.or(kept), "{kept:?}, and then {lost:?}");
            assert!(!harbour.alerts(Alert::AirOrderLost));
        }
    }
}

#[test]
fn if_the_rotation_comes_first_shore_says_that_it_cannot_know_the_order() {
    for go_back in WAYS {
        let mut harbour = Harbour::new();
        harbour.order(air(Allowance::Paused));
        let copy = harbour.shore.disk.fork();
        harbour.order(air(Allowance::Usual));
        go_back(&mut harbour, copy);
        harbour.rotate();
        harbour.catch_up();
        assert!(harbour.allowance() == Allowance::Usual && harbour.alerts(Alert::AirOrderLost));
    }
}

#[test]
fn a_thiefs_order_about_the_air_ends_with_the_rotation() {
    let mut harbour = Harbour::new();
    harbour.shore.restart_with_the_next_key(next_key());
    harbour.meet(5);
    let pause = AirOrder { number: 1_000_000, allowance: Allowance::Paused, left_s: 86_400 };
    harbour.air_order =
        Some(PassedOrder { signed: pause.sign(&FLEET.rollout_key, &FLEET.trust), lease_s: 0, left_s: None });
    harbour.meet(5);
    harbour.rotate();
    assert_eq!(harbour.allowance(), Allowance::Usual);
}

#[test]
fn a_pause_that_ran_out_while_shore_was_down_is_not_signed_again() {
    let mut harbour = Harbour::new();
    harbour.order(air(Allowance::Paused));
    let number = harbour.shore.node.air_order().unwrap().number;
    harbour.shore.restart_with_the_next_key(next_key());
    harbour.meet(5);
    harbour.shore.hear(1..=BOATS, |it| it.health.air_order = Obedience::Ended(number));
    harbour.shore.hear(1..=BOATS, |it| it.health.air_order = Obedience::Unordered);
    harbour.rotate();
    assert_eq!(harbour.allowance(), Allowance::Usual);
}
