//! What the commands that run a scenario share: their arguments, their files and their exit codes.

use std::{
    fs::File,
    io::{BufWriter, Write},
    path::{Path, PathBuf},
    process::ExitCode,
};

use anyhow::{Context, Result};

use crate::{
    director::Outcome,
    history,
    plot::Plot,
    scenario::{Override, Scenario},
};

/// Violations and unmet expectations shown on the terminal. The report has them all.
const SHOWN: usize = 10;

#[derive(clap::Args)]
pub struct ScenarioArgs {
    /// The scenario: a TOML file, as docs/internals/scenarios.md describes
    file: PathBuf,
    /// Use this seed instead of the scenario's
    #[arg(long, value_name = "N")]
    seed: Option<u64>,
    /// Change one value of the scenario, such as radio.loss=0.3 or event.0.delta=4MB
    #[arg(long = "set", value_name = "KEY=VALUE")]
    overrides: Vec<Override>,
}

impl ScenarioArgs {
    /// Loads the scenario for `play`. Exits with 2 if the file is wrong, 0 if `play` passes, else 1.
    pub fn execute(&self, play: impl FnOnce(&Scenario) -> Result<bool>) -> ExitCode {
        match Scenario::load(&self.file, &self.overrides) {
            Ok(scenario) => {
                exit_code(play(&Scenario { seed: self.seed.unwrap_or(scenario.seed), ..scenario }))
            }
            Err(error) => fail(&error, 2),
        }
    }
}

#[derive(clap::Args)]
pub struct RunArgs {
    #[command(flatten)]
    scenario: ScenarioArgs,
    /// Write the report here, as JSON
    #[arg(long, value_name = "OUT.json")]
    report: Option<PathBuf>,
    /// Write the history here, one JSON object a line
    #[arg(long, value_name = "OUT.jsonl")]
    history: Option<PathBuf>,
    /// Draw the delivery curve and a map of arrival times here
    #[arg(long, value_name = "OUT.svg")]
    plot: Option<PathBuf>,
    /// Show on standard error how far the run has come
    #[arg(long)]
    pub progress: bool,
}

impl RunArgs {
    /// Has `run` play the scenario, and writes the results. It passes if no promise is broken and nothing is unmet.
    pub fn execute(&self, run: impl FnOnce(&Scenario) -> Result<Outcome>) -> ExitCode {
        self.scenario.execute(|scenario| self.play(scenario, run))
    }

    fn play(&self, scenario: &Scenario, run: impl FnOnce(&Scenario) -> Result<Outcome>) -> Result<bool> {
        // Before the run, so that a mistyped path does not cost it.
        let report_file = self.report.as_deref().map(create).transpose()?;
        let history_file = self.history.as_deref().map(create).transpose()?;
        let plot_file = self.plot.as_deref().map(create).transpose()?;
        let Outcome { report, history } = run(scenario)?;
        if let Some(mut file) = report_file {
            let json = serde_json::to_string_pretty(&report)?;
            writeln!(file, "{json}").context("cannot write the report")?;
        }
        if let Some(file) = history_file {
            history::write(&history, BufWriter::new(file)).context("cannot write the history")?;
        }
        if let Some(mut file) = plot_file {
            let plot = Plot { chart: &scenario.chart, history: &history }.to_string();
            file.write_all(plot.as_bytes()).context("cannot write the plot")?;
        }
        report.violations.iter().take(SHOWN).for_each(|violation| eprintln!("{violation}"));
        report.unmet.iter().take(SHOWN).for_each(|unmet| eprintln!("unmet: {unmet}"));
        println!("{report}");
        Ok(report.passed())
    }
}

/// 0 for a pass, else 1.
pub fn exit_code(passed: Result<bool>) -> ExitCode {
    passed.map_or_else(|error| fail(&error, 1), |passed| ExitCode::from(u8::from(!passed)))
}

fn fail(error: &anyhow::Error, code: u8) -> ExitCode {
    eprintln!("error: {error:#}");
    ExitCode::from(code)
}

pub(crate) fn create(path: &Path) -> Result<File> {
    File::create(path).with_context(|| format!("cannot create {}", path.display()))
}
