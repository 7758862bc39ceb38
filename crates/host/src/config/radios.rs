//! A station's radios: `[radio]`, and any of `[radios.2]` to `[radios.4]`.

use std::collections::BTreeMap;

use anyhow::{Context, Error, Result, ensure};
use driftnet_node::{LEAST_SHARE, RadioKind, RadioNumber, RadioSetup};
use serde::{Deserialize, Deserializer};

use super::{Config, Radio};

/// The number of a further radio, as the name of its table has it.
#[derive(PartialEq, Eq, PartialOrd, Ord, Deserialize)]
#[serde(try_from = "String")]
struct Further(RadioNumber);

impl TryFrom<String> for Further {
    type Error = String;

    fn try_from(name: String) -> Result<Self, String> {
        RadioNumber::all().skip(1).find(|number| number.to_string() == name).map(Self).ok_or_else(|| {
            format!("there is no `radios.{name}`: the first radio is [radio], and the others are [radios.2] to [radios.4]")
        })
    }
}

pub(super) fn numbered<'de, D: Deserializer<'de>>(
    tables: D,
) -> Result<BTreeMap<RadioNumber, Radio>, D::Error> {
    Ok(BTreeMap::deserialize(tables)?.into_iter().map(|(Further(number), radio)| (number, radio)).collect())
}

impl Config {
    /// Every radio, in the order of their numbers.
    pub fn radios(&self) -> impl Iterator<Item = (RadioNumber, &Radio)> + Clone {
        [(RadioNumber::FIRST, &self.radio)]
            .into_iter()
            .chain(self.radios.iter().map(|(&number, it)| (number, it)))
    }

    pub fn has_several_radios(&self) -> bool {
        !self.radios.is_empty()
    }

    /// What the protocol is told of each radio.
    pub fn setups(&self) -> Result<Vec<RadioSetup>> {
        self.radios().map(|(number, radio)| self.setup(number, radio)).collect()
    }

    fn setup(&self, number: RadioNumber, radio: &Radio) -> Result<RadioSetup> {
        self.transfer.check_cap(radio.nominal()).map_err(Error::msg)?;
        RadioSetup::new(number, radio.nominal(), &self.transfer).map_err(Error::msg)
    }

    pub(super) fn check_radios(&self) -> Result<()> {
        for (number, radio) in self.radios() {
            let table = Radio::table(number);
            ensure!(
                radio.broadcast().is_some() || !radio.neighbours.is_empty(),
                "{table} does not say where frames go: set `interface`, `broadcast` or `neighbours`"
            );
            let checked = radio.check().and_then(|()| self.setup(number, radio));
            if number == RadioNumber::FIRST {
                checked
            } else {
                checked.with_context(|| format!("under {table}"))
            }?;
            for (earlier, other) in self.radios().take_while(|&(earlier, _)| earlier < number) {
                ensure!(
                    !radio.would_share_a_socket_with(other),
                    "{} and {table} would both listen on port {}: give each an `interface` of its own, or another \
                     port in `bind`",
                    Radio::table(earlier),
                    radio.bind.port()
                );
            }
        }
        Ok(())
    }
}

impl Radio {
    /// The heading under which a radio is written.
    pub fn table(number: RadioNumber) -> String {
        if number == RadioNumber::FIRST { "[radio]".into() } else { format!("[radios.{number}]") }
    }

    fn check(&self) -> Result<()> {
        ensure!(
            self.kind == RadioKind::Links || self.neighbours.is_empty(),
            "`neighbours` is only for kind = \"links\": on a channel one broadcast reaches them all"
        );
        ensure!((LEAST_SHARE..=1.0).contains(&self.share), "`share` must be from {LEAST_SHARE} to 1");
        Ok(())
    }

    /// Linux gives one port to two sockets only if they have different interfaces, or different addresses. Otherwise the
    /// radio that came up first would shut the other out.
    fn would_share_a_socket_with(&self, other: &Self) -> bool {
        let listens_on_every_address =
            |it: &Self| it.bind.ip().is_unspecified() || it.interface.is_some() && it.broadcast().is_some();
        let interfaces = self.interface.as_ref().zip(other.interface.as_ref());
        self.bind.port() == other.bind.port()
            && self.bind.port() != 0
            && interfaces.is_none_or(|(ours, theirs)| ours == theirs)
            && (self.bind.ip() == other.bind.ip() || [self, other].into_iter().any(listens_on_every_address))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FIRST: &str = "[radio]\nkind = 'channel'\nrate = '2Mbps'\ninterface = 'wlan0'\n";

    fn with(number: &str, keys: &str) -> Result<Config> {
        Config::parse(&format!("{FIRST}[radios.{number}]\nkind = 'channel'\nrate = '11Mbps'\n{keys}"))
    }

    fn error(number: &str, keys: &str) -> String {
        format!("{:#}", with(number, keys).unwrap_err())
    }

    #[test]
    fn a_further_radio_has_its_own_keys_and_a_number_may_be_skipped() {
        let setups = with("3", "interface = 'wlan1'\nshare = 0.5").unwrap().setups().unwrap();
        let told = setups.iter().map(|it| (u8::from(it.number), it.radio.bits_per_second, it.radio.share));
        assert_eq!(Vec::from_iter(told), [(1, 2_000_000, 1.0), (3, 11_000_000, 0.5)]);
    }

    #[test]
    fn an_error_names_the_table() {
        for number in ["0", "1", "5", "02", "two"] {
            assert!(error(number, "interface = 'wlan1'").contains("[radios.2] to [radios.4]"), "{number}");
        }
        for keys in ["", "interface = 'wlan1'\nshare = 0.1", "neighbours = ['192.0.2.1:7474']"] {
            assert!(error("4", keys).contains("[radios.4]"), "{keys}");
        }
    }

    #[test]
    fn other_traffic_is_a_share_under_one_and_none_of_it_is_a_statement_too() {
        use driftnet_node::OtherTraffic::{Absent, Load, Sensed};
        let stated =
            |key: &str| Config::parse(&format!("{FIRST}{key}")).ok().map(|it| it.radio.other_traffic.0);
        assert_eq!(
            ["", "other_traffic = 0", "other_traffic = 0.1"].map(stated),
            [Sensed, Absent, Load(0.1)].map(Some)
        );
        assert_eq!(
            ["1", "-0.1", "nan", "'10%'"].map(|it| stated(&format!("other_traffic = {it}"))),
            [None; 4]
        );
    }

    #[test]
    fn two_radios_need_two_interfaces_or_two_ports() {
        for keys in [
            "interface = 'wlan0'",
            "broadcast = '192.0.2.255:7474'",
            "interface = 'wlan0'\nbind = '192.0.2.1:7474'",
        ] {
            assert!(error("2", keys).contains("[radio] and [radios.2] would both listen"), "{keys}");
        }
        with("2", "interface = 'wlan0'\nbind = '0.0.0.0:7475'").unwrap();
    }
}
