//! A file is changed just before each of a command's reads of it in turn.

use std::{fs, process::Output, thread};

use crate::{
    faulty_disk::{Calls, Effect, FaultyDisk},
    harbour::{Harbour, noise},
};

/// `None` if the command did not read the file that often.
fn run_and_change(harbour: &Harbour, line: &str, file: &str, read: u32, change: impl Fn()) -> Option<Output> {
    let disk = FaultyDisk::new();
    let (pause, driftnet) = (disk.fault_at(read..=read, Calls::READ, file, Effect::Hang), disk.driftnet());
    thread::scope(|scope| {
        let command = scope.spawn(|| harbour.run_with(driftnet, line));
        harbour.wait_until("it reads, or ends", || pause.struck() > 0 || command.is_finished());
        let is_paused = pause.struck() > 0;
        change();
        drop(pause);
        Some(command.join().unwrap()).filter(|_| is_paused)
    })
}

/// As a trainer saves: whole, under another name first.
fn replace(harbour: &Harbour, file: &str, bytes: &[u8]) {
    fs::write(harbour.path("next"), bytes).unwrap();
    fs::rename(harbour.path("next"), harbour.path(file)).unwrap();
}

#[test]
fn a_checkpoint_that_is_replaced_or_still_growing_is_refused() {
    let mut harbour = Harbour::new(&["auk"]);
    harbour.start("shore");
    let publish =
        "publish model2 --version 2 --key fleet/release.key --config shore/driftnet.toml --out made";
    let file = "model2/weights/backbone";
    for line in [publish, "new-fleet made --model model2"] {
        for other in [noise(9, 1_500_000), noise(0, 1_600_000)] {
            let change = || replace(&harbour, file, &other);
            let outputs = (1..).map_while(|read| {
                harbour.write_model(2);
                run_and_change(&harbour, line, file, read, change)
            });
            let refused = outputs.inspect(|output| {
                assert_eq!(output.status.code(), Some(1), "`{line}`");
                assert!(!harbour.path("made").exists());
            });
            assert!(refused.count() >= 4, "`{line}` reads its two blocks at least twice");
            let made = harbour.path("made");
            fs::remove_file(&made).or_else(|_| fs::remove_dir_all(&made)).expect("left alone, it works");
        }
    }
}

#[test]
fn a_base_that_is_replaced_gives_no_release_that_cannot_be_built() {
    let mut harbour = Harbour::new(&["auk"]);
    harbour.start("shore");
    let (file, mut tuned) = ("model1/weights/backbone", noise(0, 1_500_000));
    tuned.iter_mut().step_by(100_000).for_each(|byte| *byte ^= 1);
    harbour.write_model(2);
    fs::write(harbour.path("model2/weights/backbone"), &tuned).unwrap();
    let line = "publish model2 --version 2 --key fleet/release.key --base-model model1 --config shore/driftnet.toml --out";
    harbour.ok(&format!("{line} sound"));

    let outputs = (1..).map_while(|read| {
        harbour.write_model(1);
        let line = format!("{line} made{read}");
        run_and_change(&harbour, &line, file, read, || replace(&harbour, file, &tuned))
            .map(|output| (read, output))
    });
    let judged = outputs.inspect(|(read, output)| {
        let made = fs::read(harbour.path(format!("made{read}"))).ok();
        assert_eq!(output.status.success(), made.is_some());
        assert!(made.is_none() || made == fs::read(harbour.path("sound")).ok(), "before read {read}");
    });
    assert!(judged.count() >= 4);
}

#[test]
fn a_cache_that_python_would_rewrite_on_board_is_refused() {
    let mut harbour = Harbour::new(&["auk"]);
    harbour.start("shore");
    harbour.write_model(2);
    fs::create_dir(harbour.path("model2/__pycache__")).unwrap();
    fs::write(harbour.path("model2/__pycache__/model.pyc"), "stale").unwrap();
    let publish = "publish model2 --version 2 --key fleet/release.key --config shore/driftnet.toml";
    for line in [publish, "new-fleet other --model model2"] {
        harbour.refused(line, &["__pycache__/model.pyc", "take it out"]);
    }
}
