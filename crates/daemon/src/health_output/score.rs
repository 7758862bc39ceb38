//! Which value is the score, where the output has several that could be.
//!
//! | The output ends in | The score is | It is unclear if |
//! |---|---|---|
//! | A value named `score` | That value | |
//! | A bare number | That number | The report that it ends has named another |
//! | A number with another label | A value named `score`, or else that number | Some other value could be meant as well |
//! | Anything else | A value named `score`, if only labelled values follow it | |
//!
//! Whatever the ending, a score is unclear if [another subject has a different one](rival).

use std::{collections::BTreeMap, sync::LazyLock};

use regex::Regex;

use super::{
    SCORE, WORD, is_fraction, is_trouble, number,
    subject::{LOG_LEVELS, Outline, Subject},
};

/// What programs print for a figure that they could not work out.
const NO_NUMBER: [&str; 6] = ["-nan", "inf", "n/a", "nan", "none", "null"];

static FIELD_END: LazyLock<Regex> =
    LazyLock::new(|| Regex::new(r"[\r\n;|]|,\s").expect("the pattern is valid"));

/// What stands before the number that the output ends in.
#[derive(Clone, Copy, PartialEq)]
pub enum Ending {
    /// The name `score`, in a pair that may have other pairs after it.
    Pair,
    Bare,
    Label,
    NoScore,
}

pub enum Unclear<'a> {
    /// The values that could both be meant, as they were printed.
    Rivals(&'a str, &'a str),
    /// A rival could be in the part of the output that was not kept.
    TooLong,
}

/// A word, seen as the value of the word before it.
#[derive(Clone, Copy)]
pub struct Value<'a> {
    printed: &'a str,
    pub number: Option<f64>,
    pub label: &'a str,
    /// Whether a colon or an equals sign ties it to its label.
    pub is_tied: bool,
    line: usize,
    subject: Subject,
    /// The text before its label on its line, and all the text after it.
    before: &'a str,
    after: &'a str,
}

/// Returns the score if that is not simply the ending's. The output `is_whole` unless it has lost its start.
pub fn choose<'a>(
    values: &[Value<'a>],
    ending: Ending,
    is_whole: bool,
) -> Result<Option<&'a str>, Unclear<'a>> {
    let Some(last) = values.last() else { return Ok(None) };
    let named = values.iter().rfind(|value| value.is_named_score());
    let is_in_report = |score: &Value| score.line == last.line || score.before.trim().is_empty();
    let score = match (ending, named) {
        (Ending::Pair, Some(score)) => score,
        (Ending::Bare, Some(score)) => {
            let between = score.after.strip_suffix(last.printed).unwrap_or_default();
            if is_in_report(score)
                && score.may_be_a_score()
                && are_fields(between)
                && score.differs_from(last)
            {
                return Err(score.against(last));
            }
            last
        }
        (Ending::Bare, None) => last,
        (Ending::Label, Some(score)) if std::ptr::eq(score, last) => last,
        (Ending::Label, Some(score)) if score.is_unqualified() && are_fields(score.after) => score,
        (Ending::Label, Some(score)) if score.differs_from(last) => return Err(score.against(last)),
        (Ending::Label, Some(_)) => last,
        (Ending::Label, None) if !is_whole => return Err(Unclear::TooLong),
        (Ending::Label, None) => {
            let is_rival = |other: &&Value| other.may_be_a_score() && !other.is_earlier_reading_of(last);
            let rival = values.iter().filter(|it| it.differs_from(last)).rfind(is_rival);
            return rival.map_or(Ok(None), |it| Err(it.against(last)));
        }
        (Ending::NoScore, Some(score))
            if is_in_report(score) && !is_trouble(score.before) && are_fields(score.after) =>
        {
            score
        }
        (Ending::NoScore | Ending::Pair, _) => return Ok(None),
    };
    let is_a_reading = |it: &&Value| it.may_be_a_score() && (it.is_named_score() || it.stands_alone());
    let readings = values.iter().filter(is_a_reading);
    let is_the_endings = ending == Ending::Pair || std::ptr::eq(score, last);
    rival(score, readings, is_whole).map_or(Ok((!is_the_endings).then_some(score.printed)), Err)
}

