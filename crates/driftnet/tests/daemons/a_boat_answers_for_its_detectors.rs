//! The detector here is another service, which outlives the daemon. The file `has` names its version.

use std::{
    env, fs,
    io::Write,
    os::unix::fs::PermissionsExt,
    process::{self, Command, Stdio},
    thread,
    time::{Duration, Instant},
};

use driftnet_store::{Kept, RealDisk, Remembered};
use rustix::process::{Pid, Signal, geteuid, kill_process};

use crate::{
    faulty_disk::{Calls, Effect, FaultyDisk},
    harbour::{DRIFTNET, Harbour},
};

const LOAD: &str = "echo $DRIFTNET_VERSION > has";
/// Begins a command of another user's, as `sudo` does.
const AS_ANOTHER: &str = "setpriv --reuid 65534";

fn commands(activate: &str) -> String {
    format!("[detector]\nactivate = '''{activate}'''\nstop = 'echo off > has; echo >> stops'\n")
}

impl Harbour {
    fn wait_until_it_has(&self, what: &str) {
        self.wait_until(&format!("the detector has {what}"), || self.read("auk/has").trim() == what);
    }

    fn touch(&self, file: &str) {
        fs::write(self.path("auk").join(file), "").unwrap();
    }

    fn wait_for_file(&self, file: &str) {
        self.wait_until(&format!("there is a file {file}"), || self.path("auk").join(file).exists());
    }
}

fn on_version_2(config: &str) -> Harbour {
    let mut harbour = Harbour::new(&["auk"]);
    harbour.configure("auk", config);
    harbour.start_all();
    harbour.release(2);
    harbour.wait_running("auk", 2);
    harbour
}

#[test]
fn a_config_that_has_lost_its_commands_confirms_no_revert_without_them() {
    let mut harbour = on_version_2(&commands(LOAD));
    harbour.wait_for_file("second/detectors.json");
    harbour.stop("auk", Signal::TERM);
    harbour.configure("auk", "");
    // The one copy that is left answers only after the start.
    fs::remove_file(harbour.path("auk/data/detectors.json")).unwrap();
    let disk = FaultyDisk::new();
    let slow = disk.fault(Calls::ALL, "second/detectors.json", Effect::Hang);
    let _unwritten = disk.fault(Calls::ALL, "second/detectors.json.new", Effect::Hang);
    harbour.start_with("auk", disk.driftnet());
    harbour.wait_running("auk", 2);
    harbour.wait_until("it knows of no command", || harbour.status("auk")["unconfirmed"] == true);
    drop(slow);
    harbour.wait_until("it has its commands again", || harbour.status("auk")["unconfirmed"] == false);
    harbour.at_shore("rollback 2");
    harbour.wait_running("auk", 1);
    assert_eq!(harbour.read("auk/has"), "1\n");
}

#[test]
fn a_health_command_that_went_with_its_detector_brings_a_reload() {
    let activate = format!("{LOAD}; echo 'echo 0.9' > health; chmod +x health");
    let harbour = on_version_2(&(commands(&activate) + "health = './health'\nhealth_every = '1s'"));
    ["auk/health", "auk/has"].iter().for_each(|file| fs::remove_file(harbour.path(file)).unwrap());
    harbour.wait_until("status doubts the detector", || harbour.status("auk")["running"].is_null());
    thread::sleep(Duration::from_secs(150));
    harbour.wait_until_it_has("2");
}

/// A boat on version 1, whose daemon may not kill another user's processes. `None` unless this is root.
fn that_cannot_kill(activate: &str) -> Option<Harbour> {
    if !geteuid().is_root() {
        assert!(std::env::var("CI").as_deref() != Ok("true"), "this test needs root");
        eprintln!("passed over: this test needs root");
        return None;
    }
    let mut harbour = Harbour::new(&["auk"]);
    harbour.configure("auk", &commands(activate));
    ["has", "wait"].iter().for_each(|file| harbour.touch(file));
    for (path, mode) in [("auk", 0o755), ("auk/has", 0o666)] {
        fs::set_permissions(harbour.path(path), fs::Permissions::from_mode(mode)).unwrap();
    }
    let mut daemon = Command::new("setpriv");
    daemon.args(["--bounding-set=-kill", "--inh-caps=-kill", DRIFTNET]);
    harbour.start("shore");
    harbour.start_with("auk", daemon);
    harbour.wait_running("auk", 1);
    Some(harbour)
}

