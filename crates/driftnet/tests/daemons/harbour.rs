//! A small fleet in a temporary folder: shore and its boats in a line, each hearing only the next.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    io::{self, Write},
    net::{Ipv4Addr, SocketAddrV4},
    panic::{AssertUnwindSafe, catch_unwind, resume_unwind},
    path::{Path, PathBuf},
    process::{self, Child, Command, ExitStatus, Output, Stdio},
    sync::atomic::{AtomicU16, Ordering},
    thread,
    time::{Duration, Instant},
};

use driftnet::Group;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use tempfile::TempDir;

pub const DRIFTNET: &str = env!("CARGO_BIN_EXE_driftnet");
const OPERATOR: &str = "tester";
/// Ends a test that hangs. It is no measure of speed.
const GIVE_UP: Duration = Duration::from_secs(120);
/// A wait that ends with less than this to spare gets a remark.
const NEAR_MISS: Duration = Duration::from_secs(20);
const SHORTEST_PAUSE: Duration = Duration::from_millis(25);
const LONGEST_PAUSE: Duration = Duration::from_millis(250);

pub struct Harbour {
    /// First, so that the daemons end before their folder goes.
    pub group: Group,
    /// Given to every command and daemon.
    pub environment: BTreeMap<&'static str, String>,
    daemons: BTreeMap<String, Child>,
    stations: Vec<String>,
    /// The logs of each station's earlier runs, for the report of a failure.
    earlier_logs: Vec<(String, String)>,
    number: u16,
    root: TempDir,
}

impl Harbour {
    /// Nothing runs yet. Each station's folder has its name.
    pub fn new(boats: &[&str]) -> Self {
        let harbour = Self::empty(boats);
        harbour.write_model(1);
        harbour.ok("new-fleet fleet --model model1");
        harbour.ok(&format!("enrol --fleet fleet --out . {}", boats.join(" ")));
        harbour.ok("new-shore --fleet fleet --out shore");
        harbour.stations.iter().for_each(|station| harbour.configure(station, ""));
        harbour
    }

    /// The caller makes the stations' folders.
    pub fn empty(boats: &[&str]) -> Self {
        static HARBOURS: AtomicU16 = AtomicU16::new(0);
        Self {
            group: Group::new().unwrap(),
            // Each command runs as if on a computer that has signed nothing before.
            environment: [("XDG_STATE_HOME", "/dev/null".into())].into(),
            daemons: BTreeMap::new(),
            stations: ["shore"].iter().chain(boats).map(|&name| name.into()).collect(),
            earlier_logs: Vec::new(),
            number: HARBOURS.fetch_add(1, Ordering::Relaxed),
            root: tempfile::tempdir().unwrap(),
        }
    }

    pub fn running(boats: &[&str]) -> Self {
        let mut harbour = Self::new(boats);
        harbour.start_all();
        harbour
    }

    /// Only shore runs. It has met the boats, without which it would sign no stage, but their folders are as new.
    pub fn with_boats_away(boats: &[&str]) -> Self {
        let mut harbour = Self::new(boats);
        boats.iter().for_each(|boat| harbour.copy(boat, &format!("{boat}.new")));
        harbour.start_unsettled();
        harbour.wait_until("shore has met a boat", || harbour.status("shore")["fleet"]["recovered"] == true);
        for boat in boats {
            harbour.stop(boat, Signal::TERM);
            fs::remove_dir_all(harbour.path(boat)).unwrap();
            fs::rename(harbour.path(format!("{boat}.new")), harbour.path(boat)).unwrap();
        }
        harbour
    }

    pub fn path(&self, relative: impl AsRef<Path>) -> PathBuf {
        self.root.path().join(relative)
    }

    /// A loopback address that no other test uses, in this process or another.
    pub fn address(&self, station: &str) -> SocketAddrV4 {
        let [high, low] = (process::id() as u16).to_be_bytes();
        SocketAddrV4::new(
            Ipv4Addr::new(127, high | 128, low, (self.number % 254 + 1) as u8),
            17474 + self.number / 254 * 1000 + self.place(station) as u16,
        )
    }

    fn place(&self, station: &str) -> usize {
        self.stations.iter().position(|name| name == station).unwrap()
    }

    pub fn configure(&self, station: &str, more: &str) {
        let beside =
            self.stations.iter().filter(|other| self.place(other).abs_diff(self.place(station)) == 1);
        let neighbours: Vec<_> = beside.map(|other| self.address(other).to_string()).collect();
        let radio =
            format!("kind = 'links'\nbind = '{}'\nneighbours = {neighbours:?}", self.address(station));
        self.configure_radio(station, &format!("{radio}\n{more}"));
    }

