//! The one rule for how many of a crowd speak.
//!
//! When many boats have the same thing to say, each says it with the chance that makes about `quota` of them do so.
//! The `crowd` is the number of boats that have the same reason to speak, as well as the caller can tell.

use crate::Rng;

/// How many frames each boat sends on average. In a crowd smaller than the quota that is more than one.
pub fn share(quota: f64, crowd: usize) -> f64 {
    quota / crowd.max(1) as f64
}

/// Whether this boat is one of those that speak.
pub fn speaks(rng: &mut Rng, quota: f64, crowd: usize) -> bool {
    rng.f64() < share(quota, crowd)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn about_the_quota_speak_however_large_the_crowd() {
        let mut rng = Rng::with_seed(1);
        for crowd in [10, 100, 900] {
            let spoke = (0..crowd * 100).filter(|_| speaks(&mut rng, 4.0, crowd)).count();
            assert!((340..460).contains(&spoke), "{spoke} in 100 turns of {crowd}");
        }
        assert!(speaks(&mut rng, 4.0, 0));
    }
}
