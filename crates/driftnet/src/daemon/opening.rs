//! Opens the data folder, and stops the detector if the disk keeps the daemon from learning what is rolled back.
//!
//! An earlier run may have heard a rollback and been killed before it could revert. Only the disk can say.

use std::{sync::mpsc, thread, time::Duration};

use anyhow::Result;
use driftnet_store::StoreError;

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
        let (tell, disk_answered) = mpsc::channel();
        scope.spawn(move || {
            if disk_answered.recv_timeout(LIMIT) != Ok(true) {
                let stopped = detector::stop(config, &boat);
                tracing::error!(event = "disk_stuck", stopped, "the data folder will not open");
            }
        });
        let data = Data::open(&config.data);
        // Any other error, such as a second daemon on the folder, is no reason to touch the detector.
        let failed =
            matches!(data.as_ref().map_err(|error| error.downcast_ref()), Err(Some(StoreError::Disk(_))));
        // Nobody listens if the limit has passed.
        let _ = tell.send(!failed);
        data
    })
}
