//! Three shores, each with its own etcd member, and a boat in range of the first two. The first member can be cut off.

use std::{
    fs::File,
    io::{Read, Write},
    net::{Shutdown, SocketAddrV4, TcpListener, TcpStream},
    process::Command,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    thread,
};

use crate::{harbour::Harbour, several_shores_share_one_log::etcd_address};

const SHORES: [&str; 3] = ["shore", "shore-west", "shore-east"];

pub struct ThreeShores {
    pub harbour: Harbour,
    is_cut: Arc<AtomicBool>,
}

/// Where a member serves its shore, where the other members dial it, and where it really listens for them.
fn addresses(harbour: &Harbour, member: usize) -> [SocketAddrV4; 3] {
    [0, 1, 2].map(|place| etcd_address(harbour, 3 * member as u16 + place))
}

impl ThreeShores {
    pub fn running() -> Self {
        let mut harbour = Harbour::empty(&["auk", SHORES[1], SHORES[2]]);
        harbour.write_model(1);
        harbour.ok("new-fleet fleet --model model1");
        harbour.ok("enrol --fleet fleet --out . auk");
        harbour.configure("auk", "");
        let (host, is_cut) = (*harbour.address("shore").ip(), Arc::<AtomicBool>::default());
        harbour.ok(&format!("certify --fleet fleet --host {host} --out etcd"));
        let backhaul = SHORES.map(|shore| harbour.address(shore).to_string());
        for (member, name) in SHORES.into_iter().enumerate() {
            let [client, outer, inner] = addresses(&harbour, member);
            harbour.ok(&format!("new-shore --fleet fleet --name {name} --out {name}"));
            harbour.ok(&format!("certify --fleet fleet {name} --host {host} --out {name}/identity"));
            let own = &backhaul[member];
            let table = format!("listen = '{own}'\nshores = {backhaul:?}\netcd = ['https://{client}']");
            harbour.configure(name, &format!("[backhaul]\n{table}"));
            relay(outer, inner, addresses(&harbour, 0)[1], is_cut.clone());
            start_member(&harbour, member);
        }
        harbour.start_all();
        let three = Self { harbour, is_cut };
        SHORES.iter().for_each(|shore| three.wait_in_touch(shore));
        three
    }

    pub fn cut_off_the_first(&self, is_cut: bool) {
        self.is_cut.store(is_cut, Ordering::Relaxed);
    }

    pub fn wait_in_touch(&self, shore: &str) {
        self.harbour.wait_until(&format!("{shore} reaches a majority"), || {
            let here = &self.harbour.status(shore)["fleet"]["shores"][0];
            here["has_shared_all"] == true && here["log_error"].is_null()
        });
    }

    /// Returns once the first shore knows that it is cut off, and the second takes orders again.
    pub fn isolate_the_first(&self) {
        self.cut_off_the_first(true);
        self.harbour.wait_until("the first shore has lost its majority", || {
            self.harbour.status("shore")["fleet"]["shores"][0]["log_error"].is_string()
        });
        self.wait_in_touch(SHORES[1]);
    }

    /// Gives an order at the second shore. It is refused for as long as the members that are left have no leader.
    pub fn at_west(&self, line: &str) {
        let line = format!("{line} --config shore-west/driftnet.toml");
        self.harbour.wait_until(&line, || self.harbour.run(&line).status.success());
    }
}

#[expect(clippy::zombie_processes, reason = "it ends with the harbour")]
fn start_member(harbour: &Harbour, member: usize) {
    let [client, outer, inner] = addresses(harbour, member);
    let cluster = [0, 1, 2].map(|it| format!("{it}=http://{}", addresses(harbour, it)[1])).join(",");
    let line = format!(
        "--name {member} --listen-client-urls https://{client} --advertise-client-urls https://{client} \
         --listen-peer-urls http://{inner} --initial-advertise-peer-urls http://{outer} --initial-cluster {cluster} \
         --pre-vote --client-cert-auth --trusted-ca-file etcd-ca.pem --cert-file etcd.pem --key-file etcd.key"
    );
    let log = File::create(harbour.path(format!("etcd/{member}.log"))).unwrap();
    let mut etcd = Command::new("etcd");
    etcd.args(line.split(' ')).current_dir(harbour.path("etcd")).stderr(log);
    harbour.group.spawn(&mut etcd).expect("these tests need Debian's etcd-server");
}

/// Passes the members' traffic on, except to and from the `first` one during a cut. A member names itself in each request.
fn relay(outer: SocketAddrV4, inner: SocketAddrV4, first: SocketAddrV4, is_cut: Arc<AtomicBool>) {
    let listener = TcpListener::bind(outer).unwrap();
    thread::spawn(move || {
        for caller in listener.incoming().flatten() {
            let Ok(member) = TcpStream::connect(inner) else { continue };
            let is_firsts = Arc::new(AtomicBool::new(outer == first));
            for ends in [[&caller, &member], [&member, &caller]] {
                let [mut from, mut to] = ends.map(|end| end.try_clone().unwrap());
                let (is_firsts, is_cut) = (is_firsts.clone(), is_cut.clone());
                thread::spawn(move || {
                    let mut buffer = [0; 16 << 10];
                    while let Ok(len @ 1..) = from.read(&mut buffer) {
                        let text = String::from_utf8_lossy(&buffer[..len]).to_lowercase();
                        is_firsts.fetch_or(
                            text.contains(&format!("x-peerurls: http://{first}")),
                            Ordering::Relaxed,
                        );
                        let is_barred = is_firsts.load(Ordering::Relaxed) && is_cut.load(Ordering::Relaxed);
                        if is_barred || to.write_all(&buffer[..len]).is_err() {
                            break;
                        }
                    }
                    [from, to].map(|end| end.shutdown(Shutdown::Both))
                });
            }
        }
    });
}
