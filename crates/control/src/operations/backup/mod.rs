//! Shore's backup, and a new station from it.
//!
//! A backup is a folder laid out as a station is. It can be taken while shore runs, since the store is made to be
//! opened after a power cut at any moment: every file but the log of records gets its name whole, and the log is only
//! appended to or replaced whole. The log is copied first, so nothing that it promises is newer than the files.
//!
//! Both commands judge the copy that they have made, and never the original, before they give it its name.

mod copy;
pub mod gaps;
pub mod remote;
pub mod sums;

use std::{
    fs::{self, File, Permissions},
    io::ErrorKind,
    os::unix::fs::PermissionsExt,
    path::Path,
};

use anyhow::{Context, Result, ensure};
use driftnet_host::{
    anchor, backhaul,
    config::{self, Config},
    data::{self, Data},
    files,
    history::{self, Files, Reader},
    identity,
    replica::Replicas,
};
use driftnet_node::Ledger;
use driftnet_release::{Part, role};
use driftnet_store::{Contents, Done, Job, Kept, RECORDS, RealDisk, Remembered, Scrub, Store};

use super::timers;
use crate::status::words;

/// Copies shore into an empty folder, and verifies the copy. Returns it opened, and any warnings.
///
/// `show` is told of each long step, and what it returns is dropped when that step ends.
pub fn make<T>(
    config: &Config,
    folder: &Path,
    show: impl Fn(&'static str) -> T,
) -> Result<(Data, Vec<String>)> {
    identity::read_keys::<role::Rollout>(&config.identity)
        .context("only shore is backed up; name its config with --config")?;
    let doubts = gaps::of_shore_itself(config);
    let remembered = data::read_second(&config.second, timers::BACKUP_SECOND_PLACE_TIMEOUT);
    let copying = show("Copying");
    copy_station(&config.file, &config.identity, &config.data, folder, Source::Shore)?;
    let history = copy_history(config, &remembered, &folder.join(config::DATA));
    drop(copying);
    let check = || {
        let _verifying = show("Verifying");
        let copy = Config::load(&folder.join(config::FILE_NAME))?;
        backhaul::check(&copy, identity::Nameplate::of_shore(&copy.identity)?.number)?;
        verify(folder, remembered.as_ref().cloned().unwrap_or_default())
    };
    let data = check().context(
        "no backup was made; a running shore repairs its models, and `driftnet doctor` checks its keys",
    )?;
    let second = remembered.and_then(|remembered| {
        if !remembered.is_foreign(&data.contents.trust) {
            data.store.take_volumes(&RealDisk::only_to_read(&config.second))?;
        }
        Ok(())
    });
    let warning = second.err().map(|error| {
        format!("Warning: the backup lacks whatever only {} holds: {error:#}.", config.second.display())
    });
    let volumes =
        gaps::mend_audit_files(&folder.join(config::DATA), warning.is_none().then_some(&config.second))?;
    let warnings = [warning, history, volumes, gaps::models(&data.contents)];
    Ok((data, doubts.into_iter().chain(warnings.into_iter().flatten()).collect()))
}

/// Takes all that is sound of the history in either place. Returns a warning if that may not be all, since the rest of a backup
/// matters more.
fn copy_history(config: &Config, second: &Result<Remembered>, to: &Path) -> Option<String> {
    let own = Store::charter(&RealDisk::only_to_read(to)).ok();
    let files = match own.filter(|own| second.as_ref().is_ok_and(|it| !it.is_foreign(own))) {
        Some(own) => Files::new(&Replicas::of(config), own.bytes()),
        None => Files::only_in(&config.data),
    };
    let mut reader = Reader::new(&files, timers::BACKUP_HISTORY_TIMEOUT);
    let copied = if reader.finds_a_file() { reader.copy_to(to, history::FILE) } else { reader.ensure_any() };
    if let Err(error) = copied {
        return Some(format!("Warning: the backup lacks the boats' history: {error:#}."));
    }
    let faults = Some(reader.faults()).filter(|it| !it.is_empty())?.join(", and ");
    Some(format!("Warning: the backup may lack some of the boats' history, because {faults}."))
}

/// What a station is copied from.
#[derive(Clone, Copy, PartialEq)]
pub enum Source {
    /// Its history may be in the middle of a write, so that is left out.
    Shore,
    Backup,
}

pub fn copy_station(
    config_file: &Path,
    identity: &Path,
    data: &Path,
    to: &Path,
    source: Source,
) -> Result<()> {
    let real = fs::canonicalize(to)?;
    for folder in [data, identity] {
        let original =
            fs::canonicalize(folder).with_context(|| format!("cannot open {}", folder.display()))?;
        ensure!(!real.starts_with(original), "choose a place outside {}", folder.display());
    }
    fs::set_permissions(to, Permissions::from_mode(files::SECRET_FOLDER))?;
    // Wherever the original keeps its folders, the copy has them in the usual places.
    let mut settings: toml::Table = fs::read_to_string(config_file)?.parse()?;
    settings.retain(|key, _| ![config::DATA, config::IDENTITY, config::SECOND].contains(&key));
    // The webhook's address is often a secret.
    files::create(&to.join(config::FILE_NAME), settings.to_string().as_bytes(), files::SECRET)?;
    copy::identity(identity, &to.join(config::IDENTITY))?;
    copy::data(data, &to.join(config::DATA), source == Source::Backup)?;
    let config = Config::load(config_file)?;
    for file in config.api.iter().flat_map(|api| api.files()) {
        copy::beside_config(&config.folder, file, to)?;
    }
    Ok(File::open(to)?.sync_all()?)
}

/// Opens the copy as shore would, adds what a second place `remembered`, and checks every key, model and chunk.
pub fn verify(copy: &Path, mut remembered: Remembered) -> Result<Data> {
    let folder = copy.join(config::DATA);
    let has_log = |name: &&str| match fs::metadata(folder.join(name)) {
        Err(error) => error.kind() == ErrorKind::NotFound && is_new(&folder),
        Ok(log) => log.len() > 0,
    };
    ensure!(RECORDS.iter().any(has_log), "both copies of its records are lost");
    // An identity that is newer than the backup brings the amendments that its licence depends on.
    remembered
        .entries
        .extend(anchor::chain(&Config::load(&copy.join(config::FILE_NAME))?).into_iter().map(Kept::Record));
    let data = Data::open_copy(&folder, remembered)?;
    let contents = &data.contents;
    // A log may have its length, and nothing in it.
    ensure!(
        contents.records.iter().any(|it| it.content.release().is_some()) || is_new(&folder),
        "both copies of its records are lost"
    );
    let keys = copy.join(config::IDENTITY);
    identity::check(&keys, identity::Nameplate::of_shore(&keys)?.number, &contents.trust)?;
    // Some records may have been only in the second place.
    carry_out(&data, Job::SaveRecords(contents.records.clone()))?;
    for contents in contents.of_each_track() {
        verify_track(&data, contents)?;
    }
    Ok(data)
}

fn verify_track(data: &Data, contents: &Contents) -> Result<()> {
    let track = words::of_track(contents.factory.track());
    for release in contents.built.iter().filter(|release| !contents.is_rolled_back(release)) {
        carry_out(data, Job::Verify(release.clone()))
            .with_context(|| format!("the model of version {}{track} is damaged", release.version))?;
    }
    for (release, chunks) in &contents.deltas {
        carry_out(data, Job::Scrub(Scrub::Chunks(release.clone(), Part::Delta, chunks.clone())))
            .with_context(|| format!("the delta of version {}{track} is damaged", release.version))?;
    }
    Ok(())
}

/// A shore that has never run has no log yet. It has no version but the factory's either, with its spare link.
fn is_new(data: &Path) -> bool {
    fs::read_dir(data.join(driftnet_store::VERSIONS)).is_ok_and(|names| names.count() <= 2)
}

fn carry_out(data: &Data, job: Job) -> Result<()> {
    match data.store.run(job) {
        Done::SaveRecords(_, result) => Ok(result?),
        Done::Verify(_, result) | Done::Scrub(_, result) => Ok(result.map(drop)?),
        _ => unreachable!("a job is answered in kind"),
    }
}

pub fn summary(Data { contents, .. }: &Data) -> String {
    let ledger = Ledger::with_records(contents.trust.clone(), contents.records.clone());
    let (version, entries) = (ledger.releases()[0].version, contents.notes.len());
    format!("shore at version {version}, with {entries} recent entries of its audit log")
}
