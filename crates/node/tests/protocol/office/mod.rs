//! The holder of every key, who remembers what it signed. A clone taken before a rotation is a thief.

#![allow(dead_code, reason = "each test file uses its own share")]

use driftnet_node::{Ledger, Ledgers};
use driftnet_release::*;

use crate::bench::{
    Bench, FLEET,
    fleet::{Fleet, Published, one_file, overwritten},
};

#[derive(Clone)]
pub struct Office {
    pub keys: Fleet,
    pub records: Vec<Verified<Record>>,
}

/// Boat 1 is the one on the bench.
pub fn boat_key(id: u16) -> Secret<role::Boat> {
    Secret::from_seed([3 + id as u8; 32])
}

impl Office {
    pub fn new() -> Self {
        Self { keys: FLEET.clone(), records: Vec::new() }
    }

    pub fn ledger(&self) -> Ledger {
        Ledger::with_records(self.keys.trust.clone(), self.records.clone())
    }

    pub fn ledgers(&self) -> Ledgers {
        Ledgers::with_records(self.keys.trust.clone(), &self.records)
    }

    /// On the factory version.
    pub fn publish(&mut self, version: u32) -> Published {
        let model = one_file(&overwritten(&FLEET.factory.model.blocks[0], version as usize % 19_000, 500));
        let next = self.keys.publish(&FLEET.factory, model);
        let (release, record) =
            self.keys.sign(&Manifest { version: Version(version), ..(*next.release).clone() });
        Published { release, records: vec![self.remember(record)], ..next }
    }

    pub fn stage(&mut self, version: &Published) -> Verified<Record> {
        self.remember(self.keys.stage(&version.release, 100.0))
    }

    pub fn rollback(&mut self, version: &Published) -> Verified<Record> {
        self.remember(self.keys.rollback(&version.release))
    }

    /// Publishes and stages a version, and tells the boat.
    pub fn release_to(&mut self, bench: &mut Bench, version: u32) -> Published {
        let published = self.publish(version);
        bench.hear(&published.records[0]);
        bench.hear(&self.stage(&published));
        bench.pass(1);
        bench.hear_part(&published, Part::Delta);
        bench.pass(30);
        published
    }

    /// Replaces the root, release and rollout keys.
    pub fn rotate(&mut self) -> Verified<Record> {
        let seed = |role: &str| Hash::of(format!("{role} {}", self.records.len()).as_bytes()).0;
        let root = Secret::from_seed(seed("root"));
        (self.keys.release_key, self.keys.rollout_key) =
            (Secret::from_seed(seed("release")), Secret::from_seed(seed("rollout")));
        let (release, rollout) = (self.keys.release_key.public(), self.keys.rollout_key.public());
        let keys = Keys { root: root.public(), release, rollout };
        let record =
            self.amend(Change::Rotate(Rotation { keys, ..self.ledgers().closing(|_| Vec::new()).unwrap() }));
        self.keys.root = root;
        record
    }

    /// Of a fleet of three boats.
    pub fn revoke(&mut self, boat: u16) -> Verified<Record> {
        let member = |id| Member { id: BoatId(id), name: format!("boat{id}"), key: boat_key(id).public() };
        let fleet = Roster { boats: (1..=3).map(member).collect() }.amended(&self.keys.trust);
        let seeds = [100, 200].map(|seed| [seed + self.records.len() as u8; 32]);
        self.amend(Change::revoke([BoatId(boat)].into(), &fleet, boat_key(0).public(), seeds))
    }

    pub fn amend(&mut self, change: Change) -> Verified<Record> {
        let record = change.sign(&self.keys.root, &self.keys.trust).unwrap();
        self.keys.trust.amend(&record);
        self.remember(record)
    }

    fn remember(&mut self, record: Verified<Record>) -> Verified<Record> {
        self.records.push(record.clone());
        record
    }
}
