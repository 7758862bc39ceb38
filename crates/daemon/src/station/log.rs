//! The log: one line on stderr for each entry. The detector's commands print to stdout. Both go through a [`Spool`].
//!
//! In JSON, a line with an `event` field is for programs and keeps its field names. The others are for people.

use std::{
    env, fmt,
    fs::File,
    io,
    os::fd::AsFd,
    sync::Arc,
    time::{SystemTime, UNIX_EPOCH},
};

use driftnet_host::config::{Log, LogFormat, LogLevel};
use driftnet_release::TrackName;
use serde::Serialize;
use serde_json::{Map, Value};
use tracing::{
    Level, Subscriber,
    field::{Field, Visit},
};
use tracing_subscriber::{
    fmt::{
        FmtContext, FormatEvent, FormatFields, MakeWriter,
        format::Writer,
        time::{self, FormatTime},
        writer::MakeWriterExt,
    },
    registry::LookupSpan,
};

use super::{log_tail::Source, spawn_thread, spool::Spool, timers};

/// `tracing` fixes field names when it is compiled, so an event travels as one JSON object under this name.
const FLATTEN: &str = "flatten";

/// Writes out the last lines when it is dropped, so keep it until the daemon ends.
pub struct Guard(Arc<Spool>);

impl Drop for Guard {
    fn drop(&mut self) {
        self.0.drain(timers::LOG_DRAIN_TIMEOUT);
    }
}

pub fn start(config: &Log) -> io::Result<Guard> {
    let level = match config.level {
        LogLevel::Warn => Level::WARN,
        LogLevel::Info => Level::INFO,
        LogLevel::Debug => Level::DEBUG,
    };
    let spool = Spool::start(io::stderr())?;
    tracing_subscriber::fmt()
        .with_max_level(level)
        .with_writer(spool.clone().and(|| Source::Daemon))
        .event_format(LineFormat { format: config.format, with_priority: is_journal() })
        .init();
    spool_stdout()?;
    Ok(Guard(spool))
}

/// The detector's commands inherit stdout, and a `stop` that prints must not wait for the log either.
fn spool_stdout() -> io::Result<()> {
    let spool = Spool::start(File::from(io::stdout().as_fd().try_clone_to_owned()?))?;
    let (mut printed, stdout) = io::pipe()?;
    rustix::stdio::dup2_stdout(stdout)?;
    spawn_thread("stdout", move || io::copy(&mut printed, &mut spool.and(|| Source::Command).make_writer()))
}

/// `event` must serialise to an object with an `event` field.
pub fn event(track: TrackName, event: &impl Serialize) {
    tracing::info!({ FLATTEN } = json(track, event));
}

/// Logs an [`event`] as a warning.
pub fn alert(track: TrackName, event: &impl Serialize) {
    tracing::warn!({ FLATTEN } = json(track, event));
}

fn json(track: TrackName, event: &impl Serialize) -> String {
    #[derive(Serialize)]
    struct Line<E> {
        #[serde(skip_serializing_if = "TrackName::is_default")]
        track: TrackName,
        #[serde(flatten)]
        event: E,
    }
    serde_json::to_string(&Line { track, event }).expect("events are plain data")
}

/// Systemd names its stream by device and inode, since the variable is inherited even where stderr is redirected.
fn is_journal() -> bool {
    let stream = rustix::fs::fstat(io::stderr()).map(|stat| format!("{}:{}", stat.st_dev, stat.st_ino));
    stream.is_ok_and(|stream| env::var("JOURNAL_STREAM").is_ok_and(|journal| journal == stream))
}

struct LineFormat {
    format: LogFormat,
    /// Journald takes a prefix such as `<4>` off each line, and keeps it as the line's priority.
    with_priority: bool,
}

/// The level's number in syslog.
fn priority(level: Level) -> u8 {
    match level {
        Level::ERROR => 3,
        Level::WARN => 4,
        Level::INFO => 6,
        _ => 7,
    }
}

impl<S, N> FormatEvent<S, N> for LineFormat
where
    S: Subscriber + for<'a> LookupSpan<'a>,
    N: for<'a> FormatFields<'a> + 'static,
{
    fn format_event(&self, _: &FmtContext<S, N>, mut line: Writer, entry: &tracing::Event) -> fmt::Result {
        let mut fields = Fields::default();
        entry.record(&mut fields);
        let (Fields(mut fields), level) = (fields, entry.metadata().level().as_str().to_lowercase());
        let title = ["event", "message"].into_iter().find_map(|name| fields.remove_entry(name));
        if self.with_priority {
            write!(line, "<{}>", priority(*entry.metadata().level()))?;
        }
        match self.format {
            LogFormat::Json => {
                let time = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
                write!(line, r#"{{"time_us":{},"level":"{level}""#, time.as_micros())?;
                for (name, value) in title.into_iter().chain(fields) {
                    write!(line, r#","{name}":{value}"#)?;
                }
                writeln!(line, "}}")
            }
            LogFormat::Text => {
                time::SystemTime.format_time(&mut line)?;
                let title = title.as_ref().and_then(|(_, title)| title.as_str());
                write!(line, " {level:5} {}", title.unwrap_or_default())?;
                for (name, value) in fields {
                    write!(line, " {name}={value}")?;
                }
                writeln!(line)
            }
        }
    }
}

#[derive(Default)]
struct Fields(Map<String, Value>);

impl Visit for Fields {
    fn record_str(&mut self, field: &Field, value: &str) {
        if field.name() == FLATTEN {
            self.0.append(&mut serde_json::from_str(value).expect("an event is an object"));
        } else {
            self.0.insert(field.name().into(), value.into());
        }
    }

    fn record_u64(&mut self, field: &Field, value: u64) {
        self.0.insert(field.name().into(), value.into());
    }

    fn record_bool(&mut self, field: &Field, value: bool) {
        self.0.insert(field.name().into(), value.into());
    }

    fn record_debug(&mut self, field: &Field, value: &dyn fmt::Debug) {
        self.record_str(field, &format!("{value:?}"));
    }
}
