//! What a report says of a boat's `may_switch` command.
//!
//! A report has one encoding, so this travels as further entries of its list of neighbours. An earlier release takes them
//! for stations that it does not know, and a boat that waits for one that is on hold.

use serde::{Deserialize, Serialize};

use crate::BoatId;

/// No station's number has this high byte. One such entry says that the boat has the command. Three carry a flag and the
/// seconds of a wait.
const CODE: u8 = 0xfe;
const WAIT_ENTRIES: usize = 3;
const FAILING: u32 = 1 << (8 * WAIT_ENTRIES - 1);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "state", rename_all = "snake_case")]
pub enum MaySwitch {
    /// The boat has no such command, or runs a program that knows none.
    #[default]
    Unset,
    /// The command is putting nothing off.
    Idle,
    /// The boat has built and checked its next version, and the command has not yet said yes.
    NotNow {
        /// How long the boat has been running since the first such answer. A report can say up to 97 days.
        waited_s: u32,
        /// Whether the command has lately only failed or hung, and so has not even said no.
        is_failing: bool,
    },
}

impl MaySwitch {
    pub fn is_unset(&self) -> bool {
        *self == Self::Unset
    }

    pub fn waited_s(self) -> Option<u32> {
        if let Self::NotNow { waited_s, .. } = self { Some(waited_s) } else { None }
    }

    pub fn is_waiting(self) -> bool {
        self.waited_s().is_some()
    }

    pub fn is_failing(self) -> bool {
        matches!(self, Self::NotNow { is_failing: true, .. })
    }

    pub(crate) fn as_neighbours(self) -> impl Iterator<Item = BoatId> {
        let (bits, entries) = match self {
            Self::Unset => (0, 0),
            Self::Idle => (0, 1),
            Self::NotNow { waited_s, is_failing } => {
                (waited_s.min(FAILING - 1) + FAILING * u32::from(is_failing), WAIT_ENTRIES)
            }
        };
        bits.to_le_bytes().into_iter().take(entries).map(|byte| BoatId(u16::from_be_bytes([CODE, byte])))
    }

    /// Takes those entries off the end of the list.
    pub(crate) fn take_from(neighbours: &mut Vec<BoatId>) -> Self {
        let last = neighbours.iter().rev().take(WAIT_ENTRIES).map(|entry| entry.0.to_be_bytes());
        let bytes = Vec::from_iter(last.map_while(|[code, byte]| (code == CODE).then_some(byte)));
        let read = match bytes[..] {
            [0] => Self::Idle,
            [high, middle, low] => {
                let bits = u32::from_be_bytes([0, high, middle, low]);
                Self::NotNow { waited_s: bits % FAILING, is_failing: bits >= FAILING }
            }
            _ => return Self::Unset,
        };
        neighbours.truncate(neighbours.len() - bytes.len());
        read
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_state_names_no_station_and_is_read_back() {
        let wait = |waited_s, is_failing| MaySwitch::NotNow { waited_s, is_failing };
        let plain = [MaySwitch::Unset, MaySwitch::Idle, wait(0, false), wait(0, true), wait(86_401, true)];
        let longest = (wait(u32::MAX, false), wait(FAILING - 1, false));
        for (said, read) in plain.map(|it| (it, it)).into_iter().chain([longest]) {
            assert!(said.as_neighbours().all(|code| code > BoatId::LAST_BOAT && !code.is_shore()));
            let mut neighbours = Vec::from_iter([BoatId(7)].into_iter().chain(said.as_neighbours()));
            assert_eq!((MaySwitch::take_from(&mut neighbours), neighbours), (read, vec![BoatId(7)]));
        }
    }
}
