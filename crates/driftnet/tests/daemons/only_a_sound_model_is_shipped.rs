use std::{
    ffi::OsStr,
    fs::{self, File},
    os::unix::{ffi::OsStrExt, fs::symlink},
    process::Command,
};

use rustix::process::Signal;

use crate::harbour::{DRIFTNET, Harbour, noise};

fn publish(version: u32) -> String {
    format!("publish model{version} --version {version} --key fleet/release.key --config shore/driftnet.toml")
}

fn with_model_2() -> Harbour {
    let harbour = Harbour::running(&["auk"]);
    harbour.write_model(2);
    harbour
}

#[test]
fn a_broken_model_needs_yes_from_publish_and_from_new_fleet() {
    let harbour = with_model_2();
    fs::write(harbour.path("model2/head.pt"), "version https://git-lfs.github.com/spec/v1\n").unwrap();
    for command in [&publish(2), "new-fleet other --model model2"] {
        harbour.refused(command, &["head.pt", "git lfs pull", "--yes"]);
        harbour.ok(&format!("{command} --yes"));
    }
}

#[test]
fn clutter_stays_ashore_and_empty_folders_and_links_arrive() {
    let mut harbour = with_model_2();
    for folder in ["model2/.git/objects", "model2/ensemble/1"] {
        fs::create_dir_all(harbour.path(folder)).unwrap();
    }
    for file in [".git/HEAD", "weights/.env", ".env.local", ".zarray"] {
        fs::write(harbour.path("model2").join(file), "text").unwrap();
    }
    symlink("weights/head", harbour.path("model2/linked")).unwrap();
    assert!(harbour.warnings(&publish(2)).contains("the model: .env.local, .git, weights/.env."));
    harbour.at_shore("stage 2 --percent 100");
    harbour.wait_running("auk", 2);
    let current = harbour.path("auk/data/current");
    let has =
        [".git", "weights/.env", ".env.local", ".zarray", "ensemble/1"].map(|it| current.join(it).exists());
    assert_eq!(has, [false, false, false, true, true]);
    assert_eq!(fs::read(current.join("linked")).unwrap(), noise(2, 200_000));

    harbour.stop("auk", Signal::TERM);
    fs::remove_dir(current.join("ensemble/1")).unwrap();
    harbour.ok("recover --config auk/driftnet.toml");
    assert!(current.join("ensemble/1").is_dir() && harbour.is_current("auk", 2));

    // The user's own copy of a base still has its clutter, and may have gained an empty folder.
    fs::create_dir(harbour.path("model1/logs")).unwrap();
    harbour.write_model(3);
    for base in [1, 2] {
        harbour.ok(&format!("{} --dry-run --base {base} --base-model model{base}", publish(3)));
    }
}

#[test]
fn weights_that_look_ruined_beside_their_base_need_yes() {
    let harbour = with_model_2();
    let head = fs::read(harbour.path("model2/weights/head")).unwrap();
    let unfinished = [&head[..50_000], &vec![0; head.len() - 50_000]].concat();
    for (bytes, word) in [(&[][..], "empty"), (b"Forbidden", "text"), (&unfinished, "zeros")] {
        fs::write(harbour.path("model2/weights/head"), bytes).unwrap();
        harbour.refused(&publish(2), &["weights/head", word, "--yes"]);
    }
    harbour.ok(&format!("{} --yes", publish(2)));
}

#[test]
fn what_may_be_part_of_the_model_is_left_out_only_if_the_publisher_says_so() {
    let harbour = with_model_2();
    fs::create_dir_all(harbour.path("model2/.cache/engines")).unwrap();
    for file in ["model2/thresholds.env", "model2/.cache/engines/orin", "model2/.cache/log", ".env", "labels"]
    {
        fs::write(harbour.path(file), file).unwrap();
    }
    symlink("../.env", harbour.path("model2/settings")).unwrap();
    symlink("../labels", harbour.path("model2/labels")).unwrap();
    for command in [&publish(2), "new-fleet other --model model2"] {
        harbour.refused(command, &["thresholds.env", "settings is a link to", "--include", "--exclude"]);
    }
    harbour.refused("fit model2 --base-model model1 --budget 1MB --out fitted", &["settings", "--include"]);
    harbour.refused(&format!("{} --include treshold.env", publish(2)), &["treshold.env, which is not in"]);

    let options = "--include model2/thresholds.env --include ./.cache/engines/orin --exclude settings";
    assert!(harbour.warnings(&format!("{} {options}", publish(2))).contains("  labels, from /"));
    harbour.at_shore("stage 2 --percent 100");
    harbour.wait_running("auk", 2);
    let has = ["thresholds.env", ".cache/engines/orin", "labels", ".cache/log", "settings"]
        .map(|file| harbour.path("auk/data/current").join(file).exists());
    assert_eq!(has, [true, true, true, false, false]);

    // A repeat is no error, unless it has a new file that would be passed over.
    assert!(harbour.ok(&format!("{} {options}", publish(2))).contains("already published"));
    harbour
        .ok(&format!("publish model2 {options} --dry-run --base-model model2 --config shore/driftnet.toml"));
    fs::write(harbour.path("model2/night.env"), "1").unwrap();
    harbour.refused(&format!("{} {options}", publish(2)), &["night.env"]);
}

