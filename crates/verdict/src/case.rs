//! What shore knows when it asks for a verdict.

use driftnet_base::{BoatId, BoatMap, Position};

use crate::{
    Clock, LastWord, Measurements, Plan, Prelude, Shortfall, Stage, Toss,
    constants::FRESH_S,
    measurements::Tag,
    plan::{in_order, newest_planned},
    prelude,
};

pub struct Case<'a> {
    pub now: Clock,
    /// When shore started, and so began to collect reports.
    pub listening_since: Clock,
    /// When shore last heard a delta moving while no boat was known to have tried the release. Reports wait for a
    /// download, so silence until then is no sign of trouble.
    pub in_transit_until: Clock,
    /// When the operator last had deliveries paused. A boat that lacks the release is not late until long after that.
    pub paused_until: Clock,
    /// The number of the release, and every stage of it, in any order.
    pub version: u64,
    pub stages: &'a [Stage<'a>],
    /// The stages of newer releases: of the live ones, and of those that are rolled back.
    pub newer: &'a [Stage<'a>],
    pub newer_rolled_back: &'a [Stage<'a>],
    /// The boats whose reports show what keeps them from any newer release: its delivery, their turn, a hold or a wait.
    pub staying: &'a [BoatId],
    /// What each boat says of the mates that its report names as lost.
    pub last_words: &'a [(BoatId, LastWord)],
    /// The boats that are still held back from the release that the fleet ran before this one.
    pub held_before: &'a [BoatId],
    /// Every enrolled boat, in any order.
    pub boats: &'a [Boat<'a>],
    /// Where the boats were at their latest reports, as far as they said.
    pub positions: &'a [(BoatId, Position)],
    /// How many boats the next stage will have. `None` if no stage is planned, and then no more are drawn.
    pub next_size: Option<usize>,
    /// Whether a further stage is planned, and waits for the operator because of a gate or a pause.
    pub is_gated: bool,
    /// Whether shore has already noted that the newest stage passed. Reports are then wanted only for a recall.
    pub has_passed: bool,
    /// Those of the last finding on the release.
    pub shortfalls: &'a [Shortfall],
    pub preludes: &'a [Prelude],
    pub waited_until: Clock,
}

/// One boat, as its latest report shows it.
#[derive(Clone, Copy, Debug)]
pub struct Boat<'a> {
    pub id: BoatId,
    pub runs: Runs,
    /// `None` if shore has no report of the boat.
    pub measurements: Option<&'a Measurements>,
}

/// What a boat runs, seen from the release that is judged.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Runs {
    /// An older version, or nothing that is known.
    Older,
    This,
    /// The version would not load, or the boat has stepped back from it and found that to help.
    Rejected,
    /// The boat is trying its previous version, and has no result yet.
    Testing,
    /// The boat is on `hold`. It is no evidence, and is replaced if its stage cannot do without it.
    Held,
    /// The boat waits for a safe moment to switch. It is no evidence either way, and its stage waits for it.
    Waiting,
    /// The boat has moved on to a newer version.
    Newer,
    /// The boat was last heard on a version that is rolled back, so nobody knows what it runs.
    Unknown,
}

impl Runs {
    /// Whether the boat's measurements tell of the release, or of the weather.
    pub fn is_evidence(self) -> bool {
        !matches!(self, Self::Held | Self::Waiting | Self::Newer | Self::Unknown)
    }
}

/// A case, arranged for looking things up.
pub(crate) struct Scene<'a> {
    pub case: &'a Case<'a>,
    /// In the order in which they were signed. There is at least one.
    pub stages: Vec<Stage<'a>>,
    /// The newest stage's, which says how the release is judged.
    pub plan: &'a Plan,
    /// The index of the newest stage that is not an extra one.
    pub planned: usize,
    by_number: Vec<Option<&'a Boat<'a>>>,
    preludes: BoatMap<(i64, Tag)>,
}

impl<'a> Scene<'a> {
    pub fn new(case: &'a Case<'a>) -> Option<Self> {
        let stages = in_order(case.stages);
        let highest = case.boats.iter().map(|boat| boat.id.0).max().unwrap_or(0);
        let mut by_number = vec![None; usize::from(highest) + 1];
        for boat in case.boats.iter().filter(|boat| boat.runs.is_evidence()) {
            by_number[usize::from(boat.id.0)] = Some(boat);
        }
        let (plan, preludes) = (stages.last()?.plan, prelude::by_boat(case.preludes));
        Some(Self { case, plan, planned: newest_planned(&stages), stages, by_number, preludes })
    }

