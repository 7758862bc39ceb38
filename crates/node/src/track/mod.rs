//! One line of versions on one station: which are built, which the detector runs, and how healthy that one is.
//!
//! A station has a [`Track`] for each of the fleet's tracks, even one that it only relays. The radio, the signed records
//! and the table of chunks belong to the station, which lends them to each call as [`Shared`].

mod corruption;
mod health;
mod held_version;
mod highest_start;
mod holds;
mod jobs;
mod lost_list;
mod pauses;
mod service;
mod status;
mod unproven;
mod versions;

use std::time::Duration;

use driftnet_base::{Time, seconds};
use driftnet_release::{Content, Record, Release, Stamp, TrackName, Version};
use driftnet_store::{Contents, Mark};

pub(crate) use self::versions::Demand;
pub use self::{highest_start::heed_saved_holds, holds::CrewsHold, status::Activity};
use crate::{
    air::{Interface, Interfaces},
    chunks::ChunkTable,
    context::Context,
    install::{Activator, Builder, Installed, Parities, ReadErrors, Retries, Scrubber, Search},
    instructions::ShoreHold,
    ledger::{Ledger, Ledgers},
    output::{Answer, Hook, Outputs},
    reports::{Monitor, Reporter},
    retention::Retention,
    routing::Router,
    sync::Gossip,
};

/// The parts of a station that all of its tracks use.
pub(crate) struct Shared<'a, 'ledger> {
    pub cx: &'a mut Context,
    pub interfaces: &'a mut Interfaces,
    pub out: &'a mut Outputs,
    pub ledgers: &'ledger Ledgers,
    /// The ledger of the track that is being called.
    pub ledger: &'ledger Ledger,
    pub gossip: &'a mut Gossip,
    pub table: &'a mut ChunkTable,
    pub router: &'a mut Router,
}

pub(crate) struct Track {
    pub name: TrackName,
    /// The boat has never been among those that run the track, so it loads nothing. One that has been goes on obeying the
    /// track's rollbacks, whatever its labels say now.
    only_relays: bool,
    has_run: bool,
    /// The detector may have a model that was loaded under another name, which even a relay must stop at a rollback.
    is_inherited: bool,
    is_the_daemons_own: bool,
    retention: Retention,
    installed: Installed,
    builder: Builder,
    /// The station gives the search its neighbours' adverts, and polls it.
    pub search: Search,
    activator: Activator,
    shore_hold: ShoreHold,
    shores_hold_is_beginning: bool,
    /// The version on which a hold began in this run.
    hold_began_on: Option<Version>,
    /// The version that an earlier run saved with the crew's hold, unless a hold has begun since.
    lease_began_on: Option<Version>,
    /// Both of those, as they were before shore's hold seemed to begin in this run. The second place may yet show that it
    /// had begun in an earlier one.
    before_shores_hold: Option<(Option<Version>, Option<Version>)>,
    lost_list: lost_list::LostList,
    has_told_of_unproven: bool,
    /// The daemon may be ending so that the launcher can try this version, which must therefore stay.
    pending_at_end: Option<Release>,
    retries: Retries,
    scrubber: Scrubber,
    /// Only at shore.
    parities: Option<Parities>,
    /// Errors that the disk gave while the activator verified a version.
    read_errors: ReadErrors,
    /// Shore has neither a monitor nor a reporter.
    monitor: Option<Monitor>,
    reporter: Option<Reporter>,
    /// While the boat asks shore for an answer: the latest list that it had when it began to.
    pub asking_since: Option<Stamp>,
    /// A newer version is built and staged, its turn has come, and neither a hold nor `may_switch` puts it off.
    pub has_move_due: bool,
}

