//! What each tactic sends of its own accord, from what it has overheard.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use bytes::Bytes;
use driftnet_node::{
    Frame, Ledger, RadioKind, Settings, Time,
    transfer::{pull, unicast},
    wire::{
        Batch, Body, ChunkId, Digest, Envelope, FloodedReport, MAX_DATAGRAM, Message, Piece, Priority,
        RecordTag, UNREACHABLE, stream_id,
    },
};
use driftnet_release::{BitSet, BoatId, MissingList, Part, Record, Secret, Symbol, role, verdict::Clock};
use rand::{RngExt, seq::IteratorRandom};

use super::{
    Shot, Tactic,
    edges::Edges,
    extremes::{self, Extremes},
    forgery,
    lure::Lure,
    spoil::Spoiler,
    usurp::Usurper,
};
use crate::seed::{Dice, dice};

/// Of the newest frames, and of all frames ever heard.
const KEPT: usize = 256;
/// A burst is going on if a symbol was heard this lately. A false one is numbered up to so far ahead of it.
const LIVE: Duration = Duration::from_millis(100);
const AHEAD: u16 = 40;
/// Made-up tags in a forger's inventory.
const PHANTOMS: usize = 32;
/// Reports in a batch. The first is in the attacker's own name.
const ENVELOPES: usize = 6;
/// A few times between one missing-report list and the next.
const FLOOD_EVERY: u32 = 32;

pub(super) struct Tricks {
    tactic: Tactic,
    id: BoatId,
    key: Secret<role::Boat>,
    licence: Bytes,
    radio: RadioKind,
    dice: Dice,
    /// Each with its hops to shore.
    neighbours: BTreeMap<BoatId, u8>,
    /// Newest first.
    recent: VecDeque<Frame>,
    /// An even sample of all the frames `heard`.
    archive: Vec<Frame>,
    heard: usize,
    last_symbol: Option<(Time, BoatId, ChunkId, Symbol)>,
    serial: u32,
    /// The latest heard.
    missing_list: MissingList,
    list_heard_at: Time,
    lure: Lure,
    edges: Edges,
    extremes: Extremes,
    usurper: Usurper,
    spoiler: Spoiler,
}

impl Tricks {
    pub fn new(tactic: Tactic, settings: &Settings) -> Self {
        Self {
            tactic,
            id: settings.id,
            key: settings.key.clone(),
            licence: settings.licence.clone(),
            radio: settings.radios[0].radio.kind,
            dice: dice(settings.seed, "tricks", 0),
            neighbours: BTreeMap::new(),
            recent: VecDeque::new(),
            archive: Vec::new(),
            heard: 0,
            last_symbol: None,
            serial: 0,
            missing_list: MissingList::default(),
            list_heard_at: Time(0),
            lure: Lure::default(),
            edges: Edges::default(),
            extremes: Extremes::default(),
            usurper: Usurper::new(&mut dice(settings.seed, "usurper", 0)),
            spoiler: Spoiler::default(),
        }
    }

    pub fn hear(&mut self, now: Time, frame: &Frame) {
        match &frame.body {
            Body::Symbol(chunk, symbol) => {
                self.last_symbol = Some((now, frame.sender, *chunk, symbol.clone()))
            }
            Body::Messages(messages) => {
                messages.iter().for_each(|message| self.note(now, frame.sender, message))
            }
        }
        if matches!(self.tactic, Tactic::Replay | Tactic::Garbage) {
            self.keep(frame);
        } else if self.tactic == Tactic::Extremes {
            self.extremes.hear(frame.sender, &frame.body);
        }
    }

    /// What goes out in place of one of the puppet's frames.
    pub fn alter(&mut self, body: Body) -> Body {
        if self.tactic != Tactic::Extremes {
            return body;
        }
        self.extremes.hear(self.id, &body);
        if self.dice.random() { extremes::distort(body, &mut self.dice) } else { body }
    }

    /// How many frames a broadcast takes on links.
    pub fn crowd(&self) -> u32 {
        self.neighbours.len().max(1) as u32
    }

    pub fn victim(&mut self) -> Option<BoatId> {
        self.neighbours.keys().copied().choose(&mut self.dice)
    }

