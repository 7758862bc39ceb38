//! One station, boat or shore: the parts of the protocol, wired together.

mod corruption;
mod for_shore;
mod records;
mod status;

use std::time::Duration;

use bytes::Bytes;
use driftnet_base::{Radio, Time, seconds};
use driftnet_release::{BoatId, FrameKey, Part, Record, Secret, Verified, Version, role};
use driftnet_store::{Contents, Done, Mark, Scrub};

use self::records::announce;
pub use self::status::{ReleaseStatus, Status};
use crate::{
    chunks::Holdings,
    install::{
        Activator, BUSY_FOR, Builder, Damage, Goals, Installed, ReadErrors, Scrubber, Search, Stock,
        is_at_hand,
    },
    ledger::Ledger,
    link::Link,
    output::{Hook, Notice, Output},
    reports::{self, Reporter},
    retention::Retention,
    routing::Courier,
    submissions::Submissions,
    sync::Gossip,
    transfer::{self, Transfer},
    wire::{self, Body, Frame, Keyring},
};

/// Everything slower than the radio (retries, bounded waits) is looked at this often.
const REVIEW: Duration = seconds(1);

pub struct Settings {
    pub id: BoatId,
    pub key: Secret<role::Boat>,
    /// The root's signed [`Licence`](driftnet_release::Licence) for `key`.
    pub licence: Bytes,
    /// The fleet's first frame key. Its replacements come in amendments.
    pub frame_key: FrameKey,
    pub radio: Radio,
    /// How often to run the detector's `health` command, if it has one.
    pub sample_every: Option<Duration>,
    pub retention: Retention,
    /// It must differ at every start.
    pub seed: u64,
}

/// The protocol, as a state machine.
///
/// Call the `handle_*` methods and [`submit`](Self::submit) as things happen. After each, take from
/// [`poll_output`](Self::poll_output) until it is empty, doing what each output says in order, and then
/// arrange to call [`handle_timeout`](Self::handle_timeout) at [`poll_timeout`](Self::poll_timeout).
pub struct Node {
    io: Link,
    key: Secret<role::Boat>,
    ledger: Ledger,
    gossip: Gossip,
    holdings: Holdings,
    transfer: Box<dyn Transfer>,
    installed: Installed,
    builder: Builder,
    search: Search,
    activator: Activator,
    scrubber: Scrubber,
    /// Errors that the disk gave while the activator verified a version.
    read_errors: ReadErrors,
    retention: Retention,
    submissions: Submissions,
    courier: Courier,
    /// Shore has none.
    reporter: Option<Reporter>,
    /// At shore, a random number that tells this start from every other.
    boot: u32,
    /// Records in the ledger whose first save has not ended. Nothing is begun until there are none.
    unheard: Vec<Verified<Record>>,
    /// Records that the disk refused, and when to try again.
    unsaved: (Vec<Verified<Record>>, Time),
    /// Records that a rotation did not keep, and that are still on the disk. A thief may have signed any number.
    lapsed: Vec<Verified<Record>>,
    review_at: Time,
}

impl Node {
    pub fn new(settings: Settings, contents: Contents, now: Time) -> Self {
        let mut io = Link::new(&settings, now);
        let at_shore = settings.id == BoatId::SHORE;
        let boot = if at_shore { io.rng.u32(1..) } else { 0 };
        let (key, licence) = (settings.key.clone(), settings.licence.clone());
        let reporter =
            (!at_shore).then(|| Reporter::new(now, io.rng.u16(..), key, licence, settings.sample_every));
        let installed = Installed::new(&contents, settings.retention.versions);
        let ledger = Ledger::with_records(contents.trust, contents.records.iter().cloned());
        // A kill may have come between the save and the saying so.
        contents.records.iter().for_each(|record| announce(&mut io.out, settings.id, record.clone()));
        let mut holdings = Holdings::new(&settings, ledger.trust());
        for (release, chunks) in &contents.deltas {
            holdings.add(&mut io, release, chunks.iter());
        }
        let mut node = Self {
            activator: Activator::new(io.now, &ledger, &installed),
            gossip: Gossip::new(&mut io, &ledger),
            transfer: transfer::for_radio(settings.radio.kind),
            installed,
            builder: Builder::new(now, &settings.radio),
            search: Search::default(),
            scrubber: Scrubber::new(now, settings.retention.scrub_bytes_per_second),
            read_errors: ReadErrors::default(),
            retention: settings.retention,
            submissions: Submissions::default(),
            courier: Courier::new(&mut io),
            reporter,
            boot,
            unheard: Vec::new(),
            unsaved: (Vec::new(), now),
            lapsed: Vec::new(),
            review_at: now,
            key: settings.key,
            io,
            ledger,
            holdings,
        };
        node.rekey();
        node.review();
        node
    }

