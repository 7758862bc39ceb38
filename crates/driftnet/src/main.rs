use std::process::ExitCode;

use clap::Parser;

fn main() -> ExitCode {
    match driftnet::Cli::parse().run() {
        Ok(code) => code,
        Err(error) => {
            eprintln!("driftnet: {error:#}");
            ExitCode::FAILURE
        }
    }
}
