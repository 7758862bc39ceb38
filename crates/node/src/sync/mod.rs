//! How neighbours come to hold the same records.
//!
//! Every boat says `Hello` with a digest of its records every few seconds. A mismatch sets off inventories,
//! under Trickle, and each side fetches what it lacks. A small record that is news is also pushed unasked. Rollbacks
//! cannot wait for any of that, so [`rollbacks`] sends them as well. On links a new manifest spreads in a [`swarm`].
//!
//! Only a piece can be verified. Every other message is a mere claim, under any name, so what it can make a boat spend
//! or wait is bounded, and no claim is the only way for a record to get through.
//! docs/internals/wire.md goes through the fields.

mod chain;
mod doubt;
mod exchange;
mod fetches;
mod inventory;
mod partials;
mod reminders;
mod replies;
mod rollbacks;
mod split;
mod swarm;
mod timers;
mod waking;
mod witnesses;

use driftnet_base::{Time, UNREACHABLE};
use driftnet_release::{BoatId, Content, Record, Release, Verified};

use self::{
    doubt::Doubt,
    exchange::{Common, Exchange},
    partials::Partials,
    split::Split,
    waking::Waking,
};
pub(crate) use self::{rollbacks::Burst, witnesses::Witnesses};
use crate::{
    air::{Interface, Interfaces},
    context::Context,
    install::Installed,
    ledger::Ledgers,
    wire::{Digest, Message},
};

pub(crate) struct Gossip {
    /// By the place of each radio.
    exchanges: Vec<Exchange>,
    doubt: Doubt,
    partials: Partials,
    witnesses: Witnesses,
    pub waking: Waking,
    pub split: Split,
}

impl Gossip {
    pub fn new(cx: &mut Context, interfaces: &Interfaces, ledgers: &Ledgers, witnesses: Witnesses) -> Self {
        Self {
            exchanges: interfaces.each(|interface| Exchange::new(cx, interface)),
            doubt: Doubt::new(ledgers),
            partials: Partials::default(),
            witnesses,
            waking: Waking::new(cx.now),
            split: Split::default(),
        }
    }

    /// Brings the next hello forward on each radio. It still waits for its share of the air.
    pub fn greet_soon(&mut self, cx: &mut Context) {
        self.exchanges.iter_mut().for_each(|exchange| exchange.greet_soon(cx));
    }

    /// A boat cannot tell that its disk is old, so until this holds it serves nothing, and loads a model only in a revert.
    pub fn awake(&self) -> bool {
        self.waking.is_awake()
    }

    /// Whether some neighbour may hold a record that we lack. This rests on claims, so never wait on it for long.
    pub fn in_doubt(&self, cx: &Context, interfaces: &Interfaces) -> bool {
        self.exchanges.iter().any(Exchange::is_fetching) || self.doubt.any_differs_lately(cx, interfaces)
    }

    /// What those neighbours claim, so that a new doubt can be told from an old one.
    pub fn claims(&self, cx: &Context, interfaces: &Interfaces) -> Vec<Digest> {
        self.doubt.claims(cx.now, interfaces)
    }

    /// Whether a neighbour may be in the midst of telling this boat of the rollbacks that it has missed, such as that of `next`.
    pub fn is_behind(&self, cx: &Context, interfaces: &Interfaces, next: &Release) -> bool {
        self.doubt.is_behind(cx, interfaces, next)
    }

    /// Call once the ledger holds the record. It spreads on every radio, so the quickest brings it.
    pub fn learnt(
        &mut self,
        cx: &mut Context,
        interfaces: &mut Interfaces,
        ledgers: &Ledgers,
        record: &Verified<Record>,
    ) {
        let Self { exchanges, doubt, partials, split, waking, .. } = self;
        doubt.learnt(cx.now, ledgers, record);
        partials.forget(record.id);
        if let Content::Amendment(_) = record.content {
            waking.note_amendment(cx.now);
            split.note_amendment(cx.now);
        }
        for (exchange, interface) in exchanges.iter_mut().zip(interfaces.iter_mut()) {
            exchange.learnt(cx, interface, &mut Common { ledgers, doubt, partials, split }, record);
        }
    }

