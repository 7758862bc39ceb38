//! What the kernel says of the radio's interface, as `ip` and `iw` report it.

use std::{
    env,
    net::{IpAddr, Ipv4Addr},
    path::Path,
    process::Command,
};

use anyhow::{Context, Result, ensure};
use driftnet_node::wire::MAX_DATAGRAM;
use serde::Deserialize;

/// The IPv4 and UDP headers come on top of a datagram.
const LEAST_MTU: usize = MAX_DATAGRAM + 28;

/// These take every frame that arrives on an interface of theirs. batman-adv and a VRF leave them to its sockets.
const GREEDY_MASTERS: [&str; 4] = ["bridge", "bond", "team", "openvswitch"];

/// The names are those of `ip -json`.
#[derive(Deserialize)]
pub struct Interface {
    ifname: String,
    flags: Vec<String>,
    mtu: usize,
    #[serde(default)]
    linkinfo: LinkInfo,
    master: Option<String>,
    addr_info: Vec<Address>,
}

#[derive(Deserialize)]
struct Address {
    local: IpAddr,
}

#[derive(Default, Deserialize)]
struct LinkInfo {
    info_kind: Option<String>,
    info_slave_kind: Option<String>,
}

impl Interface {
    pub fn read(name: &str) -> Result<Self> {
        let json = output_of("ip", &["-details", "-json", "address", "show", "dev", name])?;
        let [interface]: [Self; 1] = serde_json::from_str(&json).context("cannot understand `ip`")?;
        Ok(interface)
    }

    pub fn carries_full_frames(&self) -> Result<String> {
        let Self { ifname: name, mtu, .. } = self;
        let has = |flag| self.flags.iter().any(|other| other == flag);
        ensure!(has("UP"), "{name} is down; run `ip link set {name} up`");
        ensure!(has("LOWER_UP"), "{name} has no carrier; check its cable, or join it to the network");
        ensure!(
            *mtu >= LEAST_MTU,
            "{name} has an MTU of {mtu}, which splits every symbol in two and so doubles the loss; raise it to {LEAST_MTU}"
        );
        Ok(format!("{name} has a carrier, and an MTU of {mtu}"))
    }

    /// Whether what arrives on the interface reaches a socket that is bound to it, and listens on that `address`.
    pub fn delivers_to(&self, address: Ipv4Addr) -> Result<()> {
        let name = &self.ifname;
        if let (Some(master), Some(kind)) = (&self.master, &self.linkinfo.info_slave_kind) {
            ensure!(
                !GREEDY_MASTERS.contains(&kind.as_str()),
                "{name} belongs to the {kind} {master}, which takes all that it receives, so this station is deaf; \
                 take it out, or set `interface` to {master}"
            );
        }
        let own = || self.addr_info.iter().map(|it| it.local);
        ensure!(
            own().any(|it| it.is_ipv4()),
            "{name} has no IPv4 address; give it one with `ip address add`"
        );
        ensure!(
            address.is_unspecified() || address.is_loopback() || own().any(|it| it == address),
            "`bind` has the address {address}, which is not one of {name}'s; use one of those, or 0.0.0.0"
        );
        Ok(())
    }

    /// The mesh layer that repeats this interface's broadcasts, if the kernel knows of one.
    pub fn flooding_layer(&self) -> Result<Option<&'static str>> {
        if self.linkinfo.info_kind.as_deref() == Some("batadv") {
            return Ok(Some("batman-adv"));
        }
        let is_wifi = Path::new("/sys/class/net").join(&self.ifname).join("phy80211").exists();
        let iw = |words: &[&str]| output_of("iw", &[&["dev", &self.ifname], words].concat());
        let forwards = is_wifi
            && iw(&["info"])?.lines().any(|line| line.trim() == "type mesh point")
            && iw(&["get", "mesh_param", "mesh_fwding"])?.trim() != "0";
        Ok(forwards.then_some("802.11s with `mesh_fwding` on"))
    }
}

fn output_of(program: &str, arguments: &[&str]) -> Result<String> {
    // Debian leaves these folders off the path of a user who is not root.
    let path = format!("/usr/sbin:/sbin:{}", env::var("PATH").unwrap_or_default());
    let output = Command::new(program).args(arguments).env("PATH", path).output();
    let output = output.with_context(|| format!("cannot run `{program}`; install it"))?;
    ensure!(output.status.success(), "`{program}` says: {}", String::from_utf8_lossy(&output.stderr).trim());
    Ok(String::from_utf8_lossy(&output.stdout).into_owned())
}
