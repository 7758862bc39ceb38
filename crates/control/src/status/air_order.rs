//! What `status`, the audit log and the dashboard say of an order about the air.

use driftnet_release::Allowance;
use driftnet_shore::{AirOrderView, OrderedAir};
use serde::Serialize;

use super::words::{names, span};

pub const ALL_AIR_WARNING: &str = "Warning: deliveries then leave no room for other traffic on the radios, so most of \
    vessel control's messages may be lost while a release moves.";

/// The caps that the dashboard offers, in percent.
const OFFERED_CAPS: [u8; 4] = [20, 30, 50, 75];

/// One sentence.
pub fn in_force(allowance: Allowance, left_s: u32) -> String {
    let left = span(left_s.into());
    match allowance {
        Allowance::Paused => format!("Deliveries are paused for {left} more."),
        Allowance::Capped(percent) => {
            format!("Deliveries are capped at {percent}% of the air for {left} more.")
        }
        Allowance::All => {
            format!("Deliveries take all the air for {left} more, and leave no room for other traffic.")
        }
        Allowance::Usual => "Deliveries have resumed as usual.".into(),
    }
}

/// The order, and then a sentence for each group of boats that may not obey it.
pub fn lines(order: &AirOrderView) -> Vec<String> {
    let groups = [
        ("These boats have not confirmed that", &order.unconfirmed),
        ("These boats run a program that is too old to obey that", &order.unable),
        ("That has already ended on these boats", &order.ended),
    ];
    let named = groups.into_iter().filter(|(_, boats)| !boats.is_empty());
    let mut lines = vec![in_force(order.allowance, order.left_s)];
    lines.extend(
        (!order.is_logged).then(|| "The fleet has that order, and this shore's log lacks it.".into()),
    );
    lines.extend(named.map(|(text, boats)| format!("{text}: {}.", names(boats.iter().map(String::as_str)))));
    lines
}

pub(super) fn entry(order: &OrderedAir) -> String {
    let (length, again) = (span(order.length_s.into()), if order.is_repeat { " again" } else { "" });
    let what = match order.allowance {
        Allowance::Paused => format!("paused deliveries{again} for {length}"),
        Allowance::Capped(percent) => {
            format!("capped deliveries{again} at {percent}% of the air for {length}")
        }
        Allowance::All => format!("gave deliveries all the air{again} for {length}"),
        Allowance::Usual => format!("resumed deliveries{again}"),
    };
    if order.is_heard {
        format!("the boats tell of an order from before the restore, which {what}")
    } else {
        what
    }
}

/// An order that the dashboard offers. The operator adds its length.
#[derive(Serialize)]
pub struct AirOffer {
    allowance: Allowance,
    label: String,
    consequence: &'static str,
    warning: Option<&'static str>,
}

pub fn offers() -> Vec<AirOffer> {
    let allowances = [Allowance::Paused].into_iter().chain(OFFERED_CAPS.map(Allowance::Capped));
    let offer = |allowance| {
        let (label, consequence) = match allowance {
            Allowance::Paused => (
                "Pause deliveries".into(),
                "Boats stop fetching releases of every track, and keep what they have. Rollbacks, stages and reports go on.",
            ),
            Allowance::Capped(percent) => (
                format!("Cap deliveries at {percent}%"),
                "Releases of every track take at most this share of each radio's air, and so arrive later.",
            ),
            Allowance::All => (
                "Give deliveries all the air".into(),
                "This needs the role admin. It ends on a boat that restarts, or hears nothing from shore for ten minutes.",
            ),
            Allowance::Usual => ("Resume deliveries".into(), "This ends any order about deliveries."),
        };
        AirOffer {
            allowance,
            label,
            consequence,
            warning: (allowance == Allowance::All).then_some(ALL_AIR_WARNING),
        }
    };
    allowances.chain([Allowance::All, Allowance::Usual]).map(offer).collect()
}