    /// Keeps links and modes.
    pub fn copy(&self, from: &str, to: &str) {
        assert!(
            Command::new("cp").args(["-a", from, to]).current_dir(&self.root).status().unwrap().success()
        );
    }

    /// The processor time that the daemon has used, in hundredths of a second.
    pub fn processor_ticks(&self, station: &str) -> u64 {
        let stat = fs::read_to_string(format!("/proc/{}/stat", self.daemons[station].id())).unwrap();
        stat.split_whitespace().skip(13).take(2).map(|ticks| ticks.parse::<u64>().unwrap()).sum()
    }

    /// The most memory that the daemon has had, without the pages of its program and libraries.
    pub fn peak_memory(&self, station: &str) -> u64 {
        let status = fs::read_to_string(format!("/proc/{}/status", self.daemons[station].id())).unwrap();
        let bytes = |key: &str| {
            let line = status.lines().find_map(|line| line.strip_prefix(key)).unwrap();
            line.trim_end_matches("kB").trim().parse::<u64>().unwrap() * 1024
        };
        // How much of the program's own file is mapped depends on the kernel's cache, so that is left out.
        let maps = fs::read_to_string(format!("/proc/{}/maps", self.daemons[station].id())).unwrap();
        let mut files = maps.lines().filter_map(|line| Some(line.rsplit_once('/')?.1));
        assert!(files.all(|name| name.starts_with("driftnet") || name.contains(".so")), "{maps}");
        bytes("VmHWM:") - bytes("RssFile:")
    }

    pub fn configure_radio(&self, station: &str, radio: &str) {
        // Only shore needs a route for alerts.
        let lacks_a_route = station.starts_with("shore") && !radio.contains("[notify]");
        let waiver = if lacks_a_route { "notify.required = false\n" } else { "" };
        let config = format!(
            "{waiver}web.listen = '127.0.0.1:0'\nlog.format = 'json'\n[radio]\nrate = '8Mbps'\n{radio}\n"
        );
        fs::write(self.path(station).join("driftnet.toml"), config).unwrap();
    }

    /// A folder whose head is new in each version.
    pub fn write_model(&self, version: u32) {
        self.write_model_with_head(version, 200_000);
    }

    pub fn write_model_with_head(&self, version: u32, len: usize) {
        let folder = self.path(format!("model{version}"));
        fs::create_dir_all(folder.join("weights")).unwrap();
        fs::write(folder.join("name"), version.to_string()).unwrap();
        fs::write(folder.join("weights/backbone"), noise(0, 1_500_000)).unwrap();
        fs::write(folder.join("weights/head"), noise(version, len)).unwrap();
    }

    pub fn publish(&self, version: u32) {
        self.write_model(version);
        self.at_shore(&format!("publish model{version} --version {version} --key fleet/release.key"));
    }

    /// Publishes a version and stages it to every boat.
    pub fn release(&self, version: u32) {
        self.publish(version);
        self.at_shore(&format!("stage {version} --percent 100"));
    }

    pub fn at_shore(&self, line: &str) -> String {
        self.ok(&format!("{line} --config shore/driftnet.toml"))
    }

    /// Runs a command that must take effect and exit with 6, since only this place has saved it. Returns stdout.
    pub fn only_in(&self, place: &str, line: &str) -> String {
        let output = self.run(line);
        let said = String::from_utf8_lossy(&output.stderr);
        assert_eq!(output.status.code(), Some(6), "`{line}`: {said}");
        assert!(said.contains(&format!("saved only in the {place}")), "`{line}`: {said}");
        String::from_utf8(output.stdout).unwrap()
    }

    pub fn at_shore_only_in(&self, place: &str, line: &str) -> String {
        self.only_in(place, &format!("{line} --config shore/driftnet.toml"))
    }

    /// Returns stdout.
    pub fn ok(&self, line: &str) -> String {
        String::from_utf8(self.succeed(line).stdout).unwrap()
    }

    /// Returns stderr.
    pub fn warnings(&self, line: &str) -> String {
        String::from_utf8(self.succeed(line).stderr).unwrap()
    }

    fn succeed(&self, line: &str) -> Output {
        let output = self.run(line);
        let said = String::from_utf8_lossy(&output.stderr);
        assert!(output.status.success(), "`{line}` failed with {}: {said}", output.status);
        output
    }

