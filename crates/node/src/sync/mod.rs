//! How neighbours come to hold the same records.
//!
//! Every boat says `Hello` with a digest of its records every few seconds. A mismatch sets off inventories,
//! under Trickle, and each side fetches what it lacks. A small record that is news is also pushed unasked,
//! so a rollback crosses a hop in one frame. A boat that is far behind says what it has on its installed, and is sent
//! the rollbacks of those ahead of all that it lacks.
//!
//! Only a piece can be verified. Every other message is a mere claim, under any name, so what it can make a boat spend
//! or wait is bounded, and no claim is the only way for a record to get through. docs/wire.md goes through the fields.

mod alarm;
mod chain;
mod digests;
mod fetches;
mod partials;
mod reminders;
mod replies;
mod shelved;

use std::{cmp::Reverse, time::Duration};

use driftnet_base::{Recent, TokenBucket, Trickle, millis, seconds};
use driftnet_release::{BoatId, Content, Generation, Record, Verified};

use self::{
    alarm::Alarm,
    chain::AmendmentFetches,
    digests::Digests,
    fetches::Fetches,
    partials::{Gain, Partials},
    reminders::Reminders,
    replies::Replies,
    shelved::Shelved,
};
use crate::{
    Ledger, RadioKind, Time,
    install::Installed,
    io::Io,
    wire::{self, Digest, Message, PIECE_SIZE, Piece, RecordTag},
};

/// Short enough that a passing boat is noticed within seconds.
const HELLO_PERIOD: Duration = seconds(4);
/// In a crowd the period stretches, to keep hellos to this share of the air.
const HELLO_SHARE: f64 = 0.005;
const HELLO_SIZE: usize = 39;
/// A crowd of 225 on slow links under a cap needs nearly this. Made-up names cannot stretch the period further.
const LONGEST_HELLO_PERIOD: Duration = seconds(180);
/// The next hello goes early if the crowd has become this many times smaller.
const SHRUNK: u32 = 4;

/// However large the crowd seems, a ration comes back within two of these, and the silent are looked for in each.
/// With the minute that it takes to forget a name, a liar's effects end within two minutes of its last word.
const LONGEST_WAIT: Duration = seconds(30);

/// Trickle's settings. The shortest interval is a few radio latencies; a guess.
const SHORTEST: Duration = millis(200);
const LONGEST: Duration = seconds(120);
const ENOUGH: u32 = 2;
/// A strange digest sets Trickle off again, but a liar has one always. With no new record, it does so this many
/// times, and then this often.
const STIRS: u32 = 32;
const STIR_EVERY: Duration = seconds(8);
/// On a channel one inventory serves all, so a hello stirs only about this many of those who hear it.
const STIRRED: u32 = 8;

/// Anyone can provoke inventories and replies, and each spoils a symbol or two for every boat under a hidden sender.
/// So they wait for a beat's pauses, except for this long after a new record.
const LIVELY_FOR: Duration = seconds(10);

const MAX_FETCHES: usize = 16;

/// How long a record is pushed unasked, and how many are at once.
const NEWS_FOR: Duration = seconds(3);
const MAX_NEWS: usize = 4;

/// An inventory lists the records of the newest versions, and a few of the rest in turn.
const NEWEST_LISTED: usize = 12;
const OLDER_LISTED: usize = 48;

/// After a start, how long to listen before trusting that the records agree, and how long at most.
const LISTEN: Duration = seconds(2);
const GIVE_UP: Duration = seconds(20);

pub(crate) struct Gossip {
    digests: Digests,
    fetches: Fetches<MAX_FETCHES>,
    amendments: AmendmentFetches,
    /// Those of `partials`. They are known to exist, so made-up records cannot take their places or their wants.
    begun: Fetches<MAX_FETCHES>,
    partials: Partials,
    reminders: Reminders,
    remind_at: Time,
    replies: Replies,
    shelved: Shelved,
    trickle: Trickle,
    stirs: TokenBucket,
    listings: TokenBucket,
    list_at: Time,
    lively_until: Time,
    news: Recent<(RecordTag, Time), MAX_NEWS>,
    alarm: Option<Alarm>,
    next_listed: usize,
    hello_at: Time,
    /// When to look for the silent, if no hello comes sooner, and how many neighbours there were at the last hello.
    recount: (Time, u32),
    /// `None` once this boat has compared records with its neighbours, or given up.
    waking_since: Option<Time>,
}

impl Gossip {
    pub fn new(io: &mut Io, ledger: &Ledger) -> Self {
        let mut trickle = Trickle::new(SHORTEST, LONGEST, ENOUGH);
        trickle.disagree(io.now, &mut io.rng);
        Self {
            digests: Digests::new(ledger.digest()),
            fetches: Fetches::default(),
            amendments: Fetches::default(),
            begun: Fetches::default(),
            partials: Partials::default(),
            reminders: Reminders::default(),
            remind_at: Time::NEVER,
            replies: Replies::new(io),
            shelved: Shelved::default(),
            trickle,
            stirs: TokenBucket::new(STIR_EVERY * STIRS),
            listings: TokenBucket::default(),
            list_at: Time::NEVER,
            lively_until: io.now,
            news: Recent::default(),
            alarm: None,
            next_listed: 0,
            hello_at: io.between(Duration::ZERO, HELLO_PERIOD),
            recount: (Time::NEVER, 0),
            waking_since: Some(io.now),
        }
    }

