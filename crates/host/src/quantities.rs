//! Shares and durations as operators type them. A form that is easily meant in another way is refused.

use std::{str::FromStr, time::Duration};

use anyhow::{Context, Error, Result, bail, ensure};
use serde::{Deserialize, Deserializer, de};

/// A share of the fleet, in percent.
#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(try_from = "serde_json::Value")]
pub struct Share {
    percent: f64,
    has_sign: bool,
}

impl FromStr for Share {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let signed = text.trim().strip_suffix('%');
        let percent = signed.unwrap_or(text).trim().parse().ok();
        let percent = percent.context("a share is a number of percent, such as 25 or 2.5%")?;
        Ok(Self { percent, has_sign: signed.is_some() })
    }
}

/// In JSON a share is a number, or text as on the command line.
impl TryFrom<serde_json::Value> for Share {
    type Error = Error;

    fn try_from(json: serde_json::Value) -> Result<Self> {
        json.as_str().map_or_else(|| json.to_string().parse(), str::parse)
    }
}

/// Scores and the radio's share are fractions, so operators also write `0.03,0.25,1` when they mean `3,25,100`.
pub fn percents(shares: &[Share]) -> Result<Vec<f64>> {
    let could_be_fraction = |share: &Share| !share.has_sign && share.percent > 0.0 && share.percent <= 1.0;
    if shares.iter().all(could_be_fraction) && shares.iter().any(|share| share.percent < 1.0) {
        let written = |scale: f64| {
            let each = shares.iter().map(|it| format!("{}%", (it.percent * scale * 1e6).round() / 1e6));
            each.collect::<Vec<_>>().join(",")
        };
        bail!(
            "shares of the fleet are in percent, and this looks like fractions; write {}, or {} if you mean so few \
             boats",
            written(100.0),
            written(1.0)
        );
    }
    Ok(shares.iter().map(|share| share.percent).collect())
}

/// Every duration that a person or a program writes is read here, so that none can overflow a clock that it is added to.
///
/// Nothing in Driftnet takes months, so `5M` is a slip for `5m`.
pub fn duration(text: &str) -> Result<Duration> {
    const FOR_EVER: Duration = Duration::from_secs(100 * 365 * 24 * 3600);
    // The library panics on some sums near 2^64 seconds, which a text within these bounds cannot reach.
    ensure!(
        text.trim().len() <= 100
            && text.split(|it: char| it.is_alphabetic() || it == '.').all(is_short_number),
        "that is too long for a time; write one such as 90s, 40m or 2d"
    );
    let parsed = humantime::parse_duration(text.trim())?;
    ensure!(
        !text.split(|it: char| !it.is_alphabetic()).any(|unit| unit == "M"),
        "a capital M means months; for minutes write {}",
        text.trim().replace('M', "m")
    );
    Ok(parsed.min(FOR_EVER))
}

/// Spaces may stand among the digits.
fn is_short_number(text: &str) -> bool {
    text.bytes().filter(u8::is_ascii_digit).count() <= 10
}

/// For a duration in a config.
pub fn written_duration<'de, D: Deserializer<'de>>(text: D) -> Result<Duration, D::Error> {
    duration(&String::deserialize(text)?).map_err(de::Error::custom)
}

/// For a duration in JSON, where it is text as on the command line.
pub fn optional_duration<'de, D: Deserializer<'de>>(json: D) -> Result<Option<Duration>, D::Error> {
    Option::<String>::deserialize(json)?.map(|text| duration(&text)).transpose().map_err(de::Error::custom)
}

/// A duration in the form that a stage carries it.
pub fn whole_seconds(time: Duration, option: &str) -> Result<u32> {
    const YEAR_S: u64 = 366 * 24 * 3600;
    ensure!((1..=YEAR_S).contains(&time.as_secs()), "{option} must be from a second to a year");
    Ok(time.as_secs() as u32)
}

/// A boat's name in a list, where a space often follows the comma.
pub fn name(text: &str) -> Result<String> {
    ensure!(!text.trim().is_empty(), "a name in the list is empty");
    Ok(text.trim().to_owned())
}

/// One label of a list.
pub fn label(text: &str) -> Result<driftnet_release::Label> {
    Ok(text.trim().parse()?)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn stages(text: &str) -> Result<Vec<f64>> {
        percents(&text.split(',').map(str::parse).collect::<Result<Vec<_>>>()?)
    }

    #[test]
    fn fractions_are_refused_with_both_readings() {
        let said = stages("0.03,0.25,1").unwrap_err().to_string();
        assert!(said.contains("3%,25%,100%") && said.contains("0.03%,0.25%,1%"), "{said}");
        for fractions in ["0.25", ".5,1.0", "0.07, 0.5"] {
            assert!(stages(fractions).is_err(), "{fractions}");
        }
    }

    #[test]
    fn small_shares_that_are_clearly_percent_are_taken() {
        assert_eq!(stages("0.5, 5 %,100").unwrap(), [0.5, 5.0, 100.0]);
        assert_eq!(stages("0.25%").unwrap(), [0.25]);
        assert_eq!(stages("1").unwrap(), [1.0]);
    }

    #[test]
    fn what_is_no_number_is_refused() {
        for text in ["3;25", "3,25,", "25%%", "1/4"] {
            assert!(stages(text).is_err(), "{text}");
        }
    }

    #[test]
    fn no_duration_overflows_a_clock() {
        let sum = "9999999999y ".repeat(60);
        for text in [
            "18446744073709551615s 1000ms",
            "18446 74407 37095 51615s 500ms 500ms",
            "9223372036854775807s",
            &sum,
        ] {
            assert!(duration(text).unwrap_err().to_string().contains("too long"), "{text}");
        }
        assert!(u32::try_from(duration(&"9999999999y".repeat(9)).unwrap().as_secs()).is_ok());
    }

    #[test]
    fn a_capital_m_or_a_missing_unit_is_refused() {
        for text in ["5M", "5 M", "1h30M", "300", "1h30"] {
            assert!(duration(text).is_err(), "{text}");
        }
        assert_eq!(duration(" 1h 30min ").unwrap().as_secs(), 5400);
    }
}
