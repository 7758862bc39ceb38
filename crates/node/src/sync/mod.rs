//! How neighbours come to hold the same records.
//!
//! Every boat says `Hello` with a digest of its records every few seconds. A mismatch sets off inventories,
//! under Trickle, and each side fetches what it lacks. A small record that is news is also pushed unasked. Rollbacks
//! cannot wait for any of that, so [`rollbacks`] sends them as well. On links a new manifest spreads in a [`swarm`].
//!
//! Only a piece can be verified. Every other message is a mere claim, under any name, so what it can make a boat spend
//! or wait is bounded, and no claim is the only way for a record to get through. docs/wire.md goes through the fields.

mod chain;
mod doubt;
mod fetches;
mod inventory;
mod partials;
mod reminders;
mod replies;
mod rollbacks;
mod swarm;
mod timers;
mod waking;
mod witnesses;

use std::time::Duration;

use driftnet_base::{RadioKind, Recent, Time, Trickle, UNREACHABLE};
use driftnet_release::{BitSet, BoatId, Content, Generation, Record, Release, TrackName, Verified, Version};

pub(crate) use self::witnesses::Witnesses;
use self::{
    doubt::Doubt,
    fetches::Fetcher,
    inventory::Inventory,
    partials::{Gain, Partials},
    reminders::Reminders,
    replies::Replies,
    rollbacks::{Burst, InHellos},
    swarm::ManifestSwarm,
    waking::Waking,
};
use crate::{
    install::Installed,
    ledger::Ledgers,
    link::{Class, Link, Turn, Wait},
    wire::{self, Digest, Message, PIECE_SIZE, Piece, RecordTag},
};

/// A boat skips its inventory once it has heard this many, in one interval, from neighbours that agree with it.
const TRICKLE_REDUNDANCY: u32 = 2;
/// One inventory serves all who hear it. So of the boats that hear a digest unlike their own, only about this many
/// reset Trickle.
const ANSWERERS: f64 = 8.0;
/// Among more boats than this at one distance from shore, none takes itself for the only relay.
const MAX_ABREAST: usize = 32;

/// How many new records are pushed at once.
const MAX_NEWS: usize = 4;

pub(crate) struct Gossip {
    chain: Option<chain::Listing>,
    doubt: Doubt,
    fetcher: Fetcher,
    partials: Partials,
    reminders: Reminders,
    replies: Replies,
    swarm: Option<ManifestSwarm>,
    trickle: Trickle,
    /// `Some` while an inventory waits for its turn.
    listing: Option<Turn>,
    urgent_until: Time,
    news: Recent<(RecordTag, Time), MAX_NEWS>,
    burst: Burst,
    inventory: Inventory,
    hello_at: Time,
    hello: Turn,
    in_hellos: InHellos,
    witnesses: Witnesses,
    pub waking: Waking,
}

/// Whether this boat must list a new release's records, however many neighbours have done so. It may be the only boat that
/// those further out can hear, and once the first chunk is on the air it will not hear them ask.
fn must_pass_on_a_release(link: &Link, ledgers: &Ledgers) -> bool {
    let Link { now, neighbours, egress, .. } = link;
    *now < egress.hushed_until
        && !egress.is_busy(*now)
        && neighbours.abreast() <= MAX_ABREAST
        && neighbours
            .iter()
            .any(|(_, it)| it.hops > neighbours.hops() && Digest(it.digest) != ledgers.digest())
}

impl Gossip {
    pub fn new(link: &mut Link, ledgers: &Ledgers, witnesses: Witnesses) -> Self {
        let mut trickle =
            Trickle::new(timers::MIN_INVENTORY_INTERVAL, timers::MAX_INVENTORY_INTERVAL, TRICKLE_REDUNDANCY);
        trickle.disagree(link.now, &mut link.rng);
        let census = link.egress.census.map_or(Duration::ZERO, |census| census.hellos_take);
        Self {
            chain: None,
            doubt: Doubt::new(ledgers),
            fetcher: Fetcher::default(),
            partials: Partials::default(),
            reminders: Reminders::new(),
            replies: Replies::default(),
            swarm: None,
            trickle,
            listing: None,
            urgent_until: link.now,
            news: Recent::default(),
            burst: Burst::default(),
            inventory: Inventory::default(),
            hello_at: link.between(Duration::ZERO, timers::HELLO_INTERVAL.max(census)),
            hello: Turn::default(),
            in_hellos: InHellos::new(link),
            witnesses,
            waking: Waking::new(link.now),
        }
    }

