//! Finds, in shore's view of the fleet, what nobody has been told yet.
//!
//! What shore did comes from its audit log, so a restart hides none of it. What boats suffer comes from their reports.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Instant,
};

use driftnet_control::status::{
    held_back,
    news::{self, News},
    unreverted::{self, Unreverted},
    verdict::Logged,
    words,
};
use driftnet_node::ReleaseStatus;
use driftnet_release::{BoatId, TrackName, Version, Waiting};
use driftnet_shore::{Alert, AuditAction, BoatView, Ending, Entry, FleetView};
use serde::{Deserialize, Serialize};

use super::{Kind, Notification, chat, doubts, id_of, timers};

/// A larger group is sent in parts, since a command gets all the names in one variable, which Linux limits to 128 KiB.
const LARGEST_GROUP: usize = 1000;

#[derive(Serialize, Deserialize)]
pub struct Triggers {
    /// Each entry that was read, by its serial and time. A new one can have either below the last: the clock goes back,
    /// a save fails, or the second place answers late. A late one can even share both, so the list has repeats.
    seen: Option<Vec<(u64, u64)>>,
    /// Until the route has seen the whole log, entries up to this time are history.
    unix_s: u64,
    /// No look so far was at a shore that had read the shared log.
    #[serde(default)]
    awaits_shared_log: bool,
    /// The boats whose trouble has been noticed, until they report that it is over.
    told: BTreeSet<(Kind, BoatId)>,
    /// The troubles that wait for the next group of their kind. They are told even if they end first.
    #[serde(default)]
    waiting: BTreeMap<Kind, BTreeSet<Spell>>,
    /// Each boat's last spell of each kind.
    #[serde(default)]
    last_spells: BTreeMap<Kind, BTreeMap<u16, Occasion>>,
    #[serde(skip)]
    told_at: BTreeMap<Kind, Instant>,
    /// Since when each boat has been listed as one that may still run a rolled-back version, in Unix seconds.
    #[serde(default)]
    unreverted_since: BTreeMap<u16, u64>,
    /// The fields above are the default track's. Each other track has its own here.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    tracks: BTreeMap<TrackName, Self>,
}

/// One spell of one boat's trouble.
#[derive(PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Spell {
    boat: BoatId,
    name: String,
    occasion: Occasion,
    /// Until when it waits for its entry in the shared log.
    #[serde(skip)]
    waits_until: Option<Instant>,
}

/// Tells a spell from the boat's others of its kind, as far as possible by what every shore knows alike.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Occasion {
    /// The newest version that had been rolled back.
    after: Option<Version>,
    /// How many spells the boat has had with that rollback and that sign, before this one.
    earlier: u32,
    /// A boat that has not reverted needs none, since the rollback is the event.
    #[serde(default)]
    sign: Option<Sign>,
}

/// What showed a spell, best first. A count alone would repeat at a shore that has missed or forgotten a spell.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Sign {
    Entry { serial: u64, unix_s: u64 },
    Report { boot: u16, serial: u32 },
    Look { unix_s: u64 },
}

impl Sign {
    /// The entry since which the log has listed the boat as having no fallback.
    fn in_log(fleet: &FleetView, kind: Kind, boat: BoatId) -> Option<Self> {
        let lists = fleet.audit.iter().rev().filter_map(|entry| match (&entry.action, kind) {
            (AuditAction::WithoutFallback(boats), Kind::NoModel) => Some((entry, &boats.stopped)),
            (AuditAction::WithoutFallback(boats), Kind::CouldNotRevert) => Some((entry, &boats.stop_failed)),
            _ => None,
        });
        let (first, _) = lists.take_while(|(_, boats)| boats.contains(&boat)).last()?;
        Some(Self::Entry { serial: first.serial, unix_s: first.unix_s })
    }

