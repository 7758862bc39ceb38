//! Plain pull on a shared channel, after Rateless Deluge: advertise, ask, answer with symbols.
//!
//! Chunks move in order. A boat keeps quiet while a neighbour is being sent an earlier chunk, and does not
//! ask while it hears someone else asking for its own. The timers were tuned on a model of the radio.

use std::time::Duration;

use driftnet_base::{TokenBucket, Trickle, millis, seconds};
use driftnet_release::BoatId;

use super::{adverts::Demand, crowding::Crowding, volleys};
use crate::{
    Time,
    chunks::Holdings,
    io::Io,
    wire::{Advert, ChunkId, Message, StreamId},
};

const SHORTEST_ADVERT: Duration = millis(300);
const LONGEST_ADVERT: Duration = seconds(8);
/// New names cost nothing to make up, so they hasten the adverts only this often.
const MEET_EVERY: Duration = seconds(30);
/// An ask waits at random up to this long, so that one boat asks for all.
const BACKOFF: Duration = millis(200);
/// A burst is over when nothing of it has been heard for this long.
const SILENCE: Duration = millis(200);
/// After traffic for an earlier chunk, how long not to start asking.
const DEFER: Duration = millis(120);
/// A boat that has gained nothing for this long stops giving way, or a liar could keep it waiting for ever.
const PATIENCE: Duration = seconds(30);
/// With no more neighbours than this, one that agrees with us cannot speak for us: it hears different boats.
const FEW: u32 = 6;
const TRIES: u8 = 2;
/// Symbols sent for each one that is missing.
const MARGIN: f64 = 1.3;
/// Timers fire late, so a frame is queued just before the one ahead of it ends.
const LEAD: Duration = millis(2);
/// Under a cap, a delta with fewer chunks to go than this is pulled if other streams are wanted too.
const FEW_CHUNKS: u16 = 7;

pub(super) struct Pull {
    trickle: Trickle,
    adverts: TokenBucket,
    meetings: TokenBucket,
    demand: Demand,
    crowding: Crowding,
    /// How much was held and wanted when the holdings last changed.
    summary: (usize, usize),
    changed_at: Time,
    /// A stream that went unadvertised while it rested. The wait between adverts has grown meanwhile.
    withheld: Option<StreamId>,
    asking: Option<Asking>,
    burst: Option<Burst>,
    /// The last traffic for our next chunk or an earlier one, and for an earlier one.
    busy_at: Time,
    earlier_at: Time,
}

struct Asking {
    provider: BoatId,
    chunk: ChunkId,
    tries: u8,
    at: Time,
}

struct Burst {
    chunk: ChunkId,
    next: u16,
    left: u32,
    at: Time,
}

impl Default for Pull {
    fn default() -> Self {
        Self {
            trickle: Trickle::new(SHORTEST_ADVERT, LONGEST_ADVERT, 1),
            adverts: TokenBucket::default(),
            meetings: TokenBucket::new(MEET_EVERY),
            demand: Demand::default(),
            crowding: Crowding::default(),
            summary: (0, 0),
            changed_at: Time::default(),
            withheld: None,
            asking: None,
            burst: None,
            busy_at: Time::default(),
            earlier_at: Time::default(),
        }
    }
}

impl Pull {
    /// A stream that is `resting` is being moved by other means, and is neither advertised nor asked for.
    pub fn handle_message(
        &mut self,
        io: &mut Io,
        holdings: &Holdings,
        sender: BoatId,
        message: &Message,
        resting: impl Fn(StreamId) -> bool,
    ) {
        match *message {
            Message::Advert(ref advert) if !resting(advert.stream) => {
                self.heard_advert(io, holdings, sender, advert)
            }
            Message::Ask { chunk, .. } => {
                self.demand.note(io.now, holdings, chunk.stream);
                self.stir(io);
                self.heard_traffic(io, holdings, chunk);
            }
            _ => self.crowding.handle_message(io, sender, message),
        }
    }

    /// Takes note of a neighbour's symbol, of any stream.
    pub fn share_the_cap(&mut self, io: &mut Io, sender: BoatId, chunk: ChunkId, number: u16, resting: bool) {
        self.crowding.heard_symbol(io, sender, number, !resting);
        if let Some(burst) = self.burst.as_mut().filter(|burst| burst.chunk == chunk) {
            // Two neighbours who were asked for one chunk share its listeners, and so its symbols.
            burst.left = burst.left.saturating_sub(1);
        }
    }

