//! The simulator's driver for [`driftnet_shore::backhaul`]: connections with a rate and a latency, and the way to the log.
//!
//! No fault closes a connection politely. Its messages are lost, and each end learns of that from the silence.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use driftnet_release::BoatId;
use driftnet_shore::backhaul::{Input, LogReply, LogRequest, Message, Output, SILENCE_LIMIT};

use super::shared_log::SharedLog;
use crate::{
    history::Life,
    scenario::{BackhaulSettings, Fades, Scenario, Station},
    units::{Micros, SECOND},
};

/// The daemon dials once a second, and gives etcd three seconds to answer.
const DIAL_INTERVAL: Micros = SECOND;
const LOG_TIMEOUT: Micros = 3 * SECOND;
/// The bytes that TLS, TCP and IP add to each packet, and the most that a packet carries.
const HEADERS: u64 = 78;
const PAYLOAD: u64 = 1422;

pub(super) struct Backhaul {
    settings: BackhaulSettings,
    ports: BTreeMap<Station, Endpoint>,
    /// Each direction of each pair that can connect, by sender and receiver.
    links: BTreeMap<(Station, Station), Direction>,
    is_fading: bool,
    log: SharedLog,
    /// By time, and then in the order of planning.
    planned: BTreeMap<(Micros, u64), Step>,
    plans: u64,
}

struct Endpoint {
    id: BoatId,
    life: Life,
    /// Counts the daemon's ends, so that no answer reaches a later daemon than the one that asked.
    run: u32,
    /// Stations reach each other only if these are equal.
    side: usize,
    sends_until: Micros,
    receives_until: Micros,
}

#[derive(Default)]
struct Direction {
    is_possible: bool,
    is_open: bool,
    /// Counts the changes of `is_possible`. A change cancels whatever was planned before it.
    era: u32,
    /// The messages that wait to be sent, by their priority.
    queues: [VecDeque<Message>; 3],
    is_sending: bool,
}

enum Step {
    Deliver {
        from: Station,
        to: Station,
        era: u32,
        input: Input,
    },
    /// The connection is free for its next message.
    Sent {
        from: Station,
        to: Station,
        era: u32,
    },
    /// The gateways' links fade, or come back.
    Fade,
    Ask {
        shore: Station,
        run: u32,
        request: LogRequest,
    },
    Answer {
        shore: Station,
        run: u32,
        reply: Option<LogReply>,
    },
}

impl Backhaul {
    pub fn new(scenario: &Scenario) -> Self {
        let (chart, stations) = (&scenario.chart, scenario.on_backhaul());
        let port =
            |id| Endpoint { id, life: Life::Awake, run: 0, side: 0, sends_until: 0, receives_until: 0 };
        let pairs = stations.iter().flat_map(|&from| stations.iter().map(move |&to| (from, to)));
        let pairs = pairs.filter(|&(from, to)| from != to && (chart.is_shore(from) || chart.is_shore(to)));
        let is_among = |pair: &[String; 2], station| pair.iter().any(|name| name == chart.name(station));
        let unlinked = &scenario.backhaul.unlinked;
        let pairs =
            pairs.filter(|&(from, to)| !unlinked.iter().any(|it| is_among(it, from) && is_among(it, to)));
        let mut backhaul = Self {
            settings: scenario.backhaul.clone(),
            ports: stations.iter().map(|&station| (station, port(chart.id(station)))).collect(),
            links: pairs.map(|pair| (pair, Direction::default())).collect(),
            is_fading: false,
            log: SharedLog::new(chart.shores()),
            planned: BTreeMap::new(),
            plans: 0,
        };
        backhaul.rewire(0);
        if let Some(fades) = backhaul.settings.fades {
            backhaul.plan(fades.up.0, Step::Fade);
        }
        backhaul
    }

    pub fn set_life(&mut self, now: Micros, station: Station, life: Life) {
        let Some(port) = self.ports.get_mut(&station) else { return };
        port.life = life;
        port.run += u32::from(!life.is_up());
        self.rewire(now);
    }

    pub fn set_side(&mut self, now: Micros, stations: &[Station], side: usize) {
        self.ports.iter_mut().filter(|(at, _)| stations.contains(at)).for_each(|(_, port)| port.side = side);
        self.rewire(now);
    }

    /// Call while the station is down.
    pub fn lose_disk(&mut self, station: Station) {
        if self.ports.get(&station).is_some_and(|port| port.id.is_shore()) {
            self.log.lose_disk(station);
        }
    }

    pub fn send(&mut self, now: Micros, from: Station, output: Output) {
        match output {
            Output::Send(to, message) => self.carry(now, from, to, message),
            Output::Log(request) => {
                let step = Step::Ask { shore: from, run: self.ports[&from].run, request };
                self.plan(now + self.round_trip(), step);
            }
        }
    }

    pub fn next_change(&self) -> Option<Micros> {
        self.planned.first_key_value().map(|(&(at, _), _)| at)
    }

