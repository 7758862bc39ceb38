//! Plain pull on a shared channel, after Rateless Deluge: advertise, ask, answer with symbols.
//!
//! Chunks move in order. A boat keeps quiet while a neighbour is being sent an earlier chunk, and does not ask while
//! it hears someone else asking for its own. There is no common clock, so hidden senders collide, and a release takes
//! about twice as long as with [`tdma`](crate::tdma).

mod adverts;
mod config;
mod messages;
mod timers;

use std::time::Duration;

use driftnet_base::{
    BoatId, ChunkId, MAX_DATAGRAM, Progress, ProgressRule, Recent, StreamId, Time, TokenBucket, millis,
    seconds,
};

use self::adverts::Adverts;
pub use self::{
    config::Config,
    messages::{Advert, Ask, Message},
};
use crate::{Class, Context, Input, Strategy, Stream, SymbolId, giving_way::GivingWay};

/// The share of the time in which a neighbourhood may send answers. Asks could otherwise keep it sending for ever, and
/// no plea from behind it would be heard.
const MAX_BUSY_SHARE: f64 = 0.75;
/// While the account has no room, a symbol is put off by up to this many rests.
const MAX_PUT_OFF: u8 = 7;
/// Under a cap, an answer is not over until it has been silent for this many of its usual rests.
const RESTS_AWAITED: u32 = 2;
const MAX_ASKERS: usize = 64;
/// About how many bytes an ask has.
const ASK_SIZE: usize = 40;
/// On a slow radio, a crowd's asks have one part of the air in about so many, and so have its adverts.
const ROOM_FOR_EACH: u32 = 3;

pub fn new(config: &crate::Config) -> Box<dyn Strategy> {
    crate::floor::under(Pull::new(config.pull))
}

pub(crate) struct Pull {
    config: Config,
    adverts: Adverts,
    /// No symbol goes before this.
    rests_until: Time,
    giving_way: GivingWay,
    air_for_answers: TokenBucket,
    askers: Recent<(BoatId, StreamId, Progress), MAX_ASKERS>,
    /// How many chunks are held and wanted, and when that last changed.
    counts: (usize, usize),
    changed_at: Time,
    request: Option<Request>,
    answer: Option<Answer>,
    /// The last traffic for our next chunk or an earlier one, and the last for an earlier one.
    busy_at: Time,
    earlier_at: Time,
}

/// A chunk that this boat is asking for.
struct Request {
    provider: BoatId,
    chunk: ChunkId,
    tries: u8,
    ask_at: Time,
}

/// A chunk that this boat is sending.
struct Answer {
    chunk: ChunkId,
    next: u16,
    left: u32,
    send_at: Time,
}

/// What pull must know of another strategy with which it shares the air. By default pull has the air to itself.
#[derive(Clone, Copy, Default)]
pub(crate) struct Coexistence {
    /// A stream that the other is moving. Pull neither advertises it nor asks for it.
    pub stream: Option<StreamId>,
    /// Whether the other also moves every stream that [can be its guest](Stream::can_be_a_guest).
    pub has_guests: bool,
    /// Whether the other needs silence, so that pull advertises and asks for no stream at all.
    pub is_paused: bool,
    /// Whether the other takes most of the air here.
    pub is_busy: bool,
    /// Whether the other leaves no air for an answer just now, so that an ask gets its sender nothing.
    pub is_full: bool,
}

impl Coexistence {
    /// A stream that this boat does not know is most likely a model that others are passing on.
    pub fn is_moving(&self, cx: &Context, stream: StreamId) -> bool {
        self.stream == Some(stream)
            || self.has_guests && cx.chunks.stream(stream).is_none_or(Stream::can_be_a_guest)
    }

    /// Whether pull must leave the stream alone for now.
    fn rests(&self, cx: &Context, stream: StreamId) -> bool {
        self.is_paused || self.is_moving(cx, stream)
    }
}

impl Strategy for Pull {
    fn handle(&mut self, cx: &mut Context, input: Input) {
        if let Some((_, ask)) = self.observe(cx, input, Coexistence::default()) {
            self.answer(cx, ask);
        }
    }