const WAIT: &str = "while [ -e wait ]; do sleep 0.2; done";

#[test]
fn a_process_that_cannot_be_killed_bars_no_later_command() {
    let activate = format!("[ ! -e refuse ] || exit 1; {AS_ANOTHER} sh -c '({WAIT}) &'; {LOAD}");
    let Some(harbour) = that_cannot_kill(&activate) else { return };
    for version in [2, 3] {
        harbour.release(version);
        harbour.wait_running("auk", version);
    }
    assert_eq!(harbour.read("auk/stops").lines().count(), 2, "what is left over may be the detector itself");
    harbour.at_shore("rollback 3");
    harbour.wait_running("auk", 2);
    harbour.touch("refuse");
    harbour.at_shore("rollback 2");
    harbour.wait_until("`stop` counts", || harbour.status("auk")["stop"] == "confirmed");
}

#[test]
fn what_such_a_process_loads_late_is_taken_off_again() {
    for (fallback, outcome) in [(LOAD, "1"), ("false", "off")] {
        let activate = format!(
            "if [ $DRIFTNET_VERSION = 2 ]; then touch begun; {AS_ANOTHER} sh -c 'echo begun > has; {WAIT}; {LOAD}; echo >&3' 3> ended
            elif [ -e begun ]; then {fallback}; fi"
        );
        let Some(harbour) = that_cannot_kill(&activate) else { return };
        harbour.release(2);
        harbour.wait_until_it_has("begun");
        harbour.at_shore("rollback 2");
        harbour.wait_until("the revert has ended", || {
            let status = harbour.status("auk");
            status["running"] == 1 || status["stop"] == "confirmed"
        });
        fs::remove_file(harbour.path("auk/wait")).unwrap();
        harbour.wait_until("version 2 has loaded after all", || !harbour.read("auk/ended").is_empty());
        harbour.wait_until_it_has(outcome);
    }
}

/// The daemon has been killed as it began to revert from version 2.
fn killed_in_a_revert() -> Harbour {
    let mut harbour =
        on_version_2(&commands(&format!("if [ -e slow ]; then touch hung; sleep 600; fi; {LOAD}")));
    harbour.touch("slow");
    harbour.at_shore("rollback 2");
    ["hung", "second/suspicion"].iter().for_each(|file| harbour.wait_for_file(file));
    harbour.wait_until("there is a deputy", || deputy(&harbour).is_some());
    harbour.stop("auk", Signal::KILL);
    harbour
}

#[test]
fn a_fallback_that_loads_as_the_daemon_dies_is_stopped_by_nobody() {
    let confirms_late = format!("{LOAD}; while [ -e slow ]; do sleep 0.1; done");
    let mut harbour = on_version_2(&commands(&confirms_late));
    harbour.touch("slow");
    harbour.at_shore("rollback 2");
    harbour.wait_until_it_has("1");
    harbour.wait_until("there is a deputy", || deputy(&harbour).is_some());
    harbour.stop("auk", Signal::KILL);
    fs::remove_file(harbour.path("auk/slow")).unwrap();
    harbour.wait_until("every deputy is gone", || deputy(&harbour).is_none());
    assert_eq!(harbour.read("auk/stops"), "", "the deputy stopped it");
    harbour.start("auk");
    harbour.wait_running("auk", 1);
    assert_eq!(harbour.read("auk/stops"), "", "the next daemon stopped it");
}

fn deputy(harbour: &Harbour) -> Option<Pid> {
    deputies(harbour).next()
}

fn deputies(harbour: &Harbour) -> impl Iterator<Item = Pid> {
    fs::read_dir("/proc").unwrap().flatten().filter_map(|process| {
        let is_aboard = fs::read_link(process.path().join("cwd")).ok()? == harbour.path("auk");
        let is_deputy =
            is_aboard && fs::read_to_string(process.path().join("cmdline")).ok()?.contains("--deputy");
        Pid::from_raw(process.file_name().to_str()?.parse().ok()?).filter(|_| is_deputy)
    })
}

