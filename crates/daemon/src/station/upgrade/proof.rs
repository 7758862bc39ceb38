//! How a daemon on trial proves its slot: by a fresh signed answer from shore, with every detector running. If other boats
//! depended on this one, it must also hear that shore's word still reaches them, on each radio that some of them need.

use driftnet_host::own_tracks::track_of;
use driftnet_launcher::protocol::{ToLauncher, Trial};
use driftnet_node::Node;
use driftnet_release::{BoatId, TrackName};

use super::Launcher;
use crate::station::detector::Exit;

const NO_SIGN: &str = "the detector gave no sign of running";
const LOAD_FAILED: &str = "`activate` failed";

/// Whether a trial that ended for this reason may have ended for a detector's own fault.
pub fn blames_a_detector(reason: &str) -> bool {
    reason == NO_SIGN || reason.starts_with(LOAD_FAILED)
}

pub struct SlotProof {
    pub track: TrackName,
    /// The slot has passed a trial before, and a rollback has sent the boat back to it.
    is_a_return: bool,
    is_in_contact: bool,
    hops: Option<u8>,
    is_answered: bool,
    /// `None` once the node is waiting for them.
    dependants: Option<Vec<Vec<BoatId>>>,
    last_said: Option<ToLauncher>,
}

impl SlotProof {
    pub fn new(trial: &Trial, dependants: Vec<Vec<BoatId>>) -> Self {
        let (track, is_a_return) = (track_of(trial.slot.kind), trial.contact_s == Trial::NO_CONTACT);
        Self {
            track,
            is_a_return,
            is_in_contact: false,
            hops: None,
            is_answered: false,
            dependants: Some(dependants),
            last_said: None,
        }
    }

    /// Tells the launcher what is still lacking, or that the slot is to be kept.
    pub fn review(&mut self, node: &mut Node, launcher: &Launcher, detectors_run: bool) {
        self.is_answered |= self.is_a_return || node.has_answer(self.track);
        node.ask_shore(self.track, !self.is_answered);
        // The list with the answer was signed during this trial, so no neighbour has it from before.
        if let Some(dependants) = self.dependants.take_if(|_| self.is_answered) {
            node.await_one_of_each(dependants);
        }
        if std::mem::replace(&mut self.hops, node.hops_to_shore()) != self.hops {
            // The boats behind this one may be on trial too, and have lost their way to shore with its restart.
            node.greet_soon();
        }
        // No restart keeps shore's list, so one can come only from a boat whose radio is still right.
        if !self.is_in_contact && (node.latest_list().0.is_some() || self.hops.is_some()) {
            self.is_in_contact = true;
            launcher.tell(ToLauncher::InContact);
        }
        let message = match () {
            () if self.is_a_return => ToLauncher::Keep,
            () if !self.is_answered => ToLauncher::Lacking("shore did not answer".into()),
            () if node.awaits_a_neighbour() => ToLauncher::Lacking("the boat relayed nothing".into()),
            () if !detectors_run => ToLauncher::Lacking(NO_SIGN.into()),
            () => ToLauncher::Keep,
        };
        if self.last_said.replace(message.clone()).as_ref() != Some(&message) {
            launcher.tell(message);
        }
    }

    /// Takes the end of each of the detectors' commands. A failed load is an error, which ends the trial at once,
    /// because the detector may be off until the boat has gone back.
    pub fn note(&self, Exit { call, result, .. }: &Exit) -> Result<(), String> {
        match result {
            Err(failure) if call.hook.loads() => Err(format!("{LOAD_FAILED}: {failure}")),
            _ => Ok(()),
        }
    }
}
