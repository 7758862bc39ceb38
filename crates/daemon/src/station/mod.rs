//! The daemon: one thread runs the protocol, and everything slow happens on another.
//!
//! ```text
//!   radios ⇄ ┌───────────────┐ → workers (the disk)      ┐
//!            │ protocol loop │ → detector (its commands) ├→ inbox → the loop
//!      log ← └───────────────┘ → server (the operator)   ┘
//! ```
//!
//! The store is safe against a kill at any moment. A signal to end waits only for a revert, or its `stop`.

mod addresses;
mod backhaul;
mod boat_logs;
pub mod detector;
mod detector_record;
mod diagnosis;
mod inbox;
mod journal_mark;
mod last_load;
mod lease;
mod log;
mod log_tail;
mod memory;
mod operator;
mod position;
mod protocol_loop;
mod questions;
mod radios;
mod server;
mod sharing;
mod signers;
mod spool;
mod starting;
mod stop_deadline;
mod timers;
mod tracks;
pub mod udp;
mod upgrade;
mod watchdog;
mod workers;

use std::{
    collections::BTreeSet,
    fs, io,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    sync::{Mutex, mpsc::Receiver},
    thread,
};

use anyhow::{Context, Result};
use driftnet_control::{About, api::Access};
use driftnet_host::{
    anchor,
    config::Config,
    data::Data,
    history::{Clerks, Files},
    identity::{self, Nameplate},
    last_config::{self, NoData},
    own_tracks,
    probe::{Listener, ProbeKey},
    replica::{Replicas, bookmark::Keeper, last_second::Note},
    sockets::Sockets,
    timed,
    unproven::Unproven,
    unsaved::Unsaved,
};
use driftnet_launcher::protocol::ToLauncher;
use driftnet_node::{Retention, Settings};
use driftnet_release::{TrackName, Trust};
use driftnet_shore::Credentials;
use driftnet_store::Remembered;
use signal_hook::{
    consts::{SIGINT, SIGTERM},
    iterator::Signals,
    low_level::raise,
};

use self::{
    detector_record::DetectorRecord,
    inbox::{Inbox, Input, Post},
    journal_mark::MarkKeeper,
    operator::Operator,
    protocol_loop::{Clock, ProtocolLoop},
    radios::Radios,
    sharing::Sharer,
    signers::Signers,
    tracks::Tracks,
    upgrade::{Handover, Launcher, Upgrader},
    workers::Workers,
};
use crate::{notify, supervisor, web};

#[derive(Clone, Copy, PartialEq)]
pub enum Role {
    Boat,
    Shore,
}

pub fn run(config_file: &Path, role: Role) -> Result<()> {
    let launcher = Launcher::find()?;
    run_under(launcher.as_ref(), config_file, role).inspect_err(|error| {
        launcher
            .iter()
            .for_each(|launcher| launcher.tell(ToLauncher::Failing(format!("{error:#}").trim().into())));
    })
}

fn run_under(launcher: Option<&Launcher>, config_file: &Path, role: Role) -> Result<()> {
    // Shore has someone at hand to read the error, and to mend the file.
    let (config, spoilt) = match role {
        Role::Boat => last_config::load(config_file)?,
        Role::Shore => (last_config::load_as_written(config_file)?, None),
    };
    let mut launcher = launcher.cloned();
    let config = &match &mut launcher {
        Some(launcher) => launcher.prepare(config)?,
        None => config,
    };
    let launcher = launcher.as_ref();
    memory::give_back_large_buffers();
    let _log = log::start(&config.log)?;
    if let Some(error) = &spoilt {
        tracing::error!(
            event = "config_unusable",
            error = format!("{error:#}"),
            "running on the last one that worked"
        );
    }
    crate::panics::end_the_process();
    supervisor::adopt_orphans();
    launcher.iter().for_each(|launcher| supervisor::spare_until_end_of(launcher.briefing.pid));
    let mut handover = launcher.cloned().map(Handover::inherit);
    let (mut station, inbox) = starting::guard(config, role, handover.as_mut(), |config, record, data| {
        start(config, role, launcher, record, data)
    })?;
    station.handover = handover.inspect(|handover| handover.resume_listening(&mut station.node));
    let no_data = spoilt.as_ref().and_then(|error| error.downcast_ref()).cloned();
    let tracks = station.node.ledgers().trust().tracks();
    no_data.map(|no_data| end_once_mounted(no_data, config.data.clone(), tracks)).transpose()?;
    let result = station.run(&inbox);
    let sockets = Sockets::of(config);
    // A socket file that is left behind does no harm.
    let _ = timed::briefly(move || Ok(sockets.remove_from_disk()?));
    tracing::info!(event = "stopped");
    result
}

