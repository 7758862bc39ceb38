//! The tokens of well-known services, and keys that are bare digits under a telling name.
//!
//! Nothing overrides a find, so a shape alone is not enough. It must also [look random](looks_random), which a
//! placeholder or a name in a program does not, and [stand apart](stands_apart), which a stretch of weights does not.

use std::{collections::BTreeSet, ops::Range, sync::LazyLock};

use memchr::memmem;
use regex::bytes::{Regex, RegexBuilder};

/// What each is, and its pattern, whose one group is the random part. docs/models.md lists them.
const PREFIXED: [(&str, &str); 20] = [
    ("a Hugging Face token", r"(?:hf_|hf_oauth_|api_org_)([[:alnum:]]{34,})"),
    ("a GitHub token", r"gh[pousr]_([[:alnum:]]{36,})"),
    ("a GitHub token", r"github_pat_(\w{60,})"),
    ("a GitLab token", r"gl(?:pat|dt|rt|ptt)-([\w-]{20,})"),
    ("an AWS access key", r"A[KS]IA([A-Z0-9]{16})(?:[^[:alnum:]%/&+]|[qr]|$)"),
    ("a Google API key", r"AIza([\w-]{35})(?:[^\w/+-]|[qr]|$)"),
    ("a Google token", r"(?:ya29\.|GOCSPX-)([\w-]{28,})"),
    ("an OpenAI or Anthropic key", r"sk-(?:proj|svcacct|admin|ant-[a-z]+[0-9]+)-([\w-]{40,})"),
    ("an API key", r"sk-(?:or-v1-)?([[:alnum:]]{32,})"),
    ("a Weights & Biases key", r"wandb_v1_(\w{40,})"),
    ("an NVIDIA key", r"nvapi-([\w-]{40,})"),
    ("a Databricks token", r"dapi([0-9a-f]{32})(?:[^0-9a-f]|$)"),
    ("a Slack token", r"(?:xox[abeprs]|xapp)-[0-9][0-9-]{8,}([[:alnum:]-]{24,})"),
    ("a webhook's address", r"hooks\.slack\.com/services/\w+/\w+/([[:alnum:]]{23,})"),
    ("a Stripe key", r"[sr]k_live_([[:alnum:]]{24,})"),
    ("a PyPI token", r"pypi-AgE([\w-]{50,})"),
    ("an npm token", r"npm_([[:alnum:]]{36,})"),
    ("a Docker Hub token", r"dckr_pat_([\w-]{27,})"),
    ("a Vault or Tailscale token", r"(?:hvs\.|tskey-[a-z]+-)([\w-]{24,})"),
    ("a private key", r"AGE-SECRET-KEY-1([A-Z0-9]{58})"),
];

/// How a value follows its name in JSON, YAML, TOML, XML, a shell or source code, even inside a string of another.
const IS: &str = r#"\\*["']?[ \t]*[:=>][\s|>-]{0,40}b?\\*["']?(?:0x)?"#;
/// A bare `token` or `key` is not among these, since data sets name their samples so.
const NAMES: &str = r"(?i:private|secret|priv_?key|(?:private|secret|signing|account|api)[_ -]?key(?:_?hex|_?b(?:ase)?64)?|secret_?access_?key|(?:api|access|auth|hub)[_-]?token|password)";
/// The members of a JSON Web Key lie within so many bytes of its type.
const WIDEST_JWK: usize = 2048;

static ANY_PREFIXED: LazyLock<Regex> = LazyLock::new(|| compile(&PREFIXED.map(|(_, it)| it).join("|")));
static NAMED: LazyLock<Regex> = LazyLock::new(|| compile(&format!(r"{NAMES}{IS}([\w+/-]{{32,}})")));
static IN_ADDRESS: LazyLock<Regex> = LazyLock::new(|| compile(r"://[\w.%-]{0,64}:([\w%+-]{16,200})@\w"));
static JWK_SECRET: LazyLock<Regex> = LazyLock::new(|| compile(&format!(r"\b[dk]{IS}([\w-]{{42,}})")));

