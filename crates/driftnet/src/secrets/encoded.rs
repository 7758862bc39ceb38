//! Text in base64. A kubeconfig holds a whole key file so, and a program's source holds a key as strings, one to a line.

use base64::{Engine, engine::general_purpose::STANDARD_NO_PAD};

/// A line of base64 is longer than this, and hardly any word is.
pub(super) const SHORTEST_LINE: usize = 40;
/// Two lines belong together if no more than this lies between them: quotes, an indent, and perhaps a function's name.
const WIDEST_GAP: usize = 100;

/// Decodes each passage of base64 in `bytes`, and has `search` look through it.
pub(super) fn find<T>(bytes: &[u8], search: impl Fn(&[u8]) -> Option<T>) -> Option<T> {
    let mut rest = bytes;
    while let Some(passage) = next_passage(&mut rest) {
        // A letter that stands just before the passage looks like a part of it.
        let found = (0..4).map(|skipped| &passage[skipped..]).find_map(|digits| {
            let mut groups = digits.to_vec();
            groups.resize(digits.len().next_multiple_of(4), b'A');
            search(&STANDARD_NO_PAD.decode(groups).expect("whole groups of digits"))
        });
        if found.is_some() {
            return found;
        }
    }
    None
}

/// The digits of the next long lines that lie close together, and of the short one that ends them.
fn next_passage(rest: &mut &[u8]) -> Option<Vec<u8>> {
    *rest = &rest[next_line(rest)?..];
    let mut passage = Vec::new();
    loop {
        let line = rest.split_off(..digits_in_front(rest))?;
        passage.extend(line);
        let near = &rest[..rest.len().min(WIDEST_GAP + SHORTEST_LINE)];
        let Some(gap) = next_line(near).filter(|_| !rest.starts_with(b"=")) else {
            // Code between the lines has digits too, but fewer in a row.
            let starts = (0..near.len()).rev().filter(|&at| !is_escape(&near[..=at]));
            let runs = starts.map(|at| &near[at..at + digits_in_front(&near[at..])]);
            passage.extend(runs.max_by_key(|run| run.len()).unwrap_or_default());
            return Some(passage);
        };
        *rest = &rest[gap..];
    }
}

/// Where the first long line begins. This reads each stretch from its end, so it skips most bytes of a model's weights.
fn next_line(bytes: &[u8]) -> Option<usize> {
    let mut start = 0;
    while let Some(other) = bytes.get(start..start + SHORTEST_LINE)?.iter().rposition(|&it| !is_digit(it)) {
        start += other + 1;
        start += usize::from(bytes.get(..=start).is_some_and(is_escape));
    }
    Some(start)
}

/// Whether the bytes end in `\n` or `\r`, whose letter is no digit.
fn is_escape(bytes: &[u8]) -> bool {
    matches!(bytes, [.., b'\\', b'n' | b'r'])
}

pub(super) fn digits_in_front(bytes: &[u8]) -> usize {
    bytes.iter().take_while(|&&byte| is_digit(byte)).count()
}

fn is_digit(byte: u8) -> bool {
    byte.is_ascii_alphanumeric() || b"+/".contains(&byte)
}
