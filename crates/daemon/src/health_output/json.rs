//! Output that ends in a JSON object.

use std::{collections::BTreeMap, sync::LazyLock};

use regex::{Captures, Regex};
use serde_json::{Map, Value};

use super::{SCORE, number};
use crate::supervisor::MOST_PRINTED;

/// Python writes these words bare, though JSON has none of them.
static NOT_FINITE: LazyLock<Regex> =
    LazyLock::new(|| Regex::new(r#""(?:[^"\\\n]|\\.)*"|(NaN|-?Infinity)"#).expect("the pattern is valid"));

/// The members of the object that the text ends with, each as it was printed.
pub fn members(text: &str) -> Option<BTreeMap<String, String>> {
    let text = text.ends_with('}').then(|| with_words_quoted(text))?;
    let mut starts = text.match_indices('{').map(|(at, _)| &text[at..]);
    let object: Map<String, Value> = starts.find_map(|json| serde_json::from_str(json).ok())?;
    let as_printed = |value: Value| value.as_str().map_or_else(|| value.to_string(), str::to_owned);
    Some(object.into_iter().map(|(name, value)| (name, as_printed(value))).collect())
}

/// The score of an earlier line's object, if that spoke of the whole model and the `last` names a part, as `"class": "buoy"` does.
pub fn score_of_the_whole(text: &str, last: &BTreeMap<String, String>) -> Option<String> {
    let is_a_name = |value: &String| {
        value.chars().all(|it| it.is_alphabetic() || " _-".contains(it))
            && serde_json::from_str::<Value>(value).is_err()
    };
    let score = number(last.get(SCORE).filter(|_| last.values().any(is_a_name))?);
    let earlier =
        text.lines().rev().skip(1).filter_map(|line| members(line.starts_with('{').then_some(line)?));
    (earlier.filter(|object| !object.values().any(is_a_name)))
        .find_map(|mut object| object.remove(SCORE))
        .filter(|other| number(other) != score)
}

/// For output that has no [`members`]: what is wrong with it, if it looks like an object.
pub fn defect(printed: &str) -> Option<String> {
    let text = with_words_quoted(printed.trim_end());
    let start = text.rfind("\n{").map(|at| at + 1).or_else(|| text.starts_with('{').then_some(0));
    if !text.ends_with('}') {
        let error = serde_json::from_str::<Value>(&text[start?..]).err()?;
        return error.is_eof().then(|| "its JSON is cut short".to_owned());
    }
    if printed.len() >= MOST_PRINTED && !text.contains("\n{") {
        return Some(format!("its JSON is over {} KiB", MOST_PRINTED >> 10));
    }
    let error = serde_json::from_str::<Value>(&text[start.or_else(|| text.find('{'))?..]).err()?;
    Some(format!("invalid JSON: {error}"))
}

fn with_words_quoted(text: &str) -> String {
    let quote = |found: &Captures| match found.get(1) {
        Some(word) => format!("\"{}\"", word.as_str()),
        None => found[0].to_owned(),
    };
    NOT_FINITE.replace_all(text, quote).into_owned()
}
