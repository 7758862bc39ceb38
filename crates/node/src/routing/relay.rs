//! The cheap way home: downhill to shore, one hop at a time. It takes each neighbour at its word.
//!
//! - A boat keeps a report until a nearer boat has said that it has it. With no way to shore, it just keeps it.
//! - One batch is in the air at a time, so reports can never fill the radio's queue.
//! - While a release is moving nearby, frames are small. While this boat gains by it, only urgent reports travel.
//! - Whatever neighbours say, batches and receipts take a bounded share of the air.

use std::time::Duration;

use driftnet_base::{Recent, TokenBucket, millis, seconds};
use driftnet_release::BoatId;

use super::{
    BUSY, FREE, LONGEST_WAIT, Pace,
    bag::{Bag, could_be_report, is_stale},
    is_busy, is_downloading,
    slope::Slope,
};
use crate::{
    Time,
    io::Io,
    wire::{self, Batch, Haste, Letter, Message, UNREACHABLE},
};

/// Longer than any release should take. After it the air counts as free, or a greedy boat could silence all.
const PATIENCE: Duration = seconds(1800);
/// The wait for a receipt is at least this, times the tries so far: two trips over a usual radio.
const RECEIPT: Duration = millis(80);
/// A bag that holds this many fills a frame, and need not wait for more.
const FULL_FRAME: usize = 14;
/// For how long an unused share of the air can be saved up. With the air free, that is several reports from every boat.
const SAVINGS: Duration = seconds(60);
/// How long at most before a batch that found no room is tried again.
const CROWDED_OUT: Duration = seconds(8);
/// Batches that we remember taking, in case our receipt is lost.
const REMEMBERED: usize = 64;
/// And for how long. A liar can use a boat's name and next numbers, whose true batches would be taken for repeats.
const REMEMBERED_FOR: Duration = seconds(60);

pub(super) struct Relay {
    pub slope: Slope,
    bag: Bag,
    flight: Option<Flight>,
    number: u16,
    taken: Recent<Receipt, REMEMBERED>,
    free_at: Time,
    /// When to speak, once there is something to say.
    speak_at: Time,
    /// Whether the last time was without waiting for a silence.
    barged: bool,
    /// Under a cap, only an alarm goes before this.
    rested_at: Time,
    /// For alarms, for urgent batches, and for the rest.
    air: [TokenBucket; 3],
    air_for_receipts: TokenBucket,
}

struct Flight {
    batch: Batch,
    /// When each of its letters was due to leave.
    due: Vec<Time>,
    tries: u8,
    retry_at: Time,
    /// It found no room on the air, and gives way to any letter of more haste.
    crowded_out: bool,
}

impl Flight {
    fn into_letters(self) -> impl DoubleEndedIterator<Item = (Letter, Time)> + ExactSizeIterator {
        self.batch.letters.into_iter().zip(self.due)
    }

    fn has_lost_its_haste(&self, now: Time) -> bool {
        let mut letters = self.batch.letters.iter().zip(&self.due);
        letters.any(|(letter, &due)| letter.haste < Haste::Whenever && is_stale(now, due))
    }
}

struct Receipt {
    from: BoatId,
    number: u16,
    count: u8,
    heard_at: Time,
    /// It is still to be sent.
    owed: bool,
    is_alarm: bool,
}

impl Relay {
    pub fn new(io: &mut Io) -> Self {
        Self {
            slope: Slope::new(io.id),
            bag: Bag::default(),
            flight: None,
            number: io.rng.u16(..),
            taken: Recent::default(),
            free_at: io.now,
            speak_at: Time::NEVER,
            barged: false,
            rested_at: io.now,
            air: [(); 3].map(|()| TokenBucket::new(SAVINGS)),
            air_for_receipts: TokenBucket::new(SAVINGS),
        }
    }

    /// Whether a report of this haste could set out now.
    pub fn has_way(&self, io: &Io, haste: Haste) -> bool {
        self.slope.hops() < UNREACHABLE && haste <= self.least(io)
    }

    pub fn post(&mut self, io: &mut Io, letter: Letter) {
        self.bag.add(io.now, letter);
        self.plan(io);
    }

