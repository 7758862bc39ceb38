//! Putting an export into the data folder of a boat that is not running, such as the factory's image.

use std::{fs::File, io::Read};

use anyhow::{Context, Result, ensure};
use driftnet_control::bundle::{BundleReader, news};
use driftnet_host::{data::Data, identity, owner};
use driftnet_node::Ledgers;
use driftnet_store::{Done, Job, Store};

use super::{
    StationArgs,
    carry::{open, rewound},
    terminal::{bar, busy},
};

/// The second place is left alone, since an image has none yet. The daemon fills it when it starts.
pub fn preload(export: &File, station: &StationArgs) -> Result<()> {
    owner::become_owner(&station.config, false)?;
    let config = station.config()?;
    ensure!(
        !identity::roster_path(&config.identity).exists(),
        "this is a shore, which must log what it takes; start it, and leave out --stopped"
    );
    let Data { lock: _lock, store, contents, .. } = Data::open(&config.data)?;
    let known = || Ledgers::with_records(contents.trust.clone(), &contents.records);

    let bundle = open(rewound(export)?, Some(&known()))?;
    ensure!(bundle.is_export(), "a stopped boat takes only a file from `driftnet export`");
    // This reads all of the file, so that a damaged one has no effect at all.
    let after = busy("Verifying", || bundle.merge_into(Some(known())))?;
    ensure!(
        after.trust().fork_with(&contents.trust).is_none(),
        "its amendments contradict this boat's; start the boat, and leave out --stopped"
    );
    let bytes = bar("Saving", export.metadata()?.len()).wrap_read(rewound(export)?);
    save(open(bytes, Some(&known()))?, known(), &store)
        .context("only a part of it is saved, which does no harm; run the same command again")
}

fn save(mut bundle: BundleReader<impl Read>, mut ledgers: Ledgers, store: &Store) -> Result<()> {
    while let Some(part) = bundle.next_part()? {
        let release = part.records.first().and_then(|record| record.content.release()).cloned();
        let records = news(&mut ledgers, part.records);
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