    pub fn handle_symbol(&mut self, io: &mut Io, holdings: &Holdings, chunk: ChunkId, resting: bool) {
        if !resting {
            self.stir(io);
        }
        // A beat never falls silent, so a boat that wants another stream cannot wait for that.
        if !resting || holdings.wanted().all(|(stream, _)| stream == chunk.stream) {
            self.heard_traffic(io, holdings, chunk);
        }
        if let Some(asking) = self.asking.as_mut().filter(|asking| asking.chunk == chunk) {
            asking.tries = 0;
        }
    }

    pub fn handle_change(&mut self, io: &mut Io, holdings: &Holdings) {
        let summary =
            holdings.wanted().fold((0, 0), |sum, (_, s)| (sum.0 + s.have.len(), sum.1 + s.want.len()));
        if std::mem::replace(&mut self.summary, summary) != summary {
            self.changed_at = io.now;
            self.stir(io);
        }
        self.asking.take_if(|asking| holdings.missing(asking.chunk) == 0);
    }

    /// A boat that has just come into range may be passing, so it should soon hear what we want.
    pub fn meet(&mut self, io: &mut Io) {
        if self.meetings.take(io.now, MEET_EVERY) {
            self.stir(io);
        }
    }

    /// Something is moving nearby, so advertise soon.
    fn stir(&mut self, io: &mut Io) {
        self.trickle.disagree(io.now, &mut io.rng);
    }

    pub fn stop(&mut self) {
        (self.asking, self.burst) = (None, None);
    }

    pub fn is_sending(&self) -> bool {
        self.burst.is_some()
    }

    /// A beat keeps to a cap only while it has the air to itself. Many short ones do not, and are no quicker than pulls.
    pub fn rules_out_a_beat(&self, io: &Io, stream: StreamId, lacking: u16) -> bool {
        self.is_sending() || io.radio.is_capped() && lacking < FEW_CHUNKS && !self.demand.is_only_for(stream)
    }

    pub fn ask_for(&mut self, io: &mut Io, provider: BoatId, chunk: ChunkId) {
        if self.asking.is_none() {
            self.asking = Some(Asking { provider, chunk, tries: 0, at: io.between(Duration::ZERO, BACKOFF) });
        }
    }

    pub fn deadline(&self) -> Time {
        let asking = self.asking.as_ref().map_or(Time::NEVER, |asking| asking.at);
        let burst = self.burst.as_ref().map_or(Time::NEVER, |burst| burst.at);
        self.trickle.deadline().min(asking).min(burst)
    }

    pub fn poll(
        &mut self,
        io: &mut Io,
        holdings: &mut Holdings,
        in_beat: bool,
        resting: impl Fn(StreamId) -> bool,
    ) {
        if self.withheld.take_if(|stream| !resting(*stream)).is_some() {
            self.stir(io);
        }
        if self.trickle.poll(io.now, &mut io.rng)
            && self.burst.is_none()
            && self.adverts.take(io.now, io.egress.spacing(io.now))
        {
            let (withheld, adverts): (Vec<_>, Vec<_>) =
                self.demand.adverts(io.now, holdings).into_iter().partition(|advert| resting(advert.stream));
            self.withheld = withheld.last().map(|advert| advert.stream).or(self.withheld);
            let adverts: Vec<_> = adverts.into_iter().map(Message::Advert).collect();
            if in_beat {
                io.send(crate::link::Class::Advert, None, &adverts);
            } else {
                adverts.chunks(1).for_each(|advert| io.send(crate::link::Class::Control, None, advert));
            }
        }
        self.ask(io, holdings);
        self.send_symbols(io, holdings, in_beat);
    }

