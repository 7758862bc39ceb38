//! A disk that fails, hangs or dawdles on demand, under a real daemon or command. It needs `cc`.
//!
//! The faulty disk stands in front of the C library, so it misses what is asked of the kernel directly, as `rustix`
//! does. A sync that it fails leaves the bytes in the file, as a real one may.

#![allow(dead_code, reason = "each test uses a few of the faults")]

use std::{
    cell::Cell,
    fs::{self, File},
    ops::{BitOr, RangeInclusive},
    os::unix::fs::FileExt,
    path::Path,
    process::Command,
    sync::LazyLock,
    time::Duration,
};

use tempfile::TempDir;

use crate::harbour::DRIFTNET;

/// The layout of faulty_disk.c's table.
const RULES: u64 = 256;
const RULE_SIZE: u64 = 256;
const STRUCK_AT: u64 = 24;

/// faulty_disk.c as a library. Some tests make hundreds of disks, so it is compiled once.
static SHIM: LazyLock<Vec<u8>> = LazyLock::new(|| {
    let folder = tempfile::tempdir().unwrap();
    let source = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/daemons/faulty_disk.c");
    let (mut cc, library) = (Command::new("cc"), folder.path().join("shim.so"));
    cc.args(["-shared", "-fPIC", "-o"]).arg(&library).arg(source).arg("-ldl");
    assert!(cc.status().expect("this test needs cc").success());
    fs::read(library).unwrap()
});

/// Kinds of file call. Join them with `|`.
#[derive(Clone, Copy, Debug)]
pub struct Calls(u32);

impl Calls {
    pub const WRITE: Self = Self(1);
    pub const SYNC: Self = Self(2);
    pub const READ: Self = Self(4);
    pub const STAT: Self = Self(8);
    /// Creating, linking, renaming and removing.
    pub const NAME: Self = Self(16);
    /// All that a read-only disk refuses.
    pub const CHANGE: Self = Self(1 | 2 | 16);
    pub const ALL: Self = Self(31);
}

impl BitOr for Calls {
    type Output = Self;

    fn bitor(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }
}

#[derive(Clone, Copy, Debug)]
pub enum Effect {
    /// With this `errno`.
    Fail(i32),
    /// Until the fault is dropped. The call is then made.
    Hang,
    Slow(Duration),
    /// The program is killed, just before the call.
    Kill,
}

pub const EIO: Effect = Effect::Fail(libc::EIO);

pub struct FaultyDisk {
    folder: TempDir,
    rules: File,
    made: Cell<u64>,
}

/// A fault lasts until it is dropped.
#[must_use]
pub struct Fault<'a> {
    rules: &'a File,
    at: u64,
}

impl FaultyDisk {
    /// The disk is sound until it is given a fault.
    pub fn new() -> Self {
        let folder = tempfile::tempdir().unwrap();
        fs::write(folder.path().join("shim.so"), &*SHIM).unwrap();
        let rules = File::create_new(folder.path().join("rules")).unwrap();
        rules.set_len(RULES * RULE_SIZE).unwrap();
        Self { folder, rules, made: Cell::new(0) }
    }

    /// `driftnet` on this disk, for `Harbour::start_with` or `Harbour::run_with`. What it starts is on this disk too.
    pub fn driftnet(&self) -> Command {
        let (mut driftnet, folder) = (Command::new(DRIFTNET), self.folder.path());
        driftnet.env("LD_PRELOAD", folder.join("shim.so")).env("FAULTY_DISK", folder.join("rules"));
        driftnet
    }

    /// Strikes all such calls, on files whose full path contains `path`.
    pub fn fault(&self, calls: Calls, path: &str, effect: Effect) -> Fault<'_> {
        self.fault_at(1..=u32::MAX, calls, path, effect)
    }

    /// Strikes only these of them, counted from 1 and from now.
    pub fn fault_at(&self, nth: RangeInclusive<u32>, calls: Calls, path: &str, effect: Effect) -> Fault<'_> {
        let at = self.made.replace(self.made.get() + 1) % RULES * RULE_SIZE;
        let (effect, argument) = match effect {
            Effect::Fail(errno) => (0, errno as u32),
            Effect::Hang => (1, 0),
            Effect::Slow(time) => (2, time.as_millis() as u32),
            Effect::Kill => (3, 0),
        };
        let numbers = [0, effect, argument, *nth.start(), *nth.end(), 0, 0].map(u32::to_ne_bytes);
        let rule = [numbers.as_flattened(), path.as_bytes(), &[0]].concat();
        assert!(rule.len() as u64 <= RULE_SIZE, "the path is too long");
        self.rules.write_all_at(&rule, at).unwrap();
        // Last, since this is what puts the rule in force.
        self.rules.write_all_at(&calls.0.to_ne_bytes(), at).unwrap();
        Fault { rules: &self.rules, at }
    }
}

impl Fault<'_> {
    /// How many calls it has struck. A test that finds none has shown nothing.
    pub fn struck(&self) -> u32 {
        let mut count = [0; 4];
        self.rules.read_exact_at(&mut count, self.at + STRUCK_AT).unwrap();
        u32::from_ne_bytes(count)
    }
}

impl Drop for Fault<'_> {
    fn drop(&mut self) {
        self.rules.write_all_at(&[0; 4], self.at).unwrap();
    }
}

#[test]
fn each_kind_of_call_is_struck_until_the_fault_ends() {
    let (harbour, disk) = (crate::harbour::Harbour::new(&["ada"]), FaultyDisk::new());
    let new_fleet =
        |name: &str| harbour.run_with(disk.driftnet(), &format!("new-fleet {name} --model model1")).status;
    let kinds = [Calls::WRITE, Calls::SYNC, Calls::READ, Calls::STAT, Calls::NAME];
    for calls in kinds {
        let fault = disk.fault(calls, harbour.path("").to_str().unwrap(), EIO);
        assert_eq!(new_fleet(&format!("fleet{}", calls.0)).code(), Some(1), "{calls:?}");
        assert!(fault.struck() > 0);
    }
    assert!(new_fleet("sound").success());
}