    pub fn play(&mut self, now: Time, ledger: &Ledger) -> Option<Shot> {
        let (name, to) = (self.id, self.victim()?);
        let (name, body) = match self.tactic {
            Tactic::Pollute => self.pollute(now, ledger)?,
            Tactic::Forge => (name, Body::Messages(self.forge(ledger)?)),
            Tactic::Replay => self.replay(ledger)?,
            Tactic::Lie | Tactic::Scheme(_) => return None,
            Tactic::Greedy => (name, Body::Messages(vec![self.beg(ledger, to)?])),
            Tactic::Slander => return self.report(now, ledger, 0.0),
            Tactic::Flatter => return self.report(now, ledger, 1.0),
            Tactic::Spoil => {
                let name = if self.dice.random() { self.victim()? } else { BoatId(self.dice.random()) };
                (name, Body::Messages(self.spoiler.lies(to, ledger, &mut self.dice)))
            }
            Tactic::Lure => return self.play_shore(now, ledger, to),
            Tactic::Garbage if self.dice.random_ratio(1, 5) => {
                let length = self.dice.random_range(..=MAX_DATAGRAM);
                return Some(Shot::Noise(forgery::noise(&mut self.dice, length)));
            }
            Tactic::Garbage => self.mutate()?,
            Tactic::Edges => {
                self.edges.lie(&mut self.dice).map(|(name, lie)| (name, Body::Messages(vec![lie])))?
            }
            Tactic::Extremes => self.extremes.lie(&mut self.dice)?,
            Tactic::Usurp => (name, Body::Messages(vec![self.usurper.lie(now, name)?])),
        };
        Some(Shot::Frame { name, to: Some(to), body })
    }

    fn note(&mut self, now: Time, sender: BoatId, message: &Message) {
        match message {
            Message::GradientAdvert(gradient_advert) => {
                _ = self.neighbours.insert(sender, gradient_advert.hops)
            }
            Message::MissingList(bytes) => {
                if let Some(later) =
                    MissingList::claimed(bytes).ok().filter(|new| new.stamp > self.missing_list.stamp)
                {
                    self.missing_list = later;
                    self.list_heard_at = now;
                }
            }
            _ => {}
        }
        match self.tactic {
            Tactic::Lure => self.lure.hear(sender, message, &mut self.dice),
            Tactic::Edges => self.edges.hear(sender, message),
            Tactic::Usurp => self.usurper.hear(now, message),
            Tactic::Spoil => self.spoiler.hear(message),
            _ => {}
        }
    }

    fn keep(&mut self, frame: &Frame) {
        self.recent.truncate(KEPT - 1);
        self.recent.push_front(frame.clone());
        self.heard += 1;
        if self.archive.len() < KEPT {
            self.archive.push(frame.clone());
        } else if let Some(place) = self.archive.get_mut(self.dice.random_range(..self.heard)) {
            *place = frame.clone();
        }
    }

    /// A wrong symbol under an honest name. On a channel it joins that boat's burst; on links it is a guess.
    fn pollute(&mut self, now: Time, ledger: &Ledger) -> Option<(BoatId, Body)> {
        let bytes = forgery::wrong_bytes(self.dice.random());
        if self.radio == RadioKind::Channel {
            let (_, name, chunk, symbol) = self.last_symbol.clone().filter(|last| now - last.0 < LIVE)?;
            let number = symbol.number.wrapping_add(self.dice.random_range(1..=AHEAD));
            let bytes = bytes.slice(..symbol.bytes.len());
            return Some((name, Body::Symbol(chunk, Symbol { number, bytes, ..symbol })));
        }
        let (chunk, needed) = self.any_chunk(ledger)?;
        let symbol = Symbol {
            number: self.dice.random_range(..2 * needed),
            xor: Default::default(),
            half: None,
            bytes,
        };
        Some((self.victim()?, Body::Symbol(chunk, symbol)))
    }

    /// Offers records that do not exist, or pushes one with a wrong signature.
    fn forge(&mut self, ledger: &Ledger) -> Option<Vec<Message>> {
        if self.dice.random() {
            let tags = (0..PHANTOMS).map(|_| RecordTag(self.dice.random())).collect();
            return Some(vec![Message::Hello(Digest(self.dice.random())), Message::Inventory(tags)]);
        }
        let record = forgery::record(ledger, &mut self.dice)?;
        Some(vec![self.piece_of(ledger, &record)])
    }

    fn replay(&mut self, ledger: &Ledger) -> Option<(BoatId, Body)> {
        let frame = match self.dice.random_range(0..5) {
            0 => {
                let record = ledger.records().choose(&mut self.dice)?;
                return Some((self.id, Body::Messages(vec![self.piece_of(ledger, record)])));
            }
            1 | 2 => self.recent.iter().choose(&mut self.dice)?,
            _ => self.archive.iter().choose(&mut self.dice)?,
        };
        Some((frame.sender, frame.body.clone()))
    }

    /// Besides all that the puppet asks for, and whether or not anyone else is speaking.
    fn beg(&mut self, ledger: &Ledger, from: BoatId) -> Option<Message> {
        if self.dice.random_ratio(1, 4) {
            let record = ledger.records().choose(&mut self.dice)?.id.into();
            return Some(Message::WantRecord { from, record, have: BitSet::default() });
        }
        let (chunk, missing) = self.any_chunk(ledger)?;
        let more = ledger.live().next()?.layout(Part::Delta).chunks();
        Some(match self.radio {
            RadioKind::Channel => {
                pull::Message::Ask(pull::Ask { provider: from, chunk, missing, lacking: more }).into()
            }
            RadioKind::Links => {
                unicast::Message::Needs { stream: chunk.stream, chunks: BitSet::full(more), feeds: 0 }.into()
            }
        })
    }

