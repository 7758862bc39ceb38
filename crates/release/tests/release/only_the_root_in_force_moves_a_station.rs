//! The rule for crossing between branches, over random forks, rotations, revocations and rollbacks, with thieves who keep
//! every retired key. Each branch notes what it has taken away in sets of its own, which the rule never sees.

use std::collections::BTreeSet;

use bytes::Bytes;
use driftnet_release::*;
use proptest::{prelude::*, sample::Index};

use crate::common::{Fleet, one_file};

const BOATS: u16 = 4;
/// Every rotation keeps releases with these numbers.
const VERSIONS: [u32; 2] = [2, 3];

#[derive(Clone, Debug)]
enum Step {
    Revoke(u16),
    /// Whether the root, the release key and the rollout key are replaced.
    Rotate([bool; 3]),
    RollBack(u32),
}

fn steps(least: usize) -> impl Strategy<Value = Vec<Step>> {
    let step = prop_oneof![
        (1..=BOATS).prop_map(Step::Revoke),
        any::<[bool; 3]>().prop_map(Step::Rotate),
        prop::sample::select(&VERSIONS[..]).prop_map(Step::RollBack),
    ];
    prop::collection::vec(step, least..5)
}

/// One copy of the fleet's folder, and a station that has followed it.
#[derive(Clone)]
struct Folder {
    name: &'static str,
    keys: Fleet,
    records: Vec<Verified<Record>>,
    /// Every root key so far, the one in force last.
    roots: Vec<Secret<role::Root>>,
    revoked: BTreeSet<BoatId>,
    retired: BTreeSet<[u8; 32]>,
    rolled_back: BTreeSet<Version>,
}

impl Folder {
    fn founded() -> Self {
        let keys = Fleet::new(one_file(b"factory"));
        let (records, revoked, retired, rolled_back) = Default::default();
        Self { name: "shared", roots: vec![keys.root.clone()], keys, records, revoked, retired, rolled_back }
    }

    /// A copy that has signed an amendment of its own, and then taken these steps.
    fn branch(&self, name: &'static str, steps: &[Step]) -> Self {
        let mut copy = Self { name, ..self.clone() };
        copy.amend(Change::roll_call(&Roster::default(), Secret::from_seed(copy.seed("shore")).public()));
        copy.after(steps)
    }

    fn after(mut self, steps: &[Step]) -> Self {
        for step in steps {
            match *step {
                Step::Revoke(boat) => self.revoke([BoatId(boat)].into()),
                Step::Rotate(which) => self.rotate(which),
                Step::RollBack(version) => self.roll_back(Version(version)),
            }
        }
        self
    }

    fn trust(&self) -> &Trust {
        &self.keys.trust
    }

    fn seed(&self, purpose: &str) -> [u8; 32] {
        Hash::of(format!("{} {purpose} {}", self.name, self.records.len()).as_bytes()).0
    }

    fn amend(&mut self, change: Change) {
        let record = change.sign(&self.keys.root, self.trust()).unwrap();
        assert!(self.keys.trust.amend(&record));
        self.records.push(record);
    }

    fn revoke(&mut self, boats: BTreeSet<BoatId>) {
        self.revoked.extend(&boats);
        self.amend(Change::revoke(
            boats,
            &Roster::default(),
            shore(),
            [self.seed("frame"), self.seed("seal")],
        ));
    }

    fn in_force(&self) -> [[u8; 32]; 3] {
        let Keys { root, release, rollout } = self.trust().keys();
        [*root.as_bytes(), *release.as_bytes(), *rollout.as_bytes()]
    }

    fn rotate(&mut self, which @ [root, release, rollout]: [bool; 3]) {
        let replaced = self.in_force().into_iter().zip(which).filter_map(|(key, goes)| goes.then_some(key));
        self.retired.extend(Vec::from_iter(replaced));
        let root = if root { Secret::from_seed(self.seed("root")) } else { self.keys.root.clone() };
        if release {
            self.keys.release_key = Secret::from_seed(self.seed("release"));
        }
        if rollout {
            self.keys.rollout_key = Secret::from_seed(self.seed("rollout"));
        }
        let (release, rollout) = (self.keys.release_key.public(), self.keys.rollout_key.public());
        let releases = VERSIONS.map(|it| (Version(it), ReleaseId(Hash::of(&it.to_le_bytes())))).into();
        let keys = Keys { root: root.public(), release, rollout };
        self.amend(Change::Rotate(Rotation { keys, releases, stages: [].into() }));
        self.roots.push(root.clone());
        self.keys.root = root;
    }

