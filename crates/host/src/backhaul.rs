//! Whether a station's `[backhaul]` and its certificates suit each other.

use anyhow::{Result, ensure};
use driftnet_backhaul::certificates::Service;
use driftnet_release::BoatId;

use crate::{config::Config, identity::Nameplate};

/// Fails if `[backhaul]` does not suit this station, or its certificates are missing.
pub fn check(config: &Config, station: BoatId) -> Result<()> {
    if station.is_shore() {
        // A shore that went its own way would sign stages and take version numbers behind the others' backs.
        let is_one_of_several = Nameplate::of_joining_shore(&config.identity)?.is_some()
            || config.identity.join(Service::Etcd.file_names().key).exists();
        ensure!(
            uses_etcd(config) || !is_one_of_several,
            "this shore is one of several, so it needs `etcd` under [backhaul]; see docs/shores.md"
        );
    }
    let Some(settings) = &config.backhaul else { return Ok(()) };
    if station.is_shore() {
        ensure!(settings.listen.is_some(), "a shore needs `listen` under [backhaul]");
    } else {
        ensure!(
            !uses_etcd(config) && settings.listen.is_none(),
            "a gateway has only `shores` under [backhaul]"
        );
    }
    ensure!(
        !settings.shores.is_empty() || station.is_shore() && !uses_etcd(config),
        "list the address of every shore as `shores` under [backhaul]"
    );
    settings.check(&config.identity, station)
}

pub fn uses_etcd(config: &Config) -> bool {
    config.backhaul.as_ref().is_some_and(|settings| !settings.etcd.is_empty())
}
