//! What is said of a fleet's shores and gateways.

use driftnet_release::Version;
use driftnet_shore::{FleetView, ShoreView, Trouble, Unproven};

use super::words;

/// One sentence for each shore, and one for the gateways. A lone shore with no gateway has none.
pub fn lines(fleet: &FleetView) -> Vec<String> {
    let gateways = Some(&fleet.gateways).filter(|names| !names.is_empty());
    let gateways =
        gateways.map(|names| format!("Gateways: {}.", words::names(names.iter().map(String::as_str))));
    let behind =
        crate::history::is_behind(fleet).map(|why| format!("The history here may be behind, because {why}."));
    fleet.shores.iter().map(|shore| line(shore, fleet)).chain(behind).chain(gateways).collect()
}

fn line(shore: &ShoreView, fleet: &FleetView) -> String {
    let name = if shore.name == "shore" { "The first shore".into() } else { format!("Shore {}", shore.name) };
    let name = name + if shore.is_here { " (this one)" } else { "" };
    if let Some(seconds) = shore.unreachable_s {
        return format!("{name} has been out of reach for {}.", words::span(seconds));
    }
    // A question finds that this shore is cut off before its lease runs out.
    let unread = match &fleet.may_be_old {
        Some(Unproven::CutOff { why }) if shore.is_here => Some(why),
        _ => None,
    };
    let state = match (shore.log_error.as_ref().or(unread), shore.trouble) {
        (Some(why), _) => format!("{} ({why})", trouble(Trouble::NoMajority)),
        (None, Some(it)) => trouble(it).into(),
        (None, None) if shore.lacks_majority => trouble(Trouble::NoMajority).into(),
        (None, None) => if shore.leads { "leads" } else { "follows" }.into(),
    };
    let newest = shore.holds.first().map_or("no release".into(), |version| format!("version {version}"));
    format!("{name} {state}, and holds {newest}.")
}

pub fn trouble(trouble: Trouble) -> &'static str {
    match trouble {
        Trouble::Unreachable => "is out of reach on the backhaul, or keeps dropping off it",
        Trouble::NoMajority => "reaches no majority, so it takes only rollbacks",
        Trouble::NoRolloutKey => "lacks the rollout key",
        Trouble::SignerFails => "gets no signature from the rollout key's signer",
        Trouble::CannotSave => "cannot save in its data folder",
    }
}

/// What `publish` says at one of several shores.
pub fn copies(shores: &[ShoreView], version: Version) -> String {
    let holders =
        Vec::from_iter(shores.iter().filter(|it| it.holds.contains(&version)).map(|it| it.name.as_str()));
    if holders.len() > 1 {
        return format!("Version {version} is saved at {} shores: {}.", holders.len(), holders.join(", "));
    }
    format!(
        "Warning: there is only one copy of version {version}, since no other shore has taken it. Keep yours until \
         `driftnet status` shows that another shore holds it."
    )
}
