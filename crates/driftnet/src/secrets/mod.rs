//! Finds private keys and tokens in a model by their content, whatever the file is called and wherever in it they lie.
//!
//! The search guards against a slip, such as publishing the folder that holds the keys. It looks inside archives,
//! compressed files and base64, and names the archives that it cannot see into.

mod der;
mod encoded;
mod packed;
mod pgp;
mod streams;
mod tokens;

use std::io;

use driftnet_release::{BLOCK_SIZE, ModelSource, map_in_parallel, places};
use memchr::memmem;

pub use self::packed::{Gap, is_compressed};

/// Blocks overlap by more than any mark with the text that confirms it, and more than the public half of any PGP key.
const OVERLAP: u64 = 4096;

struct Pattern {
    name: &'static str,
    mark: &'static str,
    /// Whether a secret follows the mark. Programs and manuals hold the marks alone.
    confirm: fn(&[u8]) -> bool,
}

const PATTERNS: [Pattern; 8] = [
    Pattern {
        name: "a token for shore's API",
        mark: driftnet_control::api::TokenSecret::PREFIX,
        confirm: is_hex_secret,
    },
    Pattern { name: "a Driftnet key", mark: "driftnet-", confirm: is_driftnet_key },
    Pattern { name: "a dashboard's token", mark: "http://", confirm: is_dashboard_link },
    Pattern { name: "a private key", mark: "PRIVATE KEY-----", confirm: is_pem_body },
    Pattern { name: "a private key", mark: "PRIVATE KEY BLOCK-----", confirm: is_pem_body },
    // OpenSSH's binary form. The name of its cipher follows.
    Pattern {
        name: "a private key",
        mark: "openssh-key-v1",
        confirm: |rest| matches!(rest, [0, 0, 0, 0, 4, b'n', b'o', b'n', b'e', 0, ..]),
    },
    // As gpg keeps one in its own folder.
    Pattern {
        name: "a private key",
        mark: "Key: (",
        confirm: |rest| rest.starts_with(b"private-key") || rest.starts_with(b"protected-private-key"),
    },
    Pattern {
        name: "a private key",
        mark: "Private-Lines: ",
        confirm: |rest| is_pem_body(skip(rest, u8::is_ascii_digit)),
    },
];

/// The kind of secret that was found.
type Found = Option<&'static str>;

pub struct Findings<'a> {
    /// The first file that holds a secret, and what kind of secret that is.
    pub secret: Option<(&'a str, &'static str)>,
    /// The archives that could not be searched to their end.
    pub gaps: Vec<(&'a str, Gap)>,
}

pub fn find(model: &impl ModelSource) -> io::Result<Findings<'_>> {
    let pieces = places(model.files()).flat_map(|(file, place)| {
        place
            .clone()
            .step_by(BLOCK_SIZE)
            .map(move |from| (file, from..place.end.min(from + BLOCK_SIZE as u64 + OVERLAP)))
    });
    let secret = map_in_parallel(pieces, |(file, piece)| {
        io::Result::Ok(find_in(&model.read(piece)?).map(|name| (&*file.path, name)))
    })
    .find_map(Result::transpose);
    let mut findings = Findings { secret: secret.transpose()?, gaps: Vec::new() };
    let mut unpacked =
        map_in_parallel(places(model.files()), |(file, place)| (&*file.path, packed::find(model, place)));
    while findings.secret.is_none()
        && let Some((path, searched)) = unpacked.next()
    {
        let (found, gap) = searched?;
        findings.secret = found.map(|name| (path, name));
        findings.gaps.extend(gap.map(|gap| (path, gap)));
    }
    Ok(findings)
}

fn find_in(bytes: &[u8]) -> Found {
    let in_passage = |passage: &[u8]| find_in(passage).or_else(|| packed::find_in_passage(passage));
    find_as_it_stands(bytes).or_else(|| encoded::find(bytes, in_passage))
}

/// This unpacks no further passage, or a small file could keep the search going for ever.
fn find_in_unpacked_passage(bytes: &[u8]) -> Found {
    find_as_it_stands(bytes).or_else(|| encoded::find(bytes, find_in_unpacked_passage))
}

fn find_as_it_stands(bytes: &[u8]) -> Found {
    let is_binary_key = || pgp::holds_a_secret_key(bytes) || der::holds_a_private_key(bytes);
    find_in_text(bytes)
        .or_else(|| find_in_utf16(bytes))
        .or_else(|| is_binary_key().then_some("a private key"))
}

