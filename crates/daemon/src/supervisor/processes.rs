//! Finds processes in `/proc`, and kills them.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs, process,
    str::FromStr,
    time::Duration,
};

use driftnet_host::replica::boot_clock::since_boot;
use rustix::{
    io::Errno,
    process::{
        Pid, PidfdFlags, Resource, Rlimit, Signal, WaitId, WaitIdOptions, kill_process, pidfd_open,
        pidfd_send_signal, setrlimit, test_kill_process, waitid,
    },
};

/// The variable that tells which command a process came from.
pub const TAG: &str = "DRIFTNET_COMMAND";

/// Tells which station and which run of its daemon a process came from, as a limit on file locks. Linux has not
/// enforced that limit since 2.4. Unlike the environment, it outlasts `env -i`, and it needs no privilege.
#[derive(Clone, Copy, clap::Args)]
pub struct Brand {
    #[arg(long, default_value_t)]
    station: u64,
    #[arg(long, default_value_t)]
    run: u64,
}

impl Brand {
    pub fn new(station: &str, daemon: u32) -> Self {
        let hash = blake3::hash(station.as_bytes());
        let number = u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash is longer"));
        // The station's number lies above every process's number, and short of "unlimited".
        Self { station: number >> 2 | 1 << 62, run: daemon.into() }
    }

    /// The process of the daemon.
    pub fn daemon(self) -> u32 {
        self.run as u32
    }

    /// The brand as arguments for the supervisor.
    pub fn words(self) -> [String; 2] {
        [format!("--station={}", self.station), format!("--run={}", self.run)]
    }

    /// Brands this process and all its descendants. If the limit cannot be set, the tag must do.
    pub fn wear(self) {
        let limit = Rlimit { current: Some(self.run), maximum: Some(self.station) };
        let _ = setrlimit(Resource::Locks, limit);
    }

    /// Kills what the station's earlier daemons have left. A detector among that must have let go of its port and its
    /// device before the next one starts, so this waits for them to go, as long as for this run's own.
    /// Returns false if one belongs to another user, and lives on.
    pub fn kill_earlier_runs(self) -> bool {
        let earlier = || all().filter(|&pid| pid != process::id() as i32 && self.is_left_by_earlier_run(pid));
        let found: Vec<_> = earlier().collect();
        let allowed = found.is_empty() || kill_families(|| earlier().collect());
        super::wait_until(super::KILL_TIMEOUT * 3 / 2, || {
            !found.iter().any(|&pid| self.is_left_by_earlier_run(pid) && may_kill(pid))
        });
        allowed
    }

    fn is_left_by_earlier_run(self, pid: i32) -> bool {
        brand(pid).is_some_and(|it| it.station == self.station && it.run != self.run) && !has_ended(pid)
    }
}

/// Returns false if a descendant belongs to another user, and lives on.
pub fn kill_descendants() -> bool {
    kill_all(|| descendants(vec![process::id() as i32]))
}

/// Kills the processes that have such a tag, and their descendants. Returns false if one may not be killed.
pub fn kill_tagged(is_wanted: impl Fn(&str) -> bool) -> bool {
    kill_families(|| all().filter(|&pid| tag(pid, TAG).is_some_and(|tag| is_wanted(&tag))).collect())
}

/// Kills the supervisors that are to give their commands such a tag.
pub fn kill_supervisors(is_wanted: impl Fn(&str) -> bool) {
    let is_one = |&pid: &i32| tag(pid, super::serve::TAG_TO_GIVE).is_some_and(|tag| is_wanted(&tag));
    kill_families(|| all().filter(is_one).collect());
}

/// Kills the processes that `find` names, and their descendants. Returns false if one may not be killed.
pub fn kill_families(find: impl Fn() -> Vec<i32>) -> bool {
    kill_all(|| {
        let found = find();
        if found.is_empty() { found } else { [found.clone(), descendants(found)].concat() }
    })
}

