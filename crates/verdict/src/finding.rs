//! What the verdict tells shore.

use driftnet_base::BoatId;
use serde::{Deserialize, Serialize};

use crate::{Clock, Prelude, Shortfall, Widening};

#[derive(Clone, Debug, PartialEq)]
pub struct Finding {
    pub verdict: Verdict,
    /// Something that an operator should look at.
    pub alert: Option<Alert>,
    /// The boats that shore should ask for reports.
    pub wanted: Vec<BoatId>,
    pub tally: Tally,
    /// Whether the reports show the staged boats to be well now, even if the stage passed long ago.
    pub is_well: bool,
    /// For the next [`Case`](crate::Case) of this release.
    pub shortfalls: Vec<Shortfall>,
    pub preludes: Vec<Prelude>,
    /// When a staged boat was last seen to wait, or to be on hold. One whose wait has just ended is not late.
    pub waited_until: Clock,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Verdict {
    Recall(Evidence),
    /// The newest stage has passed. If it is the last, the rollout is complete.
    Promote,
    /// The stage needs more boats before it can pass or fail.
    TossAgain(Widening),
    Wait(Reason),
}

/// The comparison that speaks most strongly against a release.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Evidence {
    pub rule: Rule,
    /// The name of a metric, or [`Metric::FAULTS`](crate::Metric::FAULTS).
    pub metric: String,
    /// Which kind of fault, if the metric is that one.
    pub fault: Option<Fault>,
    /// The boats whose comparison went against the release: those that got worse, or under [`Rule::HeldBack`] those
    /// that were held back and stayed well.
    pub boats: Vec<BoatId>,
    /// Under [`Rule::Plain`], how many more staged boats are down with faults of another kind.
    pub fell_otherwise: u16,
    /// How many boats were compared in that way.
    pub out_of: usize,
    /// The medians of the boats on the release.
    pub staged: Change,
    /// The medians of the boats that they were compared with, if there were any.
    pub others: Option<Change>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Rule {
    /// Boats that were drawn to switch did worse than their neighbours, at these odds against chance.
    Lots { odds: f64 },
    /// Boats that were drawn to stay behind did better than their neighbours, at these odds against chance.
    HeldBack { odds: f64 },
    /// Lots could not decide, so the boats that fell were counted.
    Plain,
}

/// The parts of the built-in metric. Each is tested by itself, so that a finding can name it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Fault {
    /// The boat could not load the release, or has stepped back from it.
    Rejection,
    /// The boat's neighbours have signed that their radios no longer hear it.
    Silence,
    /// Crashes since the boat heard of the stage.
    Crashes,
    /// Failed runs of `health`, and crashes, in the last few minutes.
    Recent,
    /// The boat had values before the stage, and now has neither values nor failures: `health` cannot be started.
    Unmeasured,
}

impl Fault {
    /// Whether a report says how often it has happened.
    pub(crate) fn is_counted(self) -> bool {
        matches!(self, Self::Crashes | Self::Recent)
    }
}

/// A metric before the stage, and now. For faults, `now` is their number.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Change {
    pub before: f64,
    pub now: f64,
}

/// Why a stage has neither passed nor failed.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Reason {
    /// Too few of the stage's boats have run the release for the whole soak.
    Soaking,
    /// The other boats are well, but a pinned one has not run the release for the whole soak.
    Pinned,
    /// Too few of the boats that the verdict needs have been heard lately.
    Unheard,
    /// Boats that run the release give no value for this metric.
    Unmeasured(String),
    /// The evidence leans against the release, but is too weak for a recall.
    Doubt(Evidence),
    /// The boats have soaked, but their scores do not rule out a drop.
    Inconclusive,
    /// The stage cannot pass without boats that wait for a safe moment to switch.
    Moment,
    /// Too many of the stage's boats are on hold for the rest to speak for it.
    Held,
    /// These boats of a small stage fell silent as they checked or loaded the release.
    Died(Vec<BoatId>),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Alert {
    /// The stage is overdue, and shore can do no more for it.
    Stuck(Reason),
    /// These boats have fallen and stay down, and nothing shows whether the release is the cause.
    Fallen(Vec<BoatId>),
    /// These staged boats have long been unheard, while others get through.
    Unheard(Vec<BoatId>),
    /// These staged boats have fallen silent, and nobody can say that they had tried the release.
    Strayed(Vec<BoatId>),
    /// The boats that have switched leave a doubt, and all that could settle it wait for a safe moment.
    NoneCanSwitch,
}

/// The boats, counted for display. Boats on `hold`, or on a newer version, are in `excused` alone.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tally {
    pub staged: usize,
    /// Staged boats that have run the release for a whole soak, and have not fallen.
    pub soaked: usize,
    /// Staged boats that have fallen since they switched, or that reject the release.
    pub fallen: Vec<BoatId>,
    /// Staged boats that their neighbours have lost. Those that the release answers for are among the `fallen`.
    pub lost: Vec<BoatId>,
    /// Staged boats that have neither soaked nor fallen.
    pub awaited: Vec<BoatId>,
    /// Staged boats that wait for a safe moment to switch. They are not among the `awaited`.
    pub waiting: usize,
    /// Boats that are not staged, and those of them that have fallen.
    pub others: usize,
    pub others_fallen: Vec<BoatId>,
    pub excused: usize,
}
