//! A schedule is begun for one delta, its *host*. Whole models and small deltas ride in the same rounds as *guests*, so a
//! backlog needs no second clock, and keeps a cap's rests. With each beacon a boat names the guests that it wants. Each is
//! planned for as the host is, but weighs less, and the election is told only that a claim is for some guest.

use std::collections::BTreeMap;

use driftnet_base::{BoatId, StreamId};

use super::{
    Beacon, Config, GuestNeeds, Needs, Params, arrivals::Arrivals, delegates, guard, peer::Peer, plan::Plan,
    prediction::Prediction, slow_disk::SlowDisk, timing::Timing, topology::Topology, utility::Utility,
};
use crate::{Context, Stream, payload::Room};

/// A boat names this many guests at most.
const MAX_NAMED: usize = 3;
/// The most bytes that their sets of chunks may take.
const ROOM: usize = 1024;
/// The weights of a model's listeners span this many factors of e. They lie just below the host's, since a boat that
/// needs a model is furthest behind.
const MODEL_SPAN: f64 = 4.0;
/// The span of a guest delta's weights, which lie below a model's. A delta that can wait is a whole span lower again.
const DELTA_SPAN: f64 = 90.0;
/// A delta's listener weighs by all the chunks that it lacks of any delta, up to this many. Otherwise a boat that had just
/// begun the next delta would outbid all who were still finishing this one.
const MAX_BACKLOG: u16 = 128;
/// However few listeners a plan suits, it counts as suiting this share of them, and so stays near its span.
const MIN_SUITED: f64 = 0.05;

/// The guests, by stream and by whether it can wait. Only streams that this boat knows are here, and only its peers
/// listen.
#[derive(Default)]
pub(super) struct Guests(BTreeMap<(StreamId, bool), Guest>);

struct Guest {
    utility: Utility,
    /// Brings the guest's weights to their place below the host's.
    scale: f64,
    /// The neighbours that have named the guest, by rising number, with their needs and their progress in this stream
    /// alone.
    listeners: Vec<Peer>,
}

/// What this boat expects to lack of the guests that it wants, most urgent first.
pub(super) fn needs(cx: &Context, arrivals: &Arrivals, timing: &Timing) -> Vec<GuestNeeds> {
    let predict = |&id: &StreamId| {
        let stream = cx.chunks.stream(id).filter(|it| id != timing.schedule.stream && it.can_be_a_guest())?;
        let needs = Prediction::new(cx, arrivals, timing, id, stream.layout.usual.needed).needs;
        Some(GuestNeeds { stream: id, can_wait: stream.can_wait, needs, queued: own_queued(cx, stream) })
    };
    let mut room = Room(ROOM);
    let fits = |it: &GuestNeeds| !it.needs.chunks.is_empty() && room.take_for(&it.needs.chunks);
    cx.chunks.wanted().iter().filter_map(predict).filter(fits).take(MAX_NAMED).collect()
}

/// The chunks that this boat lacks of deltas other than this guest.
fn own_queued(cx: &Context, guest: &Stream) -> u16 {
    cx.chunks.backlog().saturating_sub(guest.want.len()).min(most_queued(guest).into()) as u16
}

fn most_queued(guest: &Stream) -> u16 {
    if guest.is_delta { MAX_BACKLOG - guest.layout.chunks } else { 0 }
}

