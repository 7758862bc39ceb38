//! A station's talk about records with the neighbours of one radio.

use std::time::Duration;

use driftnet_base::{RadioKind, Recent, Time, Trickle};
use driftnet_release::{BitSet, BoatId, Content, Generation, Record, TrackName, Verified, Version};

use super::{
    chain,
    doubt::Doubt,
    fetches::Fetcher,
    inventory::{self, Inventory},
    is_rollback,
    partials::{Gain, Partials},
    reminders::{self, Reminders},
    replies::{self, Replies},
    rollbacks::{self, Burst, InHellos},
    split::Split,
    swarm::{self, ManifestSwarm},
    timers,
};
use crate::{
    air::{Class, Interface, Turn, Wait},
    context::Context,
    install::Installed,
    ledger::Ledgers,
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

/// What the exchanges of all radios share.
pub(super) struct Common<'a> {
    pub ledgers: &'a Ledgers,
    pub doubt: &'a mut Doubt,
    pub partials: &'a mut Partials,
    pub split: &'a mut Split,
}

pub(super) struct Exchange {
    chain: Option<chain::Listing>,
    fetcher: Fetcher,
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
}

/// Whether this boat must list a new release's records, however many neighbours have done so. It may be the only boat that
/// those further out can hear, and once the first chunk is on the air it will not hear them ask.
fn must_pass_on_a_release(cx: &Context, interface: &Interface, ledgers: &Ledgers) -> bool {
    let Interface { neighbours, egress, .. } = interface;
    cx.now < egress.hushed_until
        && !egress.is_busy(cx.now)
        && neighbours.abreast() <= MAX_ABREAST
        && neighbours
            .iter()
            .any(|(_, it)| it.hops > neighbours.hops() && Digest(it.digest) != ledgers.digest())
}

impl Exchange {
    pub fn new(cx: &mut Context, interface: &Interface) -> Self {
        let mut trickle =
            Trickle::new(timers::MIN_INVENTORY_INTERVAL, timers::MAX_INVENTORY_INTERVAL, TRICKLE_REDUNDANCY);
        trickle.disagree(cx.now, &mut cx.rng);
        let census = interface.egress.census.map_or(Duration::ZERO, |census| census.hellos_take);
        Self {
            chain: None,
            fetcher: Fetcher::default(),
            reminders: Reminders::new(),
            replies: Replies::default(),
            swarm: None,
            trickle,
            listing: None,
            urgent_until: cx.now,
            news: Recent::default(),
            burst: Burst::default(),
            inventory: Inventory::default(),
            hello_at: cx.between(Duration::ZERO, timers::HELLO_INTERVAL.max(census)),
            hello: Turn::default(),
            in_hellos: InHellos::new(cx),
        }
    }

    /// Brings the next hello forward. It still waits for its share of the air.
    pub fn greet_soon(&mut self, cx: &mut Context) {
        self.hello_at = self.hello_at.min(cx.between(Duration::ZERO, timers::MIN_INVENTORY_INTERVAL));
    }

    pub fn is_fetching(&self) -> bool {
        !self.fetcher.is_idle()
    }

    /// Call once the ledger holds the record.
    pub fn learnt(
        &mut self,
        cx: &mut Context,
        interface: &mut Interface,
        common: &mut Common,
        record: &Verified<Record>,
    ) {
        let ledgers = common.ledgers;
        self.fetcher.abandon(record.id.into());
        self.reminders.learnt(cx.now);
        for class in [Class::WantRest, Class::Want, Class::Reply, Class::Inventory] {
            interface.egress.refill(class);
        }
        self.urgent_until = cx.now + timers::URGENT_TIME;
        if let Content::Amendment(_) = record.content {
            self.chain
                .take()
                .into_iter()
                .for_each(|listing| self.follow_chain(cx, interface, common, listing));
        }
        if is_rollback(record) {
            self.burst.begin(cx, interface, replies::piece(ledgers, record, 0));
        } else if record.bytes.len() <= PIECE_SIZE {
            self.news.push((record.id.into(), cx.now + timers::NEWS_LIFETIME));
        } else if ledgers.iter().any(|ledger| record.content.release() == Some(ledger.newest()))
            && self.swarm.as_ref().is_none_or(|swarm| !swarm.is_active(cx.now))
        {
            self.swarm = ManifestSwarm::join(cx, interface, Piece::of(record, ledgers.trust().fleet(), 0));
        }
        // A channel has little room for a crowd's inventories beside a burst. Hellos bring out any other difference.
        if !(is_rollback(record) && interface.radio.kind == RadioKind::Channel) {
            self.trickle.disagree(cx.now, &mut cx.rng);
        }
    }

