//! What shore does when it hears the lists of another that it is not connected to, which would split the boats' reports
//! between the two. A lone shore may have turned up after it was replaced, or the backhaul between several may be cut.
//!
//! - Each missing-report list names the other shore that its signer last heard. A boot is drawn at the start, so a
//!   missing-report list that names this one was signed while this shore ran. No replay, and no missing-report list
//!   from before a restart, can do that.
//! - The shore of lower rank stands by. It judges nothing, and takes reports only if the backhaul has a way to the
//!   other, which therefore hears the whole fleet.
//!   But a lone shore that has itself staged the version on trial goes on judging that, by the reports that come its way.
//!   Orders do not pass between lone shores. So such a shore gives up its own rollout, and refuses what only the leader can do.
//! - Each forgets the other once no new missing-report list of its has come for a while.

use driftnet_base::Time;
use driftnet_release::{ListAuthor, MissingList, Stamp, TrackName, Version};

use crate::timers::SECOND_SHORE_TIMEOUT;

/// The rank of the leader of several shores. It never stands by, even for one whose last list says that it led.
pub(crate) const LEADER: Option<Version> = Some(Version(u32::MAX));

pub(crate) struct SecondShore {
    own: ListAuthor,
    is_alone: bool,
    /// The stamp of the last missing-report list that another shore signed.
    seen: Stamp,
    /// The other shore, and when it last proved that it is running.
    running: Option<(ListAuthor, Time)>,
    /// When another shore last proved that it was running, even if that shore is now forgotten. The boats may have
    /// reported to the other until then.
    pub last_ran: Option<Time>,
}

impl SecondShore {
    pub fn new(boot: u32, is_alone: bool) -> Self {
        Self {
            own: ListAuthor { boot, ..ListAuthor::default() },
            is_alone,
            seen: Stamp::default(),
            running: None,
            last_ran: None,
        }
    }

    /// Takes the latest missing-report list at sea, and the newest version that this shore has been told to stage.
    pub fn review(&mut self, now: Time, latest: Option<&MissingList>, staging: Option<Version>) {
        self.own.staging = staging;
        self.running.take_if(|(_, at)| now - *at >= SECOND_SHORE_TIMEOUT);
        let is_new = |list: &&MissingList| list.signer.boot != self.own.boot && list.stamp != self.seen;
        if let Some(&MissingList { stamp, signer, .. }) = latest.filter(is_new) {
            (self.seen, self.own.heard) = (stamp, signer.boot);
            let is_highest =
                self.running.is_none_or(|(known, _)| known.boot == signer.boot || rank(signer) > rank(known));
            if signer.heard == self.own.boot && (is_highest || self.is_alone) {
                (self.running, self.last_ran) = (Some((signer, now)), Some(now));
            }
        }
    }

    /// Call at a shore that is not in charge. What it hears meanwhile says nothing of who runs once it takes charge.
    pub fn ignore(&mut self, latest: Stamp) {
        self.seen = latest;
        self.running = None;
    }

    /// How this shore names itself in its missing-report lists.
    pub fn signer(&self) -> ListAuthor {
        self.own
    }

    /// Whether a shore is running that shares no log with this one.
    pub fn is_running(&self) -> bool {
        self.is_alone && self.running.is_some()
    }

    /// Whether the other shore leads, and would even if this one were told to stage that version. Only the default
    /// track's versions bear on who leads.
    pub fn is_in_charge_of(&self, track: TrackName, version: Version) -> bool {
        let rank = Some(version).filter(|_| track.is_default());
        self.is_alone && self.leads() && self.running.is_some_and(|(other, _)| other.staging >= rank)
    }

    /// Whether the other shore leads. The one that the operator is using does. Otherwise chance decides, in the same
    /// way at both.
    pub fn leads(&self) -> bool {
        self.own.staging != LEADER && self.running.is_some_and(|(other, _)| rank(other) > rank(self.own))
    }
}

fn rank(signer: ListAuthor) -> (Option<Version>, u32) {
    (signer.staging, signer.boot)
}
