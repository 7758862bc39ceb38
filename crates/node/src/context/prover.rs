//! Proves who is speaking. Frames are sealed under a key that any captured boat has, so a name in a header proves nothing.
//!
//! A few rare messages always go with a [`Proof`]. Signing the strategy's talk as well slows a release by a few percent, so
//! a fleet does that only while it is *wary*. A station turns wary when its strategy suspects a liar, and each frame that it
//! then signs tells the neighbours how long that lasts.
//!
//! A station's starts have no order, so a recording of one could pass for the next. But a serial number ends in the tag of its
//! signer's missing-report list, which a recording cannot keep up with.

use std::{collections::BTreeMap, mem::take, time::Duration};

use bytes::Bytes;
use driftnet_base::{RadioKind, RadioNumber, Recent, Rng, Time, TokenBucket, seconds};
use driftnet_release::{BoatId, FleetId, Public, Secret, Trust, role};

use super::timers;
use crate::wire::{self, Message, Proof};

/// About how many bytes a proof has with a licence.
const LONG_PROOF: usize = 190;
/// About how many bytes a proof has without one.
const SHORT_PROOF: usize = 73;
/// The most stations whose licences one frame asks for.
const MAX_ASKED: usize = 12;
/// This many keys are kept, which is twice the largest crowd. A station whose key has been displaced is asked for its
/// licence again.
const MAX_KEYS: usize = 2048;
const STARTS_KEPT: usize = 32;
/// Serial numbers that are further apart than this are from different starts.
const ONE_START: u64 = 1 << 38;
/// Serial numbers rise in steps of this much. The bits below hold the tag of the missing-report list.
const STEP: u64 = 1 << u16::BITS;

pub(crate) struct Prover {
    key: Secret<role::Boat>,
    licence: Bytes,
    fleet: FleetId,
    serial: Option<u64>,
    /// The tag of this station's missing-report list.
    pub list: Option<u16>,
    /// The longest that this station stays wary. It is zero if all its radios are links.
    wary_for: Duration,
    wary_until: Time,
    /// The neighbours' keys. Only licensed stations can be here.
    keys: BTreeMap<BoatId, Public<role::Boat>>,
    radios: [Audience; RadioNumber::MOST],
}

/// What is kept for each radio.
struct Audience {
    /// Talk is never signed on links, where no boat steers any transfer but its own.
    is_channel: bool,
    /// The latest serial number from each start of each neighbour, so that its old words cannot be said again. Only licensed
    /// stations can be here, and none can push out another's.
    starts: BTreeMap<BoatId, Recent<NeighbourStart, STARTS_KEPT>>,
    /// The stations whose proofs could not be checked, since this one last spoke.
    strangers: Recent<BoatId, MAX_ASKED>,
    is_asked_for_licence: bool,
    air_for_licence: TokenBucket,
}

struct NeighbourStart {
    serial: u64,
    /// Another start has shown this station's list since this one was first heard, and since it last did so itself.
    is_over: bool,
}

/// What a frame's proof has shown.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Proven {
    Nothing,
    Sender,
    /// The frame is also newer than any other from its sender.
    SenderAndOrder,
}

impl Prover {
    pub fn new(
        key: Secret<role::Boat>,
        licence: Bytes,
        fleet: FleetId,
        kinds: &[(RadioNumber, RadioKind)],
    ) -> Self {
        let radios: [_; RadioNumber::MOST] = std::array::from_fn(|index| Audience {
            is_channel: kinds
                .iter()
                .any(|&(radio, kind)| radio.index() == index && kind == RadioKind::Channel),
            starts: BTreeMap::new(),
            strangers: Recent::default(),
            is_asked_for_licence: false,
            air_for_licence: TokenBucket::new(timers::LICENCE_BURST),
        });
        Self {
            key,
            licence,
            fleet,
            serial: None,
            list: None,
            wary_for: if radios.iter().any(|it| it.is_channel) { timers::WARY_TIME } else { Duration::ZERO },
            wary_until: Time::default(),
            keys: BTreeMap::new(),
            radios,
        }
    }

    pub fn is_wary(&self, now: Time, radio: RadioNumber) -> bool {
        now < self.wary_until && self.radios[radio.index()].is_channel
    }

    pub fn turn_wary(&mut self, now: Time) {
        let has_come_back = self.wary_until > Time::default()
            && (self.wary_until..self.wary_until + timers::WARY_TIME).contains(&now);
        let lasts = if has_come_back { self.wary_for } else { self.wary_for.min(timers::FIRST_WARY_TIME) };
        self.wary_until = self.wary_until.max(now + lasts);
    }

    /// Call after an amendment, which may have ended any neighbour's licence.
    pub fn forget_keys(&mut self) {
        self.keys.clear();
    }

