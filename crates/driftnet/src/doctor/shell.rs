//! Tells, without running a command, whether the system would fail to start it.
//!
//! A shell script is read only as far as it is a plain list of commands. Beyond that, nothing is claimed.

use std::{
    env,
    ffi::OsStr,
    fs::File,
    io::Read,
    os::unix::ffi::OsStrExt,
    path::{Path, PathBuf},
    process::{Command, Stdio},
};

use rustix::fs::{Access, access};

use crate::config::{CommandLine, SHELL};

/// After one of these, it takes running the script to know what a later name means, or whether it is reached.
const UNPREDICTABLE: [&str; 14] = [
    ".", "alias", "case", "cd", "command", "eval", "exit", "export", "for", "if", "source", "until", "while",
    "{",
];
/// Each runs its first operand as a program.
const WRAPPERS: [&str; 6] = ["!", "env", "exec", "nice", "nohup", "setsid"];
/// Each reads its first operand as a script.
const INTERPRETERS: [&str; 6] = ["bash", "dash", "perl", "python", "python3", "sh"];
/// Linux reads no more of a script's first line.
const SHEBANG_SIZE: u64 = 256;

/// `folder` is where the command would run.
pub fn why_unrunnable(line: &CommandLine, folder: &Path) -> Option<String> {
    let Some(script) = line.script() else {
        let words: Vec<_> = [&line.program].into_iter().chain(&line.arguments).cloned().collect();
        return why_not_started(&words, folder);
    };
    let parsed = Command::new(SHELL).args(["-n", "-c", script]).stdin(Stdio::null()).output().ok()?;
    if !parsed.status.success() {
        return Some(format!("the shell says {:?}", String::from_utf8_lossy(&parsed.stderr).trim()));
    }
    for words in plain_commands(script) {
        let (settings, words) = words.split_at(words.iter().take_while(|word| word.contains('=')).count());
        if settings.iter().any(|setting| setting.starts_with("PATH=")) {
            return None;
        }
        match words.first().map(String::as_str) {
            Some(name) if UNPREDICTABLE.contains(&name) => return None,
            Some(name) if is_expanded(name) || !WRAPPERS.contains(&name) && is_built_in(name) => {}
            _ => {
                if let Some(why) = why_not_started(words, folder) {
                    return Some(why);
                }
            }
        }
    }
    None
}

/// The words of each command, up to the first subshell, function or here-document. A command before `||` may fail.
fn plain_commands(script: &str) -> Vec<Vec<String>> {
    let (mut commands, mut words, mut word) = (Vec::new(), Vec::new(), String::new());
    let (mut letters, mut quote) = (script.chars().chain(['\n']).peekable(), None);
    while let Some(letter) = letters.next() {
        match (quote, letter) {
            (Some(open), _) if letter == open => quote = None,
            (None | Some('"'), '\\') => word.extend(letters.next().filter(|next| *next != '\n')),
            (Some(_), _) => word.push(letter),
            (None, '"' | '\'') => quote = Some(letter),
            (None, '(' | '`' | '<') => {
                commands.push(words);
                break;
            }
            (None, '#') if word.is_empty() => while letters.next_if(|next| *next != '\n').is_some() {},
            (None, '&' | '|') if word.ends_with('>') => word.push(letter),
            (None, ' ' | '\t' | ';' | '&' | '|' | '\n') => {
                words.extend(Some(std::mem::take(&mut word)).filter(|word| !word.is_empty()));
                if letter == '|' && letters.next_if_eq(&'|').is_some() {
                    words.clear();
                } else if !matches!(letter, ' ' | '\t') {
                    commands.push(std::mem::take(&mut words));
                }
            }
            (None, _) => word.push(letter),
        }
    }
    commands
}

fn is_expanded(word: &str) -> bool {
    word.contains(['$', '`', '*', '?', '~', '>'])
}

