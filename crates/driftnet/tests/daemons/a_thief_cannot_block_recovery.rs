use std::{fs::File, io::BufWriter, net::UdpSocket, thread, time::Duration};

use driftnet::{BundleReader, BundleWriter};
use driftnet_node::wire::{Keyring, Message, Piece, Sealer};
use driftnet_release::*;
use rustix::process::Signal;

use crate::{harbour::Harbour, later_formats_are_ignored::secret};

/// More stages than a rotation could list, and 70 MB of them.
#[test]
fn by_signing_many_large_stages() {
    let mut harbour = Harbour::new(&["auk"]);
    harbour.start("shore");
    harbour.publish(2);
    harbour.at_shore("export before --records-only");
    let ledger = BundleReader::new(File::open(harbour.path("before")).unwrap(), None)
        .unwrap()
        .merge_into(None)
        .unwrap()
        .into_ledger(TrackName::DEFAULT)
        .unwrap();
    let key = Secret::from_text(&harbour.read("fleet/rollout.key")).unwrap();
    let (release, boats) = (ledger.newest_live().id(), Some(BitSet::from_iter([59_000])));
    let mut bundle =
        BundleWriter::new(BufWriter::new(File::create(harbour.path("stages")).unwrap()), &ledger).unwrap();
    for soak_s in 0..9500 {
        let mut for_all = Stage::for_all(release, Version(2), Epoch::FIRST);
        for_all.plan.soak_s = soak_s;
        let stage = Stage { percent: 1.0, boats: boats.clone(), ..for_all };
        bundle.record(&stage.sign(&key, ledger.trust()).unwrap()).unwrap();
    }
    drop(bundle.finish().unwrap());
    harbour.at_shore("import stages");

    harbour.at_shore("rollback 2");
    harbour.at_shore("export records --records-only");
    harbour.ok("rotate --fleet fleet --records records rollout");
    harbour.at_shore("import fleet/amendments");
    harbour.at_shore("export after --records-only");
    assert!(harbour.path("after").metadata().unwrap().len() < 200_000);
    harbour.start("auk");
    harbour.wait_for("auk", "heard_rollback", 2);
}

/// L4. Shore is stolen, so the only fresh export is a boat's, and the boat's window has passed version 2.
#[test]
fn nor_make_it_withdraw_a_release_that_a_boat_has_forgotten() {
    let mut harbour = Harbour::new(&["auk"]);
    harbour.start("shore");
    harbour.publish(2);
    harbour.at_shore("export older --records-only");
    harbour.stop("shore", Signal::TERM);
    let read = |name| {
        BundleReader::new(File::open(harbour.path(name)).unwrap(), None)
            .unwrap()
            .merge_into(None)
            .unwrap()
            .into_ledger(TrackName::DEFAULT)
            .unwrap()
    };
    let (mut ledger, key) = (read("older"), Secret::from_text(&harbour.read("fleet/release.key")).unwrap());
    let second = ledger.newest_live().clone();
    for version in (3..).take(Charter::HISTORY.into()).map(Version) {
        ledger.insert(Manifest { version, ..(*second).clone() }.sign(&key, ledger.trust()).unwrap());
    }
    BundleWriter::export(File::create(harbour.path("all")).unwrap(), &ledger).unwrap().finish().unwrap();
    harbour.start("auk");
    harbour.ok("import older --config auk/driftnet.toml");
    harbour.ok("import all --config auk/driftnet.toml");
    harbour.wait_until("the boat forgets", || harbour.status("auk")["records"] == Charter::HISTORY);
    harbour.ok("export records --records-only --config auk/driftnet.toml");
    harbour.copy("fleet", "other");

    harbour.refused(
        "rotate --fleet fleet --records records rollout",
        &["no version 2.", "--withdraw-forgotten"],
    );
    let kept = harbour.ok("rotate --fleet fleet --records records --records older rollout");
    assert!(kept.contains(" 3, 2, 1."), "{kept}");
    let withdrawn = harbour.ok("rotate --fleet other --records records --withdraw-forgotten rollout");
    assert!(withdrawn.contains(" 3, 1."), "{withdrawn}");
    // The first rotation has settled what stands of its epoch.
    for fleet in ["fleet", "other"] {
        harbour.ok(&format!("rotate --fleet {fleet} --records records rollout"));
    }
}

