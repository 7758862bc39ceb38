//! Reads what the `health` command prints. The daemon and `doctor` both use this one parser.
//!
//! Only the end of the output counts, so log lines may come first. The end is one of:
//!
//! | Form | Example |
//! |---|---|
//! | A score from 0 to 1, which is the metric `score`. Its line may have a label | `0.93`, `0,93`, `93%`, `mean recall: 0.93` |
//! | Pairs, on one line or several. A score may follow them | `score=0.93 latency_ms=41` |
//! | A JSON object | `{"score": 0.93, "latency_ms": 41}` |

use std::collections::BTreeMap;

use driftnet_release::verdict::Metric;
use serde_json::{Map, Value};

/// The metric that a bare number stands for.
const SCORE: &str = Metric::SCORE;
/// A complaint quotes at most this many characters, so that it fits in a report whole.
const QUOTED: usize = 32;
/// A label with one of these in it is a message.
const TROUBLE: [&str; 6] = ["error", "exception", "exit", "fail", "fatal", "warn"];

pub struct HealthOutput {
    /// Each metric that was named, with its value as it was printed.
    values: BTreeMap<String, String>,
    score_is_a_copy: bool,
    last_line: String,
}

impl HealthOutput {
    pub fn parse(printed: &str) -> Self {
        let text = printed.trim_start_matches('\u{feff}').trim();
        let last_line = text.rsplit(['\n', '\r']).next().unwrap_or_default().to_owned();
        let (values, score_is_a_copy) =
            trailing_json(text).map_or_else(|| trailing_words(text), |it| (it, false));
        Self { values, score_is_a_copy, last_line }
    }

    /// What the node is told: the metrics, and a mark if the score only repeats the other.
    pub fn sample(&self) -> BTreeMap<String, f64> {
        let mark = self.score_is_a_copy.then(|| (Metric::SCORE_IS_A_COPY.to_owned(), 1.0));
        self.metrics().into_iter().chain(mark).collect()
    }

    /// The metrics that could be read.
    pub fn metrics(&self) -> BTreeMap<String, f64> {
        self.values.keys().filter_map(|name| Some((name.clone(), self.read(name).ok()?))).collect()
    }

    /// Why the first of the `wanted` metrics that cannot be read has no value. Where nothing is wanted by name, the
    /// output must still give some metric, and no `score` that is unreadable.
    pub fn complaint<'a>(&self, wanted: impl IntoIterator<Item = &'a str>) -> Option<String> {
        let needs_a_score = self.values.contains_key(SCORE) || self.metrics().is_empty();
        let mut wanted: Vec<_> = wanted.into_iter().collect();
        if wanted.is_empty() && needs_a_score {
            wanted.push(SCORE);
        }
        wanted.into_iter().find_map(|name| self.read(name).err())
    }

    fn read(&self, name: &str) -> Result<f64, String> {
        let Some(printed) = self.values.get(name) else {
            return Err(match self.last_line.as_str() {
                "" => "it printed nothing".to_owned(),
                line => format!("no {name} in {}", quote(line)),
            });
        };
        match number(printed) {
            None => Err(format!("{name} is not a clear number: {}", quote(printed))),
            Some(value) if name == SCORE && !(0.0..=1.0).contains(&value) => {
                Err(format!("{name} is not from 0 to 1: {}", quote(printed)))
            }
            Some(value) => Ok(value),
        }
    }
}

/// The members of the JSON object that the text ends with.
fn trailing_json(text: &str) -> Option<BTreeMap<String, String>> {
    let mut starts = text.match_indices('{').map(|(at, _)| &text[at..]);
    let object: Map<String, Value> = starts.find_map(|json| serde_json::from_str(json).ok())?;
    let as_printed = |value: Value| value.as_str().map_or_else(|| value.to_string(), str::to_owned);
    Some(object.into_iter().map(|(name, value)| (name, as_printed(value))).collect())
}

