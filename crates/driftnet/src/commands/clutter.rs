//! What collects in a model's folder without being part of the model. None of it goes to the boats.
//!
//! This is a list, and not every hidden name, because models have hidden files of their own: `.zarray`, `.metadata`, `.libs`.

use std::{
    fs, iter,
    path::{Path, PathBuf},
};

const CACHE: &str = ".cache";
/// A clone's history may hold every earlier model, and the address of its origin may hold a password.
const VERSION_CONTROL: [&str; 9] =
    [".bzr", ".dvc", ".git", ".gitattributes", ".gitignore", ".gitmodules", ".hg", ".jj", ".svn"];
const CREDENTIALS: [&str; 21] = [
    ".aws",
    ".azure",
    ".boto",
    ".docker",
    ".envrc",
    ".flaskenv",
    ".git-credentials",
    ".gnupg",
    ".huggingface",
    ".kaggle",
    ".kube",
    ".netrc",
    ".npmrc",
    ".pgpass",
    ".pypirc",
    ".s3cfg",
    ".secrets",
    ".ssh",
    ".vault-token",
    "_netrc",
    "kaggle.json",
];
const LEFT_BY_TOOLS: [&str; 9] = [
    ".DS_Store",
    ".idea",
    ".ipynb_checkpoints",
    ".mypy_cache",
    ".pytest_cache",
    ".ruff_cache",
    ".vscode",
    "Thumbs.db",
    "__MACOSX",
];
/// Model hubs, Git LFS, git-annex and DVC keep files below these, and fill a model's folder with links to them.
const STORES: [(&str, &str); 4] =
    [(".dvc", "cache"), (".git", "annex"), (".git", "lfs"), (".huggingface", "hub")];
/// What the tools of model hubs keep beside their stores.
const IN_A_CACHE: [&str; 3] = ["credentials", "stored_tokens", "token"];
/// Linux follows no more links than this.
const MOST_LINKS: usize = 40;

/// Why a file or folder is left out.
#[derive(Clone, Debug, PartialEq)]
pub enum Clutter {
    /// No detector reads it.
    Litter,
    /// It is the publisher's own, as a rule.
    Private,
    /// As `thresholds.env` and `prod.env`, whose names do not tell the detector's settings from passwords.
    Settings,
    /// A link to this place, which would be left out.
    Link(PathBuf),
}

impl Clutter {
    pub fn named(name: &str) -> Option<Self> {
        let lower = name.to_ascii_lowercase();
        // What follows may be a stage or a backup's mark, as in `.env.local` and `prod.env~`.
        let is_env = |(at, _): (usize, &str)| !lower[at + ".env".len()..].starts_with(char::is_alphanumeric);
        let env = lower.match_indices(".env").find(|&found| is_env(found)).map(|(at, _)| at);
        let is_backup = |end: &str| ["", "~", ".bak", ".local", ".old", ".orig"].contains(&end);
        // macOS writes `._model.onnx` beside `model.onnx`.
        if VERSION_CONTROL.contains(&name) || LEFT_BY_TOOLS.contains(&name) || name.starts_with("._") {
            Some(Self::Litter)
        } else if CREDENTIALS.contains(&name) || name == CACHE || env == Some(0) {
            Some(Self::Private)
        } else {
            env.filter(|at| is_backup(&lower[at + ".env".len()..])).map(|_| Self::Settings)
        }
    }

    /// Judges a link by each place that it leads through, both as it is written and as it really is, and
    /// judges what a linked folder holds by where that really lies.
    /// `folder` is the model's, with no link in it. Whatever that itself lies in is no clutter.
    pub fn behind_link(folder: &Path, link: &Path) -> Option<Self> {
        let real = |path: &Path| Some(path.parent()?.canonicalize().ok()?.join(path.file_name()?));
        let next = |link: &PathBuf| {
            let target = fs::read_link(link).ok()?;
            Some(real(link)?.with_file_name(target).components().collect())
        };
        let written = iter::successors(Some(link.to_owned()), next).skip(1).take(MOST_LINKS);
        let places = written.flat_map(|path| [real(&path), path.canonicalize().ok(), Some(path)]);
        // A folder that is clutter itself is entered only if the publisher has included it.
        let is_in_a_plain_folder =
            |place: &Path| place.parent().is_some_and(|it| !leads_into_clutter(folder, it));
        let below_a_link =
            real(link).filter(|place| !place.starts_with(folder) && is_in_a_plain_folder(place));
        places.chain([below_a_link]).flatten().find(|place| leads_into_clutter(folder, place)).map(Self::Link)
    }

