//! Text that no chat service reads as markup.
//!
//! Each service has its own markup and its own escapes, and shore cannot know which one is behind a webhook. So a
//! character that is markup in any of them is replaced by its full-width twin, which is markup in none.

/// The distance from a printable ASCII character to its full-width form.
const FULL_WIDTH: u32 = 0xFEE0;

pub fn inert(text: &str) -> String {
    let letters: Vec<_> = text.chars().collect();
    let is_in_a_word = |at: usize| {
        let sides = [at.checked_sub(1), Some(at + 1)];
        sides.iter().all(|side| side.and_then(|at| letters.get(at)).is_some_and(|it| it.is_alphanumeric()))
    };
    let replace = |(at, &letter): (usize, &char)| match letter {
        '`' => '\'',
        '_' if is_in_a_word(at) => letter,
        '<' | '>' | '&' | '@' | '#' | '[' | ']' | '*' | '_' | '~' | '|' | '\\' => {
            char::from_u32(u32::from(letter) + FULL_WIDTH).expect("printable ASCII has a full-width form")
        }
        _ => letter,
    };
    letters.iter().enumerate().map(replace).collect()
}

#[cfg(test)]
mod tests {
    use super::inert;

    #[test]
    fn mentions_links_and_emphasis_are_disarmed_and_ordinary_labels_are_kept() {
        assert_eq!(
            inert("<!channel> @here [a](b) *c* _d_ &lt;"),
            "＜!channel＞ ＠here ［a］(b) ＊c＊ ＿d＿ ＆lt;"
        );
        let ordinary = "Version 2 (run_7-b, épée 1.5): staged to 3%.";
        assert_eq!(inert(ordinary), ordinary);
    }
}