    fn at_this_shore(fleet: &FleetView, boat: &BoatView) -> Self {
        let report = boat.report.as_ref().map(|it| Self::Report { boot: it.boot, serial: it.serial });
        report.unwrap_or(Self::Look { unix_s: fleet.unix_s })
    }
}

impl Occasion {
    /// Makes a boat's next occasion, and notes it as the last.
    fn next(
        last: &mut BTreeMap<u16, Self>,
        boat: BoatId,
        after: Option<Version>,
        sign: Option<Sign>,
    ) -> Self {
        let alike = last.get(&boat.0).filter(|it| (it.after, it.sign) == (after, sign));
        let next = Self { after, earlier: alike.map_or(0, |it| it.earlier.wrapping_add(1)), sign };
        last.insert(boat.0, next);
        next
    }
}

impl Triggers {
    /// The triggers of a new route. What came before `unix_s` is history.
    pub fn since(unix_s: u64) -> Self {
        Self {
            seen: None,
            unix_s: unix_s.saturating_sub(1),
            awaits_shared_log: true,
            told: BTreeSet::new(),
            waiting: BTreeMap::new(),
            last_spells: BTreeMap::new(),
            told_at: BTreeMap::new(),
            unreverted_since: BTreeMap::new(),
            tracks: BTreeMap::new(),
        }
    }

    pub fn of(&mut self, track: TrackName) -> &mut Self {
        let since_s = self.unix_s + 1;
        if track.is_default() {
            self
        } else {
            self.tracks.entry(track).or_insert_with(|| Self::since(since_s))
        }
    }

    pub fn look(
        &mut self,
        fleet: &FleetView,
        releases: &[ReleaseStatus],
        now: Instant,
        unix_s: u64,
    ) -> Vec<Notification> {
        let name = |entry: &Entry| (entry.serial, entry.unix_s);
        let was_read =
            |entry: &Entry| self.seen.as_ref().is_some_and(|seen| seen.binary_search(&name(entry)).is_ok());
        let is_ripe = |entry: &&Entry| was_read(entry) || news::of(entry, fleet) != News::Undecided;
        let mut names: Vec<_> = fleet.audit.iter().filter(is_ripe).map(name).collect();
        names.sort();
        let count = |sorted: &[_], name| {
            sorted.partition_point(|it| *it <= name) - sorted.partition_point(|it| *it < name)
        };
        let skips_history =
            (self.seen.is_none() || self.awaits_shared_log) && !was_just_restored(fleet, self.unix_s);
        let is_new = |entry: &&Entry| {
            count(&names, name(entry)) > count(self.seen.as_deref().unwrap_or_default(), name(entry))
                && !(skips_history && entry.unix_s <= self.unix_s)
        };
        let entries = fleet.audit.iter().enumerate();
        let news = entries.filter(|(at, it)| is_new(it) && !doubts::is_repeat(it, &fleet.audit[..*at]));
        let mut found: Vec<_> = news.filter_map(|(_, it)| of_entry(it, fleet, releases)).collect();
        self.seen = Some(names);
        self.awaits_shared_log &= fleet.shores.iter().any(|shore| shore.log_error.is_some());
        self.note_unreverted(&unreverted::all(fleet, releases), unix_s);
        self.note_entries_of_spells(fleet);
        self.note_spells(fleet, releases, now, unix_s);
        found.extend(self.groups_due(fleet.track, now, unix_s));
        found
    }

    fn note_unreverted(&mut self, groups: &[Unreverted], unix_s: u64) {
        let boats = groups.iter().flat_map(|group| &group.boats);
        // The clock may have been set back.
        let since = |id| self.unreverted_since.get(&id).map_or(unix_s, |&since| unix_s.min(since));
        self.unreverted_since = boats.map(|id| (id.0, since(id.0))).collect();
        self.told.retain(|(kind, id)| *kind != Kind::Unreverted || self.unreverted_since.contains_key(&id.0));
    }

