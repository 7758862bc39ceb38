//! The boats that a stage must include or leave out, and whether the stage has room for that.

use driftnet_release::{BitSet, BoatId, Roster, Stage, verdict::cohort_size};

use super::{Picks, Refusal};

/// The operator's picks for one stage, together with what earlier stages have settled.
pub(crate) struct Wishes {
    pub pinned: Vec<BoatId>,
    /// An exclusion lasts through every stage below 100%, unless the operator pins the boat.
    pub excluded: BitSet,
    staged: BitSet,
}

impl Wishes {
    pub fn of(picks: &Picks, roster: &Roster, earlier: &[Stage]) -> Result<Self, Refusal> {
        let [pinned, newly_excluded] = picks.resolve(roster)?;
        let boats = || roster.boats.iter().map(|member| member.id);
        let is_staged = |boat| earlier.iter().any(|stage| stage.includes(boat));
        let is_excluded =
            |boat| newly_excluded.contains(&boat) || earlier.iter().any(|it| it.excluded.contains(boat.0));
        let excluded =
            boats().filter(|&boat| is_excluded(boat) && !pinned.contains(&boat) && !is_staged(boat));
        Ok(Self {
            excluded: excluded.map(|boat| boat.0).collect(),
            staged: boats().filter(|&boat| is_staged(boat)).map(|boat| boat.0).collect(),
            pinned: pinned.into_iter().collect(),
        })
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
