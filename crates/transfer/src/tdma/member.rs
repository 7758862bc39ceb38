//! One boat's way through a schedule's rounds: its turn to send, if it won one, and the election of the next.

use driftnet_base::{BitSet, BoatId, ChunkId, Fraction, MAX_DATAGRAM, StreamId, Time, TokenBucket, crowd};

use super::{
    Beacon, Config, Gap, GuestNeeds, Message, Needs,
    arrivals::Arrivals,
    beacons::BeaconTimer,
    delegates,
    delivery::WorstDelivery,
    duty_cycle::DutyCycle,
    election::{Election, Situation},
    guard::{self, PromiseCheck, Rumours},
    guests::{self, Guests},
    interferers::{Interferer, Interferers},
    limits,
    peer::Peer,
    plan::Plan,
    prediction::{Prediction, predict_peers},
    slow_start::SlowStart,
    timing::{Heard, Timing},
    topology::Topology,
    transmit::{self, Turn},
    utility::Utility,
};
use crate::{Class, Context, Payload, pull::Advert};

/// About this many beacons describe the schedule, for newcomers: in step 0, and in a later step while it is news.
const DESCRIPTIONS: f64 = 8.0;
const NEWS_BEACONS: f64 = 2.0;
/// News of a change must cross every strait before it is due, and a boat may need it from two others.
const CHANGE_BEACONS: f64 = 6.0;
/// A new schedule is announced this many times.
const ANNOUNCEMENTS: u64 = 4;
/// Boats that have finished stay in the schedule, to pass on its lease, until it has been idle everywhere for this
/// many rounds. That news travels at least a hop a round.
pub(super) const IDLE_AFTER: u8 = 20;
/// A boat that has only a guest to give counts as having been idle for this many.
const IDLE_BUT_FOR_GUESTS: u8 = IDLE_AFTER / 2;
/// Step 0 has failed if fewer than one in this many neighbours were heard, of at most as many as it has room for.
/// Only a few boats then claim the round, or their symbols would jam the next election too.
const FEW_HEARD: usize = 8;
const ROOM: usize = 64;
const BLIND_CLAIMS: f64 = 2.0;
/// A boat is starved after this many rounds without any symbol, or this many leases without a useful one. The second
/// is long, since a schedule that is busy with needier boats is doing right.
const DESERTED_AFTER: u8 = 12;
const HUNGRY_AFTER: f64 = 4.0;
/// After this many turns in a row in which no symbol was ready, the disk is too slow for the schedule. The boat then
/// takes only one turn in so many, since a boat that has a turn answers no pull.
const EMPTY_TURNS: u8 = 3;
const TURNS_LET_PASS: u8 = 8;
/// A volunteer goes on for this many elections, and so does a delegate that steps down, so that the rest know.
const VOLUNTEER_FOR: u8 = 2;
/// Few boats know whom a volunteer would jam. So it claims only after this many rounds in which nobody has sent.
const STALLED_AFTER: u8 = 3;
/// From this step on few claims change, so a boat that has one gets its symbols ready.
const PREPARE_FROM: usize = 4;
/// Bytes that a beacon's frame leaves for its signature.
const ROOM_TO_SIGN: usize = 200;
/// Under a cap, the share of the time that talk in the rests may take before a sender leaves slots empty to make up for it.
const FREE_TALK: f64 = 0.005;
/// A round that we reach this late, in microseconds, was slept through.
const OVERSLEPT: u64 = 200_000;

pub(super) struct Member {
    config: Config,
    pub timing: Timing,
    utility: Utility,
    /// `None` if it carries only its host.
    guests: Option<Guests>,
    promises: PromiseCheck,
    worst_delivery: WorstDelivery,
    duty_cycle: DutyCycle,
    air_for_talk: TokenBucket,
    since: Since,
    pub deadline: Time,

    /// Elections in which this boat is still to volunteer.
    volunteers_for: u8,

    // The election of the next round.
    speaks: bool,
    timer: BeaconTimer,
    prediction: Prediction,
    guest_needs: Vec<GuestNeeds>,
    needs_changed: bool,
    plan: Plan,
    election: Election,
    rumours: Rumours,

