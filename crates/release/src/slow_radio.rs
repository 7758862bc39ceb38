//! A station's word that a radio of its own carries far less than its config says.

use bytes::Bytes;
use driftnet_base::RadioNumber;
use serde::{Deserialize, Serialize};

use crate::{
    BoatId, FleetId, Public, Secret, Verified, VerifyError, role,
    signed::{self, Statement, kind},
};

/// It travels as a report does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SlowRadioReport {
    pub station: BoatId,
    pub radio: RadioNumber,
    /// About how much of the stated rate the radio has.
    pub percent: u8,
}

impl Statement for SlowRadioReport {
    const KIND: u8 = kind::SLOW_RADIO;
    type Signer = role::Boat;
}

impl SlowRadioReport {
    pub fn sign(&self, key: &Secret<role::Boat>, fleet: FleetId) -> Bytes {
        signed::sign(self, key, fleet)
    }

    /// `key_of` gives the key of a station of the fleet.
    pub fn verify(
        bytes: &[u8],
        key_of: impl FnOnce(BoatId) -> Option<Public<role::Boat>>,
        fleet: FleetId,
    ) -> Result<Verified<Self>, VerifyError> {
        let Self { station, .. } = signed::peek(bytes)?;
        let key = key_of(station).ok_or(VerifyError::Invalid("no such boat is enrolled"))?;
        Ok(Verified(signed::verify(bytes, &key, fleet)?.0))
    }
}
