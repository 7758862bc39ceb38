//! What a copy of shore lacks although all that it holds is sound. Shore lacks these things too, or keeps them elsewhere, so they
//! are named and bar no backup.

use std::{fs, io::ErrorKind, path::Path};

use anyhow::Result;
use driftnet_host::{
    config::{self, Config},
    files,
};
use driftnet_node::Ledgers;
use driftnet_release::{Part, Release};
use driftnet_shore::Patience;
use driftnet_store::{AUDIT, Contents, VolumeFile};

use crate::{
    client::Client,
    history,
    operations::{proof::doubt_of, timers},
    status::words::{list, versions},
};

/// Says if shore may lack what was confirmed, here or at the other shores. Call before the copy is made.
pub fn of_shore_itself(config: &Config) -> Vec<String> {
    let has_others = config.backhaul.as_ref().is_some_and(|backhaul| !backhaul.etcd.is_empty());
    let shore = Client::new(config).with_patience(Patience::Full).with_timeout(timers::CATCH_UP_TIMEOUT);
    let (orders, history) = match shore.status().map(|station| station.fleet) {
        Ok(Some(fleet)) => (doubt_of(&fleet).map(|why| why.to_string()), history::is_behind(&fleet)),
        Err(_) if has_others => {
            (Some("this shore does not answer, and the others may have gone on".into()), None)
        }
        Ok(None) | Err(_) => (None, None),
    };
    let orders = orders
        .map(|why| format!("Warning: the backup may lack confirmed releases and orders, because {why}."));
    let history =
        history.map(|why| format!("Warning: the backup may lack some of the boats' history, because {why}."));
    orders.into_iter().chain(history).collect()
}

/// Replaces each damaged file of the audit log by the second place's copy. Names those that have no sound copy.
pub fn mend_audit_files(data: &Path, second: Option<&impl AsRef<Path>>) -> Result<Option<String>> {
    let entries = match fs::read_dir(data.join(AUDIT)) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
        entries => entries?,
    };
    let mut damaged = Vec::new();
    for entry in entries {
        let name = entry?.file_name().to_string_lossy().into_owned();
        let sound_in = |place: &Path| {
            VolumeFile::checked(name.clone(), fs::read(place.join(AUDIT).join(&name)).ok()?.into())
        };
        if name.ends_with(".jsonl") && sound_in(data).is_none() {
            match second.and_then(|second| sound_in(second.as_ref())) {
                Some(spare) => files::replace(&data.join(AUDIT).join(&name), &spare.text)?,
                None => damaged.push(name),
            }
        }
    }
    Ok((!damaged.is_empty()).then(|| {
        format!("Warning: shore has no sound copy of these files of the audit log: {}.", list(damaged))
    }))
}

/// Names each track's newest version and those that boats are to run, if the copy can build them from nothing that it holds.
pub fn models(contents: &Contents) -> Option<String> {
    let ledgers = Ledgers::with_records(contents.trust.clone(), &contents.records);
    let mut lacking = Vec::new();
    for ledger in ledgers.iter() {
        let held = contents.of(ledger.track());
        let has_delta = |release: &Release| {
            let mut deltas = held.iter().flat_map(|held| &held.deltas);
            deltas.any(|(it, chunks)| {
                it == release && chunks.len() == usize::from(it.layout(Part::Delta).chunks())
            })
        };
        let can_build = |release: &Release| {
            let mut bases =
                std::iter::successors(Some(release), |it| ledger.base_of(it).filter(|_| has_delta(it)));
            bases.any(|it| it == Release::blank() || held.is_some_and(|held| held.built.contains(it)))
        };
        let needed = ledger.in_service().rev().chain([ledger.newest_live()]);
        lacking.extend(needed.filter(|release| !can_build(release)));
    }
    lacking.dedup();
    (!lacking.is_empty()).then(|| {
        format!("Warning: shore lacks some of these versions, and so does the backup: {}. Back up again once it has them.", versions(&lacking))
    })
}

/// Names the API's own certificate and key, if the copy's config expects them and the copy lacks them.
pub fn api_files(copy: &Path) -> Option<String> {
    let api = Config::load(&copy.join(config::FILE_NAME)).ok()?.api?;
    let lacking: Vec<_> = api
        .files()
        .filter(|file| file.is_absolute() || !copy.join(file).exists())
        .map(|it| it.display())
        .collect();
    (!lacking.is_empty())
        .then(|| format!("Warning: the API needs {}, which the backup does not hold.", list(lacking)))
}