    /// Returns a record if this message completes one. `place` is that of the radio which heard the sender.
    pub fn handle(
        &mut self,
        cx: &mut Context,
        interfaces: &mut Interfaces,
        ledgers: &Ledgers,
        (place, sender): (usize, BoatId),
        message: &Message,
    ) -> Option<Verified<Record>> {
        let Self { exchanges, doubt, partials, split, .. } = self;
        let common = &mut Common { ledgers, doubt, partials, split };
        let record = exchanges[place].handle(cx, &mut interfaces[place], common, sender, message);
        match message {
            &Message::Challenge(challenge) if self.waking.is_sure() => {
                self.witnesses.answer(cx, interfaces, ledgers, (place, sender), challenge)
            }
            Message::Testimony(signed) => self.witnesses.hear(cx, ledgers, signed),
            _ => {}
        }
        record
    }

    pub fn deadline(&self) -> Time {
        self.exchanges.iter().map(Exchange::deadline).fold(self.witnesses.deadline(), Time::min)
    }

    /// The `greetings` for a radio share its regular hello's frame.
    pub fn poll<Greetings: Iterator<Item = Message>>(
        &mut self,
        cx: &mut Context,
        interfaces: &mut Interfaces,
        ledgers: &Ledgers,
        installed: &[&Installed],
        greetings: impl Fn(&Context, &Interface) -> Greetings,
    ) {
        for (exchange, interface) in self.exchanges.iter_mut().zip(interfaces.iter_mut()) {
            exchange.poll_rollbacks(cx, interface, ledgers);
        }
        if cx.now >= self.witnesses.deadline() && installed.iter().all(|it| self.is_sure(cx, it)) {
            self.witnesses.dismiss();
        }
        self.witnesses.poll(cx, interfaces, ledgers);
        for (exchange, interface) in self.exchanges.iter_mut().zip(interfaces.iter_mut()) {
            let greetings = greetings(cx, interface);
            exchange.poll(cx, interface, (ledgers, &self.partials), installed, greetings);
        }
    }

    /// Whether the first load may begin. Only a model that a rollback could forbid has to wait.
    pub fn is_sure(&self, cx: &Context, installed: &Installed) -> bool {
        let is_safe = installed.sound().all(Release::is_factory);
        cx.id.is_shore() || is_safe || self.waking.may_load()
    }

    /// Whether only shore could tell this boat more, and may be in range. No boat that it hears has a way to shore of
    /// its own, and none is withholding its agreement.
    pub fn may_be_in_a_fade(&self, cx: &Context, interfaces: &Interfaces) -> bool {
        interfaces.neighbours().filter(|&(boat, _)| !boat.is_shore()).all(|(_, it)| {
            let has_a_way = it.hops < UNREACHABLE && it.hops <= interfaces.homeward().neighbours.hops();
            let differs = cx.now - it.greeted_at < timers::FRESH_DIGEST && self.doubt.differs(it);
            !has_a_way && !differs
        })
    }

    pub fn try_to_wake(&mut self, cx: &Context, interfaces: &Interfaces, ledgers: &Ledgers) {
        if !self.waking.may_advance() {
            let agrees = interfaces.has_neighbours() && !self.in_doubt(cx, interfaces);
            let has_witnesses =
                self.witnesses.bear_out(ledgers) && !self.witnesses.any_differs(|it| self.doubt.is_own(it));
            self.waking.review(cx.now, agrees, interfaces.neighbour(BoatId::SHORE).is_some(), has_witnesses);
        }
    }
}
fn is_rollback(record: &Record) -> bool {
    matches!(record.content, Content::Rollback(_))
}
