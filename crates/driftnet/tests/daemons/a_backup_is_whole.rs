//! `backup` and `restore`, with links, odd names, rot and lost files. And what the restored shore does before it has met a boat.

use std::{
    fs::{self, Permissions},
    os::unix::fs::{PermissionsExt, symlink},
    process::Command,
    thread,
};

use rustix::process::{Signal, geteuid};

use crate::{
    faulty_disk::{Calls, Effect, FaultyDisk},
    harbour::{Harbour, known_bug},
};

const SHORE: &str = "--config shore/driftnet.toml";

/// Shore has built version 2.
fn with_a_release() -> Harbour {
    let mut harbour = Harbour::new(&["auk"]);
    harbour.start("shore");
    harbour.publish(2);
    harbour.wait_for("shore", "built", 2);
    harbour
}

/// Of a file or folder in `folder` whose name begins so.
fn find(harbour: &Harbour, folder: &str, start: &str, end: &str) -> String {
    let names =
        fs::read_dir(harbour.path(folder)).unwrap().map(|it| it.unwrap().file_name().into_string().unwrap());
    let mut names =
        names.filter(|name| name.starts_with(start) && name.contains(end) && !name.ends_with(".link"));
    format!("{folder}/{}", names.next().unwrap())
}

fn flip_a_bit(harbour: &Harbour, file: &str) {
    let (path, mut bytes) = (harbour.path(file), fs::read(harbour.path(file)).unwrap());
    // In a key, this gives another key.
    let at = bytes.len() - 2;
    bytes[at] = if bytes[at] == b'0' { b'1' } else { b'0' };
    fs::remove_file(&path).unwrap();
    fs::write(path, bytes).unwrap();
}

fn lose_shore_and_restore(harbour: &mut Harbour) -> String {
    harbour.stop("shore", Signal::KILL);
    fs::remove_dir_all(harbour.path("shore")).unwrap();
    let said = harbour.ok("restore copy --out shore");
    harbour.start("shore");
    said
}

fn assert_rollout_waits_for_resume(harbour: &Harbour) {
    harbour.wait_until("shore has caught up", || {
        harbour.at_shore("status --audit").contains("since the restore")
    });
    let status = harbour.status("shore");
    assert!(status["fleet"]["rollout"]["paused"] == true && status["releases"][0]["staged_percent"] == 0.0);
    harbour.at_shore("rollout 2 resume");
    harbour.wait_running("auk", 2);
}

#[test]
fn with_keys_that_are_links_and_models_with_any_names() {
    let mut harbour = Harbour::new(&["auk"]);
    fs::rename(harbour.path("shore/identity/rollout.key"), harbour.path("vault")).unwrap();
    symlink(harbour.path("vault"), harbour.path("shore/identity/rollout.key")).unwrap();
    harbour.start("shore");
    let names = ["model.draft", "dashboard.url"];
    harbour.write_model(2);
    names.iter().for_each(|name| fs::write(harbour.path("model2").join(name), name).unwrap());
    harbour.publish(2);
    harbour.wait_for("shore", "built", 2);
    harbour.at_shore("backup copy");
    fs::remove_file(harbour.path("vault")).unwrap();

    lose_shore_and_restore(&mut harbour);
    let model = find(&harbour, "shore/data/versions", "2-", "");
    assert!(names.iter().all(|name| harbour.read(&format!("{model}/{name}")) == *name));
    harbour.at_shore("rollback 2");
}

