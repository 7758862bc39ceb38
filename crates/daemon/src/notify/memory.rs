//! What a route keeps, in both of shore's places. No trouble with either disk may keep anyone from being woken.

use std::{
    fs, io,
    sync::{Arc, Mutex},
    thread,
};

use anyhow::Result;
use driftnet_host::{
    replica::{Replica, Replicas},
    timed,
};
use serde::{Deserialize, Serialize};

use super::{queue::Queue, timers, triggers::Triggers};

const READS: usize = 5;

/// Both parts are saved in one file, so that nothing is marked as seen without being queued.
#[derive(Serialize, Deserialize)]
pub struct Memory {
    pub triggers: Triggers,
    pub queue: Queue,
    /// Counts the changes, which tells the newer of the two files.
    #[serde(default)]
    revision: u64,
}

/// Writes to each place on a thread of its own, since a disk may hang.
pub struct Keeper {
    name: String,
    latest: Arc<Mutex<Vec<u8>>>,
    places: Vec<(Replica, thread::Thread)>,
}

impl Keeper {
    /// The second place is written to only while it has this `charter`.
    pub fn start(name: String, Replicas { data, second }: Replicas, charter: &[u8]) -> io::Result<Self> {
        let (mut keeper, charter) =
            (Self { name, latest: Arc::default(), places: Vec::new() }, charter.to_vec());
        keeper.add(data, |_| true)?;
        keeper.add(second, move |second| second.has_charter(&charter) == Some(true))?;
        Ok(keeper)
    }

    fn add(&mut self, place: Replica, is_ours: impl Fn(&Replica) -> bool + Send + 'static) -> io::Result<()> {
        let (to, name, latest, mut saved) =
            (place.clone(), self.name.clone(), self.latest.clone(), Vec::new());
        let write = move || {
            loop {
                thread::park();
                let bytes = latest.lock().expect("a panic ends the daemon").clone();
                if bytes != saved && is_ours(&to) && to.save(&name, &bytes).is_ok() {
                    saved = bytes;
                }
            }
        };
        self.places
            .push((place, thread::Builder::new().name("notify".into()).spawn(write)?.thread().clone()));
        Ok(())
    }

    /// With no file, all before `since_s` is history. A route that can read neither file does not know what it has told,
    /// so it tells all of the recent audit log again.
    pub fn read(&self, since_s: u64) -> Memory {
        let (mut unread, mut found) =
            (Vec::from_iter(self.places.iter().map(|(place, _)| place)), Vec::new());
        for _ in 0..READS {
            unread.retain(|place| {
                let read = self.read_once(place).map(|memory| found.extend(memory));
                let file = place.path(&self.name);
                read.inspect_err(|error| tracing::warn!(%error, "cannot read {}", file.display())).is_err()
            });
            if unread.is_empty() {
                break;
            }
            thread::sleep(timers::READ_RETRY_INTERVAL);
        }
        let triggers = Triggers::since(if unread.is_empty() { since_s } else { 0 });
        let newest = found.into_iter().max_by_key(|memory| memory.revision);
        newest.unwrap_or(Memory { triggers, queue: Queue::default(), revision: 0 })
    }

    fn read_once(&self, place: &Replica) -> Result<Option<Memory>> {
        let file = place.path(&self.name);
        timed::briefly(move || match fs::read(file) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            bytes => Ok(Some(serde_json::from_slice(&bytes?)?)),
        })
    }

    /// Each call also tries a save that has failed again.
    pub fn save(&self, memory: &mut Memory) {
        let encode = |memory: &Memory| serde_json::to_vec(memory).expect("it is plain data");
        let mut latest = self.latest.lock().expect("a panic ends the daemon");
        if *latest != encode(memory) {
            memory.revision = memory.revision.saturating_add(1);
            *latest = encode(memory);
        }
        self.places.iter().for_each(|(_, writer)| writer.unpark());
    }
}
