//! Whether a release of the program or the config may be started.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use driftnet_launcher::Kind;
use driftnet_node::Ledgers;
use driftnet_release::ModelSource;
use driftnet_store::version_folder;

use crate::{
    config::Config,
    data,
    identity::Nameplate,
    kept_slots::{self, open_intact},
    own_tracks, timed,
};

/// Returns the file that this boat needs from the release, in whichever place has it intact.
pub fn verify(config: &Config, name: &str) -> Result<PathBuf> {
    let contents = data::glance(config).or_else(|error| data::glance_at_second(config).map_err(|_| error))?;
    let ledgers = Ledgers::with_records(contents.trust.clone(), &contents.records);
    let mut slots = ledgers.releases().filter_map(|release| Some((own_tracks::slot_of(release)?, release)));
    let (slot, release) =
        slots.find(|(slot, _)| slot.name == name).context("no such release is known here")?;

    let track = release.track();
    let has_own_key = contents.trust.founding(track).is_some_and(|founding| founding.key.is_some());
    ensure!(has_own_key, "the track {track} has no release key of its own");
    ensure!(!contents.must_not_run(release), "the release is rolled back");
    let boat = Nameplate::aboard(&config.identity, &contents.trust)?.number;
    // Labels decide what a boat may move to, and not what it keeps.
    let is_staged = ledgers.of(track)?.stages(release).iter().any(|stage| stage.includes(boat));
    // A boat keeps what it runs when a rotation voids the stage. The second place has the stage of each release that it kept.
    let was_staged = || {
        let second = config.second.clone();
        let records = timed::within(data::LAST_COPY_TIMEOUT, move || Ok(kept_slots::records(&second)));
        let mut voided = records.into_iter().flatten().filter_map(|it| contents.trust.voided(&it));
        voided.any(|stage| stage.release == release.id() && stage.includes(boat))
    };
    ensure!(is_staged || was_staged(), "no stage of the release includes this boat");

    let open = |folder: PathBuf| open_intact(&folder, release).map(|files| (folder, files));
    let (folder, files) = open(config.data.join(version_folder(release)))
        .or_else(|error| open(kept_slots::folder_of(&config.second, release)).map_err(|_| error))?;
    let wanted = (slot.kind == Kind::Program).then(own_tracks::program_for_this_boat);
    let file = files.files().iter().find(|file| wanted.as_ref().is_none_or(|wanted| file.path == *wanted));
    let file = file.with_context(|| format!("the release has no {}", wanted.unwrap_or_default()))?;
    Ok(folder.join(&file.path))
}
