//! What `driftnet doctor` and a boat with no charter send, and how a daemon answers. None of it reaches the protocol.
//!
//! A probe is `0 ‖ body ‖ padding ‖ tag`; no frame begins with 0. A daemon only notes when probes arrive, and
//! answers a question with one small datagram a second at most. So replaying probes can spoil a test, and no more.

use std::time::Duration;

use bytes::Bytes;
use driftnet_node::Time;
use driftnet_release::{BoatId, FrameKey};
use serde::{Deserialize, Serialize};

const MARK: u8 = 0;
const MIN_ANSWER_INTERVAL: Duration = Duration::from_secs(1);
/// Stations answer in this many groups, so that a crowded channel does not answer all at once.
pub const GROUPS: u16 = 8;

#[derive(Clone, Serialize, Deserialize)]
pub enum Probe {
    /// `sent` is in microseconds, on the doctor's clock.
    Test {
        session: u32,
        number: u8,
        kind: Kind,
        sent: i64,
    },
    Question {
        session: u32,
        group: u16,
    },
    Answer {
        session: u32,
        from: BoatId,
        notes: Notes,
    },
    /// From a boat that has lost every copy of the fleet's charter.
    CharterWanted {
        group: u16,
    },
    Charter(Bytes),
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum Kind {
    /// Full size, and queued together with the others of its kind.
    Train,
    /// These two go alone.
    Small,
    Large,
}

/// What one station saw of one session. Times are in microseconds.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Notes {
    pub heard: u8,
    /// Arrivals of a probe that had come already.
    pub repeats: u8,
    /// The number and arrival of the train's first and last probe.
    train: Option<[(u8, i64); 2]>,
    /// The least delays, which include the offset between the two clocks.
    small: Option<i64>,
    large: Option<i64>,
}

impl Notes {
    /// How long the way here takes for each frame, when it is kept full.
    pub fn frame_time(&self, shortest_train: u8) -> Option<f64> {
        let [(first, began), (last, ended)] = self.train?;
        let frames = last.checked_sub(first).filter(|&frames| frames >= shortest_train)?;
        Some(ended.checked_sub(began)? as f64 / f64::from(frames))
    }

    /// How much longer a large frame takes than a small one: one airtime for each radio that sent it.
    pub fn size_cost(&self) -> Option<f64> {
        Some(self.large?.checked_sub(self.small?)? as f64)
    }
}

#[derive(Clone)]
pub struct ProbeKey([u8; 32]);

impl ProbeKey {
    pub fn new(founding: &FrameKey) -> Self {
        Self(blake3::derive_key("driftnet 2027-01 radio probe", &founding.0))
    }

    /// Pads the datagram to `len` bytes, if it is shorter.
    pub fn seal(&self, probe: &Probe, len: usize) -> Vec<u8> {
        let mut datagram = postcard::to_extend(probe, vec![MARK]).expect("a Vec always has room");
        datagram.resize(datagram.len().max(len.saturating_sub(blake3::OUT_LEN)), 0);
        datagram.extend(blake3::keyed_hash(&self.0, &datagram).as_bytes());
        datagram
    }

    pub fn open(&self, datagram: &[u8]) -> Option<Probe> {
        let (signed, tag) = datagram.split_last_chunk::<{ blake3::OUT_LEN }>()?;
        let body = signed.strip_prefix(&[MARK]).filter(|_| blake3::keyed_hash(&self.0, signed) == *tag)?;
        postcard::from_bytes(body).ok()
    }
}

/// The daemon's side. It follows one session at a time.
pub struct Listener {
    pub key: ProbeKey,
    id: BoatId,
    charter: Bytes,
    session: u32,
    seen: u128,
    notes: Notes,
    silent_until: Time,
}

impl Listener {
    pub fn new(key: ProbeKey, id: BoatId, charter: Bytes) -> Self {
        Self { key, id, charter, session: 0, seen: 0, notes: Notes::default(), silent_until: Time(0) }
    }

    /// Returns the datagram to send back, if any.
    pub fn handle(&mut self, now: Time, probe: Probe) -> Option<Vec<u8>> {
        match probe {
            Probe::Test { session, number, kind, sent } => {
                if std::mem::replace(&mut self.session, session) != session {
                    (self.seen, self.notes) = (0, Notes::default());
                }
                self.note(now.0 as i64, number, kind, sent);
                None
            }
            Probe::Question { session, group }
                if session == self.session && group == self.id.0 % GROUPS && now >= self.silent_until =>
            {
                self.silent_until = now + MIN_ANSWER_INTERVAL;
                Some(self.key.seal(&Probe::Answer { session, from: self.id, notes: self.notes }, 0))
            }
            Probe::CharterWanted { group } if group == self.id.0 % GROUPS && now >= self.silent_until => {
                self.silent_until = now + MIN_ANSWER_INTERVAL;
                Some(self.key.seal(&Probe::Charter(self.charter.clone()), 0))
            }
            _ => None,
        }
    }

    fn note(&mut self, now: i64, number: u8, kind: Kind, sent: i64) {
        let (notes, bit) = (&mut self.notes, 1 << (u32::from(number) % u128::BITS));
        if self.seen & bit != 0 {
            notes.repeats = notes.repeats.saturating_add(1);
            return;
        }
        self.seen |= bit;
        notes.heard += 1;
        let delay = now.saturating_sub(sent);
        let least = |so_far: Option<i64>| Some(so_far.map_or(delay, |so_far| so_far.min(delay)));
        match kind {
            Kind::Small => notes.small = least(notes.small),
            Kind::Large => notes.large = least(notes.large),
            Kind::Train => {
                let this = (number, now);
                let [first, last] = notes.train.unwrap_or([this; 2]);
                notes.train = Some([first.min(this), last.max(this)]);
            }
        }
    }
}
