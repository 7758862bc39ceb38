//! A station's config file. docs/reference.md describes every key.

mod api;
mod notify;
mod radios;

use std::{
    collections::BTreeMap,
    fs,
    net::{Ipv4Addr, SocketAddr, SocketAddrV4},
    num::NonZero,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use driftnet_node::{Coordinates, Hook, OtherTraffic, Position, RadioKind, RadioNumber, Retention, transfer};
use driftnet_release::TrackName;
use serde::{Deserialize, Serialize};

pub use self::{
    api::Api,
    notify::{NO_ROUTE, Notify, Webhook},
};
use crate::quantities::written_duration as duration;

/// What `enrol` and `new-shore` write, for the operator to edit.
pub const STARTER: &str = include_str!("starter.toml");
pub const FILE_NAME: &str = "driftnet.toml";
pub const DATA: &str = "data";
pub const SECOND: &str = "second";
/// Runs each command that is written as a string.
pub const SHELL: &str = "/bin/sh";
pub const IDENTITY: &str = "identity";

/// In the data folder: the dashboard's address, with the secret of this start.
pub const LINK_FILE: &str = "dashboard.url";

/// Any unprivileged port would do, as long as the whole fleet uses the same.
const PORT: u16 = 7474;
pub const DASHBOARD: SocketAddr = SocketAddr::V4(SocketAddrV4::new(Ipv4Addr::LOCALHOST, PORT));

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// Where the file lies. Once it is loaded, every path here is absolute.
    #[serde(skip)]
    pub folder: PathBuf,
    /// The file, and what it said.
    #[serde(skip)]
    pub file: PathBuf,
    #[serde(skip)]
    pub text: String,
    #[serde(default = "default_data")]
    pub data: PathBuf,
    #[serde(default = "default_second")]
    pub second: PathBuf,
    #[serde(default = "default_identity")]
    pub identity: PathBuf,
    /// The first radio.
    pub radio: Radio,
    /// The further ones.
    #[serde(default, deserialize_with = "radios::numbered")]
    pub radios: BTreeMap<RadioNumber, Radio>,
    pub position: Option<PositionSource>,
    #[serde(default)]
    pub transfer: transfer::Config,
    /// The commands of `track`.
    #[serde(default)]
    pub detector: Detector,
    /// The commands of each track. Once the file is loaded, the default track's are here too.
    #[serde(default)]
    pub tracks: BTreeMap<TrackName, Detector>,
    /// The track that this copy of the config is used for: see [`Config::on_track`].
    #[serde(skip)]
    pub track: TrackName,
    #[serde(default)]
    pub disk: Disk,
    #[serde(default)]
    pub upgrade: Upgrade,
    #[serde(default)]
    pub log: Log,
    #[serde(default)]
    pub web: Web,
    /// Only shore uses it.
    pub api: Option<Api>,
    /// Only gateways, and shores that have gateways or other shores, need it.
    pub backhaul: Option<driftnet_backhaul::Settings>,
    /// Only shore uses it.
    #[serde(default)]
    pub notify: Notify,
}

fn default_data() -> PathBuf {
    DATA.into()
}

fn default_second() -> PathBuf {
    SECOND.into()
}

fn default_identity() -> PathBuf {
    IDENTITY.into()
}

impl Config {
    pub fn load(path: &Path) -> Result<Self> {
        let text = fs::read_to_string(path).with_context(|| {
            format!("cannot read {}; name the station's config with --config", path.display())
        })?;
        Self::from_text(text, path)
    }

    /// Parses `text` as if the file at `path` held it.
    pub fn from_text(text: String, path: &Path) -> Result<Self> {
        let mut config = Self::parse(&text).with_context(|| format!("correct {}", path.display()))?;
        let path = std::path::absolute(path)?;
        config.folder = path.parent().expect("a file lies in a folder").canonicalize()?;
        config.data = config.folder.join(&config.data);
        config.second = config.folder.join(&config.second);
        config.identity = config.folder.join(&config.identity);
        Ok(Self { file: path, text, ..config })
    }

    /// A copy of the config, for code that deals with one track.
    pub fn on_track(&self, track: TrackName) -> Self {
        Self { track, detector: self.tracks.get(&track).cloned().unwrap_or_default(), ..self.clone() }
    }

