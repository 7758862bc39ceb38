//! Warnings, from code that runs both in a command and in a daemon.

use std::{
    fmt::Display,
    io::{self, Write},
};

/// In a daemon, whose stderr is its log, this is a line of the log.
pub fn warn(text: impl Display) {
    if tracing::enabled!(tracing::Level::WARN) { tracing::warn!("{text}") } else { to_stderr(text) }
}

/// A line on stderr. Unlike `eprintln!`, this does not mind if it cannot be written: the exit code must still be true.
///
/// An error may quote a path from anywhere, so characters that would steer the terminal are escaped.
pub fn to_stderr(text: impl Display) {
    let escape = |it: char| match it.is_control() && !matches!(it, '\n' | '\t') {
        true => it.escape_debug().to_string(),
        false => it.to_string(),
    };
    let _ = writeln!(io::stderr(), "{}", text.to_string().chars().map(escape).collect::<String>());
}

#[cfg(test)]
mod tests {
    #[test]
    fn in_a_daemon_a_warning_is_a_line_of_the_log() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let log = tracing_subscriber::fmt().with_writer(file.reopen().unwrap()).finish();
        tracing::subscriber::with_default(log, || super::warn("Waiting"));
        assert!(std::fs::read_to_string(file).unwrap().contains("Waiting"));
    }
}
