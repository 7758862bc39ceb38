//! Names that only the whole output can show to be those of parts, because parts come in families.
//!
//! Alone, `device=cuda` is a setting and `lens=2` is a metric. Beside `device=npu` and `lens=1`, they name parts.

use std::collections::{BTreeMap, BTreeSet};

use super::{
    SCORE, WORD, is_fraction, number,
    subject::{PARTS, PROGRESS, has_one_of, hash, names, without_times},
};

/// The names of parts that a log also gives to its settings.
const SETTINGS: &str = "channel device head id idx index name stream";
/// With one of these, or a participle, two words tell how a part is doing.
const STATES: &str = "found ok online open ready";
/// Besides plurals and participles, these count things or tries.
const COUNTS: &str = "attempt check count cycle error found i image loop lost n num ok pass queue ready retry round \
                      sample seen sent seq status test tick total trial try warm";

#[derive(Default)]
pub struct Families {
    /// The settings that have more than one value.
    varied: BTreeSet<String>,
    /// For each shape of line, the names whose whole numbers run from 0 or 1 with no gap.
    numbered: BTreeMap<u64, BTreeSet<String>>,
}

impl Families {
    pub fn of(text: &str) -> Self {
        let mut settings = BTreeMap::<_, BTreeSet<_>>::new();
        let mut numbers = BTreeMap::<_, BTreeSet<u32>>::new();
        for line in text.split(['\n', '\r']).map(|line| without_times(line).to_lowercase()) {
            let words = words(&line);
            if let Some((kind, which)) =
                kind_and_which(&words).filter(|it| line.contains('=') || !has_one_of(STATES, it.1))
            {
                settings.entry(kind.to_owned()).or_default().insert(which.to_owned());
            }
            let is_a_reading = |word: &&str| *word == SCORE || is_fraction(word) && number(word).is_some();
            if words.len() == 2 || words.iter().any(is_a_reading) {
                let shape = hash(names(&line).0);
                for pair in words.windows(2) {
                    if let Some(value) = pair[1].parse().ok().filter(|_| may_be_a_kind(pair[0])) {
                        numbers.entry((shape, pair[0].to_owned())).or_default().insert(value);
                    }
                }
            }
        }
        let varied = settings.into_iter().filter(|(_, all)| all.len() > 1).map(|(kind, _)| kind).collect();
        let mut numbered = BTreeMap::<_, BTreeSet<_>>::new();
        for ((shape, name), _) in numbers.into_iter().filter(|(_, all)| is_a_numbering(all)) {
            numbered.entry(shape).or_default().insert(name);
        }
        Self { varied, numbered }
    }

    /// The names that number parts in a line that has these `names`.
    pub fn numbered_in(&self, names: &[String]) -> Option<&BTreeSet<String>> {
        self.numbered.get(&hash(names))
    }

    /// As `camera=front` and `Rear camera` are.
    pub fn is_only_a_part(&self, line: &str, names: &[String]) -> bool {
        let line = line.to_lowercase();
        let words = words(&line);
        let Some((kind, which)) = kind_and_which(&words) else {
            return words.len() == 2 && self.numbered_in(names).is_some();
        };
        let is_surely_a_kind =
            kind.split(['_', '-', '.']).any(|it| has_one_of(PARTS, it) && !has_one_of(SETTINGS, it));
        self.varied.contains(kind) || is_surely_a_kind && !which.contains('/') && !is_a_state(which, &line)
    }
}

fn words(line: &str) -> Vec<&str> {
    WORD.find_iter(line).map(|word| word.as_str()).collect()
}

fn kind_and_which<'a>(words: &[&'a str]) -> Option<(&'a str, &'a str)> {
    let &[one, other] = words else { return None };
    [(one, other), (other, one)].into_iter().find(|(kind, _)| has_one_of(PARTS, kind))
}

/// A kind of part is a noun in the singular.
fn may_be_a_kind(name: &str) -> bool {
    let is_a_plural = |word: &str| {
        word.ends_with('s') && !["ss", "us", "is", "lens"].iter().any(|ending| word.ends_with(ending))
    };
    name.starts_with(char::is_alphabetic)
        && name != SCORE
        && !has_one_of(PROGRESS, name)
        && !has_one_of(COUNTS, name)
        && !name.split(['_', '-', '.']).any(|word| is_a_plural(word) || is_a_participle(word))
}

/// A participle tells of a state only in a phrase, such as `opening camera`. In `class: seaweed` it is a name.
fn is_a_state(word: &str, line: &str) -> bool {
    has_one_of(STATES, word) || is_a_participle(word) && !line.contains(['=', ':'])
}

/// Short words such as `red`, `feed` and `wing` are none.
fn is_a_participle(word: &str) -> bool {
    let word = word.trim_end_matches('.');
    word.len() > 5 && (word.ends_with("ed") || word.ends_with("ing")) && word != "infrared"
}

fn is_a_numbering(all: &BTreeSet<u32>) -> bool {
    let (Some(&first), Some(&last)) = (all.first(), all.last()) else { return false };
    first <= 1 && first < last && (last - first) as usize == all.len() - 1
}
