//! The forms in which other programs write an Ed25519 public key or signature.

use anyhow::{Context, Result, bail, ensure};
use base64::{Engine, engine::general_purpose::STANDARD_NO_PAD};
use serde_json::Value;

/// What comes before the key's 32 bytes in each binary form.
const PREFIXES: [&[u8]; 4] = [
    b"",
    // A SubjectPublicKeyInfo (RFC 8410), as openssl and the clouds write it.
    b"\x30\x2a\x30\x05\x06\x03\x2b\x65\x70\x03\x21\x00",
    // An OCTET STRING, as in a token's CKA_EC_POINT.
    b"\x04\x20",
    // An SSH key (RFC 8709).
    b"\0\0\0\x0bssh-ed25519\0\0\0\x20",
];

/// The field that holds the key in a JSON Web Key, and in the answers of AWS KMS, Google Cloud KMS and Vault.
const JSON_FIELDS: [&str; 4] = ["x", "PublicKey", "pem", "public_key"];

/// Reads PEM, DER, an SSH key's line, JSON, or the bare key. The binary forms may also be in hexadecimal or base64.
pub fn read_public_key(bytes: &[u8]) -> Result<[u8; 32]> {
    const WANTED: &str =
        "it is not an Ed25519 public key in PEM, DER, JSON, SSH's form, hexadecimal or base64";
    if let Some(key) = unwrap_key(bytes) {
        return Ok(key);
    }
    let text = as_text(bytes).context(WANTED)?;
    ensure!(
        !text.contains("PRIVATE KEY-----") && !text.starts_with("driftnet-"),
        "it is a private key; give only its public half, as `openssl pkey -pubout` writes it"
    );
    let binary = if text.starts_with('{') {
        return key_in_json(&serde_json::from_str(text).context("its JSON is damaged")?);
    } else if text.contains("-----BEGIN") {
        let [block] = &pem::parse_many(text).context("its PEM is damaged")?[..] else {
            bail!("it must hold exactly one whole PEM block")
        };
        ensure!(block.tag() == "PUBLIC KEY", "it is a {}, and not a PUBLIC KEY", block.tag());
        Some(block.contents().to_vec())
    } else if let Some(line) = text.strip_prefix("ssh-ed25519 ") {
        line.split_whitespace().next().and_then(decode)
    } else {
        decode(text)
    };
    binary.as_deref().and_then(unwrap_key).context(WANTED)
}

/// Reads the 64 bytes as they are, or in hexadecimal or base64.
pub fn read_signature(bytes: &[u8]) -> Result<[u8; 64]> {
    bytes.try_into().ok().or_else(|| decode(as_text(bytes)?)?.try_into().ok()).with_context(|| {
        format!(
            "it printed {} bytes, which are no Ed25519 signature: raw, in hexadecimal or in base64",
            bytes.len()
        )
    })
}

fn unwrap_key(bytes: &[u8]) -> Option<[u8; 32]> {
    let (prefix, key) = bytes.split_last_chunk()?;
    PREFIXES.contains(&prefix).then_some(*key)
}

fn key_in_json(json: &Value) -> Result<[u8; 32]> {
    ensure!(texts_of(json, &["d"]).is_empty(), "it is a private key; give only its public half");
    if let Some(curve) = texts_of(json, &["crv"]).into_iter().find(|&curve| curve != "Ed25519") {
        bail!("its curve is {curve}, and Driftnet's keys are Ed25519");
    }
    match texts_of(json, &JSON_FIELDS)[..] {
        [key] => read_public_key(key.as_bytes()),
        [] => bail!("its JSON has none of the fields {}", JSON_FIELDS.join(", ")),
        _ => bail!("its JSON holds several keys; give a file with only the one that is meant"),
    }
}

/// The strings under these names, at any depth.
fn texts_of<'a>(json: &'a Value, names: &[&str]) -> Vec<&'a str> {
    let of_field = |(name, value): (&String, &'a Value)| match value {
        Value::String(text) if names.contains(&name.as_str()) => vec![text.as_str()],
        _ => texts_of(value, names),
    };
    match json {
        Value::Object(fields) => fields.iter().flat_map(of_field).collect(),
        Value::Array(items) => items.iter().flat_map(|item| texts_of(item, names)).collect(),
        _ => Vec::new(),
    }
}

fn as_text(bytes: &[u8]) -> Option<&str> {
    Some(str::from_utf8(bytes).ok()?.trim_start_matches('\u{feff}').trim())
}

/// Hexadecimal, or base64 in either alphabet. Both may be broken into lines, and openssl puts colons between bytes.
fn decode(text: &str) -> Option<Vec<u8>> {
    let text: String = text.split_whitespace().collect();
    let standard = text.trim_end_matches('=').replace('-', "+").replace('_', "/");
    hex::decode(text.replace(':', "")).ok().or_else(|| STANDARD_NO_PAD.decode(standard).ok())
}