    /// Returns a record if this message completes one.
    pub fn handle(
        &mut self,
        cx: &mut Context,
        interface: &mut Interface,
        common: &mut Common,
        sender: BoatId,
        message: &Message,
    ) -> Option<Verified<Record>> {
        let ledgers = common.ledgers;
        if let Some(class) = class_of(common, message) {
            interface.egress.overheard(cx.now, class, wire::size(std::slice::from_ref(message)));
        }
        match message {
            Message::Hello(digest) if *digest != ledgers.digest() => self.heard_a_difference(cx, interface),
            &Message::RollbackHash(hash)
                if common.doubt.reveals_a_rollback(cx, interface, ledgers, sender, hash) =>
            {
                self.heard_a_difference(cx, interface)
            }
            Message::GradientAdvert(_) => self.burst.hear_hello(cx, interface, sender),
            Message::Inventory(tags) => self.hear_inventory(cx, interface, common, sender, tags),
            Message::OlderInventory(digest, tags) if *digest != inventory::older_digest(ledgers) => {
                self.list_soon(cx, interface);
                self.fetch_listed(cx, interface, common, sender, tags);
            }
            Message::Installed(versions) => {
                self.answer_installed(cx, interface, ledgers, sender, TrackName::DEFAULT, versions)
            }
            Message::InstalledOnTracks(tracks) => {
                for (track, versions) in tracks.iter().take(ledgers.iter().len() - 1) {
                    self.answer_installed(cx, interface, ledgers, sender, *track, versions);
                }
            }
            Message::Chain { first, tags } => self.follow_chain(
                cx,
                interface,
                common,
                chain::Listing { sender, first: *first, tags: tags.clone() },
            ),
            Message::WantRecord { from, record, have } => {
                self.hear_want(cx, interface, common, sender, *from, (*record, have))
            }
            Message::Piece(piece) => match ledgers.record(piece.record) {
                Some(record) => {
                    self.burst.overhear(message);
                    self.replies.overheard(ledgers, record, piece);
                }
                None => return self.take_piece(cx, interface, common, sender, piece),
            },
            _ => {}
        }
        None
    }

    fn follow_chain(
        &mut self,
        cx: &mut Context,
        interface: &mut Interface,
        common: &mut Common,
        listing: chain::Listing,
    ) {
        let ledgers = common.ledgers;
        let of_another_branch = common.split.hear_listing(cx.now, ledgers.trust(), &listing);
        let Some(tag) = of_another_branch.or_else(|| listing.next(ledgers)) else { return };
        if common.partials.has_begun(tag) {
            self.fetcher.begun.offered(cx, interface, listing.sender, tag);
        } else {
            self.fetcher.amendments.offered(cx, interface, listing.sender, tag);
        }
        self.chain = Some(listing);
    }

    fn hear_inventory(
        &mut self,
        cx: &mut Context,
        interface: &mut Interface,
        common: &Common,
        sender: BoatId,
        tags: &[RecordTag],
    ) {
        let ledgers = common.ledgers;
        if interface.neighbours.get(sender).is_some_and(|it| Digest(it.digest) == ledgers.digest())
            && !must_pass_on_a_release(cx, interface, ledgers)
        {
            self.trickle.agree();
        }
        self.fetch_listed(cx, interface, common, sender, tags);
    }

    fn fetch_listed(
        &mut self,
        cx: &mut Context,
        interface: &mut Interface,
        common: &Common,
        sender: BoatId,
        tags: &[RecordTag],
    ) {
        let ledgers = common.ledgers;
        let mut has_room = true;
        for &tag in tags.iter().filter(|&&tag| ledgers.record(tag).is_none()) {
            if common.partials.has_begun(tag) {
                self.fetcher.begun.offered(cx, interface, sender, tag);
            } else if has_room {
                has_room = self.fetcher.listed.offered(cx, interface, sender, tag);
            }
        }
    }

    fn hear_want(
        &mut self,
        cx: &mut Context,
        interface: &mut Interface,
        common: &Common,
        asker: BoatId,
        provider: BoatId,
        (tag, have): (RecordTag, &BitSet),
    ) {
        let ledgers = common.ledgers;
        let record = ledgers.record(tag);
        if let Some(swarm) = self.swarm.as_mut().filter(|it| it.record() == tag && it.is_active(cx.now)) {
            let held = record.map_or_else(|| common.partials.held(tag), |it| BitSet::full(Piece::count(it)));
            return self.replies.add_handful(interface, asker, swarm, &held, have);
        }
        match record {
            Some(record) if provider == cx.id => {
                self.replies.add(cx, interface, asker, record, have, cx.now < self.urgent_until)
            }
            Some(record) if provider == asker => self.replies.volunteer(cx, interface, asker, record, have),
            Some(_) => {}
            // Nobody overhears an answer on links, but the asker may be in a swarm whose invitations missed this boat.
            None if interface.radio.kind == RadioKind::Links => {
                if have.contains(0) && !common.partials.has_begun(tag) {
                    self.fetcher.listed.offered(cx, interface, asker, tag);
                }
            }
            None => self.fetcher.overheard_want(cx, interface, tag),
        }
    }