    /// The link through which the track's detector finds its model.
    pub fn current(&self) -> PathBuf {
        self.data.join(driftnet_store::current_link(self.track))
    }

    fn parse(text: &str) -> Result<Self> {
        toml::from_str::<Self>(text)?.checked()
    }

    /// Checks what one key alone cannot show, in a config that has just been deserialized.
    pub fn checked(self) -> Result<Self> {
        let mut config = self;
        config.check_radios()?;
        ensure!(config.upgrade.look_back_after.as_secs() >= 60, "`look_back_after` must be a minute or more");
        let twice = config.tracks.insert(TrackName::DEFAULT, config.detector.clone());
        ensure!(twice.is_none(), "the default track's commands go under [detector]");
        for (&track, detector) in &config.tracks {
            ensure!(
                crate::own_tracks::kind_of(track).is_none(),
                "the track {track} takes no commands; remove [tracks.{track}]"
            );
            detector.check().with_context(|| format!("under {}", Detector::table(track)))?;
        }
        ensure!(
            config.disk.versions.is_none_or(|versions| versions >= 2),
            "`versions` must be 2 or more: the running one, and one to fall back to"
        );
        Ok(config)
    }
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Radio {
    pub kind: RadioKind,
    pub rate: Rate,
    #[serde(default = "default_share")]
    share: f64,
    pub interface: Option<String>,
    #[serde(default = "default_bind")]
    pub bind: SocketAddrV4,
    broadcast: Option<SocketAddrV4>,
    #[serde(default)]
    pub neighbours: Vec<SocketAddrV4>,
    #[serde(default)]
    pub other_traffic: StatedLoad,
    /// A file with the counts of other traffic, in place of the interface's.
    pub counters: Option<PathBuf>,
    /// The gate's socket, if it is not where the packaged gate has it.
    pub gate: Option<PathBuf>,
}

#[derive(Clone, Copy, Debug, Default, Deserialize)]
#[serde(try_from = "f64")]
pub struct StatedLoad(pub OtherTraffic);

impl TryFrom<f64> for StatedLoad {
    type Error = &'static str;

    fn try_from(share: f64) -> Result<Self, Self::Error> {
        match share {
            0.0 => Ok(Self(OtherTraffic::Absent)),
            0.0..1.0 => Ok(Self(OtherTraffic::Load(share))),
            _ => {
                Err("write the share of the air that other traffic takes, such as 0.1, or 0 if there is none")
            }
        }
    }
}

fn default_share() -> f64 {
    1.0
}

fn default_bind() -> SocketAddrV4 {
    SocketAddrV4::new(Ipv4Addr::UNSPECIFIED, PORT)
}

impl Radio {
    /// Where a frame for everyone goes. Never guessed without an interface, since the default route may be a
    /// satellite link.
    pub fn broadcast(&self) -> Option<SocketAddrV4> {
        let on_interface = self.interface.is_some() && self.neighbours.is_empty();
        self.broadcast.or(on_interface.then(|| SocketAddrV4::new(Ipv4Addr::BROADCAST, self.bind.port())))
    }

    /// All the addresses that a frame for everyone is sent to.
    pub fn everyone(&self) -> Vec<SocketAddrV4> {
        self.broadcast().iter().chain(&self.neighbours).copied().collect()
    }

    pub fn nominal(&self) -> driftnet_node::Radio {
        driftnet_node::Radio { kind: self.kind, bits_per_second: self.rate.0, share: self.share }
    }
}

/// Bits a second.
#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(try_from = "String")]
pub struct Rate(u64);

impl TryFrom<String> for Rate {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        [("Mbps", 1e6), ("kbps", 1e3), ("bps", 1.0)]
            .into_iter()
            .find_map(|(unit, scale)| Some(text.strip_suffix(unit)?.trim().parse::<f64>().ok()? * scale))
            .filter(|rate| (1e4..=1e9).contains(rate))
            .map(|rate| Self(rate as u64))
            .ok_or("write a rate such as \"2Mbps\", between 10kbps and 1000Mbps")
    }
}

