//! What this computer remembers of the amendments and declarations that it has signed.
//!
//! An old copy of the fleet's folder cannot tell that it is old, and what it signs would split the fleet. So each command
//! that signs leaves a copy outside the folder, from which the next one catches up. The copy holds no key.

use std::{env, fs, path::PathBuf};

use driftnet_host::{files, warn};
use driftnet_node::Ledgers;
use driftnet_release::Trust;

use super::carry;

/// The file is named after the charter, since two older fleets can have one identity.
fn path(trust: &Trust) -> Option<PathBuf> {
    let named = env::var_os("XDG_STATE_HOME").map(PathBuf::from).filter(|it| it.is_absolute());
    let state = named.or_else(|| Some(env::home_dir()?.join(".local/state")))?;
    Some(state.join("driftnet").join(format!("{}.amendments", trust.factory().id().0)))
}

/// Call once the fleet's folder has saved the `bundle`. A computer with no folder for such files remembers nothing.
pub fn remember(trust: &Trust, bundle: &[u8]) {
    let path = path(trust).filter(|it| it.parent().is_some_and(|folder| fs::create_dir_all(folder).is_ok()));
    if let Some(Err(error)) = path.map(|path| files::replace(&path, bundle)) {
        warn(format_args!("Warning: {error:#}, so this computer will not notice an old copy of the folder."));
    }
}

/// The folder's records with those that this computer has signed since, if there are any. A folder on another branch has
/// split from them already, and is left as it is.
pub fn caught_up(folder: &Ledgers) -> Option<Ledgers> {
    let (path, records) = (path(folder.trust())?, Vec::from_iter(folder.records().cloned()));
    let merged =
        carry::read_records(&path, Some(Ledgers::with_records(folder.trust().clone(), &records))).ok()?;
    let is_old = merged.records().any(|record| folder.record(record.id.into()).is_none());
    is_old.then(|| {
        warn(format_args!(
            "This is an old copy of the fleet's folder. It goes on from the later changes that this computer has signed, which \
             are in {}. It lacks any key that they brought.",
            path.display()
        ));
        merged
    })
}
