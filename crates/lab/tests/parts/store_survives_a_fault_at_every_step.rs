//! Takes a boat through two upgrades, a rollback and the clearing up, with a fault at each disk operation in turn.

use std::{
    io::ErrorKind,
    path::Path,
    sync::{Arc, LazyLock},
    time::Duration,
};

use crate::common::*;
use crate::faulty::Faulty;
use bytes::Bytes;
use driftnet_lab::{
    rig::{Volume, isolate},
    sim::{disk::MemoryDisk, math::SharedMath},
};
use driftnet_release::*;
use driftnet_store::{Kind, *};

const NOW: Duration = Duration::ZERO;
const CUTS_AT_EACH_STEP: u64 = 6;

static MATH: LazyLock<Arc<SharedMath>> = LazyLock::new(Arc::default);

static LIFE: LazyLock<Vec<Job>> = LazyLock::new(|| {
    let (second, third) = (&SECOND.release, &THIRD.release);
    let forgotten = vec![THIRD.records[0].clone(), FLEET.stage(third, 100.0)];
    let rest = vec![
        Job::SaveStarts(TrackName::DEFAULT, 3),
        Job::SaveCountdowns("counted".into()),
        Job::SaveCheckpoint(
            Place::Data,
            driftnet_store::KeptCheckpoint { checkpoint: "signed".into(), postscript: None },
        ),
        Job::SaveCheckpoint(
            Place::Data,
            driftnet_store::KeptCheckpoint { checkpoint: "signed again".into(), postscript: None },
        ),
        Job::SaveServiceRecord("served".into()),
        Job::SaveServiceRecord("served again".into()),
        Job::SaveMeasurements(TrackName::DEFAULT, "measured".into()),
        Job::SaveHold(TrackName::DEFAULT, "held".into()),
        Job::SaveRecords(forgotten.clone()),
        Job::SaveDelta(third.clone(), THIRD.chunks.clone()),
        build(&THIRD, Some(&SECOND)),
        Job::Swap(third.clone()),
        Job::Mark(third.clone(), Mark::Loaded),
        note("sick"),
        Job::SaveRecords(vec![FLEET.rollback(third)]),
        Job::Swap(second.clone()),
        Job::RemoveVersion(third.clone()),
        Job::RemoveDelta(third.clone()),
        Job::Forget(Past {
            track: TrackName::DEFAULT,
            records: forgotten.clone(),
            before: Version(4),
            kept: vec![second.clone()],
        }),
        note("after"),
        Job::Archive(driftnet_store::Volume {
            number: 1,
            notes: vec!["sick".into()],
            text: "sick".into(),
            oldest_kept: 1,
        }),
    ];
    [upgrade(&SECOND, &FLEET.factory), rest].concat()
});

fn note(text: &'static str) -> Job {
    Job::SaveOrders { sure: vec![Noted { record: None, note: Some(text.into()) }], refusable: Vec::new() }
}

fn provisioned() -> MemoryDisk {
    let disk = MemoryDisk::new(MATH.clone(), 100_000_000);
    Store::provision(&disk, &FLEET.trust, &FLEET.factory.model).unwrap();
    disk
}

fn open(disk: Arc<dyn Disk>) -> Result<(Store, Contents), StoreError> {
    Store::open(disk, MATH.clone())
}

/// How many jobs were confirmed. Each is tried up to `tries` times, and the boat stops at one that fails.
fn live(disk: Arc<dyn Disk>, tries: usize) -> usize {
    let Some((store, _)) = (0..tries).find_map(|_| open(disk.clone()).ok()) else { return 0 };
    LIFE.iter().take_while(|job| (0..tries).any(|_| outcome(store.run(Job::clone(job))).is_ok())).count()
}

/// The disk as a kill, or one of several power cuts, would leave it.
fn crashes(disk: &MemoryDisk, step: usize) -> impl Iterator<Item = MemoryDisk> {
    let cuts = (0..CUTS_AT_EACH_STEP).map(move |cut| {
        let disk = disk.fork();
        disk.power_cut(NOW, step as u64 * CUTS_AT_EACH_STEP + cut);
        disk
    });
    [disk.fork(), disk.synced(NOW)].into_iter().chain(cuts)
}

