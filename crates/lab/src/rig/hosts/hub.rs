//! The first host: it passes stamps to the radio model, and gathers the others' results.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
    sync::{Arc, Mutex, mpsc::sync_channel},
    thread,
    time::Instant,
};

use anyhow::{Result, ensure};

use super::{
    Crossings, HUB, Host, Port,
    hub_radio::HubRadio,
    offset::Offset,
    packet::{Ack, Figures, LogLine, Packet, Results},
    port::{BUFFER, Received},
    relay::Relay,
};
use crate::{
    history::Happening,
    rig::{
        clock::{Clock, wall_clock},
        inspector::Finding,
        radio::{Antennas, BACKLOG, Lag, Lateness, Sent},
        threads::lock,
        timers::{HOST_TIMEOUT, POLL_INTERVAL},
        usage::Usage,
    },
    scenario::{RadioSettings, Scenario, Station, Version},
    units::Micros,
};

pub struct Hub {
    pub radio: HubRadio,
    relay: Relay,
    port: Arc<Port>,
    gathered: Arc<Mutex<Gathered>>,
}

#[derive(Default)]
struct Gathered {
    /// Every line so far, so that one that is sent again is not counted twice.
    known: BTreeSet<(Station, Micros, String)>,
    news: Vec<Finding>,
    held: BTreeMap<(Station, Version), f64>,
    away: BTreeSet<Host>,
    figures: BTreeMap<Host, Figures>,
    is_over: bool,
}

impl Hub {
    /// Waits until every host is ready.
    pub fn await_hosts(port: &Port) -> Result<()> {
        let (mut awaited, start, mut buffer) =
            (BTreeSet::from_iter(port.boat_hosts()), Instant::now(), [0; BUFFER]);
        while !awaited.is_empty() {
            ensure!(
                start.elapsed() < HOST_TIMEOUT,
                "hosts {awaited:?} are silent; start `host` on each, with the same scenario, --seed, --set and --hosts"
            );
            port.receive(&mut buffer).map(|received| awaited.remove(&received.host));
        }
        Ok(())
    }

    pub fn start(
        scenario: &Scenario,
        port: Port,
        antennas: Arc<Antennas>,
        clock: Clock,
        tap: impl FnMut(&Sent) + Send + 'static,
    ) -> Result<Self> {
        let (port, gathered, began) = (Arc::new(port), Arc::<Mutex<Gathered>>::default(), wall_clock());
        let (to_radio, stamps) = sync_channel(BACKLOG * port.boat_hosts().len());
        let radio = HubRadio::start(scenario, port.clone(), clock, stamps)?;
        let (ack_port, shared, mut to_radio) = (port.clone(), gathered.clone(), Some(to_radio));
        let models = radio.shared_model();
        let answer = move |Received { host, address, packet }| match packet {
            Packet::Stamps(stamps) => _ = to_radio.as_ref().map(|radio| radio.send(stamps)),
            Packet::Results(results) => {
                let (mut gathered, sent) = (lock(&shared), results.sent);
                gathered.take(host, results);
                // The air falls silent before any host stops listening, so that no frame seems to be lost.
                let is_over = gathered.is_over && to_radio.take().is_none();
                ack_port.send_to(address, &Packet::Ack(Ack { sent, now: clock.now(), began, is_over }));
            }
            Packet::Told { sent, told } => {
                ack_port.send_to(address, &Packet::Readings { sent, readings: told.pass_on(&models) });
            }
            _ => {}
        };
        let relay = Relay::start(port.clone(), antennas, (clock, Offset::default()), tap, answer)?;
        Ok(Self { radio, relay, port, gathered })
    }

    pub fn is_broken(&self) -> bool {
        self.relay.is_broken()
    }

    pub fn take_news(&self) -> Vec<Finding> {
        mem::take(&mut lock(&self.gathered).news)
    }

    pub fn held_share(&self, station: Station, version: Version) -> f64 {
        lock(&self.gathered).held.get(&(station, version)).copied().unwrap_or(0.0)
    }

    /// Says in every further ack that the run is over, and waits for every host's last results.
    pub fn end(&self) {
        lock(&self.gathered).is_over = true;
        let (start, hosts) = (Instant::now(), self.port.boat_hosts().len());
        while lock(&self.gathered).figures.len() < hosts
            && start.elapsed() < HOST_TIMEOUT
            && !self.is_broken()
        {
            thread::sleep(POLL_INTERVAL);
        }
    }

    /// Adds the other hosts' daemons to `usage`.
    pub fn stop(
        self,
        radio: &RadioSettings,
        usage: &mut BTreeMap<Station, Usage>,
    ) -> Result<(Lag, Crossings)> {
        let (own, tally) = (self.relay.stop()?, self.radio.join());
        let Gathered { mut figures, away, .. } = mem::take(&mut *lock(&self.gathered));
        figures.insert(HUB, own);
        let (mut lateness, mut overflowed, mut arrived) = (Lateness::default(), 0, 0);
        for host in figures.values() {
            lateness.merge(&host.lateness);
            usage.extend(&host.usage);
            (overflowed, arrived) = (overflowed + host.overflowed, arrived + host.arrived);
        }
        let missing: Vec<_> = self.port.boat_hosts().filter(|host| !figures.contains_key(host)).collect();
        let p99_ms = |host| figures.get(&host).map(|host| Lag::new(&host.lateness, 0, radio).p99_ms);
        let crossings = Crossings {
            stamps: Lag::new(&tally.lateness, 0, radio),
            p99_ms: (HUB..self.port.boat_hosts().end).map(p99_ms).collect(),
            lost: (away.is_empty() && missing.is_empty())
                .then(|| tally.carried.saturating_sub(arrived) as f64 / tally.carried.max(1) as f64),
            away: away.into_iter().collect(),
            missing,
        };
        Ok((Lag::new(&lateness, overflowed, radio), crossings))
    }
}

impl Gathered {
    fn take(&mut self, host: Host, Results { lines, held, figures, .. }: Results) {
        for LogLine { at, logged, station, event } in lines {
            let happening = serde_json::from_str(&event).expect("every host runs the same program");
            if matches!(
                happening,
                Happening::PowerCut | Happening::Wipe { .. } | Happening::Pause | Happening::Cut
            ) {
                self.away.insert(host);
            }
            if self.known.insert((station, logged, event)) {
                self.news.push((at, station, happening));
            }
        }
        self.held.extend(held);
        self.figures.extend(figures.map(|figures| (host, figures)));
    }
}
