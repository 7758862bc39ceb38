//! Each host's gate. It runs the shipped logic, and knows only the rests that its station has published.

use driftnet_base::{Rests, Time};
use driftnet_gate::{Closure, Lane};
use rand::RngExt;

use crate::{
    scenario::{Gate, Scenario, Station},
    seed::shifted_dice,
    units::Micros,
};

pub(in crate::radio) struct Gates {
    setting: Gate,
    hosts: Vec<Host>,
}

struct Host {
    gate: driftnet_gate::Gate,
    /// The latest, which may be over.
    closure: Closure,
    is_on: bool,
}

impl Host {
    /// A closure matters only to a message that meets it, so the gate's timer is played late, when one comes.
    fn catch_up(&mut self, now: Micros) {
        while let due = self.gate.poll_timeout()
            && due <= Time(now)
        {
            self.closure = self.gate.poll_closure(due).unwrap_or(self.closure);
        }
    }
}

impl Gates {
    pub fn new(scenario: &Scenario) -> Self {
        let mut seeds = shifted_dice(scenario.seed, "gates", 0);
        let host = |_| Host {
            gate: driftnet_gate::Gate::new(seeds.random()),
            closure: Closure::default(),
            is_on: true,
        };
        Self {
            setting: scenario.radio.other_traffic.gate,
            hosts: scenario.chart.stations().map(host).collect(),
        }
    }

    pub fn publish(&mut self, now: Micros, station: Station, rests: Option<Rests>) {
        let host = &mut self.hosts[station];
        host.catch_up(now);
        host.gate.handle_rests(Time(now), rests.filter(|_| host.is_on));
    }

    pub fn switch(&mut self, now: Micros, station: Station, is_on: bool) {
        self.hosts[station].is_on = is_on;
        if !is_on {
            self.publish(now, station, None);
        }
    }

    pub fn works(&self, station: Station) -> bool {
        self.setting != Gate::None && self.hosts[station].is_on
    }

    /// When a message that comes to the station's host now is handed to its radio.
    pub fn opens(&mut self, now: Micros, station: Station, lane: Lane) -> Micros {
        if matches!((self.setting, lane), (Gate::None, _) | (Gate::Source, Lane::Relayed)) {
            return now;
        }
        self.hosts[station].catch_up(now);
        self.hosts[station].closure.opens(lane).0.max(now)
    }
}
