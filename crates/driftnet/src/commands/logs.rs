//! Fetching the end of boats' logs.

use std::{
    collections::BTreeSet,
    process::ExitCode,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail};
use clap::Args;
use driftnet_control::{
    Client,
    operations::{
        logs::{SavedLog, SavedLogs, look, saved},
        options::AddresseeArgs,
    },
};
use driftnet_host::Unfinished;
use driftnet_node::Unconfirmed;
use driftnet_shore::{BoatLog, FleetView, Order};

use super::{ClientArgs, Format, addressees};

#[derive(Args)]
pub struct Logs {
    #[command(flatten)]
    boats: AddresseeArgs,
    /// Stop waiting after this long, and exit with 4. Shore goes on asking
    #[arg(long, value_name = "TIME", value_parser = driftnet_host::quantities::duration, default_value = "2m")]
    timeout: Duration,
    /// Ask for nothing, and show the last log that each boat has sent
    #[arg(long, conflicts_with = "timeout")]
    saved: bool,
    #[command(flatten)]
    station: ClientArgs,
}

impl Logs {
    pub fn run(self, format: Format) -> Result<ExitCode> {
        let (shore, whom) = (self.station.client()?, self.boats.parse()?);
        if self.saved {
            return format.print(&saved(&shore, &whom)?).map(|()| ExitCode::SUCCESS);
        }
        let (shore, asked_at) = (addressees::for_the_order(shore, Some(self.timeout)), Instant::now());
        let fleet = match shore.order(Order::Logs(whom.clone())) {
            // The request is out, and a log counts only once it has come.
            Err(error) if error.is::<Unconfirmed>() => look(&shore).context(error)?,
            fleet => fleet?,
        };
        let boats: BTreeSet<_> = whom.among(&fleet).map(|boat| boat.id).collect();
        let names: Vec<_> = whom.among(&fleet).map(|boat| boat.name.clone()).collect();
        let awaited = |fleet: &FleetView| {
            let named = fleet.boats.iter().filter(|it| boats.contains(&it.id));
            Vec::from_iter(named.filter(|it| it.log_awaited).map(|it| it.id))
        };
        let logs = shore
            .boat_logs(boats.clone())
            .context(Unfinished("the logs are asked for, and `--saved` shows them".into()))?;
        // The logs are read as they come, so that nothing is left to ask once the time is up.
        let take_in = |shore: &Client, (fleet, logs): &mut (FleetView, Vec<BoatLog>)| {
            let latest = look(shore)?;
            if awaited(&latest) != awaited(fleet) {
                *logs = shore.boat_logs(boats.clone())?;
            }
            *fleet = latest;
            Ok(())
        };
        let mut seen = (fleet, logs);
        let code = addressees::wait(&shore, &mut seen, self.timeout, take_in, |it| awaited(&it.0).len())?;
        let logs = SavedLogs::new(&seen.0, &boats, &seen.1);
        // A request can end without a log here, as when only another shore got it. Ages are in whole seconds.
        let is_new =
            |log: &SavedLog| log.received_s_ago.is_some_and(|age| age <= asked_at.elapsed().as_secs() + 1);
        let accounted_for: BTreeSet<_> =
            logs.logs.iter().filter(|log| log.awaited || is_new(log)).map(|log| &log.boat).collect();
        if let Some(boat) = names.iter().find(|name| !accounted_for.contains(name)) {
            bail!(Unfinished(format!(
                "this shore is not asking {boat} for its log any more, and does not have it; ask again"
            )));
        }
        format.print(&logs).map(|()| code)
    }
}
