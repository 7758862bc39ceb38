//! What shore asks of the world: all that its node does, and events of its own.

use std::collections::VecDeque;

use driftnet_node::{self as node, Output, Ticket};
use driftnet_release::{BoatId, Version};
use driftnet_store::{Job, JobError};
use serde::{Deserialize, Serialize};

use crate::{AuditAction, Entry, Verdict};

/// Something that is worth a line in a station's log. A boat has only the `Node` kind.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "event", rename_all = "snake_case")]
pub enum Event {
    /// The boats that a stage includes. This comes with each `HeardStage`.
    Cohort { version: Version, percent: f64, boats: Vec<BoatId> },
    /// The audit log has a new entry.
    Audit { entry: Box<Entry> },
    /// Shore could not take the step that was due, and needs the operator.
    CannotSign { reason: String },
    #[serde(untagged)]
    Node(node::Event),
}

impl Event {
    pub fn needs_operator(&self) -> bool {
        match self {
            Self::Audit { entry } => match &entry.action {
                AuditAction::Judged { finding, .. } => finding.alert || finding.verdict == Verdict::Sick,
                action => matches!(action, AuditAction::Alerted(_)),
            },
            Self::Node(event) => {
                matches!(event, node::Event::NothingToRun { .. } | node::Event::StopFailed { .. })
            }
            event => matches!(event, Self::CannotSign { .. }),
        }
    }
}

#[derive(Default)]
pub(crate) struct Outbox(pub VecDeque<Output<Event>>);

impl Outbox {
    pub fn job(&mut self, job: Job) {
        self.0.push_back(Output::Job(job));
    }

    pub fn event(&mut self, event: Event) {
        self.0.push_back(Output::Event(event));
    }

    pub fn disk_error(&mut self, error: &JobError) {
        self.event(Event::Node(node::Event::DiskError { error: error.to_string() }));
    }

    pub fn answer(&mut self, ticket: Ticket, result: Result<(), String>) {
        self.0.push_back(Output::Submitted { ticket, result });
    }
}
