//! Lasting falls beside steady neighbours, which accuse a release even once those neighbours run it too.
//!
//! No lot chose the two sides, so chance cannot be reckoned. Instead the falls must follow the release in a way that weather
//! does not: they came with each boat's own switch, or they lie scattered, or they struck most of a stage, or half the fleet.

use driftnet_base::{BitSet, BoatId, BoatMap};

use crate::{
    Boat, Toss,
    constants::{
        CLUMPING, FEWEST_ACCUSING, FEWEST_HELD, FEWEST_SCATTERED, LASTING_FALLS_ONE_IN, LASTING_S,
        ONE_NEIGHBOURHOOD, SHORTEST_LEAD_S, WINDOW_SLOTS, WITNESSES,
    },
    odds::median,
    plain::{Falls, Sides},
    standing::{Fall, Staged, Standings},
};

impl<'a> Standings<'a> {
    /// What the plain rule makes of such falls, once few boats may be left on the old version.
    pub fn lasting_falls(&self) -> Option<Falls<'a>> {
        let scene = self.scene;
        let lasting: Vec<_> = self.staged.iter().filter(|it| it.has_a_lasting_fall()).collect();
        if !self.may_lack_controls() || lasting.len() < FEWEST_ACCUSING {
            return None;
        }
        let fleet = self.strength();
        let is_small = scene.case.boats.len() <= ONE_NEIGHBOURHOOD;
        let part =
            |test: &dyn Fn(&Staged) -> bool| Vec::from_iter(lasting.iter().copied().filter(|it| test(it)));
        let mut sides = Vec::new();