/// Restarts, and demands all that the first `confirmed` jobs promised. The next may or may not have happened.
fn check(disk: MemoryDisk, confirmed: usize) {
    let disk = Arc::new(disk);
    let (done, begun) = (&LIFE[..confirmed], &LIFE[..LIFE.len().min(confirmed + 1)]);
    let swaps = LIFE.iter().enumerate().filter_map(|(at, job)| match job {
        Job::Swap(release) => Some((at, release)),
        _ => None,
    });
    let last =
        swaps.clone().rfind(|(at, _)| *at < confirmed).map_or(&FLEET.factory.release, |(_, release)| release);
    let mut allowed = swaps.filter(|(at, _)| *at == confirmed).map(|(_, release)| release).chain([last]);
    let current = disk.model_hash(Path::new(CURRENT));
    assert!(
        allowed.any(|release| current == Some(release.model.index)),
        "`current` is not what was swapped in"
    );

    let (store, contents) = open(disk.clone()).unwrap();
    // What a restart reports must outlast a power cut, even if a killed process left it unsynced.
    let (_, lasting) = open(Arc::new(disk.synced(NOW))).unwrap();
    assert_eq!(format!("{lasting:?}"), format!("{contents:?}"));
    run_all(&store, contents.built.iter().cloned().map(Job::Verify));
    for (release, held) in &contents.deltas {
        let chunk = |number| ChunkRef { release: release.clone(), part: Part::Delta, number };
        run_all(&store, held.iter().map(|number| Job::Encode(chunk(number), XorSet::NONE, 0..1)));
    }
    done.iter().for_each(|job| {
        assert!(is_kept(job, begun, &contents, &disk.synced(NOW)), "lost after {confirmed} jobs")
    });
    for folder in ["", CHUNKS, "versions"] {
        assert!(disk.list(Path::new(folder)).unwrap().iter().all(|name| !name.ends_with(".draft")));
    }

    let running = store.recover(&contents, || false).unwrap();
    let rolled_back = contents.records.contains(&FLEET.rollback(&THIRD.release));
    let loaded = contents.marks.iter().map(|(release, _)| release);
    assert_eq!(Some(&running), loaded.rev().find(|release| !rolled_back || **release != THIRD.release));
    assert_eq!(Arc::new(disk.synced(NOW)).model_hash(Path::new(CURRENT)), Some(running.model.index));
    run_all(&store, LIFE[confirmed..].iter().cloned());
}

fn archived(disk: &dyn Disk) -> Vec<Bytes> {
    let names = disk.list(Path::new(AUDIT)).unwrap_or_default();
    let volumes = names.iter().filter(|name| name.ends_with(".jsonl"));
    volumes.filter_map(|name| disk.read(&Path::new(AUDIT).join(name), 0..4).ok()).collect()
}

/// Whether a file that each of `saves` replaces has the whole of `confirmed`, or of a later one.
fn is_it_or_later<'a>(
    confirmed: &Bytes,
    saves: impl Iterator<Item = &'a Bytes>,
    found: Option<Bytes>,
) -> bool {
    saves.skip_while(|&it| it != confirmed).any(|it| found.as_ref() == Some(it))
}

