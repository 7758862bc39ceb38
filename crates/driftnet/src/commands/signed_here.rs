//! What this computer remembers of the amendments and declarations that it has signed.
//!
//! An old copy of the fleet's folder cannot tell that it is old, and what it signs would split the fleet. So each command
//! that signs leaves a copy outside the folder, from which the next one catches up. The copy holds no key.
//!
//! If the fleet has split, the computer may have signed on more than one branch. Each then has a file of its own, which
//! only a later state of that branch, or a crossing from it, replaces.

use std::{
    env, fs,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, bail};
use driftnet_control::{bundle::BundleReader, status::words::list};
use driftnet_host::{files, warn};
use driftnet_node::Ledgers;
use driftnet_release::Trust;

use super::carry;

/// The folder for such files, and how the names of this fleet's begin. That is with the charter's name, since two older
/// fleets can have one identity.
fn place(trust: &Trust) -> Option<(PathBuf, String)> {
    let named = env::var_os("XDG_STATE_HOME").map(PathBuf::from).filter(|it| it.is_absolute());
    let state = named.or_else(|| Some(env::home_dir()?.join(".local/state")))?;
    Some((state.join("driftnet"), trust.factory().id().0.to_string()))
}

/// Each branch that this computer has signed on, with its file.
fn branches(trust: &Trust) -> Vec<(PathBuf, Ledgers)> {
    let Some((folder, fleet)) = place(trust) else { return Vec::new() };
    let names =
        fs::read_dir(&folder).into_iter().flatten().filter_map(|it| it.ok()?.file_name().into_string().ok());
    let mut names = Vec::from_iter(names.filter(|it| it.starts_with(&fleet) && it.ends_with(".amendments")));
    names.sort();
    let read = |path: PathBuf| Some((path.clone(), carry::read_branch(&[path], trust).ok()?));
    names.into_iter().map(|name| folder.join(name)).filter_map(read).collect()
}

/// Call once the fleet's folder has saved the `bundle`. A computer with no folder for such files remembers nothing.
pub fn remember(trust: &Trust, bundle: &[u8]) {
    let Some((folder, fleet)) = place(trust).filter(|(folder, _)| fs::create_dir_all(folder).is_ok()) else {
        return;
    };
    let (mut outdated, mut others) = (Vec::new(), Vec::new());
    for (path, branch) in branches(trust) {
        let merged = BundleReader::new(bundle, Some(branch.trust().clone()))
            .and_then(|it| it.merge_into(Some(branch)));
        let is_outdated = merged.is_ok_and(|it| it.trust().links().eq(trust.links()));
        if is_outdated { &mut outdated } else { &mut others }.push(path);
    }
    let name = |number| {
        if number == 1 { format!("{fleet}.amendments") } else { format!("{fleet}.{number}.amendments") }
    };
    let path = (1..)
        .map(|number| folder.join(name(number)))
        .find(|it| !others.contains(it))
        .expect("names never run out");
    if let Err(error) = replace(&path, bundle, &outdated) {
        warn(format_args!("Warning: {error:#}, so this computer will not notice an old copy of the folder."));
    }
    if !others.is_empty() {
        warn(format_args!(
            "Warning: this computer has also signed changes that contradict this folder's, which are in {}. If any station \
             has imported those, the fleet has split, and needs `driftnet reunite`.",
            list(others.iter().map(|it| it.display()))
        ));
    }
}

fn replace(path: &Path, bundle: &[u8], outdated: &[PathBuf]) -> Result<()> {
    files::replace(path, bundle)?;
    let mut spare = outdated.iter().filter(|it| *it != path);
    spare.try_for_each(|it| fs::remove_file(it).with_context(|| format!("cannot remove {}", it.display())))
}

/// The folder's records with those that this computer has signed since. A branch that the folder has split from is left out.
/// Fails if the folder is from before a split, and could go on along either branch.
pub fn caught_up(folder: Ledgers) -> Result<Ledgers> {
    let records = Vec::from_iter(folder.records().cloned());
    let is_later = |path: &PathBuf| {
        let merged = carry::read_records(path, Some(Ledgers::with_records(folder.trust().clone(), &records)));
        merged.is_ok_and(|it| it.records().any(|record| folder.record(record.id.into()).is_none()))
    };
    let later = Vec::from_iter(branches(folder.trust()).into_iter().map(|(path, _)| path).filter(is_later));
    let files = list(later.iter().map(|it| it.display()));
    let Ok(merged) = later.iter().try_fold(folder, |known, path| carry::read_records(path, Some(known)))
    else {
        bail!(
            "this is an old copy of the fleet's folder, and the later changes that this computer has signed contradict each \
             other. They are in {files}. Use the copy whose amendments shore follows, or give `enrol`, `revoke` or `rotate` a \
             fresh export from shore with --records"
        );
    };
    if !later.is_empty() {
        warn(format_args!(
            "This is an old copy of the fleet's folder. It goes on from the later changes that this computer has signed, which \
             are in {files}. It lacks any key that they brought."
        ));
    }
    Ok(merged)
}