    /// About how many bytes a proof adds to these messages, or `None` if they need none.
    pub fn adds(&self, now: Time, radio: RadioNumber, messages: &[Message]) -> Option<usize> {
        if messages.iter().any(Message::needs_a_proof) {
            Some(LONG_PROOF)
        } else {
            (self.is_wary(now, radio) && messages.iter().any(Message::can_be_signed)).then_some(SHORT_PROOF)
        }
    }

    /// Adds a proof, if there is room. `is_air_scarce` says that frames must fit in control slots.
    pub fn prove(
        &mut self,
        now: Time,
        radio: RadioNumber,
        rng: &mut Rng,
        messages: &mut Vec<Message>,
        is_air_scarce: bool,
    ) {
        let serial = if messages.iter().any(Message::is_rationed) { self.next_serial(rng) } else { 0 };
        let audience = &mut self.radios[radio.index()];
        let strangers = Vec::from_iter(take(&mut audience.strangers).iter().copied());
        // A stranger probably lacks this station's licence too.
        let is_wanted = take(&mut audience.is_asked_for_licence) || !strangers.is_empty() && !is_air_scarce;
        let shows_licence = messages.iter().any(Message::needs_a_proof)
            || is_wanted && audience.air_for_licence.take(now, timers::LICENCE_INTERVAL);
        let licence = if shows_licence { self.licence.clone() } else { Bytes::new() };
        if self.is_wary(now, radio) {
            // Each hop takes off a second, or the time in flight would keep a fleet wary for ever.
            let seconds = (self.wary_until - now).as_secs().saturating_sub(1) as u16;
            messages.push(Message::Wary { seconds });
        }
        messages
            .push(Message::Proof(Proof::for_radio(radio, messages, serial, &self.key, licence, self.fleet)));
        messages.extend((!strangers.is_empty()).then_some(Message::WantLicences(strangers)));
        while !wire::fits(messages) {
            messages.pop();
        }
    }

    fn next_serial(&mut self, rng: &mut Rng) -> u64 {
        let serial = self.serial.get_or_insert_with(|| rng.u64(..u64::MAX / 2));
        *serial = (*serial / STEP + 1) * STEP + u64::from(self.list.unwrap_or(0));
        *serial
    }

    /// Checks a frame that claims to be `from` a neighbour. `own` is this station.
    pub fn check(
        &mut self,
        now: Time,
        radio: RadioNumber,
        trust: &Trust,
        own: BoatId,
        from: BoatId,
        messages: &[Message],
    ) -> Proven {
        let proof = messages.iter().find_map(|it| if let Message::Proof(it) = it { Some(it) } else { None });
        let Some(proof) = proof else { return Proven::Nothing };
        for message in messages {
            match message {
                Message::WantLicences(boats) => {
                    self.radios[radio.index()].is_asked_for_licence |= boats.contains(&own)
                }
                // Any captured boat could sign this, so it needs no proof.
                &Message::Wary { seconds: left } => {
                    self.wary_until = self.wary_until.max(now + seconds(left.into()).min(self.wary_for));
                }
                _ => {}
            }
        }
        // A licence is shown seldom, so it is kept even if nothing needs a proof yet.
        if let Some(licence) = proof.licence(trust).filter(|licence| licence.station == from) {
            if self.keys.len() >= MAX_KEYS {
                self.keys.pop_last();
            }
            self.keys.insert(from, licence.key);
        }
        if self.adds(now, radio, messages).is_none() {
            return Proven::Nothing;
        }
        let audience = &mut self.radios[radio.index()];
        audience.strangers.take(|&boat| boat == from);
        if !self.keys.get(&from).is_some_and(|key| proof.is_by(key, radio, messages, trust.fleet())) {
            audience.strangers.push(from);
            return Proven::Nothing;
        }
        let is_newest =
            messages.iter().any(Message::is_rationed) && audience.advance(self.list, from, proof.serial);
        if is_newest { Proven::SenderAndOrder } else { Proven::Sender }
    }

    /// Whether a message counts, in a frame of which so much is `proven`.
    pub fn heeds(&self, now: Time, radio: RadioNumber, proven: Proven, message: &Message) -> bool {
        match proven {
            Proven::Nothing => self.adds(now, radio, std::slice::from_ref(message)).is_none(),
            Proven::Sender => !message.is_rationed(),
            Proven::SenderAndOrder => true,
        }
    }
}

impl Audience {
    /// Notes a neighbour's serial number, and returns whether it is new. `list` is the tag of this station's list.
    fn advance(&mut self, list: Option<u16>, from: BoatId, serial: u64) -> bool {
        let starts = self.starts.entry(from).or_default();
        let last = starts.take(|last| last.serial.abs_diff(serial) < ONE_START);
        let is_new = last.as_ref().is_none_or(|last| last.serial < serial);
        let is_current = is_new && list == Some(serial as u16);
        starts.iter_mut().for_each(|other| other.is_over |= is_current);
        let is_over = !is_current && last.as_ref().is_some_and(|last| last.is_over);
        starts.push(NeighbourStart { serial: last.map_or(serial, |last| last.serial.max(serial)), is_over });
        is_new && !is_over
    }
}
