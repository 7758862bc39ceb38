use std::process::ExitCode;

use clap::Parser;

fn main() -> ExitCode {
    match driftnet::Cli::parse().run() {
        Ok(code) => code,
        Err(error) => {
            driftnet::warn(format_args!("driftnet: {error:#}"));
            ExitCode::FAILURE
        }
    }
}
