//! What comes back over the control socket, and all that commands, metrics and the dashboard make of it. The first
//! byte chooses who asks. Run it with `-close_fd_mask=3`, since commands print.

use std::{
    fs,
    io::{self, Write},
    os::unix::net::UnixListener,
    sync::{LazyLock, Mutex},
    thread,
};

use clap::Parser;
use driftnet::{Cli, Config, Reply, Snapshots, wire};
use driftnet_node::RadioKind;
use driftnet_release::BoatId;
use driftnet_shore::Order;

use crate::{FLEET, SECOND, control::orders, station::Station};

const COMMANDS: [&str; 11] = [
    "status",
    "status --json",
    "status --boats",
    "status --audit",
    "hold 1m",
    "stage 2 --percent 50",
    "export --records-only /nowhere/export",
    "history",
    "history --at now",
    "history auk --health --csv",
    "deliveries pause 1m",
];

static ANSWER: Mutex<Vec<u8>> = Mutex::new(Vec::new());

/// Of a station that gives every caller the `ANSWER`.
pub(crate) static CONFIG: LazyLock<Config> = LazyLock::new(|| {
    let folder = tempfile::tempdir().unwrap().keep();
    fs::write(folder.join("driftnet.toml"), "[radio]\nkind = 'links'\nrate = '2Mbps'\ninterface = 'lo'")
        .unwrap();
    let config = Config::load(&folder.join("driftnet.toml")).unwrap();
    fs::create_dir(&config.data).unwrap();
    let socket = UnixListener::bind(config.data.join("control.sock")).unwrap();
    thread::spawn(move || {
        for mut caller in socket.incoming().flatten() {
            let _ = io::copy(&mut caller, &mut io::sink());
            let _ = caller.write_all(&ANSWER.lock().unwrap());
        }
    });
    config
});

pub(crate) fn answer_with(reply: Vec<u8>) {
    *ANSWER.lock().unwrap() = [(reply.len() as u32).to_le_bytes().to_vec(), reply].concat();
}

pub fn run(input: &[u8]) {
    let [asker, reply @ ..] = input else { return };
    match asker {
        // The length too is the input's.
        0x80.. => *ANSWER.lock().unwrap() = reply.to_vec(),
        _ => answer_with(reply.to_vec()),
    }
    let Some(command) = COMMANDS.get(usize::from(asker % 12)) else {
        let mut snapshots = Snapshots::new(&CONFIG);
        return (0..2).for_each(|_| snapshots.refresh());
    };
    let config = CONFIG.folder.join("driftnet.toml");
    let words =
        ["driftnet"].into_iter().chain(command.split(' ')).chain(["--config", config.to_str().unwrap()]);
    let _ = Cli::try_parse_from(words).unwrap().run();
}

/// In the middle of a rollout.
fn shore() -> Station {
    let mut shore = Station::new(BoatId::SHORE, RadioKind::Links);
    for order in orders().into_iter().filter(|order| matches!(order, Order::Begin(..) | Order::Pause(_))) {
        shore.meet_a_boat();
        shore.node.order(shore.now, order);
    }
    shore.meet_a_boat();
    shore
}

pub(crate) fn shore_status() -> Vec<u8> {
    let Station { node, now, .. } = shore();
    let (name, status, fleet) = ("shore".into(), node.status(), node.fleet(now));
    without_length(&Reply::Status { name, status, traffic: Default::default(), traffic_by_radio: Vec::new(), sharing: Vec::new(), fleet })
}

fn without_length(reply: &Reply) -> Vec<u8> {
    wire::encode(reply).split_off(4)
}

pub fn seeds() -> Vec<Vec<u8>> {
    let Station { node, now, .. } = shore();
    let records = Reply::Records {
        charter: FLEET.trust.bytes().clone(),
        records: vec![SECOND.records[0].bytes.clone()],
    };
    let others = [records, Reply::Obeyed(node.fleet(now).unwrap()), Reply::Done, Reply::Refused("no".into())];
    let history = Reply::History(Ok(crate::history::answer()));
    let replies = others.iter().chain([&history]).map(without_length).chain([shore_status()]);
    replies.flat_map(|reply| (0..12).map(move |asker| [&[asker], &reply[..]].concat())).collect()
}