#[test]
fn or_it_is_neither_made_nor_restored() {
    let mut harbour = with_a_release();
    harbour.at_shore("backup copy");
    harbour.stop("shore", Signal::TERM);
    let head = find(&harbour, "shore/data/versions", "2-", "") + "/weights/head";
    let chunk = find(&harbour, "shore/data/chunks", "2-", ".delta.");
    let checked = [&head[6..], &chunk[6..], "identity/rollout.key", "identity/boat.key"];
    let spoil = |original: &str, spoil: &dyn Fn(), line: &str| {
        harbour.copy(original, "spoilt");
        spoil();
        harbour.refused(line, &[]);
        assert!(!harbour.path("made").exists());
        fs::remove_dir_all(harbour.path("spoilt")).unwrap();
    };
    let (backup, restore) = ("backup made --config spoilt/driftnet.toml", "restore spoilt --out made");
    for file in checked.map(|file| format!("spoilt/{file}")) {
        spoil("shore", &|| flip_a_bit(&harbour, &file), backup);
    }
    for file in
        checked.iter().chain(&["identity/frame.key", "data/records.a"]).map(|file| format!("spoilt/{file}"))
    {
        spoil("copy", &|| flip_a_bit(&harbour, &file), restore);
        spoil("copy", &|| fs::remove_file(harbour.path(&file)).unwrap(), restore);
    }

    // An earlier version made no list.
    fs::remove_file(harbour.path("copy/sums.json")).unwrap();
    let empty_logs = || {
        ["a", "b"]
            .iter()
            .for_each(|it| fs::write(harbour.path(format!("spoilt/data/records.{it}")), "").unwrap())
    };
    spoil("copy", &empty_logs, restore);
    spoil("copy", &|| flip_a_bit(&harbour, "spoilt/identity/rollout.key"), restore);
    assert!(harbour.warnings("restore copy --out made").contains("no sums.json"));
}

#[test]
fn and_no_link_leads_either_command_to_another_file() {
    let mut harbour = with_a_release();
    harbour.at_shore("backup copy");
    harbour.stop("shore", Signal::TERM);
    let victim = harbour.path("victim");
    fs::write(&victim, "not Driftnet's").unwrap();
    fs::set_permissions(&victim, Permissions::from_mode(0o644)).unwrap();
    for (original, line) in
        [("shore", "backup made --config linked/driftnet.toml"), ("copy", "restore linked --out made")]
    {
        for name in [
            "data/records.b",
            "data/lock",
            "data/current",
            "identity/licence",
            "identity/more",
            "identity/rollout-old.key",
        ] {
            harbour.copy(original, "linked");
            let link = harbour.path("linked").join(name);
            let _ = fs::remove_file(&link);
            symlink(&victim, link).unwrap();
            harbour.refused(line, &[]);
            assert_eq!(harbour.read("victim"), "not Driftnet's");
            assert_eq!(victim.metadata().unwrap().permissions().mode() & 0o777, 0o644);
            fs::remove_dir_all(harbour.path("linked")).unwrap();
        }
    }
}

#[test]
fn and_no_other_user_can_read_its_config() {
    let harbour = Harbour::new(&["auk"]);
    harbour.at_shore("backup copy");
    harbour.ok("restore copy --out made");
    for path in ["copy", "copy/driftnet.toml", "made/driftnet.toml"] {
        assert_eq!(harbour.path(path).metadata().unwrap().permissions().mode() & 0o077, 0, "{path}");
    }
}

#[test]
fn and_its_shore_vouches_for_nothing_until_it_has_met_a_boat() {
    let mut harbour = Harbour::running(&["auk"]);
    harbour.publish(2);
    harbour.at_shore("rollout 2 --stages 100");
    harbour.wait_running("auk", 2);
    harbour.at_shore("backup copy");
    harbour.write_model(3);
    let publish = "publish model3 --version 3 --key fleet/release.key";
    harbour.at_shore(&format!("{publish} --label other --out third"));
    harbour.at_shore(publish);
    harbour.at_shore("rollback 2");
    harbour.wait_for("auk", "heard_release", 3);
    harbour.wait_running("auk", 1);
    harbour.stop("auk", Signal::TERM);
    lose_shore_and_restore(&mut harbour);
    // A restart must not make it forget.
    harbour.stop("shore", Signal::KILL);
    harbour.start("shore");

    thread::scope(|scope| {
        for line in [publish, "import third", "export all", "rollout 2 wait --timeout 100s"] {
            let harbour = &harbour;
            scope.spawn(move || {
                harbour.refused(&format!("{line} {SHORE}"), &["met no boat since it was restored"])
            });
        }
    });
    harbour.start("auk");
    assert_eq!(harbour.run(&format!("rollout 2 wait {SHORE}")).status.code(), Some(3));
    assert!(harbour.at_shore(publish).contains("already published"));
    harbour.write_model_with_head(3, 1000);
    harbour.refused(&format!("{publish} {SHORE}"), &["does not rise"]);

    harbour.wait_until("that is logged", || harbour.at_shore("status --audit").contains("since the restore"));
    harbour.stop("auk", Signal::TERM);
    harbour.stop("shore", Signal::TERM);
    harbour.start("shore");
    harbour.at_shore("export all --records-only");
}

