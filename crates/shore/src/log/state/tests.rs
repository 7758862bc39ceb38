//! The state depends only on the set of notes: not on their order of arrival, on restarts, or on what is archived.

use std::collections::BTreeSet;

use bytes::Bytes;
use driftnet_base::{Rng, Time};
use driftnet_release::{BoatId, TrackName, Version};

use crate::{
    log::{
        AuditAction, Author, Ending, Entry, Heading, LocalLog, OrderLog, Proposal, Revision, State, Volumes,
    },
    orders::Plan,
};

/// One run of shore, as far as its log goes.
#[derive(Default)]
struct Run {
    log: LocalLog,
    state: State,
    revision: Revision,
    /// All that its disks hold.
    notes: Vec<Bytes>,
}

impl Run {
    fn from(notes: &[Bytes]) -> Self {
        let mut run = Self::default();
        run.take_in(notes);
        run
    }

    fn take_in(&mut self, notes: &[Bytes]) {
        self.notes.extend_from_slice(notes);
        self.log.take_in(notes);
        self.state.follow(&self.log, &mut self.revision);
    }

    /// Returns the note, which is not yet committed.
    fn propose(&mut self, expected: Option<Revision>, version: u32, action: AuditAction) -> Option<Bytes> {
        let mut entry = Entry::new(0, Version(version), action);
        entry.basis.snapshot =
            matches!(entry.action, AuditAction::Heading(_)).then(|| self.state.clone().into());
        entry.basis.stage = expected.map(|_| Bytes::from_static(b"a signed stage"));
        self.log.append(expected, Proposal { entry, record: None, ticket: None });
        self.log.poll_write()?.noted.note
    }

    fn propose_stage(&mut self) -> Bytes {
        self.propose(Some(self.revision), 2, AuditAction::Staged { percent: 3.0, by: Author::Shore }).unwrap()
    }

    fn commit(&mut self, note: Bytes) {
        self.log.commit(&note);
        self.notes.push(note);
        self.state.follow(&self.log, &mut self.revision);
    }

    fn write(&mut self, version: u32, action: AuditAction) {
        let note = self.propose(None, version, action).unwrap();
        self.commit(note);
    }

    fn open_term(&mut self, id: u32) {
        self.log.open_term(id, self.state.branches.heads());
    }

    fn is_paused(&self) -> bool {
        self.state.rollout().unwrap().paused
    }
}

fn heading() -> AuditAction {
    AuditAction::Heading(Heading { volume: 2, oldest_kept: 1, rollout: None })
}

fn rolling_out() -> Run {
    let mut run = Run::default();
    run.write(2, AuditAction::Began(Plan::default()));
    run
}

fn any_action(dice: &mut Rng) -> AuditAction {
    let by = *dice.choice(&[Author::Operator, Author::Shore, Author::Elsewhere]).unwrap();
    match dice.u32(..13) {
        0 => AuditAction::Began(Plan::default()),
        1 => AuditAction::Paused,
        2 => AuditAction::Resumed,
        3 => AuditAction::Staged { percent: dice.u32(1..=100).into(), by },
        4 => AuditAction::RolledBack { by },
        5 => AuditAction::Ended(Ending::Complete),
        6 => AuditAction::Published { by },
        7 => AuditAction::Amended { number: dice.u32(1..9), by },
        8 => AuditAction::Withdrawn { by },
        9 => AuditAction::Restored,
        10 => AuditAction::CaughtUp,
        11 => AuditAction::CannotSign("too few boats".into()),
        _ => heading(),
    }
}

/// The history has blind starts, and stages that are overtaken, but no fork.
fn any_history(dice: &mut Rng) -> Run {
    let mut run = Run::default();
    for _ in 0..60 {
        if dice.u32(..10) == 0 {
            run.open_term(dice.u32(1..));
        }
        let stage = (dice.u32(..6) == 0).then(|| run.propose_stage());
        if stage.is_none() || dice.bool() {
            run.write(dice.u32(2..5), any_action(dice));
        }
        stage.into_iter().for_each(|note| run.commit(note));
    }
    run
}

#[test]
fn notes_that_come_in_any_order_and_twice_give_the_state_of_the_run_that_wrote_them() {
    for seed in 0..300 {
        let mut dice = Rng::with_seed(seed);
        let written = any_history(&mut dice);
        let mut notes = [&written.notes[..], &written.notes[..20]].concat();
        dice.shuffle(&mut notes);
        let mut read = Run::default();
        notes.chunks(7).for_each(|notes| read.take_in(notes));
        assert_eq!(read.log.entries(), written.log.entries(), "seed {seed}");
        assert_eq!(read.state, written.state, "seed {seed}");
    }
}

