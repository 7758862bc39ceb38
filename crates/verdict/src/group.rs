//! Reads one toss from the latest reports of its group.

use std::ops::Range;

use smallvec::SmallVec;

use crate::{
    Boat, Change, Fault, Measurements, Runs, Stage, Toss,
    case::Scene,
    constants::{QUIET_GAIN, SLOTS, STAY_SLOTS, STRAGGLER_S, WINDOW_SLOTS, WITNESSES},
    measurements::Tag,
    odds::{Gains, discounted, factor, lone_factor, median, weight},
    probe::{Probe, Subject},
};

/// The members of a toss that can be evidence, and the moment up to which they are compared.
pub struct Group<'a> {
    pub place: u8,
    /// Whether the drawn boat was held back, and did not go first.
    pub is_held: bool,
    /// How long the release has been on trial here.
    pub age_s: u32,
    stage: Tag,
    /// Names the baselines that metrics are compared from. They are the stage's, unless the switch was put off.
    baselines: Tag,
    settle_s: i64,
    /// The drawn boat first.
    members: SmallVec<[Member<'a>; 8]>,
    /// The latest moment that every heard member has reported on.
    pub end: i64,
    /// The longest slot of any heard member. Windows are cut to it, so that they hold the same weather for all.
    slot_s: i64,
}

#[derive(Clone, Copy)]
struct Member<'a> {
    boat: &'a Boat<'a>,
    word: Word<'a>,
    /// Whether any group mate, in any report that shore holds, says that it has lost this boat.
    is_missed: bool,
    /// Whether the toss's own stage includes it, if only for a later turn.
    is_staged: bool,
}

#[derive(Clone, Copy)]
enum Word<'a> {
    Heard(&'a Measurements),
    /// The boat's neighbours have signed that they no longer hear it.
    Silent,
    /// They have, but the release does not answer for that. No relay is hiding its reports, so the toss costs no odds.
    Strayed,
    /// Shore has no recent report, and cannot tell why.
    Missing,
}

/// What one toss says on one probe.
pub enum Reading {
    /// The drawn boat's report is missing.
    Missing,
    /// There is nothing to compare yet.
    Blank,
    Compared(Comparison),
}

pub struct Comparison {
    /// The drawn boat's first.
    pub changes: SmallVec<[Change; 8]>,
    /// How many controls' reports are missing.
    pub missing: usize,
}

impl<'a> Group<'a> {
    /// `None` if the drawn boat, or every control, is no evidence.
    pub fn new(scene: &Scene<'a>, stage: &Stage, toss: &Toss) -> Option<Self> {
        let boats = toss.members().filter_map(|id| scene.boat(id)).filter(|boat| boat.runs != Runs::Testing);
        let tag = Tag::of_stage(stage.plan.signed_at);
        // A baseline of another time holds other weather, and fewer crashes have been counted since. A control may have had
        // no room for this one until a newer release was rolled back.
        let date = |boat: &Boat| boat.measurements?.since(tag)?.date();
        let drawn_at = scene.boat(toss.drawn).and_then(date);
        let is_in_step =
            |boat: &&Boat| date(boat).zip(drawn_at).is_none_or(|(own, drawn)| own.abs_diff(drawn) <= 1);
        let boats: SmallVec<[_; 8]> = boats.filter(is_in_step).collect();
        let drawn = *boats.first().filter(|first| first.id == toss.drawn && boats.len() > 1)?;
        let is_held = stage.plan.lots.holds_back(toss);
        let member = |&boat: &&'a Boat<'a>| {
            let is_missed =
                boats.iter().filter_map(|mate| mate.measurements).any(|it| it.lost.contains(&boat.id));
            let heard_mates =
                || boats.iter().filter(|mate| mate.id != boat.id && scene.fresh(mate).is_some()).count();
            let is_silent = is_missed && scene.witnesses(boat, &boats) >= heard_mates().clamp(1, WITNESSES);
            let is_staged = stage.includes(boat.id);
            let is_accused = is_staged && (boat.id == toss.drawn) != is_held;
            let word = match () {
                () if is_silent && is_accused && !scene.answers_for(boat) => Word::Strayed,
                () if is_silent && (is_accused || !scene.may_have_moved_on(boat)) => Word::Silent,
                () => scene.fresh(boat).map_or(Word::Missing, Word::Heard),
            };
            Member { boat, word, is_missed, is_staged }
        };
        let ran_s = drawn.measurements.filter(|_| drawn.runs == Runs::This && !is_held).map(|it| it.ran_s);
        let prelude = scene.shared_prelude(drawn.id, boats[1..].iter().copied()).filter(|_| !is_held);
        let mut group = Self {
            place: toss.place,
            is_held,
            age_s: ran_s.unwrap_or(u32::MAX).min(scene.case.now.since(stage.plan.signed_at)),
            stage: tag,
            baselines: prelude.unwrap_or(tag),
            settle_s: scene.plan.settle().as_secs() as i64,
            members: boats.iter().map(member).collect(),
            end: 0,
            slot_s: 1,
        };
        group.line_up();
        Some(group)
    }