/// The pairs that the text ends with, and its last word if that is a score. Of two values for a name, the later counts.
/// Also returns whether the score is a copy.
fn trailing_words(text: &str) -> (BTreeMap<String, String>, bool) {
    let text = text.replace(" %", "%").replace("\u{a0}%", "%");
    let joined = text.replace(" =", "=").replace("= ", "=");
    let line = |text: &str| text.rfind(['\n', '\r']).map_or(0, |at| at + 1);
    let (mut all, last_line) = (words(&joined), words(&joined[line(&joined)..]));
    let mut values = BTreeMap::new();
    if let Some((&bare, before)) = last_line.split_last()
        && number(bare).is_some()
        && introduces_a_score(before)
    {
        values.insert(SCORE.to_owned(), bare.to_owned());
        all.pop();
    }
    for (name, value) in all.into_iter().rev().map_while(|word| word.split_once('=')) {
        values.entry(name.to_owned()).or_insert_with(|| value.to_owned());
    }
    // In `accuracy = 0.93` the last word is both the only pair's value and a score.
    let is_score =
        |word: &&str| is_fraction(word) && number(word).is_some_and(|it| (0.0..=1.0).contains(&it));
    if let Some(last) = text.split_whitespace().next_back().filter(is_score)
        && values.values().eq([last])
        && !values.contains_key(SCORE)
    {
        values.insert(SCORE.to_owned(), last.to_owned());
        return (values, true);
    }
    (values, false)
}

/// Whether a number is a score if these words come before it on its line. Error messages end in numbers too.
fn introduces_a_score(before: &[&str]) -> bool {
    let label =
        Vec::from_iter(before.iter().filter(|word| !word.contains('=')).map(|word| word.to_lowercase()));
    match &label[..] {
        [] => true,
        [.., last] if last.trim_end_matches(':') == SCORE => true,
        _ if label.iter().any(|word| TROUBLE.iter().any(|it| word.contains(it))) => false,
        [earlier @ .., last] => earlier.is_empty() || last.ends_with(':'),
    }
}

fn is_fraction(number: &str) -> bool {
    number.contains(['.', ',', '%'])
}

/// Splits at spaces and semicolons, and at each comma that is not followed by a digit.
fn words(text: &str) -> Vec<&str> {
    let mut follows = ' ';
    let is_separator = move |c: char| {
        let next = std::mem::replace(&mut follows, c);
        c.is_whitespace() || c == ';' || c == ',' && !next.is_ascii_digit()
    };
    // The walk is from the end, so that each character is met after the one that follows it.
    let mut words: Vec<_> = text.rsplit(is_separator).filter(|word| !word.is_empty()).collect();
    words.reverse();
    words
}

/// A finite number, perhaps with a decimal comma or a percent sign. `1,234` could be either of two, and is refused.
fn number(word: &str) -> Option<f64> {
    let (digits, divisor) =
        word.trim().strip_suffix('%').map_or((word.trim(), 1.0), |digits| (digits, 100.0));
    let may_be_thousands = digits.split_once(',').is_some_and(|(whole, fraction)| {
        fraction.len() == 3
            && whole.parse::<i32>().is_ok_and(|whole| (1..1000).contains(&whole.unsigned_abs()))
    });
    let value: f64 = digits.trim_end().replacen(',', ".", 1).parse().ok()?;
    (value.is_finite() && !may_be_thousands).then_some(value / divisor)
}