#[test]
fn a_rolled_back_model_is_stopped_though_no_daemon_follows_the_one_that_died() {
    killed_in_a_revert().wait_until_it_has("off");
}

/// No daemon gets as far as a command, which would end the deputies before its own.
#[test]
fn and_only_once_though_several_daemons_have_died() {
    if has_run_among_its_own_processes() {
        return;
    }
    let (mut harbour, disk) = (on_version_2(&commands(LOAD)), FaultyDisk::new());
    harbour.stop("auk", Signal::TERM);
    harbour.at_shore("rollback 2");
    let _hung = disk.fault(Calls::READ, "weights/head", Effect::Hang);
    for _ in 0..3 {
        let before = Vec::from_iter(deputies(&harbour));
        harbour.start_with("auk", disk.driftnet());
        harbour.wait_until("it has a deputy", || deputies(&harbour).any(|it| !before.contains(&it)));
        harbour.wait_until("no earlier one is left", || !deputies(&harbour).any(|it| before.contains(&it)));
        assert_eq!(harbour.read("auk/stops"), "", "an earlier deputy stayed until the deadline");
        harbour.stop("auk", Signal::KILL);
    }
    harbour.wait_until("every deputy is gone", || deputy(&harbour).is_none());
    assert_eq!(harbour.read("auk/stops"), "\n");
}

/// Runs the calling test again in a namespace, if one can be made. A search of the processes is quick there, where it
/// takes seconds beside all the other tests' daemons.
fn has_run_among_its_own_processes() -> bool {
    let passes = |words: &[&str]| {
        let mut unshare = Command::new("unshare");
        unshare.args(["--pid", "--kill-child", "--mount-proc"]).args(words);
        unshare.status().is_ok_and(|status| status.success())
    };
    if process::id() == 1 || !passes(&["true"]) {
        return false;
    }
    let (program, test) = (env::current_exe().unwrap(), thread::current());
    assert!(passes(&[program.to_str().unwrap(), "--exact", test.name().unwrap()]));
    true
}

#[test]
fn but_the_fallback_that_the_next_daemon_has_loaded_is_not() {
    let mut harbour = killed_in_a_revert();
    fs::remove_file(harbour.path("auk/slow")).unwrap();
    harbour.start("auk");
    harbour.wait_running("auk", 1);
    harbour.wait_until("every deputy is gone", || deputy(&harbour).is_none());
    assert_eq!(harbour.read("auk/has"), "1\n");
}

/// The service manager has ended the deputy too. In CI it is root who starts the daemon, and so first looks at the
/// data folder's owner.
#[test]
fn a_start_on_a_hung_disk_keeps_the_deadline_of_the_run_before() {
    let (harbour, disk) = (killed_in_a_revert(), FaultyDisk::new());
    deputy(&harbour).into_iter().for_each(|deputy| kill_process(deputy, Signal::KILL).unwrap());
    thread::sleep(Duration::from_secs(20));
    let _hung = disk.fault(Calls::ALL, "auk/data", Effect::Hang);
    let (mut daemon, began) = (disk.driftnet(), Instant::now());
    daemon.arg("boat").current_dir(harbour.path("auk")).stdout(Stdio::null()).stderr(Stdio::null());
    let mut daemon = harbour.group.spawn(&mut daemon).unwrap();
    harbour.wait_until_it_has("off");
    assert!(began.elapsed() < Duration::from_secs(20), "the 20 s began again");
    daemon.kill().unwrap();
    daemon.wait().unwrap();
}

const GUARD: &str = "guard --config auk/driftnet.toml";

#[test]
fn a_rollback_that_neither_place_takes_outlasts_the_daemon() {
    for effect in [Effect::Fail(libc::EROFS), Effect::Hang] {
        let (mut harbour, disk) = (on_version_2(&commands(LOAD)), FaultyDisk::new());
        harbour.stop("auk", Signal::TERM);
        harbour.start_with("auk", disk.driftnet());
        harbour.wait_running("auk", 2);
        let faults = ["auk/data", "auk/second"].map(|place| disk.fault(Calls::CHANGE, place, effect));
        harbour.at_shore("rollback 2");
        harbour.wait_until_it_has("off");
        for station in ["shore", "auk"] {
            harbour.stop(station, Signal::KILL);
        }
        drop(faults);
        harbour.refused(GUARD, &["rolled back"]);
        harbour.start("auk");
        harbour.wait_running("auk", 1);
        assert_eq!(harbour.count("auk", "activated", 2), 0);
    }
}

