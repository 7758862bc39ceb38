//! What the boats around a fallen one say of the cause, where no lot chose between them.

use crate::{
    Boat,
    constants::{MOST_ASKED_OTHERS, NEAREST, ONE_NEIGHBOURHOOD, STRUCK_ONE_IN, WITNESSES},
    standing::{Staged, Standings},
};

impl<'a> Standings<'a> {
    /// The nearest witnesses to each of a sample of these boats, by the positions that they report now. Empty unless most can
    /// be placed. Two boats with the very same position have no true fix.
    pub fn nearest_to(&self, fallen: &[&Staged], is_witness: impl Fn(&Boat) -> bool) -> Vec<&'a Boat<'a>> {
        let positions = self.scene.case.positions.iter();
        let placed = Vec::from_iter(positions.filter_map(|(id, at)| Some((self.scene.boat(*id)?, at))));
        let sample = fallen.iter().step_by(fallen.len().div_ceil(MOST_ASKED_OTHERS).max(1));
        let around = |it: &&Staged| {
            let (_, own) = placed.iter().find(|(boat, _)| boat.id == it.boat.id)?;
            let others = placed.iter().filter(|(boat, _)| boat.id != it.boat.id && is_witness(boat));
            let mut others = Vec::from_iter(others.map(|&(boat, at)| (own.square_distance_to(at), boat)));
            others.get(NEAREST)?;
            others.select_nth_unstable_by(NEAREST, |a, b| a.0.total_cmp(&b.0).then(a.1.id.cmp(&b.1.id)));
            others.truncate(NEAREST);
            others.iter().all(|(distance, _)| *distance > 0.0).then_some(others)
        };
        let found = Vec::from_iter(sample.clone().filter_map(around));
        let is_most = 2 * found.len() > sample.count();
        found.into_iter().flatten().filter(|_| is_most).map(|(_, boat)| boat).collect()
    }

    /// Drops those of these boats that fell together with the veterans on their part of the tour, which had soaked the release
    /// well. Weather that comes just after a switch looks like the release's doing, and so does any that comes during `check`,
    /// when a boat takes no samples. A small fleet is one part, and its veterans are already among the other boats.
    pub fn drop_falls_shared_by_veterans(&self, fallen: &mut Vec<&Staged>) {
        if self.scene.case.boats.len() <= ONE_NEIGHBOURHOOD {
            return;
        }
        let (places, soak_s) = (self.scene.places(), self.scene.plan.soak_s);
        let reach = (ONE_NEIGHBOURHOOD << (u8::BITS - 1)).div_ceil(self.scene.case.boats.len());
        let ran_s = |it: &Staged| self.ran_by_now_s(it.boat);
        let fell_s_ago = |it: &Staged| it.fall.map(|fall| ran_s(it).saturating_sub(fall.at_s));
        let veterans = self.present().filter(|it| it.has_soaked && it.fall.is_none_or(|it| it.at_s > soak_s));
        let mut veterans =
            Vec::from_iter(veterans.filter_map(|it| Some((usize::from(*places.get(it.boat.id)?), it))));
        veterans.sort_by_key(|&(place, _)| place);
        let has_company = |it: &Staged| {
            let (place, ago_s) = (usize::from(*places.get(it.boat.id)?), fell_s_ago(it)?);
            let [from, to] = [place.saturating_sub(reach), place + reach + 1]
                .map(|end| veterans.partition_point(|&(place, _)| place < end));
            let near = veterans[from..to].iter().map(|&(_, it)| it).filter(|it| ran_s(it) > ago_s + soak_s);
            // A veteran whose own baseline is of worse weather does not fall, but shows the loss since the other's.
            let fell_too = |other: &&Staged| {
                fell_s_ago(other).is_some_and(|it| it.abs_diff(ago_s) <= soak_s)
                    || other.stage < it.stage && self.shares_the_fall(other.boat.id, it)
            };
            Some(near.clone().filter(fell_too).count() >= WITNESSES.max(near.count().div_ceil(STRUCK_ONE_IN)))
        };
        fallen.retain(|it| has_company(it) != Some(true));
    }
}
