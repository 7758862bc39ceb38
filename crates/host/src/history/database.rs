//! One SQLite file of the history.
//!
//! It has a rollback journal, and no write-ahead log, so that a file at rest is whole and can be read on a disk that takes no
//! writes. A writer that waits for a reader then bars new readers. So each read is short, and no writer waits for long.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs::{self, File},
    io::{self, Write},
    ops::RangeInclusive,
    os::unix::fs::OpenOptionsExt,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Result, ensure};
use driftnet_history::{Chronicle, Dossier, Filed, Filing, Reading, Run, When};
use driftnet_release::{BoatId, TrackName, Version};
use rusqlite::{Connection, ErrorCode, OpenFlags, ffi};
use rustix::fs::OFlags;
use tempfile::TempDir;

use super::{
    names,
    readings::{self, ALWAYS, Readings},
    runs,
    sums::{BadSum, Found},
};

pub const FILE: &str = "history.db";
const JOURNAL: &str = "history.db-journal";
const FORMAT: u32 = 1;
/// How long a reader waits for a commit, and how long a commit waits for readers.
const READERS_PATIENCE: Duration = Duration::from_secs(5);
const WRITERS_PATIENCE: Duration = Duration::from_millis(250);

const SCHEMA: &str = "
    CREATE TABLE IF NOT EXISTS boats (boat INTEGER PRIMARY KEY, name TEXT NOT NULL);
    CREATE TABLE IF NOT EXISTS runs (
        boat INTEGER, run INTEGER, ended_ms INTEGER NOT NULL, body BLOB NOT NULL, PRIMARY KEY (boat, run)
    ) WITHOUT ROWID;
    CREATE TABLE IF NOT EXISTS outlines (
        track TEXT, boat INTEGER, run INTEGER, follows INTEGER, began_ms INTEGER NOT NULL, known_ms INTEGER NOT NULL,
        ended_ms INTEGER NOT NULL, lowest INTEGER NOT NULL, highest INTEGER NOT NULL, PRIMARY KEY (track, boat, run)
    ) WITHOUT ROWID;
    CREATE TABLE IF NOT EXISTS reported (
        track TEXT, version INTEGER, boat INTEGER, first_s INTEGER NOT NULL, last_s INTEGER NOT NULL,
        PRIMARY KEY (track, version, boat)
    ) WITHOUT ROWID;
    CREATE TABLE IF NOT EXISTS readings (
        boat INTEGER, track TEXT, unix_s INTEGER, version INTEGER, score REAL, is_unhealthy INTEGER NOT NULL,
        PRIMARY KEY (boat, track, unix_s)
    ) WITHOUT ROWID;";

pub struct Database {
    connection: Connection,
    /// A file that only 0.4.0 has written has sums for its runs alone.
    has_sums: bool,
    /// Whether a write has replaced a damaged row.
    pub(super) is_damaged: bool,
    /// Where the file is, if it is only a passing copy.
    _copy: Option<TempDir>,
}

impl Database {
    /// `None` if the place has no history yet. Nothing there is changed.
    pub fn open_to_read(place: &Path) -> Result<Option<Self>> {
        if !place.join(FILE).try_exists()? {
            return Ok(None);
        }
        let is_cut_short = |error: &anyhow::Error| {
            let failure = error.downcast_ref().and_then(rusqlite::Error::sqlite_error);
            failure.is_some_and(|it| it.extended_code.get() == ffi::SQLITE_READONLY_ROLLBACK)
        };
        let open = || Self::connect(place, FILE, OpenFlags::SQLITE_OPEN_READ_ONLY);
        let database = match open() {
            Err(error) if is_cut_short(&error) => {
                Self::as_of_last_commit(place).or_else(|error| open().or(Err(error)))?
            }
            opened => opened?,
        };
        let has_tables = database.connection.prepare("SELECT 1 FROM sqlite_schema")?.exists([])?;
        Ok(has_tables.then_some(database))
    }

