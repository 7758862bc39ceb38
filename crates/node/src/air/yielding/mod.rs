//! Makes room for other traffic on a channel, such as vessel control. Each radio has one [`Yielding`].
//!
//! - `sensor`: finds this host's other traffic in its interface's counters.
//! - `hosts`: what the neighbours say of theirs, and of their gates.
//! - `sightings`: who has seen steady traffic, anywhere in the fleet.
//! - `policy`: the [`Spells`] that follow, which the transfer keeps to.
//! - `gated`: the longer spells of a station among gates.
//! - `halves`: where short spells send each symbol as two frames.
//!
//! Invariants:
//! - A station that knows of no other traffic and has no gate says nothing, and throws no dice.
//! - No word makes a station take more air than it would in silence, or less than the least cap's share.

mod gated;
mod halves;
mod hosts;
mod policy;
mod sensor;
mod sightings;
mod timers;

use std::time::Duration;

use driftnet_base::{
    BoatId, LEAST_SHARE, MAX_DATAGRAM, Neighbours, Radio, RadioKind, Rests, Spells, Time, crowd,
};
use driftnet_transfer::SoleSpells;
use serde::{Deserialize, Serialize};

pub use self::sensor::InterfaceCounters;
use self::{
    hosts::{Hosts, LOAD_PARTS},
    sensor::{Hearing, Reading, Sensor},
    sightings::{MOST_PERCENT, Seen, Sightings},
};
use super::Egress;
use crate::{
    context::Context,
    wire::{Gates, Message, TrafficWord},
};

/// News is told this many times, each time by about so many stations of a crowd. Hellos and beacons repeat it.
const TELLINGS: u8 = 3;
const TELLERS: f64 = 3.0;
/// For short spells a load is rounded up to a multiple of this, since their period changes with it. That of long ones does not.
const PERCENT_STEP: u8 = 2;
/// The period of short spells grows by this share for each further stated time that a symbol takes.
const LONGER_FOR_SLOWNESS: f64 = 0.045;

/// What the config says of other traffic.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum OtherTraffic {
    /// The station goes by its counters, and by what its neighbours say.
    #[default]
    Sensed,
    /// The channel is Driftnet's alone, whatever anyone sees or says.
    Absent,
    /// At least this share of the air is taken, as by traffic that the radio relays unseen by its host.
    Load(f64),
}

/// What a station is doing for other traffic.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct YieldStatus {
    /// The share of the air that other traffic takes within range of this station.
    pub own_load: f64,
    /// The load that it leaves room for, which may be a distant one.
    pub load: f64,
    /// The share of the air that its spells may take. It is 1 if the station is not yielding.
    pub share: f64,
    /// The station on whose word it yields, which may be itself.
    pub witness: Option<BoatId>,
    pub is_relayed: bool,
    /// Whether its spells are long, because every gate within two hops works.
    pub long_spells: bool,
}

pub(crate) struct Yielding {
    /// The radio at its true rate, and at the stated one. Hosts tell each other their loads by the stated one, which all know.
    radio: Radio,
    as_stated: Radio,
    pub stated: OtherTraffic,
    sensor: Sensor,
    reading: Reading,
    hosts: Hosts,
    sightings: Sightings,
    gate_works_until: Time,
    review_at: Time,
    /// What the last review decided.
    gates: Gates,
    pub spells: Option<Spells>,
    pub sole_spells: Option<SoleSpells>,
    /// The long spells that stations within two hops may be sending.
    gated_spells: Option<Spells>,
    /// Whether halves pay beside this traffic, and whether the spells have room for them and every neighbour says so too.
    takes_halves: bool,
    pub all_take_halves: bool,
    pub status: YieldStatus,
    news: Option<News>,
}

/// A change that the neighbours should not have to wait for.
struct News {
    tell_at: Time,
    tellings_left: u8,
    /// Each telling comes between one and two such times after the last.
    spread: Duration,
    /// No neighbour can tell it.
    is_own: bool,
}

impl News {
    fn new(cx: &mut Context, spread: Duration, is_own: bool) -> Self {
        Self { tell_at: cx.between(Duration::ZERO, spread), tellings_left: TELLINGS, spread, is_own }
    }
}

const NOT_YIELDING: YieldStatus = YieldStatus {
    own_load: 0.0,
    load: 0.0,
    share: 1.0,
    witness: None,
    is_relayed: false,
    long_spells: false,
};