    /// For each frame from the air. One in this boat's own name is taken to be a copy or a forgery.
    pub fn handle_frame(&mut self, now: Time, frame: &Frame) {
        self.io.now = now;
        self.transfer.overhear(&mut self.io, frame.sender, &frame.body);
        match &frame.body {
            _ if frame.sender == self.io.id => {}
            Body::Symbol(..) if !self.keyring().is_newest(frame) => {}
            Body::Symbol(chunk, symbol) => {
                self.io.egress.saw_symbol(now);
                if let Some(chunk) = self.holdings.handle_symbol(&mut self.io, frame.sender, *chunk, symbol) {
                    self.transfer.handle_symbol(
                        &mut self.io,
                        &self.holdings,
                        frame.sender,
                        chunk,
                        symbol.number,
                    );
                }
            }
            Body::Messages(messages) if wire::repeats_a_kind(messages) => {}
            Body::Messages(messages) => {
                self.io.neighbours.heard(now, frame.sender);
                for message in self.keyring().heeded(frame, messages) {
                    if let Some(record) =
                        self.gossip.handle(&mut self.io, &self.ledger, frame.sender, message)
                    {
                        self.hear(record);
                    }
                    for report in
                        self.courier.handle(&mut self.io, self.ledger.trust(), frame.sender, message)
                    {
                        self.io.out.notice(Notice::Report(report));
                    }
                    self.search.handle(&mut self.io, &self.ledger, frame.sender, message);
                    self.holdings.handle_message(&mut self.io, self.ledger.trust(), message);
                    self.transfer.handle_message(&mut self.io, &self.holdings, frame.sender, message);
                }
            }
        }
        if now >= self.transfer.deadline() {
            self.transfer.poll(&mut self.io, &mut self.holdings);
        }
    }

    pub fn handle_timeout(&mut self, now: Time) {
        self.io.now = now;
        self.io.poll();
        if now >= self.gossip.deadline() {
            let greetings = [self.courier.bearing(&self.io)].into_iter().chain(self.transfer.greeting());
            self.gossip.poll(&mut self.io, &self.ledger, &self.installed, greetings);
        }
        if now >= self.courier.deadline() {
            self.courier.poll(&mut self.io);
        }
        if now >= self.review_at {
            self.review();
        }
        if now >= self.transfer.deadline() {
            self.transfer.poll(&mut self.io, &mut self.holdings);
        }
    }

    pub fn handle_done(&mut self, now: Time, done: Done) {
        self.io.now = now;
        let Self { io, holdings, installed, builder, activator, .. } = self;
        match done {
            Done::Encode(_, Ok(symbols)) => {
                holdings.handle_encoded(symbols);
                return self.transfer.poll(io, holdings);
            }
            Done::Encode(chunk, Err(error)) => self.handle_unreadable(&chunk, &error),
            Done::Assemble(chunk, result) => {
                holdings.handle_assembled(io, &chunk, &result);
                if result.is_ok() {
                    io.gained_at = Some(now);
                    builder.handle_fetched(now, &chunk);
                    self.search.handle_fetched(now);
                }
            }
            Done::SaveRecords(records, result) => self.handle_saved(records, result),
            // The code that wraps the node asked for these.
            Done::SaveNote(_) | Done::Archive(_) => {}
            Done::SaveDelta(release, result) => {
                self.submissions.handle_delta_saved(&mut io.out, release, result)
            }
            Done::Build(_, result) => match builder.handle_built(io.now, &mut io.out, installed, result) {
                Some(Damage::Delta(release, chunks)) => {
                    holdings.lose(io, &release, Part::Delta, chunks.iter())
                }
                Some(Damage::Base(base)) => {
                    let blocks = base.layout(Part::Model).all();
                    self.scrubber.doubt(Scrub::Chunks(base, Part::Model, blocks));
                }
                None => {}
            },
            Done::Verify(release, result) => self.handle_verified(&release, result),
            Done::VerifyFactory(result) => self.handle_factory_verified(result),
            Done::Swap(_, result) => activator.handle_swapped(io.now, &mut io.out, result),
            Done::Mark(_, Mark::Loaded, result) => {
                activator.handle_marked_loaded(io.now, &mut io.out, installed, result)
            }
            Done::RemoveVersion(_, result) => {
                installed.handle_removed();
                result.unwrap_or_else(|error| io.out.disk_error(&error));
            }
            Done::Scrub(scrub, result) => self.handle_scrubbed(scrub, result),
            Done::Mark(_, Mark::Failed | Mark::Tried(_), result)
            | Done::RemoveDelta(_, result)
            | Done::Forget(result) => {
                result.unwrap_or_else(|error| io.out.disk_error(&error));
            }
        }
        self.review();
    }

    /// A detector command has ended. With none configured, answer [`Hook::passes_unset`] at once.
    pub fn handle_detector(&mut self, now: Time, hook: Hook, ok: bool) {
        self.io.now = now;
        self.activator.handle_detector(self.io.now, &mut self.io.out, &mut self.installed, hook, ok);
        self.review();
    }

