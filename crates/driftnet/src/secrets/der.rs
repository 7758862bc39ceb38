//! Private keys in DER, alone or inside a PKCS #12 file. Each form begins with enough fixed bytes that weights will not pass for it.

use memchr::memmem;

/// The version of PKCS #8 (RFC 5958) and the start of its algorithm are followed by one of these: the arcs of RSA, of DSA and
/// the NIST curves, and of Ed25519 and its kin.
const ALGORITHMS: [&[u8]; 3] =
    [b"\x06\x09\x2a\x86\x48\x86\xf7\x0d\x01\x01", b"\x06\x07\x2a\x86\x48\xce", b"\x06\x03\x2b\x65"];
/// The name of PKCS #12's bag for an encrypted key (RFC 7292), whose password is often empty.
const SHROUDED_BAG: &[u8] = b"\x06\x0b\x2a\x86\x48\x86\xf7\x0d\x01\x0c\x0a\x01\x02";
/// The names of PBES2 (RFC 8018) and, but for their last byte, of the older ciphers of PKCS #12.
const CIPHERS: [&[u8]; 2] =
    [b"\x06\x09\x2a\x86\x48\x86\xf7\x0d\x01\x05\x0d", b"\x06\x0a\x2a\x86\x48\x86\xf7\x0d\x01\x0c\x01"];

pub(super) fn holds_a_private_key(bytes: &[u8]) -> bool {
    // Each form is a sequence whose first member is a version of one byte.
    let is_key = |at: usize| {
        let (before, version) = (&bytes[..at], &bytes[at + 2..]);
        match (before, version) {
            ([.., 0x30, 0x82, _, _], [0, 2, 0x82, 1..=8, 1 | 0x81, 0, 0x80..=0xff, ..]) => {
                is_rsa(&version[3..])
            }
            ([.., 0x30, _] | [.., 0x30, 0x81, _], [1, 4, len @ (32 | 48 | 66), rest @ ..]) => {
                matches!(rest.get(usize::from(*len)..), Some([0xa0, _, 6, ..]))
            }
            ([.., 0x30, _] | [.., 0x30, 0x81, _] | [.., 0x30, 0x82, _, _], [0 | 1, 0x30, len, rest @ ..]) => {
                ALGORITHMS.iter().any(|it| rest.starts_with(it)) && rest.get(usize::from(*len)) == Some(&4)
            }
            _ => false,
        }
    };
    memmem::find_iter(bytes, b"\x02\x01").any(is_key)
        || memmem::find_iter(bytes, SHROUDED_BAG)
            .any(|at| is_encrypted_key(&bytes[at + SHROUDED_BAG.len()..]))
        || CIPHERS.iter().flat_map(|it| memmem::find_iter(bytes, it)).any(|at| is_encrypted_pkcs8(bytes, at))
}

/// A sequence of just two values: the cipher, whose name is `at` this place, and the key as a string of bytes.
fn is_encrypted_pkcs8(bytes: &[u8], at: usize) -> bool {
    let (whole, cipher) = match bytes[..at] {
        [.., 0x30, 0x82, high, low, 0x30, cipher] => (u16::from_be_bytes([high, low]), cipher),
        [.., 0x30, 0x81, len, 0x30, cipher] | [.., 0x30, len, 0x30, cipher] => (len.into(), cipher),
        _ => return false,
    };
    let key = match bytes.get(at + usize::from(cipher)..) {
        Some(&[4, 0x82, high, low, ..]) => 4 + usize::from(u16::from_be_bytes([high, low])),
        Some(&[4, 0x81, len, ..]) => 3 + usize::from(len),
        Some(&[4, len, ..]) => 2 + usize::from(len),
        _ => return false,
    };
    usize::from(whole) == 2 + usize::from(cipher) + key
}

/// Programs hold the bag's name alone. In a real bag its value follows, and begins by naming a cipher of PKCS.
fn is_encrypted_key(value: &[u8]) -> bool {
    [0xa0, 0x30, 0x30, 0x06]
        .into_iter()
        .try_fold(value, inside)
        .is_some_and(|cipher| cipher.starts_with(b"\x2a\x86\x48\x86\xf7\x0d\x01"))
}

/// What follows the tag and the length of a value, if it has this tag.
fn inside(value: &[u8], tag: u8) -> Option<&[u8]> {
    let (length, rest) = value.strip_prefix(&[tag])?.split_first()?;
    rest.get(length.saturating_sub(0x80).into()..)
}

/// PKCS #1 (RFC 8017): the modulus with its length, and then the exponent 65,537.
fn is_rsa(modulus: &[u8]) -> bool {
    let len = usize::from(u16::from_be_bytes([modulus[0], modulus[1]]));
    modulus.get(2 + len..).is_some_and(|rest| rest.starts_with(b"\x02\x03\x01\x00\x01"))
}
