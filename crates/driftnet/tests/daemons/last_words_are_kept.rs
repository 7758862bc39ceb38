//! What a command prints reaches the log, however late its supervisor can pass it on.

use std::{
    io::{BufRead, BufReader, Read},
    os::{fd::OwnedFd, unix::net::UnixStream},
    process::{Command, Stdio},
    thread,
    time::Duration,
};

#[test]
fn the_supervisor_passes_on_everything_before_it_ends() {
    let (socket, far_end) = UnixStream::pair().unwrap();
    let mut command = Command::new(env!("CARGO_BIN_EXE_driftnet"));
    // More than one pipe holds, and less than two: the command can end, and its output is held up.
    command.args(["supervise", "--", "sh", "-c", "head -c 100000 /dev/zero; echo loaded"]);
    let mut supervisor = command.stdin(OwnedFd::from(far_end)).stderr(Stdio::piped()).spawn().unwrap();
    BufReader::new(&socket).read_line(&mut String::new()).unwrap();
    thread::sleep(Duration::from_secs(1));

    let mut log = String::new();
    supervisor.stderr.take().unwrap().read_to_string(&mut log).unwrap();
    assert!(log.ends_with("loaded\n"));
    assert!(supervisor.wait().unwrap().success());
}