/// The end of the text, in quotes.
fn quote(text: &str) -> String {
    match text.char_indices().rev().nth(QUOTED) {
        Some((at, cut)) => format!("\"...{}\"", &text[at + cut.len_utf8()..]),
        None => format!("\"{text}\""),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn metrics(printed: &str) -> Vec<(String, f64)> {
        HealthOutput::parse(printed).metrics().into_iter().collect()
    }

    #[test]
    fn only_a_copied_score_is_marked() {
        for printed in
            ["miss_rate = 0.2", "score = 0.2", "score=0.2 miss_rate=0.2", "miss_rate=0.2 0.2", "0.2"]
        {
            let is_marked = HealthOutput::parse(printed).sample().contains_key(Metric::SCORE_IS_A_COPY);
            assert_eq!(is_marked, printed == "miss_rate = 0.2", "{printed:?}");
        }
    }

    #[test]
    fn a_score_is_read_however_it_is_spelled() {
        for printed in [
            "0.93",
            "0,93\n",
            "0,930",
            ".93",
            "9.3e-1",
            "93%",
            "93,0 %",
            "\u{feff}0.93\r\n",
            "loading {model}\nwarm\n\n0.93\n\n",
            "12%\r100%\rscore: 0.93",
            "score=0,93",
            "score = 93%",
            r#"{"score": 0.93, "model": "v2", "parts": {"score": 0.1}}"#,
            "INFO ready\r\n{\r\n  \"score\": \"0,93\"\r\n}\r\n",
        ] {
            assert_eq!(metrics(printed), [("score".to_owned(), 0.93)], "{printed:?}");
            assert_eq!(HealthOutput::parse(printed).complaint([]), None, "{printed:?}");
        }
    }

    #[test]
    fn named_metrics_are_read_in_every_form() {
        for printed in [
            "score=0.93 latency_ms=1250.5",
            "score=0,93,latency_ms=1250,5",
            "score=0.93, latency_ms=1250.5;",
            "an old line with fps=3 in it\nscore=0.93\r\nlatency_ms=1250.5\r\n",
            "latency_ms = 1250.5\nscore = 0.93",
            "score = 0.93\nlatency_ms = 1250.5",
            "score=0.1\nlatency_ms=1250.5\n0.93",
            r#"done {"latency_ms": 1250.5, "score": 0.93}"#,
        ] {
            let expected = [("latency_ms".to_owned(), 1250.5), ("score".to_owned(), 0.93)];
            assert_eq!(metrics(printed), expected, "{printed:?}");
        }
        assert_eq!(metrics("accuracy = 0.5"), [("accuracy".to_owned(), 0.5), ("score".to_owned(), 0.5)]);
        assert_eq!(HealthOutput::parse("fps=30").complaint([]), None);
    }

    #[test]
    fn the_last_number_of_a_message_is_no_score() {
        for printed in [
            "inference failed with exit code 1",
            "0.93\nerror 1",
            "errors: 0",
            "ERROR: inference failed, GPU memory used: 100%",
            "RuntimeError: 1.0",
            "errors = 0",
            "timed out after 0.5",
            "failed on gpu=0 with 1",
            "latency_ms = 41 errors = 0",
            "latency_ms = 41 loss = 0.2",
        ] {
            assert!(!HealthOutput::parse(printed).metrics().contains_key("score"), "{printed:?}");
        }
        for printed in [
            "1",
            "exit code 2\n1",
            "INFO the Score: 1",
            "recall 1.0",
            "recall: 1",
            "mean recall: 1",
            "mean recall: 100%",
            "fps=3 1",
        ] {
            assert_eq!(HealthOutput::parse(printed).metrics().get("score"), Some(&1.0), "{printed:?}");
        }
    }

    #[test]
    fn what_is_unclear_is_quoted() {
        for (printed, wanted, complaint) in [
            ("", "score", "it printed nothing"),
            ("NaN\n", "score", r#"no score in "NaN""#),
            ("0.93\nbye", "score", r#"no score in "bye""#),
            ("93", "score", r#"score is not from 0 to 1: "93""#),
            ("score=inf", "score", r#"score is not a clear number: "inf""#),
            (r#"{"score": null}"#, "score", r#"score is not a clear number: "null""#),
            (r#"{"score": NaN}"#, "score", r#"no score in "{"score": NaN}""#),
            ("0.93", "fps", r#"no fps in "0.93""#),
            ("latency=1,234", "latency", r#"latency is not a clear number: "1,234""#),
            ("latency=41ms", "latency", r#"latency is not a clear number: "41ms""#),
            (&"é".repeat(99), "score", &format!("no score in \"...{}\"", "é".repeat(QUOTED))),
        ] {
            let output = HealthOutput::parse(printed);
            assert_eq!(output.complaint([wanted]).as_deref(), Some(complaint));
            assert!(!output.metrics().contains_key(wanted), "{printed:?}");
            assert!(wanted != "score" || output.complaint([]).is_some(), "{printed:?}");
        }
    }
}
