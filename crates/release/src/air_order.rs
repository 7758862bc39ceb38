//! The operator's order about how much of the air deliveries may take, and what a boat's report says of it.
//!
//! An order is no record. It is in no digest and no bundle, so a program that does not know it stays in step with the fleet.

use std::{cmp::Reverse, ops::RangeInclusive};

use bytes::Bytes;
use driftnet_base::LEAST_SHARE;
use serde::{Deserialize, Serialize};

use crate::{
    BoatId, ListKey, Trust, Verified, VerifyError, role,
    signed::{self, Statement, kind},
    warrant,
};

/// How much of the air deliveries may take. No order lifts a station's `radio.share`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Allowance {
    /// Only the bytes move that a boat needs to get a sound model.
    Paused,
    /// At most this many percent.
    Capped(u8),
    /// What other traffic leaves. To order this ends any earlier order.
    #[default]
    Usual,
    /// No room is left for other traffic.
    All,
}

impl Allowance {
    pub const PERCENTS: RangeInclusive<u8> = (LEAST_SHARE * 100.0) as u8..=99;

    pub fn is_valid(self) -> bool {
        !matches!(self, Self::Capped(percent) if !Self::PERCENTS.contains(&percent))
    }
}

/// One edition of an order. Shore signs a new edition every few minutes, with the time that is left by then.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AirOrder {
    /// Rises with each order.
    pub number: u32,
    pub allowance: Allowance,
    /// Zero ends the order.
    pub left_s: u32,
}

impl Statement for AirOrder {
    const KIND: u8 = kind::AIR_ORDER;
    type Signer = role::Rollout;
}

impl AirOrder {
    pub const LONGEST_S: u32 = 86_400;
    /// One edition gives deliveries all the air for this long at most.
    pub const LEASE_S: u32 = 600;

    /// Of two editions, the greater is the later. Only two copies of shore can give one number to two allowances.
    pub fn rank(&self) -> impl Ord + use<> {
        (self.number, Reverse(self.allowance), Reverse(self.left_s))
    }

    pub fn is_an_edition_of(&self, other: &Self) -> bool {
        (self.number, self.allowance) == (other.number, other.allowance)
    }

    pub fn sign(&self, key: impl Into<ListKey>, trust: &Trust) -> Bytes {
        key.into().sign(self, trust)
    }

    /// What the bytes say, true or not. It spares checking the signature of an old one.
    pub fn claimed(bytes: &[u8]) -> Result<Self, VerifyError> {
        signed::peek(warrant::split(bytes).1)
    }

    /// Only the rollout key in force counts, so a rotation voids whatever a thief has signed.
    pub fn verify(bytes: &[u8], trust: &Trust) -> Result<Verified<Self>, VerifyError> {
        let (warrant, order) = warrant::split(bytes);
        let (order, _) = signed::verify::<Self>(order, &warrant::signer(warrant, trust)?, trust.fleet())?;
        let is_valid = order.left_s <= Self::LONGEST_S && order.allowance.is_valid();
        is_valid.then_some(Verified(order)).ok_or(VerifyError::Invalid("its time or its cap is out of range"))
    }
}

/// What a boat's report says of these orders.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Obedience {
    /// Its program knows no such order.
    #[default]
    Unable,
    Unordered,
    /// It obeys the order with this number.
    Obeys(u32),
    /// That order is over on this boat.
    Ended(u32),
}

/// No station has a number from here up, and the code for a boat's radios is higher.
const CODE: u16 = 0xff00;

impl Obedience {
    /// As further entries of the report's list of neighbours: one for each byte, and then [`CODE`] itself. An earlier release
    /// takes them for stations that it does not know, and so still reads and relays the report.
    pub(crate) fn as_neighbours(self) -> impl Iterator<Item = BoatId> {
        let bytes = match self {
            Self::Unable => Vec::new(),
            Self::Unordered => vec![0],
            Self::Obeys(number) => [&number.to_le_bytes()[..], &[0]].concat(),
            Self::Ended(number) => [&number.to_le_bytes()[..], &[1, 0]].concat(),
        };
        bytes.into_iter().map(|byte| BoatId(CODE | u16::from(byte)))
    }

    /// Takes those entries off the end of the list.
    pub(crate) fn take_from(neighbours: &mut Vec<BoatId>) -> Self {
        let first = neighbours.iter().rposition(|it| it.0 < CODE).map_or(0, |at| at + 1);
        match Vec::from_iter(neighbours.drain(first..).map(|it| it.0 as u8))[..] {
            [] => Self::Unable,
            [a, b, c, d, 0] => Self::Obeys(u32::from_le_bytes([a, b, c, d])),
            [a, b, c, d, 1, 0] => Self::Ended(u32::from_le_bytes([a, b, c, d])),
            _ => Self::Unordered,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn obedience_travels_as_stations_that_cannot_exist() {
        use Obedience::*;
        for said in [Unable, Unordered, Obeys(0), Obeys(0x1234_5678), Ended(u32::MAX)] {
            assert!(said.as_neighbours().all(|code| code > BoatId::LAST_BOAT && !code.is_shore()));
            let mut neighbours = Vec::from_iter([BoatId(7)].into_iter().chain(said.as_neighbours()));
            assert!(crate::reach::take_from(&mut neighbours).is_empty());
            assert_eq!((Obedience::take_from(&mut neighbours), neighbours), (said, vec![BoatId(7)]));
        }
    }
}
