//! The doctor runs at a shore with two radios. A relay plays each, and the second can spoil the first.

use std::{
    fs,
    net::{SocketAddr, UdpSocket},
    sync::{Arc, Mutex},
    thread,
    time::{Duration, Instant},
};

use serde_json::Value;

use crate::{
    harbour::Harbour,
    several_radios_work_apart::{address, fit},
};

/// How long a full frame takes at the configured rate.
const FRAME: Duration = Duration::from_millis(20);
/// A radio counts as sending for this long after each, so that a busy machine makes no difference.
const SENDING: Duration = Duration::from_millis(600);

#[derive(Clone, Copy)]
enum Harm {
    None,
    /// Shore hears nothing on the first radio while the second sends.
    Deafens,
    /// The boat loses its full frames.
    Drowns,
    /// Those must wait their turn.
    Delays,
}

/// Returns the findings on crosstalk.
fn examine(harm: Harm) -> Vec<String> {
    let mut harbour = Harbour::new(&["ada"]);
    fit(&harbour, "ada", [&["shore"], &["shore"]], "");
    harbour.start("ada");
    let second_sent = Arc::new(Mutex::new(None::<Instant>));
    let tables = [(1, "radio"), (2, "radios.2")].map(|(radio, table)| {
        let (boat, own) =
            (SocketAddr::from(address(&harbour, "ada", radio)), address(&harbour, "shore", radio));
        let (relay, second_sent) = (UdpSocket::bind((*own.ip(), 0)).unwrap(), second_sent.clone());
        let keys = format!("kind = 'channel'\nrate = '600kbps'\nbind = '{own}'");
        let table = format!("[{table}]\n{keys}\nbroadcast = '{}'\n", relay.local_addr().unwrap());
        thread::spawn(move || {
            let (mut buffer, mut doctor) = ([0; 1500], None);
            while let Ok((len, from)) = relay.recv_from(&mut buffer) {
                let (is_answer, is_full) = (from == boat, len > 1000);
                let to = if is_answer { doctor } else { Some(boat) };
                doctor = Some(from).filter(|_| !is_answer).or(doctor);
                if radio == 2 && is_full {
                    *second_sent.lock().unwrap() = Some(Instant::now());
                }
                let is_harmed =
                    radio == 1 && second_sent.lock().unwrap().is_some_and(|at| at.elapsed() < SENDING);
                match if is_harmed { harm } else { Harm::None } {
                    Harm::Deafens if is_answer => continue,
                    Harm::Drowns if is_full => continue,
                    Harm::Delays if is_full => thread::sleep(2 * FRAME),
                    _ => {}
                }
                to.into_iter().for_each(|to| _ = relay.send_to(&buffer[..len], to));
            }
        });
        table
    });
    fs::write(harbour.path("shore/driftnet.toml"), tables.concat()).unwrap();

    let said = harbour.run("doctor --json --config shore/driftnet.toml").stdout;
    let findings: Value = serde_json::from_slice(&said).unwrap();
    let named = |name: &str| {
        let checks = findings["checks"].as_array().unwrap().iter().filter(|it| it["name"] == name);
        Vec::from_iter(checks.map(|it| ["grade", "detail"].map(|key| it[key].as_str().unwrap()).join(" ")))
    };
    let alone = [1, 2].map(|radio| format!("ok radio {radio}: stations that answered: 1; frames lost: 0%"));
    assert_eq!(named("radio"), alone, "{findings:#}");
    named("crosstalk")
}

#[test]
fn radios_that_leave_each_other_alone_pass() {
    assert_eq!(
        examine(Harm::None),
        [1, 2].map(|it| format!("ok radio {it}: it works while the others send"))
    );
}

#[test]
fn a_radio_that_the_other_deafens_is_named() {
    let said = examine(Harm::Deafens);
    assert!(
        said[0].starts_with("problem radio 1: few or no answers") && said[1].starts_with("ok"),
        "{said:?}"
    );
}

#[test]
fn so_is_one_whose_frames_the_other_drowns() {
    let said = examine(Harm::Drowns);
    assert!(said[0].starts_with("problem radio 1: 0 of its 40") && said[1].starts_with("ok"), "{said:?}");
}

#[test]
fn and_one_that_must_take_turns_with_the_other() {
    let said = examine(Harm::Delays);
    assert!(said[0].starts_with("problem radio 1: its frames take") && said[1].starts_with("ok"), "{said:?}");
}
