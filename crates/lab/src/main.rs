use std::{num::NonZero, process::ExitCode};

use clap::Parser;
use driftnet_lab::{run::RunArgs, sim};

// Frames are made on one thread and freed on another, millions a second.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Runs scenarios against Driftnet and checks its promises
#[derive(Parser)]
#[command(version)]
enum Command {
    /// Run a scenario in virtual time, in one process
    Sim {
        #[command(flatten)]
        args: RunArgs,
        /// Threads to use. This changes the speed and never the history [default: by fleet size]
        #[arg(long, value_name = "N")]
        threads: Option<NonZero<usize>>,
    },
}

fn main() -> ExitCode {
    match Command::parse() {
        Command::Sim { args, threads } => {
            args.execute(|scenario| sim::run(scenario, sim::Options { threads, progress: args.progress }))
        }
    }
}