#[test]
fn and_its_rollout_goes_on_only_when_it_is_resumed() {
    let mut harbour = Harbour::new(&["auk"]);
    harbour.start("shore");
    harbour.publish(2);
    harbour.at_shore("rollout 2 --stages 100");
    harbour.at_shore("backup copy");
    harbour.at_shore("rollout 2 pause");
    assert!(lose_shore_and_restore(&mut harbour).contains("rollout 2 resume"));

    harbour.start("auk");
    // By then it would have signed the first stage.
    assert_rollout_waits_for_resume(&harbour);
}

#[test]
fn and_a_second_place_that_outlived_the_station_adds_to_it() {
    let mut harbour = with_a_release();
    harbour.at_shore("backup copy");
    harbour.at_shore("rollback 2");
    let has_entry = |harbour: &Harbour| {
        harbour.at_shore("status --audit").contains("rolled back by the operator (tester)")
    };
    // Only the entry of the rollback comes after that of the release.
    harbour.wait_until("the second place has its entry", || harbour.orders_in("shore/second/records") >= 2);
    harbour.stop("shore", Signal::KILL);
    fs::rename(harbour.path("shore"), harbour.path("lost")).unwrap();
    fs::create_dir(harbour.path("shore")).unwrap();
    symlink(harbour.path("lost/second"), harbour.path("shore/second")).unwrap();
    harbour.ok("restore copy --out shore");
    fs::remove_file(harbour.path("shore/second")).expect("the link has stayed");

    harbour.start("shore");
    assert_eq!(harbour.status("shore")["releases"][0]["rolled_back"], true);
    assert!(has_entry(&harbour));
}

#[test]
fn and_that_place_still_has_the_orders_of_a_volume_that_was_archived() {
    const PAUSES: usize = 510;
    let mut harbour = with_a_release();
    harbour.at_shore("rollout 2 --stages 100");
    harbour.at_shore("backup backup");
    for order in ["pause", "resume"].repeat(PAUSES) {
        harbour.at_shore(&format!("rollout 2 {order}"));
    }
    let archived = |harbour: &Harbour| -> String {
        let volumes = fs::read_dir(harbour.path("shore/data/audit")).into_iter().flatten();
        volumes.flat_map(|volume| fs::read_to_string(volume.unwrap().path())).collect()
    };
    harbour.wait_until("a volume is archived", || !archived(&harbour).is_empty());
    harbour.at_shore("rollout 2 pause");
    harbour.stop("shore", Signal::TERM);
    fs::rename(harbour.path("shore"), harbour.path("lost")).unwrap();
    fs::create_dir(harbour.path("shore")).unwrap();
    harbour.copy("lost/second", "shore/second");
    harbour.ok("restore backup --out shore");
    harbour.start("shore");
    let recent = harbour.status("shore")["fleet"]["audit"].to_string();
    let resumed = (recent + &archived(&harbour)).matches("resumed").count();
    assert!(resumed >= PAUSES, "Z7: confirmed orders are lost");
}

