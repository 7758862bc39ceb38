//! A budget as the user types it, and the bytes that a time comes to.

use std::{str::FromStr, time::Duration};

use anyhow::{Error, Result, anyhow, bail};
use bytesize::ByteSize;
use driftnet_host::quantities;
use driftnet_node::Radio;
use driftnet_shore::forecast::{PastDelivery, before_publishing};

use crate::forecast::seconds_to_allow;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Budget {
    Bytes(u64),
    Time(Duration),
}

impl FromStr for Budget {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let text = text.trim();
        let (number, unit) = text.split_at(text.find(char::is_alphabetic).unwrap_or(text.len()));
        let number = number.trim();
        let budget = match unit {
            "M" => bail!("write {number}MB for megabytes, or {number}min for minutes"),
            "Kb" | "Mb" | "Gb" => bail!("a small b means bits; give the size in bytes, such as 45MB"),
            _ if unit.ends_with(['B', 'b']) => {
                format!("{number}{unit}").parse().ok().map(|ByteSize(bytes)| Self::Bytes(bytes))
            }
            "" => None,
            _ => quantities::duration(&text.to_lowercase()).ok().map(Self::Time),
        };
        budget.ok_or_else(|| anyhow!("a budget is a time, such as 15min, or a size, such as 45MB or 2.5MB"))
    }
}

/// The largest delta that `publish` would expect to arrive in this time.
pub fn bytes_in(time: Duration, radio: Radio, deliveries: &[PastDelivery]) -> u64 {
    /// No model has this many bytes.
    const BITS: u32 = 34;
    let is_in_time =
        |bytes: &u64| seconds_to_allow(&before_publishing(radio, deliveries, *bytes)) <= time.as_secs();
    (0..BITS).rev().fold(0, |bytes, bit| Some(bytes | 1 << bit).filter(is_in_time).unwrap_or(bytes))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sizes_and_times_are_read_as_people_type_them() {
        for text in ["45MB", " 45 MB ", "45mb", "0.045GB", "45000kB", "45000000B", "45\u{a0}MB"] {
            assert_eq!(text.parse::<Budget>().unwrap(), Budget::Bytes(45_000_000), "{text}");
        }
        for text in ["15min", "15m", "15 minutes", "900s", "0.25h", "15 MIN", "14m 60s"] {
            assert_eq!(text.parse::<Budget>().unwrap(), Budget::Time(Duration::from_secs(900)), "{text}");
        }
    }

    #[test]
    fn what_could_mean_two_things_is_refused() {
        for text in ["45", "0", "45M", "45Mb", "4,5MB", "1,000kB", "-3MB", "MB", "", "2bits", "10%", "NaNMB"]
        {
            assert!(text.parse::<Budget>().is_err(), "{text}");
        }
    }
}
