//! Connects the operator's [pauses of rollouts](crate::instructions::Pauses) to the radios, the tracks and shore.
//!
//! A pause that is news goes out in a burst, as a rollback does. From then on it is told as an order about the air is.

use std::collections::BTreeMap;

use bytes::Bytes;
use driftnet_base::{Rng, Time};
use driftnet_release::{
    BoatId, PauseOrder, PauseReceipt, Release, ReleaseId, TrackName, Trust, Version, VoidedPause,
};
use serde::{Deserialize, Serialize};

use super::Node;
use crate::{
    air::{Class, Interfaces, Turns},
    instructions::{Heard, Pauses, Receipts, Telling, release_of},
    output::Event,
    sync::Burst,
    timers,
    wire::{self, Envelope, Message, Priority},
};

/// A pause or a resume that a station holds, for a live release.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PauseStatus {
    pub version: Version,
    /// False for a resume.
    pub is_a_pause: bool,
    /// Whether it keeps this boat from the version.
    pub stops_this_boat: bool,
    /// False on a boat whose disk does not have it yet.
    pub is_saved: bool,
    /// The order as it was signed, in hexadecimal.
    pub signed: String,
}

pub(super) struct PauseOrders {
    pub held: Pauses,
    voices: BTreeMap<ReleaseId, Voice>,
    /// By the place of each radio.
    bursts: Vec<Burst>,
    burst_again_at: Time,
    remind_again_at: Time,
    /// The pauses that stop this boat, unless it is already switching.
    obeyed: Vec<PauseOrder>,
    receipts: Receipts,
    /// When to tell shore of the voided pauses. Those that do not stop this boat may be all that is left to stop another.
    voided_receipts: Receipts,
    rng: Rng,
}

/// The telling of one release's order.
struct Voice {
    /// By the place of each radio.
    tellings: Vec<Telling>,
    turns: Turns,
    /// Whether the order is a pause of a live release. A newer release does not end that, since a boat may give it up.
    /// A voided pause is told too, so that a neighbour with a later order corrects this boat.
    binds: bool,
}

impl Voice {
    fn new(now: Time, interfaces: &Interfaces, rng: &mut Rng, told_as: Heard, binds: bool) -> Self {
        let mut tellings = interfaces.each(|_| Telling::default());
        tellings.iter_mut().for_each(|it| it.hear(now, rng, told_as));
        Self { tellings, turns: Turns::default(), binds }
    }
}

impl PauseOrders {
    pub fn new(id: BoatId, interfaces: &Interfaces, trust: &Trust, seed: u64) -> Self {
        Self {
            held: Pauses::new(id, trust),
            voices: BTreeMap::new(),
            bursts: interfaces.each(|_| Burst::default()),
            burst_again_at: Time::default(),
            remind_again_at: Time::default(),
            obeyed: Vec::new(),
            receipts: Receipts::default(),
            voided_receipts: Receipts::default(),
            rng: Rng::with_seed(seed.rotate_left(17)),
        }
    }

    pub fn deadline(&self) -> Time {
        let of_voice =
            |it: &Voice| it.tellings.iter().map(Telling::deadline).fold(it.turns.deadline(), Time::min);
        self.voices
            .values()
            .map(of_voice)
            .chain(self.bursts.iter().map(Burst::deadline))
            .fold(Time::NEVER, Time::min)
    }
}

impl Node {
    /// The latest pause or resume of the release that this station has heard or signed, unless a rotation has voided it.
    pub fn pause_of(&self, release: &Release) -> Option<PauseOrder> {
        self.pauses.held.get(release.id()).map(|(order, _)| order)
    }

    pub fn pauses_to_pass_on(&self) -> impl Iterator<Item = (PauseOrder, &Bytes)> {
        self.pauses.held.iter()
    }

    /// Takes an order that this shore has signed, or that a peer or an operator has brought.
    pub fn take_pause(&mut self, signed: &Bytes) {
        self.compare_pause(signed, true);
    }

