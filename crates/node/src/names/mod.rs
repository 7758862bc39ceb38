//! Keeps a captured boat from speaking in other boats' names on a channel, at no cost in peace.
//!
//! Any boat can put any name on a frame, but the name's owner usually hears that frame too. It is then alarmed: it
//! asks its neighbours to sign what they say ([`signing`]), and believes nothing else ([`signers`]).
//!
//! Invariant: this steers only the transfer. Records and reports carry their own signatures, and pass whatever is
//! thought of the frame, so a mistake here cannot hold up a rollback.

mod signers;
mod signing;

use std::{ops::Range, time::Duration};

use driftnet_release::{BoatId, FleetId, Hash, Trust};

use self::{
    signers::{Finding, Signers},
    signing::Signing,
};
use crate::{
    Settings, Time,
    recent::Recent,
    time::seconds,
    wire::{self, Message},
};

/// After the last forgery. In a crowd, a forger comes back to one name only every few rounds.
const ALARM_LASTS: Duration = seconds(300);
/// For this long after the alarm is raised, a boat whose licence has yet to arrive is believed.
const GRACE: Duration = seconds(8);
/// The kernel hands our own broadcasts back, well within this many frames.
const REMEMBERED: usize = 64;

pub(crate) struct Names {
    id: BoatId,
    /// Hashes of what this boat has said.
    said: Recent<u64, REMEMBERED>,
    alarm: Range<Time>,
    signing: Signing,
    signers: Signers,
}

impl Names {
    pub fn new(settings: &Settings, fleet: FleetId) -> Self {
        Self {
            id: settings.id,
            said: Recent::default(),
            alarm: Time::default()..Time::default(),
            signing: Signing::new(settings, fleet),
            signers: Signers::default(),
        }
    }

    /// Call for every frame of messages that is about to go. Returns a signature to end it with.
    pub fn say(&mut self, now: Time, messages: &[Message]) -> Option<Message> {
        if !messages.iter().any(rests_on_the_name) {
            return None;
        }
        let encoded = wire::encode(messages);
        self.said.push(Hash::of(&encoded).short());
        self.signing.sign(now, encoded, self.alarm.contains(&now)).map(Message::Signature)
    }

    /// Whether to take it that the frame is from the boat that it names.
    pub fn believes(&mut self, now: Time, trust: &Trust, name: BoatId, messages: &[Message]) -> bool {
        let (messages, signature) = match messages {
            [rest @ .., Message::Signature(signature)] => (rest, Some(signature)),
            _ => (messages, None),
        };
        let alarmed = self.alarm.contains(&now);
        if !messages.iter().any(rests_on_the_name) {
            return !alarmed || name == self.id;
        }
        let finding = if name == self.id {
            match self.said.contains(&Hash::of(&wire::encode(messages)).short()) {
                true => Finding::Genuine,
                false => Finding::Forged,
            }
        } else {
            if let Some(signature) = signature {
                self.signers.meet(trust, name, &signature.licence);
                self.signing.hear(now, signature);
            }
            self.signers.check(trust, name, signature)
        };
        if finding == Finding::Forged {
            self.alarm = if alarmed { self.alarm.start } else { now }..now + ALARM_LASTS;
        }
        match finding {
            Finding::Genuine => true,
            Finding::Forged | Finding::Replayed => false,
            Finding::Unsigned => !alarmed,
            Finding::Stranger => !alarmed || now < self.alarm.start + GRACE,
        }
    }
}

/// Whether the message is worth only as much as the name on its frame.
pub(crate) fn rests_on_the_name(message: &Message) -> bool {
    matches!(
        message,
        Message::Ballot(_)
            | Message::Neighbours(_)
            | Message::Following(_)
            | Message::Bearing(_)
            | Message::Backlog { .. }
            | Message::Timing { .. }
            | Message::Ask { .. }
            | Message::Advert(_)
    )
}