fn compile(pattern: &str) -> Regex {
    RegexBuilder::new(pattern).unicode(false).build().expect("the pattern is valid")
}

pub(super) fn find(bytes: &[u8]) -> Option<&'static str> {
    let holds = |pattern: &Regex, text: &[u8]| pattern.captures_iter(text).any(|it| looks_random(&it[1]));
    let around = |at: usize| &bytes[at.saturating_sub(WIDEST_JWK)..bytes.len().min(at + WIDEST_JWK)];
    let holds_a_jwk = || memmem::find_iter(bytes, "kty").any(|at| holds(&JWK_SECRET, around(at)));
    find_prefixed(bytes)
        .or_else(|| holds_a_jwk().then_some("a private key"))
        .or_else(|| holds(&NAMED, bytes).then_some("a value that is named as a private key or a secret"))
        .or_else(|| holds(&IN_ADDRESS, bytes).then_some("an address with a password"))
}

fn find_prefixed(bytes: &[u8]) -> Option<&'static str> {
    ANY_PREFIXED.captures_iter(bytes).find_map(|found| {
        let (row, random) = found.iter().skip(1).enumerate().find_map(|(row, it)| Some((row, it?)))?;
        let place = found.get_match().start()..random.end();
        (looks_random(random.as_bytes()) && stands_apart(bytes, place)).then_some(PREFIXED[row].0)
    })
}

/// Random text has many different characters. Unless it is in one case only, it has plenty of both.
fn looks_random(text: &[u8]) -> bool {
    let count = |is_counted: fn(&u8) -> bool| text.iter().filter(|it| is_counted(it)).count();
    let (upper, lower) = (count(u8::is_ascii_uppercase), count(u8::is_ascii_lowercase));
    let (is_one_word, different) =
        (text.iter().all(u8::is_ascii_alphanumeric), BTreeSet::from_iter(text).len());
    let has_even_cases = match upper.min(lower) {
        0 => is_one_word && (lower == 0 || count(u8::is_ascii_digit) > 2 || different > 20),
        fewer => 5 * fewer >= upper + lower,
    };
    different >= 9 && has_even_cases && memmem::find(text, b"EXAMPLE").is_none()
}

/// Weights of eight bits can keep to the codes of letters for long, but then their neighbours do too. A token has a
/// space, a quote or a length close by on each side. That need not be the very next byte, as in a pickle.
fn stands_apart(bytes: &[u8], place: Range<usize>) -> bool {
    let is_edge = |near: &[u8], reach| near.len() < reach || near.iter().any(|it| !(b'A'..0x8c).contains(it));
    // A compiler puts its length before each part of a symbol's name, as in `_6hf_xet14PyXetTaskState`.
    let is_in_a_symbol = matches!(bytes[..place.start], [.., b'0'..=b'9' | b'A'..=b'z', b'0'..=b'9']);
    !is_in_a_symbol
        && is_edge(&bytes[place.start.saturating_sub(2)..place.start], 2)
        && is_edge(&bytes[place.end..bytes.len().min(place.end + 4)], 4)
}

#[cfg(test)]
mod tests {
    use crate::secrets::find_in;

    const MIXED: &str = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789";

    fn noise(len: usize) -> Vec<u8> {
        let mut bytes = vec![0; len];
        blake3::Hasher::new().finalize_xof().fill(&mut bytes);
        bytes
    }

    /// The secrets are made here, so that the program of these tests holds none.
    fn drawn(len: usize, from: &str) -> String {
        noise(len).iter().map(|&it| char::from(from.as_bytes()[usize::from(it) % from.len()])).collect()
    }

    fn hex(len: usize) -> String {
        drawn(len, "0123456789abcdef")
    }