    /// Whether only the publisher can tell if it is part of the model.
    pub fn is_doubtful(&self) -> bool {
        matches!(self, Self::Settings | Self::Link(_))
    }
}

fn leads_into_clutter(folder: &Path, place: &Path) -> bool {
    // This holds even if the model's own folder lies in the same cache.
    let is_a_hubs_own =
        place.iter().any(|name| name == CACHE) && IN_A_CACHE.iter().any(|it| place.ends_with(it));
    if is_a_hubs_own && !place.starts_with(folder) {
        return true;
    }
    let shared = iter::zip(folder, place).take_while(|(one, other)| one == other).count();
    let names = Vec::from_iter(place.iter().skip(shared).map(|name| name.to_string_lossy()));
    names.iter().enumerate().any(|(at, name)| {
        let below = &names[at + 1..];
        let is_in_a_store = match below.last() {
            Some(last) if name == CACHE => !IN_A_CACHE.contains(&&**last),
            _ => below.iter().any(|inner| STORES.contains(&(name, inner))),
        };
        Clutter::named(name).is_some() && !is_in_a_store
    })
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::symlink;

    use super::*;

    #[test]
    fn a_file_of_environment_variables_is_clutter_under_any_usual_name() {
        for name in [".env", ".ENV", ".env.local", ".env-prod", ".env_old", ".env~"] {
            assert_eq!(Clutter::named(name), Some(Clutter::Private), "{name}");
        }
        for name in ["prod.env", "PROD.ENV", "prod.env.bak", "prod.env~"] {
            assert_eq!(Clutter::named(name), Some(Clutter::Settings), "{name}");
        }
        for name in ["env", "env.json", "model.envelope", ".environment", "cartpole.env.json"] {
            assert_eq!(Clutter::named(name), None, "{name}");
        }
    }

    #[test]
    fn a_link_is_judged_by_every_place_that_it_leads_through() {
        let scratch = tempfile::tempdir().unwrap();
        let home = scratch.path().canonicalize().unwrap().join(".docker/home");
        let private =
            [".env", "keys/.aws/credentials", ".git/config", ".cache/huggingface/token", "model/.netrc"];
        let weights = [
            ".cache/huggingface/hub/models--a--b/blobs/1f",
            ".git/annex/objects/a/b",
            ".dvc/cache/files/md5/1f",
            "vault/plain",
        ];
        for file in private.iter().chain(&weights).map(|file| home.join(file)) {
            fs::create_dir_all(file.parent().unwrap()).unwrap();
            fs::write(file, "1").unwrap();
        }
        for (link, target) in
            [("hop", ".env"), ("cloud", "keys/.aws"), (".kube", "vault"), ("a.env", "vault/plain")]
        {
            symlink(target, home.join(link)).unwrap();
        }
        let (model, link) = (home.join("model"), home.join("model/link"));
        let is_clutter = |target: &&str| {
            let [one, other] = [home.join(target), Path::new("..").join(target)].map(|target| {
                symlink(target, &link).unwrap();
                let clutter = Clutter::behind_link(&model, &link);
                fs::remove_file(&link).unwrap();
                clutter.is_some()
            });
            assert_eq!(one, other, "{target}");
            one
        };
        let indirect = ["hop", "cloud", "cloud/credentials", "keys/.aws/", ".kube/plain", "a.env", ".cache"];
        assert_eq!(private.into_iter().chain(indirect).find(|it| !is_clutter(it)), None);
        assert_eq!(weights.into_iter().find(is_clutter), None);

        symlink(home.join(".cache/huggingface"), &link).unwrap();
        assert!(Clutter::behind_link(&model, &link.join("token")).is_some());
        assert_eq!(Clutter::behind_link(&model, &link.join("hub/models--a--b/blobs/1f")), None);
        assert!(Clutter::behind_link(&home.join(".cache/built"), &link.join("token")).is_some());
        assert_eq!(Clutter::behind_link(&home.join("vault"), &home.join("cloud/credentials")), None);
    }
}
