//! Finds the shipped `driftnet` binary, and builds it when the lab runs from its source tree.

use std::{
    env,
    path::{Path, PathBuf},
    process::Command,
};

use anyhow::{Context, Result, ensure};

const MANIFEST: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/Cargo.toml");

/// Returns the `driftnet` that lies beside the lab's own binary.
pub fn find() -> Result<PathBuf> {
    let binary = env::current_exe()?.with_file_name("driftnet");
    // `cargo run` builds only the lab, and a stale daemon would be measured without anyone noticing.
    let under_cargo = env::var_os("CARGO_PKG_NAME").is_some_and(|name| name == env!("CARGO_PKG_NAME"));
    if (under_cargo || !binary.exists()) && Path::new(MANIFEST).exists() {
        build(&binary).context("cannot build `driftnet`; build it yourself and give --driftnet PATH")?;
    }
    ensure!(binary.exists(), "there is no {}; put it there, or give --driftnet PATH", binary.display());
    Ok(binary)
}

/// Cargo puts a binary in `TARGET/PROFILE/`.
fn build(binary: &Path) -> Result<()> {
    let folder = binary.parent().expect("a binary is in a folder");
    let (target, profile) =
        folder.parent().zip(folder.file_name()).context("it is not in a target folder")?;
    ensure!(folder.join(".fingerprint").exists(), "the lab is not in a target folder");
    let mut cargo = Command::new(env::var_os("CARGO").unwrap_or("cargo".into()));
    // Naming the lab too gives the libraries the features they were just built with, so they are not rebuilt.
    cargo.args(["build", "--package", "driftnet", "--package", env!("CARGO_PKG_NAME"), "--bin", "driftnet"]);
    cargo.args(["--manifest-path", MANIFEST]).arg("--target-dir").arg(target);
    if profile != "debug" {
        cargo.arg("--profile").arg(profile);
    }
    let status = cargo.status()?;
    ensure!(status.success(), "cargo failed ({status})");
    Ok(())
}
