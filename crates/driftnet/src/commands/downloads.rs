//! Finds the unfinished files that a download keeps out of sight, where no inspection of the model meets them.

use std::{
    fs,
    path::{Path, PathBuf},
};

use driftnet_tensors::is_named_like_an_unfinished_download;

use super::{clutter::Clutter, model_parts::LeftOut};

/// Below the folder that it downloads to, Hugging Face's client mirrors that folder's tree in one of these.
const MIRRORS: [&str; 2] = [".cache/huggingface/download", ".huggingface/download"];
/// All that lies in one of these folders is unfinished. They are ModelScope's and Git LFS's.
const WORKSHOPS: [&str; 2] = ["._____temp", "incomplete"];

/// A file that shows that the download of the model has not ended.
pub fn unfinished(model: &Path, left_out: &LeftOut) -> Option<PathBuf> {
    let folder = model.canonicalize().ok().filter(|it| it.is_dir())?;
    // The publisher has answered for what `--exclude` names, unless that would have been left out anyway.
    let is_clutter = |path: &&String| path.rsplit('/').next().and_then(Clutter::named).is_some();
    let hidden = left_out.keys().filter(is_clutter).map(|path| folder.join(path));
    // The model may be one folder of a download, or a snapshot in a hub's cache.
    let mirrors = folder.ancestors().skip(1).flat_map(|top| {
        let below = folder.strip_prefix(top).expect("it is an ancestor");
        let blobs = top.ends_with("snapshots").then(|| top.with_file_name("blobs"));
        MIRRORS.map(|mirror| top.join(mirror).join(below)).into_iter().chain(blobs)
    });
    hidden.chain(mirrors).find_map(|place| find_below(&place, false))
}

/// This follows no link.
fn find_below(place: &Path, is_in_a_workshop: bool) -> Option<PathBuf> {
    if !place.symlink_metadata().ok()?.is_dir() {
        let is_unfinished =
            is_in_a_workshop || is_named_like_an_unfinished_download(&place.to_string_lossy());
        return is_unfinished.then(|| place.to_owned());
    }
    let is_a_workshop = is_in_a_workshop || WORKSHOPS.iter().any(|name| place.ends_with(name));
    fs::read_dir(place).ok()?.flatten().find_map(|entry| find_below(&entry.path(), is_a_workshop))
}
