//! Which value is the score, where the output has several that could be.
//!
//! | The output ends in | The score is | It is unclear if |
//! |---|---|---|
//! | A value named `score` | That value | Another is on its line, or is the score of something else |
//! | A bare number | That number | The report that it ends has named another |
//! | A number with another label | A value named `score`, or else that number | Some other value could be meant as well |
//! | Anything else | A value named `score`, if only labelled values follow it | |

use std::sync::LazyLock;

use regex::Regex;

use super::{SCORE, is_fraction, is_trouble, names_a_part, number};

/// These say nothing of what a value on their line is.
const LOG_LEVELS: [&str; 3] = ["debug", "info", "notice"];
/// What programs print for a figure that they could not work out.
const NO_NUMBER: [&str; 6] = ["-nan", "inf", "n/a", "nan", "none", "null"];

static WORD: LazyLock<Regex> =
    LazyLock::new(|| Regex::new(r"[\w.%+/@-]+(?:,[0-9][\w.%]*)*").expect("the pattern is valid"));
static TITLE: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(r"^(?:[^:=]+:|\[[^\]]+\]|(?:#+|==+|--+) *\w.*)\s*$").expect("the pattern is valid")
});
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

/// The values that could both be the score, as they were printed.
pub struct Unclear<'a>(pub &'a str, pub &'a str);

/// A word, seen as the value of the word before it.
#[derive(Clone, Copy)]
struct Value<'a> {
    printed: &'a str,
    label: &'a str,
    /// Whether a colon or an equals sign ties it to its label.
    is_tied: bool,
    line: usize,
    /// The line that its own is indented under, or else the title above it, if any.
    heading: &'a str,
    /// The text before its label on its line, and all the text after it.
    before: &'a str,
    after: &'a str,
}

/// Returns the score if that is not simply the ending's.
pub fn choose(text: &str, ending: Ending) -> Result<Option<&str>, Unclear<'_>> {
    let values = values(text);
    let named: Vec<_> = values.iter().filter(|value| value.is_named_score()).collect();
    let Some(last) = values.last() else { return Ok(None) };
    let Some(&score) = named.last() else {
        let is_rival = |other: &&Value| other.may_be_a_score() && !other.is_earlier_reading_of(last);
        let rival = values.iter().rev().skip(1).filter(|it| it.differs_from(last)).find(is_rival);
        return rival.filter(|_| ending == Ending::Label).map_or(Ok(None), |it| Err(it.against(last)));
    };
    let is_in_report = score.line == last.line || score.before.trim().is_empty();
    let wins = match ending {
        Ending::Pair => None,
        Ending::Label if std::ptr::eq(score, last) => None,
        Ending::Label if score.subject().is_empty() && are_fields(score.after) => Some(score.printed),
        Ending::Label => return if score.differs_from(last) { Err(score.against(last)) } else { Ok(None) },
        Ending::Bare => {
            let between = score.after.strip_suffix(last.printed).unwrap_or_default();
            let is_rival = is_in_report && score.may_be_a_score() && are_fields(between);
            return if is_rival && score.differs_from(last) { Err(score.against(last)) } else { Ok(None) };
        }
        Ending::NoScore if is_in_report && !is_trouble(score.before) && are_fields(score.after) => {
            Some(score.printed)
        }
        Ending::NoScore => return Ok(None),
    };
    // A log may give the score again and again, and then the last counts.
    let subject = score.subject();
    // But it may be of a part of the model if it has a setting that the other lacks.
    let (setting, is_singled_out) =
        (score.setting(), !score.heading.is_empty() || score.tags().next().is_some());
    let is_rival = |other: &&&Value| match (other.subject(), ending) {
        _ if other.line == score.line => true,
        (theirs, _) if theirs == subject => !setting.is_empty() && other.setting() != setting,
        _ if is_singled_out => true,
        (theirs, Ending::Pair) => theirs.is_empty(),
        _ => !subject.is_empty(),
    };
    let mut others = named.iter().filter(|other| other.may_be_a_score() && other.differs_from(score));
    others.rfind(is_rival).map_or(Ok(wins), |other| Err(other.against(score)))
}

