//! On links, a station answers at the address that a name was heard from. A replayed frame has a sound MAC.

use std::{net::UdpSocket, sync::mpsc, thread, time::Duration};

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