    /// Sends the rollbacks of the versions that a neighbour has named: at once if there is air, and with the next hellos.
    fn answer_installed(
        &mut self,
        cx: &mut Context,
        interface: &mut Interface,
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
            let all_answers = 2 * record.bytes.len() * interface.neighbours.count().max(1);
            if interface.egress.admit(cx.now, Class::MissedRollback, all_answers) {
                self.replies.add(cx, interface, asker, record, &BitSet::default(), false);
            }
        }
    }

    fn take_piece(
        &mut self,
        cx: &mut Context,
        interface: &mut Interface,
        common: &mut Common,
        sender: BoatId,
        piece: &Piece,
    ) -> Option<Verified<Record>> {
        let ledgers = common.ledgers;
        // A liar can list a true record as another branch's, so this station's own chain is always asked first.
        let chains =
            Vec::from_iter([ledgers.trust()].into_iter().chain(common.split.chains_before(piece.record)));
        let gain = match piece.count {
            1 => Gain::Record(chains.iter().find_map(|trust| trust.verify(piece.bytes.clone()).ok())?),
            _ => common.partials.add(&chains, piece)?,
        };
        let is_foreign =
            |record: &Record| chains.len() > 1 && chains[0].verify(record.bytes.clone()).is_err();
        match gain {
            Gain::Record(record) if is_foreign(&record) => {
                self.fetcher.abandon(record.id.into());
                common.split.hear_amendment(cx.now, ledgers.trust(), &record.bytes);
                let listing = self.chain.take()?;
                self.follow_chain(cx, interface, common, listing);
            }
            Gain::Record(record) if ledgers.is_worth_having(&record) => return Some(record),
            Gain::Record(record) => self.fetcher.abandon(record.id.into()),
            Gain::Refused(tag) => self.fetcher.abandon(tag),
            Gain::Piece(slice) => {
                let tag = piece.record;
                if let Some(swarm) = self.swarm.as_mut().filter(|swarm| swarm.record() == tag) {
                    swarm.note_new_piece(cx.now);
                } else if swarm::starts_with(&slice, ledgers) {
                    self.swarm = ManifestSwarm::join(cx, interface, piece.clone());
                }
                self.fetcher.progressed(cx, interface, sender, tag);
            }
        }
        None
    }

    fn heard_a_difference(&mut self, cx: &mut Context, interface: &mut Interface) {
        self.reminders.heard_a_difference(cx, interface);
        self.list_soon(cx, interface);
    }

    fn list_soon(&mut self, cx: &mut Context, interface: &Interface) {
        if self.trickle.has_slowed() && interface.answers(cx, ANSWERERS) {
            self.trickle.disagree(cx.now, &mut cx.rng);
        }
    }

    pub fn deadline(&self) -> Time {
        self.hello_at
            .max(self.hello.deadline())
            .min(self.listing.as_ref().map_or(Time::NEVER, Turn::deadline))
            .min(self.reminders.deadline())
            .min(self.burst.deadline())
            .min(self.trickle.deadline())
            .min(self.fetcher.deadline())
            .min(self.replies.deadline())
            .min(self.swarm.as_ref().map_or(Time::NEVER, ManifestSwarm::deadline))
    }

    /// Call before [`poll`](Self::poll), on every radio.
    pub fn poll_rollbacks(&mut self, cx: &mut Context, interface: &mut Interface, ledgers: &Ledgers) {
        self.burst.poll(cx, interface, ledgers.digest());
    }

    /// `greetings` share the regular hello's frame.
    pub fn poll(
        &mut self,
        cx: &mut Context,
        interface: &mut Interface,
        (ledgers, partials): (&Ledgers, &Partials),
        installed: &[&Installed],
        greetings: impl Iterator<Item = Message>,
    ) {
        let hello = Message::Hello(ledgers.digest());
        let wait = if cx.now < self.urgent_until { Wait::No } else { Wait::ForSlot };
        if self.trickle.poll(cx.now, &mut cx.rng) {
            self.news.retain(|&(_, until)| cx.now < until);
            for record in self.news.iter().filter_map(|&(tag, _)| ledgers.record(tag)) {
                if interface.egress.is_ready(cx.now, Class::News) {
                    interface.send(
                        cx,
                        Class::News,
                        None,
                        &[replies::piece(ledgers, record, 0), hello.clone()],
                    );
                }
            }
            // An inventory that has no air is dropped, because Trickle will call for another if one is needed.
            if interface.egress.is_ready(cx.now, Class::Inventory)
                && (wait == Wait::No || self.listing.is_none())
            {
                self.listing = Some(Turn::after(interface.egress.stagger(cx.now)));
            }
        }
        if self.listing.take_if(|turn| turn.has_come(cx, interface, Class::Inventory, wait)).is_some() {
            let lists = self.lists(cx, interface, ledgers, installed);
            interface.send(cx, Class::Inventory, None, &lists);
        }
        if self.reminders.poll(cx, interface) {
            self.remind(cx, interface, ledgers, installed);
        }
        if cx.now >= self.hello_at && self.hello.has_come(cx, interface, Class::Hello, Wait::No) {
            self.say_hello(cx, interface, ledgers, installed, greetings);
        }
        self.fetcher.poll(cx, interface, partials);
        if let Some(swarm) = &mut self.swarm {
            swarm.poll(cx, interface, partials);
        }
        self.replies.poll(cx, interface, ledgers, partials, wait);
    }

    fn say_hello(
        &mut self,
        cx: &mut Context,
        interface: &mut Interface,
        ledgers: &Ledgers,
        installed: &[&Installed],
        greetings: impl Iterator<Item = Message>,
    ) {
        // After a revocation a greeting hides its frame from boats that slept, so half the hellos go bare.
        let is_bare = cx.sealer.keyring.generation() > Generation::FOUNDING && cx.rng.bool();
        let mut hello = vec![Message::Hello(ledgers.digest())];
        hello.extend(greetings.filter(|_| !is_bare));
        let mut hello =
            rollbacks::with_hash(ledgers, hello, |hello| self.in_hellos.fill(cx, interface, ledgers, hello));
        if inventory::is_level(interface, ledgers) && !self.in_hellos.is_a_turn() {
            hello.retain(|message| !matches!(message, Message::RollbackHash(_)));
        }
        interface.send(cx, Class::Hello, None, &hello);
        if let Some(piece) = self.in_hellos.amendment_piece(cx, interface, ledgers) {
            interface.send(cx, Class::Hello, None, &[piece]);
        }
        // What a liar may have kept off the air goes in a frame of its own. A hello can wait for a control slot, and a liar
        // can say where those are.
        let mut starved = self.reminders.take_overdue(cx, ledgers, installed);
        self.in_hellos.add_asked(ledgers, &mut starved);
        if !starved.is_empty() {
            interface.send(cx, Class::Rollback, None, &starved);
        }
        self.hello_at = cx.between(timers::HELLO_INTERVAL * 3 / 4, timers::HELLO_INTERVAL * 5 / 4);
    }

    /// Sends the lists and some pieces unasked, in as few frames as they fit.
    fn remind(
        &mut self,
        cx: &mut Context,
        interface: &mut Interface,
        ledgers: &Ledgers,
        installed: &[&Installed],
    ) {
        let mut frame = self.lists(cx, interface, ledgers, installed);
        for piece in reminders::sample(cx, ledgers).into_iter().chain(self.reminders.in_turn(cx, ledgers)) {
            if !frame.contains(&piece) {
                frame.push(piece);
            }
            if !wire::fits(&frame) {
                let next = frame.split_off(frame.len() - 1);
                interface.send(cx, Class::Reminder, None, &std::mem::replace(&mut frame, next));
            }
        }
        interface.send(cx, Class::Reminder, None, &frame);
    }

    fn lists(
        &mut self,
        cx: &mut Context,
        interface: &Interface,
        ledgers: &Ledgers,
        installed: &[&Installed],
    ) -> Vec<Message> {
        let mut lists = vec![Message::Hello(ledgers.digest())];
        lists.extend(chain::listing(cx, ledgers));
        lists.extend(rollbacks::name_installed(ledgers, installed));
        lists.push(self.inventory.next_message(interface, ledgers));
        rollbacks::with_hash(ledgers, lists, |lists| {
            rollbacks::name_installed_on_tracks(cx, ledgers, installed, lists);
            inventory::add_older(cx, ledgers, lists);
            InHellos::add_newest(ledgers, lists);
        })
    }
}

/// Whose share of the air a neighbour's message is charged to. Any piece of a record that is already here counts
/// as a reminder, since it would do a reminder's work.
fn class_of(Common { ledgers, partials, .. }: &Common, message: &Message) -> Option<Class> {
    match message {
        Message::Inventory(_) => Some(Class::Inventory),
        Message::Challenge(_) | Message::Testimony(_) => Some(Class::Witness),
        Message::WantRecord { record, .. } if partials.has_begun(*record) => Some(Class::WantRest),
        Message::WantRecord { .. } => Some(Class::Want),
        Message::Piece(piece) => ledgers.record(piece.record).map(|_| Class::Reminder),
        _ => None,
    }
}
