//! Chunks that are saved together share a file and its syncs. No fault may leave a claim to one that is not there.

use std::{
    io::ErrorKind,
    path::Path,
    sync::{Arc, LazyLock},
    time::Duration,
};

use driftnet_lab::sim::{disk::MemoryDisk, math::SharedMath};
use driftnet_release::*;
use driftnet_store::*;

use crate::{
    common::{
        fleet::{Published, model, noise},
        *,
    },
    faulty::Faulty,
};

const NOW: Duration = Duration::ZERO;

static MATH: LazyLock<Arc<SharedMath>> = LazyLock::new(Arc::default);
/// More chunks than one file takes.
static LARGE: LazyLock<Published> = LazyLock::new(|| {
    let size = SECOND.release.layout(Part::Delta).cut.chunk_size as usize;
    let large = FLEET.publish(&FLEET.factory, model(&[(WEIGHTS, &noise(7, size * 69 / 2))]));
    assert_eq!(large.chunks.len(), 35);
    large
});

fn all() -> BitSet {
    LARGE.release.layout(Part::Delta).all()
}

fn with_manifest() -> Arc<MemoryDisk> {
    let disk = Arc::new(MemoryDisk::new(MATH.clone(), 100_000_000));
    Store::provision(&*disk, &FLEET.trust, &FLEET.factory.model).unwrap();
    run_all(&restart(disk.clone()).0, [Job::SaveRecords(LARGE.records.clone())]);
    disk
}

/// The store, and the chunks that it claims.
fn restart(disk: Arc<dyn Disk>) -> (Store, BitSet) {
    let (store, mut contents) = Store::open(disk, MATH.clone()).unwrap();
    (store, contents.deltas.pop().map(|(_, held)| held).unwrap_or_default())
}

/// Last first, so that the short chunk is not at the end of its file.
static ARRIVALS: LazyLock<Vec<Job>> =
    LazyLock::new(|| (0..35).rev().map(|number| receive(&LARGE, Part::Delta, number)).collect());

fn confirmed(answers: Vec<Done>) -> BitSet {
    let number = |done| if let Done::Assemble(chunk, Ok(())) = done { Some(chunk.number) } else { None };
    answers.into_iter().filter_map(number).collect()
}

fn sound(store: &Store) -> BitSet {
    match outcome(store.run(Job::Scrub(Scrub::Chunks(LARGE.release.clone(), Part::Delta, all())))) {
        Ok(()) => all(),
        Err(JobError::Lacks(Lacks::Delta(gaps))) => all().without(&gaps).collect(),
        Err(error) => panic!("{error}"),
    }
}

fn crashes(disk: &MemoryDisk, step: usize) -> impl Iterator<Item = Arc<MemoryDisk>> {
    let cuts = (0..4).map(move |cut| {
        let disk = disk.fork();
        disk.power_cut(NOW, step as u64 * 4 + cut);
        disk
    });
    [disk.fork(), disk.synced(NOW)].into_iter().chain(cuts).map(Arc::new)
}

fn corrupt(disk: &MemoryDisk, number: u16) {
    let (file, range) = place_of(disk, &chunk(&LARGE, Part::Delta, number)).unwrap();
    disk.flip(&file, range.end - 1).unwrap();
}

#[test]
fn a_fault_at_any_step_leaves_every_confirmed_chunk_and_no_false_claim() {
    let disk = with_manifest();
    for lasting in [1, usize::MAX] {
        for step in 0_usize.. {
            let faulty = Faulty::new(&disk, step..step.saturating_add(lasting), ErrorKind::Other);
            let Ok((store, _)) = Store::open(faulty.clone(), MATH.clone()) else { continue };
            let confirmed = confirmed(store.run_group(ARRIVALS.clone(), || Ok(())));
            for disk in crashes(&faulty.inner, step) {
                let (store, claimed) = restart(disk);
                assert_eq!(confirmed.without(&claimed).count(), 0, "step {step}");
                assert_eq!(sound(&store), claimed, "step {step}");
            }
            if !faulty.has_failed() {
                assert_eq!(confirmed, all());
                break;
            }
        }
    }
}

#[test]
fn a_group_costs_a_sync_for_each_file_and_one_wrong_chunk_spoils_no_other() {
    let disk = with_manifest();
    let (store, _) = restart(disk.clone());
    let mut jobs = ARRIVALS.clone();
    let Job::Assemble(_, wrong) = receive(&LARGE, Part::Delta, 3) else { unreachable!() };
    jobs[4] = Job::Assemble(chunk(&LARGE, Part::Delta, 30), wrong);
    let (answers, usage) = disk.timed(NOW, || store.run_group(jobs, || Ok(())));
    assert!(matches!(answers[4], Done::Assemble(_, Err(JobError::Damaged))));
    assert_eq!((confirmed(answers).len(), usage.syncs), (34, 3));
    run_all(&store, [receive(&LARGE, Part::Delta, 30), build(&LARGE, Some(&FLEET.factory))]);
}

#[test]
fn corruption_costs_only_its_own_chunks_whenever_the_power_is_cut() {
    let disk = with_manifest();
    let (store, _) = restart(disk.clone());
    store.run_group(ARRIVALS.clone(), || Ok(()));
    [10, 34, 0].into_iter().for_each(|number| corrupt(&disk, number));
    let rest: BitSet = all().iter().filter(|number| ![10, 34, 0].contains(number)).collect();
    assert_eq!(sound(&store), rest);
    assert_eq!(restart(Arc::new(disk.fork())).1, rest);
    for disk in (0..8).flat_map(|seed| crashes(&disk, seed)) {
        assert_eq!(sound(&restart(disk.clone()).0), rest);
        assert_eq!(restart(disk).1, rest);
    }
}

#[test]
fn a_delta_that_is_handed_over_again_writes_only_what_was_corrupt() {
    let disk = with_manifest();
    let (store, _) = restart(disk.clone());
    let save = || Job::SaveDelta(LARGE.release.clone(), LARGE.chunks.clone());
    run_all(&store, [save()]);
    corrupt(&disk, 10);
    assert_eq!(disk.timed(NOW, || run_all(&store, [save()])).1.written, LARGE.chunks[10].bytes.len() as u64);
    assert_eq!(sound(&store), all());
    run_all(&store, [Job::RemoveDelta(LARGE.release.clone())]);
    assert!(disk.list(Path::new(CHUNKS)).unwrap().iter().all(|name| !name.contains(".delta.")));
}
