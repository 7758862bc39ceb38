//! On links, a station answers at the address that a name was heard from. A replayed frame has a sound MAC.

use std::{net::UdpSocket, time::Duration};

use driftnet_node::wire::{Message, RecordTag};
use driftnet_release::{BitSet, BoatId};

use crate::{
    harbour::Harbour,
    later_formats_are_ignored::{MESSAGES, frame, with_length},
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
