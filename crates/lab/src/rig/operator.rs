//! Sets a fleet up and runs it as an operator would: with the shipped binary's commands and config files.

use std::{
    fs::{self, File},
    io::Write,
    path::{Path, PathBuf},
    process::{Child, Command, Stdio},
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use driftnet::{BundleReader, Group};
use driftnet_node::{BundlePart, Radio, RadioNumber};
use driftnet_release::{Allowance, Direct, FrameKey, Secret, TrackName, Trust, role};
use driftnet_shore::{FleetView, HoldBack, Plan};
use driftnet_store::{Contents, RealDisk, Store};

use super::{gpsd::Gpsd, health, radio::Antennas};
use crate::{
    misbehaviour::Misbehaviour,
    model::{MODEL_FILE, Model},
    scenario::{Chart, RadioKind, SHORE, Scenario, Station, Version},
    sickness::{self, Sickness},
    units::BitRate,
};

pub const FLEET: &str = "fleet";
pub const FRAME_KEY: &str = "fleet/frame.key";
pub const STATIONS: &str = "stations";
const RELEASE_KEY: &str = "fleet/release.key";
const ROLLOUT_KEY: &str = "fleet/rollout.key";

/// In a larger fleet the daemons run in the kernel's idle class, or the radio's threads would queue behind
/// hundreds of them. A small fleet has no such need, and other programs could starve it there.
/// The threshold is a guess between 101 stations, which were fine without, and 1,001, which were not.
const CROWD: usize = 200;

pub struct Operator<'a> {
    binary: PathBuf,
    /// Every command runs here.
    pub root: PathBuf,
    pub chart: &'a Chart,
    /// The stations on this machine.
    pub stations: Vec<Station>,
    /// Every process is in this group, which is killed when it is dropped or the rig dies, by whatever means.
    group: Group,
}

impl<'a> Operator<'a> {
    pub fn new(binary: &Path, root: &Path, chart: &'a Chart, stations: Vec<Station>) -> Result<Self> {
        let binary = binary.canonicalize().with_context(|| format!("cannot find {}", binary.display()))?;
        Ok(Self { binary, root: root.canonicalize()?, chart, stations, group: Group::new()? })
    }

    /// The boats on this machine.
    pub fn boats(&self) -> impl Iterator<Item = Station> {
        self.stations.iter().copied().filter(|&station| !self.chart.is_shore(station))
    }

    pub fn trust(&self) -> Result<Trust> {
        Ok(Store::open(Arc::new(RealDisk::new(self.factory())), Arc::new(Direct))?.1.trust)
    }

    /// The fleet's own data folder, from which the stations' are made.
    pub fn factory(&self) -> PathBuf {
        self.root.join(FLEET).join("factory")
    }

    pub fn frame_key(&self) -> Result<FrameKey> {
        Ok(FrameKey::from_text(&fs::read_to_string(self.root.join(FRAME_KEY))?)?)
    }

    /// Reads a stopped station's key, licence and store, for an attacker who has captured it.
    pub fn keys_and_contents(&self, station: Station) -> Result<(Secret<role::Boat>, Bytes, Contents)> {
        let identity = self.folder(station).join("identity");
        let key = Secret::from_text(&fs::read_to_string(identity.join("boat.key"))?)?;
        let licence = fs::read(identity.join("licence"))?.into();
        Ok((key, licence, Store::open(Arc::new(RealDisk::new(self.data(station))), Arc::new(Direct))?.1))
    }

    pub fn folder(&self, station: Station) -> PathBuf {
        self.root.join(STATIONS).join(self.chart.name(station))
    }

    pub fn data(&self, station: Station) -> PathBuf {
        self.folder(station).join("data")
    }

    /// Boats are enrolled in the chart's order, so a station's index is its number in the fleet.
    pub fn provision(&self, scenario: &Scenario, factory: &Model) -> Result<()> {
        self.with_file(factory, |file| self.run(&["new-fleet", FLEET, "--model", file]))?;
        scenario.other_tracks().try_for_each(|track| self.add_track(scenario, track))?;
        self.enrol(scenario)?;
        self.provision_shores()
    }