    /// A crash has cut a commit short. Undoing that takes a write, which a reader may be unable to make, so it does so in a copy.
    fn as_of_last_commit(place: &Path) -> Result<Self> {
        let flags = (OFlags::NOFOLLOW | OFlags::NONBLOCK).bits() as i32;
        let open = |name| File::options().read(true).custom_flags(flags).open(place.join(name));
        let read_journal = || {
            open(JOURNAL).and_then(|mut it| {
                let mut bytes = Vec::new();
                io::copy(&mut it, &mut bytes).map(|_| bytes)
            })
        };
        let (copy, journal) = (tempfile::tempdir()?, read_journal()?);
        io::copy(&mut open(FILE)?, &mut File::create_new(copy.path().join(FILE))?)?;
        ensure!(read_journal()? == journal, "shore has written to it meanwhile");
        // A journal's last bytes can name another file for SQLite to remove, and root may be reading what another user wrote.
        File::create_new(copy.path().join(JOURNAL))?.write_all(&[&journal[..], &[0; 16]].concat())?;
        let database = Self::connect(copy.path(), FILE, OpenFlags::SQLITE_OPEN_READ_WRITE)?;
        Ok(Self { _copy: Some(copy), ..database })
    }

    /// Also says whether the file is new.
    pub fn open(place: &Path) -> Result<(Self, bool)> {
        let mut database =
            Self::connect(place, FILE, OpenFlags::SQLITE_OPEN_READ_WRITE | OpenFlags::SQLITE_OPEN_CREATE)?;
        // A commit is the removal of the journal, which only EXTRA syncs. To spill would lock readers out before the commit.
        database.connection.execute_batch("PRAGMA synchronous = EXTRA; PRAGMA cache_spill = OFF;")?;
        database.connection.busy_timeout(WRITERS_PATIENCE)?;
        let is_new = database.format()? == 0;
        if is_new || !database.has_sums {
            database.add_tables()?;
        }
        Ok((database, is_new))
    }

    /// A file that nobody else uses until it is [finished](Self::finish), and that is worthless until then.
    pub(super) fn draft(place: &Path, name: &str) -> Result<Self> {
        let mut database =
            Self::connect(place, name, OpenFlags::SQLITE_OPEN_READ_WRITE | OpenFlags::SQLITE_OPEN_CREATE)?;
        database.connection.execute_batch("PRAGMA synchronous = OFF; PRAGMA journal_mode = MEMORY;")?;
        database.add_tables()?;
        Ok(database)
    }

    pub(super) fn finish(self, place: &Path, name: &str) -> Result<()> {
        self.connection.close().map_err(|(_, error)| error)?;
        File::open(place.join(name))?.sync_all()?;
        Ok(File::open(place)?.sync_all()?)
    }

    /// The sums lie beside the tables of 0.4.0, which can go on reading and writing the file.
    fn add_tables(&mut self) -> Result<()> {
        let (names, readings) = (names::SUMS, readings::SUMS);
        let sql =
            format!("BEGIN IMMEDIATE; {SCHEMA} {names} {readings} PRAGMA user_version = {FORMAT}; COMMIT;");
        self.connection.execute_batch(&sql)?;
        self.has_sums = true;
        Ok(())
    }

    /// Root may be reading the folder of another user, so the file itself must be no link.
    fn connect(place: &Path, name: &str, flags: OpenFlags) -> Result<Self> {
        let flags = flags | OpenFlags::SQLITE_OPEN_NOFOLLOW | OpenFlags::SQLITE_OPEN_NO_MUTEX;
        let file = fs::canonicalize(place)?.join(name);
        ensure!(
            fs::symlink_metadata(&file).map_or(true, |it| it.is_file()),
            "{} is not a file",
            file.display()
        );
        let connection = Connection::open_with_flags(file, flags)?;
        connection.busy_timeout(READERS_PATIENCE)?;
        connection.pragma_update(None, "trusted_schema", false)?;
        let mut database = Self { connection, has_sums: false, is_damaged: false, _copy: None };
        ensure!(database.format()? <= FORMAT, "{FILE} is of a later release of driftnet; install that");
        database.has_sums =
            database.connection.prepare("SELECT 1 FROM sqlite_schema WHERE name = 'days'")?.exists([])?;
        Ok(database)
    }