    /// Takes up the orders in the boat's service record. Its neighbours have had their burst.
    pub(super) fn recall_pauses(&mut self, saved: &[Bytes]) {
        for signed in saved {
            self.compare_pause(signed, false);
            self.pauses.held.recall_if_voided(self.cx.now, &self.ledgers, signed);
        }
    }

    /// Call for each message from a neighbour.
    pub(super) fn overhear_for_pauses(&mut self, place: usize, from: BoatId, message: &Message) {
        let now = self.cx.now;
        match message {
            Message::Pause(signed) => {
                if let Some((order, heard @ (Heard::TheSame | Heard::Earlier))) =
                    self.compare_pause(signed, true)
                    && let Some(voice) = self.pauses.voices.get_mut(&order.release)
                {
                    voice.tellings[place].hear(now, &mut self.pauses.rng, heard);
                    self.pauses.bursts[place].overhear(message);
                }
                let size = wire::size(std::slice::from_ref(message));
                self.interfaces[place].egress.overheard(now, Class::Witness, size);
            }
            Message::GradientAdvert(_) => {
                self.pauses.bursts[place].hear_hello(&self.cx, &self.interfaces[place], from)
            }
            // A boat that has just started, or is about to be sent a stage, must hear of a pause before it switches.
            Message::Challenge(_) => self.remind_of_pauses(place),
            &Message::Hello(digest)
                if !self.pauses.voices.is_empty()
                    && now >= self.pauses.remind_again_at
                    && digest != self.ledgers.digest() =>
            {
                self.pauses.remind_again_at = now + timers::PAUSE_REMINDER_GAP;
                self.remind_of_pauses(place);
            }
            _ => {}
        }
    }

    fn remind_of_pauses(&mut self, place: usize) {
        let PauseOrders { voices, rng, .. } = &mut self.pauses;
        for voice in voices.values_mut().filter(|it| it.binds) {
            voice.tellings[place].hear(self.cx.now, rng, Heard::Earlier);
        }
    }

    fn compare_pause(&mut self, signed: &Bytes, is_news: bool) -> Option<(PauseOrder, Heard)> {
        let Self { cx, interfaces, ledgers, pauses, .. } = self;
        let (order, heard) = pauses.held.hear(cx.now, ledgers, signed)?;
        if matches!(heard, Heard::NewOrder | Heard::NewEdition) {
            let binds = order.is_a_pause() && release_of(&order, ledgers).is_some();
            let told_as = if is_news { Heard::NewOrder } else { Heard::NewEdition };
            let voice = Voice::new(cx.now, interfaces, &mut pauses.rng, told_as, binds);
            pauses.voices.insert(order.release, voice);
            if is_news && binds && heard == Heard::NewOrder && cx.now >= pauses.burst_again_at {
                pauses.burst_again_at = cx.now + timers::PAUSE_BURST_GAP;
                for (interface, burst) in interfaces.iter_mut().zip(&mut pauses.bursts) {
                    burst.begin_alone(cx, interface, Message::Pause(signed.clone()));
                }
            }
            if let Some((_, release)) = release_of(&order, ledgers).filter(|_| heard == Heard::NewOrder) {
                let event = Event::HeardPause { version: release.version, is_paused: order.is_a_pause() };
                self.out.event_of(order.track, event);
            }
            self.review_at = cx.now;
        }
        Some((order, heard))
    }

    pub(super) fn poll_pauses(&mut self) {
        let Self { cx, interfaces, ledgers, pauses: PauseOrders { held, voices, bursts, rng, .. }, .. } =
            self;
        for interface in interfaces.iter_mut() {
            bursts[interface.place].poll(cx, interface, ledgers.digest());
            for (&release, Voice { tellings, turns, binds }) in voices.iter_mut() {
                if tellings[interface.place].poll(cx.now, rng, *binds) && interface.neighbours.count() > 0 {
                    turns.on(interface).get_or_insert_default();
                }
                if turns.take(cx, interface, Class::Witness)
                    && let Some(signed) =
                        held.get(release).map(|(_, it)| it).or(held.voided(release).map(|it| &it.signed))
                {
                    interface.send(cx, Class::Witness, None, &[Message::Pause(signed.clone())]);
                }
            }
        }
    }

