//! All that a boat is told about its radio.
//!
//! A cap on airtime becomes figures here: a [`rest`](Radio::rest) after each frame, a schedule's [`duty`](Radio::duty), and
//! [`stretched`](Radio::stretched) waits. Senders pace themselves by those, and need not ask whether there is a cap.

use std::{fmt, time::Duration};

use serde::{Deserialize, Serialize};

use crate::Fraction;

/// The longest UDP payload that a radio carries in one frame.
pub const MAX_DATAGRAM: usize = 1472;

/// IPv4 and UDP headers.
const DATAGRAM_OVERHEAD: u64 = 28;
/// A guess at the preamble and the wait for a free channel.
const FRAME_GAP: Duration = Duration::from_micros(100);
/// The gap that a cap on links allows for, which is 802.11b's. On a quick radio it doubles a small frame, and the
/// headroom would not cover that.
const MAX_FRAME_GAP: Duration = Duration::from_micros(400);
const MEAN_BACKOFF: Duration = Duration::from_micros(150);

/// The rate that waits are tuned for, and at which a release is promised within 15 minutes.
const USUAL_BITS_PER_SECOND: f64 = 2e6;

/// The operator is told of a radio whose symbols take this many times as long as its config says.
pub const FAR_TOO_SLOW: f64 = 1.6;

/// The lowest cap that is accepted. A cap of 0.1 did not hold among 200 neighbours.
pub const LEAST_SHARE: f64 = 0.2;
/// Under a cap, senders go this many times slower again, to leave room for the neighbours' talk, which they cannot
/// pace.
const LINKS_HEADROOM: f64 = 1.3;
/// A channel also needs room for a second, hidden sender whose frames miss the first one's.
const CHANNEL_HEADROOM: f64 = 2.4;
/// Below this many bits a second, talk takes more of a cap, and ten seconds hold too few symbols to even out.
const SCANT: f64 = 400e3;
/// The further headroom that such a cap needs.
const SCANT_HEADROOM: f64 = 1.2;
/// A cap holds over any span this long.
pub const CAP_WINDOW: Duration = Duration::from_secs(10);
/// A schedule leaves at least this much of what a cap allows in that span unused. The spare air is for talk in the
/// rests, for clocks that differ, and for senders that defer to each other until one stops.
const SPARE: Duration = Duration::from_millis(500);
/// On a slow radio, a schedule leaves the time of this many frames.
const SPARE_FRAMES: u32 = 80;
/// However slow the radio is, a schedule may use this much of the cap.
const LEAST_FILL: f64 = 0.35;

/// Which of a station's radios: 1 is `[radio]`, and 2 is `[radios.2]`. A number means the same radio on every station.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "u8", into = "u8")]
pub struct RadioNumber(u8);

impl RadioNumber {
    pub const FIRST: Self = Self(1);
    /// The most radios that a station can have.
    pub const MOST: usize = 4;

    pub fn all() -> impl Iterator<Item = Self> {
        (1..=Self::MOST as u8).map(Self)
    }

    /// The number less one.
    #[inline]
    pub fn index(self) -> usize {
        usize::from(self.0 - 1)
    }
}

impl TryFrom<u8> for RadioNumber {
    type Error = String;

    fn try_from(number: u8) -> Result<Self, String> {
        let known = Self::all().find(|it| it.0 == number);
        known.ok_or_else(|| {
            format!("there is no radio {number}: radios are numbered from 1 to {}", Self::MOST)
        })
    }
}

impl From<RadioNumber> for u8 {
    fn from(number: RadioNumber) -> Self {
        number.0
    }
}

impl fmt::Display for RadioNumber {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum RadioKind {
    /// A frame goes to one neighbour, and nobody overhears it.
    Links,
    /// One shared frequency: every frame reaches everyone in range.
    Channel,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Radio {
    pub kind: RadioKind,
    /// The nominal rate.
    pub bits_per_second: u64,
    /// The most of any station's radio that the fleet may hold, from [`LEAST_SHARE`] to 1. Every station must
    /// be told the same.
    pub share: f64,
}

impl Radio {
    #[inline]
    pub fn is_capped(&self) -> bool {
        self.share < 1.0
    }

