//! The second place: what a station still knows when its data folder comes back old.

use std::{fs, thread, time::Duration};

use driftnet_store::{Kept, RealDisk, Remembered};
use rustix::process::Signal;

use crate::{
    faulty_disk::{Calls, EIO, Effect, FaultyDisk},
    harbour::{Harbour, known_bug},
};

fn remembered(harbour: &Harbour, station: &str) -> Vec<Kept> {
    Remembered::read(&RealDisk::new(harbour.path(station).join("second"))).unwrap().entries
}

fn wait_for_a_record_in_second(harbour: &Harbour, station: &str) {
    harbour.wait_until("the second place has the rollback", || {
        remembered(harbour, station).iter().any(|entry| matches!(entry, Kept::Record(_)))
    });
}

fn set_aside(harbour: &mut Harbour, station: &str) {
    harbour.stop(station, Signal::TERM);
    harbour.copy(&format!("{station}/data"), &format!("{station}/old"));
    harbour.start(station);
}

fn bring_back(harbour: &Harbour, station: &str) {
    fs::remove_dir_all(harbour.path(station).join("data")).unwrap();
    harbour.copy(&format!("{station}/old"), &format!("{station}/data"));
}

/// Nothing runs. Boat `a` has reverted from version 2, and its folder `old` is from before that.
fn after_a_rollback() -> Harbour {
    let mut harbour = Harbour::running(&["a"]);
    harbour.release(2);
    harbour.wait_running("a", 2);
    set_aside(&mut harbour, "a");
    harbour.at_shore("rollback 2");
    harbour.wait_running("a", 1);
    wait_for_a_record_in_second(&harbour, "a");
    harbour.stop("shore", Signal::KILL);
    harbour.stop("a", Signal::KILL);
    harbour
}

fn assert_stops_despite_restarts(harbour: &mut Harbour, disk: &FaultyDisk) {
    for _ in 0..4 {
        harbour.start_with("a", disk.driftnet());
        thread::sleep(Duration::from_secs(10));
        harbour.stop("a", Signal::KILL);
    }
    assert!(harbour.path("a/off").exists(), "the 30 s began again");
}

#[test]
fn an_old_data_folder_does_not_bring_a_rolled_back_version_back() {
    let mut harbour = after_a_rollback();
    bring_back(&harbour, "a");
    harbour.start("a");
    assert_eq!(harbour.status("a")["releases"][0]["rolled_back"], true);
    harbour.wait_running("a", 1);
    assert_eq!(harbour.count("a", "activated", 2), 0);
}

#[test]
fn a_second_place_that_answers_late_is_heeded_all_the_same() {
    let (mut harbour, disk) = (after_a_rollback(), FaultyDisk::new());
    bring_back(&harbour, "a");
    let _slow = disk.fault(Calls::READ, "a/second/records", Effect::Slow(Duration::from_secs(1)));
    harbour.start_with("a", disk.driftnet());
    harbour.wait_for("a", "heard_rollback", 2);
    harbour.wait_running("a", 1);
}

#[test]
fn even_if_it_can_never_be_written() {
    let (mut harbour, disk) = (after_a_rollback(), FaultyDisk::new());
    bring_back(&harbour, "a");
    let _slow = disk.fault(Calls::READ, "a/second/records", Effect::Slow(Duration::from_secs(1)));
    let _hung = disk.fault(Calls::WRITE, "a/second/", Effect::Hang);
    harbour.start_with("a", disk.driftnet());
    harbour.wait_for("a", "heard_rollback", 2);
    harbour.wait_running("a", 1);
    assert_eq!(harbour.count("a", "activated", 2), 0);
}

#[test]
fn one_that_cannot_be_read_keeps_a_detector_from_starting_by_itself() {
    let (harbour, disk) = (after_a_rollback(), FaultyDisk::new());
    for effect in [Effect::Hang, EIO] {
        bring_back(&harbour, "a");
        let _fault = disk.fault(Calls::READ, "a/second/records", effect);
        let guard = harbour.run_with(disk.driftnet(), "guard --config a/driftnet.toml");
        assert!(!guard.status.success(), "the guard passed it");
        assert!(!harbour.run_with(disk.driftnet(), "recover --config a/driftnet.toml").status.success());
        assert!(!harbour.is_current("a", 2));
    }
}

