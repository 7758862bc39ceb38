//! One track's hold from shore. It is kept apart from the crew's own, so that neither can end the other.
//!
//! - A boat takes each order once, and no earlier one after it. The order's number is saved, so no replay renews a hold.
//! - The time left is counted on the boat's own clock. Shore's clock, in any later list, can only shorten it.
//! - The time left is saved as it runs down. A boat cannot tell how long it was off, so it goes on from there.
//! - Reports name the order only once no move to a newer version is under way, and it is saved with its version.
//! - The hold is saved in both places. Of two sound copies the later order counts, and then the one with less time left.
//! - With a damaged copy and no sound one, the boat holds itself for long enough that shore can send the order again.

use std::{cmp::Reverse, time::Duration};

use bytes::Bytes;
use driftnet_base::{Time, seconds};
use driftnet_release::{BoatId, Hash, Hold, MissingList, Public, Task, Trust, Version, role};
use driftnet_store::{Contents, Job, Mark, Reading};
use serde::{Deserialize, Serialize};

use super::AnswerTimer;
use crate::{
    ledger::Ledger,
    output::{Event, Outputs},
    timers,
};

/// The number of the hold that stands in for one which cannot be read. Every order of shore's outranks it.
const STAND_IN: u32 = 0;

#[derive(Default)]
pub(crate) struct ShoreHold(Option<Box<TakenHold>>);

struct TakenHold {
    order: HoldOrder,
    ends_at: Time,
    save_at: Time,
    /// The order that the disk has, and the one that it is being given.
    saved: Option<HoldOrder>,
    saving: Option<HoldOrder>,
    /// What the disk was last given.
    bytes: Option<Bytes>,
    /// Those bytes date from a switch, and so lack the version that it ended on.
    lacks_version: bool,
    began_on: Option<Version>,
    /// A newer version that the data folder has noted a load of since it saved the hold. A full disk takes that mark, but not
    /// the end of the hold, which must not then send the boat back.
    moved_to: Option<Version>,
    /// The order has come in this run, and no place is known to have had it before.
    is_new: bool,
    is_in_force: bool,
    answer_timer: AnswerTimer,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) struct HoldOrder {
    /// The rollout key that was in force. Numbers begin again under the next, since a thief may have used them up.
    key: Public<role::Rollout>,
    number: u32,
    hold: Hold,
}

impl HoldOrder {
    pub fn replaces(&self, other: &Self, trust: &Trust) -> bool {
        if self.key == other.key { self.number > other.number } else { self.key == trust.keys().rollout }
    }
}

impl ShoreHold {
    /// Takes up what an earlier run saved in the data folder.
    pub fn resume(now: Time, trust: &Trust, contents: &Contents) -> Self {
        let taken = match contents.hold.clone().parse(|bytes| decode(&bytes)) {
            Reading::Found(copy @ (order, _, began_on)) => {
                let loaded = contents
                    .marks
                    .iter()
                    .rfind(|(it, mark)| *mark == Mark::Loaded && !contents.must_not_run(it));
                let moved_to =
                    loaded.map(|(it, _)| it.version).filter(|&it| began_on.is_some_and(|on| it > on));
                TakenHold {
                    moved_to,
                    began_on: moved_to.or(began_on),
                    ..TakenHold::resumed(now, copy, Some(order))
                }
            }
            Reading::Absent => return Self(None),
            Reading::Unknown(_) => {
                let length_s = timers::UNREADABLE_HOLD.as_secs() as u32;
                let hold = Hold { track: None, since: u32::MAX, length_s };
                let order = HoldOrder { key: trust.keys().rollout, number: STAND_IN, hold };
                // A restart soon may yet read the file.
                TakenHold { save_at: now + timers::UNREAD_TIMEOUT, ..TakenHold::new(now, order, length_s) }
            }
        };
        Self(Some(Box::new(taken)))
    }

    /// The version that an earlier run saved with the hold, unless that has ended.
    pub fn began_on(&self, now: Time) -> Option<Version> {
        self.0.as_ref().filter(|taken| taken.ends_at > now)?.began_on
    }

    pub fn forget_beginning(&mut self) {
        self.0.iter_mut().for_each(|taken| taken.began_on = None);
    }

    pub fn save_again(&mut self, now: Time) {
        self.0.iter_mut().filter(|taken| taken.began_on.is_some()).for_each(|taken| taken.save_at = now);
    }

