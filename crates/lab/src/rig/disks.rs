//! Does to the stations' data folders what the scenario says.

use std::{
    collections::BTreeMap,
    fs::{self, File, Permissions},
    io,
    os::unix::fs::{FileExt, MetadataExt, PermissionsExt, symlink},
    path::{Path, PathBuf},
};

use anyhow::{Result, bail};

use super::{
    etcd,
    operator::Operator,
    room,
    volume::{self, FILLER, Volume},
};
use crate::{
    director::Tamper,
    history::Mishap,
    scenario::{Scenario, Site, Station},
};

/// A station's default second place, beside its data folder.
const SECOND: &str = "second";
/// The size of a shore's other two volumes. An etcd member reserves 128 MB for its log, and an image is sparse.
const SHORE_VOLUME_SIZE: u64 = 512 << 20;

pub struct Disks {
    data: Vec<PathBuf>,
    /// A data folder as it was provisioned.
    provisioned: PathBuf,
    /// The volumes of this machine's stations if the scenario needs any, or else why they could not be made.
    volumes: Result<BTreeMap<Station, Volumes>>,
}

struct Volumes {
    data: Volume,
    /// A shore's second place and its etcd member, which lose their power with it.
    others: Vec<Volume>,
}

impl Disks {
    /// Call before any thread that reads the data folders is started.
    pub fn new(scenario: &Scenario, operator: &Operator) -> Self {
        let data: Vec<_> = scenario.chart.stations().map(|station| operator.data(station)).collect();
        let provisioned = operator.factory();
        let mount = |&station: &Station| {
            let folder = &data[station];
            let data = Volume::new(folder, room::volume_size(scenario))?;
            replace(folder, &provisioned)?;
            let names = if scenario.chart.is_shore(station) { &[SECOND, etcd::DATA][..] } else { &[] };
            let others =
                names.iter().map(|name| Volume::new(&folder.with_file_name(name), SHORE_VOLUME_SIZE));
            Ok((station, Volumes { data, others: others.collect::<Result<_>>()? }))
        };
        let volumes = if room::needs_volumes(scenario) {
            volume::isolate().and_then(|()| operator.stations.iter().map(mount).collect())
        } else {
            Ok(BTreeMap::new())
        };
        Self { data, provisioned, volumes }
    }

    pub fn can(&self, tamper: &Tamper) -> Result<()> {
        if let Tamper::Strike(Mishap::ReadOnly | Mishap::Writable, _) = tamper {
            bail!("only `sim` can make a disk read-only");
        }
        if let Tamper::CopyData(_) = tamper {
            bail!("only `sim` can give a boat another's data folder");
        }
        if let Tamper::RestoreBackup | Tamper::SwapDisks = tamper {
            bail!("only `sim` can restore a backup");
        }
        if let Tamper::Fail(..) = tamper {
            bail!("only `sim` can make a disk fail for a while");
        }
        if let (Tamper::CutPower | Tamper::Fill | Tamper::Free, Err(error)) = (tamper, &self.volumes) {
            bail!(
                "in `rig`, power cuts and full disks need root, loop devices and mkfs.ext4 ({error:#}); \
                 run it as root, or use `sim`"
            );
        }
        Ok(())
    }

    pub fn tamper(&self, station: Station, tamper: Tamper) -> Result<()> {
        let (data, snapshot) = (&self.data[station], self.data[station].with_file_name("snapshot"));
        let [second, old_second] = [SECOND, "second.snapshot"].map(|name| data.with_file_name(name));
        let volumes = self.volumes.as_ref().ok().and_then(|volumes| volumes.get(&station));
        let volume = volumes.map(|volumes| &volumes.data);
        let put_back = |copy: &Path| {
            let full = volume.filter(|volume| volume.is_full());
            full.map_or(Ok(()), Volume::free)?;
            replace(data, copy)?;
            full.map_or(Ok(()), Volume::fill)
        };
        match tamper {
            Tamper::CutPower => {
                volumes.iter().flat_map(|it| &it.others).chain(volume).try_for_each(Volume::cut_power)
            }
            Tamper::Fill => volume.map_or(Ok(()), Volume::fill),
            Tamper::Free => volume.map_or(Ok(()), Volume::free),
            Tamper::Fail(..)
            | Tamper::CopyData(_)
            | Tamper::RestoreBackup
            | Tamper::SwapDisks
            | Tamper::Strike(Mishap::ReadOnly | Mishap::Writable, _) => {
                unreachable!("`can` refused it")
            }
            Tamper::Snapshot => {
                fs::create_dir_all(&second)?;
                Ok(replace(&snapshot, data).and_then(|()| replace(&old_second, &second))?)
            }
            Tamper::Strike(mishap, place) => {
                let restores = mishap == Mishap::Restore;
                if place != Some(Site::Data) {
                    if restores { replace(&second, &old_second) } else { empty(&second) }?;
                }
                if place != Some(Site::Second) {
                    put_back(if restores { &snapshot } else { &self.provisioned })?;
                }
                Ok(())
            }
            Tamper::Corrupt(_, places) => {
                Ok(places.iter().try_for_each(|(file, at)| flip(&data.join(file), *at))?)
            }
        }
    }
}

fn empty(folder: &Path) -> io::Result<()> {
    fs::create_dir_all(folder)?;
    for entry in fs::read_dir(folder)? {
        let entry = entry?;
        if entry.file_type()?.is_dir() {
            fs::remove_dir_all(entry.path())
        } else {
            fs::remove_file(entry.path())
        }?;
    }
    Ok(())
}

/// Makes `folder` a synced copy of `original`. Read-only files are shared where they can be.
fn replace(folder: &Path, original: &Path) -> io::Result<()> {
    empty(folder)?;
    for entry in fs::read_dir(original)? {
        let entry = entry?;
        let (about, from, to) = (entry.metadata()?, entry.path(), folder.join(entry.file_name()));
        if about.is_dir() {
            replace(&to, &from)?;
        } else if about.is_symlink() {
            symlink(fs::read_link(from)?, to)?;
        } else if about.is_file() && entry.file_name() != FILLER {
            let shared = about.permissions().readonly() && fs::hard_link(&from, &to).is_ok();
            if !shared {
                fs::copy(from, &to)?;
                File::open(to)?.sync_all()?;
            }
        }
    }
    File::open(folder)?.sync_all()
}

/// Inverts one byte. A file that is shared is first replaced by a copy, and one that the daemon has just removed is skipped.
fn flip(path: &Path, offset: u64) -> io::Result<()> {
    let flip = || {
        let about = fs::metadata(path)?;
        if about.nlink() > 1 {
            let own = path.with_extension("draft");
            fs::copy(path, &own)?;
            fs::rename(own, path)?;
        }
        fs::set_permissions(path, Permissions::from_mode(about.mode() | 0o200))?;
        let (file, mut byte) = (File::options().read(true).write(true).open(path)?, [0]);
        file.set_permissions(about.permissions())?;
        file.read_exact_at(&mut byte, offset)?;
        file.write_all_at(&[!byte[0]], offset)?;
        file.sync_all()
    };
    flip().or_else(|error| if error.kind() == io::ErrorKind::NotFound { Ok(()) } else { Err(error) })
}
