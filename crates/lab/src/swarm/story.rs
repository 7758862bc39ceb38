//! Random releases and faults, and then an end to all of them.

use rand::RngExt;

use super::fleet::{Fleet, pick};
use crate::{hostile::Tactic, scenario::Version, seed::Dice};

/// From the end of the faults. It leaves room for a few rounds of the scrub, and of every retry.
const SETTLE_MINUTES: u64 = 30;
/// If the attackers stay, they may slow a delivery. The run then goes on past the hour after which shore forgets a
/// silent boat, so that it sees whatever shore signs only then.
const SETTLE_MINUTES_UNDER_ATTACK: u64 = 45;
const RUN_MINUTES_UNDER_ATTACK: u64 = 60;
/// What the run's limit allows for a `when` to fire.
const AMBUSH_MILLIS: u64 = 10 * 60_000;

/// An event, and the one that ends it.
type Fault = (&'static str, Option<&'static str>);

/// A story has a few of these kinds, and often: mixing all of them every
/// time would hide the bugs that need one thing to happen many times.
const FAULTS: [Fault; 14] = [
    ("'kill'", Some("'start'")),
    ("'power-cut'", Some("'start'")),
    ("'pause'", Some("'resume'")),
    ("'cut'", Some("'heal'")),
    ("'fill-disk'", Some("'free-disk'")),
    ("'snapshot'", Some("'restore'")),
    ("'move', by = [3, 0], over = '5s'", Some("'move', by = [-3, 0], over = '5s'")),
    ("'radio', loss = 0.85", None),
    ("'wipe'", None),
    ("'rot', what = 'chunks'", None),
    ("'rot', what = 'running'", None),
    ("'rot', what = 'records'", None),
    ("'skew', by = '-3h'", None),
    ("'skew', by = '1000h'", None),
];

/// Only a wide draw has these.
const LATER_FAULTS: [Fault; 10] = [
    ("'detector', misbehaviour = 'refuses'", BEHAVES),
    ("'detector', misbehaviour = 'hangs'", BEHAVES),
    ("'detector', misbehaviour = 'confirms-late'", BEHAVES),
    ("'detector', misbehaviour = 'escapes'", BEHAVES),
    ("'detector', misbehaviour = 'only-current'", BEHAVES),
    ("'detector', misbehaviour = 'spoils'", BEHAVES),
    ("'read-only'", Some("'writable'")),
    ("'fail-disk', what = 'descriptors', over = '40s'", None),
    ("'fail-disk', what = 'device', over = '15s'", None),
    ("'fail-disk', what = 'reads', over = '4s'", None),
];
const BEHAVES: Option<&str> = Some("'detector', misbehaviour = 'none'");

/// What may be amiss with a release.
const QUIRKS: [&str; 4] = [
    "starts = false",
    "health = 0.5",
    "health = 0.5, sick = 'group:far'",
    "health = 0.5, sick_after = '40s'",
];

struct Story<'a> {
    fleet: &'a Fleet,
    dice: Dice,
    events: String,
    /// Milliseconds, up to the last event.
    clock: u64,
    /// The widest stage of each release so far, from version 2.
    staged: Vec<u8>,
    /// The ends of the faults that are under way.
    endings: Vec<String>,
}

/// A scenario's top-level keys, events and expectations.
pub fn tell(fleet: &Fleet, dice: Dice, mut first_tactic: Option<Tactic>) -> String {
    let mut story =
        Story { fleet, dice, events: String::new(), clock: 0, staged: Vec::new(), endings: Vec::new() };
    let mut faults: Vec<_> = FAULTS.into_iter().filter(|_| story.dice.random_ratio(2, 5)).collect();
    if fleet.is_wide && story.dice.random() {
        faults.extend(LATER_FAULTS.into_iter().filter(|_| story.dice.random_ratio(2, 5)));
    }
    (1..=fleet.pirates).for_each(|pirate| story.capture(pirate, first_tactic.take()));
    story.publish(&faults);
    for _ in 0..story.dice.random_range(5..if fleet.is_crowd() { 20 } else { 60 }) {
        match story.dice.random_range(0..20) {
            0..3 => story.publish(&[]),
            3..5 => story.stage(),
            5 => story.roll_back(),
            6..14 if !faults.is_empty() => story.fault(&faults),
            _ => story.end_a_fault(),
        }
    }
    let pirates_stay = fleet.pirates > 0 && story.dice.random();
    let (minutes, run_minutes) = if pirates_stay {
        (SETTLE_MINUTES_UNDER_ATTACK, RUN_MINUTES_UNDER_ATTACK)
    } else {
        (SETTLE_MINUTES, SETTLE_MINUTES)
    };
    // A capped fleet must settle as soon as any other. It plays for longer, to tell one that is late from one that is stuck.
    let run_minutes = (run_minutes as f64 / fleet.share).ceil() as u64;
    story.heal(pirates_stay);
    // A detector that misbehaved may have condemned any release so far, and then only a new one shows that the boat is well.
    let has_last_word = story.dice.random() || story.events.contains("'detector'");
    let running = if has_last_word { format!("running = {}, ", story.last_word()) } else { String::new() };
    format!(
        "warm_up = '10s'\nlimit = '{}m'\nsettled_for = '150s'\nevent = [\n{}]\n\
         expect = {{ {running}settled_within = '{minutes}m' }}",
        story.clock.div_ceil(60_000) + run_minutes,
        story.events,
    )
}