    /// Brings the next hello forward. It still waits for its share of the air.
    pub fn greet_soon(&mut self, link: &mut Link) {
        self.hello_at = self.hello_at.min(link.between(Duration::ZERO, timers::MIN_INVENTORY_INTERVAL));
    }

    /// A boat cannot tell that its disk is old, so until this holds it serves nothing, and loads a model only in a revert.
    pub fn awake(&self) -> bool {
        self.waking.is_awake()
    }

    /// Whether some neighbour may hold a record that we lack. This rests on claims, so never wait on it for long.
    pub fn in_doubt(&self, link: &Link) -> bool {
        !self.fetcher.is_idle() || self.doubt.any_differs_lately(link)
    }

    /// Whether a neighbour may be in the midst of telling this boat of the rollbacks that it has missed, such as that of `next`.
    pub fn is_behind(&self, link: &Link, next: &Release) -> bool {
        self.doubt.is_behind(link, next)
    }

    /// Call once the ledger holds the record.
    pub fn learnt(&mut self, link: &mut Link, ledgers: &Ledgers, record: &Verified<Record>) {
        self.doubt.learnt(link.now, ledgers, record);
        self.fetcher.abandon(record.id.into());
        self.partials.forget(record.id);
        self.reminders.learnt(link.now);
        for class in [Class::WantRest, Class::Want, Class::Reply, Class::Inventory] {
            link.egress.refill(class);
        }
        self.urgent_until = link.now + timers::URGENT_TIME;
        if let Content::Amendment(_) = record.content {
            self.waking.note_amendment(link.now);
            self.chain.take().into_iter().for_each(|listing| self.follow_chain(link, ledgers, listing));
        }
        if is_rollback(record) {
            self.burst.begin(link, replies::piece(ledgers, record, 0));
        } else if record.bytes.len() <= PIECE_SIZE {
            self.news.push((record.id.into(), link.now + timers::NEWS_LIFETIME));
        } else if ledgers.iter().any(|ledger| record.content.release() == Some(ledger.newest()))
            && self.swarm.as_ref().is_none_or(|swarm| !swarm.is_active(link.now))
        {
            self.swarm = ManifestSwarm::join(link, Piece::of(record, ledgers.trust().fleet(), 0));
        }
        // A channel has little room for a crowd's inventories beside a burst. Hellos bring out any other difference.
        if !(is_rollback(record) && link.radio.kind == RadioKind::Channel) {
            self.trickle.disagree(link.now, &mut link.rng);
        }
    }

    /// Returns a record if this message completes one.
    pub fn handle(
        &mut self,
        link: &mut Link,
        ledgers: &Ledgers,
        sender: BoatId,
        message: &Message,
    ) -> Option<Verified<Record>> {
        if let Some(class) = self.class_of(ledgers, message) {
            link.egress.overheard(link.now, class, wire::size(std::slice::from_ref(message)));
        }
        match message {
            Message::Hello(digest) if *digest != ledgers.digest() => self.heard_a_difference(link),
            &Message::RollbackHash(hash) if self.doubt.reveals_a_rollback(link, sender, hash) => {
                self.heard_a_difference(link)
            }
            Message::GradientAdvert(_) => self.burst.hear_hello(link, sender),
            Message::Inventory(tags) => self.hear_inventory(link, ledgers, sender, tags),
            Message::OlderInventory(digest, tags) if *digest != inventory::older_digest(ledgers) => {
                self.list_soon(link);
                self.fetch_listed(link, ledgers, sender, tags);
            }
            Message::Installed(versions) => {
                self.answer_installed(link, ledgers, sender, TrackName::DEFAULT, versions)
            }
            Message::InstalledOnTracks(tracks) => {
                for (track, versions) in tracks.iter().take(ledgers.iter().len() - 1) {
                    self.answer_installed(link, ledgers, sender, *track, versions);
                }
            }
            &Message::Challenge(challenge) if self.waking.is_sure() => {
                self.witnesses.answer(link, ledgers, sender, challenge)
            }
            Message::Testimony(signed) => self.witnesses.hear(link, ledgers, signed),
            Message::Chain { first, tags } => {
                self.follow_chain(link, ledgers, chain::Listing { sender, first: *first, tags: tags.clone() })
            }
            Message::WantRecord { from, record, have } => {
                self.hear_want(link, ledgers, sender, *from, *record, have)
            }
            Message::Piece(piece) => match ledgers.record(piece.record) {
                Some(record) => {
                    self.burst.overhear(message);
                    self.replies.overheard(ledgers, record, piece);
                }
                None => return self.take_piece(link, ledgers, sender, piece),
            },
            _ => {}
        }
        None
    }