#[test]
fn so_does_a_link_to_a_disk_that_has_not_come_up() {
    let harbour = after_a_rollback();
    bring_back(&harbour, "a");
    fs::rename(harbour.path("a/second"), harbour.path("card")).unwrap();
    std::os::unix::fs::symlink(harbour.path("mount/second"), harbour.path("a/second")).unwrap();
    for command in ["guard", "recover"] {
        harbour.refused(&format!("{command} --config a/driftnet.toml"), &["second place"]);
    }
}

#[test]
fn guard_looks_at_the_link_though_the_daemon_vouches_for_a_version() {
    let mut harbour = after_a_rollback();
    harbour.start("a");
    harbour.wait_running("a", 1);
    fs::rename(harbour.path("a/data"), harbour.path("a/newer")).unwrap();
    fs::rename(harbour.path("a/old"), harbour.path("a/data")).unwrap();
    let passes = harbour.run("guard --config a/driftnet.toml").status.success();
    assert!(!passes || !harbour.is_current("a", 2), "the guard passed it");
}

#[test]
fn shore_signs_a_summary_and_boats_pass_it_on() {
    let harbour = Harbour::running(&["a", "b"]);
    (2..=3).for_each(|version| harbour.publish(version));
    (2..=3).for_each(|version| _ = harbour.at_shore(&format!("rollback {version}")));
    harbour.wait_until("the far boat has it", || {
        let summary =
            driftnet_release::Summary::claimed(&fs::read(harbour.path("b/data/summary")).unwrap_or_default());
        summary.is_some_and(|it| it.versions().map(|version| version.0).eq([2, 3]))
    });
}

#[test]
fn recover_merges_the_two_places_both_ways() {
    let harbour = after_a_rollback();
    bring_back(&harbour, "a");
    harbour.ok("recover --config a/driftnet.toml");
    assert!(harbour.is_current("a", 1));

    fs::remove_dir_all(harbour.path("a/second")).unwrap();
    harbour.ok("recover --config a/driftnet.toml");
    assert!(harbour.is_current("a", 1));
    assert_eq!(remembered(&harbour, "a").len(), 1);
}

/// A known issue, for a detector that starts by itself on `current`: journal/bugs/A1-old-disk.md.
#[test]
fn recover_heeds_a_station_in_range_if_both_places_are_lost() {
    known_bug("it chose the rolled-back version", || {
        let mut harbour = after_a_rollback();
        bring_back(&harbour, "a");
        fs::remove_dir_all(harbour.path("a/second")).unwrap();
        harbour.start("shore");
        harbour.ok("recover --config a/driftnet.toml");
        assert!(!harbour.is_current("a", 2), "it chose the rolled-back version");
    });
}

#[test]
fn a_first_load_that_fails_brings_stop_only_if_the_data_folder_was_put_back() {
    let mut harbour = Harbour::running(&["a"]);
    set_aside(&mut harbour, "a");
    harbour.release(2);
    harbour.wait_running("a", 2);
    harbour.at_shore("rollback 2");
    harbour.wait_until("it has removed version 2", || {
        let mut names = fs::read_dir(harbour.path("a/data/versions")).unwrap();
        names.all(|entry| !entry.unwrap().file_name().to_string_lossy().starts_with("2-"))
    });
    wait_for_a_record_in_second(&harbour, "a");
    harbour.stop("a", Signal::TERM);
    harbour.configure("a", "[detector]\nactivate = 'false'\nstop = 'touch off'");
    harbour.start("a");
    harbour.wait_until("it fails twice", || harbour.count("a", "load_failed", 1) >= 2);
    assert!(!harbour.path("a/off").exists(), "a sound detector was stopped");

    harbour.stop("shore", Signal::KILL);
    harbour.stop("a", Signal::KILL);
    bring_back(&harbour, "a");
    harbour.ok("recover --config a/driftnet.toml");
    harbour.start("a");
    harbour.wait_until("it stops the detector", || harbour.path("a/off").exists());
}

