//! What a holder does about pleas. The holders of a neighbourhood take turns by lot, of one whole chunk each, and the
//! floor's symbols that any of them sends or hears are charged to one share of the air.

use std::{collections::BTreeMap, time::Duration};

use driftnet_base::{
    BitSet, BoatId, ChunkId, MAX_DATAGRAM, Radio, StreamId, Time, TokenBucket, millis, seconds,
};

use crate::{Context, SymbolId};

/// The strategy has this long to meet a plea, once this boat could. It has that again only after the second figure with no plea.
const STRATEGY_FIRST: Duration = seconds(20);
const FORGOTTEN_AFTER: Duration = seconds(300);
/// A chunk stays in the queue for this long after each plea for it.
const PLEA_LASTS: Duration = seconds(30);
/// Symbols sent for each one that is needed, and a few more, since chance counts for most in a small chunk.
const MARGIN: f64 = 1.4;
const SPARE: u32 = 8;
/// The floor has one part in this many of a neighbourhood's air.
const PARTS: u32 = 4;
/// Under a cap it has one part in this many of what the cap's own margin leaves, which is room for seven neighbourhoods. A
/// turn is then spread out to that, and makes up for a rest of up to the second figure.
const PARTS_UNDER_A_CAP: u32 = 3;
const LONGEST_REST: Duration = seconds(1);
/// Timers fire late, so a frame is queued just before the one ahead of it ends.
const LEAD: Duration = millis(2);
/// However many symbols are heard, they put a turn off by the cost of this many at most.
const LONGEST_DEBT: u32 = 2000;
/// Another holder has a turn while its symbols come at this part of a turn's pace. That is plain after the second figure of
/// them, and remembered for the third.
const SLOWEST_TURN: u32 = 3;
const PLAIN_AFTER: u32 = 2;
const REMEMBERED: u32 = 8;
/// The lot's odds double in the time of this many symbols, in which a winner is heard.
const LOT_STEP: u32 = 16;
/// Of two holders that began together, one gives way within this many symbols.
const CLASH: u32 = 64;

#[derive(Default)]
pub(super) struct Serving {
    queues: BTreeMap<StreamId, Queue>,
    /// The stream of the last turn. Streams take turns too.
    last: Option<StreamId>,
    state: State,
    share: TokenBucket,
    others_turn: TokenBucket,
    /// A liar's symbols could use up the share. So a holder has a turn all the same, once it has waited for longer than
    /// its whole crowd would take.
    overdue_at: Time,
    /// The strategy must wait, or the radio's queue would grow.
    pub holds_the_radio_until: Time,
}

struct Queue {
    first_plea: Time,
    last_plea: Time,
    /// When each chunk was last pleaded for.
    chunks: BTreeMap<u16, Time>,
    /// Chunks go round in order. Each holder starts at random, so that few send the same.
    last_sent: u16,
}

#[derive(Default)]
enum State {
    #[default]
    Idle,
    Waiting {
        until: Time,
    },
    Sending(Turn),
}

struct Turn {
    chunk: ChunkId,
    next: u16,
    sent: u32,
    may_give_way: bool,
    pace: TokenBucket,
    send_at: Time,
}

impl Serving {
    pub fn hear_plea(&mut self, cx: &mut Context, id: StreamId, lacks: &BitSet) {
        let Some(have) = cx.chunks.offered(id).filter(|have| have.count_common(lacks) > 0) else { return };
        let now = cx.now;
        self.forget(cx);
        let queue = self.queues.entry(id).or_insert_with(|| Queue {
            first_plea: now,
            last_plea: now,
            chunks: BTreeMap::new(),
            last_sent: cx.rng.choice(Vec::from_iter(have.iter())).unwrap_or(0),
        });
        queue.last_plea = now;
        if now - queue.first_plea >= cx.radio.patience(STRATEGY_FIRST) {
            queue.chunks.extend(have.common(lacks).map(|chunk| (chunk, now)));
            if matches!(self.state, State::Idle) {
                self.wait(cx);
            }
        }
    }

    pub fn pleaded_for(&self, cx: &Context) -> impl Iterator<Item = StreamId> {
        let (now, lasts) = (cx.now, cx.radio.patience(PLEA_LASTS));
        self.queues.iter().filter(move |(_, queue)| now - queue.last_plea < lasts).map(|(&id, _)| id)
    }

    /// For one of the floor's symbols.
    pub fn hear_symbol(&mut self, cx: &Context, from: BoatId) {
        let (now, step) = (cx.now, gap(&cx.radio) * SLOWEST_TURN);
        if self.share.ready_at() < now + cost(&cx.radio) * LONGEST_DEBT {
            self.share.overdraw(now, cost(&cx.radio));
        }
        if self.others_turn.ready_at() < now + step * REMEMBERED {
            self.others_turn.overdraw(now, step);
        }
        if let State::Sending(turn) = &self.state
            && turn.may_give_way
            && turn.sent < CLASH
            && from < cx.id
            && self.others_turn.ready_at() > now + step * PLAIN_AFTER
        {
            self.state = State::Waiting { until: now + step };
        }
    }

    pub fn deadline(&self) -> Time {
        match &self.state {
            State::Idle => Time::NEVER,
            State::Waiting { until } => self.overdue_at.min(*until),
            State::Sending(turn) => turn.send_at,
        }
    }

