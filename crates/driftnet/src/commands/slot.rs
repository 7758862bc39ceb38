//! Answers the launcher's two questions: where the data folder is, and whether a slot may be started.
//!
//! The launcher always asks the packaged program, so no release vouches for itself.

use anyhow::Result;
use clap::Args;
use driftnet_host::{
    anchor, config::Config, data, identity::Nameplate, replica::Replica, slots::verify, timed,
};
use driftnet_launcher::protocol::{Station, Verified};
use driftnet_store::FORMAT;
use rustix::process::geteuid;

use super::{StationArgs, terminal::say};

#[derive(Args)]
pub struct Slot {
    /// The name of a release's folder. Without it, this describes the station
    name: Option<String>,
    #[command(flatten)]
    pub(super) station: StationArgs,
}

impl Slot {
    pub fn run(self) -> Result<()> {
        let config = self.station.config()?;
        say(match self.name {
            Some(name) => serde_json::to_string(&Verified { file: verify(&config, &name)? })?,
            None => serde_json::to_string(&Station {
                boat: anchor::charter(&config)
                    .and_then(|it| Some(Nameplate::aboard(&config.identity, &it).ok()?.number.0)),
                second: (!has_a_foreign_second(&config)).then_some(config.second),
                data: config.data,
                user: geteuid().as_raw(),
                format: FORMAT,
            })?,
        })
    }
}

fn has_a_foreign_second(config: &Config) -> bool {
    let (second, Some(ours)) = (Replica::at(&config.second), anchor::charter(config)) else { return false };
    timed::within(data::SECOND_PLACE, move || Ok(second.has_charter(ours.bytes())))
        .is_ok_and(|it| it == Some(false))
}
