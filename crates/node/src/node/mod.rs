//! One station, boat or shore: the parts of the protocol, wired together.

mod backhaul;
mod for_shore;
mod leftovers;
mod records;
mod saving;
mod second;
mod spares;
mod status;

use std::time::Duration;

use bytes::Bytes;
use driftnet_base::{Position, Radio, Time, seconds};
use driftnet_release::{BoatId, Diagnosis, FrameKey, Part, Record, Release, Secret, Verified, Version, role};
use driftnet_store::{Contents, Done, JobError};
use driftnet_transfer::{Input, Strategy, SymbolId};

pub use self::status::{ReleaseStatus, Status};
use self::{records::announce, second::Second, spares::Spares};
use crate::{
    chunks::{ChunkTable, Transfer, Vouching},
    ledger::Ledger,
    link::{Link, Proven, Prover},
    output::{Answer, Hook, Notice, Output, Outputs},
    reports::{Reporter, wanted_metrics},
    retention::Retention,
    routing::Router,
    saves::{Save, Saves, Urgency},
    submissions::Submissions,
    sync::{Gossip, Witnesses},
    track::{Demand, Shared, Track},
    wire::{self, Body, Frame, Keyring, Message},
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
    /// From [`Config::build`](driftnet_transfer::Config::build).
    pub strategy: Box<dyn Strategy>,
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
    link: Link,
    out: Outputs,
    key: Secret<role::Boat>,
    licence: Bytes,
    ledger: Ledger,
    gossip: Gossip,
    table: ChunkTable,
    transfer: Transfer,
    track: Track,
    submissions: Submissions,
    leftovers: leftovers::Leftovers,
    router: Router,
    /// At shore, a random number that tells this start from every other.
    boot: u32,
    saves: Saves,
    /// Models and deltas that the disk would not remove, and when to try again.
    unremoved: Vec<(Release, Part)>,
    disk_retry_at: Time,
    /// Records that a rotation did not keep, and that are still on the disk. A thief may have signed any number.
    lapsed: Vec<Verified<Record>>,
    second: Second,
    spares: Spares,
    review_at: Time,
}

impl Node {
    pub fn new(settings: Settings, contents: Contents, now: Time) -> Self {
        let prover = Prover::new(
            settings.key.clone(),
            settings.licence.clone(),
            contents.trust.fleet(),
            settings.radio.kind,
        );
        let mut link =
            Link::new(settings.id, settings.radio, &settings.frame_key, prover, settings.seed, now);
        let mut out = Outputs::default();
        let at_shore = settings.id.is_shore();
        let boot = if at_shore { link.rng.u32(1..) } else { 0 };
        let (key, licence) = (settings.key.clone(), settings.licence.clone());
        let reporter = (!at_shore).then(|| Reporter::new(now, link.rng.u16(..), key, licence));
        let second = Second::new(&contents, at_shore);
        let mut ledger = Ledger::with_records(contents.trust.clone(), contents.records.iter().cloned());
        if !at_shore {
            contents.summaries.iter().for_each(|summary| ledger.heed_stored(summary.clone()));
        }
        let track = Track::new(
            &link,
            &mut out,
            &ledger,
            &contents,
            settings.retention,
            settings.sample_every,
            reporter,
        );
        // A kill may have come between the save and the saying so.
        contents.records.iter().for_each(|record| announce(&mut out, settings.id, record));
        let mut table = ChunkTable::new(settings.strategy.moves_one_stream_at_a_time());
        let vouching = Vouching::new(link.rng.fork());
        for (release, chunks) in &contents.deltas {
            table.add(&mut out, release, chunks.iter());
        }
        let witnesses = Witnesses::new(&mut link, settings.key.clone(), settings.licence.clone());
        let mut node = Self {
            gossip: Gossip::new(&mut link, &ledger, witnesses),
            transfer: Transfer::new(settings.strategy, vouching, link.rng.fork()),
            track,
            submissions: Submissions::default(),
            router: Router::new(&mut link),
            boot,
            saves: Saves::default(),
            unremoved: Vec::new(),
            disk_retry_at: now,
            lapsed: Vec::new(),
            leftovers: Default::default(),
            second,
            spares: Spares::new(now),
            review_at: now,
            key: settings.key,
            licence: settings.licence,
            link,
            out,
            ledger,
            table,
        };
        if let Some(records) = contents.from_second.filter(|records| !records.is_empty()) {
            node.saves.push(Save::new(now, Urgency::Routine, records.into_iter().map(Into::into).collect()));
        }
        if node.track.is_in_a_hurry() {
            // A neighbour answers a hello with shore's list.
            node.gossip.greet_soon(&mut node.link);
        }
        node.rekey();
        node.review();
        node
    }

