//! The queues and the rules that lead traffic into them, which `ip`, `tc` and `nft` set up.
//!
//! ```text
//! programs ─→ rules ──── Driftnet's frames, ARP, urgent traffic ───┬─→ the radio's own queue
//!               └─→ a lane's queue, drained at RATE ───────────────┘
//! ```
//!
//! Each lane is an IFB device, which hands a packet back to the interface that it came from, and drops any other.
//!
//! The kernel keeps two limits by itself. A queue is too small to hold anything for over a quarter of a second. And the
//! rules lead traffic there only during a lease, which each closure renews, so a gate that is idle or dead leaves the path.
//!
//! Invariant: the lease ends only once the lanes are empty, or later packets would overtake those in them. A busy kernel
//! drains them late, so a live gate looks, and a dead gate's lease outlasts any such delay.

use std::{process::Command, thread, time::Duration};

use anyhow::{Context, Result, ensure};
use driftnet_base::{millis, seconds};
use driftnet_gate::Lane;
use nix::net::if_::if_nametoindex;

/// In bytes a microsecond, which is 32 Mbps. A faster queue would need more ballast, and a slower one would brake the radio.
pub const RATE: u32 = 4;
/// A queue that has been idle lets this much time's worth through at once. That makes up for the kernel's late timers.
pub const BURST: Duration = millis(1);
/// A full queue takes this long to drain.
pub const DEPTH: Duration = millis(250);
const LEASE: Duration = seconds(30);
/// The lanes are looked at this often until they are empty. Under a flood they never are, so the looks are counted.
const LOOK_EVERY: Duration = millis(20);
const MOST_LOOKS: u32 = 75;
/// The fragments of a datagram follow each other at once. This is how long the first vouches for the others.
const FRAGMENTS: Duration = millis(500);

/// The EtherType that IEEE 802 sets aside for local experiments. Ballast and markers have it, and never reach the air.
pub const ETHERTYPE: u16 = 0x88b5;
/// What follows it in a marker, and in a frame that renews the lease.
pub const MARKER_TAG: u32 = u32::from_be_bytes(*b"dng0");
pub const LEASE_TAG: u32 = u32::from_be_bytes(*b"dng1");

pub struct Plumbing {
    pub radio: String,
    index: u32,
}

pub fn bytes_in(time: Duration) -> usize {
    time.as_micros() as usize * RATE as usize
}

impl Plumbing {
    pub fn of(radio: &str) -> Result<Self> {
        let is_plain = radio.chars().all(|it| it.is_ascii_alphanumeric() || "-_.".contains(it));
        ensure!(is_plain, "an interface's name may have only letters, digits and -_.");
        let index = if_nametoindex(radio)
            .with_context(|| format!("there is no interface {radio}; name one that is in `ip link`"))?;
        Ok(Self { radio: radio.into(), index })
    }

    pub fn device(&self, lane: Lane) -> String {
        format!("gate{}{}", self.index, if lane == Lane::Own { "own" } else { "fwd" })
    }

    fn table(&self) -> String {
        format!("netdev driftnet_gate_{}", self.index)
    }

    pub fn install(&self) -> Result<()> {
        let (rate, burst, depth) = (RATE * 8, bytes_in(BURST), bytes_in(DEPTH));
        for device in Lane::ALL.map(|lane| self.device(lane)) {
            run(&format!("ip link add {device} mtu 65000 txqueuelen 1000 type ifb"))?;
            run(&format!("tc qdisc add dev {device} root handle 1: htb default 1"))?;
            run(&format!(
                "tc class add dev {device} parent 1: classid 1:1 htb rate {rate}mbit burst {burst} cburst {burst} quantum 65000"
            ))?;
            run(&format!("tc qdisc add dev {device} parent 1:1 bfifo limit {depth}"))?;
            run(&format!("ip link set {device} up"))?;
        }
        nft(&self.rules())
    }

