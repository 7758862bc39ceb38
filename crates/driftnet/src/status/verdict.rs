//! The judge's findings in words. This is the only file of the status, the dashboard, the metrics and the
//! notifications that looks inside a [`Finding`].

use driftnet_release::BoatId;
use driftnet_shore::{AuditAction, Doubt, Finding, Group, Sample, Verdict};
use serde::Serialize;

use super::overview::Tone;

/// All that the operator is shown of one finding.
pub struct Judgement<'a> {
    pub state: State,
    /// The verdict, to follow "Version 2 at 3%: ".
    pub summary: String,
    pub grounds: String,
    /// How many boats have soaked, of how many that the stage waits for.
    pub soaked: (usize, usize),
    pub unhealthy: &'a [BoatId],
    pub awaited: &'a [BoatId],
    /// The two groups that are compared, under their names in the metrics.
    pub groups: [(&'static str, Group); 2],
    /// The value of the label `verdict` in the metrics.
    pub metric: &'static str,
}

#[derive(Clone, Copy, PartialEq)]
pub enum State {
    Healthy,
    Soaking,
    /// Shore expects to settle the doubt by itself.
    InDoubt,
    NeedsOperator,
    Sick,
}

impl<'a> Judgement<'a> {
    pub fn of(finding: &'a Finding) -> Self {
        let evidence = &finding.evidence;
        let (state, metric) = match finding.verdict {
            Verdict::Healthy => (State::Healthy, "healthy"),
            Verdict::Sick => (State::Sick, "sick"),
            _ if finding.alert => (State::NeedsOperator, "alert"),
            Verdict::NotEnoughEvidence(Doubt::Confirming) => (State::Sick, "undecided"),
            Verdict::NotEnoughEvidence(Doubt::Soaking) => (State::Soaking, "undecided"),
            Verdict::NotEnoughEvidence(_) => (State::InDoubt, "undecided"),
        };
        Self {
            state,
            summary: summary(finding),
            grounds: grounds(finding),
            soaked: (evidence.soaked, evidence.newcomers),
            unhealthy: &evidence.unhealthy,
            awaited: &evidence.awaited,
            groups: [("staged", evidence.staged), ("others", evidence.others)],
            metric,
        }
    }

    pub fn is_trouble(&self) -> bool {
        matches!(self.state, State::NeedsOperator | State::Sick)
    }
}

/// A verdict in the audit log.
pub struct Logged {
    pub percent: f64,
    pub summary: String,
    /// If the version was found sick.
    pub symptoms: Option<String>,
    /// Whether it asks the operator to decide.
    pub alerts: bool,
}

impl Logged {
    pub fn of(action: &AuditAction) -> Option<Self> {
        match action {
            AuditAction::Judged { percent, finding } => Some(Self {
                percent: *percent,
                summary: summary(finding),
                symptoms: (finding.verdict == Verdict::Sick).then(|| symptoms(finding)),
                alerts: finding.alert,
            }),
            AuditAction::PastVerdict(past) => Some(Self {
                percent: past.percent,
                summary: past.verdict.clone(),
                symptoms: past.sick.then(|| past.symptoms.clone()),
                alerts: past.alert,
            }),
            _ => None,
        }
    }
}

fn summary(finding: &Finding) -> String {
    let doubt = match finding.verdict {
        Verdict::Healthy => return "healthy".into(),
        Verdict::Sick => return "sick".into(),
        Verdict::NotEnoughEvidence(Doubt::Soaking) => "the soak is not covered yet",
        Verdict::NotEnoughEvidence(Doubt::Suspect) => "more staged boats are unhealthy than others",
        Verdict::NotEnoughEvidence(Doubt::Inconclusive) => "a few staged boats stay unhealthy or silent",
        Verdict::NotEnoughEvidence(Doubt::Absent) => "boats have stopped reporting since their soak",
        Verdict::NotEnoughEvidence(Doubt::Lower) => "the staged boats score less than the others",
        Verdict::NotEnoughEvidence(Doubt::Weather) => "scores have fallen on every version",
        Verdict::NotEnoughEvidence(Doubt::Confirming) => "it looks sick, and goes back if it stays so",
        Verdict::NotEnoughEvidence(Doubt::FleetWideDrop) => {
            "scores have fallen, and no boat is left to compare with"
        }
    };
    if finding.alert {
        return format!("ALERT: {doubt}; you must decide");
    }
    format!("not enough evidence ({doubt})")
}

fn grounds(Finding { p_value, evidence, .. }: &Finding) -> String {
    let causes = [
        (evidence.refused, "failed to load"),
        (evidence.restarting, "keep restarting"),
        (evidence.silent, "silent"),
    ];
    let causes =
        causes.iter().filter(|(boats, _)| *boats > 0).map(|(boats, cause)| format!(", {boats} {cause}"));
    let staged = group(evidence.staged) + &causes.collect::<String>();
    let p = if *p_value < 0.001 { format!("{p_value:.0e}") } else { format!("{p_value:.3}") };
    let others = (evidence.others.boats > 0).then(|| format!("{}; p = {p}", group(evidence.others)));
    format!(
        "Staged: {staged}. Others: {}. Soaked or unhealthy: {} of {}.",
        others.as_deref().unwrap_or("none to compare with"),
        evidence.soaked,
        evidence.newcomers
    )
}

fn group(Group { boats, unhealthy, score, baseline }: Group) -> String {
    let now = score.map(|score| format!(", score {score}"));
    let before = score.and(baseline).map(|baseline| format!(" (was {baseline})"));
    format!("{unhealthy} of {boats} unhealthy{}{}", now.unwrap_or_default(), before.unwrap_or_default())
}

/// Why shore recalled a version, to follow "because ".
fn symptoms(Finding { evidence, .. }: &Finding) -> String {
    let (staged, others) = (evidence.staged, evidence.others);
    let mut text = format!("{} of {} staged boats were unhealthy", staged.unhealthy, staged.boats);
    if others.boats > 0 {
        text += &format!(", against {} of {} on older versions", others.unhealthy, others.boats);
    }
    text += ".";
    if let Group { score: Some(score), baseline: Some(baseline), .. } = staged {
        text += &format!(" Their median score went from {baseline} to {score}.");
    }
    let causes = [
        (evidence.refused, "could not load it"),
        (evidence.restarting, "kept restarting"),
        (evidence.silent, "stopped answering"),
    ];
    for (boats, cause) in causes.into_iter().filter(|&(boats, _)| boats > 0) {
        text += &format!(" {boats} {cause}.");
    }
    text
}

/// One line of the charts beside a recall.
#[derive(Serialize)]
pub struct Series {
    name: &'static str,
    tone: Tone,
    points: Vec<Point>,
}

#[derive(Serialize)]
struct Point {
    unix_s: u64,
    score: Option<f64>,
    unhealthy_percent: Option<f64>,
}

/// Empty if shore never judged the version.
pub fn series(samples: &[Sample]) -> Vec<Series> {
    let line = |name, tone, group: fn(&Sample) -> Group| {
        let point = |sample: &Sample| {
            let Group { boats, unhealthy, score, .. } = group(sample);
            let unhealthy_percent = (boats > 0).then(|| 100.0 * unhealthy as f64 / boats as f64);
            Point { unix_s: sample.unix_s, score: score.map(|it| it.value()), unhealthy_percent }
        };
        Series { name, tone, points: samples.iter().map(point).collect() }
    };
    let lines = [line("others", Tone::Older, |it| it.others), line("staged", Tone::Trouble, |it| it.staged)];
    lines.into_iter().filter(|line| !line.points.is_empty()).collect()
}
