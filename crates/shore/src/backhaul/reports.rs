//! How a report reaches every shore, even where the backhaul does not join each station to each shore.
//!
//! - Each station tells its peers its [`Links`], and sends the reports that it hears by radio to those shores.
//! - A station that is sent a report passes it on to the shores that have not been sent it. The report then names all that
//!   have. That set grows with each shore on the way, so no report can circle.
//! - A gateway's link may be dear. So a shore uses one only for a shore that neither it nor its neighbours ashore reach.

use std::{collections::BTreeSet, iter};

use bytes::Bytes;
use driftnet_base::{MAX_DATAGRAM, Time, TokenBucket};
use driftnet_node::Node;
use driftnet_release::BoatId;
use serde::{Deserialize, Serialize};

use super::{Backhaul, Body, Peer};
use crate::timers::{GATEWAY_REPORT_BURST, GATEWAY_REPORT_INTERVAL};

/// Stations whose way to a judge has gone take each other's word for one, until the count passes this.
const MOST_HOPS: u8 = 8;

/// Where a station can send a report. One on 0.4.0 does not say, and passes on none that it is sent.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Links {
    shores: BTreeSet<BoatId>,
    /// How many connections lie between the station and another that judges: one that is in charge, and does not stand by.
    hops_to_judge: Option<u8>,
}

/// Keeps a captured gateway from filling the links between the shores.
pub(super) struct Allowance(TokenBucket);

impl Default for Allowance {
    fn default() -> Self {
        Self(TokenBucket::new(GATEWAY_REPORT_BURST))
    }
}

impl Backhaul {
    /// Whether the reports that this station takes get to another shore that judges them.
    pub fn reaches_a_judge(&self) -> bool {
        self.hops_to_judge().is_some()
    }

    fn hops_to_judge(&self) -> Option<u8> {
        let beyond = |peer: &Peer| match &peer.standing {
            Some(standing) if standing.boot.is_some() && !standing.stands_by => Some(0),
            _ => peer.links.as_ref()?.hops_to_judge,
        };
        let peers = self.peers.iter().filter(|(id, peer)| peer.takes_reports || !id.is_shore());
        peers.filter_map(|(_, peer)| beyond(peer)).min().filter(|&hops| hops < MOST_HOPS).map(|hops| hops + 1)
    }

    fn takers(&self) -> impl Iterator<Item = (BoatId, &Peer)> {
        self.peers.iter().filter(|(_, peer)| peer.takes_reports).map(|(&id, peer)| (id, peer))
    }

    pub(super) fn tell_links(&mut self) {
        let shores = self.takers().map(|(id, _)| id).collect();
        let links = Links { shores, hops_to_judge: self.hops_to_judge() };
        for (&id, peer) in self.peers.iter_mut().filter(|(_, peer)| peer.links_sent.as_ref() != Some(&links))
        {
            peer.links_sent = Some(links.clone());
            self.out.send(id, Body::Links(links.clone()));
        }
    }

    /// Takes a report that this station has heard by radio, or has written.
    pub(super) fn send_report(&mut self, own: BoatId, report: &Bytes) {
        for peer in self.next_stops(own, &mut BTreeSet::new()) {
            self.out.send(peer, Body::Report(report.clone()));
        }
    }

    /// Takes a report from a peer. One that does not name the shores that were `told` has gone to all in that peer's links.
    pub(super) fn handle_report(
        &mut self,
        now: Time,
        node: &mut Node,
        from: BoatId,
        report: Bytes,
        told: Option<BTreeSet<BoatId>>,
    ) {
        node.hear_report(report.clone());
        let Some(sender) = self.peers.get_mut(&from).filter(|_| report.len() <= MAX_DATAGRAM) else { return };
        if !from.is_shore() && !sender.allowance.0.take(now, GATEWAY_REPORT_INTERVAL) {
            return;
        }
        let mut told = told.unwrap_or_else(|| sender.linked_shores().collect());
        told.insert(from);
        told.retain(|it| it.is_shore());
        for peer in self.next_stops(node.id(), &mut told) {
            let body = match self.peers[&peer].links {
                Some(_) => Body::PassedReport { report: report.clone(), told: told.clone() },
                None => Body::Report(report.clone()),
            };
            self.out.send(peer, body);
        }
    }

    /// The peers to which a report must go next. The shores among them are added to `told`, and so is this one.
    fn next_stops(&self, own: BoatId, told: &mut BTreeSet<BoatId>) -> Vec<BoatId> {
        told.extend(iter::once(own).filter(|it| it.is_shore()));
        let mut stops = Vec::from_iter(self.takers().map(|(id, _)| id).filter(|&id| told.insert(id)));
        let mut served = told.clone();
        served.extend(self.takers().flat_map(|(_, peer)| peer.linked_shores()));
        for (&id, gateway) in self.peers.iter().filter(|(id, _)| !id.is_shore()) {
            let before = served.len();
            served.extend(gateway.linked_shores());
            stops.extend((served.len() > before).then_some(id));
        }
        stops
    }
}

impl Peer {
    fn linked_shores(&self) -> impl Iterator<Item = BoatId> {
        self.links.iter().flat_map(|it| &it.shores).copied().filter(|it| it.is_shore())
    }
}
