//! Putting an export into the data folder of a boat that is not running, such as the factory's image.
//!
//! A boat that has never heard a stage keeps the export's [apart](Contents::preloaded) from its records.

use std::{fs::File, io::Read, iter::successors};

use anyhow::{Context, Result, ensure};
use driftnet_control::bundle::{BundleReader, news};
use driftnet_host::{Unfinished, data::Data, identity, owner, warn};
use driftnet_node::{Ledger, Ledgers};
use driftnet_release::{Content, Part, Record, Release, Verified};
use driftnet_store::{Contents, Done, Job, Store};

use super::{
    StationArgs,
    carry::{open, rewound},
    terminal::{bar, busy},
};

/// The second place is left alone, since an image has none yet. The daemon fills it when it starts. Returns whether the
/// folder can now build all that boats are to run.
pub fn preload(export: &File, station: &StationArgs) -> Result<bool> {
    owner::become_owner(&station.config, false)?;
    let config = station.config()?;
    ensure!(
        !identity::roster_path(&config.identity).exists(),
        "this is a shore, which must log what it takes; start it, and leave out --stopped"
    );
    let Data { lock, store, contents, .. } = Data::open(&config.data)?;
    let known = || Ledgers::with_records(contents.trust.clone(), &contents.records);

    let bundle = open(rewound(export)?, Some(&known()))?;
    ensure!(bundle.is_export(), "a stopped boat takes only a file from `driftnet export`");
    // This reads all of the file, so that a damaged one has no effect at all.
    let after = busy("Verifying", || bundle.merge_into(Some(known())))?;
    ensure!(
        after.trust().fork_with(&contents.trust).is_none(),
        "its amendments contradict this boat's; start the boat, and leave out --stopped"
    );
    let is_new = !contents.records.iter().any(|record| is_a_stage(record));
    let bytes = bar("Saving", export.metadata()?.len()).wrap_read(rewound(export)?);
    save(open(bytes, Some(&known()))?, known(), &store, is_new)
        .and_then(|()| after.iter().filter(|_| is_new).try_for_each(|ledger| keep_apart(ledger, &store)))
        .context("only a part of it is saved, which does no harm; run the same command again")?;
    drop((store, lock));
    let saved = Data::open(&config.data)?.contents;
    match after.iter().try_for_each(|ledger| ensure_buildable(ledger, &saved)) {
        Ok(()) => Ok(true),
        Err(gap) if is_new => Err(Unfinished(format!(
            "{gap}. Its records are saved, but a new boat would fetch the model by radio. Use a whole export, or publish the \
             model with `--base 1` and preload that"
        ))
        .into()),
        // A boat in service may be brought the file only for its rollbacks.
        Err(gap) => {
            warn(format_args!("Warning: {gap}. If the boat is to run it, it will fetch the rest by radio."));
            Ok(false)
        }
    }
}

fn is_a_stage(record: &Record) -> bool {
    matches!(record.content, Content::Stage(_))
}

fn save(
    mut bundle: BundleReader<impl Read>,
    mut ledgers: Ledgers,
    store: &Store,
    is_new: bool,
) -> Result<()> {
    while let Some(part) = bundle.next_part()? {
        let release = part.records.first().and_then(|record| record.content.release()).cloned();
        let mut records = news(&mut ledgers, part.records);
        records.retain(|record| !(is_new && is_a_stage(record)));
        let records = (!records.is_empty()).then_some(Job::SaveRecords(records));
        let release = release.filter(|it| !part.chunks.is_empty() && !ledgers.is_rolled_back(it));
        for job in records.into_iter().chain(release.map(|it| Job::SaveDelta(it, part.chunks))) {
            match store.run(job) {
                Done::SaveRecords(_, saved) => drop(saved?),
                Done::SaveDelta(_, saved) => drop(saved?),
                _ => unreachable!("a job is answered in kind"),
            }
        }
    }
    Ok(())
}

/// Saves the stages of the releases that boats are to run.
fn keep_apart(ledger: &Ledger, store: &Store) -> Result<()> {
    let due = Vec::from_iter(ledger.to_be_run().map(Release::id));
    let is_due =
        |it: &&Verified<Record>| matches!(&it.content, Content::Stage(it) if due.contains(&it.release));
    let stages = Vec::from_iter(ledger.records().filter(is_due));
    if !stages.is_empty() {
        store.save_preloaded(ledger.track(), &stages)?;
    }
    Ok(())
}

/// Fails unless whole deltas lead from a built version to each release that boats are to run. The export's rollbacks
/// must count in any case, so this is asked once they are saved.
fn ensure_buildable(ledger: &Ledger, saved: &Contents) -> Result<()> {
    let saved = saved.of(ledger.track()).context("a track's declaration is not saved")?;
    let is_built = |release: &Release| release.is_blank() || saved.built.contains(release);
    let has_delta = |release: &Release| {
        saved.deltas.iter().any(|(it, held)| it == release && *held == release.layout(Part::Delta).all())
    };
    for goal in ledger.to_be_run() {
        let mut lineage = successors(Some(goal), |release| ledger.base_of(release));
        let root = lineage.find(|release| is_built(release) || !has_delta(release));
        let on_track =
            Some(ledger.track()).filter(|it| !it.is_default()).map(|it| format!(" of the track {it}"));
        ensure!(
            root.is_some_and(is_built),
            "version {}{} cannot be built from this file and what the folder has, since a delta on the way to it is \
             missing",
            goal.version,
            on_track.unwrap_or_default()
        );
    }
    Ok(())
}