impl Yielding {
    pub fn new(now: Time, radio: Radio) -> Self {
        Self {
            radio,
            as_stated: radio,
            stated: OtherTraffic::Sensed,
            sensor: Sensor::default(),
            reading: Reading::default(),
            hosts: Hosts::default(),
            sightings: Sightings::new(now),
            gate_works_until: Time::default(),
            review_at: Time::default(),
            gates: Gates::None,
            spells: None,
            sole_spells: None,
            gated_spells: None,
            takes_halves: false,
            all_take_halves: false,
            status: NOT_YIELDING,
            news: None,
        }
    }

    /// On links no sender is hidden, and a short queue is all that other traffic needs.
    fn is_off(&self) -> bool {
        self.radio.kind == RadioKind::Links || self.stated == OtherTraffic::Absent
    }

    /// Takes the radio at its true rate. Returns whether that has changed.
    pub(super) fn set_radio(&mut self, radio: Radio) -> bool {
        let has_changed = std::mem::replace(&mut self.radio, radio) != radio;
        if has_changed {
            self.review_at = Time::default();
        }
        has_changed
    }

    /// Driftnet's last frame was `heard_at` that time.
    pub(super) fn handle_counters(
        &mut self,
        now: Time,
        counters: InterfaceCounters,
        egress: &Egress,
        heard_at: Option<Time>,
    ) {
        let hearing = if heard_at.is_none_or(|at| now - at > timers::DEAF_AFTER) {
            Hearing::Nothing
        } else if egress.symbols_within(now, timers::AMONG_SYMBOLS) {
            Hearing::Symbols
        } else {
            Hearing::Talk
        };
        self.sensor.sample(now, counters, hearing);
    }

    pub fn handle_gate(&mut self, now: Time, works: bool) {
        // A greeting that went before the next review would deny a gate that has just begun to work.
        if works && now >= self.gate_works_until {
            self.review_at = now;
        }
        self.gate_works_until = if works { now + timers::GATE_LIFETIME } else { now };
    }

    /// Call for each frame of messages from a neighbour, under the newest key.
    pub fn hear(&mut self, now: Time, from: BoatId, messages: &[Message]) {
        let word =
            messages.iter().find_map(|it| if let Message::OtherTraffic(it) = it { Some(it) } else { None });
        if self.is_off() || word.is_none() && !is_a_greeting(messages) {
            return;
        }
        self.hosts.hear(now, from, word);
        word.into_iter().for_each(|word| self.sightings.hear(now, &word.sightings));
    }

    /// What goes with this station's greetings and beacons.
    pub fn word(&self, now: Time) -> Option<Message> {
        let word = TrafficWord {
            own_load: (self.reading.sent * LOAD_PARTS).round() as u16,
            gates: self.gates,
            sightings: self.sightings.tell(now),
            takes_halves: self.takes_halves.then_some(()),
        };
        (word.gates > Gates::None || !word.sightings.is_empty()).then_some(Message::OtherTraffic(word))
    }

    /// The spells whose rests this station's gate should wait for, and until when that holds.
    pub fn gated_spells(&self, now: Time) -> Option<(Spells, Time)> {
        self.gated_spells.zip(Some(now + timers::RESTS_FORETOLD))
    }

    /// The part of those spells' `rests` in which this station's host may send.
    pub fn own_part(&self, rests: Rests, id: BoatId) -> Rests {
        if self.status.is_relayed { gated::part_beside_relays(rests, id.is_shore()) } else { rests }
    }

    /// Call when some neighbours may have been forgotten.
    pub(super) fn forget_all_but(&mut self, neighbours: &Neighbours) {
        self.hosts.forget_all_but(neighbours);
    }

    pub fn deadline(&self) -> Time {
        self.news.as_ref().map_or(Time::NEVER, |news| news.tell_at)
    }

    /// Call about once a second. Returns whether anything may have changed.
    pub fn review(&mut self, cx: &mut Context, crowd: usize) -> bool {
        if cx.now < self.review_at {
            return false;
        }
        self.review_at = cx.now + timers::REVIEW_INTERVAL;
        let (before, had_gates) = (self.status, self.gates);
        self.reading = self.sensor.read(cx.now, &self.as_stated, crowd, self.reading.is_steady);
        let own_load = self.look_around(cx);
        self.choose_spells(cx.now, cx.id, own_load);
        let status = self.status;
        let is_stricter = status.witness.is_some()
            && (before.witness.is_none()
                || status.is_relayed && !before.is_relayed
                // Until the neighbours have the same period, their spells fall in this station's rests.
                || status.share < before.share
                || self.gates < had_gates);
        if is_stricter {
            let is_own = before.witness.is_none() && status.witness == Some(cx.id)
                || self.gates == Gates::None && had_gates > Gates::None;
            self.news = Some(News::new(cx, timers::NEWS_SPREAD, is_own));
        } else if had_gates == Gates::None && self.gates > Gates::None && self.news.is_none() {
            // In a crowd the next greeting may be minutes away, and until then spells stay short for two hops around.
            self.news = Some(News::new(cx, timers::GOOD_NEWS_SPREAD, true));
        }
        true
    }

