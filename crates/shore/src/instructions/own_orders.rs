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

use super::{
    Holds,
    holds::{has_confirmed, latest_holds, left_s},
    numbers::{date_of_an_order, is_from_a_backup},
};
use crate::{
    context::{Context, TrackFacts},
    log::{AuditAction, Entry, StandingHold},
    orders::Addressees,
};

/// The audit log names the boats of an order of shore's own if they are no more than this.
const MOST_NAMED: usize = 8;

/// The boats that are due to be given one hold again, on the track that it is to have.
struct Due {
    standing: StandingHold,
    track: Option<TrackName>,
    boats: BitSet,
}

/// A hold that shore is to enter by itself.
pub(crate) struct OwnOrder {
    pub action: AuditAction,
    /// The number of the operator's order.
    repeats: u32,
    is_outnumbered: bool,
}

impl OwnOrder {
    /// Takes the entry as it would be for an order of the operator's.
    pub fn amend(&self, entry: &mut Entry) {
        entry.basis.obeyed.take_if(|_| !self.is_outnumbered);
        entry.basis.counted.iter_mut().for_each(|it| it.repeats = Some(self.repeats));
    }
}

impl Holds {
    /// The hold to give again next. `is_proven` says that shore has shown that it lacks no order.
    pub fn next_own_order(&self, cx: &Context, tracks: &[TrackFacts], is_proven: bool) -> Option<OwnOrder> {
        let Due { standing, track, boats } = self.next_due(cx, tracks, is_proven)?;
        let length_s = left_s(cx, &standing);
        // With the old date, an end gets the log's very next number, and so stays below those of any lost orders.
        let since = if length_s == 0 { standing.hold.since } else { date_of_an_order(cx) };
        let why = if length_s == 0 && standing.hold.length_s > 0 { ", as its time was up" } else { " again" };
        let is_outnumbered = cx.node.ledgers().iter().any(|ledger| {
            boats.iter().any(|boat| self.is_outnumbered(cx, ledger.track(), BoatId(boat), &standing))
        });
        let (whom, hold) = (names_of(cx, &boats) + why, Hold { track, since, length_s });
        Some(OwnOrder {
            action: AuditAction::Held { whom, hold, boats },
            repeats: standing.first_number(),
            is_outnumbered,
        })
    }

    /// The newest hold goes first.
    fn next_due(&self, cx: &Context, tracks: &[TrackFacts], is_proven: bool) -> Option<Due> {
        cx.state.instructions.latest_hold()?;
        let mut due = BTreeMap::<_, (StandingHold, BTreeMap<_, BitSet>)>::new();
        let mut left_out = BTreeSet::new();
        for &facts in tracks {
            let (track, roster) = (facts.name, facts.roster());
            for (boat, standing) in latest_holds(cx, track) {
                if roster.get(boat).is_none() {
                    continue;
                }
                if self.is_outnumbered(cx, track, boat, &standing)
                    || self.is_due(facts, boat, &standing, is_proven)
                {
                    let (_, by_track) = due.entry(standing.number).or_insert((standing, BTreeMap::new()));
                    by_track.entry(track).or_default().insert(boat.0);
                } else {
                    left_out.insert((standing.number, boat));
                }
            }
        }
        let (number, (standing, mut by_track)) = due.pop_last()?;
        let later = cx.state.instructions.boats_held_after(number);
        let is_due_everywhere =
            |&boat: &u16| !later.contains(boat) && !left_out.contains(&(number, BoatId(boat)));
        let whole: BitSet = by_track.values().flat_map(BitSet::iter).filter(is_due_everywhere).collect();
        if whole.is_empty() {
            by_track.pop_first().map(|(track, boats)| Due { standing, track: Some(track), boats })
        } else {
            Some(Due { standing, track: standing.hold.track, boats: whole })
        }
    }

    fn is_due(&self, track: TrackFacts, boat: BoatId, standing: &StandingHold, is_proven: bool) -> bool {
        let cx = track.cx;
        let needs_new_keys =
            !self.is_under_these_keys(cx, standing) && !has_confirmed(track.reports, boat, standing);
        let is_needed = needs_new_keys
            || match standing.counted {
                Some(_) => standing.hold.length_s > 0 && left_s(cx, standing) == 0,
                // The command of an earlier release may be waiting for the answers to one that is new.
                None => left_s(cx, standing) > 0 && !self.is_of_this_run(standing),
            };
        let is_the_latest = is_proven && !is_from_a_backup(cx, standing);
        is_needed
            && match self
                .report_since_the_loss(track, boat, standing)
                .map(|it| it.health.shore_hold <= Some(standing.number))
            {
                Some(true) => true,
                // The higher number may be that of a thief, whom the rotation has shut out.
                Some(false) => is_the_latest && needs_new_keys,
                None => is_the_latest,
            }
    }
}

fn names_of(cx: &Context, boats: &BitSet) -> String {
    if boats.len() > MOST_NAMED {
        return format!("{} boats", boats.len());
    }
    let enrolled = cx.credentials.roster.ever_enrolled(cx.trust());
    let names = enrolled.filter(|it| boats.contains(it.id.0)).map(|it| it.name.clone()).collect();
    Addressees { names, ..Addressees::default() }.to_string()
}
