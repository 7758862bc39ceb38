//! What commands print. Results go to stdout; warnings and progress go to stderr, the bars only to a terminal.

use std::{
    fmt::Display,
    io::{self, Write},
};

use anyhow::{Context, Result};
use clap::Args;
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use serde::Serialize;

use super::timers;
use crate::Unfinished;

#[derive(Args, Clone, Copy)]
pub struct Format {
    /// Print the result as one JSON object, for programs
    #[arg(long, global = true, display_order = 100)]
    pub json: bool,
}

impl Format {
    pub const JSON: Self = Self { json: true };

    pub fn print(self, result: &(impl Serialize + Display)) -> Result<()> {
        self.tell(result, result)
    }

    /// Prints a result: `facts` for programs, or `text` for people.
    pub fn tell(self, facts: impl Serialize, text: impl Display) -> Result<()> {
        say(self.render(facts, text))
    }

    pub fn render(self, facts: impl Serialize, text: impl Display) -> String {
        if self.json {
            serde_json::to_string(&facts).expect("results are plain data")
        } else {
            text.to_string()
        }
    }
}

/// Unlike `println!`, this does not mind a reader that has left, as `head` does.
pub fn say(text: impl Display) -> Result<()> {
    match writeln!(io::stdout(), "{text}") {
        Err(error) if error.kind() != io::ErrorKind::BrokenPipe => {
            Err(error).context(Unfinished("it is done, but the result cannot be printed".into()))
        }
        _ => Ok(()),
    }
}

/// The API runs the commands' code inside the daemon, whose stderr is its log.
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

/// A file's name as text on one line, with whatever does not print as itself escaped.
pub fn shown(name: &str) -> String {
    name.escape_debug().to_string().replace("\\'", "'")
}

/// A progress bar, which vanishes when it is dropped.
pub fn bar(doing: &'static str, length: u64) -> ProgressBar {
    styled(ProgressBar::new(length), doing, "{msg:10} {bar:40.cyan/dim} {percent:>3}%, {eta} left")
}

/// Shows a spinner during work whose length is not known.
pub fn busy<T>(doing: &'static str, work: impl FnOnce() -> T) -> T {
    let spinner = styled(ProgressBar::no_length(), doing, "{spinner:.cyan} {msg} ({elapsed})");
    spinner.enable_steady_tick(timers::SPINNER_INTERVAL);
    work()
}

/// A line with a spinner and a clock, for a long wait. It vanishes when it is dropped.
pub fn live_line() -> ProgressBar {
    let line = styled(ProgressBar::no_length(), "", "{spinner:.cyan} {elapsed_precise} {wide_msg}");
    line.enable_steady_tick(timers::SPINNER_INTERVAL);
    line
}

fn styled(bar: ProgressBar, doing: &'static str, template: &str) -> ProgressBar {
    let style = ProgressStyle::with_template(template).expect("the template is sound").progress_chars("━╸─");
    bar.with_style(style).with_message(doing).with_finish(ProgressFinish::AndClear)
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
