//! Corruption on real ext4, under a page cache that still has the sound bytes.

use std::{
    fs::{self, File},
    os::unix::fs::FileExt,
    path::Path,
    sync::Arc,
};

use crate::common::*;
use driftnet_lab::rig::{Volume, isolate};
use driftnet_release::{Direct, Part};
use driftnet_store::*;

/// Zeroes every sector of the volume's image that is the same as this one of the file.
fn corrupt_under_the_cache(folder: &Path, file: impl AsRef<Path>, at: usize) {
    let (file, image) = (fs::read(folder.join(file)).unwrap(), folder.with_extension("ext4"));
    let (held, image) = (fs::read(&image).unwrap(), File::options().write(true).open(image).unwrap());
    let places: Vec<_> =
        (0..).step_by(512).zip(held.chunks(512)).filter(|(_, it)| *it == &file[at..at + 512]).collect();
    assert!(!places.is_empty());
    places.into_iter().for_each(|(at, _)| image.write_all_at(&[0; 512], at).unwrap());
}

#[test]
fn so_the_page_cache_hides_no_corruption_until_the_next_boot() {
    if let Err(error) = isolate() {
        assert!(std::env::var("CI").as_deref() != Ok("true"), "it needs root: {error:#}");
        return eprintln!("skipped, since it needs root: {error:#}");
    }
    let scratch = tempfile::tempdir().unwrap();
    let (folder, release) = (scratch.path().join("data"), &SECOND.release);
    let _volume = Volume::new(&folder, 32 << 20).unwrap();
    Store::provision(&RealDisk::new(&folder), &FLEET.trust, &FLEET.factory.model).unwrap();
    let (store, _) = Store::open(Arc::new(RealDisk::new(&folder)), Arc::new(Direct)).unwrap();
    run_all(&store, upgrade(&SECOND, &FLEET.factory));
    let passes = |part| {
        let scrub = Scrub::Chunks(release.clone(), part, release.layout(part).all());
        outcome(store.run(Job::Scrub(scrub))).is_ok()
    };
    assert!(passes(Part::Model) && passes(Part::Delta));

    corrupt_under_the_cache(&folder, version_folder(release).join(WEIGHTS), 3000 * 512);
    assert!(!passes(Part::Model), "the scrub passed a corrupt model");
    run_all(&store, [build(&SECOND, Some(&FLEET.factory))]);
    assert!(passes(Part::Model));

    corrupt_under_the_cache(&folder, chunk_file(release, Part::Delta, 1), 0);
    assert!(!passes(Part::Delta), "the scrub passed a corrupt delta");

    let parity = fs::read(folder.join("factory.parity")).unwrap();
    corrupt_under_the_cache(&folder, "factory.parity", 512);
    run_all(&store, [Job::Scrub(Scrub::Parity(FLEET.factory.release.clone()))]);
    RealDisk::new(&folder).drop_cached("factory.parity".as_ref()).unwrap();
    assert!(fs::read(folder.join("factory.parity")).unwrap() == parity, "the scrub passed corrupt parity");
}