/// Boat `a` is put back under a version that is rolled back. Its `activate` hangs, and it is killed every ten seconds.
fn is_stopped_despite_restarts(cannot_note: &[&str]) -> bool {
    let mut harbour = Harbour::running(&["a"]);
    set_aside(&mut harbour, "a");
    harbour.release(2);
    harbour.wait_running("a", 2);
    harbour.stop("a", Signal::KILL);
    harbour.at_shore("rollback 2");
    bring_back(&harbour, "a");
    for place in cannot_note {
        fs::create_dir(harbour.path(place).join("suspicion")).unwrap();
    }
    harbour.configure("a", "[detector]\nactivate = 'sleep 100'\nstop = 'touch off'");
    harbour.start("a");
    harbour.wait_for("a", "heard_rollback", 2);
    for _ in 0..2 {
        thread::sleep(Duration::from_secs(10));
        harbour.stop("a", Signal::KILL);
        harbour.start("a");
    }
    thread::sleep(Duration::from_secs(10));
    let is_stopped = harbour.path("a/off").exists();
    harbour.stop("a", Signal::KILL);
    is_stopped
}

#[test]
fn restarts_do_not_put_off_that_stop() {
    assert!(is_stopped_despite_restarts(&[]), "the 30 s began again");
}

#[test]
fn even_if_the_time_cannot_be_noted() {
    assert!(is_stopped_despite_restarts(&["a/data"]), "the 30 s began again");
}

#[test]
fn in_either_place() {
    assert!(is_stopped_despite_restarts(&["a/data", "a/second"]), "the 30 s began again");
}

/// Boat `a` runs version 3, and is killed. Its disk has the rollback of version 2, and that version too.
fn with_an_old_fallback_left(activate: &str) -> Harbour {
    let mut harbour = Harbour::running(&["a"]);
    for version in [2, 3] {
        harbour.release(version);
        harbour.wait_running("a", version);
    }
    set_aside(&mut harbour, "a");
    harbour.at_shore("rollback 2");
    wait_for_a_record_in_second(&harbour, "a");
    harbour.stop("a", Signal::KILL);
    bring_back(&harbour, "a");
    harbour.configure("a", &format!("[detector]\nactivate = '{activate}'\nstop = 'touch off'"));
    harbour
}

#[test]
fn an_old_fallback_that_is_rolled_back_stops_no_detector_at_a_start() {
    let mut harbour = with_an_old_fallback_left("touch on");
    harbour.start("a");
    harbour.wait_until("it loads its model", || harbour.path("a/on").exists());
    assert!(!harbour.path("a/off").exists(), "Z27: a sound detector was stopped");
}

/// The boat may have fallen back to that version on a disk that took no writes.
#[test]
fn unless_no_load_succeeds_in_time_over_all_starts() {
    let mut harbour = with_an_old_fallback_left("sleep 100");
    for _ in 0..3 {
        harbour.start("a");
        thread::sleep(Duration::from_secs(10));
        harbour.stop("a", Signal::KILL);
    }
    assert!(harbour.path("a/off").exists(), "the 30 s began again");
}

/// Whether a detector whose first load takes five seconds is stopped, after its data folder was put back.
fn is_a_sound_detector_stopped(notes: &str, effect: Effect) -> bool {
    let (mut harbour, disk) = (Harbour::running(&["a"]), FaultyDisk::new());
    set_aside(&mut harbour, "a");
    harbour.release(2);
    harbour.wait_running("a", 2);
    harbour.at_shore("rollback 2");
    wait_for_a_record_in_second(&harbour, "a");
    harbour.stop("a", Signal::KILL);
    bring_back(&harbour, "a");
    harbour.configure("a", "[detector]\nactivate = 'sleep 5; touch on'\nstop = 'touch off'");
    let fault = disk.fault(Calls::ALL, notes, effect);
    harbour.start_with("a", disk.driftnet());
    harbour.wait_until("it loads its model", || harbour.path("a/on").exists());
    assert!(fault.struck() > 0);
    harbour.path("a/off").exists()
}

#[test]
fn one_place_that_takes_the_note_is_enough_for_a_first_load_to_have_its_time() {
    assert!(!is_a_sound_detector_stopped("a/data/suspicion", EIO));
    assert!(!is_a_sound_detector_stopped("a/data/suspicion", Effect::Hang));
    assert!(!is_a_sound_detector_stopped("a/second/suspicion", Effect::Hang));
}