    #[test]
    fn a_token_is_found_however_it_is_saved() {
        let mixed = [
            ("hf_", 34),
            ("ghp_", 36),
            ("github_pat_", 82),
            ("glpat-", 20),
            ("AIza", 35),
            ("ya29.", 100),
            ("sk-proj-", 120),
            ("sk-ant-api03-", 95),
            ("sk-", 48),
            ("wandb_v1_", 77),
            ("nvapi-", 64),
            ("xoxb-1234567890-1234567890123-", 24),
            ("https://hooks.slack.com/services/T01/B02/", 24),
            ("sk_live_", 24),
            ("pypi-AgE", 150),
            ("npm_", 36),
            ("dckr_pat_", 27),
            ("hvs.", 90),
        ];
        let upper = [("AKIA", 16), ("AGE-SECRET-KEY-1", 58)];
        let tokens = (mixed.iter().map(|&(prefix, len)| prefix.to_owned() + &drawn(len, MIXED)))
            .chain(upper.map(|(prefix, len)| prefix.to_owned() + &drawn(len, &MIXED[26..])))
            .chain(["dapi".to_owned() + &hex(32)]);
        for token in tokens {
            let (json, len) = (format!("{{\"token\": \"{token}\"}}"), token.len() as u8);
            let pickle =
                [b"hub_tokenq\x07X", &[len, 0, 0, 0][..], token.as_bytes(), b"qAX\x05\0\0\0"].concat();
            let wide = json.bytes().flat_map(|byte| [byte, 0]).collect();
            let texts = [format!("export T={token}\r\n"), format!("run `{token}` now"), json, token.clone()];
            for saved in texts.map(String::into_bytes).into_iter().chain([pickle, wide]) {
                assert!(find_in(&saved).is_some(), "{}", saved.escape_ascii());
            }
        }
    }

    #[test]
    fn a_bare_key_is_found_under_a_telling_name() {
        let (hex, digits) = (hex(64), drawn(43, MIXED));
        let jwk = format!(r#"{{"crv": "Ed25519", "d": "{digits}", "kty": "OKP"}}"#);
        for text in [
            serde_json::json!({ "key": jwk }).to_string(),
            jwk,
            format!("kty: EC\nd: {digits}\n"),
            format!(r#"{{"keyval": {{"private": "{hex}"}}}}"#),
            format!(r#"{{"privateKey":"0x{hex}"}}"#),
            format!("signing_key: >-\n    {digits}=\n"),
            format!("[Interface]\r\nPrivateKey = {digits}=\r\n"),
            format!("aws_secret_access_key = {}", &digits[..40]),
            format!("WANDB_API_KEY='{}'", &hex[..40]),
            format!("<ClientSecret>{digits}</ClientSecret>"),
            format!("--index-url https://ci:{}@example.com/simple", &digits[..20]),
        ] {
            assert!(find_in(text.as_bytes()).is_some(), "{text}");
        }
    }

    #[test]
    fn placeholders_names_hashes_and_public_keys_are_no_secrets() {
        let (hex, digits) = (hex(64), drawn(43, MIXED));
        for text in [
            format!("token = 'hf_{}'", "x".repeat(34)),
            format!("id = AKIA{}EXAMPLE\n", "IOSFODNN7"),
            format!("?X-Amz-Credential=AKIA{}%2F2027", drawn(16, &MIXED[26..])),
            "_ZN6hf_hub3api4sync10ApiBuilder5build17h0123456789abcdefE".to_owned(),
            "_RNvMsNQ_6hf_xet14PyXetTaskStateEE10initializeNCINvNtNtBU_4sync".to_owned(),
            "api_key = read_the_key_from_the_environment_or_a_file()".to_owned(),
            "private_key: /etc/detector/credentials/Production/signing".to_owned(),
            "secret = DEFAULT_SECRET_FOR_THE_TESTS_OF_VERSION_2".to_owned(),
            "postgres://user:password@localhost".to_owned(),
            format!(r#"{{"kty": "OKP", "kid": "{digits}", "x": "{digits}"}}"#),
            format!(r#"{{"sha256": "{hex}", "public_key": "{hex}", "token": "{hex}", "private": 2797}}"#),
        ] {
            assert_eq!(find_in(text.as_bytes()), None, "{text}");
        }
    }

    #[test]
    fn weights_that_spell_a_token_by_chance_are_none() {
        let (around, random) = (drawn(50, "XYZ[]^_`abcdefgh"), drawn(34, MIXED));
        assert_eq!(find_in(format!("{around}hf_{random}^{around}").as_bytes()), None);
    }
}