    /// At shore, returns the reports that have arrived.
    pub fn handle<'a>(&mut self, io: &mut Io, sender: BoatId, message: &'a Message) -> &'a [Letter] {
        let mut arrived = &[][..];
        match message {
            Message::Reports(batch)
                if !batch.letters.is_empty() && batch.letters.iter().all(could_be_report) =>
            {
                let has_room = self.has_room_for(io, batch);
                if has_room
                    && batch.to == io.id
                    && batch.hops > self.slope.hops()
                    && self.slope.hops() < UNREACHABLE
                {
                    arrived = self.accept(io, sender, batch);
                    self.plan(io);
                }
            }
            &Message::Taken { from, number, count } if from == io.id && count > 0 => {
                let answered =
                    |flight: &mut Flight| (flight.batch.to, flight.batch.number) == (sender, number);
                if let Some(flight) = self.flight.take_if(answered) {
                    self.bag.put_back(flight.into_letters().skip(count.into()));
                }
                self.plan(io);
            }
            _ => {}
        }
        arrived
    }

    /// Call about once a second.
    pub fn review(&mut self, io: &mut Io) {
        if !is_busy(io) {
            self.free_at = io.now;
        }
        // Hellos are scarce during a download.
        if !is_downloading(io) {
            self.slope.forget_the_silent(io.now);
        }
        if let Some(flight) = self.flight.take_if(|flight| flight.has_lost_its_haste(io.now)) {
            self.bag.put_back(flight.into_letters());
        }
        self.bag.age(io.now);
        self.taken.retain(|taken| io.now - taken.heard_at < REMEMBERED_FOR);
        // These waits were set by the size of the crowd, which may have been a liar's false names.
        self.rested_at = self.rested_at.min(io.now + io.crowd_gap());
        if let Some(flight) = &mut self.flight {
            flight.retry_at = flight.retry_at.min(io.now + LONGEST_WAIT.max(io.crowd_gap() * 2));
        }
        self.plan(io);
    }

    pub fn deadline(&self) -> Time {
        match &self.flight {
            Some(flight) if self.speak_at == Time::NEVER => flight.retry_at,
            _ => self.speak_at,
        }
    }

    pub fn poll(&mut self, io: &mut Io) {
        self.plan(io);
        if io.now < self.speak_at {
            return;
        }
        self.speak_at = Time::NEVER;
        for Receipt { from, number, count, owed, .. } in self.taken.iter_mut() {
            let receipt = [Message::Taken { from: *from, number: *number, count: *count }];
            let cost = || io.radio.airtime(wire::size(&receipt)).div_f64(FREE.relay_share);
            if std::mem::take(owed) && self.air_for_receipts.take(io.now, cost()) {
                io.send(Some(*from), &receipt);
            }
        }
        if self.has_batch(io) {
            self.send_batch(io);
        }
    }

    /// Counts a batch against the air, whoever it is for.
    fn has_room_for(&mut self, io: &Io, batch: &Batch) -> bool {
        if self.slope.is_home {
            return true;
        }
        let airtime = io.radio.airtime(batch.letters.iter().map(Letter::size).sum());
        let cost = airtime.div_f64(self.pace(io).relay_share);
        self.air[kind(batch) as usize].take(io.now, cost)
    }

    fn accept<'a>(&mut self, io: &Io, sender: BoatId, batch: &'a Batch) -> &'a [Letter] {
        let earlier = self.taken.take(|taken| (taken.from, taken.number) == (sender, batch.number));
        let had = earlier.map_or(0, |taken| taken.count);
        let count = had.max(batch.letters.len() as u8);
        self.taken.push(Receipt {
            from: sender,
            number: batch.number,
            count,
            heard_at: io.now,
            owed: true,
            is_alarm: batch.is_alarm(),
        });
        let new = batch.letters.get(had.into()..count.into()).unwrap_or_default();
        if self.slope.is_home {
            return new;
        }
        new.iter().for_each(|letter| self.bag.add(io.now, letter.clone()));
        &[]
    }

    fn plan(&mut self, io: &mut Io) {
        let is_in_the_way = |flight: &mut Flight| {
            flight.crowded_out && self.bag.most_urgent().is_some_and(|haste| haste < kind(&flight.batch))
        };
        if let Some(flight) = self.flight.take_if(is_in_the_way) {
            self.bag.put_back(flight.into_letters());
        }
        let owed = self.taken.front().filter(|newest| newest.owed);
        if self.speak_at != Time::NEVER || owed.is_none() && !self.has_batch(io) {
            return;
        }
        // At once gets through unless a hidden sender is jamming, and then only a silence does: try each in turn.
        let repeats_alarm = self.flight.as_ref().is_some_and(|flight| flight.batch.is_alarm());
        let new_alarm = self.flight.is_none() && self.bag.leave_at(Haste::Alarm) <= io.now;
        let alarm = repeats_alarm || owed.is_some_and(|owed| owed.is_alarm);
        self.barged = new_alarm || !self.barged && alarm;
        let speak_at = match self.barged {
            true => io.now,
            false if alarm => io.next_silence(),
            false => io.next_pause(),
        };
        self.speak_at = speak_at.min(io.now + LONGEST_WAIT);
    }

    fn has_batch(&self, io: &Io) -> bool {
        if let Some(flight) = &self.flight {
            return io.now >= flight.retry_at;
        }
        let least = if io.now < self.rested_at { Haste::Alarm } else { self.least(io) };
        let full = least == Haste::Whenever && self.bag.len() >= FULL_FRAME;
        self.slope.hops() < UNREACHABLE && (full || io.now >= self.bag.leave_at(least))
    }

    fn send_batch(&mut self, io: &mut Io) {
        let pace = self.pace(io);
        let size = |batch: &Batch| batch.letters.iter().map(Letter::size).sum::<usize>();
        let (mut batch, mut due, tries) = match self.flight.take() {
            Some(Flight { batch, due, tries, .. }) if tries < pace.tries && size(&batch) <= pace.room => {
                (batch, due, tries)
            }
            Some(flight) => {
                if flight.tries >= pace.tries {
                    self.slope.forget(flight.batch.to);
                }
                self.bag.put_back(flight.into_letters());
                return self.plan(io);
            }
            None => {
                let Some(to) = self.slope.next_hop(io) else { return };
                self.number = self.number.wrapping_add(1);
                (
                    Batch { to, number: self.number, hops: self.slope.hops(), letters: Vec::new() },
                    Vec::new(),
                    0,
                )
            }
        };
        for (letter, at) in self.bag.take(self.least(io), pace.room - size(&batch)) {
            batch.letters.push(letter);
            due.push(at);
        }
        if !self.has_room_for(io, &batch) {
            let retry_at = io.between(CROWDED_OUT / 4, CROWDED_OUT);
            self.flight = Some(Flight { batch, due, tries, retry_at, crowded_out: true });
            return;
        }
        io.send(Some(batch.to), &[Message::Reports(batch.clone())]);
        // In a beat the receipt waits for the next pause, and a repeat there would only drown it.
        let (rest, pause) =
            if batch.is_alarm() { Default::default() } else { (io.crowd_gap(), io.next_pause() - io.now) };
        // On a slow radio, the frame's own time in the air counts.
        let wait = rest.max((RECEIPT + pause) * u32::from(tries + 1) + (io.air_free_at() - io.now));
        self.rested_at = io.now + rest;
        self.flight = Some(Flight {
            batch,
            due,
            tries: tries + 1,
            retry_at: io.between(wait, wait * 2),
            crowded_out: false,
        });
    }

    fn pace(&self, io: &Io) -> &'static Pace {
        if is_busy(io) && self.is_patient(io) { &BUSY } else { &FREE }
    }

    /// The least haste that travels now.
    fn least(&self, io: &Io) -> Haste {
        if is_downloading(io) && self.is_patient(io) { Haste::Urgent } else { Haste::Whenever }
    }

    fn is_patient(&self, io: &Io) -> bool {
        io.now - self.free_at < PATIENCE
    }
}

/// Whose share of the air it uses. All routine reports count as `Soon`.
fn kind(batch: &Batch) -> Haste {
    batch.letters.iter().map(|letter| letter.haste).fold(Haste::Soon, Haste::min)
}
