//! The rule of two people: switching it on, and being the second.

use anyhow::Result;
use clap::{Args, ValueEnum};
use driftnet_control::{
    operations::options::ApprovalArgs,
    status::{approval, words::of_track},
};
use driftnet_host::warn;
use driftnet_release::{TrackName, Version};
use driftnet_shore::Order;
use serde_json::json;

use super::{ClientArgs, Format, evidence::warn_of_weak_evidence};

#[derive(Args)]
pub struct Approve {
    version: u32,
    #[command(flatten)]
    approval: ApprovalArgs,
    #[command(flatten)]
    station: ClientArgs,
}

impl Approve {
    pub fn run(self, format: Format) -> Result<()> {
        let (version, shore) = (Version(self.version), self.station.client()?);
        let order = self.approval.parse(version)?;
        let is_rollout = matches!(&order, Order::Approve(_, it) if matches!(**it, Order::Begin(..)));
        let (fleet, synced) = shore.put_in_force(order)?;
        let rollout = fleet.rollout_of(version).filter(|_| is_rollout);
        let outcome = match (rollout, fleet.trial_of(version)) {
            (Some(rollout), _) => {
                let plan = &rollout.plan;
                warn_of_weak_evidence(&fleet, shore.track(), version, plan.stages[0], &plan.watch);
                if rollout.paused {
                    warn(format_args!(
                        "Warning: version {version} stays paused until `driftnet rollout {version} resume{}`.",
                        fleet.track.flag()
                    ));
                }
                format!(" Shore follows this plan: {}.", approval::plan(&fleet, version, plan))
            }
            (None, Some(trial)) => format!(" It is staged to {}%.", trial.percent),
            (None, None) => String::new(),
        };
        let told = json!({ "version": version, "rollout": rollout });
        synced.and(format.tell(told, format_args!("Approved version {version}.{outcome}")))
    }
}

#[derive(Args)]
pub struct TwoPeople {
    rule: Switch,
    #[command(flatten)]
    pub(super) station: ClientArgs,
}

#[derive(Clone, Copy, PartialEq, ValueEnum)]
enum Switch {
    On,
    Off,
}

impl TwoPeople {
    pub fn run(self, format: Format) -> Result<()> {
        let (shore, is_required) =
            (self.station.client()?.on_track(TrackName::DEFAULT), self.rule == Switch::On);
        shore.order(Order::RequireTwoPeople(is_required))?;
        // The order has taken effect, so an error from here on is ignored.
        for fleet in shore.every_status().into_iter().flatten().filter_map(|it| it.fleet) {
            for stalled in fleet.unapproved.iter().filter(|it| fleet.rollout_of(it.version).is_some()) {
                warn(format_args!(
                    "Warning: the rollout of version {}{} goes no further until it is approved.",
                    stalled.version,
                    of_track(fleet.track)
                ));
            }
        }
        let text = match is_required {
            true => "From now on, a second person must approve each version, with `driftnet approve`.",
            false => "Versions need no approval any more.",
        };
        format.tell(json!({ "required": is_required }), text)
    }
}
