//! Tells a person what shore cannot settle alone, through a command or a webhook.
//!
//! Each route has a thread that reads shore's status through the control socket, as any command would. The protocol
//! never waits for it, so a dead link to the outside delays no rollback, and no other route.
//!
//! A notification is sent at least once. One that was on its way when shore died is sent again, with the same `id`.

mod chat;
mod doubts;
mod memory;
mod queue;
mod route;
mod timers;
mod triggers;
mod webhook;

use std::{
    io,
    sync::mpsc::{self, RecvTimeoutError},
    thread,
    time::Instant,
};

use anyhow::{Result, ensure};
use driftnet_control::{
    Client,
    status::{StationStatus, words},
};
use driftnet_host::{
    config::{Config, NO_ROUTE},
    replica::{Replica, Replicas},
    timed, unix_s,
};
use driftnet_release::TrackName;
use driftnet_store::Contents;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

pub use self::route::Route;
use self::{memory::Keeper, triggers::Triggers};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Notification {
    /// The ID is the same in every try, so that a receiver can drop repeats.
    pub id: String,
    pub kind: Kind,
    /// A notification that is about no track has the default track.
    #[serde(default)]
    pub track: TrackName,
    pub unix_s: u64,
    /// The message for a person to read.
    pub text: String,
    /// Every boat of a group, of which the text names only a few.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub boats: Vec<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Kind {
    Recalled,
    RolloutComplete,
    InDoubt,
    NoModel,
    CouldNotRevert,
    Unreverted,
    SecondShore,
    StageVoided,
    BytesLost,
    CannotGoOn,
    Twins,
    Cloned,
    ShoreInTrouble,
    Test,
}

impl Notification {
    pub fn new(kind: Kind, unix_s: u64, text: String) -> Self {
        Self::on_track(TrackName::DEFAULT, kind, unix_s, &text)
    }

    /// The ID comes from the time and the text, which every shore has alike if they are those of an entry.
    fn on_track(track: TrackName, kind: Kind, unix_s: u64, text: &str) -> Self {
        let text = words::on_track(track, text);
        Self { id: id_of(&format!("{unix_s} {text}")), kind, track, unix_s, text, boats: Vec::new() }
    }

    /// What a receiver is sent. Chat services show the field `text`, and it may hold a release's label.
    fn payload(&self) -> Value {
        let Self { id, kind, track, unix_s, text, boats } = self;
        let mut payload = json!({
            "id": id, "kind": kind, "track": track, "unix_s": unix_s, "text": chat::inert(text), "exact_text": text,
        });
        if !boats.is_empty() {
            payload["boats"] = json!(boats);
        }
        payload
    }
}

fn id_of(event: &str) -> String {
    blake3::hash(event.as_bytes()).to_hex()[..16].to_owned()
}

/// A route with no queue is either new, and should not tell of the past, or has lost its queue, and must. Each route
/// leaves a mark in the second place to tell the two apart. A blank second place proves nothing, so the past is told,
/// unless this shore has no entries: the past that it then reads from the shared log was the other shores' to tell.
pub fn start(config: &Config, shore: &Client, charter: &[u8], contents: &Contents) -> io::Result<()> {
    let may_have_lost_marks = contents.second_is_blank && !contents.notes.is_empty();
    for route in Route::all(config) {
        let keeper = Keeper::start(format!("notify-{}.json", route.name), Replicas::of(config), charter)?;
        let (shore, started_s) = (shore.clone(), unix_s());
        let (second, charter) = (Replica::at(&config.second), charter.to_vec());
        let run = move || {
            let mark = format!("notify-{}", route.name);
            let sought = second.path(&mark);
            let is_new =
                !may_have_lost_marks && timed::briefly(move || Ok(!sought.try_exists()?)).unwrap_or(false);
            if let Err(error) = second.keep_once_founded(mark, String::new(), charter) {
                tracing::warn!(%error, "cannot note the route in the second place");
            }
            serve(&route, &shore, &keeper, if is_new { started_s } else { 0 })
        };
        thread::Builder::new().name("notify".into()).spawn(run)?;
    }
    Ok(())
}

/// Sends a test by every route at once, and returns their names. An error says how each one fared.
pub fn test(routes: &[Route]) -> Result<Vec<String>> {
    ensure!(!routes.is_empty(), NO_ROUTE);
    let notification =
        Notification::new(Kind::Test, unix_s(), "This is a test from Driftnet's shore station.".into());
    let results: Vec<_> = thread::scope(|scope| {
        let tries: Vec<_> = routes.iter().map(|route| scope.spawn(|| route.send(&notification))).collect();
        tries.into_iter().map(|it| it.join().expect("a panic ends the program")).collect()
    });
    let outcomes = routes.iter().zip(&results).map(|(route, result)| match result {
        Ok(()) => format!("the {} took the test", route.name),
        Err(reason) => format!("the {} failed: {reason}", route.name),
    });
    ensure!(results.iter().all(Result::is_ok), outcomes.collect::<Vec<_>>().join("; "));
    Ok(routes.iter().map(|route| route.name.into()).collect())
}

fn serve(route: &Route, shore: &Client, keeper: &Keeper, since_s: u64) {
    let look = |triggers: &mut Triggers| {
        let tracks = shore.every_status().unwrap_or_default();
        let of_track = |StationStatus { status, fleet, .. }: StationStatus| {
            Some(triggers.of(status.track).look(&fleet?, &status.releases, Instant::now(), unix_s()))
        };
        tracks.into_iter().filter_map(of_track).flatten().collect::<Vec<_>>()
    };
    let mut memory = keeper.read(since_s);
    loop {
        memory.queue.extend(look(&mut memory.triggers));
        keeper.save(&mut memory);
        let mut found = Vec::new();
        let tried = memory.queue.try_next(Instant::now(), |notification| {
            // A boat's trouble can come and go while a try hangs.
            send(route, notification, || found.extend(look(&mut memory.triggers)))
        });
        memory.queue.extend(found);
        if !tried {
            thread::sleep(timers::POLL_INTERVAL);
        }
    }
}

/// Returns whether the notification was delivered.
fn send(route: &Route, notification: &Notification, mut meanwhile: impl FnMut() + Send) -> bool {
    let (sending, ended) = mpsc::channel::<()>();
    let result = thread::scope(|scope| {
        // If no thread can be had, the notification must still go.
        let _ = thread::Builder::new().spawn_scoped(scope, move || {
            while ended.recv_timeout(timers::POLL_INTERVAL) == Err(RecvTimeoutError::Timeout) {
                meanwhile();
            }
        });
        let _sending = sending;
        route.send(notification)
    });
    let (name, id) = (route.name, notification.id.as_str());
    match &result {
        Ok(()) => tracing::info!(event = "notified", route = name, id),
        Err(reason) => tracing::warn!(event = "notify_failed", route = name, id, reason),
    }
    result.is_ok()
}