impl Track {
    /// Takes up where the disk's `contents` say that the last run left off.
    pub fn new(
        cx: &Context,
        interface: &Interface,
        out: &mut Outputs,
        ledger: &Ledger,
        contents: &Contents,
        (retention, sample_every): (Retention, Option<Duration>),
        mut reporter: Option<Reporter>,
    ) -> Self {
        let (now, at_shore) = (cx.now, cx.id.is_shore());
        let mut installed = Installed::new(contents, retention.versions);
        let monitor = (!at_shore).then(|| Monitor::new(cx, sample_every, ledger, contents, &mut installed));
        let only_relays = !(at_shore || contents.has_run || ledger.trust().is_run_by(ledger.track(), cx.id));
        if let Some(reporter) = reporter.as_mut().filter(|_| !only_relays) {
            let last_ran = installed.last_known_good(ledger).map(|release| release.version);
            reporter.count_start(out, contents.short_starts, last_ran);
        }
        let mut activator = Activator::new(now, cx.id, ledger, &installed, contents);
        activator.resume_slowest_load(seconds(contents.slowest_load_s.into()));
        activator.resume_starts(contents.short_starts);
        for record in &contents.records {
            if let Content::Stage(stage) = &record.content {
                installed.note_order(stage, cx.id);
            }
        }
        let mut track = Self {
            name: ledger.track(),
            only_relays,
            has_run: contents.has_run,
            is_inherited: contents.is_inherited,
            is_the_daemons_own: contents.is_the_daemons_own,
            retention,
            installed,
            builder: Builder::new(now, &interface.radio, &contents.loose_blocks),
            search: Search::default(),
            activator,
            shore_hold: ShoreHold::resume(now, ledger.trust(), contents),
            shores_hold_is_beginning: false,
            hold_began_on: None,
            lease_began_on: None,
            before_shores_hold: None,
            lost_list: Default::default(),
            has_told_of_unproven: false,
            pending_at_end: None,
            retries: Retries::default(),
            scrubber: Scrubber::new(now, retention.scrub_bytes_per_second, !at_shore),
            parities: at_shore.then(|| Parities::new(now)),
            read_errors: ReadErrors::default(),
            monitor,
            reporter,
            asking_since: None,
            has_move_due: false,
        };
        track.builder.resume_starts(if at_shore || only_relays { 0 } else { contents.short_starts });
        if contents.is_unsettled {
            track.suspect(now, ledger);
        }
        // The daemon returns to such a version with no `check`, and an earlier run may have left it for its damage.
        for (release, mark) in &contents.marks {
            if contents.is_the_daemons_own && matches!(mark, Mark::PassedOver(_)) {
                track.scrubber.doubt_model(release);
            }
        }
        track
    }

    /// Call at the start, if the track has a `may_switch` command.
    pub fn ask_before_switching(&mut self, now: Time) {
        self.activator.ask_before_switching(now, self.monitor.as_ref().and_then(Monitor::saved_wait));
    }

    pub fn installed(&self) -> &Installed {
        &self.installed
    }

    /// Call when a record has entered the track's ledger.
    pub fn handle_record(&mut self, shared: &mut Shared, record: &Record) {
        let Shared { cx, out, ledger, .. } = shared;
        if self.only_relays && ledger.trust().is_run_by(self.name, cx.id) {
            self.mind(cx.now, ledger);
        }
        if let Content::Stage(stage) = &record.content {
            self.installed.note_order(stage, cx.id);
            self.installed.forgive_tries(stage, cx.id);
            self.monitor.iter_mut().for_each(|monitor| monitor.handle_stage(cx.now, stage));
        }
        self.activator.command(cx.now, out, ledger, &mut self.installed);
    }

    /// From now on the boat answers for the track's detector, of which its disk may know nothing.
    pub fn mind(&mut self, now: Time, ledger: &Ledger) {
        if std::mem::take(&mut self.only_relays) {
            self.suspect(now, ledger);
        }
    }

    pub fn doubt_detector(&mut self) {
        self.activator.doubt();
    }

    pub fn has_built(&self, release: &Release) -> bool {
        self.installed.has(release) && !self.scrubber.doubted().contains(&release.id())
    }

    pub fn detector_may_have(&self) -> impl Iterator<Item = &Release> {
        self.activator.may_have()
    }

    pub fn add_to_detector(&mut self, release: &Release) {
        self.activator.add_to_detector(release);
    }

    pub fn note_no_score(&mut self, now: Time) {
        self.activator.handle_sample(now, false);
    }

    pub fn is_unscored(&self) -> bool {
        self.activator.is_unscored()
    }

    pub fn resume_silence(&mut self, length: Duration) {
        self.activator.resume_silence(length);
    }

    /// Call for each message from a neighbour.
    pub fn note_company(&mut self) {
        self.activator.note_company();
    }

    /// Gives the detector whichever command is due, and returns when to look again.
    pub fn command_detector(&mut self, shared: &mut Shared) -> Time {
        self.follow_shores_hold(shared);
        self.review_held_version(shared);
        self.review_unproven(shared);
        let Shared { cx, interfaces, out, ledger, gossip, .. } = shared;
        if !self.activator.may_load() {
            self.activator.note_amendment(gossip.waking.amended_at(cx.now));
            self.activator.note_fade(gossip.may_be_in_a_fade(cx, interfaces));
        }
        if self.only_relays {
            self.activator.stand_down(cx.now, out);
        }
        self.activator.command(cx.now, out, ledger, &mut self.installed);
        self.activator.wake_at(cx.now)
    }

