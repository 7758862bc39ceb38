//! Shore's state, and how it listens to the node that it wraps.

use std::collections::{BTreeMap, VecDeque};

use driftnet_node::{Node, Notice, Output, Outputs, Settings, Ticket, Time};
use driftnet_release::{Epoch, Report, Version};
use driftnet_store::Contents;

use crate::{
    Alert, Credentials, Event, ReportTable, audit_writer::AuditWriter, delivery::Tracker,
    missing_lists::MissingLists, orders::Queued, questions::Questions, rollout::Judging,
    second_shore::SecondShore, since::Since,
};

pub struct Shore {
    pub(crate) node: Node,
    pub(crate) now: Time,
    pub(crate) out: Outputs<Event>,
    pub(crate) credentials: Credentials,
    pub(crate) missing_lists: MissingLists,
    pub(crate) questions: Questions,
    pub(crate) writer: AuditWriter,
    pub(crate) reports: ReportTable,
    pub(crate) judging: Judging,
    /// Since when the summary has named a release that no record forbids.
    pub(crate) unrecorded_since: Option<Time>,
    pub(crate) tracker: Option<Tracker>,
    /// Who is waiting for the answer to each ticket.
    pub(crate) callers: BTreeMap<Ticket, String>,
    /// Whether it has compared records with a boat since the start.
    pub(crate) recovered: bool,
    pub(crate) second_shore: SecondShore,
    /// The alerts that are in the audit log, and have not ended.
    pub(crate) alerted: Vec<Alert>,
    /// Since when it has had a neighbour.
    pub(crate) met: Since,
    /// Since when something has always been on its way to the disk.
    pub(crate) saving: Since,
    pub(crate) orders: VecDeque<Queued>,
    pub(crate) look_at: Time,
    pub(crate) started: Time,
    /// When a standing trouble was last written down.
    pub(crate) standing_at: Option<Time>,
    /// The versions that shore should have, and that no station is known to, and since when.
    pub(crate) lacking: BTreeMap<Version, Time>,
    /// The audit log tells what the rotation that began this one withdrew.
    pub(crate) withdrawals_logged: Epoch,
}

impl Shore {
    pub(crate) fn new(
        settings: Settings,
        credentials: Credentials,
        contents: Contents,
        now: Time,
        unix_s: u64,
    ) -> Self {
        let writer = AuditWriter::new(now, unix_s, &contents, settings.retention.audit_volumes.get());
        let second_is_blank = contents.second_is_blank;
        let node = Node::new(settings, contents, now);
        let mut shore = Self {
            reports: ReportTable::new(node.boot()),
            second_shore: SecondShore::new(node.boot()),
            missing_lists: MissingLists::new(now),
            questions: Questions::new(now, node.boot()),
            node,
            now,
            out: Outputs::default(),
            credentials,
            writer,
            judging: Judging::new(now, unix_s),
            unrecorded_since: None,
            tracker: None,
            callers: BTreeMap::new(),
            recovered: false,
            alerted: Vec::new(),
            met: Since::default(),
            saving: Since::default(),
            orders: VecDeque::new(),
            look_at: now,
            started: now,
            standing_at: None,
            lacking: BTreeMap::new(),
            withdrawals_logged: Epoch::FIRST,
        };
        if second_is_blank {
            shore.handle_blank_second();
        }
        shore.audit_lost_rollbacks();
        shore
    }

    pub(crate) fn poll_output(&mut self) -> Option<Output<Event>> {
        self.listen();
        let output = self.out.pop()?;
        if let Output::Submitted { ticket, .. } = &output {
            self.callers.remove(ticket);
        }
        Some(output)
    }

    /// Queues the node's outputs, and acts on each notice in its place among them.
    pub(crate) fn listen(&mut self) {
        self.now = self.node.now();
        loop {
            while let Some(notice) = self.node.poll_notice() {
                self.handle_notice(notice);
            }
            match self.node.poll_output() {
                None => return,
                Some(output) => self.out.push(output.map_event(Event::Node)),
            }
        }
    }

    fn handle_notice(&mut self, notice: Notice) {
        let ledger = self.node.ledger();
        match notice {
            Notice::Report(bytes) => {
                let Ok(report) = Report::verify(&bytes, &self.credentials.roster, ledger.trust()) else {
                    return;
                };
                self.reports.enter(self.now, report);
            }
            Notice::Saving(records, ticket) => self.annotate(records, ticket),
            Notice::StageSaved(stage) => {
                let fleet = self.credentials.roster(ledger).boats.into_iter().map(|boat| boat.id);
                let boats = fleet.filter(|&boat| stage.includes(boat)).collect();
                self.out.event(Event::Cohort { version: stage.version, percent: stage.percent, boats });
            }
            Notice::InForce(note) => self.writer.handle_in_force(&mut self.out, &note),
            Notice::Archived(result) => {
                let archived = self.writer.handle_archived(self.now, &mut self.out, result);
                self.node.drop_notes(archived);
            }
            Notice::SecondAnswered { found, was_read, was_blank } => {
                self.writer.take_in(&found, was_read);
                if was_blank {
                    self.handle_blank_second();
                }
            }
            Notice::Reviewed { has_neighbours, in_doubt } => self.review(has_neighbours, in_doubt),
        }
    }
}