/// A label that ends its line gets an empty value, as a shell prints for a variable that is not set.
fn values(text: &str) -> Vec<Value<'_>> {
    let (mut values, mut start) = (Vec::new(), 0);
    let (mut headings, indent) = (Vec::new(), |line: &str| line.len() - line.trim_start().len());
    // A title heads what follows it, unless that is indented, when it heads only the indented lines.
    let mut title = "";
    for (line, content) in text.split(['\n', '\r']).enumerate() {
        if !content.trim().is_empty() {
            if headings.last().is_some_and(|&(depth, above)| above == title && depth < indent(content)) {
                title = "";
            }
            if indent(content) == 0 && TITLE.is_match(content) {
                title = content;
            }
            headings.truncate(headings.partition_point(|&(depth, _)| depth < indent(content)));
            headings.push((indent(content), content));
        }
        let heading = headings.iter().nth_back(1).map_or(title, |&(_, heading)| heading);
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
                heading,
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

fn has_a_digit(word: &str) -> bool {
    word.contains(|it: char| it.is_ascii_digit())
}

impl<'a> Value<'a> {
    fn is_named_score(&self) -> bool {
        self.label.eq_ignore_ascii_case(SCORE) && (self.is_tied || number(self.printed).is_some())
    }

    /// Prose has many a 0 and 1, so those count only as the value of a label, or at the start of a line.
    fn may_be_a_score(&self) -> bool {
        let is_given = self.is_tied || self.label.is_empty() || self.after.starts_with(['\n', '\r']);
        match number(self.printed) {
            _ if is_trouble(self.label) => false,
            Some(_) if self.is_named_score() => true,
            Some(value) => (0.0..=1.0).contains(&value) && (is_given || is_fraction(self.printed)),
            None => is_given && NO_NUMBER.iter().any(|it| it.eq_ignore_ascii_case(self.printed)),
        }
    }

    fn differs_from(&self, other: &Self) -> bool {
        number(self.printed) != number(other.printed)
    }

    fn is_earlier_reading_of(&self, later: &Self) -> bool {
        self.line < later.line && self.label == later.label && self.subject() == later.subject()
    }

    /// The words that say whose value it is, as in `rear camera score: 0.9`. They go back to the last value or comma.
    fn subject(&self) -> Vec<String> {
        let words = self.before.rsplit([',', ';', '|', '{']).next().unwrap_or_default().split_whitespace();
        (words.rev().take_while(|word| !word.contains('=')))
            .map(|word| word.trim_matches(|it: char| !it.is_alphanumeric()).to_lowercase())
            .take_while(|word| !word.starts_with(|it: char| it.is_ascii_digit()))
            .filter(|word| !word.is_empty() && !LOG_LEVELS.contains(&word.as_str()))
            .collect()
    }

    /// The pairs on its line whose values are words, such as `mode=night`, or that name a part, such as `class=3`.
    fn tags(&self) -> impl Iterator<Item = &'a str> {
        let rest_of_line = self.after.split(['\n', '\r']).next().unwrap_or_default();
        let is_tag = |word: &&str| {
            word.split_once('=').is_some_and(|(name, value)| {
                names_a_part(name) || value.contains(char::is_alphabetic) && !has_a_digit(value)
            })
        };
        self.before.split_whitespace().chain(rest_of_line.split_whitespace()).filter(is_tag)
    }

    /// Its heading, the words before it and its tags. What changes from line to line of a log is blanked.
    fn setting(&self) -> Vec<&'a str> {
        let words = [self.heading, self.before].into_iter().flat_map(|text| WORD.find_iter(text));
        let changes =
            |word: &str| has_a_digit(word) || LOG_LEVELS.iter().any(|it| it.eq_ignore_ascii_case(word));
        words.map(|word| if changes(word.as_str()) { "" } else { word.as_str() }).chain(self.tags()).collect()
    }

    fn against(&self, later: &Self) -> Unclear<'a> {
        Unclear(self.printed, later.printed)
    }
}
