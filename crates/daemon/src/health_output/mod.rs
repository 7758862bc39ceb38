//! Reads what the `health` command prints. The daemon and `doctor` both use this one parser.
//!
//! Only the end of the output counts, so log lines may come first. The end is one of:
//!
//! | Form | Example |
//! |---|---|
//! | A score from 0 to 1, which is the metric `score`. Its line may have a label | `0.93`, `0,93`, `93%`, `mean recall: 0.93` |
//! | Pairs, on one line or several. A score may follow them | `score=0.93 latency_ms=41` |
//! | A JSON object | `{"score": 0.93, "latency_ms": 41}` |
//!
//! The module `score` says which value counts if there are several, and `subject` says whose each value is. The time that
//! a parse takes grows only in step with the output, but it is still too long for the protocol loop.

mod families;
mod json;
mod score;
mod subject;

use std::{collections::BTreeMap, sync::LazyLock};

use driftnet_release::verdict::Metric;
use regex::Regex;

use self::score::{Ending, Unclear, Value};
use crate::supervisor::MOST_PRINTED;

/// The metric that a bare number stands for.
const SCORE: &str = Metric::SCORE;
/// A complaint quotes at most this many characters, so that it fits in a report whole.
const QUOTED: usize = 32;
/// A label with one of these in it is a message.
const TROUBLE: [&str; 6] = ["error", "exception", "exit", "fail", "fatal", "warn"];

static WORD: LazyLock<Regex> =
    LazyLock::new(|| Regex::new(r"[\w.%+/@-]+(?:,[0-9][\w.%]*)*").expect("the pattern is valid"));
/// What sets a terminal's colour or moves its cursor.
static ESCAPE: LazyLock<Regex> =
    LazyLock::new(|| Regex::new(r"\x1b(?:\[[0-?]*[@-~]|\(B)").expect("the pattern is valid"));

/// The metrics in the output of one run of `health`.
#[derive(Default)]
pub struct HealthOutput {
    /// Each metric that was named, with its value as it was printed.
    values: BTreeMap<String, String>,
    score_is_a_copy: bool,
    /// Why a metric has no value, if that is not for lack of one.
    doubts: BTreeMap<String, String>,
    /// The values that could be read.
    metrics: BTreeMap<String, f64>,
    last_line: String,
}

impl HealthOutput {
    pub fn parse(printed: &str) -> Self {
        let plain = ESCAPE.replace_all(printed, "");
        let text = plain.trim_start_matches('\u{feff}').trim_end();
        let last_line = text.trim_start().rsplit(['\n', '\r']).next().unwrap_or_default().to_owned();
        let text = text.replace(" %", "%").replace("\u{a0}%", "%");
        let (flat, object) = json::flatten(&text);
        let (mut output, ending) = match object {
            Some(values) => (Self { values, ..Self::default() }, None),
            None => {
                let (output, ending) = trailing_words(&text);
                (output, Some(ending))
            }
        };
        let may_be_broken = ending.is_some() && output.values.is_empty();
        if let Some(defect) =
            may_be_broken.then(|| json::defect(printed.trim_start_matches('\u{feff}'))).flatten()
        {
            output.doubts.insert(SCORE.to_owned(), defect);
        } else {
            let (values, is_whole) = (score::values(&flat), printed.len() < MOST_PRINTED);
            if let Some(ending) = ending.or(output.values.contains_key(SCORE).then_some(Ending::Pair)) {
                output.settle_score(&values, ending, is_whole);
            }
            output.settle_other_metrics(&values, is_whole);
        }
        let metrics =
            output.values.keys().filter_map(|name| Some((name.clone(), output.read(name).ok()?))).collect();
        Self { metrics, last_line, ..output }
    }

    fn settle_score(&mut self, values: &[Value], ending: Ending, is_whole: bool) {
        match score::choose(values, ending, is_whole) {
            Ok(None) => return,
            Ok(Some(score)) => _ = self.values.insert(SCORE.to_owned(), score.to_owned()),
            Err(unclear) => self.refuse(SCORE, &unclear),
        }
        self.score_is_a_copy = false;
    }

