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
const IS: &str =
    r#"\\*["']?\]?[ \t]*(?::[\w \[\]|&.]{1,30}=|[:=>])(?:[\s|>=-]|\\+[nrt]){0,40}b?\\*["']?(?:0x)?"#;
/// How it follows with no sign between them: on a command line, as the next argument of a call, or in a pickle.
const THEN: &str = r#"(?:["']?[ \t]+|\\*["'],\s*)\\*["']?|(?s:(?:q.|r....|\x94)?(?:X.\x00\x00\x00|\x8c.))"#;
/// A bare `token` or `key` is not among these, since data sets name their samples so.
const NAMES: &str = r"(?i:priv_?key|(?:private|secret|signing|account|api)[_ -]?key(?:_?hex|_?b(?:ase)?64)?|secret_?access_?key|(?:api|access|auth|hub)[_-]?token|password)";
/// These are plain words too, so only [`IS`] ties a value to them.
const WORDS: &str = "(?i:private|secret)";
/// What says whether a `private` value is a digest or a key lies within so many bytes before it.
const WIDEST_RECORD: usize = 512;
/// No name or length that touches a token is as long as this.
const SHORTEST_PASSAGE: usize = 64;
/// The members of a JSON Web Key lie within so many bytes of its type.
const WIDEST_JWK: usize = 2048;

static ANY_PREFIXED: LazyLock<Regex> = LazyLock::new(|| compile(&PREFIXED.map(|(_, it)| it).join("|")));
static NAMED: LazyLock<Regex> =
    LazyLock::new(|| compile(&format!(r"(?:{NAMES}(?:{IS}|{THEN})|({WORDS}){IS})(?<value>[\w+/-]{{32,}})")));
static DIGEST: LazyLock<Regex> = LazyLock::new(|| compile(r"(?i)sha-?[0-9]|md5|blake|hash|digest|checksum"));
static KEY: LazyLock<Regex> = LazyLock::new(|| compile(r"(?i)key|secret|25519|rsa|ecdsa"));
/// Random digits are full of lone small letters, and the names of folders are not.
static PATH: LazyLock<Regex> =
    LazyLock::new(|| compile(r"^(?:(?:[a-z]{3,}|v[0-9]|[A-Z0-9_-])*/){2,}(?:[a-z]{3,}|v[0-9]|[A-Z0-9_-])*$"));
static ENDS_IN_ESCAPE: LazyLock<Regex> =
    LazyLock::new(|| compile(r"(?:\\[nrt]|\\u00[[:xdigit:]]{2}|%[[:xdigit:]]{2})$"));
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
        .or_else(|| holds_a_named_key(bytes).then_some("a value that is named as a private key or a secret"))
        .or_else(|| holds(&IN_ADDRESS, bytes).then_some("an address with a password"))
}

fn holds_a_named_key(bytes: &[u8]) -> bool {
    NAMED.captures_iter(bytes).any(|found| {
        // A data set has a private split, and its card gives that split's digest or folder.
        let is_a_digest = found.get(1).is_some_and(|word| {
            let record = &bytes[word.start().saturating_sub(WIDEST_RECORD)..word.end()];
            DIGEST.is_match(record) && !KEY.is_match(record)
        });
        looks_random(&found["value"]) && !is_a_digest && !PATH.is_match(&found["value"])
    })
}

