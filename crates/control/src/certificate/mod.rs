//! The certificate that shore serves: the operator's own, or else one that shore makes at each start.
//!
//! The key of shore's authority is derived from the station key, which all of a fleet's shores share. So every shore has the
//! same authority with nothing to copy, a restored or replaced one too, and revoking a stolen shore's key replaces it.
//! These certificates do not expire, because no wall clock may block a rollback.

pub(crate) mod trust;

use std::{net::IpAddr, path::Path, sync::Arc};

use anyhow::{Context, Result, bail, ensure};
use driftnet_host::{
    config::{Api, Config},
    identity,
};
use rcgen::{
    BasicConstraints, CertificateParams, CertifiedIssuer, CidrSubnet, DnType, ExtendedKeyUsagePurpose,
    GeneralSubtree, IsCa, KeyPair, KeyUsagePurpose, NameConstraints, PKCS_ECDSA_P256_SHA256, PublicKeyData,
};
use rustls::{
    ServerConfig,
    crypto::aws_lc_rs,
    pki_types::{CertificateDer, PrivateKeyDer, ServerName, pem::PemObject},
};

pub use self::trust::Pin;

/// In the data folder: the certificate of shore's authority, for curl, browsers and Prometheus.
pub const AUTHORITY_FILE: &str = "api-ca.pem";

/// What stands before and after the 32 bytes of a P-256 private key in DER, by RFC 5915.
const KEY_PREFIX: &[u8] = b"\x30\x31\x02\x01\x01\x04\x20";
const KEY_SUFFIX: &[u8] = b"\xa0\x0a\x06\x08\x2a\x86\x48\xce\x3d\x03\x01\x07";

/// The key is on the curve P-256, since browsers take no Ed25519.
pub struct Authority(KeyPair);

pub struct Certificate {
    pub(super) chain: Vec<CertificateDer<'static>>,
    key: PrivateKeyDer<'static>,
    /// The authority's certificate in PEM, unless the operator brought their own.
    pub authority: Option<String>,
}

impl Authority {
    pub fn of_shore(identity: &Path) -> Result<Self> {
        Self::from_seed(identity::read_station_key(identity)?.to_text().as_bytes())
    }

    pub(super) fn from_seed(seed: &[u8]) -> Result<Self> {
        let der = [KEY_PREFIX, &blake3::derive_key("driftnet api authority 1", seed), KEY_SUFFIX].concat();
        Ok(Self(KeyPair::from_der_and_sign_algo(&PrivateKeyDer::Sec1(der.into()), &PKCS_ECDSA_P256_SHA256)?))
    }

    pub fn pin(&self) -> Pin {
        Pin::of(&self.0.subject_public_key_info())
    }

    /// Makes a key, and certifies it for these host names and addresses.
    pub(super) fn issue(self, names: Vec<String>) -> Result<Certificate> {
        let mut authority = CertificateParams::default();
        authority.distinguished_name.push(DnType::CommonName, "Driftnet API authority");
        authority.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        authority.key_usages = vec![KeyUsagePurpose::KeyCertSign];
        // Browsers refuse two certificates with one issuer and one serial number.
        authority.serial_number = Some(getrandom::u64()?.into());
        // A browser that imports the authority must not thereby trust shore for every site.
        let permitted_subtrees = names.iter().map(|name| subtree(name)).collect::<Result<_>>()?;
        authority.name_constraints =
            Some(NameConstraints { permitted_subtrees, excluded_subtrees: Vec::new() });
        let authority = CertifiedIssuer::self_signed(authority, self.0)?;

        let (mut shore, key) = (CertificateParams::new(names)?, KeyPair::generate()?);
        shore.distinguished_name.push(DnType::CommonName, "Driftnet shore");
        shore.extended_key_usages = vec![ExtendedKeyUsagePurpose::ServerAuth];
        shore.use_authority_key_identifier_extension = true;
        Ok(Certificate {
            chain: vec![shore.signed_by(&key, &authority)?.into(), authority.der().clone()],
            key: PrivateKeyDer::Pkcs8(key.serialize_der().into()),
            authority: Some(authority.pem()),
        })
    }
}

fn subtree(name: &str) -> Result<GeneralSubtree> {
    ensure!(
        ServerName::try_from(name).is_ok(),
        "{name:?} in `names` under [api] is no host name or IP address; write it with no https:// and no port"
    );
    Ok(match name.parse::<IpAddr>() {
        Ok(ip) => {
            GeneralSubtree::IpAddress(CidrSubnet::from_addr_prefix(ip, if ip.is_ipv4() { 32 } else { 128 }))
        }
        Err(_) => GeneralSubtree::DnsName(name.into()),
    })
}

impl Certificate {
    pub fn load(config: &Config, settings: &Api) -> Result<Self> {
        match (&settings.certificate, &settings.key) {
            (Some(chain), Some(key)) => Self::read(&config.folder.join(chain), &config.folder.join(key)),
            (None, None) => {
                let own =
                    Some(settings.listen.ip()).filter(|ip| !ip.is_unspecified()).map(|ip| ip.to_string());
                let usual = ["localhost".into(), "127.0.0.1".into()].into_iter().chain(own);
                Authority::of_shore(&config.identity)?
                    .issue(settings.names.iter().cloned().chain(usual).collect())
            }
            _ => bail!("under [api], set both `certificate` and `key`, or neither"),
        }
    }

    fn read(chain_file: &Path, key_file: &Path) -> Result<Self> {
        let advice = |what, path: &Path| format!("cannot read {what} in PEM from {}", path.display());
        let chain: Vec<_> = CertificateDer::pem_file_iter(chain_file)
            .and_then(Iterator::collect)
            .with_context(|| advice("a certificate", chain_file))?;
        ensure!(!chain.is_empty(), advice("a certificate", chain_file));
        let key =
            PrivateKeyDer::from_pem_file(key_file).with_context(|| advice("an unencrypted key", key_file))?;
        Ok(Self { chain, key, authority: None })
    }

    /// Fails if clients would refuse the certificate for its dates. They check those first, whichever authorities they trust.
    pub fn check_dates(&self) -> Result<()> {
        use rustls::CertificateError::{ExpiredContext, NotValidYetContext};
        let own = rustls::server::ParsedCertificate::try_from(&self.chain[0])?;
        let (roots, now) = (rustls::RootCertStore::empty(), rustls::pki_types::UnixTime::now());
        match rustls::client::verify_server_cert_signed_by_trust_anchor(&own, &roots, &[], now, &[]) {
            Err(rustls::Error::InvalidCertificate(
                why @ (ExpiredContext { .. } | NotValidYetContext { .. }),
            )) => {
                bail!(
                    "clients refuse the API: {why}; renew `certificate` under [api], or set this computer's clock"
                )
            }
            _ => Ok(()),
        }
    }

    pub fn server_config(self) -> Result<ServerConfig> {
        let config = ServerConfig::builder_with_provider(Arc::new(aws_lc_rs::default_provider()));
        let config = config.with_safe_default_protocol_versions()?.with_no_client_auth();
        config
            .with_single_cert(self.chain, self.key)
            .context("`key` under [api] does not fit the first certificate")
    }
}

/// Checks for `doctor` that the certificate can be served.
pub fn check(config: &Config, settings: &Api) -> Result<String> {
    let certificate = Certificate::load(config, settings)?;
    certificate.check_dates()?;
    certificate.server_config()?;
    Ok(format!("the API on {} has a certificate", settings.listen))
}