fn is_kept(job: &Job, begun: &[Job], contents: &Contents, disk: &dyn Disk) -> bool {
    let removing =
        |release| begun.iter().any(|job| matches!(job, Job::RemoveVersion(gone) if gone == release));
    let dropping = |release| begun.iter().any(|job| matches!(job, Job::RemoveDelta(gone) if gone == release));
    let forgetting =
        |record| begun.iter().any(|job| matches!(job, Job::Forget(past) if past.records.contains(record)));
    let held = |release| {
        contents.deltas.iter().find(|(of, _)| of == release).map(|(_, held)| held.clone()).unwrap_or_default()
    };
    match job {
        Job::SaveRecords(records) => {
            records.iter().all(|record| forgetting(record) || contents.records.contains(record))
        }
        Job::Forget(past) => past.records.iter().all(|record| !contents.records.contains(record)),
        Job::SaveOrders { sure, .. } => sure
            .iter()
            .flat_map(|it| &it.note)
            .all(|it| contents.notes.contains(it) || archived(disk).contains(it)),
        Job::Archive(volume) => {
            archived(disk).contains(&volume.text) && !contents.notes.contains(&volume.notes[0])
        }
        Job::Assemble(chunk, _) | Job::SaveChunk(chunk, _) => held(&chunk.release).contains(chunk.number),
        Job::SaveDelta(release, chunks) => dropping(release) || held(release).len() == chunks.len(),
        Job::Build { release, .. } => removing(release) || contents.built.contains(release),
        Job::SaveStarts(_, count) => contents.short_starts == *count,
        Job::SaveSlowestLoad(_, seconds) => contents.slowest_load_s == *seconds,
        Job::SaveHold(_, it) => contents.hold == driftnet_store::Reading::Found(it.clone()),
        Job::SaveCountdowns(it) => contents.countdowns.as_ref() == Some(it),
        Job::SaveCheckpoint(_, it) => {
            let saves = begun.iter().filter_map(|job| match job {
                Job::SaveCheckpoint(_, saved) => Some(&saved.checkpoint),
                _ => None,
            });
            is_it_or_later(
                &it.checkpoint,
                saves,
                contents.shores_checkpoint[0].clone().map(|it| it.checkpoint),
            )
        }
        Job::SaveServiceRecord(it) => {
            let saves = begun.iter().filter_map(|job| match job {
                Job::SaveServiceRecord(saved) => Some(saved),
                _ => None,
            });
            let file = Path::new(SERVICE_RECORD);
            let Ok(Kind::File { len, .. }) = disk.kind(file) else { return false };
            is_it_or_later(it, saves, disk.read(file, 0..len).ok())
        }
        Job::SaveMeasurements(_, it) => contents.measurements.as_ref() == Some(it),
        Job::Mark(release, mark) => removing(release) || contents.marks.contains(&(release.clone(), *mark)),
        Job::RemoveVersion(release) => !contents.built.contains(release),
        Job::RemoveDelta(release) => held(release).is_empty(),
        Job::SaveSecond(_)
        | Job::SpareDelta(_)
        | Job::SpareModel(_)
        | Job::RestoreModel(_)
        | Job::SpareAudit(_) => {
            unreachable!("it is not on this disk")
        }
        Job::Offer(_)
        | Job::Swap(_)
        | Job::Unlink(_)
        | Job::Encode(..)
        | Job::ReadChunk(_)
        | Job::Verify(_)
        | Job::VerifyFactory(_)
        | Job::KeepParity(_)
        | Job::ListVolumes
        | Job::ReadVolume(_)
        | Job::SaveSummary { .. }
        | Job::SaveJournal(_)
        | Job::Scrub(_) => true,
    }
}

/// Runs `work` with a fault from each operation on, `lasting` that many, until it no longer meets the fault.
fn at_every_step(
    disk: &MemoryDisk,
    lasting: usize,
    error: ErrorKind,
    work: impl Fn(&Arc<Faulty>, usize),
) -> usize {
    let meets_fault = |step: &usize| {
        let faulty = Faulty::new(disk, *step..step.saturating_add(lasting), error);
        work(&faulty, *step);
        faulty.has_failed()
    };
    (0..).take_while(meets_fault).count()
}

#[test]
fn power_cut() {
    let steps = at_every_step(&provisioned(), usize::MAX, ErrorKind::Other, |faulty, step| {
        let confirmed = live(faulty.clone(), 1);
        crashes(&faulty.inner, step).for_each(|disk| check(disk, confirmed));
    });
    println!("{steps} steps");
}

/// Takes every fifth step, or with `EVERY_STEP` set, all of them.
#[test]
fn power_cut_on_real_ext4() {
    if let Err(error) = isolate() {
        return eprintln!("skipped, since it needs root: {error:#}");
    }
    let stride = if std::env::var_os("EVERY_STEP").is_some() { 1 } else { 5 };
    let meets_fault = |step: &usize| {
        let scratch = tempfile::tempdir().unwrap();
        let folder = scratch.path().join("data");
        let (volume, disk) = (Volume::new(&folder, 64 << 20).unwrap(), || RealDisk::new(&folder));
        Store::provision(&disk(), &FLEET.trust, &FLEET.factory.model).unwrap();
        let faulty = Faulty::over(disk(), *step..usize::MAX, ErrorKind::Other);
        let confirmed = live(faulty.clone(), 1);
        volume.cut_power().unwrap();

        let current =
            || Index::of(&ModelFiles::open(folder.join(CURRENT)).unwrap(), &Direct).unwrap().model();
        assert!([&FLEET.factory, &SECOND, &THIRD].iter().any(|version| version.release.model == current()));
        let (store, contents) = open(Arc::new(disk())).unwrap();
        let begun = &LIFE[..LIFE.len().min(confirmed + 1)];
        assert!(LIFE[..confirmed].iter().all(|job| is_kept(job, begun, &contents, &disk())), "step {step}");
        let running = store.recover(&contents, || false).unwrap();
        assert!(running != THIRD.release || !contents.records.contains(&FLEET.rollback(&THIRD.release)));
        assert_eq!(running.model, current());
        faulty.has_failed()
    };
    println!("{} steps", (0..).step_by(stride).take_while(meets_fault).count());
}