    fn heard_advert(&mut self, io: &mut Io, holdings: &Holdings, sender: BoatId, advert: &Advert) {
        let Some(stream) = holdings.stream(advert.stream) else { return };
        if advert.wants {
            self.demand.note(io.now, holdings, advert.stream);
        }
        let on_offer =
            stream.want.common(&advert.have).map(|number| ChunkId { stream: advert.stream, number });
        let next = on_offer.into_iter().find(|&chunk| holdings.missing(chunk) > 0);
        if next.is_some() || advert.wants && stream.have.without(&advert.have).next().is_some() {
            self.trickle.disagree(io.now, &mut io.rng);
        } else if advert.have == stream.have
            && advert.wants != stream.want.is_empty()
            && (io.neighbours.count().min(256) as u32) > FEW
        {
            self.trickle.agree();
        }
        let free = self.asking.is_none()
            && self.burst.is_none()
            && io.now - self.earlier_at > DEFER.mul_f64(io.radio.slowdown());
        let due = holdings.wanted().any(|(id, _)| id == advert.stream);
        if let Some(chunk) = next.filter(|_| free && due && !holdings.bans(io.now, sender)) {
            self.ask_for(io, sender, chunk);
        }
    }

    fn heard_traffic(&mut self, io: &mut Io, holdings: &Holdings, chunk: ChunkId) {
        let Some(stream) = holdings.stream(chunk.stream) else { return };
        let next = stream.want.iter().next().unwrap_or(u16::MAX);
        if chunk.number < next && io.now - self.changed_at > io.radio.patience(PATIENCE) {
            return;
        }
        if chunk.number <= next {
            self.busy_at = io.now;
        }
        if chunk.number < next {
            self.earlier_at = io.now;
        }
    }

    pub fn answer(&mut self, io: &mut Io, holdings: &Holdings, chunk: ChunkId, missing: u16) {
        let code = holdings.code(chunk).expect("an offered chunk has a code");
        let count = (f64::from(missing.min(code.needed())) * MARGIN) as u32 + 3;
        let start = || Burst { chunk, next: io.rng.u16(..code.length()), left: 0, at: io.now };
        let burst = self.burst.get_or_insert_with(start);
        if burst.chunk == chunk {
            burst.left = burst.left.max(count);
        }
    }

    fn ask(&mut self, io: &mut Io, holdings: &Holdings) {
        let Some(asking) = self.asking.as_mut().filter(|asking| io.now >= asking.at) else { return };
        asking.at = io.between(SILENCE, SILENCE + BACKOFF);
        if io.now - self.busy_at <= SILENCE.mul_f64(io.radio.slowdown()) || self.burst.is_some() {
            return;
        }
        let missing = holdings.missing(asking.chunk);
        if asking.tries == TRIES || missing == 0 {
            self.asking = None;
            return;
        }
        asking.tries += 1;
        let more = holdings.stream(asking.chunk.stream).map_or(0, |stream| stream.want.len() as u16);
        io.send(
            crate::link::Class::Control,
            None,
            &[Message::Ask { from: asking.provider, chunk: asking.chunk, missing, more }],
        );
    }

    fn send_symbols(&mut self, io: &mut Io, holdings: &mut Holdings, in_beat: bool) {
        while let Some(burst) = &mut self.burst {
            let Some(code) =
                holdings.code(burst.chunk).filter(|_| burst.left > 0 && holdings.offers(burst.chunk))
            else {
                self.burst = None;
                return;
            };
            // A pull that ran through a beat's silences would wreck its elections, and so cause more pulls.
            let ready =
                io.egress.clear_at(io.now).max(io.now + (io.egress.idle_at() - io.now).saturating_sub(LEAD));
            let ready = ready.max(self.crowding.next_at());
            if ready > io.now {
                burst.at = ready;
                return;
            }
            burst.at = Time::NEVER;
            let numbers = volleys::from(&io.radio, burst.next).take_while(|&number| number < code.length());
            let ready = numbers.take(burst.left as usize).map_while(|n| holdings.symbol(io, burst.chunk, n));
            let symbols: Vec<_> = ready.collect();
            let Some(end) = symbols.last().map(|last| last.number + 1) else { return };
            symbols.iter().for_each(|symbol| _ = holdings.send(io, None, burst.chunk, symbol));
            if io.radio.is_capped() {
                self.crowding.fired(io, burst.next..end, in_beat);
            }
            (burst.next, burst.left) = (end % code.length(), burst.left - symbols.len() as u32);
        }
    }
}
