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

use std::collections::BTreeMap;

use driftnet_base::Time;
use driftnet_release::{BoatId, Record, RecordId, Verified};

pub use self::reads::Patience;
use super::Shore;
use crate::{
    backhaul::{Body, Input, Message, Output, Standing},
    keys::Membership,
    log::shared::SharedLog,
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
    pub has_shared: bool,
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
    pub fn shores(&self) -> usize {
        1 + self.company.seen.len()
    }

    pub fn new(Membership { name, is_founder }: Membership) -> Self {
        Self { name, is_founder, ..Self::default() }
    }

    fn handle_connected(&mut self, now: Time, peer: BoatId) {
        self.archives.handle_connected(peer);
        if peer.is_shore() {
            self.charge.has_missed_reports = true;
            self.company.note_connected(now, peer, None);
        }
    }
}

impl Shore {
    pub(crate) fn handle_backhaul(&mut self, now: Time, input: Input) {
        self.listen();
        self.node.set_time(now);
        self.now = now;
        let needs_review = match (input, &mut self.cluster) {
            (Input::Log(reply), Some(_)) => return self.handle_log_reply(reply),
            (Input::Unanswered(addresses), Some(cluster)) => return cluster.company.unanswered = addresses,
            (Input::Message(from, Message(Body::Archive(message))), Some(_)) if from.is_shore() => {
                return self.handle_archive_message(from, message);
            }
            (Input::Message(from, Message(Body::Revoked(note))), Some(_)) if from.is_shore() => {
                self.handle_revoked(from, note);
                true
            }
            (Input::Message(from, Message(Body::Countdowns(counts))), Some(_)) if from.is_shore() => {
                return self.counting.countdowns.merge(now, counts);
            }
            (input, cluster) => {
                match (&input, cluster) {
                    (&Input::Connected(peer), Some(cluster)) => cluster.handle_connected(now, peer),
                    (&Input::Disconnected(peer), Some(cluster)) => cluster.company.note_dropped(now, peer),
                    _ => {}
                }
                if matches!(input, Input::Message(from, Message(Body::InStep)) if !from.is_shore()) {
                    self.recovery.note_equal_records();
                }
                let meets_a_shore = matches!(input, Input::Connected(peer) if peer.is_shore());
                let needs_review = self.backhaul.handle(now, &mut self.node, input);
                if meets_a_shore && self.cluster.is_some() {
                    self.repeat_revocations();
                }
                needs_review
            }
        };
        self.listen();
        if needs_review {
            self.review_peers();
        }
    }

    pub(crate) fn poll_backhaul(&mut self) -> Option<Output> {
        self.drop_own_draft_after_failure();
        self.backhaul.poll_output().or_else(|| {
            let cluster = self.cluster.as_mut()?;
            let request = cluster.log.poll_request(self.now, cluster.wants_lead)?;
            // Nothing can keep that shore out of etcd, and it would misread what this one writes there.
            let Some(name) = self.backhaul.outdated_shore() else { return Some(Output::Log(request)) };
            cluster.log.handle_failure(format!(
                "{name} runs a release of Driftnet that is too old to share a log with; install 0.3.0 or later there, or stop it"
            ));
            None
        })
    }

    /// Does whatever is due towards the shared log, other shores and gateways.
    pub(crate) fn review_peers(&mut self) {
        if let Some(cluster) = &mut self.cluster {
            for (id, peer) in self.backhaul.shores() {
                cluster.company.note_connected(self.now, id, Some(&peer.name));
            }
            cluster.revocations.forget_old(self.now);
            let longest = self.backhaul.shores().map(|(_, peer)| peer.log_length).max().unwrap_or(0);
            if std::mem::replace(&mut cluster.longest_heard, longest) != longest
                && longest > cluster.log.length()
            {
                cluster.log.read_now();
            }
            self.found_log_again_if_lost();
            self.review_vouching();
            self.review_charge();
            self.review_orders();
            self.review_archives();
        }
        let standing = self.standing();
        self.backhaul.review(self.now, &mut self.node, standing);
    }

    /// Whether this shore may now decide something by itself that the others must agree on, such as the next stage.
    pub(crate) fn may_steer(&self) -> bool {
        self.cluster
            .as_ref()
            .is_none_or(|it| self.leads() && !it.log.has_draft() && self.desk.queue.is_empty())
    }

    pub(crate) fn leads(&self) -> bool {
        let holds_lease = |log: &SharedLog| log.is_in_touch(self.now) && log.leader == Some(self.node.id());
        self.cluster.as_ref().is_some_and(|it| it.wants_lead && holds_lease(&it.log))
    }

    fn standing(&self) -> Option<Standing> {
        let cluster = self.cluster.as_ref()?;
        Some(Standing {
            name: cluster.name.clone(),
            leads: self.leads(),
            boot: self.is_in_charge().then(|| self.reports.boot()),
            stands_by: self.second_shore.leads(),
            // The others take a shore that is level with them to have merged.
            log_length: if cluster.shared_up_to.is_some() { cluster.log.length() } else { 0 },
            trouble: self.own_trouble(),
            lacks_majority: !cluster.has_majority(self.now),
        })
    }

    fn cluster(&mut self) -> &mut Cluster {
        self.cluster.as_mut().expect("only one of several shores comes here")
    }
}