#[test]
fn power_cut_and_another_during_recovery() {
    let recoveries = std::cell::Cell::new(0);
    // Every seventh step of the life is enough to stop inside each job.
    at_every_step(&provisioned(), usize::MAX, ErrorKind::Other, |faulty, step| {
        let confirmed = live(faulty.clone(), 1);
        if step % 7 != 0 {
            return;
        }
        faulty.inner.power_cut(NOW, step as u64);
        let steps = at_every_step(&faulty.inner, usize::MAX, ErrorKind::Other, |again, step| {
            open(again.clone()).ok().and_then(|(store, contents)| store.recover(&contents, || false).ok());
            again.inner.power_cut(NOW, step as u64);
            assert!(again.inner.model_hash(Path::new(CURRENT)).is_some());
            let (store, contents) = open(again.inner.clone()).unwrap();
            let begun = &LIFE[..LIFE.len().min(confirmed + 1)];
            assert!(LIFE[..confirmed].iter().all(|job| is_kept(job, begun, &contents, &*again.inner)));
            run_all(&store, [Job::Verify(store.recover(&contents, || false).unwrap())]);
        });
        recoveries.set(recoveries.get() + steps);
    });
    println!("{} steps", recoveries.get());
}

#[test]
fn one_error_and_then_a_power_cut() {
    for error in [ErrorKind::Other, ErrorKind::StorageFull] {
        at_every_step(&provisioned(), 1, error, |faulty, step| {
            let confirmed = live(faulty.clone(), 1);
            crashes(&faulty.inner, step).take(3).for_each(|disk| check(disk, confirmed));
        });
    }
}

#[test]
fn one_error_costs_only_a_retry() {
    at_every_step(&provisioned(), 1, ErrorKind::Other, |faulty, step| {
        assert_eq!(live(faulty.clone(), 2), LIFE.len(), "step {step}");
        check(faulty.inner.synced(NOW), LIFE.len());
    });
}

#[test]
fn power_cut_while_repairing_the_factory_version() {
    let disk = provisioned();
    disk.flip(&Path::new(CURRENT).join(WEIGHTS), 5).unwrap();
    let steps = at_every_step(&disk, usize::MAX, ErrorKind::Other, |faulty, step| {
        let repaired =
            open(faulty.clone()).is_ok_and(|(store, contents)| store.recover(&contents, || false).is_ok());
        for disk in crashes(&faulty.inner, step).skip(1).take(2).map(Arc::new) {
            let whole = || disk.model_hash(Path::new(CURRENT)) == Some(FLEET.factory.release.model.index);
            assert!(whole() || !repaired);
            let (store, contents) = open(disk.clone()).unwrap();
            assert!(store.recover(&contents, || false).is_ok() && whole());
        }
    });
    println!("{steps} steps");
}

#[test]
fn power_cut_while_provisioning() {
    let empty = MemoryDisk::new(MATH.clone(), 100_000_000);
    let provision = |disk: &dyn Disk| Store::provision(disk, &FLEET.trust, &FLEET.factory.model);
    let steps = at_every_step(&empty, usize::MAX, ErrorKind::Other, |faulty, step| {
        provision(&**faulty).ok();
        faulty.inner.power_cut(NOW, step as u64);
        assert!(matches!(provision(&*faulty.inner), Ok(()) | Err(StoreError::AlreadyProvisioned)));
        check(faulty.inner.synced(NOW), 0);
    });
    println!("{steps} steps");
}

#[test]
fn a_rollback_needs_no_space() {
    let disk = Arc::new(provisioned());
    let (filling, reverting) = LIFE.split_at(LIFE.len() - 9);
    run_all(&open(disk.clone()).unwrap().0, filling.iter().cloned());
    disk.set_full(true);
    let (store, _) = open(disk.clone()).unwrap();
    run_all(
        &store,
        (1..=500).map(|n| Job::SaveRecords(vec![FLEET.stage(&THIRD.release, f64::from(n) / 5.0)])),
    );
    // Only shortening the log can wait for space.
    run_all(&store, reverting.iter().filter(|job| !matches!(job, Job::Forget(_) | Job::Archive(_))).cloned());
    assert!(matches!(outcome(store.run(receive(&THIRD, Part::Delta, 0))), Err(JobError::Disk(_))));
    check(disk.synced(NOW), LIFE.len() - 3);
}

#[test]
fn room_for_records_outlasts_a_power_cut() {
    let disk = Arc::new(provisioned());
    open(disk.clone()).unwrap();
    let disk = Arc::new(disk.synced(NOW));
    disk.set_full(true);
    run_all(&open(disk).unwrap().0, [Job::SaveRecords(vec![FLEET.rollback(&SECOND.release)])]);
}

