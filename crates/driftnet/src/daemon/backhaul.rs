//! Whether a station is on the backhaul, and whether a shore is one of several.

use anyhow::{Result, ensure};
use driftnet_backhaul::{Backhaul, certificates::Service};
use driftnet_release::{BoatId, Hash};
use driftnet_shore::{Credentials, Membership};

use super::inbox::{Input, Post};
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

pub fn with_membership(config: &Config, credentials: Credentials) -> Result<Credentials> {
    let name = Nameplate::of_shore(&config.identity)?.name;
    let is_founder = Nameplate::of_joining_shore(&config.identity)?.is_none();
    Ok(if uses_etcd(config) {
        credentials.among_several(Membership { name, is_founder })
    } else {
        credentials
    })
}

pub(super) fn start(
    config: &Config,
    station: BoatId,
    charter: &[u8],
    post: Post,
) -> Result<Option<Backhaul>> {
    let deliver = move |input| post.send(Input::Backhaul(input));
    let start = |settings| Backhaul::start(settings, &config.identity, (Hash::of(charter), station), deliver);
    match check(config, station).and_then(|()| config.backhaul.as_ref().map(start).transpose()) {
        // A boat must run its model and hear rollbacks, whatever is wrong with its uplink.
        Err(error) if !station.is_shore() => {
            tracing::error!(error = format!("{error:#}"), "running without the backhaul");
            Ok(None)
        }
        started => started,
    }
}

fn uses_etcd(config: &Config) -> bool {
    config.backhaul.as_ref().is_some_and(|settings| !settings.etcd.is_empty())
}
