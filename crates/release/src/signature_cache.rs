//! Lets a process that simulates many stations verify each signature once.
//!
//! The cache holds only signatures that passed, each under its whole key and message. So every answer is the one that
//! verification would give, and a forgery is verified, and fails, every time. The daemon never enables the cache, because
//! a single station seldom meets a signature twice (journal/154-a-cheaper-simulator.md).

use std::{
    collections::HashSet,
    sync::{OnceLock, RwLock},
};

/// Threads that check different signatures seldom want the same lock.
const SHARDS: usize = 256;
/// A shard is emptied when it holds this many, which bounds the cache to about 50 MB.
const SHARD_CAPACITY: usize = 1024;

type Shard = RwLock<HashSet<Vec<u8>>>;

static CACHE: OnceLock<[Shard; SHARDS]> = OnceLock::new();

/// Turns the cache on for the rest of this process.
pub fn enable() {
    CACHE.get_or_init(|| std::array::from_fn(|_| Shard::default()));
}

/// Returns what `verify` would say of this key, signature and message.
pub(crate) fn check(
    key: &[u8; 32],
    signature: &[u8; 64],
    message: &[u8],
    verify: impl FnOnce() -> bool,
) -> bool {
    const UNPOISONED: &str = "nothing panics while it holds a shard";
    let Some(shards) = CACHE.get() else { return verify() };
    let (shard, entry) = (&shards[usize::from(signature[0])], [key, &signature[..], message].concat());
    if shard.read().expect(UNPOISONED).contains(&entry) {
        return true;
    }
    let is_valid = verify();
    if is_valid {
        let mut shard = shard.write().expect(UNPOISONED);
        if shard.len() >= SHARD_CAPACITY {
            shard.clear();
        }
        shard.insert(entry);
    }
    is_valid
}

#[cfg(test)]
mod tests {
    use crate::{Secret, role};

    #[test]
    fn a_cached_signature_vouches_for_no_other_key_message_or_signature() {
        super::enable();
        let [key, other] = [1, 2].map(|seed| Secret::<role::Boat>::from_seed([seed; 32]));
        let signature = key.sign(b"true");
        let mut damaged = signature;
        damaged[40] ^= 1;
        for _ in 0..2 {
            assert!(key.public().signed(b"true", &signature));
            assert!(!key.public().signed(b"false", &signature));
            assert!(!other.public().signed(b"true", &signature));
            assert!(!key.public().signed(b"true", &damaged));
        }
    }
}
