//! The boats that a stage must include or leave out, and whether the stage has room for that.
//!
//! Every count is of the boats that are enrolled now. The share that an earlier stage was signed with was of another fleet.

use driftnet_release::{
    BitSet, BoatId, Roster, Stage,
    verdict::{MOST_TOSSES, cohort_size},
};

use super::{Picks, Refusal};

/// A version's picks, together with what earlier stages have settled.
pub(crate) struct Wishes {
    pub pinned: Vec<BoatId>,
    pub excluded: BitSet,
    staged: BitSet,
}

impl Wishes {
    pub fn of(picks: &Picks, roster: &Roster, earlier: &[Stage]) -> Result<Self, Refusal> {
        let [pinned, excluded] = picks.resolve(roster)?;
        let boats = || roster.boats.iter().map(|member| member.id);
        let is_staged = |boat| earlier.iter().any(|stage| stage.includes(boat));
        Ok(Self {
            excluded: excluded.into_iter().filter(|&boat| !is_staged(boat)).map(|boat| boat.0).collect(),
            staged: boats().filter(|&boat| is_staged(boat)).map(|boat| boat.0).collect(),
            pinned: pinned.into_iter().collect(),
        })
    }

    /// Refuses a new order that excludes a canary, since no stage can be taken back.
    pub fn check_exclusions(picks: &Picks, roster: &Roster, earlier: &[Stage]) -> Result<(), Refusal> {
        let [_, excluded] = picks.resolve(roster)?;
        for boat in roster.boats.iter().filter(|boat| excluded.contains(&boat.id)) {
            if let Some(stage) = earlier.iter().find(|it| it.percent < 100.0 && it.includes(boat.id)) {
                return Err(Refusal::StagedAlready { version: stage.version, name: boat.name.clone() });
            }
        }
        Ok(())
    }

    /// A pinned boat that none of the stages has as pinned, though they had room to say so.
    pub fn unsigned_pin(&self, earlier: &[Stage]) -> Option<BoatId> {
        let signed: BitSet = earlier.iter().flat_map(|it| it.plan.lots.pinned()).map(|it| it.0).collect();
        let is_covered = |boat: BoatId| {
            signed.contains(boat.0) || signed.len() >= MOST_TOSSES && self.staged.contains(boat.0)
        };
        self.pinned.iter().copied().find(|&boat| !is_covered(boat))
    }

    /// How many boats the earlier stages include.
    pub fn staged(&self) -> usize {
        self.staged.len()
    }

    /// The size that extra draws can bring a stage to. They never make it the last.
    pub fn most_canaries(&self, roster: &Roster) -> usize {
        roster.boats.len().saturating_sub(self.excluded.len().max(1))
    }

    pub fn check_room(&self, roster: &Roster, percent: f64) -> Result<(), Refusal> {
        let (fleet, size) = (roster.boats.len(), cohort_size(roster.boats.len(), percent));
        let newly_pinned = self.pinned.iter().filter(|boat| !self.staged.contains(boat.0)).count();
        let chosen = self.staged.len() + newly_pinned;
        if newly_pinned > 0 && chosen > size {
            return Err(Refusal::Overfull { size, chosen });
        }
        if percent < 100.0 && size + self.excluded.len() > fleet {
            return Err(Refusal::TooFewLeft { size });
        }
        Ok(())
    }
}
