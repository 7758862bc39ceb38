//! Tells a person what shore cannot settle alone, through a command or a webhook.
//!
//! Each route has a thread that reads shore's status through the control socket, as any command would. The protocol
//! never waits for it, so a dead link to the outside delays no rollback, and no other route.
//!
//! A notification is sent at least once. One that was on its way when shore died is sent again, with the same `id`.

mod queue;
mod route;
mod triggers;

use std::{
    io,
    path::Path,
    thread,
    time::{Duration, Instant, UNIX_EPOCH},
};

use serde::{Deserialize, Serialize};

pub use self::route::{Route, Settings};
use self::{queue::Queue, triggers::Triggers};
use crate::{config::Config, control::Client, files, status::StationStatus};

const LOOK_EVERY: Duration = Duration::from_secs(2);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Notification {
    /// The same in every try, so that a receiver can drop repeats.
    pub id: String,
    pub kind: Kind,
    pub unix_s: u64,
    /// For a person. Chat services look for this name.
    pub text: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Kind {
    Recalled,
    RolloutComplete,
    InDoubt,
    NoModel,
    CouldNotRevert,
    SecondShore,
    Twins,
    Cloned,
    Test,
}

impl Notification {
    pub fn new(kind: Kind, unix_s: u64, text: String) -> Self {
        let id = blake3::hash(format!("{unix_s} {text}").as_bytes()).to_hex()[..16].to_owned();
        Self { id, kind, unix_s, text }
    }
}

/// What a route keeps in the data folder. It is one file, so that nothing is marked as seen without being queued.
#[derive(Serialize, Deserialize)]
struct Memory {
    triggers: Triggers,
    queue: Queue,
}

pub fn start(config: &Config) -> io::Result<()> {
    for route in Route::all(config) {
        let (shore, data, started_s) = (Client::new(config), config.data.clone(), unix_s());
        thread::Builder::new()
            .name("notify".into())
            .spawn(move || serve(&route, &shore, &data, started_s))?;
    }
    Ok(())
}

pub fn unix_s() -> u64 {
    UNIX_EPOCH.elapsed().unwrap_or_default().as_secs()
}

fn serve(route: &Route, shore: &Client, data: &Path, started_s: u64) {
    let file = data.join(format!("notify-{}.json", route.name));
    let mut saved = std::fs::read(&file).unwrap_or_default();
    let mut memory = serde_json::from_slice(&saved)
        .unwrap_or_else(|_| Memory { triggers: Triggers::since(started_s), queue: Queue::default() });
    loop {
        if let Ok(StationStatus { status, fleet: Some(fleet), .. }) = shore.status() {
            memory.queue.extend(memory.triggers.look(&fleet, &status.releases, Instant::now(), unix_s()));
        }
        // A full disk must not keep anyone from being woken, so this goes on whether or not it is saved.
        let bytes = serde_json::to_vec(&memory).expect("it is plain data");
        if bytes != saved && files::replace(&file, &bytes).is_ok() {
            saved = bytes;
        }
        let tried = memory.queue.try_next(Instant::now(), |notification| {
            let (name, id, result) = (route.name, notification.id.as_str(), route.send(notification));
            match &result {
                Ok(()) => tracing::info!(event = "notified", route = name, id),
                Err(reason) => tracing::warn!(event = "notify_failed", route = name, id, reason),
            }
            result.is_ok()
        });
        if !tried {
            thread::sleep(LOOK_EVERY);
        }
    }
}
