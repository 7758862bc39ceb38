//! What the evidence shows at one moment. docs/rollouts.md has these rules in words, and their error rates.
//!
//! - A version is sick only if a quorum of staged boats is unhealthy. The quorum and the margin for liars go by the
//!   boats that the stage includes, so no timing or loss of reports can lower them.
//! - It is healthy only on the word of boats that have soaked.
//! - A silent boat counts on neither side.

use crate::{Doubt, Evidence, Verdict, Widening, evidence::Sagging, tally::Tally};

/// The test is looked at every second, so it uses the Haybittle-Peto boundary: a strict level for every look during
/// the soak, and a milder one at its end.
pub(crate) const DURING_SOAK: f64 = 0.001;
const AFTER_SOAK: f64 = 0.005;
/// Up to this many staged boats may be lying when they say that they are unhealthy, and are not counted. In a small
/// stage it is fewer: under one in `FORGIVEN`.
pub(crate) const LIARS: usize = 2;
const FORGIVEN: usize = 4;
pub const FEWEST_CANARIES: usize = LIARS * FORGIVEN + 1;
/// One boat in this many may be missing at the end of a soak. Over twice the 5% that may be captured.
const MISSING: usize = 6;
/// One boat in this many may be unhealthy on any version: the 5% that may be captured.
const USUALLY_UNHEALTHY: usize = 20;
/// It is weather if more than one in so many are unhealthy, of the staged boats and of the others.
pub(crate) const STAGED_IN_STORM: usize = 4;
pub(crate) const OTHERS_IN_STORM: usize = 8;
/// A stage of a fifth of the fleet is the last word before 100%. In a small fleet it has too few of an island's
/// boats for any test, so there it is enough that one staged boat in 25 is unhealthy, and no other at all.
const LAST_WORD: usize = 5;
const ISLAND: usize = 25;
/// At 100%, it is suspect if one boat in this many fell in its own soak, and hardly any at other times.
const FEW: usize = 100;

#[derive(Clone, Copy)]
pub(crate) struct Rules<'a> {
    pub evidence: &'a Evidence,
    /// The same, from only the accusers that a recall may rest on.
    pub firm: &'a Evidence,
    /// Staged boats that have gone on to a newer version.
    pub left: usize,
    /// Those that fell in a soak that began after most boats' had ended.
    pub fell_late: usize,
    pub widening: Widening,
    /// Shore has waited long enough for the stage's own boats to settle it.
    pub overdue: bool,
    /// The doubt has lasted long enough to alert the operator.
    pub has_lasted: bool,
}

