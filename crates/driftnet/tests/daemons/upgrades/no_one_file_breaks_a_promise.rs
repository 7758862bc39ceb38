//! Takes each file that a boat stores, and in turn deletes it, puts back an older copy, flips a bit in it and fails one read
//! of it: first at a start, and then again under the running daemon. The boat is alone, so nobody can tell it what it lost.
//!
//! The boat has a kept program, and a kept config that gives the sorter its commands. Both detectors are on version 2. The
//! default track's version 3 is rolled back, and shore holds that track. The crew holds the sorter.

use std::{
    fs::{self, Permissions},
    os::unix::fs::{PermissionsExt, symlink},
    panic::{AssertUnwindSafe, catch_unwind},
    path::{Path, PathBuf},
    sync::Mutex,
    thread,
    time::Duration,
};

use rustix::process::Signal;

use super::{CONFIG, PROGRAM, launcher_on};
use crate::{
    faulty_disk::{Calls, EIO, Fault, FaultyDisk},
    harbour::Harbour,
};

const TRACKS: [&str; 2] = ["default", "sorter"];
/// Each mostly waits, for the 20 s that a boat alone listens.
const BOATS_AT_ONCE: usize = 24;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Harm {
    Delete,
    PutBack,
    FlipABit,
    FailOneRead,
}

/// The file `has-TRACK` lists all that the detector has been given, the last of which it has now.
fn commands(table: &str) -> String {
    format!(
        "[{table}]\nactivate = 'cat $DRIFTNET_CURRENT/name >> has-$DRIFTNET_TRACK'\nstop = 'printf - >> has-$DRIFTNET_TRACK'\n"
    )
}

/// Leaves the boat in `auk`, and in `older` as it was on version 3, before its upgrades and holds.
fn prepare() -> Harbour {
    let harbour = Harbour::upgradable(&["auk"]);
    harbour.configure("auk", &commands("detector"));
    let mut harbour = harbour.launch(&["auk"]);
    for version in [2, 3] {
        harbour.release(version);
        harbour.wait_running("auk", version);
    }
    harbour.at_shore("hold 0s auk --wait");
    harbour.stop("auk", Signal::TERM);
    harbour.copy("auk", "older");
    harbour.start_with("auk", super::launcher());

    harbour.publish_script(2, "");
    harbour.publish_config(2, &commands("tracks.sorter"));
    for track in [PROGRAM, CONFIG] {
        harbour.stage_on(track, 2);
        harbour.wait_on("auk", track, 2);
    }
    harbour.ok("new-track sorter --fleet fleet --model model1");
    harbour.at_shore("import fleet/sorter.track");
    harbour.wait_on("auk", "sorter", 1);
    harbour.at_shore("publish model2 --version 2 --track sorter --key fleet/release.key");
    harbour.stage_on("sorter", 2);
    harbour.at_shore("rollback 3 --track default");
    TRACKS.iter().for_each(|track| harbour.wait_on("auk", track, 2));
    harbour.at_shore("hold 6h auk --track default --wait");
    harbour.ok("hold 6h --track sorter --config auk/driftnet.toml");
    ["shore", "auk"].into_iter().for_each(|station| _ = harbour.stop(station, Signal::TERM));
    TRACKS.iter().for_each(|track| fs::remove_file(harbour.path(format!("auk/has-{track}"))).unwrap());
    harbour
}

/// The files and links under `path`, as seen from `root`.
fn files_under(root: &Path, path: PathBuf) -> Vec<PathBuf> {
    let kind = fs::symlink_metadata(root.join(&path)).unwrap().file_type();
    if !kind.is_dir() {
        return Vec::from_iter((kind.is_file() || kind.is_symlink()).then_some(path));
    }
    let inside = fs::read_dir(root.join(&path)).unwrap();
    inside.flat_map(|entry| files_under(root, path.join(entry.unwrap().file_name()))).collect()
}

/// A link's are those of its target's name.
fn bytes_of(file: &Path) -> Option<Vec<u8>> {
    fs::read_link(file).map(|it| it.into_os_string().into_encoded_bytes()).or_else(|_| fs::read(file)).ok()
}

/// A file keeps its inode and its mode, as it does when it rots.
fn overwrite(file: &Path, bytes: Vec<u8>) {
    match fs::symlink_metadata(file) {
        Ok(about) if about.is_symlink() => {
            fs::remove_file(file).unwrap();
            symlink(String::from_utf8(bytes).unwrap(), file).unwrap();
        }
        Ok(about) => {
            fs::set_permissions(file, Permissions::from_mode(0o600)).unwrap();
            fs::write(file, bytes).unwrap();
            fs::set_permissions(file, about.permissions()).unwrap();
        }
        Err(_) => fs::write(file, bytes).unwrap(),
    }
}