#[test]
fn with_a_release_and_a_stage_that_only_the_second_place_has() {
    let mut harbour = Harbour::with_boats_away(&["auk"]);
    harbour.wait_until("its log is written", || harbour.path("shore/data/records.b").exists());
    harbour.copy("shore/data/records.a", "old");
    harbour.release(2);
    harbour.wait_until("the second place has both", || harbour.orders_in("shore/second/records") == 2);
    harbour.stop("shore", Signal::TERM);
    ["a", "b"].iter().for_each(|copy| harbour.copy("old", &format!("shore/data/records.{copy}")));
    assert!(harbour.at_shore("backup copy").contains("at version 2"));
    fs::remove_dir_all(harbour.path("shore")).unwrap();
    harbour.ok("restore copy --out shore");
    harbour.start("shore");
    let release = &harbour.status("shore")["releases"][0];
    assert!(release["version"] == 2 && release["staged_percent"] == 100.0, "O9: the backup lacks them");
    assert_eq!(release["held_bytes"], release["delta_bytes"]);
}

#[test]
fn and_none_is_made_of_logs_that_hold_only_zeros() {
    let mut harbour = with_a_release();
    harbour.stop("shore", Signal::TERM);
    fs::remove_dir_all(harbour.path("shore/second")).unwrap();
    for copy in ["a", "b"] {
        fs::write(harbour.path(format!("shore/data/records.{copy}")), vec![0; 1 << 20]).unwrap();
    }
    harbour.refused(&format!("backup copy {SHORE}"), &["records are lost"]);
}

#[test]
fn and_a_second_place_that_is_linked_in_afterwards_resumes_no_rollout() {
    let mut harbour = Harbour::new(&["auk"]);
    harbour.start("shore");
    harbour.publish(2);
    harbour.at_shore("rollout 2 --stages 100");
    harbour.at_shore("backup copy");
    ["pause", "resume", "pause", "resume"]
        .iter()
        .for_each(|it| _ = harbour.at_shore(&format!("rollout 2 {it}")));
    harbour
        .wait_until("the second place has those orders", || harbour.orders_in("shore/second/records") >= 6);
    harbour.stop("shore", Signal::KILL);
    fs::rename(harbour.path("shore"), harbour.path("lost")).unwrap();
    assert!(harbour.ok("restore copy --out shore").contains("is paused"));
    symlink(harbour.path("lost/second"), harbour.path("shore/second")).unwrap();

    harbour.start_all();
    assert_rollout_waits_for_resume(&harbour);
}

#[test]
fn and_it_can_be_restored_to_the_top_of_a_file_system() {
    if !geteuid().is_root() {
        assert!(std::env::var("CI").as_deref() != Ok("true"), "this test needs root");
        return eprintln!("passed over: this test needs root");
    }
    let harbour = Harbour::new(&["auk"]);
    harbour.at_shore("backup copy");
    fs::create_dir(harbour.path("disk")).unwrap();
    let script = r#"mount -t tmpfs disk disk && mkdir disk/lost+found && "$0" "$@" && ls -A disk >listed"#;
    let mut mounted = Command::new("unshare");
    mounted.args(["--mount", "sh", "-c", script, crate::harbour::DRIFTNET]);
    let output = harbour.run_with(mounted, "restore copy --out disk");
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    assert_eq!(harbour.read("listed"), "data\ndriftnet.toml\nidentity\nlost+found\n");
}

#[test]
fn and_the_keys_in_one_that_was_cut_short_are_in_sight_until_the_next() {
    let (harbour, disk) = (Harbour::new(&["auk"]), FaultyDisk::new());
    let names = || {
        let names = fs::read_dir(harbour.path("out")).unwrap().flatten();
        names.map(|name| name.file_name().into_string().unwrap()).collect::<Vec<_>>()
    };
    for line in [format!("backup {SHORE}"), "new-fleet --model model1".into()] {
        let kill = disk.fault_at(3..=3, Calls::SYNC, "/out/", Effect::Kill);
        assert_eq!(harbour.run_with(disk.driftnet(), &format!("{line} out/first")).status.code(), None);
        drop(kill);
        assert!(matches!(&names()[..], [left] if left.contains("unfinished")), "{:?}", names());

        // The draft of a command that still runs must stay.
        let hang = disk.fault_at(3..=3, Calls::SYNC, "/out/", Effect::Hang);
        thread::scope(|scope| {
            let (harbour, driftnet, line) = (&harbour, disk.driftnet(), &line);
            let slow = scope.spawn(move || harbour.run_with(driftnet, &format!("{line} out/second")));
            harbour.wait_until("it hangs", || hang.struck() > 0);
            harbour.ok(&format!("{line} out/third"));
            drop(hang);
            assert!(slow.join().unwrap().status.success());
        });
        assert_eq!(names().len(), 2, "{:?}", names());
        fs::remove_dir_all(harbour.path("out")).unwrap();
    }
}