#[test]
fn the_guard_passes_no_version_while_the_daemon_listens_for_missed_rollbacks() {
    let mut harbour = on_version_2(&commands(LOAD));
    harbour.stop("shore", Signal::TERM);
    // On a busy computer the wait may be over before the guard has run.
    let guard = (0..20).find_map(|_| {
        harbour.stop("auk", Signal::TERM);
        harbour.start("auk");
        Some(harbour.run(GUARD)).filter(|_| harbour.status("auk")["awake"] == false)
    });
    assert!(String::from_utf8(guard.unwrap().stderr).unwrap().contains("listened"));
    harbour.wait_running("auk", 2);
    harbour.ok(GUARD);
}

#[test]
fn the_guard_passes_no_version_that_was_rolled_back_while_it_read() {
    // The version stays on the disk for as long as the detector may have it.
    let harbour = on_version_2(&commands(&format!("while [ -e slow ]; do sleep 0.1; done; {LOAD}")));
    let disk = FaultyDisk::new();
    let reading = disk.fault(Calls::READ, "weights/head", Effect::Hang);
    let mut guard = disk.driftnet();
    let mut guard = guard.args(GUARD.split(' ')).current_dir(harbour.path("")).spawn().unwrap();
    harbour.wait_until("it reads the model", || reading.struck() > 0);
    harbour.touch("slow");
    harbour.at_shore("rollback 2");
    harbour.wait_for("auk", "heard_rollback", 2);
    drop(reading);
    assert!(!guard.wait().unwrap().success());
}

#[test]
fn shore_has_no_detector_to_stop_when_its_model_is_damaged() {
    let mut harbour = Harbour::running(&["auk"]);
    harbour.wait_until("shore has a second place", || harbour.path("shore/second/charter").exists());
    harbour.stop("shore", Signal::TERM);
    fs::remove_dir_all(harbour.path("shore/data")).unwrap();
    fs::create_dir(harbour.path("shore/data")).unwrap();
    harbour.start("shore");
    harbour.wait_for("shore", "damaged", 1);
    thread::sleep(Duration::from_secs(25));
    assert!(harbour.status("shore")["stop"].is_null() && harbour.events("shore", "stop_failed").is_empty());
}

#[test]
fn commands_that_were_cut_short_do_not_outlast_their_config() {
    let mut harbour = on_version_2("");
    harbour.stop("auk", Signal::TERM);
    harbour.configure("auk", &commands("touch begun; sleep 600"));
    harbour.start("auk");
    harbour.wait_for_file("begun");
    harbour.stop("auk", Signal::KILL);
    harbour.configure("auk", "");
    harbour.start("auk");
    harbour.wait_running("auk", 2);
}

#[test]
fn another_fleets_second_place_gives_no_commands_and_no_hold() {
    let mut other = on_version_2(&commands(LOAD));
    other.ok("hold 6h --config auk/driftnet.toml");
    other.stop("auk", Signal::TERM);
    let mut harbour = Harbour::new(&["auk"]);
    harbour.copy(other.path("auk/second/.").to_str().unwrap(), "auk/second");
    harbour.start_all();
    harbour.wait_running("auk", 1);
    assert!(!harbour.path("auk/has").exists());
    harbour.release(2);
    harbour.wait_running("auk", 2);
    for file in ["auk/second/detectors.json", "auk/second/hold"] {
        assert_eq!(harbour.read(file), other.read(file));
    }
}

