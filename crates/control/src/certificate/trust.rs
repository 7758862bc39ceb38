//! How a command knows that it has reached shore, before it shows its token.
//!
//! A certificate from the authority that the token names is accepted under any address, since only the fleet's shores have
//! that authority's key. Any other is checked as a browser would check it: by host name, against the system's authorities.

use std::sync::Arc;

use anyhow::Result;
use rustls::{
    ClientConfig, DigitallySignedStruct, Error, RootCertStore, SignatureScheme,
    client::{
        danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier},
        verify_server_cert_signed_by_trust_anchor,
    },
    crypto::{CryptoProvider, aws_lc_rs, verify_tls12_signature, verify_tls13_signature},
    pki_types::{CertificateDer, ServerName, UnixTime},
    server::ParsedCertificate,
};
use serde::{Deserialize, Serialize};

/// The hash of the public key of shore's certificate authority.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Pin(pub(crate) [u8; 32]);

impl Pin {
    pub(crate) fn of(subject_public_key_info: &[u8]) -> Self {
        Self(blake3::hash(subject_public_key_info).into())
    }

    fn is_of(self, certificate: &CertificateDer) -> bool {
        ParsedCertificate::try_from(certificate)
            .is_ok_and(|it| Self::of(&it.subject_public_key_info()) == self)
    }
}

pub fn client_config(pin: Pin) -> Result<ClientConfig> {
    let crypto = Arc::new(aws_lc_rs::default_provider());
    let config = ClientConfig::builder_with_provider(crypto.clone()).with_safe_default_protocol_versions()?;
    let verifier = Arc::new(Verifier { pin, crypto });
    Ok(config.dangerous().with_custom_certificate_verifier(verifier).with_no_client_auth())
}

#[derive(Debug)]
struct Verifier {
    pin: Pin,
    crypto: Arc<CryptoProvider>,
}

impl ServerCertVerifier for Verifier {
    fn verify_server_cert(
        &self,
        certificate: &CertificateDer,
        chain: &[CertificateDer],
        name: &ServerName,
        ocsp: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        let Some(authority) = chain.iter().find(|it| self.pin.is_of(it)) else {
            let system = rustls_platform_verifier::Verifier::new(self.crypto.clone())?;
            return system.verify_server_cert(certificate, chain, name, ocsp, now);
        };
        let (mut roots, algorithms) =
            (RootCertStore::empty(), self.crypto.signature_verification_algorithms.all);
        roots.add(authority.clone())?;
        verify_server_cert_signed_by_trust_anchor(&certificate.try_into()?, &roots, &[], now, algorithms)?;
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        verify_tls12_signature(
            message,
            certificate,
            signature,
            &self.crypto.signature_verification_algorithms,
        )
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        verify_tls13_signature(
            message,
            certificate,
            signature,
            &self.crypto.signature_verification_algorithms,
        )
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.crypto.signature_verification_algorithms.supported_schemes()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::certificate::Authority;

    #[test]
    fn only_a_certificate_that_the_pinned_authority_signed_is_accepted() {
        let [ours, theirs] = [b"ours", b"them"].map(|seed| Authority::from_seed(seed).unwrap());
        let verifier = Verifier { pin: ours.pin(), crypto: Arc::new(aws_lc_rs::default_provider()) };
        let [ours, theirs] = [ours, theirs].map(|it| it.issue(vec!["localhost".into()]).unwrap().chain);
        let accepts = |certificate, chain| {
            let name = "shore.example".try_into().unwrap();
            verifier.verify_server_cert(certificate, chain, &name, &[], UnixTime::now()).is_ok()
        };
        assert!(accepts(&ours[0], &ours[1..]));
        assert!(!accepts(&theirs[0], &theirs[1..]));
        // The authority's certificate is public, so showing it proves nothing.
        assert!(!accepts(&theirs[0], &ours[1..]));
    }
}
