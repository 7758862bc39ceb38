//! What commands print. Results go to stdout; warnings and progress go to stderr, the bars only to a terminal.

use std::{
    fmt::Display,
    io::{self, Write},
};

use anyhow::{Context, Result};
use clap::Args;
use driftnet_control::operations::status::Form;
use driftnet_host::Unfinished;
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use serde::Serialize;

use super::timers;

#[derive(Args, Clone, Copy)]
pub struct Format {
    /// Print the result as one JSON object, for programs
    #[arg(long, global = true, display_order = 100)]
    pub json: bool,
}

impl Format {
    pub fn print(self, result: &(impl Serialize + Display)) -> Result<()> {
        self.tell(result, result)
    }

    /// Prints a result: `facts` for programs, or `text` for people.
    pub fn tell(self, facts: impl Serialize, text: impl Display) -> Result<()> {
        say(self.render(facts, text))
    }

    pub fn render(self, facts: impl Serialize, text: impl Display) -> String {
        self.form().render(facts, text)
    }

    pub fn form(self) -> Form {
        if self.json { Form::Json } else { Form::Text }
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

/// A progress bar, which vanishes when it is dropped.
pub fn bar(doing: &'static str, length: u64) -> ProgressBar {
    styled(ProgressBar::new(length), doing, "{msg:10} {bar:40.cyan/dim} {percent:>3}%, {eta} left")
}

/// Shows a spinner during work whose length is not known.
pub fn busy<T>(doing: &'static str, work: impl FnOnce() -> T) -> T {
    let _spinner = spinner(doing);
    work()
}

/// A spinner, which vanishes when it is dropped.
pub fn spinner(doing: &'static str) -> ProgressBar {
    let spinner = styled(ProgressBar::no_length(), doing, "{spinner:.cyan} {msg} ({elapsed})");
    spinner.enable_steady_tick(timers::SPINNER_INTERVAL);
    spinner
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
