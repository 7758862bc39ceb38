//! How pulls keep under a cap. They keep no common time, so the frames of all senders around a station add up.
//!
//! A station that hears several senders says how many, and they share the air. A radio may also sense senders that
//! nobody near it can hear. So symbols go in volleys, and a listener tells a sender whose volley was drawn out,
//! which calls for [`Caution`]. journal/31 has the measurements.

use std::{collections::BTreeMap, ops::Range, time::Duration};

use driftnet_base::Recent;
use driftnet_release::BoatId;

use super::{
    caution::Caution,
    volleys::{Volley, size},
};
use crate::{
    Radio, Time,
    io::Io,
    wire::{MAX_DATAGRAM, Message},
};

/// The senders that a station counts, and the most that a liar can make up.
const MOST_SENDERS: usize = 16;
/// So many senders at the full pace fill seven tenths of the cap, which leaves the rest for talk.
const AT_FULL_PACE: f64 = 1.7;
/// A beat fills as much by itself, so a pull beside it goes at least this many times slower.
const BESIDE_A_BEAT: f64 = 3.0;
/// A sender counts for as long as this many volleys take at the full pace, and so does what a listener said.
const MEMORY: u32 = 8;
/// About this many listeners speak up about each volley.
const TELLERS: f64 = 2.0;
/// Each rest is longer or shorter by up to this share, or two hidden senders that collided would go on colliding.
const JITTER: f64 = 0.3;
/// A station that was handed a volley too fast cannot time them, and does not try until so many have come in good order.
const IN_ORDER: u8 = 16;

#[derive(Default)]
pub(super) struct Crowding {
    /// The latest of each sender.
    heard: Recent<Volley, MOST_SENDERS>,
    /// Until when each count that a listener gave holds.
    told: BTreeMap<usize, Time>,
    /// Our last volley, unless a neighbour's symbols may be what drew it out.
    undisturbed: Option<Range<u16>>,
    /// Volleys to be heard before their timing is believed again.
    doubts: u8,
    caution: Caution,
    next_at: Time,
}

impl Crowding {
    /// A beat's symbols count too, but only the sender of one that was `pulled` is told anything.
    pub fn heard_symbol(&mut self, io: &mut Io, sender: BoatId, number: u16, pulled: bool) {
        self.undisturbed = None;
        self.forget(io);
        let known = self.heard.take(|volley| volley.sender == sender);
        let (volley, news) = match known.filter(|volley| volley.has(&io.radio, number)) {
            Some(mut volley) => {
                let drawn_out = volley.goes_on(io, number) && self.doubts == 0;
                self.doubts = if volley.is_hasty() { IN_ORDER } else { self.doubts };
                (volley, drawn_out.then_some(Message::DrawnOut { sender, number }))
            }
            None => {
                self.doubts = self.doubts.saturating_sub(1);
                let senders = self.heard.len() as u8 + 1;
                (Volley::new(io.now, sender, number), (senders > 1).then_some(Message::Crowded { senders }))
            }
        };
        self.heard.push(volley);
        if let Some(news) = news
            .filter(|_| pulled && io.rng.f64() * f64::from(io.neighbours.count().min(256) as u32) < TELLERS)
        {
            io.send(crate::link::Class::Control, None, &[news]);
        }
    }

    pub fn handle_message(&mut self, io: &Io, sender: BoatId, message: &Message) {
        // Or a replay could keep a neighbourhood cautious for ever.
        let is_fresh = |number| self.heard.iter().any(|it| it.sender == sender && it.has(&io.radio, number));
        match *message {
            Message::Crowded { senders } => {
                self.told.insert(MOST_SENDERS.min(senders.into()), io.now + memory(&io.radio));
            }
            Message::DrawnOut { sender, number }
                if sender == io.id
                    && self.undisturbed.as_ref().is_some_and(|volley| volley.contains(&number)) =>
            {
                self.undisturbed = None;
                self.caution.raise(io.now);
            }
            Message::Cautious { number, for_s } if is_fresh(number) => self.caution.catch(io.now, for_s),
            _ => {}
        }
    }

    /// When the next volley may go.
    pub fn next_at(&self) -> Time {
        self.next_at
    }

    pub fn fired(&mut self, io: &mut Io, symbols: Range<u16>, in_beat: bool) {
        self.forget(io);
        let senders = self.told.keys().copied().fold(self.heard.len() + 1, usize::max);
        let slower = (senders as f64 / AT_FULL_PACE).max(1.0) * self.caution.slowdown(io.now);
        let slower = if in_beat { slower.max(BESIDE_A_BEAT) } else { slower };
        let slots = symbols.len() as f64 * slower * (1.0 + JITTER * (2.0 * io.rng.f64() - 1.0));
        self.next_at = io.now + io.radio.airtime(MAX_DATAGRAM).mul_f64(slots);
        self.caution.spread(io, symbols.start);
        // What is left of a volley that the disk cut short is late by itself.
        self.undisturbed = (symbols.len() == usize::from(size(&io.radio))).then_some(symbols);
    }

    fn forget(&mut self, io: &Io) {
        self.heard.retain(|volley| io.now - volley.heard_at < memory(&io.radio));
        self.told.retain(|_, until| io.now < *until);
    }
}

fn memory(radio: &Radio) -> Duration {
    radio.airtime(MAX_DATAGRAM) * u32::from(size(radio)) * MEMORY
}