impl Rules<'_> {
    pub fn verdict(&self) -> Verdict {
        let believed = self.staged().forgiving(self.liars());
        let is_weather = believed.exceeds_one_in(STAGED_IN_STORM) && self.others_are_in_a_storm();
        Verdict::NotEnoughEvidence(match () {
            () if self.is_sick() && Self { evidence: self.firm, ..*self }.is_sick() => return Verdict::Sick,
            () if self.is_alone() && self.is_worse_than_usual(self.staged()) => Doubt::FleetWideDrop,
            () if is_weather => Doubt::Weather,
            () if self.is_suspect() || self.is_sick() => Doubt::Suspect,
            () if !self.is_soak_over(0) => Doubt::Soaking,
            () => return Verdict::Healthy,
        })
    }

    /// The chance of this many staged boats being unhealthy, if the version made no difference.
    pub fn p_value(&self) -> f64 {
        self.chance(self.staged(), if self.is_alone() { self.usual() } else { self.others() })
    }

    /// Only a boat or two keep the soak from ending. They may be captured, and never speak.
    ///
    /// A boat or two more may be `sagging`, or one whose score wavers would keep setting the wait back. If more sag, or
    /// as many as have answered, it may be the version or a storm, and that is no reason to stage others.
    pub fn is_short_handed(&self, sagging: Sagging) -> bool {
        let Evidence { included, answered, newcomers, soaked, .. } = *self.evidence;
        let are_few = sagging.staged <= LIARS && sagging.staged < answered;
        let sagging = if are_few { sagging } else { Sagging::default() };
        let (answered, soaked) = (answered + sagging.staged, soaked + sagging.newcomers);
        let lacks_few = |boats: usize, answered| boats - answered <= LIARS.max(excused(boats));
        answered * 2 >= included && lacks_few(included, answered) && lacks_few(newcomers, soaked)
    }

    /// So many are unhealthy that it matters whether the rest are silent.
    pub fn silence_matters(&self) -> bool {
        self.evidence.staged.unhealthy >= LIARS && self.exceeds_the_captured(self.evidence.staged.unhealthy)
    }

    /// It would be, if every accuser's word were enough.
    pub fn is_sick(&self) -> bool {
        let (staged, others) = (self.staged(), self.others());
        let level = if self.is_soak_over(self.evidence.silent) { AFTER_SOAK } else { DURING_SOAK };
        let beyond_chance = self.is_quorum(staged) && self.chance(staged, others) <= level;
        let most = self.is_majority(staged) && others.boats > 0 && !self.others_are_in_a_storm();
        beyond_chance || most || if self.is_alone() { self.is_sick_when_alone() } else { self.is_island() }
    }

    /// The firm accusers are enough only because boats that restart too often to score count on neither side.
    pub fn rests_on_the_mute(&self) -> bool {
        let Evidence { silent, .. } = *self.evidence;
        self.firm.silent > silent
            && !Rules { evidence: &Evidence { silent, ..self.firm.clone() }, ..*self }.is_sick()
    }

    /// Some staged boats restart too often to score, and all the others accuse the version, or are unhealthy and have not
    /// switched.
    pub fn all_but_the_mute_accuse(&self) -> bool {
        let firm = Rules { evidence: self.firm, ..*self }.staged();
        self.firm.silent > self.evidence.silent
            && firm.unhealthy > 0
            && firm.unhealthy + self.evidence.unhealthy_before >= firm.boats
    }

    /// The version is sick on one island alone, which has too few staged boats for the test. See [`LAST_WORD`].
    fn is_island(&self) -> bool {
        let (staged, others) = (self.staged(), self.others());
        // Boats that are unhealthy on any version fall into a stage by chance. Only the test allows for that.
        let fell = staged.forgiving(self.liars() + self.evidence.unhealthy_already);
        let is_last_word = staged.boats * LAST_WORD >= staged.boats + others.boats;
        let are_enough = self.is_quorum(staged) && fell.unhealthy * ISLAND >= fell.boats;
        is_last_word && are_enough && others.unhealthy == 0 && self.is_soak_over(self.evidence.silent)
    }

    /// Hardly a boat is left on an old version, but some have run the new one much longer than the rest. Weather
    /// harms both kinds alike, so it is the version if either kind is worse off.
    fn is_sick_when_alone(&self) -> bool {
        let is_island =
            self.exceeds_the_captured(self.evidence.unhealthy_in_soak) && self.only_the_soak_harms();
        self.earlier_stages_fell() || self.last_stage_fell() || is_island
    }

    /// A sickness that takes its time shows in the canaries first, however long that is. But any test would be passed
    /// by chance if it were looked at for ever, so after the last soak only a majority counts. Boats that are not
    /// proven count as well, so that a few liars cannot pose as the only ones that have run the version for long.
    fn earlier_stages_fell(&self) -> bool {
        let Evidence { included, newcomers, proven_unhealthy, canaries, canaries_unhealthy, .. } =
            *self.evidence;
        let (earlier, rest) = (Tally::new(proven_unhealthy, included - newcomers), self.unproven());
        let most_fell = |boats: Tally| self.is_quorum(boats) && boats.exceeds_one_in(2);
        let most = most_fell(Tally::new(canaries_unhealthy, canaries)) || most_fell(earlier);
        most && rest.boats > 0 && !self.is_storm(rest, OTHERS_IN_STORM)
            || !self.is_soak_over(0) && self.is_quorum(earlier) && self.chance(earlier, rest) <= DURING_SOAK
    }

    /// A fall during a boat's soak counts however late shore hears of it.
    fn last_stage_fell(&self) -> bool {
        let Evidence { unhealthy_in_soak, proven, proven_unhealthy, proven_fell_later, .. } = *self.evidence;
        let is_the_version = if proven < FEWEST_CANARIES {
            // They are too few for the test, but they can show that a storm has harmed them too.
            !self.is_storm(Tally::new(proven_fell_later, proven).plus(self.others()), STAGED_IN_STORM)
        } else {
            self.chance(self.unproven(), Tally::new(proven_unhealthy, proven)) <= DURING_SOAK
        };
        is_the_version && self.is_worse_than_usual(Tally::new(unhealthy_in_soak, self.staged().boats))
    }

    /// Boats fell in their own soak, whenever that was, far more often than they are measured to at other times: the
    /// proven ones after it, or any before it. An island that was away has its soak late, whatever its boats' stages,
    /// and then no proven boat is near enough to tell of its weather.
    fn only_the_soak_harms(&self) -> bool {
        let Evidence { staged, unhealthy_in_soak, unhealthy_before, proven, proven_fell_later, .. } =
            *self.evidence;
        let in_soak = Tally::new(unhealthy_in_soak, staged.boats);
        let otherwise = Tally::new(staged.unhealthy + unhealthy_before - unhealthy_in_soak, staged.boats);
        self.chance(in_soak, otherwise) <= DURING_SOAK
            && (self.fell_late * 2 > unhealthy_in_soak
                || self.chance(in_soak, Tally::new(proven_fell_later, proven)) <= DURING_SOAK)
    }

    /// The same, with too few boats to tell from liars or from chance.
    fn a_few_fell_in_soak(&self) -> bool {
        let Evidence { staged, unhealthy_in_soak, unhealthy_before, .. } = *self.evidence;
        let in_soak = Tally::new(unhealthy_in_soak, staged.boats);
        let believed = in_soak.forgiving(self.liars());
        let otherwise = Tally::new(staged.unhealthy + unhealthy_before - unhealthy_in_soak, staged.boats);
        self.is_quorum(in_soak) && believed.exceeds_one_in(FEW) && believed.stands_out(otherwise)
    }

    /// More are unhealthy than the others' rate explains. Only boats that have answered earn a margin for liars.
    fn is_suspect(&self) -> bool {
        let Evidence { included, answered, unhealthy_already, .. } = *self.evidence;
        let forgiven = liars(answered).max(self.lone_dissenter().saturating_sub(included - answered));
        let others = if self.is_alone() { self.usual() } else { self.others() };
        let staged = self.staged();
        staged.exceeds_one_in(2)
            || staged.forgiving(forgiven + unhealthy_already).stands_out(others)
            || self.is_alone() && self.a_few_fell_in_soak()
    }

    /// Nearly all have answered, of the new boats and of the whole stage. So many `more` may be missing too.
    fn is_soak_over(&self, more: usize) -> bool {
        let Evidence { included, answered, newcomers, soaked, .. } = *self.evidence;
        let lacks = |boats: usize, answered, margin: usize| {
            boats - answered > margin.max(self.lone_dissenter()) + more
        };
        answered > 0
            && !lacks(newcomers, soaked, excused(newcomers))
            && !lacks(included, answered, excused(included).max(self.liars()))
    }

    /// With no boat left to add, one boat cannot hold out against the rest for ever.
    fn lone_dissenter(&self) -> usize {
        usize::from(self.overdue && self.widening == Widening::NoRoom && self.evidence.included > 1)
    }

    fn is_worse_than_usual(&self, staged: Tally) -> bool {
        let are_enough = self.is_quorum(staged) && self.exceeds_the_captured(staged.unhealthy);
        are_enough && self.chance(staged, self.usual()) <= DURING_SOAK || self.is_majority(staged)
    }

    /// One more than the liars, or the whole of a smaller stage.
    fn is_quorum(&self, staged: Tally) -> bool {
        staged.unhealthy >= self.evidence.included.clamp(1, LIARS + 1)
    }

    /// Most of the boats that report are unhealthy. Two will do among three or four, if shore cannot ask another.
    fn is_majority(&self, staged: Tally) -> bool {
        let cannot_ask = self.widening != Widening::Possible && self.evidence.included <= 2 * LIARS;
        let are_enough = self.is_quorum(staged) || cannot_ask && staged.unhealthy >= LIARS;
        are_enough && staged.exceeds_one_in(2) && self.exceeds_the_captured(staged.unhealthy)
    }

    fn exceeds_the_captured(&self, unhealthy: usize) -> bool {
        Tally::new(unhealthy, self.evidence.included).exceeds_one_in(USUALLY_UNHEALTHY)
    }

    fn chance(&self, these: Tally, those: Tally) -> f64 {
        these.forgiving(self.liars()).chance(those)
    }

    pub fn others_are_in_a_storm(&self) -> bool {
        self.is_storm(self.others(), OTHERS_IN_STORM)
    }

    /// More than one in `parts` are unhealthy. That takes two boats, since one may be faulty or captured. If there is
    /// only one, it is believed until the doubt has lasted, unless it has no score to tell of the weather with.
    fn is_storm(&self, boats: Tally, parts: usize) -> bool {
        let has_no_score = self.evidence.others.unhealthy > 0 && self.evidence.others.score.is_none();
        let one_is_enough = boats.boats == 1 && !self.has_lasted && !has_no_score;
        boats.exceeds_one_in(parts) && (boats.unhealthy > 1 || one_is_enough)
    }

    /// Too few other boats are left for the test.
    fn is_alone(&self) -> bool {
        self.others().boats < FEWEST_CANARIES && self.others().boats * 2 <= self.evidence.included
    }

    fn liars(&self) -> usize {
        liars(self.evidence.included)
    }

    /// A boat that has not reported yet is not unhealthy.
    fn staged(&self) -> Tally {
        Tally::new(self.evidence.staged.unhealthy, self.evidence.included - self.evidence.silent - self.left)
    }

    /// The staged boats that have been heard and are not proven, whether or not they have switched.
    fn unproven(&self) -> Tally {
        let Evidence { staged, unhealthy_before, proven, proven_unhealthy, .. } = *self.evidence;
        Tally::new(staged.unhealthy + unhealthy_before - proven_unhealthy, staged.boats - proven)
    }

    fn others(&self) -> Tally {
        Tally::new(self.evidence.others.unhealthy, self.evidence.others.boats)
    }

    fn usual(&self) -> Tally {
        Tally::new(self.evidence.included / USUALLY_UNHEALTHY, self.evidence.included)
    }
}

/// How many of so many boats are not believed if they say that they are unhealthy.
pub(crate) fn liars(boats: usize) -> usize {
    LIARS.min(boats.saturating_sub(1) / FORGIVEN)
}

/// How many of so many boats a soak does not wait for.
pub(crate) fn excused(boats: usize) -> usize {
    if boats >= FEWEST_CANARIES { LIARS.max(boats / MISSING) } else { 0 }
}