/// Only the boat knows of version 2, and it is away. `replace` makes the next shore, while `old` is the first as it once was.
fn publish_again_at_another_shore(replace: impl FnOnce(&Harbour)) {
    let mut harbour = Harbour::new(&["auk"]);
    harbour.copy("shore", "old");
    harbour.copy("fleet", "old-fleet");
    harbour.start_all();
    harbour.publish(2);
    harbour.wait_for("auk", "heard_release", 2);
    ["auk", "shore"].iter().for_each(|station| _ = harbour.stop(station, Signal::TERM));
    fs::remove_dir_all(harbour.path("shore")).unwrap();
    replace(&harbour);
    harbour.configure("shore", "");
    harbour.start("shore");
    harbour.write_model(3);
    let published = harbour.run(&format!("publish model3 --version 2 --key fleet/release.key {SHORE}"));
    assert!(!published.status.success(), "the number was used twice");
    assert!(String::from_utf8_lossy(&published.stderr).contains("met no boat"));
}

#[test]
fn and_a_shore_that_is_made_without_one_uses_no_number_twice() {
    publish_again_at_another_shore(|harbour| {
        // The key's own note must not be what stops it.
        let files = fs::read_dir(harbour.path("fleet")).unwrap().flatten();
        let mut notes = files.filter(|it| it.file_name().to_string_lossy().starts_with("published-by-"));
        fs::remove_file(notes.next().unwrap().path()).unwrap();
        harbour.ok("new-shore --fleet fleet --out shore");
    });
}

#[test]
fn nor_does_one_whose_folders_were_both_put_back_by_hand() {
    publish_again_at_another_shore(|harbour| harbour.copy("old", "shore"));
}

#[test]
fn nor_does_one_that_has_lost_a_release_which_it_could_not_sync() {
    let (mut harbour, disk) = (Harbour::new(&["auk"]), FaultyDisk::new());
    harbour.start_with("shore", disk.driftnet());
    harbour.start("auk");
    (2..=3).for_each(|version| harbour.write_model(version));
    let publish = |model| format!("publish {model} --version 2 --key fleet/release.key {SHORE}");
    let hangs = ["shore/data/records", "shore/second"].map(|it| disk.fault(Calls::CHANGE, it, Effect::Hang));
    assert_eq!(harbour.run(&publish("model2")).status.code(), Some(6));
    harbour.wait_for("auk", "heard_release", 2);
    ["auk", "shore"].iter().for_each(|station| _ = harbour.stop(station, Signal::KILL));
    drop(hangs);
    harbour.start("shore");
    assert!(!harbour.run(&publish("model3")).status.success(), "O10: the number was used twice");
}

/// C9. Nothing on any disk tells this from a new fleet, whose shore must be able to publish alone.
#[test]
fn even_with_the_folder_of_the_release_key() {
    known_bug("the number was used twice", || {
        publish_again_at_another_shore(|harbour| {
            harbour.copy("old", "shore");
            fs::remove_dir_all(harbour.path("fleet")).unwrap();
            harbour.copy("old-fleet", "fleet");
        });
    });
}

