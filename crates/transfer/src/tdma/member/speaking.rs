//! A member's part in each step of an election: whether it speaks, what it plans and claims, and its beacons.

use driftnet_base::{Fraction, MAX_DATAGRAM, crowd};

use super::{DUTY_WAIT_ROUNDS, IDLE_BUT_FOR_GUESTS, Member, STALLED_ROUNDS};
use crate::tdma::{
    Beacon, Message,
    arrivals::Arrivals,
    delegates, duty_cycle,
    election::{Election, Situation},
    guard::Rumours,
    guests::{self, Guests},
    peer::Peer,
    phase::PHASES,
    plan::Plan,
    prediction::Prediction,
    topology::Topology,
};
use crate::{Class, Context, Payload, payload::Room};

/// About this many beacons in step 0 describe the schedule, for newcomers.
const DESCRIPTIONS: f64 = 8.0;
/// About this many beacons describe it in a later step, while it is news.
const NEWS_BEACONS: f64 = 2.0;
/// The quota is this while a change is announced. The news must cross every strait before it is due, and a boat may
/// need it from two others.
const CHANGE_BEACONS: f64 = 6.0;
/// Step 0 has failed if fewer than one speaker in this many was heard.
const FEW_HEARD: usize = 8;
/// The most speakers that step 0 has room for.
const FIRST_STEP_CAPACITY: usize = 64;
/// About this many boats claim the round after step 0 has failed. The symbols of more would jam the next election too.
const BLIND_CLAIMS: f64 = 2.0;
/// A volunteer goes on for this many elections, and so does a delegate that steps down, so that the rest know.
const VOLUNTEER_ROUNDS: u8 = 2;
/// The share of a delegate's beacons in step 0 that also say whom it hears and feeds.
const INTRODUCTIONS: f64 = 0.5;
/// The bonus for a sender that is being fed in this round. Chunks then move on at once, and relays fall into step.
const RELAY_POINTS: i16 = 22;
/// The bonus for a sender at the distance from shore that the round's [phase](crate::tdma::phase) favours.
const PHASE_POINTS: i16 = 108;
/// The bonus for a sender whose round it is by the [timetable](crate::tdma::timetable). It is as much as five chunks of lag.
const TIMETABLE_POINTS: i16 = 192;
/// The phase favours a plan only if this share of its utility is for boats further from shore.
const MIN_OUTWARD_SHARE: f64 = 0.25;
/// Bytes that a beacon's frame leaves for its signature.
const ROOM_TO_SIGN: usize = 200;
/// A signed beacon takes about as much air as this many plain ones, so a wary boat sends that many times fewer. A crowd
/// that overflowed its slots would drown the relay beyond it, which most of the crowd cannot hear.
const SIGNED_BEACON_COST: f64 = 1.8;

impl Member {
    pub(super) fn open_election(&mut self, cx: &mut Context) {
        self.election = Election::new(cx.id, cx.position);
        self.rumours = Rumours::default();
        self.utility.is_outpaced = cx.chunks.is_outpaced();
        self.timer.await_step(cx.rng, &self.timing.round, self.timing.clock.read(cx.now), 0);
        cx.air.set_control_slots(Some(self.timing.control_slots(cx.now)));
    }