    fn follow_chain(&mut self, link: &mut Link, ledgers: &Ledgers, listing: chain::Listing) {
        let Some(tag) = listing.next(ledgers) else { return };
        if self.partials.has_begun(tag) {
            self.fetcher.begun.offered(link, listing.sender, tag);
        } else {
            self.fetcher.amendments.offered(link, listing.sender, tag);
        }
        self.chain = Some(listing);
    }

    fn hear_inventory(&mut self, link: &mut Link, ledgers: &Ledgers, sender: BoatId, tags: &[RecordTag]) {
        if link.neighbours.get(sender).is_some_and(|it| Digest(it.digest) == ledgers.digest())
            && !must_pass_on_a_release(link, ledgers)
        {
            self.trickle.agree();
        }
        self.fetch_listed(link, ledgers, sender, tags);
    }

    fn fetch_listed(&mut self, link: &mut Link, ledgers: &Ledgers, sender: BoatId, tags: &[RecordTag]) {
        let mut has_room = true;
        for &tag in tags.iter().filter(|&&tag| ledgers.record(tag).is_none()) {
            if self.partials.has_begun(tag) {
                self.fetcher.begun.offered(link, sender, tag);
            } else if has_room {
                has_room = self.fetcher.listed.offered(link, sender, tag);
            }
        }
    }

    fn hear_want(
        &mut self,
        link: &mut Link,
        ledgers: &Ledgers,
        asker: BoatId,
        provider: BoatId,
        tag: RecordTag,
        have: &BitSet,
    ) {
        let record = ledgers.record(tag);
        if let Some(swarm) = self.swarm.as_mut().filter(|it| it.record() == tag && it.is_active(link.now)) {
            let held = record.map_or_else(|| self.partials.held(tag), |it| BitSet::full(Piece::count(it)));
            return self.replies.add_handful(link, asker, swarm, &held, have);
        }
        match record {
            Some(record) if provider == link.id => {
                self.replies.add(link, asker, record, have, link.now < self.urgent_until)
            }
            Some(record) if provider == asker => self.replies.volunteer(link, asker, record, have),
            Some(_) => {}
            // Nobody overhears an answer on links, but the asker may be in a swarm whose invitations missed this boat.
            None if link.radio.kind == RadioKind::Links => {
                if have.contains(0) && !self.partials.has_begun(tag) {
                    self.fetcher.listed.offered(link, asker, tag);
                }
            }
            None => self.fetcher.overheard_want(link, tag),
        }
    }

    /// Sends the rollbacks of the versions that a neighbour has named: at once if there is air, and with the next hellos.
    fn answer_installed(
        &mut self,
        link: &mut Link,
        ledgers: &Ledgers,
        asker: BoatId,
        track: TrackName,
        versions: &[Version],
    ) {
        let Ok(ledger) = ledgers.of(track) else { return };
        for &version in versions.iter().take(rollbacks::MAX_NAMED) {
            let Some(record) = ledger.rollback_of(version) else { continue };
            self.in_hellos.note_asked(record.id.into());
            // Anyone can ask, and every neighbour answers, so the share is charged for all of their answers.
            let all_answers = 2 * record.bytes.len() * link.neighbours.count().max(1);
            if link.egress.admit(link.now, Class::MissedRollback, all_answers) {
                self.replies.add(link, asker, record, &BitSet::default(), false);
            }
        }
    }

