//! Which second place shore last used, noted in the data folder.
//!
//! While a medium is not mounted, shore fills the folder underneath. The next time, that folder is not blank, and yet lacks
//! what only the medium has. Their [IDs](ReplicaId) tell the two apart.

use std::{
    io,
    sync::mpsc::{self, Sender},
    thread,
    time::Duration,
};

use anyhow::Result;

use super::{Replica, ReplicaId, Replicas, whereabouts::Whereabouts};
use crate::config::Config;

const FILE: &str = "last-second";
/// A medium may be mounted at any time.
const MOUNT_POLL_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Clone, PartialEq)]
pub enum Last {
    /// No place has been noted.
    None,
    Used(ReplicaId),
    /// The note cannot be read, and so may be of any place.
    Unknown,
}

impl Last {
    pub fn noted_in(data: &Replica) -> Self {
        match data.read(FILE) {
            Ok(Some(note)) => {
                let note = driftnet_migrate::places::upgrade_last_second(&note).unwrap_or(note);
                serde_json::from_slice(&note).map_or(Self::Unknown, Self::Used)
            }
            Ok(None) => Self::None,
            Err(_) => Self::Unknown,
        }
    }

    pub fn may_differ_from(&self, second: &Replica) -> bool {
        *self != Self::None && self.misses(second.id())
    }

    /// Whether a place is there which this note does not name. One that cannot be looked at may be any.
    fn misses(&self, found: io::Result<Option<ReplicaId>>) -> bool {
        match (self, found) {
            (_, Ok(None)) => false,
            (Self::Used(noted), Ok(Some(found))) => !noted.matches(&found),
            _ => true,
        }
    }
}

/// What the note says now.
pub struct Note {
    last: Last,
    config: Config,
}

impl Note {
    pub fn read(config: &Config) -> Self {
        Self { last: Last::noted_in(&Replica::at(&config.data)), config: config.clone() }
    }

    /// Keeps the note true, on a thread of its own since either disk may hang. It begins when it is told to: until shore
    /// has saved the pause that another place calls for, only the old note can tell the next start of it.
    pub fn follow(mut self, charter: Vec<u8>) -> io::Result<Sender<()>> {
        let (begin, told) = mpsc::channel();
        let follow = move || {
            let Ok(()) = told.recv() else { return };
            let mut whereabouts = Whereabouts::find(&self.config);
            loop {
                // The store reports a disk that fails, and the next look tries again.
                let _ = self.update(&charter);
                let _ = whereabouts.follow_second();
                thread::sleep(MOUNT_POLL_INTERVAL);
            }
        };
        thread::Builder::new().name("last-second".into()).spawn(follow)?;
        Ok(begin)
    }

    fn update(&mut self, charter: &[u8]) -> Result<()> {
        let Replicas { data, second } = Replicas::of(&self.config);
        let Some(id) = second.id()? else { return Ok(()) };
        // The note comes first, because a write to the second place may hang.
        if self.last != Last::Used(id.clone()) {
            data.save(FILE, &serde_json::to_vec(&id)?)?;
            self.last = Last::Used(id);
        }
        if second.has_charter(charter) == Some(true) { second.draw_id() } else { Ok(()) }
    }
}
