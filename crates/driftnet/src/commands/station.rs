//! Commands that work on any station.

use std::{thread, time::Duration};

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use driftnet_host::{
    data::{Data, SECOND_IS_UNREAD, of_track},
    identity, lease,
    own_tracks::kind_of,
    unproven::{self, Unproven},
    warn,
};
use driftnet_release::Release;
use driftnet_store::{Contents, Job, current_link};
use serde_json::json;

use super::{Format, StationArgs, terminal::busy, timers};
use crate::doctor;

#[derive(Args)]
pub struct Doctor {
    /// Send nothing. The radio's test takes up to a minute, and about a second of air
    #[arg(long)]
    no_radio: bool,
    #[command(flatten)]
    pub(super) station: StationArgs,
}

impl Doctor {
    pub fn run(self, format: Format) -> Result<()> {
        let findings =
            busy("Examining", || doctor::examine(&self.station.config, self.station.track, !self.no_radio));
        format.print(&findings)?;
        ensure!(findings.problems() == 0, "this station is not fit for sea; fix each problem above");
        Ok(())
    }
}

/// One track that cannot be recovered keeps no other from it. Only that of `--track`, or the default one, fails the command.
pub fn recover(station: &StationArgs, format: Format) -> Result<()> {
    let config = station.config()?;
    let mut data = Data::open_both(&config, timers::RECOVER_SECOND_PLACE_TIMEOUT)?;
    lease::heed_holds(&config, &mut data.contents);
    let is_aboard = !identity::roster_path(&config.identity).exists();
    let is_unsure = data.contents.second_is_unread && is_aboard;
    is_aboard.then(|| Unproven::find(&config, &mut data));
    let recover_track = |data: &Data, contents| {
        let release = recover_track(data, contents)?;
        if is_unsure && !release.is_factory() && kind_of(release.track()).is_none() {
            data.store.run(Job::Unlink(release));
            bail!(SECOND_IS_UNREAD);
        }
        ensure!(!unproven::bars(&config, contents, release.version), unproven::REFUSAL);
        Ok(release)
    };
    let named = of_track(&data.contents, config.track)?;
    ensure!(
        !named.only_relays,
        "this boat's labels leave it off the track {}, so it may load no model of it",
        config.track
    );
    let release = recover_track(&data, named);
    for contents in data.contents.tracks.iter().filter(|it| it.has_run && station.track.is_none()) {
        if let Err(error) = recover_track(&data, contents) {
            warn(format_args!("warning: on the track {}, {error:#}", contents.factory.track()));
        }
    }
    let version = release?.version;
    if let Err(error) = data.merge_places(timers::RECOVER_SECOND_PLACE_TIMEOUT) {
        warn(format_args!("warning: {error:#}"));
    }
    format.tell(
        json!({ "current": version }),
        format_args!("`{}` is version {version}, verified.", current_link(config.track).display()),
    )
}

fn recover_track(data: &Data, contents: &Contents) -> Result<Release> {
    /// How often a version that cannot be read is tried again, a second apart. The detector is waiting.
    const TRIES: u32 = 10;
    let mut tries = 0..TRIES;
    let try_again = || tries.next().inspect(|_| thread::sleep(Duration::from_secs(1))).is_some();
    busy("Verifying", || data.store.recover(contents, try_again)).context(
        "no version on this disk can be made current; start `driftnet boat`, which repairs models from its neighbours",
    )
}