/// `command -v` prints a path for a program, and a bare name for what the shell does itself.
fn is_built_in(name: &str) -> bool {
    let said =
        Command::new(SHELL).args(["-c", r#"command -v "$1""#, "sh", name]).stdin(Stdio::null()).output();
    said.is_ok_and(|said| said.status.success() && !said.stdout.contains(&b'/'))
}

fn why_not_started(words: &[String], folder: &Path) -> Option<String> {
    let (program, operands) = words.split_first()?;
    let name = program.rsplit('/').next()?;
    let operands =
        if name == "timeout" && !operands.first()?.starts_with('-') { &operands[1..] } else { operands };
    let operand =
        operands.first().filter(|word| !word.starts_with('-') && !word.contains('=') && !is_expanded(word));
    if !matches!(name, "!" | "exec")
        && let Some(why) = why_not_executed(program, folder)
    {
        return Some(why);
    }
    let operand = operand?;
    if WRAPPERS.contains(&name) || name == "timeout" {
        return why_not_started(operands, folder).filter(|_| !is_built_in(operand));
    }
    let error = File::open(folder.join(operand)).err().filter(|_| INTERPRETERS.contains(&name))?;
    Some(format!("the script {operand:?} cannot be read ({error})"))
}

fn why_not_executed(program: &str, folder: &Path) -> Option<String> {
    let file = match find(program.as_ref(), folder) {
        Ok(file) => file,
        Err(why) => return Some(format!("{program:?} {why}")),
    };
    let mut head = Vec::new();
    File::open(file).ok()?.take(SHEBANG_SIZE).read_to_end(&mut head).ok()?;
    let line = head.strip_prefix(b"#!")?.split(|&byte| byte == b'\n').next()?;
    if line.ends_with(b"\r") {
        return Some(format!("{program:?} has Windows line endings, so its interpreter is not found"));
    }
    let mut words = line.split(u8::is_ascii_whitespace).filter(|word| !word.is_empty());
    let first = words.next()?;
    let through_env = words.next().filter(|word| first.ends_with(b"/env") && !word.starts_with(b"-"));
    let interpreter = OsStr::from_bytes(through_env.unwrap_or(first));
    find(interpreter, folder).err().map(|why| format!("{program:?} needs {interpreter:?}, which {why}"))
}

fn find(program: &OsStr, folder: &Path) -> Result<PathBuf, &'static str> {
    let folders = match program.as_bytes().contains(&b'/') {
        true => vec![PathBuf::new()],
        false => env::split_paths(&env::var_os("PATH").unwrap_or_default()).collect(),
    };
    let files: Vec<_> =
        folders.iter().map(|it| folder.join(it).join(program)).filter(|file| file.is_file()).collect();
    match files.iter().find(|file| access(*file, Access::EXEC_OK).is_ok()) {
        Some(file) => Ok(file.clone()),
        None if files.is_empty() => Err("is not found"),
        None => Err("may not be executed (see `chmod +x`)"),
    }
}

#[cfg(test)]
mod tests {
    use std::{fs, os::unix::fs::PermissionsExt};

    use super::*;

    fn why(script: &str) -> Option<String> {
        let folder = tempfile::tempdir().unwrap();
        let scripts = [
            ("good", "#!/bin/sh\n", 0o755),
            ("plain", "#!/bin/sh\n", 0o644),
            ("dos", "#!/bin/sh\r\n", 0o755),
            ("foreign", "#!/usr/bin/env no-such-language\n", 0o755),
        ];
        for (name, text, mode) in scripts {
            fs::write(folder.path().join(name), text).unwrap();
            fs::set_permissions(folder.path().join(name), fs::Permissions::from_mode(mode)).unwrap();
        }
        why_unrunnable(&toml::Value::from(script).try_into().unwrap(), folder.path())
    }

    #[test]
    fn each_cause_is_named_wherever_in_a_plain_script_it_lies() {
        for (script, cause) in [
            ("./plain", "chmod"),
            ("true && A=1 './dos' x", "Windows"),
            ("echo a; exec ./foreign", "no-such-language"),
            ("./good 2>&1 | no-such-filter", "no-such-filter"),
            ("timeout 5 ./absent $(date)", "not found"),
            ("sh absent.sh", "absent.sh"),
            ("echo 'unclosed", "the shell says"),
        ] {
            assert!(why(script).is_some_and(|why| why.contains(cause)), "{script}: {:?}", why(script));
        }
    }

    #[test]
    fn a_script_that_can_run_is_never_accused() {
        for script in [
            "./good 'a; b' \"c | d\" \\\n more >&2 # no-such",
            "sh plain; [ -e x ] && : ; ! false",
            "./good\r\n./good\r\n",
            "no-such-tool || ./good",
            "cd /bin && ./true",
            "f() { :; }; f",
            "PATH=/opt/bin; tool",
            "\"$DRIFTNET_MODEL\"/run; a=$(echo b c)",
            "cat <<E\nno-such\nE",
        ] {
            assert_eq!(why(script), None, "{script}");
        }
    }
}
