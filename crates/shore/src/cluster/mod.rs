//! What a shore does as one of several. A shore that stands alone has no [`Cluster`], and does none of this.
//!
//! - `replication`: each shore's own log and ledger are kept equal to the [shared log](crate::log::shared).
//! - `archives`: the volumes that have left those logs are copied from shore to shore.
//! - `orders`: an order takes effect only by coming back from the shared log. Rollbacks do not wait for that.
//! - `confirming`, `strays`: when an order is safe from the loss of this shore, and records that no shore took.
//! - `revocations`: how a revocation reaches the other shores, and which of them have heard it.
//! - `reads`, `vouching`: how a shore proves that it has read the shared log, and that the log itself lacks nothing.
//! - `company`: the other shores that are known.
//! - `charge`: which shore leads, judges the fleet and signs the missing-report lists.
//! - `view`: what the operator is shown of the shores.

mod archives;
mod charge;
mod company;
mod confirming;
mod orders;
mod reads;
mod replication;
mod revocations;
mod strays;
mod view;
mod vouching;

use std::{collections::BTreeMap, time::Duration};

use driftnet_base::Time;
use driftnet_release::{Record, RecordId, Verified};

pub use self::reads::Patience;
pub(crate) use self::{
    charge::NewBoot,
    orders::Ending,
    replication::take_in,
    revocations::{announce_if_revocation, repeat_revocations},
};
use crate::{
    backhaul::{Input, Output, Standing},
    context::Context,
    keys::Membership,
    log::shared::SharedLog,
    signing::Signing,
};

#[derive(Default)]
pub(crate) struct Cluster {
    name: String,
    is_founder: bool,
    /// Since when every shore has been connected, and none has filled the empty log.
    unfilled_since: Option<Time>,
    log: SharedLog,
    /// Whether this run has ever read a complete log to its end.
    has_read_log: bool,
    /// Whether this run has, or an earlier one that left a bookmark.
    has_shared: bool,
    /// What this shore had when the shared log was last found to lack none of it.
    shared_up_to: Option<replication::Mark>,
    archives: archives::ArchiveCopier,
    orders: orders::Orders,
    unconfirmed: Vec<confirming::InForce>,
    /// The records that came without an entry and are not in the shared log, with when each came.
    heard: BTreeMap<RecordId, (Time, Verified<Record>)>,
    revocations: revocations::Revocations,
    vouching: vouching::Vouching,
    charge: charge::Charge,
    company: company::Company,
    /// The longest log that a connected shore has told of.
    longest_heard: u64,
    /// Whether this shore asks for the lead.
    wants_lead: bool,
}

impl Cluster {
    /// Counts this shore, and the others that it has heard since its start.
    pub fn count(&self) -> usize {
        1 + self.company.seen.len()
    }

    pub fn new(Membership { name, is_founder }: Membership) -> Self {
        Self { name, is_founder, ..Self::default() }
    }

    pub fn has_shared(&self) -> bool {
        self.has_shared
    }

    /// Call if an earlier run has read a shared log.
    pub fn note_shared_before(&mut self) {
        self.has_shared = true;
    }

    /// Has the shared log read at the next chance.
    pub fn read_now(&mut self) {
        self.log.read_now();
    }

    pub fn handle_suspension(&mut self, length: Duration) {
        self.log.run_lease_down(length);
    }

    /// Takes whatever the backhaul says of its connections.
    pub fn follow_links(&mut self, now: Time, input: &Input) {
        match *input {
            Input::Connected(peer) => {
                self.archives.handle_connected(peer);
                if peer.is_shore() {
                    self.charge.has_missed_reports = true;
                    self.company.note_connected(now, peer, None);
                }
            }
            Input::Disconnected(peer) => self.company.note_dropped(now, peer),
            _ => {}
        }
    }

    /// Takes the addresses of the shores that have not answered since the start.
    pub fn note_unanswered(&mut self, addresses: Vec<String>) {
        self.company.unanswered = addresses;
    }

    /// The next request to the shared log.
    pub fn poll_request(&mut self, cx: &Context) -> Option<Output> {
        let request = self.log.poll_request(cx.now, self.wants_lead)?;
        // Nothing can keep that shore out of etcd, and it would misread what this one writes there.
        let Some(name) = cx.backhaul.outdated_shore() else { return Some(Output::Log(request)) };
        self.log.handle_failure(format!(
            "{name} runs a release of Driftnet that is too old to share a log with; install 0.3.0 or later there, or stop it"
        ));
        None
    }

    /// Takes in what the connected shores have last said of themselves.
    pub fn review_company(&mut self, cx: &Context) {
        for (id, peer) in cx.backhaul.shores() {
            self.company.note_connected(cx.now, id, Some(&peer.name));
        }
        self.revocations.forget_old(cx.now);
        let longest = cx.backhaul.shores().map(|(_, peer)| peer.log_length).max().unwrap_or(0);
        if std::mem::replace(&mut self.longest_heard, longest) != longest && longest > self.log.length() {
            self.log.read_now();
        }
    }

    /// Whether this shore has proposed an entry that has yet to come back.
    pub fn has_draft(&self) -> bool {
        self.log.has_draft()
    }

    pub fn leads(&self, cx: &Context) -> bool {
        self.wants_lead && self.log.is_in_touch(cx.now) && self.log.leader == Some(cx.node.id())
    }

    /// What this shore tells the others of itself. `boot` is the one in its lists.
    pub fn standing(&self, cx: &Context, signing: &Signing, boot: u32) -> Standing {
        Standing {
            name: self.name.clone(),
            leads: self.leads(cx),
            boot: self.is_in_charge().then_some(boot),
            stands_by: cx.second_shore.leads(),
            // The others take a shore that is level with them to have merged.
            log_length: if self.shared_up_to.is_some() { self.log.length() } else { 0 },
            trouble: self.own_trouble(cx, signing),
            lacks_majority: !self.has_majority(cx.now),
        }
    }
}
