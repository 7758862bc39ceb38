//! Founds a fleet on keys that come from the seed, and signs its releases, rollbacks and amendments.
//!
//! One seed always gives the same bytes, so the simulator repeats, and the rig's hosts need not be sent any key.

use std::{collections::BTreeMap, time::Duration};

use anyhow::Result;
use bytes::Bytes;
use driftnet_node::{BundlePart, Ledgers, Radio};
use driftnet_release::{
    BoatId, Change, Charter, Content, Epoch, Founding, FrameKey, Index, Keys, Licence, Manifest, Math,
    Member, MemoryModel, Packed, Record, Release, Role, Roster, Rotation, Secret, Subject, TrackName, Trust,
    Verified, Version, pack, role,
};
use driftnet_shore::{Credentials, Membership};
use rand::RngExt;

use crate::{
    model::Model,
    scenario::{Action, SHORE, Scenario, Station},
    seed::dice,
};

pub(crate) struct FleetKeys {
    seed: u64,
    shore: Credentials,
    roster: Bytes,
    /// What has been handed to shore, whether or not shore is up to take it.
    ledgers: Ledgers,
    models: BTreeMap<(TrackName, Version), MemoryModel>,
    /// Whether an export has been taken for the next rotation.
    pub has_export: bool,
}

pub struct StationRole {
    /// Only shore has these.
    pub credentials: Option<Credentials>,
    pub sample_every: Duration,
}

impl FleetKeys {
    pub fn new(scenario: &Scenario, factory: &Model, math: &dyn Math) -> Result<Self> {
        let (seed, chart, factory) = (scenario.seed, &scenario.chart, factory.as_file());
        let root = epoch_key(seed, Epoch::FIRST);
        let charter = Charter {
            history: Charter::HISTORY,
            root: root.public(),
            release: epoch_key(seed, Epoch::FIRST).public(),
            rollout: epoch_key(seed, Epoch::FIRST).public(),
            factory: Index::of(&factory, math)?.model(),
        };
        let trust = charter.sign(&root)?;
        let member = |boat| {
            Ok(Member {
                id: BoatId(u16::try_from(boat)?),
                name: chart.name(boat).into(),
                key: key(seed, chart.id(boat)).public(),
            })
        };
        let roster = Roster { boats: chart.boats().map(member).collect::<Result<_>>()? }.sign(&root, &trust);
        // Shore is given each rollout key ahead of the rotation that brings it in.
        let rotations =
            scenario.events.iter().filter(|event| matches!(event.action, Action::Rotate { .. })).count();
        let rollout_keys = (0..=rotations as u32).map(|n| epoch_key(seed, Epoch(Epoch::FIRST.0 + n)));
        let mut signer = Self {
            seed,
            shore: Credentials::new(rollout_keys.collect(), Roster::verify(&roster, &trust)?),
            roster,
            ledgers: Ledgers::new(trust),
            has_export: false,
            models: BTreeMap::from([((TrackName::DEFAULT, Version::FACTORY), factory)]),
        };
        signer.declare_tracks(scenario, math)?;
        Ok(signer)
    }

    fn declare_tracks(&mut self, scenario: &Scenario, math: &dyn Math) -> Result<()> {
        for (label, boats) in scenario.labels()? {
            let boats = boats.into_iter().map(|boat| scenario.chart.id(boat).0).collect();
            self.ledgers.insert(Subject::Label { label, boats }.sign(&self.key(), self.trust())?);
        }
        for track in scenario.other_tracks() {
            let files = Model::first_of(scenario, track).as_file();
            let (boats, factory) = (scenario.selection(track)?, Index::of(&files, math)?.model());
            let founding = Founding { track, boats, key: None, factory, delta: None };
            self.ledgers.insert(Subject::Track(founding).sign(&self.key(), self.trust())?);
            self.models.insert((track, Version::FACTORY), files);
        }
        Ok(())
    }

    /// All that has been signed so far.
    pub fn records(&self) -> Vec<Verified<Record>> {
        self.ledgers.records().cloned().collect()
    }

    /// What a station is provisioned to be.
    pub fn role(&self, scenario: &Scenario, station: Station) -> StationRole {
        let chart = &scenario.chart;
        let credentials = || match chart.has_several_shores() {
            true => self
                .shore
                .clone()
                .among_several(Membership { name: chart.name(station).into(), is_founder: station == SHORE }),
            false => self.shore.clone(),
        };
        StationRole {
            credentials: chart.is_shore(station).then(credentials),
            sample_every: Duration::from_micros(scenario.fleet.sample_every.0),
        }
    }

