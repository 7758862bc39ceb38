//! What tells one second place from another that is later found at the same path.

use std::{fs, io, time::SystemTime};

use anyhow::Result;
use driftnet_store::{Reading, SECOND_CHARTER};
use serde::{Deserialize, Serialize};

use super::Replica;

const FILE: &str = "id";

/// Neither part is enough alone. A copy of a place has its random number, and two places can have the same time, since
/// FAT counts in steps of two seconds and a computer without a battery starts its clock from the same moment.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ReplicaId {
    /// `None` until the place has been given one.
    random: Option<String>,
    /// When the charter was written there.
    founded: SystemTime,
}

impl ReplicaId {
    /// Whether `later` is of the same place, which may have been given its random number since.
    pub fn matches(&self, later: &Self) -> bool {
        self.founded == later.founded && (self.random.is_none() || self.random == later.random)
    }
}

impl Replica {
    /// `None` for a place that has no charter yet.
    pub fn id(&self) -> io::Result<Option<ReplicaId>> {
        let Some(founded) = Reading::of(|| fs::metadata(self.path(SECOND_CHARTER))?.modified()).known()?
        else {
            return Ok(None);
        };
        let random = self.read(FILE)?.map(|bytes| String::from_utf8_lossy(&bytes).into());
        Ok(Some(ReplicaId { random, founded }))
    }

    /// Gives the place its random number, if it has none.
    pub fn draw_id(&self) -> Result<()> {
        match self.read(FILE)? {
            Some(_) => Ok(()),
            None => self.save(FILE, format!("{:016x}", getrandom::u64()?).as_bytes()),
        }
    }
}