    fn format(&self) -> Result<u32> {
        Ok(self.connection.pragma_query_value(None, "user_version", |row| row.get(0))?)
    }

    /// Whether the error only means that another program was using the file.
    pub(super) fn is_busy(error: &anyhow::Error) -> bool {
        error.downcast_ref().and_then(rusqlite::Error::sqlite_error_code) == Some(ErrorCode::DatabaseBusy)
    }

    /// Puts a draft in the place of a damaged file, and returns that file's new path. It is never removed.
    pub(super) fn replace(place: &Path, draft: &str) -> Result<PathBuf> {
        let name = format!("{FILE}.damaged-{}", crate::unix_s());
        if place.join(JOURNAL).exists() {
            fs::rename(place.join(JOURNAL), place.join(format!("{name}-journal")))?;
        }
        // Where links can be made, the place is never without a file.
        let (file, aside) = (place.join(FILE), place.join(name));
        fs::hard_link(&file, &aside).or_else(|_| fs::rename(&file, &aside))?;
        fs::rename(place.join(draft), file)?;
        File::open(place)?.sync_all()?;
        Ok(aside)
    }

    /// Does all of the filings or none, and answers once they are synced.
    pub fn file(&mut self, filings: &[Filing]) -> Result<Vec<Filed>> {
        let answers =
            self.write(|it| filings.iter().map(|filing| it.file_one(filing)).collect::<Result<Vec<_>>>())?;
        Ok(answers.into_iter().flatten().collect())
    }

    /// Adds whatever the file lacks of what another has.
    pub(super) fn take_in(&mut self, boat: BoatId, name: Option<&String>, dossier: &Dossier) -> Result<()> {
        self.write(|it| {
            name.map(|name| names::save(&it.connection, boat, name)).transpose()?;
            it.add(boat, dossier)
        })
    }

    fn write<T>(&mut self, work: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        self.connection.execute_batch("BEGIN IMMEDIATE")?;
        let result =
            work(self).and_then(|done| Ok(self.connection.execute_batch("COMMIT").map(|()| done)?));
        // Some errors have already undone it.
        result.inspect_err(|_| _ = self.connection.execute_batch("ROLLBACK"))
    }

    fn file_one(&mut self, filing: &Filing) -> Result<Option<Filed>> {
        match *filing {
            Filing::Piece(ref piece) => {
                let file = |runs: &mut Chronicle| Some(piece.file(runs));
                return runs::change(
                    &self.connection,
                    piece.boat,
                    piece.run_ids(),
                    &mut self.is_damaged,
                    file,
                );
            }
            Filing::Runs(boat, ref runs) => self.add_runs(boat, runs)?,
            Filing::Name(boat, ref name) => names::save(&self.connection, boat, name)?,
            Filing::Reading(boat, track, reading) => self.add_readings(boat, track, &[reading], true)?,
            Filing::Fetched { shore, boat, ref dossier } => {
                let mut news = dossier.clone();
                news.keep_news(&self.all_readings(boat).or_rewritten(&mut self.is_damaged)?);
                self.add(boat, &news)?;
                return Ok(Some(Filed::Fetched { shore, boat }));
            }
            // That takes both places.
            Filing::Read(..) => {}
        }
        Ok(None)
    }

    fn add(&mut self, boat: BoatId, dossier: &Dossier) -> Result<()> {
        self.add_runs(boat, &dossier.runs)?;
        for of_track in dossier.readings.chunk_by(|a, b| a.0 == b.0) {
            self.add_readings(boat, of_track[0].0, &Vec::from_iter(of_track.iter().map(|it| it.1)), false)?;
        }
        Ok(())
    }

    fn add_runs(&mut self, boat: BoatId, runs: &[Run]) -> Result<()> {
        let add = |known: &mut Chronicle| runs.iter().for_each(|it| known.add(it));
        runs::change(&self.connection, boat, runs.iter().map(|it| it.id), &mut self.is_damaged, add)
    }

