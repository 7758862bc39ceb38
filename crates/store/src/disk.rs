//! The lowest layer: the few file operations that the store is built from.

use std::{
    ffi::OsString,
    fs::{self, File, OpenOptions, Permissions},
    io::{self, ErrorKind},
    num::NonZero,
    ops::Range,
    os::unix::fs::{FileExt, OpenOptionsExt, PermissionsExt, symlink},
    path::{Path, PathBuf},
};

use bytes::Bytes;
use rustix::fs::{
    Advice, CWD, IFlags, RenameFlags, fadvise, fstatfs, ioctl_getflags, ioctl_setflags, renameat_with,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    File { len: u64, executable: bool },
    Folder,
}

/// What a name itself stands for, where a [`Kind`] is what it leads to.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Entry {
    /// A file is `sealed` if its owner can read it, nobody can write it, and it has no special bits.
    File {
        len: u64,
        executable: bool,
        sealed: bool,
    },
    /// A folder is `usable` if its owner can look inside, and it is not open to everyone's writing.
    Folder {
        usable: bool,
    },
    Symlink(PathBuf),
    /// A pipe, a socket or a device.
    Other,
}

/// Paths are relative to the data folder, which is itself the empty path.
///
/// A file's bytes survive a power cut once the file is synced, and a name once its folder is. Until then
/// anything may happen to them, except that a rename happens whole or not at all.
pub trait Disk: Send + Sync {
    /// Follows symlinks.
    fn kind(&self, path: &Path) -> io::Result<Kind>;
    /// The names in a folder, in order.
    fn list(&self, folder: &Path) -> io::Result<Vec<String>>;
    /// The names in a folder, each with its kind. Names that are not text are left as they are.
    fn entries(&self, folder: &Path) -> io::Result<Vec<(OsString, Entry)>>;
    /// What one name stands for, if there is such a name. A disk on which a name can be damaged must look at no other.
    fn entry(&self, path: &Path) -> io::Result<Option<Entry>> {
        let entries = self.entries(path.parent().unwrap_or(path))?;
        Ok(entries.into_iter().find(|(name, _)| path.ends_with(name)).map(|(_, entry)| entry))
    }
    /// Exactly these bytes, or [`ErrorKind::UnexpectedEof`].
    fn read(&self, file: &Path, range: Range<u64>) -> io::Result<Bytes>;
    /// Sees to it that the next read of this file is of what the disk holds. Linux keeps the bytes of a write that failed
    /// in its cache, and a later sync succeeds without writing them.
    fn drop_cached(&self, _file: &Path) -> io::Result<()> {
        Ok(())
    }
    /// Drops the cached pages of a file that was synced long ago, without waiting for any write. Pages that a process has mapped stay.
    fn evict(&self, file: &Path) {
        self.evict_part(file, 0..i64::MAX as u64);
    }
    /// The same for these bytes of it, and some on either side.
    fn evict_part(&self, _file: &Path, _range: Range<u64>) {}

    /// A new, empty file. It is an error if the name is taken.
    fn create(&self, file: &Path) -> io::Result<()>;
    /// Makes a folder that its group can read. An existing folder is only made writable by its owner, and not by everyone.
    fn create_folder(&self, folder: &Path) -> io::Result<()>;
    fn write(&self, file: &Path, offset: u64, bytes: &Bytes) -> io::Result<()>;
    /// Makes a file read-only.
    fn seal(&self, file: &Path, executable: bool) -> io::Result<()>;
    /// Writes to a file that is read-only, and leaves it so.
    fn overwrite(&self, file: &Path, offset: u64, bytes: &Bytes) -> io::Result<()>;
    fn sync(&self, path: &Path) -> io::Result<()>;

    fn symlink(&self, target: &Path, link: &Path) -> io::Result<()>;
    /// A second name for a file, or for a symlink itself.
    fn hard_link(&self, original: &Path, link: &Path) -> io::Result<()>;
    /// Replaces any file or symlink at `to`.
    fn rename(&self, from: &Path, to: &Path) -> io::Result<()>;
    /// Gives each of two folders the other's name, in one step. Not every file system can.
    fn exchange(&self, _one: &Path, _other: &Path) -> io::Result<()> {
        Err(ErrorKind::Unsupported.into())
    }
    /// Removes a file, a symlink, or a folder with all that it holds. Does nothing if there is none.
    fn remove(&self, path: &Path) -> io::Result<()>;
}

