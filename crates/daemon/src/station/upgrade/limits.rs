//! How long a trial may take. A cap on airtime stretches every wait of the protocol, so it must stretch the trial too.

use std::path::Path;

use driftnet_host::{config::Config, overlay::Overlay, timed};
use driftnet_launcher::{Kind, Slot, protocol::Trial};

use crate::station::timers;

/// A config may change the cap or the rate. The daemon on trial then paces itself by the new radio, while the boats that
/// relay for it may still have the old one. So the slowest of them all sets the limits. The slot's `folder` is
/// within the data folder.
pub fn trial_of(slot: Slot, folder: &Path, running: &Config) -> Trial {
    let tried = config_of(&slot, folder, running);
    let radios = running.radios().chain(tried.iter().flat_map(Config::radios));
    let [contact_s, limit_s] = [timers::TRIAL_CONTACT_TIMEOUT, timers::TRIAL_TIMEOUT].map(|usual| {
        radios.clone().map(|(_, radio)| radio.nominal().stretched(usual)).fold(usual, Ord::max).as_secs()
            as u32
    });
    Trial { slot, contact_s, limit_s }
}

/// `None` for a program, and for a config that cannot be used. The trial will say what is wrong with that.
fn config_of(slot: &Slot, folder: &Path, running: &Config) -> Option<Config> {
    let (folder, own) = (running.data.join(folder), running.clone());
    let read = || timed::briefly(move || Overlay::apply_in(&folder, own)).ok();
    (slot.kind == Kind::Config).then(read)?
}
