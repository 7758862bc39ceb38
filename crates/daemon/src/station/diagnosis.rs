//! Works out what a boat tells shore of why it is stuck. It has a thread of its own, since it touches the disk.

use std::{
    fs, io,
    path::{Path, PathBuf},
    sync::mpsc,
    time::Instant,
};

use driftnet_host::{config::Config, files};
use driftnet_node::{DetectorCall, Hook};
use driftnet_release::{Diagnosis, DiskTrouble, HookFailure, Line, TrackName};
use driftnet_store::of_track;
use rustix::fs::{StatVfsMountFlags, statvfs};
use serde::{Deserialize, Serialize};

use super::{
    inbox::{Input, Post},
    spawn_thread, timers,
};
use crate::supervisor::Failure;

const FILE: &str = "diagnosis";
/// A disk with fewer bytes free has no room for a chunk.
const FULL: u64 = 1 << 20;

/// The protocol loop's end. It never waits: a symptom that finds the thread stuck is dropped. Shore's drops them all.
#[derive(Default)]
pub struct Symptoms(Option<mpsc::SyncSender<Symptom>>);

pub enum Symptom {
    Ended(DetectorCall, Option<Failure>),
    DiskError(String),
    /// Other commands have come into force, or none.
    Commands {
        has_activate: bool,
    },
}

/// What outlasts a restart.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct SavedDiagnosis {
    /// How many runs in a row have been short, should this one end now.
    short_runs: u8,
    failure: Option<HookFailure>,
}

impl Symptoms {
    pub fn start(config: &Config, is_planned_start: bool, post: Post) -> io::Result<Self> {
        let ((sender, symptoms), data, track) = (mpsc::sync_channel(64), config.data.clone(), config.track);
        let takes_commands = driftnet_host::own_tracks::kind_of(track).is_none();
        let fixed = Diagnosis {
            daemon: own_version(),
            no_activate: takes_commands && config.detector.activate.is_none(),
            no_health: takes_commands && config.detector.health.is_none(),
            ..Diagnosis::default()
        };
        spawn_thread("diagnosis", move || serve(data, track, is_planned_start, fixed, &symptoms, &post))?;
        Ok(Self(Some(sender)))
    }

    pub fn note(&self, symptom: Symptom) {
        let _ = self.0.as_ref().map(|sender| sender.try_send(symptom));
    }
}

/// `fixed` has what the program and the config settle.
fn serve(
    data: PathBuf,
    track: TrackName,
    is_planned_start: bool,
    mut fixed: Diagnosis,
    symptoms: &mpsc::Receiver<Symptom>,
    post: &Post,
) {
    let (file, started) = (data.join(of_track(FILE, track) + ".json"), Instant::now());
    let mut saved: SavedDiagnosis =
        serde_json::from_slice(&fs::read(&file).unwrap_or_default()).unwrap_or_default();
    let SavedDiagnosis { short_runs, mut failure } = saved.clone();
    let short_runs = short_runs.saturating_sub(is_planned_start.into());
    let (mut error, mut posted) = (None::<(DiskTrouble, Instant)>, None);
    loop {
        let is_young = started.elapsed() < timers::STEADY_RUN;
        let lately =
            error.filter(|(_, at)| at.elapsed() < timers::DISK_ERROR_LIFETIME).map(|(trouble, _)| trouble);
        let diagnosis = Diagnosis {
            short_runs: if is_young { short_runs } else { 0 },
            disk: look_at_disk(&data).or(lately),
            failure: failure.clone(),
            ..fixed.clone()
        };
        if posted.replace(diagnosis.clone()).as_ref() != Some(&diagnosis) {
            post.send(Input::Diagnosis(track, diagnosis));
        }
        // `health` soon fails again if it is going to, and saving that each time would wear the disk.
        let latest = SavedDiagnosis {
            short_runs: if is_young { short_runs.saturating_add(1) } else { 0 },
            failure: failure.clone().filter(|failure| failure.hook != Hook::Health),
        };
        if latest != saved && files::replace(&file, &serde_json::to_vec(&latest).expect("plain data")).is_ok()
        {
            saved = latest;
        }
        match symptoms.recv_timeout(timers::DIAGNOSIS_INTERVAL) {
            Ok(Symptom::Ended(call, failed)) => failure = after(failure, &call, failed),
            Ok(Symptom::DiskError(text)) => error = Some((trouble(&text), Instant::now())),
            Ok(Symptom::Commands { has_activate }) => fixed.no_activate = !has_activate,
            Err(mpsc::RecvTimeoutError::Timeout) => {}
            Err(mpsc::RecvTimeoutError::Disconnected) => return,
        }
    }
}

/// The failure that is worth telling once this command has ended.
fn after(last: Option<HookFailure>, call: &DetectorCall, failed: Option<Failure>) -> Option<HookFailure> {
    let &DetectorCall { hook, version, .. } = call;
    // `health` runs all the time, and must not hide why a version did not load. The node tells of `may_switch` itself.
    if hook == Hook::MaySwitch
        || hook == Hook::Health && last.as_ref().is_some_and(|last| last.hook != Hook::Health)
    {
        return last;
    }
    let Some(Failure { exit_status, line, .. }) = failed else {
        // Going back to an older version does not repair what was wrong with the newer.
        let is_over = |last: &HookFailure| match last.hook {
            Hook::Health | Hook::Stop => hook == last.hook || hook.loads(),
            _ => hook.loads() && version >= last.version,
        };
        return last.filter(|last| !is_over(last));
    };
    Some(HookFailure { hook, version, exit_status, line: Line::new(&line) })
}

fn look_at_disk(data: &Path) -> Option<DiskTrouble> {
    match statvfs(data) {
        Err(_) => Some(DiskTrouble::Failing),
        Ok(disk) if disk.f_flag.contains(StatVfsMountFlags::RDONLY) => Some(DiskTrouble::ReadOnly),
        Ok(disk) => (disk.f_bavail.saturating_mul(disk.f_frsize) < FULL).then_some(DiskTrouble::Full),
    }
}

/// A build can fill a disk that has room again once the build is cleared away, so only its error tells.
fn trouble(error: &str) -> DiskTrouble {
    let is = |code| error.contains(&io::Error::from_raw_os_error(code).to_string());
    match () {
        () if is(libc::ENOSPC) || is(libc::EDQUOT) => DiskTrouble::Full,
        () if is(libc::EROFS) => DiskTrouble::ReadOnly,
        () => DiskTrouble::Failing,
    }
}

fn own_version() -> [u8; 3] {
    [env!("CARGO_PKG_VERSION_MAJOR"), env!("CARGO_PKG_VERSION_MINOR"), env!("CARGO_PKG_VERSION_PATCH")]
        .map(|part| part.parse().unwrap_or(u8::MAX))
}
