use std::{
    ffi::OsStr,
    fs::{self, Permissions},
    os::unix::{
        ffi::OsStrExt,
        fs::{PermissionsExt, symlink},
        net::UnixListener,
    },
    path::{Path, PathBuf},
};

use crate::common::{fleet::Published, *};
use driftnet_release::*;
use driftnet_store::*;

/// Every name under `path`, with its type and mode.
fn shape(path: &Path) -> Vec<(PathBuf, u32)> {
    let about = fs::symlink_metadata(path).unwrap();
    let mut all = vec![(path.to_owned(), about.permissions().mode() & !0o020)];
    if about.is_dir() {
        all.extend(fs::read_dir(path).unwrap().flat_map(|entry| shape(&entry.unwrap().path())));
    }
    all.sort();
    all
}

fn chmod(path: PathBuf, mode: u32) {
    fs::set_permissions(path, Permissions::from_mode(mode)).unwrap();
}

/// Puts a symlink in the place of `path`, to the same thing outside the version.
fn divert(boat: &Boat, path: PathBuf) {
    fs::rename(&path, boat.path("outside")).unwrap();
    symlink(boat.path("outside"), path).unwrap();
}

/// Does it to the factory version and to another, and has `repair` put each right with no neighbour.
fn is_undone(tamper: impl Fn(&Boat, &Path), repair: impl Fn(&Boat, &Published)) {
    for version in [&FLEET.factory, &SECOND] {
        let boat = Boat::new();
        boat.run_all(upgrade(&SECOND, &FLEET.factory));
        let folder = boat.path(version_folder(&version.release));
        let sound = shape(&folder);
        tamper(&boat, &folder);
        repair(&boat, version);
        boat.run_all([Job::Swap(version.release.clone())]);
        assert_eq!(shape(&folder), sound);
        assert!(boat.runs(version));
    }
}

#[test]
fn what_was_added_is_gone_after_a_verification_or_a_scrub() {
    let tamperings: [fn(&Boat, &Path); 10] = [
        |_, folder| fs::write(folder.join("extra.py"), "unsigned").unwrap(),
        |_, folder| fs::write(folder.join("weights/.hidden"), "").unwrap(),
        |_, folder| fs::write(folder.join(OsStr::from_bytes(b"not \xff text")), "").unwrap(),
        |_, folder| fs::create_dir_all(folder.join("plugins/empty")).unwrap(),
        |_, folder| symlink("/nowhere", folder.join("link")).unwrap(),
        |_, folder| drop(UnixListener::bind(folder.join("s")).unwrap()),
        |_, folder| chmod(folder.join(WEIGHTS), 0o666),
        |_, folder| chmod(folder.join(WEIGHTS), 0o4555),
        |_, folder| chmod(folder.join(WEIGHTS), 0),
        |_, folder| chmod(folder.join("bin"), 0o757),
    ];
    for tamper in tamperings {
        is_undone(tamper, |boat, version| boat.run_all([Job::Verify(version.release.clone())]));
        is_undone(tamper, |boat, version| {
            boat.run_all([Job::Scrub(Scrub::Chunks(version.release.clone(), Part::Model, BitSet::full(1)))]);
        });
    }
}

#[test]
fn a_symlink_in_the_place_of_a_file_or_folder_is_damage_and_is_repaired() {
    let tamperings: [fn(&Boat, &Path); 4] = [
        |boat, folder| divert(boat, folder.join(WEIGHTS)),
        |boat, folder| divert(boat, folder.join("weights")),
        |boat, folder| divert(boat, folder.to_owned()),
        |_, folder| {
            fs::remove_file(folder.join("empty")).unwrap();
            fs::create_dir(folder.join("empty")).unwrap();
        },
    ];
    for tamper in tamperings {
        is_undone(tamper, |boat, version| {
            assert!(matches!(boat.run(Job::Verify(version.release.clone())), Err(JobError::Damaged)));
            boat.run_all([build(version, None)]);
        });
    }
}

#[test]
fn a_swap_does_not_trust_the_spare_link() {
    let redirect = |boat: &Boat, folder: &Path| {
        fs::create_dir(boat.path("elsewhere")).unwrap();
        fs::remove_file(folder.with_extension("link")).unwrap();
        symlink("elsewhere", folder.with_extension("link")).unwrap();
    };
    is_undone(redirect, |_, _| {});
}
