//! The options of orders. Each type is read both from the command line and from the API's JSON, so the two cannot differ.

mod boats;
mod rules;

use std::time::Duration;

use anyhow::{Result, ensure};
use clap::Args;
use driftnet_host::quantities::{Share, duration, optional_duration, percents, whole_seconds};
use driftnet_release::Version;
use driftnet_shore::{Course, HeldShare, Order, Plan, Staging};
use serde::Deserialize;
use utoipa::ToSchema;

pub use self::boats::{AddresseeArgs, SelectionArgs};
use self::rules::Rules;

/// The options of a new rollout.
#[derive(Args, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct PlanArgs {
    /// Shares of the fleet, in percent, as in 3%,25% [default: those of its unfinished rollout, or else 3,25,100]
    #[arg(long, value_delimiter = ',')]
    #[schema(value_type = Option<Vec<f64>>)]
    stages: Option<Vec<Share>>,
    /// After each stage, wait for `promote`. --gate=false ends that
    #[arg(long, value_name = "BOOL", num_args = 0..=1, require_equals = true, default_missing_value = "true", hide_possible_values = true)]
    gate: Option<bool>,
    #[command(flatten)]
    #[serde(flatten)]
    rules: Rules,
    #[command(flatten)]
    #[serde(flatten)]
    labels: SelectionArgs,
    #[command(flatten)]
    #[serde(flatten)]
    hold_back: HoldBackArgs,
}

impl PlanArgs {
    fn usual() -> Self {
        serde_json::from_str("{}").expect("every option has a default")
    }

    pub fn parse(self) -> Result<Plan> {
        let HoldBackArgs { hold_back, hold_back_for } = self.hold_back;
        let held = hold_back.map(|share| percents(&[share])).transpose()?.map(|it| it[0]);
        let course = Course {
            stages: self.stages.map(|stages| percents(&stages)).transpose()?,
            gate: self.gate,
            held_share: held.map(|it| if it == 0.0 { HeldShare::Nobody } else { HeldShare::Percent(it) }),
            held_for_s: hold_back_for.map(|time| whole_seconds(time, "--hold-back-for")).transpose()?,
        };
        self.rules.parse(self.labels, course)
    }
}

/// What a second person approves: the model, and either a rollout or one stage.
#[derive(Args, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ApprovalArgs {
    /// The model's digest, or its first 32 or more digits. `publish --json` and `import --dry-run` print it
    #[arg(long)]
    digest: String,
    /// Approve no rollout, but one stage of this share, which is signed at once
    #[arg(long, value_name = "SHARE")]
    #[schema(value_type = Option<f64>)]
    percent: Option<Share>,
    #[command(flatten)]
    #[serde(default = "PlanArgs::usual")]
    plan: PlanArgs,
}

impl ApprovalArgs {
    pub fn parse(self, version: Version) -> Result<Order> {
        let plan = self.plan.parse()?;
        let order = match self.percent {
            None => Order::Begin(version, plan),
            Some(share) => {
                ensure!(
                    plan.named.as_ref().is_some_and(|it| it.course == Course::default()),
                    "one stage has no --stages, --gate or --hold-back; leave those out, or --percent"
                );
                Order::Stage(plan.staging(version, percents(&[share])?[0]))
            }
        };
        Ok(Order::Approve(self.digest, order.into()))
    }
}

/// How many boats stay behind after the last stage, and for how long.
#[derive(Args, Deserialize, ToSchema)]
struct HoldBackArgs {
    /// The share that stays on the old version after the stage of 100%, so that a late fall can be told from weather.
    /// 0 holds none back [default: the version's own, or else 2%, from 6 to 32 boats; a tenth under 60 boats;
    /// none under 20]
    #[arg(long, value_name = "SHARE")]
    #[schema(value_type = Option<f64>)]
    hold_back: Option<Share>,
    /// How long those boats stay [default: the version's own time, or else 24h]
    #[arg(long, value_name = "TIME", value_parser = duration)]
    #[serde(default, deserialize_with = "optional_duration")]
    #[schema(value_type = Option<String>)]
    hold_back_for: Option<Duration>,
}

/// The options of one stage.
#[derive(Args, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct StagingArgs {
    /// The share of the fleet, rounded up to whole boats. It includes the boats of smaller stages
    #[arg(long)]
    #[schema(value_type = f64)]
    percent: Share,
    #[command(flatten)]
    #[serde(flatten)]
    rules: Rules,
    #[command(flatten)]
    #[serde(flatten)]
    labels: SelectionArgs,
}

impl StagingArgs {
    pub fn parse(self, version: Version) -> Result<Staging> {
        Ok(self.rules.parse(self.labels, Course::default())?.staging(version, percents(&[self.percent])?[0]))
    }
}