#[test]
fn a_load_takes_away_the_notes_of_an_earlier_run() {
    let mut harbour = Harbour::running(&["a"]);
    harbour.wait_until("it has made its second place", || harbour.path("a/second").exists());
    harbour.stop("a", Signal::KILL);
    let notes = ["a/data/suspicion", "a/second/suspicion"].map(|note| harbour.path(note));
    notes.iter().for_each(|note| fs::write(note, "{}").unwrap());
    harbour.start("a");
    harbour.wait_until("they are gone", || !notes.iter().any(|note| note.exists()));
}

#[test]
fn if_both_hang_the_detector_is_stopped_and_then_loaded() {
    assert!(is_a_sound_detector_stopped("suspicion", Effect::Hang));
}

#[test]
fn shore_loses_no_order_with_an_old_data_folder() {
    let mut harbour = Harbour::running(&["a"]);
    harbour.release(2);
    set_aside(&mut harbour, "shore");
    harbour.stop("a", Signal::KILL);
    harbour.at_shore("rollback 2");
    wait_for_a_record_in_second(&harbour, "shore");
    let audit = |harbour: &Harbour| harbour.status("shore")["fleet"]["audit"].as_array().unwrap().clone();
    let before = audit(&harbour);
    harbour.wait_until("it has the entries too", || remembered(&harbour, "shore").len() > before.len());
    harbour.stop("shore", Signal::KILL);

    bring_back(&harbour, "shore");
    harbour.start("shore");
    assert_eq!(harbour.status("shore")["releases"][0]["rolled_back"], true);
    assert_eq!(audit(&harbour)[..before.len()], before);
}

#[test]
fn another_fleets_second_place_is_left_alone_with_an_alert() {
    let (other, mut harbour) = (after_a_rollback(), Harbour::new(&["a"]));
    harbour.copy(other.path("a/second/.").to_str().unwrap(), "a/second");
    harbour.start_all();
    harbour.release(2);
    harbour.wait_running("a", 2);
    assert_eq!(harbour.events("a", "second_place_failed").len(), 1);
    assert!(harbour.ok("status --config a/driftnet.toml").contains("another fleet"));
    assert_eq!(remembered(&harbour, "a"), remembered(&other, "a"));
}

#[test]
fn even_if_one_read_of_its_charter_fails() {
    let (other, harbour, disk) = (after_a_rollback(), Harbour::new(&["a"]), FaultyDisk::new());
    harbour.copy(other.path("a/second/.").to_str().unwrap(), "a/second");
    for nth in 1..=2 {
        let fault = disk.fault_at(nth..=nth, Calls::READ, "a/second/charter", EIO);
        harbour.run_with(disk.driftnet(), "recover --config a/driftnet.toml");
        assert_eq!(fault.struck(), 1);
        let charter = |harbour: &Harbour| fs::read(harbour.path("a/second/charter")).unwrap();
        assert!(charter(&harbour) == charter(&other), "O12: it was taken over");
    }
}

#[test]
fn a_daemon_that_cannot_start_on_a_data_folder_that_was_put_back_stops_the_detector() {
    let mut harbour = Harbour::running(&["a"]);
    set_aside(&mut harbour, "a");
    harbour.release(2);
    harbour.wait_running("a", 2);
    harbour.at_shore("rollback 2");
    wait_for_a_record_in_second(&harbour, "a");
    harbour.stop("a", Signal::KILL);
    bring_back(&harbour, "a");
    harbour.configure("a", "[detector]\nactivate = 'true'\nstop = 'touch off'");
    fs::remove_file(harbour.path("a/identity/frame.key")).unwrap();
    for _before_and_after_recover in 0..2 {
        assert!(!harbour.run("boat --config a/driftnet.toml").status.success());
        fs::remove_file(harbour.path("a/off")).expect("the detector is stopped");
        harbour.ok("recover --config a/driftnet.toml");
    }
}

/// Neither log takes the rollback, so each run hears it afresh. The notes can be written.
#[test]
fn restarts_do_not_put_off_that_stop_if_the_rollback_cannot_be_saved() {
    let (mut harbour, disk) = (Harbour::running(&["a"]), FaultyDisk::new());
    set_aside(&mut harbour, "a");
    harbour.release(2);
    harbour.wait_running("a", 2);
    harbour.stop("a", Signal::KILL);
    harbour.at_shore("rollback 2");
    bring_back(&harbour, "a");
    harbour.configure("a", "[detector]\nactivate = 'sleep 100'\nstop = 'touch off'");
    let _failing = ["a/data/records", "a/second/records"].map(|log| disk.fault(Calls::WRITE, log, EIO));
    assert_stops_despite_restarts(&mut harbour, &disk);
}