    /// If the boat's switch was put off: when it came, and the name of the levels from just before.
    pub fn prelude(&self, boat: BoatId) -> Option<(i64, Tag)> {
        self.preludes.get(boat).copied()
    }

    /// That name, if shore has those levels of at least half of the boats that this one is to be compared with.
    pub fn shared_prelude<'b>(
        &self,
        boat: BoatId,
        others: impl Iterator<Item = &'b Boat<'b>>,
    ) -> Option<Tag> {
        let (_, tag) = self.prelude(boat)?;
        let has_it = |boat: &Boat| usize::from(boat.measurements.is_some_and(|it| it.since(tag).is_some()));
        let (have_it, all) = others.fold((0, 0), |(have_it, all), boat| (have_it + has_it(boat), all + 1));
        (2 * have_it >= all).then_some(tag)
    }

    /// `None` if the boat is no evidence, or no longer enrolled.
    pub fn boat(&self, id: BoatId) -> Option<&'a Boat<'a>> {
        *self.by_number.get(usize::from(id.0))?
    }

    /// The boats that are evidence, by number.
    pub fn boats(&self) -> impl Iterator<Item = &'a Boat<'a>> {
        self.by_number.iter().flatten().copied()
    }

    /// Every toss of every stage.
    pub fn tosses(&self) -> impl Iterator<Item = &'a Toss> {
        self.stages.iter().flat_map(|it| &it.plan.lots.draws).flat_map(|it| &it.tosses)
    }

    /// Where on the tour each boat lay, if any toss had it.
    pub fn places(&self) -> BoatMap<u8> {
        let mut places = BoatMap::default();
        for toss in self.tosses() {
            toss.members().for_each(|member| places.insert(member, toss.place));
        }
        places
    }

    /// Whether a stage for everyone has been signed.
    pub fn is_last(&self) -> bool {
        self.stages.iter().any(|stage| stage.boats.is_none())
    }

    /// Whether the newest stage has yet to pass, and no newer release can be troubling the boats.
    pub fn is_first_trial(&self) -> bool {
        !self.case.has_passed && self.case.newer.is_empty() && self.case.newer_rolled_back.is_empty()
    }

    /// The name by which reports know the stage with this index.
    pub fn tag(&self, stage: usize) -> Tag {
        Tag::of_stage(self.stages[stage].plan.signed_at)
    }

    /// The first stage that includes the boat.
    pub fn staging(&self, boat: BoatId) -> Option<&Stage<'a>> {
        self.stages.iter().find(|stage| stage.includes(boat))
    }

    /// How old the boat's report is. A report from the future is as doubtful as one from as far in the past.
    pub fn age_s(&self, boat: &Boat) -> u32 {
        boat.measurements.map_or(u32::MAX, |it| self.case.now.0.abs_diff(it.until.0))
    }

    /// The boat's measurements, if they are recent enough to be evidence.
    pub fn fresh(&self, boat: &Boat<'a>) -> Option<&'a Measurements> {
        boat.measurements.filter(|_| self.age_s(boat) <= FRESH_S)
    }

    /// How long shore has gone without a report of the boat, while it was listening.
    pub fn unheard_s(&self, boat: &Boat) -> u32 {
        self.age_s(boat).min(self.case.now.since(self.case.listening_since))
    }

    /// Whether a boat that runs a newer version may have soaked this one well. It has not if it left too soon, or if its
    /// next baseline says that it skipped this version or fell on it.
    pub fn left_after_a_good_soak(&self, boat: &Boat) -> bool {
        let Some((stage, heard)) = self.staging(boat.id).zip(boat.measurements) else { return false };
        let stayed_s = heard.until.since(stage.plan.signed_at).saturating_sub(heard.ran_s);
        let next = self.case.newer.iter().filter(|it| it.includes(boat.id)).map(|it| it.plan.signed_at).min();
        let baseline = next.and_then(|signed_at| heard.since(Tag::of_stage(signed_at)));
        stayed_s >= self.plan.soak_s && !baseline.is_some_and(|it| it.is_of_another_version())
    }

    /// How many enrolled boats the newest planned stage was meant to have.
    pub fn meant(&self) -> usize {
        let planned = &self.stages[..=self.planned];
        self.case.boats.iter().filter(|boat| planned.iter().any(|stage| stage.includes(boat.id))).count()
    }
}