#[test]
fn the_guard_reads_the_model_itself_though_the_daemon_runs() {
    let (mut harbour, disk) = (on_version_2(&commands(LOAD)), FaultyDisk::new());
    harbour.stop("auk", Signal::TERM);
    harbour.start_with("auk", disk.driftnet());
    harbour.wait_for("auk", "activated", 2);
    let _scrub_is_slow = disk.fault(Calls::READ, "weights/head", Effect::Hang);
    let file = harbour.path("auk/data/current/weights/head");
    fs::set_permissions(&file, fs::Permissions::from_mode(0o644)).unwrap();
    fs::File::options().write(true).open(file).unwrap().write_all(b"rot").unwrap();
    harbour.refused(GUARD, &["corrupt"]);
}

#[test]
fn the_guard_passes_a_sound_model_beside_which_the_detector_left_a_file() {
    let harbour = on_version_2(&commands(LOAD));
    // The scrub may remove the file in one of the rounds.
    for _ in 0..3 {
        fs::write(harbour.path("auk/data/current/engine.cache"), "x").unwrap();
        harbour.ok(GUARD);
    }
}

#[test]
fn a_withdrawn_version_is_not_the_one_that_a_hold_keeps() {
    let harbour = on_version_2(&commands(LOAD));
    let wait_held_on = |version| {
        harbour.wait_until(&format!("it is held on {version}"), || {
            let second = Remembered::read(&RealDisk::only_to_read(harbour.path("auk/second")));
            second.is_ok_and(|it| {
                it.entries.iter().any(|it| matches!(it, Kept::HeldOn(_, on, _) if on.0 == version))
            })
        })
    };
    harbour.ok("hold 6h --config auk/driftnet.toml");
    wait_held_on(2);
    harbour.at_shore("export records --records-only");
    harbour.ok("rotate release --withdraw 2 --fleet fleet --records records");
    harbour.at_shore("import fleet/amendments --withdraw");
    wait_held_on(1);
}

/// Brant's data folder is replaced with a copy of auk's. Brant is left off.
fn copy_the_data_folder(harbour: &mut Harbour) {
    ["auk", "brant"].into_iter().for_each(|boat| _ = harbour.stop(boat, Signal::TERM));
    fs::remove_dir_all(harbour.path("brant/data")).unwrap();
    harbour.copy("auk/data", "brant/data");
    harbour.start("auk");
}

fn assert_brant_stays_on_version_1(harbour: &mut Harbour) {
    for _ in 0..2 {
        harbour.start("brant");
        harbour.wait_until("it loads a model", || !harbour.status("brant")["running"].is_null());
        thread::sleep(Duration::from_secs(25));
        assert_eq!(harbour.count("brant", "activated", 2), 0);
        harbour.stop("brant", Signal::TERM);
    }
}

#[test]
fn a_sisters_data_folder_does_not_put_a_boat_in_her_stage() {
    let mut harbour = Harbour::running(&["auk", "brant"]);
    harbour.publish(2);
    harbour.at_shore("stage 2 --percent 3 --pin auk --exclude brant");
    harbour.wait_running("auk", 2);
    copy_the_data_folder(&mut harbour);
    harbour.refused("guard --config brant/driftnet.toml", &[]);
    harbour.ok("recover --config brant/driftnet.toml");
    assert!(harbour.is_current("brant", 1));
    harbour.start("brant");
    copy_the_data_folder(&mut harbour);
    assert_brant_stays_on_version_1(&mut harbour);
}

#[test]
fn a_sisters_data_folder_does_not_end_a_hold() {
    let mut harbour = Harbour::running(&["auk", "brant"]);
    harbour.at_shore("hold 6h auk brant --wait");
    harbour.at_shore("hold 0s auk --wait");
    harbour.release(2);
    harbour.wait_running("auk", 2);
    copy_the_data_folder(&mut harbour);
    assert_brant_stays_on_version_1(&mut harbour);
}

#[test]
fn a_sisters_data_folder_does_not_pass_a_boats_own_check() {
    let mut harbour = Harbour::new(&["auk", "brant"]);
    harbour.configure("brant", "[detector]\ncheck = 'sleep 600'");
    harbour.start_all();
    harbour.release(2);
    harbour.wait_running("auk", 2);
    copy_the_data_folder(&mut harbour);
    assert_brant_stays_on_version_1(&mut harbour);
}

/// Leaves the data folder as version 0.2.0 would, which writes nothing that names the boat.
fn strip_of_names(harbour: &Harbour, boat: &str) {
    for file in [driftnet_store::DETECTORS, driftnet_store::SERVICE_RECORD] {
        fs::remove_file(harbour.path(format!("{boat}/data/{file}"))).unwrap();
    }
}

