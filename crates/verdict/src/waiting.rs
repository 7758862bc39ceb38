//! How a stage bears with boats that wait for a safe moment to switch.
//!
//! It is not late while it needs them, however long that is. Only a doubt has shore draw others in their place, since the
//! next boats would most likely wait for the same dusk, and then all switch together.

use driftnet_base::BoatId;

use crate::{
    Boat, Runs,
    case::Scene,
    constants::{ANSWER_TIMEOUT_S, AWAY_AFTER_S, WITNESSES},
    healthy::is_nearly_all,
    standing::{Staged, Standings},
};

/// The boats, with only those left waiting that the release has staged, and that are in contact. A boat that fell silent as it
/// tried the release is evidence, whatever kept it from that when it last reported.
pub fn still_waiting<'a>(scene: &Scene<'a>) -> Vec<Boat<'a>> {
    let waits = |boat: &Boat| scene.staging(boat.id).is_some() && scene.unheard_s(boat) < AWAY_AFTER_S;
    let listeners = scene.listeners();
    let has_died = |boat: &Boat| {
        scene.staging(boat.id).is_some()
            && scene.witnesses(boat, &listeners) >= WITNESSES
            && scene.answers_for(boat)
    };
    let read = |boat: &Boat<'a>| match boat.runs {
        Runs::Waiting | Runs::Held | Runs::Unknown if has_died(boat) => Boat { runs: Runs::Older, ..*boat },
        Runs::Waiting if !waits(boat) => Boat { runs: Runs::Older, ..*boat },
        _ => *boat,
    };
    scene.case.boats.iter().map(read).collect()
}

impl Standings<'_> {
    /// How long ago the last boat switched that had waited, and that the stage cannot do without. Zero while one still waits.
    pub fn since_the_wait_s(&self, pinned: impl Iterator<Item = BoatId>) -> Option<u32> {
        let was_put_off = |it: &&Staged| {
            let signed_at = self.scene.stages[it.stage].plan.signed_at;
            it.boat.runs == Runs::This && it.boat.measurements.is_some_and(|it| it.was_put_off(signed_at))
        };
        let switched = self.present().filter(was_put_off).map(|it| (self.ran_by_now_s(it.boat), it.boat.id));
        let mut boats = Vec::from_iter(self.waiting.iter().map(|boat| (0, boat.id)).chain(switched));
        boats.sort_unstable();
        let all = self.strength();
        let spared = (1..=boats.len()).take_while(|&missing| is_nearly_all(all - missing, all)).count();
        let pinned = pinned.filter_map(|id| boats.iter().find(|it| it.1 == id));
        boats.get(spared).into_iter().chain(pinned).map(|it| it.0).min()
    }

    /// Whether no more evidence is on its way: the boats that could switch have done so, and have had their soak.
    pub fn has_stalled(&self, since_signed_s: u32) -> bool {
        let soak_s = self.scene.plan.soak_s;
        let is_soaking = |it: &Staged| it.boat.runs == Runs::This && self.ran_by_now_s(it.boat) < soak_s;
        since_signed_s >= ANSWER_TIMEOUT_S.min(soak_s) && !self.present().any(is_soaking)
    }

    /// Whether half of the boats that have tried the release have been down for a soak, and weather does not explain that.
    pub fn have_the_first_fallen(&self) -> bool {
        let tried = self.staged.iter().filter(|it| it.boat.runs != Runs::Older).count();
        2 * self.long_fallen().count() >= tried.max(1) && !self.others_show_weather()
    }
}
