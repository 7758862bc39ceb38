//! Keeping boats on the versions that they run: aboard, or by an order from shore.

use std::{
    collections::{BTreeMap, BTreeSet},
    process::ExitCode,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use clap::Args;
use driftnet_control::{Client, operations::options::AddresseeArgs, status::words};
use driftnet_host::{Unfinished, quantities::duration};
use driftnet_shore::{Addressees, FleetView, HoldOrder};
use humantime::format_duration;
use serde_json::json;

use super::{ClientArgs, Format, addressees, timers};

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
        let mut answers = Answers::awaited(&fleet, &whom, self.lease)?;
        let boats: Vec<_> = whom.among(&fleet).map(|it| it.name.as_str()).collect();
        let look = |shore: &Client, answers: &mut Answers| {
            let tracks = if on_every_track { shore.every_status()? } else { vec![shore.status()?] };
            answers.take_in(&Vec::from_iter(tracks.into_iter().filter_map(|track| track.fleet)));
            Ok(())
        };
        let limit =
            self.timeout.unwrap_or(if self.wait { Duration::MAX } else { timers::HOLD_CONFIRM_TIMEOUT });
        let code = addressees::wait(&shore, &mut answers, limit, look, |it| it.awaited.len())?;
        let Answers { awaited, replaced } = answers;
        ensure!(
            replaced.is_empty(),
            Unfinished(format!(
                "a later order replaced this one before these boats confirmed it: {}; `driftnet status` shows their holds",
                words::names(replaced.iter().map(String::as_str))
            ))
        );
        let unconfirmed: Vec<_> = boats.iter().copied().filter(|&it| awaited.contains_key(it)).collect();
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

/// What has become of one order from shore. A boat has confirmed it only by a report that names its number.
#[derive(Default)]
struct Answers {
    /// The boats that have yet to do so, each with that number.
    awaited: BTreeMap<String, u32>,
    /// The boats that never will, since a later order has taken its place.
    replaced: BTreeSet<String>,
}

impl Answers {
    /// `fleet` is shore's reply to the order.
    fn awaited(fleet: &FleetView, whom: &Addressees, length: Duration) -> Result<Self> {
        let mut answers = Self::default();
        for boat in whom.among(fleet) {
            let HoldOrder { number, length_s, again_as } = boat.hold_order.with_context(|| {
                Unfinished(format!(
                    "shore took the order, and does not show it for {}; see `driftnet status`",
                    boat.name
                ))
            })?;
            if again_as.is_some() || f64::from(length_s) == length.as_secs_f64().ceil() {
                answers.awaited.insert(boat.name.clone(), number);
            } else {
                answers.replaced.insert(boat.name.clone());
            }
        }
        Ok(answers)
    }

    /// A boat must confirm the order on each of these tracks that it runs.
    fn take_in(&mut self, tracks: &[FleetView]) {
        let (mut confirmed, mut replaced) = (BTreeMap::new(), BTreeSet::new());
        for boat in tracks.iter().flat_map(|fleet| &fleet.boats).filter(|boat| !boat.is_off_track) {
            let Some(&number) = self.awaited.get(&boat.name) else { continue };
            let obeyed = boat.report.as_ref().and_then(|report| report.health.shore_hold);
            // Shore doubts a boat whose lost order had the very same number.
            let is_doubted = boat.hold_order.is_some_and(|it| it.number == number)
                && boat.hold.is_some_and(|it| !it.confirmed);
            *confirmed.entry(&boat.name).or_insert(true) &=
                obeyed == Some(number) && !is_doubted && !tracks.iter().any(|it| it.is_cloned(boat.id));
            replaced.extend(boat.hold_order.is_some_and(|it| it.number > number).then_some(&boat.name));
        }
        for (name, has_confirmed) in confirmed {
            if has_confirmed || replaced.contains(name) {
                self.awaited.remove(name);
                self.replaced.extend((!has_confirmed).then(|| name.clone()));
            }
        }
    }
}
