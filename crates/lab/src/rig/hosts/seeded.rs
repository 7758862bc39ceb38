//! What each host works out from the seed, and so need not be sent: its stations' keys, and every release.

use std::{collections::BTreeMap, fs};

use anyhow::{Context, Result};
use driftnet_node::transfer::USUAL_HOPS;
use driftnet_release::{Direct, TrackName, Version, role};
use driftnet_store::{RealDisk, Store};

use crate::{
    model::Model,
    rig::{
        inspector::{Inspector, Truth},
        operator::{FRAME_KEY, Operator, RELEASE_KEY, ROLLOUT_KEY},
    },
    scenario::{FACTORY, SHORE, Scenario},
    sickness::Sickness,
    signer::{self, Signer},
};

/// Leaves the folders that `new-fleet`, `enrol` and `new-shore` would, if they took a seed.
pub fn provision(scenario: &Scenario, operator: &Operator, factory: &Model) -> Result<()> {
    let signer = Signer::new(scenario, factory, &Direct)?;
    let (frame_key, rollout_key) =
        (signer::frame_key(scenario.seed).to_text(), signer.key::<role::Rollout>().to_text());
    fs::create_dir_all(operator.factory())?;
    Store::provision(&RealDisk::new(operator.factory()), signer.trust(), &factory.as_file())?;
    fs::write(operator.root.join(FRAME_KEY), &frame_key)?;
    for station in operator.stations.clone() {
        let identity = operator.folder(station).join("identity");
        fs::create_dir_all(&identity)?;
        Store::provision_linked(&RealDisk::new(operator.data(station)), signer.trust(), &operator.factory())?;
        fs::write(identity.join("frame.key"), &frame_key)?;
        fs::write(
            identity.join("boat.key"),
            signer::key(scenario.seed, operator.chart.id(station)).to_text(),
        )?;
        fs::write(identity.join("licence"), signer.licence(operator.chart.id(station)))?;
        if station == SHORE {
            fs::write(identity.join("roster"), signer.roster())?;
            fs::write(identity.join("rollout.key"), &rollout_key)?;
            fs::write(operator.root.join(ROLLOUT_KEY), &rollout_key)?;
            fs::write(operator.root.join(RELEASE_KEY), signer.key::<role::Release>().to_text())?;
        } else {
            let (number, name) = (station as i64, operator.chart.name(station));
            let plate = toml::toml! {
                number = number
                name = name
            };
            fs::write(identity.join("boat.toml"), plate.to_string())?;
        }
    }
    Ok(())
}

/// Tells the inspector and the stand-in detectors of every release. They are the very ones that `driftnet publish`
/// will make on the hub, or else every symbol sent would be reported as wrong.
pub fn foresee(
    scenario: &Scenario,
    operator: &Operator,
    factory: &Model,
    inspector: &Inspector,
) -> Result<()> {
    let mut signer = Signer::new(scenario, factory, &Direct)?;
    let mut models = BTreeMap::from([(FACTORY, factory.clone())]);
    for publish in scenario.releases() {
        let (version, base) = (publish.version, publish.base.unwrap_or(FACTORY));
        let model = models.get(&base).with_context(|| format!("publish version {base} before {version}"))?;
        let model = model.changed(scenario.seed, version, publish.delta.0);
        let (release, bundle) = signer.publish(
            TrackName::DEFAULT,
            Version(version),
            Version(base),
            &model,
            scenario.radio.as_told(),
            USUAL_HOPS,
        )?;
        inspector.foresee(Truth::new(
            &release,
            bundle.chunks.iter().map(|chunk| chunk.bytes.clone()).collect(),
            &model,
        )?);
        operator.sicken(version, &Sickness::of(publish, operator.stations.clone()))?;
        models.insert(version, model);
    }
    Ok(())
}