impl Story<'_> {
    fn after(&mut self, millis: u64, action: &str) {
        self.clock += millis;
        self.events += &format!("    {{ after = '{millis}ms', do = {action} }},\n");
    }

    /// Within a swap, within a download, or when all is quiet again.
    fn then(&mut self, action: &str) {
        let longest = pick(&mut self.dice, &[200, 3_000, 3_000, 20_000, 60_000]);
        let millis = self.dice.random_range(0..longest);
        self.after(millis, action);
    }

    fn newest(&self) -> Version {
        self.staged.len() as Version + 1
    }

    fn recent(&mut self) -> Version {
        self.newest().saturating_sub(pick(&mut self.dice, &[0, 0, 0, 1, 2])).max(2)
    }

    fn boats(&mut self) -> String {
        let boat = format!("boat{}", self.dice.random_range(1..=self.fleet.boats));
        pick(&mut self.dice, &[&*boat, &boat, &boat, "group:near", "group:far", "all", "shore"]).to_owned()
    }

    /// One of `faults` may strike as the delta arrives. That could not be waited for in a fleet that had others.
    fn publish(&mut self, faults: &[Fault]) {
        let (delta, base) =
            (self.dice.random_range(self.fleet.deltas.clone()), self.dice.random_range(1..=self.newest()));
        let quirk = match self.dice.random_range(0..8) {
            0 => format!(", base = {base}"),
            1..4 => format!(", {}", pick(&mut self.dice, &QUIRKS)),
            _ => String::new(),
        };
        self.staged.push(0);
        self.then(&format!("'publish', version = {}, delta = '{delta}kB'{quirk}", self.newest()));
        if !faults.is_empty() && self.dice.random_ratio(1, 4) {
            self.ambush(faults);
        }
        if self.dice.random_ratio(2, 3) {
            self.stage();
        }
    }

    fn stage(&mut self) {
        let version = self.recent();
        let widest = &mut self.staged[version as usize - 2];
        *widest = pick(&mut self.dice, &[20, 50, 100, 100]).max(*widest);
        let stage = format!("'stage', version = {version}, percent = {widest}");
        let rollout = format!("'rollout', version = {version}, stages = [50, 100], soak = '30s'");
        let order = pick(&mut self.dice, &[&stage, &stage, &stage, &stage, &rollout]);
        self.then(order);
    }

    fn roll_back(&mut self) {
        let (version, via) = (self.recent(), pick(&mut self.dice, &["shore", "shore", "boat1", "boat2"]));
        self.then(&format!("'rollback', version = {version}, via = '{via}'"));
    }

    fn fault(&mut self, faults: &[Fault]) {
        let (fault, ending) = pick(&mut self.dice, faults);
        if self.dice.random_ratio(1, 4) {
            let boats = pick(&mut self.dice, &["random:1", "random:50%", "busiest:2", "canaries"]);
            self.then(&format!("{fault}, boats = '{boats}'"));
            // Only the very next event can name the same boats again.
            ending.into_iter().for_each(|ending| self.then(&format!("{ending}, boats = 'same'")));
        } else {
            let boats = self.boats();
            self.then(&format!("{fault}, boats = '{boats}'"));
            self.endings.extend(ending.map(|ending| format!("{ending}, boats = '{boats}'")));
        }
    }

    fn ambush(&mut self, faults: &[Fault]) {
        let ((fault, ending), boats) = (pick(&mut self.dice, faults), self.boats());
        let watched = pick(&mut self.dice, &["boat1", "all", "group:far", "random:1"]);
        let hold = pick(&mut self.dice, &[0.01, 0.5, 0.9, 1.0]);
        let when = format!("{{ version = {}, boats = '{watched}', hold = {hold} }}", self.newest());
        self.clock += AMBUSH_MILLIS;
        self.events += &format!("    {{ when = {when}, do = {fault}, boats = '{boats}' }},\n");
        self.endings.extend(ending.map(|ending| format!("{ending}, boats = '{boats}'")));
    }

    fn capture(&mut self, pirate: usize, tactic: Option<Tactic>) {
        let drawn = pick(&mut self.dice, &Tactic::ALL);
        let tactic = toml::Value::try_from(tactic.unwrap_or(drawn)).expect("a tactic is a word");
        self.then(&format!("'hostile', tactic = {tactic}, boats = 'pirate{pirate}'"));
    }

    fn end_a_fault(&mut self) {
        if !self.endings.is_empty() {
            let ending = self.endings.swap_remove(self.dice.random_range(0..self.endings.len()));
            self.then(&ending);
        }
    }

    fn heal(&mut self, pirates_stay: bool) {
        if self.dice.random() {
            self.then("'heal'");
        }
        while !self.endings.is_empty() {
            self.end_a_fault();
        }
        if self.fleet.pirates > 0 && !pirates_stay {
            self.then("'kill', boats = 'group:pirates'");
        }
        self.then(&format!("'radio', loss = {}, boats = ['all', 'shore']", self.fleet.loss));
    }

    /// A shore that has lost its past waits for most boats, and the honest ones may be no more than half.
    fn needs_the_operators_word(&self) -> bool {
        let befell_shore = |fault| self.events.contains(&format!("'{fault}', boats = 'shore'"));
        self.fleet.pirates + self.fleet.spare_hulls >= self.fleet.boats
            && ["wipe", "restore"].into_iter().any(befell_shore)
    }

    /// One more release, which every boat must come to run whatever the lab makes of the others.
    fn last_word(&mut self) -> Version {
        let version = self.newest() + 1;
        let mut wait = 120_000;
        if self.needs_the_operators_word() {
            self.after(std::mem::take(&mut wait), "'vouch'");
        }
        self.after(wait, &format!("'publish', version = {version}, delta = '20kB', base = 1"));
        self.after(0, &format!("'stage', version = {version}, percent = 100"));
        version
    }
}
