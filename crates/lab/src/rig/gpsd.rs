//! Stands in for gpsd: a TCP port for each station, which reports its position once a second.

use std::{
    collections::BTreeMap,
    io::{self, Write},
    net::{Ipv4Addr, SocketAddr, TcpListener, TcpStream},
    sync::{Arc, Mutex},
    thread,
    time::{Duration, Instant},
};

use driftnet_node::{Coordinates, Position};

use super::threads::{StopOnDrop, lock, spawn};
use crate::{
    gnss::{FIX_EVERY, Gnss},
    scenario::{Point, Scenario, Station},
};

/// Dropping this ends its thread.
pub struct Gpsd {
    addresses: BTreeMap<Station, SocketAddr>,
    shared: Arc<Mutex<Places>>,
    _stop: StopOnDrop,
}

/// Each station's true position, and its receiver's latest fix.
struct Places {
    points: Vec<Point>,
    fixes: Vec<Option<Position>>,
}

struct GpsdPort {
    station: Station,
    gnss: Gnss,
    listener: TcpListener,
    clients: Vec<TcpStream>,
}

impl Gpsd {
    /// Opens no port if the scenario's stations have no receivers.
    pub fn start(scenario: &Scenario, stations: &[Station]) -> io::Result<Self> {
        let (mut addresses, mut receivers) = (BTreeMap::new(), Vec::new());
        for (station, gnss) in
            stations.iter().filter_map(|&station| Some((station, Gnss::new(scenario, station)?)))
        {
            let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
            listener.set_nonblocking(true)?;
            addresses.insert(station, listener.local_addr()?);
            receivers.push(GpsdPort { station, gnss, listener, clients: Vec::new() });
        }
        let points = scenario.chart.points();
        let shared = Arc::new(Mutex::new(Places { fixes: vec![None; points.len()], points }));
        let stop = StopOnDrop::default();
        let (goes_on, places) = (stop.watch(), shared.clone());
        spawn("gpsd", move || {
            while goes_on() {
                let began = Instant::now();
                receivers.iter_mut().for_each(|receiver| receiver.report(&places));
                thread::sleep(Duration::from_micros(FIX_EVERY).saturating_sub(began.elapsed()));
            }
        })?;
        Ok(Self { addresses, shared, _stop: stop })
    }

    pub fn address(&self, station: Station) -> Option<SocketAddr> {
        self.addresses.get(&station).copied()
    }

    /// Until this is called, the stations are where the chart puts them.
    pub fn place(&self, points: &[Point]) {
        lock(&self.shared).points.copy_from_slice(points);
    }

    /// Returns a function that gives the station's latest fix, for an attacker that has taken its daemon's place.
    pub fn tap(&self, station: Station) -> impl Fn() -> Option<Position> + Send + use<> {
        let shared = self.shared.clone();
        move || lock(&shared).fixes[station]
    }
}

impl GpsdPort {
    fn report(&mut self, places: &Mutex<Places>) {
        let fix = self.gnss.fix(lock(places).points[self.station]);
        lock(places).fixes[self.station] = fix;
        let arrivals = self.listener.incoming().map_while(Result::ok);
        self.clients.extend(arrivals.filter(|client| client.set_nonblocking(true).is_ok()));
        if let Some(Coordinates { latitude, longitude }) = fix.map(|fix| fix.coordinates()) {
            let report = serde_json::json!({ "class": "TPV", "mode": 2, "lat": latitude, "lon": longitude });
            let line = format!("{report}\r\n");
            // A daemon that has died, or has long been paused, is hung up on.
            self.clients.retain_mut(|client| client.write_all(line.as_bytes()).is_ok());
        }
    }
}