/// A folder of the operating system's.
pub struct RealDisk {
    root: PathBuf,
    may_change: bool,
}

impl RealDisk {
    pub fn new(data_folder: impl Into<PathBuf>) -> Self {
        Self { root: data_folder.into(), may_change: true }
    }

    /// Opens the folder as a read-only disk, so a store on it needs no lock.
    pub fn only_to_read(data_folder: impl Into<PathBuf>) -> Self {
        Self { root: data_folder.into(), may_change: false }
    }

    fn change(&self, path: &Path, operation: impl FnOnce(&Path) -> io::Result<()>) -> io::Result<()> {
        if self.may_change { self.at(path, operation) } else { Err(ErrorKind::ReadOnlyFilesystem.into()) }
    }

    /// Runs `operation` on the full path, and names that path in any error.
    fn at<T>(&self, path: &Path, operation: impl FnOnce(&Path) -> io::Result<T>) -> io::Result<T> {
        let path = self.root.join(path);
        operation(&path).map_err(|error| {
            let kind = match error.raw_os_error() {
                // The standard library gives these the same kind as a bad sector.
                Some(libc::EMFILE | libc::ENFILE | libc::ENOBUFS) => ErrorKind::ResourceBusy,
                _ => error.kind(),
            };
            io::Error::new(kind, format!("{}: {error}", path.display()))
        })
    }
}

/// Opening a pipe that has taken a file's place would otherwise wait for ever.
fn open_to_read(file: &Path) -> io::Result<File> {
    OpenOptions::new().read(true).custom_flags(libc::O_NONBLOCK).open(file)
}

/// So that a few bytes which another user has left in a version do not keep all of it on the disk.
fn remove_what_can_be(folder: &Path) {
    for entry in fs::read_dir(folder).into_iter().flatten().flatten() {
        if entry.file_type().is_ok_and(|kind| kind.is_dir()) {
            remove_what_can_be(&entry.path());
            let _ = fs::remove_dir(entry.path());
        } else {
            let _ = fs::remove_file(entry.path());
        }
    }
}

fn entry_at(path: &Path) -> io::Result<Entry> {
    let about = fs::symlink_metadata(path)?;
    let mode = about.permissions().mode();
    Ok(if about.is_file() {
        let executable = mode & 0o100 != 0;
        let unwanted = if executable { 0o7222 } else { 0o7233 };
        Entry::File { len: about.len(), executable, sealed: mode & unwanted == 0 && mode & 0o400 != 0 }
    } else if about.is_dir() {
        Entry::Folder { usable: mode & 0o502 == 0o500 }
    } else if about.is_symlink() {
        Entry::Symlink(fs::read_link(path)?)
    } else {
        Entry::Other
    })
}

/// Btrfs puts each write in new space, so a file's reserve would be of no use. It can be told not to while the file is empty.
pub(crate) fn write_in_place(file: &File) -> io::Result<()> {
    const BTRFS: u32 = 0x9123_683e;
    if fstatfs(file)?.f_type as u32 == BTRFS {
        ioctl_setflags(file, ioctl_getflags(file)? | IFlags::NOCOW)?;
    }
    Ok(())
}

impl Disk for RealDisk {
    fn kind(&self, path: &Path) -> io::Result<Kind> {
        self.at(path, |path| match fs::metadata(path)? {
            about if about.is_dir() => Ok(Kind::Folder),
            about if about.is_file() => {
                Ok(Kind::File { len: about.len(), executable: about.permissions().mode() & 0o100 != 0 })
            }
            _ => Err(io::Error::other("neither a file nor a folder")),
        })
    }

    fn list(&self, folder: &Path) -> io::Result<Vec<String>> {
        self.at(folder, |folder| {
            let names = fs::read_dir(folder)?.map(|entry| Ok(entry?.file_name().to_string_lossy().into()));
            let mut names = names.collect::<io::Result<Vec<String>>>()?;
            names.sort();
            Ok(names)
        })
    }

    fn entries(&self, folder: &Path) -> io::Result<Vec<(OsString, Entry)>> {
        self.at(folder, |folder| {
            let mut entries = Vec::new();
            for name in fs::read_dir(folder)? {
                let name = name?;
                match entry_at(&name.path()) {
                    // A job in another lane has just renamed or removed it.
                    Err(error) if error.kind() == ErrorKind::NotFound => {}
                    entry => entries.push((name.file_name(), entry?)),
                }
            }
            Ok(entries)
        })
    }