    /// For each frame from the air.
    pub fn handle_frame(&mut self, now: Time, frame: &Frame) {
        self.link.now = now;
        let from = frame.sender;
        // A frame in this boat's own name is a copy or a forgery.
        if from == self.link.id {
            return self.link.egress.prover.turn_wary(now);
        }
        self.gossip.waking.heard_a_station(now);
        let (len, is_symbol) = (frame.body.datagram_size(), matches!(frame.body, Body::Symbol(..)));
        self.tell_strategy(Input::Frame { from, len, is_symbol });
        match &frame.body {
            Body::Symbol(chunk, symbol) if self.keyring().is_newest(frame) => {
                self.link.egress.saw_symbol(now);
                let of = self.table.handle_symbol(&mut self.link, &mut self.out, from, *chunk, symbol);
                let symbol = SymbolId {
                    chunk: *chunk,
                    xor: symbol.xor,
                    number: symbol.number,
                    is_floor: frame.is_floor,
                };
                self.tell_strategy(Input::Symbol { from, symbol, of });
            }
            Body::Messages(messages) if !wire::repeats_a_kind(messages) => {
                self.link.heard(frame, messages);
                let proven =
                    self.link.egress.prover.check(now, self.ledger.trust(), self.link.id, from, messages);
                self.keyring()
                    .heeded(frame, messages)
                    .for_each(|message| self.handle_message(from, proven, message));
                if self.track.is_in_a_hurry() && Reporter::has_way(&self.link, &self.router) {
                    // The boats behind it may be as short of time, and need its way to shore.
                    self.gossip.greet_soon(&mut self.link);
                    self.review_at = now;
                }
            }
            _ => {}
        }
        if now >= self.transfer.strategy.deadline() {
            self.poll_strategy();
        }
    }

    fn handle_message(&mut self, from: BoatId, proven: Proven, message: &Message) {
        self.track.note_company();
        let Self { link, out, ledger, .. } = self;
        match message {
            _ if !link.egress.prover.heeds(link.now, proven, message) => {}
            Message::Transfer(payload) => self.tell_strategy(Input::Message { from, payload }),
            Message::WantVouchers => self.transfer.vouching.asked(link.now),
            Message::Voucher(voucher) => self.table.handle_voucher(link.now, out, from, voucher),
            Message::Search(adverts) => self.track.search.handle(link, ledger, from, adverts),
            _ => {
                self.router.handle(link, out, ledger, from, message);
                if let Some(record) = self.gossip.handle(link, ledger, from, message) {
                    self.hear(record);
                }
            }
        }
    }

    fn tell_strategy(&mut self, input: Input) {
        self.transfer.handle(&mut self.link, &mut self.out, &mut self.table, input);
    }

    fn poll_strategy(&mut self) {
        self.transfer.poll(&mut self.link, &mut self.out, &mut self.table);
    }

    pub fn handle_timeout(&mut self, now: Time) {
        self.link.now = now;
        self.link.poll();
        if now >= self.gossip.deadline() {
            let greeting = self.transfer.strategy.greeting(&self.link.neighbours).map(Message::Transfer);
            let greetings = [self.router.gradient_advert(&self.link)].into_iter().chain(greeting);
            self.gossip.poll(&mut self.link, &self.ledger, self.track.installed(), greetings);
        }
        if now >= self.router.deadline() {
            self.router.poll(&mut self.link);
        }
        self.track.search.poll(&mut self.link);
        if now >= self.review_at {
            self.review();
        }
        if now >= self.transfer.strategy.deadline() {
            self.poll_strategy();
        }
    }

