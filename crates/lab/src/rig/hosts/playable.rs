//! Which events can be played when no host can command another: those at the shores, and those of the radio.

use anyhow::{Result, bail, ensure};

use crate::scenario::{Action, Boats, Chart, Event, Scenario, Selector, Trigger};

pub fn check(scenario: &Scenario) -> Result<()> {
    ensure!(scenario.backhaul.gateways.is_empty(), "gateways can be played only on one host");
    ensure!(scenario.fleet.tracks.is_empty(), "tracks can be played only on one host");
    let first_release = scenario.releases().next().map(|release| release.version);
    for (event, number) in scenario.events.iter().zip(1..) {
        let why = match event {
            Event { trigger: Trigger::When(when), .. } if when.together => {
                "`together` looks at other hosts' disks; leave it out"
            }
            Event { action: Action::Publish(release), .. } if release.sick.is_some() => {
                "other hosts cannot know whom `sick` chose; leave it out, to mean all"
            }
            Event { action: Action::Publish(release), .. }
                if release.base.is_none() && first_release != Some(release.version) =>
            {
                "every host makes each release before the run; name its `base`"
            }
            Event { action, .. } if !is_done_at_hub(action, &scenario.chart) => {
                "only the shores and the radio are on the hub; stop, pause or cut off a whole host instead"
            }
            _ => continue,
        };
        bail!("event {number} cannot be played on many hosts: {why}");
    }
    Ok(())
}

fn is_done_at_hub(action: &Action, chart: &Chart) -> bool {
    let is_shore = |selector: &Selector| match selector {
        Selector::Name(name) => chart.find(name).is_some_and(|station| chart.is_shore(station)),
        other => *other == Selector::Shores,
    };
    let are_shores = |Boats(selectors): &Boats| selectors.iter().all(is_shore);
    match action {
        Action::Publish(_) | Action::Stage { .. } | Action::Rollout { .. } => true,
        Action::Cut { .. } | Action::Heal { .. } | Action::Move { .. } | Action::Radio { .. } => true,
        Action::Rate { .. } | Action::RadioOff { .. } | Action::RadioOn { .. } => true,
        Action::Rollback { via, .. } => via.as_ref().is_none_or(are_shores),
        Action::Kill { boats }
        | Action::PowerCut { boats }
        | Action::Start { boats }
        | Action::Pause { boats }
        | Action::Resume { boats } => are_shores(boats),
        _ => false,
    }
}
