//! Tells the protocol loop where the station is: from gpsd, or from the config. It has a thread of its own, since
//! gpsd may be absent, slow or wrong in any way.

use std::{
    convert::Infallible,
    io::{self, BufRead, BufReader, ErrorKind, Read, Write},
    net::{SocketAddr, TcpStream},
    thread,
    time::Instant,
};

use driftnet_host::config::PositionSource;
use driftnet_node::{Coordinates, Position};
use serde::Deserialize;

use super::{
    inbox::{Input, Post},
    spawn_thread, timers,
};

/// A fix takes a few hundred bytes. A longer line is read in pieces of this size, which mean nothing.
const LONGEST_LINE: u64 = 16 << 10;
const WATCH: &[u8] = b"?WATCH={\"enable\":true,\"json\":true};\n";
/// In a report's mode, 0 and 1 mean that there is no fix, and 2 and 3 give its dimensions.
const LEAST_MODE: u8 = 2;

pub fn start(source: PositionSource, post: Post) -> io::Result<()> {
    let tell = move |position| post.send(Input::Position(position));
    let run = move || match source {
        PositionSource::Gpsd(address) => follow(address, tell),
        PositionSource::Fixed(position) => loop {
            tell(position);
            thread::sleep(timers::POSITION_INTERVAL);
        },
    };
    spawn_thread("position", run)
}

/// Passes on gpsd's fixes for ever. While there is none, the node lets the last one lapse.
fn follow(address: SocketAddr, tell: impl Fn(Position)) {
    let mut has_warned = false;
    loop {
        let Err(error) = watch(address, |position| {
            has_warned = false;
            tell(position);
        });
        if !std::mem::replace(&mut has_warned, true) {
            tracing::warn!(%address, %error, "no position from gpsd; trying again each second");
        }
        thread::sleep(timers::POSITION_INTERVAL);
    }
}

fn watch(address: SocketAddr, mut tell: impl FnMut(Position)) -> io::Result<Infallible> {
    let mut stream = TcpStream::connect_timeout(&address, timers::GPSD_TIMEOUT)?;
    stream.set_read_timeout(Some(timers::GPSD_TIMEOUT))?;
    stream.write_all(WATCH)?;
    let (mut reader, mut line, mut next) = (BufReader::new(stream), Vec::new(), Instant::now());
    loop {
        line.clear();
        if reader.by_ref().take(LONGEST_LINE).read_until(b'\n', &mut line)? == 0 {
            return Err(ErrorKind::UnexpectedEof.into());
        }
        if let Some(position) = parse(&line).filter(|_| Instant::now() >= next) {
            next = Instant::now() + timers::MIN_FIX_INTERVAL;
            tell(position);
        }
    }
}

/// What matters of gpsd's time-position-velocity report.
#[derive(Deserialize)]
struct GpsdReport<'a> {
    class: &'a str,
    mode: u8,
    lat: f64,
    lon: f64,
}

fn parse(line: &[u8]) -> Option<Position> {
    let GpsdReport { class, mode, lat, lon } = serde_json::from_slice(line).ok()?;
    Position::new(Coordinates { latitude: lat, longitude: lon })
        .filter(|_| class == "TPV" && mode >= LEAST_MODE)
}
