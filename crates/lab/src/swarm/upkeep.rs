//! Stories in which shore confirms orders of every kind, and then goes back to a backup, an image or a rehearsed spare, with
//! a rotation of the keys before, meanwhile or afterwards. Every order must hold in the end.

use rand::{RngExt, seq::SliceRandom};

use super::fleet::{Fleet, pick};
use crate::seed::Dice;

/// The release that every boat must run in the end.
const LAST: u32 = 50;
/// The boats need this many seconds to hear of an order through a fade, and a restored shore to hear most of them.
const TO_SPREAD: u32 = 120;
const TO_CATCH_UP: u32 = 400;

/// Each comes so many seconds after the one before.
type Events = Vec<(u32, String)>;

#[derive(Clone, Copy, PartialEq)]
enum Rotation {
    Never,
    /// At shore, from an export that lacks the later orders.
    Before,
    /// On a boat, while shore is down.
    Meanwhile,
    Afterwards,
}

pub fn tell(fleet: &mut Fleet, mut dice: Dice) -> String {
    let rows = fleet.positions.split_inclusive('\n');
    fleet.positions = rows.filter(|row| !row.starts_with("pirate")).collect();
    let going_back = pick(
        &mut dice,
        &[None, Some("'restore-backup'"), Some("'restore-backup'"), Some(IMAGE), Some(IMAGE)],
    );
    let rotation = match going_back {
        None => Rotation::Before,
        Some(_) => {
            pick(&mut dice, &[Rotation::Never, Rotation::Before, Rotation::Meanwhile, Rotation::Afterwards])
        }
    };
    let mut events = orders(&mut dice);
    let copy = if going_back == Some(IMAGE) && dice.random() {
        rehearsal()
    } else {
        at_once(&["'snapshot', boats = 'shore'"])
    };
    let at = dice.random_range(2..events.len());
    events.splice(at..at, [(TO_SPREAD, "'inspect'".into())].into_iter().chain(copy));
    if rotation == Rotation::Before {
        events.insert(dice.random_range(1..=at), (1, "'export'".into()));
        events.push((dice.random_range(1..30), "'rotate'".into()));
    }
    events.push((TO_SPREAD, "'inspect'".into()));
    if rotation == Rotation::Meanwhile {
        events.extend(at_once(&["'kill', boats = 'shore'", "'rotate', via = 'boat1'"]));
    }
    if let Some(going_back) = going_back {
        let is_out_of_range: bool = dice.random();
        events.extend(is_out_of_range.then(|| (1, "'cut', boats = 'shore'".into())));
        events.push((if rotation == Rotation::Meanwhile { TO_SPREAD } else { 1 }, going_back.into()));
        events.push((dice.random_range(0..60), "'heal', boats = ['all', 'shore']".into()));
        events.push((TO_CATCH_UP, "'inspect'".into()));
    }
    if rotation == Rotation::Afterwards {
        events.extend([(1, "'rotate'".into()), (TO_CATCH_UP, "'inspect'".into())]);
    }
    events.extend(at_once(&[
        "'deliveries', allowance = 'usual'",
        "'hold', boats = 'all', for = '0s'",
        "'rollback', version = 2",
        &format!("'publish', version = {LAST}, base = 1, delta = '100kB'"),
        &format!("'stage', version = {LAST}, percent = 100"),
    ]));
    let events: String =
        events.iter().map(|(after, it)| format!("{{ after = '{after}s', do = {it} }},\n")).collect();
    format!("warm_up = '30s'\nlimit = '90m'\nevent = [\n{events}]\nexpect.running = {LAST}\n")
}

const IMAGE: &str = "'restore', boats = 'shore'";

fn at_once(events: &[&str]) -> Events {
    events.iter().map(|&event| (1, event.into())).collect()
}

/// A release and a token, and then some runs of orders, each of which keeps its own sequence.
fn orders(dice: &mut Dice) -> Events {
    let rollout =
        |gate| format!("'rollout', version = 2, stages = [60, 80, 100], soak = '20m', gate = {gate}");
    let air = |allowance| format!("'deliveries', allowance = {allowance}, for = '10h'");
    let mut of_rollout = vec![rollout(dice.random())];
    for order in [
        rollout(true),
        "'waive', version = 2, boats = 'canaries'".into(),
        "'pause-rollout', version = 2".into(),
    ] {
        of_rollout.extend(dice.random::<bool>().then_some(order));
    }
    let allowances = ["'paused'", "{ capped = 60 }", "'usual'"];
    let mut runs = [
        of_rollout,
        Vec::from_iter((0..dice.random_range(0..3)).map(|_| air(pick(dice, &allowances)))),
        Vec::from_iter(dice.random::<bool>().then(|| "'token', name = 'leaver', revoke = true".into())),
        Vec::from_iter(dice.random::<bool>().then(|| "'hold', boats = 'boat1', for = '10h'".into())),
        Vec::from_iter(dice.random_ratio(1, 3).then(|| "'two-people'".into())),
    ];
    let mut turns = Vec::from_iter(runs.iter().enumerate().flat_map(|(run, orders)| vec![run; orders.len()]));
    turns.shuffle(dice);
    let mut events = at_once(&["'publish', version = 2, delta = '100kB'", "'token', name = 'leaver'"]);
    events.extend(turns.into_iter().map(|run| (dice.random_range(10..30), runs[run].remove(0))));
    events
}

/// Leaves a snapshot on which the runbook's steps have been tried out of range. The real shore then goes on.
fn rehearsal() -> Events {
    let mut events = at_once(&[
        "'cut', boats = 'shore'",
        "'snapshot', boats = 'shore'",
        "'restore-backup', rehearsal = true",
    ]);
    events.extend(
        ["'vouch'", "'confirm-tokens'", "'resume-rollout', version = 2", "'swap-disks'"]
            .map(|it| (15, it.into())),
    );
    events.extend([(1, "'heal', boats = 'shore'".into()), (TO_SPREAD, "'inspect'".into())]);
    events
}