    fn roll_back(&mut self, version: Version) {
        let rollback = Rollback { track: TrackName::DEFAULT, version, epoch: self.trust().epoch() };
        self.records.push(rollback.sign(&self.keys.rollout_key, self.trust()).unwrap());
        self.rolled_back.insert(version);
    }

    fn rollbacks(&self) -> Vec<Rollback> {
        self.records.iter().filter_map(|it| it.content.rollback().cloned()).collect()
    }

    /// Does all that the other branch has done, as an operator would before a crossing.
    fn repeat(&mut self, other: &Self) {
        self.revoke(other.revoked.clone());
        self.rotate([true; 3]);
        while self.trust().epoch() <= other.trust().epoch() {
            self.rotate([false; 3]);
        }
        other.rolled_back.iter().for_each(|&version| self.roll_back(version));
    }

    /// The crossing from every amendment of `left` to this branch, with all of this one's rollbacks.
    fn crossing_from(&self, left: &Self, root: &Secret<role::Root>) -> Bytes {
        let rollbacks = self.records.iter().filter(|it| it.content.rollback().is_some());
        let rollbacks = rollbacks.map(|it| it.bytes.clone()).collect();
        Crossing::new(left.trust().links().collect(), self.trust(), rollbacks)
            .sign(root, self.trust())
            .unwrap()
    }

    fn carrying(mut self, crossing: Bytes) -> Self {
        self.amend(Crossing::carrier(&[crossing], &Roster::default(), shore()));
        self
    }

    fn obeys(&self, other: &Self) -> bool {
        self.trust().crossing_to(other.trust(), &self.rollbacks()).is_some()
    }

    /// What a station believes that starts with its own records on its disk, and the other branch's amendments.
    fn restarted_with(&self, other: &Self, is_own_first: bool) -> (Trust, Vec<Verified<Record>>) {
        let amendments = Vec::from_iter(other.records.iter().filter(|it| it.content.is_roots()).cloned());
        let mut both = [self.records.clone(), amendments];
        both.rotate_left(usize::from(!is_own_first));
        let mut trust = self.trust().before(0);
        let standing = trust.replay(both.concat().iter().map(|it| it.bytes.clone()).collect());
        (trust, standing)
    }
}

fn shore() -> Public<role::Boat> {
    Secret::from_seed([8; 32]).public()
}

fn fork(shared: &[Step], own: &[Step], other: &[Step]) -> (Folder, Folder) {
    let shared = Folder::founded().after(shared);
    (shared.branch("own", own), shared.branch("other", other))
}

