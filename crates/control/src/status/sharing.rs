//! What else a station's channel carries, and what making room for that costs.

use driftnet_node::{RadioNumber, YieldStatus};
use driftnet_release::{Allowance, BoatId};

use super::StationStatus;
pub use crate::requests::sharing::{GateState, LoadSource, Sharing};

/// A station on a silent channel with no gate has nothing to say.
pub(super) fn lines(station: &StationStatus) -> impl Iterator<Item = String> {
    station.sharing.iter().filter(|_| station.status.track.is_default()).flat_map(|sharing| {
        let words = sharing.yielding_words(station).into_iter().chain(sharing.gate_words().map(String::from));
        words.map(|words| sharing.on_its_radio(station, &words))
    })
}

impl StationStatus {
    pub fn yielding(&self, radio: RadioNumber) -> Option<YieldStatus> {
        self.sharing.iter().find(|it| it.radio == radio).map(|it| it.yielding)
    }

    /// Only shore knows the names of other boats.
    fn name_of(&self, station: BoatId) -> String {
        match self.fleet.iter().flat_map(|fleet| &fleet.boats).find(|boat| boat.id == station) {
            _ if station == self.status.id => "this station".into(),
            Some(boat) => boat.name.clone(),
            None if station.is_shore() => "shore".into(),
            None => format!("boat number {station}"),
        }
    }
}

impl Sharing {
    /// Names the radio, if the station has several.
    pub fn on_its_radio(&self, station: &StationStatus, words: &str) -> String {
        if station.status.radios.len() > 1 { format!("Radio {}: {words}", self.radio) } else { words.into() }
    }

    pub fn yielding_words(&self, station: &StationStatus) -> Option<String> {
        let YieldStatus { own_load, load, share, witness, is_relayed, .. } = self.yielding;
        if witness.is_some() && station.status.air_order.is_some_and(|it| it.allowance == Allowance::All) {
            return Some(format!(
                "By order, it leaves no room for other traffic of {:.1}% of the air.",
                load * 100.0
            ));
        }
        Some(format!(
            "It yields to {}other traffic of {:.1}% of the air, on the word of {}, and has {:.1}% in range. \
             Deliveries get {:.0}% of the air, and take about {:.1} times as long.",
            if is_relayed { "relayed " } else { "" },
            load * 100.0,
            station.name_of(witness?),
            own_load * 100.0,
            share * 100.0,
            1.0 / share
        ))
    }

    pub fn gate_words(&self) -> Option<&'static str> {
        Some(match (self.gate, self.yielding) {
            (GateState::Absent, _) => return None,
            (GateState::Broken, _) => "Its gate does not work; see `journalctl -u 'driftnet-gate@*'`.",
            (GateState::Works, YieldStatus { witness: Some(_), long_spells: false, .. }) => {
                "Its gate works, but its spells stay short: a station within two hops has no working gate, or the air is capped or crowded."
            }
            (GateState::Works, _) => "Its gate works.",
        })
    }
}

impl LoadSource {
    pub fn words(&self) -> String {
        match self {
            Self::Interface(name) => format!("other traffic is measured by the counters of {name}"),
            Self::File(path) => format!("other traffic is measured by the counts in {path}"),
            Self::UnreadFile(path) => format!(
                "{path} cannot be read, so this station sees no other traffic of its own; its log says why"
            ),
            Self::Stated(load) => {
                format!("the config says that other traffic takes at least {:.1}% of the air", load * 100.0)
            }
            Self::Absent => {
                "the config says that the channel is Driftnet's alone, so this station never yields".into()
            }
            Self::Neighbours => "this station has no interface of its own to measure other traffic on".into(),
        }
    }
}