    pub(super) fn take_step(
        &mut self,
        cx: &mut Context,
        topology: &Topology,
        arrivals: &Arrivals,
        step: usize,
    ) {
        let steps = self.timing.round.steps().count();
        self.election.step = step;
        self.election.steps_left = steps.saturating_sub(step + 1);
        let is_delegate = topology.role.is_delegate || self.timing.coordinator.is_some();
        self.speaks = is_delegate || self.volunteers_for > 0;
        if step > 0 && !self.speaks && !self.election.own.state.is_claimed {
            // A listener has nothing to say or decide until the election closes.
            self.timing.age_news();
            return self.timer.await_step(
                cx.rng,
                &self.timing.round,
                self.timing.clock.read(cx.now),
                step + 1,
            );
        }
        let heard = topology.speakers().filter(|peer| peer.silent == 0).count();
        let bids_were_heard = heard * FEW_HEARD >= topology.speakers().count().min(FIRST_STEP_CAPACITY);
        // A boat that restarts during a release joins in the middle of an election, and knows no rival yet.
        let is_blind = topology.is_new() && self.since.joined == 0 && self.timing.coordinator.is_none();
        let may_claim = step > 0
            && !is_blind
            && (is_delegate
                || self.speaks && (self.since.heard > STALLED_ROUNDS || self.plan.guest.is_some()))
            && (bids_were_heard || cx.speaks(BLIND_CLAIMS / steps as f64));
        self.deliberate(cx, topology, arrivals, may_claim);
        // Only a fleet that always signs its talk has slots that are long enough for the proofs.
        let cost = if cx.is_wary && !self.config.signed_talk { SIGNED_BEACON_COST } else { 1.0 };
        let (now, beacons) = (self.timing.clock.read(cx.now), self.beacons(cx, topology) / cost);
        self.timer.take_step(cx.rng, &self.timing.round, now, step, beacons);
        if step > 0 {
            self.timing.age_news();
        }
        cx.air.set_control_slots(Some(self.timing.control_slots(cx.now)));
    }

    /// How many beacons to send in this step, on average.
    fn beacons(&self, cx: &Context, topology: &Topology) -> f64 {
        let (config, crowd) = (&self.config, topology.speakers().count());
        if !self.speaks {
            let quota = if self.election.step == 0 { config.idle_beacons } else { 0.0 };
            return crowd::share(quota, cx.neighbours.crowd()).min(1.0);
        }
        if self.election.step == 0 {
            let quota = (crowd as f64).max(config.fewest_first_beacons).min(config.most_first_beacons);
            return topology.part_of(quota);
        }
        let part =
            |has_reason, quota, most: f64| if has_reason { topology.part_of(quota).min(most) } else { 0.0 };
        let news = if self.timing.schedule.next.is_some() { CHANGE_BEACONS } else { NEWS_BEACONS };
        let news = if self.timing.coordinator.is_some() { f64::MAX } else { news };
        (self.election.beacons(config, topology, &self.prediction.needs.chunks))
            .max(part(self.needs_changed, config.changed_needs_beacons, 1.0))
            .max(part(self.timing.is_news(), news, 2.0))
    }

    /// Brings the prediction, the plan and the claim up to date.
    pub(super) fn deliberate(
        &mut self,
        cx: &mut Context,
        topology: &Topology,
        arrivals: &Arrivals,
        may_claim: bool,
    ) {
        let prediction = Prediction::new(cx, arrivals, &self.timing, self.stream(), self.utility.symbols);
        self.needs_changed |= prediction.needs.chunks != self.prediction.needs.chunks;
        self.prediction = prediction;
        if self.has_guests() {
            let needs = guests::needs(cx, arrivals, &self.timing);
            self.needs_changed |= !needs
                .iter()
                .map(|it| &it.needs.chunks)
                .eq(self.guest_needs.iter().map(|it| &it.needs.chunks));
            self.guest_needs = needs;
        }
        self.plan = self.best_plan(cx, topology, arrivals);
        if self.slow_disk.keeps_to_a_chunk() && self.plan.total() == 0.0 {
            self.slow_disk.let_go();
            self.plan = self.best_plan(cx, topology, arrivals);
        }
        let is_reading = self.slow_disk.keeps_to_a_chunk() && !self.prepare_next_turn(cx);
        if is_reading && self.election.step == 0 {
            note!(cx, "not_sent", "slow_disk", chunk = self.plan.main().chunk);
        }
        let (plan, utility) = (&self.plan, &self.utility);
        let most_jammed = self
            .duty_cycle
            .most_jammed(&topology.peers, utility)
            .filter(|_| self.since.heard.min(self.since.won) <= DUTY_WAIT_ROUNDS);
        let had_claimed = self.election.own.state.is_claimed;
        let offered = if is_reading || self.timing.is_out_of_step(1) { &Plan::default() } else { plan };
        let bonus =
            self.bonus(cx, topology) - duty_cycle::handicap(&self.config, cx.chunks.resent(self.stream()));
        self.election.decide(Situation { topology, plan: offered, utility, most_jammed, may_claim, bonus });
        match (had_claimed, self.election.obstacle) {
            (false, None) => {
                note!(cx, "claim", "", step = self.election.step, score = self.election.own.score)
            }
            (true, Some(obstacle)) => note!(cx, "withdrawal", obstacle, step = self.election.step),
            _ => {}
        }
        if plan.guest.is_some() {
            return self.since.anyone_gave = self.since.anyone_gave.min(IDLE_BUT_FOR_GUESTS);
        }
        for (peer, _) in topology.peers.iter().zip(&plan.gains).filter(|&(_, &gain)| gain > 0.0) {
            self.since.gave = 0;
            self.since.anyone_gave = 0;
            if !peer.is_deaf(utility) {
                self.since.served = 0;
            }
        }
    }