proptest! {
    #[test]
    fn no_key_but_the_root_in_force_on_its_own_branch_moves_a_station(
        shared in steps(0), own in steps(0), other in steps(0), signer in any::<Index>(),
    ) {
        let (own, mut other) = fork(&shared, &own, &other);
        other.repeat(&own);
        let signer = signer.get(&[&own.roots[..], &other.roots].concat()).clone();
        let crossing = other.crossing_from(&own, &signer);
        let other = other.carrying(crossing);
        let is_in_force = signer.public() == own.keys.root.public();
        prop_assert_eq!(own.obeys(&other), is_in_force);
        let followed = if is_in_force { &other } else { &own };
        prop_assert!(own.restarted_with(&other, true).0.links().eq(followed.trust().links()));
    }

    #[test]
    fn a_station_that_crosses_loses_no_revocation_retirement_or_rollback(
        shared in steps(0), own in steps(0), other in steps(0), more in steps(0),
    ) {
        let (own, other) = fork(&shared, &own, &[other, more].concat());
        let crossing = other.crossing_from(&own, &own.keys.root);
        let other = other.carrying(crossing);
        let (trust, standing) = own.restarted_with(&other, true);
        prop_assert_eq!(trust.links().eq(other.trust().links()), own.obeys(&other));
        prop_assert!(own.revoked.iter().all(|&boat| trust.is_revoked(boat)));
        let Keys { root, release, rollout } = trust.keys();
        for key in [root.as_bytes(), release.as_bytes(), rollout.as_bytes()] {
            prop_assert!(!own.retired.contains(key));
        }
        let forbidden = BTreeSet::from_iter(standing.iter().filter_map(|it| Some(it.content.rollback()?.version)));
        prop_assert!(forbidden.is_superset(&own.rolled_back));
    }

    #[test]
    fn a_thief_can_use_a_true_crossing_for_no_other_branch_and_no_later_station(
        shared in steps(0), own in steps(0), other in steps(0), later in steps(1),
    ) {
        let (own, mut other) = fork(&shared, &own, &other);
        other.repeat(&own);
        let crossing = other.crossing_from(&own, &own.keys.root);
        prop_assert!(!own.obeys(&other.branch("thief's", &later).carrying(crossing.clone())));
        let other = other.carrying(crossing);
        prop_assert!(own.obeys(&other));
        prop_assert!(!own.branch("later", &[]).obeys(&other));
        prop_assert!(!other.obeys(&own));
    }

    #[test]
    fn a_restart_with_both_branches_ends_on_the_last_crossing_in_either_order(
        shared in steps(0), own in steps(0), other in steps(0), is_own_first in any::<bool>(),
    ) {
        let (mut own, mut other) = fork(&shared, &own, &other);
        other.repeat(&own);
        let there = other.crossing_from(&own, &own.keys.root);
        let other = other.carrying(there);
        prop_assert!(own.restarted_with(&other, is_own_first).0.links().eq(other.trust().links()));
        own.repeat(&other);
        let back = own.crossing_from(&other, &other.keys.root);
        let own = own.carrying(back);
        prop_assert!(other.restarted_with(&own, is_own_first).0.links().eq(own.trust().links()));
    }
}

#[test]
fn each_omission_is_named() {
    use Step::*;
    let all = [true; 3];
    for (own, other, omitted) in [
        (vec![Revoke(1)], vec![Revoke(2)], vec![Omission::Revocation(BoatId(1))]),
        (vec![Revoke(1)], vec![], vec![Omission::Revocation(BoatId(1)), Omission::FrameKey]),
        (vec![Rotate(all)], vec![Rotate(all)], vec![Omission::Rotation]),
        (vec![Rotate(all)], vec![Rotate([true, true, false]); 2], vec![Omission::Key("rollout")]),
        (
            vec![Rotate(all), RollBack(2)],
            vec![Rotate(all); 2],
            vec![Omission::Rollback(TrackName::DEFAULT, Version(2))],
        ),
        (vec![RollBack(2)], vec![Rotate(all)], vec![]),
    ] {
        let (own, other) = fork(&[], &own, &other);
        assert_eq!(own.trust().omitted_by(other.trust(), &own.rollbacks(), &[]), omitted);
    }
}

/// A declaration under a root key that both branches have reaches the other by radio, and its next rotation keeps that.
#[test]
fn a_tracks_key_must_be_retired_only_if_the_other_branch_has_kept_it() {
    let track: TrackName = "sorter".parse().unwrap();
    let key = Secret::<role::Release>::from_seed([5; 32]).public();
    for is_kept in [false, true] {
        let (mut own, mut other) = fork(&[], &[], &[]);
        let declared = Subject::TrackKey { track, key }.sign(&own.keys.root, own.trust()).unwrap();
        own.keys.trust.amend(&declared);
        let keeping = |folder: &Folder, keeps: bool| {
            let stages = keeps.then_some(declared.id).into_iter().collect();
            Rotation { keys: folder.trust().keys(), releases: [].into(), stages }
        };
        let mut retirement = keeping(&own, true);
        retirement.retire(&key);
        own.amend(Change::Rotate(retirement));
        other.amend(Change::Rotate(keeping(&other, is_kept)));
        other.rotate([false; 3]);
        let omitted = own.trust().omitted_by(other.trust(), &[], &[]);
        assert_eq!(omitted, Vec::from_iter(is_kept.then_some(Omission::TrackKey(track))));
    }
}
