//! What the running daemon knows of other traffic on its channel, and whether its gate works.

use driftnet_control::{
    Client,
    status::sharing::{GateState, LoadSource},
};
use driftnet_host::config::Config;

use super::{Findings, Grade};

/// Only the daemon can tell, since it takes half a minute to see whether traffic is steady.
pub fn examine(config: &Config, findings: &mut Findings) {
    let Ok(status) = Client::new(config).status() else { return };
    for sharing in &status.sharing {
        let mut add =
            |name, grade, words: &str| findings.add(name, grade, sharing.on_its_radio(&status, words));
        let settings = config.radios().find(|&(number, _)| number == sharing.radio);
        let leaves_the_host =
            settings.is_some_and(|(_, it)| it.everyone().iter().any(|to| !to.ip().is_loopback()));
        let grade = match sharing.source {
            LoadSource::UnreadFile(_) => Grade::Problem,
            LoadSource::Neighbours if leaves_the_host => Grade::Warning,
            _ => Grade::Ok,
        };
        let yielding = sharing.yielding_words(&status).unwrap_or("It is not yielding.".into());
        add("sharing", grade, &format!("{}. {yielding}", sharing.source.words()));
        if let Some(words) = sharing.gate_words() {
            add("gate", if sharing.gate == GateState::Works { Grade::Ok } else { Grade::Problem }, words);
        }
    }
}
