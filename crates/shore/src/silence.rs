//! Which staged boats are silent, so that their last word cannot outvote the boats that are unhealthy.
//!
//! A boat with no news says nothing, so shore has to ask. A boat is silent once it has had time to answer and has
//! not, though boats that are unhealthy have got through all along. So a shore that is cut off finds nobody silent.

use std::{collections::BTreeMap, time::Duration};

use driftnet_base::{Time, seconds};
use driftnet_release::BoatId;

use crate::{Observation, ReportTable, poll::ASKED, verdict::FLOODED};

/// A boat is asked once it has not been heard for this long. Canaries report more often unasked.
pub(crate) const ASK_AFTER: Duration = seconds(90);

#[derive(Clone, Default)]
pub(crate) struct Silence {
    /// The boats that have not answered, and when each was first asked.
    asked: BTreeMap<BoatId, Time>,
    /// Those to name in the next missing-report list.
    pub asking: Vec<BoatId>,
}

impl Silence {
    /// Marks the boats that are silent, and asks more of them if it should `go_on`.
    pub fn review(
        &mut self,
        now: Time,
        observations: &mut [Observation],
        reports: &ReportTable,
        go_on: bool,
    ) {
        let quiet = |boat| reports.silence(boat, now).unwrap_or(Duration::MAX);
        let mut staged: Vec<_> = observations.iter_mut().filter(|it| it.is_staged()).collect();
        let last_alarm = staged.iter().filter(|it| it.is_unhealthy()).map(|it| quiet(it.boat)).min();
        let gets_through = last_alarm.is_some_and(|quiet| quiet < FLOODED);
        self.asked.retain(|&boat, &mut at| gets_through && quiet(boat) > now - at);
        for observation in &mut staged {
            let asked = self.asked.get(&observation.boat).zip(last_alarm);
            observation.silent = asked.is_some_and(|(&at, last_alarm)| now - at >= last_alarm + FLOODED);
        }

        staged.retain(|it| go_on && !it.silent && quiet(it.boat) >= ASK_AFTER);
        // One boat that is unhealthy is asked too, if none has been heard, to show that reports get through.
        let accuser = staged.iter().find(|it| it.is_unhealthy() && last_alarm >= Some(ASK_AFTER));
        let mut rest: Vec<_> = staged.iter().filter(|it| !it.is_unhealthy()).map(|it| it.boat).collect();
        rest.sort_by_key(|boat| !self.asked.contains_key(boat));
        self.asking = accuser.map(|it| it.boat).into_iter().chain(rest).take(ASKED).collect();
        // A boat that is no longer named has stopped trying, so its time to answer begins again.
        let is_silent = |boat| observations.iter().any(|it| it.boat == boat && it.silent);
        self.asked.retain(|&boat, _| self.asking.contains(&boat) || is_silent(boat));
        self.asking.iter().for_each(|&boat| _ = self.asked.entry(boat).or_insert(now));
    }
}
