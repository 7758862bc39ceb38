//! On links, a station answers at the address that a name was heard from. A replayed frame has a sound MAC.

use std::{
    net::UdpSocket,
    sync::mpsc,
    thread,
    time::{Duration, Instant},
};

use driftnet_node::wire::{Keyring, Message, RecordTag, Sealer};
use driftnet_release::{BitSet, BoatId, FrameKey};

use crate::{
    harbour::Harbour,
    later_formats_are_ignored::{MESSAGES, frame, secret, with_length},
};

fn is_answered(socket: &UdpSocket) -> bool {
    socket.recv(&mut [0; 1500]).is_ok()
}

#[test]
fn an_address_moves_only_once_its_boat_has_fallen_silent() {
    let harbour = Harbour::running(&["auk"]);
    harbour.release(2);
    harbour.wait_running("auk", 2);
    let id = harbour.status("auk")["releases"][0]["id"].as_str().unwrap().to_owned();
    let record = RecordTag(u64::from_str_radix(&id[..16], 16).unwrap());
    let want = Message::WantRecord { from: BoatId(1), record, have: BitSet::default() };
    let want =
        frame(&harbour, 0, &[vec![MESSAGES], with_length(&postcard::to_stdvec(&want).unwrap())].concat());

    let [boat, thief] = [(); 2].map(|()| UdpSocket::bind("127.0.0.1:0").unwrap());
    boat.set_read_timeout(Some(Duration::from_secs(5))).unwrap();
    thief.set_read_timeout(Some(Duration::from_millis(200))).unwrap();
    let ask = |socket: &UdpSocket| socket.send_to(&want, harbour.address("auk")).unwrap();
    for asker in [&boat, &thief, &boat, &thief] {
        ask(asker);
        assert!(is_answered(&boat) && !is_answered(&thief));
    }
    harbour.wait_until("the name has moved", || ask(&thief) > 0 && is_answered(&thief));
}

/// Each port in turn is seen to carry the boat's name and then another.
#[test]
fn frames_replayed_from_other_ports_keep_no_release_from_a_listed_boat() {
    let mut harbour = Harbour::new(&["auk"]);
    let (keyring, shore) = (Keyring::new(&FrameKey(secret(&harbour, "frame"))), harbour.address("shore"));
    let recorded = move |name| Sealer::new(keyring.clone(), BoatId(name), 0).messages(&[]).seal();
    let (_while_the_test_runs, end) = mpsc::channel::<()>();
    thread::spawn(move || {
        let fresh_port = || UdpSocket::bind("127.0.0.1:0").unwrap();
        let mut port = fresh_port();
        for other in (2..8).cycle() {
            let old = std::mem::replace(&mut port, fresh_port());
            old.send_to(&recorded(other), shore).unwrap();
            port.send_to(&recorded(1), shore).unwrap();
            if end.recv_timeout(Duration::from_secs(3)) == Err(mpsc::RecvTimeoutError::Disconnected) {
                return;
            }
        }
    });
    harbour.start("shore");
    harbour.wait_until("shore has heard the replays", || {
        harbour.status("shore")["traffic"]["received"].as_u64().unwrap() >= 2
    });
    harbour.start("auk");
    harbour.wait_until("shore has met the boat", || harbour.status("shore")["fleet"]["recovered"] == true);
    harbour.release(2);
    harbour.wait_running("auk", 2);
}

/// With three equal claims to its name, a boat's frames go to every neighbour.
#[test]
fn nor_do_they_make_its_provider_break_the_cap() {
    const CAP_IN_TEN_SECONDS: u64 = 2_000_000;
    let mut harbour = Harbour::new(&["auk"]);
    let others = [(); 5].map(|()| UdpSocket::bind("127.0.0.1:0").unwrap());
    let (shore, auk) = (harbour.address("shore"), harbour.address("auk"));
    let listed = others.iter().map(|it| it.local_addr().unwrap().to_string()).chain([auk.to_string()]);
    let radio = format!("kind = 'links'\nbind = '{shore}'\nneighbours = {:?}", Vec::from_iter(listed));
    harbour.configure_radio("shore", &format!("{radio}\nshare = 0.2"));
    harbour.configure("auk", "share = 0.2");
    harbour.start_all();
    harbour.write_model_with_head(2, 700_000);
    harbour.at_shore("publish model2 --version 2 --key fleet/release.key");

    let keyring = Keyring::new(&FrameKey(secret(&harbour, "frame")));
    let recorded = Sealer::new(keyring, BoatId(1), 0).messages(&[]).seal();
    let mut samples = Vec::new();
    harbour.watch_until("the boat has the release", || {
        others[..3].iter().for_each(|other| _ = other.send_to(&recorded, shore).unwrap());
        let asked_at = Instant::now();
        let sent = harbour.status("shore")["traffic"]["sent_bytes"].as_u64().unwrap();
        samples.push((asked_at, sent));
        let first = samples.iter().find(|(at, _)| at.elapsed() < Duration::from_secs(10));
        let lately = first.map_or(0, |(_, before)| sent - before);
        assert!(lately <= CAP_IN_TEN_SECONDS, "{lately} bytes in ten seconds");
        thread::sleep(Duration::from_millis(250));
        harbour.count("auk", "delivered", 2) > 0
    });
}
