//! Output that ends in a JSON object.

use std::{collections::BTreeMap, iter, sync::LazyLock};

use regex::{Captures, Regex};
use serde_json::{Map, Value};

use super::{SCORE, names_a_part, number, trailing_words};
use crate::supervisor::MOST_PRINTED;

type Members = BTreeMap<String, String>;

/// Python writes these words bare, though JSON has none of them.
static NOT_FINITE: LazyLock<Regex> =
    LazyLock::new(|| Regex::new(r#""(?:[^"\\\n]|\\.)*"|(NaN|-?Infinity)"#).expect("the pattern is valid"));

/// So many of the last objects are compared, which bounds the work.
const MOST_COMPARED: usize = 16;

/// The members of the object that the text ends with, each as it was printed.
pub fn members(text: &str) -> Option<Members> {
    last_object(&text.ends_with('}').then(|| with_words_quoted(text))?).map(|(_, members)| members)
}

/// The text before the object that it ends with, and that object's members.
fn last_object(text: &str) -> Option<(&str, Members)> {
    let mut starts = text.match_indices('{').map(|(at, _)| text.split_at(at));
    let (before, object): (_, Map<String, Value>) =
        starts.find_map(|(before, json)| Some((before, serde_json::from_str(json).ok()?)))?;
    let as_printed = |value: Value| value.as_str().map_or_else(|| value.to_string(), str::to_owned);
    Some((before.trim_end(), object.into_iter().map(|(name, value)| (name, as_printed(value))).collect()))
}

/// An earlier score of something else, if the `last` object names a part of the model, as `"class": "buoy"` does.
pub fn rival_score(text: &str, last: &Members) -> Option<String> {
    let part = |it: &Members| Vec::from_iter(it.clone().into_iter().filter(|(name, _)| names_a_part(name)));
    let (score, own) = (number(last.get(SCORE)?), Some(part(last)).filter(|it| !it.is_empty())?);
    let text = with_words_quoted(text);
    let earlier = |(before, _): &(_, Members)| match *before {
        "" => None,
        _ => last_object(before).or_else(|| Some(("", trailing_words(before).0.values))),
    };
    let others = iter::successors(last_object(&text), earlier).take(MOST_COMPARED).map(|(_, it)| it);
    others.filter(|it| part(it) != own).filter_map(|mut it| it.remove(SCORE)).find(|it| number(it) != score)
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
