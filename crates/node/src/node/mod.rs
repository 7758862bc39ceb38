//! One station, boat or shore: the parts of the protocol, wired together.

mod air_order;
mod backhaul;
mod checkpoints;
mod for_shore;
mod handover;
mod in_hand;
mod journal;
mod leftovers;
mod other_traffic;
mod pauses;
mod radios;
mod records;
mod saving;
mod second;
mod service;
mod slow_radio;
mod spare_models;
mod spares;
mod split;
mod status;
mod summaries;
mod suspension;
mod tracks;

use std::{collections::BTreeMap, time::Duration};

use bytes::Bytes;
use driftnet_base::{Position, Time};
use driftnet_release::{BoatId, FrameKey, Part, Record, Release, Secret, TrackName, Verified, role};
use driftnet_store::{Contents, Done, JobError};

pub use self::{
    pauses::PauseStatus,
    radios::RadioSetup,
    status::{RadioStatus, ReleaseStatus, Status},
};
use self::{records::announce, second::SecondPlace, service::ServiceKeeper, spares::Spares};
use crate::{
    air::{Interface, Interfaces},
    chunks::{ChunkTable, EncodeCache, Stripes, Transfer, Vouching},
    context::{Context, Gain, Prover},
    instructions::{BoatsHold, LogSender},
    journal::{Journal, Unopened},
    ledger::{Ledger, Ledgers},
    output::{Notice, Output, Outputs},
    retention::Retention,
    routing::Router,
    saves::{Save, Saves, Urgency},
    submissions::Submissions,
    sync::{Gossip, Witnesses},
    timers,
    track::Track,
    wire::{self, Keyring, Message},
};

pub struct Settings {
    pub id: BoatId,
    pub key: Secret<role::Boat>,
    /// The root's signed [`Licence`](driftnet_release::Licence) for `key`.
    pub licence: Bytes,
    /// The fleet's first frame key. Its replacements come in amendments.
    pub frame_key: FrameKey,
    /// In the order of their numbers. A station may lack any but the first.
    pub radios: Vec<RadioSetup>,
    /// How often to run the `health` command of each track that has one.
    pub sample_every: BTreeMap<TrackName, Duration>,
    /// The tracks that have a `may_switch` command.
    pub may_switch: Vec<TrackName>,
    pub retention: Retention,
    /// The seed must differ at every start.
    pub seed: u64,
}

/// The protocol, as a state machine.
///
/// Call the `handle_*` methods and [`submit`](Self::submit) as things happen. After each, take from
/// [`poll_output`](Self::poll_output) until it is empty, doing what each output says in order, and then
/// arrange to call [`handle_timeout`](Self::handle_timeout) at [`poll_timeout`](Self::poll_timeout).
pub struct Node {
    cx: Context,
    interfaces: Interfaces,
    out: Outputs,
    key: Secret<role::Boat>,
    licence: Bytes,
    ledgers: Ledgers,
    gossip: Gossip,
    table: ChunkTable,
    cache: EncodeCache,
    /// By the place of each radio.
    transfers: Vec<Transfer>,
    /// One for each of the ledgers. The default track is first.
    tracks: Vec<Track>,
    sample_every: BTreeMap<TrackName, Duration>,
    may_switch: Vec<TrackName>,
    retention: Retention,
    /// The daemon has been told to end.
    is_ending: bool,
    has_gateway: bool,
    peer_digests: Vec<wire::Digest>,
    submissions: Submissions,
    leftovers: leftovers::Leftovers,
    router: Router,
    checkpoints: checkpoints::Checkpoints,
    log_sender: LogSender,
    /// Shore has neither of these, and a boat has one.
    journal: Option<Journal>,
    unopened_journal: Option<Unopened>,
    hold: BoatsHold,
    air_orders: air_order::AirOrders,
    pauses: pauses::PauseOrders,
    service: Option<ServiceKeeper>,
    /// A random number that tells this start from every other.
    boot: u32,
    saves: Saves,
    /// Models and deltas that the disk would not remove, and when to try again.
    unremoved: Vec<(Release, Part)>,
    removal_retry_at: Time,
    /// Records that a rotation did not keep, and that are still on the disk. A thief may have signed any number.
    lapsed: Vec<Verified<Record>>,
    second: SecondPlace,
    spares: Spares,
    review_at: Time,
}