    // This round.
    has_won: bool,
    pub turn: Option<Turn>,
    /// The neighbours that have a turn which this boat will not be able to hear.
    pub drowned: Vec<BoatId>,
    empty_turns: u8,
    /// The sender that this round's turn might be slowed by, and whether it has been.
    suspect: Option<Interferer>,
    is_slowed: bool,
    /// A neighbour that has a turn, with its gap. And one whose turn we have heard being slowed.
    trial: Option<(BoatId, Gap)>,
    slow_sender: Option<BoatId>,
}

/// Rounds since each thing last happened.
struct Since {
    joined: u8,
    /// This boat had something to give; a neighbour had; any boat had, as far as we have heard.
    gave: u8,
    neighbour_gave: u8,
    anyone_gave: u8,
    /// This boat had something to give to a neighbour that is not deaf.
    served: u8,
    /// A symbol came; a useful one did.
    heard: u8,
    fed: u8,
}

impl Member {
    pub fn new(cx: &mut Context, config: Config, timing: Timing) -> Option<Self> {
        let (stream, is_coordinator) =
            (&limits::host(cx, timing.schedule.stream)?, timing.coordinator.is_some());
        let (gave, anyone_gave) = if is_coordinator { (0, 0) } else { (u8::MAX, IDLE_AFTER) };
        let mut timer = BeaconTimer::default();
        if is_coordinator {
            let (now, frame) = (timing.clock.read(cx.now), u64::from(timing.round.params.frame_time));
            timer.send_at((0..ANNOUNCEMENTS).map(|count| now + count * frame));
        }
        let mut member = Self {
            config,
            utility: Utility::new(cx.now, config, stream, timing.round.params),
            // A large delta would leave them no round, and they do better by pull. But that would break a cap.
            guests: (cx.radio.is_capped() || !stream.is_large_delta()).then(Guests::default),
            timing,
            promises: PromiseCheck::default(),
            worst_delivery: WorstDelivery::default(),
            duty_cycle: DutyCycle::default(),
            air_for_talk: TokenBucket::new(limits::CAP_WINDOW / 2),
            since: Since {
                joined: 0,
                gave,
                neighbour_gave: u8::MAX,
                anyone_gave,
                served: 0,
                heard: 0,
                fed: 0,
            },
            deadline: cx.now,
            volunteers_for: 0,
            speaks: is_coordinator,
            timer,
            prediction: Prediction::default(),
            guest_needs: Vec::new(),
            needs_changed: true,
            plan: Plan::default(),
            election: Election::new(cx.id, cx.position),
            rumours: Rumours::default(),
            has_won: false,
            turn: None,
            drowned: Vec::new(),
            empty_turns: 0,
            suspect: None,
            is_slowed: false,
            trial: None,
            slow_sender: None,
        };
        member.open_election(cx);
        Some(member)
    }

    /// A boat that is only starting takes its neighbours to be starting too, so it can bid before they speak.
    pub fn presume(&self, cx: &Context, topology: &mut Topology) {
        let is_starting = cx.chunks.stream(self.stream()).is_some_and(|stream| stream.have.len() < 2);
        let lacks = BitSet::full(if is_starting { self.utility.layout.chunks } else { 0 });
        topology.peers.iter_mut().for_each(|peer| peer.presume(&lacks, &self.utility));
    }

    /// A boat that advertises what we carry has not joined. It will once it hears us send.
    pub fn hear_adverts(&mut self, cx: &Context, topology: &mut Topology, from: BoatId, adverts: &[Advert]) {
        let needs = |advert: &Advert| {
            let stream = cx.chunks.stream(advert.stream).filter(|_| advert.wants)?;
            let is_carried = advert.stream == self.stream() || self.has_guests() && stream.can_be_a_guest();
            let chunks = BitSet::full(stream.layout.chunks).without(&advert.have).collect();
            let needs = Needs { chunks, partial: Vec::new() };
            is_carried.then_some(GuestNeeds { stream: advert.stream, can_wait: false, needs })
        };
        let mut guests: Vec<_> = adverts.iter().filter_map(needs).collect();
        if !guests.is_empty() {
            let host = guests.extract_if(.., |it| it.stream == self.stream()).last();
            let (needs, peer) = (host.map(|it| it.needs).unwrap_or_default(), topology.entry(from));
            peer.hear(&Beacon { needs, is_delegate: peer.is_delegate, ..Beacon::default() }, &self.utility);
            self.hear_guests(cx, peer, &guests);
        }
    }

    fn hear_guests(&mut self, cx: &Context, peer: &mut Peer, named: &[GuestNeeds]) {
        self.guests.iter_mut().for_each(|guests| guests.hear(cx, &self.utility, peer, named));
    }