    /// How many times slower a cap makes the radio seem, to everything that paces itself by it.
    pub fn slowdown(&self) -> f64 {
        let more = if self.share * (self.bits_per_second as f64) < SCANT { SCANT_HEADROOM } else { 1.0 };
        match self.kind {
            _ if !self.is_capped() => 1.0,
            RadioKind::Links => more * LINKS_HEADROOM / self.share,
            RadioKind::Channel => more * CHANNEL_HEADROOM / self.share,
        }
    }

    /// A wait for frames that are paced by [`airtime`](Self::airtime), made as much longer as a cap makes that.
    pub fn slowed(&self, wait: Duration) -> Duration {
        wait.mul_f64(self.slowdown())
    }

    /// The share of the time in which stations may send, if they all rest together.
    pub fn duty(&self) -> Fraction {
        if !self.is_capped() {
            return Fraction::ONE;
        }
        let spare = SPARE.max(self.bare_airtime(MAX_DATAGRAM) * SPARE_FRAMES).div_duration_f64(CAP_WINDOW);
        Fraction::floor((self.share - spare).max(self.share * LEAST_FILL))
    }

    /// A wait for chunks that suits the usual radio, made as much longer as a cap makes this one slower.
    pub fn stretched(&self, usual: Duration) -> Duration {
        let slower = self.slowdown() * USUAL_BITS_PER_SECOND / self.bits_per_second as f64;
        if self.is_capped() { usual.mul_f64(slower.max(1.0)) } else { usual }
    }

    /// Stretches a wait for a release that is on its way. On a channel a release comes by a schedule, which needs no
    /// room for a hidden sender, and so no more headroom than links do.
    pub fn stretched_for_a_release(&self, usual: Duration) -> Duration {
        Self { kind: RadioKind::Links, ..*self }.stretched(usual)
    }

    /// How long a datagram should hold the air, with the rest that a cap demands after it.
    #[inline]
    pub fn airtime(&self, len: usize) -> Duration {
        let bare = self.bare_airtime(len);
        match self.kind {
            _ if !self.is_capped() => bare,
            RadioKind::Links => (bare + MAX_FRAME_GAP - FRAME_GAP).mul_f64(self.slowdown()),
            RadioKind::Channel => bare.mul_f64(self.slowdown()),
        }
    }

    /// The part of that airtime which is rest. It is zero with no cap.
    pub fn rest(&self, len: usize) -> Duration {
        self.airtime(len) - self.bare_airtime(len)
    }

    /// How much longer a datagram holds the air than it would on the usual radio.
    pub fn extra_airtime(&self, len: usize) -> Duration {
        let usual = Self { bits_per_second: USUAL_BITS_PER_SECOND as u64, ..*self };
        self.bare_airtime(len).saturating_sub(usual.bare_airtime(len))
    }

    /// This radio, at the rate at which the longest datagram holds the air for so long.
    pub fn with_symbol_time(self, time: Duration) -> Self {
        let gaps = Self { bits_per_second: u64::MAX, ..self }.bare_airtime(MAX_DATAGRAM);
        let bits = (MAX_DATAGRAM as u64 + DATAGRAM_OVERHEAD) * 8;
        let micros = (time.saturating_sub(gaps).as_micros() as u64).max(1);
        Self { bits_per_second: (bits * 1_000_000 / micros).max(1), ..self }
    }

    #[inline]
    pub fn bare_airtime(&self, len: usize) -> Duration {
        let bits = (len as u64 + DATAGRAM_OVERHEAD) * 8;
        let backoff = if self.kind == RadioKind::Channel { MEAN_BACKOFF } else { Duration::ZERO };
        Duration::from_micros(bits * 1_000_000 / self.bits_per_second) + FRAME_GAP + backoff
    }
}
