//! Writes the man pages into a folder, from the text of `--help`. packaging/build runs it.

use clap::CommandFactory;

fn main() -> std::io::Result<()> {
    let folder = std::env::args_os().nth(1).expect("name a folder for the pages");
    clap_mangen::generate_to(driftnet::Cli::command(), folder)
}
