//! Connects a boat's [`Journal`] to its tracks, its disk and the way to shore.

use driftnet_base::Time;
use driftnet_release::{TrackName, journal::Deed};

use super::Node;
use crate::{
    journal::{HostClocks, Journal, JournalMark},
    output::{Answer, DetectorCall, Hook},
};

impl Node {
    /// Call before the first outputs are polled, and then whenever the wall clock may have been set or the computer may have
    /// slept. A boat's journal begins with the first call. This causes no output and moves no deadline.
    pub fn handle_host_clocks(&mut self, now: Time, clocks: HostClocks) {
        match self.unopened_journal.take() {
            Some(unopened) => self.journal = Some(Journal::open(unopened, self.cx.id, now, clocks)),
            None => self.journal.iter_mut().for_each(|journal| journal.set_clocks(now, clocks)),
        }
    }

    /// Call once, after the first [`handle_host_clocks`](Self::handle_host_clocks), with every mark that earlier runs have left.
    pub fn recall_journal_marks(&mut self, marks: &[JournalMark]) {
        self.journal.iter_mut().for_each(|journal| journal.recall(self.cx.now, marks));
    }

    /// What the driver is to keep outside the data folder. There is none until it has recalled the earlier ones.
    pub fn journal_mark(&self) -> Option<JournalMark> {
        self.journal.as_ref()?.mark()
    }

    /// Call as the command is handed to the driver.
    pub(super) fn note_command(&mut self, &DetectorCall { track, hook, version, .. }: &DetectorCall) {
        let deed = match hook {
            Hook::Stop => Deed::Stopping,
            _ if hook.loads() => Deed::Loading { version, is_revert: self.track(track).is_reverting() },
            _ => return,
        };
        self.journal.iter_mut().for_each(|journal| journal.note(self.cx.now, track, deed));
    }

    /// Call once the track has taken the answer, and before it can give another command.
    pub(super) fn note_answer(&mut self, track: TrackName, hook: Hook, answer: Answer) {
        if (hook, answer) == (Hook::Stop, Answer::Passed) {
            self.journal.iter_mut().for_each(|journal| journal.note(self.cx.now, track, Deed::Stopped));
        }
        self.follow_detectors();
    }

    fn follow_detectors(&mut self) {
        let (now, Some(journal)) = (self.cx.now, &mut self.journal) else { return };
        // A command that is about to begin makes an entry of its own.
        let idle = self.tracks.iter().filter(|track| !self.out.has_command(track.name));
        idle.for_each(|track| journal.follow(now, track.name, track.confirmed(now), track.is_unscored()));
    }

    /// A rollback's record and its revert have the disk to themselves.
    fn save_journal_if_due(&mut self) {
        self.follow_detectors();
        if !self.is_reverting() && !self.saves.has_first_saves() {
            self.journal.iter_mut().for_each(|journal| journal.save_if_due(self.cx.now, &mut self.out));
        }
    }

    pub(super) fn handle_journal_saved(&mut self) {
        self.journal.iter_mut().for_each(Journal::handle_saved);
        self.save_journal_if_due();
    }

    pub(super) fn review_journal(&mut self) {
        self.save_journal_if_due();
        let Self { journal: Some(journal), cx, interfaces, router, key, ledgers, .. } = self else { return };
        journal.send_if_due(cx, interfaces.homeward(), router, key, ledgers.trust());
    }
}
