//! Shore's answer to a question about the history. Every time is in UTC, by shore's clock, and is written as in RFC 3339.

use driftnet_history::{self as history, Cause, Gap, Reading, When};
use driftnet_release::Release;
use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[schema(as = FleetHistory)]
pub struct History {
    pub track: String,
    pub now: String,
    /// The time, the period and the version that were asked about.
    pub at: Option<String>,
    pub since: Option<String>,
    pub until: Option<String>,
    pub version: Option<u32>,
    pub boats: Vec<BoatHistory>,
    /// Why shore may have or get entries that this answer lacks, as when a file is damaged or another shore has yet to be heard.
    #[serde(default)]
    pub warnings: Vec<String>,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct BoatHistory {
    pub boat: String,
    /// Nothing later is known of the boat. Null if it has sent no journal of this track, as a boat on 0.3.0 does not.
    pub known_until: Option<String>,
    /// Only for a question about one time: whether the boat surely ran the one span's version then, or was surely stopped.
    pub is_certain: Option<bool>,
    /// Oldest first. For a question about one time, these are all the spans that the time may lie in.
    pub spans: Vec<Span>,
    /// Some of the boat's reports, if health was asked for. Otherwise, the nearest to a time that the journal does not cover.
    pub reports: Vec<Reported>,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Span {
    pub state: State,
    /// What the boat ran. Null unless the state is `running` or `unconfirmed`.
    pub version: Option<u32>,
    /// The model's digest, as `publish --json` prints it.
    pub digest: Option<String>,
    /// If the state is `unsure`: the versions that the boat had given its detector, ending with the latest. If `why`
    /// names a gap, the detector may also still have what it got in that.
    pub may_have: Vec<u32>,
    pub why: Option<Why>,
    pub began: Range,
    pub ended: Range,
    /// What the boat's own clock read as the span began, if that is within `began`. It may still be wrong.
    pub boats_clock: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
#[schema(as = SpanState)]
pub enum State {
    Running,
    /// `current` led to the version, but the boat has no `activate`.
    Unconfirmed,
    Stopped,
    /// A command was under way or had failed, or the detector gave no scores.
    Unsure,
    Unknown,
}

/// How a version came to run, or why nothing is known.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Why {
    Start,
    Switch,
    Revert,
    Reload,
    NoModel,
    BeforeJournal,
    Restart,
    Lost,
    Unheard,
}

/// Something happened between these two times. Either is null if nothing bounds it.
#[derive(Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[schema(as = TimeRange)]
pub struct Range {
    pub earliest: Option<String>,
    pub latest: Option<String>,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Reported {
    pub time: String,
    /// Null if the boat knew of no model running.
    pub version: Option<u32>,
    pub score: Option<f64>,
    pub is_unhealthy: bool,
}

/// `None` for a time that no calendar has.
pub(super) fn date(unix_s: u64) -> Option<String> {
    Some(Timestamp::from_second(unix_s.try_into().ok()?).ok()?.to_string())
}

impl From<When> for Range {
    fn from(When { earliest, latest }: When) -> Self {
        let bound = |unix_s| date(unix_s).filter(|_| unix_s > 0);
        Self { earliest: bound(earliest / 1000), latest: bound(latest.div_ceil(1000)) }
    }
}

impl From<&history::Span> for Span {
    fn from(span: &history::Span) -> Self {
        let bare = |state, why| Self {
            state,
            version: None,
            digest: None,
            may_have: Vec::new(),
            why,
            began: span.began.into(),
            ended: span.ended.into(),
            boats_clock: span.boats_unix_s.and_then(date),
        };
        match &span.state {
            &history::State::Running { digest, is_confirmed: true, .. }
                if digest == Release::blank().model.index =>
            {
                bare(State::Stopped, Some(Why::NoModel))
            }
            &history::State::Running { version, digest, cause, is_confirmed } => Self {
                version: Some(version.0),
                digest: Some(digest.to_string()),
                ..bare(if is_confirmed { State::Running } else { State::Unconfirmed }, Why::of(cause))
            },
            history::State::Stopped => bare(State::Stopped, None),
            history::State::Unsure(versions, gap) => Self {
                may_have: versions.iter().map(|it| it.0).collect(),
                ..bare(State::Unsure, gap.map(Why::from))
            },
            &history::State::Unknown(gap) => bare(State::Unknown, Some(gap.into())),
        }
    }
}

impl Why {
    fn of(cause: Cause) -> Option<Self> {
        match cause {
            Cause::Start => Some(Self::Start),
            Cause::Switch => Some(Self::Switch),
            Cause::Revert => Some(Self::Revert),
            Cause::Reload => Some(Self::Reload),
            Cause::Reassured => None,
        }
    }
}

impl From<Gap> for Why {
    fn from(gap: Gap) -> Self {
        match gap {
            Gap::BeforeJournal => Self::BeforeJournal,
            Gap::Restart => Self::Restart,
            Gap::Lost => Self::Lost,
            Gap::Unheard => Self::Unheard,
        }
    }
}

impl From<Reading> for Reported {
    fn from(Reading { unix_s, running, score, is_unhealthy }: Reading) -> Self {
        let (version, score) = (running.map(|it| it.0), score.map(|it| it.value()));
        Self { time: date(unix_s).unwrap_or_default(), version, score, is_unhealthy }
    }
}
