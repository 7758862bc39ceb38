//! What each host works out from the seed, and so need not be sent: its stations' keys, and every release.

use std::{collections::BTreeMap, fs};

use anyhow::{Context, Result};
use driftnet::Nameplate;
use driftnet_node::transfer::USUAL_HOPS;
use driftnet_release::{Direct, TrackName, Version, role};
use driftnet_store::{RealDisk, Store};

use crate::{
    model::Model,
    rig::{
        inspector::{Inspector, KnownRelease},
        operator::{FLEET, FRAME_KEY, Operator},
    },
    scenario::{FACTORY, SHORE, Scenario},
    sickness::Sickness,
    signer::{self, FleetKeys},
};

/// Makes the folders that `new-fleet` and `enrol` would, if they took a seed. The hub then runs the real `new-shore`.
pub fn provision(scenario: &Scenario, operator: &Operator, factory: &Model) -> Result<()> {
    let signer = FleetKeys::new(scenario, factory, &Direct)?;
    let frame_key = signer::frame_key(scenario.seed).to_text();
    let station_key = |station| signer::key(scenario.seed, operator.chart.id(station)).to_text();
    fs::create_dir_all(operator.factory())?;
    Store::provision(&RealDisk::new(operator.factory()), signer.trust(), &factory.as_file())?;
    fs::write(operator.root.join(FRAME_KEY), &frame_key)?;
    for boat in operator.boats() {
        let identity = operator.folder(boat).join("identity");
        fs::create_dir_all(&identity)?;
        Store::provision_linked(&RealDisk::new(operator.data(boat)), signer.trust(), &operator.factory())?;
        let plate = Nameplate { number: operator.chart.id(boat), name: operator.chart.name(boat).into() };
        fs::write(identity.join("frame.key"), &frame_key)?;
        fs::write(identity.join("boat.key"), station_key(boat))?;
        fs::write(identity.join("licence"), signer.licence(plate.number))?;
        plate.write(&identity)?;
    }
    if operator.stations.contains(&SHORE) {
        let fleet = operator.root.join(FLEET);
        fs::write(fleet.join("root.key"), signer.key::<role::Root>().to_text())?;
        fs::write(fleet.join("release.key"), signer.key::<role::Release>().to_text())?;
        fs::write(fleet.join("rollout.key"), signer.key::<role::Rollout>().to_text())?;
        fs::write(fleet.join("boat.key"), station_key(SHORE))?;
        fs::write(fleet.join("roster"), signer.roster())?;
        operator.provision_shores()?;
    }
    Ok(())
}

/// Tells the inspector and the stand-in detectors of every release. They are the very ones that `driftnet publish`
/// will make on the hub, or else every symbol sent would be reported as wrong.
pub fn learn_releases(
    scenario: &Scenario,
    operator: &Operator,
    factory: &Model,
    inspector: &Inspector,
) -> Result<()> {
    let mut signer = FleetKeys::new(scenario, factory, &Direct)?;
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
        inspector.learn_release(KnownRelease::new(
            &release,
            bundle.chunks.iter().map(|chunk| chunk.bytes.clone()).collect(),
            &model,
        )?);
        operator.sicken(version, &Sickness::of(publish, operator.boats()))?;
        models.insert(version, model);
    }
    Ok(())
}