    /// Notes any traffic that this station sees itself. Returns the load within its range.
    fn look_around(&mut self, cx: &Context) -> f64 {
        let Reading { sent, received, length, is_steady, may_be_steady, is_relayed } = self.reading;
        let stated = if let OtherTraffic::Load(load) = self.stated { Some(load) } else { None };
        let load = ((sent + self.hosts.load().max(received)) * self.slowness(length))
            .max(stated.unwrap_or(0.0))
            .min(1.0);
        if self.is_off() {
            self.sightings = Sightings::default();
        } else if is_steady || stated.is_some() {
            // What shore's own host keeps sending is for the whole fleet.
            let is_from_shore = cx.id.is_shore() && sent > received / 4.0;
            let is_relayed = is_relayed || is_from_shore || stated.is_some();
            self.sightings.witness(cx.now, cx.id, Seen { load, is_relayed, length, is_early: false });
        } else if may_be_steady {
            self.sightings.witness(cx.now, cx.id, Seen { load, is_relayed: true, length, is_early: true });
        }
        self.sightings.keep_the_best(cx.now);
        load
    }

    /// How many times longer than stated a frame of so many bytes holds the air.
    fn slowness(&self, length: usize) -> f64 {
        self.radio.bare_airtime(length).div_duration_f64(self.as_stated.bare_airtime(length))
    }

    /// Other traffic's tries are no further apart on a radio that has fallen back, so more of them meet one long symbol.
    fn with_longer_rests(&self, spells: Spells) -> Spells {
        let longer = spells.period.mul_f64(LONGER_FOR_SLOWNESS * (self.slowness(MAX_DATAGRAM) - 1.0));
        Spells {
            period: (spells.period + longer).min(spells.length().div_f64(LEAST_SHARE).max(spells.period)),
            ..spells
        }
    }

    fn choose_spells(&mut self, now: Time, id: BoatId, own_load: f64) {
        let has_gate = now < self.gate_works_until && !self.is_off();
        let around = has_gate.then(|| self.hosts.least_gates(now));
        self.gates = match around {
            None => Gates::None,
            Some(Gates::None) => Gates::Own,
            Some(Gates::Own | Gates::AllInRange) => Gates::AllInRange,
        };
        let Some(heaviest) = self.sightings.heaviest() else {
            (self.spells, self.sole_spells, self.gated_spells) = (None, None, None);
            (self.takes_halves, self.all_take_halves) = (false, false);
            return self.status = YieldStatus { own_load, ..NOT_YIELDING };
        };
        let (told, relayed) = (f64::from(heaviest.percent) / 100.0, self.sightings.relayed());
        let is_crowded = own_load > f64::from(MOST_PERCENT) / 100.0;
        let (load, witness) = match is_crowded {
            true => (own_load, Some(self.witness_of(id, own_load))),
            false => (
                f64::from(heaviest.percent.next_multiple_of(PERCENT_STEP)) / 100.0,
                relayed.map(|it| it.witness),
            ),
        };
        let is_near_long_spells = self.gates == Gates::AllInRange || self.hosts.any_is_among_gates();
        self.gated_spells =
            gated::spells(&self.radio, told, relayed.is_some()).filter(|_| is_near_long_spells);
        let long = self.gated_spells.filter(|_| around == Some(Gates::AllInRange) && !is_crowded);
        let short_for = |radio| {
            self.with_longer_rests(policy::short(&radio, load, relayed.is_some(), self.sightings.longest()))
        };
        let sole = SoleSpells { short: short_for(Radio { share: 1.0, ..self.radio }), gated: long };
        // Under a cap only the schedule's own rests can match the gates.
        let (short, long) = (short_for(self.radio), long.filter(|_| !self.radio.is_capped()));
        self.sole_spells = self.radio.is_capped().then_some(sole);
        // Relayed traffic is heavy only near shore, and halves would slow all the rest.
        let halved =
            halves::spells(short, &self.radio, load, self.sightings.longest()).filter(|_| relayed.is_none());
        self.takes_halves = halved.is_some();
        self.all_take_halves = self.takes_halves && long.is_none() && self.hosts.all_take_halves();
        // The period is the same whatever the neighbours take, so that all senders rest together.
        let spells = long.or(halved).unwrap_or(short);
        self.spells = Some(spells);
        self.status = YieldStatus {
            own_load,
            load,
            share: spells.share(),
            witness: witness.or(Some(heaviest.witness)),
            is_relayed: relayed.is_some_and(|it| !it.is_early),
            long_spells: long.is_some(),
        };
    }