    pub fn handle_done(&mut self, now: Time, done: Done) {
        self.link.now = now;
        let Self { link, out, table, track, .. } = self;
        match done {
            Done::Encode(_, Ok(symbols)) => {
                self.transfer.cache.fill(symbols);
                return self.poll_strategy();
            }
            Done::Encode(chunk, Err(error)) => {
                self.transfer.cache.fill(Vec::new());
                if matches!(error, JobError::Disk(_) | JobError::Unreadable { .. }) {
                    self.transfer.cache.rest(now);
                }
                self.with_track(|track, shared| track.handle_unreadable(shared, &chunk, &error));
            }
            Done::Assemble(chunk, result) => {
                table.handle_assembled(link, out, &chunk, &result);
                track.handle_assembled(now, &chunk, &result);
                if result.is_ok() {
                    link.gained_at = Some(now);
                }
            }
            Done::ReadChunk(chunk, result) => return self.handle_chunk_read(chunk, result),
            Done::SaveChunk(chunk, result) => self.handle_chunk_saved(chunk, result),
            Done::SaveRecords(_, result) | Done::SaveOrders(result) => self.handle_saved(result),
            Done::SaveSecond(found, result) => self.handle_second_saved(found, result),
            Done::SpareDelta(release, spared, result) => {
                return self.handle_delta_spared(release, spared, result);
            }
            Done::SpareAudit(result) => return self.handle_audit_spared(result),
            Done::Archive(result) => out.notice(Notice::Archived(result)),
            Done::SaveDelta(release, result) => {
                self.leftovers.handle_saved(now, &release, result.is_ok());
                if let Some(submission) = self.submissions.handle_delta_saved(out, release, result) {
                    self.save_submission(submission);
                }
            }
            Done::RemoveVersion(release, result) => {
                track.handle_removed();
                self.handle_removed(release, Part::Model, result);
            }
            Done::RemoveDelta(release, result) => {
                table.handle_removed(&release);
                self.handle_removed(release, Part::Delta, result);
            }
            Done::Forget(result) => result.unwrap_or_else(|error| out.disk_error(&error)),
            done => {
                if !self.with_track(|track, shared| track.handle_done(shared, done)) {
                    return;
                }
            }
        }
        self.review();
    }

    /// A detector command has ended. With none configured, give [`Answer::unset`] at once.
    pub fn handle_detector(&mut self, now: Time, hook: Hook, answer: Answer) {
        self.link.now = now;
        self.with_track(|track, shared| track.handle_detector(shared, hook, answer));
        self.review();
    }

    /// The `health` command has ended, with the metrics that it gave: none if it failed or hung.
    pub fn handle_sample(&mut self, now: Time, metrics: &[(&str, f64)]) {
        self.link.now = now;
        self.with_track(|track, shared| track.handle_sample(shared, Some(metrics)));
        self.review();
    }

    /// The names of the metrics that the stages want from `health`, while it runs on this version.
    pub fn wanted_metrics(&self, version: Version) -> Vec<&str> {
        wanted_metrics(&self.ledger, self.link.id, version)
    }

    /// The `health` command could not be run. That says nothing of the version: it is no score, and no failure.
    pub fn handle_no_sample(&mut self, now: Time) {
        self.link.now = now;
        self.with_track(|track, shared| track.handle_sample(shared, None));
        self.review();
    }

    /// For each fix of the station's own position, about once a second. One that is not renewed lapses after ten
    /// seconds, and `None` ends it at once. This causes no output and moves no deadline.
    pub fn handle_position(&mut self, now: Time, position: Option<Position>) {
        self.link.fix = position.map(|position| (now, position));
    }

    /// What this boat's reports are to say of why it is stuck. Only its driver can know that.
    pub fn set_diagnosis(&mut self, diagnosis: Diagnosis) {
        self.track.set_diagnosis(diagnosis);
    }

    /// For a version that someone else has found corrupt. It is read now, and not when the scrub comes round.
    pub fn doubt(&mut self, version: Version) {
        self.track.doubt(&self.ledger, version);
    }

    /// Keeps the boat from moving forward for this long, in place of any earlier hold. A rollback is not held.
    /// It is too late if the detector is already being given a version, which is then the error.
    pub fn hold(&mut self, now: Time, lease: Duration) -> Result<(), Version> {
        self.link.now = now;
        self.track.hold(now, &mut self.out, lease)
    }

    /// For a hold that an earlier run granted. Call it at the start.
    pub fn resume_hold(&mut self, left: Duration) {
        self.track.resume_hold(self.link.now + left);
    }

    /// For how long the detector has been suspected of a rolled-back version.
    pub fn suspicion(&self) -> Option<Duration> {
        self.track.suspicion(self.link.now)
    }

