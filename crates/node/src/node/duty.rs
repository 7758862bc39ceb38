//! What differs between a boat and shore: one reports, and the other judges.

use std::time::Duration;

use bytes::Bytes;
use driftnet_release::{BoatId, Content, Record};

use crate::{
    Event, Ledger, Settings,
    io::Io,
    reports::Reporter,
    shore::{Autopilot, Shore},
};

#[derive(Clone)]
pub enum Role {
    Boat {
        /// How often to run the detector's `health` command, if it has one.
        sample_every: Option<Duration>,
    },
    Shore {
        shore: Shore,
        /// The wall clock at the start, to date the audit log.
        unix_s: u64,
    },
}

pub(crate) enum Duty {
    Boat(Box<Reporter>),
    Shore(Box<Autopilot>),
}

impl Duty {
    pub fn new(io: &mut Io, settings: &Settings, notes: &[Bytes]) -> Self {
        match settings.role.clone() {
            Role::Boat { sample_every } => Self::Boat(Box::new(Reporter::new(io, settings, sample_every))),
            Role::Shore { shore, unix_s } => {
                Self::Shore(Box::new(Autopilot::new(shore, io, unix_s, notes, settings.upkeep)))
            }
        }
    }

    /// Says that a record is heard.
    pub fn announce(&self, io: &mut Io, ledger: &Ledger, record: &Record) {
        if let (Self::Shore(autopilot), Content::Stage(stage)) = (self, &record.content) {
            let boats = autopilot.included(ledger, stage);
            io.out.event(Event::Cohort { version: stage.version, percent: stage.percent, boats });
        }
        io.out.event(heard(record, io.id));
    }

    pub fn autopilot(&mut self) -> Option<&mut Autopilot> {
        if let Self::Shore(autopilot) = self { Some(autopilot) } else { None }
    }
}

fn heard(record: &Record, boat: BoatId) -> Event {
    match &record.content {
        Content::Release(release) => Event::HeardRelease { version: release.version },
        Content::Stage(stage) => Event::HeardStage {
            version: stage.version,
            percent: stage.percent,
            included: stage.includes(boat),
        },
        Content::Rollback(rollback) => Event::HeardRollback { version: rollback.version },
        Content::Amendment(amendment) => Event::HeardAmendment { number: amendment.place + 1 },
    }
}
