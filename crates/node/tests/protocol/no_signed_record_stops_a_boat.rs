//! A thief with a signing key can sign what no command would. A boat keeps such a record for good, so one that
//! made it panic would do so again at every start.

use std::collections::BTreeMap;

use crate::bench::{Bench, FLEET, fleet::Published, publish};
use driftnet_node::{RadioKind, wire::*};
use driftnet_release::*;
use driftnet_store::version_folder;
use driftnet_transfer::unicast;
use fastrand::Rng;

const SEEDS: u64 = 40;

#[test]
fn a_rollback_of_number_one_does_not_reach_the_factory_version() {
    let mut bench = Bench::new();
    let rollback = Rollback { track: TrackName::DEFAULT, version: Version::FACTORY, epoch: Epoch::FIRST };
    rollback.sign(&FLEET.rollout_key, &FLEET.trust).iter().for_each(|record| bench.hear(record));
    bench.pass(30);
    assert!(bench.runs(&FLEET.factory));
}

#[test]
fn two_releases_with_one_stream_number_are_kept_apart() {
    let [(short, short_record), (long, long_record)] = clashing_releases();
    let stream = stream_id(short.id(), Part::Delta);
    for (first, second) in [(&short_record, &long_record), (&long_record, &short_record)] {
        let mut bench = Bench::on(RadioKind::Links);
        for record in [first, second] {
            bench.hear(record);
            bench.pass(1);
            let chunks = (0..long.layout(Part::Delta).chunks()).collect();
            bench.receive(
                BoatId(3),
                Body::Messages(vec![
                    unicast::Message::Offer(unicast::Offer {
                        stream,
                        stamp: 0,
                        beat: 0,
                        symbols: u16::MAX,
                        chunks,
                    })
                    .into(),
                ]),
            );
        }
        let honest = publish(2, &FLEET.factory);
        bench.deliver(&honest);
        bench.pass(30);
        assert!(bench.runs(&honest));
    }
}

#[test]
fn a_withdrawn_release_gives_its_stream_number_up() {
    let [(_, thiefs), (honest, record)] = clashing_releases();
    let (mut bench, mut office) = (Bench::on(RadioKind::Links), crate::office::Office::new());
    office.records.push(record.clone());
    for record in [thiefs, record, office.rotate()] {
        bench.hear(&record);
        bench.pass(1);
    }
    bench.pass(620);
    bench.take_said();
    bench.pass(10);
    let (stream, chunks) = (stream_id(honest.id(), Part::Delta), honest.layout(Part::Delta).all());
    let needs = unicast::Message::Needs { stream, chunks, feeds: 0 };
    assert!(bench.take_said().iter().any(|said| said.decode() == Some(&needs)));
}

/// Or a thief could have a model of their own built over the one that is running.
#[test]
fn a_folder_is_named_by_too_much_of_a_hash_to_match() {
    let release = &FLEET.factory.release;
    assert!(version_folder(release).ends_with(format!("1-{:.16}", release.id().0)));
}

#[test]
fn records_that_contradict_each_other_leave_a_boat_with_a_model() {
    for seed in 0..SEEDS {
        let mut dice = Rng::with_seed(seed);
        let mut bench = Bench::on(pick(&mut dice, &[RadioKind::Links, RadioKind::Channel]));
        let mut known = vec![FLEET.factory.clone()];
        for _ in 0..20 {
            let (other, version) =
                (pick(&mut dice, &known), Version(pick(&mut dice, &[0, 1, 2, 3, 4, u32::MAX])));
            let (release, epoch) = (other.release.id(), Epoch::FIRST);
            match dice.u8(..8) {
                0..3 => known.extend(
                    odd_release(&mut dice, version, &other).inspect(|new| bench.hear(&new.records[0])),
                ),
                3..6 => {
                    let metrics = vec![verdict::Metric::score(f64::MIN_POSITIVE)];
                    let plan = verdict::Plan::new(
                        verdict::Clock(u32::MAX),
                        pick(&mut dice, &[0, u32::MAX]),
                        metrics,
                    );
                    let stage = Stage {
                        plan: verdict::Plan { step_back: true, ..plan },
                        ..Stage::for_all(release, version, epoch)
                    };
                    bench.hear(&stage.sign(&FLEET.rollout_key, &FLEET.trust).unwrap());
                }
                6 => {
                    let rollback = Rollback { track: TrackName::DEFAULT, version, epoch }
                        .sign(&FLEET.rollout_key, &FLEET.trust);
                    rollback.iter().for_each(|record| bench.hear(record));
                }
                _ => bench = bench.restart(),
            }
            bench.pass(pick(&mut dice, &[1, 1, 25]));
            known.iter().for_each(|release| bench.hear_part(release, Part::Delta));
        }
        bench.pass(200);
        assert!(known.iter().any(|release| bench.runs(release)), "seed {seed}");
    }
}

/// A true delta, under a manifest that may name another model or another base.
fn odd_release(dice: &mut Rng, version: Version, base: &Published) -> Option<Published> {
    let is_true = Index::of(&base.model, &Direct).ok()?.model() == base.release.model;
    let honest = publish(dice.u32(2..15), if is_true { base } else { &FLEET.factory });
    let mut manifest = Manifest { version, ..(*honest.release).clone() };
    manifest.delta.as_mut()?.base = base.release.id();
    match dice.u8(..8) {
        0 => manifest.model = base.release.model,
        1 => manifest.model.len = pick(dice, &[1, 8 << 30]),
        2 => manifest.model.index_len = pick(dice, &[1, 2 << 20]),
        3 => manifest.delta.as_mut()?.base = pick(dice, &[FLEET.factory.release.id(), honest.release.id()]),
        _ => {}
    }
    let record = manifest.sign(&FLEET.release_key, &FLEET.trust).ok()?;
    Some(Published { release: record.content.release()?.clone(), records: vec![record], ..honest })
}

fn pick<T: Clone>(dice: &mut Rng, choices: &[T]) -> T {
    dice.choice(choices).expect("there is a choice").clone()
}

/// A stream's number has 30 bits of the release's name, so this takes some 40,000 attempts. The shorter is first.
fn clashing_releases() -> [(Release, Verified<Record>); 2] {
    let mut seen = BTreeMap::new();
    let clash = (0..).find_map(|attempt| {
        let new = made_up(attempt);
        let mut pair = [made_up(seen.insert(stream_id(new.0.id(), Part::Delta), attempt)?), new];
        pair.sort_by_key(|(release, _)| release.layout(Part::Delta).len);
        (pair[0].0.layout(Part::Delta) != pair[1].0.layout(Part::Delta)).then_some(pair)
    });
    clash.expect("the attempts have no end")
}

fn made_up(attempt: u32) -> (Release, Verified<Record>) {
    let (factory, chunks) = (&FLEET.factory.release, 1 + attempt % 16);
    let delta = Delta {
        base: factory.id(),
        len: u64::from(chunks) * 1000,
        cut: Cut { chunk_size: 1000, expansion: 2 },
        chunks: vec![Hash::of(&attempt.to_le_bytes()); chunks as usize],
    };
    FLEET.sign(&Manifest { version: Version(9), delta: Some(delta), ..(**factory).clone() })
}