    pub fn licence(&self, station: BoatId) -> Bytes {
        Licence { station, key: key(self.seed, station).public() }.sign(&self.key(), self.trust())
    }

    pub fn roster(&self) -> &Bytes {
        &self.roster
    }

    pub fn trust(&self) -> &Trust {
        self.ledgers.trust()
    }

    pub fn model(&self, release: &Release) -> &MemoryModel {
        &self.models[&(release.track(), release.version)]
    }

    pub fn publish(
        &mut self,
        track: TrackName,
        version: Version,
        base: Version,
        model: &Model,
        radio: Radio,
        hops: u8,
    ) -> Result<(Release, BundlePart)> {
        let (base, files) = (self.ledgers.of(track)?.base_for(version, Some(base))?, model.as_file());
        let Packed { model, delta, chunks } = pack(
            base,
            self.model(base),
            &files,
            &[],
            |len| driftnet_node::cut(&radio, hops, len),
            |_, _| {},
        )?;
        let manifest = Manifest {
            version,
            epoch: self.trust().epoch(),
            model,
            delta: Some(delta),
            description: Default::default(),
        };
        let record = manifest.sign_for(track, &self.key(), self.trust())?;
        let Content::Release(release) = record.content.clone() else { unreachable!("a manifest was signed") };
        self.models.insert((track, version), files);
        Ok((release, BundlePart { chunks, ..self.for_shore(record) }))
    }

    pub fn rollback(&mut self, track: TrackName, version: Version, via: BoatId) -> Result<BundlePart> {
        let ledger = self.ledgers.of(track)?;
        let record =
            driftnet_shore::rollback(ledger, version)?.sign(self.shore.key(ledger)?, ledger.trust())?;
        Ok(if via.is_shore() { self.for_shore(record) } else { bundle(record) })
    }

    pub fn take_export(&mut self, export: &Ledgers) {
        export.records().for_each(|record| _ = self.ledgers.insert(record.clone()));
        self.has_export = true;
    }

    /// Keeps all that was in the export.
    pub fn rotate(&mut self) -> Result<BundlePart> {
        self.has_export = false;
        let (seed, next) = (self.seed, Epoch(self.trust().epoch().0 + 1));
        let keys = Keys {
            root: epoch_key(seed, next).public(),
            release: epoch_key(seed, next).public(),
            rollout: epoch_key(seed, next).public(),
        };
        self.amend(Change::Rotate(Rotation { keys, ..self.ledgers.closing(|_| Vec::new())? }))
    }

    pub fn revoke(&mut self, boats: &[Station]) -> Result<BundlePart> {
        let mut dice = dice(self.seed, "revocation", self.trust().generation().0.into());
        let boats = boats.iter().map(|&boat| BoatId(boat as u16)).collect();
        let (roster, shore) =
            (self.shore.roster(self.ledgers.main()), key(self.seed, BoatId::SHORE).public());
        self.amend(Change::revoke(boats, &roster, shore, dice.random()))
    }

    fn amend(&mut self, change: Change) -> Result<BundlePart> {
        let records = change.sign_in_parts(&self.key(), self.trust())?;
        records.iter().for_each(|record| _ = self.ledgers.insert(record.clone()));
        Ok(BundlePart { records, chunks: Vec::new() })
    }

    /// The one in force.
    pub fn key<R: Role>(&self) -> Secret<R> {
        epoch_key(self.seed, self.trust().epoch())
    }

    fn for_shore(&mut self, record: Verified<Record>) -> BundlePart {
        self.ledgers.insert(record.clone());
        bundle(record)
    }
}

fn bundle(record: Verified<Record>) -> BundlePart {
    BundlePart { records: vec![record], chunks: Vec::new() }
}

fn epoch_key<R: Role>(seed: u64, epoch: Epoch) -> Secret<R> {
    Secret::from_seed(dice(seed, R::NAME, (epoch.0 - Epoch::FIRST.0).into()).random())
}

pub(crate) fn key(seed: u64, station: BoatId) -> Secret<role::Boat> {
    Secret::from_seed(dice(seed, role::Boat::NAME, station.key_holder().0.into()).random())
}

pub(crate) fn frame_key(seed: u64) -> FrameKey {
    FrameKey(dice(seed, "frame key", 0).random())
}
