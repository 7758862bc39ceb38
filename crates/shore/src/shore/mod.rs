//! [`Shore`] itself: its parts, and the order in which they act. The rules are the parts' own, and these files only join them.
//!
//! | File | What sets it going |
//! |---|---|
//! | `mod` | A call of the driver's, or a notice from the node. |
//! | `ordering` | An order or a bundle from the operator. |
//! | `urgent` | A rollback or a revocation that cannot be obeyed at once. |
//! | `gate` | A stage, just before it enters the log. |
//! | `steps` | The time: shore judges the fleet, and takes the steps that are due. |
//! | `pausing` | A pause that the log or the fleet has, and the other lacks. |
//! | `recovering` | A start, a checkpoint, or the second place's answer. |
//! | `peers` | The backhaul, and the shared log. |
//! | `writing` | Any decision, which goes into the log. |
//! | `view` | A question from the operator. |

mod gate;
mod ordering;
mod pausing;
mod peers;
mod recovering;
mod steps;
mod urgent;
mod view;
mod writing;

use std::collections::BTreeSet;

use driftnet_base::Time;
use driftnet_history::{Filed, Filing};
use driftnet_node::{Node, Notice, Output, Settings, Unconfirmed};
use driftnet_release::{BoatId, LastWords, Report, Signature, Stage, TrackName};
use driftnet_store::{Contents, Place};

use crate::{
    air_orders::AirOrders,
    alerts::FleetTroubles,
    cluster::Cluster,
    context::{Context, TrackFacts},
    desk::Desk,
    history::Historian,
    instructions::{BoatLogs, Holds},
    keys::{Credentials, SigningRequest},
    lists::MissingLists,
    log::{LocalLog, Volumes},
    pauses,
    proof::Proof,
    recovery::Recovery,
    rollout,
    signing::Signing,
    tracks::Tracks,
    view::{BoatLog, Event},
};

pub struct Shore {
    cx: Context,
    volumes: Volumes,

