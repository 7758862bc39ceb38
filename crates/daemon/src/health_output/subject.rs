//! What each line of the output is about, such as the rear camera or one class.
//!
//! Every word counts, unless it is known to say nothing of that: a measurement, a time, a count of steps or a log's level.
//! So an unforeseen way of naming a part can cause a refusal, and not a wrong score.

use std::{
    borrow::Cow,
    collections::BTreeSet,
    hash::{DefaultHasher, Hash, Hasher},
    sync::LazyLock,
};

use regex::{Match, Regex};

use super::{SCORE, WORD, families::Families, is_fraction, number};

pub const LOG_LEVELS: [&str; 3] = ["debug", "info", "notice"];
/// A number with one of these in its name says when a reading was made, or what it cost.
pub const PROGRESS: &str = "batch date elapsed epoch fps frame frames iter iteration latency level ms run s seconds \
                        step t time timestamp ts uptime";
/// A number with one of these in its name is no measurement, wherever it stands.
pub const PARTS: &str = "cam camera category channel class cls device head id idx index label name sensor \
                     side stream zone";
/// No part has a number so large, and a count of seconds since 1970 does.
const UNIX_TIME: f64 = 1e9;

static TIME: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(r"\d{4}[-/]\d\d[-/]\d\d[T_]?|\d\d?:\d\d:\d\d(?:[.,]\d+)?(?:Z|[+-]\d\d:?\d\d)?")
        .expect("the pattern is valid")
});
static TITLE: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(r"^(?:[^:=]+:|\[[^\]]+\]|(?:#+|==+|--+) *\w.*)\s*$").expect("the pattern is valid")
});

/// It holds hashes, so that to compare two takes the same time however long their lines are.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Subject {
    /// Of the lines that this one is indented under, and the title above them.
    headings: Option<u64>,
    /// Of the line's own words.
    words: Option<u64>,
    /// How many names of other values stand before the score, and their hash.
    lead: Option<(usize, u64)>,
}

impl Subject {
    pub fn is_the_whole_model(self) -> bool {
        self.headings.is_none() && self.words.is_none()
    }

    /// A line that names nothing speaks for all that came before it under its heading, as a total does.
    pub fn sums_up(self, earlier: Self) -> bool {
        // Lines of one shape with other names, as `front_fps=30` and `rear_fps=30` make them, are about other parts.
        let is_a_sibling =
            self.lead.zip(earlier.lead).is_some_and(|(own, other)| own.0 == other.0 && own != other);
        !is_a_sibling
            && (self.is_the_whole_model() || self.words.is_none() && self.headings == earlier.headings)
    }
}

/// Follows the headings from line to line.
#[derive(Default)]
pub struct Outline {
    families: Families,
    /// The lines that the next may be indented under, each with its depth.
    open: Vec<(usize, u64)>,
    title: Option<u64>,
    is_just_below_title: bool,
}

impl Outline {
    pub fn of(text: &str) -> Self {
        Self { families: Families::of(text), ..Self::default() }
    }

    pub fn subject_of(&mut self, line: &str) -> Subject {
        if line.trim().is_empty() {
            return Subject::default();
        }
        let depth = line.len() - line.trim_start().len();
        let timeless = without_times(line);
        let (names, before_score) = names(&timeless);
        let words = naming_words(&timeless, self.families.numbered_in(&names));
        let naming = BTreeSet::from_iter(&words);
        let lead = Vec::from_iter(names[..before_score].iter().filter(|it| !naming.contains(it)));
        let is_title = depth == 0
            && !(words.is_empty() && names.is_empty())
            && (TITLE.is_match(line) || self.families.is_only_a_part(&timeless, &names));
        // A title heads what follows it, unless that is indented, when it heads only the indented lines.
        if is_title || self.is_just_below_title && depth > 0 {
            self.title = None;
        }
        self.is_just_below_title = is_title;
        self.open.truncate(self.open.partition_point(|&(above, _)| above < depth));
        let headings = self.open.last().map(|&(_, heading)| heading).or(self.title);
        let lead = (!lead.is_empty()).then(|| (lead.len(), hash(lead)));
        let subject = Subject { headings, words: (!words.is_empty()).then(|| hash(words)), lead };
        let as_heading = hash((subject.headings, subject.words, names));
        self.open.push((depth, as_heading));
        if is_title {
            self.title = Some(as_heading);
        }
        subject
    }
}