    /// Brings the tracks into line with the pauses. Call before a detector is given a command.
    pub(super) fn review_pauses(&mut self) {
        self.pauses.held.review(self.cx.now, &self.ledgers);
        let (orders, mut obeyed) = (Vec::from_iter(self.pauses.held.obeyed()), Vec::new());
        if !self.cx.id.is_shore() {
            self.with_each_track(|track, shared| obeyed.extend(track.obey_pauses(shared, &orders)));
        }
        let Self { cx, interfaces, ledgers, pauses: PauseOrders { held, voices, rng, .. }, .. } = self;
        for voided in held.all_voided() {
            let new = || Voice::new(cx.now, interfaces, rng, Heard::NewEdition, true);
            voices.entry(voided.order.release).or_insert_with(new);
        }
        voices.retain(|&release, voice| {
            let order = held.get(release).map(|(order, _)| order);
            voice.binds = order.is_some_and(|it| it.is_a_pause() && release_of(&it, ledgers).is_some())
                || held.voided(release).is_some();
            order.is_some() || voice.binds
        });
        self.pauses.obeyed = obeyed;
    }

    /// A receipt waits for the disk, since it says that the pause would outlast a restart.
    pub(super) fn send_pause_receipts(&mut self) {
        let has_way = || self.router.relay.has_way(&self.cx, self.interfaces.homeward(), Priority::Urgent);
        let has_none = self.pauses.obeyed.is_empty() && self.pauses.held.all_voided().next().is_none();
        if has_none || !self.has_saved_pauses() || !has_way() {
            return;
        }
        let Self { cx, interfaces, router, ledgers, key, pauses, boot, .. } = self;
        let (boot, epoch) = (*boot as u16, ledgers.trust().epoch());
        let is_wanted = |it: &PauseOrder| pauses.held.get(it.release).is_some();
        let wanted = Vec::from_iter(pauses.obeyed.iter().copied().filter(is_wanted));
        for (PauseOrder { release, number, .. }, priority) in
            pauses.receipts.take_due(cx.now, epoch, &wanted, router.prompts())
        {
            let report =
                PauseReceipt { boat: cx.id, boot, epoch, release, number }.sign(key, ledgers.trust());
            router.relay.post(cx, interfaces.homeward(), Envelope { priority, report });
        }
        let unanswered =
            pauses.held.all_voided().filter(|it| cx.now - it.since >= timers::VOIDED_PAUSE_DELAY);
        let orders = Vec::from_iter(unanswered.map(|it| it.order));
        for (order, priority) in pauses.voided_receipts.take_due(cx.now, epoch, &orders, router.prompts()) {
            let Some(order) = pauses.held.voided(order.release).map(|it| it.signed.clone()) else { continue };
            let report = VoidedPause { boat: cx.id, order }.sign(key, ledgers.trust());
            router.relay.post(cx, interfaces.homeward(), Envelope { priority, report });
        }
    }

    /// The versions that a voided pause keeps this boat from.
    pub(super) fn describe_voided_pauses(&self, track: TrackName) -> Vec<Version> {
        let is_shown = |it: &&PauseOrder| it.track == track && self.pauses.held.voided(it.release).is_some();
        let shown = self.pauses.obeyed.iter().filter(is_shown);
        shown.filter_map(|it| Some(release_of(it, &self.ledgers)?.1.version)).collect()
    }

    pub(super) fn describe_pauses(&self, track: TrackName) -> Vec<PauseStatus> {
        let shown = self.pauses.held.iter().filter(|(it, _)| it.track == track);
        let describe = |(order, signed): (PauseOrder, &Bytes)| {
            Some(PauseStatus {
                version: release_of(&order, &self.ledgers)?.1.version,
                is_a_pause: order.is_a_pause(),
                stops_this_boat: self.pauses.obeyed.contains(&order),
                is_saved: self.has_saved_pauses(),
                signed: hex::encode(signed),
            })
        };
        shown.filter_map(describe).collect()
    }
}