    pub fn has_guests(&self) -> bool {
        self.guests.is_some()
    }

    /// Whether the host or any guest is taking the air here.
    pub fn is_busy(&self) -> bool {
        self.is_engaged() || self.has_guests() && (self.has_won || self.since.heard <= 1)
    }

    pub fn stream(&self) -> StreamId {
        self.timing.schedule.stream
    }

    /// Whether this boat, or a neighbour that it can serve, still gains by the schedule's host.
    pub fn is_engaged(&self) -> bool {
        self.since.served <= 1 || !self.prediction.needs.chunks.is_empty() && !self.is_starved()
    }

    /// Whether any boat, however far off, is known to have had something of the host to give lately.
    pub fn is_live(&self) -> bool {
        self.since.anyone_gave < IDLE_BUT_FOR_GUESTS
    }

    /// A boat that asks early on has only yet to hear of the schedule, and an answer would jam its first rounds. One
    /// that asks while symbols are flowing can join, and be served in turn.
    pub fn may_answer_a_pull(&self) -> bool {
        self.turn.is_none() && self.since.joined > DESERTED_AFTER / 2 && self.since.heard > STALLED_AFTER
    }

    fn is_starved(&self) -> bool {
        self.since.heard > DESERTED_AFTER
            || f64::from(self.since.fed) > HUNGRY_AFTER * self.timing.rounds_in_a_lease()
    }

    pub fn hear(
        &mut self,
        cx: &mut Context,
        topology: &mut Topology,
        from: BoatId,
        is_proven: bool,
        message: &Message,
    ) {
        // A boat that has not proven itself counts once, however often it speaks.
        let witness = (!is_proven).then_some(from);
        match *message {
            Message::Beacon(ref beacon) => self.hear_beacon(cx, topology, from, witness, beacon),
            // A turn that shares the air says nothing of the radio.
            Message::Timing { to, frame_time, .. }
                if to == cx.id && !cx.radio.is_capped() && !self.is_slowed =>
            {
                self.timing
                    .coordinator
                    .iter_mut()
                    .for_each(|coordinator| coordinator.hear_timing(witness, frame_time));
            }
            Message::Backlog { sender, slot, late } if sender == cx.id => {
                topology.peers.iter_mut().for_each(|peer| peer.delivery.is_clear = false);
                self.hear_backlog(cx, slot.into(), late.into());
            }
            Message::Guests(ref named) => self.hear_guests(cx, topology.entry(from), named),
            Message::AmILate { slot } if cx.radio.is_capped() => {
                let is_late = transmit::answer(cx, &self.timing, from, slot);
                self.slow_sender = self.slow_sender.or(is_late.then_some(from));
            }
            Message::OnTime { sender, slot } if sender == cx.id => {
                self.turn.iter_mut().for_each(|turn| turn.speed_up(slot.into()));
            }
            _ => {}
        }
    }

    /// Any frame that was in the way of our turn took its air. So does much talk in the rests, since a cap counts both.
    pub fn overhear(&mut self, cx: &Context, len: usize, is_symbol: bool) {
        let Some(turn) = &mut self.turn else { return };
        let airtime = cx.radio.bare_airtime(len);
        if !self.timing.was_out_of_the_way(cx.now, is_symbol)
            || self.timing.was_in_a_rest(cx.now)
                && !self.air_for_talk.take(cx.now, airtime.div_f64(FREE_TALK))
        {
            turn.give_way(airtime.as_micros() as f64 / f64::from(self.timing.round.params.frame_time));
        }
    }

    /// `steady` is the symbol's number and its code's length, if it is the newest of a steady run.
    pub fn hear_symbol(
        &mut self,
        cx: &mut Context,
        from: BoatId,
        chunk: ChunkId,
        steady: Option<(u16, u16)>,
    ) {
        self.since.heard = 0;
        if chunk.stream == self.stream() && self.prediction.needs.chunks.contains(chunk.number) {
            self.since.fed = 0;
        }
        if let Some((number, code_length)) = steady
            && self.promises.has_a_say(from, &self.utility)
            && let Some(is_slowed) = transmit::check_pace(cx, &self.timing, from, number, code_length)
        {
            self.slow_sender = self.slow_sender.or(is_slowed.then_some(from));
            if self.turn.is_none() {
                return;
            }
            // Two neighbours both won. Any rule will do that they agree on, and that varies.
            let lot = |boat: BoatId| boat.0 ^ self.timing.round.span.start as u16;
            if lot(from) > lot(cx.id) {
                note!(cx, "collision", "two_neighbours_won", other = from.0);
                (self.turn, self.promises.expected) = (None, vec![from]);
            }
            // That explains any backlog. If the one that goes on gave way to an interferer too, nobody would send.
            self.suspect = None;
        }
    }

