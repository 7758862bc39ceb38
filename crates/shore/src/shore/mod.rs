//! [`Shore`] itself: its parts, and the order in which they act on what its node reports. Each module adds one job to it.
//!
//! | Module | Job |
//! |---|---|
//! | `desk` | Takes the operator's orders, and writes all that shore decides to the log. |
//! | `rollout` | Draws stages, judges them, and takes the step that a verdict calls for. |
//! | `lists` | Signs the missing-report lists, which also carry holds and requests for logs. |
//! | `counting` | Counts down the holds and the holdbacks. |
//! | `alerts` | Finds what needs the operator. |
//! | `reverts` | Decides which boats may still run a rolled-back version. |
//! | `proof` | Says whether shore has shown that it lacks nothing that was confirmed. |
//! | `recovery` | Keeps shore safe after a start, a restore or a rotation, while it may know less than it did. |
//! | `cluster` | Makes several shores act as one. |
//! | `signing`, `delivery`, `view` | Use the rollout key, follow a release as it spreads, and gather the operator's view. |
//! | `tracks` | Has the others attend to each track in turn. |

mod alerts;
mod cluster;
mod counting;
mod delivery;
mod desk;
mod lists;
mod proof;
mod recovery;
mod reverts;
mod rollout;
mod signing;
mod summaries;
mod tracks;
mod view;

use driftnet_base::Time;
use driftnet_node::{Node, Notice, Output, Outputs, Settings};
use driftnet_release::{BoatId, Report, SplitReport, TrackName, Verified};
use driftnet_store::Contents;

use self::{
    alerts::Troubles,
    cluster::Cluster,
    counting::Counting,
    desk::Desk,
    lists::{HoldNumbers, Logs, MissingLists, Questions},
    recovery::Recovery,
    rollout::Judging,
    tracks::OtherTracks,
};
pub use self::{
    cluster::Patience,
    desk::Listed,
    recovery::{Bookmark, notes_of_restore},
};
use crate::{
    backhaul::Backhaul,
    delivery::Tracker,
    keys::{Credentials, OutsideKey},
    log::{LocalLog, Revision, State, Volumes},
    reports::{Answers, ReportTable, SecondShore},
    timers::DISK_TIMEOUT,
    view::Event,
};

pub struct Shore {
    pub(crate) node: Node,
    out: Outputs<Event>,
    credentials: Credentials,
    now: Time,
    started: Time,
    clock: WallClock,
    /// Since when something has always been on its way to the disk.
    saving_since: Option<Time>,

    // What outlasts a restart: the log, and the state that it adds up to at `revision`.
    log: LocalLog,
    volumes: Volumes,
    state: State,
    revision: Revision,
    counting: Counting,

    // Each part below is rebuilt after a start.
    answers: Answers,
    backhaul: Backhaul,
    cluster: Option<Cluster>,
    desk: Desk,
    outside_key: Option<OutsideKey>,
    recovery: Recovery,
    troubles: Troubles,
    tracker: Option<Tracker>,
    second_shore: SecondShore,
    missing_lists: MissingLists,
    hold_numbers: HoldNumbers,
    logs: Logs,
    questions: Questions,
    reports: ReportTable,
    judging: Judging,
    look_at: Time,
    summary_due_since: Option<Time>,
    /// The last boat that was heard of and that the roster lacked.
    stranger: Option<BoatId>,
    /// The last word of a station on another branch of the amendments, and when it came.
    split: Option<(Time, Verified<SplitReport>)>,

    /// The track that shore is attending to, whose `troubles`, `tracker`, `reports` and `judging` those above are.
    track: TrackName,
    other_tracks: OtherTracks,
}

/// One moment, on the node's clock and on the wall's.
struct WallClock {
    now: Time,
    unix_s: u64,
}

impl WallClock {
    pub fn unix_s(&self, now: Time) -> u64 {
        self.unix_s + (now - self.now).as_secs()
    }
}

impl Shore {
    pub(crate) fn new(
        settings: Settings,
        credentials: Credentials,
        contents: Contents,
        now: Time,
        unix_s: u64,
    ) -> Self {
        let cluster = credentials.membership.clone().map(Cluster::new);
        let log = LocalLog::open(&contents.notes).shared_as(cluster.is_some().then_some(settings.id));
        let volumes = Volumes::new(settings.retention.audit_volumes.get());
        let recovery = Recovery::new(now, &contents, log.entries(), cluster.is_none());
        let second_is_blank = contents.second_is_blank;
        let counting = Counting::resume(now, contents.countdowns.as_deref());
        let mut node = Node::new(settings, contents, now);
        if cluster.is_some() {
            node.hold_submissions();
        }
        let mut shore = Self {
            reports: ReportTable::new(node.boot()),
            second_shore: SecondShore::new(node.boot(), cluster.is_none()),
            missing_lists: MissingLists::new(now),
            hold_numbers: HoldNumbers::default(),
            counting,
            logs: Logs::default(),
            summary_due_since: None,
            questions: Questions::new(now, node.boot()),
            node,
            out: Outputs::default(),
            credentials,
            now,
            started: now,
            clock: WallClock { now, unix_s },
            saving_since: None,
            log,
            volumes,
            state: State::default(),
            revision: Revision::default(),
            answers: Answers::default(),
            backhaul: Backhaul::default(),
            cluster,
            desk: Desk::default(),
            outside_key: None,
            recovery,
            troubles: Troubles::default(),
            tracker: None,
            judging: Judging::new(now, unix_s),
            look_at: now,
            stranger: None,
            split: None,
            track: TrackName::DEFAULT,
            other_tracks: OtherTracks::new(),
        };
        shore.state.follow(&shore.log, &mut shore.revision);
        shore.note_holds_found();
        if second_is_blank {
            shore.on_each_track(Self::handle_blank_second);
        }
        shore
    }

