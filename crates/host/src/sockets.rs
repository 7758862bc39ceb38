//! Where a station listens for commands. It has two sockets, which serve alike.
//!
//! One is an abstract socket, which needs no disk. It has no permissions, and anyone can take its name. So each end asks
//! the kernel who the other is, and a station that finds its name taken adds a random ending.
//! The other is `control.sock` in the data folder, for a command in another network namespace or with another config.

use std::{
    collections::BTreeSet,
    fs::{self, File, Permissions},
    io, mem,
    os::{
        fd::AsRawFd,
        unix::{
            ffi::OsStrExt,
            fs::{MetadataExt, PermissionsExt},
            net::{UnixListener, UnixStream},
        },
    },
    path::PathBuf,
    thread,
    time::{Duration, Instant},
};

use rustix::{net::sockopt::socket_peercred, process::geteuid};
use socket2::{Domain, SockAddr, Socket, Type};

use crate::{config::Config, files};

const FILE: &str = "control.sock";
const BACKLOG: i32 = 128;
/// How long a command goes on trying a socket whose queue is full, and how often.
const FULL_QUEUE_TIMEOUT: Duration = Duration::from_secs(10);
const RETRY_INTERVAL: Duration = Duration::from_micros(200);
const ROOT: u32 = 0;

#[derive(Clone)]
pub struct Sockets {
    pub data: PathBuf,
    /// Tells the station from any other on this computer.
    pub name: String,
    /// Whoever owns the station's keys.
    pub user: u32,
}

impl Sockets {
    pub fn of(config: &Config) -> Self {
        // Stations in two containers can have the same path.
        let folder = fs::metadata(&config.folder).map_or([0; 2], |folder| [folder.dev(), folder.ino()]);
        let place =
            [folder.map(u64::to_le_bytes).as_flattened(), config.data.as_os_str().as_bytes()].concat();
        Self {
            data: config.data.clone(),
            name: format!("driftnet-{}", &blake3::hash(&place).to_hex()[..32]),
            user: fs::metadata(&config.identity).map_or(ROOT, |identity| identity.uid()),
        }
    }

    pub fn listen_without_disk(&self) -> io::Result<UnixListener> {
        let socket = Socket::new(Domain::UNIX, Type::STREAM, None)?;
        if socket.bind(&abstract_address(&self.name)?).is_err() {
            let ending = getrandom::u64().map_err(io::Error::other)?;
            socket.bind(&abstract_address(&format!("{}-{ending:x}", self.name))?)?;
        }
        socket.listen(BACKLOG)?;
        Ok(socket.into())
    }

    /// The caller holds the lock on the data folder, so a socket found there is a dead station's.
    pub fn listen_on_disk(&self) -> io::Result<UnixListener> {
        // Usually there is no old socket.
        let _ = self.remove_from_disk();
        let (data, socket) = (File::open(&self.data)?, Socket::new(Domain::UNIX, Type::STREAM, None)?);
        socket.bind(&SockAddr::unix(path_in(&data))?)?;
        // The mode is set before the socket listens, or under a lax umask another user could connect in between.
        fs::set_permissions(path_in(&data), Permissions::from_mode(files::SECRET))?;
        socket.listen(BACKLOG)?;
        Ok(socket.into())
    }

    pub fn remove_from_disk(&self) -> io::Result<()> {
        fs::remove_file(self.data.join(FILE))
    }

    /// The error is the data folder's, which says most.
    pub fn connect(&self) -> io::Result<UnixStream> {
        if let Ok(stream) = self.connect_to(&self.name) {
            return Ok(stream);
        }
        let on_disk = File::open(&self.data).and_then(|data| UnixStream::connect(path_in(&data)));
        on_disk.or_else(|error| self.connect_to_any().ok_or(error))
    }

    /// Anyone can fill a socket's queue, so one that is full is tried again.
    fn connect_to_any(&self) -> Option<UnixStream> {
        let (listing, began) = (fs::read("/proc/net/unix").ok()?, Instant::now());
        let listing = String::from_utf8_lossy(&listing);
        let names = listing.lines().filter_map(|line| Some(line.split_once(" @")?.1));
        let mut names: BTreeSet<_> = names.filter(|name| name.starts_with(&self.name)).collect();
        while !names.is_empty() && began.elapsed() < FULL_QUEUE_TIMEOUT {
            for name in mem::take(&mut names) {
                match self.connect_to(name) {
                    Ok(stream) => return Some(stream),
                    Err(error) if error.kind() == io::ErrorKind::WouldBlock => _ = names.insert(name),
                    Err(_) => {}
                }
            }
            thread::sleep(RETRY_INTERVAL);
        }
        None
    }

    fn connect_to(&self, name: &str) -> io::Result<UnixStream> {
        let socket = Socket::new(Domain::UNIX, Type::STREAM, None)?;
        // A stranger who never accepts could keep a blocking socket waiting.
        socket.set_nonblocking(true)?;
        socket.connect(&abstract_address(name)?)?;
        socket.set_nonblocking(false)?;
        let (stream, own) = (socket.into(), geteuid().as_raw());
        let is_station = peer(&stream).is_some_and(|peer| peer == own || own == ROOT && peer == self.user);
        if is_station { Ok(stream) } else { Err(io::ErrorKind::PermissionDenied.into()) }
    }
}

/// Whether the caller is this process's user, or root.
pub fn may_command(caller: &UnixStream) -> bool {
    peer(caller).is_some_and(|peer| peer == ROOT || peer == geteuid().as_raw())
}

fn peer(stream: &UnixStream) -> Option<u32> {
    socket_peercred(stream).ok().map(|peer| peer.uid.as_raw())
}

fn abstract_address(name: &str) -> io::Result<SockAddr> {
    SockAddr::unix(format!("\0{name}"))
}

/// A socket's path may have only 108 bytes, so it is named through the open data folder.
fn path_in(data: &File) -> PathBuf {
    format!("/proc/self/fd/{}/{FILE}", data.as_raw_fd()).into()
}
