//! Three shores with no radio between them. The test plays their links and their shared log, and can cut either.

use std::{collections::BTreeSet, time::Duration};

use bytes::Bytes;
use driftnet_release::{BoatId, TrackName};
use driftnet_shore::{
    Addressees, FleetView, Membership, Order,
    backhaul::{Head, Input, LEASE, LogReply, LogRequest, Members, Output},
};

use crate::shore_alone::{OPERATOR, ShoreAlone};

pub const FIRST: usize = 0;
pub const WEST: usize = 1;
pub const EAST: usize = 2;
pub const ALL: [usize; 3] = [FIRST, WEST, EAST];
pub const NAMES: [&str; 3] = ["shore", "shore-west", "shore-east"];

#[derive(Clone, Copy, PartialEq)]
pub enum Reach {
    All,
    OnlyLinks,
    OnlyLog,
    Nothing,
    /// The shore does not run.
    Off,
}

pub struct ThreeShores {
    pub shores: [ShoreAlone; 3],
    pub log: SharedLog,
    /// Whether the first shore is still the one that the fleet began with.
    pub has_founder: bool,
    /// This shore sends no digests, like one from before 0.3.0.
    pub outdated: Option<usize>,
    /// A shore that loses the log just as it writes to it, and so never learns whether the write was taken.
    pub loses_its_answer: Option<usize>,
    reach: [Reach; 3],
    links: BTreeSet<(usize, usize)>,
    /// For each shore, those that it has not reached since its start.
    unanswered: [Vec<usize>; 3],
}

#[derive(Clone, Default)]
pub struct SharedLog {
    pub members: Members,
    pub batches_read: usize,
    batches: Vec<Bytes>,
    head: Head,
    /// Who leads, and for how many more seconds.
    lease: Option<(BoatId, u64)>,
}

fn id(shore: usize) -> BoatId {
    if shore == FIRST { BoatId::SHORE } else { BoatId(BoatId::LAST_BOAT.0 + shore as u16) }
}

pub fn hold(seconds: u64) -> Order {
    let boats = Addressees { names: vec!["boat1".into()], labels: Default::default() };
    Order::Hold { boats, length: Duration::from_secs(seconds), on_every_track: true }
}

impl ThreeShores {
    /// The first shore leads.
    pub fn new() -> Self {
        let shores = ALL.map(|_| ShoreAlone::new());
        let mut coast = Self {
            shores,
            log: SharedLog::default(),
            has_founder: true,
            outdated: None,
            loses_its_answer: None,
            reach: [Reach::Off; 3],
            links: BTreeSet::new(),
            unanswered: Default::default(),
        };
        coast.start(FIRST, Reach::All);
        coast.wait(25);
        coast.start(WEST, Reach::All);
        coast.start(EAST, Reach::All);
        coast.wait(25);
        assert_eq!(coast.leader(), Some(FIRST));
        coast
    }

    pub fn start(&mut self, shore: usize, reach: Reach) {
        self.set_reach(shore, Reach::Off);
        self.shores[shore].id = id(shore);
        self.shores[shore].restart_as_member(Membership {
            name: NAMES[shore].into(),
            is_founder: self.has_founder && shore == FIRST,
        });
        self.unanswered[shore] = ALL.into_iter().filter(|&other| other != shore).collect();
        self.set_reach(shore, reach);
    }

    pub fn set_reach(&mut self, shore: usize, reach: Reach) {
        self.reach[shore] = reach;
        for (one, other) in ALL.into_iter().flat_map(|one| ALL.map(|other| (one, other))) {
            let has_links = |it: usize| matches!(self.reach[it], Reach::All | Reach::OnlyLinks);
            match one != other && has_links(one) && has_links(other) {
                true if self.links.insert((one, other)) => self.tell(one, Input::Connected(id(other))),
                false if self.links.remove(&(one, other)) => self.tell(one, Input::Disconnected(id(other))),
                _ => {}
            }
        }
        for one in ALL {
            self.unanswered[one].retain(|&other| !self.links.contains(&(one, other)));
            self.tell(
                one,
                Input::Unanswered(self.unanswered[one].iter().map(|&it| NAMES[it].into()).collect()),
            );
        }
        self.carry();
    }

