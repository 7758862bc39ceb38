//! Runs a signer's process under a time limit.

use std::{
    fs::File,
    io::{Read, Seek, Write},
    os::fd::AsFd,
    process::{Child, Command, ExitStatus, Stdio},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
use rustix::{
    fs::{MemfdFlags, memfd_create},
    io::ioctl_fionread,
};

use crate::process_group::Group;

/// Of each of its two outputs, only so many of the last bytes are kept.
const KEPT: usize = 4096;
const LONGEST_QUOTATION: usize = 500;

/// Returns what the process printed, if it succeeds in time. Its whole process group is killed afterwards.
///
/// Its standard input is a file in memory. openssl cannot sign from a pipe, and a recall must not need a disk.
pub fn run(command: &mut Command, input: &[u8], limit: Duration) -> Result<Vec<u8>> {
    let mut stdin = File::from(memfd_create("input", MemfdFlags::CLOEXEC)?);
    stdin.write_all(input)?;
    stdin.rewind()?;
    let group = Group::new()?;
    let mut child = group
        .spawn(command.stdin(stdin).stdout(Stdio::piped()).stderr(Stdio::piped()))
        .context("cannot start it")?;
    let (mut printed, mut errors) = (Vec::new(), Vec::new());
    let status = wait(&mut child, limit, &mut printed, &mut errors);
    if status.is_err() {
        // A process that is stuck in a device's driver can outlive SIGKILL, so another thread waits for it.
        let _ = child.kill();
        thread::Builder::new().spawn(move || child.wait())?;
    }
    let (status, quoted) = (status?, &errors[errors.len().saturating_sub(LONGEST_QUOTATION)..]);
    match String::from_utf8_lossy(quoted).trim() {
        _ if status.success() => Ok(printed),
        "" => bail!("{status}"),
        quoted => bail!("{status}, after {quoted:?}"),
    }
}

fn wait(
    child: &mut Child,
    limit: Duration,
    printed: &mut Vec<u8>,
    errors: &mut Vec<u8>,
) -> Result<ExitStatus> {
    let began = Instant::now();
    loop {
        let status = child.try_wait()?;
        take_waiting(child.stdout.as_mut(), printed)?;
        take_waiting(child.stderr.as_mut(), errors)?;
        if let Some(status) = status {
            return Ok(status);
        }
        ensure!(began.elapsed() < limit, "it did not answer within {}", humantime::format_duration(limit));
        thread::sleep((began.elapsed() / 10).clamp(Duration::from_millis(1), Duration::from_millis(50)));
    }
}

/// Never waits for the pipe's end, since an agent that the process has started may hold it open.
fn take_waiting(pipe: Option<impl Read + AsFd>, kept: &mut Vec<u8>) -> Result<()> {
    let pipe = pipe.expect("both outputs are piped");
    let waiting = ioctl_fionread(&pipe)?;
    pipe.take(waiting).read_to_end(kept)?;
    kept.drain(..kept.len().saturating_sub(KEPT));
    Ok(())
}
