//! How pulls keep under a cap. They keep no common time, so the frames of all senders around a station add up.
//!
//! A station that hears several senders says how many, and they share the air. A radio may also sense senders that
//! nobody near it can hear, and those cannot be counted. So a sender whose [burst](super::bursts) was slow backs off
//! sharply, and that wears off. Its neighbours have the same radios and will soon send too, so they back off with it.

use std::{collections::BTreeMap, ops::Range, time::Duration};

use driftnet_base::{BoatId, MAX_DATAGRAM, Radio, Recent, Time, seconds};

use super::{
    Config, Message,
    bursts::{self, Burst},
};
use crate::Context;

/// The senders that a station counts, and so the most that a liar can make up.
const MOST_SENDERS: usize = 16;
/// A sender counts for as long as this many bursts take at the full pace, and so does what a listener said.
const MEMORY: u32 = 8;
/// About this many listeners speak up about each burst.
const TELLERS: f64 = 2.0;
/// Each rest is longer or shorter by up to this share, or two hidden senders that collided would go on colliding.
const JITTER: f64 = 0.3;
/// A station that was handed a burst too fast does not time any until this many have come in good order.
const IN_ORDER: u8 = 16;
/// The share of a neighbour's backoff that a boat adopts, so that it fades with distance.
const ADOPTED: f64 = 0.9;

#[derive(Default)]
pub(super) struct Contention {
    config: Config,
    /// The latest burst of each sender.
    heard: Recent<Burst, MOST_SENDERS>,
    /// Each count of senders that a listener gave, and until when it holds.
    told: BTreeMap<usize, Time>,
    /// The symbols of our last burst, unless a neighbour's symbols may be what slowed it.
    undisturbed: Option<Range<u16>>,
    /// Bursts to be heard before this station believes its own timing again.
    untimed: u8,
    backoff_until: Time,
    next_burst_at: Time,
}

impl Contention {
    pub fn new(config: Config) -> Self {
        Self { config, ..Self::default() }
    }

    /// Every symbol counts, but only the sender of one that `is_pulled` is told anything.
    pub fn hear_symbol(&mut self, cx: &mut Context, sender: BoatId, number: u16, is_pulled: bool) {
        self.undisturbed = None;
        self.forget(cx);
        let known = self.heard.take(|burst| burst.sender == sender);
        let (burst, news) = match known.filter(|burst| burst.has(&cx.radio, number)) {
            Some(mut burst) => {
                let is_slow = burst.hear(cx.now, &cx.radio, number) && self.untimed == 0;
                self.untimed = if burst.came_too_fast() { IN_ORDER } else { self.untimed };
                (burst, is_slow.then_some(Message::SlowBurst { sender, number }))
            }
            None => {
                self.untimed = self.untimed.saturating_sub(1);
                let senders = self.heard.len() as u8 + 1;
                (Burst::new(cx.now, sender, number), (senders > 1).then_some(Message::Contention { senders }))
            }
        };
        self.heard.push(burst);
        if let Some(news) = news.filter(|_| is_pulled && cx.speaks(TELLERS)) {
            cx.broadcast(&news);
        }
    }

    pub fn hear(&mut self, cx: &Context, from: BoatId, message: &Message) {
        let decay = seconds(self.config.backoff_decay_s);
        let time_for = |slowdown: f64| decay.mul_f64((slowdown.min(self.config.most_backoff) - 1.0).max(0.0));
        match *message {
            Message::Contention { senders } => {
                self.told.insert(MOST_SENDERS.min(senders.into()), cx.now + memory(&cx.radio));
            }
            Message::SlowBurst { sender, number }
                if sender == cx.id
                    && self.config.hidden_sender_backoff
                    && self.undisturbed.take_if(|burst| burst.contains(&number)).is_some() =>
            {
                self.backoff_until = cx.now + time_for(self.backoff(cx.now) * self.config.backoff_factor);
            }
            // Only after a burst that we heard, or a replay could keep a neighbourhood slow for ever.
            Message::BackingOff { number, for_s }
                if self.heard.iter().any(|burst| burst.sender == from && burst.has(&cx.radio, number)) =>
            {
                let span = seconds(for_s.into()).min(time_for(f64::MAX)).mul_f64(ADOPTED);
                self.backoff_until = self.backoff_until.max(cx.now + span);
            }
            _ => {}
        }
    }

    pub fn next_burst_at(&self) -> Time {
        self.next_burst_at
    }

    pub fn sent_burst(&mut self, cx: &mut Context, symbols: Range<u16>, is_beside_schedule: bool) {
        self.forget(cx);
        let senders = self.told.keys().copied().fold(self.heard.len() + 1, usize::max);
        let least = if is_beside_schedule { self.config.slowdown_beside_schedule } else { 1.0 };
        let sharing = (senders as f64 / self.config.senders_at_full_pace).max(1.0);
        let slowdown =
            (sharing * self.backoff(cx.now)).max(least) * (1.0 + JITTER * (2.0 * cx.rng.f64() - 1.0));
        self.next_burst_at = cx.now + cx.radio.airtime(MAX_DATAGRAM).mul_f64(symbols.len() as f64 * slowdown);
        if cx.now < self.backoff_until {
            let for_s = (self.backoff_until - cx.now).as_secs() as u16;
            cx.broadcast(&Message::BackingOff { number: symbols.start, for_s });
        }
        // What is left of a burst that the disk cut short is late by itself.
        self.undisturbed = (symbols.len() == usize::from(bursts::size(&cx.radio))).then_some(symbols);
    }

    /// How many times slower to send, for the sake of senders that cannot be heard.
    fn backoff(&self, now: Time) -> f64 {
        1.0 + (self.backoff_until - now).div_duration_f64(seconds(self.config.backoff_decay_s))
    }

    fn forget(&mut self, cx: &Context) {
        self.heard.retain(|burst| cx.now - burst.heard_at < memory(&cx.radio));
        self.told.retain(|_, until| cx.now < *until);
    }
}

fn memory(radio: &Radio) -> Duration {
    radio.airtime(MAX_DATAGRAM) * u32::from(bursts::size(radio)) * MEMORY
}