impl Node {
    pub fn new(settings: Settings, contents: Contents, now: Time) -> Self {
        let kinds = Vec::from_iter(settings.radios.iter().map(|it| (it.number, it.radio.kind)));
        let prover =
            Prover::new(settings.key.clone(), settings.licence.clone(), contents.trust.fleet(), &kinds);
        let mut cx = Context::new(settings.id, &settings.frame_key, prover, settings.seed, now);
        let interfaces = Interfaces::new(&mut cx, settings.radios.iter().map(|it| (it.number, it.radio)));
        let at_shore = settings.id.is_shore();
        let boot = if at_shore { cx.rng.u32(1..) } else { cx.rng.u16(..).into() };
        let second = SecondPlace::new(now, &contents, at_shore);
        let mut ledgers = Ledgers::with_records(contents.trust.clone(), &contents.records);
        if !at_shore {
            contents.summaries.iter().for_each(|summary| ledgers.heed(summary.clone()));
        }
        for summary in contents.of_each_track().filter_map(|track| track.latest_summary.clone()) {
            ledgers.of_mut(summary.track()).pass_on(summary);
        }
        let one_at_a_time = settings.radios[0].strategy.moves_one_stream_at_a_time();
        let parts = interfaces.each(|it| (Vouching::new(cx.rng.fork()), Stripes::new(&interfaces, it.place)));
        let witnesses = Witnesses::new(&mut cx, settings.key.clone(), settings.licence.clone());
        let mut node = Self {
            gossip: Gossip::new(&mut cx, &interfaces, &ledgers, witnesses),
            transfers: (settings.radios.into_iter().zip(parts))
                .map(|(setup, (vouching, stripes))| {
                    Transfer::new(setup.strategy, vouching, stripes, cx.rng.fork())
                })
                .collect(),
            table: ChunkTable::new(one_at_a_time, interfaces.len()),
            cache: EncodeCache::new(interfaces.len()),
            tracks: Vec::new(),
            sample_every: settings.sample_every,
            may_switch: settings.may_switch,
            retention: settings.retention,
            is_ending: false,
            has_gateway: false,
            peer_digests: Vec::new(),
            submissions: Submissions::default(),
            router: Router::new(&mut cx, &interfaces),
            checkpoints: checkpoints::Checkpoints::new(
                now,
                settings.id,
                &interfaces,
                ledgers.trust(),
                &contents,
                settings.seed,
            ),
            log_sender: LogSender::default(),
            journal: None,
            unopened_journal: (!at_shore)
                .then(|| Unopened { saved: contents.journal.clone(), seed: settings.seed }),
            hold: BoatsHold::default(),
            air_orders: air_order::AirOrders::new(&interfaces, ledgers.trust(), settings.seed),
            pauses: pauses::PauseOrders::new(settings.id, &interfaces, ledgers.trust(), settings.seed),
            service: ServiceKeeper::new(now, &contents),
            boot,
            saves: Saves::default(),
            unremoved: Vec::new(),
            removal_retry_at: now,
            lapsed: Vec::new(),
            leftovers: Default::default(),
            second,
            spares: Spares::new(now),
            review_at: now,
            key: settings.key,
            licence: settings.licence,
            cx,
            interfaces,
            out: Outputs::default(),
            ledgers,
        };
        contents.of_each_track().for_each(|contents| node.add_track(contents));
        // The last run may have been killed after it saved a record, and before it logged that.
        contents.records.iter().for_each(|record| announce(&mut node.out, settings.id, record));
        for (release, chunks) in contents.of_each_track().flat_map(|contents| &contents.deltas) {
            node.table.add(&mut node.out, release, chunks.iter());
        }
        node.resume_service();
        node.recall_holds(contents.holds_in_second);
        if let Some(records) = contents.from_second.filter(|records| !records.is_empty()) {
            node.saves.push(Save::new(now, Urgency::Routine, records.into_iter().map(Into::into).collect()));
        }
        if node.tracks.iter().any(Track::is_in_a_hurry) {
            // A neighbour answers a hello with shore's list.
            node.gossip.greet_soon(&mut node.cx);
        }
        node.rekey();
        node.review();
        node
    }

    pub fn handle_timeout(&mut self, now: Time) {
        self.cx.now = now;
        self.interfaces.iter_mut().for_each(|interface| interface.poll(&mut self.cx));
        self.interfaces.review(now);
        if now >= self.gossip.deadline() {
            let greetings = |cx: &Context, interface: &Interface| {
                let greeting = self.transfers[interface.place].strategy.greeting(&interface.neighbours);
                [self.router.gradient_advert(cx, interface)]
                    .into_iter()
                    .chain(greeting.map(Message::Transfer))
                    .chain(in_hand::message(&self.tracks, cx.now))
            };
            let installed: Vec<_> = self.tracks.iter().map(Track::installed).collect();
            self.gossip.poll(&mut self.cx, &mut self.interfaces, &self.ledgers, &installed, greetings);
        }
        if now >= self.router.deadline() {
            self.router.poll(&mut self.cx, &mut self.interfaces);
        }
        if now >= self.checkpoints.deadline() {
            self.poll_checkpoints();
        }
        if now >= self.air_orders.deadline() {
            self.poll_air_order();
        }
        if now >= self.pauses.deadline() {
            self.poll_pauses();
        }
        self.tracks.iter_mut().for_each(|track| track.search.poll(&mut self.cx, &mut self.interfaces));
        if now >= self.review_at {
            self.review();
        }
        for place in 0..self.transfers.len() {
            if now >= self.transfers[place].strategy.deadline() {
                self.poll_strategy(place);
            }
        }
    }