    /// Takes up what an earlier run saved in the second place. Returns whether that is the very order which this run has
    /// taken for a new one.
    pub fn recall(&mut self, now: Time, trust: &Trust, saved: &Bytes) -> bool {
        let Some(copy) = decode(saved) else { return false };
        let mut copy = TakenHold::resumed(now, copy, None);
        if let Some(own) = self.0.as_ref().filter(|own| own.order == copy.order) {
            (copy.moved_to, copy.began_on) = (own.moved_to, own.moved_to.or(copy.began_on));
        }
        if let Some(own) = self.0.as_mut().filter(|own| own.is_new && own.order == copy.order) {
            (own.is_new, own.began_on, own.save_at) = (false, copy.began_on, now);
            own.ends_at = own.ends_at.min(copy.ends_at);
            return true;
        }
        let rank = |TakenHold { order, ends_at, .. }: &TakenHold| {
            let is_in_force = order.key == trust.keys().rollout;
            (order.number != STAND_IN, is_in_force, order.number, Reverse(*ends_at))
        };
        if self.0.as_deref().is_none_or(|own| rank(own) < rank(&copy)) {
            let (saved, saving) = self.0.as_ref().map_or((None, None), |own| (own.saved, own.saving));
            self.0 = Some(Box::new(TakenHold { saved, saving, ..copy }));
        }
        false
    }

    pub fn last_saved(&self) -> Option<Bytes> {
        self.0.as_ref()?.bytes.clone()
    }

    pub fn ends_at(&self) -> Time {
        self.0.as_ref().map_or(Time(0), |taken| taken.ends_at)
    }

    pub fn is_in_force(&self) -> bool {
        self.0.as_ref().is_some_and(|taken| taken.is_in_force)
    }

    /// The number of the order that reports are to confirm.
    pub fn confirmed(&self) -> Option<u32> {
        let taken = self.0.as_ref().filter(|taken| taken.order.number != STAND_IN)?;
        (taken.is_in_force && taken.saved == Some(taken.order)).then_some(taken.order.number)
    }

    /// Follows shore's latest list. Returns whether the list shows that shore lacks this boat's confirmation.
    pub fn follow(
        &mut self,
        now: Time,
        boat: BoatId,
        out: &mut Outputs,
        ledger: &Ledger,
        list: &MissingList,
    ) -> bool {
        let orders = list.instructions.iter().filter(|it| it.is_for(boat)).filter_map(|it| match it.task {
            Task::Hold(hold) if hold.covers(ledger.track()) => Some((it, hold)),
            _ => None,
        });
        let latest = orders.max_by_key(|(instruction, _)| instruction.number);
        if let Some((instruction, hold)) = latest {
            self.take(
                now,
                out,
                HoldOrder { key: ledger.trust().keys().rollout, number: instruction.number, hold },
                list.clock,
            );
        }
        let Some(taken) = &mut self.0 else { return false };
        let by_shores_clock = now + seconds(taken.order.hold.left_s(list.clock).into());
        if by_shores_clock + timers::MIN_HOLD_SAVE_INTERVAL < taken.ends_at {
            taken.save_at = now;
        }
        taken.ends_at = taken.ends_at.min(by_shores_clock);
        latest.is_some_and(|(it, _)| {
            it.number == taken.order.number && taken.answer_timer.is_due(now, it, list)
        })
    }

    fn take(&mut self, now: Time, out: &mut Outputs, order: HoldOrder, clock: u32) {
        if self.0.as_ref().is_none_or(|it| it.order.key != order.key || it.order.number < order.number) {
            let left_s = order.hold.left_s(clock);
            self.replace(now, TakenHold::new(now, order, left_s));
            out.event(Event::HeardHold { seconds: left_s });
        }
    }

    /// The order and its end, unless it is for this track alone.
    pub(super) fn order_for_every_track(&self) -> Option<(HoldOrder, Time)> {
        let taken =
            self.0.as_ref().filter(|it| it.order.hold.track.is_none() && it.order.number != STAND_IN)?;
        Some((taken.order, taken.ends_at))
    }

