//! Opens the data folder, and stops the detector if the disk keeps the daemon from learning what is rolled back.
//!
//! An earlier run may have heard a rollback and been killed before it could revert. Only the disk can say.

use std::{
    sync::mpsc::{self, RecvTimeoutError},
    thread,
    time::Duration,
};

use anyhow::Result;

use super::{Role, detector};
use crate::{config::Config, data::Data, identity::Nameplate};

/// Opening reads only names and records, and takes well under a second on any disk that works.
const LIMIT: Duration = Duration::from_secs(20);

pub fn open(config: &Config, role: Role) -> Result<Data> {
    if role == Role::Shore {
        return Data::open(&config.data);
    }
    let boat = Nameplate::read(&config.identity).map(|plate| plate.name).unwrap_or_default();
    thread::scope(|scope| {
        let (opened, opening) = mpsc::channel::<()>();
        scope.spawn(move || {
            if opening.recv_timeout(LIMIT) == Err(RecvTimeoutError::Timeout) {
                let stopped = detector::stop(config, &boat);
                tracing::error!(event = "disk_stuck", stopped, "the data folder will not open");
            }
        });
        let data = Data::open(&config.data);
        drop(opened);
        data
    })
}
