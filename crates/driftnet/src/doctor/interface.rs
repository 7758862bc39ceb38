//! What the kernel says of the radio's interface, as `ip` and `iw` report it.

use std::{env, path::Path, process::Command};

use anyhow::{Context, Result, ensure};
use driftnet_node::wire::MAX_DATAGRAM;
use serde::Deserialize;

/// The IPv4 and UDP headers come on top of a datagram.
const LEAST_MTU: usize = MAX_DATAGRAM + 28;

/// The names are those of `ip -json`.
#[derive(Deserialize)]
pub struct Interface {
    ifname: String,
    flags: Vec<String>,
    mtu: usize,
    #[serde(default)]
    linkinfo: LinkInfo,
}

#[derive(Default, Deserialize)]
struct LinkInfo {
    info_kind: Option<String>,
}

impl Interface {
    pub fn read(name: &str) -> Result<Self> {
        let json = output_of("ip", &["-details", "-json", "link", "show", "dev", name])?;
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
