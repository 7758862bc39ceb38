//! The files that people edit or carry: keys and the config.

use std::io::Write;

use driftnet::Config;
use driftnet_release::{FrameKey, Secret, role};

use crate::FLEET;

pub fn run(input: &[u8]) {
    let text = String::from_utf8_lossy(input);
    let _ = (Secret::<role::Root>::from_text(&text), FrameKey::from_text(&text));
    let mut file = tempfile::NamedTempFile::new().unwrap();
    file.write_all(input).unwrap();
    if let Ok(config) = Config::load(file.path()) {
        config.radio.nominal().airtime(1472);
    }
}

pub fn seeds() -> Vec<Vec<u8>> {
    let config = "[radio]\nkind = 'links'\nrate = '2Mbps'\nbind = '0.0.0.0:7474'\ninterface = 'wlan0'\n\
        neighbours = ['10.0.0.2:7474']\n[detector]\ncheck = ['a', 'b']\nactivate = 'c'\ncheck_limit = '5m'\n";
    [FLEET.root.to_text(), FrameKey([0; 32]).to_text(), config.into()].map(String::into_bytes).into()
}
