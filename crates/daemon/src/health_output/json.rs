//! The JSON objects in the output.

use std::{collections::BTreeMap, fmt, sync::LazyLock};

use regex::{Captures, Regex};
use serde::de::{Deserializer, MapAccess, Visitor};
use serde_json::Value;

use crate::supervisor::MOST_PRINTED;

/// Python writes these words bare, though JSON has none of them.
static NOT_FINITE: LazyLock<Regex> =
    LazyLock::new(|| Regex::new(r#""(?:[^"\\\n]|\\.)*"|(NaN|-?Infinity)"#).expect("the pattern is valid"));

/// The text with each object rewritten as one line of pairs, so that one rule serves every form. If the text ends with
/// an object, this also returns its members, each as it was printed.
pub fn flatten(text: &str) -> (String, Option<BTreeMap<String, String>>) {
    let text = with_words_quoted(text);
    let (mut flat, mut rest, mut last) = (String::new(), text.as_str(), None);
    while let Some(at) = rest.find('{') {
        flat += &rest[..at];
        let mut objects = serde_json::Deserializer::from_str(&rest[at..]).into_iter();
        if let Some(Ok(Object(members))) = objects.next() {
            members.iter().for_each(|(name, value)| write_pair(&mut flat, "", name, value));
            rest = &rest[at + objects.byte_offset()..];
            flat.extend(rest.trim_start_matches([' ', ',']).starts_with('{').then_some('\n'));
            last = rest.is_empty().then_some(members);
        } else {
            flat.push('{');
            rest = &rest[at + 1..];
        }
    }
    (flat + rest, last.map(|it| it.into_iter().map(|(name, value)| (name, as_printed(&value))).collect()))
}

/// An inner member can say whose score the object has, but is itself no score. Its name gets a `prefix` for that reason.
fn write_pair(flat: &mut String, prefix: &str, name: &str, value: &Value) {
    match value {
        Value::Object(inner) => inner.iter().for_each(|(name, value)| write_pair(flat, "_", name, value)),
        Value::Array(items) => {
            items.iter().filter(|it| it.is_string()).for_each(|it| write_pair(flat, "_", "", it))
        }
        _ => *flat += &format!("{prefix}{}={}, ", one_word(name), one_word(&as_printed(value))),
    }
}

/// So that nothing inside a string can pass for a pair. A time keeps its colons, and a number its comma.
fn one_word(text: &str) -> String {
    let text = text.trim();
    let kept = if text.starts_with(|it: char| it.is_ascii_digit()) { ".%+-:," } else { ".%+-" };
    text.replace(|it: char| !it.is_alphanumeric() && !kept.contains(it), "_")
}

fn as_printed(value: &Value) -> String {
    value.as_str().map_or_else(|| value.to_string(), str::to_owned)
}

/// The members in the order of their printing, with any name that is repeated.
struct Object(Vec<(String, Value)>);

impl<'de> serde::Deserialize<'de> for Object {
    fn deserialize<D: Deserializer<'de>>(json: D) -> Result<Self, D::Error> {
        json.deserialize_map(Self(Vec::new()))
    }
}

impl<'de> Visitor<'de> for Object {
    type Value = Self;

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("an object")
    }

    fn visit_map<A: MapAccess<'de>>(mut self, mut members: A) -> Result<Self, A::Error> {
        while let Some(member) = members.next_entry()? {
            self.0.push(member);
        }
        Ok(self)
    }
}

/// For output that ends with no object: what is wrong with it, if it looks like an object.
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