    /// The station that says the most about the load in this one's range.
    fn witness_of(&self, id: BoatId, own_load: f64) -> BoatId {
        let is_on_its_neighbours_word = self.hosts.load() > own_load / 2.0;
        self.hosts.busiest().filter(|_| is_on_its_neighbours_word).unwrap_or(id)
    }

    /// Whether to send the [word](Self::word) now, in a frame of its own.
    pub fn has_news(&mut self, cx: &mut Context, crowd: usize) -> bool {
        let Some(news) = self.news.as_mut().filter(|news| cx.now >= news.tell_at) else { return false };
        news.tell_at = cx.between(news.spread, 2 * news.spread);
        news.tellings_left -= 1;
        let speaks = news.is_own || crowd::speaks(&mut cx.rng, TELLERS, crowd);
        self.news.take_if(|news| news.tellings_left == 0);
        speaks
    }
}

/// Whether these are a regular hello's messages. Other hellos must stay under the founding key, and carry no word.
pub(super) fn is_a_greeting(messages: &[Message]) -> bool {
    messages.iter().any(|it| matches!(it, Message::GradientAdvert(_)))
}

#[cfg(test)]
mod tests {
    use driftnet_base::seconds;

    use super::*;
    use crate::wire::{GradientAdvert, Sighting};

    const RADIO: Radio = Radio { kind: RadioKind::Channel, bits_per_second: 2_000_000, share: 1.0 };

    const ID: BoatId = BoatId(5);

    fn word(gates: Gates) -> Message {
        let sighting = Sighting {
            witness: BoatId(9),
            percent: 6,
            is_relayed: false,
            length: 1,
            is_early: false,
            lasts_s: 200,
        };
        Message::OtherTraffic(TrafficWord {
            own_load: 0,
            gates,
            sightings: vec![sighting],
            takes_halves: None,
        })
    }

    /// A station with a working gate, after two neighbours have said these things.
    fn beside(said: [Message; 2]) -> Yielding {
        let mut station = Yielding::new(Time(0), RADIO);
        station.handle_gate(Time(0), true);
        (1..).zip(said).for_each(|(boat, message)| station.hear(Time(0), BoatId(boat), &[message]));
        station.choose_spells(Time(0), ID, 0.0);
        station
    }

    /// Whether it sends long spells, and whether its gate holds traffic.
    fn decided(station: &Yielding) -> (bool, bool) {
        (station.spells.unwrap().are_gated, station.gated_spells.is_some())
    }

    #[test]
    fn spells_are_long_only_if_every_gate_within_two_hops_works() {
        let too_old_to_say = Message::GradientAdvert(GradientAdvert { hops: 1, missing_list: 0 });
        let others = [word(Gates::AllInRange), word(Gates::Own), word(Gates::None), too_old_to_say];
        let decisions = others.map(|other| decided(&beside([word(Gates::AllInRange), other])));
        assert_eq!(decisions, [(true, true), (false, true), (false, true), (false, true)]);
        assert_eq!(decided(&beside([word(Gates::Own), word(Gates::None)])), (false, false));
    }

    #[test]
    fn a_gate_that_falls_silent_counts_as_broken() {
        let mut station = beside([(); 2].map(|()| word(Gates::AllInRange)));
        station.choose_spells(Time(0) + seconds(6), ID, 0.0);
        assert!(!station.status.long_spells && station.gates == Gates::None);
    }

    #[test]
    fn a_heavy_load_is_put_down_to_a_neighbour_only_if_the_neighbours_tell_of_it() {
        let witness = |own_load| {
            let Message::OtherTraffic(said) = word(Gates::None) else { unreachable!() };
            let mut station =
                beside([word(Gates::None), Message::OtherTraffic(TrafficWord { own_load, ..said })]);
            station.choose_spells(Time(0), ID, 0.3);
            station.status.witness
        };
        assert_eq!([0, 3000].map(witness), [Some(ID), Some(BoatId(2))]);
    }

    #[test]
    fn a_station_whose_channel_is_its_own_heeds_no_word() {
        let mut station = Yielding { stated: OtherTraffic::Absent, ..Yielding::new(Time(0), RADIO) };
        station.hear(Time(0), BoatId(1), &[word(Gates::None)]);
        station.choose_spells(Time(0), ID, 0.0);
        assert!(station.spells.is_none() && station.word(Time(0)).is_none());
    }
}