    /// For one that an earlier run began, this long before this run took it up.
    pub fn resume_suspicion(&mut self, spent: Duration) {
        self.track.resume_suspicion(spent);
        self.review();
    }

    /// The daemon has been told to end. Go on as before until [`may_end`](Self::may_end).
    pub fn end(&mut self, now: Time) {
        self.link.now = now;
        self.track.end(now);
        self.review();
    }

    /// Whether no forbidden model is left running and nothing is left to save, or the time for that is up.
    pub fn may_end(&self) -> bool {
        self.track.may_end(self.link.now, self.saves.has_first_saves())
    }

    pub fn poll_output(&mut self) -> Option<Output> {
        let frame = self.link.egress.pop_frame().map(|(to, datagram)| Output::Send { to, datagram });
        // A save comes last, so that it takes all that there is, and shore has added its notes.
        frame.or_else(|| self.out.pop()).or_else(|| self.saves.next_job(self.link.now).map(Output::Job))
    }

    pub fn poll_timeout(&self) -> Time {
        self.review_at
            .min(self.link.deadline())
            .min(self.gossip.deadline())
            .min(self.router.deadline())
            .min(self.track.search.deadline())
            .min(self.transfer.strategy.deadline())
            .max(self.link.now)
    }

    /// Ask whenever the outputs are empty. While this holds, the lanes that [give way](driftnet_store::Lane::gives_way)
    /// must leave the disk alone.
    pub fn is_reverting(&self) -> bool {
        self.track.is_reverting()
    }

    pub fn ledger(&self) -> &Ledger {
        &self.ledger
    }

    /// For [`Frame::open`].
    pub fn keyring(&self) -> &Keyring {
        &self.link.egress.sealer.keyring
    }

    /// Call when a datagram for one neighbour had to go to all, at so many `addresses`.
    pub fn note_sent_to_everyone(&mut self, now: Time, len: usize, addresses: usize) {
        self.link.egress.went_to_everyone(now, len, addresses);
    }

    /// Brings what the node does into line with what it knows.
    fn review(&mut self) {
        self.review_at = self.link.now + REVIEW;
        self.try_the_disk_again();
        self.clear_leftovers();
        self.review_saves();
        self.tend_second();
        self.tend_spares();
        self.gossip.try_to_wake(&self.link, &self.ledger);
        let wake_at = self.with_track(Track::command_detector);
        self.review_at = self.review_at.min(wake_at);
        // A release on its way in may need as an ingredient what would now be cleared away.
        let publishing = self.link.id.is_shore() && self.is_publishing();
        if self.saves.has_first_saves() {
            self.fall_back_if_need_be();
        } else if !publishing {
            self.review_versions();
            self.forget_the_past();
        }
        self.poll_strategy();
        self.review_health();
    }

    fn is_publishing(&self) -> bool {
        self.submissions.is_saving()
            || self.submissions.holds_any()
            || self.saves.undecided().any(|save| save.delta.is_some())
    }

    /// Lends the track the parts that it shares with the rest of the station.
    fn with_track<T>(&mut self, act: impl FnOnce(&mut Track, &mut Shared) -> T) -> T {
        let Self { track, link, out, ledger, gossip, table, router, .. } = self;
        act(track, &mut Shared { link, out, ledger, gossip, table, router })
    }

    /// Has the track plan its versions, and the transfer fetch what that plan needs.
    fn review_versions(&mut self) {
        let Self { track, link, out, ledger, gossip, table, router, transfer, .. } = self;
        let mut shared = Shared { link, out, ledger, gossip, table, router };
        let Demand { wants, mut on_disk } =
            track.review_versions(&mut shared, transfer.strategy.model_cost());
        on_disk.extend(&self.spares.at_work_on);
        table.arrange(link, out, wants, &on_disk, &track.installed().servable(ledger), gossip.awake());
        transfer.cache.keep_only(|stream| table.is_owned(stream));
        transfer.handle(link, out, table, Input::Changed);
        self.with_track(Track::scrub);
    }

    fn review_health(&mut self) {
        self.router.relay.review(&mut self.link);
        if self.link.id.is_shore() {
            let has_neighbours = self.link.neighbours.count() > 0;
            self.out.notice(Notice::Reviewed { has_neighbours, in_doubt: self.gossip.in_doubt(&self.link) });
        }
        self.with_track(Track::review_health);
    }
}
