//! One module for each target. Its `run` must not panic on any input, and its `seeds` are sound inputs to start from.
//!
//! No fuzzer can find a signature or a checksum, so the targets add them: they stand for a thief who has the key.

pub mod air;
pub mod backhaul;
pub mod bundle;
pub mod control;
pub mod delta;
pub mod disk;
pub mod entries;
#[path = "../../../crates/release/tests/common/mod.rs"]
mod fleet;
pub mod forms;
pub mod gate;
pub mod history;
pub mod probe;
pub mod reply;
pub mod statements;
mod station;
pub mod tensors;
pub mod text;
pub mod web;

use std::{fs, path::Path, sync::LazyLock};

use driftnet_release::{BoatId, Member, Roster, Secret, role};

use self::fleet::{Fleet, Published, noise, one_file, overwritten};

static FLEET: LazyLock<Fleet> = LazyLock::new(|| Fleet::new(one_file(&noise(0, 3000))));
static SECOND: LazyLock<Published> =
    LazyLock::new(|| FLEET.publish(&FLEET.factory, one_file(&overwritten(&noise(0, 3000), 1000, 100))));

/// Writes the seeds into the target's corpus.
pub fn sow(target: &str, seeds: Vec<Vec<u8>>) {
    let corpus = Path::new(env!("CARGO_MANIFEST_DIR")).join("corpus").join(target);
    fs::create_dir_all(&corpus).unwrap();
    for (number, seed) in seeds.iter().enumerate() {
        fs::write(corpus.join(format!("seed-{number}")), seed).unwrap();
    }
}

fn boat_key(id: BoatId) -> Secret<role::Boat> {
    Secret::from_seed([100_u8.wrapping_add(id.0 as u8); 32])
}

fn roster() -> Roster {
    let member = |id: BoatId| Member { id, name: id.to_string(), key: boat_key(id).public() };
    Roster { boats: (1..4).map(BoatId).map(member).collect() }
}

/// Cuts an input into parts, each after its length in one byte.
fn parts(mut input: &[u8]) -> impl Iterator<Item = &[u8]> {
    std::iter::from_fn(move || {
        let length = *input.split_off_first()?;
        input.split_off(..input.len().min(length.into()))
    })
}

fn joined(parts: impl IntoIterator<Item = Vec<u8>>) -> Vec<u8> {
    parts.into_iter().flat_map(|part| [vec![u8::try_from(part.len()).unwrap()], part].concat()).collect()
}

/// A target whose own seeds panic would fuzz nothing.
#[cfg(test)]
mod every_target_plays_its_seeds {
    macro_rules! targets {
        ($($target:ident),*) => {$(
            #[test]
            fn $target() {
                let seeds = crate::$target::seeds();
                assert!(!seeds.is_empty());
                seeds.iter().for_each(|seed| crate::$target::run(seed));
            }
        )*};
    }
    targets!(
        air, backhaul, bundle, control, delta, disk, entries, forms, gate, history, probe, reply, statements,
        tensors, text, web
    );
}
