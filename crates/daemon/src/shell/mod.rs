//! Tells, without running a command, whether the system would fail to start it.
//!
//! A shell script is read only as far as it is a plain list of commands. Beyond that, nothing is claimed.

mod script;

use std::{
    collections::BTreeSet,
    env,
    ffi::OsStr,
    fs::File,
    io::Read,
    os::unix::ffi::OsStrExt,
    path::{Path, PathBuf},
    process::{Command, Stdio},
};

use driftnet_host::config::{CommandLine, SHELL};
use rustix::fs::{Access, access};

use self::script::{PlainCommand, plain_commands};

/// After one of these, it takes running the script to know what a later name means, or whether it is reached.
const UNPREDICTABLE: [&str; 13] =
    [".", "alias", "case", "cd", "command", "eval", "exit", "for", "if", "source", "until", "while", "{"];
/// Each runs its first operand as a program.
const WRAPPERS: [&str; 6] = ["!", "env", "exec", "nice", "nohup", "setsid"];
/// Each reads its first operand as a script. A version may follow the name, as in `python3.11`.
const INTERPRETERS: [&str; 5] = ["bash", "dash", "perl", "python", "sh"];
/// The options that often stand before a script, and take no operand of their own.
const PLAIN_OPTIONS: [&str; 4] = ["-B", "-eu", "-u", "-x"];
/// Linux reads no more of a script's first line.
const SHEBANG_SIZE: u64 = 256;

/// `folder` is where the command would run.
pub fn why_unrunnable(line: &CommandLine, folder: &Path) -> Option<String> {
    if let Some(script) = line.script() {
        return why_script_fails(script, folder);
    }
    let words: Vec<_> = [&line.program].into_iter().chain(&line.arguments).cloned().collect();
    why_not_started(&words, folder).or_else(|| {
        // A shell would read such a file as a script, but a list is run without one.
        let head = head(&find(line.program.as_ref(), folder).ok()?)?;
        (!head.starts_with(b"#!") && !head.starts_with(b"\x7fELF"))
            .then(|| format!("{:?} does not begin with a line such as `#!/bin/sh`", line.program))
    })
}

fn why_script_fails(script: &str, folder: &Path) -> Option<String> {
    let parsed = Command::new(SHELL).args(["-n", "-c", script]).stdin(Stdio::null()).output().ok()?;
    if !parsed.status.success() {
        return Some(format!("the shell says {:?}", String::from_utf8_lossy(&parsed.stderr).trim()));
    }
    // A file that the script has named already may have been made, mended or tested for.
    let (mut folder, mut named) = (folder.to_owned(), BTreeSet::new());
    let commands = plain_commands(script);
    for PlainCommand { words, may_fail } in &commands {
        if words.iter().any(|word| word.starts_with("PATH=")) {
            return None;
        }
        let words = Vec::from_iter(words.iter().map(|word| at_home(word)));
        let words = &words[words.iter().take_while(|word| word.contains('=')).count()..];
        let is_excused = *may_fail || words.iter().take(2).any(|word| named.contains(file_name(word)));
        match words {
            [cd, to] if cd == "cd" && folder.join(to).is_dir() => folder.push(to),
            [cd, to] if cd == "cd" && !is_excused && !is_expanded(to) && !to.starts_with('-') => {
                return Some(format!("the folder {to:?} is not found"));
            }
            [name, ..] if UNPREDICTABLE.contains(&name.as_str()) && is_built_in(name) => return None,
            [name, ..] if is_expanded(name) || !WRAPPERS.contains(&name.as_str()) && is_built_in(name) => {}
            _ if is_excused => {}
            _ => {
                if let Some(why) = why_not_started(words, &folder) {
                    return Some(why);
                }
            }
        }
        named.extend(words.iter().skip(1).map(|word| file_name(word).to_owned()));
    }
    None
}

fn at_home(word: &str) -> String {
    let parts = env::var("HOME").ok().zip(word.strip_prefix("~/"));
    parts.map_or(word.into(), |(home, rest)| format!("{home}/{rest}"))
}

fn file_name(word: &str) -> &str {
    word.rsplit(['/', '>']).next().unwrap_or(word)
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
    let name = file_name(program);
    if !matches!(name, "!" | "exec")
        && let Some(why) = why_not_executed(program, folder)
    {
        return Some(why);
    }
    let skipped = match (name, operands) {
        ("sh", [option, script, ..]) if option == "-c" => return why_script_fails(script, folder),
        ("timeout", [limit, ..]) if !limit.starts_with('-') => 1,
        ("nice", [option, _, ..]) if option == "-n" => 2,
        ("env", _) => {
            operands.iter().take_while(|word| word.contains('=') && !word.starts_with("PATH=")).count()
        }
        _ => operands.iter().take_while(|word| PLAIN_OPTIONS.contains(&word.as_str())).count(),
    };
    let operands = &operands[skipped..];
    let operand = operands
        .first()
        .filter(|word| !word.starts_with('-') && !word.contains('=') && !is_expanded(word))?;
    if WRAPPERS.contains(&name) || name == "timeout" {
        return why_not_started(operands, folder).filter(|_| !is_built_in(operand));
    }
    let language = name.trim_end_matches(|letter: char| letter.is_ascii_digit() || letter == '.');
    let error = File::open(folder.join(operand)).err().filter(|_| INTERPRETERS.contains(&language))?;
    Some(format!("the script {operand:?} cannot be read ({error})"))
}

