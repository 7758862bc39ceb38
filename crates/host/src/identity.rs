//! Keys, and the other files that say who a station is. They lie in the fleet's folder and in each `identity/`.

use std::{
    fs,
    io::{self, ErrorKind},
    path::{Path, PathBuf},
    thread,
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use driftnet_release::{
    BoatId, FrameKey, Licence, Public, Role, Roster, Secret, SigningKey, Trust, Verified, role,
};
use serde::{Deserialize, Serialize};
use signal_hook::{consts::SIGTERM, low_level::raise};

use crate::{
    files,
    keys::{Key, OutsideSigner},
    random_seed,
};

const FRAME_KEY: &str = "frame.key";
const LICENCE: &str = "licence";
const NAMEPLATE: &str = "boat.toml";
const ROSTER: &str = "roster";
/// How often a boat that runs without one of its keys tries to read it again.
const REREAD_INTERVAL: Duration = Duration::from_secs(5);

/// What a station is called, on the air and by people.
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Nameplate {
    pub number: BoatId,
    pub name: String,
}

impl Nameplate {
    pub fn shore() -> Self {
        Self { number: BoatId::SHORE, name: "shore".into() }
    }

    /// Only a shore that was made to join others has a nameplate on its disk.
    pub fn of_joining_shore(folder: &Path) -> Result<Option<Self>> {
        let plate = folder.join(NAMEPLATE).exists().then(|| Self::read(folder)).transpose()?;
        Ok(plate.filter(|plate| plate.number.is_shore()))
    }

    pub fn of_shore(folder: &Path) -> Result<Self> {
        Ok(Self::of_joining_shore(folder)?.unwrap_or_else(Self::shore))
    }

    pub fn read(folder: &Path) -> Result<Self> {
        let path = folder.join(NAMEPLATE);
        let advice =
            || format!("cannot use {}; a boat needs a folder made by `driftnet enrol`", path.display());
        toml::from_str(&fs::read_to_string(&path).with_context(advice)?).with_context(advice)
    }

    /// A boat's nameplate. Its licence also has its number, under a signature, so that stands in for a damaged one.
    pub fn aboard(folder: &Path, trust: &Trust) -> Result<Self> {
        let licensed = || {
            let licence = Licence::verify(&read_licence(folder).ok()?, trust).ok()?;
            Some(licence.station).filter(|it| {
                !it.is_shore() && read_station_key(folder).is_ok_and(|key| key.public() == licence.key)
            })
        };
        match (Self::read(folder).or_else(|_| Self::read(folder)), licensed()) {
            (plate, None) => plate,
            (plate, Some(number)) => {
                Ok(Self { number, name: plate.map_or_else(|_| format!("boat{:04}", number.0), |it| it.name) })
            }
        }
    }

    pub fn write(&self, folder: &Path) -> Result<()> {
        files::create(&folder.join(NAMEPLATE), toml::to_string(self)?.as_bytes(), files::PUBLIC)
    }
}

fn key_path<R: Role>(folder: &Path) -> PathBuf {
    folder.join(R::NAME).with_extension("key")
}

/// Takes the value of `--key`, and checks that it is the key in force. A signer that is named there shows that when it signs.
pub fn read_key<R: Role>(path: &Path, expected: &Public<R>) -> Result<Key<R>> {
    if OutsideSigner::is_named_by(path) {
        let signer =
            OutsideSigner::new(&path.to_string_lossy(), Path::new(""), None).context("cannot use --key")?;
        return Ok(Key::outside(*expected, Some(signer)));
    }
    let key = read_key_file(path)?;
    ensure!(
        key.public() == *expected,
        "{} is not the key in force here, which is {expected:?}. It is retired or another fleet's, or else this station has \
         missed a rotation: `driftnet import` the fleet's amendments, and try again",
        path.display()
    );
    Ok(key)
}

/// Every key of this role in the folder: `ROLE.key`, and any `ROLE-FINGERPRINT.key` that has succeeded it.
///
/// A file that cannot be used may be a retired key's, so it is an error only if no other can.
pub fn read_keys<R: Role>(folder: &Path) -> Result<Vec<Key<R>>> {
    let (keys, errors) = read_each_key(folder)?;
    for error in errors {
        if keys.is_empty() {
            return Err(error);
        }
        tracing::warn!("{error:#}");
    }
    ensure!(!keys.is_empty(), "this fleet's {}.key is needed in {}", R::NAME, folder.display());
    Ok(keys)
}

/// The keys that can be read, and why each of the others cannot.
pub fn read_each_key<R: Role>(folder: &Path) -> Result<(Vec<Key<R>>, Vec<anyhow::Error>)> {
    let (mut keys, mut errors) = (Vec::new(), Vec::new());
    for entry in fs::read_dir(folder).with_context(|| format!("cannot read {}", folder.display()))? {
        let path = entry?.path();
        if is_key_of::<R>(&path.file_name().unwrap_or_default().to_string_lossy()) {
            match read_key_file(&path) {
                Ok(key) => keys.push(key),
                Err(error) => errors.push(error),
            }
        }
    }
    Ok((keys, errors))
}

pub fn ensure_sound_if_rollout_key(path: &Path) -> Result<()> {
    let is_one = is_key_of::<role::Rollout>(&path.file_name().unwrap_or_default().to_string_lossy());
    is_one.then(|| read_key_file::<role::Rollout>(path)).transpose().map(drop)
}

fn read_key_file<R: Role>(path: &Path) -> Result<Key<R>> {
    parse_key(path, R::NAME, |text| Key::from_text(text, path.parent().unwrap_or(path)))
}

pub fn find_key<R: Role>(folder: &Path, wanted: &Public<R>) -> Result<Key<R>> {
    let found = read_keys(folder)?.into_iter().find(|key| key.public() == *wanted);
    found.with_context(|| {
        format!("{wanted:?} is needed in {}; those there are retired or unreadable", folder.display())
    })
}

pub fn read_station_key(folder: &Path) -> Result<Secret<role::Boat>> {
    parse_key(&key_path::<role::Boat>(folder), role::Boat::NAME, |text| Ok(Secret::from_text(text)?))
}

/// What a station needs in order to use the radio: the frame key, its own key, and its licence.
type RadioKeys = (FrameKey, Secret<role::Boat>, Bytes);

pub fn read_for_radio(folder: &Path) -> Result<RadioKeys> {
    Ok((read_frame_key(folder)?, read_station_key(folder)?, read_licence(folder)?))
}

/// A boat must load its model and obey rollbacks whatever has become of its keys. So it takes a random one for any that
/// is damaged: without its own it is not believed, and without the frame key it hears nothing. The daemon is ended once all
/// can be read. A folder that has no frame key at all, or that is another user's, is a slip of the operator's.
pub fn read_aboard(folder: &Path) -> Result<RadioKeys> {
    let error = match read_for_radio(folder).or_else(|_| read_for_radio(folder)) {
        Ok(keys) => return Ok(keys),
        Err(error) => error,
    };
    let is_denied =
        error.downcast_ref().is_some_and(|it: &io::Error| it.kind() == ErrorKind::PermissionDenied);
    if is_denied || frame_key_path(folder).try_exists().is_ok_and(|exists| !exists) {
        return Err(error);
    }
    let watched = folder.to_owned();
    let watch = move || {
        while read_for_radio(&watched).is_err() {
            thread::sleep(REREAD_INTERVAL);
        }
        tracing::warn!("this boat's keys can be read again; ending, to be started with them");
        raise(SIGTERM).expect("it is a valid signal");
    };
    thread::Builder::new().name("keys".into()).spawn(watch)?;
    Ok((
        read_frame_key(folder).unwrap_or_else(|_| FrameKey(random_seed())),
        read_station_key(folder).unwrap_or_else(|_| Secret::from_seed(random_seed())),
        read_licence(folder).unwrap_or_default(),
    ))
}

/// Saves a key that succeeds another, under a name of its own. Returns its file.
pub fn add_key<R: Role>(folder: &Path, key: &Key<R>) -> Result<PathBuf> {
    let path = folder.join(format!("{}-{}.key", R::NAME, key.public().fingerprint()));
    if key.is_outside() {
        files::replace(&outside_mark(folder, &key.public()), b"This key is kept outside Driftnet.\n")?;
    }
    // A command that failed later on may have left the file of this same outside key.
    if read_key_file::<R>(&path).is_ok_and(|left| left.is_outside() && left.public() == key.public()) {
        files::replace_secret(&path, key.to_text().as_bytes())?;
    } else {
        files::create(&path, key.to_text().as_bytes(), files::SECRET)?;
    }
    Ok(path)
}

/// Whether the folder says that this key is kept outside Driftnet.
pub fn is_outside<R: Role>(folder: &Path, key: &Public<R>) -> bool {
    outside_mark(folder, key).exists() || find_key(folder, key).is_ok_and(|it| it.is_outside())
}

/// This stays in the folder when the key's own file goes to whoever signs with it.
fn outside_mark<R: Role>(folder: &Path, key: &Public<R>) -> PathBuf {
    folder.join(format!("outside-{}", key.fingerprint()))
}

pub fn write_key<R: Role>(folder: &Path, key: &Key<R>) -> Result<()> {
    files::create(&key_path::<R>(folder), key.to_text().as_bytes(), files::SECRET)
}

pub fn read_licence(folder: &Path) -> Result<Bytes> {
    let path = folder.join(LICENCE);
    let advice = || format!("cannot read {}; `driftnet enrol` or `new-shore` writes it", path.display());
    Ok(fs::read(&path).with_context(advice)?.into())
}

/// A station's own key, with the root's word for it.
pub fn write_station_key(folder: &Path, key: &Secret<role::Boat>, licence: &[u8]) -> Result<()> {
    write_key(folder, &key.clone().into())?;
    files::create(&folder.join(LICENCE), licence, files::PUBLIC)
}

pub fn frame_key_path(folder: &Path) -> PathBuf {
    folder.join(FRAME_KEY)
}

pub fn read_frame_key(folder: &Path) -> Result<FrameKey> {
    parse_key(&frame_key_path(folder), "frame", |text| Ok(FrameKey::from_text(text)?))
}

pub fn write_frame_key(folder: &Path, key: &FrameKey) -> Result<()> {
    files::create(&frame_key_path(folder), key.to_text().as_bytes(), files::SECRET)
}

fn parse_key<K>(path: &Path, role: &str, parse: impl FnOnce(&str) -> Result<K>) -> Result<K> {
    let advice = || format!("cannot use {}; this fleet's {role}.key is needed", path.display());
    parse(&String::from_utf8_lossy(&fs::read(path).with_context(advice)?)).with_context(advice)
}

pub fn roster_path(folder: &Path) -> PathBuf {
    folder.join(ROSTER)
}

pub fn read_roster(folder: &Path, trust: &Trust) -> Result<Verified<Roster>> {
    let path = roster_path(folder);
    let advice =
        || format!("cannot use {}; the roster that `driftnet enrol` wrote is needed", path.display());
    let roster = Roster::verify(&fs::read(&path).with_context(advice)?, trust).with_context(advice)?;
    if let Some(boat) = roster.amended(trust).boats.iter().find(|boat| boat.id.is_shore()) {
        bail!(
            "{} has the number {}, which this release keeps for a shore; revoke boats 65,001 to 65,015 with the \
             earlier release, and then upgrade",
            boat.name,
            boat.id
        );
    }
    Ok(roster)
}

/// Whether these are a station's keys, all of them, and of the fleet that `trust` is of.
pub fn check(folder: &Path, station: BoatId, trust: &Trust) -> Result<()> {
    read_frame_key(folder)?;
    let (licence, key) = (read_licence(folder)?, read_station_key(folder)?);
    ensure!(!trust.shuts_out(station, &key), "this station is revoked; enrol it again under a new name");
    let mixed_up =
        |what| format!("{what}; copy the station's folder again, as `enrol` or `new-shore` made it");
    let licence = Licence::verify(&licence, trust).ok();
    let licence =
        licence.context(
            "its licence is not from the fleet, as far as its data folder knows that. If the boat was enrolled after a rotation, \
             let it hear the fleet, or `driftnet import` the amendments. Otherwise copy the station's folder again, as \
             `enrol` or `new-shore` made it",
        )?;
    ensure!(
        (licence.station, licence.key) == (station, key.public()),
        mixed_up("its key is another station's")
    );
    if station.is_shore() {
        read_roster(folder, trust)?;
        find_key(folder, &trust.keys().rollout)?;
    }
    Ok(())
}

/// Whether [`check`] parses the file of this name in shore's folder.
pub fn is_checked_at_shore(name: &str) -> bool {
    [FRAME_KEY, LICENCE, ROSTER].contains(&name)
        || Path::new(name) == key_path::<role::Boat>(Path::new(""))
        || is_key_of::<role::Rollout>(name) && !name.contains('/')
}

fn is_key_of<R: Role>(name: &str) -> bool {
    name.starts_with(R::NAME) && name.ends_with(".key")
}
