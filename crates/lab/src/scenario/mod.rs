//! A scenario: a fleet, a radio, and what happens to them. `docs/internals/scenarios.md` is the contract.

mod chart;
mod event;
mod file;
mod other_traffic;
mod positions;
mod radios;
mod selector;
mod tracks;

use std::{collections::BTreeMap, num::NonZero, path::PathBuf};

use driftnet_node::{Retention, transfer};
use driftnet_release::TrackName;
use rand::RngExt;
use serde::Deserialize;

pub use chart::{Chart, Place, Point, SHORE, Station};
pub use driftnet_node::{RadioKind, RadioNumber};
pub use event::{Action, DiskFault, Event, HoldBack, Publish, Rot, Site, Trigger, When};
pub use file::Override;
pub use other_traffic::{Gate, OtherTrafficSettings, Pattern};
pub(crate) use radios::setups;
pub use selector::{Boats, Selector};
pub use tracks::TrackSettings;

use crate::{
    radio::HEADERS,
    seed::Dice,
    units::{BitRate, ByteRate, MILLISECOND, MINUTE, Micros, SECOND, Share, Size, Span},
};

/// A model's number, as scenarios, histories and reports write it.
pub type Version = u32;

/// The version that every boat is installed with.
pub const FACTORY: Version = 1;

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Scenario {
    #[serde(default = "default_seed")]
    pub seed: u64,
    #[serde(default = "default_warm_up")]
    pub warm_up: Span,
    /// Counted from time zero, which is the end of the warm-up.
    pub limit: Span,
    /// How long the fleet must stay settled for the run to end before its limit.
    #[serde(default = "default_settled_for")]
    pub settled_for: Span,
    /// In `sim`: captured boats' frames are heard, and mean nothing. That tells their noise from their lies.
    #[serde(default)]
    pub noise_only: bool,
    /// In `rig --hosts`: whole machines will be made to fail. Otherwise one that is away fails the run.
    #[serde(default)]
    pub hosts_may_fail: bool,
    pub fleet: FleetSettings,
    #[serde(default)]
    pub radio: RadioSettings,
    /// The further radios.
    #[serde(default, deserialize_with = "radios::numbered")]
    pub radios: BTreeMap<RadioNumber, RadioSettings>,
    #[serde(default)]
    pub backhaul: BackhaulSettings,
    /// Every station's `[transfer]` table.
    #[serde(default)]
    pub transfer: transfer::Config,
    #[serde(default, rename = "event")]
    pub events: Vec<Event>,
    #[serde(default)]
    pub expect: Expect,
    /// What `fleet.positions` holds.
    #[serde(skip)]
    pub chart: Chart,
}

impl Scenario {
    /// The shores and then the gateways, or nothing if one shore is all that there is.
    pub fn on_backhaul(&self) -> Vec<Station> {
        let is_gateway =
            |&boat: &Station| self.backhaul.gateways.iter().any(|name| name == self.chart.name(boat));
        let stations = Vec::from_iter(self.chart.shores().chain(self.chart.boats().filter(is_gateway)));
        if stations.len() > 1 { stations } else { Vec::new() }
    }

    /// The sum of the `delta` sizes: one copy, when the air is counted.
    pub fn total_delta(&self) -> u64 {
        self.releases().map(|release| release.delta.0).sum()
    }

    /// In file order.
    pub fn releases(&self) -> impl Iterator<Item = &Publish> {
        self.events.iter().filter_map(|event| match &event.action {
            Action::Publish(release) => Some(release),
            _ => None,
        })
    }

    /// How long the fleet must stay settled for the run to end. A sickness must have time to show.
    pub fn settling_time(&self) -> Micros {
        let delays = self.releases().filter_map(|release| release.sick_after);
        self.settled_for.0 + delays.map(|delay| delay.0).max().unwrap_or(0)
    }
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FleetSettings {
    pub positions: PathBuf,
    pub model: Size,
    #[serde(default)]
    pub tracks: BTreeMap<TrackName, TrackSettings>,
    #[serde(default = "default_disk")]
    pub disk: ByteRate,
    /// For the store's jobs, in place of `disk`.
    pub shared_disk: Option<SharedDisk>,
    #[serde(default = "default_clock_ppm")]
    pub clock_ppm: f64,
    /// Ranges an hour.
    #[serde(default)]
    pub drift: f64,
    /// Whether each station is told its own position.
    #[serde(default = "default_gnss")]
    pub gnss: bool,
    /// The processor time that decoding a megabyte takes.
    #[serde(default = "no_time")]
    pub decode: Span,
    /// And encoding one.
    #[serde(default = "no_time")]
    pub encode: Span,
    /// How often each boat runs its `health` command.
    #[serde(default = "default_sample_every")]
    pub sample_every: Span,
    /// Whether a simulated shore's wall clock runs on through a restart. Otherwise it reads zero at each start.
    #[serde(default)]
    pub shore_keeps_time: bool,
    /// The standard deviation of the fixed offsets in the boats' scores.
    #[serde(default)]
    pub score_spread: f64,
    #[serde(default)]
    pub keep: Keep,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct BackhaulSettings {
    /// Of each station, each way.
    pub rate: BitRate,
    pub latency: Span,
    /// The names of the boats that are on the backhaul too.
    pub gateways: Vec<String>,
    pub fades: Option<Fades>,
    /// The names of pairs of stations that cannot connect to each other.
    pub unlinked: Vec<[String; 2]>,
}

/// Every gateway's link works for one span and is dead for the other, in turn, throughout the run.
#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Fades {
    pub up: Span,
    pub down: Span,
}

impl Default for BackhaulSettings {
    fn default() -> Self {
        Self {
            rate: BitRate(20_000_000),
            latency: Span(50 * MILLISECOND),
            gateways: Vec::new(),
            fades: None,
            unlinked: Vec::new(),
        }
    }
}

/// One disk, of which each job that is running gets an equal share.
#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SharedDisk {
    pub read: ByteRate,
    pub write: ByteRate,
}

