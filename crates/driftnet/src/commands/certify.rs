//! Admitting a shore or a gateway to the backhaul, and a shore or a bare etcd member to etcd.

use std::{
    fs,
    io::ErrorKind,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use clap::Args;
use driftnet_backhaul::certificates::{self, Files, Service};
use driftnet_control::status::words::list;
use driftnet_host::files;
use driftnet_release::BoatId;
use serde_json::json;

use super::{Format, fleet::Fleet, shores::ShoreNames};

#[derive(Args)]
pub struct Certify {
    /// The folder that `new-fleet` made
    #[arg(long, value_name = "FOLDER")]
    fleet: PathBuf,
    /// A shore, or a boat that is to be a gateway. Leave it out for an etcd member that has no shore
    #[arg(required_unless_present = "host", value_parser = driftnet_host::quantities::name)]
    name: Option<String>,
    /// The machine's host name or IP address, for etcd. Each of several shores needs it. Can be given again
    #[arg(long, value_name = "HOST")]
    host: Vec<String>,
    /// Where to write the files. They belong in the station's identity folder
    #[arg(long, value_name = "FOLDER")]
    out: PathBuf,
}

impl Certify {
    pub fn run(self, format: Format) -> Result<()> {
        let fleet = Fleet::open(&self.fleet)?;
        let station = self.name.as_ref().map(|name| number_of(&fleet, name)).transpose()?;
        ensure!(
            self.host.is_empty() || station.is_none_or(BoatId::is_shore),
            "a gateway must not reach etcd; leave out --host"
        );
        let backhaul = station.map(|station| (Service::Backhaul, certificates::backhaul_names(station)));
        let etcd = (!self.host.is_empty()).then_some((Service::Etcd, self.host));
        let issue = |(service, names): (Service, _)| {
            anyhow::Ok((service.file_names(), service.issue(&authority_key(&fleet, service)?, names)?))
        };
        let issued: Vec<_> = backhaul.into_iter().chain(etcd).map(issue).collect::<Result<_>>()?;

        fs::create_dir_all(&self.out).with_context(|| format!("cannot make {}", self.out.display()))?;
        let mut written = Vec::new();
        for (names, contents) in issued {
            written.extend(write(&self.out, names, &contents)?);
        }
        let text = format!(
            "Wrote {} in {}. A station reads them from its identity folder when it starts with [backhaul] in its config.",
            list(&written),
            self.out.display()
        );
        format.tell(json!({ "files": written }), text)
    }
}

/// Certifies boats for the backhaul as they are enrolled.
pub struct Gateways {
    authority_key: String,
}

impl Gateways {
    pub fn of(fleet: &Fleet) -> Result<Self> {
        Ok(Self { authority_key: authority_key(fleet, Service::Backhaul)? })
    }

    pub fn certify(&self, boat: BoatId, identity: &Path) -> Result<()> {
        let contents = Service::Backhaul.issue(&self.authority_key, certificates::backhaul_names(boat))?;
        write(identity, Service::Backhaul.file_names(), &contents).map(drop)
    }
}

/// Returns the files' names.
fn write(folder: &Path, names: Files, contents: &Files) -> Result<[String; 3]> {
    let Files { authority, certificate, key } = names;
    files::replace(&folder.join(&authority), contents.authority.as_bytes())?;
    files::replace(&folder.join(&certificate), contents.certificate.as_bytes())?;
    files::replace_secret(&folder.join(&key), contents.key.as_bytes())?;
    Ok([authority, certificate, key])
}

fn number_of(fleet: &Fleet, name: &str) -> Result<BoatId> {
    let boats = fleet.roster()?.amended(fleet.trust()).boats;
    let boat = boats.iter().find(|boat| boat.name == name).map(|boat| boat.id);
    boat.or(ShoreNames::read(fleet)?.number_of(name)).with_context(|| {
        format!("{name} is not in the fleet; `driftnet enrol` or `driftnet new-shore --name` adds it")
    })
}

/// A certificate cannot be revoked, so a stolen one is shut out by making the next under another authority. Returns the lines
/// that tell the operator what is left to do.
pub fn retire_authorities(fleet: &Fleet) -> String {
    let retire = |service: Service| {
        let path = fleet.folder.join(service.authority_key());
        let again =
            "run `driftnet certify` again for every station and etcd member that had a certificate from it";
        match fs::rename(&path, path.with_extension("retired"))
            .and_then(|()| fs::File::open(&fleet.folder)?.sync_all())
        {
            Ok(()) => format!("\n{} is retired, so {again}.", path.display()),
            Err(error) if error.kind() == ErrorKind::NotFound => String::new(),
            Err(error) => {
                format!("\nWarning: cannot retire {} ({error}). Delete it, and {again}.", path.display())
            }
        }
    };
    [Service::Backhaul, Service::Etcd].map(retire).concat()
}

/// The key is made when it is first needed.
fn authority_key(fleet: &Fleet, service: Service) -> Result<String> {
    let path = fleet.folder.join(service.authority_key());
    match fs::read_to_string(&path) {
        Err(error) if error.kind() == ErrorKind::NotFound => {
            let key = certificates::new_authority_key()?;
            files::replace_secret(&path, key.as_bytes()).map(|()| key)
        }
        key => key.with_context(|| format!("cannot read {}", path.display())),
    }
}