    /// The points that keep relays in step: for passing a chunk on at once, and for being in phase.
    fn bonus(&self, cx: &Context, topology: &Topology) -> i16 {
        let for_relaying = if self.since.fed == 0 { RELAY_POINTS } else { 0 };
        if self.timetable.is_some() {
            return for_relaying + if self.is_timetabled_next(cx.id) { TIMETABLE_POINTS } else { 0 };
        }
        let hops = cx.neighbours.hops();
        let outward = topology.peers.iter().zip(&self.plan.gains).filter(|(peer, _)| peer.hops > hops);
        // A boat that would only mend a hole at the relay beside it must not take that relay's round.
        let is_in_phase = self.timing.round.phase_after(1) == Some(hops % PHASES)
            && outward.map(|(_, gain)| gain).sum::<f64>() >= MIN_OUTWARD_SHARE * self.plan.total();
        for_relaying + if is_in_phase { PHASE_POINTS } else { 0 }
    }

    /// The plan with the most utility, whether for the host or for a guest.
    fn best_plan(&self, cx: &Context, topology: &Topology, arrivals: &Arrivals) -> Plan {
        if self.is_visitor() {
            return Plan::default();
        }
        let mut have = self.slow_disk.allows(self.stream(), &self.prediction.have);
        if cx.chunks.first_radio_sends_all(self.stream()) {
            // The listeners will get the newest chunks from this boat anyway, so this radio only mends what they miss.
            have = have.iter().take(have.len().saturating_sub(self.config.left_to_the_first)).collect();
        }
        let host = Plan::new(&topology.peers, &have, self.timing.round.slots, &self.utility);
        let guest = self
            .guests
            .as_ref()
            .and_then(|guests| guests.plan(cx, topology, arrivals, &self.timing, &self.slow_disk));
        guest.filter(|it| it.total() > host.total()).unwrap_or(host)
    }

    fn beacon(&self, cx: &mut Context, topology: &Topology) -> Beacon {
        let (is_first_step, own) = (self.election.step == 0, self.election.own);
        // One strait that misses a change of parameters cuts off all that is behind it.
        let warns = self.timing.schedule.next.is_some() && (is_first_step || own.state.is_claimed);
        let has_not_joined = |peer: &Peer| peer.is_presumed && peer.silent > 0 && peer.is_delegate;
        let invites = topology.peers.iter().any(has_not_joined) || self.timing.is_renewal_overdue();
        let describes =
            self.timing.is_news() || warns || is_first_step && (invites || topology.speaks(cx, DESCRIPTIONS));
        let [one_hop, two_hop] = self.election.claims_to_repeat(&self.config, topology);
        Beacon {
            tag: self.timing.schedule.tag(),
            clock: self.timing.clock.read(cx.now) / Beacon::TICK,
            is_delegate: topology.role.is_delegate,
            ttl: if self.since.gave <= 1 { 2 } else { u8::from(self.since.neighbour_gave <= 1) },
            idle: self.since.anyone_gave,
            // A sender that shares the air leaves slots empty, which would pass for loss.
            delivery: if self.slowdowns.slow_sender.is_some() {
                Fraction::ZERO
            } else {
                self.prediction.delivery
            },
            worst_delivery: self.worst_delivery.get(),
            needs: self.prediction.needs.clone(),
            own,
            one_hop,
            two_hop,
            gap: self.slowdowns.suspect.map(|it| it.gap),
            schedule: (describes && !self.is_visitor()).then_some(self.timing.schedule),
        }
    }