    pub fn handle_detector(&mut self, shared: &mut Shared, hook: Hook, answer: Answer) {
        let Shared { cx, out, ledger, .. } = shared;
        // A relay with no commands for the track has no detector to stop, and has done its duty by removing `current`.
        let has_no_detector = self.only_relays && self.lacks_activate() && answer == Answer::DidNotRun;
        let answer = if has_no_detector { Answer::Passed } else { answer };
        self.activator.handle_detector(cx.now, out, ledger, &mut self.installed, hook, answer);
        // The detector has read the files after their verification, and they may have been corrupted in between.
        if let Some(loaded) = self.activator.confirmed().filter(|_| hook.loads()) {
            self.scrubber.doubt_model(loaded);
        }
    }

    /// Holds the track for the length of the `lease`. The error names a version that the detector is already being
    /// given.
    pub fn hold(
        &mut self,
        now: Time,
        out: &mut Outputs,
        ledger: &Ledger,
        lease: Duration,
    ) -> Result<(), Version> {
        if !lease.is_zero() {
            self.activator.halt(out, ledger, &mut self.installed)?;
        }
        if self.activator.set_crews_hold(now + lease) <= now && !lease.is_zero() {
            self.before_shores_hold = None;
            self.begin_hold();
        }
        Ok(())
    }

    fn follow_shores_hold(&mut self, Shared { cx, out, ledger, router, gossip, .. }: &mut Shared) {
        let Self { shore_hold, reporter: Some(reporter), .. } = self else { return };
        let was_held = shore_hold.ends_at() > cx.now;
        // An order that the second place is about to tell of would pass for a new one. No move forward begins meanwhile.
        let list = router.flood.list_in_force(ledger.trust()).filter(|_| !gossip.waking.awaits_a_place);
        if list.is_some_and(|list| shore_hold.follow(cx.now, cx.id, out, ledger, list)) {
            reporter.prompts += 1;
        }
        // A new hold begins only once any switch that is under way has ended.
        self.shores_hold_is_beginning = shore_hold.ends_at() > cx.now
            && (!was_held || self.shores_hold_is_beginning && !shore_hold.is_in_force());
        if self.shores_hold_is_beginning {
            self.before_shores_hold.get_or_insert((self.hold_began_on, self.lease_began_on));
            self.begin_hold();
        }
        let began_on = self.hold_began_on(cx.now);
        let Self { shore_hold, activator, installed, .. } = self;
        shore_hold.review(cx.now, out, began_on, |out| activator.halt(out, ledger, installed).is_ok());
        activator.set_shores_hold(shore_hold.ends_at());
    }

    /// Starts the deadline for stopping the detector, if it may have a version that is rolled back.
    pub fn suspect(&mut self, now: Time, ledger: &Ledger) {
        if (!self.only_relays || self.is_inherited) && !self.is_the_daemons_own {
            self.activator.suspect(now, ledger);
        }
    }

    pub fn suspicion(&self, now: Time) -> Option<Duration> {
        self.activator.suspicion(now)
    }

    pub fn resume_suspicion(&mut self, spent: Duration) {
        self.activator.resume_suspicion(spent);
    }

    pub fn verifies_urgently(&self) -> Option<bool> {
        self.activator.verifies_urgently()
    }

    pub fn is_reverting(&self) -> bool {
        self.activator.is_reverting()
    }

    /// The versions that the detector, or the `current` link, may have.
    pub fn in_use<'a>(&'a self, ledger: &'a Ledger) -> impl Iterator<Item = &'a Release> {
        self.activator.in_use(ledger)
    }

    pub fn end(&mut self, now: Time) {
        self.pending_at_end = self.pending_at_end.take().or(self.activator.pending().cloned());
        self.activator.end(now);
        self.monitor.iter_mut().for_each(Monitor::end);
    }

    /// Whether no forbidden model is left running and nothing is left to write, or the time for that is up.
    pub fn may_end(&self, now: Time, is_saving_records: bool) -> bool {
        let is_saving = is_saving_records || self.monitor.as_ref().is_some_and(Monitor::is_saving);
        let is_writing = self.installed.is_marking() || self.installed.is_clearing() || is_saving;
        self.activator.may_end(now, is_writing)
    }
}
