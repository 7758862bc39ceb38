//! What the election knows of one neighbour: whom it hears, what it needs, and how much that matters.

use driftnet_base::{BitSet, BoatId, UNREACHABLE, XorSet};

use super::{Beacon, Needs, Subtree, delivery::Delivery, guard::ProgressCheck, utility::Utility};
use crate::Stripe;

/// A boat is *deaf* if it hears less than this share of the usual, or gains too little.
const DEAF_BELOW: f64 = 0.45;
/// A deaf boat weighs this share of one that is a chunk behind us. Whether or not it is lying, it must not hold up the
/// rest.
const DEAF_WEIGHT: f64 = 0.3;
/// A boat that does not hear us weighs this much less again, so that a sender which it does hear wins.
const OUT_OF_REACH: f64 = 0.1;
/// A sender of the timetable weighs this many times more, since it has no round to spare.
const TIMETABLED: f64 = 6.0;
/// After this many rounds without a beacon, a delegate is taken to have gone.
const GONE_ROUNDS: u8 = 6;
/// A boat that has had no turn within this many rounds is a leaf, and no relay.
const LEAF_ROUNDS: u8 = 8;
/// The symbols of an unfinished chunk count for only this much at a relay, which can pass none of them on.
const BEGUN_AT_A_RELAY: f64 = 0.3;

pub(super) struct Peer {
    pub id: BoatId,
    pub is_delegate: bool,
    /// The boats in the peer's last two lists of neighbours, and any whose claims it has passed on since.
    pub hears: BitSet,
    /// The last of those lists. As a set it would take 8 kB for a single made-up name with a high number.
    last_list: Box<[u16]>,
    pub subtree: Subtree,
    /// The peer's hops from shore, as it said along with that subtree.
    pub hops: u8,
    pub has_lone_relay: bool,
    pub has_one_feeder: bool,
    /// Whether the peer hears a delegate that is further from shore.
    pub is_relay: bool,
    /// Whether the [timetable](super::timetable) has the peer as a sender.
    pub is_timetabled: bool,
    /// Whether its last greeting named this boat as a parent.
    pub names_us: bool,
    /// What the peer will lack when this round ends: what it last said, less what it has been sent since.
    pub needs: Needs,
    pub weight: f64,
    /// The chunks that this radio is to bring it, where others join the two boats too.
    pub stripe: Stripe,
    pub wants_a_guest: bool,
    /// The chunks that it lacks of other deltas. They count towards its weight.
    pub queued: u16,
    /// The peer's score in this election.
    pub bid: u16,
    /// Rounds since its last beacon.
    pub silent: u8,
    /// Whether the peer has yet to be heard in this schedule, and so may not know of it.
    pub is_presumed: bool,
    /// Rounds in which chunks have been coming this far, and it has neither won one nor been [proven](super::guard) to send.
    pub unproven: u8,
    pub delivery: Delivery,
    pub progress: ProgressCheck,
    was_slow: bool,
    /// The chunk that it should finish in this boat's turn.
    should_finish: Option<u16>,
    /// Who should be sending it how many chunks in this round. `None` is this boat.
    due: Option<(Option<BoatId>, f64)>,
}

impl Peer {
    pub fn new(id: BoatId) -> Self {
        Self {
            id,
            is_delegate: false,
            hears: BitSet::default(),
            last_list: Box::default(),
            subtree: Subtree::LEAF,
            hops: UNREACHABLE,
            has_lone_relay: false,
            has_one_feeder: false,
            is_relay: false,
            is_timetabled: false,
            names_us: false,
            needs: Needs::default(),
            weight: 0.0,
            stripe: Stripe::WHOLE,
            wants_a_guest: false,
            queued: 0,
            bid: 0,
            silent: 0,
            is_presumed: false,
            unproven: 0,
            delivery: Delivery::default(),
            progress: ProgressCheck::default(),
            was_slow: false,
            due: None,
            should_finish: None,
        }
    }

    pub fn hears(&self, boat: BoatId) -> bool {
        self.hears.contains(boat.0)
    }

    /// A boat is dropped only when two lists in a row leave it out, so one forged list cannot hide a neighbour.
    pub fn hear_list(&mut self, list: Box<[u16]>) {
        self.hears = list.iter().chain(&self.last_list).copied().collect();
        self.last_list = list;
    }