    pub(super) fn send_beacon(&mut self, cx: &mut Context, topology: &Topology) {
        let is_first_step = self.election.step == 0;
        let beacon = self.beacon(cx, topology);
        let timetable = self.timetable_to_tell(cx.id, &beacon);
        self.needs_changed = false;
        self.election.bid = self.election.own.score;
        let class = if is_first_step { Class::Beacon } else { Class::Control };
        let beacon = Payload::new(&Message::Beacon(Box::new(beacon)));
        note!(
            cx,
            "beacon",
            "",
            step = self.election.step,
            bytes = beacon.frame_len(),
            speakers = topology.speakers().count()
        );
        // Nobody has a volunteer's list beforehand. Without it, senders that are hidden from each other would aim at it at once.
        let chance = if topology.role.is_delegate { INTRODUCTIONS } else { f64::from(self.speaks) };
        let introduces = is_first_step && cx.rng.f64() < chance;
        let introduction = introduces.then(|| topology.introduction(&self.config, cx.neighbours));
        let guests =
            (!self.guest_needs.is_empty()).then(|| Payload::new(&Message::Guests(self.guest_needs.clone())));
        let mut room = Room((MAX_DATAGRAM - ROOM_TO_SIGN).saturating_sub(beacon.frame_len()));
        let others = guests.into_iter().chain(timetable).chain(introduction.into_iter().flatten());
        let others = others.filter(|it| room.take(it.frame_len()));
        cx.air.send(class, None, [beacon].into_iter().chain(others).collect());
    }

    /// Call as an election closes, when the others' needs are fresh.
    pub(super) fn consider_volunteering(&mut self, cx: &mut Context, topology: &Topology) {
        // Boats further out are often needier, and are served by other senders.
        let is_beside_us = |peer: &&Peer| {
            !cx.neighbours.is_further_out(peer.id) && peer.silent == 0 && !peer.is_deaf(&self.utility)
        };
        let speakers: Vec<_> = topology.speakers().filter(is_beside_us).collect();
        let (needs, crowd) = (&self.prediction.needs.chunks, cx.neighbours.crowd());
        let chance = delegates::chance_to_volunteer(&self.config, cx.id, needs, &speakers, crowd);
        let for_a_guest =
            |(guests, needs): (&Guests, _)| guests.chance_to_volunteer(cx, &self.config, needs, &speakers);
        let chance =
            chance.or_else(|| self.guests.as_ref().zip(self.guest_needs.first()).and_then(for_a_guest));
        // Few boats hold a model. The longer nobody sends it, the likelier it is that no other can.
        let is_needed = self.plan.guest.is_some() && topology.peers.iter().all(|peer| peer.bid == 0);
        let chance = chance.or(is_needed.then(|| f64::from(self.since.heard).exp2() / crowd as f64));
        self.volunteers_for = self.volunteers_for.saturating_sub(1);
        if topology.role.is_delegate {
            self.volunteers_for = VOLUNTEER_ROUNDS;
        } else if chance.is_some_and(|chance| self.volunteers_for > 0 || cx.rng.f64() < chance) {
            note!(cx, "volunteer", "");
            self.volunteers_for = VOLUNTEER_ROUNDS;
        }
    }
}
