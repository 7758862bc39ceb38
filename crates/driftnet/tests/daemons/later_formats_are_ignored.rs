//! A neighbour that runs a later Driftnet. Its frames and records are made here from docs/internals/wire.md alone.

use std::{fs, net::UdpSocket};

use aes_gcm_siv::{Aes256GcmSiv, KeyInit, aead::Aead};
use ed25519_dalek::{Signer, SigningKey};
use rustix::process::Signal;

use crate::harbour::Harbour;

pub const MESSAGES: u8 = 1;
const PIECE: u8 = 3;
const ROLLBACK: u8 = 5;
const UNKNOWN: u8 = 99;
const NEW_FIELDS: &[u8] = b"new fields";

pub fn secret(harbour: &Harbour, role: &str) -> [u8; 32] {
    let text = harbour.read(&format!("fleet/{role}.key"));
    hex::FromHex::from_hex(text.split_whitespace().last().unwrap()).unwrap()
}

pub fn frame(harbour: &Harbour, sequence: u8, body: &[u8]) -> Vec<u8> {
    let nonce = [1, 77, 0, sequence, 0, 0, 0, 0, 0, 0, 0, 0];
    let cipher = Aes256GcmSiv::new(&secret(harbour, "frame").into());
    [&nonce[..7], &cipher.encrypt(&nonce.into(), body).unwrap()].concat()
}

pub fn with_length(bytes: &[u8]) -> Vec<u8> {
    postcard::to_stdvec(bytes).unwrap()
}

/// A message that carries a whole record, signed with the rollout key.
fn piece(harbour: &Harbour, kind: u8, body: &[u8]) -> Vec<u8> {
    let rollout = SigningKey::from_bytes(&secret(harbour, "rollout"));
    // The charter begins with its kind, the fleet's random number and the first root key.
    let fleet = blake3::hash(&fs::read(harbour.path("fleet/factory/charter.a")).unwrap()[1..65]);
    let name = blake3::hash(&[&b"driftnet statement 1"[..], fleet.as_bytes(), &[kind], body].concat());
    let record = [&[kind], body, &rollout.sign(name.as_bytes()).to_bytes()].concat();
    let tag: Vec<_> = name.as_bytes()[..8].iter().rev().copied().collect();
    with_length(&[&[PIECE], &tag[..], &[0, 1], &with_length(&record), NEW_FIELDS].concat())
}

#[test]
fn a_rollback_is_obeyed_among_frames_messages_records_and_fields_that_are_not_known() {
    let mut harbour = Harbour::running(&["auk"]);
    harbour.release(2);
    harbour.wait_running("auk", 2);

    // These name a version and an epoch. A signed record cannot have new fields, so the first is no rollback.
    let (padded, rollback) = ([&[3, 1], NEW_FIELDS].concat(), [2, 1]);
    let messages = [
        vec![MESSAGES],
        with_length(&[UNKNOWN, 1, 2, 3]),
        piece(&harbour, UNKNOWN, NEW_FIELDS),
        piece(&harbour, ROLLBACK, &padded),
        piece(&harbour, ROLLBACK, &rollback),
    ];
    let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
    for (sequence, body) in (0..).zip([vec![UNKNOWN, 1, 2, 3], messages.concat()]) {
        socket.send_to(&frame(&harbour, sequence, &body), harbour.address("auk")).unwrap();
    }
    harbour.wait_running("auk", 1);
    assert_eq!(harbour.count("auk", "heard_rollback", 3), 0);
    harbour.wait_for("shore", "heard_rollback", 2);

    harbour.stop("auk", Signal::TERM);
    harbour.start("auk");
    harbour.wait_for("auk", "heard_rollback", 2);
}

#[test]
fn log_entries_and_files_that_are_not_known_are_kept_and_do_no_harm() {
    let mut harbour = Harbour::new(&["auk"]);
    harbour.start("auk");
    harbour.stop("auk", Signal::TERM);
    let entry = [&[UNKNOWN], NEW_FIELDS].concat();
    let checksum = blake3::hash(&entry);
    let framed =
        [b"DNL1", &(entry.len() as u32).to_le_bytes()[..], &checksum.as_bytes()[..8], &entry].concat();
    let mut log = fs::read(harbour.path("auk/data/records.a")).unwrap();
    log[64 * 512..][..framed.len()].copy_from_slice(&framed);
    fs::write(harbour.path("auk/data/records.a"), log).unwrap();
    let files = ["later", "versions/later", "chunks/later"].map(|name| harbour.path("auk/data").join(name));
    files.iter().for_each(|file| fs::write(file, NEW_FIELDS).unwrap());

    harbour.start_all();
    harbour.release(2);
    harbour.wait_running("auk", 2);
    assert!(files.iter().all(|file| file.exists()));
    let other_copy = fs::read(harbour.path("auk/data/records.b")).unwrap();
    assert!(other_copy.chunks(512).any(|sector| sector.starts_with(&framed)));
}
