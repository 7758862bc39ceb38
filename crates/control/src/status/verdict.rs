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
    /// How many boats have soaked, of how many that are staged.
    pub soaked: (usize, usize),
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
            Verdict::Sick => (State::Sick, "sick"),
            _ if finding.alert => (State::NeedsOperator, "alert"),
            Verdict::Healthy => (State::Healthy, "healthy"),
            Verdict::NotEnoughEvidence(Doubt::Soaking) => (State::Soaking, "undecided"),
            Verdict::NotEnoughEvidence(_) => (State::InDoubt, "undecided"),
        };
        Self {
            state,
            summary: summary(finding),
            grounds: grounds(finding),
            soaked: (evidence.soaked, evidence.included),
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
    /// The symptoms, if the version was found sick.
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
    let reason = &finding.reason;
    match finding.verdict {
        Verdict::Sick => "sick".into(),
        _ if finding.alert => format!("ALERT: {reason}; you must decide"),
        Verdict::Healthy => "healthy".into(),
        Verdict::NotEnoughEvidence(Doubt::Soaking) if finding.evidence.waiting > 0 => {
            let (waiting, staged) = (finding.evidence.waiting, finding.evidence.included);
            format!("not enough evidence ({waiting} of {staged} staged boats have yet to find a safe moment)")
        }
        Verdict::NotEnoughEvidence(Doubt::Soaking) => {
            "not enough evidence (the soak is not covered yet)".into()
        }
        Verdict::NotEnoughEvidence(_) => format!("not enough evidence ({reason})"),
    }
}

fn grounds(finding: &Finding) -> String {
    let evidence = &finding.evidence;
    let why = match (finding.verdict, &finding.cause) {
        (Verdict::Sick, _) => format!("It is recalled because {} ", symptoms(finding)),
        (_, Some(cause)) => format!("{cause} "),
        (_, None) => String::new(),
    };
    // The medians of all the staged boats would hide the fall of a few, which a recall's own figures show.
    let shown = |it: Group, silent| {
        group(if finding.verdict == Verdict::Sick { Group { score: None, ..it } } else { it }, silent)
    };
    let others = (evidence.others.boats > 0).then(|| shown(evidence.others, 0));
    format!(
        "{why}Staged: {}. Others: {}. Soaked: {} of {}.",
        shown(evidence.staged, evidence.out_of_contact),
        others.as_deref().unwrap_or("none to compare with"),
        evidence.soaked,
        evidence.included
    )
}

fn group(Group { boats, unhealthy, score, baseline }: Group, silent: usize) -> String {
    let away = if silent > 0 { format!(", {silent} out of contact") } else { String::new() };
    let now = score.map(|score| format!(", score {score}"));
    let before = score.and(baseline).map(|baseline| format!(" (was {baseline})"));
    format!("{unhealthy} of {boats} unhealthy{away}{}{}", now.unwrap_or_default(), before.unwrap_or_default())
}

/// Why shore recalled a version, to follow "because ".
fn symptoms(Finding { reason, cause, .. }: &Finding) -> String {
    format!("{reason}.{}", cause.as_ref().map(|cause| format!(" {cause}")).unwrap_or_default())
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
