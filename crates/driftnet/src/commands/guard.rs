//! Keeps a detector from starting on a `current` that is rolled back, corrupt or barred by a hold, and could not be moved.

use std::{fs, sync::Arc};

use anyhow::{Context, Result, ensure};
use driftnet_control::Client;
use driftnet_host::{
    anchor,
    config::Config,
    data::{SECOND_IS_UNREAD, leads_nowhere, of_track, read_second},
    lease, no_model,
    unproven::{self, Unproven},
    unsaved::Unsaved,
};
use driftnet_node::Status;
use driftnet_release::{Direct, Release, Version};
use driftnet_store::{RealDisk, Remembered, Store, version_in};
use serde_json::json;

use super::{Format, timers};

const REFUSAL: &str = "`current` is missing, rolled back or corrupt, or a hold bars it; `driftnet boat` starts the detector once it has a sound model";
const LISTENING: &str =
    "`driftnet boat` has just started, and starts the detector once it has listened for missed rollbacks";

pub fn run(config: &Config, format: Format) -> Result<()> {
    let daemon = ask_daemon(config);
    // This runs in every `activate`, where there is no time to read the model again. At any other time the daemon's
    // verification may be minutes old.
    let loading = daemon.as_ref().filter(|daemon| daemon.loading != Some(false));
    let version = match loading.and_then(|daemon| vouched_for(config, daemon)) {
        Some(version) => version,
        None => verify(config, daemon.as_ref())?,
    };
    ensure!(
        version != Version::FACTORY || !no_model::is_in(&config.current()),
        "this boat has no model on the track"
    );
    format.tell(json!({ "current": version }), format_args!("The detector may start on version {version}."))
}

fn ask_daemon(config: &Config) -> Option<Status> {
    Client::new(config).with_timeout(timers::GUARD_TIMEOUT).status().ok().map(|station| station.status)
}

/// The version that the daemon has verified, if `current` still leads there. An old data folder may have come back since.
fn vouched_for(config: &Config, daemon: &Status) -> Option<Version> {
    let target = fs::read_link(config.current()).ok()?;
    let name = target.file_name()?.to_str()?;
    let (_, hash) = name.rsplit_once('-')?;
    let is_rolled_back = daemon.releases.iter().any(|it| it.rolled_back && it.id.starts_with(hash));
    daemon.current.filter(|&version| version_in(name, config.track) == Some(version) && !is_rolled_back)
}

/// Reading a model can take half a minute, in which it may be rolled back. So all else is looked at again afterwards.
fn verify(config: &Config, daemon: Option<&Status>) -> Result<Version> {
    let (store, current) = allowed_current(config, daemon)?;
    // This command may change nothing. A daemon that runs the version clears its folder of anything unsigned.
    let is_sound = match daemon.and_then(|daemon| vouched_for(config, daemon)) {
        Some(_) => store.has_sound_signed_files(&current),
        None => store.is_sound(&current),
    };
    ensure!(is_sound && allowed_current(config, ask_daemon(config).as_ref())?.1 == current, REFUSAL);
    Ok(current.version)
}

/// The version that `current` leads to, if neither the records nor the daemon forbid it.
fn allowed_current(config: &Config, daemon: Option<&Status>) -> Result<(Store, Release)> {
    let mut remembered =
        read_second(&config.second, timers::GUARD_TIMEOUT).unwrap_or_else(|_| Remembered::unread());
    remembered.is_unread = remembered.is_unread || leads_nowhere(&config.second);
    remembered.entries.extend(Unsaved::of(config).read());
    let disk = Arc::new(RealDisk::only_to_read(&config.data));
    let (store, mut contents) =
        Store::open_as(anchor::this_boat(config), disk, Arc::new(Direct), None, remembered)
            .with_context(|| format!("cannot read {}", config.data.display()))?;
    let vouched_for = daemon.and_then(|daemon| vouched_for(config, daemon));
    // A daemon has heeded the holds in choosing its version, and may know of an end that no disk would take.
    if vouched_for.is_none() {
        lease::heed_holds(config, &mut contents);
        Unproven::recall(config, &mut contents);
    }
    let of_track = of_track(&contents, config.track)?;
    let current = store.allowed_current(of_track).context(REFUSAL)?;
    ensure!(!unproven::bars(config, of_track, current.version), unproven::REFUSAL);
    // The daemon may know of a rollback that no disk would take.
    let mut known = daemon.iter().flat_map(|daemon| &daemon.releases);
    ensure!(!known.any(|release| release.rolled_back && release.id == current.id().0.to_string()), REFUSAL);
    // Both places may be older than a rollback that a neighbour is about to tell of.
    let is_listening = daemon.is_some_and(|daemon| !daemon.awake && daemon.running.is_none());
    ensure!(!is_listening || current.is_factory(), LISTENING);
    let has_loaded_it =
        daemon.is_some_and(|daemon| [daemon.running, daemon.current].contains(&Some(current.version)));
    ensure!(!contents.second_is_unread || current.is_factory() || has_loaded_it, SECOND_IS_UNREAD);
    Ok((store, current.clone()))
}