    pub fn poll(&mut self, cx: &mut Context, topology: &Topology, arrivals: &Arrivals) {
        let now = self.timing.clock.read(cx.now);
        if let Some(step) = self.timer.step_due(now) {
            self.take_step(cx, topology, arrivals, step);
        }
        if self.timer.beacon_due(now) {
            self.send_beacon(cx, topology);
        }
        // A relay's chunk is decoded about now, and any delay in its first symbols comes out of the next hop's margin.
        if self.election.step >= PREPARE_FROM
            && self.election.own.state.is_claimed
            && let Some(next) = self.timing.next_round()
        {
            Turn::new(self.stream(), &self.plan, false).prepare(cx, &next, 0);
        }
        if let Some(turn) = &mut self.turn {
            let goes_on = turn.poll(cx, &self.timing.round, now);
            if turn.has_sent || cx.air.is_quiet_period() {
                self.empty_turns = 0;
            }
            if let Some((coordinator, share)) = self.timing.coordinator.as_mut().zip(turn.contention()) {
                coordinator.contention = share;
            }
            self.turn.take_if(|_| !goes_on);
        }
        self.set_deadline(cx);
    }

    pub fn is_round_over(&self, cx: &Context) -> bool {
        self.timing.clock.read(cx.now) >= self.timing.round_ends()
    }

    /// Closes the election and begins the next round. Returns whether the schedule goes on here.
    pub fn begin_round(
        &mut self,
        cx: &mut Context,
        topology: &mut Topology,
        arrivals: &mut Arrivals,
        is_free: bool,
    ) -> bool {
        self.deliberate(cx, topology, arrivals, false);
        self.consider_volunteering(cx, topology);
        self.end_round(cx, topology, arrivals);
        self.has_won = self.takes_turn(cx, is_free);
        let winners: Vec<_> = self.election.winners().collect();
        self.drowned = winners.iter().map(|it| it.0).filter(|&boat| topology.get(boat).is_some()).collect();
        if self.drowned.len() + usize::from(self.has_won) < 2 {
            self.drowned.clear();
        }
        winners.iter().for_each(|(boat, claim)| topology.interferers.hear(*boat, claim.sense));
        self.promises.expected = winners.iter().filter(|_| !self.has_won).map(|&(boat, _)| boat).collect();
        for teller in self.election.rumour_tellers() {
            topology.entry(teller).progress.serve(1.0, &self.utility);
        }
        predict_peers(topology, &winners, self.has_won.then_some(&self.plan), &self.utility);
        if let Some(guests) = self.guests.as_mut().filter(|_| self.has_won) {
            guests.send(&self.plan, |boat| {
                winners.iter().any(|&(other, _)| topology.are_adjacent(boat, other))
            });
        }
        let sends_host = self.has_won && self.plan.guest.is_none();
        for share in self.plan.top_ups.iter().chain([&self.plan.main]).filter(|_| sends_host) {
            self.duty_cycle.sends(share.chunk, f64::from(share.frames) / f64::from(self.timing.round.slots));
        }
        self.empty_turns = self.empty_turns.saturating_add(self.has_won.into());
        (self.suspect, self.is_slowed) = (self.election.nearest_winner().filter(|_| self.has_won), false);
        // Under a cap a batch seldom fits between two rests, so the probe's timing stands.
        let is_timed = self.timing.coordinator.is_some() && !cx.radio.is_capped();
        self.turn = self.has_won.then(|| Turn::new(self.stream(), &self.plan, is_timed));
        if let Some(turn) = self.turn.as_mut().filter(|_| cx.radio.is_capped()) {
            turn.slow_start = Some(SlowStart::new(&self.timing.schedule));
        }

        let Some(stream) = limits::host(cx, self.stream()).filter(|_| self.timing.advance(cx.now)) else {
            return false;
        };
        self.utility.begin_round(cx.now, &stream, &self.timing);
        self.open_election(cx);
        self.since.anyone_gave <= IDLE_AFTER
    }