    fn poll(&mut self, cx: &mut Context) {
        self.poll_beside(cx, Coexistence::default());
    }

    fn deadline(&self) -> Time {
        let ask_at = self.request.as_ref().map_or(Time::NEVER, |request| request.ask_at);
        let send_at = self.answer.as_ref().map_or(Time::NEVER, |answer| answer.send_at);
        self.adverts.deadline().min(ask_at).min(send_at)
    }

    fn moves_one_stream_at_a_time(&self) -> bool {
        true
    }
}

impl Pull {
    pub fn new(config: Config) -> Self {
        Self {
            config,
            adverts: Adverts::new(&config),
            rests_until: Time::default(),
            giving_way: GivingWay::default(),
            air_for_answers: TokenBucket::new(timers::BUSY_PAUSE),
            askers: Recent::default(),
            counts: (0, 0),
            changed_at: Time::default(),
            request: None,
            answer: None,
            busy_at: Time::default(),
            earlier_at: Time::default(),
        }
    }

    /// Takes note of the input. Returns an ask that deserves an [`answer`](Self::answer) from some boat, and its sender.
    pub fn observe(&mut self, cx: &mut Context, input: Input, shared: Coexistence) -> Option<(BoatId, Ask)> {
        let cx = &mut cx.within_limit();
        match input {
            Input::Frame { from, is_symbol: false, .. } if from != cx.id && !cx.neighbours.contains(from) => {
                self.adverts.meet(cx);
            }
            Input::Frame { .. } => {}
            Input::Symbol { symbol, of, .. } => self.hear_symbol(cx, symbol, of, shared),
            Input::Changed => self.review(cx),
            Input::Message { from, payload } => match payload.decode()? {
                Message::Adverts(adverts) => {
                    for advert in adverts.iter().take(adverts::MAX_ADVERTS) {
                        if !shared.rests(cx, advert.stream) {
                            self.hear_advert(cx, from, advert);
                        }
                    }
                }
                &Message::Ask(ask) => return self.hear_ask(cx, from, ask, shared).then_some((from, ask)),
            },
        }
        None
    }

    /// Begins to send the chunk, if the ask is for this boat and it is not sending another.
    pub fn answer(&mut self, cx: &mut Context, ask: Ask) {
        let Some(code) = cx.chunks.code(ask.chunk).filter(|_| ask.provider == cx.id) else { return };
        if !cx.chunks.offers(ask.chunk) {
            return note!(cx, "not_sent", "not_held", chunk = ask.chunk.number);
        }
        if self.answer.is_none() {
            self.rests_until = self.rests_until.max(cx.now);
        }
        let start = || Answer { chunk: ask.chunk, next: cx.rng.u16(..code.length), left: 0, send_at: cx.now };
        let answer = self.answer.get_or_insert_with(start);
        if answer.chunk != ask.chunk {
            return note!(cx, "not_sent", "answering_another", chunk = ask.chunk.number);
        }
        // A few spare symbols are added, since chance counts for most in a short answer.
        answer.left =
            answer.left.max((f64::from(ask.missing.min(code.needed)) * self.config.margin) as u32 + 3);
        note!(
            cx,
            "pull_answer",
            "",
            stream = ask.chunk.stream.0,
            chunk = ask.chunk.number,
            symbols = answer.left
        );
    }

    fn ask_for(&mut self, cx: &mut Context, provider: BoatId, chunk: ChunkId) {
        if self.request.is_none() {
            let ask_at = cx.between(Duration::ZERO, ask_spread(cx, &self.config));
            self.request = Some(Request { provider, chunk, tries: 0, ask_at });
        }
    }

    pub fn stop(&mut self) {
        self.request = None;
        self.answer = None;
    }

    pub fn is_answering(&self) -> bool {
        self.answer.is_some()
    }

    pub fn poll_beside(&mut self, cx: &mut Context, shared: Coexistence) {
        let cx = &mut cx.within_limit();
        self.adverts.poll(cx, shared, self.answer.is_some());
        self.ask(cx);
        self.send_symbols(cx, shared);
    }

