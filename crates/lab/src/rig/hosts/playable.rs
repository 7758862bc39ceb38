//! Which events can be played when no host can command another: those at shore, and those of the radio.

use anyhow::{Result, bail, ensure};

use crate::scenario::{Action, Boats, Event, Scenario, Selector, Trigger};

pub fn check(scenario: &Scenario) -> Result<()> {
    ensure!(scenario.on_backhaul().is_empty(), "several shores, or gateways, can be played only on one host");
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
            Event { action, .. } if !is_done_at_hub(action) => {
                "only shore and the radio are on the hub; stop, pause or cut off a whole host instead"
            }
            _ => continue,
        };
        bail!("event {number} cannot be played on many hosts: {why}");
    }
    Ok(())
}

fn is_done_at_hub(action: &Action) -> bool {
    let is_shore = |Boats(selectors): &Boats| *selectors == [Selector::Name("shore".into())];
    match action {
        Action::Publish(_) | Action::Stage { .. } | Action::Rollout { .. } => true,
        Action::Cut { .. } | Action::Heal { .. } | Action::Move { .. } | Action::Radio { .. } => true,
        Action::Rollback { via, .. } => via.as_ref().is_none_or(is_shore),
        Action::Kill { boats }
        | Action::Start { boats }
        | Action::Pause { boats }
        | Action::Resume { boats } => is_shore(boats),
        _ => false,
    }
}