    pub fn provision_shores(&self) -> Result<()> {
        self.chart.shores().map(|shore| self.chart.name(shore)).try_for_each(|name| {
            self.run(&[
                "new-shore",
                "--fleet",
                FLEET,
                "--out",
                &format!("{STATIONS}/{name}"),
                "--name",
                name,
                "--link",
            ])
            .map(drop)
        })
    }

    fn add_track(&self, scenario: &Scenario, track: TrackName) -> Result<()> {
        let only: String = scenario.selection(track)?.only.iter().map(|it| format!(" --only={it}")).collect();
        self.with_file(&Model::first_of(scenario, track), |file| {
            let line = format!("new-track {track} --fleet {FLEET} --model {file} --yes{only}");
            self.run(&Vec::from_iter(line.split(' '))).map(drop)
        })
    }

    /// One command enrols each run of boats that have the same labels.
    fn enrol(&self, scenario: &Scenario) -> Result<()> {
        let labels = scenario.labels()?;
        let options = |boat| -> Vec<_> {
            labels
                .iter()
                .filter(|(_, boats)| boats.contains(&boat))
                .map(|(it, _)| format!("--label={it}"))
                .collect()
        };
        for boats in Vec::from_iter(self.chart.boats()).chunk_by(|&one, &next| options(one) == options(next))
        {
            let options = options(boats[0]);
            let mut enrol = vec!["enrol", "--fleet", FLEET, "--out", STATIONS, "--link"];
            enrol.extend(options.iter().map(String::as_str).chain(["--"]));
            enrol.extend(boats.iter().map(|&boat| self.chart.name(boat)));
            self.run(&enrol)?;
        }
        Ok(())
    }

    pub fn certify(&self, station: Station, options: &[&str]) -> Result<()> {
        let name = self.chart.name(station);
        let out = format!("{STATIONS}/{name}/identity");
        self.run(&[&["certify", "--fleet", FLEET, "--out", &out], options, &["--", name]].concat()).map(drop)
    }

    pub fn configure(
        &self,
        scenario: &Scenario,
        antennas: &Antennas,
        gpsd: &Gpsd,
        activate: &[String],
    ) -> Result<()> {
        let radios = scenario.radios_as_told();
        for &station in &self.stations {
            let activate = activate.to_vec();
            let mut config = toml::toml! {
                [log]
                format = "json"
                [notify]
                required = false
            };
            let mut tables = radios[station].iter().map(|&(number, radio)| {
                let mut table = radio_table(antennas, station, number, radio);
                table.extend(super::sharing::keys(scenario, &self.root, number, station));
                (number.to_string(), toml::Value::from(table))
            });
            config.insert("radio".into(), tables.next().expect("every station has the first radio").1);
            if tables.len() > 0 {
                config.insert("radios".into(), toml::Table::from_iter(tables).into());
            }
            config.insert("transfer".into(), toml::Value::try_from(&scenario.transfer)?);
            if let Some(gpsd) = gpsd.address(station).map(|address| address.to_string()) {
                config.insert("position".into(), toml::toml! { gpsd = gpsd }.into());
            }
            if let Some(deltas) = scenario.fleet.keep.deltas.map(|deltas| deltas.get() as i64) {
                config.insert("disk".into(), toml::toml! { deltas = deltas }.into());
            }
            if self.chart.is_shore(station) {
                // Any free port, so that rigs can run side by side.
                config.insert("web".into(), toml::toml! { listen = "127.0.0.1:0" }.into());
            } else {
                let (lab, root) = (activate[0].clone(), self.root.display().to_string());
                let offset = format!("--offset={}", sickness::offset(scenario, station));
                let health = vec![lab, "health".into(), root, station.to_string(), offset];
                let stop = [&activate[..], &["--stop".into()]].concat();
                let every = format!("{}us", scenario.fleet.sample_every.0);
                let detector = toml::toml! {
                    activate = activate
                    health = health
                    stop = stop
                    health_every = every
                };
                if !scenario.fleet.tracks.is_empty() {
                    let tracks = scenario.other_tracks().map(|it| (it.to_string(), detector.clone().into()));
                    config.insert("tracks".into(), toml::Table::from_iter(tracks).into());
                }
                config.insert("detector".into(), detector.into());
            }
            fs::write(self.root.join(self.config(station)), config.to_string())?;
        }
        Ok(())
    }

