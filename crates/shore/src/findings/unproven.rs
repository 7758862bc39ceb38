//! Why shore may lack orders or records that were confirmed.

use serde::{Deserialize, Serialize};

/// Each text can follow "this may be old, because".
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, thiserror::Error)]
#[serde(rename_all = "snake_case", tag = "because")]
pub enum Unproven {
    /// One of several shores has not read their log since it was asked.
    #[error("this shore reaches no majority ({why})")]
    CutOff { why: String },
    /// The shared log may have lost orders that only these shores still have.
    #[error("etcd has lost data or most of its members, and has yet to get the orders of {}", if awaited.is_empty() { "every shore".into() } else { awaited.join(" and ") })]
    Unmerged { awaited: Vec<String> },
    #[error("shore has met no boat since it was restored or replaced")]
    Restored,
    /// It has met one. `agreeing` of the fleet's `boats` have reported since the start, and know of no later version.
    #[error(
        "shore was restored or replaced, and only {agreeing} of {boats} boats have said that they know of no later version"
    )]
    FewBoats { agreeing: usize, boats: usize },
    /// A lone shore has started, and too few boats have said that they hold no later checkpoint.
    #[error(
        "shore has just started, and only {answered} of the {needed} boats that it needs have confirmed that its disk is not an old copy"
    )]
    Unanswered { answered: usize, needed: usize },
    /// The fleet holds a checkpoint that the log lacks, and shore has yet to enter a restore.
    #[error("the boats know of orders that this shore lacks")]
    Overtaken,
}

impl Unproven {
    /// What the operator can do about it.
    pub fn remedy(&self) -> &'static str {
        match self {
            Self::CutOff { .. } => "use another shore, or see to etcd",
            Self::Unmerged { .. } => "start every shore, or give `driftnet vouch` if one is lost for good",
            Self::Overtaken => "if another copy of shore is running, stop one of the two",
            Self::Restored | Self::FewBoats { .. } | Self::Unanswered { .. } => {
                "check its radio, or give `driftnet vouch` if you know that it lacks no release or rollback"
            }
        }
    }
}