/// Windows saves text so. In either byte order, a zero stands between its letters.
fn find_in_utf16(bytes: &[u8]) -> Option<&'static str> {
    let is_letter = |pair: &[u8; 2]| matches!(pair, [0, b'\t'..=b'~'] | [b'\t'..=b'~', 0]);
    // Any secret is long enough to fill one such piece.
    bytes.as_chunks::<32>().0.iter().find(|piece| piece.as_chunks().0.iter().all(is_letter))?;
    // A zero that only ends a string stays, or a program's strings would run together and look like a name and its value.
    let is_between_letters = |at: usize| {
        matches!(bytes[at..], [0, 1..=u8::MAX, 0, ..]) || matches!(bytes[..=at], [.., 0, 1..=u8::MAX, 0])
    };
    find_in_text(&Vec::from_iter((0..bytes.len()).filter(|&at| !is_between_letters(at)).map(|at| bytes[at])))
}

fn find_in_text(bytes: &[u8]) -> Option<&'static str> {
    let is_here = |kind: &&Pattern| {
        let after = |at: usize| &bytes[at + kind.mark.len()..bytes.len().min(at + OVERLAP as usize)];
        memmem::find_iter(bytes, kind.mark).map(after).any(kind.confirm)
    };
    PATTERNS.iter().find(is_here).map(|kind| kind.name).or_else(|| tokens::find(bytes))
}

/// `ROLE-key HEX`, for any role.
fn is_driftnet_key(rest: &[u8]) -> bool {
    skip(rest, u8::is_ascii_lowercase).strip_prefix(b"-key ").is_some_and(is_hex_secret)
}

/// `ADDRESS/#HEX`.
fn is_dashboard_link(rest: &[u8]) -> bool {
    skip(rest, |byte| byte.is_ascii_hexdigit() || b".:[]".contains(byte))
        .strip_prefix(b"/#")
        .is_some_and(is_hex_secret)
}

/// Base64 or a header on a later line. In YAML that is indented.
fn is_pem_body(rest: &[u8]) -> bool {
    let mut line = rest.trim_ascii_start();
    while let Some(after) = after_line_end(line) {
        line = after.trim_ascii_start();
    }
    ["Proc-Type:", "Version:", "Comment:", "Charset:"]
        .iter()
        .any(|header| line.starts_with(header.as_bytes()))
        || encoded::digits_in_front(line) >= encoded::SHORTEST_LINE
}

/// In JSON and XML a line ends in an escape, and in a list of lines in a quote and a comma.
fn after_line_end(text: &[u8]) -> Option<&[u8]> {
    match (text, skip(text, |&byte| byte == b'\\')) {
        ([b'\\', ..], [b'r' | b'n', after @ ..]) | (_, [b'"' | b',', after @ ..]) => Some(after),
        _ => ["&#10;", "&#13;", "&#xA;", "&#xD;"].iter().find_map(|it| text.strip_prefix(it.as_bytes())),
    }
}

fn is_hex_secret(rest: &[u8]) -> bool {
    rest.get(..64).is_some_and(|secret| secret.iter().all(u8::is_ascii_hexdigit))
}

fn skip(bytes: &[u8], skipped: impl Fn(&u8) -> bool) -> &[u8] {
    &bytes[bytes.iter().take_while(|byte| skipped(byte)).count()..]
}

#[cfg(test)]
mod tests {
    /// A program that holds every mark must pass, or it could not be released by radio.
    #[test]
    fn this_program_holds_no_secret() {
        let program = std::fs::read(std::env::current_exe().unwrap()).unwrap();
        assert_eq!(program.chunks(super::BLOCK_SIZE).find_map(super::find_in), None);
    }

    #[test]
    fn a_programs_strings_do_not_run_together_beside_wide_text() {
        let wide = |text: &str| Vec::from_iter(text.bytes().flat_map(|byte| [byte, 0]));
        let strings = ["key->priv_key == NULL", "salt", "rsa_keygen_bits", "X509", "GOST89MAC", ""];
        let beside = wide("A sentence that is long enough to be taken for wide text.");
        assert_eq!(super::find_in(&[strings.join("\0").as_bytes(), &beside].concat()), None);
        assert!(super::find_in(&wide(&strings.concat())).is_some());
    }
}
