//! Models and deltas on their way out of shore, while its disk rots or the version is rolled back.

use std::{
    fs,
    io::{self, Read},
    os::unix::{fs::PermissionsExt, net::UnixStream},
    path::PathBuf,
};

use driftnet::{Call, Reply, Request, Who, wire};
use driftnet_release::{Hash, ReleaseId};

use crate::harbour::Harbour;

/// Shore has built version 2.
fn with_a_release(delta_len: usize) -> Harbour {
    let mut harbour = Harbour::new(&["auk"]);
    harbour.open_api("shore", "");
    harbour.start("shore");
    harbour.write_model_with_head(2, delta_len);
    harbour.at_shore("publish model2 --version 2 --key fleet/release.key --yes");
    harbour.wait_for("shore", "built", 2);
    harbour
}

fn files(harbour: &Harbour, folder: &str, part_of_name: &str) -> Vec<PathBuf> {
    let all = fs::read_dir(harbour.path(folder)).unwrap().map(|entry| entry.unwrap());
    all.filter(|it| it.file_name().to_string_lossy().contains(part_of_name)).map(|it| it.path()).collect()
}

fn spoil(file: &PathBuf) {
    let mut bytes = fs::read(file).unwrap();
    bytes[0] ^= 1;
    fs::set_permissions(file, fs::Permissions::from_mode(0o644)).unwrap();
    fs::write(file, bytes).unwrap();
}

#[test]
fn what_is_corrupt_is_refused_and_then_repaired() {
    let harbour = with_a_release(200_000);
    let job = harbour.holder("job", "release");
    spoil(&files(&harbour, "shore/data/versions", "2-")[0].with_extension("").join("weights/head"));
    assert_eq!(job.curl("GET /v1/releases/2/model", "").0, 409);
    harbour.wait_until("the model is repaired", || job.curl("GET /v1/releases/2/model", "").0 == 200);

    spoil(&files(&harbour, "shore/data/chunks", ".delta.")[0]);
    job.refused("export bundle", "is corrupt here");
    harbour.wait_until("the delta is repaired", || job.run("export bundle").status.success());
}

#[test]
fn a_delta_that_a_rollback_clears_away_is_not_called_corrupt() {
    let harbour = with_a_release(24_000_000);
    let id = hex::decode(harbour.status("shore")["releases"][0]["id"].as_str().unwrap()).unwrap();
    let request = Request::Delta(ReleaseId(Hash(id.try_into().unwrap())));
    let mut shore = UnixStream::connect(harbour.path("shore/data/control.sock")).unwrap();
    wire::send(
        &mut shore,
        &Call {
            track: Default::default(),
            who: Who::User("ana".into()),
            request,
            patience: Default::default(),
        },
    )
    .unwrap();
    let mut first = [0];
    shore.read_exact(&mut first).unwrap();
    harbour.at_shore("rollback 2");
    harbour.wait_until("the delta is gone", || files(&harbour, "shore/data/chunks", ".delta.").is_empty());
    let Ok(Reply::Refused(why)) = wire::receive_reply(&mut first.chain(shore), &mut io::sink()) else {
        panic!("the download did not end in a refusal");
    };
    assert!(why.contains("export again"), "{why}");
}