#[test]
fn and_a_new_shore_waits_though_its_second_place_tells_of_an_earlier_restore() {
    let mut harbour = with_a_release();
    harbour.at_shore("backup copy");
    harbour.stop("shore", Signal::KILL);
    fs::remove_dir_all(harbour.path("shore")).unwrap();
    harbour.ok("restore copy --out shore");
    harbour.start_all();
    let has_caught_up = |harbour: &Harbour| harbour.at_shore("status --audit").contains("since the restore");
    harbour.wait_until("shore has caught up", || has_caught_up(&harbour));
    harbour.release(3);
    harbour.wait_until("the second place has all that", || harbour.orders_in("shore/second/records") >= 3);
    ["auk", "shore"].iter().for_each(|station| _ = harbour.stop(station, Signal::TERM));

    fs::rename(harbour.path("shore"), harbour.path("lost")).unwrap();
    harbour.ok("new-shore --fleet fleet --out shore");
    symlink(harbour.path("lost/second"), harbour.path("shore/second")).unwrap();
    harbour.configure("shore", "");
    harbour.start("shore");
    harbour.wait_until("it has read its second place", || has_caught_up(&harbour));
    assert!(harbour.status("shore")["fleet"]["restored"] == true, "it took itself to have caught up");
}

#[test]
fn one_by_the_api_is_restored_after_a_rotation_of_the_root_key() {
    let mut harbour = Harbour::with_api(&["auk"]);
    harbour.publish(2);
    harbour.holder("ana", "admin").ok("backup copy");
    harbour.at_shore("export records --records-only");
    harbour.ok("rotate --fleet fleet --records records root");
    harbour.stop("shore", Signal::KILL);
    fs::remove_dir_all(harbour.path("shore")).unwrap();
    harbour.ok("new-shore --fleet fleet --out spare");
    harbour.copy("spare/identity", "copy");
    harbour.ok("restore copy --out shore");
    harbour.start("shore");
    assert_eq!(harbour.status("shore")["releases"][0]["version"], 2);
}

#[test]
fn a_damaged_file_of_the_audit_log_is_taken_from_the_second_place_or_named() {
    let (harbour, text) = (with_a_release(), "{}\n");
    let file = format!("audit/000001-{:016x}.jsonl", driftnet_release::Hash::of(text.as_bytes()).short());
    let write = |place: &str, text| {
        fs::create_dir_all(harbour.path(format!("shore/{place}/audit"))).unwrap();
        fs::write(harbour.path(format!("shore/{place}/{file}")), text).unwrap();
    };
    write("data", "rot");
    assert!(harbour.warnings(&format!("backup first {SHORE}")).contains("no sound copy"));
    write("second", text);
    assert!(!harbour.warnings(&format!("backup copy {SHORE}")).contains("Warning"));
    assert_eq!(harbour.read(&format!("copy/data/{file}")), text);
    fs::remove_file(harbour.path(format!("shore/data/{file}"))).unwrap();
    harbour.at_shore("backup third");
    assert_eq!(harbour.read(&format!("third/data/{file}")), text);
}

#[test]
fn a_version_that_shore_cannot_build_is_named() {
    let mut harbour = with_a_release();
    harbour.stop("shore", Signal::TERM);
    let remove = |glob: &str| {
        let script = format!("chmod -R u+w shore/data; rm -r shore/data/{glob}");
        assert!(
            Command::new("sh")
                .args(["-c", &script])
                .current_dir(harbour.path(""))
                .status()
                .unwrap()
                .success()
        );
    };
    remove("versions/2-*");
    assert!(!harbour.warnings(&format!("backup first {SHORE}")).contains("Warning"));
    remove("chunks/2-*");
    assert!(harbour.warnings(&format!("backup copy {SHORE}")).contains("and so does the backup: 2"));
}

#[test]
fn the_apis_own_certificate_and_key_come_back_or_are_named() {
    let harbour = Harbour::new(&["auk"]);
    harbour.open_api("shore", "certificate = 'tls/own.pem'\nkey = 'own.key'");
    fs::create_dir(harbour.path("shore/tls")).unwrap();
    fs::write(harbour.path("shore/tls/own.pem"), "certificate").unwrap();
    fs::write(harbour.path("elsewhere"), "key").unwrap();
    symlink("../elsewhere", harbour.path("shore/own.key")).unwrap();
    for line in [&format!("backup copy {SHORE}"), "restore copy --out restored"] {
        assert!(harbour.warnings(line).contains("the API needs own.key, which"), "{line}");
    }
    assert_eq!(harbour.read("restored/tls/own.pem"), "certificate");
}

