//! What an operator can ask of the history, on the command line or in the API.

use anyhow::{Result, ensure};
use clap::Args;
use driftnet_host::quantities;
use driftnet_release::Version;
use serde::{Deserialize, Serialize};

use super::moment::{Moment, Second};

#[derive(Args, Default)]
pub struct HistoryArgs {
    /// Only these boats, by name
    #[arg(value_name = "BOATS", value_delimiter = ',')]
    pub boats: Vec<String>,
    /// What they ran at this time, such as "2026-03-10 14:05Z", "2026-03-10 14:05+01:00" or "3h ago"
    #[arg(long, value_name = "TIME")]
    pub at: Option<String>,
    /// What they ran from this time on. If nothing else narrows the question, the default is "7d ago"
    #[arg(long, value_name = "TIME")]
    pub since: Option<String>,
    /// What they ran up to this time. A date alone includes all of that day, in UTC
    #[arg(long, value_name = "TIME")]
    pub until: Option<String>,
    /// Only when they ran this version, or may have
    #[arg(long, value_name = "VERSION")]
    pub version: Option<u32>,
    /// Also show the health that they reported. With --csv, show only that
    #[arg(long)]
    pub health: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Question {
    /// Empty for every boat.
    pub(super) boats: Vec<String>,
    pub(super) at: Option<Moment>,
    pub(super) since: Option<Moment>,
    pub(super) until: Option<Moment>,
    pub(super) version: Option<Version>,
    pub(super) wants_health: bool,
}

/// A question about every boat and version goes this far back, unless it says how far.
const USUAL_REACH: Moment = Moment::SecondsAgo(7 * 86_400);

impl HistoryArgs {
    pub fn parse(self) -> Result<Question> {
        let moment =
            |text: Option<String>, of_a_date| text.map(|it| Moment::parse(&it, of_a_date)).transpose();
        let (at, since) = (moment(self.at, Second::First)?, moment(self.since, Second::First)?);
        let until = moment(self.until, Second::Last)?;
        ensure!(
            at.is_none() || since.or(until).is_none(),
            "ask either about one time, with `at`, or about a period, with `since` and `until`"
        );
        ensure!(self.version != Some(0), "versions begin at 1");
        let is_open = self.boats.is_empty() && self.version.is_none() && at.or(until).is_none();
        Ok(Question {
            boats: self.boats.iter().map(|name| quantities::name(name)).collect::<Result<_>>()?,
            at,
            since: since.or(is_open.then_some(USUAL_REACH)),
            until,
            version: self.version.map(Version),
            wants_health: self.health,
        })
    }
}

impl Question {
    pub fn version(&self) -> Option<Version> {
        self.version
    }
}
