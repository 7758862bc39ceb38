//! What collects in a model's folder without being part of the model. None of it goes to the boats.
//!
//! This is a list, and not every hidden name, because models have hidden files of their own: `.zarray`, `.metadata`, `.libs`.

/// A clone's history may hold every earlier model, and the address of its origin may hold a password.
const VERSION_CONTROL: [&str; 9] =
    [".bzr", ".dvc", ".git", ".gitattributes", ".gitignore", ".gitmodules", ".hg", ".jj", ".svn"];
const CREDENTIALS: [&str; 12] = [
    ".aws",
    ".azure",
    ".docker",
    ".envrc",
    ".git-credentials",
    ".gnupg",
    ".huggingface",
    ".kube",
    ".netrc",
    ".npmrc",
    ".pypirc",
    ".ssh",
];
const LEFT_BY_TOOLS: [&str; 10] = [
    ".DS_Store",
    ".cache",
    ".idea",
    ".ipynb_checkpoints",
    ".mypy_cache",
    ".pytest_cache",
    ".ruff_cache",
    ".vscode",
    "Thumbs.db",
    "__MACOSX",
];
/// As in `.env.local`, and the `._model.onnx` that macOS writes beside `model.onnx`.
const PREFIXES: [&str; 3] = [".env.", ".env-", "._"];

/// `path` is relative to the model's folder.
pub fn is_clutter(path: &str) -> bool {
    let name = path.rsplit('/').next().unwrap_or(path);
    [&VERSION_CONTROL[..], &CREDENTIALS, &LEFT_BY_TOOLS].iter().any(|names| names.contains(&name))
        || PREFIXES.iter().any(|prefix| name.starts_with(prefix))
        || name.to_ascii_lowercase().ends_with(".env")
}

#[cfg(test)]
mod tests {
    use super::is_clutter;

    #[test]
    fn a_file_of_environment_variables_is_clutter_under_any_usual_name() {
        assert_eq!([".env", ".ENV", "deploy/prod.env", ".env.local"].map(is_clutter), [true; 4]);
        assert_eq!(["env", "env.json", "model.envelope"].map(is_clutter), [false; 3]);
    }
}