    /// The attacker's flooded reports always contradict the missing-report list, so that every boat must pass them on and
    /// shore sign another.
    fn play_shore(&mut self, now: Time, ledger: &Ledger, to: BoatId) -> Option<Shot> {
        if self.dice.random_ratio(1, 16) {
            return self.report(
                now,
                ledger,
                if self.missing_list.unhealthy.contains(self.id.0) { 1.0 } else { 0.0 },
            );
        }
        let (name, to, message) = self.lure.receipt().or_else(|| {
            let (name, lie) = self.lure.lie(
                self.id,
                self.neighbours.keys().copied().choose(&mut self.dice)?,
                &mut self.dice,
            )?;
            Some((name, to, lie))
        })?;
        Some(Shot::Frame { name, to: Some(to), body: Body::Messages(vec![message]) })
    }

    /// Handed on, or now and then flooded. The other names are the canaries', or else the neighbours'.
    fn report(&mut self, now: Time, ledger: &Ledger, score: f64) -> Option<Shot> {
        let lot = self.dice.random::<u16>();
        let (&to, _) = self.neighbours.iter().min_by_key(|&(boat, hops)| (hops, boat.0 ^ lot))?;
        let others = match &ledger.on_trial()?.1.boats {
            Some(canaries) => canaries.iter().map(BoatId).sample(&mut self.dice, ENVELOPES - 1),
            None => self.neighbours.keys().copied().sample(&mut self.dice, ENVELOPES - 1),
        };
        self.serial += 1;
        let clock =
            Clock(self.missing_list.clock.saturating_add((now - self.list_heard_at).as_secs() as u32));
        let sign = |boat| {
            let report = forgery::report(ledger, boat, self.serial, (self.missing_list.stamp, clock), score)?;
            Some(report.sign(&self.key, ledger.trust()))
        };
        let reports = [self.id].into_iter().chain(others).filter_map(sign);
        let (to, messages) = if self.tactic == Tactic::Lure || self.serial.is_multiple_of(FLOOD_EVERY) {
            let flooded_report =
                |report| Message::FloodedReport(FloodedReport { licence: self.licence.clone(), report });
            (None, reports.map(flooded_report).collect())
        } else {
            let envelopes = reports.map(|report| Envelope { priority: Priority::Urgent, report }).collect();
            (
                Some(to),
                vec![Message::Reports(Batch {
                    to,
                    number: self.serial as u16,
                    hops: UNREACHABLE,
                    envelopes,
                })],
            )
        };
        Some(Shot::Frame { name: self.id, to, body: Body::Messages(messages) })
    }

    /// A recent frame with some bytes changed: a symbol's, a message's, or the name's.
    fn mutate(&mut self) -> Option<(BoatId, Body)> {
        let (dice, of_symbol) = (&mut self.dice, |frame: &Frame| matches!(frame.body, Body::Symbol(..)));
        // Most frames are symbols, but messages have more to get wrong.
        let symbol = dice.random_ratio(1, 3);
        let Frame { sender, body, .. } =
            self.recent.iter().filter(|f| of_symbol(f) == symbol).choose(dice)?;
        let body = match body.clone() {
            Body::Symbol(chunk, symbol) if dice.random() => {
                Body::Symbol(chunk, Symbol { bytes: forgery::noise(dice, symbol.bytes.len()), ..symbol })
            }
            Body::Symbol(chunk, symbol) => Body::Symbol(
                chunk,
                Symbol { number: symbol.number ^ 1 << dice.random_range(0..16), ..symbol },
            ),
            Body::Messages(all) => {
                Body::Messages(all.iter().filter_map(|m| forgery::mutated(m, dice)).collect())
            }
        };
        Some((if dice.random_ratio(1, 8) { BoatId(dice.random()) } else { *sender }, body))
    }

    /// A chunk of the newest live delta, and the symbols that it takes.
    fn any_chunk(&mut self, ledger: &Ledger) -> Option<(ChunkId, u16)> {
        let release = ledger.live().next().filter(|release| release.delta.is_some())?;
        let (stream, layout) = (stream_id(release.id(), Part::Delta), release.layout(Part::Delta));
        let number = self.dice.random_range(..layout.chunks());
        Some((ChunkId { stream, number }, layout.code(number).needed()))
    }

    fn piece_of(&mut self, ledger: &Ledger, record: &Record) -> Message {
        let number = self.dice.random_range(..usize::from(Piece::count(record)));
        Message::Piece(Piece::of(record, ledger.trust().fleet(), number as u16))
    }
}