fn start(
    config: &Config,
    role: Role,
    launcher: Option<&Launcher>,
    record: DetectorRecord,
    mut data: Data,
) -> Result<(ProtocolLoop, Inbox)> {
    let unproven = (role == Role::Boat).then(|| Unproven::find(config, &mut data)).flatten();
    let Data { lock, store, mut contents, late } = data;
    // A worker may still be writing when the daemon stops, so the lock must last until the process is gone.
    lock.keep_for_good()?;
    let (post, inbox) = inbox::open()?;
    stop_on_signal(post.clone())?;
    launcher.map(|launcher| launcher.listen(post.clone())).transpose()?;
    let awaits_second = late.is_some();
    late.map(|late| pass_on(late, post.clone())).transpose()?;
    let keys = if role == Role::Shore { identity::read_keys(&config.identity)? } else { Vec::new() };
    let signers = Signers { keys, post: post.clone() };
    let (name, settings, credentials) = settings(config, role, &contents.trust, &signers)?;
    let (replicas, charter) = (Replicas::of(config), contents.trust.bytes().clone());
    let id = settings.id;
    let probes = || Listener::new(ProbeKey::new(&settings.frame_key), id, charter.clone());
    let radios = Radios::open(config, role, id, probes)?;
    let backhaul = backhaul::start(config, id, &charter, post.clone())?;
    let (about, access) = (About::of(config, role == Role::Shore)?, Access::default());
    let dashboard = web::start(config, role == Role::Shore, &access);
    let note = (role == Role::Shore).then(|| Note::read(config));
    let tracks = Vec::from_iter(contents.trust.tracks());
    let (leases, holds) = lease::LeaseWriter::start(&replicas, &tracks, &post)?;
    let history = (role == Role::Shore).then(|| Files::new(&replicas, &charter));
    let boat_logs = server::open(config, about, access.clone(), leases, dashboard, history.clone(), &post)
        .context("cannot make the control socket")?;
    config.position.map(|source| position::start(source, post.clone())).transpose()?;
    if role == Role::Shore {
        notify::start(config, &server::own_client(config, post.clone()), &charter, &contents)?;
        end_if_replaced(config.data.clone())?;
    } else {
        anchor::complete(config, &contents)?;
        log_tail::keep_in(replicas.data.clone())?;
    }
    last_config::keep(config, charter.to_vec())?;

    let upgrader = Upgrader::new(launcher.cloned(), config, id, &mut contents)?;
    stop_deadline::recall(config, &mut contents)?;
    let clock = Clock::start()?;
    let unix_s = driftnet_host::unix_s();
    let mut node = driftnet_shore::Station::new(settings, credentials, contents, clock.now(), unix_s);
    holds.into_iter().for_each(|(track, left)| node.resume_hold(track, left));
    let bookmark = (role == Role::Shore).then(|| Keeper::start(config, &charter, &mut node)).transpose()?;
    let is_planned = launcher.is_some_and(|it| it.briefing.is_planned);
    let answers = post.clone();
    let answer = move |place, filed| answers.send(Input::Filed(place, filed));
    let clerks = history.map(|files| Clerks::start(&files, answer)).transpose()?;
    let journal_mark =
        (role == Role::Boat).then(|| MarkKeeper::start(&replicas, post.clone())).transpose()?;
    let station = ProtocolLoop {
        sharers: Sharer::for_each_channel(config, &mut node, &post)?,
        handover: None,
        unsaved: (role == Role::Boat).then(|| Unsaved::of(config)),
        unproven,
        upgrader,
        node,
        clock,
        radios,
        backhaul,
        workers: Workers::start(store, &post)?,
        tracks: Tracks::start(config, role, is_planned, &name, &tracks, record, post)?,
        operator: Operator::new(name.clone(), access),
        signers,
        boat_logs,
        clerks,
        journal_mark,
        awaits_second,
        bookmark,
        note_second: note.map(|note| note.follow(charter.to_vec())).transpose()?,
    };
    tracing::info!(event = "started", name, number = id.0);
    Ok((station, inbox))
}