    fn rules(&self) -> String {
        let (table, radio) = (self.table(), &self.radio);
        let (lease_ms, fragments_ms) = (LEASE.as_millis(), FRAGMENTS.as_millis());
        let [own, relayed] = Lane::ALL.map(|lane| self.device(lane));
        let marker = format!("ether type {ETHERTYPE:#x} @ll,112,32");
        // Only a packet from a program on this host has a user.
        let is_own = format!("meta skuid 0-{}", u32::MAX);
        // Only the first fragment of a datagram has the ports.
        let (datagram, is_cut) = ("ip saddr . ip daddr . ip id", "ip frag-off & 0x2000 != 0");
        let vouch = format!("update @fragments {{ {datagram} timeout {fragments_ms}ms }}");
        // The chain comes last, since a packet that returns from a lane meets no chain again.
        // An urgent packet's copy is an ordinary one, or every relay would copy it again. It meets these rules from the top.
        format!(
            r#"table {table} {{
                set lease {{ type iface_index; flags dynamic, timeout; size 8; }}
                set ports {{ type inet_service; }}
                set fragments {{ typeof {datagram}; flags dynamic, timeout; size 65535; }}
                chain egress {{
                    type filter hook egress device "{radio}" priority 1000000
                    {marker} {LEASE_TAG:#x} update @lease {{ meta oif timeout {lease_ms}ms }} drop
                    {marker} {MARKER_TAG:#x} dup to "{own}" dup to "{relayed}" drop
                    meta oif != @lease accept
                    {is_cut} udp sport @ports {vouch}
                    {is_cut} udp dport @ports {vouch}
                    udp sport @ports accept
                    udp dport @ports accept
                    ip frag-off & 0x1fff != 0 {datagram} @fragments accept
                    ether type {{ arp, 0x888e }} accept
                    icmpv6 type {{ nd-neighbor-solicit, nd-neighbor-advert }} accept
                    ip dscp ef {is_own} ip dscp set cs0 dup to "{radio}" ip dscp set ef accept
                    ip6 dscp ef {is_own} ip6 dscp set cs0 dup to "{radio}" ip6 dscp set ef accept
                    ip dscp ef accept
                    ip6 dscp ef accept
                    {is_own} fwd to "{own}"
                    fwd to "{relayed}"
                }}
            }}"#
        )
    }

    /// From now on, frames to or from this UDP port are never held.
    pub fn exempt(&self, port: u16) -> Result<()> {
        nft(&format!("add element {} ports {{ {port} }}", self.table()))
    }

    /// Ends the lease, so that traffic no longer passes through the lanes.
    pub fn leave_the_path(&self) -> Result<()> {
        self.await_empty_lanes()?;
        nft(&format!("flush set {} lease", self.table())).context("were the gate's rules removed?")
    }

    /// Also removes what a gate that was killed has left. No packet is lost or overtaken.
    pub fn remove(&self) -> Result<()> {
        self.await_empty_lanes()?;
        nft(&format!("add table {0}; delete table {0}", self.table()))?;
        self.await_empty_lanes()?;
        self.present_devices().try_for_each(|device| run(&format!("ip link delete {device}")).map(drop))
    }

    fn present_devices(&self) -> impl Iterator<Item = String> {
        let devices = Lane::ALL.into_iter().map(|lane| self.device(lane));
        devices.filter(|device| if_nametoindex(device.as_str()).is_ok())
    }

    fn await_empty_lanes(&self) -> Result<()> {
        let mut looks = 0;
        for device in self.present_devices() {
            while looks < MOST_LOOKS && holds_anything(&device)? {
                looks += 1;
                thread::sleep(LOOK_EVERY);
            }
        }
        Ok(())
    }
}

fn holds_anything(device: &str) -> Result<bool> {
    let queues = run(&format!("tc -json -statistics qdisc show dev {device}"))?;
    let queues: Vec<serde_json::Value> = serde_json::from_slice(&queues).context("`tc` printed no JSON")?;
    Ok(queues.iter().any(|queue| queue["backlog"].as_u64() > Some(0)))
}

fn nft(script: &str) -> Result<()> {
    let done = finish(Command::new("nft").arg(script));
    done.map(drop).context("the gate needs nftables, Linux 5.16 and CAP_NET_ADMIN")
}

fn run(line: &str) -> Result<Vec<u8>> {
    let mut words = line.split(' ');
    let program = words.next().expect("a split gives at least one");
    finish(Command::new(program).args(words)).with_context(|| format!("`{line}` failed"))
}

/// Returns what the command printed.
fn finish(command: &mut Command) -> Result<Vec<u8>> {
    let output = command.output()?;
    ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr).trim());
    Ok(output.stdout)
}