    /// A rollout can watch any metric, so one camera's `recall` must not hide another's either.
    fn settle_other_metrics(&mut self, values: &[Value], is_whole: bool) {
        let mut readings = BTreeMap::<_, Vec<_>>::new();
        let is_given = |it: &&Value| it.is_tied && it.label != SCORE && self.values.contains_key(it.label);
        values.iter().filter(is_given).for_each(|it| readings.entry(it.label).or_default().push(it));
        for (name, readings) in readings {
            let last = readings.last().expect("each list has a reading");
            if let Some(unclear) =
                last.number.and_then(|_| score::rival(last, readings.iter().copied(), is_whole))
            {
                self.refuse(name, &unclear);
            }
        }
    }

    fn refuse(&mut self, name: &str, unclear: &Unclear) {
        self.values.remove(name);
        let why = match unclear {
            Unclear::Rivals(one, other) => {
                format!("the {name:.32} could be \"{one:.16}\" or \"{other:.16}\"")
            }
            Unclear::TooLong => {
                format!("over {} KiB is too long to search for the {name:.32}", MOST_PRINTED >> 10)
            }
        };
        self.doubts.insert(name.to_owned(), why);
    }

    /// What the node is told: the metrics, and a mark if the score only repeats the other.
    pub fn sample(&self) -> Vec<(&str, f64)> {
        let mark = self.score_is_a_copy.then_some((Metric::SCORE_IS_A_COPY, 1.0));
        self.metrics.iter().map(|(name, &value)| (name.as_str(), value)).chain(mark).collect()
    }

    pub fn metrics(&self) -> &BTreeMap<String, f64> {
        &self.metrics
    }

    /// Why the first of the `wanted` metrics that cannot be read has no value. Where nothing is wanted by name, the
    /// output must still give some metric, and no `score` that is unreadable.
    pub fn complaint<'a>(&self, wanted: impl IntoIterator<Item = &'a str>) -> Option<String> {
        let needs_a_score =
            self.values.contains_key(SCORE) || self.doubts.contains_key(SCORE) || self.metrics.is_empty();
        let mut wanted: Vec<_> = wanted.into_iter().collect();
        if wanted.is_empty() && needs_a_score {
            wanted.push(SCORE);
        }
        wanted.into_iter().find_map(|name| self.read(name).err())
    }

    fn read(&self, name: &str) -> Result<f64, String> {
        let Some(printed) = self.values.get(name) else {
            let doubt =
                self.doubts.get(name).or(self.doubts.values().next().filter(|_| self.values.is_empty()));
            return Err(match (doubt, self.last_line.as_str()) {
                (Some(doubt), _) => doubt.clone(),
                (_, "") => "it printed nothing".to_owned(),
                (_, line) => format!("no {name} in {}", quote(line)),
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

/// The pairs that the text ends with, and its last word if that is a score. Of two values for a name, the later counts.
fn trailing_words(text: &str) -> (HealthOutput, Ending) {
    let joined = text.replace(" =", "=").replace("= ", "=");
    let line = |text: &str| text.rfind(['\n', '\r']).map_or(0, |at| at + 1);
    let (mut all, last_line) = (words(&joined), words(&joined[line(&joined)..]));
    let (mut values, mut ending) = (BTreeMap::new(), None);
    if let Some((&bare, before)) = last_line.split_last()
        && number(bare).is_some()
        && introduces_a_score(before)
    {
        values.insert(SCORE.to_owned(), bare.to_owned());
        all.pop();
        ending =
            Some(if before.iter().all(|word| word.contains('=')) { Ending::Bare } else { Ending::Label });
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
        return (HealthOutput { values, score_is_a_copy: true, ..HealthOutput::default() }, Ending::Label);
    }
    let ending = ending.unwrap_or(if values.contains_key(SCORE) { Ending::Pair } else { Ending::NoScore });
    (HealthOutput { values, ..HealthOutput::default() }, ending)
}

/// Whether a number is a score if these words come before it on its line. Error messages end in numbers too.
fn introduces_a_score(before: &[&str]) -> bool {
    let label =
        Vec::from_iter(before.iter().filter(|word| !word.contains('=')).map(|word| word.to_lowercase()));
    match &label[..] {
        [] => true,
        [.., last] if last.trim_end_matches(':') == SCORE => true,
        _ if label.iter().any(|word| is_trouble(word)) => false,
        [earlier @ .., last] => earlier.is_empty() || last.ends_with(':'),
    }
}

fn is_trouble(text: &str) -> bool {
    let text = text.to_lowercase();
    TROUBLE.iter().any(|word| text.contains(word))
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
mod tests;