fn may_kill(pid: i32) -> bool {
    Pid::from_raw(pid).is_some_and(|pid| test_kill_process(pid).is_ok())
}

/// Whether only its exit code is left. It then holds no port or device, and the computer's first process may be slow to
/// reap it, or never do so. The first thread is a zombie too while another is stuck on a disk, so the threads are counted.
fn has_ended(pid: i32) -> bool {
    stat_field(pid, 3) == Some('Z') && stat_field(pid, 20) == Some(1)
}

/// Whether that process is this one's parent, and alive. One that was killed while a thread of its was stuck on a disk
/// keeps its children and its sockets, but its first thread is a zombie.
pub fn is_living_parent(pid: u32) -> bool {
    std::os::unix::process::parent_id() == pid && stat_field(pid as i32, 3) != Some('Z')
}

/// The children of this process. The kernel says at once if there are none, where a search of `/proc` can take a busy
/// computer seconds.
pub fn children() -> impl Iterator<Item = i32> {
    let only_look = WaitIdOptions::EXITED | WaitIdOptions::NOHANG | WaitIdOptions::NOWAIT;
    let candidates = waitid(WaitId::All, only_look).is_ok().then(all).into_iter().flatten();
    candidates.filter(|&pid| parent(pid) == Some(process::id() as i32))
}

/// A process may fork while it is being looked for, so this looks until it finds no new one. It does not wait for
/// them to go: one that a disk holds up will never run another instruction of its own.
fn kill_all(find: impl Fn() -> Vec<i32>) -> bool {
    let (mut killed, mut allowed) = (BTreeSet::new(), true);
    loop {
        let began = since_boot();
        let new: Vec<_> = find().into_iter().filter(|pid| !killed.contains(pid)).collect();
        if new.is_empty() {
            return allowed;
        }
        // A process that is younger than the search may be a stranger, which has taken over the number of one that was
        // found. The next search tells.
        for pid in new {
            match kill_if(pid, || started_at(pid) <= Some(began)) {
                Ok(false) => continue,
                result => allowed &= result != Err(Errno::PERM),
            }
            killed.insert(pid);
        }
    }
}

/// Kills the process if it `is_meant`, and returns whether it was. A pidfd is taken before that is asked, so the signal
/// cannot reach a stranger that gets the number afterwards.
fn kill_if(pid: i32, is_meant: impl FnOnce() -> bool) -> Result<bool, Errno> {
    let pid = Pid::from_raw(pid).ok_or(Errno::SRCH)?;
    match pidfd_open(pid, PidfdFlags::empty()) {
        // The number is free, or has passed to a thread.
        Err(Errno::SRCH | Errno::INVAL | Errno::NOENT) => Err(Errno::SRCH),
        _ if !is_meant() => Ok(false),
        Ok(process) => pidfd_send_signal(process, Signal::KILL).map(|()| true),
        // An emulator or a sandbox may lack the call, and a detector must not live on for that.
        Err(_) => kill_process(pid, Signal::KILL).map(|()| true),
    }
}

/// Parents come before their children, so that none lives to act on a child's death.
fn descendants(mut family: Vec<i32>) -> Vec<i32> {
    let mut children = BTreeMap::<_, Vec<_>>::new();
    all().for_each(|pid| children.entry(parent(pid)).or_default().push(pid));
    let (roots, mut next) = (family.len(), 0);
    while let Some(&pid) = family.get(next) {
        family.extend(children.remove(&Some(pid)).unwrap_or_default());
        next += 1;
    }
    family.split_off(roots)
}

fn all() -> impl Iterator<Item = i32> {
    let entries = fs::read_dir("/proc").into_iter().flatten().flatten();
    entries.filter_map(|entry| entry.file_name().to_str()?.parse().ok())
}

fn parent(pid: i32) -> Option<i32> {
    stat_field(pid, 4)
}

/// As a time since the boot. `/proc` counts it in hundredths of a second.
fn started_at(pid: i32) -> Option<Duration> {
    stat_field(pid, 22).map(|ticks: u64| Duration::from_millis(10 * ticks))
}