/// What each station keeps on its disk, where that is not the default.
#[derive(Clone, Copy, Debug, Default, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Keep {
    pub deltas: Option<NonZero<usize>>,
}

impl Keep {
    pub fn deltas(self) -> usize {
        self.deltas.map_or(Retention::BOAT.deltas, usize::from)
    }
}

fn default_seed() -> u64 {
    1
}

fn default_warm_up() -> Span {
    Span(2 * MINUTE)
}

fn default_settled_for() -> Span {
    Span(MINUTE)
}

fn default_sample_every() -> Span {
    Span(10 * SECOND)
}

fn default_gnss() -> bool {
    true
}

fn no_time() -> Span {
    Span(0)
}

fn default_disk() -> ByteRate {
    ByteRate(100_000_000)
}

fn default_clock_ppm() -> f64 {
    50.0
}

#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct RadioSettings {
    #[serde(skip)]
    pub number: RadioNumber,
    /// In ranges of the first radio. Only a further radio has this, or `boats`.
    pub range: Option<f64>,
    /// The boats that carry it, if not all do.
    pub boats: Option<Boats>,
    pub kind: RadioKind,
    pub rate: BitRate,
    pub nominal_rate: Option<BitRate>,
    /// The cap that boats are told.
    pub share: Option<Share>,
    /// In the simulator, the stations with these names are not told it.
    pub uncapped: Vec<String>,
    /// Stations that make no room for other traffic, and pass on no word of it.
    pub unyielding: Vec<String>,
    pub loss: Share,
    pub loss_spread: Share,
    pub loss_burst: Span,
    pub latency: Span,
    pub jitter: Span,
    pub corrupt: Share,
    pub sense: f64,
    /// A lone sender out of range spoils a frame if it is less than this many times as far off as the frame's own.
    pub interference: f64,
    pub propagation: Propagation,
    /// Decibels either way, of each pair's fixed factor on its power.
    pub shadowing: f64,
    pub preamble: Span,
    pub window: u64,
    pub other_traffic: OtherTrafficSettings,
}

/// How a channel decides who hears and senses a frame.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Propagation {
    /// By whether they are within a distance of its sender.
    Disc,
    /// By its power against that of all other senders.
    Physical,
}

impl RadioSettings {
    /// All that a boat is told of it.
    pub fn as_told(&self) -> driftnet_node::Radio {
        let share = self.share.map_or(1.0, |share| share.0);
        driftnet_node::Radio { kind: self.kind, bits_per_second: self.nominal_rate().0, share }
    }

    /// How long a datagram truly holds the air.
    pub fn airtime(&self, length: usize) -> Micros {
        self.bare_airtime(length + HEADERS)
    }

    /// The same for a frame that has no IP and UDP headers.
    pub fn bare_airtime(&self, bytes: usize) -> Micros {
        self.preamble.0 + (bytes as u64 * 8 * SECOND).div_ceil(self.rate.0)
    }

    /// How long after a frame has left the air its receivers get it.
    pub fn delay(&self, dice: &mut Dice) -> Micros {
        self.latency.0 + dice.random_range(0..=self.jitter.0)
    }

    /// The rate that boats are told, which need not be the true one.
    pub fn nominal_rate(&self) -> BitRate {
        self.nominal_rate.unwrap_or(self.rate)
    }
}

impl Default for RadioSettings {
    fn default() -> Self {
        Self {
            number: RadioNumber::FIRST,
            range: None,
            boats: None,
            kind: RadioKind::Channel,
            rate: BitRate(2_000_000),
            nominal_rate: None,
            share: None,
            uncapped: Vec::new(),
            unyielding: Vec::new(),
            loss: Share(0.2),
            loss_spread: Share(0.0),
            loss_burst: Span(0),
            latency: Span(20 * MILLISECOND),
            jitter: Span(10 * MILLISECOND),
            corrupt: Share(0.0),
            sense: 1.0,
            interference: 0.0,
            propagation: Propagation::Disc,
            shadowing: 0.0,
            preamble: Span(100),
            window: 16,
            other_traffic: OtherTrafficSettings::default(),
        }
    }
}

/// What must be true of the honest boats that are up at the end.
#[derive(Clone, Debug, Default, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Expect {
    #[serde(default, deserialize_with = "tracks::one_or_more")]
    pub running: Vec<Version>,
    pub delivered_within: Option<Deadline>,
    pub running_within: Option<Deadline>,
    pub rollout_within: Option<Deadline>,
    pub sick_for_at_most: Option<Span>,
    pub ever_ran_at_most: Option<Exposure>,
    pub rolled_back: Option<Vec<Version>>,
    pub rollback_heard_within: Option<Span>,
    pub settled_within: Option<Span>,
    pub copies_per_link: Option<f64>,
    pub busiest_link: Option<f64>,
    pub copies_sent_per_boat: Option<f64>,
    pub other_traffic_loss_at_most: Option<Share>,
    pub other_traffic_delay_at_most: Option<Span>,
    pub other_traffic_worst_loss_at_most: Option<Share>,
}

#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Deadline {
    pub version: Version,
    pub time: Span,
}

#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Exposure {
    pub version: Version,
    pub boats: usize,
}