#[test]
fn a_release_is_not_signed_without_its_only_change() {
    let harbour = Harbour::running(&["auk"]);
    fs::write(harbour.path("model1/.env"), "MIN_CONFIDENCE=0.35").unwrap();
    let again = publish(2).replace("model2", "model1");
    harbour.refused(&again, &["No file differs", ".env", "--include"]);
    harbour.ok(&format!("{again} --include .env"));
}

#[test]
fn a_refusal_names_its_cause_and_a_name_is_only_text() {
    let harbour = with_model_2();
    let odd = harbour.path("model2").join(OsStr::from_bytes(b"b\xf8ye"));
    fs::write(&odd, "1").unwrap();
    harbour.refused(&publish(2), &["not UTF-8"]);
    fs::remove_file(odd).unwrap();

    let large = harbour.path("model2/dataset");
    symlink("nowhere", &large).unwrap();
    harbour.refused(&publish(2), &["dataset", "a link that leads nowhere"]);
    fs::remove_file(&large).unwrap();
    // If it were read first, this key would be found first.
    fs::copy(harbour.path("fleet/root.key"), &large).unwrap();
    File::options().write(true).open(&large).unwrap().set_len(9 << 30).unwrap();
    harbour.refused(&publish(2), &["over 8 GiB"]);
    fs::remove_file(large).unwrap();

    fs::write(harbour.path("model2/\x1b[2Jbest\r\n\u{202e}"), "1").unwrap();
    assert!(harbour.ok(&format!("{} --dry-run", publish(2))).contains(r"\u{1b}[2Jbest\r\n\u{202e}"));
}

#[test]
fn a_bundle_is_imported_from_a_pipe() {
    let harbour = with_model_2();
    harbour.ok(&format!("{} --out bundle", publish(2)));
    let mut shell = Command::new("sh");
    shell.args(["-c", r#"cat bundle | "$0" "$@""#, DRIFTNET]);
    assert!(harbour.run_with(shell, "import /dev/stdin --config shore/driftnet.toml").status.success());
    harbour.wait_for("shore", "built", 2);
}

#[test]
fn a_pipeline_whose_key_is_in_a_new_folder_each_time_is_asked_too() {
    let harbour = with_model_2();
    harbour.ok(&publish(2));
    harbour.at_shore("rollback 2");
    harbour.write_model(3);
    fs::copy(harbour.path("model2/weights/head"), harbour.path("model3/weights/head")).unwrap();
    fs::create_dir(harbour.path("job")).unwrap();
    harbour.copy("fleet/release.key", "job/release.key");
    harbour.refused(&publish(3).replace("fleet/", "job/"), &["weights/head", "only version 2"]);
    let dry_run = harbour.warnings("publish model3 --version 3 --dry-run --config shore/driftnet.toml");
    assert!(dry_run.contains("only version 2"), "{dry_run}");
}

#[test]
fn weights_that_only_a_rolled_back_version_had_need_yes_under_any_name() {
    let harbour = with_model_2();
    harbour.ok(&publish(2));
    harbour.at_shore("rollback 2");
    harbour.write_model(3);
    fs::copy(harbour.path("model2/weights/head"), harbour.path("model3/weights/head")).unwrap();
    harbour.refused(&publish(3), &["weights/head", "only version 2", "--yes"]);
    harbour.write_model(3);
    harbour.ok(&publish(3));
}

/// Writes a model that differs from version 2 only in its name.
fn relabel(harbour: &Harbour, version: u32) {
    harbour.write_model(version);
    harbour.copy("model2/weights/head", &format!("model{version}/weights/head"));
}

#[test]
fn so_do_those_that_later_versions_inherited_and_only_once() {
    let harbour = with_model_2();
    (3..=6).for_each(|version| relabel(&harbour, version));
    (2..=4).for_each(|version| _ = harbour.ok(&publish(version)));
    harbour.at_shore("rollback 2");
    harbour.refused(&publish(5), &["weights/head from version 2, which was rolled back", "--yes"]);
    harbour.ok(&format!("{} --yes", publish(5)));
    harbour.ok(&publish(6));
}

#[test]
fn the_factory_weights_need_no_yes_though_a_rolled_back_version_brought_them_back() {
    let harbour = with_model_2();
    harbour.ok(&publish(2));
    for version in 3..=5 {
        harbour.write_model(version);
        harbour.copy("model1/weights/head", &format!("model{version}/weights/head"));
    }
    harbour.ok(&publish(3));
    harbour.at_shore("rollback 3");
    harbour.ok(&format!("{} --base 1", publish(4)));
    harbour.ok(&publish(5));
}

#[test]
fn rolled_back_weights_are_known_after_shore_has_lost_its_list_of_files() {
    let mut harbour = with_model_2();
    harbour.ok(&publish(2));
    harbour.at_shore("rollback 2");
    harbour.stop("shore", Signal::TERM);
    for list in ["shore/data/published-files", "fleet/published-files"] {
        fs::remove_file(harbour.path(list)).unwrap();
    }
    harbour.start("shore");
    harbour.write_model(3);
    harbour.copy("model2/weights/head", "model3/weights/head");
    harbour.refused(&publish(3), &["weights/head", "only version 2"]);
}

/// A command that is killed, or whose reply is lost, can note nothing afterwards.
#[test]
fn the_files_of_a_release_are_noted_before_it_leaves() {
    let harbour = with_model_2();
    harbour.refused(&format!("{} --out fleet/release.key/bundle", publish(2)), &["bundle"]);
    assert_ne!(harbour.read("shore/data/published-files"), "");
}