        let enough = scene.case.boats.len() / LASTING_FALLS_ONE_IN + 1;
        let mut at_switch = part(&|it| self.fell_as_it_switched(it));
        if at_switch.len() >= enough {
            self.drop_falls_shared_by_veterans(&mut at_switch);
        }
        let ids: BitSet = at_switch.iter().map(|it| it.boat.id.0).collect();
        if at_switch.len() >= enough && self.are_beside_steady_boats(&at_switch, &ids, true) {
            // An island that comes late has baselines of its own weather, and no other boat has.
            let side = self.against_the_rest(at_switch, fleet, enough, |it| ids.contains(it.boat.id.0));
            sides.push(Sides { is_makeshift: true, ..side });
        }
        if lasting.len() >= enough.max(FEWEST_SCATTERED)
            && !self.others_show_weather()
            && let Some(spared) = self.spared_among(&lasting)
        {
            let side = self.against_the_rest(lasting.clone(), fleet, enough, Staged::has_a_lasting_fall);
            sides.push(Sides { others: self.sample(spared), ..side });
        }
        for stage in 0..scene.planned {
            // Only the boats that were drawn count. Pinned ones may be neighbours, and share a squall.
            let pinned = scene.stages[..=stage].iter().flat_map(|it| it.plan.lots.pinned());
            let pinned: BitSet = pinned.map(|boat| boat.0).collect();
            let size = scene.stages[stage].boats.map_or(usize::MAX, BitSet::len).saturating_sub(pinned.len());
            let fallen = part(&|it| it.stage <= stage && !pinned.contains(it.boat.id.0));
            if fallen.len() > size / 2 && self.are_beside_steady_boats(&fallen, &BitSet::default(), true) {
                sides.push(self.against_the_rest(fallen, size, size / 2 + 1, |it| it.stage <= stage));
            }
        }
        let half = (fleet + self.elsewhere()).div_ceil(2);
        // A storm over the whole fleet often spares a few boats.
        let spared = self.scene.boats().count() - self.down();
        if lasting.len() >= half
            && spared >= FEWEST_ACCUSING.max(half.div_ceil(2))
            && (is_small || self.are_beside_steady_boats(&lasting, &BitSet::default(), false))
            && !self.others_show_weather()
        {
            sides.push(self.against_the_rest(lasting.clone(), fleet, half, Staged::has_a_lasting_fall));
        }
        sides.retain(|it| !it.others.is_empty());
        self.strongest(&sides)
    }

    /// The boats whose falls may have lasted by now. A boat speaks only when its scores change, so shore must ask them.
    pub fn may_have_lasted(&self) -> impl Iterator<Item = &'a Boat<'a>> {
        let is_due = |it: &&Staged| {
            let is_old = |fall: Fall| {
                fall.is_clear() && self.ran_by_now_s(it.boat).saturating_sub(fall.at_s) >= LASTING_S
            };
            it.fall.is_some_and(is_old) && !it.has_a_lasting_fall()
        };
        let could_recall = self.may_lack_controls()
            && (FEWEST_ACCUSING..self.scene.boats().count()).contains(&self.down())
            && !self.others_show_weather();
        self.staged.iter().filter(move |it| could_recall && is_due(it)).map(|it| it.boat)
    }

    /// The last stage uses up the controls, and so does a stage that is widened again and again.
    fn may_lack_controls(&self) -> bool {
        self.scene.is_last() || self.scene.plan.lots.is_extra
    }

    /// Whether the boats of earlier stages fell earlier, by about as much as they had switched earlier. A storm does not know
    /// the stages. It can look scattered, though, since boats move, and mates on the tour need not be close.
    fn fell_at_one_age(&self, fallen: &[&Staged]) -> bool {
        let age_and_ago_s = |side: &[&Staged]| {
            let age_s = |it: &&Staged| it.fall.map_or(0.0, |fall| f64::from(fall.at_s));
            let ago_s = |it: &&Staged| f64::from(self.ran_by_now_s(it.boat)) - age_s(it);
            (side.len() >= WITNESSES)
                .then(|| (median(side.iter().map(age_s)), median(side.iter().map(ago_s))))
        };
        (0..self.scene.planned).any(|stage| {
            let (earlier, later): (Vec<_>, Vec<_>) = fallen.iter().copied().partition(|it| it.stage <= stage);
            age_and_ago_s(&earlier).zip(age_and_ago_s(&later)).is_some_and(|(earlier, later)| {
                let lead_s = earlier.1 - later.1;
                lead_s >= SHORTEST_LEAD_S && lead_s > 2.0 * (earlier.0 - later.0).abs()
            })
        })
    }

    /// The mates of these boats that have not fallen, if the falls lie scattered. Weather strikes neighbours together, so
    /// in a storm the mate of a fallen boat is down far more often than any other boat. Mates on the tour will do if the
    /// falls came at one age. Otherwise it takes the boats that are nearest now, and a holdback that could show another cause.
    fn spared_among(&self, fallen: &[&Staged]) -> Option<Vec<&'a Boat<'a>>> {
        let mut mates = if self.fell_at_one_age(fallen) {
            let groups = self.smallest_groups();
            Vec::from_iter(fallen.iter().flat_map(|it| self.mates(&groups, it)))
        } else if self.others.len() >= FEWEST_HELD {
            self.nearest_to(fallen, |_| true)
        } else {
            return None;
        };
        let down = self.boats_down();
        let share = mates.iter().filter(|it| down.contains(it.id.0)).count() as f64 / mates.len() as f64;
        let usual = self.down() as f64 / self.present().count() as f64;
        mates.retain(|it| !down.contains(it.id.0));
        mates.sort_unstable_by_key(|it| it.id);
        mates.dedup_by_key(|it| it.id);
        (share < (usual + CLUMPING).min(0.5)).then_some(mates)
    }

    /// Compares the fallen boats with all that are not `exposed` in the same way.
    fn against_the_rest<'b>(
        &self,
        fallen: Vec<&'b Staged<'a>>,
        exposed: usize,
        enough: usize,
        is_exposed: impl Fn(&Staged<'a>) -> bool,
    ) -> Sides<'a, 'b> {
        let rest = self.staged.iter().filter(|it| !is_exposed(it)).map(|it| it.boat);
        let others = self.sample(rest.chain(self.others.iter().copied()).collect());
        Sides {
            fallen,
            exposed,
            enough: enough.max(FEWEST_ACCUSING),
            others,
            is_lasting: true,
            ..Sides::default()
        }
    }

    /// Whether the boat was down as soon as it had measured the release for the short window.
    fn fell_as_it_switched(&self, staged: &Staged) -> bool {
        let slot_s = staged.boat.measurements.map_or(0, |it| it.slot_s() as u32);
        let first_s = self.scene.plan.settle().as_secs() as u32 + WINDOW_SLOTS[0] * slot_s;
        staged.fall.is_some_and(|fall| fall.at_s <= first_s.min(self.scene.plan.soak_s))
    }

    /// Whether most of the fallen boats have a mate in their smallest group that has not fallen. The `left_out` boats tell
    /// nothing of the weather, and `if_alone` is the answer for a boat with no other mate.
    fn are_beside_steady_boats(&self, fallen: &[&Staged], left_out: &BitSet, if_alone: bool) -> bool {
        let (groups, down) = (self.smallest_groups(), self.boats_down());
        let is_beside = |it: &&&Staged| {
            let mates = self.mates(&groups, it).map(|mate| mate.id).filter(|id| !left_out.contains(id.0));
            mates
                .map(|id| !down.contains(id.0) && !self.shares_the_fall(id, it))
                .reduce(|one, other| one || other)
                .unwrap_or(if_alone)
        };
        2 * fallen.iter().filter(is_beside).count() > fallen.len()
    }

    fn smallest_groups(&self) -> BoatMap<&'a Toss> {
        let mut tosses: Vec<_> = self.scene.tosses().collect();
        tosses.sort_by_key(|toss| std::cmp::Reverse(toss.controls.len()));
        let mut groups = BoatMap::default();
        for toss in tosses {
            toss.members().for_each(|member| groups.insert(member, toss));
        }
        groups
    }

    /// The other members of the boat's group that shore has a report of.
    fn mates(&self, groups: &BoatMap<&'a Toss>, of: &Staged) -> impl Iterator<Item = &'a Boat<'a>> {
        let (id, group) = (of.boat.id, groups.get(of.boat.id).copied());
        let mates = group.into_iter().flat_map(Toss::members).filter(move |&mate| mate != id);
        mates.filter_map(|mate| self.scene.boat(mate)).filter(|it| it.measurements.is_some())
    }

    /// Every boat that has fallen or begun to, staged or not.
    fn boats_down(&self) -> BitSet {
        let staged = self.staged.iter().filter(|it| it.fall.is_some()).map(|it| it.boat);
        let others = self.others.iter().copied().filter(|boat| self.falls_of(boat).next().is_some());
        staged.chain(self.falling()).chain(others).map(|boat| boat.id.0).collect()
    }

    /// Whether the mate is down from the time of the fallen boat's baseline. If it was staged later, it may have taken its
    /// own baseline in the storm that felled the other.
    pub fn shares_the_fall(&self, mate: BoatId, fallen: &Staged) -> bool {
        let gain = |slots: u32| {
            let (mate, subject) = (self.scene.boat(mate)?, fallen.fall?.subject);
            let prelude = self.scene.shared_prelude(fallen.boat.id, std::iter::once(mate));
            let since = prelude.filter(|_| subject.fault().is_none()).unwrap_or(self.scene.tag(fallen.stage));
            let heard = mate.measurements?;
            Some(subject.gain(subject.change(heard, since, heard.last(slots))?))
        };
        WINDOW_SLOTS.into_iter().find_map(gain).is_some_and(|gain| gain <= -1.0)
    }
}

impl Staged<'_> {
    /// Only a metric counts, since power cuts and broken hardware give faults to some boats and not to their neighbours.
    fn has_a_lasting_fall(&self) -> bool {
        let ran_s = self.boat.measurements.map_or(0, |it| it.ran_s);
        let has_lasted = |fall: Fall| fall.is_clear() && ran_s.saturating_sub(fall.at_s) >= LASTING_S;
        self.fall.is_some_and(has_lasted)
    }
}
