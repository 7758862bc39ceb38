//! How a strategy is chosen and tuned.

use serde::Serialize;
use serde_json::Value;

/// A tuned number may be this many times larger or smaller than its default. Anything beyond is a mistake.
const WIDEST_FACTOR: f64 = 100.0;
/// Keys that make no sense below a value of their own. A relay cannot have less of a say than a usual boat.
const FLOORS: [(&str, &str, f64); 1] = [("tdma", "loudest_voice", 1.0)];
/// A cap must leave this many bits a second. With fewer, the talk that cannot be paced breaks it alone.
const MIN_CAPPED_RATE: f64 = 20e3;

/// Declares a strategy's `Config`, with each field's default beside it. Any field can then be set in the table
/// `[transfer.NAME]`, in a boat's config or in a scenario. Keys that are `retired` are read and ignored, so that a stored
/// config still opens.
macro_rules! tuning {
    ($($(#[$doc:meta])* $field:ident: $type:ty = $default:expr,)* $(; retired: $($retired:ident),+)?) => {
        /// This strategy's tuning.
        #[derive(Clone, Copy, Debug, PartialEq, serde::Serialize, serde::Deserialize)]
        #[serde(default, deny_unknown_fields)]
        pub struct Config {
            $($(#[$doc])* pub $field: $type,)*
            $($(#[serde(skip_serializing)] pub(crate) $retired: Option<f64>,)+)?
        }

        impl Default for Config {
            fn default() -> Self {
                Self { $($field: $default,)* $($($retired: None,)+)? }
            }
        }
    };
}

/// Registers strategies, by the names of their modules.
macro_rules! strategies {
    ($($name:ident),*) => {
        /// The `[transfer]` table. Every station of a fleet must use the same strategy.
        #[derive(Clone, Debug, Default, PartialEq, serde::Serialize, serde::Deserialize)]
        #[serde(default, deny_unknown_fields)]
        pub struct Config {
            /// By default `tdma` on a shared channel, and `unicast` on links.
            pub strategy: Option<String>,
            $(pub $name: $name::Config,)*
        }

        impl Config {
            /// The error says what is wrong with the table.
            pub fn build(&self, radio: driftnet_base::RadioKind) -> Result<Box<dyn Strategy>, String> {
                $(config::check(stringify!($name), &self.$name)?;)*
                match self.strategy.as_deref().unwrap_or(config::default_strategy(radio)) {
                    $(stringify!($name) => Ok($name::new(self)),)*
                    other => Err(format!("there is no strategy `{other}`, only {}", stringify!($($name),*))),
                }
            }
        }
    };
}

impl crate::Config {
    /// Refuses a cap on the air that could not be kept.
    pub fn check_cap(&self, radio: driftnet_base::Radio) -> Result<(), String> {
        let left = radio.share * radio.bits_per_second as f64;
        let is_channel = radio.kind == driftnet_base::RadioKind::Channel;
        let has_no_rests = |name: &&str| *name == "pull" || *name == "unicast" && is_channel;
        if !radio.is_capped() {
            Ok(())
        } else if let Some(name) = self.strategy.as_deref().filter(has_no_rests) {
            Err(format!(
                "the strategy `{name}` cannot keep a cap on the air: leave out `strategy` or `share`"
            ))
        } else if left < MIN_CAPPED_RATE {
            let [left, least] = [left, MIN_CAPPED_RATE].map(|bits| (bits / 1e3) as f32);
            Err(format!(
                "`share` leaves {left} kbps of `rate`, and a cap under {least} kbps cannot be kept: raise `share`"
            ))
        } else {
            Ok(())
        }
    }
}

pub(crate) fn default_strategy(radio: driftnet_base::RadioKind) -> &'static str {
    match radio {
        driftnet_base::RadioKind::Channel => "tdma",
        driftnet_base::RadioKind::Links => "unicast",
    }
}

/// Refuses numbers that are far from their defaults, such as a zero that would be divided by.
pub(crate) fn check<C: Serialize + Default>(strategy: &str, config: &C) -> Result<(), String> {
    let [Ok(Value::Object(given)), Ok(defaults)] = [config, &C::default()].map(serde_json::to_value) else {
        return Ok(());
    };
    for (field, value) in given {
        let Some(default) = defaults[&field].as_f64().filter(|&default| default > 0.0) else { continue };
        let floor = FLOORS.iter().find(|&&(of, name, _)| (of, name) == (strategy, &field));
        let (least, most) = (floor.map_or(default / WIDEST_FACTOR, |floor| floor.2), default * WIDEST_FACTOR);
        if !value.as_f64().is_some_and(|value| (least..=most).contains(&value)) {
            return Err(format!(
                "transfer.{strategy}.{field} must be from {} to {}",
                least as f32, most as f32
            ));
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use driftnet_base::RadioKind;

    fn error(json: &str) -> Option<String> {
        serde_json::from_str::<crate::Config>(json).unwrap().build(RadioKind::Channel).err()
    }

    #[test]
    fn a_cap_that_could_not_be_kept_is_refused() {
        let is_taken = |strategy: Option<&str>, bits_per_second, share| {
            let config = crate::Config { strategy: strategy.map(Into::into), ..Default::default() };
            config
                .check_cap(driftnet_base::Radio { kind: RadioKind::Channel, bits_per_second, share })
                .is_ok()
        };
        assert!(is_taken(Some("pull"), 2_000_000, 1.0) && !is_taken(Some("pull"), 2_000_000, 0.9));
        assert!(is_taken(None, 10_000, 1.0) && is_taken(None, 100_000, 0.2) && !is_taken(None, 99_000, 0.2));
    }

    #[test]
    fn a_wrong_table_is_refused_with_its_reason() {
        assert_eq!(error(r#"{"strategy": "pull", "pull": {"margin": 1.5}}"#), None);
        assert!(error(r#"{"strategy": "push"}"#).unwrap().contains("only pull, tdma, unicast"));
        assert!(error(r#"{"pull": {"margin": 0}}"#).unwrap().starts_with("transfer.pull.margin must be"));
        assert!(error(r#"{"tdma": {"loudest_voice": 0.5}}"#).unwrap().contains("must be from 1 to"));
        assert_eq!(error(r#"{"tdma": {"loudest_voice": 1}}"#), None);
    }
}