    pub fn handle_done(&mut self, now: Time, done: Done) {
        self.cx.now = now;
        let Self { cx, interfaces, out, table, .. } = self;
        match done {
            Done::Encode(_, Ok(symbols)) => {
                self.cache.fill(symbols);
                return self.poll_strategies();
            }
            Done::Encode(chunk, Err(error)) => {
                self.cache.fill(Vec::new());
                if matches!(error, JobError::Disk(_) | JobError::Unreadable { .. }) {
                    self.cache.rest(now);
                }
                self.with_track(chunk.release.track(), |track, shared| {
                    track.handle_unreadable(shared, &chunk, &error)
                });
            }
            Done::Assemble(chunk, result) => {
                table.handle_assembled(cx, interfaces, out, &chunk, &result);
                if result.is_ok() {
                    cx.gained = Some((Gain::VerifiedChunk, now));
                }
                self.tracks.iter_mut().for_each(|track| track.handle_assembled(now, &chunk, &result));
            }
            Done::ReadChunk(chunk, result) => return self.handle_chunk_read(chunk, result),
            Done::SaveChunk(chunk, result) => self.handle_chunk_saved(chunk, result),
            Done::SaveRecords(_, result) | Done::SaveOrders(result) => self.handle_saved(result),
            Done::SaveSecond(found, result) => self.handle_second_saved(found, result),
            Done::SaveCheckpoint(place, result) => {
                return self.checkpoints.copies.handle_saved(now, place, result.is_ok());
            }
            // A write error is not logged, since the log's own writes show a failing disk.
            Done::SaveServiceRecord(result) => {
                return self.service.iter_mut().for_each(|keeper| keeper.handle_saved(now, result.is_ok()));
            }
            Done::SaveJournal(_) => return self.handle_journal_saved(),
            Done::SaveSummary(track, forbids, result) => self.handle_summary_saved(track, forbids, result),
            Done::SpareDelta(release, spared, result) => {
                return self.handle_delta_spared(release, spared, result);
            }
            Done::SpareModel(release, result) => return self.handle_model_spared(&release, result),
            Done::RestoreModel(release, result) => return self.handle_model_restored(&release, result),
            Done::SpareAudit(result) => return self.handle_audit_spared(result),
            Done::Archive(result) => out.notice(Notice::Archived(result)),
            Done::SaveCountdowns(_) => out.notice(Notice::CountdownsSaved),
            Done::ListVolumes(names) => out.notice(Notice::VolumesListed(names)),
            Done::ReadVolume(file) => out.notice(Notice::VolumeRead(file)),
            Done::SaveDelta(release, result) => {
                self.submissions.open_until = now + timers::UPLOAD_EXPIRY;
                self.leftovers.handle_saved(now, &release, result.is_ok());
                if let Some(submission) = self.submissions.handle_delta_saved(out, release, result) {
                    self.save_submission(submission);
                }
            }
            Done::RemoveVersion(release, result) => {
                self.with_track(release.track(), |track, _| track.handle_removed());
                self.handle_removed(release, Part::Model, result);
            }
            Done::RemoveDelta(release, result) => {
                table.handle_removed(&release);
                self.handle_removed(release, Part::Delta, result);
            }
            Done::Forget(result) => result.unwrap_or_else(|error| out.disk_error(&error)),
            done => {
                if !self.with_track(Track::owner_of(&done), |track, shared| track.handle_done(shared, done)) {
                    return;
                }
            }
        }
        self.review();
    }

    /// Call for each fix of the station's own position, about once a second. A fix that is not renewed lapses after ten
    /// seconds, and `None` ends it at once. This causes no output and moves no deadline.
    pub fn handle_position(&mut self, now: Time, position: Option<Position>) {
        self.cx.fix = position.map(|position| (now, position));
    }

    /// Call now and then with the host's wall clock. It only decides where in each second a new schedule's rests fall under
    /// a cap, so a wrong one delays nothing. This causes no output and moves no deadline.
    pub fn handle_time_of_day(&mut self, now: Time, unix_micros: u64) {
        self.cx.wall_clock_lead = Some(unix_micros.wrapping_sub(now.0));
    }

