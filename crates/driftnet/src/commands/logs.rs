//! Fetching the end of boats' logs.

use std::{
    collections::BTreeSet,
    process::ExitCode,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail};
use clap::Args;
use driftnet_control::operations::{
    logs::{SavedLog, SavedLogs, look, saved},
    options::AddresseeArgs,
};
use driftnet_host::{Unfinished, warn};
use driftnet_shore::{AuditAction, FleetView, Order};

use super::{
    ClientArgs, Format,
    addressees::{self, Answers, Word},
};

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
        let (mut fleet, unsynced) = shore.put_in_force(Order::Logs(whom.clone()))?;
        let boats: BTreeSet<_> = whom.among(&fleet).map(|boat| boat.id).collect();
        let names: Vec<_> = whom.among(&fleet).map(|boat| boat.name.clone()).collect();
        let is_it = |action: &AuditAction| matches!(action, AuditAction::AskedForLogs { boats: asked, .. } if boats.iter().all(|it| asked.contains(it.0)));
        let entry = addressees::entry_of(&fleet, is_it)?.clone();
        let awaited = |fleet: &FleetView| {
            let named = fleet.boats.iter().filter(|it| boats.contains(&it.id) && it.log_awaited);
            BTreeSet::from_iter(named.map(|it| it.name.clone()))
        };
        let mut logs = shore
            .boat_logs(boats.clone())
            .context(Unfinished("the logs are asked for, and `--saved` shows them".into()))?;
        let numbered = awaited(&fleet).into_iter().map(|boat| (boat, entry.serial));
        let mut answers = Answers { awaited: numbered.collect(), ..Answers::default() };
        // The logs are read as they come, so that nothing is left to ask once the time is up. The answer to a later request
        // serves this one too.
        let code = answers.wait(&shore, self.timeout, |shore, answers| {
            let latest = look(shore)?;
            if addressees::has_entry(&latest, &entry) {
                let still_awaited = awaited(&latest);
                if still_awaited != awaited(&fleet) {
                    logs = shore.boat_logs(boats.clone())?;
                }
                answers.take_in(|boat, number| Word {
                    latest: Some(number),
                    answered: (!still_awaited.contains(boat)).then_some(number),
                });
                fleet = latest;
            }
            Ok(())
        })?;
        // A request that has been answered need not outlast a restart.
        if let (Err(why), false) = (unsynced, answers.awaited.is_empty()) {
            warn(format_args!("Warning: as for the request, {why:#}"));
        }
        let logs = SavedLogs::new(&fleet, &boats, &logs);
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
