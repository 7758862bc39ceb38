//! The rig on a hub and two hosts of two boats each, all on loopback.

use std::{
    fs::{self, File},
    io::Write,
    path::Path,
    process::{self, Child, Command},
    sync::atomic::{AtomicU8, Ordering},
    thread,
    time::{Duration, Instant},
};

use driftnet_lab::{
    history::{self, Answer, Happening},
    report::Report,
    rig::isolate,
};
use nix::{
    sys::signal::{Signal, kill},
    unistd::Pid,
};
use tempfile::TempDir;

/// Only so that a broken test ends.
const PATIENCE: Duration = Duration::from_secs(600);

const RELEASE: &str = r#"
    event = [
        { at = "0s", do = "publish", version = 2, delta = "300kB" },
        { after = "0s", do = "stage", version = 2, percent = 100 },
"#;

struct Hosts {
    folder: TempDir,
    addresses: String,
}

/// Killed when dropped, and its daemons with it.
struct Process(Child);

impl Drop for Process {
    fn drop(&mut self) {
        let _ = (self.0.kill(), self.0.wait());
    }
}

impl Process {
    fn signal(&self, signal: Signal) {
        kill(Pid::from_raw(self.0.id() as i32), signal).unwrap();
    }
}

/// On an IP address of this test's own, and below the ports that the kernel hands out, so none is taken while its
/// host is down.
fn unused_addresses() -> String {
    static TESTS: AtomicU8 = AtomicU8::new(1);
    let ([high, low], test) = ((process::id() as u16).to_be_bytes(), TESTS.fetch_add(1, Ordering::Relaxed));
    [7000, 7001, 7002].map(|port| format!("127.{}.{low}.{test}:{port}", high | 128)).join(",")
}

impl Hosts {
    fn new(kind: &str, more_events: &str) -> Self {
        let folder = TempDir::new().unwrap();
        let positions = "name,x,y,group\nshore,0,0,a\na,0.8,0,a\nb,1.6,0,a\nc,2.4,0,a\nd,2.4,0.3,a\n";
        let scenario = format!(
            "warm_up = '1s'\nlimit = '8m'\nsettled_for = '1s'\nfleet = {{ positions = 'line.csv', model = '1MB' }}\n\
             radio = {{ kind = '{kind}', corrupt = 0.01 }}\n{RELEASE}{more_events}]"
        );
        fs::write(folder.path().join("line.csv"), positions).unwrap();
        fs::write(folder.path().join("line.toml"), scenario).unwrap();
        Self { folder, addresses: unused_addresses() }
    }

    /// Adds two shores. The run then goes on for a while after the last event, so that a shore can catch up.
    fn with_three_shores(self) -> Self {
        let positions = self.read("line.csv") + "shore-middle,1.2,0.8,shore\nshore-east,3.2,0,shore\n";
        let scenario = self.read("line.toml").replace("warm_up = '1s'", "warm_up = '15s'");
        let scenario = scenario.replace("settled_for = '1s'", "settled_for = '12s'");
        fs::write(self.folder.path().join("line.csv"), positions).unwrap();
        fs::write(self.folder.path().join("line.toml"), scenario).unwrap();
        self
    }

    fn start(&self, index: usize) -> Process {
        let (name, mut command) = (index.to_string(), Command::new(env!("CARGO_BIN_EXE_driftnet-lab")));
        match index {
            0 => command.args(["rig", "--report", "report.json", "--history", "history.jsonl"]),
            _ => command.args(["host", "--index", &name]),
        };
        let output = File::create(self.folder.path().join(format!("{name}.out"))).unwrap();
        command.args(["line.toml", "--hosts", &self.addresses, "--data", &name]).current_dir(&self.folder);
        Process(command.stdout(output.try_clone().unwrap()).stderr(output).spawn().unwrap())
    }

    fn read(&self, name: &str) -> String {
        fs::read_to_string(self.folder.path().join(name)).unwrap_or_default()
    }

    fn wait_for(&self, log: &str, event: &str) {
        let start = Instant::now();
        while !self.read(&format!("{log}/log.jsonl")).contains(event) {
            assert!(start.elapsed() < PATIENCE, "{log} never said {event}");
            thread::sleep(Duration::from_millis(10));
        }
    }

    /// Whether the radio kept time depends on the machine, so that alone may be unmet.
    fn finish(&self, [mut hub, boat_hosts @ ..]: [Process; 3]) -> Report {
        hub.0.wait().unwrap();
        let report: Report = serde_json::from_str(&self.read("report.json"))
            .unwrap_or_else(|_| panic!("{}", self.read("0.out")));
        assert!(boat_hosts.into_iter().all(|mut host| host.0.wait().unwrap().success()));
        assert_eq!(report.violations, []);
        assert!(report.unmet.iter().all(|unmet| unmet.contains("real time")), "{:?}", report.unmet);
        report
    }
}

#[test]
fn a_release_crosses_hosts_on_both_radios() {
    for kind in ["channel", "links"] {
        let hosts = Hosts::new(kind, "");
        let report = hosts.finish([0, 1, 2].map(|index| hosts.start(index)));
        assert_eq!(report.running, [(2, 4)].into());
        let figures = report.rig.unwrap();
        assert!(figures.daemons.values().all(|usage| usage.peak_rss_bytes > 0));
    }
}

#[test]
fn a_host_that_dies_or_pauses_loses_no_history() {
    // The run cannot end before the second release has crossed both hosts.
    let hosts = Hosts::new(
        "links",
        r#"{ when = { version = 2, boats = "d", hold = 1.0 }, do = "publish", version = 3, base = 2, delta = "100kB" },
           { after = "0s", do = "stage", version = 3, percent = 100 },
           { when = { version = 3, boats = "d", hold = 1.0 }, do = "rollback", version = 3 },"#,
    );
    let [hub, near, far] = [0, 1, 2].map(|index| hosts.start(index));
    hosts.wait_for("2/stations/d", "started");
    far.signal(Signal::SIGSTOP);
    // The hub is stopped too, so the nearer host dies cut off, with lines that the hub never had.
    hosts.wait_for("1/stations/a", "delivered");
    hub.signal(Signal::SIGSTOP);
    hosts.wait_for("1/stations/a", r#""cut""#);
    drop(near);
    hub.signal(Signal::SIGCONT);
    far.signal(Signal::SIGCONT);
    let report = hosts.finish([hub, hosts.start(1), far]);

    assert_eq!(report.running, [(2, 4)].into());
    assert_eq!(report.rig.unwrap().between_hosts.unwrap().away, [1, 2]);
    let history = history::read(&hosts.read("history.jsonl")).unwrap();
    let count = |boat, event| history.iter().filter(|line| line.boat == boat && line.event == event).count();
    for (boat, event) in [
        ("a", Happening::PowerCut),
        ("b", Happening::Start),
        ("a", Happening::Cut),
        ("a", Happening::Heal),
        ("d", Happening::Pause),
    ] {
        assert!(count(boat, event.clone()) > 0, "{boat} has no {event:?}");
    }
    let said = hosts.read("1/stations/a/log.jsonl");
    let said = said.lines().filter(|line| line.contains(r#""delivered""#) && line.contains(r#""version":2"#));
    assert_eq!(count("a", Happening::Delivered { version: 2 }), said.count());
}

#[test]
fn a_host_that_comes_back_with_an_empty_disk_has_wiped_its_boats() {
    let hosts = Hosts::new("links", "");
    let [hub, near, far] = [0, 1, 2].map(|index| hosts.start(index));
    hosts.wait_for("2/stations/d", "started");
    drop(far);
    // Any sooner, and it would only seem slow to join.
    thread::sleep(Duration::from_secs(6));
    fs::rename(hosts.folder.path().join("2"), hosts.folder.path().join("lost")).unwrap();
    assert_eq!(hosts.finish([hub, near, hosts.start(2)]).running, [(2, 4)].into());
    let history = history::read(&hosts.read("history.jsonl")).unwrap();
    let wiped =
        history.iter().filter(|line| matches!(line.event, Happening::Wipe { .. })).map(|line| &line.boat);
    assert_eq!(Vec::from_iter(wiped), ["c", "d"]);
}

/// Syncs one byte to a new file in the folder, and appends more without a sync until some of those are lost.
fn await_loss_of_unsynced_writes(folder: &Path) {
    let path = folder.join("probe");
    fs::write(&path, "s").unwrap();
    [&path, folder].into_iter().for_each(|it| File::open(it).unwrap().sync_all().unwrap());
    let append = || {
        let mut file = File::options().append(true).open(&path)?;
        file.write_all(b"u")?;
        file.metadata().map(|about| about.len())
    };
    let (start, mut longest) = (Instant::now(), 0);
    loop {
        match append() {
            Ok(length) if length <= longest => break,
            Ok(length) => longest = length,
            // The file is out of reach while its volume is mounted again.
            Err(_) => {}
        }
        assert!(start.elapsed() < PATIENCE, "{} lost nothing", folder.display());
        thread::sleep(Duration::from_millis(10));
    }
    assert!(fs::read(&path).unwrap().starts_with(b"s"));
}

#[test]
fn one_of_three_shores_loses_its_power_and_its_unsynced_writes() {
    if let Err(error) = thread::spawn(isolate).join().unwrap() {
        return eprintln!("skipped: {error:#}");
    }
    let events = r#"{ after = "1s", do = "power-cut", boats = "shore" },
        { after = "0s", do = "publish", version = 3, base = 1, delta = "100kB", via = "shore-east" },
        { after = "0s", do = "start", boats = "shore" },
        { after = "15s", do = "stage", version = 3, percent = 100, via = "shore" },"#;
    let hosts = Hosts::new("channel", events).with_three_shores();
    let processes = [0, 1, 2].map(|index| hosts.start(index));
    hosts.wait_for("0/stations/shore", "started");
    // The volumes are mounted only in the hub's own namespace.
    let shore = format!("/proc/{}/cwd/0/stations/shore", processes[0].0.id());
    thread::scope(|scope| {
        for folder in ["data", "second", "etcd"].map(|name| Path::new(&shore).join(name)) {
            scope.spawn(move || await_loss_of_unsynced_writes(&folder));
        }
    });

    let report = hosts.finish(processes);
    assert_eq!(report.running, [(3, 4)].into());
    // A shore takes more memory than a boat, and must not pass for the worst of them.
    let figures = report.rig.unwrap();
    let boats = ["a", "b", "c", "d"].map(|boat| figures.daemons[boat].peak_rss_bytes);
    assert_eq!(Some(figures.worst.peak_rss_bytes), boats.into_iter().max());
    let history = history::read(&hosts.read("history.jsonl")).unwrap();
    for order in [1, 2, 4, 6] {
        let confirmed = Happening::Answered { order, answer: Answer::Confirmed };
        assert!(history.iter().any(|line| line.event == confirmed), "event {order}");
    }
}

#[test]
fn an_event_that_would_take_a_command_is_refused() {
    let hosts = Hosts::new("links", r#"{ at = "1s", do = "kill", boats = "b" }"#);
    for index in [0, 1] {
        assert!(!hosts.start(index).0.wait().unwrap().success());
        assert!(hosts.read(&format!("{index}.out")).contains("event 3 cannot be played on many hosts"));
    }
}