    /// Answers [`Event::HeardLogRequest`](crate::Event::HeardLogRequest) with the end of the station's log.
    pub fn send_log(&mut self, log: &[u8]) {
        self.log_sender.send(
            &self.cx,
            self.interfaces.homeward(),
            &mut self.router,
            log,
            &self.key,
            self.ledgers.trust(),
        );
    }

    /// No move to a newer version begins on these tracks, until the next call leaves them out.
    pub fn bar_moves_forward(&mut self, tracks: Vec<TrackName>) {
        self.gossip.waking.barred = tracks;
    }

    /// Whether the track is about to move to a newer version. It may first measure a baseline, or wait for records.
    pub fn has_move_due(&self, track: TrackName) -> bool {
        self.track(track).has_move_due
    }

    /// The daemon has been told to end. Go on as before until [`may_end`](Self::may_end).
    pub fn end(&mut self, now: Time) {
        self.cx.now = now;
        self.is_ending = true;
        self.tracks.iter_mut().for_each(|track| track.end(now));
        self.journal.iter_mut().for_each(|journal| journal.save_soon(now));
        self.review();
    }

    /// Whether no forbidden model is left running and nothing is left to save, or the time for that is up.
    pub fn may_end(&self) -> bool {
        let is_saving = self.saves.has_first_saves() || self.journal.as_ref().is_some_and(Journal::is_saving);
        self.tracks.iter().all(|track| track.may_end(self.cx.now, is_saving))
    }

    pub fn poll_output(&mut self) -> Option<Output> {
        let frame = self.pop_frame();
        // A save comes last, so that it takes all that there is, and shore has added its notes.
        let output =
            frame.or_else(|| self.out.pop()).or_else(|| self.saves.next_job(self.cx.now).map(Output::Job));
        if let Some(Output::Detector(call)) = &output {
            self.note_command(call);
        }
        output
    }

    pub fn poll_timeout(&self) -> Time {
        let searches = self.tracks.iter().map(|track| track.search.deadline());
        searches
            .chain(self.interfaces.iter().map(Interface::deadline))
            .chain(self.transfers.iter().map(|it| it.strategy.deadline()))
            .fold(self.review_at, Time::min)
            .min(self.gossip.deadline())
            .min(self.router.deadline())
            .min(self.checkpoints.deadline())
            .min(self.air_orders.deadline())
            .min(self.pauses.deadline())
            .max(self.cx.now)
    }

    /// Ask whenever the outputs are empty. While this holds, the lanes that [give way](driftnet_store::Lane::gives_way)
    /// must leave the disk alone.
    pub fn is_reverting(&self) -> bool {
        self.tracks.iter().any(Track::is_reverting)
    }

    /// The default track's ledger.
    pub fn ledger(&self) -> &Ledger {
        self.ledgers.main()
    }

    pub fn ledgers(&self) -> &Ledgers {
        &self.ledgers
    }

    /// The keys to give [`Frame::open`](wire::Frame::open).
    pub fn keyring(&self) -> &Keyring {
        &self.cx.sealer.keyring
    }

    /// Brings what the node does into line with what it knows.
    fn review(&mut self) {
        self.review_at = self.cx.now + timers::REVIEW_INTERVAL;
        self.retry_removals();
        self.clear_leftovers();
        self.review_saves();
        self.review_second();
        self.review_spares();
        self.gossip.try_to_wake(&self.cx, &self.interfaces, &self.ledgers);
        self.share_hold();
        self.review_air_order();
        self.review_pauses();
        let mut wake_at = self.review_at;
        self.with_each_track(|track, shared| wake_at = wake_at.min(track.command_detector(shared)));
        self.review_at = wake_at;
        // A release on its way in may need as an ingredient what would now be cleared away.
        let publishing = self.cx.id.is_shore() && self.is_publishing();
        if self.saves.has_first_saves() {
            self.fall_back_if_need_be();
        } else if !publishing {
            self.review_versions();
            self.forget_the_past();
        }
        self.review_checkpoints();
        self.review_service();
        self.poll_strategies();
        self.review_health();
        self.review_journal();
    }

    fn is_publishing(&self) -> bool {
        self.submissions.is_saving()
            || self.submissions.holds_any()
            || self.saves.undecided().any(|save| save.delta.is_some())
    }

    fn review_health(&mut self) {
        self.router.relay.review(&mut self.cx, self.interfaces.homeward());
        if self.cx.id.is_shore() {
            let has_neighbours = self.interfaces.has_neighbours() || self.has_gateway;
            self.out.notice(Notice::Reviewed {
                has_neighbours,
                in_doubt: self.gossip.in_doubt(&self.cx, &self.interfaces),
            });
        }
        self.review_reports();
        self.announce_in_hand();
        self.report_split();
        self.report_slow_radios();
        self.send_pause_receipts();
        self.log_sender.review(&self.cx, self.interfaces.homeward(), &mut self.out, &self.router);
    }
}