    /// Takes an order that the boat has had for longer than this track. A stand-in may be for a later one, so it is never
    /// cut short.
    pub(super) fn adopt(&mut self, now: Time, trust: &Trust, order: HoldOrder, ends_at: Time) {
        let is_due = self.0.as_ref().is_none_or(|own| match own.order.number {
            STAND_IN => ends_at > own.ends_at,
            _ => order.replaces(&own.order, trust),
        });
        if is_due {
            self.replace(now, TakenHold { ends_at, ..TakenHold::new(now, order, 0) });
        }
    }

    fn replace(&mut self, now: Time, next: TakenHold) {
        let saving = self.0.as_ref().and_then(|it| it.saving);
        self.0 = Some(Box::new(TakenHold { saving, began_on: self.began_on(now), is_new: true, ..next }));
    }

    /// `halt` gives up any move to a newer version, and returns false if one has gone too far for that.
    pub fn review(
        &mut self,
        now: Time,
        out: &mut Outputs,
        began_on: Option<Version>,
        halt: impl FnOnce(&mut Outputs) -> bool,
    ) {
        let Some(taken) = &mut self.0 else { return };
        let left = taken.ends_at - now;
        if !taken.is_in_force && (left.is_zero() || halt(out)) {
            taken.is_in_force = true;
            if taken.bytes.as_ref().and_then(decode).is_some_and(|(.., named)| named < began_on) {
                (taken.lacks_version, taken.saved, taken.save_at) = (true, None, now);
            }
        }
        if now >= taken.save_at && taken.saving.is_none() {
            let began_on = if taken.is_in_force { began_on } else { taken.began_on };
            (taken.saving, taken.lacks_version) = (Some(taken.order), false);
            taken.save_at = next_save(now, left);
            let bytes = taken.bytes.insert(encode(taken.order, whole_seconds(left), began_on));
            out.job(Job::SaveHold(out.track, bytes.clone()));
        }
    }

    pub fn handle_saved(&mut self, now: Time, is_saved: bool) {
        let Some(taken) = &mut self.0 else { return };
        match (taken.saving.take(), is_saved) {
            (order, true) => taken.saved = order.filter(|_| !taken.lacks_version),
            (_, false) => taken.save_at = now + timers::HOLD_SAVE_RETRY,
        }
    }
}

impl TakenHold {
    fn resumed(now: Time, (order, left_s, began_on): SavedHold, saved: Option<HoldOrder>) -> Self {
        Self {
            saved,
            began_on,
            bytes: Some(encode(order, left_s, began_on)),
            ..Self::new(now, order, left_s)
        }
    }

    fn new(now: Time, order: HoldOrder, left_s: u32) -> Self {
        let ends_at = now + seconds(left_s.into());
        Self {
            order,
            ends_at,
            save_at: now,
            saved: None,
            saving: None,
            bytes: None,
            lacks_version: false,
            began_on: None,
            moved_to: None,
            is_new: false,
            is_in_force: false,
            answer_timer: AnswerTimer::default(),
        }
    }
}

/// When to save again a hold that has this long `left`.
pub(super) fn next_save(now: Time, left: Duration) -> Time {
    let interval = (left / 10).clamp(timers::MIN_HOLD_SAVE_INTERVAL, timers::MAX_HOLD_SAVE_INTERVAL);
    if left.is_zero() { Time::NEVER } else { now + interval }
}

pub(super) fn whole_seconds(left: Duration) -> u32 {
    left.as_secs_f64().ceil() as u32
}

/// A hash follows, since a number that rot had raised would make the boat refuse every later hold.
/// Version 0.2.0 ignores `began_on`.
pub(super) fn encode(order: HoldOrder, left_s: u32, began_on: Option<Version>) -> Bytes {
    let body = match began_on {
        Some(version) => postcard::to_stdvec(&(order, left_s, version)),
        None => postcard::to_stdvec(&(order, left_s)),
    };
    let body = body.expect("a Vec always has room");
    [&body[..], &Hash::of(&body).0].concat().into()
}

/// The order, the seconds that are left of it, and the version that the hold began on.
type SavedHold = (HoldOrder, u32, Option<Version>);

pub(super) fn decode(bytes: &Bytes) -> Option<SavedHold> {
    let (body, _) = bytes.split_last_chunk().filter(|(body, hash)| Hash::of(body).0 == **hash)?;
    let ((order, left_s), rest) = postcard::take_from_bytes(body).ok()?;
    Some((order, left_s, postcard::from_bytes(rest).ok()))
}
