//! The files that people edit or carry: keys, the config and the nameplate. And the daemon's note of a hold, and what
//! `health` prints.

use std::{fs, time::Duration};

use driftnet::{Config, Nameplate, hold_remaining};
use driftnet_release::{FrameKey, Secret, role};

use crate::FLEET;

pub fn run(input: &[u8]) {
    let text = String::from_utf8_lossy(input);
    let _ = (Secret::<role::Root>::from_text(&text), FrameKey::from_text(&text));
    let _ = (driftnet_signer::read_public_key(input), driftnet_signer::read_signature(input));
    let _ = driftnet::Key::<role::Root>::from_text(&text, ".".as_ref());
    driftnet::HealthOutput::parse(&text).complaint([]);
    let folder = tempfile::tempdir().unwrap();
    let [file, ..] = ["driftnet.toml", "boat.toml", "hold"].map(|name| {
        fs::write(folder.path().join(name), input).unwrap();
        folder.path().join(name)
    });
    let _ = Nameplate::read(folder.path());
    assert!(hold_remaining(folder.path(), None, Default::default()) <= Duration::from_secs(12 * 3600));
    if let Ok(config) = Config::load(&file) {
        config.radio.nominal().airtime(1472);
    }
}

pub fn seeds() -> Vec<Vec<u8>> {
    let config = "[radio]\nkind = 'links'\nrate = '2Mbps'\nbind = '0.0.0.0:7474'\ninterface = 'wlan0'\n\
        neighbours = ['10.0.0.2:7474']\n[detector]\ncheck = ['a', 'b']\nactivate = 'c'\nstop = 'd'\ncheck_limit = '5m'\n";
    let shared = "[radio]\nkind = 'channel'\nrate = '2Mbps'\ninterface = 'wlan0'\nother_traffic = 0.1\nshare = 0.5\n\
        [radios.2]\nkind = 'channel'\nrate = '11Mbps'\ninterface = 'wlan1'\nbind = '0.0.0.0:7475'\n\
        [detector]\nactivate = 'c'\nmay_switch = 'e'\nmay_switch_limit = '10s'\n";
    let boot = fs::read_to_string("/proc/sys/kernel/random/boot_id").unwrap();
    let hold = serde_json::json!({ "boot": boot, "until": Duration::MAX }).to_string();
    let nameplate = "number = 1\nname = 'auk'".into();
    let public = hex::encode(FLEET.root.public().as_bytes());
    let outside =
        format!("public = '{public}'\nsigner = 'pkcs11:token=a%20b;id=%01?pin-source=pin'\nlimit = '5s'");
    let json = serde_json::json!({ "crv": "Ed25519", "x": public }).to_string();
    let health = "INFO ready\nscore: 0,2, gpu: 97%\n{\"loss\": NaN}".into();
    [health, outside, json, FLEET.root.to_text(), FrameKey([0; 32]).to_text(), config.into(), shared.into(), hold, nameplate]
        .map(String::into_bytes)
        .into()
}
