//! What carries the frames: loopback on one machine, or the network between many.

use std::{collections::BTreeMap, sync::Arc};

use anyhow::Result;

use super::{
    clock::Clock,
    hosts::{Hub, Port},
    radio::{Antennas, LiveRadio, Sent},
    sharing::{Reading, Told},
    usage::{RigFigures, Usage},
};
use crate::{
    radio::Media,
    scenario::{Scenario, Station},
};

pub enum Air {
    OneMachine(Box<LiveRadio>),
    Hosts(Hub),
}

impl Air {
    /// Starts the run's clock too, once every host is there. `tap` sees every datagram sent on this machine.
    pub fn start(
        scenario: &Scenario,
        port: Option<Port>,
        antennas: Arc<Antennas>,
        tap: impl FnMut(&Sent) + Clone + Send + 'static,
    ) -> Result<(Clock, Self)> {
        port.iter().try_for_each(Hub::await_hosts)?;
        let clock = Clock::start();
        let air = match port {
            Some(port) => Self::Hosts(Hub::start(scenario, port, antennas, clock, tap)?),
            None => Self::OneMachine(LiveRadio::start(scenario, antennas, clock, tap)?.into()),
        };
        Ok((clock, air))
    }

    pub fn hub(&self) -> Option<&Hub> {
        match self {
            Self::OneMachine(_) => None,
            Self::Hosts(hub) => Some(hub),
        }
    }

    pub fn with_media<T>(&self, act: impl FnOnce(&mut Media) -> T) -> T {
        match self {
            Self::OneMachine(radio) => act(&mut radio.model().media()),
            Self::Hosts(hub) => act(&mut hub.radio.model().media()),
        }
    }

    /// Returns the way to the model for this machine's [`sharing`](super::sharing).
    pub fn asker(&self) -> Box<dyn Fn(Told) -> Vec<Reading> + Send> {
        match self {
            Self::OneMachine(radio) => {
                let models = radio.shared_model();
                Box::new(move |told| told.pass_on(&models))
            }
            Self::Hosts(hub) => {
                let models = hub.radio.shared_model();
                Box::new(move |told| told.pass_on(&models))
            }
        }
    }

    pub fn is_broken(&self) -> bool {
        match self {
            Self::OneMachine(radio) => radio.is_broken(),
            Self::Hosts(hub) => hub.is_broken(),
        }
    }

    /// `usage` is that of this machine's daemons.
    pub fn stop(self, scenario: &Scenario, mut usage: BTreeMap<Station, Usage>) -> Result<RigFigures> {
        let (lag, crossings) = match self {
            Self::OneMachine(radio) => (radio.stop()?, None),
            Self::Hosts(hub) => {
                hub.stop(&scenario.radio, &mut usage).map(|(lag, crossings)| (lag, Some(crossings)))?
            }
        };
        Ok(RigFigures::new(lag, crossings, &scenario.chart, &usage))
    }
}
