//! Keeping boats on the versions that they run: aboard, or by an order from shore.

use std::{collections::BTreeMap, process::ExitCode, time::Duration};

use anyhow::{Context, Result, ensure};
use clap::Args;
use driftnet_control::{Client, operations::options::AddresseeArgs, status::words};
use driftnet_host::{Unfinished, quantities::duration};
use driftnet_shore::{Addressees, FleetView, HoldOrder};
use humantime::format_duration;
use serde_json::json;

use super::{
    ClientArgs, Format,
    addressees::{self, Answers, Word},
    timers,
};

#[derive(Args)]
pub struct Hold {
    /// How long from now, as in 40m. It replaces any earlier hold, so 0s ends one
    #[arg(value_parser = duration)]
    lease: Duration,
    #[command(flatten)]
    boats: AddresseeArgs,
    /// From shore: wait until every boat has confirmed, and exit with 4 if --timeout passes first
    #[arg(long)]
    wait: bool,
    /// From shore: stop waiting for the boats after this long. The order stands [default without --wait: 30s]
    #[arg(long, value_name = "TIME", value_parser = duration)]
    timeout: Option<Duration>,
    #[command(flatten)]
    station: ClientArgs,
}

impl Hold {
    pub fn run(self, format: Format) -> Result<ExitCode> {
        if self.boats.are_given() {
            return self.order(format);
        }
        ensure!(
            !self.station.is_remote() && !self.wait && self.timeout.is_none(),
            "name the boats to hold, or give --only LABEL or --all"
        );
        self.station.client()?.hold(self.lease)?;
        let text = match self.lease.is_zero() {
            true if self.is_held_by_shore() => "The crew's hold has ended, but shore's goes on.".into(),
            true => "Activation is not held.".into(),
            false => format!("For {}, only a rollback changes the model.", format_duration(self.lease)),
        };
        format.tell(json!({ "held_for_s": self.lease.as_secs() }), text).map(|()| ExitCode::SUCCESS)
    }

    fn is_held_by_shore(&self) -> bool {
        self.station.client().and_then(|boat| boat.status()).is_ok_and(|boat| boat.status.held_for_s > 0)
    }

    fn order(self, format: Format) -> Result<ExitCode> {
        let shore = addressees::for_the_order(self.station.client()?, self.timeout);
        let (whom, on_every_track) = (self.boats.parse()?, self.station.track().is_none());
        let fleet = shore.order(driftnet_shore::Order::Hold {
            boats: whom.clone(),
            length: self.lease,
            on_every_track,
        })?;
        let mut answers = awaited(&fleet, &whom, self.lease)?;
        let boats: Vec<_> = whom.among(&fleet).map(|it| it.name.as_str()).collect();
        let look = |shore: &Client, answers: &mut Answers| {
            let tracks = if on_every_track { shore.every_status()? } else { vec![shore.status()?] };
            take_in(answers, &Vec::from_iter(tracks.into_iter().filter_map(|track| track.fleet)));
            Ok(())
        };
        let limit =
            self.timeout.unwrap_or(if self.wait { Duration::MAX } else { timers::HOLD_CONFIRM_TIMEOUT });
        let code = answers.wait(&shore, limit, look)?;
        let unconfirmed: Vec<_> =
            boats.iter().copied().filter(|&it| answers.awaited.contains_key(it)).collect();
        let code = if self.wait { code } else { ExitCode::SUCCESS };
        let what = match self.lease.is_zero() {
            true => "the end of shore's hold".into(),
            false => format!("a hold of {}", format_duration(self.lease)),
        };
        let answers = match &unconfirmed[..] {
            [] => "All have confirmed it.".into(),
            silent => {
                format!("Shore repeats it until these confirm it: {}.", words::names(silent.iter().copied()))
            }
        };
        let facts = json!({ "held_for_s": self.lease.as_secs(), "boats": boats, "unconfirmed": unconfirmed });
        format
            .tell(facts, format_args!("Ordered {what} for {}. {answers}", words::boats(boats.len())))
            .map(|()| code)
    }
}

/// `fleet` is shore's reply to the order.
fn awaited(fleet: &FleetView, whom: &Addressees, length: Duration) -> Result<Answers> {
    let mut answers = Answers::default();
    for boat in whom.among(fleet) {
        let HoldOrder { number, length_s, again_as } = boat.hold_order.with_context(|| {
            Unfinished(format!(
                "shore took the order, and does not show it for {}; see `driftnet status`",
                boat.name
            ))
        })?;
        if again_as.is_some() || f64::from(length_s) == length.as_secs_f64().ceil() {
            answers.awaited.insert(boat.name.clone(), number.into());
        } else {
            answers.replaced.insert(boat.name.clone());
        }
    }
    Ok(answers)
}

/// A boat has confirmed a hold only by a report that names its number, on each of these tracks that it runs.
fn take_in(answers: &mut Answers, tracks: &[FleetView]) {
    let mut words = BTreeMap::<_, Word>::new();
    for boat in tracks.iter().flat_map(|fleet| &fleet.boats).filter(|boat| !boat.is_off_track) {
        let latest = boat.hold_order.map(|it| u64::from(it.number));
        let obeyed = boat.report.as_ref().and_then(|report| report.health.shore_hold).map(u64::from);
        // Shore doubts a boat whose lost order had the very same number.
        let is_doubted = latest == obeyed && boat.hold.is_some_and(|it| !it.confirmed);
        let answered = obeyed.filter(|_| !is_doubted && !tracks.iter().any(|it| it.is_cloned(boat.id)));
        let word = words.entry(boat.name.as_str()).or_insert(Word { latest, answered });
        *word = Word {
            latest: word.latest.max(latest),
            answered: answered.filter(|_| word.answered == answered),
        };
    }
    answers.take_in(|boat, _| words.get(boat).copied().unwrap_or_default());
}