    /// A boat cannot tell that its disk is old, so until this holds it serves and activates nothing.
    pub fn awake(&self) -> bool {
        self.waking_since.is_none()
    }

    /// Whether some neighbour may hold a record that we lack. Only a claim: never wait on it for long.
    pub fn in_doubt(&self, io: &Io) -> bool {
        let is_fetching = !self.fetches.is_empty() || !self.amendments.is_empty() || !self.begun.is_empty();
        is_fetching || self.digests.any_is_strange(io.now, &io.neighbours)
    }

    /// Call once the ledger holds the record.
    pub fn learnt(&mut self, io: &mut Io, ledger: &Ledger, record: &Verified<Record>) {
        self.digests.add(ledger.digest());
        self.fetches.learnt(record.id.into());
        self.amendments.learnt(record.id.into());
        self.begun.learnt(record.id.into());
        self.partials.forget(record.id);
        self.reminders.learnt();
        self.replies.refill();
        self.stirs.refill();
        self.lively_until = io.now + LIVELY_FOR;
        let is_rollback = matches!(record.content, Content::Rollback(_));
        // A push costs air for every neighbour. Under a cap, only a rollback is worth that.
        if record.bytes.len() <= PIECE_SIZE && (is_rollback || !io.radio.is_capped()) {
            self.news.push((record.id.into(), io.now + NEWS_FOR));
        }
        if is_rollback && io.radio.kind == RadioKind::Channel {
            self.alarm = Some(Alarm::raise(io, record));
        }
        self.trickle.disagree(io.now, &mut io.rng);
    }

    /// Returns a record if this message completes one.
    pub fn handle(
        &mut self,
        io: &mut Io,
        ledger: &Ledger,
        sender: BoatId,
        message: &Message,
    ) -> Option<Verified<Record>> {
        match message {
            Message::Hello(digest) => self.greeted(io, ledger, sender, *digest),
            Message::Inventory(tags) => {
                if io
                    .neighbours
                    .get(sender)
                    .is_some_and(|neighbour| Digest(neighbour.digest) == ledger.digest())
                {
                    self.trickle.agree();
                }
                let mut has_room = true;
                for &tag in tags.iter().filter(|&&tag| ledger.record(tag).is_none()) {
                    if self.partials.has_begun(tag) {
                        self.begun.offered(io, sender, tag);
                    } else if has_room {
                        has_room = self.fetches.offered(io, sender, tag);
                    }
                }
            }
            Message::Shelved(versions) => {
                self.shelved.answer(io, ledger, &mut self.replies, sender, versions)
            }
            Message::Chain { first, tags } => match chain::next(ledger, *first, tags) {
                Some(tag) if self.partials.has_begun(tag) => _ = self.begun.offered(io, sender, tag),
                Some(tag) => _ = self.amendments.offered(io, sender, tag),
                None => {}
            },
            Message::WantRecord { from, record, have } => match ledger.record(*record) {
                Some(record) if *from == io.id => {
                    self.replies.add(io, sender, record, have, io.now < self.lively_until)
                }
                Some(record) if *from == sender => self.replies.volunteer(io, sender, record, have),
                Some(_) => {}
                None => {
                    self.fetches.overheard_want(io, *record);
                    self.amendments.overheard_want(io, *record);
                    self.begun.overheard_want(io, *record);
                }
            },
            Message::Piece(piece) => match ledger.record(piece.record) {
                Some(record) => self.replies.overheard(io, ledger, record, piece),
                None => return self.take_piece(io, ledger, sender, piece),
            },
            _ => {}
        }
        None
    }

    fn take_piece(
        &mut self,
        io: &mut Io,
        ledger: &Ledger,
        sender: BoatId,
        piece: &Piece,
    ) -> Option<Verified<Record>> {
        let gain = match piece.count {
            1 => Gain::Record(ledger.trust().verify(piece.bytes.clone()).ok()?),
            _ => self.partials.add(ledger.trust(), piece)?,
        };
        match gain {
            Gain::Record(record) if ledger.is_worth_having(&record) => return Some(record),
            Gain::Record(record) => self.abandon(record.id.into()),
            Gain::Refused(tag) => self.abandon(tag),
            Gain::Piece(tag) => {
                self.fetches.abandon(tag);
                self.amendments.abandon(tag);
                self.begun.progressed(io, sender, tag);
            }
        }
        None
    }

    fn abandon(&mut self, record: RecordTag) {
        self.fetches.abandon(record);
        self.amendments.abandon(record);
        self.begun.abandon(record);
    }

