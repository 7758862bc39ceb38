//! How an event names its boats.

use std::str::FromStr;

use serde::Deserialize;

#[derive(Clone, Debug, PartialEq)]
pub enum Selector {
    /// One boat, or `shore`.
    Name(String),
    All,
    Shores,
    Group(String),
    RandomPercent(f64),
    Random(usize),
    Canaries,
    Busiest(usize),
    Same,
}

impl Selector {
    /// How many of so many boats `random:PERCENT%` chooses.
    pub fn percent_of(boats: usize, percent: f64) -> usize {
        // The product can land a hair above a whole number, and must not round up from there.
        (boats as f64 * percent / 100.0 - 1e-9).ceil() as usize
    }
}

impl FromStr for Selector {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let selector = match text.split_once(':') {
            None => Some(match text {
                "all" => Self::All,
                "shores" => Self::Shores,
                "canaries" => Self::Canaries,
                "same" => Self::Same,
                name => Self::Name(name.to_owned()),
            }),
            Some(("group", name)) => Some(Self::Group(name.to_owned())),
            Some(("busiest", count)) => count.parse().ok().map(Self::Busiest),
            Some(("random", amount)) => match amount.strip_suffix('%') {
                Some(percent) => {
                    percent.parse().ok().filter(|p| (0.0..=100.0).contains(p)).map(Self::RandomPercent)
                }
                None => amount.parse().ok().map(Self::Random),
            },
            Some(_) => None,
        };
        selector.ok_or_else(|| {
            format!(
                "{text:?} is not a selector: write a name, shore, shores, all, group:NAME, random:10%, random:25, \
                 canaries, busiest:3 or same"
            )
        })
    }
}

/// One selector or a list of them, meaning every station that any of them chooses.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(try_from = "OneOrMany")]
pub struct Boats(pub Vec<Selector>);

#[derive(Deserialize)]
#[serde(untagged, expecting = "expected a selector or a list of selectors")]
enum OneOrMany {
    One(String),
    Many(Vec<String>),
}

impl TryFrom<OneOrMany> for Boats {
    type Error = String;

    fn try_from(written: OneOrMany) -> Result<Self, String> {
        let texts = match written {
            OneOrMany::One(text) => vec![text],
            OneOrMany::Many(texts) => texts,
        };
        texts.iter().map(|text| text.parse()).collect::<Result<_, _>>().map(Self)
    }
}
