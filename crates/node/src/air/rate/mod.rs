//! Finds out how long this station's symbols truly hold the air, while it sends them in spells. A radio may fall
//! back to a lower rate at any time, and symbols that take longer than stated would fill the rests.
//!
//! A host cannot see when a frame leaves its radio, so the listeners do the timing.
//!
//! - `marks`: the small frames by which a sender shows which symbols went back to back.
//! - `stopwatch`: a listener's timing of those.
//! - `belief`: what the sender makes of its listeners' words.
//! - `slowness`: the steps in which the result is told.
//!
//! Invariants:
//! - A station that sends no spells, and hears none, says nothing and throws no dice.
//! - No word makes a station take more air than it would at the stated rate.

mod belief;
mod marks;
mod slowness;
mod stopwatch;

use std::time::Duration;

use driftnet_base::{
    BoatId, FAR_TOO_SLOW, Half, MAX_DATAGRAM, Neighbours, Radio, RadioNumber, Recent, Time, crowd, millis,
    seconds,
};

use self::{belief::Belief, marks::Marks, stopwatch::Stopwatch};
use crate::{
    context::Context,
    wire::{Mark, Message, RateWord, Slowness},
};

/// About how many bytes a mark's frame has.
const MARK_SIZE: usize = 40;
/// A listener hears about three senders in turn.
const SENDERS_KEPT: usize = 6;
/// About this many listeners judge a mark, and none does so more often than this.
const JUDGES: f64 = 3.0;
const JUDGING_INTERVAL: Duration = millis(150);
/// If so many judgings bring no answer, each further one has more judges, up to this many times as many.
const USUAL_WAIT: u8 = 20;
const MOST_JUDGINGS: u8 = 8;
/// The standard errors by which a radio must be slower than stated for a listener to agree to that, and to learn it from a sender
/// whose listeners have agreed. A trial asks many times, so chance must have little room there.
const TO_AGREE: f64 = 3.2;
const TO_LEARN: f64 = 2.0;
/// How often a listener checks a claim that it might learn from.
const LEARNING_INTERVAL: Duration = seconds(1);
/// What was timed of a sender is forgotten after this long a silence.
const SILENCE: Duration = seconds(120);
/// A heavier load than this is not allowed for, since any neighbour can claim one.
const MOST_LOAD: f64 = 0.2;
/// The operator is told once so many symbols in a row have gone with no objection to their being far too slow, and again this
/// often. Shore's alert outlasts two such intervals.
const SYMBOLS_FOR_A_FINDING: u32 = 300;
const FINDING_INTERVAL: Duration = seconds(400);

pub(crate) struct TrueRate {
    number: RadioNumber,
    stated: Radio,
    belief: Belief,
    marks: Marks,
    /// The part of a symbol that may be sent, of those that a trial has held back.
    credit: f64,
    senders: Recent<Sender, SENDERS_KEPT>,
    judges_at: Time,
    /// The symbols that have gone in a row at a settled figure that is far too slow.
    slow_symbols: u32,
    /// A rate far under the stated one that shore has yet to be told of, and when it may next be told.
    finding: Option<u64>,
    tells_at: Time,
}

struct Sender {
    id: BoatId,
    stopwatch: Stopwatch,
    marked_at: Time,
    /// Its last claim that this station has found to be right.
    confirmed: Option<Slowness>,
    learns_at: Time,
    /// How often its trial has been judged since anyone was heard to answer.
    unanswered: u8,
}

/// What becomes of a symbol that the schedule has room for.
pub(crate) enum Fate {
    HeldBack,
    Sent(Option<Mark>),
}

impl TrueRate {
    pub fn new(number: RadioNumber, stated: Radio) -> Self {
        let (belief, marks, senders, judges_at, finding, tells_at) = Default::default();
        Self {
            number,
            stated,
            belief,
            marks,
            credit: 0.0,
            senders,
            judges_at,
            slow_symbols: 0,
            finding,
            tells_at,
        }
    }

    /// The radio, at the rate that it is believed to have.
    pub fn radio(&self) -> Radio {
        self.belief.settled.of(self.stated)
    }

    /// Its bits a second, if that is not the stated rate.
    pub fn if_slower(&self) -> Option<u64> {
        (self.belief.settled > Slowness::NONE).then(|| self.radio().bits_per_second)
    }

    /// Call about once a second.
    pub fn review(&mut self, now: Time) {
        self.belief.review(now);
        self.senders.retain(|sender| now - sender.marked_at < SILENCE);
    }

    /// Call for each symbol of a spell.
    pub fn offer(&mut self, cx: &Context, number: u16) -> Fate {
        let now = cx.now;
        self.belief.keep(now);
        if !self.fits_the_spell() {
            return Fate::HeldBack;
        }
        self.count_a_symbol();
        self.marks.note(now, self.stated.bare_airtime(MAX_DATAGRAM), number);
        let is_in_doubt = self.belief.is_in_doubt(now);
        Fate::Sent(self.marks.take(now, self.mark_airtime(cx, self.stated), is_in_doubt).map(|mark| {
            let is_on_trial = self.belief.count_a_mark();
            Mark { claim: self.belief.claim(), is_on_trial, ..mark }
        }))
    }

    /// Spells are sized by the settled figure, so a trial leaves out some of their symbols.
    fn fits_the_spell(&mut self) -> bool {
        self.credit += self.belief.share_of_a_spell();
        let fits = self.credit >= 1.0;
        self.credit = self.credit.fract();
        fits
    }