    fn note_spells(&mut self, fleet: &FleetView, releases: &[ReleaseStatus], now: Instant, unix_s: u64) {
        let after = releases.iter().filter(|it| it.rolled_back).map(|it| it.version).max();
        fleet.boats.iter().for_each(|boat| self.note_recovery(boat));
        let troubles =
            fleet.boats.iter().flat_map(|boat| self.troubles(boat, unix_s).map(move |kind| (boat, kind)));
        for (boat, kind) in Vec::from_iter(troubles) {
            if !self.told.insert((kind, boat.id)) {
                continue;
            }
            let entered = Sign::in_log(fleet, kind, boat.id);
            let sign =
                entered.or_else(|| (kind != Kind::Unreverted).then(|| Sign::at_this_shore(fleet, boat)));
            let waits =
                entered.is_none() && sign.is_some() && boat.no_fallback.is_some() && fleet.shores.len() > 1;
            self.waiting.entry(kind).or_default().insert(Spell {
                boat: boat.id,
                name: boat.name.clone(),
                occasion: Occasion::next(self.last_spells.entry(kind).or_default(), boat.id, after, sign),
                waits_until: waits.then(|| now + timers::STOP_ENTRY_TIMEOUT),
            });
        }
    }

    fn note_entries_of_spells(&mut self, fleet: &FleetView) {
        for (&kind, spells) in &mut self.waiting {
            let last = self.last_spells.entry(kind).or_default();
            let settle =
                |spell: Spell| match spell.waits_until.and_then(|_| Sign::in_log(fleet, kind, spell.boat)) {
                    None => spell,
                    sign => {
                        let occasion = Occasion::next(last, spell.boat, spell.occasion.after, sign);
                        Spell { occasion, waits_until: None, ..spell }
                    }
                };
            *spells = std::mem::take(spells).into_iter().map(settle).collect();
        }
    }

    fn groups_due(&mut self, track: TrackName, now: Instant, unix_s: u64) -> Vec<Notification> {
        let is_due =
            |kind: &Kind| self.told_at.get(kind).is_none_or(|&at| now - at >= timers::BATCH_INTERVAL);
        let is_ready = |spell: &Spell| spell.waits_until.is_none_or(|until| now >= until);
        let due: BTreeMap<_, _>;
        (due, self.waiting) = std::mem::take(&mut self.waiting)
            .into_iter()
            .partition(|(kind, spells)| is_due(kind) && spells.iter().any(is_ready));
        self.told_at.extend(due.keys().map(|&kind| (kind, now)));
        let tell = |kind: Kind, spells: &[Spell]| {
            let what = match kind {
                Kind::CouldNotRevert => "Could not revert, and may still run a rolled-back version",
                Kind::Unreverted => {
                    "Have not said that they reverted, and may still run a rolled-back version"
                }
                _ => "Running no model",
            };
            let mut boats: Vec<_> = spells.iter().map(|spell| spell.name.clone()).collect();
            boats.dedup();
            let (names, flag) = (words::names(boats.iter().map(String::as_str)), track.flag());
            let text = format!("{what}: {names}. `driftnet status --boats{flag}` says why.");
            let event = serde_json::to_string(&(track, kind, &spells)).expect("it is plain data");
            Notification { id: id_of(&event), boats, ..Notification::on_track(track, kind, unix_s, &text) }
        };
        let mut told = Vec::new();
        for (kind, spells) in due {
            told.extend(Vec::from_iter(spells).chunks(LARGEST_GROUP).map(|part| tell(kind, part)));
        }
        told
    }

    fn note_recovery(&mut self, boat: &BoatView) {
        if !boat.no_model && boat.report.as_ref().is_some_and(|report| report.state.running.is_some()) {
            self.told.retain(|&(kind, other)| other != boat.id || kind == Kind::Unreverted);
        }
    }

