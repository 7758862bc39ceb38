//! What a shore that shares no log does when another is running too, as when a lost shore turns up after it was replaced.
//!
//! - Each missing-report list names the other shore that its signer last heard. A boot is drawn at the start, so a
//!   missing-report list that names this one was signed while this shore ran. No replay, and no missing-report list
//!   from before a restart, can do that.
//! - The shore of lower rank stands by. It takes no reports and judges nothing, so the other hears the whole fleet.
//!   Orders do not pass between shores. So it gives up its own rollout, and refuses what only the leader can do.
//! - Each forgets the other once no new missing-report list of its has come for a while.

use std::time::Duration;

use driftnet_base::{Time, seconds};
use driftnet_release::{MissingList, Signer, Stamp, TrackName, Version};

/// How often the shore that stands by signs a missing-report list, which the other answers with one of its own.
pub(crate) const REMIND_EVERY: Duration = seconds(30);
/// Several such exchanges in a row can be lost.
const FORGET_AFTER: Duration = seconds(120);

pub(crate) struct SecondShore {
    own: Signer,
    /// Of the last missing-report list that another shore signed.
    seen: Stamp,
    /// The other shore, and when it last proved that it is running.
    running: Option<(Signer, Time)>,
    /// The same time, which is never forgotten. The boats may have reported to the other until then.
    pub last_ran: Option<Time>,
}

impl SecondShore {
    pub fn new(boot: u32) -> Self {
        Self {
            own: Signer { boot, ..Signer::default() },
            seen: Stamp::default(),
            running: None,
            last_ran: None,
        }
    }

    /// Takes the latest missing-report list at sea, and the newest version that this shore has been told to stage.
    pub fn review(&mut self, now: Time, latest: Option<&MissingList>, staging: Option<Version>) {
        self.own.staging = staging;
        self.running.take_if(|(_, at)| now - *at >= FORGET_AFTER);
        let is_new = |list: &&MissingList| list.signer.boot != self.own.boot && list.stamp != self.seen;
        if let Some(&MissingList { stamp, signer, .. }) = latest.filter(is_new) {
            (self.seen, self.own.heard) = (stamp, signer.boot);
            if signer.heard == self.own.boot {
                (self.running, self.last_ran) = (Some((signer, now)), Some(now));
            }
        }
    }

    pub fn note_heard(&mut self, boot: u32) {
        self.own.heard = boot;
    }

    /// For this shore's missing-report lists.
    pub fn signer(&self) -> Signer {
        self.own
    }

    pub fn is_running(&self) -> bool {
        self.running.is_some()
    }

    /// Whether the other shore leads, and would even if this one were told to stage that version. Only the default
    /// track's versions bear on who leads.
    pub fn is_in_charge_of(&self, track: TrackName, version: Version) -> bool {
        let rank = Some(version).filter(|_| track.is_default());
        self.leads() && self.running.is_some_and(|(other, _)| other.staging >= rank)
    }

    /// Whether the other shore leads. The one that the operator is using does. Otherwise chance decides, in the same
    /// way at both.
    pub fn leads(&self) -> bool {
        let rank = |signer: Signer| (signer.staging, signer.boot);
        self.running.is_some_and(|(other, _)| rank(other) > rank(self.own))
    }
}
