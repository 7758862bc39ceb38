//! Splits a shell script into its commands, as far as it is a plain list of them.

use std::mem::take;

pub struct PlainCommand {
    /// The words have lost their quotes, and nothing in them is expanded.
    pub words: Vec<String>,
    /// Whether the script has an alternative to this command, after `||`.
    pub may_fail: bool,
}

/// The commands up to the first subshell, function or here-document.
pub fn plain_commands(script: &str) -> Vec<PlainCommand> {
    let (mut commands, mut words, mut word) = (Vec::new(), Vec::new(), String::new());
    let (mut letters, mut closer) = (script.chars().chain(['\n']).peekable(), None);
    while let Some(letter) = letters.next() {
        match (closer, letter) {
            (Some(awaited), _) if letter == awaited => closer = None,
            (None | Some('"'), '\\') => word.extend(letters.next().filter(|next| *next != '\n')),
            (Some(_), _) => word.push(letter),
            (None, '"' | '\'') => closer = Some(letter),
            (None, '{') if word.ends_with('$') => closer = Some('}'),
            (None, '(' | '`' | '<') => {
                push(&mut commands, words, false);
                break;
            }
            (None, '#') if word.is_empty() => while letters.next_if(|next| *next != '\n').is_some() {},
            (None, '&' | '|') if word.ends_with('>') => word.push(letter),
            (None, ' ' | '\t' | ';' | '&' | '|' | '\n') => {
                words.extend(Some(take(&mut word)).filter(|word| !word.is_empty()));
                if !matches!(letter, ' ' | '\t') {
                    let may_fail = letter == '|' && letters.next_if_eq(&'|').is_some();
                    push(&mut commands, take(&mut words), may_fail);
                }
            }
            (None, _) => word.push(letter),
        }
    }
    commands
}

/// In `load || exit 1`, the `exit` is no alternative: `load` must succeed, and then the script goes on.
fn push(commands: &mut Vec<PlainCommand>, words: Vec<String>, may_fail: bool) {
    match (commands.last_mut(), words.first()) {
        (_, None) => {}
        (Some(last), Some(name)) if last.may_fail && name == "exit" => last.may_fail = false,
        _ => commands.push(PlainCommand { words, may_fail }),
    }
}