    /// Whose share of the air a neighbour's message is charged to. Any piece of a record that is already here counts
    /// as a reminder, since it would do a reminder's work.
    fn class_of(&self, ledgers: &Ledgers, message: &Message) -> Option<Class> {
        match message {
            Message::Inventory(_) => Some(Class::Inventory),
            Message::Challenge(_) | Message::Testimony(_) => Some(Class::Witness),
            Message::WantRecord { record, .. } if self.partials.has_begun(*record) => Some(Class::WantRest),
            Message::WantRecord { .. } => Some(Class::Want),
            Message::Piece(piece) => ledgers.record(piece.record).map(|_| Class::Reminder),
            _ => None,
        }
    }

    fn take_piece(
        &mut self,
        link: &mut Link,
        ledgers: &Ledgers,
        sender: BoatId,
        piece: &Piece,
    ) -> Option<Verified<Record>> {
        let gain = match piece.count {
            1 => Gain::Record(ledgers.trust().verify(piece.bytes.clone()).ok()?),
            _ => self.partials.add(ledgers.trust(), piece)?,
        };
        match gain {
            Gain::Record(record) if ledgers.is_worth_having(&record) => return Some(record),
            Gain::Record(record) => self.fetcher.abandon(record.id.into()),
            Gain::Refused(tag) => self.fetcher.abandon(tag),
            Gain::Piece(slice) => {
                let tag = piece.record;
                if let Some(swarm) = self.swarm.as_mut().filter(|swarm| swarm.record() == tag) {
                    swarm.note_new_piece(link.now);
                } else if swarm::starts_with(&slice, ledgers) {
                    self.swarm = ManifestSwarm::join(link, piece.clone());
                }
                self.fetcher.progressed(link, sender, tag);
            }
        }
        None
    }

    fn heard_a_difference(&mut self, link: &mut Link) {
        self.reminders.heard_a_difference(link);
        self.list_soon(link);
    }

    fn list_soon(&mut self, link: &mut Link) {
        if self.trickle.has_slowed() && link.answers(ANSWERERS) {
            self.trickle.disagree(link.now, &mut link.rng);
        }
    }

    pub fn deadline(&self) -> Time {
        self.hello_at
            .max(self.hello.deadline())
            .min(self.listing.as_ref().map_or(Time::NEVER, Turn::deadline))
            .min(self.reminders.deadline())
            .min(self.burst.deadline())
            .min(self.witnesses.deadline())
            .min(self.trickle.deadline())
            .min(self.fetcher.deadline())
            .min(self.replies.deadline())
            .min(self.swarm.as_ref().map_or(Time::NEVER, ManifestSwarm::deadline))
    }

    /// `greetings` share the regular hello's frame.
    pub fn poll(
        &mut self,
        link: &mut Link,
        ledgers: &Ledgers,
        installed: &[&Installed],
        greetings: impl Iterator<Item = Message>,
    ) {
        let hello = Message::Hello(ledgers.digest());
        let wait = if link.now < self.urgent_until { Wait::No } else { Wait::ForSlot };
        self.burst.poll(link, ledgers.digest());
        if link.now >= self.witnesses.deadline() && installed.iter().all(|it| self.is_sure(link, it)) {
            self.witnesses.dismiss();
        }
        self.witnesses.poll(link, ledgers);
        if self.trickle.poll(link.now, &mut link.rng) {
            self.news.retain(|&(_, until)| link.now < until);
            for record in self.news.iter().filter_map(|&(tag, _)| ledgers.record(tag)) {
                if link.egress.is_ready(link.now, Class::News) {
                    link.send(Class::News, None, &[replies::piece(ledgers, record, 0), hello.clone()]);
                }
            }
            // An inventory that has no air is dropped, because Trickle will call for another if one is needed.
            if link.egress.is_ready(link.now, Class::Inventory)
                && (wait == Wait::No || self.listing.is_none())
            {
                self.listing = Some(Turn::default());
            }
        }
        if self.listing.take_if(|turn| turn.has_come(link, Class::Inventory, wait)).is_some() {
            let lists = self.lists(link, ledgers, installed);
            link.send(Class::Inventory, None, &lists);
        }
        if self.reminders.poll(link) {
            self.remind(link, ledgers, installed);
        }
        if link.now >= self.hello_at && self.hello.has_come(link, Class::Hello, Wait::No) {
            self.say_hello(link, ledgers, installed, greetings);
        }
        self.fetcher.poll(link, &self.partials);
        if let Some(swarm) = &mut self.swarm {
            swarm.poll(link, &self.partials);
        }
        self.replies.poll(link, ledgers, &self.partials, wait);
    }

