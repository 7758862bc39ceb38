use std::{path::Path, sync::Arc, time::Duration};

use crate::common::{fleet::noise, *};
use bytes::Bytes;
use driftnet_lab::sim::{
    disk::{MemoryDisk, Usage},
    math::SharedMath,
};
use driftnet_release::*;
use driftnet_store::*;

fn ms(milliseconds: u64) -> Duration {
    Duration::from_millis(milliseconds)
}

fn boat() -> (Arc<MemoryDisk>, Store) {
    let math = Arc::new(SharedMath::default());
    let disk = Arc::new(MemoryDisk::new(math.clone(), 64_000_000));
    Store::provision(&*disk, &FLEET.trust, &FLEET.factory.model).unwrap();
    (disk.clone(), Store::open(disk, math).unwrap().0)
}

#[test]
fn a_chunk_is_written_once_and_counts_only_after_its_second_sync() {
    let (disk, store) = boat();
    run_all(&store, [1, 2].map(|number| receive(&SECOND, Part::Delta, number)));
    let (_, usage) = disk.timed(ms(1000), || store.run(receive(&SECOND, Part::Delta, 0)));
    assert_eq!(usage, Usage { took: ms(21), read: 0, written: 64_000, syncs: 2 });
    assert!(!disk.gaps(ms(1020), &SECOND.release).is_empty());
    assert!(disk.gaps(ms(1021), &SECOND.release).is_empty());
}

#[test]
fn a_kill_stops_a_long_job_part_way_and_spares_a_short_one_that_began_later() {
    let (disk, store) = boat();
    run_all(&store, download(&SECOND));
    let (_, building) = disk.timed(ms(0), || store.run(build(&SECOND, Some(&FLEET.factory))));
    let (_, saving) =
        disk.timed(ms(5), || store.run(Job::SaveRecords(vec![FLEET.rollback(&SECOND.release)])));
    assert!(ms(5) + saving.took < building.took / 2);
    disk.kill(building.took / 2);
    assert!(disk.list(Path::new("versions")).unwrap().iter().any(|name| name.ends_with(".draft")));
    let (_, contents) = Store::open(disk, Arc::new(Direct)).unwrap();
    assert_eq!((contents.built.len(), contents.records.len()), (1, 2));
}

#[test]
fn the_lab_sees_a_lost_fallback_and_forks_do_not_share_corruption() {
    let (disk, _) = boat();
    let corrupt = disk.fork();
    corrupt.flip(&Path::new(CURRENT).join(WEIGHTS), 7).unwrap();
    assert!(corrupt.fallbacks(ms(0)).is_empty());
    assert_eq!(disk.fallbacks(ms(0)).len(), 1);
}

#[test]
fn remembered_decoding_differs_from_real_decoding_in_nothing() {
    let (math, chunk) = (SharedMath::default(), Bytes::from(noise(1, 10_000)));
    let (code, hash) = (Code::new(chunk.len(), 2), Hash::of(&chunk));
    let symbols = math.encode(code, &chunk, 3..3 + code.needed());
    assert_eq!(symbols, Direct.encode(code, &chunk, 3..3 + code.needed()));

    let nearly = [&symbols[0].bytes[..SYMBOL_SIZE - 1], &[!symbols[0].bytes[SYMBOL_SIZE - 1]]].concat();
    let beyond = Symbol { number: u16::MAX, xor: XorSet::NONE, half: None, bytes: symbols[0].bytes.clone() };
    let halves = Half::BOTH.map(|half| symbols[0].only(half).unwrap());
    let firsts = [
        vec![symbols[0].clone()],
        vec![],
        vec![symbols[1].clone()],
        vec![beyond],
        halves.to_vec(),
        halves[..1].to_vec(),
        vec![halves[0].clone(), halves[0].clone()],
        vec![halves[0].clone(), Symbol { bytes: halves[0].bytes.clone(), ..halves[1].clone() }],
        vec![Symbol { number: 3, xor: XorSet::NONE, half: None, bytes: nearly.into() }],
    ];
    for first in firsts {
        let given = [&first, &symbols[1..]].concat();
        assert_eq!(math.decode(code, &given, hash), Direct.decode(code, &given, hash));
    }
}

#[test]
fn an_address_that_is_reused_is_not_mistaken_for_its_earlier_bytes() {
    let math = SharedMath::default();
    let kept = math.keep(&noise(0, 5000).into());
    for seed in 0..50 {
        let pieces = [kept.slice(seed..), noise(seed as u64 / 2, 5000).into()];
        assert_eq!(math.hash(&pieces[0]), Direct.hash(&pieces[0]));
        assert_eq!(math.hash(&pieces[1]), Direct.hash(&pieces[1]));
        assert_eq!(math.join(&pieces), Direct.join(&pieces));
        for (width, base) in [(Width::Two, &kept), (Width::Four, &kept), (Width::Four, &pieces[1])] {
            assert_eq!(math.weave(width, &kept, Some(base)), Direct.weave(width, &kept, Some(base)));
        }
        if seed % 3 == 0 {
            assert_eq!(math.keep(&pieces[1]), pieces[1]);
        }
    }
}

#[test]
fn remembered_xor_coded_symbols_differ_from_real_ones_in_nothing() {
    let chunks = [Bytes::from(noise(1, 10_000)), noise(2, 10_000).into(), noise(3, 9_990).into()];
    let (code, chunks, numbers) = (Code::new(10_000, 4), chunks.each_ref(), [50, 0, 6, 7, 20]);
    assert_eq!(
        SharedMath::default().encode_sum(code, &chunks, &numbers),
        Direct.encode_sum(code, &chunks, &numbers)
    );
}

#[test]
fn remembered_subtraction_differs_from_real_subtraction_in_nothing() {
    let (math, code) = (SharedMath::default(), Code::new(10_000, 4));
    let [wanted, other, third] = [1, 2, 3].map(|seed| math.keep(&noise(seed, 10_000).into()));
    let sound = Direct.encode_sum(code, &[&wanted, &other], &[0, 1, 20]);
    let mut spoilt = sound.clone();
    spoilt[1] = noise(4, SYMBOL_SIZE).into();
    // Each case comes after one whose answer it must not be given.
    for (bytes, numbers, taken_out) in [
        (&sound, [0, 1, 20], &other),
        (&sound, [0, 1, 20], &other),
        (&sound, [0, 1, 20], &third),
        (&sound, [1, 0, 20], &other),
        (&spoilt, [0, 1, 20], &other),
        (&spoilt, [0, 1, 20], &other),
    ] {
        let symbol = |(bytes, number): (&Bytes, u16)| Symbol {
            number,
            xor: XorSet::NONE,
            half: None,
            bytes: bytes.clone(),
        };
        let whole: Vec<_> = bytes.iter().zip(numbers).map(symbol).collect();
        let halves = whole.iter().flat_map(|it| Half::BOTH.map(|half| it.only(half).unwrap())).collect();
        for mut remembered in [whole, halves] {
            let mut real = remembered.clone();
            math.subtract(code, &[taken_out], &mut remembered, Hash::of(&wanted));
            Direct.subtract(code, &[taken_out], &mut real, Hash::of(&wanted));
            assert_eq!(remembered, real);
        }
    }
}
