//! A station's own radios, in words.

use driftnet_node::RadioStatus;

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
pub fn troubles(StationStatus { status, traffic_by_radio, .. }: &StationStatus) -> Vec<String> {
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
