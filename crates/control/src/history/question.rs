//! What an operator can ask of the history, on the command line or in the API.

use anyhow::{Context, Result, ensure};
use clap::Args;
use driftnet_host::quantities;
use driftnet_release::Version;
use jiff::Timestamp;
use serde::{Deserialize, Serialize};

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
    /// What they ran up to this time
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

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) enum Moment {
    UnixS(u64),
    /// By shore's clock.
    SecondsAgo(u64),
}

/// A question about every boat and version goes this far back, unless it says how far.
const USUAL_REACH: Moment = Moment::SecondsAgo(7 * 86_400);

impl HistoryArgs {
    pub fn parse(self) -> Result<Question> {
        let moment = |text: Option<String>| text.as_deref().map(Moment::parse).transpose();
        let (at, since, until) = (moment(self.at)?, moment(self.since)?, moment(self.until)?);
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

impl Moment {
    /// A time of day with no zone is refused, since the crew's and shore's may differ. A date alone is midnight in UTC.
    pub fn parse(text: &str) -> Result<Self> {
        let text = text.trim();
        let advice = || {
            format!(
                "{text:?} is not a time with a zone; write one such as \"2026-03-10 14:05Z\" for UTC, \
                 \"2026-03-10 14:05+01:00\", \"3h ago\" or \"now\""
            )
        };
        if text == "now" {
            return Ok(Self::SecondsAgo(0));
        }
        if let Some(length) = text.strip_suffix("ago") {
            return Ok(Self::SecondsAgo(quantities::duration(length).with_context(advice)?.as_secs()));
        }
        let time =
            text.replace(" UTC", "Z").parse::<Timestamp>().or_else(|_| format!("{text}T00:00Z").parse());
        let unix_s = time.ok().with_context(advice)?.as_second();
        Ok(Self::UnixS(unix_s.try_into().ok().with_context(|| format!("{text:?} is before 1970"))?))
    }

    pub fn unix_s(self, now_s: u64) -> u64 {
        match self {
            Self::UnixS(unix_s) => unix_s,
            Self::SecondsAgo(seconds) => now_s.saturating_sub(seconds),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_time_of_day_needs_a_zone() {
        for text in ["2026-01-01", "2026-01-01T00:00Z", " 2026-01-01 01:00:00+01:00", "2026-01-01 00:00 UTC"]
        {
            assert_eq!(Moment::parse(text).unwrap(), Moment::UnixS(1_767_225_600), "{text}");
        }
        assert_eq!(Moment::parse("90m ago").unwrap(), Moment::SecondsAgo(5400));
        for text in [
            "2026-01-01 14:05",
            "14:05",
            "",
            "ago",
            "5M ago",
            "2026-02-30",
            "1969-12-31",
            "tuesday",
            "99999999999999999999d ago",
        ] {
            assert!(Moment::parse(text).is_err(), "{text}");
        }
    }
}