    /// Whether this machine has a small part of a large fleet, and so probably few cores. Its boats are neighbours,
    /// and all decode a chunk just as an election is held. Their protocol threads must not queue behind that.
    pub fn has_part_of_a_crowd(&self) -> bool {
        self.stations.len() <= CROWD && self.chart.stations().len() > CROWD
    }

    /// The daemon's log and what its detector commands print both go to `log`.
    pub fn start(&self, station: Station, log: File) -> Result<Child> {
        let role = if self.chart.is_shore(station) { "shore" } else { "boat" };
        let mut command = Command::new(&self.binary);
        if self.stations.len() > CROWD {
            command = Command::new("chrt");
            command.args(["--idle", "0"]).arg(&self.binary);
        }
        command.args([role, "--config", &self.config(station)]);
        self.spawn(command.stdout(log.try_clone()?).stderr(log))
    }

    /// Packs and signs a release. Nobody knows of it until the bundle is imported.
    pub fn pack(
        &self,
        via: Station,
        track: TrackName,
        version: Version,
        base: Version,
        model: &Model,
    ) -> Result<BundleFile> {
        let (name, version, base) = (format!("release-{version}"), version.to_string(), base.to_string());
        self.with_file(model, |file| {
            let publish = ["publish", file, "--version", &version, "--base", &base, "--yes"];
            self.run_at(
                via,
                &[&publish[..], &["--key", RELEASE_KEY, "--out", &name], &track_option(&track)].concat(),
            )
        })?;
        Ok(BundleFile(name))
    }

    /// A release's manifest, with all of its delta.
    pub fn read(&self, BundleFile(name): &BundleFile, trust: &Trust) -> Result<BundlePart> {
        let mut bundle = BundleReader::new(File::open(self.root.join(name))?, Some(trust.clone()))?;
        let mut whole = BundlePart::default();
        while let Some(BundlePart { records, chunks }) = bundle.next_part()? {
            whole.records = records;
            whole.chunks.extend(chunks);
        }
        Ok(whole)
    }

    pub fn import(&self, BundleFile(name): &BundleFile, station: Station) -> Result<()> {
        self.run_at(station, &["import", name]).map(drop)
    }

    /// This and the other orders return the running command.
    pub fn publish(&self, via: Station, BundleFile(name): &BundleFile) -> Result<Child> {
        self.order(via, format!("import {name}"), false)
    }

    pub fn view_from(&self, shore: Station, track: TrackName) -> Result<FleetView> {
        let mut status: serde_json::Value = serde_json::from_slice(
            &self.run_at(shore, &[vec!["status", "--json"], track_option(&track)].concat())?,
        )?;
        Ok(serde_json::from_value(status["fleet"].take())?)
    }

    pub fn dashboard(&self) -> Result<String> {
        Ok(String::from_utf8(self.run_at(SHORE, &["dashboard"])?)?.trim().into())
    }

    pub fn misbehave(&self, boat: Station, misbehaviour: Misbehaviour) -> Result<()> {
        super::stand_in::misbehave(&self.folder(boat), misbehaviour)
    }

    pub fn sicken(&self, version: Version, sickness: &Sickness) -> Result<()> {
        health::sicken(&self.root, version, sickness)
    }

    pub fn stage(
        &self,
        via: Station,
        track: TrackName,
        version: Version,
        percent: f64,
        step_back: bool,
    ) -> Result<Child> {
        self.order(via, format!("stage {version} --percent {percent}{}", track.flag()), step_back)
    }

    pub fn rollout(&self, via: Station, track: TrackName, version: Version, plan: &Plan) -> Result<Child> {
        let stages = plan.stages.iter().map(f64::to_string).collect::<Vec<_>>().join(",");
        let hold_back = match plan.hold_back {
            Some(HoldBack { percent: Some(percent), for_s }) => {
                format!("--hold-back {percent}% --hold-back-for {for_s}s")
            }
            Some(HoldBack { percent: None, for_s }) => format!("--hold-back-for {for_s}s"),
            None => "--hold-back 0".to_owned(),
        };
        let line = format!("rollout {version} --stages {stages} --soak {}s {hold_back}", plan.watch.soak_s);
        self.order(via, line + &track.flag(), plan.watch.step_back)
    }

