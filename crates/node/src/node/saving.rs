//! How each save ends: synced in every place, refused for good, or in force though some place lacks it.

use driftnet_base::Time;
use driftnet_release::{Part, TrackName};
use driftnet_store::{JobError, Kept};

use super::{Node, records::announce};
use crate::{
    output::{Notice, Output, Unconfirmed},
    saves::{Effect, SILENT, Save, Urgency, WriteState},
    timers,
    track::Track,
};

impl Node {
    pub(super) fn handle_saved(&mut self, result: Result<(), JobError>) {
        self.saves.handle_done(self.cx.now, result.inspect_err(|error| self.out.disk_error(error)));
    }

    /// Takes each save as far as the disks, and the time that it has waited, allow.
    pub(super) fn review_saves(&mut self) {
        self.submissions.refuse_overdue(self.cx.now, &mut self.out);
        for (mut save, is_due) in self.saves.take(self.cx.now) {
            if is_due {
                save.effect = Effect::Accepted;
                self.keep_together_in_second(save.records(), save.notes());
                if save.ticket.is_some() {
                    self.retry_second();
                    save.release().into_iter().for_each(|release| self.spares.retry(release));
                }
            }
            if save.effect == Effect::Accepted && (save.urgency != Urgency::Guarded || self.is_synced(&save))
            {
                self.put_in_force(&mut save);
            }
            // Shore's records are out at sea from now on, whether or not its disk ever answers.
            let is_out = self.cx.id.is_shore() && save.is_in_force();
            if !save.announced && (save.has_ended() || is_out) {
                save.news.iter().for_each(|record| announce(&mut self.out, self.cx.id, record));
                save.announced = true;
            }
            if let Some((ticket, result)) = save.ticket.and_then(|it| Some((it, self.outcome(&save)?))) {
                self.out.push(Output::Submitted { ticket, result });
                save.ticket = None;
            }
            if save.ticket.is_some() || !save.has_ended() {
                self.saves.queue.push(save);
            }
        }
    }

    fn put_in_force(&mut self, save: &mut Save) {
        save.effect = Effect::InForce { since: self.cx.now };
        let news: Vec<_> = save.records().filter(|record| self.admit(record)).cloned().collect();
        save.news.extend(news);
        if let Some(release) = &save.delta {
            self.table.add(&mut self.out, release, 0..release.layout(Part::Delta).chunks());
        }
        save.notes().for_each(|note| self.out.notice(Notice::InForce(note.clone())));
    }

    /// Whether the save is synced in the data folder or the second place.
    fn is_synced(&self, save: &Save) -> bool {
        let records = save.records().chain(&save.known).map(|record| Kept::Record(record.bytes.clone()));
        let mut entries = records.chain(save.notes().cloned().map(Kept::Note));
        save.write == WriteState::Synced || entries.all(|entry| self.is_synced_in_second(&entry))
    }

    /// `None` while it is too soon to say.
    fn outcome(&self, save: &Save) -> Option<Result<(), Unconfirmed>> {
        if let WriteState::Refused(error) = &save.write {
            return Some(Err(Unconfirmed::Refused(format!(
                "could not save it, so nothing was done: {error}"
            ))));
        }
        let Effect::InForce { since } = save.effect else { return None };
        let silence = (self.cx.now - since >= timers::SYNC_TIMEOUT).then(|| Err(SILENT.into()));
        let data = match &save.write {
            WriteState::Synced => Ok(()),
            WriteState::Failed(error) => Err(error.clone()),
            _ => silence.clone()?,
        };
        if !self.second.exists {
            return Some(Unconfirmed::unless_in_both(data.clone(), data));
        }
        let second = match (self.outcome_in_second(save).or(silence)?, save.release()) {
            (Ok(()), Some(release)) => self.outcome_of_spare(release, since)?,
            (records, _) => records,
        };
        Some(Unconfirmed::unless_in_both(data, second))
    }

    /// Call while records wait for the disk. Nothing then moves forward or is cleared away, but a detector that has no
    /// sound, live model gets one.
    pub(super) fn fall_back_if_need_be(&mut self) {
        let in_need = self.tracks_with_ledgers().filter(|(track, ledger)| track.needs_a_fallback(ledger));
        let in_need = in_need.filter(|_| !self.cx.id.is_shore()).map(|(track, _)| track.name);
        for track in Vec::from_iter(in_need) {
            match self.head_start(track).filter(|&at| self.cx.now < at) {
                Some(at) => self.review_at = self.review_at.min(at),
                None => self.with_track(track, Track::fall_back),
            }
        }
    }

    /// Until when the revert waits, if the rollback of a version that the track's detector may have is synced in
    /// neither place.
    fn head_start(&self, track: TrackName) -> Option<Time> {
        let in_use = self.track(track).in_use(self.ledger_of(track));
        let in_use: Vec<_> = in_use.map(|release| (Some(track), Some(release.version))).collect();
        let unsaved = self.saves.unsaved_rollbacks().filter(|(rollback, _)| {
            in_use.contains(&(rollback.content.track(), rollback.content.version()))
                && !self.is_synced_in_second(&Kept::Record(rollback.bytes.clone()))
        });
        unsaved.map(|(_, since)| since + timers::ROLLBACK_HEAD_START).min()
    }
}
