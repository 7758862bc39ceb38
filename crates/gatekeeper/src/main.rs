//! `driftnet-gate`: has the kernel hold a radio's other traffic until Driftnet's next rest. See `docs/gate.md`.
//!
//! No packet of that traffic ever passes through this program. `plumbing` leads it into a queue that the kernel drains at
//! a fixed rate, and `lanes` shuts that queue by filling it with as much ballast as takes until the rest to drain. So the
//! kernel keeps each deadline, whatever becomes of this program. `journal/591` has the designs that lost.
//!
//! Gates on every host save about two fifths to a half of a delivery's time beside other traffic (`journal/672`). The gate is
//! not installed by default, because it delays vessel control. Install it where control can bear a quarter of a second a hop.

mod keeper;
mod lanes;
mod plumbing;
mod proof;

use std::{
    fs::{self, File, Permissions},
    os::unix::{
        fs::{FileTypeExt, PermissionsExt},
        net::UnixDatagram,
    },
    path::{Path, PathBuf},
    process::ExitCode,
};

use anyhow::{Context, Result};
use clap::Parser;
use driftnet_base::Time;
use rustix::time::{ClockId, clock_gettime};

use self::{keeper::Keeper, plumbing::Plumbing};

/// Hold a radio's other traffic until Driftnet's next rest
#[derive(Parser)]
#[command(name = "driftnet-gate", version)]
struct Arguments {
    /// The radio's interface, as the station's config names it
    interface: String,
    /// Where to listen for the station, in a folder of the gate's own [default: /run/driftnet-gate/INTERFACE/socket]
    #[arg(long, value_name = "PATH")]
    socket: Option<PathBuf>,
}

fn main() -> ExitCode {
    match run(Arguments::parse()) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        }
    }
}

/// After a failure the socket's file stays, which tells the station that there is a gate and that it does not work.
fn run(Arguments { interface, socket }: Arguments) -> Result<()> {
    let path = std::path::absolute(socket.unwrap_or_else(|| driftnet_gate::notice::socket_of(&interface)))?;
    let (_lock, socket) = listen(&path).with_context(|| format!("cannot listen at {}", path.display()))?;
    let stop = keeper::stop_on_signal()?;
    let plumbing = Plumbing::of(&interface)?;
    plumbing.remove()?;
    let kept = plumbing.install().and_then(|()| Keeper::new(&plumbing, socket)?.run(&stop));
    kept.and(plumbing.remove())?;
    Ok(fs::remove_file(path)?)
}

/// Only the gate's own user and group may tell it of rests.
fn listen(path: &Path) -> Result<(File, UnixDatagram)> {
    let folder = path.parent().context("that is no file")?;
    fs::create_dir_all(folder)?;
    let lock = File::open(folder)?;
    lock.try_lock().context("another gate uses that folder")?;
    if fs::symlink_metadata(path).is_ok_and(|old| old.file_type().is_socket()) {
        fs::remove_file(path)?;
    }
    let socket = UnixDatagram::bind(path)?;
    fs::set_permissions(path, Permissions::from_mode(0o660))?;
    socket.set_nonblocking(true)?;
    Ok((lock, socket))
}

fn now() -> Time {
    Time(0) + clock_gettime(ClockId::Monotonic).try_into().expect("this clock is never negative")
}