#[test]
fn a_damaged_key_of_the_backhaul_is_refused() {
    let harbour = Harbour::new(&["auk"]);
    harbour.configure("shore", "[backhaul]\nlisten = '127.0.0.1:0'");
    harbour.ok("certify --fleet fleet shore --out shore/identity");
    harbour.at_shore("backup first");
    fs::write(harbour.path("shore/identity/backhaul.key"), [0; 100]).unwrap();
    harbour.refused(&format!("backup copy {SHORE}"), &["no backup was made"]);
}

#[test]
fn one_by_the_api_names_the_certificate_that_it_leaves_out() {
    let harbour = Harbour::with_api(&["auk"]);
    let config = harbour.read("shore/driftnet.toml") + "certificate = 'own.pem'\nkey = 'own.key'";
    fs::write(harbour.path("shore/driftnet.toml"), config).unwrap();
    ["shore/own.pem", "shore/own.key"].iter().for_each(|file| fs::write(harbour.path(file), file).unwrap());
    let output = harbour.holder("ana", "admin").run("backup copy");
    assert!(String::from_utf8_lossy(&output.stderr).contains("the API needs own.pem"), "{output:?}");
}

#[test]
fn the_file_systems_own_folder_is_not_read() {
    let harbour = Harbour::new(&["auk"]);
    fs::create_dir(harbour.path("shore/data/lost+found")).unwrap();
    symlink("anywhere", harbour.path("shore/data/lost+found/#12")).unwrap();
    harbour.at_shore("backup copy");
    assert!(!harbour.path("copy/data/lost+found").exists());
}

#[test]
fn the_version_that_most_boats_run_is_named_too_if_it_is_lacking() {
    let mut harbour = Harbour::with_boats_away(&["auk", "brant"]);
    harbour.release(2);
    harbour.publish(3);
    harbour.at_shore("stage 3 --percent 50");
    harbour.wait_for("shore", "built", 3);
    harbour.stop("shore", Signal::TERM);
    let mut remove = Command::new("sh");
    remove
        .args(["-c", "chmod -R u+w .; rm -r versions/2-* chunks/2-*"])
        .current_dir(harbour.path("shore/data"));
    assert!(remove.status().unwrap().success());
    assert!(harbour.warnings(&format!("backup copy {SHORE}")).contains("and so does the backup: 2"));
}

#[test]
fn but_not_one_whose_boats_have_all_been_given_a_later_one() {
    let mut harbour = Harbour::with_boats_away(&["auk", "brant"]);
    harbour.ok("label auk --add gpu --fleet fleet");
    harbour.at_shore("import fleet/amendments");
    for version in [2, 3] {
        harbour.write_model(version);
        harbour.at_shore(&format!("publish model{version} --base 1 --key fleet/release.key --yes"));
        harbour.at_shore(&format!("stage {version} --percent 100 --only gpu"));
        harbour.wait_for("shore", "built", version);
    }
    harbour.stop("shore", Signal::TERM);
    let mut remove = Command::new("sh");
    remove
        .args(["-c", "chmod -R u+w .; rm -rf versions/2-* chunks/2-*"])
        .current_dir(harbour.path("shore/data"));
    assert!(remove.status().unwrap().success());
    assert!(!harbour.warnings(&format!("backup copy {SHORE}")).contains("and so does the backup"));
}

#[test]
fn an_unreadable_audit_folder_in_the_second_place_bars_no_backup() {
    let harbour = with_a_release();
    fs::remove_dir_all(harbour.path("shore/second/audit")).unwrap();
    std::os::unix::fs::symlink("audit", harbour.path("shore/second/audit")).unwrap();
    assert!(harbour.warnings(&format!("backup copy {SHORE}")).contains("lacks whatever only"));
    harbour.ok("restore copy --out restored");
}