    /// Call as an election closes, when the others' needs are fresh.
    fn consider_volunteering(&mut self, cx: &mut Context, topology: &Topology) {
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
            self.volunteers_for = VOLUNTEER_FOR;
        } else if chance.is_some_and(|chance| self.volunteers_for > 0 || cx.rng.f64() < chance) {
            note!(cx, "volunteer", "");
            self.volunteers_for = VOLUNTEER_FOR;
        }
    }

    /// Judges the round that is ending.
    fn end_round(&mut self, cx: &mut Context, topology: &mut Topology, arrivals: &mut Arrivals) {
        note!(cx, "round", self.outcome(topology), micros = self.timing.round.length());
        self.promises.end_round(cx.now, topology, arrivals, &self.timing.round);
        self.utility.now = cx.now;
        let shortfalls: Vec<_> = topology.peers.iter().filter_map(Peer::fell_short).collect();
        topology
            .peers
            .iter_mut()
            .for_each(|peer| peer.end_round(|boat| guard::showed(arrivals, boat), &self.utility));
        self.guests.iter_mut().for_each(|guests| guests.end_round(cx, topology, arrivals, &self.utility));
        let waiting = topology.peers.iter().filter(|peer| peer.is_waiting(&self.utility));
        self.worst_delivery.end_round(waiting.map(|peer| peer.delivery.best()).collect());
        if let Some(coordinator) = &mut self.timing.coordinator {
            coordinator.hear_worst_delivery(self.worst_delivery.get().get());
            shortfalls.into_iter().for_each(|fell_short| coordinator.shortfalls.push(fell_short));
        }
        self.learn_interferers(&mut topology.interferers, arrivals);
        arrivals.clear();
        let Since { joined, gave, neighbour_gave, anyone_gave, served, heard, fed } = &mut self.since;
        for rounds in [joined, gave, neighbour_gave, anyone_gave, served, heard, fed] {
            *rounds = rounds.saturating_add(1);
        }
    }

    fn learn_interferers(&mut self, interferers: &mut Interferers, arrivals: &Arrivals) {
        let slow_sender = self.slow_sender.take();
        if let Some((sender, gap)) = self.trial.take().filter(|_| self.config.learn_interferers)
            && (slow_sender == Some(sender) || guard::showed(arrivals, sender))
        {
            interferers.learn(gap, slow_sender == Some(sender));
        }
        if self.has_won && self.config.learn_interferers {
            self.suspect.iter().for_each(|it| interferers.learn(it.gap, self.is_slowed));
            interferers.end_turn(self.suspect.filter(|_| self.is_slowed).map(|it| it.boat));
        }
    }

    /// What the round that is ending was to this boat.
    fn outcome(&self, topology: &Topology) -> &'static str {
        let senders_in_range = self.promises.expected.iter().filter(|&&boat| topology.get(boat).is_some());
        match self.since {
            _ if self.has_won => "sent",
            _ if self.utility.own_lack == 0.0 => "done",
            Since { fed: 0, .. } => "received",
            _ if senders_in_range.count() > 1 => "collision",
            Since { heard: 0, .. } => "not_needed",
            _ => "no_sender",
        }
    }

    /// `is_free` is false while this boat is answering a pull.
    fn takes_turn(&self, cx: &mut Context, is_free: bool) -> bool {
        let obstacle = match self.election.obstacle {
            Some(obstacle) => obstacle,
            None if !is_free => "answering_a_pull",
            None if self.timing.clock.read(cx.now) >= self.timing.round.span.end + OVERSLEPT => "overslept",
            None if self.empty_turns >= EMPTY_TURNS && cx.rng.u8(..TURNS_LET_PASS) > 0 => "slow_disk",
            None => {
                let Plan { main, top_ups, xor, .. } = &self.plan;
                note!(
                    cx,
                    "win",
                    "",
                    stream = self.plan.guest.unwrap_or(self.stream()).0,
                    chunk = main.chunk,
                    frames = main.frames,
                    top_ups = top_ups.len(),
                    xor = xor.chunks().len()
                );
                return true;
            }
        };
        if self.election.own.score > 0 {
            note!(cx, "not_sent", obstacle, chunk = self.plan.main.chunk);
        }
        false
    }

    fn open_election(&mut self, cx: &mut Context) {
        (self.election, self.rumours) = (Election::new(cx.id, cx.position), Rumours::default());
        self.timer.await_step(cx.rng, &self.timing.round, self.timing.clock.read(cx.now), 0);
        cx.air.set_control_slots(Some(self.timing.control_slots(cx.now)));
    }

    fn take_step(&mut self, cx: &mut Context, topology: &Topology, arrivals: &Arrivals, step: usize) {
        let steps = self.timing.round.steps().count();
        (self.election.step, self.election.steps_left) = (step, steps.saturating_sub(step + 1));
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
        let bids_were_heard = heard * FEW_HEARD >= topology.speakers().count().min(ROOM);
        let may_claim = step > 0
            && (is_delegate
                || self.speaks && (self.since.heard > STALLED_AFTER || self.plan.guest.is_some()))
            && (bids_were_heard || cx.speaks(BLIND_CLAIMS / steps as f64));
        self.deliberate(cx, topology, arrivals, may_claim);
        let (now, beacons) = (self.timing.clock.read(cx.now), self.beacons(cx, topology));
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
    fn deliberate(&mut self, cx: &mut Context, topology: &Topology, arrivals: &Arrivals, may_claim: bool) {
        let prediction = Prediction::new(cx, arrivals, &self.timing, self.stream(), self.utility.symbols);
        self.needs_changed |= prediction.needs.chunks != self.prediction.needs.chunks;
        self.plan = Plan::new(&topology.peers, &prediction.have, self.timing.round.slots, &self.utility);
        self.prediction = prediction;
        if let Some(guests) = &self.guests {
            let needs = guests::needs(cx, arrivals, &self.timing);
            self.needs_changed |= !needs
                .iter()
                .map(|it| &it.needs.chunks)
                .eq(self.guest_needs.iter().map(|it| &it.needs.chunks));
            self.guest_needs = needs;
            if let Some(plan) =
                guests.plan(cx, topology, arrivals, &self.timing).filter(|it| it.total() > self.plan.total())
            {
                self.plan = plan;
            }
        }
        let (plan, utility) = (&self.plan, &self.utility);
        let most_jammed = self.duty_cycle.most_jammed(&topology.peers, utility);
        let had_claimed = self.election.own.state.is_claimed;
        self.election.decide(Situation { topology, plan, utility, most_jammed, may_claim });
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
            (self.since.gave, self.since.anyone_gave) = (0, 0);
            if !peer.is_deaf(utility) {
                self.since.served = 0;
            }
        }
    }

    fn send_beacon(&mut self, cx: &mut Context, topology: &Topology) {
        let (is_first_step, own) = (self.election.step == 0, self.election.own);
        // One strait that misses a change of parameters cuts off all that is behind it.
        let warns = self.timing.schedule.next.is_some() && (is_first_step || own.state.is_claimed);
        let has_not_joined = |peer: &Peer| peer.is_presumed && peer.silent > 0 && peer.is_delegate;
        let invites = topology.peers.iter().any(has_not_joined) || self.timing.is_renewal_overdue();
        let describes =
            self.timing.is_news() || warns || is_first_step && (invites || topology.speaks(cx, DESCRIPTIONS));
        let [one_hop, two_hop] = self.election.claims_to_repeat(&self.config, topology);
        let beacon = Beacon {
            tag: self.timing.schedule.tag(),
            clock: self.timing.clock.read(cx.now) / Beacon::TICK,
            is_delegate: topology.role.is_delegate,
            ttl: if self.since.gave <= 1 { 2 } else { u8::from(self.since.neighbour_gave <= 1) },
            idle: self.since.anyone_gave,
            // A sender that shares the air leaves slots empty, which would pass for loss.
            delivery: if self.slow_sender.is_some() { Fraction::ZERO } else { self.prediction.delivery },
            worst_delivery: self.worst_delivery.get(),
            needs: self.prediction.needs.clone(),
            own,
            one_hop,
            two_hop,
            gap: self.suspect.map(|it| it.gap),
            schedule: describes.then_some(self.timing.schedule),
        };
        (self.needs_changed, self.election.bid) = (false, own.score);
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
        let is_volunteer = self.speaks && !topology.role.is_delegate;
        let list = (is_first_step && is_volunteer).then(|| topology.list());
        let guests =
            (!self.guest_needs.is_empty()).then(|| Payload::new(&Message::Guests(self.guest_needs.clone())));
        let mut room = (MAX_DATAGRAM - ROOM_TO_SIGN).saturating_sub(beacon.frame_len());
        let fits = |it: &Payload| room.checked_sub(it.frame_len()).inspect(|&left| room = left).is_some();
        let others = guests.into_iter().chain(list).filter(fits);
        cx.air.send(class, None, [beacon].into_iter().chain(others).collect());
    }

    fn hear_beacon(
        &mut self,
        cx: &mut Context,
        topology: &mut Topology,
        from: BoatId,
        witness: Option<BoatId>,
        beacon: &Beacon,
    ) {
        match self.timing.hear(cx.now, witness, beacon) {
            Heard::Foreign => return,
            Heard::InStep => {}
            Heard::Realigned => {
                note!(cx, "schedule", "realigned");
                self.turn = None;
                self.open_election(cx);
            }
        }
        self.set_deadline(cx);
        self.hear_fleet_news(cx, from, witness, beacon);
        let peer = topology.entry(from);
        if !peer.progress.has_spoken && from != self.timing.schedule.coordinator {
            self.promises.meet(from, beacon.needs.chunks.len(), &self.utility);
        }
        peer.unproven = witness.map_or(0, |_| peer.unproven);
        peer.hear(beacon, &self.utility);
        self.hear_guests(cx, peer, &[]);
        peer.delivery.has_reported |=
            self.timing.round.slot_at(beacon.sent_at()) > self.timing.round.slots / 4 * 3;
        let has_a_say = |boat| self.promises.has_a_say(boat, &self.utility) && !cx.chunks.is_banned(boat);
        if has_a_say(from) && self.timing.round.span.contains(&beacon.sent_at()) {
            peer.bid = if beacon.is_delegate { beacon.own.score } else { 0 };
            let claims =
                [(from, beacon.own)].into_iter().chain(beacon.one_hop.iter().chain(&beacon.two_hop).copied());
            for (boat, claim) in claims.filter(|&(boat, _)| has_a_say(boat)) {
                if boat == from || witness.is_none() || self.rumours.confirm(from, boat, claim) {
                    self.election.hear(topology, boat, claim);
                } else {
                    self.election.hear_rumour(topology, from, boat, claim);
                }
            }
            // A lone relay is often the only witness of a claim. Its word that it will be jammed costs nobody else.
            if beacon.one_hop.iter().any(|&(boat, claim)| self.election.doubts_stronger(boat, claim)) {
                topology.entry(from).weight = 0.0;
            }
        }
    }

    /// What a beacon says beyond its sender's own needs and claims.
    fn hear_fleet_news(&mut self, cx: &Context, from: BoatId, witness: Option<BoatId>, beacon: &Beacon) {
        if beacon.ttl > 1 {
            self.since.neighbour_gave = 0;
        }
        self.since.anyone_gave = self.since.anyone_gave.min(beacon.idle);
        if let Some(coordinator) = &mut self.timing.coordinator {
            coordinator.hear_delay(self.timing.clock.read(cx.now).saturating_sub(beacon.sent_at()));
            beacon
                .known_delivery()
                .into_iter()
                .for_each(|delivery| coordinator.hear_delivery(from, delivery));
        }
        self.trial = beacon.gap.map(|gap| (from, gap)).or(self.trial);
        if cx.neighbours.is_further_out(from) {
            self.worst_delivery.hear(witness, beacon.worst_delivery);
        }
    }

    /// A backlog that grows fast means that our radio is deferring to a sender that we cannot hear. One whole chunk is
    /// better than two halves, so the weaker stops. If neither knows which that is, they share the round. Under a
    /// cap they cannot, so each stops by chance.
    fn hear_backlog(&mut self, cx: &mut Context, slot: u32, late: u32) {
        if !self.turn.as_mut().is_some_and(|turn| turn.back_off(&self.timing.round, slot, late)) {
            return;
        }
        note!(cx, "collision", "slowed_by_an_interferer", late = late);
        let is_weaker = self.suspect.filter(|_| !self.is_slowed).map(|it| it.is_stronger);
        if is_weaker.unwrap_or_else(|| cx.radio.is_capped() && cx.rng.bool()) {
            self.turn = None;
        }
        self.is_slowed = true;
    }

    fn set_deadline(&mut self, cx: &Context) {
        let others = self.timer.deadline().into_iter().chain(self.turn.as_ref().map(|turn| turn.wake_at));
        self.deadline = self.timing.clock.local(cx.now, others.fold(self.timing.round_ends(), u64::min));
    }
}