/// The field with this number in proc_pid_stat(5).
fn stat_field<T: FromStr>(pid: i32, number: usize) -> Option<T> {
    // The second field is the name, in brackets, and may hold any bytes.
    let stat = fs::read(format!("/proc/{pid}/stat")).ok()?;
    String::from_utf8_lossy(&stat).rsplit_once(')')?.1.split_whitespace().nth(number - 3)?.parse().ok()
}

fn brand(pid: i32) -> Option<Brand> {
    let limits = fs::read_to_string(format!("/proc/{pid}/limits")).ok()?;
    let mut words = limits.lines().find_map(|line| line.strip_prefix("Max file locks"))?.split_whitespace();
    Some(Brand { run: words.next()?.parse().unwrap_or(0), station: words.next()?.parse().ok()? })
}

fn tag(pid: i32, name: &str) -> Option<String> {
    let environment = fs::read(format!("/proc/{pid}/environ")).ok()?;
    let value = |variable: &str| Some(variable.strip_prefix(name)?.strip_prefix('=')?.to_owned());
    String::from_utf8_lossy(&environment).split('\0').find_map(value)
}

#[cfg(test)]
mod tests {
    use std::{env, os::unix::process::ExitStatusExt, process::Command, thread};

    use super::*;

    const IN_A_NAMESPACE: &str = "DRIFTNET_TEST_IN_A_NAMESPACE";

    #[test]
    fn nothing_waits_for_a_process_that_has_ended_and_is_not_reaped() {
        let station = format!("the test in process {}", process::id());
        let (earlier, this_run) = (Brand::new(&station, 1), Brand::new(&station, 2));
        let mut left = Command::new("sleep").arg("600").spawn().unwrap();
        let pid = Pid::from_child(&left);
        let limit = Rlimit { current: Some(earlier.run), maximum: Some(earlier.station) };
        rustix::process::prlimit(Some(pid), Resource::Locks, limit).unwrap();
        assert!(this_run.is_left_by_earlier_run(left.id() as i32));

        assert!(this_run.kill_earlier_runs());
        waitid(WaitId::Pid(pid), WaitIdOptions::EXITED | WaitIdOptions::NOWAIT).unwrap();
        assert!(!this_run.is_left_by_earlier_run(left.id() as i32));
        left.wait().unwrap();
    }

    /// The test runs again in a namespace of its own, where it can choose the next process's number.
    #[test]
    fn a_stranger_that_takes_over_a_number_is_not_killed() {
        if env::var_os(IN_A_NAMESPACE).is_none() {
            let passes = |words: &[&str]| {
                let mut unshare = Command::new("unshare");
                unshare.args(["--pid", "--fork", "--mount-proc"]).args(words).env(IN_A_NAMESPACE, "1");
                unshare.status().is_ok_and(|status| status.success())
            };
            if !passes(&["sh", "-c", "echo 9 > /proc/sys/kernel/ns_last_pid"]) {
                return driftnet_host::warn("skipped: process numbers cannot be chosen here");
            }
            let (program, test) = (env::current_exe().unwrap(), thread::current());
            return assert!(passes(&[program.to_str().unwrap(), "--exact", test.name().unwrap()]));
        }
        let sleeper = || Command::new("sleep").arg("600").spawn().unwrap();
        let (mut meant, mut stranger) = (sleeper(), None);
        let _ = kill_if(meant.id() as i32, || {
            meant.kill().and_then(|()| meant.wait()).unwrap();
            fs::write("/proc/sys/kernel/ns_last_pid", (meant.id() - 1).to_string()).unwrap();
            stranger = Some(sleeper());
            true
        });
        let mut stranger = stranger.unwrap();
        assert_eq!(stranger.id(), meant.id());
        kill_process(Pid::from_child(&stranger), Signal::TERM).unwrap();
        assert_eq!(stranger.wait().unwrap().signal(), Some(Signal::TERM.as_raw()));
    }
}
