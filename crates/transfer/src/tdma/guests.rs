//! A schedule is begun for one delta, its *host*. Whole models and small deltas ride in the same rounds as *guests*, so a
//! backlog needs no second clock, and keeps a cap's rests. A beacon names the guests that its sender wants. Each is planned
//! for as the host is, but weighs less, and the election is told only that a claim is for some guest.

use std::collections::BTreeMap;

use driftnet_base::{BoatId, StreamId};

use super::{
    Beacon, Config, Needs, Params, arrivals::Arrivals, delegates, guard, peer::Peer, plan::Plan,
    prediction::Prediction, timing::Timing, topology::Topology, utility::Utility,
};
use crate::{Context, Stream};

/// A beacon names this many guests at most, and their sets of chunks take no more than so many bytes.
const MOST_NAMED: usize = 3;
const ROOM: usize = 1024;
/// The weights of a small delta's listeners span this many factors of e. Those of a model's lie above them, since a
/// boat that needs one is furthest behind, and span this many more. The host's listeners begin where they end.
const DELTA_SPAN: f64 = 12.0;
const MODEL_SPAN: f64 = 4.0;

/// Only streams that this boat knows have an entry, and only its peers are listeners.
#[derive(Default)]
pub(super) struct Guests(BTreeMap<StreamId, Guest>);

struct Guest {
    utility: Utility,
    /// Brings its weights below the host's.
    scale: f64,
    /// The neighbours that have named it, each with its needs and its progress in this stream alone.
    listeners: Vec<Peer>,
}

/// What this boat expects to lack of the guests that it wants, most urgent first.
pub(super) fn needs(cx: &Context, arrivals: &Arrivals, timing: &Timing) -> Vec<(StreamId, Needs)> {
    let predict = |&id: &StreamId| {
        let stream = cx.chunks.stream(id).filter(|it| id != timing.schedule.stream && it.can_be_a_guest())?;
        Some((id, Prediction::new(cx, arrivals, timing, id, stream.layout.usual.needed).needs))
    };
    let mut room = ROOM;
    let fits = |(_, needs): &(_, Needs)| {
        let size = needs.chunks.iter().last().map(|last| usize::from(last / 8));
        size.and_then(|size| room.checked_sub(size)).inspect(|&left| room = left).is_some()
    };
    cx.chunks.wanted().iter().filter_map(predict).filter(fits).take(MOST_NAMED).collect()
}

impl Guests {
    /// A listener is served the first guest that it has `named` and that this boat has anything of.
    pub fn hear(&mut self, cx: &Context, host: &Utility, peer: &mut Peer, named: &[(StreamId, Needs)]) {
        peer.wants_a_guest = !named.is_empty();
        let listeners = self.0.values_mut().flat_map(|guest| &mut guest.listeners);
        listeners.filter(|it| it.id == peer.id).for_each(|listener| listener.needs = Needs::default());
        for (id, needs) in named.iter().take(MOST_NAMED) {
            let Some(stream) = cx.chunks.stream(*id).filter(|it| it.can_be_a_guest()) else { continue };
            let Guest { utility, listeners, .. } =
                self.0.entry(*id).or_insert_with(|| Guest::new(host, stream));
            let at = listeners.binary_search_by_key(&peer.id, |it| it.id).unwrap_or_else(|at| {
                listeners.insert(at, Peer::new(peer.id));
                at
            });
            (listeners[at].subtree, listeners[at].unproven) = (peer.subtree, peer.unproven);
            let (is_delegate, delivery) = (peer.is_delegate, peer.delivery.this_round().unwrap_or_default());
            listeners[at]
                .hear(&Beacon { needs: needs.clone(), is_delegate, delivery, ..Beacon::default() }, utility);
            if listeners[at].weight > 0.0 && needs.chunks.count_common(&stream.have) > 0 {
                break;
            }
        }
    }

    /// The best plan for any guest, with its gains in the order of the topology's peers.
    pub fn plan(
        &self,
        cx: &Context,
        topology: &Topology,
        arrivals: &Arrivals,
        timing: &Timing,
    ) -> Option<Plan> {
        let plans = self.0.iter().map(|(&id, Guest { utility, scale, listeners })| {
            let have = Prediction::new(cx, arrivals, timing, id, utility.symbols).have;
            let plan = Plan::new(listeners, &have, timing.round.slots, utility);
            let gain = |peer: &Peer| {
                let at = listeners.binary_search_by_key(&peer.id, |it| it.id);
                at.map_or(0.0, |at| plan.gains[at] * scale)
            };
            Plan { guest: Some(id), gains: topology.peers.iter().map(gain).collect(), ..plan }
        });
        plans.max_by(|a, b| a.total().total_cmp(&b.total()))
    }

    /// As for the host. The boats that name the guest are few of the `speakers`, and so stand for as few of the crowd.
    pub fn chance_to_volunteer(
        &self,
        cx: &Context,
        config: &Config,
        (id, needs): &(StreamId, Needs),
        speakers: &[&Peer],
    ) -> Option<f64> {
        let listeners = self.0.get(id).into_iter().flat_map(|guest| &guest.listeners);
        let beside: Vec<_> = listeners.filter(|it| speakers.iter().any(|peer| peer.id == it.id)).collect();
        let crowd = cx.neighbours.crowd() * (beside.len() + 1) / (speakers.len() + 1);
        delegates::chance_to_volunteer(config, cx.id, &needs.chunks, &beside, crowd)
    }

    /// This boat is about to send its `plan`, to those listeners that are not `jammed`.
    pub fn send(&mut self, plan: &Plan, is_jammed: impl Fn(BoatId) -> bool) {
        if let Some(Guest { utility, listeners, .. }) = plan.guest.and_then(|id| self.0.get_mut(&id)) {
            listeners.iter_mut().filter(|it| !is_jammed(it.id)).for_each(|it| plan.send_to(it, utility));
        }
    }

    pub fn next_round(&mut self, cx: &Context, topology: &Topology, arrivals: &Arrivals, host: &Utility) {
        self.0.retain(|&id, Guest { utility, listeners, .. }| {
            let Some(stream) = cx.chunks.stream(id) else { return false };
            *utility = Utility { first_lack: utility.first_lack, ..Guest::new(host, stream).utility };
            listeners.retain(|listener| topology.get(listener.id).is_some());
            listeners.iter_mut().for_each(|it| it.end_round(|boat| guard::showed(arrivals, boat), utility));
            true
        });
    }
}

impl Guest {
    /// Its chunks take as many frames for each symbol as the host's do. Only a delta's can be XORed.
    fn new(host: &Utility, stream: &Stream) -> Self {
        let (span, chunks) =
            (if stream.is_delta { DELTA_SPAN } else { MODEL_SPAN }, f64::from(stream.layout.chunks));
        let config = Config {
            lag: host.config.lag.min(span / chunks),
            xor_coding: host.config.xor_coding && stream.is_delta,
            ..host.config
        };
        let frames =
            f64::from(host.params.frames) / f64::from(host.symbols) * f64::from(stream.layout.usual.needed);
        let params = Params { frames: frames as u16, ..host.params };
        let utility = Utility::new(host.now, config, stream, params);
        let scale =
            if stream.is_delta { (-DELTA_SPAN - MODEL_SPAN).exp() } else { utility.weight(chunks).recip() };
        Self { utility, scale, listeners: Vec::new() }
    }
}
