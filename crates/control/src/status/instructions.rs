//! What `status` says of shore's holds, of the logs that it awaits, and of its order about the air.

use std::collections::BTreeMap;

use driftnet_shore::{BoatView, FleetView, HoldView};

use super::words;

pub fn of_boat(boat: &BoatView) -> impl Iterator<Item = String> + use<> {
    let hold = boat.hold.map(|HoldView { left_s, confirmed, .. }| match (left_s, confirmed) {
        (0, _) => "end of shore's hold not confirmed".into(),
        (_, true) => format!("on hold for {} more, confirmed", words::span(left_s.into())),
        (_, false) => format!("ordered to hold for {} more, not confirmed", words::span(left_s.into())),
    });
    hold.into_iter().chain(boat.log_awaited.then(|| "log asked for".into()))
}

/// One sentence for each group of boats that stand alike.
pub fn lines(fleet: &FleetView) -> Vec<String> {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    for boat in &fleet.boats {
        of_boat(boat).for_each(|text| groups.entry(text).or_default().push(boat.name.as_str()));
    }
    let groups = groups
        .into_iter()
        .map(|(text, boats)| words::sentence(&format!("{text}: {}", words::names(boats.into_iter()))));
    fleet.air_order.iter().flat_map(super::air_order::lines).chain(groups).collect()
}
