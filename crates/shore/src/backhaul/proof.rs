//! Whether the shore at the other end of a gateway's connection is still the fleet's. Its certificate outlasts a revocation.
//!
//! A shore shows that by signing a challenge with a key that is not revoked. Until then it is sent no report and no list.

use driftnet_release::{BoatId, Epoch, Generation, Testimony, Trust};

pub(super) struct Proof {
    pub challenge: u64,
    /// The fleet's keys when the peer last proved itself.
    given_under: Option<(Generation, Epoch)>,
}

impl Proof {
    pub fn new(challenge: u64) -> Self {
        Self { challenge, given_under: None }
    }

    /// No proof is needed in a fleet that has revoked no station.
    pub fn stands(&self, trust: &Trust) -> bool {
        trust.generation() == Generation::FOUNDING || self.given_under == Some(keys(trust))
    }

    pub fn handle_testimony(&mut self, trust: &Trust, peer: BoatId, signed: &[u8]) {
        let signer = Testimony::verify(signed, self.challenge, trust).map(|(signer, _)| signer.key_holder());
        if signer.is_ok_and(|signer| signer == peer.key_holder()) {
            self.given_under = Some(keys(trust));
        }
    }
}

fn keys(trust: &Trust) -> (Generation, Epoch) {
    (trust.generation(), trust.epoch())
}
