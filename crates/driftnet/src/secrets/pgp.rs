//! PGP's binary form (RFC 9580), which is what `gpg --export-secret-keys` writes. It has no mark, so enough of a packet is
//! read that a model's weights will not pass for one.

/// The start of each curve's name: Ed25519, the NIST curves, secp256k1, Brainpool and Ed448.
const CURVES: [&[u8]; 7] = [
    b"\x09\x2b\x06\x01\x04\x01\xda\x47",
    b"\x08\x2a\x86\x48\xce\x3d",
    b"\x05\x2b\x81\x04\x00\x22",
    b"\x05\x2b\x81\x04\x00\x23",
    b"\x05\x2b\x81\x04\x00\x0a",
    b"\x09\x2b\x24\x03\x03\x02\x08",
    b"\x03\x2b\x65\x71\x01",
];

/// Every export begins with its primary key, so subkeys need no search.
pub(super) fn holds_a_secret_key(bytes: &[u8]) -> bool {
    memchr::memchr3_iter(0x94, 0x95, 0xc5, bytes).any(|at| body(&bytes[at..]).is_some_and(is_key))
}

/// What follows the tag of a secret key, and its length.
fn body(packet: &[u8]) -> Option<&[u8]> {
    match packet {
        [0x94, _, body @ ..] | [0xc5, ..192, body @ ..] => Some(body),
        [0x95, _, _, body @ ..] | [0xc5, 192..224, _, body @ ..] => Some(body),
        [0xc5, 255, _, _, _, _, body @ ..] => Some(body),
        _ => None,
    }
}

/// A version, the time that it was made, an algorithm, and from version 5 on the length of the public half.
fn is_key(body: &[u8]) -> bool {
    match body {
        [4, _, _, _, _, algorithm, public @ ..] => is_public_half(*algorithm, public),
        [6, _, _, _, _, 27, 0, 0, 0, 32, ..] | [6, _, _, _, _, 28, 0, 0, 0, 57, ..] => true,
        [5 | 6, _, _, _, _, algorithm, 0, 0, _, _, public @ ..] => is_public_half(*algorithm, public),
        _ => false,
    }
}

fn is_public_half(algorithm: u8, public: &[u8]) -> bool {
    match (algorithm, after_modulus(public)) {
        // RSA's exponent of 65,537, and the size of DSA's subgroup.
        (1 | 3, Some([0, 17, 1, 0, 1, ..])) => true,
        (17, Some([0, 160 | 224, 128..=255, ..] | [1, 0, 128..=255, ..])) => true,
        (19 | 22, _) => CURVES.iter().any(|curve| public.starts_with(curve)),
        _ => false,
    }
}

fn after_modulus(public: &[u8]) -> Option<&[u8]> {
    let (bits, rest) = public.split_first_chunk()?;
    let bits = usize::from(u16::from_be_bytes(*bits));
    rest.get(bits / 8..).filter(|_| (1024..=16_384).contains(&bits) && bits % 32 == 0)
}