/// Here the data folder was not put back, and so knows the version.
#[test]
fn nor_the_stop_of_a_version_that_the_disk_knows() {
    let (mut harbour, disk) = (Harbour::running(&["a"]), FaultyDisk::new());
    harbour.release(2);
    harbour.wait_for("a", "activated", 2);
    harbour.stop("a", Signal::KILL);
    harbour.at_shore("rollback 2");
    harbour.configure("a", "[detector]\nactivate = 'sleep 100'\nstop = 'touch off'");
    let _failing = ["a/data/records", "a/second/records"].map(|log| disk.fault(Calls::WRITE, log, EIO));
    for _ in 0..4 {
        harbour.start_with("a", disk.driftnet());
        harbour.wait_for("a", "heard_rollback", 2);
        thread::sleep(Duration::from_secs(10));
        harbour.stop("a", Signal::KILL);
    }
    assert!(harbour.path("a/off").exists(), "the 30 s began again");
}

#[test]
fn nor_if_the_notes_can_be_written_and_not_read() {
    let (mut harbour, disk) = (Harbour::running(&["a"]), FaultyDisk::new());
    set_aside(&mut harbour, "a");
    harbour.release(2);
    harbour.wait_running("a", 2);
    harbour.stop("a", Signal::KILL);
    harbour.at_shore("rollback 2");
    bring_back(&harbour, "a");
    harbour.configure("a", "[detector]\nactivate = 'sleep 100'\nstop = 'touch off'");
    let _failing = disk.fault(Calls::READ, "suspicion", EIO);
    assert_stops_despite_restarts(&mut harbour, &disk);
}

/// The run that first hears the rollback has already loaded the version.
#[test]
fn nor_does_one_restart_put_it_off_if_the_rollback_came_to_a_daemon_that_was_running() {
    let (mut harbour, disk) = (Harbour::new(&["a"]), FaultyDisk::new());
    harbour.configure("a", "[detector]\nactivate = 'test ! -e hangs || sleep 100'\nstop = 'touch off'");
    harbour.start("shore");
    harbour.start_with("a", disk.driftnet());
    harbour.release(2);
    harbour.wait_for("a", "activated", 2);
    fs::write(harbour.path("a/hangs"), "").unwrap();
    let _failing = ["a/data/records", "a/second/records"].map(|log| disk.fault(Calls::WRITE, log, EIO));
    harbour.at_shore("rollback 2");
    harbour.wait_for("a", "heard_rollback", 2);
    thread::sleep(Duration::from_secs(18));
    harbour.stop("a", Signal::KILL);
    harbour.start_with("a", disk.driftnet());
    thread::sleep(Duration::from_secs(14));
    assert!(harbour.path("a/off").exists(), "the 30 s began again");
}

/// The daemon is killed every two seconds, and hears no station.
#[test]
fn a_revert_ends_though_the_daemon_keeps_restarting() {
    let mut harbour = Harbour::running(&["a"]);
    for version in [2, 3] {
        harbour.release(version);
        harbour.wait_running("a", version);
    }
    harbour.stop("a", Signal::KILL);
    harbour.configure("a", "[detector]\nactivate = 'test ! -e hangs || sleep 100; touch on'\nstop = 'true'");
    fs::write(harbour.path("a/hangs"), "").unwrap();
    harbour.at_shore("rollback 3");
    harbour.start("a");
    harbour.wait_for("a", "heard_rollback", 3);
    harbour.stop("a", Signal::KILL);
    harbour.stop("shore", Signal::KILL);
    harbour.configure("a", "[detector]\nactivate = 'touch loaded'\nstop = 'true'");
    for _ in 0..6 {
        harbour.start("a");
        thread::sleep(Duration::from_secs(2));
        harbour.stop("a", Signal::KILL);
    }
    assert!(harbour.path("a/loaded").exists(), "V37: it never loaded its fallback");
}
