//! When a holder sends. The holders of a neighbourhood take turns of one whole chunk each, and the floor's symbols that any of
//! them sends or hears are charged to one share of the air.

use std::time::Duration;

use driftnet_base::{BoatId, ChunkId, MAX_DATAGRAM, Radio, Time, TokenBucket};

use super::{stretched, timers};
use crate::{Context, SymbolId, giving_way::GivingWay};

/// The symbols that are sent for each one that is needed.
const MARGIN: f64 = 1.4;
/// This many more symbols are sent, since chance counts for most in a small chunk.
const SPARE: u32 = 8;
/// The floor has one part in this many of a neighbourhood's air.
const PARTS: u32 = 4;
/// Turns keep no common time. So each symbol is followed by this many of a cap's rests, which leaves room for six neighbourhoods.
const RESTS: u32 = 3;
/// A turn that was held up may skip this many such pauses.
const PAUSES_MADE_UP: u32 = 20;
/// While the account has no room, a symbol is put off by up to this many more. With any more, a turn would not be evident.
const MAX_PUT_OFF: u8 = SLOWEST_TURN as u8 - 1;
/// Others' symbols may be a liar's. So they put a turn off by at most so many periods, or up to twice that by lot.
const MAX_WAIT_PERIODS: u32 = 2;
/// The share is charged for at most this many of others' symbols at a time.
const MAX_DEBT_SYMBOLS: u32 = 2000;
/// Another holder is taken to have a turn while its symbols come at no less than one part in this many of a turn's
/// pace.
const SLOWEST_TURN: u32 = 3;
/// Such a turn is evident after this many symbols.
const EVIDENT_SYMBOLS: u32 = 2;
/// Such a turn is remembered for the time of this many symbols.
const REMEMBERED_SYMBOLS: u32 = 8;
/// Holders that wait for the same moment spread out over the time of this many symbols.
const SPREAD: u32 = 48;
/// Of two holders that began together all the same, one gives way within this many symbols.
const CLASH: u32 = 64;

#[derive(Default)]
pub(super) struct Turns {
    state: State,
    share: TokenBucket,
    others_turn: TokenBucket,
    overdue_at: Time,
    /// The strategy waits until then, or the radio's queue would grow.
    pub holds_the_radio_until: Time,
}

#[derive(Default)]
enum State {
    #[default]
    Idle,
    Waiting {
        until: Time,
    },
    Sending(FloorTurn),
}

struct FloorTurn {
    chunk: ChunkId,
    next: u16,
    sent: u32,
    may_give_way: bool,
    pace: TokenBucket,
    giving_way: GivingWay,
    due: Time,
    send_at: Time,
}

impl Turns {
    pub fn is_idle(&self) -> bool {
        matches!(self.state, State::Idle)
    }

    /// Waits for a turn to send this chunk, or another like it.
    pub fn wait(&mut self, cx: &mut Context, chunk: ChunkId) {
        let longest = period(cx, chunk) * MAX_WAIT_PERIODS;
        self.overdue_at = cx.between(longest, longest * 2);
        self.draw_lot(cx);
    }

    /// Call for each of the floor's symbols that is heard.
    pub fn hear_symbol(&mut self, cx: &mut Context, from: BoatId) {
        let (now, step) = (cx.now, gap(&cx.limited()) * SLOWEST_TURN);
        if self.share.ready_at() < now + cost(&cx.limited()) * MAX_DEBT_SYMBOLS {
            self.share.overdraw(now, cost(&cx.limited()));
        }
        if self.others_turn.ready_at() < now + step * REMEMBERED_SYMBOLS {
            self.others_turn.overdraw(now, step);
        }
        if let State::Sending(turn) = &self.state
            && turn.may_give_way
            && turn.sent < CLASH
            && from < cx.id
            && self.others_turn.ready_at() > now + step * EVIDENT_SYMBOLS
        {
            self.draw_lot(cx);
        }
    }

    pub fn deadline(&self) -> Time {
        match &self.state {
            State::Idle => Time::NEVER,
            State::Waiting { until } => self.overdue_at.min(*until),
            State::Sending(turn) => turn.send_at,
        }
    }

    /// `next` is called when a turn has come, for the chunk to send in it.
    pub fn poll(&mut self, cx: &mut Context, next: impl FnOnce(&Context) -> Option<ChunkId>) {
        if matches!(self.state, State::Waiting { .. }) && cx.now >= self.deadline() {
            let is_overdue = cx.now >= self.overdue_at;
            if is_overdue || self.free_at() <= cx.now + gap(&cx.limited()) * SLOWEST_TURN * EVIDENT_SYMBOLS {
                let turn = next(cx).and_then(|chunk| FloorTurn::new(cx, chunk, !is_overdue));
                self.state = turn.map_or(State::Idle, State::Sending);
            } else {
                self.draw_lot(cx);
            }
        }
        self.send(cx);
    }