    /// Symbols of the chunk that it lacks.
    pub fn missing(&self, chunk: u16, utility: &Utility) -> u16 {
        if !self.needs.chunks.contains(chunk) {
            return 0;
        }
        let partial = self.needs.partial.iter().find(|partial| partial.0 == chunk);
        partial.map_or(utility.symbols, |partial| partial.1.min(utility.symbols))
    }

    /// Frames of the chunk that it could use.
    pub fn frames(&self, chunk: u16, utility: &Utility) -> f64 {
        let missing = self.missing(chunk, utility);
        match utility.meets_other_traffic {
            true => utility.frames_on(self.delivery.link.last_ratio(), missing),
            false => utility.frames(missing, self.delivery.median()),
        }
    }

    /// Whether other boats wait for each chunk that this one has nearly finished. On a silent channel such chunks are rare.
    pub fn holds_others_up(&self, utility: &Utility) -> bool {
        utility.meets_other_traffic && self.is_relay && !self.is_leaf() && !self.is_deaf(utility)
    }

    /// The utility to it of so many frames of the chunk.
    pub fn gain(&self, chunk: u16, frames: u32, utility: &Utility) -> f64 {
        self.weight_for(chunk, utility) * self.frames(chunk, utility).min(frames.into())
    }

    /// Its weight, which is less for a chunk that another radio is to bring it.
    pub fn weight_for(&self, chunk: u16, utility: &Utility) -> f64 {
        if self.stripe.has(chunk) { self.weight } else { self.weight * utility.config.foreign_worth }
    }

    /// The chunk that it would get from symbols of `main` XORed with others: the only one of them that it lacks.
    pub fn decodes(&self, main: u16, xor: XorSet) -> Option<u16> {
        let mut lacked = xor.with(main).filter(|&chunk| self.needs.chunks.contains(chunk));
        lacked.next().filter(|_| lacked.next().is_none())
    }

    /// A boat that has long passed nothing on feeds nobody, whatever it says.
    pub fn importance(&self) -> f64 {
        self.subtree.importance().min(if self.is_leaf() { 1.0 } else { f64::MAX })
    }

    fn is_leaf(&self) -> bool {
        self.unproven > LEAF_ROUNDS && !self.is_gone()
    }

    pub fn is_gone(&self) -> bool {
        self.silent > if self.is_delegate { GONE_ROUNDS } else { 1 }
    }

    pub fn is_waiting(&self, utility: &Utility) -> bool {
        self.is_delegate && !self.needs.chunks.is_empty() && !self.progress.is_greedy(utility)
    }

    pub fn is_deaf(&self, utility: &Utility) -> bool {
        self.delivery.best().get() < DEAF_BELOW * utility.params.delivery.get()
            || self.progress.is_slow(utility)
    }

    /// Forgets any earlier schedule. Until it speaks, or has gone, it is taken to lack these chunks.
    pub fn presume(&mut self, lacks: &BitSet, utility: &Utility) {
        *self = Self {
            is_delegate: self.is_delegate,
            hears: std::mem::take(&mut self.hears),
            subtree: self.subtree,
            hops: self.hops,
            has_lone_relay: self.has_lone_relay,
            has_one_feeder: self.has_one_feeder,
            is_relay: self.is_relay,
            names_us: self.names_us,
            stripe: self.stripe,
            ..Self::new(self.id)
        };
        self.needs.chunks = lacks.clone();
        self.is_presumed = true;
        self.weigh(utility);
    }

    pub fn hear(&mut self, beacon: &Beacon, utility: &Utility) {
        self.hears.extend(beacon.one_hop.iter().map(|(boat, _)| boat.0));
        self.is_delegate = beacon.is_delegate;
        self.delivery.hear(beacon.known_delivery());
        if self.needs != beacon.needs {
            self.needs.chunks =
                beacon.needs.chunks.iter().take_while(|&n| n < utility.layout.chunks).collect();
            self.needs.partial = beacon.needs.partial.iter().take(Needs::MOST_PARTIAL).copied().collect();
        }
        self.progress.hear(self.needs.chunks.len(), utility);
        self.silent = 0;
        self.is_presumed = false;
        self.weigh(utility);
    }

