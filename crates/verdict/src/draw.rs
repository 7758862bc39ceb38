//! Which boats a stage adds, and which of their neighbours they are compared with.

use std::{collections::BTreeSet, ops::Range};

use driftnet_base::{BitSet, BoatId, Rng};

use crate::{
    Draw, Lots, Stage, Toss,
    constants::{
        FEWEST_HELD, HELD_ONE_IN, LARGEST_GROUP, LARGEST_HELD_GROUP, MOST_HELD, MOST_HELD_ONE_IN,
        MOST_TOSSES, PANEL, SMALL_FLEET, SMALLEST_GROUP, WITNESSES,
    },
    plan::MOST_DRAWS,
};

pub struct Order<'a> {
    /// How many boats are enrolled.
    pub fleet: usize,
    /// How many boats are to be staged in all. The whole fleet makes it the last stage.
    pub size: usize,
    /// Boats that the operator wants in this stage.
    pub pinned: &'a [BoatId],
    /// The boats that this very order names. Other pins are remembered from earlier orders.
    pub named: &'a [BoatId],
    pub style: Style,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Style {
    /// The `stage` command: no turns, and no holdback.
    ByHand,
    /// A stage of a rollout. The last one goes in turns, and holds this many boats back.
    Rollout { hold_back: usize },
    /// A few more boats for a stage in doubt.
    Again(Widening),
}

/// The verdict's request for more tosses.
#[derive(Clone, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Widening {
    /// How many boats are then staged in all.
    pub size: usize,
    /// The boats among which the doubt lies. Empty if it lies nowhere in particular.
    pub among: BitSet,
}

/// A boat that may be drawn.
#[derive(Clone, Copy, Debug)]
pub struct Candidate {
    pub id: BoatId,
    /// Whether shore has heard from it lately. The others are drawn only when these run out.
    pub is_heard: bool,
    /// Boats with the same labels are of one kind, and lie together on the tour.
    pub kind: usize,
}

/// What to sign.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Cohort {
    /// With every boat of the earlier stages. `None` is everyone.
    pub boats: Option<BitSet>,
    pub lots: Lots,
}

/// The tour has too few boats to fill the stage.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TooFewBoats;

/// How many boats are in `percent` of a fleet.
pub fn cohort_size(fleet: usize, percent: f64) -> usize {
    // The allowance keeps an exact share such as 1.1% of 1,000 from rounding up to 12.
    ((percent * fleet as f64 / 100.0 - 1e-9).ceil() as usize).max(1)
}

/// How many boats a rollout holds back unless the operator says otherwise.
pub fn default_hold_back(fleet: usize) -> usize {
    let held = (fleet / HELD_ONE_IN).clamp(FEWEST_HELD, MOST_HELD).min(fleet / MOST_HELD_ONE_IN);
    // One boat's word is not enough, since it may be captured.
    if held < WITNESSES { 0 } else { held }
}

/// Draws the next stage of a release that has these `stages` so far.
///
/// The `tour` lists the enrolled boats that are staged or may be drawn, so that neighbours lie together. No boat may be
/// able to predict `rng`.
pub fn draw(
    order: &Order,
    stages: &[Stage],
    tour: &[Candidate],
    rng: &mut Rng,
) -> Result<Cohort, TooFewBoats> {
    let mut taken: BitSet = order.pinned.iter().map(|boat| boat.0).collect();
    stages.iter().filter_map(|stage| stage.boats).for_each(|boats| taken.add(boats));
    let mut urn = Urn { tour, taken, rng };
    // Once a stage for everyone has been signed, another can only end its holdback.
    let is_for_everyone = stages.iter().any(|stage| stage.boats.is_none());
    if is_for_everyone || order.size >= order.fleet {
        // A remembered pin was awaited at its own stage, unless the operator did without it, or is repeating that stage.
        let passed = || stages.iter().filter(|it| it.boats.is_some() || order.style != Style::ByHand);
        let is_new = |boat: &BoatId| {
            order.named.contains(boat) || passed().flat_map(|it| it.plan.lots.pinned()).all(|it| it != *boat)
        };
        let pins = urn.pins(&Vec::from_iter(order.pinned.iter().copied().filter(is_new)));
        let mut lots = match order.style {
            Style::Rollout { hold_back } if !is_for_everyone => {
                urn.last_stage(order.fleet, hold_back, MOST_DRAWS - usize::from(pins.is_some()))
            }
            _ => Lots::default(),
        };
        lots.draws.extend(pins);
        return Ok(Cohort { boats: None, lots });
    }
    let count = order.size.saturating_sub(urn.staged());
    if urn.pool(|_| true).len() < count {
        return Err(TooFewBoats);
    }
    let among = if let Style::Again(widening) = &order.style { Some(&widening.among) } else { None };
    let (_, draw) = urn.draw(count, among, LARGEST_GROUP);
    let draws = draw.into_iter().chain(urn.pins(order.pinned)).collect();
    let lots = Lots { draws, is_extra: among.is_some(), ..Lots::default() };
    Ok(Cohort { boats: Some(urn.taken), lots })
}

