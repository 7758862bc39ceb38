//! The log: one line on stderr for each entry, written before the daemon goes on.
//!
//! In JSON, a line with an `event` field is for programs and keeps its field names. The others are for people.

use std::{
    fmt, io,
    time::{SystemTime, UNIX_EPOCH},
};

use serde::Serialize;
use serde_json::{Map, Value};
use tracing::{
    Level, Subscriber,
    field::{Field, Visit},
};
use tracing_subscriber::{
    fmt::{
        FmtContext, FormatEvent, FormatFields,
        format::Writer,
        time::{self, FormatTime},
    },
    registry::LookupSpan,
};

use crate::config::{Log, LogFormat, LogLevel};

/// `tracing` fixes field names when it is compiled, so an event travels as one JSON object under this name.
const FLATTEN: &str = "flatten";

pub fn start(config: &Log) {
    let level = match config.level {
        LogLevel::Warn => Level::WARN,
        LogLevel::Info => Level::INFO,
        LogLevel::Debug => Level::DEBUG,
    };
    // A full disk or a closed pipe may cost log lines, and nothing else.
    let log = tracing_subscriber::fmt().log_internal_errors(false);
    log.with_max_level(level).with_writer(io::stderr).event_format(config.format).init();
}

/// `event` must serialise to an object with an `event` field.
pub fn event(event: &impl Serialize) {
    tracing::info!({ FLATTEN } = json(event));
}

/// The same, as a warning.
pub fn alert(event: &impl Serialize) {
    tracing::warn!({ FLATTEN } = json(event));
}

fn json(event: &impl Serialize) -> String {
    serde_json::to_string(event).expect("events are plain data")
}

impl<S, N> FormatEvent<S, N> for LogFormat
where
    S: Subscriber + for<'a> LookupSpan<'a>,
    N: for<'a> FormatFields<'a> + 'static,
{
    fn format_event(&self, _: &FmtContext<S, N>, mut line: Writer, entry: &tracing::Event) -> fmt::Result {
        let mut fields = Fields::default();
        entry.record(&mut fields);
        let (Fields(mut fields), level) = (fields, entry.metadata().level().as_str().to_lowercase());
        let title = ["event", "message"].into_iter().find_map(|name| fields.remove_entry(name));
        match self {
            Self::Json => {
                let time = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
                write!(line, r#"{{"time_us":{},"level":"{level}""#, time.as_micros())?;
                for (name, value) in title.into_iter().chain(fields) {
                    write!(line, r#","{name}":{value}"#)?;
                }
                writeln!(line, "}}")
            }
            Self::Text => {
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

    fn record_debug(&mut self, field: &Field, value: &dyn fmt::Debug) {
        self.record_str(field, &format!("{value:?}"));
    }
}
