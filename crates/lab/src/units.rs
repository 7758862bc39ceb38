//! Quantities as scenarios write them: `"20ms"`, `"45MB"`, `"2Mbps"`, `"100MB/s"`.

use std::{fmt, str::FromStr};

use serde::{Deserialize, Serialize};

/// A length of time, or a moment counted from the start of the warm-up.
pub type Micros = u64;
pub const MILLISECOND: Micros = 1_000;
pub const SECOND: Micros = 1_000_000;
pub const MINUTE: Micros = 60 * SECOND;
pub const HOUR: Micros = 60 * MINUTE;

pub fn seconds(time: Micros) -> f64 {
    time as f64 / SECOND as f64
}

/// Defines a whole number of base units that is read and written with a suffix. Smallest unit first.
macro_rules! quantity {
    ($(#[$doc:meta])* $name:ident, $units:expr) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
        #[serde(try_from = "String", into = "String")]
        pub struct $name(pub u64);

        impl FromStr for $name {
            type Err = String;
            fn from_str(text: &str) -> Result<Self, String> {
                parse(text, &$units).map(Self)
            }
        }

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                let mut exact = $units.into_iter().filter(|(_, scale)| self.0.is_multiple_of(*scale));
                let (unit, scale) = exact.next_back().expect("the base unit divides everything");
                write!(f, "{}{unit}", self.0 / scale)
            }
        }

        impl TryFrom<String> for $name {
            type Error = String;
            fn try_from(text: String) -> Result<Self, String> {
                text.parse()
            }
        }

        impl From<$name> for String {
            fn from(quantity: $name) -> String {
                quantity.to_string()
            }
        }
    };
}

const KILO: u64 = 1_000;
const MEGA: u64 = 1_000_000;
const GIGA: u64 = 1_000_000_000;

quantity! {
    /// Microseconds.
    Span, [("us", 1), ("ms", MILLISECOND), ("s", SECOND), ("m", MINUTE), ("h", HOUR)]
}
quantity! {
    /// Bytes.
    Size, [("B", 1), ("kB", KILO), ("MB", MEGA), ("GB", GIGA)]
}
quantity! {
    /// Bits a second.
    BitRate, [("bps", 1), ("kbps", KILO), ("Mbps", MEGA), ("Gbps", GIGA)]
}
quantity! {
    /// Bytes a second.
    ByteRate, [("B/s", 1), ("kB/s", KILO), ("MB/s", MEGA), ("GB/s", GIGA)]
}

fn parse(text: &str, units: &[(&str, u64)]) -> Result<u64, String> {
    let (number, unit) = text.split_at(text.find(char::is_alphabetic).unwrap_or(text.len()));
    match (number.trim().parse::<f64>(), units.iter().find(|(name, _)| *name == unit)) {
        (Ok(number), Some((_, scale))) if number >= 0.0 => Ok((number * *scale as f64).round() as u64),
        _ => {
            let names: Vec<_> = units.iter().map(|(name, _)| *name).collect();
            Err(format!("cannot read {text:?}: write a number and one of {}", names.join(", ")))
        }
    }
}

/// A span either way, such as `"-3h"`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Shift {
    pub back: bool,
    pub span: Span,
}

impl TryFrom<String> for Shift {
    type Error = String;
    fn try_from(text: String) -> Result<Self, String> {
        Ok(Self { back: text.starts_with('-'), span: text.strip_prefix('-').unwrap_or(&text).parse()? })
    }
}

impl From<Shift> for String {
    fn from(Shift { back, span }: Shift) -> String {
        format!("{}{span}", if back { "-" } else { "" })
    }
}

/// A number from 0 to 1.
#[derive(Clone, Copy, Debug, PartialEq, PartialOrd, Serialize, Deserialize)]
#[serde(try_from = "f64")]
pub struct Share(pub f64);

impl TryFrom<f64> for Share {
    type Error = String;
    fn try_from(share: f64) -> Result<Self, String> {
        if (0.0..=1.0).contains(&share) {
            Ok(Self(share))
        } else {
            Err(format!("{share} is not from 0 to 1"))
        }
    }
}
