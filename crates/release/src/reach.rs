//! What a report says of the radios of a boat that has several. It is for people and for forecasts, and no verdict reads it.

use driftnet_base::RadioNumber;
use serde::{Deserialize, Serialize};

use crate::BoatId;

/// No station has a number from here up. The low byte has two bits for each radio.
const FIRST_CODE: u16 = 0xff00;
const BITS: usize = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RadioReach {
    pub radio: RadioNumber,
    pub reach: Earshot,
}

/// Whom one radio of a boat hears.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Earshot {
    Nobody = 1,
    /// It has neighbours, but another radio has a shorter way to shore.
    Neighbours = 2,
    /// It has as short a way to shore as any of the boat's radios.
    Shoreward = 3,
}

/// The radios as one more entry of the report's list of neighbours. An earlier release takes it for a station that it does
/// not know, and so still reads and relays the report.
pub(crate) fn as_neighbour(radios: &[RadioReach]) -> Option<BoatId> {
    let bits = radios.iter().map(|it| (it.reach as u16) << (BITS * it.radio.index()));
    bits.reduce(|all, one| all | one).map(|bits| BoatId(FIRST_CODE | bits))
}

/// Takes that entry off the list, if it is there.
pub(crate) fn take_from(neighbours: &mut Vec<BoatId>) -> Vec<RadioReach> {
    let Some(BoatId(code)) = neighbours.pop_if(|last| last.0 > FIRST_CODE) else { return Vec::new() };
    let of = |radio: RadioNumber| {
        let bits = (code >> (BITS * radio.index())) % (1 << BITS);
        let reach = [Earshot::Nobody, Earshot::Neighbours, Earshot::Shoreward]
            .into_iter()
            .find(|&it| it as u16 == bits)?;
        Some(RadioReach { radio, reach })
    };
    RadioNumber::all().filter_map(of).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_code_stands_for_one_set_of_radios_and_for_no_station() {
        for code in (FIRST_CODE + 1..=u16::MAX).map(BoatId) {
            assert!(code > BoatId::LAST_BOAT && !code.is_shore());
            let mut neighbours = vec![BoatId(7), code];
            assert_eq!(as_neighbour(&take_from(&mut neighbours)), Some(code));
            assert!(take_from(&mut neighbours).is_empty() && neighbours == [BoatId(7)]);
        }
        assert_eq!(as_neighbour(&[]), None);
    }
}
