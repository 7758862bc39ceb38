//! The radios that a race can name. Each is a few changes to a scenario.

use std::str::FromStr;

use rand::RngExt;

use crate::{scenario::Override, seed::Dice};

/// A name, and its changes.
type Preset = (&'static str, &'static str);

/// A mixture is drawn from these. Where two change the same key, the later one wins.
const MIXABLE: [Preset; 6] = [
    (
        "sea",
        "radio.propagation=physical radio.shadowing=3.0 radio.sense=1.3 radio.loss_spread=0.1 \
         radio.loss_burst=200ms fleet.drift=1.0 fleet.decode=200ms fleet.encode=80ms",
    ),
    ("physical", "radio.propagation=physical radio.shadowing=3.0"),
    (
        "rough",
        "radio.loss_spread=0.1 radio.loss_burst=200ms radio.latency=35ms radio.jitter=20ms fleet.drift=0.5",
    ),
    ("swell", "radio.loss_spread=0.1 radio.loss_burst=5s"),
    ("wide-sense", "radio.sense=1.5"),
    ("slow-radio", "radio.preamble=386us radio.window=32"),
];
const OTHERS: [Preset; 3] =
    [("default", ""), ("interference", "radio.interference=1.3"), ("links", "radio.kind=links")];
/// Other traffic, which can be joined to any of the above.
const SHARED: [Preset; 4] = [
    ("even-5", "radio.other_traffic.pattern=even radio.other_traffic.share=0.05"),
    ("even-10", "radio.other_traffic.pattern=even radio.other_traffic.share=0.1"),
    ("local-10", "radio.other_traffic.pattern=local radio.other_traffic.share=0.1"),
    ("relayed-10", "radio.other_traffic.pattern=relayed radio.other_traffic.share=0.1"),
];
/// Further radios, which can be joined to any of the above.
const FURTHER: [Preset; 4] = [
    ("two", "radios.2.kind=channel"),
    ("three", "radios.2.kind=channel radios.3.kind=channel"),
    (
        "second-at-sea",
        "radios.2.propagation=physical radios.2.shadowing=3.0 radios.2.sense=1.3 radios.2.loss_spread=0.1 \
         radios.2.loss_burst=200ms",
    ),
    ("fast-third", "radios.2.rate=11Mbps radios.2.boats=random:33%"),
];
/// The chance that each preset has of being in a mixture.
const IN_A_MIXTURE: f64 = 0.35;

#[derive(Clone)]
pub enum Radio {
    Named(Vec<Preset>),
    Mixed,
}

impl Radio {
    /// A name that [`Self::from_str`] reads back, and the changes that it stands for.
    pub fn draw(&self, dice: &mut Dice) -> (String, Vec<Override>) {
        let mut presets = if let Self::Named(presets) = self { presets.clone() } else { Vec::new() };
        while presets.is_empty() {
            presets.extend(MIXABLE.into_iter().filter(|_| dice.random_bool(IN_A_MIXTURE)));
        }
        let changes = presets.iter().flat_map(|(_, changes)| changes.split_whitespace());
        let overrides = changes.map(|change| change.parse().expect("a preset is well formed"));
        (Vec::from_iter(presets.iter().map(|(name, _)| *name)).join("+"), overrides.collect())
    }
}

impl FromStr for Radio {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        if text == "mixed" {
            return Ok(Self::Mixed);
        }
        let find = |wanted| presets().find(|&(name, _)| name == wanted);
        text.split('+').map(find).collect::<Option<_>>().map(Self::Named).ok_or_else(help)
    }
}

pub fn help() -> String {
    let names = Vec::from_iter(presets().map(|(name, _)| name)).join(", ");
    format!("Radios are {names}, several of those joined by +, or mixed for a mixture that each seed draws")
}

fn presets() -> impl Iterator<Item = Preset> {
    OTHERS.into_iter().chain(MIXABLE).chain(SHARED).chain(FURTHER)
}