    /// What a boat last said does not settle whether it has since loaded a version that is now rolled back.
    fn troubles(&self, boat: &BoatView, unix_s: u64) -> impl Iterator<Item = Kind> {
        let reported = match boat.no_fallback {
            Some(Waiting::StopFailed) => Some(Kind::CouldNotRevert),
            _ => boat.no_model.then_some(Kind::NoModel),
        };
        let since = self.unreverted_since.get(&boat.id.0);
        let is_overdue = since.is_some_and(|since| unix_s - since >= timers::REVERT_REPORT_TIMEOUT.as_secs());
        reported.into_iter().chain(is_overdue.then_some(Kind::Unreverted))
    }
}

/// The backup may be older than the route, which then cannot know what it has told.
fn was_just_restored(fleet: &FleetView, unix_s: u64) -> bool {
    let latest = fleet.audit.iter().rev().find_map(|entry| match entry.action {
        // A shore that came with no entries has all its history from the others, which have told it.
        AuditAction::Restored => Some(entry.serial > 1 || fleet.shores.is_empty()),
        AuditAction::CaughtUp if entry.unix_s <= unix_s => Some(false),
        _ => None,
    });
    latest == Some(true)
}

fn of_entry(entry: &Entry, fleet: &FleetView, releases: &[ReleaseStatus]) -> Option<Notification> {
    let kind = match &entry.action {
        _ if news::of(entry, fleet) == News::Recall => Kind::Recalled,
        AuditAction::Ended(Ending::Complete) => Kind::RolloutComplete,
        action if Logged::of(action).is_some_and(|verdict| verdict.alerts) => Kind::InDoubt,
        AuditAction::Alerted(Alert::SecondShore { .. }) => Kind::SecondShore,
        AuditAction::Alerted(Alert::StageVoided(_)) => Kind::StageVoided,
        AuditAction::Alerted(Alert::BytesLost(_)) => Kind::BytesLost,
        AuditAction::Alerted(
            Alert::NoRolloutKey
            | Alert::SignerFails(_)
            | Alert::CannotRecall(_)
            | Alert::RollbackRefused { .. }
            | Alert::CannotSave
            | Alert::TokensSuspended
            | Alert::Stuck(_)
            | Alert::PlanLost(_)
            | Alert::AirOrderLost
            | Alert::UnknownBoats
            | Alert::Split
            | Alert::SlowRadio { .. }
            | Alert::MaySwitchFails
            | Alert::HearsNoBoat,
        ) => Kind::CannotGoOn,
        AuditAction::Alerted(Alert::UnrecordedRollback(_)) => Kind::Recalled,
        AuditAction::Alerted(Alert::Shore { .. }) => Kind::ShoreInTrouble,
        AuditAction::Alerted(Alert::Twins(_)) => Kind::Twins,
        AuditAction::Alerted(Alert::Cloned { .. }) => Kind::Cloned,
        _ => return None,
    };
    let mut text = told_of(entry);
    if !matches!(entry.action, AuditAction::Alerted(_)) {
        let label =
            words::label(releases, entry.version).map(|label| format!(" ({label})")).unwrap_or_default();
        text = format!("Version {}{label}: {text}", entry.version);
    }
    let rollback = fleet.history.rollbacks.iter().find(|it| it.entry.version == entry.version);
    if let Some(judged) = rollback.and_then(|it| it.verdict.as_ref()).filter(|_| kind == Kind::Recalled) {
        text = format!("{text}. The last verdict, {}", told_of(judged));
    }
    Some(Notification::on_track(fleet.track, kind, entry.unix_s, &text))
}