#[test]
fn a_repair_that_is_confirmed_on_a_retry_is_synced() {
    let disk = provisioned();
    disk.flip(&Path::new(CURRENT).join(WEIGHTS), 5).unwrap();
    at_every_step(&disk, 1, ErrorKind::Other, |faulty, _| {
        let Ok((store, _)) = open(faulty.clone()) else { return };
        assert!((0..2).any(|_| outcome(store.run(build(&FLEET.factory, None))).is_ok()));
        assert!(!faulty.inner.fallbacks(NOW).is_empty());
    });
}

#[test]
fn a_build_that_cannot_finish_or_need_not_start_writes_no_model() {
    let disk = Arc::new(provisioned());
    let (store, _) = open(disk.clone()).unwrap();
    let written = |job| disk.timed(NOW, || store.run(job)).1.written;
    run_all(&store, download(&SECOND));
    disk.flip(&Path::new(CURRENT).join(WEIGHTS), 3_299_000).unwrap();
    assert_eq!(written(build(&SECOND, Some(&FLEET.factory))), u64::from(SECOND.release.model.index_len));
    run_all(&store, [receive(&SECOND, Part::Model, 3)]);
    assert_eq!(written(build(&SECOND, Some(&FLEET.factory))), SECOND.release.model.len);
    assert_eq!(written(build(&SECOND, Some(&FLEET.factory))), 0);
}

#[test]
fn one_failed_read_condemns_no_model() {
    let disk = Arc::new(provisioned());
    run_all(&open(disk.clone()).unwrap().0, upgrade(&SECOND, &FLEET.factory));
    at_every_step(&disk, 1, ErrorKind::Other, |faulty, _| {
        let Ok((store, _)) = open(faulty.clone()) else { return };
        let serve = |part| Job::Encode(chunk(&SECOND, part, 0), XorSet::NONE, 0..1);
        run_all(&store, [Job::Verify(SECOND.release.clone()), serve(Part::Index), serve(Part::Model)]);
    });
}

#[test]
fn repairing_writes_only_the_corrupt_block_and_needs_no_space() {
    let disk = Arc::new(provisioned());
    let (store, _) = open(disk.clone()).unwrap();
    disk.flip(&Path::new(CURRENT).join(WEIGHTS), 5).unwrap();
    disk.set_full(true);
    let (done, usage) = disk.timed(NOW, || store.run(Job::VerifyFactory(FLEET.factory.release.clone())));
    assert!(
        matches!(done, Done::VerifyFactory(_, Ok(Repairs { blocks: 1, .. })))
            && usage.written == BLOCK_SIZE as u64
    );
}

/// Three in a row outlast the store's own second tries.
#[test]
fn errors_that_pass_lose_no_record_and_no_chunk() {
    let disk = Arc::new(provisioned());
    let (store, _) = open(disk.clone()).unwrap();
    run_all(
        &store,
        [download(&SECOND), vec![Job::SaveRecords(vec![FLEET.rollback(&THIRD.release)])]].concat(),
    );
    let sound = open(disk.clone()).unwrap().1;
    for (error, lasting) in [(ErrorKind::Other, 3), (ErrorKind::Other, 30), (ErrorKind::OutOfMemory, 3)] {
        at_every_step(&disk, lasting, error, |faulty, step| {
            let Ok((store, contents)) = open(faulty.clone()) else { return };
            assert_eq!(contents.records, sound.records, "step {step}");
            let scrub = Scrub::Chunks(SECOND.release.clone(), Part::Delta, sound.deltas[0].1.clone());
            for job in [Job::Scrub(scrub), build(&SECOND, Some(&FLEET.factory))] {
                let result = outcome(store.run(job));
                assert!(
                    !matches!(result, Err(JobError::Damaged | JobError::Lacks(_))),
                    "step {step}: {result:?}"
                );
            }
            assert_eq!(open(faulty.inner.clone()).unwrap().1.deltas, sound.deltas, "step {step}");
        });
    }
}

#[test]
fn a_recovery_does_not_step_back_for_errors_that_pass() {
    let disk = Arc::new(provisioned());
    run_all(&open(disk.clone()).unwrap().0, upgrade(&SECOND, &FLEET.factory));
    at_every_step(&disk, 6, ErrorKind::Other, |faulty, step| {
        let Ok((store, contents)) = open(faulty.clone()) else { return };
        let chosen = store.recover(&contents, || true);
        assert!(chosen.ok().is_none_or(|chosen| chosen == SECOND.release), "step {step}");
    });
}