fn find_prefixed(bytes: &[u8]) -> Option<&'static str> {
    ANY_PREFIXED.captures_iter(bytes).find_map(|found| {
        let (row, random) = found.iter().skip(1).enumerate().find_map(|(row, it)| Some((row, it?)))?;
        let place = found.get_match().start()..random.end();
        (looks_random(random.as_bytes()) && stands_apart(bytes, &place) && !is_in_base64(bytes, &place))
            .then_some(PREFIXED[row].0)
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
/// space, a quote, an escape or a length close by on each side. That need not be the very next byte, as in a pickle.
fn stands_apart(bytes: &[u8], place: &Range<usize>) -> bool {
    let is_edge = |near: &[u8], reach| near.len() < reach || near.iter().any(|it| !(b'A'..0x8c).contains(it));
    // A compiler puts its length before each part of a symbol's name, as in `_6hf_xet14PyXetTaskState`.
    let is_in_a_symbol = matches!(bytes[..place.start], [.., b'0'..=b'9' | b'A'..=b'z', b'0'..=b'9']);
    let before = |reach| &bytes[place.start.saturating_sub(reach)..place.start];
    let after = &bytes[place.end..bytes.len().min(place.end + 4)];
    (ENDS_IN_ESCAPE.is_match(before(6)) || !is_in_a_symbol && is_edge(before(2), 2))
        && (is_edge(after, 4)
            || matches!(after, [b'\\', b'n' | b'r' | b't', ..] | [b'\\', b'\\', b'n' | b'r' | b't', ..]))
}

/// Base64 of the kind for URLs has `-` and `_`, so encrypted weights spell a short prefix in every megabyte. Such a
/// passage runs on far beyond the token, or fills the lines above and below to the same width.
fn is_in_base64(bytes: &[u8], place: &Range<usize>) -> bool {
    let is_digit = |byte: &u8| byte.is_ascii_alphanumeric() || b"-_".contains(byte);
    let reach = 3 * SHORTEST_PASSAGE;
    let before = &bytes[place.start.saturating_sub(reach)..place.start];
    let after = &bytes[place.end..bytes.len().min(place.end + reach)];
    let mut above = before.rsplit(|it| !is_digit(it)).map(<[u8]>::len);
    let mut below = after.split(|it| !is_digit(it)).map(<[u8]>::len);
    let beside = above.next().unwrap_or(0) + below.next().unwrap_or(0);
    let neighbours = [above.find(|&len| len > 0), below.find(|&len| len > 0)];
    let width = beside + place.len();
    beside >= SHORTEST_PASSAGE || width >= SHORTEST_PASSAGE && neighbours == [Some(width); 2]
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
            let escaped = serde_json::json!(format!("Your token is\n{token}\npython train.py")).to_string();
            let texts = [
                format!("export T={token}\r\n"),
                format!("run `{token}` now"),
                format!("?auth=Bearer%20{token}"),
                format!("{token}\n").repeat(40),
                serde_json::json!(escaped).to_string(),
                escaped,
                json,
                token.clone(),
            ];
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
            format!(r#"{{"public": "{hex}", "private": "{hex}"}}"#),
            format!(r#"{{"hash": "sha256", "keyval": {{"private": "{hex}"}}}}"#),
            format!(r#"os.environ["WANDB_API_KEY"] = "{hex}""#),
            format!(r#"os.getenv("WANDB_API_KEY", "{hex}")"#),
            format!("api_key: str | None = '{hex}'"),
            format!("apiKey := \"{hex}\""),
            format!("train --api-key {hex}"),
            format!("login user\n  password {hex}\n"),
            format!("#define API_KEY \"{hex}\""),
            format!("api_keyq\x01X@\0\0\0{hex}q\x02s."),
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
            "private: datasets/HarbourCams/2026Q3/SplitB/IMG".to_owned(),
            format!(r#"{{"sha256": {{"public": "{hex}", "private": "{hex}"}}}}"#),
            format!("private {hex}\nsecret {hex}\n"),
            "postgres://user:password@localhost".to_owned(),
            format!(r#"{{"kty": "OKP", "kid": "{digits}", "x": "{digits}"}}"#),
            format!(r#"{{"sha256": "{hex}", "public_key": "{hex}", "token": "{hex}", "private": 2797}}"#),
        ] {
            assert_eq!(find_in(text.as_bytes()), None, "{text}");
        }
    }

    #[test]
    fn encrypted_weights_in_base64_for_urls_hold_no_token() {
        let digits = drawn(76, MIXED);
        for line in [format!("hf_{}", &digits[3..]), format!("a-sk-{}-{}", &digits[..40], &digits[46..])] {
            for end in ["", "\n", "\r\n"] {
                assert_eq!(find_in([&*digits, &line, &digits].join(end).as_bytes()), None, "{line}{end:?}");
            }
        }
    }

    #[test]
    fn weights_that_spell_a_token_by_chance_are_none() {
        let (around, random) = (drawn(50, "XYZ[]^_`abcdefgh"), drawn(34, MIXED));
        assert_eq!(find_in(format!("{around}hf_{random}^{around}").as_bytes()), None);
    }
}