    /// For a shore that has started with too few boats in range. It needs no word if no boat had answered it before.
    pub fn vouch(&self) {
        let output = self.run("vouch --config shore/driftnet.toml");
        let said = String::from_utf8_lossy(&output.stderr);
        assert!(
            !said.contains("driftnet:") || said.contains("nothing to vouch") || said.contains("in force"),
            "{said}"
        );
    }

    pub fn refused(&self, line: &str, hints: &[&str]) {
        let output = self.run(line);
        let error = String::from_utf8_lossy(&output.stderr);
        assert_eq!(output.status.code(), Some(1), "`{line}` should fail cleanly: {error}");
        assert!(hints.iter().all(|hint| error.contains(hint)), "`{line}` should mention {hints:?}: {error}");
    }

    pub fn run(&self, line: &str) -> Output {
        self.run_with(Command::new(DRIFTNET), line)
    }

    pub fn run_with(&self, mut driftnet: Command, line: &str) -> Output {
        driftnet
            .env("DRIFTNET_OPERATOR", OPERATOR)
            .envs(&self.environment)
            .args(line.split_whitespace())
            .current_dir(&self.root)
            .output()
            .unwrap()
    }

    /// Returns once the fleet has settled, so that no test meets shore's roll call by chance.
    pub fn start_all(&mut self) {
        self.start_unsettled();
        self.wait_until("shore has its proof, and a report from every boat", || {
            let fleet = &self.status("shore")["fleet"];
            let mut boats = fleet["boats"].as_array().into_iter().flatten();
            let is_awaited = |boat: &Value| {
                boat["report"].is_null() && self.stations.iter().any(|name| boat["name"] == **name)
            };
            fleet["recovered"] == true && fleet["may_be_old"].is_null() && !boats.any(is_awaited)
        });
    }

    /// For a test of the first seconds, or of a fleet that cannot settle.
    pub fn start_unsettled(&mut self) {
        self.stations.clone().iter().for_each(|station| self.start(station));
    }

    pub fn start(&mut self, station: &str) {
        self.start_with(station, Command::new(DRIFTNET));
    }

    /// Each start begins a new log.
    pub fn start_with(&mut self, station: &str, mut driftnet: Command) {
        driftnet
            .arg(if station.starts_with("shore") { "shore" } else { "boat" })
            .envs(&self.environment)
            .current_dir(self.path(station));
        // A daemon outlives its killed launcher by a moment, and must not write into the next run's log.
        let log = self.path(station).join("log");
        self.earlier_logs.extend(fs::read_to_string(&log).map(|text| (station.into(), text)));
        _ = fs::remove_file(&log);
        driftnet.stdout(Stdio::null()).stderr(File::create(log).unwrap());
        self.daemons.insert(station.into(), self.group.spawn(&mut driftnet).unwrap());
        self.wait_until(&format!("{station} starts"), || !self.events(station, "started").is_empty());
    }

    pub fn stop(&mut self, station: &str, signal: Signal) -> ExitStatus {
        let mut daemon = self.daemons.remove(station).unwrap();
        kill_process(Pid::from_child(&daemon), signal).unwrap();
        daemon.wait().unwrap()
    }

    pub fn signal(&self, station: &str, signal: Signal) {
        kill_process(Pid::from_child(&self.daemons[station]), signal).unwrap();
    }

    pub fn status(&self, station: &str) -> Value {
        serde_json::from_str(&self.ok(&format!("status --json --config {station}/driftnet.toml"))).unwrap()
    }

    /// Empty if there is no such file.
    pub fn read(&self, relative: &str) -> String {
        fs::read_to_string(self.path(relative)).unwrap_or_default()
    }

    /// How many entries in this log's file tell of something that a command ordered.
    pub fn orders_in(&self, log: &str) -> usize {
        let held = fs::read(self.path(log)).unwrap_or_default();
        held.windows(OPERATOR.len()).filter(|bytes| *bytes == OPERATOR.as_bytes()).count()
    }

    pub fn events(&self, station: &str, event: &str) -> Vec<Value> {
        let log = self.read(&format!("{station}/log"));
        let whole_lines = log.split_inclusive('\n').filter(|line| line.ends_with('\n'));
        let entries = whole_lines.map(|line| serde_json::from_str::<Value>(line).expect(line));
        entries.filter(|entry| entry["event"] == event).collect()
    }

