//! The commands that give shores their orders, and what their exit codes say.

use std::process::Child;

use anyhow::Result;

use super::clock::Clock;
use crate::{director::Given, history::Answer, units::Micros};

pub struct Orders {
    /// Whether the scenario goes on while a command runs, so that a fault can strike in the middle of an order.
    overlap: bool,
    running: Vec<(Given, Child)>,
}

impl Orders {
    pub fn new(overlap: bool) -> Self {
        Self { overlap, running: Vec::new() }
    }

    /// Without `overlap`, this waits for the command, and fails if that does.
    pub fn follow(&mut self, given: Given, command: Child) -> Result<()> {
        if self.overlap {
            self.running.push((given, command));
            return Ok(());
        }
        super::operator::output_of(command).map(drop)
    }

    pub fn take_answers(&mut self, clock: Clock) -> Vec<(Micros, Given, Answer)> {
        let ended = self.running.extract_if(.., |(_, command)| !matches!(command.try_wait(), Ok(None)));
        ended.map(|(given, command)| (clock.now(), given, answer(command))).collect()
    }
}

fn answer(command: Child) -> Answer {
    let Ok(output) = command.wait_with_output() else { return Answer::Unknown };
    match output.status.code() {
        Some(0 | 6) => Answer::Confirmed,
        Some(1 | 2) => Answer::Refused(String::from_utf8_lossy(&output.stderr).trim().into()),
        _ => Answer::Unknown,
    }
}