    /// Chooses the end of the windows. The choice depends on the reports' times alone, and never on their values.
    fn line_up(&mut self) {
        let lead =
            self.members[0].heard().map(Measurements::end).or(self.heard().map(Measurements::end).max());
        let earliest = lead.unwrap_or(0) - i64::from(STRAGGLER_S);
        for member in &mut self.members {
            if member.heard().is_some_and(|it| it.end() < earliest) {
                member.word = Word::Missing;
            }
        }
        self.slot_s = self.heard().map(Measurements::slot_s).max().unwrap_or(1);
        let end = self.heard().map(Measurements::end).min().unwrap_or(0);
        self.end = end - end.rem_euclid(self.slot_s);
    }

    pub fn drawn(&self) -> &'a Boat<'a> {
        self.members[0].boat
    }

    pub fn boats(&self) -> impl Iterator<Item = &'a Boat<'a>> {
        self.members.iter().map(|member| member.boat)
    }

    fn heard(&self) -> impl Iterator<Item = &'a Measurements> {
        self.members.iter().filter_map(Member::heard)
    }

    /// How many members would be compared if the release were sick: the drawn boat, and those on the other version.
    pub fn contrast(&self) -> usize {
        let differs = |member: &&Member| self.is_held || member.boat.runs == Runs::Older;
        1 + self.members[1..].iter().filter(differs).count()
    }

    /// Whether shore has recent word of the drawn boat, and of a control.
    pub fn is_heard(&self) -> bool {
        !matches!(self.members[0].word, Word::Missing) && self.missing() + 1 < self.members.len()
    }

    pub fn missing(&self) -> usize {
        self.members.iter().filter(|member| matches!(member.word, Word::Missing)).count()
    }

    pub fn read(&self, probe: Probe) -> Reading {
        if matches!(self.members[0].word, Word::Missing) {
            return Reading::Missing;
        }
        let Some(span) = self.window(probe) else { return Reading::Blank };
        let is_silence = probe.subject == Subject::Fault(Fault::Silence);
        let change = |(index, member): (usize, &Member)| match member.word {
            Word::Missing | Word::Strayed => None,
            Word::Silent => is_silence.then_some(Change::count(1.0)),
            Word::Heard(heard) => {
                let has_switched = member.boat.runs == Runs::This && heard.left_at() < span.end;
                let is_left_out = has_switched && self.must_not_have_switched(index, probe);
                self.change(probe.subject, index, heard, span.clone()).filter(|_| !is_left_out)
            }
        };
        let mut changes = self.members.iter().enumerate().map(change);
        let Some(drawn) = changes.next().flatten() else { return Reading::Blank };
        let changes: SmallVec<_> = std::iter::once(drawn).chain(changes.flatten()).collect();
        // Only a boat's neighbours can make it silent, so a relay gains nothing there by hiding reports.
        let missing = if is_silence { 0 } else { self.missing() };
        if changes.len() > 1 { Reading::Compared(Comparison { changes, missing }) } else { Reading::Blank }
    }

    /// The span that all members are measured over.
    ///
    /// For a metric it begins once the drawn boat has settled. The long window ends when half the controls followed the
    /// drawn boat onto the release, for as long as their reports reach back that far.
    fn window(&self, probe: Probe) -> Option<Range<i64>> {
        let slot_s = self.slot_s;
        let mut earliest = self.heard().map(|it| it.last(SLOTS as u32).start).max()?;
        let mut followed = None;
        if let Subject::Metric(..) = probe.subject {
            earliest = earliest.max(self.members[0].heard()?.settled_at(self.settle_s));
            followed = (probe.is_long() && !self.is_held).then(|| self.followed_at()).flatten();
        }
        if probe.subject == Subject::Fault(Fault::Recent) && !self.is_held {
            earliest = earliest.max(self.exposed_at(self.members[0].heard()?)?);
        }
        let until = |end: i64| {
            let start = earliest.max(end - i64::from(probe.slots) * slot_s);
            (end - start >= slot_s).then_some(start..end)
        };
        followed.filter(|&at| at < self.end).and_then(until).or_else(|| until(self.end))
    }

    /// From when the drawn boat's faults can be the release's, if they can yet. Its crashes as it tried the release came
    /// before the switch.
    fn exposed_at(&self, heard: &Measurements) -> Option<i64> {
        match heard.since(self.stage) {
            Some(since) if since.crashes > 0 && !since.had_faults => Some(i64::MIN),
            _ => (self.drawn().runs == Runs::This).then(|| heard.switched_at()),
        }
    }

    /// When half the controls had switched, if they have.
    fn followed_at(&self) -> Option<i64> {
        let switched = self.members[1..].iter().filter(|member| member.boat.runs == Runs::This);
        let mut times: SmallVec<[_; 8]> =
            switched.filter_map(Member::heard).map(Measurements::left_at).collect();
        times.sort_unstable();
        times.get((self.members.len() - 1) / 2).copied()
    }

    fn change(
        &self,
        subject: Subject,
        index: usize,
        heard: &Measurements,
        span: Range<i64>,
    ) -> Option<Change> {
        let runs = self.members[index].boat.runs;

        // A member that covers only part of the span had other weather. That would follow the lot, since controls switch
        // later than the drawn boat.
        let covers = || heard.settled_at(self.settle_s) <= span.start;
        let is_comparable = match subject {
            Subject::Metric(_, tag) if heard.has_a_gap(tag, &span) => false,
            Subject::Metric(..) if self.must_have_switched(index) => runs == Runs::This && covers(),
            Subject::Metric(_, tag) => covers() || heard.covered_earlier(tag, &span),
            Subject::Fault(Fault::Rejection) => {
                return Some(Change::count(f64::from(runs == Runs::Rejected)));
            }
            Subject::Fault(Fault::Unmeasured) => {
                let span = heard.last(2 * STAY_SLOTS);
                let has_settled = heard.loaded_at() + self.settle_s <= span.start;
                // A boat that is preparing its switch may take no samples meanwhile.
                let is_exposed = runs == Runs::This || !self.must_have_switched(index);
                return Some(Change::count(f64::from(
                    is_exposed && has_settled && heard.has_stopped_measuring(self.stage, span),
                )));
            }
            Subject::Fault(Fault::Recent) if index > 0 && !self.is_held => {
                !self.members[0].heard().is_some_and(|drawn| heard.sat_out_a_fault_of(drawn, &span))
            }
            // A control that waits for its own turn counts no crash meanwhile, and would look sounder than it is.
            Subject::Fault(Fault::Crashes) => index == 0 || self.is_held || !self.members[index].is_staged,
            Subject::Fault(_) => true,
        };
        let since = if subject.fault().is_some() { self.stage } else { self.baselines };
        is_comparable.then(|| subject.change(heard, since, span))?
    }

    /// Whether the member's scores say nothing until it runs the release.
    fn must_have_switched(&self, index: usize) -> bool {
        (index == 0) != self.is_held
    }

    /// Whether the member's scores say nothing once it runs the release. A control that a later lot has drawn may be
    /// sick too, and would speak for the release. The short window keeps such a control, because it shows a sickness that
    /// comes with age. Later lots know nothing of the scores, so the test stays fair either way.
    fn must_not_have_switched(&self, index: usize, probe: Probe) -> bool {
        index > 0 && !self.is_held && probe.is_long() && probe.subject.fault().is_none()
    }

    /// The log odds against the release. A missing control is taken to be just like the drawn boat, so that hiding the
    /// boats that share its fall gains a relay nothing.
    pub fn against(&self, subject: Subject, comparison: &Comparison) -> f64 {
        let mut gains = self.gains(subject, comparison.changes.iter().map(|&change| subject.gain(change)));
        gains.extend(std::iter::repeat_n(gains[0], comparison.missing));
        discounted(factor(&gains), gains.len())
    }

    /// A guess at the log odds from reports of any age. It chooses whom to ask, and never counts against the release.
    pub fn hunch(&self, probe: Probe) -> f64 {
        let mut latest = self.latest_gains(probe);
        let Some(drawn) = latest.next().flatten() else { return 0.0 };
        let gains = self.gains(probe.subject, std::iter::once(drawn).chain(latest.flatten()));
        discounted(factor(&gains), gains.len())
    }

    /// The boats whose fresh reports the toss needs. A boat speaks when its scores change, so where none has, the drawn
    /// boat's word will do.
    pub fn needed(&self, probe: Probe) -> impl Iterator<Item = &'a Boat<'a>> {
        let is_quiet = self.latest_gains(probe).flatten().all(|gain| gain.abs() < QUIET_GAIN);
        self.boats().take(if is_quiet { 1 } else { usize::MAX })
    }

    /// Each member's gain by its last report, or `None` if the probe would leave the member out. A control with no
    /// value counts as unchanged, since it would have spoken of a change.
    fn latest_gains(&self, probe: Probe) -> impl Iterator<Item = Option<f64>> {
        let subject = probe.subject;
        let gain = move |(index, member): (usize, &Member)| {
            let has_switched = member.boat.runs == Runs::This;
            let change = match (subject, member.boat.measurements) {
                (Subject::Fault(Fault::Silence), _) => Some(Change::count(member.is_missed.into())),
                (Subject::Fault(_), heard) => {
                    heard.and_then(|heard| self.change(subject, index, heard, heard.last(WINDOW_SLOTS[1])))
                }
                _ if has_switched && self.must_not_have_switched(index, probe) => return None,
                _ if !has_switched && self.must_have_switched(index) => return None,
                // An alarm leaves before the boat has a whole slot on the release, so a part of one must do.
                (_, heard) => {
                    heard.and_then(|it| subject.change(it, self.baselines, it.current(WINDOW_SLOTS[0])))
                }
            };
            change.map(|change| subject.gain(change)).or((index > 0).then_some(0.0))
        };
        self.members.iter().enumerate().map(gain)
    }

    /// Turns a held boat's gains over, so that in every toss the release is accused if the drawn boat's is the lowest.
    fn gains(&self, subject: Subject, gains: impl Iterator<Item = f64>) -> Gains {
        let mut gains: Gains = gains.map(|gain| if self.is_held { -gain } else { gain }).collect();
        gains[0] += subject.grace();
        gains
    }
}

impl Comparison {
    /// The mirrored test: if the drawn boat is given a whole drop, is it the best? Returns the log odds that the release
    /// costs less than a drop, and what a release that costs nothing would score without noise.
    pub fn in_favour(&self, subject: Subject) -> (f64, f64) {
        let mut gains: Gains = self.changes.iter().map(|&change| -subject.gain(change)).collect();
        gains[0] -= 1.0;
        (factor(&gains).ln(), lone_factor(weight(1.0), gains.len()).ln())
    }

    /// The drawn boat's change, and the median of the controls'.
    pub fn sides(&self) -> [Change; 2] {
        [self.changes[0], Change::median(&self.changes[1..])]
    }
}

impl Change {
    pub(crate) fn median(changes: &[Self]) -> Self {
        Self {
            before: median(changes.iter().map(|it| it.before)),
            now: median(changes.iter().map(|it| it.now)),
        }
    }
}

impl<'a> Member<'a> {
    fn heard(&self) -> Option<&'a Measurements> {
        if let Word::Heard(measurements) = self.word { Some(measurements) } else { None }
    }
}