    fn review(&mut self, cx: &mut Context) {
        let streams = cx.chunks.wanted().iter().filter_map(|&id| cx.chunks.stream(id));
        let counts = streams.fold((0, 0), |(have, want), it| (have + it.have.len(), want + it.want.len()));
        if std::mem::replace(&mut self.counts, counts) != counts {
            self.changed_at = cx.now;
            self.adverts.hasten(cx);
        }
        self.request.take_if(|request| cx.chunks.missing(request.chunk) == 0);
    }

    fn hear_advert(&mut self, cx: &mut Context, from: BoatId, advert: &Advert) {
        let Some(own) = cx.chunks.stream(advert.stream) else { return };
        let stripe = cx.chunks.stripe_with(from);
        let on_offer = own.want.common(&advert.have).map(|number| advert.stream.chunk(number));
        let next = on_offer
            .filter(|&it| cx.chunks.missing(it) > 0)
            .min_by_key(|it| crate::stripe::rank(it.number, stripe.has(it.number)));
        self.adverts.hear(cx, from, advert, next.is_some());
        let gives_way = cx.now - self.earlier_at <= cx.radio.slowed(millis(self.config.give_way_ms));
        let may_ask = cx.chunks.wanted().contains(&advert.stream) && !cx.chunks.is_banned(from);
        if let Some(chunk) = next.filter(|_| may_ask && !gives_way && self.answer.is_none()) {
            self.ask_for(cx, from, chunk);
        }
    }

    /// One small frame draws a whole chunk, which keeps the neighbourhood waiting. So every boat that hears an ask
    /// checks the asker's progress. Returns whether the ask counts.
    fn hear_ask(&mut self, cx: &mut Context, from: BoatId, ask: Ask, shared: Coexistence) -> bool {
        let Some(code) = cx.chunks.code(ask.chunk) else { return false };
        let (stream, needed) = (ask.chunk.stream, f64::from(code.needed));
        let free = self.config.free_answers;
        let rule = ProgressRule { free, credit: free * needed, first_rest: millis(500) };
        let known = self.askers.take(|&(boat, of, _)| (boat, of) == (from, stream));
        let mut progress = known.map(|(.., progress)| progress).unwrap_or_default();
        progress.hear(
            cx.now,
            f64::from(ask.lacking) + f64::from(ask.missing.min(code.needed)) / needed,
            rule,
        );
        let counts = !(self.config.progress_check && progress.is_passed_over(cx.now));
        if counts {
            // A stream that nothing else will bring must not be lost to asks that nobody could answer.
            progress.serve(cx.now, f64::from(!shared.is_full || shared.rests(cx, stream)), rule);
            self.adverts.note_demand(cx, stream);
            self.adverts.hasten(cx);
            self.hear_traffic(cx, ask.chunk);
        } else if ask.provider == cx.id {
            note!(cx, "not_sent", "asker_makes_no_progress", chunk = ask.chunk.number, asker = from.0);
        }
        self.askers.push((from, stream, progress));
        counts
    }

    fn hear_symbol(&mut self, cx: &mut Context, symbol: SymbolId, of: Option<ChunkId>, shared: Coexistence) {
        let is_pulled = !shared.rests(cx, symbol.chunk.stream);
        let Some(chunk) = of else { return };
        if is_pulled {
            self.count_symbol(cx);
            self.adverts.hasten(cx);
        }
        // A schedule never falls silent, so a boat that wants another stream cannot wait for that.
        if is_pulled || cx.chunks.wanted().iter().all(|&stream| stream == chunk.stream) {
            self.hear_traffic(cx, chunk);
        }
        if let Some(request) = self.request.as_mut().filter(|request| request.chunk == chunk) {
            request.tries = 0;
        }
    }

    /// Call for each symbol that is pulled, whether this boat sends it or hears it.
    fn count_symbol(&mut self, cx: &Context) {
        if !self.air_for_answers.take(cx.now, cx.radio.bare_airtime(MAX_DATAGRAM).div_f64(MAX_BUSY_SHARE)) {
            self.air_for_answers.refill();
            self.rests_until = self.rests_until.max(cx.now + timers::BUSY_PAUSE);
        }
    }

