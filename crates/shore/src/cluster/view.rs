//! What the operator is shown of the shores, and the alerts about them.

use driftnet_base::Time;
use driftnet_release::{Part, Release, TrackName};

use super::{Cluster, company::Company};
use crate::{
    context::Context,
    findings::{Alert, Trouble},
    signing::Signing,
    timers::SHORE_ALERT_DELAY,
    view::ShoreView,
};

impl Cluster {
    pub fn has_majority(&self, now: Time) -> bool {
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

    /// Every shore, this one first, with the deltas that each holds of the track.
    pub fn shores(&self, cx: &Context, signing: &Signing, track: TrackName, now: Time) -> Vec<ShoreView> {
        let mut deltas = cx.node.deltas_to_keep();
        deltas.retain(|(release, _)| release.track() == track);
        let whole = |release: &Release, held| {
            (held >= usize::from(release.layout(Part::Delta).chunks())).then_some(release.version)
        };
        let here = ShoreView {
            name: self.name.clone(),
            is_here: true,
            leads: self.leads(cx),
            unreachable_s: None,
            trouble: self.own_trouble(cx, signing),
            lacks_majority: !self.has_majority(now),
            log_error: (!self.has_majority(now)).then(|| self.why_no_majority()),
            has_shared_all: self.has_shared_all(cx),
            has_revoked: Vec::new(),
            is_history_awaited: false,
            holds: deltas.iter().filter_map(|(release, held)| whole(release, held.len())).collect(),
        };
        let keeps_dropping = |id| self.company.keeps_dropping(now, id);
        let connected = cx.backhaul.shores().map(|(id, peer)| ShoreView {
            name: peer.name.clone(),
            leads: peer.leads,
            trouble: keeps_dropping(id).then_some(Trouble::Unreachable).or(peer.trouble),
            lacks_majority: peer.lacks_majority,
            has_revoked: self.revocations.heard_by(id),
            holds: deltas.iter().filter_map(|(it, _)| whole(it, cx.backhaul.chunks_at(id, it))).collect(),
            ..ShoreView::default()
        });
        let Company { seen, unanswered, .. } = &self.company;
        let lost = seen.iter().filter(|(id, _)| cx.backhaul.shores().all(|(other, _)| other != **id));
        let lost = lost.map(|(&id, seen)| (&seen.name, seen.at, keeps_dropping(id)));
        let unreachable = lost.chain(unanswered.iter().map(|address| (address, cx.started, false)));
        let unreachable = unreachable.map(|(name, since, keeps_dropping)| ShoreView {
            name: name.clone(),
            unreachable_s: Some((now - since).as_secs()),
            trouble: (keeps_dropping || now - since >= SHORE_ALERT_DELAY).then_some(Trouble::Unreachable),
            ..ShoreView::default()
        });
        [here].into_iter().chain(connected).chain(unreachable).collect()
    }

    /// Whether a client that can choose among several shores should be content with this one.
    pub fn is_fit_for_orders(&self, cx: &Context, signing: &Signing, now: Time) -> bool {
        self.has_majority(now) && unfitness(cx, signing).is_none()
    }

    pub fn alerts(&self, cx: &Context, signing: &Signing, now: Time) -> Vec<Alert> {
        // This shore's own disk and key have alerts of their own.
        let shores = self
            .shores(cx, signing, TrackName::DEFAULT, now)
            .into_iter()
            .filter(|it| !it.is_here || unfitness(cx, signing).is_none());
        let members = self.company.silent_members.iter().filter(|_| self.has_majority(now));
        let members = members.filter(|(_, since)| now - **since >= SHORE_ALERT_DELAY);
        let members = members.map(|(address, _)| Alert::Shore {
            name: format!("the etcd member at {address}"),
            trouble: Trouble::Unreachable,
        });
        shores
            .filter_map(|ShoreView { name, trouble, .. }| Some(Alert::Shore { name, trouble: trouble? }))
            .chain(members)
            .collect()
    }

    pub(super) fn own_trouble(&self, cx: &Context, signing: &Signing) -> Option<Trouble> {
        let log = &self.log;
        let since = log.current_as_of.filter(|_| log.is_complete).unwrap_or(cx.started);
        unfitness(cx, signing).or((cx.now - since >= SHORE_ALERT_DELAY).then_some(Trouble::NoMajority))
    }
}

/// Why this shore should leave the lead to another.
pub(super) fn unfitness(cx: &Context, signing: &Signing) -> Option<Trouble> {
    cx.lacks_rollout_key()
        .then_some(Trouble::NoRolloutKey)
        .or(signing.lasting_failure().map(|_| Trouble::SignerFails))
        .or(cx.node.cannot_save().map(|_| Trouble::CannotSave))
}