    // Each part below is rebuilt after a start.
    tracks: Tracks,
    desk: Desk,
    signing: Signing,
    /// `None` at a shore that stands alone.
    cluster: Option<Cluster>,
    recovery: Recovery,
    lists: MissingLists,
    holds: Holds,
    air_orders: AirOrders,
    pause_receipts: pauses::Receipts,
    boat_logs: BoatLogs,
    historian: Historian,
    fleet_troubles: FleetTroubles,
    /// When shore next judges the fleet.
    look_at: Time,
    /// When shore next tells its node where the boats are.
    map_at: Time,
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
        let cx = Context::new(settings, credentials, contents, log, now, unix_s);
        let mut shore = Self {
            volumes,
            tracks: Tracks::new(cx.node.boot(), cx.node.ledgers()),
            desk: Desk::default(),
            signing: Signing::default(),
            cluster,
            recovery,
            lists: MissingLists::new(now, cx.node.boot()),
            holds: Holds::default(),
            air_orders: AirOrders::new(&cx),
            pause_receipts: pauses::Receipts::default(),
            boat_logs: BoatLogs::default(),
            historian: Historian::default(),
            fleet_troubles: FleetTroubles::default(),
            look_at: now,
            map_at: now,
            cx,
        };
        shore.holds.note_found(&shore.cx);
        if second_is_blank {
            shore.handle_blank_second();
        }
        shore
    }

    pub(crate) fn context(&self) -> &Context {
        &self.cx
    }

    /// Each notice is acted on before the node has moved on, even if the outputs were not polled.
    pub(crate) fn node_mut(&mut self) -> &mut Node {
        self.listen();
        &mut self.cx.node
    }

    pub(crate) fn proof(&self) -> Proof<'_> {
        Proof { cx: &self.cx, cluster: self.cluster.as_ref(), recovery: &self.recovery }
    }

    fn facts(&self, track: TrackName) -> TrackFacts<'_> {
        self.tracks[track].facts(&self.cx)
    }

    /// Call before a track is named that the node may only just have heard of.
    pub(crate) fn follow_tracks(&mut self) {
        self.tracks.follow(self.cx.node.ledgers());
    }

    pub(crate) fn set_wall_clock(&mut self, now: Time, unix_s: u64) {
        self.cx.set_wall_clock(now, unix_s);
    }

    pub(crate) fn poll_output(&mut self) -> Option<Output<Event>> {
        self.listen();
        let mut output = self.cx.out.pop()?;
        if let Output::Submitted { ticket, result } = &mut output {
            *ticket = self.desk.close(*ticket);
            if let (Some(rollback), Err(Unconfirmed::Refused(why))) =
                (self.desk.close_rollback(*ticket), result)
            {
                self.tell_of_refused_rollback(rollback, why);
            }
        }
        Some(output)
    }

    pub(crate) fn poll_signing_request(&mut self) -> Option<SigningRequest> {
        self.signing.poll_request()
    }

    pub(crate) fn handle_signature(
        &mut self,
        now: Time,
        asked: SigningRequest,
        answer: Result<Signature, String>,
    ) {
        self.listen();
        self.cx.now = now;
        self.signing.handle_answer(&mut self.cx, asked, answer);
        self.desk.queue.handle_signer_answered(now);
        self.serve_at_once();
        self.cx.node.review_now(now);
    }

    pub(crate) fn poll_boat_log(&mut self) -> Option<BoatLog> {
        self.boat_logs.poll()
    }

    pub(crate) fn handle_boat_log_saved(&mut self, boat: BoatId, is_saved: bool) {
        self.boat_logs.handle_saved(boat, is_saved);
    }

    pub(crate) fn poll_filing(&mut self) -> Option<Filing> {
        self.historian.poll()
    }

    pub(crate) fn handle_filed(&mut self, place: Place, filed: Filed) {
        self.historian.handle_filed(&mut self.cx, place, filed);
    }

    pub(crate) fn merge_file_list(&mut self, track: TrackName, lines: BTreeSet<String>) -> BTreeSet<String> {
        self.desk.merge_file_list(&self.cx, track, lines)
    }

    /// Acts on what came of the last call, and then moves shore and its node on to this time.
    fn move_on_to(&mut self, now: Time) {
        self.listen();
        self.cx.node.set_time(now);
        self.cx.now = now;
    }

    /// Queues the node's outputs, and acts on each notice in its place among them.
    fn listen(&mut self) {
        self.cx.now = self.cx.node.now();
        self.compare_with_checkpoint();
        loop {
            while let Some(notice) = self.cx.node.poll_notice() {
                self.follow_tracks();
                self.handle_notice(notice);
            }
            match (self.cx.node.poll_output(), &mut self.cluster) {
                (None, _) => return,
                (Some(Output::Submitted { ticket, result: Ok(()) }), Some(cluster)) => {
                    cluster.confirm_once_shared(self.cx.now, ticket, None);
                }
                (Some(output), _) => self.cx.out.push(output.map_event(Event::Node)),
            }
        }
    }

    fn handle_notice(&mut self, notice: Notice) {
        let now = self.cx.now;
        self.cx.backhaul.handle_notice(now, self.cx.node.id(), &notice);
        match notice {
            Notice::ChunkRead(..) | Notice::ChunkSaved { .. } => {}
            Notice::Held(ticket) => self.enqueue(ticket, TrackName::DEFAULT, None),
            Notice::Saving(records, ticket) => match (&mut self.cluster, ticket) {
                (Some(cluster), None) => cluster.await_entries(now, records),
                _ => self.annotate(records, ticket),
            },
            Notice::Report(bytes) | Notice::ForwardedReport(bytes) => self.handle_report(&bytes),
            Notice::StageSaved(stage) => self.handle_stage_saved(&stage),
            Notice::InForce(note) => self.handle_committed(&note),
            Notice::CountdownsSaved => self.cx.counting.handle_saved(),
            Notice::Archived(result) => self.handle_archived(result),
            Notice::VolumesListed(Ok(names)) => {
                peers::several(&mut self.cluster).ask_for_other_volumes(&mut self.cx, &self.volumes, names);
            }
            Notice::VolumesListed(Err(error)) => self.cx.out.disk_error(&error),
            Notice::VolumeRead(file) => peers::several(&mut self.cluster).send_volume(&mut self.cx, file),
            Notice::SecondAnswered { found, was_read, was_blank } => {
                self.recovery.handle_second_answered(&mut self.cx, &found, was_read);
                if was_blank {
                    self.handle_blank_second();
                }
            }
            Notice::Reviewed { has_neighbours, in_doubt } => {
                self.review_recovery(has_neighbours, in_doubt);
                self.signing.review(&self.cx);
                self.signing.review_summaries(&mut self.cx);
                self.review_peers();
                self.historian.review(&self.cx);
                self.sign_pauses();
                self.review();
            }
        }
    }

    /// Word of a split or of a lost boat, the receipt of a pause, and the pieces of a log or a journal, travel as reports too.
    fn handle_report(&mut self, bytes: &[u8]) {
        let cx = &self.cx;
        if let Ok(words) = LastWords::verify(bytes, &cx.credentials.roster, cx.trust()) {
            return self.tracks[words.track].reports.enter_last_words(words);
        }
        let Ok(report) = Report::verify(bytes, &cx.credentials.roster, cx.trust()) else {
            self.fleet_troubles.note_stranger(cx, bytes);
            self.fleet_troubles.note_split(cx, bytes);
            self.fleet_troubles.note_slow_radio(cx, bytes);
            self.pause_receipts.hear(cx, bytes);
            self.historian.handle_piece(cx, self.tracks.boot(), bytes);
            return self.boat_logs.handle_piece(cx, bytes);
        };
        self.lists.note_report(&report);
        let (track, boat) = (&mut self.tracks[report.track], report.boat);
        track.reports.enter(cx.now, report);
        if let Some((report, written_at)) = track.reports.just_dated(boat, cx.now) {
            self.historian.handle_report(cx, report, written_at);
        }
        self.holds.note_first_word(track.facts(cx), boat);
    }

    fn handle_stage_saved(&mut self, stage: &Stage) {
        let took_in = rollout::announce_cohort(&mut self.cx, stage);
        // A start announces the stages on the disk again, and those are in the log already.
        self.conclude(stage.track, took_in.filter(|_| self.recovery.has_met_a_boat()));
    }
}
