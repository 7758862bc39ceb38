//! A real etcd member beside each shore. It is killed, paused and cut off together with its shore.
//!
//! A thread plays the operator of docs/shores.md. It removes a member whose disk was lost or put back and adds it again
//! empty, and founds a new cluster on a survivor if that has happened to most of them.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    net::SocketAddr,
    path::PathBuf,
    process::{Child, Command, Stdio},
    sync::{
        Arc, Mutex,
        atomic::{AtomicBool, Ordering},
    },
    thread,
    time::Instant,
};

use anyhow::{Context, Result, ensure};
use driftnet::Group;
use nix::{
    sys::signal::{Signal, kill},
    unistd::Pid,
};
use procfs::{
    net::TcpNetEntry,
    process::{FDTarget, Process},
};

use super::{
    operator::Operator,
    shared_look::SharedLook,
    threads::{lock, spawn},
    timers::{ETCD_RETRY_INTERVAL, ETCD_START_TIMEOUT},
    wires::{ReservedPort, Wires},
};
use crate::{history::Life, scenario::Station};

/// A member's data folder, in its shore's folder.
pub const DATA: &str = "etcd";

pub struct Etcd {
    members: BTreeMap<Station, EtcdMember>,
    state: Mutex<BTreeMap<Station, MemberState>>,
    /// The cluster has been founded again, and most members have yet to rejoin.
    is_regrowing: AtomicBool,
    kills_before_forcing: AtomicBool,
    sockets: SharedLook<Vec<TcpNetEntry>>,
    wires: Arc<Wires>,
    group: Group,
}

struct EtcdMember {
    name: String,
    /// The shore's folder.
    folder: PathBuf,
    client: ReservedPort,
    peer: ReservedPort,
}

#[derive(Default)]
struct MemberState {
    life: Life,
    process: Option<Child>,
    /// The member's data is gone, and the others do not know that yet.
    is_stale: bool,
    /// Further options for its next start, which override the usual ones.
    options: Vec<String>,
}

impl Etcd {
    /// Prepares a member for each shore, and starts none.
    pub fn new(operator: &Operator, wires: &Arc<Wires>) -> Result<Arc<Self>> {
        for (program, argument) in [("etcd", "--version"), ("etcdctl", "version")] {
            Command::new(program).arg(argument).output().with_context(|| {
                format!("several shores need {program}; on Debian, install etcd-server and etcd-client")
            })?;
        }
        let member = |shore| {
            let (name, folder) = (operator.chart.name(shore).into(), operator.folder(shore));
            Ok((shore, EtcdMember { name, folder, client: ReservedPort::new()?, peer: ReservedPort::new()? }))
        };
        let etcd = Arc::new(Self {
            members: operator.chart.shores().map(member).collect::<Result<_>>()?,
            state: Mutex::new(operator.chart.shores().map(|shore| (shore, MemberState::default())).collect()),
            is_regrowing: AtomicBool::new(false),
            kills_before_forcing: AtomicBool::new(false),
            sockets: SharedLook::default(),
            wires: wires.clone(),
            group: Group::new()?,
        });
        for (&shore, member) in &etcd.members {
            let etcd = Arc::downgrade(&etcd);
            wires
                .relay(&member.peer, (shore, member.peer.inner), move |from| etcd.upgrade()?.caller(from))?;
        }
        let weak = Arc::downgrade(&etcd);
        spawn("etcd", move || {
            // A repair that fails, as it does without a majority, is tried again.
            while weak.upgrade().map(|etcd| etcd.repair()).is_some() {
                thread::sleep(ETCD_RETRY_INTERVAL);
            }
        })?;
        Ok(etcd)
    }

    /// Starts the members and waits until each serves, so that etcd's first start is no part of the scenario.
    pub fn found(&self) -> Result<()> {
        self.members.keys().try_for_each(|&shore| self.set_life(shore, Life::Awake))?;
        let start = Instant::now();
        for member in self.members.values() {
            while let Err(error) = member.etcdctl(&["endpoint", "health"]) {
                ensure!(
                    start.elapsed() < ETCD_START_TIMEOUT,
                    "the etcd member of {} does not start: {error:#}",
                    member.name
                );
                thread::sleep(ETCD_RETRY_INTERVAL);
            }
        }
        Ok(())
    }