    fn free_at(&self) -> Time {
        self.share.ready_at().max(self.others_turn.ready_at())
    }

    fn draw_lot(&mut self, cx: &mut Context) {
        let gap = gap(&cx.limited());
        self.state = State::Waiting { until: self.free_at().max(cx.now).between(cx.rng, gap, gap * SPREAD) };
    }

    fn send(&mut self, cx: &mut Context) {
        while let State::Sending(turn) = &mut self.state {
            let (chunk, sent) = (turn.chunk, turn.sent);
            let goes_on = sent < symbols(cx, chunk) && cx.chunks.offers(chunk);
            let Some(code) = cx.chunks.code(chunk).filter(|_| goes_on) else {
                return self.end_turn(cx, chunk, sent);
            };
            turn.send_at = turn.pace.ready_at().max(cx.clear_air_at(turn.due, turn.send_at));
            if turn.send_at > cx.now {
                return;
            }
            // Beside a schedule the floor keeps to its spells, which are paid for.
            if !cx.air.has_control_slots() && turn.giving_way.puts_off(cx, MAX_PUT_OFF) {
                turn.pause(cx, Duration::ZERO, 1);
                continue;
            }
            // If no symbol is ready, `poll` is called once it is.
            turn.send_at = Time::NEVER;
            let frames =
                cx.air.send_symbol(None, SymbolId { is_floor: true, ..SymbolId::plain(chunk, turn.next) });
            if frames == 0 {
                return;
            }
            let airtime = cx.radio.bare_airtime(MAX_DATAGRAM) * frames;
            turn.pause(cx, airtime, frames);
            turn.next = (turn.next + 1) % code.length;
            turn.sent = sent + 1;
            self.holds_the_radio_until =
                self.holds_the_radio_until.max(cx.now + timers::QUEUE_LEAD) + airtime;
        }
    }

    /// The rest is at random, for the sake of hidden senders, and long enough for other holders to draw first.
    fn end_turn(&mut self, cx: &mut Context, chunk: ChunkId, sent: u32) {
        let rest = ((cost(&cx.limited()) - gap(&cx.limited())) * sent).mul_f64(0.5 + cx.rng.f64());
        self.share.overdraw(cx.now, rest + gap(&cx.limited()) * SLOWEST_TURN * REMEMBERED_SYMBOLS);
        self.wait(cx, chunk);
    }
}

impl FloorTurn {
    fn new(cx: &mut Context, chunk: ChunkId, may_give_way: bool) -> Option<Self> {
        note!(cx, "floor", "", stream = chunk.stream.0, chunk = chunk.number);
        let pace = TokenBucket::new(
            (pause(&cx.limited()) * PAUSES_MADE_UP).clamp(timers::QUEUE_LEAD, timers::MAX_CATCH_UP),
        );
        let next = cx.rng.u16(..cx.chunks.code(chunk)?.length);
        Some(Self {
            chunk,
            next,
            sent: 0,
            may_give_way,
            pace,
            giving_way: GivingWay::default(),
            due: cx.now,
            send_at: cx.now,
        })
    }

    /// The pauses are random, or two hidden senders that collided would go on colliding.
    fn pause(&mut self, cx: &mut Context, airtime: Duration, pauses: u32) {
        self.pace.overdraw(cx.now, airtime + (pause(&cx.limited()) * pauses).mul_f64(0.5 + cx.rng.f64()));
        self.due = self.pace.ready_at().max(cx.now);
    }
}

/// The time in which the floor earns one turn of the chunk.
pub(super) fn period(cx: &Context, chunk: ChunkId) -> Duration {
    cost(&cx.limited()) * symbols(cx, chunk)
}

/// How long a boat must have named a holder, to be served by it.
pub(super) fn first_wait(cx: &Context, period: Duration) -> Duration {
    period.max(stretched(&cx.limited(), timers::STRATEGY_GRACE))
}

/// How many symbols one turn has.
fn symbols(cx: &Context, chunk: ChunkId) -> u32 {
    cx.chunks.code(chunk).map_or(0, |code| (f64::from(code.needed) * MARGIN) as u32 + SPARE)
}

/// The time in which the floor earns one symbol.
fn cost(radio: &Radio) -> Duration {
    radio.bare_airtime(MAX_DATAGRAM) * PARTS + pause(radio)
}

/// The time from one symbol of a turn to the next.
fn gap(radio: &Radio) -> Duration {
    radio.bare_airtime(MAX_DATAGRAM) + pause(radio)
}

/// The mean silence after each symbol of a turn.
fn pause(radio: &Radio) -> Duration {
    radio.rest(MAX_DATAGRAM) * RESTS
}
