//! What the operator is shown of the shores, and the alerts about them.

use driftnet_base::Time;
use driftnet_release::{Part, Release};

use super::{Cluster, company::Company};
use crate::{
    findings::{Alert, Trouble},
    shore::Shore,
    timers::SHORE_ALERT_DELAY,
    view::ShoreView,
};

impl Cluster {
    pub(super) fn has_majority(&self, now: Time) -> bool {
        self.log.is_in_touch(now) && self.log.is_complete
    }

    pub(super) fn why_no_majority(&self) -> String {
        match &self.log.failure {
            Some((_, why)) => why.clone(),
            None if self.log.current_as_of.is_some() && !self.log.is_complete => {
                "the log is empty until a shore with the fleet's history fills it; if none is left, start every shore, with a \
                 boat in range of the one named `shore`".into()
            }
            None => "the log has not answered in time".into(),
        }
    }
}

impl Shore {
    /// Every shore, this one first. A shore that stands alone lists none.
    pub(crate) fn shores(&self, now: Time) -> Vec<ShoreView> {
        let Some(cluster) = &self.cluster else { return Vec::new() };
        let mut deltas = self.node.deltas_to_keep();
        deltas.retain(|(release, _)| release.track() == self.track);
        let whole = |release: &Release, held| {
            (held >= usize::from(release.layout(Part::Delta).chunks())).then_some(release.version)
        };
        let here = ShoreView {
            name: cluster.name.clone(),
            is_here: true,
            leads: self.leads(),
            unreachable_s: None,
            trouble: self.own_trouble(),
            lacks_majority: !cluster.has_majority(now),
            log_error: (!cluster.has_majority(now)).then(|| cluster.why_no_majority()),
            has_shared_all: self.has_shared_all(cluster),
            has_revoked: Vec::new(),
            holds: deltas.iter().filter_map(|(release, held)| whole(release, held.len())).collect(),
        };
        let keeps_dropping = |id| cluster.company.keeps_dropping(now, id);
        let connected = self.backhaul.shores().map(|(id, peer)| ShoreView {
            name: peer.name.clone(),
            leads: peer.leads,
            trouble: keeps_dropping(id).then_some(Trouble::Unreachable).or(peer.trouble),
            lacks_majority: peer.lacks_majority,
            has_revoked: cluster.revocations.heard_by(id),
            holds: deltas.iter().filter_map(|(it, _)| whole(it, self.backhaul.chunks_at(id, it))).collect(),
            ..ShoreView::default()
        });
        let Company { seen, unanswered, .. } = &cluster.company;
        let lost = seen.iter().filter(|(id, _)| self.backhaul.shores().all(|(other, _)| other != **id));
        let lost = lost.map(|(&id, seen)| (&seen.name, seen.at, keeps_dropping(id)));
        let unreachable = lost.chain(unanswered.iter().map(|address| (address, self.started, false)));
        let unreachable = unreachable.map(|(name, since, keeps_dropping)| ShoreView {
            name: name.clone(),
            unreachable_s: Some((now - since).as_secs()),
            trouble: (keeps_dropping || now - since >= SHORE_ALERT_DELAY).then_some(Trouble::Unreachable),
            ..ShoreView::default()
        });
        [here].into_iter().chain(connected).chain(unreachable).collect()
    }

    /// Whether a client that can choose among several shores should be content with this one.
    pub(crate) fn is_fit_for_orders(&self, now: Time) -> bool {
        self.cluster.as_ref().is_none_or(|cluster| cluster.has_majority(now) && self.unfitness().is_none())
    }

    /// The names of the boats that are connected to this shore by the backhaul.
    pub(crate) fn gateways(&self) -> Vec<String> {
        let member = |id| self.credentials.roster.member(self.node.ledger().trust(), id);
        self.backhaul.peers().filter_map(member).map(|boat| boat.name.clone()).collect()
    }

    pub(crate) fn shore_alerts(&self, now: Time) -> impl Iterator<Item = Alert> {
        // This shore's own disk and key have alerts of their own.
        let shores = self.shores(now).into_iter().filter(|it| !it.is_here || self.unfitness().is_none());
        let members =
            self.cluster.iter().filter(|it| it.has_majority(now)).flat_map(|it| &it.company.silent_members);
        let members = members.filter(|(_, since)| now - **since >= SHORE_ALERT_DELAY);
        let members = Vec::from_iter(members.map(|(address, _)| Alert::Shore {
            name: format!("the etcd member at {address}"),
            trouble: Trouble::Unreachable,
        }));
        shores
            .filter_map(|ShoreView { name, trouble, .. }| Some(Alert::Shore { name, trouble: trouble? }))
            .chain(members)
    }

    pub(super) fn own_trouble(&self) -> Option<Trouble> {
        let log = &self.cluster.as_ref()?.log;
        let since = log.current_as_of.filter(|_| log.is_complete).unwrap_or(self.started);
        self.unfitness().or((self.now - since >= SHORE_ALERT_DELAY).then_some(Trouble::NoMajority))
    }

    /// Why this shore should leave the lead to another.
    pub(super) fn unfitness(&self) -> Option<Trouble> {
        self.lacks_rollout_key()
            .then_some(Trouble::NoRolloutKey)
            .or(self.signer_failure().map(|_| Trouble::SignerFails))
            .or(self.node.cannot_save().map(|_| Trouble::CannotSave))
    }
}