    /// Where a shore reaches its own member.
    pub fn address(&self, shore: Station) -> SocketAddr {
        self.members[&shore].client.inner
    }

    pub fn set_life(&self, shore: Station, life: Life) -> Result<()> {
        let mut all = lock(&self.state);
        let Some(state) = all.get_mut(&shore) else { return Ok(()) };
        state.life = life;
        self.enforce(shore, state)
    }

    pub fn kill_before_forcing(&self) {
        self.kills_before_forcing.store(true, Ordering::Relaxed);
    }

    pub fn lose_disk(&self, shore: Station) {
        lock(&self.state).get_mut(&shore).into_iter().for_each(|state| self.erase(shore, state));
    }

    fn erase(&self, shore: Station, state: &mut MemberState) {
        state.end();
        state.is_stale = true;
        // The member may never have run. A folder that is a volume is emptied, and then cannot be removed.
        let _ = fs::remove_dir_all(self.members[&shore].folder.join(DATA));
    }

    /// Brings the member's process into line with its state.
    fn enforce(&self, shore: Station, state: &mut MemberState) -> Result<()> {
        match (&state.process, state.life) {
            (None, Life::Awake) if !state.is_stale => {
                state.process = Some(self.start(shore, &state.options)?)
            }
            (Some(child), Life::Awake) => kill(Pid::from_raw(child.id() as i32), Signal::SIGCONT)?,
            (Some(child), Life::Paused) => kill(Pid::from_raw(child.id() as i32), Signal::SIGSTOP)?,
            _ => state.end(),
        }
        Ok(())
    }