    pub(crate) fn set_wall_clock(&mut self, now: Time, unix_s: u64) {
        self.clock = WallClock { now, unix_s };
    }

    pub(crate) fn poll_output(&mut self) -> Option<Output<Event>> {
        self.listen();
        let mut output = self.out.pop()?;
        if let Output::Submitted { ticket, .. } = &mut output {
            self.desk.callers.remove(ticket);
            self.desk.new_releases.remove(ticket);
            *ticket = self.desk.answer_as.remove(ticket).unwrap_or(*ticket);
        }
        Some(output)
    }

    /// Queues the node's outputs, and acts on each notice in its place among them.
    pub(crate) fn listen(&mut self) {
        self.now = self.node.now();
        self.compare_with_checkpoint();
        loop {
            while let Some(notice) = self.node.poll_notice() {
                self.handle_notice(notice);
            }
            match self.node.poll_output() {
                None => return,
                Some(Output::Submitted { ticket, result: Ok(()) }) if self.cluster.is_some() => {
                    self.confirm_once_shared(ticket, None);
                }
                Some(output) => self.out.push(output.map_event(Event::Node)),
            }
        }
    }

    fn handle_notice(&mut self, notice: Notice) {
        self.backhaul.handle_notice(self.now, &notice);
        let ledger = self.node.ledger();
        match notice {
            Notice::ChunkRead(..) | Notice::ChunkSaved { .. } => {}
            Notice::Held(ticket) => self.enqueue(ticket, TrackName::DEFAULT, None),
            Notice::Saving(records, None) if self.cluster.is_some() => self.await_entries(records),
            Notice::Report(bytes) | Notice::ForwardedReport(bytes) => {
                let Ok(report) = Report::verify(&bytes, &self.credentials.roster, ledger.trust()) else {
                    self.note_stranger(&bytes);
                    self.note_split(&bytes);
                    return self.handle_log_piece(&bytes);
                };
                self.answers.note(&report);
                let (track, boat) = (report.track, report.boat);
                self.on_track(track, |shore| shore.reports.enter(shore.now, report));
                self.on_track(track, |shore| shore.note_first_word(boat));
            }
            Notice::Saving(records, ticket) => self.annotate(records, ticket),
            Notice::StageSaved(stage) => self.on_track(stage.track, |shore| shore.announce_cohort(&stage)),
            Notice::InForce(note) => self.handle_committed(&note),
            Notice::CountdownsSaved => self.counting.is_saving = false,
            Notice::Archived(result) => self.handle_archived(result),
            Notice::VolumesListed(Ok(names)) => self.ask_for_other_volumes(names),
            Notice::VolumesListed(Err(error)) => self.out.disk_error(&error),
            Notice::VolumeRead(file) => self.send_volume(file),
            Notice::SecondAnswered { found, was_read, was_blank } => {
                self.handle_second_answered(&found, was_read, was_blank);
            }
            Notice::Reviewed { has_neighbours, in_doubt } => {
                self.review_recovery(has_neighbours, in_doubt);
                self.review_signer();
                self.review_summaries();
                self.review_peers();
                self.review();
            }
        }
    }

    /// Shore takes one step at a time, and only when all that it did before has taken effect. But a disk that hangs holds
    /// up neither judging nor a rollback.
    fn review(&mut self) {
        if !self.node.is_saving() {
            self.tidy_log();
        }
        self.saving_since = self.node.is_saving().then(|| self.saving_since.unwrap_or(self.now));
        match self.saving_since {
            None => self.take_a_step(),
            Some(since) if self.now - since >= DISK_TIMEOUT => {
                if self.watch_if_due() {
                    self.on_each_track(Self::log_alerts);
                }
                self.recall_the_sick();
                self.refuse_overdue_orders();
            }
            Some(_) => {}
        }
    }

    fn take_a_step(&mut self) {
        if self.is_in_charge()
            && (self.rejoin_if_forked()
                || self.on_any_track(Self::repeat_rollback)
                || self.on_any_track(Self::send_committed_stage)
                || self.on_any_track(Self::log_withdrawals)
                || self.on_any_track(Self::pause_unknown_holdback)
                || self.on_any_track(Self::repeat_voided_stage)
                || self.sign_next_order())
        {
            return;
        }
        let has_watched = self.watch_if_due();
        if has_watched {
            self.log_catching_up();
            self.note_arrived_logs();
            self.on_each_track(|shore| {
                shore.log_lost_rollbacks();
                shore.follow_delivery();
                shore.watch_for_lost_bytes();
                shore.log_boats_without_fallback();
                shore.log_heirs();
                shore.log_alerts();
            });
        }
        if !self.recall_the_sick() && self.may_steer() {
            // Any later entry would void a stage that is still on its way to the disk.
            let is_busy = self.on_any_track(|shore| {
                shore.steer();
                shore.node.is_saving() || !shore.may_steer()
            });
            if has_watched && !is_busy {
                self.give_a_hold_again();
            }
        }
    }
}