    fn add_readings(
        &mut self,
        boat: BoatId,
        track: TrackName,
        new: &[Reading],
        replaces: bool,
    ) -> Result<()> {
        let readings = Readings { connection: &self.connection, has_sums: true, boat, track };
        readings.add(new, replaces, &mut self.is_damaged)
    }

    /// Fails unless every page and row is sound. Gives sums to what 0.4.0 has written.
    pub(super) fn inspect(&mut self) -> Result<()> {
        let verdict: String = self.connection.query_row("PRAGMA integrity_check(1)", [], |row| row.get(0))?;
        ensure!(verdict == "ok", BadSum);
        let names = self.names().whole()?;
        for boat in self.boats().whole()? {
            self.dossier(boat).whole()?;
            self.write(|it| {
                names.get(&boat).map(|name| names::save(&it.connection, boat, name)).transpose()?;
                let tracks = readings::tracks(&it.connection, boat).whole()?;
                tracks.into_iter().try_for_each(|track| it.readings_of(boat, track).sum_up())
            })?;
        }
        Ok(())
    }

    /// Lets no commit come between the statements of `read`.
    pub(super) fn at_one_moment<T>(&self, read: impl FnOnce(&Self) -> T) -> T {
        let _until_dropped = self.connection.is_autocommit().then(|| self.connection.unchecked_transaction());
        read(self)
    }

    pub(super) fn names(&self) -> Found<BTreeMap<BoatId, String>> {
        names::all(&self.connection, self.has_sums)
    }

    /// Every boat that has a row. Damage to one table hides none that has a row in another.
    pub(super) fn boats(&self) -> Found<BTreeSet<BoatId>> {
        let found = ["boats", "runs", "readings"].map(|table| {
            Found::by(|boats: &mut BTreeSet<_>| {
                let mut next =
                    self.connection.prepare(&format!("SELECT min(boat) FROM {table} WHERE boat > ?"))?;
                let last = |boats: &BTreeSet<BoatId>| boats.last().map_or(-1, |it| i32::from(it.0));
                while let Some(boat) = next.query_row([last(boats)], |row| row.get::<_, Option<u16>>(0))? {
                    ensure!(i32::from(boat) > last(boats), BadSum);
                    boats.insert(BoatId(boat));
                }
                Ok(true)
            })
        });
        found
            .into_iter()
            .reduce(|all, more| all.and(more).map(|(all, more)| &all | &more))
            .expect("there are three")
    }

    pub fn chronicle(&self, boat: BoatId) -> Found<Chronicle> {
        runs::all(&self.connection, boat)
    }

    pub(super) fn tracks_reported(&self, boat: BoatId) -> Found<Vec<TrackName>> {
        readings::tracks(&self.connection, boat)
    }

    fn readings_of(&self, boat: BoatId, track: TrackName) -> Readings<'_> {
        Readings { connection: &self.connection, has_sums: self.has_sums, boat, track }
    }

    pub(super) fn readings(
        &self,
        boat: BoatId,
        track: TrackName,
        unix_s: &RangeInclusive<u64>,
    ) -> Found<Vec<Reading>> {
        self.at_one_moment(|it| it.readings_of(boat, track).during(unix_s))
    }

    pub(super) fn reported(&self, boat: BoatId, track: TrackName, version: Version) -> Found<Option<When>> {
        self.at_one_moment(|it| it.readings_of(boat, track).naming(version))
    }

    /// In the order of their tracks and times.
    pub(super) fn all_readings(&self, boat: BoatId) -> Found<Vec<(TrackName, Reading)>> {
        let Found { sound: tracks, fault } = self.tracks_reported(boat);
        tracks.into_iter().fold(Found { sound: Vec::new(), fault }, |all, track| {
            all.and(self.readings(boat, track, &ALWAYS)).map(|(mut all, more)| {
                all.extend(more.into_iter().map(|reading| (track, reading)));
                all
            })
        })
    }

    pub(super) fn dossier(&self, boat: BoatId) -> Found<Dossier> {
        self.chronicle(boat).and(self.all_readings(boat)).map(|(runs, readings)| Dossier::of(runs, readings))
    }
}

pub(super) fn signed(number: u64) -> i64 {
    number.try_into().unwrap_or(i64::MAX)
}
