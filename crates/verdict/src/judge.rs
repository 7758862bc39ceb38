//! Puts the lots, the plain rule and the test for "healthy" together, and says what shore should do next.

use driftnet_base::{BitSet, BoatId};

use crate::{
    Alert, Boat, Case, Clock, Evidence, Finding, Measurements, Reason, Rule, Runs, Tally, Verdict, Widening,
    case::Scene,
    constants::{
        ANSWER_TIMEOUT_S, ASK_AFTER_S, ASK_WATCHED_AFTER_S, AWAY_AFTER_S, FEWEST_ACCUSING, FRESH_S,
        LONGEST_WAIT_S, LOST_AFTER_S, MISSED_AFTER_S, MOST_ADDED, MOST_EXTRA_DRAWS, MOST_REPLACED,
        MOST_WANTED, SMALL_STAGE, SOONEST_ASK_S,
    },
    fresh_lot::Support,
    healthy::{Checkup, is_nearly_all},
    lots::{Charge, Tosses},
    neighbours::Neighbours,
    plain::Falls,
    prelude::Preludes,
    rebase::rebased,
    shortfall::shortfalls,
    standing::Standings,
    waiting::still_waiting,
};

/// What shore should do about a release now.
pub fn judge(case: &Case) -> Finding {
    let numbered = case.boats.iter().enumerate();
    let fair = Vec::from_iter(
        numbered.filter_map(|(at, it)| Some((at, it.measurements?.without_chosen_samples()?))),
    );
    let boats = amended(&Scene::new(case).map(|scene| still_waiting(&scene)).unwrap_or_default(), &fair);
    let (rebased, preludes) = Scene::new(&Case { boats: &boats, ..*case })
        .map(|scene| (rebased(&scene), Preludes::new(&scene)))
        .unwrap_or_default();
    let boats = amended(&boats, &rebased);
    let with_preludes = preludes.amendments(&boats);
    let case = Case { boats: &amended(&boats, &with_preludes), preludes: &preludes.all, ..*case };
    Finding { preludes: preludes.all.clone(), ..judge_like_with_like(&case, &preludes.wanted) }
}

/// The boats, with other measurements for those at these indexes.
fn amended<'a>(boats: &[Boat<'a>], amendments: &'a [(usize, Measurements)]) -> Vec<Boat<'a>> {
    let mut boats = boats.to_vec();
    for (index, measurements) in amendments {
        boats[*index].measurements = Some(measurements);
    }
    boats
}

/// `for_preludes` are the boats whose reports will be of no use if they come late.
fn judge_like_with_like(case: &Case, for_preludes: &[BoatId]) -> Finding {
    let Some(scene) = Scene::new(case) else {
        return Finding::bare(Verdict::Wait(Reason::Soaking), Tally::default());
    };
    let tosses = Tosses::new(&scene);
    let standings = Standings::new(&scene);
    let tally = standings.tally();
    let lots_decide = tosses.can_decide();
    let neighbours = Neighbours::new(&scene, &standings.others);
    let shortfalls = shortfalls(&standings, &neighbours);
    let checkup = Checkup::new(&standings, &neighbours, &shortfalls);
    let health = checkup.result();
    let judge = Judge {
        awaits_a_moment: health == Err(Reason::Moment) && !case.has_passed,
        scene: &scene,
        tosses: &tosses,
        standings: &standings,
        checkup: &checkup,
        tally: &tally,
        lots_decide,
    };
    let mut charge = tosses.charge(|evidence| judge.support(evidence));
    if !lots_decide {
        charge.suspects.extend(standings.falling());
    }
    let falls = judge.applies_plain_rule().then(|| standings.falls()).flatten();
    if let Some(falls) = falls.filter(|it| judge.support(&it.evidence) != Support::Refuted) {
        charge.suspects.extend(falls.needed);
        if falls.is_proven
            && !judge.can_be_confirmed(&falls.evidence)
            && judge.support(&falls.evidence) == Support::Stands
        {
            charge.recall.get_or_insert(falls.evidence);
        } else {
            charge.needs_a_lot |= judge.support(&falls.evidence) == Support::NeedsALot;
            charge.doubt = Some((falls.evidence, BitSet::default()));
        }
    } else if !lots_decide && judge.most_are_down() {
        // The rule sees no fall for as long as the other boats' reports are older than it, so those are needed.
        charge.suspects.extend(&standings.others);
    }
    let second_opinion = charge.doubt.as_ref().and_then(|(doubt, _)| judge.second_opinion(doubt));
    let opinions: Vec<_> = second_opinion.into_iter().chain(standings.lasting_falls()).collect();
    let proven = opinions.iter().find(|it| it.is_proven).map(|it| it.evidence.clone());
    if let Some(evidence) = charge.recall.take().or(proven) {
        return Finding::bare(Verdict::Recall(evidence), tally);
    }

    let is_well = health.is_ok();
    let verdict = judge.verdict(judge.clear(health), &charge);
    charge.suspects.extend(opinions.into_iter().flat_map(|it| it.needed));
    charge.suspects.extend(standings.may_have_lasted());
    charge.suspects.extend(standings.strayed.iter().filter(|_| !case.has_passed));
    let needed = if verdict == Verdict::Promote { Vec::new() } else { judge.needed_to_pass() };
    let alert = match &verdict {
        Verdict::Wait(Reason::Doubt(doubt)) if charge.needs_a_lot => Some(Alert::Fallen(doubt.boats.clone())),
        _ => judge.alert(&verdict),
    };
    let wanted = wanted(&scene, for_preludes, &charge.suspects, &needed);
    let waited_until =
        if standings.waiting.len() + standings.on_hold > 0 { case.now } else { case.waited_until };
    Finding { verdict, alert, wanted, tally, is_well, shortfalls, preludes: Vec::new(), waited_until }
}