fn why_not_executed(program: &str, folder: &Path) -> Option<String> {
    let head = match find(program.as_ref(), folder) {
        Ok(file) => head(&file)?,
        Err(why) => return Some(format!("{program:?} {why}")),
    };
    let line = head.strip_prefix(b"#!")?.split(|&byte| byte == b'\n').next()?;
    if line.ends_with(b"\r") {
        return Some(format!("{program:?} has Windows line endings, so its interpreter is not found"));
    }
    let mut words = line.split(u8::is_ascii_whitespace).filter(|word| !word.is_empty() && *word != b"-S");
    let first = words.next()?;
    let is_program = |word: &&[u8]| !word.starts_with(b"-") && !word.contains(&b'=');
    let through_env = words.next().filter(|word| first.ends_with(b"/env") && is_program(word));
    let interpreter = OsStr::from_bytes(through_env.unwrap_or(first));
    find(interpreter, folder).err().map(|why| format!("{program:?} needs {interpreter:?}, which {why}"))
}

fn head(file: &Path) -> Option<Vec<u8>> {
    let mut head = Vec::new();
    File::open(file).ok()?.take(SHEBANG_SIZE).read_to_end(&mut head).ok()?;
    Some(head)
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

    fn why(line: impl Into<toml::Value>) -> Option<String> {
        let folder = tempfile::tempdir().unwrap();
        let scripts = [
            ("good", "#!/bin/sh\n", 0o755),
            ("plain", "#!/bin/sh\n", 0o644),
            ("bare", "true\n", 0o755),
            ("sub/inner", "#!/bin/sh\n", 0o755),
            ("split", "#!/usr/bin/env -S no-such-language -u\n", 0o755),
            ("dos", "#!/bin/sh\r\n", 0o755),
            ("foreign", "#!/usr/bin/env no-such-language\n", 0o755),
        ];
        fs::create_dir(folder.path().join("sub")).unwrap();
        for (name, text, mode) in scripts {
            fs::write(folder.path().join(name), text).unwrap();
            fs::set_permissions(folder.path().join(name), fs::Permissions::from_mode(mode)).unwrap();
        }
        why_unrunnable(&line.into().try_into().unwrap(), folder.path())
    }

    #[test]
    fn each_cause_is_named_wherever_in_a_plain_script_it_lies() {
        for (script, cause) in [
            ("./plain", "chmod"),
            ("true && A=1 './dos' x", "Windows"),
            ("echo a; exec ./foreign", "no-such-language"),
            ("./good 2>&1 | no-such-filter", "no-such-filter"),
            ("timeout 5 ./absent $(date)", "not found"),
            ("nice -n 5 ./absent", "not found"),
            ("~/no-such-program", "not found"),
            ("sh absent.sh", "absent.sh"),
            ("cd sub && ./good", "not found"),
            ("cd absent && ./good", "folder"),
            ("cd sub || exit 1; ./inner || exit; ./absent || exit 2", "absent"),
            ("export A=1; ./plain", "chmod"),
            ("env A=1 B=2 ./plain", "chmod"),
            ("sh -c './good && ./plain'", "chmod"),
            ("sh -eu absent.sh", "absent.sh"),
            ("./split", "no-such-language"),
            ("echo 'unclosed", "the shell says"),
        ] {
            assert!(why(script).is_some_and(|why| why.contains(cause)), "{script}: {:?}", why(script));
        }
    }

    #[test]
    fn a_list_needs_a_program_that_runs_without_a_shell() {
        assert!(why(vec!["./bare"]).is_some_and(|why| why.contains("#!/bin/sh")));
        assert_eq!([why(vec!["./good"]), why(vec!["sh", "bare"])], [None, None]);
    }

    #[test]
    fn a_script_that_can_run_is_never_accused() {
        for script in [
            "./good 'a; b' \"c | d\" \\\n more >&2 # no-such",
            "sh plain; [ -e x ] && : ; ! false",
            "./good\r\n./good\r\n",
            "no-such-tool || ./good",
            "cd /bin && ./true",
            "cd sub || true; ./inner",
            "cd \"$DRIFTNET_MODEL\" && ./run",
            "mkdir -p new && cd new && ./run",
            "[ -x ./optional ] && ./optional; ./good",
            "test ! -e optional || sh optional",
            "chmod +x plain && ./plain",
            "export PATH=/opt/bin; tool",
            "echo ${A:-a;b} \"${B}\"; ./bare",
            "f() { :; }; f",
            "PATH=/opt/bin; tool",
            "\"$DRIFTNET_MODEL\"/run; a=$(echo b c)",
            "cat <<E\nno-such\nE",
        ] {
            assert_eq!(why(script), None, "{script}");
        }
    }
}