    /// Notes that the peer is being sent so many frames of the chunk, with nobody else in its range sending. `by` is
    /// `None` for this boat.
    pub fn is_sent(&mut self, by: Option<BoatId>, chunk: u16, frames: u32, utility: &Utility) {
        let missing = self.missing(chunk, utility);
        let link = self.delivery.link.last_ratio().filter(|_| by.is_none() && utility.meets_other_traffic);
        let brought =
            missing.min((f64::from(frames) * link.or(self.delivery.median()).unwrap_or(1.0)) as u16);
        self.delivery.is_ours |= by.is_none();
        self.delivery.is_clear |= by.is_none() && frames > u32::from(utility.symbols);
        self.should_finish = by.is_none().then_some(chunk);
        self.due.get_or_insert((by, 0.0)).1 += f64::from(brought) / f64::from(utility.symbols);
        self.needs.partial.retain(|partial| partial.0 != chunk);
        match missing - brought {
            0 => self.needs.chunks.remove(chunk),
            left => self.needs.partial.push((chunk, left)),
        }
        self.weigh(utility);
    }

    /// Whether this boat's turn left it short of a chunk, if it had that turn to itself and has spoken since.
    pub fn fell_short(&self) -> Option<bool> {
        let chunk = self.should_finish.filter(|_| self.delivery.is_clear && self.delivery.has_reported)?;
        Some(self.needs.chunks.contains(chunk))
    }

    /// The peer is held to what it was due only if the sender `showed`, or a liar's claims would make others seem
    /// greedy.
    pub fn end_round(&mut self, showed: impl Fn(BoatId) -> bool, utility: &Utility) {
        if let Some((_, chunks)) = self.due.take().filter(|(sender, _)| sender.is_none_or(&showed)) {
            self.progress.serve(chunks, utility);
        }
        self.was_slow |= self.progress.is_slow(utility);
        self.delivery.end_round();
        self.unproven =
            self.unproven.saturating_add((utility.own_lack < utility.layout.chunks.into()).into());
        self.bid = 0;
        self.silent = self.silent.saturating_add(1);
        // Old needs have usually been met unseen, and a round that is sent for them jams others. Few boats know whom
        // a volunteer hears, so its needs cannot be followed at all.
        let needs_last = if self.is_presumed { GONE_ROUNDS } else { utility.config.needs_last_rounds };
        if !self.is_delegate || self.silent > needs_last {
            self.needs = Needs::default();
            self.weight = 0.0;
            self.wants_a_guest = false;
        }
    }

    /// How many chunks the peer lacks, less a part of each that it has begun.
    fn lack(&self, utility: &Utility) -> f64 {
        let partial = self.needs.partial.iter().filter(|partial| self.needs.chunks.contains(partial.0));
        let held: f64 = partial.map(|partial| f64::from(utility.symbols.saturating_sub(partial.1))).sum();
        let held = held * if self.holds_others_up(utility) { BEGUN_AT_A_RELAY } else { 1.0 };
        (self.needs.chunks.len() as f64 - held / f64::from(utility.symbols) + self.imbalance(utility))
            .max(0.0)
    }

    /// What is added to its lack if more of that is in this radio's stripe than in the others'. It is nothing on average, so
    /// the bids of boats with different radios can be compared.
    fn imbalance(&self, utility: &Utility) -> f64 {
        if self.stripe == Stripe::WHOLE {
            return 0.0;
        }
        let excess = |chunk| f64::from(self.stripe.has(chunk)) - self.stripe.share();
        let symbols: f64 =
            self.needs.chunks.iter().map(|it| excess(it) * f64::from(self.missing(it, utility))).sum();
        utility.config.stripe_bias * symbols / f64::from(utility.symbols)
    }

    pub fn weigh(&mut self, utility: &Utility) {
        let lack = self.lack(utility).min(self.progress.most_lacked()) + f64::from(self.queued);
        let importance = if utility.config.subtree_weights { self.importance() } else { 1.0 };
        let importance = importance * if self.delivery.is_out_of_reach() { OUT_OF_REACH } else { 1.0 };
        let is_favoured = self.is_timetabled && utility.params.phase.is_some();
        let importance = importance * if is_favoured { TIMETABLED } else { 1.0 };
        self.weight = if self.progress.is_greedy(utility) {
            0.0
        } else if self.is_leaf() && self.was_slow {
            // Such a peer gets the rounds that nobody else wants. A liar would wipe out a milder verdict with each true
            // gain.
            DEAF_WEIGHT * utility.weight(0.0)
        } else if self.is_deaf(utility) {
            importance
                * DEAF_WEIGHT
                * utility.weight(lack.min(utility.own_lack + f64::from(utility.own_queued) + 1.0))
        } else {
            importance * utility.weight(lack)
        };
    }
}