    /// The `health` command has ended, with a score unless it failed or hung.
    pub fn handle_sample(&mut self, now: Time, score: Option<f64>) {
        self.io.now = now;
        if let Some(reporter) = &mut self.reporter {
            reporter.handle_sample(now, &self.activator, score);
        }
        self.review();
    }

    /// Keeps the boat from moving forward for this long, in place of any earlier hold. A rollback is not held.
    /// It is too late if the detector is already being given a version, which is then the error.
    pub fn hold(&mut self, now: Time, lease: Duration) -> Result<(), Version> {
        self.io.now = now;
        self.activator.hold(self.io.now, &mut self.io.out, lease)
    }

    pub fn poll_output(&mut self) -> Option<Output> {
        let frame = self.io.egress.pop_frame().map(|(to, datagram)| Output::Send { to, datagram });
        frame.or_else(|| self.io.out.pop())
    }

    pub fn poll_timeout(&self) -> Time {
        self.review_at
            .min(self.io.deadline())
            .min(self.gossip.deadline())
            .min(self.courier.deadline())
            .min(self.transfer.deadline())
            .max(self.io.now)
    }

    /// Ask whenever the outputs are empty. While this holds, the lanes that [give way](driftnet_store::Lane::gives_way)
    /// must leave the disk alone.
    pub fn is_reverting(&self) -> bool {
        self.activator.is_reverting()
    }

    pub fn ledger(&self) -> &Ledger {
        &self.ledger
    }

    /// For [`Frame::open`].
    pub fn keyring(&self) -> &Keyring {
        &self.io.egress.sealer.keyring
    }

    /// Brings what the node does into line with what it knows.
    fn review(&mut self) {
        self.review_at = self.io.now + REVIEW;
        self.save_again();
        self.gossip.try_to_wake(&self.io);
        self.activator.command(self.io.now, &mut self.io.out, &self.ledger);
        self.review_at = self.review_at.min(self.activator.wake_at(self.io.now));
        // A release on its way in may need as an ingredient what would now be cleared away.
        let publishing = self.io.id == BoatId::SHORE && !self.submissions.is_idle();
        if self.unheard.is_empty() && !publishing {
            self.review_versions();
            self.forget_the_past();
        }
        self.transfer.poll(&mut self.io, &mut self.holdings);
        self.review_health();
    }

    fn review_versions(&mut self) {
        let Self { io, ledger, gossip, holdings, installed, builder, search, activator, retention, .. } =
            self;
        let stock = Stock {
            now: io.now,
            boat: io.id,
            ledger,
            holdings,
            search,
            in_demand: &ledger.in_demand(retention.deltas),
            radio: io.radio.kind,
        };
        let goals = if io.id == BoatId::SHORE {
            Goals::of_shore(ledger, installed, retention.versions)
        } else {
            if builder.is_starving() {
                installed.give_up_on_forgotten(ledger);
            }
            let goals = Goals::of(installed, &stock, builder.is_starving());
            let next = goals.next.as_ref().filter(|_| gossip.awake());
            let in_doubt = gossip.in_doubt(io);
            activator.poll(io.now, &mut io.out, ledger, installed, next, in_doubt);
            goals
        };
        let mut plan = builder.plan(&mut io.out, installed, &stock, goals);
        search.review(io, ledger, &plan, |release| is_at_hand(release, ledger, installed, holdings));
        // In mid-change, `current` may point at a version that is about to go. A check has not moved it yet.
        if !activator.is_changing() || activator.checking().is_some() {
            plan.ingredients.splice(..0, activator.checking().cloned());
            plan.ingredients.extend(activator.unconfirmed(installed));
            let in_use: Vec<_> = activator.in_use(ledger).collect();
            installed.clear_out(&mut io.out, ledger, &in_use, &plan.ingredients);
        }
        holdings.arrange(io, plan.wants, &installed.servable(ledger), gossip.awake());
        self.transfer.handle_change(io, holdings);
        let busy = io.symbols_within(BUSY_FOR);
        self.scrubber.poll(io.now, &mut io.out, installed, holdings, activator.running(), busy);
    }

    fn review_health(&mut self) {
        let Self { io, ledger, gossip, holdings, installed, activator, courier, .. } = self;
        courier.review(io);
        let Some(reporter) = &mut self.reporter else {
            let (has_neighbours, in_doubt) = (io.neighbours.count() > 0, gossip.in_doubt(io));
            return io.out.notice(Notice::Reviewed { has_neighbours, in_doubt });
        };
        reporter.sample(io.now, &mut io.out, ledger, activator);
        if gossip.awake() {
            let state = reports::state(io.now, io.id, ledger, installed, holdings, activator);
            reporter.report(io, ledger, state, courier);
        }
    }
}