#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(try_from = "PositionKeys")]
pub enum PositionSource {
    Gpsd(SocketAddr),
    Fixed(Position),
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct PositionKeys {
    gpsd: Option<SocketAddr>,
    latitude: Option<f64>,
    longitude: Option<f64>,
}

impl TryFrom<PositionKeys> for PositionSource {
    type Error = &'static str;

    fn try_from(keys: PositionKeys) -> Result<Self, Self::Error> {
        match (keys.gpsd, keys.latitude, keys.longitude) {
            (Some(address), None, None) => Ok(Self::Gpsd(address)),
            (None, Some(latitude), Some(longitude)) => Position::new(Coordinates { latitude, longitude })
                .map(Self::Fixed)
                .ok_or("`latitude` must be from -90 to 90, and `longitude` from -180 to 180"),
            _ => Err("[position] needs either `gpsd`, or both `latitude` and `longitude`"),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct Detector {
    pub check: Option<CommandLine>,
    pub activate: Option<CommandLine>,
    pub activate_folder: Option<CommandLine>,
    pub health: Option<CommandLine>,
    pub stop: Option<CommandLine>,
    /// The record of a boat's detectors leaves this out, with its limit, so that version 0.3.0 can read that record.
    #[serde(deserialize_with = "non_blank_command", skip_serializing)]
    pub may_switch: Option<CommandLine>,
    #[serde(deserialize_with = "duration", skip_serializing)]
    may_switch_limit: Duration,
    #[serde(deserialize_with = "duration", serialize_with = "as_written")]
    check_limit: Duration,
    #[serde(deserialize_with = "duration", serialize_with = "as_written")]
    pub activate_limit: Duration,
    #[serde(deserialize_with = "duration", serialize_with = "as_written")]
    health_limit: Duration,
    #[serde(deserialize_with = "duration", serialize_with = "as_written")]
    pub health_every: Duration,
}

fn as_written<S: serde::Serializer>(duration: &Duration, out: S) -> Result<S::Ok, S::Error> {
    out.collect_str(&humantime::format_duration(*duration))
}

impl Detector {
    /// Takes the other's commands that load and stop a model, and keeps its own that judge one.
    pub fn take_control_from(&mut self, other: Self) {
        let Self { activate, activate_folder, stop, activate_limit, .. } = other;
        *self = Self { activate, activate_folder, stop, activate_limit, ..self.clone() };
    }

    /// The commands as the record of a boat's detectors keeps them.
    pub fn as_recorded(self) -> Self {
        Self { may_switch: None, may_switch_limit: Self::default().may_switch_limit, ..self }
    }

    /// The heading under which a track's commands are written.
    pub fn table(track: TrackName) -> String {
        if track.is_default() { "[detector]".into() } else { format!("[tracks.{track}]") }
    }

    fn check(&self) -> Result<()> {
        let Self { activate, activate_folder, stop, health_every, .. } = self;
        ensure!(
            stop.is_some() || activate.is_none() && activate_folder.is_none(),
            "set `stop` beside `activate`: it is what turns a rolled-back model off if no fallback loads"
        );
        ensure!(
            activate.is_some() || stop.is_none(),
            "set `activate` beside `stop`: nothing else would start the detector again"
        );
        ensure!(health_every.as_secs() > 0, "`health_every` must be a second or more");
        Ok(())
    }

    /// The command for a hook, if one is set, and its time limit.
    pub fn command(&self, hook: Hook) -> Option<(&CommandLine, Duration)> {
        let (line, limit) = match hook {
            Hook::Check => (&self.check, self.check_limit),
            Hook::Activate => (&self.activate, self.activate_limit),
            Hook::ActivateFolder => (&self.activate_folder, self.activate_limit),
            Hook::Health => (&self.health, self.health_limit),
            Hook::Stop => (&self.stop, self.activate_limit),
            Hook::MaySwitch => (&self.may_switch, self.may_switch_limit),
        };
        Some((line.as_ref()?, limit))
    }
}

impl Default for Detector {
    fn default() -> Self {
        Self {
            check: None,
            activate: None,
            activate_folder: None,
            health: None,
            stop: None,
            may_switch: None,
            // It should only read the boat's state.
            may_switch_limit: Duration::from_secs(10),
            // A guess: room to run a test set on a small computer.
            check_limit: Duration::from_secs(300),
            // A revert has 30 s, and must first verify the model that it returns to.
            activate_limit: Duration::from_secs(20),
            // So that a command that hangs costs one sample.
            health_limit: Duration::from_secs(10),
            health_every: Duration::from_secs(10),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(try_from = "toml::Value", into = "Vec<String>")]
pub struct CommandLine {
    pub program: String,
    pub arguments: Vec<String>,
}

impl CommandLine {
    /// The text that the shell is given, if the command was written as a string.
    pub fn script(&self) -> Option<&str> {
        match &self.arguments[..] {
            [flag, script] if self.program == SHELL && flag == "-c" => Some(script),
            _ => None,
        }
    }
}

/// For a command whose success is taken for proof. The shell runs a blank script, and says that it succeeded.
pub fn non_blank_command<'de, D: serde::Deserializer<'de>>(
    value: D,
) -> Result<Option<CommandLine>, D::Error> {
    let line = CommandLine::deserialize(value)?;
    if line.script().is_some_and(|script| script.trim().is_empty()) {
        return Err(serde::de::Error::custom("the command is blank; write one, or remove this key"));
    }
    Ok(Some(line))
}

impl From<CommandLine> for Vec<String> {
    fn from(line: CommandLine) -> Self {
        [vec![line.program], line.arguments].concat()
    }
}

impl TryFrom<toml::Value> for CommandLine {
    type Error = &'static str;

    fn try_from(value: toml::Value) -> Result<Self, Self::Error> {
        let words = match value {
            // An editor on Windows ends each line of a long script in CR LF, and the shell would take the CR for a letter.
            toml::Value::String(script) => vec![SHELL.into(), "-c".into(), script.replace("\r\n", "\n")],
            list => list.try_into().unwrap_or_default(),
        };
        let (program, arguments) = words.split_first().ok_or(
            "write a shell command as a string, or a program and its arguments as a list of strings",
        )?;
        Ok(Self { program: program.clone(), arguments: arguments.to_vec() })
    }
}

#[derive(Clone, Debug, Default, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Disk {
    versions: Option<usize>,
    deltas: Option<NonZero<usize>>,
    scrub_mb_per_s: Option<NonZero<u32>>,
    releases: Option<usize>,
    audit_volumes: Option<NonZero<u32>>,
}

impl Disk {
    /// A boat and shore have different `defaults`.
    pub fn retention(&self, defaults: Retention) -> Retention {
        let scrub = self.scrub_mb_per_s.and_then(|rate| NonZero::new(u64::from(rate.get()) * 1_000_000));
        Retention {
            versions: self.versions.unwrap_or(defaults.versions),
            deltas: self.deltas.map_or(defaults.deltas, NonZero::get),
            // A limit that is set holds for shore too.
            shelved: self.deltas.map_or(defaults.shelved, |_| 0),
            scrub_bytes_per_second: scrub.unwrap_or(defaults.scrub_bytes_per_second),
            releases: self.releases.unwrap_or(defaults.releases),
            audit_volumes: self.audit_volumes.unwrap_or(defaults.audit_volumes),
        }
    }
}

#[derive(Clone, Debug, Default, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct Web {
    /// Unless it is set, a boat serves nothing and shore uses [`DASHBOARD`].
    pub listen: Option<SocketAddr>,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct Upgrade {
    /// How long a boat goes without a word from shore before it suspects its own program or config.
    #[serde(deserialize_with = "duration")]
    pub look_back_after: Duration,
}

impl Default for Upgrade {
    fn default() -> Self {
        // A boat that is merely out of range then spends under 1% of its time on an older release.
        Self { look_back_after: Duration::from_secs(4 * 3600) }
    }
}

#[derive(Clone, Debug, Default, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct Log {
    pub format: LogFormat,
    pub level: LogLevel,
}

#[derive(Clone, Copy, Debug, Default, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum LogFormat {
    #[default]
    Text,
    Json,
}

#[derive(Clone, Copy, Debug, Default, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum LogLevel {
    Warn,
    #[default]
    Info,
    Debug,
}
