//! What each daemon cost the machine, as the kernel counted it. Its detector commands are not included.

use std::{collections::BTreeMap, fmt};

use procfs::{ProcResult, process::Process};
use serde::{Deserialize, Serialize};

use super::{hosts::Crossings, radio::Lag};
use crate::scenario::{Chart, Station};

/// The part of a report that only real processes have.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RigFigures {
    pub lag: Lag,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub between_hosts: Option<Crossings>,
    /// The median and the worst are taken over the boats, figure by figure. Shores are left out.
    pub median: Usage,
    pub worst: Usage,
    pub daemons: BTreeMap<String, Usage>,
}

/// Over every time that a station's daemon was started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Usage {
    pub peak_rss_bytes: u64,
    pub cpu_s: f64,
    /// How long its protocol thread was ready to run and had no core. A real boat has a machine to itself.
    pub waited_s: f64,
    /// Sent towards the disk, the log included. Always zero on a file system in memory.
    pub written_bytes: u64,
}

impl Usage {
    /// Adds the whole life so far of a process that is about to be killed.
    pub(super) fn add(&mut self, pid: i32) -> ProcResult<()> {
        let process = Process::new(pid)?;
        let stat = process.stat()?;
        self.cpu_s += (stat.utime + stat.stime) as f64 / procfs::ticks_per_second() as f64;
        self.peak_rss_bytes = self.peak_rss_bytes.max(process.status()?.vmhwm.unwrap_or(0) * 1024);
        self.written_bytes += process.io()?.write_bytes;
        self.waited_s += process.schedstat()?.run_delay as f64 / 1e9;
        Ok(())
    }

    /// The `rank`-th smallest of each figure.
    fn ranked(boats: &mut [Self], rank: usize) -> Self {
        Self {
            peak_rss_bytes: boats
                .select_nth_unstable_by_key(rank, |boat| boat.peak_rss_bytes)
                .1
                .peak_rss_bytes,
            cpu_s: boats.select_nth_unstable_by(rank, |a, b| a.cpu_s.total_cmp(&b.cpu_s)).1.cpu_s,
            waited_s: boats.select_nth_unstable_by(rank, |a, b| a.waited_s.total_cmp(&b.waited_s)).1.waited_s,
            written_bytes: boats.select_nth_unstable_by_key(rank, |boat| boat.written_bytes).1.written_bytes,
        }
    }
}

impl RigFigures {
    /// A station that is missing from `usage` counts as having used nothing.
    pub(super) fn new(
        lag: Lag,
        between_hosts: Option<Crossings>,
        chart: &Chart,
        usage: &BTreeMap<Station, Usage>,
    ) -> Self {
        let usage_of = |station| usage.get(&station).copied().unwrap_or_default();
        let daemons =
            chart.stations().map(|station| (chart.name(station).into(), usage_of(station))).collect();
        let mut boats: Vec<_> = chart.boats().map(usage_of).collect();
        let (middle, last) = (boats.len() / 2, boats.len() - 1);
        let (median, worst) = (Usage::ranked(&mut boats, middle), Usage::ranked(&mut boats, last));
        Self { lag, between_hosts, median, worst, daemons }
    }

    /// Why the run does not count, if it does not.
    pub fn complaints(&self, hosts_may_fail: bool) -> impl Iterator<Item = String> {
        let between_hosts = self.between_hosts.iter().flat_map(move |it| it.complaints(hosts_may_fail));
        self.lag.complaint().into_iter().chain(between_hosts)
    }
}

impl fmt::Display for Usage {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (memory, written) = (self.peak_rss_bytes as f64 / 1e6, self.written_bytes as f64 / 1e6);
        write!(f, "{memory:.0} MB of memory, {:.1} s of CPU, {written:.0} MB written", self.cpu_s)
    }
}

impl fmt::Display for RigFigures {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Lag { median_ms, p99_ms, worst_ms, .. } = self.lag;
        write!(f, "median daemon {}; worst {}; ", self.median, self.worst)?;
        write!(f, "radio late by {median_ms:.2} ms (p99 {p99_ms:.2}, worst {worst_ms:.1})")
    }
}
