//! Stories in which an image of both of shore's places is put back, after the boats have heard of a pause that it lacks.

use rand::RngExt;

use super::fleet::{Fleet, pick};
use crate::seed::Dice;

/// The release that every boat must run in the end.
const LAST: u32 = 50;

/// May add shores to the fleet, and returns the story.
pub fn tell(fleet: &mut Fleet, mut dice: Dice) -> String {
    let rows = fleet.positions.split_inclusive('\n');
    fleet.positions = rows.filter(|row| !row.starts_with("pirate")).collect();
    let has_several = dice.random_ratio(1, 3);
    if has_several {
        fleet.positions +=
            &format!("shore1,0.001,0.001,shore\nshore2,{:.3},0,shore\n", dice.random_range(-2.0..2.0));
    }
    // With the images of all shores, their shared log is lost too. One shore alone merely lags.
    let imaged = if has_several { pick(&mut dice, &["shores", "shores", "shore"]) } else { "shore" };
    let mut events = vec![
        (0, "'publish', version = 2, delta = '100kB'".to_owned()),
        (10, "'rollout', version = 2, stages = [30, 60, 100], soak = '60s'".into()),
        (dice.random_range(5..20), format!("'snapshot', boats = '{imaged}'")),
    ];
    if dice.random() {
        let boats = pick(&mut dice, &["boat1", "group:far", "all"]);
        // Several shores must keep every confirmed order, which none can once all their copies of it are gone.
        let at = events.len() - usize::from(imaged == "shores");
        events.insert(at, (1, format!("'hold', boats = '{boats}', for = '{}s'", dice.random_range(10..200))));
    }
    events.push((dice.random_range(1..20), "'pause-rollout', version = 2".into()));
    // The boats need this long to hear of the pause through a fade.
    let mut wait = dice.random_range(40..120);
    if dice.random_ratio(1, 3) {
        events.extend([(wait, "'power-cut', boats = 'all'".into()), (1, "'start', boats = 'all'".into())]);
        wait = dice.random_range(0..30);
    }
    let is_out_of_range = dice.random();
    if is_out_of_range {
        events.push((std::mem::take(&mut wait), "'cut', boats = 'shores'".into()));
    }
    events.push((wait, format!("'restore', boats = '{imaged}'")));
    let mut events =
        Vec::from_iter(events.iter().map(|(after, event)| format!("after = '{after}s', do = {event}")));
    events.extend([
        format!("after = '{}s', do = 'heal', boats = ['all', 'shores']", dice.random_range(0..200)),
        "after = '400s', do = 'rollback', version = 2".into(),
        format!("after = '0s', do = 'publish', version = {LAST}, base = 1, delta = '100kB'"),
        format!("after = '0s', do = 'stage', version = {LAST}, percent = 100"),
    ]);
    let events: String = events.iter().map(|event| format!("{{ {event} }},\n")).collect();
    format!("warm_up = '30s'\nlimit = '60m'\nevent = [\n{events}]\nexpect.running = {LAST}\n")
}
