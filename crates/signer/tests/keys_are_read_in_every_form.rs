//! One key, as each tool exports it.

use base64::{
    Engine,
    engine::general_purpose::{STANDARD, URL_SAFE_NO_PAD},
};
use driftnet_signer::{pkcs11::Uri, read_public_key, read_signature};
use serde_json::json;

const HEX: &str = "d34daa3a542562b8a4b623059bccd879f79417bca96f0777560a9cb1a9d8925f";
const DER: &str = "MCowBQYDK2VwAyEA002qOlQlYriktiMFm8zYefeUF7ypbwd3VgqcsanYkl8=";

fn pem(tag: &str, body: &str) -> String {
    format!("-----BEGIN {tag}-----\n{body}\n-----END {tag}-----\n")
}

#[test]
fn every_form_gives_the_same_key() {
    let (key, pem) = (hex::decode(HEX).unwrap(), pem("PUBLIC KEY", DER));
    let ssh = STANDARD.encode([b"\0\0\0\x0bssh-ed25519\0\0\0\x20", &key[..]].concat());
    let texts = [
        pem.clone(),
        format!("\u{feff}\r\n{}", pem.replace('\n', "\r\n")),
        format!("Public Key Information:\n\tAlgorithm: EdDSA\n\n{pem}ED25519 Public-Key:\n"),
        format!("{DER}\n"),
        format!(" {} \n", HEX.to_uppercase()),
        format!("0420{HEX}"),
        Vec::from_iter(key.iter().map(|byte| format!("{byte:02x}"))).join(":"),
        STANDARD.encode(&key),
        format!("ssh-ed25519 {ssh} release key\n"),
        json!({ "kty": "OKP", "crv": "Ed25519", "x": URL_SAFE_NO_PAD.encode(&key) }).to_string(),
        json!({ "KeySpec": "ECC_NIST_EDWARDS25519", "PublicKey": DER }).to_string(),
        json!({ "algorithm": "EC_SIGN_ED25519", "pem": pem }).to_string(),
        json!({ "data": { "keys": { "1": { "public_key": STANDARD.encode(&key) } } } }).to_string(),
    ];
    for form in texts.map(String::into_bytes).into_iter().chain([key.clone(), STANDARD.decode(DER).unwrap()])
    {
        assert_eq!(read_public_key(&form).unwrap()[..], key, "{}", String::from_utf8_lossy(&form));
    }
}

#[test]
fn anything_else_is_refused_with_its_cause() {
    let x25519 = DER.replace("K2Vw", "K2Vu");
    for (text, cause) in [
        (String::new(), "not an Ed25519"),
        (HEX[2..].into(), "not an Ed25519"),
        (pem("PUBLIC KEY", &x25519), "not an Ed25519"),
        (pem("PRIVATE KEY", DER), "private key"),
        (format!("driftnet-root-key {HEX}"), "private key"),
        (pem("CERTIFICATE", DER), "a CERTIFICATE"),
        (pem("PUBLIC KEY", DER).repeat(2), "exactly one"),
        (json!({ "crv": "P-256", "x": HEX }).to_string(), "P-256"),
        (json!({ "crv": "Ed25519", "x": HEX, "d": HEX }).to_string(), "private key"),
        (json!({ "keys": [{ "x": HEX }, { "x": HEX }] }).to_string(), "several keys"),
    ] {
        let error = read_public_key(text.as_bytes()).unwrap_err().to_string();
        assert!(error.contains(cause), "{text}: {error}");
    }
}

#[test]
fn a_signature_is_read_raw_or_as_text() {
    // Raw bytes that look like white space must not be trimmed.
    let signature = [b'\n'; 64];
    let wrapped = STANDARD.encode(signature).replace("Cg==", "\nCg==\n");
    for form in [signature.to_vec(), hex::encode(signature).into(), wrapped.into()] {
        assert_eq!(read_signature(&form).unwrap(), signature);
    }
    assert!(read_signature(&signature[1..]).is_err());
}

#[test]
fn a_bad_uri_is_refused_without_being_quoted() {
    for uri in ["pkcs11:token=a?pin-value=8675", "pkcs11:pin=8675", "pkcs11:8675", "pkcs11:id=8675;id=8675"] {
        assert!(!format!("{:#}", uri.parse::<Uri>().unwrap_err()).contains("8675"));
    }
    for source in ["/run/my%20pin", "file:/run/my%20pin", "file:///run/my pin"] {
        let uri: Uri = format!("pkcs11:token=a?pin-source={source}").parse().unwrap();
        assert_eq!(uri.pin_file(), Some("/run/my pin".into()));
    }
}
