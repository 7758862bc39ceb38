//! Which boats a stage includes.
//!
//! A cohort has exactly the share that was asked for, rounded up, and every boat of the earlier ones. The rest
//! are drawn at even steps along a tour of the mesh, so each island gets its share. Each release draws its own
//! tour, so the same boats are not always the canaries. A boat chooses its place on the tour by the neighbour that it
//! names, so the lots come from a secret: no boat can know which places will be drawn.

use std::collections::{BTreeMap, BTreeSet};

use driftnet_release::{BitSet, BoatId, Hash, Roster};
use serde::{Deserialize, Serialize};

use crate::{FEWEST_CANARIES, Refusal, ReportTable, report_table::Heard};
use driftnet_base::{Time, UNREACHABLE};

/// The most boats that shore adds to a stage in doubt, at once and in all.
const MOST_AT_ONCE: usize = 8;
const MOST_ADDED: usize = 24;

/// The operator's wishes, by name, for stages below 100%.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Picks {
    pub pin: Vec<String>,
    pub exclude: Vec<String>,
}

pub(crate) struct Draw<'a> {
    /// Differs from release to release, and only shore can work it out.
    pub secret: [u8; 32],
    pub roster: &'a Roster,
    pub reports: &'a ReportTable,
    pub now: Time,
}

/// How many boats are in `percent` of a fleet.
pub fn cohort_size(fleet: usize, percent: f64) -> usize {
    // The allowance keeps an exact share such as 1.1% of 1,000 from rounding up to 12.
    ((percent * fleet as f64 / 100.0 - 1e-9).ceil() as usize).max(1)
}

/// The percent that puts a few more boats beside a stage in doubt: half as many again, within limits. `None` if it
/// has grown enough since the `planned` stage, or if one more boat would make it the `next`.
pub fn a_few_more(fleet: usize, percent: f64, planned: f64, next: f64) -> Option<f64> {
    let [boats, planned, next] = [percent, planned, next].map(|percent| cohort_size(fleet, percent));
    let most = (planned + planned.min(MOST_ADDED)).max(FEWEST_CANARIES).min(next - 1);
    let wider = most.min(boats + (boats / 2).clamp(1, MOST_AT_ONCE));
    // Rounded down to two decimals, which still rounds up to that many boats.
    (wider > boats).then(|| (wider * 10_000 / fleet) as f64 / 100.0)
}

impl Picks {
    /// The pinned boats and the excluded ones.
    pub(crate) fn resolve(&self, roster: &Roster) -> Result<[BTreeSet<BoatId>; 2], Refusal> {
        if let Some(both) = self.pin.iter().find(|name| self.exclude.contains(name)) {
            return Err(Refusal::PinnedAndExcluded(both.clone()));
        }
        let find = |name: &String| {
            let member = roster.boats.iter().find(|boat| boat.name == *name);
            member.map(|boat| boat.id).ok_or_else(|| Refusal::NoSuchBoat(name.clone()))
        };
        let all = |names: &[String]| names.iter().map(find).collect::<Result<_, _>>();
        Ok([all(&self.pin)?, all(&self.exclude)?])
    }
}

impl Draw<'_> {
    pub fn cohort(&self, percent: f64, mut cohort: BitSet, picks: &Picks) -> Result<BitSet, Refusal> {
        let (size, [pinned, excluded]) =
            (cohort_size(self.roster.boats.len(), percent), picks.resolve(self.roster)?);
        let boats = || self.roster.boats.iter().map(|boat| boat.id);
        pinned.iter().for_each(|boat| _ = cohort.insert(boat.0));
        let chosen = boats().filter(|boat| cohort.contains(boat.0)).count();
        let mut wanted = match size.checked_sub(chosen) {
            None if !pinned.is_empty() => return Err(Refusal::Overfull { size, chosen }),
            wanted => wanted.unwrap_or(0),
        };
        let mut tiers = BTreeMap::<Heard, Vec<BoatId>>::new();
        for boat in boats().filter(|boat| !cohort.contains(boat.0) && !excluded.contains(boat)) {
            tiers.entry(self.reports.heard(boat, self.now)).or_default().push(boat);
        }
        for mut tier in tiers.into_values() {
            tier.sort_by_cached_key(|&boat| self.way_out(boat));
            let (count, start) = (wanted.min(tier.len()), self.lot(BoatId::SHORE) as usize % tier.len());
            (0..count).for_each(|step| _ = cohort.insert(tier[(start + step * tier.len()) / count].0));
            wanted -= count;
        }
        if wanted > 0 { Err(Refusal::TooFewLeft { size }) } else { Ok(cohort) }
    }

    /// The lots of the boats from shore out to this one. In this order, boats behind one strait lie together.
    fn way_out(&self, boat: BoatId) -> Vec<u64> {
        let inward = |&boat: &BoatId| self.reports.report(boat)?.neighbours.first().copied();
        let way = std::iter::successors(Some(boat), inward).take(UNREACHABLE.into());
        let mut lots: Vec<_> = way.map(|boat| self.lot(boat)).collect();
        lots.reverse();
        lots
    }

    /// A boat's place in this release's random order.
    fn lot(&self, boat: BoatId) -> u64 {
        Hash::of(&[&self.secret[..], &boat.0.to_le_bytes()].concat()).short()
    }
}
