//! The verdict in the form that the audit log stores, and that status shows.

use driftnet_release::{
    BoatId, Epoch, Score,
    verdict::{self, Clock, Reason, Shortfall, Tally},
};
use serde::{Deserialize, Serialize};

/// How many boats of each kind a finding names, so that the audit log stays small.
const MOST_NAMED: usize = 32;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Finding {
    pub verdict: Verdict,
    /// Whether an operator should look at the version.
    pub alert: bool,
    /// Why, as a clause that can follow "because".
    pub reason: String,
    /// If the verdict turns on a missing metric or on faults: a sentence with what one boat has said of the cause.
    pub cause: Option<String>,
    /// When the stage that was judged was signed, which tells it from others of the same share. Old entries lack it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub stage: Option<Clock>,
    /// Some of the staged boats that have done clearly worse than their neighbours, and have not made that good.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub shortfalls: Vec<Shortfall>,
    /// The comparison that decided a recall, or that raises a doubt.
    pub comparison: Option<verdict::Evidence>,
    pub evidence: Evidence,
    /// The epoch of the release, which tells it from one that takes its number after a rotation. Old entries lack it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub epoch: Option<Epoch>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Verdict {
    Healthy,
    Sick,
    NotEnoughEvidence(Doubt),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Doubt {
    /// Too few of the stage's boats have run the version for a whole soak.
    Soaking,
    /// Too few of the boats that the verdict needs have been heard lately.
    Absent,
    /// Boats that run the version give no value for a metric that is watched.
    Unmeasured,
    /// The evidence leans against the version, but is too weak for a recall.
    Suspect,
    /// The boats that are staged so far cannot settle it.
    Inconclusive,
}

/// The boats, counted for people. Those on `hold`, or on a newer version, are left out.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Evidence {
    /// The boats that a stage includes and those that none does, whether or not they have been heard from.
    pub included: usize,
    pub outside: usize,
    pub staged: Group,
    pub others: Group,
    /// Staged boats whose silence counts against the version. They are not among the unhealthy ones of `staged`.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub out_of_contact: usize,
    /// Staged boats that have run the version for a whole soak, and have not fallen.
    pub soaked: usize,
    /// Staged boats that wait for a safe moment to switch.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub waiting: usize,
    /// Some of the staged boats that have fallen, and some of those that have neither fallen nor soaked.
    pub unhealthy: Vec<BoatId>,
    pub awaited: Vec<BoatId>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Group {
    /// The boats that have been heard from.
    pub boats: usize,
    pub unhealthy: usize,
    /// The medians of the score, now and before the first stage.
    pub score: Option<Score>,
    pub baseline: Option<Score>,
}

fn is_zero(count: &usize) -> bool {
    *count == 0
}

impl Finding {
    /// `groups` are the staged boats and the others.
    pub(crate) fn new(found: &verdict::Finding, groups: [Group; 2], cause: Option<String>) -> Self {
        let (verdict, comparison) = classify(&found.verdict);
        let reason = match (&found.verdict, &found.alert) {
            (verdict::Verdict::Recall(evidence), _) => evidence.to_string(),
            (_, Some(verdict::Alert::Fallen(boats))) if count_lost(boats, &found.tally) > 0 => {
                fallen_or_lost(boats.len(), count_lost(boats, &found.tally))
            }
            (_, Some(alert)) => alert.to_string(),
            (verdict::Verdict::Wait(reason), None) => reason.to_string(),
            (verdict::Verdict::TossAgain(_), None) => "more boats are needed to settle it".into(),
            (verdict::Verdict::Promote, None) => "the staged boats have soaked, and show no fall".into(),
        };
        Self {
            verdict,
            alert: found.alert.is_some() && verdict != Verdict::Sick,
            reason,
            stage: None,
            shortfalls: found.shortfalls.iter().take(MOST_NAMED).cloned().collect(),
            cause,
            comparison,
            evidence: Evidence::new(&found.tally, groups),
            epoch: None,
        }
    }
}

/// How bad a doubt is. One that lasts is news again only when it reaches a higher step.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Gravity {
    /// Boats are only missing, or have shown too little.
    NoneWorse,
    SomeWorse,
    /// A tenth of the staged boats, and more than the two that may be captured.
    ManyWorse,
    MostWorse,
}

impl Finding {
    pub fn gravity(&self) -> Gravity {
        let (worse, staged) = (self.evidence.staged.unhealthy, self.evidence.included);
        match worse {
            3.. if 2 * worse > staged => Gravity::MostWorse,
            3.. if 10 * worse >= staged => Gravity::ManyWorse,
            0 if self.verdict != Verdict::NotEnoughEvidence(Doubt::Suspect) => Gravity::NoneWorse,
            _ => Gravity::SomeWorse,
        }
    }
}

fn count_lost(fallen: &[BoatId], tally: &Tally) -> usize {
    fallen.iter().filter(|boat| tally.lost.contains(boat)).count()
}

/// The verdict counts a silence as a fall, but nothing is known of such a boat's health.
fn fallen_or_lost(fallen: usize, lost: usize) -> String {
    let are = |count| if count == 1 { "1 is".into() } else { format!("{count} are") };
    let unhealthy = (fallen > lost).then(|| format!("{} unhealthy and ", are(fallen - lost)));
    format!(
        "of the staged boats, {}{} out of contact, and shore cannot tell whether the release is the cause",
        unhealthy.unwrap_or_default(),
        are(lost)
    )
}

fn classify(verdict: &verdict::Verdict) -> (Verdict, Option<verdict::Evidence>) {
    use verdict::Verdict::{Promote, Recall, TossAgain, Wait};
    let doubt = |doubt| Verdict::NotEnoughEvidence(doubt);
    match verdict {
        Recall(evidence) => (Verdict::Sick, Some(evidence.clone())),
        Promote => (Verdict::Healthy, None),
        TossAgain(_) | Wait(Reason::Inconclusive) => (doubt(Doubt::Inconclusive), None),
        Wait(Reason::Soaking | Reason::Pinned | Reason::Moment) => (doubt(Doubt::Soaking), None),
        Wait(Reason::Unheard | Reason::Held | Reason::Died(_)) => (doubt(Doubt::Absent), None),
        Wait(Reason::Unmeasured(_)) => (doubt(Doubt::Unmeasured), None),
        Wait(Reason::Doubt(evidence)) => (doubt(Doubt::Suspect), Some(evidence.clone())),
    }
}

impl Evidence {
    fn new(tally: &Tally, [staged, others]: [Group; 2]) -> Self {
        let named = |boats: &[BoatId]| boats.iter().copied().take(MOST_NAMED).collect();
        Self {
            out_of_contact: tally.lost.len(),
            included: tally.staged,
            outside: tally.others,
            staged: Group { unhealthy: tally.fallen.len() - count_lost(&tally.fallen, tally), ..staged },
            others: Group { unhealthy: tally.others_fallen.len(), ..others },
            soaked: tally.soaked,
            waiting: tally.waiting,
            unhealthy: named(&tally.fallen),
            awaited: named(&tally.awaited),
        }
    }
}
