//! A station's own radios, and at shore the boats', in words.

use driftnet_node::{RadioNumber, RadioStatus};
use driftnet_release::Earshot;
use driftnet_shore::{BoatView, FleetView};

use super::{StationStatus, words};

/// A line for each radio of a station that has several, and then any warnings.
pub fn lines(station: &StationStatus) -> Vec<String> {
    let radios = &station.status.radios;
    let described = radios.iter().filter(|_| radios.len() > 1).map(describe);
    let warnings = troubles(station).into_iter().map(|trouble| format!("Warning: {trouble}."));
    described.chain(warnings).collect()
}

fn describe(radio: &RadioStatus) -> String {
    let hops = radio.hops_to_shore.filter(|&hops| hops > 0).map(|hops| format!(" Hops to shore: {hops}."));
    format!("Radio {}. Neighbours: {}.{}", radio.number, radio.neighbours, hops.unwrap_or_default())
}

/// What is wrong with the station's radios, which the others would otherwise hide.
fn troubles(StationStatus { status, traffic_by_radio, .. }: &StationStatus) -> Vec<String> {
    let mut troubles = Vec::new();
    for &RadioStatus { number, neighbours, silent_for_s, strays, .. } in &status.radios {
        if traffic_by_radio.iter().any(|it| it.radio == number && !it.is_open) {
            troubles.push(format!("radio {number} cannot be opened; `driftnet doctor` says why"));
        } else if neighbours == 0 && status.neighbours > 0 {
            let heard =
                silent_for_s.map_or("since the start".into(), |it| format!("for {}", words::span(it)));
            troubles.push(format!(
                "radio {number} has no neighbours, and has heard nothing {heard}; check it, unless no station in range \
                 has that radio"
            ));
        }
        if strays > 0 {
            troubles.push(format!(
                "radio {number} has dropped frames that were made for another radio; two radios share a frequency or a \
                 bridge, or some station numbers them differently"
            ));
        }
    }
    troubles
}

/// The boats that have one radio, by their reports.
pub struct Fitted<'a> {
    pub radio: RadioNumber,
    pub boats: usize,
    /// The names of those that hear nobody on it.
    pub alone: Vec<&'a str>,
}

/// Empty unless some boat has several radios.
pub fn in_the_fleet(fleet: &FleetView) -> Vec<Fitted<'_>> {
    let is_known =
        |&radio: &RadioNumber| fleet.boats.iter().flat_map(|it| &it.radios).any(|it| it.radio == radio);
    let fitted = |radio| {
        let has_it = |boat: &&BoatView| {
            boat.radios.iter().any(|it| it.radio == radio)
                || radio == RadioNumber::FIRST && boat.report.is_some()
        };
        let alone = fleet.boats.iter().filter(|boat| unheard(boat).any(|it| it == radio));
        let alone = alone.map(|boat| &*boat.name).collect();
        Fitted { radio, boats: fleet.boats.iter().filter(has_it).count(), alone }
    };
    RadioNumber::all().filter(is_known).map(fitted).collect()
}

/// A sentence or two for each radio.
pub fn lines_of_fleet(fleet: &FleetView) -> Vec<String> {
    let heard = fleet.boats.iter().filter(|boat| boat.report.is_some()).count();
    let line = |Fitted { radio, boats, alone }| {
        let count =
            format!("Radio {radio} is on {boats} of the {} that shore has heard.", words::boats(heard));
        match alone.is_empty() {
            true => count,
            false => format!("{count} It has no neighbours on {}.", words::names(alone.into_iter())),
        }
    };
    in_the_fleet(fleet).into_iter().map(line).collect()
}

/// `None` unless the boat has several radios, and hears nobody on one of them.
pub fn of_boat(boat: &BoatView) -> Option<String> {
    let unheard = Vec::from_iter(unheard(boat).map(|radio| format!("radio {radio}")));
    (!unheard.is_empty()).then(|| format!("no neighbours on {}", unheard.join(" or ")))
}

fn unheard(boat: &BoatView) -> impl Iterator<Item = RadioNumber> {
    boat.radios.iter().filter(|it| it.reach == Earshot::Nobody).map(|it| it.radio)
}
