//! Stops the detector if a boat's daemon cannot start, for whatever reason.
//!
//! An earlier run may have heard a rollback and been killed before it could revert. So the detector is left alone only
//! if the data folder shows that it has nothing that is rolled back, or another daemon holds that folder and answers.
//! Nor does a user stop it who is not the station's.

use std::{
    io,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
        mpsc,
    },
    thread,
    time::Duration,
};

use anyhow::Result;
use driftnet_release::Direct;
use driftnet_store::{Contents, RealDisk, Store};

use super::{Role, detector};
use crate::{
    config::Config,
    control::Client,
    data::{Data, read_second},
    identity::{self, Nameplate},
    lock::Taken,
};

/// Starting reads only names and records, and takes well under a second on any disk that works.
const LIMIT: Duration = Duration::from_secs(20);
/// What a slower second place holds is taken in once the station runs.
const SECOND_PLACE: Duration = Duration::from_millis(500);
/// Half of what its watchdog allows.
const OTHER_DAEMON: Duration = Duration::from_secs(5);

/// Opens the data folder, and hands it to `start`, which must do all else that can fail or hang.
pub fn guard<T>(config: &Config, role: Role, start: impl FnOnce(Data) -> Result<T>) -> Result<T> {
    if role == Role::Shore {
        return start(Data::open_both(config, SECOND_PLACE)?);
    }
    let boat = Nameplate::read(&config.identity).map(|plate| plate.name).unwrap_or_default();
    let is_safe = &AtomicBool::new(false);
    thread::scope(|scope| {
        let (tell, started) = mpsc::channel();
        scope.spawn(move || {
            if started.recv_timeout(LIMIT) != Ok(true) && !is_safe.load(Ordering::SeqCst) {
                let stopped = detector::stop(config, &boat);
                tracing::error!(
                    event = "cannot_start",
                    stopped,
                    "the detector may have a rolled-back version"
                );
            }
        });
        let data = Data::open_aboard(config, SECOND_PLACE);
        is_safe.store(needs_no_stop(config, &data), Ordering::SeqCst);
        let result = data.and_then(start);
        // Nobody listens if the limit has passed.
        let _ = tell.send(result.is_ok());
        result
    })
}

fn needs_no_stop(config: &Config, data: &Result<Data>) -> bool {
    match data {
        Ok(data) => is_clear(&data.contents),
        // One that is killed keeps its lock for as long as a thread of its is stuck on the disk.
        Err(error) if error.is::<Taken>() => {
            Client::new(config).with_patience(OTHER_DAEMON).status().is_ok()
                || glance(config).is_ok_and(|contents| is_clear(&contents))
        }
        Err(error) => is_denied(error) && is_a_stranger(config),
    }
}

fn is_clear(contents: &Contents) -> bool {
    !contents.is_unsettled && !contents.detector_may_have.iter().any(|release| contents.must_not_run(release))
}

/// It changes nothing, and needs no lock.
fn glance(config: &Config) -> Result<Contents> {
    let remembered = read_second(&config.second, SECOND_PLACE).unwrap_or_default();
    let disk = Arc::new(RealDisk::only_to_read(&config.data));
    Ok(Store::open_with(disk, Arc::new(Direct), None, remembered)?.1)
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