impl Guests {
    /// A listener is served the first guest that it has `named` and that this boat has anything of.
    pub fn hear(&mut self, cx: &Context, host: &Utility, peer: &mut Peer, named: &[GuestNeeds]) {
        peer.wants_a_guest = !named.is_empty();
        let listeners = self.0.values_mut().flat_map(|guest| &mut guest.listeners);
        listeners.filter(|it| it.id == peer.id).for_each(|listener| listener.needs = Needs::default());
        for &GuestNeeds { stream: id, can_wait, ref needs, queued } in named.iter().take(MAX_NAMED) {
            let Some(stream) = cx.chunks.stream(id).filter(|it| it.can_be_a_guest()) else { continue };
            let guest = self.0.entry((id, can_wait)).or_insert_with(|| Guest::new(host, stream, can_wait));
            guest.utility.own_queued = own_queued(cx, stream);
            if guest.hear(peer, needs, queued.min(most_queued(stream))) > 0.0
                && needs.chunks.count_common(&stream.have) > 0
            {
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
        slow_disk: &SlowDisk,
    ) -> Option<Plan> {
        let plans = self.0.iter().map(|(&(id, _), guest)| {
            let have = Prediction::new(cx, arrivals, timing, id, guest.utility.symbols).have;
            let have = slow_disk.allows(id, &have);
            let plan = Plan::new(&guest.listeners, &have, timing.round.slots, &guest.utility);
            let scale = guest.scale * guest.tidiness(&plan, timing.round.slots);
            let gain = |peer: &Peer| guest.place(peer.id).map_or(0.0, |at| plan.gains[at] * scale);
            Plan { guest: Some(id), gains: topology.peers.iter().map(gain).collect(), ..plan }
        });
        plans.max_by(|a, b| a.total().total_cmp(&b.total()))
    }

    /// The chance to volunteer for a guest. The boats that name it are few of the `speakers`, and so stand for as few
    /// of the crowd.
    pub fn chance_to_volunteer(
        &self,
        cx: &Context,
        config: &Config,
        own: &GuestNeeds,
        speakers: &[&Peer],
    ) -> Option<f64> {
        let listeners =
            self.0.get(&(own.stream, own.can_wait)).into_iter().flat_map(|guest| &guest.listeners);
        let beside: Vec<_> = listeners.filter(|it| speakers.iter().any(|peer| peer.id == it.id)).collect();
        let crowd = cx.neighbours.crowd() * (beside.len() + 1) / (speakers.len() + 1);
        delegates::chance_to_volunteer(config, cx.id, &own.needs.chunks, &beside, crowd)
    }

    /// This boat is about to send its `plan`, which will reach the listeners that are not jammed.
    pub fn send(&mut self, plan: &Plan, is_jammed: impl Fn(BoatId) -> bool) {
        for (_, Guest { utility, listeners, .. }) in
            self.0.iter_mut().filter(|(key, _)| plan.guest == Some(key.0))
        {
            listeners.iter_mut().filter(|it| !is_jammed(it.id)).for_each(|it| plan.send_to(it, utility));
        }
    }

    pub fn end_round(&mut self, cx: &Context, topology: &Topology, arrivals: &Arrivals, host: &Utility) {
        self.0.retain(|&(id, can_wait), Guest { utility, listeners, .. }| {
            let Some(stream) = cx.chunks.stream(id) else { return false };
            *utility =
                Utility { first_lack: utility.first_lack, ..Guest::new(host, stream, can_wait).utility };
            listeners.retain(|listener| topology.get(listener.id).is_some());
            listeners.iter_mut().for_each(|it| it.end_round(|boat| guard::showed(arrivals, boat), utility));
            true
        });
    }
}

impl Guest {
    /// A guest's chunks take as many frames for each symbol as the host's do. Only a delta's can be XORed, and the
    /// phase does not steepen its weights.
    fn new(host: &Utility, stream: &Stream, can_wait: bool) -> Self {
        let (chunks, symbols) = (f64::from(stream.layout.chunks), f64::from(stream.layout.usual.needed));
        let config = Config {
            lag: host.config.lag.min(if stream.is_delta {
                DELTA_SPAN / f64::from(MAX_BACKLOG)
            } else {
                MODEL_SPAN / chunks
            }),
            xor_coding: host.config.xor_coding && stream.is_delta,
            ..host.config
        };
        let frames = (f64::from(host.params.frames) / f64::from(host.symbols) * symbols) as u16;
        let utility = Utility::new(host.now, config, stream, Params { frames, phase: None, ..host.params });
        let scale = match stream.is_delta {
            true => (-MODEL_SPAN - DELTA_SPAN * if can_wait { 2.0 } else { 1.0 }).exp(),
            false => utility.weight(chunks).recip(),
        };
        Self { utility, scale, listeners: Vec::new() }
    }

    /// Favours a plan that suits all of the listeners, as the election does for the host.
    fn tidiness(&self, plan: &Plan, slots: u32) -> f64 {
        let weight: f64 =
            self.listeners.iter().filter(|it| !it.needs.chunks.is_empty()).map(|it| it.weight).sum();
        (plan.total() / weight / f64::from(slots)).max(MIN_SUITED).powf(self.utility.config.tidiness)
    }

    fn place(&self, boat: BoatId) -> Result<usize, usize> {
        self.listeners.binary_search_by_key(&boat, |listener| listener.id)
    }

    /// Returns the peer's weight as a listener.
    fn hear(&mut self, peer: &Peer, needs: &Needs, queued: u16) -> f64 {
        let at = self.place(peer.id).unwrap_or_else(|at| {
            self.listeners.insert(at, Peer::new(peer.id));
            at
        });
        let (listener, delivery) = (&mut self.listeners[at], peer.delivery.this_round().unwrap_or_default());
        listener.subtree = peer.subtree;
        listener.unproven = peer.unproven;
        listener.queued = queued;
        let beacon =
            Beacon { needs: needs.clone(), is_delegate: peer.is_delegate, delivery, ..Beacon::default() };
        listener.hear(&beacon, &self.utility);
        listener.weight
    }
}