    pub fn view(&self, shore: usize) -> FleetView {
        self.shores[shore].view()
    }

    pub fn leader(&self) -> Option<usize> {
        ALL.into_iter().find(|&it| self.reach[it] != Reach::Off && self.view(it).shores[0].leads)
    }

    #[track_caller]
    pub fn order(&mut self, at: usize, order: Order) {
        let shore = &mut self.shores[at];
        shore.answers.clear();
        let ticket = shore.node.order_as(shore.time(), TrackName::DEFAULT, order, Some(OPERATOR.into()));
        shore.carry_out();
        self.carry();
        for _ in 0..60 {
            if let Some((_, result)) = self.shores[at].answers.iter().find(|(it, _)| *it == ticket) {
                return assert_eq!(*result, Ok(()));
            }
            self.wait(1);
        }
        panic!("the order got no answer");
    }

    pub fn wait(&mut self, seconds: u64) {
        for _ in 0..seconds {
            self.log.lease = self.log.lease.and_then(|(leader, left)| Some((leader, left.checked_sub(1)?)));
            let now = self.shores.iter().map(ShoreAlone::time).max().unwrap();
            for (shore, reach) in self.shores.iter_mut().zip(self.reach) {
                shore.skip_to(now);
                if reach != Reach::Off {
                    shore.wait(1);
                }
            }
            self.carry();
        }
    }

    /// Carries messages until the shores have no more.
    pub fn carry(&mut self) {
        let mut is_busy = true;
        while std::mem::take(&mut is_busy) {
            for from in ALL {
                while self.reach[from] != Reach::Off
                    && let Some(output) = self.shores[from].node.poll_backhaul()
                {
                    is_busy = true;
                    self.carry_one(from, output);
                }
            }
        }
    }

    fn carry_one(&mut self, from: usize, output: Output) {
        match output {
            Output::Send(_, message)
                if self.outdated == Some(from) && format!("{message:?}").contains("Digest(") => {}
            Output::Send(to, message) => {
                if let Some(to) = ALL.into_iter().find(|&it| id(it) == to && self.links.contains(&(from, it)))
                {
                    self.tell(to, Input::Message(id(from), message));
                }
            }
            Output::Log(request) => {
                if request.append.is_some() && self.loses_its_answer.take_if(|it| *it == from).is_some() {
                    self.log.serve(id(from), request.clone());
                    self.reach[from] = Reach::OnlyLinks;
                }
                let has_log = matches!(self.reach[from], Reach::All | Reach::OnlyLog);
                let reply = has_log.then(|| self.log.serve(id(from), request));
                self.tell(from, Input::Log(reply.ok_or("etcd does not answer".into())));
            }
        }
    }

    fn tell(&mut self, shore: usize, input: Input) {
        if self.reach[shore] != Reach::Off {
            let shore = &mut self.shores[shore];
            shore.node.handle_backhaul(shore.time(), input);
            shore.carry_out();
        }
    }
}

impl SharedLog {
    fn serve(&mut self, shore: BoatId, request: LogRequest) -> LogReply {
        if let Some(batch) = request.append.filter(|_| request.head == self.head) {
            self.head = self.head.after(&batch);
            self.batches.push(batch);
        }
        if request.wants_lead && self.lease.is_none_or(|(leader, _)| leader == shore) {
            self.lease = Some((shore, LEASE.as_secs()));
        }
        let batches =
            Vec::from_iter(self.batches.iter().skip(request.head.length as usize).take(64).cloned());
        self.batches_read += batches.len();
        LogReply {
            head: self.head,
            batches,
            leader: self.lease.map(|(leader, _)| leader),
            members: self.members.clone(),
        }
    }
}