    pub fn poll(&mut self, cx: &mut Context) {
        if matches!(self.state, State::Waiting { .. }) && cx.now >= self.deadline() {
            let is_free = self.free_at() <= cx.now + gap(&cx.radio) * SLOWEST_TURN * PLAIN_AFTER;
            self.state = match is_free || cx.now >= self.overdue_at {
                true => self.begin(cx, is_free).map_or(State::Idle, State::Sending),
                false => State::Waiting { until: self.draw_lot(cx) },
            };
        }
        self.send(cx);
    }

    fn forget(&mut self, cx: &Context) {
        self.queues.retain(|&id, queue| {
            let is_due = |chunk: u16, at| {
                cx.now - at < cx.radio.patience(PLEA_LASTS) && cx.chunks.offers(id.chunk(chunk))
            };
            queue.chunks.retain(|&chunk, at| is_due(chunk, *at));
            cx.now - queue.last_plea < cx.radio.patience(FORGOTTEN_AFTER)
        });
    }

    fn free_at(&self) -> Time {
        self.share.ready_at().max(self.others_turn.ready_at())
    }

    fn wait(&mut self, cx: &mut Context) {
        let longest = self.queues.keys().map(|id| symbols(cx, id.chunk(0))).max().unwrap_or(0);
        let round = cost(&cx.radio) * longest * (cx.neighbours.crowd() as u32 + 1);
        self.overdue_at = cx.between(round, round * 3);
        self.state = State::Waiting { until: self.draw_lot(cx) };
    }

    /// However many holders draw, few are among the first.
    fn draw_lot(&self, cx: &mut Context) -> Time {
        let steps = (2.0 + cx.rng.f64() * cx.neighbours.crowd() as f64).log2() - 0.9;
        self.free_at().max(cx.now) + (gap(&cx.radio) * LOT_STEP).mul_f64(steps)
    }

    fn begin(&mut self, cx: &mut Context, may_give_way: bool) -> Option<Turn> {
        self.forget(cx);
        let due = self.queues.iter().filter(|(_, queue)| !queue.chunks.is_empty()).map(|(&id, _)| id);
        let id = next_after(self.last, due)?;
        let queue = self.queues.get_mut(&id)?;
        queue.last_sent = next_after(Some(queue.last_sent), queue.chunks.keys().copied())?;
        self.last = Some(id);
        let chunk = id.chunk(queue.last_sent);
        note!(cx, "floor", "", stream = id.0, chunk = chunk.number);
        let pace = TokenBucket::new(if cx.radio.is_capped() { LONGEST_REST } else { LEAD });
        let next = cx.rng.u16(..cx.chunks.code(chunk)?.length);
        Some(Turn { chunk, next, sent: 0, may_give_way, pace, send_at: cx.now })
    }

    fn send(&mut self, cx: &mut Context) {
        while let State::Sending(turn) = &mut self.state {
            let (chunk, sent) = (turn.chunk, turn.sent);
            let goes_on = sent < symbols(cx, chunk) && cx.chunks.offers(chunk);
            let Some(code) = cx.chunks.code(chunk).filter(|_| goes_on) else {
                return self.end_turn(cx, chunk, sent);
            };
            turn.send_at = turn.pace.ready_at().max(cx.air.clear_at());
            if turn.send_at > cx.now {
                return;
            }
            // If no symbol is ready, `poll` is called once it is.
            turn.send_at = Time::NEVER;
            let frames =
                cx.air.send_symbol(None, SymbolId { is_floor: true, ..SymbolId::plain(chunk, turn.next) });
            if frames == 0 {
                return;
            }
            // Under a cap at random, or two hidden senders that collided would go on colliding.
            let jitter = if cx.radio.is_capped() { 0.5 + cx.rng.f64() } else { 1.0 };
            turn.pace.overdraw(cx.now, (gap(&cx.radio) * frames).mul_f64(jitter));
            (turn.next, turn.sent) = ((turn.next + 1) % code.length, sent + 1);
            let airtime = cx.radio.bare_airtime(MAX_DATAGRAM) * frames;
            self.holds_the_radio_until = self.holds_the_radio_until.max(cx.now + LEAD) + airtime;
        }
    }

    /// The rest is at random, for the sake of hidden senders, and long enough for other holders to draw first.
    fn end_turn(&mut self, cx: &mut Context, chunk: ChunkId, sent: u32) {
        self.queues
            .get_mut(&chunk.stream)
            .into_iter()
            .for_each(|queue| _ = queue.chunks.remove(&chunk.number));
        let rest = ((cost(&cx.radio) - gap(&cx.radio)) * sent).mul_f64(0.5 + cx.rng.f64());
        self.share.overdraw(cx.now, rest + gap(&cx.radio) * SLOWEST_TURN * REMEMBERED);
        self.wait(cx);
    }
}

/// In a circle.
fn next_after<T: Ord + Copy>(last: Option<T>, mut all: impl Iterator<Item = T> + Clone) -> Option<T> {
    all.clone().find(|&it| Some(it) > last).or_else(|| all.next())
}

/// In one turn.
fn symbols(cx: &Context, chunk: ChunkId) -> u32 {
    cx.chunks.code(chunk).map_or(0, |code| (f64::from(code.needed) * MARGIN) as u32 + SPARE)
}

/// The time in which the floor earns one symbol.
fn cost(radio: &Radio) -> Duration {
    radio.airtime(MAX_DATAGRAM) * if radio.is_capped() { PARTS_UNDER_A_CAP } else { PARTS }
}

/// Between the symbols of a turn.
fn gap(radio: &Radio) -> Duration {
    if radio.is_capped() { cost(radio) } else { radio.airtime(MAX_DATAGRAM) }
}