/// The station's name, and what its node is told, from the config and the identity folder.
fn settings(
    config: &Config,
    role: Role,
    trust: &Trust,
    signers: &Signers,
) -> Result<(String, Settings, Option<Credentials>)> {
    let folder = &config.identity;
    let (Nameplate { number, name }, credentials, retention) = match role {
        Role::Boat => (Nameplate::aboard(folder, trust)?, None, Retention::BOAT),
        Role::Shore => {
            let credentials = signers.credentials(identity::read_roster(folder, trust)?);
            (
                Nameplate::of_shore(folder)?,
                Some(backhaul::with_membership(config, credentials)?),
                Retention::SHORE,
            )
        }
    };
    // A station with faulty keys can still keep its model running, and may hear a rollback.
    if let Err(error) = identity::check(folder, number, trust) {
        tracing::warn!(error = format!("{error:#}"), "this station's keys are not in order");
    }
    let (frame_key, key, licence) = match role {
        Role::Boat => identity::read_aboard(folder)?,
        Role::Shore => identity::read_for_radio(folder)?,
    };
    let settings = Settings {
        id: number,
        frame_key,
        key,
        licence,
        radios: config.setups()?,
        sample_every: config
            .tracks
            .iter()
            .filter_map(|(&track, it)| it.health.as_ref().and(Some((track, it.health_every))))
            .chain(own_tracks::KINDS.map(|kind| (own_tracks::track_of(kind), config.detector.health_every)))
            .collect(),
        may_switch: config
            .tracks
            .iter()
            .filter(|(_, it)| it.may_switch.is_some())
            .map(|(&track, _)| track)
            .collect(),
        retention: config.disk.retention(retention),
        seed: getrandom::u64()?,
    };
    Ok((name, settings, credentials))
}

/// Starts a named thread that nothing joins.
fn spawn_thread<T>(name: &str, work: impl FnOnce() -> T + Send + 'static) -> io::Result<()> {
    thread::Builder::new().name(name.into()).spawn(|| drop(work())).map(drop)
}

/// Posts what the second place held at the start, once that has been read.
fn pass_on(late: Mutex<Receiver<Remembered>>, post: Post) -> io::Result<()> {
    let late = late.into_inner().expect("nobody locks it");
    let wait = move || late.into_iter().for_each(|it| post.send(Input::Remembered(Box::new(it))));
    spawn_thread("second-place", wait)
}

/// The detector may read the folder that the config names, so once that is there the daemon must be started again.
fn end_once_mounted(no_data: NoData, last: PathBuf, tracks: BTreeSet<TrackName>) -> io::Result<()> {
    let watch = move || {
        let named = no_data.wait_out();
        let carry = move || {
            tracks.into_iter().try_for_each(|track| driftnet_host::lease::carry(&last, &named, track))
        };
        if let Err(error) = timed::briefly(carry) {
            tracing::warn!(error = format!("{error:#}"), "any hold ends now");
        }
        tracing::warn!("the data folder that the config names is there now; ending, to be started on it");
        raise(SIGTERM).expect("it is a valid signal");
    };
    spawn_thread("data-folder", watch)
}

/// Shore may have started on an empty mount point. It must not go on writing its log over that of the disk that then comes.
fn end_if_replaced(data: PathBuf) -> io::Result<()> {
    let look = move || fs::metadata(&data).map(|folder| (folder.dev(), folder.ino()));
    let watch = move || {
        let mut first = None;
        while look().ok().is_none_or(|folder| *first.get_or_insert(folder) == folder) {
            thread::sleep(timers::DATA_FOLDER_POLL);
        }
        tracing::warn!("another data folder has taken the place of this one; ending, to be started on it");
        raise(SIGTERM).expect("it is a valid signal");
    };
    spawn_thread("data-folder", watch)
}

fn stop_on_signal(post: Post) -> io::Result<()> {
    let mut signals = Signals::new([SIGINT, SIGTERM])?;
    let watch = move || signals.forever().for_each(|_| post.send(Input::Stop));
    spawn_thread("signals", watch)
}
