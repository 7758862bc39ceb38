//! A boat on one branch of the amendments, beside a neighbour that lists and serves another.

use driftnet_node::wire::{Body, Message, Piece};
use driftnet_release::*;

use crate::{
    bench::{Bench, FLEET},
    office::{Office, boat_key},
};

const NEIGHBOUR: BoatId = BoatId(2);

fn amendments(office: &Office) -> Vec<Verified<Record>> {
    office.ledger().amendments().into_iter().cloned().collect()
}

/// The neighbour lists this office's amendments, and sends whichever the boat asks for.
fn sail_beside(bench: &mut Bench, office: &Office) {
    let chain = amendments(office);
    for _ in 0..30 {
        let tags = chain.iter().map(|it| it.id.into()).collect();
        bench.receive(NEIGHBOUR, Body::Messages(vec![Message::Chain { first: 0, tags }]));
        bench.sent.clear();
        bench.pass(1);
        for message in bench.take_said() {
            let Message::WantRecord { record: wanted, .. } = message else { continue };
            for record in chain.iter().filter(|it| wanted == it.id.into()) {
                for number in 0..Piece::count(record) {
                    let piece = Piece::of(record, FLEET.trust.fleet(), number);
                    bench.receive(NEIGHBOUR, Body::Messages(vec![Message::Piece(piece)]));
                }
            }
        }
    }
}

/// Signs the crossing from all of `left`, in a roll call that takes several frames.
fn reunite(office: &mut Office, left: &Office, root: &Secret<role::Root>, rollbacks: &[Verified<Record>]) {
    let (trust, rollbacks) = (&office.keys.trust, rollbacks.iter().map(|it| it.bytes.clone()).collect());
    let crossing =
        Crossing::new(left.keys.trust.links().collect(), trust, rollbacks).sign(root, trust).unwrap();
    let boats =
        (1..=100).map(|id| Member { id: BoatId(id), name: String::new(), key: boat_key(id).public() });
    office.amend(Crossing::carrier(&[crossing], &Roster { boats: boats.collect() }, boat_key(0).public()));
}

fn follows(bench: &Bench, office: &Office) -> bool {
    bench.node.ledgers().trust().links().eq(office.keys.trust.links())
}

#[test]
fn it_fetches_the_other_branch_and_then_has_the_same_records_for_good() {
    let (mut bench, mut old, mut new) = (Bench::new(), Office::new(), Office::new());
    bench.hear(&old.revoke(2));
    new.revoke(3);
    new.rotate();
    new.revoke(2);
    sail_beside(&mut bench, &new);
    assert!(follows(&bench, &old));

    reunite(&mut new, &old, &old.keys.root, &[]);
    sail_beside(&mut bench, &new);
    assert!(follows(&bench, &new));
    assert_eq!(bench.node.keyring().generation(), Generation(2));
    let mut bench = bench.restart();
    sail_beside(&mut bench, &old);
    assert_eq!(bench.node.ledgers().digest(), new.ledgers().digest());
}

#[test]
fn the_thief_of_a_retired_root_key_cannot_undo_its_rotation() {
    let (mut bench, mut office, mut thief) = (Bench::new(), Office::new(), Office::new());
    bench.hear(&office.rotate());
    thief.revoke(2);
    (0..2).for_each(|_| _ = thief.rotate());
    reunite(&mut thief, &office, &FLEET.root, &[]);
    sail_beside(&mut bench, &thief);
    assert!(follows(&bench, &office));
}

#[test]
fn it_stays_until_the_other_branch_has_repeated_its_crews_rollback() {
    let (mut bench, mut old) = (Bench::new(), Office::new());
    let second = old.release_to(&mut bench, 2);
    let mut new = old.clone();
    bench.hear(&old.rotate());
    bench.hear(&old.rollback(&second));
    bench.pass(5);
    new.revoke(3);
    (0..2).for_each(|_| _ = new.rotate());
    reunite(&mut new, &old, &old.keys.root, &[]);
    sail_beside(&mut bench, &new);
    assert!(follows(&bench, &old));

    let repeated = new.rollback(&second);
    reunite(&mut new, &old, &old.keys.root, &[repeated]);
    sail_beside(&mut bench, &new);
    let mut bench = bench.restart();
    bench.pass(60);
    assert!(follows(&bench, &new) && bench.node.ledger().is_rolled_back(&second.release));
    assert!(bench.runs(&FLEET.factory));
}

#[test]
fn it_leaves_a_version_that_only_its_own_branch_has_signed() {
    let (mut bench, mut old, mut new) = (Bench::new(), Office::new(), Office::new());
    bench.hear(&old.rotate());
    let second = old.release_to(&mut bench, 2);
    assert!(bench.runs(&second));
    new.amend(Change::roll_call(&Roster::default(), boat_key(0).public()));
    (0..2).for_each(|_| _ = new.rotate());
    reunite(&mut new, &old, &old.keys.root, &[]);
    sail_beside(&mut bench, &new);
    assert!(follows(&bench, &new) && bench.runs(&FLEET.factory));
}

#[test]
fn a_boat_that_only_its_own_branch_has_enrolled_stays_there() {
    let (mut bench, mut old, mut new) = (Bench::new(), Office::new(), Office::new());
    let boats = vec![Member { id: BoatId(1), name: "auk".into(), key: boat_key(1).public() }];
    bench.hear(&old.amend(Change::Enrol { boats, frame_key: None }));
    new.rotate();
    reunite(&mut new, &old, &old.keys.root, &[]);
    sail_beside(&mut bench, &new);
    assert!(follows(&bench, &old));
}
