//! Writes the man pages and the shells' completions under a package's `usr/share`. packaging/build runs it, because
//! the packaged program may be for another processor.

use std::{env, fs, io, path::PathBuf};

use clap::CommandFactory;
use clap_complete::Shell;
use driftnet::Cli;

const COMPLETIONS: [(Shell, &str, &str); 3] = [
    (Shell::Bash, "bash-completion/completions", "driftnet"),
    (Shell::Zsh, "zsh/vendor-completions", "_driftnet"),
    (Shell::Fish, "fish/vendor_completions.d", "driftnet.fish"),
];

fn main() -> io::Result<()> {
    let share = PathBuf::from(env::args_os().nth(1).expect("name the package's usr/share"));
    for (shell, folder, name) in COMPLETIONS {
        fs::create_dir_all(share.join(folder))?;
        let mut file = fs::File::create(share.join(folder).join(name))?;
        clap_complete::generate(shell, &mut Cli::command(), "driftnet", &mut file);
    }
    fs::create_dir_all(share.join("man/man1"))?;
    clap_mangen::generate_to(Cli::command(), share.join("man/man1"))
}