#[test]
fn every_snapshot_stands_in_for_all_that_came_before_it() {
    for seed in 0..300 {
        let run = any_history(&mut Rng::with_seed(seed));
        let entries = run.log.entries();
        for at in (0..entries.len()).filter(|&at| entries[at].basis.snapshot.is_some()) {
            assert_eq!(State::of(&entries[at..]), run.state, "seed {seed}, entry {at}");
        }
    }
}

#[test]
fn a_blind_run_outranks_late_entries_and_counts_on_from_the_last_that_it_knew() {
    let mut first = rolling_out();
    let mut blind = Run::from(&first.notes);
    (0..5).for_each(|_| first.write(2, AuditAction::Resumed));
    blind.open_term(7);
    blind.write(2, AuditAction::Paused);
    blind.take_in(&first.notes);
    assert!(blind.is_paused() && !blind.state.branches.is_forked());
    assert_eq!(blind.log.entries().last().unwrap().serial, 2);
}

#[test]
fn a_snapshot_hides_no_entry_that_came_too_late_for_it() {
    let mut first = rolling_out();
    let mut blind = Run::from(&first.notes);
    first.write(2, AuditAction::Paused);
    first.write(3, AuditAction::RolledBack { by: Author::Shore });
    blind.open_term(7);
    blind.write(2, heading());
    blind.take_in(&first.notes);
    assert!(blind.is_paused() && blind.state.history().rollbacks.len() == 1);
}

#[test]
fn a_fork_pauses_the_rollout_and_keeps_a_restore_open_whichever_branch_sorts_last() {
    for (lost_id, lost_terms) in [(1, 1), (9, 1), (1, 4)] {
        let backup = rolling_out().notes;
        let (mut lost, mut restored) = (Run::from(&backup), Run::from(&backup));
        for term in 0..lost_terms {
            lost.open_term(lost_id + 10 * term);
            let actions = [AuditAction::Restored, AuditAction::CaughtUp, AuditAction::Resumed, heading()];
            actions.into_iter().for_each(|action| lost.write(2, action));
        }
        restored.open_term(5);
        restored.write(2, AuditAction::Restored);
        restored.write(3, AuditAction::RolledBack { by: Author::Operator });
        restored.take_in(&lost.notes);
        assert!(restored.state.branches.is_forked());

        restored.open_term(6);
        restored.write(2, AuditAction::Rejoined);
        let branches = &restored.state.branches;
        assert!(restored.is_paused() && !branches.is_forked() && branches.awaits_catching_up());
        assert_eq!(
            BTreeSet::from_iter(branches.blind_rollbacks(TrackName::DEFAULT)),
            [(Version(3), false)].into()
        );
    }
}

#[test]
fn a_conditional_entry_counts_only_if_nothing_came_between() {
    let mut run = rolling_out();
    let stale = run.revision;
    let stage = run.propose_stage();
    run.commit(stage);
    assert!(run.state.stage_to_send.is_some());
    assert_eq!(run.propose(Some(stale), 2, AuditAction::Staged { percent: 25.0, by: Author::Shore }), None);
}

#[test]
fn a_stage_stays_void_though_the_order_that_overtook_it_was_refused() {
    let mut run = rolling_out();
    let stage = run.propose_stage();
    run.propose(None, 2, AuditAction::Began(Plan::default()));
    run.commit(stage);
    run.write(2, AuditAction::CaughtUp);
    for state in [&run.state, &Run::from(&run.notes).state] {
        assert_eq!((&state.stage_to_send, state.releases.of(Version(2))), (&None, None));
    }
}

