//! Whether a station is on the backhaul, and whether a shore is one of several.

use anyhow::Result;
use driftnet_backhaul::Backhaul;
use driftnet_host::{
    backhaul::{check, uses_etcd},
    config::Config,
    identity::Nameplate,
};
use driftnet_release::{BoatId, Hash};
use driftnet_shore::{Credentials, Membership};

use super::inbox::{Input, Post};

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