    fn hear_traffic(&mut self, cx: &Context, chunk: ChunkId) {
        let Some(stream) = cx.chunks.stream(chunk.stream) else { return };
        let next = stream.want.iter().next().unwrap_or(u16::MAX);
        if chunk.number == next {
            self.busy_at = cx.now;
        } else if chunk.number < next
            && cx.now - self.changed_at <= cx.radio.stretched(seconds(self.config.patience_s))
        {
            self.busy_at = cx.now;
            self.earlier_at = cx.now;
        }
    }

    fn ask(&mut self, cx: &mut Context) {
        let Some(request) = self.request.as_mut().filter(|request| cx.now >= request.ask_at) else { return };
        let over = millis(self.config.answer_over_ms);
        request.ask_at = cx.between(over, over + ask_spread(cx, &self.config));
        // A provider that is only resting must not be replaced, or a dozen would soon be sending the same chunk.
        let rests = cx.radio.rest(MAX_DATAGRAM).mul_f64(self.config.slowdown_under_a_cap) * RESTS_AWAITED;
        if cx.now - self.busy_at <= cx.radio.slowed(over).max(rests) || self.answer.is_some() {
            return;
        }
        let (provider, chunk, missing) = (request.provider, request.chunk, cx.chunks.missing(request.chunk));
        if request.tries >= self.config.tries || missing == 0 {
            self.request = None;
            return;
        }
        request.tries += 1;
        let lacking = cx.chunks.stream(chunk.stream).map_or(0, |stream| stream.want.len() as u16);
        note!(cx, "pull_ask", "", chunk = chunk.number, provider = provider.0, missing = missing);
        cx.broadcast(&Message::Ask(Ask { provider, chunk, missing, lacking }));
    }

    fn send_symbols(&mut self, cx: &mut Context, shared: Coexistence) {
        while let Some(answer) = &mut self.answer {
            let goes_on = answer.left > 0 && cx.chunks.offers(answer.chunk);
            let Some(code) = cx.chunks.code(answer.chunk).filter(|_| goes_on) else {
                self.answer = None;
                return;
            };
            let queue_is_short_at = cx.now + (cx.air.idle_at() - cx.now).saturating_sub(timers::QUEUE_LEAD);
            answer.send_at = queue_is_short_at
                .max(cx.clear_air_at(self.rests_until, answer.send_at))
                .max(self.rests_until);
            if answer.send_at > cx.now {
                return;
            }
            if self.giving_way.puts_off(cx, MAX_PUT_OFF) {
                self.rest(cx, shared);
                continue;
            }
            // If no symbol is ready, `poll` is called once it is.
            answer.send_at = Time::NEVER;
            if cx.air.send_symbol(None, SymbolId::plain(answer.chunk, answer.next)) == 0 {
                return;
            }
            answer.next = (answer.next + 1) % code.length;
            answer.left -= 1;
            self.count_symbol(cx);
            self.rest(cx, shared);
        }
    }

    fn rest(&mut self, cx: &mut Context, shared: Coexistence) {
        let Config { slowdown_under_a_cap, slowdown_beside_schedule, .. } = self.config;
        let slowdown = if shared.is_busy { slowdown_beside_schedule } else { slowdown_under_a_cap };
        // The rest is random, or two hidden senders that collided would go on colliding.
        let rest = cx.radio.rest(MAX_DATAGRAM).mul_f64(slowdown);
        self.rests_until = self.rests_until.max(cx.between(rest / 2, rest * 3 / 2));
    }
}

fn ask_spread(cx: &Context, config: &Config) -> Duration {
    millis(config.ask_spread_ms).max(time_for_all(cx, ASK_SIZE))
}

/// Asks and adverts that collide silence nobody, so a crowd that once jams the air keeps it jammed. The tuning leaves time
/// for every neighbour's on the usual radio. This is the time that they need under a cap, or on a slower one.
fn time_for_all(cx: &Context, len: usize) -> Duration {
    let slower = cx.radio.extra_airtime(len) * cx.neighbours.crowd() as u32 * ROOM_FOR_EACH;
    cx.air.period(Class::Advert, len).max(slower)
}