    pub fn pause(&self, via: Station, track: TrackName, version: Version) -> Result<Child> {
        self.order(via, format!("rollout {version} pause{}", track.flag()), false)
    }

    pub fn resume(&self, via: Station, track: TrackName, version: Version) -> Result<Child> {
        self.order(via, format!("rollout {version} resume{}", track.flag()), false)
    }

    /// The command does not wait for the boats.
    pub fn order_deliveries(&self, via: Station, allowance: Allowance, length: Duration) -> Result<Child> {
        let order = match (allowance, length.as_millis()) {
            (Allowance::Paused, ms) => format!("pause {ms}ms"),
            (Allowance::Capped(percent), ms) => format!("cap {percent}% {ms}ms"),
            (Allowance::All, ms) => format!("all-air {ms}ms"),
            (Allowance::Usual, _) => "resume".into(),
        };
        self.order(via, format!("deliveries {order} --timeout 0s"), false)
    }

    /// No argument in `line` has a space in it.
    fn order(&self, via: Station, line: String, step_back: bool) -> Result<Child> {
        let arguments: Vec<_> = line.split(' ').chain(step_back.then_some("--step-back")).collect();
        self.launch(&[&arguments[..], &["--config", &self.config(via)]].concat())
    }

    /// Signs a rollback of a release that `signer` knows. Nobody hears of it until the bundle is imported.
    pub fn sign_rollback(&self, track: TrackName, version: Version, signer: Station) -> Result<BundleFile> {
        let (name, version) = (format!("rollback-{version}"), version.to_string());
        self.run_at(
            signer,
            &[vec!["rollback", &version, "--key", ROLLOUT_KEY, "--out", &name], track_option(&track)]
                .concat(),
        )?;
        Ok(BundleFile(name))
    }

    pub fn config(&self, station: Station) -> String {
        format!("{STATIONS}/{}/driftnet.toml", self.chart.name(station))
    }

    fn with_file<T>(&self, model: &Model, act: impl FnOnce(&str) -> Result<T>) -> Result<T> {
        let path = self.root.join(MODEL_FILE);
        let mut file = File::create(&path)?;
        model.blocks().iter().try_for_each(|block| file.write_all(block))?;
        let result = act(MODEL_FILE);
        fs::remove_file(path)?;
        result
    }

    fn spawn(&self, command: &mut Command) -> Result<Child> {
        let child = self.group.spawn(command.current_dir(&self.root).stdin(Stdio::null()));
        child.with_context(|| format!("cannot run {}", command.get_program().display()))
    }

    fn run_at(&self, station: Station, arguments: &[&str]) -> Result<Vec<u8>> {
        self.run(&[arguments, &["--config", &self.config(station)]].concat())
    }

    /// Returns what the command printed.
    fn run(&self, arguments: &[&str]) -> Result<Vec<u8>> {
        output_of(self.launch(arguments)?).with_context(|| format!("`driftnet {}` failed", arguments[0]))
    }

    fn launch(&self, arguments: &[&str]) -> Result<Child> {
        let mut command = Command::new(&self.binary);
        command.args(arguments).stdout(Stdio::piped()).stderr(Stdio::piped());
        self.spawn(&mut command)
    }
}

fn radio_table(antennas: &Antennas, station: Station, number: RadioNumber, radio: Radio) -> toml::Table {
    let kind = match radio.kind {
        RadioKind::Channel => "channel",
        RadioKind::Links => "links",
    };
    let (rate, share) = (BitRate(radio.bits_per_second).to_string(), radio.share);
    let bind = antennas.daemon_address(number, station).to_string();
    let broadcast = antennas.broadcast_address(number, station).to_string();
    toml::toml! {
        kind = kind
        rate = rate
        share = share
        bind = bind
        broadcast = broadcast
    }
}

/// The default track needs no option.
fn track_option(track: &TrackName) -> Vec<&str> {
    if track.is_default() { Vec::new() } else { vec!["--track", track.as_str()] }
}

/// Waits for a command, and returns what it printed or fails with its complaint.
pub fn output_of(command: Child) -> Result<Vec<u8>> {
    let output = command.wait_with_output()?;
    ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr).trim());
    Ok(output.stdout)
}

/// A file of signed records, by its name in the run's folder.
pub struct BundleFile(String);
