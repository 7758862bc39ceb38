//! Asking shore which model each boat ran when.

use anyhow::{Result, ensure};
use clap::Args;
use driftnet_control::history::{HistoryArgs, to_csv};

use super::{ClientArgs, Format, say, warn};

#[derive(Args)]
pub struct History {
    #[command(flatten)]
    question: HistoryArgs,
    /// Print a table for a spreadsheet
    #[arg(long)]
    csv: bool,
    #[command(flatten)]
    station: ClientArgs,
}

impl History {
    pub fn run(self, format: Format) -> Result<()> {
        ensure!(!(self.csv && format.json), "choose one of --csv and --json");
        let (of_health, question) = (self.question.health, self.question.parse()?);
        let history = self.station.client()?.history(question)?;
        history.warnings.iter().filter(|_| self.csv).for_each(warn);
        if self.csv { say(to_csv(&history, of_health)?.trim_end()) } else { format.print(&history) }
    }
}
