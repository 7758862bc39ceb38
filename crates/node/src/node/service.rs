//! Keeps a boat's [`ServiceRecord`] up to date, and saved in both places. Nothing ever waits for it.

use bytes::Bytes;
use driftnet_base::Time;
use driftnet_store::{Contents, Job, Kept, ServiceRecord};

use super::Node;
use crate::timers;

pub(super) struct ServiceKeeper {
    record: ServiceRecord,
    bytes: Bytes,
    /// The serial number of the copy in the data folder, and of the one that is on its way there.
    saved: Option<u64>,
    saving: Option<u64>,
    retry_at: Time,
    /// A record in the second place alone would disown the data folder, so the boat's first goes to that folder first.
    may_be_copied: bool,
    /// If the second place has yet to answer: the serial number that its copy must beat.
    awaits_more_than: Option<u64>,
    /// The boat began with no record of its own, so another's in a second place that answers late still gives it duties.
    takes_duties: bool,
    /// The serial number of the first record that had the present pauses.
    pauses_since: u64,
}

impl ServiceKeeper {
    /// `None` at shore.
    pub fn new(now: Time, contents: &Contents) -> Option<Self> {
        let settled = contents.service.as_ref()?;
        let mut keeper = Self {
            record: settled.record.clone(),
            bytes: settled.record.encode(),
            saved: Some(settled.record.serial),
            saving: None,
            pauses_since: settled.record.serial,
            retry_at: now,
            may_be_copied: settled.was_found,
            takes_duties: contents.second_is_unread && !settled.was_found,
            awaits_more_than: contents.second_is_unread.then_some(settled.record.serial),
        };
        if settled.in_data.as_ref() != Some(&settled.record) {
            keeper.advance();
        }
        Some(keeper)
    }

    pub fn entry_for_second(&self) -> Option<Kept> {
        self.may_be_copied.then(|| Kept::Service(self.bytes.clone()))
    }

    pub fn handle_saved(&mut self, now: Time, is_saved: bool) {
        match (self.saving.take(), is_saved) {
            (serial, true) => (self.saved, self.may_be_copied) = (serial, true),
            (_, false) => self.retry_at = now + timers::HOLD_SAVE_RETRY,
        }
    }

    fn advance(&mut self) {
        self.record.serial = self.record.serial.wrapping_add(1);
        self.bytes = self.record.encode();
    }
}

impl Node {
    /// Takes up the orders that the boat's record had at the start.
    pub(super) fn resume_service(&mut self) {
        let saved = self.service.iter().flat_map(|keeper| &keeper.record.hold);
        saved.for_each(|saved| self.hold.recall(self.cx.now, self.ledgers.trust(), saved));
        let saved = self.service.as_ref().and_then(|keeper| keeper.record.air_order.as_ref());
        self.air_orders.recall(self.cx.now, self.ledgers.trust(), saved);
        self.recall_pauses(
            &self.service.as_ref().map(|keeper| keeper.record.pauses.clone()).unwrap_or_default(),
        );
        let tracks = self.service.as_ref().map(|keeper| keeper.record.tracks.clone()).unwrap_or_default();
        self.with_each_track(|track, _| {
            tracks.get(&track.name).into_iter().for_each(|it| track.resume_service(it))
        });
    }

    /// Whether the data folder has every pause and resume that the boat holds. Shore has its log for that.
    pub(super) fn has_saved_pauses(&self) -> bool {
        let is_saved =
            |it: &ServiceKeeper| !self.pauses.held.has_unsaved() && it.saved >= Some(it.pauses_since);
        self.service.as_ref().is_none_or(is_saved)
    }

    /// Takes a copy from the second place. If that was too slow at the start, it may have the later record.
    pub(super) fn recall_service(&mut self, copy: &ServiceRecord) {
        let Some(keeper) = &mut self.service else { return };
        if !keeper.record.has_the_owner_of(copy) {
            if keeper.takes_duties {
                self.with_each_track(|track, shared| {
                    copy.tracks.get(&track.name).into_iter().for_each(|it| track.inherit(shared, it))
                });
            }
            return;
        }
        if copy.serial > keeper.record.serial || copy.serial == keeper.record.serial && *copy != keeper.record
        {
            keeper.record.serial = copy.serial;
            keeper.advance();
        }
        if keeper.awaits_more_than.take().is_some_and(|serial| copy.serial > serial) {
            copy.hold.iter().for_each(|saved| self.hold.recall(self.cx.now, self.ledgers.trust(), saved));
            self.air_orders.recall(self.cx.now, self.ledgers.trust(), copy.air_order.as_ref());
            self.recall_pauses(&copy.pauses);
            self.with_each_track(|track, shared| {
                copy.tracks.get(&track.name).into_iter().for_each(|it| track.recall_service(shared, it))
            });
        }
    }

    pub(super) fn review_service(&mut self) {
        let (now, Some(keeper)) = (self.cx.now, &mut self.service) else { return };
        let mut has_changed = false;
        for track in &mut self.tracks {
            let service = track.service();
            if keeper.record.tracks.get(&track.name) != Some(&service) {
                keeper.record.tracks.insert(track.name, service);
                has_changed = true;
            }
        }
        if let Some(hold) = self.hold.take_unsaved(now) {
            (keeper.record.hold, has_changed) = (Some(hold), true);
        }
        if let Some(order) = self.air_orders.latest.take_unsaved(now) {
            (keeper.record.air_order, has_changed) = (Some(order), true);
        }
        if let Some(pauses) = self.pauses.held.take_unsaved().filter(|it| *it != keeper.record.pauses) {
            (keeper.record.pauses, has_changed) = (pauses, true);
            keeper.pauses_since = keeper.record.serial.wrapping_add(1);
        }
        if has_changed {
            keeper.advance();
        }
        if keeper.saved != Some(keeper.record.serial) && keeper.saving.is_none() && now >= keeper.retry_at {
            keeper.saving = Some(keeper.record.serial);
            self.out.job(Job::SaveServiceRecord(keeper.bytes.clone()));
        }
    }
}
