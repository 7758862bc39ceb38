//! A file system of its own for one station: an ext4 image, so that it can fill up or lose its power.
//!
//! This needs root. The mounts are in a namespace of the rig's own, so none outlives it.

use std::{
    fs::{self, File},
    path::{Path, PathBuf},
    process::Command,
    thread,
    time::Instant,
};

use anyhow::{Context, Result, ensure};
use nix::{
    fcntl::{FallocateFlags, fallocate},
    sched::{CloneFlags, unshare},
};

use super::timers::{POLL_INTERVAL, UNMOUNT_TIMEOUT};

/// The file that takes up the free space. The store ignores names that it does not know.
pub const FILLER: &str = "filler";
const BLOCK: i64 = 1024;

/// Gives this thread, and the threads and processes that it starts from now on, mounts of their own.
pub fn isolate() -> Result<()> {
    unshare(CloneFlags::CLONE_NEWNS).context("this user may not mount file systems")?;
    ensure!(Path::new("/dev/loop-control").exists(), "this machine has no loop devices");
    run(Command::new("mount").args(["--make-rprivate", "/"])).map(drop)
}

pub struct Volume {
    image: PathBuf,
    folder: PathBuf,
}

impl Volume {
    /// Mounts a new, sparse image on `folder`. Call [`isolate`] first.
    pub fn new(folder: &Path, size: u64) -> Result<Self> {
        let image = folder.with_extension("ext4");
        File::create_new(&image)?.set_len(size)?;
        run(Command::new("mkfs.ext4").args(["-q", "-m", "0", "-E", "lazy_journal_init"]).arg(&image))?;
        fs::create_dir_all(folder)?;
        let volume = Self { image, folder: folder.to_owned() };
        volume.mount().map(|()| volume)
    }

    /// An error aborts ext4's journal, so that nothing more reaches the image. Mounting it again is a boot.
    pub fn cut_power(&self) -> Result<()> {
        let device = run(Command::new("findmnt").args(["-no", "SOURCE"]).arg(&self.folder))?;
        let switch = format!("/sys/fs/ext4/{}/trigger_fs_error", device.trim().trim_start_matches("/dev/"));
        fs::write(&switch, "power cut").with_context(|| format!("cannot write to {switch}"))?;
        self.unmount()?;
        self.mount()
    }

    pub fn fill(&self) -> Result<()> {
        let filler = File::options().create(true).append(true).open(self.folder.join(FILLER))?;
        let mut step = fs::metadata(&self.image)?.len().next_power_of_two() as i64;
        while step >= BLOCK {
            if fallocate(&filler, FallocateFlags::empty(), filler.metadata()?.len() as i64, step).is_err() {
                step /= 2;
            }
        }
        Ok(filler.sync_all()?)
    }

    pub fn is_full(&self) -> bool {
        self.folder.join(FILLER).exists()
    }

    pub fn free(&self) -> Result<()> {
        if self.is_full() {
            fs::remove_file(self.folder.join(FILLER))?;
        }
        // Blocks are free only once their release is in the journal.
        Ok(File::open(&self.folder)?.sync_all()?)
    }

    fn mount(&self) -> Result<()> {
        let options = ["-o", "loop,errors=remount-ro,noinit_itable"];
        run(Command::new("mount").args(options).args([&self.image, &self.folder])).map(drop)
    }

    fn unmount(&self) -> Result<()> {
        let start = Instant::now();
        loop {
            match run(Command::new("umount").arg(&self.folder)) {
                Err(_) if start.elapsed() < UNMOUNT_TIMEOUT => thread::sleep(POLL_INTERVAL),
                outcome => return outcome.map(drop),
            }
        }
    }
}

impl Drop for Volume {
    fn drop(&mut self) {
        // If this fails, the mount still ends with the rig's namespace.
        let _ = self.unmount();
    }
}

fn run(command: &mut Command) -> Result<String> {
    let name = command.get_program().display().to_string();
    let output = command.output().with_context(|| format!("cannot run {name}"))?;
    ensure!(output.status.success(), "{name} failed: {}", String::from_utf8_lossy(&output.stderr).trim());
    Ok(String::from_utf8(output.stdout)?)
}