#[test]
fn an_entry_that_cannot_be_read_pauses_the_rollout_until_it_is_resumed() {
    let mut run = rolling_out();
    run.take_in(&[r#"{"format":2,"serial":2,"unix_s":0,"version":2,"action":"held_for_weather"}"#.into()]);
    assert_eq!(run.state.steering.stuck(), Some(Version(2)));
    run.write(2, AuditAction::Resumed);
    assert!(!Run::from(&run.notes).is_paused());
}

/// The notes are as 0.1.0 wrote them: a heading after one restore, and the draft of a stage.
#[test]
fn an_old_heading_keeps_its_rollout_and_an_old_draft_is_no_stage() {
    let heading =
        include_str!("../../../tests/notes-0.1.0.txt").lines().find(|line| line.contains("heading"));
    let notes =
        [heading.unwrap().split_once(' ').unwrap().0, "83010002040000000000000840010000014d000102abcd"];
    let run = Run::from(&notes.map(|note| hex::decode(note).unwrap().into()));
    let rollout = run.state.rollout().unwrap();
    assert!(rollout.paused && rollout.plan.gate && rollout.version == Version(2));
    assert_eq!((run.log.entries().len(), run.state.stage_to_send), (1, None));
}

#[test]
fn a_rollback_that_is_heard_again_revives_no_alert_and_hides_no_newer_rollback() {
    let mut run = Run::default();
    run.write(2, AuditAction::RolledBack { by: Author::Shore });
    run.write(3, AuditAction::Staged { percent: 3.0, by: Author::Operator });
    run.write(3, AuditAction::RolledBack { by: Author::Operator });
    run.write(2, AuditAction::RolledBack { by: Author::Elsewhere });
    assert!(run.state.releases.all().all(|(_, facts)| facts.recall.is_none()));
    assert_eq!(run.state.history().rollbacks.last().unwrap().entry.version, Version(3));
}

#[test]
fn releases_that_are_only_published_crowd_out_no_recall_and_no_staged_release() {
    let mut run = Run::default();
    run.write(2, AuditAction::Staged { percent: 100.0, by: Author::Operator });
    run.write(3, AuditAction::RolledBack { by: Author::Shore });
    (4..300).for_each(|version| run.write(version, AuditAction::Published { by: Author::Operator }));
    let releases = &run.state.releases;
    assert!(releases.of(Version(2)).unwrap().exposure.is_some());
    assert!(releases.of(Version(3)).unwrap().recall.is_some());
    assert_eq!(releases.all().count(), 64);
}

/// The log of shores that have entered `meanwhile`, once another that was cut off has placed `late` in it.
fn after_a_cut(late: &[AuditAction], meanwhile: &[AuditAction]) -> Run {
    let mut others = rolling_out();
    let mut away = Run::from(&others.notes);
    away.log = away.log.shared_as(Some(BoatId::SHORE));
    late.iter().for_each(|action| away.write(2, action.clone()));
    meanwhile.iter().for_each(|action| others.write(2, action.clone()));
    away.take_in(&others.notes);
    // One at a time, so that none is taken for a later word than the next.
    while let Some(note) = { away.log.placings().next() } {
        others.commit(note.clone());
        away.commit(note);
    }
    let last = &others.log.entries()[1 + meanwhile.len()..];
    assert!(last.iter().map(|it| &it.action).eq(late));
    for run in [&away, &Run::from(&away.notes)] {
        assert_eq!((run.log.entries(), &run.state), (others.log.entries(), &others.state));
    }
    others
}

#[test]
fn a_late_pause_of_shores_own_counts_unless_the_operator_has_steered_since() {
    let late = [AuditAction::CannotSign("too few boats".into()), AuditAction::Paused];
    assert_eq!(after_a_cut(&late, &[heading()]).state.steering.stuck(), Some(Version(2)));
    assert!(!after_a_cut(&late, &[AuditAction::Resumed]).is_paused());
    assert!(!after_a_cut(&late, &[AuditAction::Began(Plan::default())]).is_paused());
}

#[test]
fn a_late_amendment_and_withdrawal_undo_nothing_that_was_ordered_under_the_new_keys() {
    let rotation = |by| [AuditAction::Amended { number: 1, by }, AuditAction::Withdrawn { by }];
    let by = Author::Operator;
    let anew = [AuditAction::Began(Plan::default()), AuditAction::Staged { percent: 3.0, by }];
    let state = after_a_cut(&rotation(by), &[rotation(Author::Elsewhere), anew].concat()).state;
    assert_eq!((state.steering.next_amendment, state.releases.of(Version(2)).unwrap().reached), (None, 3.0));
}

#[test]
fn a_volume_is_not_archived_before_a_snapshot_has_all_that_it_holds() {
    let mut run = rolling_out();
    let mut other = Run::from(&run.notes);
    other.write(3, AuditAction::RolledBack { by: Author::Operator });
    for action in [AuditAction::Paused, heading(), heading(), AuditAction::Resumed] {
        run.write(2, action);
    }
    run.take_in(&other.notes);
    assert!(Volumes::new(9).poll_archive(Time(0), &run.log, &run.state).is_none());
    assert!(Volumes::new(9).heading_due(Time(0), &run.log, &run.state).is_some());
    run.write(2, heading());
    assert!(Volumes::new(9).poll_archive(Time(0), &run.log, &run.state).is_some());
}

#[test]
fn by_default_no_volume_is_ever_removed() {
    let mut run = Run::default();
    run.write(2, AuditAction::Heading(Heading { volume: 5000, oldest_kept: 1, rollout: None }));
    (0..500).for_each(|_| run.write(2, AuditAction::Paused));
    let mut volumes = Volumes::new(driftnet_node::Retention::SHORE.audit_volumes.get());
    assert_eq!(volumes.heading_due(Time(0), &run.log, &run.state).unwrap().oldest_kept, 1);
}

#[test]
fn a_rollout_whose_place_another_took_has_an_ending_without_its_entries() {
    let mut run = Run::default();
    for version in [2, 3] {
        run.write(version, AuditAction::Published { by: Author::Operator });
        run.write(version, AuditAction::Began(Plan::default()));
    }
    assert_eq!(
        run.state.track(Default::default()).history().endings,
        [(Version(2), Ending::Superseded)].into()
    );
}

#[test]
fn an_archived_entry_is_no_news_though_its_writer_had_a_term_of_its_own() {
    let (mut shared, mut writer) = (rolling_out(), rolling_out());
    writer.log = writer.log.shared_as(Some(BoatId::SHORE));
    writer.open_term(7);
    let ahead = writer.propose(None, 2, AuditAction::RolledBack { by: Author::Operator }).unwrap();
    assert!(shared.log.lacks(&ahead, |_| false));
    [AuditAction::Paused, AuditAction::Resumed, heading()].into_iter().for_each(|it| shared.write(2, it));
    assert!(!Run::from(&shared.notes[3..]).log.lacks(&ahead, |_| false));
}

#[test]
fn a_beginning_by_0_2_0_ends_a_pause_only_in_a_log_that_no_later_release_has_written_to() {
    let entry = |action, keeps_pause| {
        let mut entry = Entry::new(0, Version(2), action);
        entry.basis.keeps_pause = keeps_pause;
        entry
    };
    for is_upgraded in [false, true] {
        let began = entry(AuditAction::Began(Plan::default()), false);
        let paused = entry(AuditAction::Paused, is_upgraded);
        let mut state = State::of(&[began.clone(), paused.clone(), began]);
        assert_eq!([state.rollout().unwrap().paused, state.steering.is_pause_disputed], [is_upgraded; 2]);
        state.apply(&paused);
        assert!(!state.steering.is_pause_disputed);
    }
}

/// What a shore on an earlier release writes of this state.
fn heading_without(state: &State, unknown: &[&str], serial: u64) -> Entry {
    let mut fields = serde_json::json!(state);
    unknown.iter().for_each(|name| _ = fields.as_object_mut().unwrap().remove(*name));
    let mut entry = Entry { serial, ..Entry::new(0, Version(2), AuditAction::TookIn(Vec::new())) };
    entry.basis.snapshot = Some(serde_json::from_value(fields).unwrap());
    entry
}

#[test]
fn a_snapshot_of_an_earlier_release_keeps_the_parts_that_it_did_not_know() {
    let clone = crate::findings::Alert::Cloned { boat: BoatId(7), name: "auk".into() };
    let actions = [AuditAction::Alerted(clone), AuditAction::Restored, AuditAction::Paused];
    let entries = (1..).zip(actions).map(|(serial, it)| Entry { serial, ..Entry::new(0, Version(2), it) });
    let entries = Vec::from_iter(entries);
    let whole = State::of(&entries);
    for unknown in [&["coverage", "doubts"][..], &["coverage", "doubts", "clones"]] {
        // The newer shore has read every entry, or was off for the last.
        for read in [3, 2] {
            let state = State::of(&[&entries[..read], &[heading_without(&whole, unknown, 4)]].concat());
            assert!(state.may_have_lost_the_rule() && state.clones == whole.clones, "{unknown:?} {read}");
        }
    }
}

#[test]
fn a_shore_that_began_from_such_a_snapshot_takes_a_better_one_and_gives_none() {
    let mut entries = vec![Entry { serial: 1, ..Entry::new(0, Version(2), AuditAction::Restored) }];
    entries.push(heading_without(&State::of(&entries), &["coverage", "doubts"], 2));
    let (whole, joined) = (State::of(&entries), State::of(&entries[1..]));
    assert!(!joined.may_have_lost_the_rule());
    for (mut state, other) in [(whole.clone(), &joined), (joined.clone(), &whole)] {
        state.apply(&heading_without(other, &[], 3));
        assert!(state.may_have_lost_the_rule());
    }
}