    /// A wary station signs its marks.
    fn mark_airtime(&self, cx: &Context, radio: Radio) -> Duration {
        let mark = [Message::Rate(RateWord::Mark(Mark::default()))];
        radio.bare_airtime(MARK_SIZE + cx.prover.adds(cx.now, self.number, &mark).unwrap_or(0))
    }

    fn count_a_symbol(&mut self) {
        let is_far_too_slow = self.belief.timed().is_some_and(|it| it.factor() > FAR_TOO_SLOW);
        self.slow_symbols = if is_far_too_slow { self.slow_symbols.saturating_add(1) } else { 0 };
        if self.slow_symbols >= SYMBOLS_FOR_A_FINDING {
            self.finding = Some(self.radio().bits_per_second);
        }
    }

    /// The transfer has found by its own means that the radio carries only so much.
    pub fn note_finding(&mut self, bits_per_second: u64) {
        self.finding = Some(bits_per_second);
    }

    pub fn has_finding(&self) -> bool {
        self.finding.is_some()
    }

    /// The rate to tell the operator of, unless that has lately been done.
    pub fn take_finding(&mut self, now: Time) -> Option<u64> {
        let finding = self.finding.take().filter(|_| now >= self.tells_at)?;
        self.tells_at = now + FINDING_INTERVAL;
        Some(finding)
    }

    /// Call when a large frame goes between two symbols.
    pub fn break_chain(&mut self) {
        self.marks.break_chain();
    }

    /// A symbol that goes in halves has arrived when the last of them has.
    pub fn hear_symbol(&mut self, now: Time, from: BoatId, number: u16, half: Option<Half>) {
        let Some(sender) = self.senders.iter_mut().find(|sender| sender.id == from) else { return };
        let (frames, len) = match half {
            None => (1, MAX_DATAGRAM),
            Some(half) if half == Half::in_order(number)[1] => (2, Half::DATAGRAM),
            Some(_) => return,
        };
        sender.stopwatch.hear_symbol(now, number, frames, self.stated.bare_airtime(len));
    }

    /// Other traffic takes this `load` of the air here. Returns the answer to send, if any.
    pub fn hear(
        &mut self,
        cx: &mut Context,
        neighbours: &Neighbours,
        load: f64,
        from: BoatId,
        word: RateWord,
    ) -> Option<Message> {
        match word {
            RateWord::Mark(mark) => {
                let slowness = self.hear_mark(cx, neighbours, load.min(MOST_LOAD), from, mark)?;
                Some(Message::Rate(RateWord::Timed { to: from, slowness }))
            }
            RateWord::Timed { to, slowness } => {
                self.senders.iter_mut().filter(|it| it.id == to).for_each(|it| it.unanswered = 0);
                if to == cx.id {
                    self.belief.hear(cx.now, from, slowness, neighbours.count());
                }
                None
            }
        }
    }

    fn hear_mark(
        &mut self,
        cx: &mut Context,
        neighbours: &Neighbours,
        load: f64,
        from: BoatId,
        mark: Mark,
    ) -> Option<Slowness> {
        let (now, mark) = (cx.now, Mark { claim: mark.claim.min(Slowness::MOST), ..mark });
        let mut sender = self.senders.take(|sender| sender.id == from).unwrap_or_else(|| Sender::new(from));
        sender.stopwatch.hear_mark(now, mark, self.mark_airtime(cx, mark.claim.of(self.stated)));
        sender.marked_at = now;
        if !mark.is_on_trial && sender.confirms_anew(now, mark.claim, load, self.belief.settled) {
            self.belief.learn_from_a_neighbour(now, mark.claim);
        } else if sender.confirmed == Some(self.belief.settled) {
            self.belief.keep(now);
        }
        let is_due = now >= self.judges_at;
        if is_due {
            self.judges_at = now + JUDGING_INTERVAL;
            sender.unanswered = if mark.is_on_trial { sender.unanswered.saturating_add(1) } else { 0 };
        }
        // Most of the crowd may be too old to answer, or be one liar's names.
        let judges = JUDGES * f64::from(sender.unanswered.saturating_sub(USUAL_WAIT).clamp(1, MOST_JUDGINGS));
        let answer = match is_due && crowd::speaks(&mut cx.rng, judges, neighbours.crowd()) {
            true if mark.is_on_trial => sender.stopwatch.verdict(load, self.belief.settled, TO_AGREE),
            true => sender.stopwatch.objection(load),
            false => None,
        };
        self.senders.push(sender);
        answer
    }
}

impl Sender {
    fn new(id: BoatId) -> Self {
        let (stopwatch, marked_at, confirmed, learns_at, unanswered) = Default::default();
        Self { id, stopwatch, marked_at, confirmed, learns_at, unanswered }
    }

    /// Whether this settled claim is news, and is right by this station's own timing.
    fn confirms_anew(&mut self, now: Time, claim: Slowness, load: f64, expects: Slowness) -> bool {
        if self.confirmed == Some(claim) || now < self.learns_at {
            return false;
        }
        self.learns_at = now + LEARNING_INTERVAL;
        let is_right = self.stopwatch.verdict(load, expects, TO_LEARN) == Some(claim);
        self.confirmed = if is_right { Some(claim) } else { self.confirmed };
        is_right
    }
}