    pub fn count(&self, station: &str, event: &str, version: u32) -> usize {
        self.events(station, event).iter().filter(|entry| entry["version"] == version).count()
    }

    pub fn wait_for(&self, station: &str, event: &str, version: u32) {
        self.wait_until(&format!("{station} logs {event} {version}"), || {
            self.count(station, event, version) > 0
        });
    }

    /// Whether `current/` holds exactly the bytes that were published.
    pub fn is_current(&self, boat: &str, version: u32) -> bool {
        let (current, published) =
            (self.path(boat).join("data/current"), self.path(format!("model{version}")));
        ["name", "weights/backbone", "weights/head"]
            .iter()
            .all(|file| fs::read(current.join(file)).ok() == Some(fs::read(published.join(file)).unwrap()))
    }

    pub fn wait_running(&self, boat: &str, version: u32) {
        self.wait_until(&format!("{boat} runs version {version}"), || {
            self.status(boat)["running"] == version && self.is_current(boat, version)
        });
    }

    pub fn wait_staged(&self, version: u32, percent: f64) {
        self.wait_until(&format!("version {version} is staged to {percent}%"), || {
            let is_it = |it: &Value| it["version"] == version && it["staged_percent"] == percent;
            self.status("shore")["releases"].as_array().unwrap().iter().any(is_it)
        });
    }

    pub fn wait_until(&self, what: &str, done: impl FnMut() -> bool) {
        self.wait_out(Duration::ZERO, what, done);
    }

    /// Waits for something that is not due until a `timer` of the daemon's has run out.
    pub fn wait_out(&self, timer: Duration, what: &str, done: impl FnMut() -> bool) {
        poll(timer + GIVE_UP, LONGEST_PAUSE, what, done);
    }

    /// For a `done` that also checks, or does, something all the while. It is called at a steady pace, whatever it costs.
    pub fn watch_until(&self, what: &str, done: impl FnMut() -> bool) {
        poll(GIVE_UP, SHORTEST_PAUSE, what, done);
    }
}

fn poll(limit: Duration, longest_pause: Duration, what: &str, mut done: impl FnMut() -> bool) {
    let start = Instant::now();
    loop {
        let asked = Instant::now();
        if done() {
            break;
        }
        assert!(start.elapsed() < limit, "gave up waiting until {what}");
        // To ask may be to run a command, and a test that only waits must leave the processor to the daemons.
        thread::sleep((asked.elapsed() * 15).clamp(SHORTEST_PAUSE, longest_pause));
    }
    if start.elapsed() + NEAR_MISS > limit {
        remark(&format!("it waited {} of its {} s until {what}", start.elapsed().as_secs(), limit.as_secs()));
    }
}

impl Drop for Harbour {
    fn drop(&mut self) {
        if thread::panicking() {
            for (station, log) in &self.earlier_logs {
                eprintln!("--- {station}, in an earlier run\n{log}");
            }
            for station in &self.stations {
                eprintln!("--- {station}\n{}", self.read(&format!("{station}/log")));
            }
        }
    }
}

/// Says something of a test that passes. `.ci/run` lists these lines.
pub fn remark(text: &str) {
    let line = format!("remark: {}: {text}\n", thread::current().name().unwrap_or("a test's thread"));
    // Not `eprintln!`, which the test runner hides when a test passes.
    io::stderr().write_all(line.as_bytes()).unwrap();
}

/// Plays the `story` of a known bug, which is to panic with this `symptom`. Any other panic fails the test. Real daemons
/// do not show every bug in every run, so a story that ends well only gets a remark.
pub fn known_bug(symptom: &str, story: impl FnOnce()) {
    let Err(panic) = catch_unwind(AssertUnwindSafe(story)) else {
        return remark("its known bug did not show. If that is fixed, take `known_bug` out of the test.");
    };
    let message = panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref().copied());
    if !message.is_some_and(|message| message.contains(symptom)) {
        resume_unwind(panic);
    }
}

/// Incompressible bytes, the same for the same seed.
pub fn noise(seed: u32, len: usize) -> Vec<u8> {
    let mut bytes = vec![0; len];
    blake3::Hasher::new().update(&seed.to_le_bytes()).finalize_xof().fill(&mut bytes);
    bytes
}

#[test]
fn a_known_bug_hides_no_other_failure() {
    known_bug("it sank", || panic!("it sank"));
    known_bug("it sank", || assert_eq!(1, 2, "it sank"));
    assert!(catch_unwind(|| known_bug("it sank", || panic!("it ran aground"))).is_err());
}