    fn start(&self, shore: Station, options: &[String]) -> Result<Child> {
        let EtcdMember { name, folder, client, peer } = &self.members[&shore];
        let cluster = Vec::from_iter(self.members.values().map(EtcdMember::entry));
        let mut etcd = Command::new("etcd");
        etcd.args(["--name", name, "--data-dir", DATA, "--logger", "zap"])
            .args(["--pre-vote", "--max-request-bytes=10485760"])
            .args(["--initial-cluster", &cluster.join(",")])
            .args(options)
            .arg(format!("--initial-advertise-peer-urls=https://{}", peer.outer))
            .arg(format!("--listen-peer-urls=https://{}", peer.inner))
            .args(
                ["listen", "advertise"].map(|verb| format!("--{verb}-client-urls=https://{}", client.inner)),
            );
        for prefix in ["--", "--peer-"] {
            let tls = [
                "cert-file=identity/etcd.pem",
                "key-file=identity/etcd.key",
                "trusted-ca-file=identity/etcd-ca.pem",
                "client-cert-auth",
            ];
            etcd.args(tls.map(|flag| format!("{prefix}{flag}")));
        }
        let log = File::options().create(true).append(true).open(folder.join("etcd.log"))?;
        Ok(self
            .group
            .spawn(etcd.current_dir(folder).stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log))?)
    }

    fn repair(&self) -> Result<()> {
        let mut all = lock(&self.state);
        let (needed, sound) = (all.len() / 2 + 1, all.values().filter(|it| !it.is_stale).count());
        let awake = all.iter().filter(|(_, it)| it.life == Life::Awake).map(|(&shore, _)| shore);
        let (stale, running): (Vec<_>, Vec<_>) = awake.partition(|shore| all[shore].is_stale);
        let is_short = sound < needed;
        let is_regrowing = self.is_regrowing.fetch_and(is_short && sound > 0, Ordering::Relaxed);
        if is_short && !is_regrowing && stale.len() + running.len() >= needed {
            return self.refound(&mut all, *running.first().unwrap_or(&stale[0]));
        }
        drop(all);
        let Some(&shore) = stale.first() else { return Ok(()) };
        let sponsor =
            running.into_iter().find(|&other| self.wires.join(shore, other)).context("it is cut off")?;
        let cluster = self.add_again(&self.members[&shore], &self.members[&sponsor])?;
        let mut all = lock(&self.state);
        let state = all.get_mut(&shore).expect("every shore has a member");
        state.is_stale = false;
        state.options =
            vec![format!("--initial-cluster={cluster}"), "--initial-cluster-state=existing".into()];
        self.enforce(shore, state)
    }

    /// Makes a cluster of one member, with whatever data that has. The others then join it as stale members do.
    fn refound(&self, all: &mut BTreeMap<Station, MemberState>, founder: Station) -> Result<()> {
        all.iter_mut()
            .filter(|(shore, _)| **shore != founder)
            .for_each(|(&shore, state)| self.erase(shore, state));
        let state = all.get_mut(&founder).expect("every shore has a member");
        if self.kills_before_forcing.load(Ordering::Relaxed) {
            state.end();
        } else {
            state.stop_cleanly();
        }
        state.is_stale = false;
        state.options = vec![
            format!("--initial-cluster={}", self.members[&founder].entry()),
            "--force-new-cluster".into(),
        ];
        self.enforce(founder, state)?;
        state.options.pop();
        self.is_regrowing.store(true, Ordering::Relaxed);
        Ok(())
    }

    /// Returns the members that the cluster then has, as etcd's `--initial-cluster` takes them.
    fn add_again(&self, member: &EtcdMember, sponsor: &EtcdMember) -> Result<String> {
        let url = format!("https://{}", member.peer.outer);
        let list = sponsor.etcdctl(&["member", "list"])?;
        let row = list.lines().find(|row| row.split(", ").any(|cell| cell == url));
        if let Some((id, _)) = row.and_then(|row| row.split_once(',')) {
            sponsor.etcdctl(&["member", "remove", id])?;
        }
        let added = sponsor.etcdctl(&["member", "add", &member.name, "--peer-urls", &url])?;
        let cluster = added.lines().find_map(|line| line.strip_prefix("ETCD_INITIAL_CLUSTER="));
        Ok(cluster.context("etcdctl did not list the members")?.trim_matches('"').into())
    }

    /// The member that owns the socket at this address. All members dial the same address of a peer, so nothing else tells.
    fn caller(&self, address: SocketAddr) -> Option<Station> {
        let all = self.sockets.fresh(|| procfs::net::tcp().unwrap_or_default());
        let sockets = all.iter().filter(|socket| socket.local_address == address);
        let sockets = Vec::from_iter(sockets.map(|socket| FDTarget::Socket(socket.inode)));
        let owns = |child: &Child| {
            let files = Process::new(child.id() as i32).and_then(|process| process.fd());
            files.into_iter().flatten().flatten().any(|file| sockets.contains(&file.target))
        };
        lock(&self.state)
            .iter()
            .find(|(_, state)| state.process.as_ref().is_some_and(owns))
            .map(|(&shore, _)| shore)
    }
}

impl EtcdMember {
    fn entry(&self) -> String {
        format!("{}=https://{}", self.name, self.peer.outer)
    }

    fn etcdctl(&self, arguments: &[&str]) -> Result<String> {
        let mut etcdctl = Command::new("etcdctl");
        etcdctl.args([
            "--cacert=identity/etcd-ca.pem",
            "--cert=identity/etcd.pem",
            "--key=identity/etcd.key",
        ]);
        etcdctl.arg(format!("--endpoints=https://{}", self.client.inner)).args(arguments);
        let output = etcdctl.current_dir(&self.folder).output()?;
        ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        Ok(String::from_utf8(output.stdout)?)
    }
}

impl MemberState {
    /// A member that is killed has not noted that its last write was committed. Forcing then drops that write from the log
    /// that new members get, and leaves it in the member's own keys, so the members disagree for good.
    fn stop_cleanly(&mut self) {
        if let Some(mut child) = self.process.take() {
            let _ = kill(Pid::from_raw(child.id() as i32), Signal::SIGTERM);
            let _ = child.wait();
        }
    }

    fn end(&mut self) {
        // These fail only if the process has ended already.
        self.process.take().into_iter().for_each(|mut child| _ = child.kill().and_then(|()| child.wait()));
    }
}
