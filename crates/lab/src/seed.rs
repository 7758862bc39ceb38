//! All the lab's randomness comes from the scenario's seed.
//!
//! Each purpose draws from a stream of its own, so a change in one part does not reshuffle the others.

use rand::SeedableRng;

/// Named, unlike `SmallRng`, so that a seed means the same on every machine.
pub type Dice = rand::rngs::Xoshiro256PlusPlus;

/// The stream for the `index`-th thing of some kind, such as `("clock", 7)`.
pub fn dice(seed: u64, purpose: &str, index: u64) -> Dice {
    let mut hasher = blake3::Hasher::new();
    hasher.update(&seed.to_le_bytes()).update(&index.to_le_bytes()).update(purpose.as_bytes());
    Dice::from_seed(hasher.finalize().into())
}

/// Like [`dice`], for the throws that any change to the protocol reshuffles: the radio's losses and a node's own.
///
/// `DRIFTNET_SHIFT=N` reshuffles them on purpose, and leaves the fleet and its story as they are. A test that fails
/// under some shift passes only by luck.
pub fn shifted_dice(seed: u64, purpose: &str, index: u64) -> Dice {
    match shift() {
        0 => dice(seed, purpose, index),
        shift => dice(seed, &format!("{purpose}{shift}"), index),
    }
}

/// Zero unless `DRIFTNET_SHIFT` is set.
pub fn shift() -> u64 {
    std::env::var("DRIFTNET_SHIFT").map_or(0, |it| it.parse().expect("DRIFTNET_SHIFT is a whole number"))
}