/// Why the `chosen` one of a metric's `readings` cannot stand for them all. A later reading of a subject replaces an
/// earlier one, unless they share a line.
pub fn rival<'a, 'v>(
    chosen: &Value<'a>,
    readings: impl Iterator<Item = &'v Value<'a>>,
    is_whole: bool,
) -> Option<Unclear<'a>>
where
    'a: 'v,
{
    let mut latest = BTreeMap::new();
    for reading in readings {
        if reading.line == chosen.line && reading.differs_from(chosen) {
            return Some(reading.against(chosen));
        }
        latest.insert(reading.subject, reading);
    }
    let is_replaced =
        |other: &Value| other.subject == chosen.subject || chosen.subject.sums_up(other.subject);
    let rivals = latest.into_values().filter(|other| other.differs_from(chosen) && !is_replaced(other));
    let may_be_unseen = !is_whole && !chosen.subject.is_the_whole_model();
    let rival = rivals.max_by_key(|other| other.line).map(|other| other.against(chosen));
    rival.or(may_be_unseen.then_some(Unclear::TooLong))
}

/// A label that ends its line gets an empty value, as a shell prints for a variable that is not set.
pub fn values(text: &str) -> Vec<Value<'_>> {
    let (mut values, mut start, mut outline) = (Vec::new(), 0, Outline::of(text));
    for (line, content) in text.split(['\n', '\r']).enumerate() {
        let subject = outline.subject_of(content);
        let mut label = 0..0;
        let end = content.trim_end().ends_with([':', '=']).then_some(content.len()..content.len());
        for word in WORD.find_iter(content).map(|word| word.range()).chain(end) {
            let (gap, name) = (&content[label.end..word.start], &content[label.clone()]);
            let is_part_of_a_time = gap == ":" && name.ends_with(|it: char| it.is_ascii_digit());
            let printed = content[word.clone()].trim_end_matches('.');
            values.extend((!is_part_of_a_time || printed.starts_with("0.")).then_some(Value {
                printed,
                label: name,
                is_tied: gap.contains([':', '=']),
                line,
                subject,
                number: number(printed),
                before: &content[..label.start],
                after: &text[start + word.end..],
            }));
            label = word;
        }
        start += content.len() + 1;
    }
    values
}

/// Whether the text is only labelled values, and so no message that could put an earlier score in doubt.
fn are_fields(text: &str) -> bool {
    FIELD_END.split(text).enumerate().all(|(place, field)| {
        let field = field.trim_matches(|it: char| it.is_whitespace() || ",\"'()[]{}".contains(it));
        let spaced = || field.split_once(' ').filter(|(_, value)| place > 0 && number(value).is_some());
        // Trouble is told in words, counts and codes. A fraction, as of `error_rate`, is a measurement.
        let tells_no_trouble = |value: f64| value == 0.0 || value.fract() != 0.0;
        let is_sound = |(label, value): (&str, &str)| {
            label.starts_with(char::is_alphabetic)
                && (!is_trouble(field) || number(value).is_some_and(tells_no_trouble))
        };
        field.is_empty() || field.split_once([':', '=']).or_else(spaced).is_some_and(is_sound)
    })
}

impl<'a> Value<'a> {
    fn is_named_score(&self) -> bool {
        self.label.eq_ignore_ascii_case(SCORE) && (self.is_tied || self.number.is_some())
    }

    /// Prose has many a 0 and 1, so those count only as the value of a label, or at the start of a line.
    fn may_be_a_score(&self) -> bool {
        let is_given = self.is_tied || self.label.is_empty() || self.after.starts_with(['\n', '\r']);
        match self.number {
            _ if is_trouble(self.label) => false,
            Some(_) if self.is_named_score() => true,
            Some(value) => (0.0..=1.0).contains(&value) && (is_given || is_fraction(self.printed)),
            None => is_given && NO_NUMBER.iter().any(|it| it.eq_ignore_ascii_case(self.printed)),
        }
    }

    fn differs_from(&self, other: &Self) -> bool {
        self.number != other.number
    }

    fn is_earlier_reading_of(&self, later: &Self) -> bool {
        self.line < later.line && self.label == later.label && self.subject == later.subject
    }

    fn stands_alone(&self) -> bool {
        self.label.is_empty() && (self.after.is_empty() || self.after.starts_with(['\n', '\r']))
    }

    /// Whether no word just before its label narrows that, as `best` does in `best score: 0.9`.
    fn is_unqualified(&self) -> bool {
        let field = self.before.rsplit([',', ';', '|', '{']).next().unwrap_or_default();
        field.split_whitespace().next_back().is_none_or(|word| {
            let bare = word.trim_matches(|it: char| !it.is_alphanumeric()).to_lowercase();
            word.contains('=')
                || !bare.starts_with(char::is_alphabetic)
                || LOG_LEVELS.contains(&bare.as_str())
        })
    }

    fn against(&self, later: &Self) -> Unclear<'a> {
        Unclear::Rivals(self.printed, later.printed)
    }
}
