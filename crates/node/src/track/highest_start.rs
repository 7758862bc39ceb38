//! The newest version that a held boat may start its detector on. The daemon, `guard` and `recover` all go by this.
//!
//! An old copy of either place may name loads that the boat had fallen past when its hold began. To go back to one is a move
//! forward, so it waits for the end of the hold.

use driftnet_base::{BoatId, Time};
use driftnet_release::{TrackName, Version};
use driftnet_store::{Contents, Kept};

use super::CrewsHold;
use crate::{
    instructions::{BoatsHold, ShoreHold},
    timers::MIN_HOLD_SAVE_INTERVAL,
};

/// A held boat can only have fallen, so of two holds the later began on the older version.
pub(super) fn highest_start(now: Time, crews: CrewsHold, shores: &ShoreHold) -> Option<Version> {
    let holds = [(crews.left, crews.began_on), (shores.ends_at() - now, shores.began_on(now))];
    // A hold that was saved with only moments left may have ended since, and the load may be the later of the two.
    let lasting = holds.into_iter().filter(|&(left, _)| left > 2 * MIN_HOLD_SAVE_INTERVAL);
    lasting.filter_map(|(_, began_on)| began_on).min()
}

/// Sets [`Contents::highest_start`] on each track, for a command that has no node. It takes up shore's holds as a node would.
pub fn heed_saved_holds(contents: &mut Contents, boat: BoatId, crews_hold: impl Fn(TrackName) -> CrewsHold) {
    let (now, trust, mut on_the_boat) = (Time(0), &contents.trust, BoatsHold::default());
    let in_record = contents.service.iter().flat_map(|settled| &settled.record.hold);
    in_record.for_each(|saved| on_the_boat.recall(now, trust, saved));
    let resume = |of_track: &Contents| {
        let mut hold = ShoreHold::resume(now, trust, of_track);
        for entry in &contents.holds_in_second {
            if let Kept::Hold(track, saved, of) = entry
                && (*track, *of) == (of_track.factory.track(), boat)
            {
                hold.recall(now, trust, saved);
            }
        }
        on_the_boat.learn_from(now, trust, &hold);
        (of_track.factory.track(), hold)
    };
    let holds = Vec::from_iter(contents.of_each_track().map(resume));
    let highest = Vec::from_iter(holds.into_iter().map(|(track, mut hold)| {
        on_the_boat.bind(now, trust, &mut hold);
        highest_start(now, crews_hold(track), &hold)
    }));
    contents.highest_start = highest[0];
    contents.tracks.iter_mut().zip(&highest[1..]).for_each(|(track, &it)| track.highest_start = it);
}
