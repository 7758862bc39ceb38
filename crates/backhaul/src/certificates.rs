//! The fleet's two certificate authorities. They are apart so that a captured gateway gets nothing from etcd.
//!
//! The certificates do not expire, because no wall clock may block a rollback.

use std::{fs, path::Path};

use anyhow::{Context, Result};
use driftnet_release::BoatId;
use rcgen::{
    BasicConstraints, CertificateParams, CertifiedIssuer, DnType, ExtendedKeyUsagePurpose, IsCa, KeyPair,
    KeyUsagePurpose,
};
use tokio_rustls::rustls::pki_types::ServerName;

/// Only a shore's certificate has this name, so no gateway can pass for a shore.
pub(crate) const ANY_SHORE: &str = "shore.driftnet.invalid";

#[derive(Clone, Copy)]
pub enum Service {
    Backhaul,
    Etcd,
}

/// The three things that a station needs to use a service: their file names, or their contents in PEM.
pub struct Files {
    pub authority: String,
    pub certificate: String,
    pub key: String,
}

impl Service {
    fn name(self) -> &'static str {
        match self {
            Self::Backhaul => "backhaul",
            Self::Etcd => "etcd",
        }
    }

    pub fn file_names(self) -> Files {
        let name = self.name();
        Files {
            authority: format!("{name}-ca.pem"),
            certificate: format!("{name}.pem"),
            key: format!("{name}.key"),
        }
    }

    /// The file in the fleet's folder that holds the authority's key.
    pub fn authority_key(self) -> String {
        format!("{}-ca.key", self.name())
    }

    /// Makes a key, and certifies it for these host names or IP addresses, as both client and server.
    pub fn issue(self, authority_key: &str, names: Vec<String>) -> Result<Files> {
        for name in &names {
            ServerName::try_from(name.as_str())
                .ok()
                .with_context(|| format!("{name:?} is no host name or IP address"))?;
        }
        let mut authority = CertificateParams::default();
        authority.distinguished_name.push(DnType::CommonName, format!("Driftnet {} authority", self.name()));
        authority.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        authority.key_usages = vec![KeyUsagePurpose::KeyCertSign];
        let authority_key = KeyPair::from_pem(authority_key)
            .with_context(|| format!("cannot use {}", self.authority_key()))?;
        let authority = CertifiedIssuer::self_signed(authority, authority_key)?;

        let (mut station, key) = (CertificateParams::new(names)?, KeyPair::generate()?);
        station.distinguished_name.push(DnType::CommonName, "Driftnet station");
        station.extended_key_usages =
            vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
        let certificate = station.signed_by(&key, &authority)?.pem();
        Ok(Files { authority: authority.pem(), certificate, key: key.serialize_pem() })
    }
}

pub(crate) fn read<T, E: Into<anyhow::Error>>(
    folder: &Path,
    name: &str,
    parse: impl Fn(&[u8]) -> Result<T, E>,
) -> Result<T> {
    let path = folder.join(name);
    let parsed = fs::read(&path).map_err(anyhow::Error::from).and_then(|pem| parse(&pem).map_err(Into::into));
    parsed.with_context(|| format!("cannot use {}; `driftnet certify` writes it", path.display()))
}

pub fn new_authority_key() -> Result<String> {
    Ok(KeyPair::generate()?.serialize_pem())
}

/// The names in a station's certificate for the backhaul. None is an address, so a station can move.
pub fn backhaul_names(station: BoatId) -> Vec<String> {
    [station_name(station)].into_iter().chain(station.is_shore().then(|| ANY_SHORE.into())).collect()
}

pub(crate) fn station_name(station: BoatId) -> String {
    format!("station-{station}.driftnet.invalid")
}
