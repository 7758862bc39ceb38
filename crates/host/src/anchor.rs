//! What lets a boat start, and believe its own licence, when both of its places are empty or old.
//!
//! `identity/` has the fleet's `charter`, and the `chain` of amendments that led to the root key which signed the licence.
//! A boat's chain also has the declarations of its day. A data folder from an image may be older, and lack the boat's labels.

use std::{
    fs, io,
    path::{Path, PathBuf},
    thread,
    time::Duration,
};

use anyhow::Result;
use bytes::Bytes;
use driftnet_node::wire::MAX_DATAGRAM;
use driftnet_release::{Licence, Record, Trust, Verified};
use driftnet_store::{Contents, Identity};

use crate::{
    config::{Config, Radio},
    files, identity,
    probe::{GROUPS, Probe, ProbeKey},
    radio_socket,
};

const CHARTER: &str = "charter";
const CHAIN: &str = "chain";
/// Each group of neighbours is asked this often, and has this long to answer: six seconds in all.
const ROUNDS: u16 = 3;
const ANSWER_TIMEOUT: Duration = Duration::from_millis(250);

/// Writes both files for `enrol`. The root's `records` are all that the fleet has so far.
pub fn write<'a>(
    identity: &Path,
    trust: &Trust,
    records: impl IntoIterator<Item = &'a Verified<Record>>,
) -> Result<()> {
    files::create(&identity.join(CHARTER), trust.bytes(), files::PUBLIC)?;
    files::create(&identity.join(CHAIN), &encode(records), files::PUBLIC)
}

pub fn charter(config: &Config) -> Option<Trust> {
    Trust::from_bytes(fs::read(path(config, CHARTER)).ok()?.into()).ok()
}

/// Has this process's memos bear the boat's number, and ignore those that another has left.
pub fn name_this_boat(config: &Config) {
    if let Some(trust) = charter(config) {
        driftnet_store::keep_memos_of(trust.bytes().clone());
        let plate = identity::Nameplate::aboard(&config.identity, &trust);
        plate.into_iter().for_each(|it| driftnet_store::sign_memos_as(it.number.0));
    }
}

/// Whose service record the store is to believe. `None` at shore.
pub fn this_boat(config: &Config) -> Option<Identity> {
    let folder = Some(&config.identity).filter(|it| !identity::roster_path(it).exists())?;
    let plate = match charter(config) {
        Some(trust) => identity::Nameplate::aboard(folder, &trust),
        None => identity::Nameplate::read(folder),
    };
    // Damage can turn one key into another, but not the licence's into the same.
    let licensed = identity::read_licence(folder).ok().and_then(|it| Licence::claimed(&it).ok());
    let key = identity::read_station_key(folder).ok().map(|key| key.public());
    Some(Identity { boat: plate.ok()?.number, key: key.filter(|_| key == licensed.map(|it| it.key)) })
}

/// The records are not verified here.
pub fn chain(config: &Config) -> Vec<Bytes> {
    let bytes = fs::read(path(config, CHAIN)).unwrap_or_default();
    postcard::from_bytes(&bytes).unwrap_or_default()
}

/// Whether the charter, after these records, vouches for the station's licence.
pub fn fits(config: &Config, charter: &Trust, records: Vec<Bytes>) -> bool {
    let mut amended = charter.clone();
    amended.replay(records);
    identity::read_licence(&config.identity)
        .is_ok_and(|licence| [&amended, charter].iter().any(|trust| Licence::verify(&licence, trust).is_ok()))
}

/// Writes whichever of the two files the boat needs and lacks. That disk may hang, so this has a thread of its own.
pub fn complete(config: &Config, contents: &Contents) -> io::Result<()> {
    let records = contents.records.iter().filter(|it| it.content.is_roots());
    let founded = Trust::from_bytes(contents.trust.bytes().clone()).expect("the store has verified it");
    let mut missing = Vec::new();
    if charter(config).is_none() {
        missing.push((path(config, CHARTER), founded.bytes().to_vec()));
    }
    if !fits(config, &founded, chain(config)) && fits(config, &contents.trust, Vec::new()) {
        missing.push((path(config, CHAIN), encode(records)));
    }
    let write = move || {
        for (path, bytes) in missing {
            if let Err(error) = files::replace(&path, &bytes) {
                tracing::warn!(
                    error = format!("{error:#}"),
                    "this boat may not start if it loses both places"
                );
            }
        }
    };
    thread::Builder::new().name("anchor".into()).spawn(write).map(drop)
}

/// For a boat that has no charter anywhere. A neighbour cannot pass off another, since it must fit the boat's licence.
pub fn ask_neighbours(config: &Config) -> Result<Option<Trust>> {
    let key = ProbeKey::new(&identity::read_frame_key(&config.identity)?);
    let open =
        |(_, radio): (_, &Radio)| anyhow::Ok((radio.everyone(), radio_socket::bind(radio, radio.bind)?));
    let (sockets, errors): (Vec<_>, Vec<_>) = config.radios().map(open).partition(Result::is_ok);
    // One radio is enough.
    let sockets: Vec<_> =
        if sockets.is_empty() { errors } else { sockets }.into_iter().collect::<Result<_>>()?;
    let mut buffer = [0; MAX_DATAGRAM];
    for group in (0..ROUNDS).flat_map(|_| 0..GROUPS) {
        let question = key.seal(&Probe::CharterWanted { group }, 0);
        // One neighbour that cannot be reached says nothing of the others.
        for (everyone, socket) in &sockets {
            everyone.iter().for_each(|to| _ = socket.send_to(&question, to));
        }
        thread::sleep(ANSWER_TIMEOUT);
        // The bound keeps a flood of frames from holding up the start.
        for _ in 0..10_000 {
            let Some(len) = sockets.iter().find_map(|(_, it)| it.recv(&mut buffer).ok()) else { break };
            if let Some(Probe::Charter(bytes)) = key.open(&buffer[..len])
                && let Ok(charter) = Trust::from_bytes(bytes)
                && fits(config, &charter, chain(config))
            {
                return Ok(Some(charter));
            }
        }
    }
    Ok(None)
}

fn path(config: &Config, name: &str) -> PathBuf {
    driftnet_migrate::places::identity_file(&config.identity, &config.folder, name)
}

fn encode<'a>(records: impl IntoIterator<Item = &'a Verified<Record>>) -> Vec<u8> {
    let records: Vec<_> = records.into_iter().map(|record| &record.bytes).collect();
    postcard::to_stdvec(&records).expect("a Vec always has room")
}
