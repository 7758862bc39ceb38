//! Three hundred releases: some staged, some rolled back, some that nobody runs, and some never delivered.

use std::{fs, path::Path};

use crate::bench::{
    Bench, FLEET,
    fleet::{noise, one_file},
    publish,
};
use driftnet_node::{
    Frame, Hook, Retention,
    wire::{Body, Message},
};
use driftnet_release::{BitSet, Content, Part, Stage};
use driftnet_store::{CHUNKS, Lane, VERSIONS, version_folder};

fn names(folder: &Path, ending: &str) -> usize {
    fs::read_dir(folder)
        .unwrap()
        .flatten()
        .filter(|entry| entry.path().to_string_lossy().ends_with(ending))
        .count()
}

#[test]
fn over_hundreds_of_releases_and_no_fallback_is_cleared_away() {
    let (mut bench, mut base, mut good) = (Bench::new(), FLEET.factory.clone(), vec![FLEET.factory.clone()]);
    bench.pass(20);
    for number in 2..=301 {
        let version = FLEET.publish(&base, one_file(&noise(number, 2000)));
        bench.hear(&version.records[0]);
        bench.work(&Lane::ALL);
        // A run of twelve is staged for nobody, which is longer than deltas are kept.
        if number % 50 < 38 {
            bench.hear(&FLEET.stage(&version.release, 100.0));
            good.push(version.clone());
        }
        // A base that was rolled back has been cleared away, and is wanted again as an ingredient.
        bench.pass(1);
        bench.hear_part(&base, Part::Delta);
        for part in [Part::Delta, Part::Index, Part::Model] {
            bench.pass(1);
            bench.hear_part(&version, part);
        }
        bench.pass(1);
        assert!(bench.runs(good.last().unwrap()), "release {number}");
        if number % 7 == 0 && number % 50 < 38 {
            bench.hear(&FLEET.rollback(&version.release));
            bench.pass(1);
            good.pop();
        }
        base = version;
        assert!(good.iter().rev().take(2).all(|kept| bench.holds(version_folder(&kept.release), kept)));
        assert!(names(&bench.path(VERSIONS), ".link") <= Retention::BOAT.versions + 2, "release {number}");
        assert!(names(&bench.path(CHUNKS), ".delta.0") <= Retention::BOAT.deltas, "release {number}");
        assert!(names(&bench.path(CHUNKS), ".index.0") <= Retention::BOAT.versions + 2, "release {number}");
    }

    let listed =
        bench.sent.iter().filter_map(|sent| match Frame::open(bench.node.keyring(), sent).unwrap().body {
            Body::Messages(messages) => messages.into_iter().find_map(|message| match message {
                Message::Inventory(tags) => Some(tags.len()),
                _ => None,
            }),
            Body::Symbol(..) => None,
        });
    assert_eq!(listed.max(), Some(60), "comparing {} records takes one frame", bench.node.status().records);
}

#[test]
fn while_a_long_check_runs_and_a_chain_of_deltas_is_built() {
    let (mut bench, mut base) = (Bench::new(), FLEET.factory.clone());
    bench.pass(20);
    for number in 2..=10 {
        base = publish(number, &base);
        bench.deliver(&base);
        bench.wait(1.0);
        bench.work(&Lane::ALL);
        assert!(bench.call.is_some() && names(&bench.path(VERSIONS), ".link") <= 4, "release {number}");
    }
    bench.pass(5);
    assert!(bench.runs(&base));
}

#[test]
fn while_activate_hangs_and_a_chain_of_deltas_is_built() {
    let (mut bench, mut base) = (Bench::new(), publish(2, &FLEET.factory));
    bench.pass(20);
    bench.deliver(&base);
    bench.work(&Lane::ALL);
    bench.answer(true);
    for number in 3..=13 {
        base = publish(number, &base);
        bench.deliver(&base);
        bench.wait(1.0);
        bench.work(&Lane::ALL);
        assert_eq!(bench.call.as_ref().map(|call| call.hook), Some(Hook::Activate));
        assert!(names(&bench.path(VERSIONS), ".link") <= 9, "release {number}");
    }
    bench.pass(5);
    assert!(bench.runs(&base));
}

#[test]
fn though_an_old_release_is_still_staged_for_other_boats() {
    let mut bench = Bench::new();
    bench.pass(20);
    for number in 2..=16 {
        let version = publish(number, &FLEET.factory);
        bench.hear(&version.records[0]);
        bench.pass(1);
        bench.hear_part(&version, Part::Delta);
        if let Content::Stage(stage) = FLEET.stage(&version.release, 1.0).content.clone() {
            let for_others = Stage { boats: Some(BitSet::from_iter([7])), ..stage };
            bench.hear(&for_others.sign(&FLEET.rollout_key, &FLEET.trust).unwrap());
        }
        bench.pass(2);
    }
    assert!(bench.runs(&FLEET.factory));
    assert_eq!(names(&bench.path(CHUNKS), ".delta.0"), Retention::BOAT.deltas);
}