/// Only brant's second place can then show that the folder is not its own.
fn copy_a_nameless_data_folder(harbour: &mut Harbour) {
    harbour.wait_until("brant's second place has its service record", || {
        let second = Remembered::read(&RealDisk::only_to_read(harbour.path("brant/second")));
        second.is_ok_and(|it| it.entries.iter().any(|it| it.service_record().is_some()))
    });
    copy_the_data_folder(harbour);
    strip_of_names(harbour, "brant");
}

#[test]
fn nor_does_a_folder_that_names_no_boat_put_it_in_her_stage() {
    let mut harbour = Harbour::running(&["auk", "brant"]);
    harbour.publish(2);
    harbour.at_shore("stage 2 --percent 3 --pin auk --exclude brant");
    harbour.wait_running("auk", 2);
    copy_a_nameless_data_folder(&mut harbour);
    harbour.refused("guard --config brant/driftnet.toml", &[]);
    harbour.ok("recover --config brant/driftnet.toml");
    assert!(harbour.is_current("brant", 1), "it ran a version that no stage gives it");
    assert_brant_stays_on_version_1(&mut harbour);

    harbour.stop("auk", Signal::TERM);
    strip_of_names(&harbour, "auk");
    fs::remove_dir_all(harbour.path("auk/second")).unwrap();
    harbour.ok("recover --config auk/driftnet.toml");
    assert!(harbour.is_current("auk", 2), "the canary lost its own version");
}

#[test]
fn nor_does_such_a_folder_pass_its_check() {
    let mut harbour = Harbour::new(&["auk", "brant"]);
    harbour.configure("brant", "[detector]\ncheck = 'sleep 600'");
    harbour.start_all();
    harbour.release(2);
    harbour.wait_running("auk", 2);
    copy_a_nameless_data_folder(&mut harbour);
    harbour.ok("recover --config brant/driftnet.toml");
    assert!(harbour.is_current("brant", 1), "it took a version that it has never checked");
}

/// Brant is version 2's canary. A rotation has voided the later stage by which auk took it too. Both boats are off.
fn with_a_voided_stage() -> Harbour {
    let mut harbour = Harbour::running(&["auk", "brant"]);
    harbour.publish(2);
    harbour.at_shore("stage 2 --percent 3 --pin brant --exclude auk");
    harbour.wait_running("brant", 2);
    harbour.at_shore("export records --records-only");
    harbour.at_shore("stage 2 --percent 100");
    harbour.wait_running("auk", 2);
    harbour.stop("brant", Signal::TERM);
    harbour.stop("shore", Signal::TERM);
    harbour.ok("rotate rollout --fleet fleet --records records");
    harbour.ok("import fleet/amendments --withdraw --config auk/driftnet.toml");
    harbour.stop("auk", Signal::TERM);
    harbour
}

#[test]
fn a_boats_own_folder_with_no_name_keeps_a_version_whose_stage_a_rotation_has_voided() {
    let harbour = with_a_voided_stage();
    strip_of_names(&harbour, "auk");
    fs::remove_dir_all(harbour.path("auk/second")).unwrap();
    harbour.ok("recover --config auk/driftnet.toml");
    assert!(harbour.is_current("auk", 2), "the boat lost its own version");
}

#[test]
fn nor_does_a_sisters_folder_with_no_name_bring_her_stage_after_a_rotation() {
    let mut harbour = Harbour::running(&["auk", "brant"]);
    harbour.publish(2);
    harbour.at_shore("stage 2 --percent 3 --pin auk --exclude brant");
    harbour.wait_running("auk", 2);
    harbour.at_shore("export records --records-only");
    harbour.stop("shore", Signal::TERM);
    harbour.ok("rotate rollout --fleet fleet --records records");
    harbour.ok("import fleet/amendments --config auk/driftnet.toml");
    copy_a_nameless_data_folder(&mut harbour);
    harbour.ok("recover --config brant/driftnet.toml");
    assert!(harbour.is_current("brant", 1), "it ran a version that no stage gives it");
}