/// The boats that have not yet been drawn.
struct Urn<'a> {
    tour: &'a [Candidate],
    taken: BitSet,
    rng: &'a mut Rng,
}

impl Urn<'_> {
    /// How many boats are taken. One that has left the fleet stays in every stage, and fills no place.
    fn staged(&self) -> usize {
        self.tour.iter().filter(|boat| self.taken.contains(boat.id.0)).count()
    }

    /// Draws the holdback, and then turns that bring the release to a quarter of the fleet, to half, and to the rest.
    /// The turn to half is left out if there would be more than `most_draws`.
    fn last_stage(&mut self, fleet: usize, hold_back: usize, most_draws: usize) -> Lots {
        let mut staged = self.staged();
        let spare = self.pool(|_| true).len().saturating_sub(1);
        let (held, draw) = self.draw(hold_back.min(spare), None, LARGEST_HELD_GROUP);
        let mut draws = Vec::from_iter(draw);
        let mut turns = Vec::new();
        for size in [fleet.div_ceil(4), fleet.div_ceil(2)] {
            // A turn that adds less than an eighth of the fleet is not worth its wait.
            if size > staged + fleet / 8 && draws.len() < most_draws {
                let (boats, draw) = self.turn(size - staged);
                staged = size;
                draws.extend(draw);
                turns.push(boats);
            }
        }
        turns.push(self.pool(|_| true).into_iter().map(|at| self.tour[at].id.0).collect());
        turns.remove(0);
        Lots { draws, turns, has_long_turns: fleet < SMALL_FLEET, held, is_extra: false }
    }

    /// Notes which boats the operator chose, and where they lie.
    fn pins(&self, pinned: &[BoatId]) -> Option<Draw> {
        let positions = (0..self.tour.len()).filter(|&at| pinned.contains(&self.tour[at].id));
        let toss = |at| Toss { place: self.place(at), drawn: self.tour[at].id, controls: Vec::new() };
        let tosses: Vec<_> = positions.map(toss).take(MOST_TOSSES).collect();
        (!tosses.is_empty()).then_some(Draw { tosses })
    }

    fn place(&self, position: usize) -> u8 {
        (position * 256 / self.tour.len()) as u8
    }

    /// The positions on the tour of the boats that are left and that suit.
    fn pool(&self, suits: impl Fn(&Candidate) -> bool) -> Vec<usize> {
        let is_left = |boat: &Candidate| !self.taken.contains(boat.id.0) && suits(boat);
        (0..self.tour.len()).filter(|&at| is_left(&self.tour[at])).collect()
    }

    /// Takes `count` boats, or all that are left. Boats that shore has heard come first, and of those the ones on the
    /// part of the tour that `among` spans. Drawing only from `among` itself would use up the earlier tosses' controls.
    fn draw(&mut self, count: usize, among: Option<&BitSet>, largest_group: usize) -> (BitSet, Option<Draw>) {
        let heard = self.pool(|boat| boat.is_heard);
        let is_among = |&at: &usize| among.is_some_and(|among| among.contains(self.tour[at].id.0));
        let ends = heard.iter().position(is_among).zip(heard.iter().rposition(is_among));
        let near = ends.map(|(first, last)| &heard[first..=last]).filter(|near| near.len() >= 3 * count);
        let first = self.toss(near.unwrap_or(&heard), count, largest_group);
        let rest = self.toss(&self.pool(|_| true), count - first.0.len(), largest_group);
        joined(first, rest)
    }

    /// Takes `count` boats for a turn of the last stage. Boats that shore has not heard get their share, in groups of their
    /// own. An island that has missed the rollout then tries the release on some of its boats, beside the rest.
    fn turn(&mut self, count: usize) -> (BitSet, Option<Draw>) {
        let [heard, away] = [true, false].map(|is_heard| self.pool(|boat| boat.is_heard == is_heard));
        let share = count * away.len() / (heard.len() + away.len()).max(1);
        joined(self.toss(&heard, count - share, LARGEST_GROUP), self.toss(&away, share, LARGEST_GROUP))
    }

    /// Cuts the pool into `count` stretches, and takes one boat of each by lot.
    fn toss(&mut self, pool: &[usize], count: usize, largest_group: usize) -> (BitSet, Vec<Toss>) {
        let count = count.min(pool.len());
        let group_size = (PANEL / count.max(1)).clamp(SMALLEST_GROUP, largest_group);
        let mut boats = BitSet::default();
        let mut tosses = Vec::new();
        for stretch in self.stretches(pool, count) {
            let lot = self.rng.usize(stretch.clone());
            let drawn = self.tour[pool[lot]].id;
            boats.insert(drawn.0);
            // The stretch is cut without regard to the lot, so each member of the group was as likely to be drawn.
            let groups = stretch.len().div_ceil(group_size);
            let group = cut(stretch, groups).find(|group| group.contains(&lot)).unwrap_or_default();
            let place = self.place(pool[group.start]);
            let controls: Vec<_> = group.filter(|&at| at != lot).map(|at| self.tour[pool[at]].id).collect();
            if !controls.is_empty() {
                tosses.push(Toss { place, drawn, controls });
            }
        }
        self.taken.add(&boats);
        (boats, tosses)
    }

    /// No stretch has two kinds of boat. Each kind that has yet to be drawn gets one, and the rest go by the kinds' sizes.
    fn stretches(&self, pool: &[usize], count: usize) -> Vec<Range<usize>> {
        let taken = self.tour.iter().filter(|boat| self.taken.contains(boat.id.0));
        let drawn_kinds: BTreeSet<_> = taken.map(|boat| boat.kind).collect();
        let (mut kinds, mut end) = (Vec::new(), 0);
        for boats in pool.chunk_by(|&one, &other| self.tour[one].kind == self.tour[other].kind) {
            end += boats.len();
            kinds.push((end - boats.len()..end, !drawn_kinds.contains(&self.tour[boats[0]].kind), 0));
        }
        for _ in 0..count {
            let claim = |(boats, is_new, share): &&mut (Range<usize>, bool, usize)| {
                (*is_new && *share == 0, ((boats.len() as u64) << 32) / (*share as u64 + 1))
            };
            kinds.iter_mut().max_by_key(claim).into_iter().for_each(|(.., share)| *share += 1);
        }
        kinds.into_iter().flat_map(|(boats, _, share)| cut(boats, share)).collect()
    }
}

/// The boats of two sets of tosses, and one draw of as many of those as a stage has room for.
fn joined((mut boats, mut tosses): (BitSet, Vec<Toss>), more: (BitSet, Vec<Toss>)) -> (BitSet, Option<Draw>) {
    boats.add(&more.0);
    tosses.extend(more.1);
    let kept = cut(0..tosses.len(), tosses.len().min(MOST_TOSSES)).map(|part| tosses[part.start].clone());
    (boats, Some(Draw { tosses: kept.collect() }).filter(|draw| !draw.tosses.is_empty()))
}

/// Cuts a range into parts whose lengths differ by one at most.
fn cut(whole: Range<usize>, parts: usize) -> impl Iterator<Item = Range<usize>> {
    let edge = move |part| whole.start + part * whole.len() / parts;
    (0..parts).map(move |part| edge(part)..edge(part + 1))
}
