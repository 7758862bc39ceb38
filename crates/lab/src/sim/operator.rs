//! The person with the keys: founds the fleet, and signs releases and rollbacks.

use std::{collections::BTreeMap, time::Duration};

use anyhow::Result;
use driftnet_node::{
    self as node, Bundle, Ledger, Radio,
    shore::{self, Shore},
};
use driftnet_release::{
    BoatId, Charter, Content, Index, Manifest, Math, Member, MemoryModel, Packed, Record, Release, Role,
    Roster, Secret, Trust, Verified, Version, pack, role,
};
use rand::RngExt;

use crate::{
    model::Model,
    scenario::{SHORE, Scenario, Station},
    seed::dice,
};

pub(super) struct Operator {
    release_key: Secret<role::Release>,
    shore: Shore,
    /// What has been handed to shore, whether or not shore is up to take it.
    ledger: Ledger,
    models: BTreeMap<Version, MemoryModel>,
}

impl Operator {
    pub fn new(scenario: &Scenario, factory: &Model, math: &dyn Math) -> Result<Self> {
        let (seed, chart, factory) = (scenario.seed, &scenario.chart, factory.as_file());
        let (root, release_key, rollout_key) = (key(seed, SHORE), key(seed, SHORE), key(seed, SHORE));
        let charter = Charter {
            root: root.public(),
            release: release_key.public(),
            rollout: rollout_key.public(),
            factory: Index::of(&factory, math)?.model(),
        };
        let trust = charter.sign(&root)?;
        let member = |boat| {
            Ok(Member {
                id: BoatId(u16::try_from(boat)?),
                name: chart.name(boat).into(),
                key: key(seed, boat).public(),
            })
        };
        let roster = Roster { boats: chart.boats().map(member).collect::<Result<_>>()? };
        Ok(Self {
            release_key,
            shore: Shore::new(vec![rollout_key], Roster::verify(&roster.sign(&root, &trust), &trust)?),
            ledger: Ledger::new(trust),
            models: BTreeMap::from([(Version::FACTORY, factory)]),
        })
    }

    /// What a station is provisioned to be. Shore's wall clock reads zero at each start.
    pub fn role(&self, scenario: &Scenario, station: Station) -> node::Role {
        if station == SHORE {
            return node::Role::Shore { shore: self.shore.clone(), unix_s: 0 };
        }
        let sample_every = Some(Duration::from_micros(scenario.fleet.sample_every.0));
        node::Role::Boat { sample_every }
    }

    pub fn trust(&self) -> &Trust {
        self.ledger.trust()
    }

    pub fn model(&self, version: Version) -> &MemoryModel {
        &self.models[&version]
    }

    pub fn publish(
        &mut self,
        version: Version,
        base: Version,
        model: &Model,
        radio: Radio,
    ) -> Result<(Release, Bundle)> {
        let (base, files) = (shore::base_for(&self.ledger, version, Some(base))?, model.as_file());
        let Packed { model, delta, chunks } =
            pack(base, self.model(base.version), &files, |len| radio.cut(len), |_, _| {})?;
        let manifest = Manifest { version, epoch: self.trust().epoch(), model, delta: Some(delta) };
        let record = manifest.sign(&self.release_key, self.trust())?;
        let Content::Release(release) = record.content.clone() else { unreachable!("a manifest was signed") };
        self.models.insert(version, files);
        Ok((release, Bundle { chunks, ..self.for_shore(record) }))
    }

    pub fn rollback(&mut self, version: Version, via: Station) -> Result<Bundle> {
        let record = self.shore.rollback(&self.ledger, version)?;
        Ok(if via == SHORE { self.for_shore(record) } else { bundle(record) })
    }

    fn for_shore(&mut self, record: Verified<Record>) -> Bundle {
        self.ledger.insert(record.clone());
        bundle(record)
    }
}

fn bundle(record: Verified<Record>) -> Bundle {
    Bundle { records: vec![record], chunks: Vec::new() }
}

pub(super) fn key<R: Role>(seed: u64, station: Station) -> Secret<R> {
    Secret::from_seed(dice(seed, R::NAME, station as u64).random())
}