impl Finding {
    fn bare(verdict: Verdict, tally: Tally) -> Self {
        Self {
            verdict,
            alert: None,
            wanted: Vec::new(),
            tally,
            is_well: false,
            shortfalls: Vec::new(),
            preludes: Vec::new(),
            waited_until: Clock::default(),
        }
    }
}

/// The boats to ask, of those that a recall or a promotion needs. The stalest come first, so that a long list is gone
/// through before any of it is asked again.
fn wanted(
    scene: &Scene,
    for_preludes: &[BoatId],
    for_recall: &[&Boat],
    for_promotion: &[&Boat],
) -> Vec<BoatId> {
    let lists = [
        (for_recall, FRESH_S),
        (for_recall, ASK_WATCHED_AFTER_S),
        (for_recall, ASK_AFTER_S.min(scene.plan.soak_s.max(SOONEST_ASK_S))),
        (for_promotion, ASK_WATCHED_AFTER_S),
    ];
    let stale =
        lists.into_iter().flat_map(|(boats, age_s)| boats.iter().filter(move |it| scene.age_s(it) >= age_s));
    let may_answer = stale.filter(|boat| scene.unheard_s(boat) < AWAY_AFTER_S);
    let mut wanted = BitSet::default();
    let mut boats: Vec<_> = for_preludes
        .iter()
        .copied()
        .chain(may_answer.map(|boat| boat.id))
        .filter(|id| wanted.insert(id.0))
        .take(MOST_WANTED)
        .collect();
    boats.sort_unstable();
    boats
}

struct Judge<'a, 'b> {
    scene: &'a Scene<'a>,
    tosses: &'b Tosses<'a>,
    standings: &'b Standings<'a>,
    checkup: &'b Checkup<'a, 'b>,
    tally: &'b Tally,
    lots_decide: bool,
    /// The stage has yet to pass, and cannot without boats that wait for a safe moment.
    awaits_a_moment: bool,
}

