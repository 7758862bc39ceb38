//! The holds that shore enters by itself. Each stands in for one of the operator's, with the time that is left of that.
//!
//! | Shore gives a hold again | Because |
//! |---|---|
//! | When its time is up, with no length | A boat that was off has counted less. |
//! | After a rotation, to the boats that lack it | Shore lists only holds that were entered under the keys in force. |
//! | When its number turns out to be used up | The boat would ignore it. |
//! | When the log has it only as a date | A fast clock in shore's lists would end it. |
//!
//! Such an order needs a majority, as the operator's does, so a shore that is cut off cannot give one.
//!
//! Invariant: it takes the place of no later order, whether that is on another track or the log has lost it.

use std::collections::{BTreeMap, BTreeSet};

use driftnet_release::{BitSet, BoatId, Hold, TrackName};

use super::holds::has_confirmed;
use crate::{
    log::{AuditAction, Proposal, StandingHold},
    orders::Addressees,
    reports::ReportTable,
    shore::Shore,
};

/// The audit log names the boats of an order of shore's own if they are no more than this.
const MOST_NAMED: usize = 8;

/// The boats that are due to be given one hold again, on the track that it is to have.
struct Due {
    standing: StandingHold,
    track: Option<TrackName>,
    boats: BitSet,
}

impl Shore {
    /// Call only while nothing is being saved, and shore may steer.
    pub(crate) fn give_a_hold_again(&mut self) {
        let Some(Due { standing, track, boats }) = self.next_due() else { return };
        let length_s = self.left_s(&standing);
        // With the old date, an end gets the log's very next number, and so stays below those of any lost orders.
        let since = if length_s == 0 { standing.hold.since } else { self.date_of_an_order() };
        let why = if length_s == 0 && standing.hold.length_s > 0 { ", as its time was up" } else { " again" };
        let is_outnumbered = self.node.ledgers().iter().any(|ledger| {
            boats.iter().any(|boat| self.is_outnumbered(ledger.track(), BoatId(boat), &standing))
        });
        let (whom, hold) = (self.names_of(&boats) + why, Hold { track, since, length_s });
        let mut entry = self.entry(self.newest_version(), AuditAction::Held { whom, hold, boats }, None);
        entry.basis.obeyed.take_if(|_| !is_outnumbered);
        entry.basis.counted.iter_mut().for_each(|it| it.repeats = Some(standing.first_number()));
        self.append(None, Proposal { entry, record: None, ticket: None });
    }

    /// The newest hold goes first.
    fn next_due(&self) -> Option<Due> {
        self.state.instructions.latest_hold()?;
        let mut due = BTreeMap::<_, (StandingHold, BTreeMap<_, BitSet>)>::new();
        let mut left_out = BTreeSet::new();
        let is_proven = self.check_proof().is_ok() && self.awaited_witnesses().is_none();
        for (track, roster, reports) in self.every_track() {
            for (boat, standing) in self.latest_holds(track) {
                if roster.get(boat).is_none() {
                    continue;
                }
                if self.is_outnumbered(track, boat, &standing)
                    || self.is_due(reports, boat, &standing, is_proven)
                {
                    let (_, by_track) = due.entry(standing.number).or_insert((standing, BTreeMap::new()));
                    by_track.entry(track).or_default().insert(boat.0);
                } else {
                    left_out.insert((standing.number, boat));
                }
            }
        }
        let (number, (standing, mut by_track)) = due.pop_last()?;
        let later = self.state.instructions.boats_held_after(number);
        let is_due_everywhere =
            |&boat: &u16| !later.contains(boat) && !left_out.contains(&(number, BoatId(boat)));
        let whole: BitSet = by_track.values().flat_map(BitSet::iter).filter(is_due_everywhere).collect();
        if whole.is_empty() {
            by_track.pop_first().map(|(track, boats)| Due { standing, track: Some(track), boats })
        } else {
            Some(Due { standing, track: standing.hold.track, boats: whole })
        }
    }

    fn is_due(&self, reports: &ReportTable, boat: BoatId, standing: &StandingHold, is_proven: bool) -> bool {
        let needs_new_keys = !self.is_under_these_keys(standing) && !has_confirmed(reports, boat, standing);
        let is_needed = needs_new_keys
            || match standing.counted {
                Some(_) => standing.hold.length_s > 0 && self.left_s(standing) == 0,
                // The command of an earlier release may be waiting for the answers to one that is new.
                None => self.left_s(standing) > 0 && !self.is_of_this_run(standing),
            };
        let is_the_latest = is_proven && !self.is_from_a_backup(standing);
        is_needed
            && match self
                .report_since_the_loss(reports, boat, standing)
                .map(|it| it.health.shore_hold <= Some(standing.number))
            {
                Some(true) => true,
                // The higher number may be that of a thief, whom the rotation has shut out.
                Some(false) => is_the_latest && needs_new_keys,
                None => is_the_latest,
            }
    }

    fn names_of(&self, boats: &BitSet) -> String {
        if boats.len() > MOST_NAMED {
            return format!("{} boats", boats.len());
        }
        let enrolled = self.credentials.roster.ever_enrolled(self.node.ledger().trust());
        let names = enrolled.filter(|it| boats.contains(it.id.0)).map(|it| it.name.clone()).collect();
        Addressees { names, ..Addressees::default() }.to_string()
    }
}