pub fn without_times(line: &str) -> Cow<'_, str> {
    TIME.replace_all(line, " ")
}

/// Every word that could be a part's name, even if a number follows it, and how many of them come before a score.
pub fn names(line: &str) -> (Vec<String>, usize) {
    let (mut names, mut before_score) = (Vec::new(), None);
    for word in WORD.find_iter(line).map(|it| it.as_str().to_lowercase()) {
        let is_progress = word.split(['_', '-', '.']).all(|it| has_one_of(PROGRESS, it));
        if word == SCORE {
            before_score.get_or_insert(names.len());
        } else if word.starts_with(char::is_alphabetic)
            && !is_progress
            && !LOG_LEVELS.contains(&word.as_str())
        {
            names.push(word);
        }
    }
    (names, before_score.unwrap_or(0))
}

fn naming_words(line: &str, numbered: Option<&BTreeSet<String>>) -> Vec<String> {
    let words = Vec::from_iter(WORD.find_iter(line));
    let score = words.iter().position(|word| word.as_str().eq_ignore_ascii_case(SCORE));
    let is_tied = |at: usize| at > 0 && line[words[at - 1].end()..words[at].start()].contains([':', '=']);
    let says_nothing = |at: usize| {
        let Some(value) = words.get(at).map(|word| word.as_str().trim_end_matches('.')) else { return false };
        let (name, is_tied) = (at.checked_sub(1).map_or("", |it| words[it].as_str()), is_tied(at));
        match number(value) {
            _ if name.eq_ignore_ascii_case(SCORE) && (is_tied || number(value).is_some()) => true,
            None if !value.starts_with(|it: char| it.is_ascii_digit()) => false,
            _ if has_one_of(PROGRESS, name) => true,
            _ if has_one_of(PARTS, name) || numbered.is_some_and(|it| it.contains(&name.to_lowercase())) => {
                false
            }
            Some(it) if is_fraction(value) || it >= UNIX_TIME => true,
            // What leads up to a score says whose it is, as in `lens 2 score: 0.9`. What follows it is a further metric.
            _ => score.map_or(is_tied || words.len() == 1, |score| at > score),
        }
    };
    // In `front: 29.9 fps`, it is the unit that says what the number measures.
    let has_a_unit = |at: usize| {
        let follows = |next: &Match| line[words[at].end()..next.start()].trim().is_empty();
        words.get(at + 1).is_some_and(follows) && !says_nothing(at + 1) && !says_nothing(at + 2)
    };
    let is_naming = |&at: &usize| {
        let word = words[at].as_str();
        // In `camera 2: 0.9` and `front 12.5 score=0.9`, the word before the number is no mere name of a metric.
        let names_a_metric = says_nothing(at + 1)
            && number(word).is_none()
            && (!has_a_unit(at + 1) || has_one_of(PROGRESS, word))
            && (score.is_none_or(|score| at > score) || is_tied(at + 1) || has_one_of(PROGRESS, word));
        !says_nothing(at)
            && !names_a_metric
            && word.contains(char::is_alphanumeric)
            && !LOG_LEVELS.iter().chain(&[SCORE]).any(|it| it.eq_ignore_ascii_case(word))
    };
    (0..words.len()).filter(is_naming).map(|at| words[at].as_str().to_lowercase()).collect()
}

/// As `class_id` has `class`.
pub fn has_one_of(list: &str, name: &str) -> bool {
    name.split(['_', '-', '.']).any(|word| list.split(' ').any(|it| it.eq_ignore_ascii_case(word)))
}

pub fn hash(what: impl Hash) -> u64 {
    let mut hasher = DefaultHasher::new();
    what.hash(&mut hasher);
    hasher.finish()
}