    fn greeted(&mut self, io: &mut Io, ledger: &Ledger, sender: BoatId, digest: Digest) {
        io.greeted(sender, digest.0);
        if digest != ledger.digest() && self.reminders.is_due(io) {
            self.remind_at = self.remind_at.min(io.next_pause());
        }
        let one_in = if io.radio.kind == RadioKind::Channel { io.degree.div_ceil(STIRRED).max(1) } else { 1 };
        if digest != ledger.digest()
            && self.trickle.has_slowed()
            && io.rng.u32(..one_in) == 0
            && self.stirs.take(io.now, (STIR_EVERY * one_in).min(LONGEST_WAIT * 2))
        {
            self.trickle.disagree(io.now, &mut io.rng);
        }
    }

    pub fn deadline(&self) -> Time {
        let alarm = self.alarm.as_ref().map_or(Time::NEVER, Alarm::deadline);
        self.hello_at
            .min(alarm)
            .min(self.list_at)
            .min(self.remind_at)
            .min(self.recount.0)
            .min(self.begun.deadline())
            .min(self.trickle.deadline())
            .min(self.fetches.deadline())
            .min(self.amendments.deadline())
            .min(self.replies.deadline())
    }

    /// `greetings` share the regular hello's frame.
    pub fn poll(
        &mut self,
        io: &mut Io,
        ledger: &Ledger,
        installed: &Installed,
        greetings: impl Iterator<Item = Message>,
    ) {
        let hello = Message::Hello(ledger.digest());
        let is_lively = io.now < self.lively_until;
        if self.trickle.poll(io.now, &mut io.rng) {
            self.news.retain(|&(_, until)| io.now < until);
            for record in self.news.iter().filter_map(|&(tag, _)| ledger.record(tag)) {
                io.send(None, &[replies::piece(ledger, record, 0), hello.clone()]);
            }
            if self.listings.take(io.now, io.crowd_gap()) {
                self.list_at = self.list_at.min(if is_lively { io.now } else { io.next_pause() });
            }
        }
        if io.now >= self.remind_at {
            (self.remind_at, self.list_at) = (Time::NEVER, io.now);
            reminders::samples(io, ledger).into_iter().for_each(|piece| io.circulate(&[piece]));
        }
        if io.now >= self.list_at {
            self.list_at = Time::NEVER;
            let lists = [
                Some(hello.clone()),
                chain::listing(io, ledger),
                shelved::listing(ledger, installed),
                Some(self.inventory(ledger)),
            ];
            let mut lists: Vec<_> = lists.into_iter().flatten().collect();
            // A neighbour under a hidden sender's burst hears few frames, so one must be enough to stop that sender.
            lists.extend(ledger.newest_rollback().map(|record| replies::piece(ledger, record, 0)));
            if !wire::fits(&lists) {
                lists.pop();
            }
            io.circulate(&lists);
        }
        self.greet(io, hello, greetings);
        self.alarm.take_if(|alarm| !alarm.poll(io, ledger));
        self.begun.poll(io, &self.partials);
        self.amendments.poll(io, &self.partials);
        self.fetches.poll(io, &self.partials);
        self.replies.poll(io, ledger, is_lively);
    }

    fn greet(&mut self, io: &mut Io, hello: Message, greetings: impl Iterator<Item = Message>) {
        if io.now < self.hello_at.min(self.recount.0) {
            return;
        }
        io.forget_the_silent();
        self.recount.0 = io.now + LONGEST_WAIT;
        // A long period must not outlast the crowd that it was for.
        if io.now >= self.hello_at || io.degree * SHRUNK < self.recount.1 {
            // After a revocation a greeting hides its frame from boats that slept, so half the hellos go bare.
            let bare = io.sealer.keyring.generation() > Generation::FOUNDING && io.rng.bool();
            io.piggyback(&[hello].into_iter().chain(greetings.filter(|_| !bare)).collect::<Vec<_>>());
            let period = hello_period(io, io.degree);
            (self.hello_at, self.recount.1) = (io.between(period * 3 / 4, period * 5 / 4), io.degree);
        }
    }

    pub fn try_to_wake(&mut self, io: &Io) {
        if let Some(since) = self.waking_since {
            let compared = io.now - since >= LISTEN && io.degree > 0 && !self.in_doubt(io);
            self.waking_since = Some(since).filter(|_| !compared && io.now - since < GIVE_UP);
        }
    }

    fn inventory(&mut self, ledger: &Ledger) -> Message {
        let mut records: Vec<_> =
            ledger.compared().filter(|record| record.content.version().is_some()).collect();
        records.sort_by_key(|record| Reverse(record.content.version()));
        let (newest, older) = records.split_at(records.len().min(NEWEST_LISTED));
        let turn = older.iter().cycle().skip(self.next_listed).take(OLDER_LISTED.min(older.len()));
        self.next_listed = (self.next_listed + OLDER_LISTED) % older.len().max(1);
        Message::Inventory(newest.iter().chain(turn).map(|record| record.id.into()).collect())
    }
}

fn hello_period(io: &Io, crowd: u32) -> Duration {
    (io.radio.airtime(HELLO_SIZE) * crowd).div_f64(HELLO_SHARE).clamp(HELLO_PERIOD, LONGEST_HELLO_PERIOD)
}
