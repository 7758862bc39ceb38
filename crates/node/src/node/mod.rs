//! One station, boat or shore: the parts of the protocol, wired together.

mod corruption;
mod for_shore;
mod leftovers;
mod records;
mod saving;
mod second;
mod spares;
mod status;
mod summary;

use std::time::Duration;

use bytes::Bytes;
use driftnet_base::{Position, Radio, Time, seconds};
use driftnet_release::{
    BoatId, Diagnosis, FrameKey, Part, Record, Release, Secret, State, Verified, Version, role,
};
use driftnet_store::{Contents, Done, JobError, Lacks, Mark, Scrub};
use driftnet_transfer::{Input, Strategy, SymbolId};

pub use self::status::{ReleaseStatus, Status};
use self::{records::announce, second::Second, spares::Spares, summary::Summaries};
use crate::{
    chunks::{ChunkTable, Transfer, Vouching},
    install::{
        Activator, BUSY_FOR, Builder, Damage, Goals, Installed, Outlook, Parities, ReadErrors, Retries,
        Scrubber, Search, Stock, is_at_hand, needed_again,
    },
    ledger::Ledger,
    link::{Link, Prover, Signer},
    output::{Answer, Hook, Notice, Output, Outputs},
    reports::{self, Reporter},
    retention::Retention,
    routing::Router,
    saves::{Save, Saves, Urgency},
    submissions::Submissions,
    sync::Gossip,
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
    installed: Installed,
    builder: Builder,
    search: Search,
    activator: Activator,
    retries: Retries,
    scrubber: Scrubber,
    /// Only at shore.
    parities: Option<Parities>,
    /// Errors that the disk gave while the activator verified a version.
    read_errors: ReadErrors,
    retention: Retention,
    submissions: Submissions,
    leftovers: leftovers::Leftovers,
    router: Router,
    /// Shore has none.
    reporter: Option<Reporter>,
    /// At shore, a random number that tells this start from every other.
    boot: u32,
    saves: Saves,
    summaries: Summaries,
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
        let mut link = Link::new(settings.id, settings.radio, &settings.frame_key, settings.seed, now);
        let mut out = Outputs::default();
        let at_shore = settings.id == BoatId::SHORE;
        let boot = if at_shore { link.rng.u32(1..) } else { 0 };
        let (key, licence) = (settings.key.clone(), settings.licence.clone());
        let (sample_every, checkpoints) = (settings.sample_every, contents.checkpoints.clone());
        let mut reporter = (!at_shore)
            .then(|| Reporter::new(now, link.rng.u16(..), key, licence, sample_every, checkpoints));
        let installed = Installed::new(&contents, settings.retention.versions);
        let second = Second::new(&contents, at_shore);
        let mut ledger = Ledger::with_records(contents.trust, contents.records.iter().cloned());
        if !at_shore {
            ledger.heed_summaries();
        }
        contents.proofs.iter().chain(&contents.summary).for_each(|summary| _ = ledger.take_summary(summary));
        let last_ran = installed.last_known_good(&ledger).map(|release| release.version);
        reporter.iter_mut().for_each(|it| it.count_start(&mut out, contents.short_starts, last_ran));
        // A kill may have come between the save and the saying so.
        contents.records.iter().for_each(|record| announce(&mut out, settings.id, record));
        let mut table = ChunkTable::new(settings.strategy.moves_one_stream_at_a_time());
        let signer = || Signer::new(settings.key.clone(), settings.licence.clone(), ledger.trust().fleet());
        link.egress.signer = settings.strategy.signs_its_talk().then(signer);
        link.egress.prover =
            Some(Prover::new(settings.key.clone(), settings.licence.clone(), ledger.trust().fleet()));
        let vouching = Vouching::new(
            settings.key.clone(),
            settings.licence.clone(),
            ledger.trust().fleet(),
            link.rng.fork(),
        );
        for (release, chunks) in &contents.deltas {
            table.add(&mut out, release, chunks.iter());
        }
        let mut node = Self {
            activator: Activator::new(
                link.now,
                link.id,
                &ledger,
                &installed,
                contents.detector_may_have,
                contents.current_fallback,
            ),
            gossip: Gossip::new(&mut link, &ledger),
            transfer: Transfer::new(settings.strategy, vouching, link.rng.fork()),
            installed,
            builder: Builder::new(now, &settings.radio),
            search: Search::default(),
            retries: Retries::default(),
            scrubber: Scrubber::new(now, settings.retention.scrub_bytes_per_second, !at_shore),
            parities: at_shore.then(|| Parities::new(now)),
            read_errors: ReadErrors::default(),
            retention: settings.retention,
            submissions: Submissions::default(),
            router: Router::new(&mut link),
            reporter,
            boot,
            saves: Saves::default(),
            summaries: Summaries::default(),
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
        contents.records.iter().for_each(|record| node.note_order(record));
        node.activator.resume_slowest_load(seconds(contents.slowest_load_s.into()));
        node.activator.resume_starts(contents.short_starts);
        node.resume_summaries(contents.proofs);
        if contents.is_unsettled {
            node.activator.suspect(now, &node.ledger);
        }
        if let Some(records) = contents.from_second.filter(|records| !records.is_empty()) {
            node.saves.push(Save::new(now, Urgency::Routine, records.into_iter().map(Into::into).collect()));
        }
        if node.reporter.as_ref().is_some_and(Reporter::is_in_a_hurry) {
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
            return;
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
                let signer = self.link.egress.signer.as_mut();
                let is_believed =
                    signer.is_none_or(|it| it.check(self.ledger.trust(), self.link.id, from, messages));
                let prover = self.link.egress.prover.as_mut();
                let is_proven = prover.is_some_and(|it| it.check(self.ledger.trust(), from, messages));
                self.keyring()
                    .heeded(frame, messages)
                    .for_each(|message| self.handle_message(from, is_believed, is_proven, message));
                let is_due =
                    |it: &Reporter| it.is_in_a_hurry() && it.owes_start_notice(&self.link, &self.router);
                if self.reporter.as_ref().is_some_and(is_due) {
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

    /// `is_believed` is false if the strategy's messages should have been signed, and are not. `is_proven` says whether the frame has a sound proof.
    fn handle_message(&mut self, from: BoatId, is_believed: bool, is_proven: bool, message: &Message) {
        self.activator.note_company();
        let Self { link, out, ledger, .. } = self;
        match message {
            Message::Transfer(_) if !is_believed || !is_proven && message.needs_a_proof() => {}
            Message::Transfer(payload) => self.tell_strategy(Input::Message { from, payload }),
            Message::WantVouchers => self.transfer.vouching.asked(link.now),
            Message::Voucher(voucher) => self.table.handle_voucher(link.now, out, ledger.trust(), voucher),
            Message::Summary(summary) => self.hear_summary(summary),
            Message::Search(adverts) => self.search.handle(link, ledger, from, adverts, is_proven),
            _ => {
                self.router.handle(link, out, ledger.trust(), from, message);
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
            self.gossip.poll(&mut self.link, &self.ledger, &self.installed, greetings);
        }
        if now >= self.router.deadline() {
            self.router.poll(&mut self.link);
        }
        self.search.poll(&mut self.link);
        if now >= self.review_at {
            self.review();
        }
        if now >= self.transfer.strategy.deadline() {
            self.poll_strategy();
        }
    }

    pub fn handle_done(&mut self, now: Time, done: Done) {
        self.link.now = now;
        let Self { link, out, table, installed, builder, activator, .. } = self;
        match done {
            Done::Encode(_, Ok(symbols)) => {
                self.transfer.cache.fill(symbols);
                return self.poll_strategy();
            }
            Done::Encode(chunk, Err(error)) => self.handle_unreadable(&chunk, &error),
            Done::Assemble(chunk, result) => {
                table.handle_assembled(link, out, &chunk, &result);
                match result {
                    Ok(()) => {
                        link.gained_at = Some(now);
                        builder.handle_fetched(now, &chunk);
                        self.search.handle_fetched();
                    }
                    Err(JobError::Lacks(Lacks::Index)) => builder.handle_lost(&chunk.release),
                    Err(_) => {}
                }
            }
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
            Done::Build(_, result) => match builder.handle_built(link.now, out, installed, result) {
                Some(Damage::Delta(release, chunks)) => table.lose(out, &release, Part::Delta, chunks.iter()),
                Some(Damage::Base(base)) => {
                    let blocks = base.layout(Part::Model).all();
                    self.scrubber.doubt(Scrub::Chunks(base, Part::Model, blocks));
                }
                None => {}
            },
            Done::Verify(release, result) => self.handle_verified(&release, result),
            Done::VerifyFactory(result) => self.handle_factory_verified(result),
            Done::Swap(release, result) if activator.is_answered_late(out, Some(&release), &result) => {}
            Done::Mark(_, Mark::Loaded, result) if activator.is_answered_late(out, None, &result) => {}
            Done::Offer(release, result) => {
                activator.handle_offered(link.now, out, installed, &release, result)
            }
            Done::Swap(_, result) => activator.handle_swapped(link.now, out, installed, result),
            Done::Unlink(release, result) => activator.handle_unlinked(link.now, out, &release, result),
            Done::Mark(_, Mark::Loaded, result) => {
                activator.handle_marked_loaded(link.now, out, installed, result)
            }
            Done::RemoveVersion(release, result) => {
                installed.handle_removed();
                self.handle_removed(release, Part::Model, result);
            }
            Done::RemoveDelta(release, result) => {
                table.handle_removed(&release);
                self.handle_removed(release, Part::Delta, result);
            }
            Done::Scrub(scrub, result) => self.handle_scrubbed(scrub, result),
            // Nothing waits for it, so it brings no review forward.
            Done::KeepParity(release, result) => return self.handle_parity_kept(release, result),
            Done::Mark(.., result) => {
                installed.handle_marked();
                result.unwrap_or_else(|error| out.disk_error(&error));
            }
            Done::Forget(result) | Done::SaveSummary(result) => {
                result.unwrap_or_else(|error| out.disk_error(&error))
            }
            Done::SaveProof(proof, result) => self.handle_proof_saved(proof, result),
            // Without the count, shore knows of the starts that it hears.
            Done::SaveStarts(_) => return,
            Done::SaveSlowestLoad(result) => return result.unwrap_or_else(|error| out.disk_error(&error)),
            Done::SaveCheckpoint(result) => {
                self.reporter.iter_mut().for_each(Reporter::handle_checkpoint_saved);
                result.unwrap_or_else(|error| out.disk_error(&error));
            }
        }
        self.review();
    }

    /// A detector command has ended. With none configured, give [`Answer::unset`] at once.
    pub fn handle_detector(&mut self, now: Time, hook: Hook, answer: Answer) {
        self.link.now = now;
        self.activator.handle_detector(
            self.link.now,
            &mut self.out,
            &self.ledger,
            &mut self.installed,
            hook,
            answer,
        );
        self.review();
    }

    /// The `health` command has ended, with a score unless it failed or hung.
    pub fn handle_sample(&mut self, now: Time, score: Option<f64>) {
        self.link.now = now;
        // A sample that a change of version broke into says nothing about the detector.
        if !self.activator.is_changing() {
            self.retries.unscored = score.is_none();
            self.activator.handle_sample(now, score.is_some());
        }
        if let Some(reporter) = &mut self.reporter {
            reporter.handle_sample(now, &self.activator, score);
        }
        self.review();
    }

    /// The `health` command could not be run. That says nothing of the version: it is no score, and no failure.
    pub fn handle_no_sample(&mut self, now: Time) {
        self.link.now = now;
        self.reporter.iter_mut().for_each(|reporter| _ = reporter.end_sample());
        self.review();
    }

    /// For each fix of the station's own position, about once a second. One that is not renewed lapses after ten
    /// seconds, and `None` ends it at once. This causes no output and moves no deadline.
    pub fn handle_position(&mut self, now: Time, position: Option<Position>) {
        self.link.fix = position.map(|position| (now, position));
    }

    /// What this boat's reports are to say of why it is stuck. Only its driver can know that.
    pub fn set_diagnosis(&mut self, diagnosis: Diagnosis) {
        if let Some(reporter) = &mut self.reporter {
            reporter.diagnosis = diagnosis;
        }
    }

    /// Keeps the boat from moving forward for this long, in place of any earlier hold. A rollback is not held.
    /// It is too late if the detector is already being given a version, which is then the error.
    pub fn hold(&mut self, now: Time, lease: Duration) -> Result<(), Version> {
        self.link.now = now;
        self.activator.hold(self.link.now, &mut self.out, &mut self.installed, lease)
    }

    /// For a hold that an earlier run granted. Call it at the start.
    pub fn resume_hold(&mut self, left: Duration) {
        self.activator.resume_hold(self.link.now + left);
    }

    /// For how long the detector has been suspected of a rolled-back version.
    pub fn suspicion(&self) -> Option<Duration> {
        self.activator.suspicion(self.link.now)
    }

    /// For one that an earlier run began, this long before this run took it up.
    pub fn resume_suspicion(&mut self, spent: Duration) {
        self.activator.resume_suspicion(spent);
        self.review();
    }

    /// The daemon has been told to end. Go on as before until [`may_end`](Self::may_end).
    pub fn end(&mut self, now: Time) {
        self.link.now = now;
        self.activator.end(now);
        self.review();
    }

    /// Whether no forbidden model is left running and nothing is left to save, or the time for that is up.
    pub fn may_end(&self) -> bool {
        let is_writing =
            self.installed.is_marking() || self.installed.is_clearing() || self.saves.has_first_saves();
        self.activator.may_end(self.link.now, is_writing)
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
            .min(self.search.deadline())
            .min(self.transfer.strategy.deadline())
            .max(self.link.now)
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
        self.save_summaries();
        if self.ledger.newest_only_in_summary().is_some() {
            self.activator.suspect(self.link.now, &self.ledger);
        }
        self.tend_second();
        self.tend_spares();
        self.gossip.try_to_wake(&self.link);
        if !self.activator.may_load() {
            self.activator.note_fade(self.gossip.may_be_in_a_fade(&self.link));
        }
        self.activator.command(self.link.now, &mut self.out, &self.ledger, &mut self.installed);
        self.review_at = self.review_at.min(self.activator.wake_at(self.link.now));
        // A release on its way in may need as an ingredient what would now be cleared away.
        let publishing = self.link.id == BoatId::SHORE && self.is_publishing();
        if self.saves.has_first_saves() {
            self.fall_back_if_need_be();
        } else if !publishing {
            self.retries.review(self.link.now, &mut self.out, &mut self.installed, &self.activator);
            self.review_versions();
            self.forget_the_past();
        }
        self.poll_strategy();
        self.review_health();
    }

    fn is_publishing(&self) -> bool {
        self.submissions.is_saving() || self.saves.undecided().any(|save| save.delta.is_some())
    }

    fn review_versions(&mut self) {
        let Self {
            link, out, ledger, gossip, table, installed, builder, search, activator, retention, ..
        } = self;
        let stock = Stock {
            now: link.now,
            boat: link.id,
            ledger,
            table,
            search,
            in_demand: &ledger.in_demand(retention.deltas),
            unseen: ledger
                .back_in_demand(retention.deltas)
                .filter(|it| table.held(it, Part::Delta).is_none_or(|held| held.is_empty())),
            model_cost: self.transfer.strategy.model_cost(),
            doubted: &self.scrubber.doubted(),
        };
        let mut on_disk = ledger.worth_keeping(retention.deltas_on_disk());
        let goals = if link.id == BoatId::SHORE {
            on_disk.extend(needed_again(ledger, installed, retention));
            Goals::of_shore(ledger, installed, table, retention.versions, &on_disk)
        } else {
            if builder.is_starving() {
                installed.give_up_on_forgotten(ledger);
            }
            let goals = Goals::of(installed, &stock, builder.is_starving());
            let unscored = self.reporter.as_ref().is_some_and(|it| it.awaits_first_sample(activator));
            let next = goals.next.as_ref().filter(|_| gossip.waking.may_advance() && !unscored);
            let in_doubt = next.is_some() && gossip.in_doubt(link);
            let is_behind = next.is_some_and(|next| gossip.is_behind(link, next));
            if gossip.awake() {
                activator.wake(link.now, gossip.is_sure(link, ledger, installed));
            }
            let outlook = Outlook { next, in_doubt, is_behind };
            activator.poll(link.now, out, ledger, installed, outlook);
            goals
        };
        let mut plan = builder.plan(out, installed, &stock, goals);
        search
            .review(link, ledger, &plan, installed, |release| is_at_hand(release, ledger, installed, table));
        if activator.lets_versions_go() {
            plan.ingredients.splice(..0, activator.pending().cloned());
            plan.ingredients.extend(activator.unconfirmed(installed));
            let in_use: Vec<_> = activator.in_use(ledger).collect();
            installed.clear_out(out, ledger, &in_use, &plan.ingredients);
        }
        on_disk.extend(&self.spares.at_work_on);
        table.arrange(link, out, plan.wants, &on_disk, &installed.servable(ledger), gossip.awake());
        self.transfer.cache.keep_only(|stream| table.is_owned(stream));
        self.transfer.handle(link, out, table, Input::Changed);
        let busy = link.symbols_within(BUSY_FOR);
        self.scrubber.poll(link.now, out, installed, table, activator.running(), busy);
        self.parities.iter_mut().for_each(|it| it.poll(link.now, out, installed));
    }

    fn review_health(&mut self) {
        let Self { link, out, ledger, gossip, table, installed, activator, router, .. } = self;
        router.relay.review(link);
        let Some(reporter) = &mut self.reporter else {
            let (has_neighbours, in_doubt) = (link.neighbours.count() > 0, gossip.in_doubt(link));
            return out.notice(Notice::Reviewed { has_neighbours, in_doubt });
        };
        reporter.sample(link.now, out, ledger, activator);
        // Ahead of any report, since an early one does not say which version the restart was on.
        if reporter.owes_start_notice(link, router) {
            let last_ran = installed.last_known_good(ledger).map(|release| release.version);
            let state = reports::state(link.now, link.id, ledger, installed, table, activator);
            let state = State { running: last_ran, ..state };
            reporter.tell_of_start(link, ledger, state, router);
        }
        // The version on trial may restart the boat before the wait for its first load is over, time after time.
        let is_on_trial = || {
            ledger.on_trial().is_some_and(|(release, _)| installed.last_known_good(ledger) == Some(release))
        };
        let is_early = gossip.awake() && !activator.may_load() && is_on_trial();
        if is_early || activator.may_load() && !activator.is_at_first_load(link.now) {
            let state = reports::state(link.now, link.id, ledger, installed, table, activator);
            reporter.report(link, ledger, state, router, is_early);
        }
    }
}
