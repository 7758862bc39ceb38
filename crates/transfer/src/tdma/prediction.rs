//! Where boats will stand when this round ends. The election runs on that, before it is so.

use driftnet_base::{BitSet, BoatId, Fraction, StreamId};

use super::{
    Claim, Needs, arrivals::Arrivals, plan::Plan, timers, timing::Timing, topology::Topology,
    utility::Utility,
};
use crate::Context;

/// A run is counted on once more than this many of its symbols are heard.
const MIN_HEARD: u32 = 8;
/// With less than this share arriving, a run is being jammed, and says nothing about the link.
const JAMMED: f64 = 0.15;

/// This boat's own prospects.
#[derive(Default)]
pub(super) struct Prediction {
    pub needs: Needs,
    /// The chunks that this boat will have to give.
    pub have: BitSet,
    /// The share of this round's symbols that has arrived, or zero if there is no clear figure.
    pub delivery: Fraction,
}

impl Prediction {
    pub fn new(cx: &Context, arrivals: &Arrivals, timing: &Timing, stream: StreamId, symbols: u16) -> Self {
        let round = &timing.round;
        let arriving =
            round.slot_at(timing.clock.read(cx.now).saturating_sub(timing.schedule.latency.into()));
        let lost = cx.radio.slowed(timers::RUN_STALLED_AFTER);
        let live =
            || arrivals.all().iter().filter(|run| run.heard > MIN_HEARD && cx.now - run.heard_at < lost);
        let (mut needs, mut have) = (Needs::default(), cx.chunks.offered(stream).cloned());
        for chunk in cx.chunks.asked_for(stream).into_iter().flat_map(BitSet::iter).map(|n| stream.chunk(n)) {
            let pace =
                live().filter(|run| run.chunk == Some(chunk)).map(|run| run.delivery()).fold(0.0, f64::max);
            match cx.chunks.missing(chunk).saturating_sub((pace * f64::from(round.slots - arriving)) as u16) {
                0 => have.iter_mut().for_each(|have| have.extend([chunk.number])),
                missing => {
                    needs.chunks.insert(chunk.number);
                    needs.partial.extend((missing < symbols / 10 * 9).then_some((chunk.number, missing)));
                }
            }
        }
        needs.partial.sort_by_key(|&(_, missing)| missing);
        needs.partial.truncate(Needs::MOST_PARTIAL);
        let long = arrivals.all().iter().filter(|run| run.span() > round.slots / 2);
        let delivery =
            long.map(|run| run.delivery()).filter(|&delivery| delivery > JAMMED).fold(0.0, f64::max);
        Self { needs, have: have.unwrap_or_default(), delivery: Fraction::floor(delivery) }
    }
}

/// A round begins, with `others` sending what they claimed, and perhaps this boat its `own` plan. A neighbour in range
/// of exactly one sender will get what that sends. Counting on it saves waiting to be told.
pub(super) fn predict_peers(
    topology: &mut Topology,
    others: &[(BoatId, Claim)],
    own: Option<&Plan>,
    utility: &Utility,
) {
    let total = own.map_or(0.0, Plan::total);
    for at in 0..topology.peers.len() {
        let id = topology.peers[at].id;
        let mut heard =
            others.iter().filter(|&&(sender, _)| sender == id || topology.are_adjacent(id, sender));
        let (first, second, peer) = (heard.next(), heard.next(), &mut topology.peers[at]);
        // Relays that always send together drown each other here, so a win must do for proof.
        if others.iter().any(|it| it.0 == id) {
            peer.unproven = 0;
        }
        match (own, first, second) {
            (None, Some(&(sender, claim)), None) => {
                if let Some(chunk) = peer.decodes(claim.chunk, claim.xor) {
                    peer.is_sent(Some(sender), chunk, utility.params.frames.into(), utility);
                }
            }
            (Some(plan), ..) if plan.guest.is_some() => {}
            (Some(plan), None, _) => plan.send_to(peer, utility),
            // The peer will be jammed, but the round was for its sake.
            (Some(plan), Some(_), _) => peer.progress.serve(plan.gains[at] / total, utility),
            _ => {}
        }
    }
}
