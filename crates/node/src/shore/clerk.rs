//! Writes the audit log. An order takes effect, and is confirmed, only once its entry is synced.

use std::collections::VecDeque;

use bytes::Bytes;
use driftnet_release::Version;
use driftnet_store::{Job, JobError};

use super::audit::{Audit, Deed, Entry};
use crate::{Event, Ticket, Time, io::Io, submissions::answer};

pub(super) struct Clerk {
    pub audit: Audit,
    serial: u64,
    /// One moment, on the node's clock and the wall's.
    started: (Time, u64),
    saving: VecDeque<(Entry, Option<Ticket>)>,
}

impl Clerk {
    pub fn new(now: Time, unix_s: u64, notes: &[Bytes]) -> Self {
        let audit = Audit::from_notes(notes);
        let serial = audit.entries.back().map_or(0, |entry| entry.serial);
        Self { audit, serial, started: (now, unix_s), saving: VecDeque::new() }
    }

    pub fn is_idle(&self) -> bool {
        self.saving.is_empty()
    }

    pub fn write(&mut self, io: &mut Io, version: Version, deed: Deed, ticket: Option<Ticket>) {
        self.serial += 1;
        let unix_s = self.started.1 + (io.now - self.started.0).as_secs();
        let entry = Entry { serial: self.serial, unix_s, version, deed };
        io.job(Job::SaveNote(entry.to_note()));
        self.saving.push_back((entry, ticket));
    }

    /// What shore did by itself has happened, even if the disk will not say so.
    pub fn handle_saved(&mut self, io: &mut Io, result: Result<(), JobError>) {
        let (entry, ticket) = self.saving.pop_front().expect("each saved note was written here");
        let result = result.inspect_err(|error| io.disk_error(error));
        if result.is_ok() || ticket.is_none() {
            io.event(Event::Audit { entry: Box::new(entry.clone()) });
            self.audit.add(entry);
        }
        if let Some(ticket) = ticket {
            answer(io, ticket, result.map_err(|error| format!("could not save the order: {error}")));
        }
    }
}