    fn entry(&self, path: &Path) -> io::Result<Option<Entry>> {
        match self.at(path, entry_at) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            entry => entry.map(Some),
        }
    }

    fn read(&self, file: &Path, range: Range<u64>) -> io::Result<Bytes> {
        let mut bytes = vec![0; (range.end - range.start) as usize];
        self.at(file, |file| open_to_read(file)?.read_exact_at(&mut bytes, range.start))?;
        Ok(bytes.into())
    }

    fn drop_cached(&self, file: &Path) -> io::Result<()> {
        self.change(file, |file| {
            // A file that cannot be opened cannot be read either.
            let Ok(file) = open_to_read(file) else { return Ok(()) };
            // Only clean pages are dropped. A sync leaves them all clean, whether or not it could write them.
            let _ = file.sync_data();
            let _ = fadvise(&file, 0, None, Advice::DontNeed);
            Ok(())
        })
    }

    fn evict_part(&self, file: &Path, range: Range<u64>) {
        /// Linux keeps any page that the range covers only in part, and its largest pages are of this size.
        const HUGE_PAGE: u64 = 2 << 20;
        if let Ok(file) = open_to_read(&self.root.join(file)) {
            let start = range.start / HUGE_PAGE * HUGE_PAGE;
            let len = range.end.next_multiple_of(HUGE_PAGE) - start;
            let _ =
                fadvise(&file, start, NonZero::new(len).filter(|_| len <= i64::MAX as u64), Advice::DontNeed);
        }
    }

    fn create(&self, file: &Path) -> io::Result<()> {
        // Those of both places, and their drafts.
        let is_a_log = file.to_string_lossy().starts_with(crate::SECOND_RECORDS);
        self.change(file, |file| {
            let made = File::create_new(file)?;
            if is_a_log {
                // Without that the file is as good, until the disk is full.
                let _ = write_in_place(&made);
            }
            Ok(())
        })
    }

    fn create_folder(&self, folder: &Path) -> io::Result<()> {
        self.change(folder, |folder| {
            // The detector is in the group, which no umask may shut out.
            let least = if folder.is_dir() { 0o700 } else { 0o750 };
            fs::create_dir_all(folder)?;
            match fs::metadata(folder)?.permissions().mode() {
                mode if mode & (least | 0o002) == least => Ok(()),
                mode => fs::set_permissions(folder, Permissions::from_mode((mode | least) & !0o002)),
            }
        })
    }

    fn write(&self, file: &Path, offset: u64, bytes: &Bytes) -> io::Result<()> {
        self.change(file, |file| OpenOptions::new().write(true).open(file)?.write_all_at(bytes, offset))
    }

    fn seal(&self, file: &Path, executable: bool) -> io::Result<()> {
        let mode = if executable { 0o555 } else { 0o444 };
        self.change(file, |file| fs::set_permissions(file, Permissions::from_mode(mode)))
    }

    fn overwrite(&self, file: &Path, offset: u64, bytes: &Bytes) -> io::Result<()> {
        self.change(file, |file| {
            let mode = fs::metadata(file)?.permissions().mode();
            fs::set_permissions(file, Permissions::from_mode(mode | 0o200))?;
            let opened = OpenOptions::new().write(true).open(file);
            fs::set_permissions(file, Permissions::from_mode(mode & !0o200))?;
            opened?.write_all_at(bytes, offset)
        })
    }

    fn sync(&self, path: &Path) -> io::Result<()> {
        self.change(path, |path| File::open(path)?.sync_all())
    }

    fn symlink(&self, target: &Path, link: &Path) -> io::Result<()> {
        self.change(link, |link| symlink(target, link))
    }

    fn hard_link(&self, original: &Path, link: &Path) -> io::Result<()> {
        self.change(link, |link| fs::hard_link(self.root.join(original), link))
    }

    fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        self.change(to, |to| fs::rename(self.root.join(from), to))
    }

    fn exchange(&self, one: &Path, other: &Path) -> io::Result<()> {
        self.change(other, |other| {
            Ok(renameat_with(CWD, self.root.join(one), CWD, other, RenameFlags::EXCHANGE)?)
        })
    }

    fn remove(&self, path: &Path) -> io::Result<()> {
        self.change(path, |path| match fs::symlink_metadata(path) {
            Ok(about) if about.is_dir() => fs::remove_dir_all(path).inspect_err(|_| remove_what_can_be(path)),
            Ok(_) => fs::remove_file(path),
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            Err(error) => Err(error),
        })
    }
}
