//! Whether a boat may have forgotten a rollback at its last boot, which it may if no place takes a write.
//!
//! `recover` and the daemon find that out, and note it for `guard`, which may write nothing. The doubt lasts until a
//! daemon has met a station. A place that fails later in a boot raises none, since [memory](crate::unsaved) then keeps the rollbacks.

use std::time::Duration;

use driftnet_node::Node;
use driftnet_store::{Contents, DETECTORS, Memo, Place, Reading};
use serde::{Deserialize, Serialize};

use crate::{
    boot_notes::{BootNotes, FOLDER},
    config::Config,
    data::{Data, SECOND_PLACE},
    replica::boot_clock::this_boot,
    timed,
};

pub const REFUSAL: &str = "no disk takes a write, so this boat may have forgotten a rollback of this version, which was on \
                           trial; `driftnet boat` starts the detector on an older one until it meets a station";
/// How long each place has for one small write. A disk that is only busy should not cost the boat its version.
const WRITE_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(PartialEq, Serialize, Deserialize)]
enum Note {
    InDoubt,
    Settled,
}

/// The part of [`DETECTORS`] that says in which boot it was saved.
#[derive(Deserialize)]
struct Saved {
    boot: String,
}

/// A doubt that has yet to be settled.
pub struct Unproven(BootNotes);

impl Unproven {
    /// Call once a boat's places are open. If there is a doubt, the contents name the versions that it is about.
    pub fn find(config: &Config, Data { store, contents, .. }: &mut Data) -> Option<Self> {
        if !contents.has_trials() {
            return None;
        }
        let takes_a_write = |place| {
            let test = store.takes_a_write(place);
            timed::within(WRITE_TIMEOUT, || Ok(test())).unwrap_or(false)
        };
        let notes = notes_of(config);
        match last_note(&notes) {
            Some(Note::Settled) => return None,
            Some(Note::InDoubt) => {}
            None if was_written_in_this_boot(config) => return None,
            None if [Place::Data, Place::Second].into_iter().any(takes_a_write) => return None,
            None => note(&notes, Note::InDoubt),
        }
        contents.doubt_trials();
        Some(Self(notes))
    }

    /// As [`find`](Self::find), by what that has noted.
    pub fn recall(config: &Config, contents: &mut Contents) {
        if contents.has_trials() && last_note(&notes_of(config)) == Some(Note::InDoubt) {
            contents.doubt_trials();
        }
    }

    /// Returns whether the doubt is over. No disk is involved, so this never waits.
    pub fn settle(&self, node: &Node) -> bool {
        (!node.is_unproven()).then(|| note(&self.0, Note::Settled)).is_some()
    }
}

/// Whether a detector must not start by itself on this version of a track. With no `activate_folder`, the boat could load no other.
pub fn bars(config: &Config, contents: &Contents, version: driftnet_release::Version) -> bool {
    let commands = config.tracks.get(&contents.factory.track());
    contents.unproven.contains(&version) && commands.is_some_and(|it| it.activate_folder.is_some())
}

fn notes_of(config: &Config) -> BootNotes {
    BootNotes::of(config).about("unproven")
}

fn last_note(notes: &BootNotes) -> Option<Note> {
    notes.read().max_by_key(|it| *it == Note::Settled)
}

fn note(notes: &BootNotes, note: Note) {
    if let Err(error) = notes.replace(&note) {
        tracing::warn!(%error, "cannot note in {FOLDER} whether this boat may have forgotten a rollback");
    }
}

fn was_written_in_this_boot(config: &Config) -> bool {
    let copies = Memo::<Saved>::read_each([&config.data, &config.second], DETECTORS, SECOND_PLACE);
    this_boot()
        .is_ok_and(|boot| copies.iter().any(|it| matches!(it, Reading::Found(it) if it.value.boot == boot)))
}