impl<'a> Judge<'a, '_> {
    /// The verdict on a release that is not to be recalled.
    fn verdict(&self, cleared: Result<(), Reason>, charge: &Charge) -> Verdict {
        let is_overdue = self.overdue_s() > 0;
        match (charge.doubt.clone(), cleared) {
            (None, Ok(())) => self.replacement().unwrap_or(Verdict::Promote),
            (None, Err(reason)) => {
                let may_help = match reason {
                    Reason::Unmeasured(_) | Reason::Pinned | Reason::Died(_) => false,
                    Reason::Held => {
                        return self.replace_the_held().map_or(Verdict::Wait(reason), Verdict::TossAgain);
                    }
                    Reason::Moment => return self.replace_the_waiting().unwrap_or(Verdict::Wait(reason)),
                    // A wait can turn low scores into a recall, but it never mends an unlucky baseline.
                    Reason::Inconclusive if !self.checkup.most_are_down() => {
                        self.late_s() > self.wait_for_scores_s()
                    }
                    _ => is_overdue,
                };
                let widening = may_help.then(|| self.widening(BitSet::default())).flatten();
                let widening = widening.filter(|it| !self.checkup.would_still_wait(it.size));
                widening.map_or(Verdict::Wait(reason), Verdict::TossAgain)
            }
            (Some((evidence, among)), cleared) => {
                let have_answered = charge.suspects.iter().all(|boat| self.scene.fresh(boat).is_some());
                let wants_more = match self.support(&evidence) {
                    _ if charge.needs_a_lot => true,
                    Support::Fading => false,
                    _ if is_overdue || self.has_stalled() => true,
                    Support::Lacking => false,
                    _ => self.needs_more_boats(&evidence) && have_answered && self.newest_have_spoken(),
                };
                match wants_more.then(|| self.widening(among)).flatten() {
                    Some(widening) => Verdict::TossAgain(widening),
                    None if is_overdue && cleared.is_ok() && self.may_go_on(&evidence) => Verdict::Promote,
                    None => Verdict::Wait(Reason::Doubt(evidence)),
                }
            }
        }
    }

    /// How long inconclusive scores are waited out. Reports' slots grow with a stage's age, so after a pause a short soak
    /// may end before it has filled one.
    fn wait_for_scores_s(&self) -> u32 {
        let was_paused = self.scene.case.paused_until > self.scene.plan.signed_at;
        if was_paused { ANSWER_TIMEOUT_S } else { self.scene.plan.soak_s.min(ANSWER_TIMEOUT_S) }
    }

    fn has_stalled(&self) -> bool {
        self.awaits_a_moment && self.standings.has_stalled(self.since_signed_s())
    }

    /// Whether the few boats that could switch have fallen. They may be captured, and the rest may not switch for hours.
    fn needs_the_waiting(&self) -> bool {
        self.has_stalled() && self.standings.have_the_first_fallen()
    }

    fn replace_the_waiting(&self) -> Option<Verdict> {
        self.needs_the_waiting().then(|| self.widening(BitSet::default()))?.map(Verdict::TossAgain)
    }

    /// Boats in the place of those on hold, once a short hold has had a soak's time to end. Half of the free boats stay as
    /// controls, unless the stage needs more.
    fn replace_the_held(&self) -> Option<Widening> {
        let Standings { scene, others, on_hold, .. } = self.standings;
        let (planned, staged) = (self.size(scene.planned)?, self.size(scene.stages.len() - 1)?);
        let spare = others
            .iter()
            .filter(|it| it.measurements.is_some() && scene.unheard_s(it) < AWAY_AFTER_S)
            .count();
        let free = staged - on_hold;
        let fewest = (planned / 2 + 1).saturating_sub(free).max(1);
        let most = (planned + MOST_REPLACED).min(self.room()?).saturating_sub(staged).min(spare);
        let added = planned.saturating_sub(free).min(spare / 2).max(fewest).min(most);
        (added >= fewest
            && self.extra_draws() < MOST_EXTRA_DRAWS
            && self.since_signed_s() >= scene.plan.soak_s)
            .then(|| Widening { size: staged + added, among: BitSet::default() })
    }

    /// How large extra draws may make the stage. It never grows into the next one, but a lone canary may always have a
    /// second beside it.
    fn room(&self) -> Option<usize> {
        let next_size = self.scene.case.next_size?;
        Some(
            next_size
                .saturating_sub(1)
                .max(next_size.min(2))
                .min(self.scene.case.boats.len().saturating_sub(1)),
        )
    }

    fn extra_draws(&self) -> usize {
        self.scene.stages.len() - 1 - self.scene.planned
    }

    /// What a small stage that is otherwise healthy does about a canary that has gone silent: it draws another, and gives
    /// that its soak. If it cannot draw, it waits for the boat or the operator.
    fn replacement(&self) -> Option<Verdict> {
        let planned =
            self.size(self.scene.planned).filter(|&it| it < SMALL_STAGE && !self.scene.case.has_passed)?;
        let (silent, living): (Vec<_>, Vec<_>) = self.standings.staged.iter().partition(|it| it.is_silent());
        if silent.is_empty() {
            return None;
        }
        let left = living.len() + self.standings.waiting.len();
        if left < planned {
            let Some(Widening { size, among }) = self.widening(BitSet::default()) else {
                return Some(Verdict::Wait(Reason::Unheard));
            };
            let size = size.min(self.size(self.scene.stages.len() - 1)? + planned - left);
            return Some(Verdict::TossAgain(Widening { size, among }));
        }
        let soaked = living.iter().filter(|it| it.has_soaked).count();
        (soaked < planned && self.overdue_s() == 0).then_some(Verdict::Wait(Reason::Soaking))
    }

    /// How many enrolled boats the stage with this index has, unless it is for everyone.
    fn size(&self, stage: usize) -> Option<usize> {
        let boats = self.scene.stages[stage].boats?;
        Some(self.scene.case.boats.iter().filter(|it| boats.contains(it.id.0)).count())
    }

    /// The plain rule's word on a doubt that the lots still have after an extra draw, while hardly any other boat is down.
    /// Its fallen boats keep such a stage from passing, so no next stage will give more tosses.
    fn second_opinion(&self, doubt: &Evidence) -> Option<Falls<'a>> {
        let is_open = matches!(doubt.rule, Rule::Lots { .. }) && self.scene.plan.lots.is_extra;
        let is_calm = self.tally.others_fallen.len() < FEWEST_ACCUSING;
        (is_open && is_calm).then(|| self.standings.clear_falls())?
    }

    /// Whether more boats could settle a doubt that the reports on their way will not. More would be harmed in vain.
    fn needs_more_boats(&self, doubt: &Evidence) -> bool {
        match doubt.rule {
            Rule::Plain => self.can_be_confirmed(doubt) && self.standings.down() < FEWEST_ACCUSING,
            Rule::Lots { .. } | Rule::HeldBack { .. } => !self.most_are_down(),
        }
    }

    /// Whether a stage passes with a doubt that no extra draw has settled, since only the next stage gives more tosses.
    /// The doubt must spare nearly all its boats. The last stage has a holdback for that.
    fn may_go_on(&self, doubt: &Evidence) -> bool {
        let well = self.tally.staged.saturating_sub(doubt.boats.len());
        self.lots_decide && self.scene.case.next_size.is_some() && is_nearly_all(well, self.tally.staged)
    }

    fn support(&self, evidence: &Evidence) -> Support {
        self.standings.support(evidence, || self.widening(BitSet::default()).is_some())
    }

    /// Whether lots cannot decide, or have not within the soak although most staged boats are down. They test each
    /// metric and fault by itself, and so miss a release that harms its boats in different ways.
    fn applies_plain_rule(&self) -> bool {
        let has_had_its_soak = !self.scene.is_last() && self.since_signed_s() >= self.scene.plan.soak_s;
        !self.lots_decide || has_had_its_soak && self.most_are_down()
    }

    /// Whether most staged boats are down, and they are not just two among more, which may be captured.
    fn most_are_down(&self) -> bool {
        let staged = self.standings.staged.len() + self.standings.waiting.len();
        self.standings.down() >= (staged / 2 + 1).max(FEWEST_ACCUSING.min(staged))
            && !self.standings.others_show_weather()
    }

    /// Whether the plain rule rests on so few boats that they may be captured, and more can be drawn to find out.
    /// A lone canary is believed only if the next stage is the whole fleet.
    fn can_be_confirmed(&self, Evidence { boats, out_of, .. }: &Evidence) -> bool {
        let is_thin = match boats.len() {
            1 => *out_of > 1 || self.scene.case.next_size < Some(self.scene.case.boats.len()),
            fell => fell < FEWEST_ACCUSING.min(*out_of),
        };
        is_thin && self.widening(BitSet::default()).is_some()
    }

    /// Whether the stage is `healthy`, and its lots agree. One that has passed stays so until many of its boats fall.
    fn clear(&self, healthy: Result<(), Reason>) -> Result<(), Reason> {
        if self.scene.case.has_passed {
            let (fallen, staged) = (self.tally.fallen.len(), self.standings.staged.len());
            let are_many = fallen >= FEWEST_ACCUSING && 10 * fallen >= staged;
            let stands = !are_many || healthy.is_ok() || self.standings.others_show_weather();
            return if stands { Ok(()) } else { Err(Reason::Inconclusive) };
        }
        healthy?;
        if self.scene.is_last() { Ok(()) } else { self.tosses.clear().unwrap_or(Ok(())) }
    }

    fn needed_to_pass(&self) -> Vec<&'a Boat<'a>> {
        if self.scene.case.has_passed
            || self.awaits_a_moment
            || self.since_arrival_s() < self.scene.plan.soak_s
        {
            return Vec::new();
        }
        let panel = self.tosses.panel_boats(self.scene.plan.soak_s).filter(|_| !self.scene.is_last());
        panel.chain(self.checkup.wanted()).collect()
    }

    fn since_signed_s(&self) -> u32 {
        self.scene.case.now.since(self.scene.plan.signed_at.max(self.scene.case.listening_since))
    }

    /// How long the newest stage can have been soaking. To ask boats sooner would take the air from their download.
    /// A greedy boat can keep a delta moving for ever, so a download excuses silence only for as long as a boat may be unheard.
    fn since_arrival_s(&self) -> u32 {
        let since_signed_s = self.since_signed_s();
        let since_transit_s = self.scene.case.now.since(self.scene.case.in_transit_until);
        since_transit_s.clamp(since_signed_s.saturating_sub(AWAY_AFTER_S), since_signed_s)
    }

    /// The boats that the newest stage added.
    fn newest(&self) -> impl Iterator<Item = &'a Boat<'a>> {
        let is_newest = |id| self.scene.staging(id).is_some_and(|it| std::ptr::eq(it.plan, self.scene.plan));
        self.scene.boats().filter(move |boat| is_newest(boat.id))
    }

    fn overdue_s(&self) -> u32 {
        self.late_s().saturating_sub(ANSWER_TIMEOUT_S)
    }

    /// How long ago the newest stage should have passed, counted from when half of its boats that are heard switched.
    /// A stage whose boats are heard, and are still waiting for the release or for a safe moment, is not late.
    fn late_s(&self) -> u32 {
        if self.awaits_a_moment {
            return 0;
        }
        let since_signed_s = self.since_signed_s();
        let Case { now, paused_until, waited_until, .. } = *self.scene.case;
        let has_waited = |heard: &Measurements| {
            waited_until > paused_until
                && self.scene.stages.iter().any(|it| heard.was_put_off(it.plan.signed_at))
        };
        let ran_s = |boat: &Boat| match boat.measurements.filter(|_| self.scene.age_s(boat) <= FRESH_S) {
            Some(heard) if boat.runs == Runs::This => heard.ran_s.min(since_signed_s),
            Some(heard) if boat.runs == Runs::Older && has_waited(heard) => {
                now.since(waited_until).min(since_signed_s).saturating_sub(AWAY_AFTER_S)
            }
            _ if boat.runs == Runs::Older && paused_until > self.scene.plan.signed_at => {
                now.since(paused_until).min(since_signed_s).saturating_sub(AWAY_AFTER_S)
            }
            Some(_) if boat.runs == Runs::Older => since_signed_s.saturating_sub(AWAY_AFTER_S),
            _ => self.since_arrival_s(),
        };
        let mut ran: Vec<_> = self.newest().map(ran_s).collect();
        ran.sort_unstable();
        let turns_s = self.scene.plan.turns_s(self.scene.plan.lots.turns.len());
        let due_s = self.scene.plan.soak_s.saturating_add(turns_s);
        let since_the_wait_s = self.standings.since_the_wait_s(self.checkup.pinned()).unwrap_or(u32::MAX);
        since_the_wait_s.min(*ran.get(ran.len() / 2).unwrap_or(&since_signed_s)).saturating_sub(due_s)
    }

    /// Whether most of the newest stage's boats have run the release for a turn, so that their tosses are in.
    fn newest_have_spoken(&self) -> bool {
        let has_spoken = |boat: &&Boat| {
            boat.runs != Runs::Older
                && boat.measurements.is_some_and(|it| it.ran_s >= self.scene.plan.turn_s())
        };
        4 * self.newest().filter(has_spoken).count() > 3 * self.newest().count()
    }

    /// A few more boats, unless the stage has grown enough, or shore hears too little for them to be of use.
    fn widening(&self, among: BitSet) -> Option<Widening> {
        let (planned, staged) = (self.size(self.scene.planned)?, self.size(self.scene.stages.len() - 1)?);
        // A stage with several fallen boats will not pass, so only its own growth can give the tosses that a recall takes.
        let grows_from = if self.checkup.down() >= FEWEST_ACCUSING { staged } else { planned };
        let at_once = grows_from.clamp(FEWEST_ACCUSING, MOST_ADDED);
        let most = (planned + self.standings.on_hold.min(MOST_REPLACED) + 2 * at_once).min(self.room()?);
        let draws = self.extra_draws();
        let added = match self.standings.down() {
            // One more fall would be enough for a recall.
            down if down + 1 == FEWEST_ACCUSING && staged == FEWEST_ACCUSING => 1,
            _ if among.is_empty() => (draws + 1) * at_once,
            _ => at_once.min((among.len() / 5).max(FEWEST_ACCUSING)),
        };
        let size = most.min(staged + added);
        let heard = self.scene.boats().filter(|boat| self.scene.fresh(boat).is_some()).count();
        (size > staged && draws < MOST_EXTRA_DRAWS && heard > at_once.min(self.scene.case.boats.len() / 2))
            .then_some(Widening { size, among })
    }

    fn alert(&self, verdict: &Verdict) -> Option<Alert> {
        // Nothing waits for a stage that has passed, or that half its boats have left.
        let Standings { staged, unknown, moved_on, .. } = self.standings;
        let is_over = self.scene.case.has_passed || *moved_on >= (staged.len() + unknown.len()).max(1);
        if let Verdict::Wait(Reason::Died(boats)) = verdict {
            return Some(Alert::Fallen(boats.clone()));
        }
        if let Verdict::Wait(reason) = verdict
            && self.overdue_s() > ANSWER_TIMEOUT_S
            && (!is_over || matches!(reason, Reason::Doubt(_)))
        {
            return Some(Alert::Stuck(reason.clone()));
        }
        match verdict {
            Verdict::Wait(Reason::Doubt(_)) if self.has_stalled() => return Some(Alert::NoneCanSwitch),
            Verdict::Wait(Reason::Moment) if self.needs_the_waiting() => return Some(Alert::NoneCanSwitch),
            Verdict::Wait(Reason::Moment) if !is_over && self.since_signed_s() >= LONGEST_WAIT_S => {
                return Some(Alert::Stuck(Reason::Moment));
            }
            Verdict::Wait(Reason::Held) if !is_over && self.late_s() > 0 => {
                return Some(Alert::Stuck(Reason::Held));
            }
            _ => {}
        }
        let enough = (self.tally.staged / 100).max(FEWEST_ACCUSING).min(self.tally.staged / 2 + 1);
        let fallen: Vec<_> = self.standings.long_fallen().map(|boat| boat.id).collect();
        if fallen.len() >= enough && !self.standings.others_show_weather() {
            return Some(Alert::Fallen(fallen));
        }
        // Each of these has been asked for a report, and has had the time to answer.
        let has_stayed_away =
            |boat: &&&Boat| !is_over && self.scene.unheard_s(boat) >= LOST_AFTER_S + ASK_AFTER_S;
        let strayed =
            Vec::from_iter(self.standings.strayed.iter().filter(has_stayed_away).map(|boat| boat.id));
        if strayed.len() >= enough {
            return Some(Alert::Strayed(strayed));
        }
        if fallen.len() + strayed.len() >= enough && !self.standings.others_show_weather() {
            return Some(Alert::Fallen([fallen, strayed].concat()));
        }
        // A shore that hears nobody has a fault of its own, and blames no release for that.
        let (away, heard): (Vec<&Boat>, Vec<_>) =
            self.scene.boats().partition(|boat| self.scene.unheard_s(boat) >= MISSED_AFTER_S);
        let away: Vec<_> =
            away.iter().map(|boat| boat.id).filter(|&id| self.scene.staging(id).is_some()).collect();
        (away.len() >= enough && !heard.is_empty()).then_some(Alert::Unheard(away))
    }
}
