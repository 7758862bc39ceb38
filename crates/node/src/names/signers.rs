//! The listener's side: the keys of the boats that have been heard signing.

use std::collections::BTreeMap;

use driftnet_release::{BoatId, Licence, Public, Trust, role};

use crate::wire::Signature;

/// A serial up to this far behind the last is a replay. One further off may be from after a restart, and to refuse
/// those would let an old frame silence its signer.
const REPLAYED_WITHIN: u32 = 1 << 16;

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Finding {
    Genuine,
    Forged,
    /// Or overtaken by a later frame.
    Replayed,
    Unsigned,
    /// No key is known for the name.
    Stranger,
}

/// Each with its last serial. Only licensed stations can be here.
#[derive(Default)]
pub(super) struct Signers(BTreeMap<BoatId, (Public<role::Boat>, Option<u32>)>);

impl Signers {
    pub fn meet(&mut self, trust: &Trust, name: BoatId, licence: &[u8]) {
        if !licence.is_empty()
            && !self.0.contains_key(&name)
            && let Ok(Licence { station, key }) = Licence::verify(licence, trust)
        {
            self.0.entry(station).or_insert((key, None));
        }
    }

    pub fn check(&mut self, trust: &Trust, name: BoatId, signature: Option<&Signature>) -> Finding {
        let Some((key, last)) = self.0.get_mut(&name) else { return Finding::Stranger };
        let Some(signature) = signature else { return Finding::Unsigned };
        if last.is_some_and(|last| last.wrapping_sub(signature.serial) < REPLAYED_WITHIN) {
            return Finding::Replayed;
        }
        if !signature.talk().is_signed(&signature.bytes, key, trust.fleet()) {
            return Finding::Forged;
        }
        *last = Some(signature.serial);
        Finding::Genuine
    }
}