    fn say_hello(
        &mut self,
        link: &mut Link,
        ledgers: &Ledgers,
        installed: &[&Installed],
        greetings: impl Iterator<Item = Message>,
    ) {
        // After a revocation a greeting hides its frame from boats that slept, so half the hellos go bare.
        let is_bare = link.egress.sealer.keyring.generation() > Generation::FOUNDING && link.rng.bool();
        let mut hello = vec![Message::Hello(ledgers.digest())];
        hello.extend(greetings.filter(|_| !is_bare));
        let hello = rollbacks::with_hash(ledgers, hello, |hello| self.in_hellos.fill(link, ledgers, hello));
        link.send(Class::Hello, None, &hello);
        if let Some(piece) = self.in_hellos.amendment_piece(link, ledgers) {
            link.send(Class::Hello, None, &[piece]);
        }
        // What a liar may have kept off the air goes in a frame of its own. A hello can wait for a control slot, and a liar
        // can say where those are.
        let mut starved = self.reminders.take_overdue(link, ledgers, installed);
        self.in_hellos.add_asked(ledgers, &mut starved);
        if !starved.is_empty() {
            link.send(Class::Rollback, None, &starved);
        }
        self.hello_at = link.between(timers::HELLO_INTERVAL * 3 / 4, timers::HELLO_INTERVAL * 5 / 4);
    }

    /// Sends the lists and some pieces unasked, in as few frames as they fit.
    fn remind(&mut self, link: &mut Link, ledgers: &Ledgers, installed: &[&Installed]) {
        let mut frame = self.lists(link, ledgers, installed);
        for piece in reminders::sample(link, ledgers).into_iter().chain(self.reminders.in_turn(link, ledgers))
        {
            if !frame.contains(&piece) {
                frame.push(piece);
            }
            if !wire::fits(&frame) {
                let next = frame.split_off(frame.len() - 1);
                link.send(Class::Reminder, None, &std::mem::replace(&mut frame, next));
            }
        }
        link.send(Class::Reminder, None, &frame);
    }

    fn lists(&mut self, link: &mut Link, ledgers: &Ledgers, installed: &[&Installed]) -> Vec<Message> {
        let mut lists = vec![Message::Hello(ledgers.digest())];
        lists.extend(chain::listing(link, ledgers));
        lists.extend(rollbacks::name_installed(ledgers, installed));
        lists.push(self.inventory.next_message(link, ledgers));
        rollbacks::with_hash(ledgers, lists, |lists| {
            rollbacks::name_installed_on_tracks(link, ledgers, installed, lists);
            inventory::add_older(link, ledgers, lists);
            InHellos::add_newest(ledgers, lists);
        })
    }

    /// Whether the first load may begin. Only a model that a rollback could forbid has to wait.
    pub fn is_sure(&self, link: &Link, installed: &Installed) -> bool {
        let is_safe = installed.sound().all(Release::is_factory);
        link.id.is_shore() || is_safe || self.waking.may_load()
    }

    /// Whether only shore could tell this boat more, and may be in range. No boat that it hears has a way to shore of
    /// its own, and none is withholding its agreement.
    pub fn may_be_in_a_fade(&self, link: &Link) -> bool {
        link.neighbours.iter().filter(|&(boat, _)| !boat.is_shore()).all(|(_, it)| {
            let has_a_way = it.hops < UNREACHABLE && it.hops <= link.neighbours.hops();
            let differs = link.now - it.greeted_at < timers::FRESH_DIGEST && self.doubt.differs(it);
            !has_a_way && !differs
        })
    }

    pub fn try_to_wake(&mut self, link: &Link, ledgers: &Ledgers) {
        if !self.waking.may_advance() {
            let agrees = link.neighbours.count() > 0 && !self.in_doubt(link);
            let has_witnesses =
                self.witnesses.bear_out(ledgers) && !self.witnesses.any_differs(|it| self.doubt.is_own(it));
            self.waking.review(link.now, agrees, link.neighbours.get(BoatId::SHORE).is_some(), has_witnesses);
        }
    }
}

fn is_rollback(record: &Record) -> bool {
    matches!(record.content, Content::Rollback(_))
}