/// A verdict's cause quotes a boat, which may be captured. Its markup is disarmed in every form of a notification.
fn told_of(entry: &Entry) -> String {
    let mut entry = entry.clone();
    if let AuditAction::Judged { finding, .. } = &mut entry.action {
        finding.cause = finding.cause.as_deref().map(chat::inert);
    }
    held_back::with_action(&entry)
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use driftnet_release::{Report, State};
    use driftnet_shore::{Author, Doubt, Evidence, Finding, ShoreView, Verdict, WithoutFallback};

    use super::*;

    fn fleet(actions: Vec<AuditAction>, boats: &[(Option<u32>, Option<Waiting>)]) -> FleetView {
        let entry = |(serial, action)| Entry {
            track: TrackName::DEFAULT,
            serial,
            unix_s: 99 + serial,
            version: Version(2),
            action,
            scores: Default::default(),
            held_back: None,
            approved: None,
            replaces: None,
            who: Default::default(),
            basis: Default::default(),
        };
        let boat = |(number, &(running, waiting)): (u16, &(Option<u32>, _))| {
            let (boat, running) = (BoatId(number), running.map(Version));
            let state = State { running, newest: Version(2), held_percent: 0, waiting, refused: None };
            let report = Report::new(boat, state);
            let name = format!("b{number}");
            let (report, no_model) = (Some(report), waiting.is_some());
            BoatView {
                may_switch: Default::default(),
                is_waived: false,
                hold: None,
                hold_order: None,
                is_off_track: false,
                log_awaited: false,
                labels: Default::default(),
                id: boat,
                name,
                report,
                no_fallback: waiting,
                no_model,
                staged: false,
                heard_s_ago: Some(0),
                quiet_s: 0,
                is_lost: false,
                unhealthy: false,
                baseline: None,
                radios: Vec::new(),
                is_current: true,
                last_ran: running.map(|_| (state, 0)),
                rolled_back_stages: Vec::new(),
                has_left: Vec::new(),
            }
        };
        let (audit, boats) = ((1..).zip(actions).map(entry).collect(), (1..).zip(boats).map(boat).collect());
        FleetView {
            track: TrackName::DEFAULT,
            shores: Vec::new(),
            gateways: Vec::new(),
            revoked_unreverted: Vec::new(),
            unix_s: 0,
            recovered: true,
            restored: false,
            may_be_old: None,
            no_boat_knows_last_order: false,
            alerts: Vec::new(),
            rollout: None,
            trial: None,
            delivery: None,
            radios_as_one: None,
            air_order: None,
            pauses: Vec::new(),
            boats,
            history: Default::default(),
            unlogged_rollbacks: Vec::new(),
            labelled: Vec::new(),
            audit,
            needs_two_people: false,
            may_have_lost_two_people: false,
            unapproved: Vec::new(),
            barred: Default::default(),
            displaced: Vec::new(),
            displaced_since_0_4_0: Vec::new(),
        }
    }

    fn kinds(found: Vec<Notification>) -> Vec<Kind> {
        found.iter().map(|notification| notification.kind).collect()
    }

    #[test]
    fn a_complete_rollout_says_who_is_held_back_and_until_when() {
        let mut fleet = fleet(vec![AuditAction::Ended(Ending::Complete)], &[]);
        let held = driftnet_shore::HeldBack { count: 3, boats: vec!["auk".into()], until_unix_s: 86_400 };
        fleet.audit[0].held_back = Some(held.into());
        assert_eq!(
            Triggers::since(0).look(&fleet, &[], Instant::now(), 200)[0].text,
            "Version 2: rollout complete. Held back for now, as a comparison: auk and 2 more. \
             That ends at 1970-01-02T00:00:00Z, if the version is still healthy"
        );
    }

    fn judged(verdict: Verdict, alert: bool) -> AuditAction {
        let finding = Finding {
            verdict,
            alert,
            reason: format!("{verdict:?}"),
            cause: None,
            stage: None,
            shortfalls: Vec::new(),
            epoch: None,
            comparison: None,
            evidence: Evidence::default(),
        };
        AuditAction::Judged { percent: 3.0, finding: Box::new(finding) }
    }

    #[test]
    fn one_doubt_is_told_once_and_again_only_if_it_turns_into_an_accusation() {
        let doubt = |doubt, alert| judged(Verdict::NotEnoughEvidence(doubt), alert);
        let staged = |by| AuditAction::Staged { percent: 5.0, by };
        let story = [
            (doubt(Doubt::Absent, true), 1),
            (doubt(Doubt::Inconclusive, true), 0),
            (doubt(Doubt::Suspect, true), 1),
            (doubt(Doubt::Absent, true), 0),
            (staged(Author::Shore), 0),
            (doubt(Doubt::Soaking, false), 0),
            (doubt(Doubt::Suspect, true), 0),
            (judged(Verdict::Healthy, false), 0),
            (doubt(Doubt::Suspect, true), 1),
            (staged(Author::Operator), 0),
            (doubt(Doubt::Suspect, true), 1),
        ];
        let (mut log, mut triggers) = (Vec::new(), Triggers::since(0));
        for (action, told) in story {
            log.push(action);
            assert_eq!(
                triggers.look(&fleet(log.clone(), &[]), &[], Instant::now(), 200).len(),
                told,
                "{log:?}"
            );
        }
    }

    #[test]
    fn a_doubt_is_told_again_when_it_spreads_to_a_tenth_of_the_boats_and_to_most() {
        let (mut log, mut triggers) = (Vec::new(), Triggers::since(0));
        for (worse, told) in [(1, 1), (9, 0), (10, 1), (2, 0), (50, 0), (51, 1), (100, 0)] {
            let mut action = judged(Verdict::NotEnoughEvidence(Doubt::Inconclusive), true);
            let AuditAction::Judged { finding, .. } = &mut action else { unreachable!() };
            (finding.evidence.included, finding.evidence.staged.unhealthy) = (100, worse);
            log.push(action);
            let found = triggers.look(&fleet(log.clone(), &[]), &[], Instant::now(), 200);
            assert_eq!(found.len(), told, "{worse}");
        }
    }

    #[test]
    fn each_entry_that_matters_is_told_once_and_history_is_not() {
        let judged = |alert| judged(Verdict::NotEnoughEvidence(Doubt::Suspect), alert);
        let actions = vec![
            AuditAction::Ended(Ending::Complete),
            judged(false),
            judged(true),
            AuditAction::RolledBack { by: Author::Operator },
            AuditAction::RolledBack { by: Author::Shore },
            AuditAction::Alerted(Alert::SecondShore { standing_by: false }),
        ];
        let (fleet, mut triggers) = (fleet(actions, &[]), Triggers::since(101));
        let found = triggers.look(&fleet, &[], Instant::now(), 200);
        assert_eq!(kinds(found), [Kind::InDoubt, Kind::Recalled, Kind::SecondShore]);
        assert_eq!(triggers.look(&fleet, &[], Instant::now(), 200), []);
    }

    #[test]
    fn a_late_entry_is_told_though_another_has_its_serial_and_its_time() {
        let (mut fleet, mut triggers) = (fleet(vec![AuditAction::Paused], &[]), Triggers::since(0));
        assert_eq!(triggers.look(&fleet, &[], Instant::now(), 200), []);
        let late = Entry { action: AuditAction::RolledBack { by: Author::Shore }, ..fleet.audit[0].clone() };
        fleet.audit.insert(0, late);
        assert_eq!(kinds(triggers.look(&fleet, &[], Instant::now(), 200)), [Kind::Recalled]);
    }

    #[test]
    fn but_a_new_route_tells_all_that_a_restore_has_just_brought_back() {
        let told = |since| {
            let recall = AuditAction::RolledBack { by: Author::Shore };
            let fleet = fleet(vec![recall, AuditAction::Restored, AuditAction::CaughtUp], &[]);
            kinds(Triggers::since(since).look(&fleet, &[], Instant::now(), 200))
        };
        assert_eq!([told(102), told(103)], [vec![Kind::Recalled], vec![]]);
    }

    #[test]
    fn a_boat_that_is_silent_after_a_rollback_is_told_of_once_for_each_time_that_it_is_listed() {
        let (mut triggers, start) = (Triggers::since(101), Instant::now());
        let mut look = |seconds, running| {
            let rollback = vec![AuditAction::RolledBack { by: Author::Operator }];
            let mut fleet = fleet(rollback, &[(Some(1), None), (Some(running), None)]);
            fleet.boats[1].rolled_back_stages.push(Version(2));
            fleet.boats[1].has_left.extend((running != 2).then_some(Version(2)));
            triggers.look(&fleet, &[], start + Duration::from_secs(seconds), seconds)
        };
        assert_eq!([look(0, 2), look(899, 2)], [[], []]);
        assert!(look(900, 2)[0].text.contains("may still run a rolled-back version: b2."));
        assert_eq!([look(2000, 2), look(2002, 1), look(2004, 2)], [[], [], []]);
        assert_eq!(kinds(look(2904, 2)), [Kind::Unreverted]);
    }

    #[test]
    fn a_restart_does_not_put_that_off() {
        let mut fleet = fleet(Vec::new(), &[(Some(2), None)]);
        fleet.boats[0].rolled_back_stages.push(Version(2));
        let mut triggers = Triggers::since(0);
        let mut look_after_a_restart = |unix_s| {
            triggers = serde_json::from_str(&serde_json::to_string(&triggers).unwrap()).unwrap();
            kinds(triggers.look(&fleet, &[], Instant::now(), unix_s))
        };
        assert_eq!([0, 600, 900].map(&mut look_after_a_restart), [vec![], vec![], vec![Kind::Unreverted]]);
    }

    const STOPPED: (Option<u32>, Option<Waiting>) = (None, Some(Waiting::Stopped));
    const RUNNING: (Option<u32>, Option<Waiting>) = (Some(1), None);

    #[test]
    fn no_trouble_that_was_told_hides_that_a_boat_has_not_reverted() {
        for (waiting, first) in
            [(Waiting::Stopped, Kind::NoModel), (Waiting::StopFailed, Kind::CouldNotRevert)]
        {
            let (mut fleet, mut triggers) = (fleet(Vec::new(), &[(None, Some(waiting))]), Triggers::since(0));
            fleet.boats[0].rolled_back_stages.push(Version(3));
            let told = [0, 899, 900, 2000].map(|at| kinds(triggers.look(&fleet, &[], Instant::now(), at)));
            assert_eq!(told, [vec![first], vec![], vec![Kind::Unreverted], vec![]]);
        }
    }

    #[test]
    fn a_stop_that_ends_before_its_group_is_due_is_told_even_after_a_restart() {
        let (mut triggers, now) = (Triggers::since(0), Instant::now());
        for (boats, told) in [([STOPPED, RUNNING], 1), ([STOPPED; 2], 0), ([RUNNING; 2], 0)] {
            assert_eq!(triggers.look(&fleet(Vec::new(), &boats), &[], now, 0).len(), told);
        }
        let mut triggers: Triggers = serde_json::from_slice(&serde_json::to_vec(&triggers).unwrap()).unwrap();
        let told = triggers.look(&fleet(Vec::new(), &[RUNNING; 2]), &[], now + timers::BATCH_INTERVAL, 60);
        assert!(told[0].text.contains("Running no model: b2."));
    }

    #[test]
    fn shores_that_look_at_different_times_give_each_spell_one_id_of_its_own() {
        let ids = |first_s: u64| {
            let (mut triggers, start) = (Triggers::since(0), Instant::now());
            let look = |(at, boat)| {
                triggers.look(&fleet(Vec::new(), &[boat]), &[], start + Duration::from_secs(at), at)
            };
            let told = (first_s..).step_by(100).zip([STOPPED, RUNNING, STOPPED]).flat_map(look);
            Vec::from_iter(told.map(|notification| notification.id))
        };
        assert_eq!(ids(0), ids(7));
        assert_ne!(ids(0)[0], ids(0)[1]);
    }

    fn stopped_in_report(serial: u32) -> FleetView {
        let mut fleet = fleet(Vec::new(), &[STOPPED]);
        fleet.boats[0].report.as_mut().unwrap().serial = serial;
        fleet
    }

    #[test]
    fn a_shore_that_knows_nothing_of_one_outage_gives_the_next_another_id() {
        let id =
            |serial| Triggers::since(0).look(&stopped_in_report(serial), &[], Instant::now(), 0).remove(0).id;
        assert_ne!(id(10), id(500));
    }

    #[test]
    fn shores_that_have_different_reports_of_a_stop_take_its_id_from_its_entry_if_that_comes_soon() {
        let id = |serial, is_entered: bool| {
            let (mut view, mut triggers, mut now) =
                (stopped_in_report(serial), Triggers::since(0), Instant::now());
            view.shores = vec![ShoreView::default(); 3];
            assert_eq!(triggers.look(&view, &[], now, 0), []);
            if is_entered {
                let boats = WithoutFallback { stopped: vec![BoatId(1)], stop_failed: Vec::new() };
                view.audit = fleet(vec![AuditAction::WithoutFallback(boats)], &[]).audit;
            } else {
                now += timers::STOP_ENTRY_TIMEOUT;
            }
            triggers.look(&view, &[], now, 0).remove(0).id
        };
        assert_eq!(id(10, true), id(12, true));
        assert_ne!(id(10, false), id(500, false));
    }

    #[test]
    fn a_new_shore_takes_what_it_reads_from_the_shared_log_for_history() {
        let recall = AuditAction::RolledBack { by: Author::Shore };
        let mut triggers = Triggers::since(102);
        let mut look = |entries, log_error: Option<&str>| {
            let mut fleet = fleet(vec![recall.clone(); entries], &[]);
            fleet.shores.push(ShoreView { log_error: log_error.map(String::from), ..ShoreView::default() });
            triggers.look(&fleet, &[], Instant::now(), 200).len()
        };
        assert_eq!([look(0, Some("unread")), look(1, Some("unread")), look(3, None)], [0, 0, 1]);
    }

    #[test]
    fn a_receiver_is_sent_the_name_of_every_boat_of_a_group() {
        for (count, parts) in [(11, 1), (LARGEST_GROUP, 1), (LARGEST_GROUP + 1, 2)] {
            let told =
                Triggers::since(0).look(&fleet(Vec::new(), &vec![STOPPED; count]), &[], Instant::now(), 0);
            let sent =
                told.iter().flat_map(|it| it.payload()["boats"].as_array().cloned().unwrap_or_default());
            assert_eq!(Vec::from_iter(sent), Vec::from_iter((1..=count).map(|boat| format!("b{boat}"))));
            assert_eq!(told.len(), parts);
        }
    }

    #[test]
    fn boats_that_fail_together_are_told_together_and_once() {
        let (mut triggers, start) = (Triggers::since(0), Instant::now());
        let mut look = |seconds, boats: &[_]| {
            triggers.look(&fleet(Vec::new(), boats), &[], start + Duration::from_secs(seconds), seconds)
        };
        let (stopped, running) = ((None, Some(Waiting::Stopped)), (Some(1), None));
        assert_eq!(kinds(look(0, &[stopped])), [Kind::NoModel]);
        assert_eq!(look(2, &[stopped; 900]), []);
        assert!(look(60, &[stopped; 900])[0].text.contains("b11 and 889 more"));
        assert_eq!(look(200, &[stopped; 900]), []);
        assert_eq!(kinds(look(202, &[(None, Some(Waiting::StopFailed))])), [Kind::CouldNotRevert]);
        assert_eq!(look(300, &[running]), []);
        assert_eq!(look(400, &[(None, None)]), []);
        assert_eq!(look(700, &[(None, None)]), [], "that is one old report");
        assert_eq!(kinds(look(702, &[stopped])), [Kind::NoModel]);
    }
}