/// Shore judges every version that a boat runs, and twins of that one must not each cost a trial.
#[test]
fn by_staging_many_twins_of_a_version_that_is_run() {
    let mut harbour = Harbour::running(&["auk"]);
    harbour.release(2);
    harbour.wait_until("shore knows what the boat runs", || {
        let report = &harbour.status("shore")["fleet"]["boats"][0]["report"];
        report["state"]["running"] == 2 && report["stamp"]["number"].as_u64() > Some(0)
    });
    harbour.stop("auk", Signal::KILL);
    tell_shore(&harbour, &staged_twins(&harbour, Version(2)));
    let run = quietest_ticks(&harbour);
    // In a restart, shore forgets what the boat runs.
    harbour.stop("shore", Signal::TERM);
    harbour.start("shore");
    let unheard = quietest_ticks(&harbour);
    assert!(run < 6 * unheard + 30, "{run} ticks against {unheard}");
}

/// Shore looks once a second.
fn quietest_ticks(harbour: &Harbour) -> u64 {
    let ticks = |_| {
        let before = harbour.processor_ticks("shore");
        thread::sleep(Duration::from_secs(2));
        harbour.processor_ticks("shore") - before
    };
    (0..3).map(ticks).min().unwrap()
}

fn staged_twins(harbour: &Harbour, version: Version) -> Vec<Verified<Record>> {
    harbour.at_shore("export before --records-only");
    let reader = BundleReader::new(File::open(harbour.path("before")).unwrap(), None).unwrap();
    let ledger = reader.merge_into(None).unwrap().into_ledger(TrackName::DEFAULT).unwrap();
    let release_key = Secret::from_text(&harbour.read("fleet/release.key")).unwrap();
    let rollout_key = Secret::from_text(&harbour.read("fleet/rollout.key")).unwrap();
    let (trust, second) = (ledger.trust(), ledger.release(version).unwrap());
    let twin = |number: u32| {
        let model = Model { index: Hash::of(&number.to_le_bytes()), ..second.model };
        let manifest = Manifest { model, ..(**second).clone() }.sign(&release_key, trust).unwrap();
        let (release, boats) = (manifest.content.release().unwrap().id(), Some(BitSet::default()));
        let stage = Stage { percent: 1.0, boats, ..Stage::for_all(release, version, Epoch::FIRST) };
        [manifest, stage.sign(&rollout_key, trust).unwrap()]
    };
    (0..6000).flat_map(twin).collect()
}

fn tell_shore(harbour: &Harbour, records: &[Verified<Record>]) {
    let held = || harbour.status("shore")["records"].as_u64().unwrap() as usize;
    let mut sealer = Sealer::new(Keyring::new(&FrameKey(secret(harbour, "frame"))), BoatId(9), 0);
    let (socket, all) = (UdpSocket::bind("127.0.0.1:0").unwrap(), held() + records.len());
    let piece = |record: &Verified<Record>| {
        Message::Piece(Piece { record: record.id.into(), number: 0, count: 1, bytes: record.bytes.clone() })
    };
    // What a full buffer or a full queue of saves has dropped is sent again.
    for _ in 0..30 {
        for some in records.chunks(4) {
            let frame = sealer.messages(&Vec::from_iter(some.iter().map(piece))).seal();
            socket.send_to(&frame, harbour.address("shore")).unwrap();
            thread::sleep(Duration::from_millis(1));
        }
        if held() == all {
            return;
        }
    }
    panic!("shore does not take the records");
}

/// The numbers that the thief has skipped look like forgotten releases, even in shore's own export.
#[test]
fn nor_by_filling_the_window_from_a_far_higher_number() {
    let mut harbour = Harbour::new(&["auk"]);
    harbour.start("shore");
    harbour.publish(2);
    harbour.at_shore("export before --records-only");
    let mut ledger = BundleReader::new(File::open(harbour.path("before")).unwrap(), None)
        .unwrap()
        .merge_into(None)
        .unwrap()
        .into_ledger(TrackName::DEFAULT)
        .unwrap();
    let key = Secret::from_text(&harbour.read("fleet/release.key")).unwrap();
    let second = ledger.newest_live().clone();
    for version in (1000..).step_by(2).take(usize::from(Charter::HISTORY) + 5).map(Version) {
        ledger.insert(Manifest { version, ..(*second).clone() }.sign(&key, ledger.trust()).unwrap());
    }
    BundleWriter::export(File::create(harbour.path("all")).unwrap(), &ledger).unwrap().finish().unwrap();
    harbour.at_shore("import all");
    harbour.at_shore("export records --records-only");
    for (fleet, withdrawn, live) in [("a", "1000-", "rotation: 2, 1."), ("b", "unstaged", "rotation: 1.")] {
        harbour.copy("fleet", fleet);
        let rotate = format!("rotate --fleet {fleet} --records records release --withdraw {withdrawn}");
        harbour.refused(&rotate, &["no version 3-999", "--withdraw-forgotten"]);
        let said = harbour.ok(&format!("{rotate} --withdraw-forgotten"));
        assert!(said.contains(live), "{said}");
    }
}
