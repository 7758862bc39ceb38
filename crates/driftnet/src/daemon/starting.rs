//! Stops each track's detector if a boat's daemon cannot start, for whatever reason.
//!
//! An earlier run may have heard a rollback and been killed before it could revert. So the detector is left alone only
//! if the data folder shows that it has nothing that is rolled back, or another daemon holds that folder and answers.
//! A daemon that is started by some other user than the station's leaves it alone too.

use std::{
    io,
    sync::{OnceLock, mpsc},
    thread,
};

use anyhow::Result;
use driftnet_release::TrackName;
use driftnet_store::Contents;

use super::{Role, detector, timers};
use crate::{
    config::Config,
    control::Client,
    data::{Data, SECOND_PLACE, glance},
    identity::{self, Nameplate},
    lock::Taken,
};

/// Opens the data folder, and hands it to `start`, which must do all else that can fail or hang.
pub fn guard<T>(config: &Config, role: Role, start: impl FnOnce(Data) -> Result<T>) -> Result<T> {
    if role == Role::Shore {
        return start(Data::open_both(config, SECOND_PLACE)?);
    }
    let boat = Nameplate::read(&config.identity).map(|plate| plate.name).unwrap_or_default();
    let safe_tracks = &OnceLock::<Vec<_>>::new();
    thread::scope(|scope| {
        let (tell, started) = mpsc::channel();
        scope.spawn(move || {
            if started.recv_timeout(timers::START_TIMEOUT) != Ok(true) {
                let is_unsafe =
                    |track: &&TrackName| safe_tracks.get().is_none_or(|safe| !safe.contains(*track));
                stop_all(config, &boat, config.tracks.keys().filter(is_unsafe).copied().collect());
            }
        });
        let data = Data::open_aboard(config, SECOND_PLACE);
        safe_tracks.get_or_init(|| need_no_stop(config, &data));
        let result = data.and_then(start);
        // Nobody listens if the limit has passed.
        let _ = tell.send(result.is_ok());
        result
    })
}

/// Stops all the tracks at once, so that one `stop` that hangs holds up no other.
fn stop_all(config: &Config, boat: &str, tracks: Vec<TrackName>) {
    thread::scope(|scope| {
        for track in tracks {
            let stop = move || {
                let stopped = detector::stop(&config.on_track(track), boat);
                let track = Some(track.as_str()).filter(|_| !track.is_default());
                tracing::error!(
                    event = "cannot_start",
                    track,
                    stopped,
                    "the detector may have a rolled-back version"
                );
            };
            thread::Builder::new().spawn_scoped(scope, stop).map_or_else(|_| stop(), drop);
        }
    });
}

fn need_no_stop(config: &Config, data: &Result<Data>) -> Vec<TrackName> {
    let all_if = |is_so: bool| config.tracks.keys().copied().filter(|_| is_so).collect();
    let clear_in = |contents: &Contents| {
        config.tracks.keys().copied().filter(|&track| contents.of(track).is_none_or(is_clear)).collect()
    };
    match data {
        Ok(data) => clear_in(&data.contents),
        // A daemon that is killed keeps its lock for as long as one of its threads is stuck on the disk.
        Err(error) if error.is::<Taken>() => {
            match Client::new(config).with_timeout(timers::OTHER_DAEMON_TIMEOUT).status() {
                Ok(_) => all_if(true),
                Err(_) => glance(config).as_ref().map(clear_in).unwrap_or_default(),
            }
        }
        Err(error) => all_if(is_denied(error) && is_a_stranger(config)),
    }
}

fn is_clear(contents: &Contents) -> bool {
    !contents.is_unsettled && !contents.detector_may_have.iter().any(|release| contents.must_not_run(release))
}

/// The station's own user can read its key. Anyone else cannot even tell whether a daemon holds the folder.
fn is_a_stranger(config: &Config) -> bool {
    identity::read_station_key(&config.identity).is_err_and(|error| is_denied(&error))
}

fn is_denied(error: &anyhow::Error) -> bool {
    error
        .chain()
        .filter_map(|cause| cause.downcast_ref())
        .any(|it: &io::Error| it.kind() == io::ErrorKind::PermissionDenied)
}
