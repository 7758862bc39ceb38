//! Whether this machine can hold a scenario. The rig checks before anything starts, so as not to fail an hour into the run.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use driftnet_node::Retention;
use nix::sys::{
    resource::{Resource, getrlimit, setrlimit},
    statvfs::statvfs,
};

use super::operator::Operator;
use crate::scenario::{Action, Publish, Scenario};

/// Room for a station's keys, log and folders, and for what its store reserves for records.
const STATION_OVERHEAD: u64 = 2_000_000;
/// Room for ext4's journal and tables.
const VOLUME_OVERHEAD: u64 = 64_000_000;
/// Besides the factory version, a boat has built at most those that it keeps and the next one.
const MOST_BUILT: u64 = Retention::BOAT.versions as u64 + 1;
/// Each station needs a first antenna, a log, and a port for gpsd with its connection.
const STATION_FILES: u64 = 4;
/// Open files for the radio's threads and the operator's commands.
const SPARE_FILES: u64 = 256;

pub fn check_space(scenario: &Scenario, operator: &Operator) -> Result<()> {
    let folder = &operator.root;
    let disk = statvfs(folder)?;
    let free = disk.blocks_available() as f64 * disk.fragment_size() as f64;
    let needed = space(scenario, operator.stations.len() as u64, operator.boats().count() as u64);
    ensure!(
        needed <= free,
        "not enough space: this scenario may need {:.1} GB, and {} has {:.1} GB free; \
         give --data a folder on a larger disk",
        needed / 1e9,
        folder.display(),
        free / 1e9,
    );
    Ok(())
}

/// An upper bound in bytes for so many stations, of which so many are boats. Stations share the factory model by hard link.
fn space(scenario: &Scenario, stations: u64, boats: u64) -> f64 {
    let (fleet, model) = (scenario.chart.boats().len() as f64, scenario.fleet.model.0 as f64);
    let mut staged = BTreeMap::new();
    for event in &scenario.events {
        match event.action {
            Action::Publish(Publish { version, .. }) => _ = staged.insert(version, 0),
            Action::Rollout { version, .. } => _ = staged.insert(version, boats),
            Action::Stage { version, percent, .. } => {
                let included = boats.min((fleet * percent / 100.0).ceil() as u64);
                staged.entry(version).and_modify(|most| *most = included.max(*most));
            }
            _ => {}
        }
    }
    let on_boats = staged.values().sum::<u64>().min(boats * MOST_BUILT);
    // Each shore builds every release. The factory model, its parity and the file being published make three more.
    let mut models = on_boats + (stations - boats) * staged.len() as u64 + 3;
    if needs_volumes(scenario) {
        // Nothing can be shared between file systems.
        models += stations;
    }
    // Every station holds each delta, and so does the bundle that brings it to shore.
    models as f64 * model + (stations + 1) as f64 * (scenario.total_delta() + STATION_OVERHEAD) as f64
}

/// Whether each station needs a file system of its own.
pub fn needs_volumes(scenario: &Scenario) -> bool {
    let mut actions = scenario.events.iter().map(|event| &event.action);
    actions.any(|action| matches!(action, Action::PowerCut { .. } | Action::FillDisk { .. }))
}

/// Room for every version and one being repaired, twice over. An image takes only what is written to it.
pub fn volume_size(scenario: &Scenario) -> u64 {
    let models = scenario.releases().count() as u64 + 2;
    2 * (models * scenario.fleet.model.0 + scenario.total_delta()) + VOLUME_OVERHEAD
}

pub fn raise_file_limit(scenario: &Scenario) -> Result<()> {
    // A radio with other traffic has a file of counters and a gate's socket.
    let for_sharing = 2 * scenario.all_radios().filter(|radio| radio.other_traffic.is_on()).count();
    let needed = (STATION_FILES + (scenario.radios.len() + for_sharing) as u64)
        * scenario.chart.stations().len() as u64
        + SPARE_FILES;
    let (soft, hard) = getrlimit(Resource::RLIMIT_NOFILE)?;
    ensure!(needed <= hard, "this fleet needs {needed} open files and `ulimit -Hn` is {hard}; raise it");
    Ok(setrlimit(Resource::RLIMIT_NOFILE, soft.max(needed), hard)?)
}