    /// The next input that has reached a station by `now`.
    pub fn poll(&mut self, now: Micros) -> Option<(Station, Input)> {
        loop {
            let ((at, _), step) =
                self.planned.first_entry().filter(|first| first.key().0 <= now)?.remove_entry();
            if let arrival @ Some(_) = self.take(at, step) {
                return arrival;
            }
        }
    }

    fn take(&mut self, now: Micros, step: Step) -> Option<(Station, Input)> {
        match step {
            Step::Deliver { from, to, era, input } => {
                let back = self.links.get_mut(&(to, from)).filter(|link| link.era == era)?;
                back.is_open |= matches!(input, Input::Connected(_));
                return Some((to, input));
            }
            Step::Sent { from, to, era } if self.links[&(from, to)].era == era => {
                self.send_next(now, from, to)
            }
            Step::Sent { .. } => {}
            Step::Fade => {
                let Fades { up, down } = self.settings.fades?;
                self.is_fading = !self.is_fading;
                self.plan(now + if self.is_fading { down.0 } else { up.0 }.max(DIAL_INTERVAL), Step::Fade);
                self.rewire(now);
            }
            Step::Ask { shore, run, .. } | Step::Answer { shore, run, reply: Some(_) }
                if !self.log.serves(now, shore) =>
            {
                self.plan(now + LOG_TIMEOUT, Step::Answer { shore, run, reply: None });
            }
            Step::Ask { shore, run, request } => {
                let reply = Some(self.log.carry_out(now, self.ports[&shore].id, request));
                self.plan(now + self.round_trip(), Step::Answer { shore, run, reply });
            }
            Step::Answer { shore, run, reply } => {
                let reply = reply.ok_or_else(|| "no majority of the log's members answers".into());
                return (run == self.ports[&shore].run).then_some((shore, Input::Log(reply)));
            }
        }
        None
    }

    fn carry(&mut self, now: Micros, from: Station, to: BoatId, message: Message) {
        let (&to, _) =
            self.ports.iter().find(|(_, port)| port.id == to).expect("a station sends only to its peers");
        let Some(link) = self.links.get_mut(&(from, to)).filter(|link| link.is_open) else { return };
        link.queues[message.priority() as usize].push_back(message);
        if !link.is_sending {
            self.send_next(now, from, to);
        }
    }

    /// A station's connections take turns on its line, a message at a time.
    fn send_next(&mut self, now: Micros, from: Station, to: Station) {
        let link = self.links.get_mut(&(from, to)).expect("only a link has messages");
        let (next, era) = (link.queues.iter_mut().find_map(VecDeque::pop_front), link.era);
        link.is_sending = next.is_some();
        let Some(message) = next else { return };
        let size = postcard::experimental::serialized_size(&message).expect("a message is plain data") as u64;
        let takes = (size + size.div_ceil(PAYLOAD) * HEADERS) * 8 * SECOND / self.settings.rate.0;
        let mut occupy = |station, line: fn(&mut Endpoint) -> &mut Micros| {
            let until = line(self.ports.get_mut(&station).expect("a link joins two ports"));
            *until = now.max(*until) + takes;
            *until
        };
        let sent_at =
            occupy(from, |port| &mut port.sends_until).max(occupy(to, |port| &mut port.receives_until));
        let input = Input::Message(self.ports[&from].id, message);
        self.plan(sent_at, Step::Sent { from, to, era });
        self.plan(sent_at + self.settings.latency.0, Step::Deliver { from, to, era, input });
    }

    /// Opens and breaks connections after a fault, and finds the log's majority.
    fn rewire(&mut self, now: Micros) {
        let (mut news, handshake) = (Vec::new(), 3 * self.round_trip());
        for (&(from, to), link) in &mut self.links {
            let (one, other) = (&self.ports[&from], &self.ports[&to]);
            let has_faded = self.is_fading && !(one.id.is_shore() && other.id.is_shore());
            let is_possible =
                one.life == Life::Awake && other.life == Life::Awake && one.side == other.side && !has_faded;
            if is_possible != link.is_possible {
                *link = Direction { is_possible, era: link.era + 1, ..Direction::default() };
                let (after, input) = match is_possible {
                    true => (DIAL_INTERVAL + handshake, Input::Connected(one.id)),
                    false => (SILENCE_LIMIT.as_micros() as Micros, Input::Disconnected(one.id)),
                };
                news.push((now + after, Step::Deliver { from, to, era: link.era, input }));
            }
        }
        news.into_iter().for_each(|(at, step)| self.plan(at, step));
        let mut groups = BTreeMap::<_, BTreeSet<_>>::new();
        for (&shore, port) in
            self.ports.iter().filter(|(_, port)| port.id.is_shore() && port.life == Life::Awake)
        {
            groups.entry(port.side).or_default().insert(shore);
        }
        self.log.regroup(now, groups.into_values().max_by_key(BTreeSet::len).unwrap_or_default());
    }

    fn round_trip(&self) -> Micros {
        2 * self.settings.latency.0
    }

    fn plan(&mut self, at: Micros, step: Step) {
        self.plans += 1;
        self.planned.insert((at, self.plans), step);
    }
}