impl Harm {
    fn inflict<'a>(self, file: &Path, older: &Path, disk: &'a FaultyDisk) -> Option<Fault<'a>> {
        match (self, bytes_of(older), bytes_of(file)) {
            (Self::Delete, ..) | (Self::PutBack, None, _) => _ = fs::remove_file(file),
            (Self::PutBack, Some(older), _) => overwrite(file, older),
            (Self::FlipABit, _, Some(mut bytes)) if !bytes.is_empty() => {
                // A log is mostly zeros that hold nothing.
                let used = bytes.iter().rposition(|&byte| byte != 0).unwrap_or(0);
                bytes[used * 2 / 3] ^= 1;
                overwrite(file, bytes);
            }
            (Self::FlipABit, ..) => {}
            (Self::FailOneRead, ..) => {
                return Some(disk.fault_at(1..=1, Calls::READ, file.to_str().unwrap(), EIO));
            }
        }
        None
    }
}

/// The detector has this version, `status` says so, and the hold is neither lost nor renewed.
fn assert_held_on(harbour: &Harbour, track: &str, version: u32) {
    let has = || harbour.read(&format!("auk/has-{track}"));
    harbour.wait_until(&format!("{track} has version {version}"), || has().ends_with(&version.to_string()));
    harbour.wait_on("auk", track, version);
    assert!(!has().contains('3') && (version == 1 || !has().contains('1')), "{track} was given {}", has());
    harbour.wait_until(&format!("{track} is held"), || {
        harbour.status_on("auk", track)["held_for_s"]
            .as_u64()
            .is_some_and(|it| (15_000..=21_600).contains(&it))
    });
}

fn play(original: &Harbour, file: &Path, harm: Harm, disk: &FaultyDisk) {
    let mut harbour = Harbour::empty(&["auk"]);
    harbour.copy(original.path("auk").to_str().unwrap(), "auk");
    harbour.configure("auk", &commands("detector"));
    let (own, older) = (harbour.path("auk").join(file), original.path("older").join(file));
    // That is the operator's way to have a boat repeat its trials.
    let is_a_reset = file == Path::new("data/slots.json") && matches!(harm, Harm::Delete | Harm::PutBack);

    let fault = (!is_a_reset).then(|| harm.inflict(&own, &older, disk));
    harbour.start_with("auk", launcher_on(disk));
    TRACKS.iter().for_each(|track| assert_held_on(&harbour, track, 2));
    harbour.wait_on("auk", CONFIG, 2);
    harbour.wait_on("auk", PROGRAM, 2);
    drop(fault);

    let _fault = harm.inflict(&own, &older, disk);
    thread::sleep(Duration::from_secs(2));
    let key = original.path("fleet/rollout.key");
    harbour.wait_until("the boat takes the rollback", || {
        let order = format!("rollback 2 --track sorter --key {} --config auk/driftnet.toml", key.display());
        harbour.run(&order).status.success()
    });
    assert_held_on(&harbour, "sorter", 1);
    assert_held_on(&harbour, "default", 2);
    harbour.stop("auk", Signal::KILL);
}

fn play_on_each_file(chosen: Harm) {
    let original = prepare();
    let (boat, older) = (original.path("auk"), original.path("older"));
    let files = ["data", "second", "identity"].into_iter().flat_map(|place| files_under(&boat, place.into()));
    let harms = [Harm::Delete, Harm::PutBack, Harm::FlipABit, Harm::FailOneRead];
    let mut cases = Vec::from_iter(files.flat_map(|file| harms.map(|harm| (file.clone(), harm))));
    cases.retain(|(file, harm)| match harm {
        Harm::PutBack => bytes_of(&older.join(file)).is_some_and(|it| Some(it) != bytes_of(&boat.join(file))),
        // A boat refuses to start from a folder that was never given this.
        Harm::Delete => file != Path::new("identity/frame.key"),
        Harm::FailOneRead => !boat.join(file).is_symlink(),
        Harm::FlipABit => true,
    });
    assert!(cases.len() > 150);
    cases.retain(|&(_, harm)| harm == chosen);
    println!("{} cases", cases.len());
    assert!(!cases.is_empty());

    let (cases, failed) = (Mutex::new(cases), Mutex::new(Vec::new()));
    let next = || cases.lock().unwrap().pop();
    thread::scope(|scope| {
        for _ in 0..BOATS_AT_ONCE {
            scope.spawn(|| {
                let disk = FaultyDisk::new();
                while let Some((file, harm)) = next() {
                    if let Err(panic) = catch_unwind(AssertUnwindSafe(|| play(&original, &file, harm, &disk)))
                    {
                        failed
                            .lock()
                            .unwrap()
                            .push(format!("{harm:?} {file:?}: {:?}", panic.downcast_ref::<String>()));
                    }
                }
            });
        }
    });
    let failed = failed.into_inner().unwrap();
    assert!(failed.is_empty(), "{}", failed.join("\n"));
}

#[test]
fn if_it_is_deleted() {
    play_on_each_file(Harm::Delete);
}

#[test]
fn if_an_older_copy_is_put_back() {
    play_on_each_file(Harm::PutBack);
}

#[test]
fn if_a_bit_flips() {
    play_on_each_file(Harm::FlipABit);
}

#[test]
fn if_one_read_fails() {
    play_on_each_file(Harm::FailOneRead);
}
