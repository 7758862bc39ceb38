//! One SQLite file of the history.
//!
//! It has a rollback journal, and no write-ahead log, so that a file at rest is whole. Each run of a boat's daemon is one row,
//! with a sum of its own, since SQLite does not notice a flipped bit inside a value.

use std::{
    fs::{self, File},
    ops::RangeInclusive,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use driftnet_history::{Chronicle, Filed, Filing, Outline, Reading, Run, When};
use driftnet_release::{BoatId, Hash, Score, TrackName, Version, journal::RunId};
use rusqlite::{Connection, ErrorCode, OpenFlags, OptionalExtension, Row, TransactionBehavior, params};

pub const FILE: &str = "history.db";
const FORMAT: u32 = 1;
/// A backup reads the whole file in one go.
const BUSY_TIMEOUT: Duration = Duration::from_secs(30);
/// A boat that restarts every day takes about 200 kB a year. Beyond this its oldest runs go, so that no boat can fill the disk.
const MOST_BYTES_A_BOAT: i64 = 8 << 20;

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

pub struct Database(Connection);

impl Database {
    /// `None` if the place has no history yet.
    pub fn open_to_read(place: &Path) -> Result<Option<Self>> {
        if !place.join(FILE).try_exists()? {
            return Ok(None);
        }
        let database = Self::connect(place, OpenFlags::SQLITE_OPEN_READ_ONLY)?;
        Ok((database.format()? == FORMAT).then_some(database))
    }

    /// Stands in for a file that is not there yet.
    pub fn empty() -> Result<Self> {
        let connection = Connection::open_in_memory()?;
        connection.execute_batch(SCHEMA)?;
        Ok(Self(connection))
    }

    /// Also says whether the file is new.
    pub fn open(place: &Path) -> Result<(Self, bool)> {
        let database =
            Self::connect(place, OpenFlags::SQLITE_OPEN_READ_WRITE | OpenFlags::SQLITE_OPEN_CREATE)?;
        // A commit is the removal of the journal, which only this setting syncs.
        database.0.pragma_update(None, "synchronous", "EXTRA")?;
        let is_new = database.format()? == 0;
        if is_new {
            database.0.execute_batch(&format!(
                "BEGIN IMMEDIATE; {SCHEMA} PRAGMA user_version = {FORMAT}; COMMIT;"
            ))?;
        }
        Ok((database, is_new))
    }

    /// Root may be reading the folder of another user, so the file itself must be no link.
    fn connect(place: &Path, flags: OpenFlags) -> Result<Self> {
        let flags = flags | OpenFlags::SQLITE_OPEN_NOFOLLOW | OpenFlags::SQLITE_OPEN_NO_MUTEX;
        let file = fs::canonicalize(place)?.join(FILE);
        ensure!(
            fs::symlink_metadata(&file).map_or(true, |it| it.is_file()),
            "{} is not a file",
            file.display()
        );
        let connection = Connection::open_with_flags(file, flags)?;
        connection.busy_timeout(BUSY_TIMEOUT)?;
        connection.pragma_update(None, "trusted_schema", false)?;
        Ok(Self(connection))
    }

    fn format(&self) -> Result<u32> {
        let format = self.0.pragma_query_value(None, "user_version", |row| row.get(0))?;
        ensure!(format <= FORMAT, "{FILE} is of a later release of driftnet; install that");
        Ok(format)
    }

    /// Whether the error shows that the file is beyond use.
    pub fn is_damage(error: &anyhow::Error) -> bool {
        let code = error.downcast_ref().and_then(rusqlite::Error::sqlite_error_code);
        matches!(code, Some(ErrorCode::DatabaseCorrupt | ErrorCode::NotADatabase))
    }

    /// Moves a damaged file out of the way, and returns its new path. It may hold what is nowhere else, so it is never removed.
    pub fn set_aside(place: &Path) -> Result<PathBuf> {
        let aside = place.join(format!("{FILE}.damaged-{}", crate::unix_s()));
        fs::rename(place.join(FILE), &aside)?;
        Ok(aside)
    }

    /// Does all of the filings or none, and answers once they are synced.
    pub fn file(&mut self, filings: &[Filing]) -> Result<Vec<Filed>> {
        let transaction = self.0.transaction_with_behavior(TransactionBehavior::Immediate)?;
        let answers = filings.iter().map(|filing| file(&transaction, filing)).collect::<Result<Vec<_>>>()?;
        transaction.commit()?;
        Ok(answers.into_iter().flatten().collect())
    }

    /// Every boat that has sent anything, including those that have since been revoked.
    pub fn boats(&self) -> Result<Vec<(BoatId, String)>> {
        let mut query = self.0.prepare("SELECT boat, name FROM boats")?;
        Ok(query.query_map([], |row| Ok((BoatId(row.get(0)?), row.get(1)?)))?.collect::<Result<_, _>>()?)
    }

    pub fn chronicle(&self, boat: BoatId) -> Result<Chronicle> {
        chronicle(&self.0, boat)
    }

    /// The boat's outlines, in the order of their latest ends.
    pub fn outlines(&self, boat: BoatId, track: TrackName) -> Result<Vec<Outline>> {
        let mut query = self.0.prepare_cached(
            "SELECT run, follows, began_ms, known_ms, ended_ms, lowest, highest FROM outlines WHERE track = ? AND boat = ?",
        )?;
        let outlines = query.query_map(params![track.as_str(), boat.0], |row| {
            let number = |column| row.get::<_, i64>(column).map(|it| it as u64);
            Ok(Outline {
                run: RunId(number(0)?),
                follows: row.get::<_, Option<i64>>(1)?.map(|it| RunId(it as u64)),
                began_ms: number(2)?,
                ended: When { earliest: number(3)?, latest: number(4)? },
                versions: Version(row.get(5)?)..=Version(row.get(6)?),
            })
        })?;
        let mut outlines = outlines.collect::<Result<Vec<_>, _>>()?;
        outlines.sort_unstable_by_key(|it| (it.ended.latest, it.began_ms));
        Ok(outlines)
    }

    /// A chronicle with only these runs.
    pub fn runs(&self, boat: BoatId, ids: impl Iterator<Item = RunId>) -> Result<Chronicle> {
        runs(&self.0, boat, ids)
    }

    /// The boat's readings in that time, oldest first.
    pub fn readings(
        &self,
        boat: BoatId,
        track: TrackName,
        unix_s: RangeInclusive<u64>,
    ) -> Result<Vec<Reading>> {
        let mut query = self.0.prepare_cached(
            "SELECT unix_s, version, score, is_unhealthy FROM readings
             WHERE boat = ? AND track = ? AND unix_s BETWEEN ? AND ? ORDER BY unix_s",
        )?;
        let range = params![boat.0, track.as_str(), signed(*unix_s.start()), signed(*unix_s.end())];
        Ok(query.query_map(range, reading)?.collect::<Result<_, _>>()?)
    }

    /// From the boat's first reading that names the version to its last.
    pub fn reported(&self, boat: BoatId, track: TrackName, version: Version) -> Result<Option<When>> {
        let sql = "SELECT first_s, last_s FROM reported WHERE track = ? AND version = ? AND boat = ?";
        let range = |row: &Row| {
            let unix_ms = |column| row.get::<_, i64>(column).map(|it| (it as u64).saturating_mul(1000));
            Ok(When { earliest: unix_ms(0)?, latest: unix_ms(1)? })
        };
        Ok(self
            .0
            .prepare_cached(sql)?
            .query_row(params![track.as_str(), version.0, boat.0], range)
            .optional()?)
    }

    /// Two files that give the same for a boat have nothing of it to tell each other.
    pub(super) fn summary(&self, boat: BoatId) -> Result<(u64, (i64, i64))> {
        let sql = "SELECT count(*), coalesce(sum(unix_s), 0) FROM readings WHERE boat = ?";
        let readings =
            self.0.prepare_cached(sql)?.query_row([boat.0], |row| Ok((row.get(0)?, row.get(1)?)))?;
        Ok((self.chronicle(boat)?.fingerprint(), readings))
    }

    /// The filings that would give another file all that this has of the boat.
    pub(super) fn all_of(&self, boat: BoatId, name: &str) -> Result<Vec<Filing>> {
        let runs = self.chronicle(boat)?.runs().cloned().collect();
        let mut filings = vec![Filing::Name(boat, name.into()), Filing::Runs(boat, runs)];
        let mut query = self.0.prepare_cached(
            "SELECT unix_s, version, score, is_unhealthy, track FROM readings WHERE boat = ?",
        )?;
        for row in query.query_map([boat.0], |row| Ok((reading(row)?, row.get::<_, String>(4)?)))? {
            let (reading, track) = row?;
            filings.extend(track.parse().ok().map(|track| Filing::Reading(boat, track, reading)));
        }
        Ok(filings)
    }

    /// Writes a synced copy into a folder that has none, even while shore writes to this file.
    pub fn copy_to(&self, place: &Path) -> Result<()> {
        let copy = std::path::absolute(place.join(FILE))?;
        let written =
            self.0.execute("VACUUM INTO ?", [copy.to_str().context("the folder's name is not text")?]);
        written.inspect_err(|_| _ = fs::remove_file(&copy))?;
        File::open(copy)?.sync_all()?;
        Ok(File::open(place)?.sync_all()?)
    }
}

fn file(connection: &Connection, filing: &Filing) -> Result<Option<Filed>> {
    match filing {
        Filing::Piece(piece) => {
            return change(connection, piece.boat, piece.run_ids(), |runs| Some(piece.file(runs)));
        }
        Filing::Runs(boat, runs) => change(connection, *boat, runs.iter().map(|it| it.id), |known| {
            runs.iter().for_each(|it| known.add(it))
        })?,
        Filing::Read(boat) => return Ok(Some(Filed::Chronicle(*boat, chronicle(connection, *boat)?))),
        Filing::Name(boat, name) => {
            connection
                .prepare_cached("INSERT OR IGNORE INTO boats VALUES (?, ?)")?
                .execute(params![boat.0, name])?;
        }
        Filing::Reading(boat, track, Reading { unix_s, running, score, is_unhealthy }) => {
            let (version, score) = (running.map(|it| it.0), score.map(Score::value));
            connection
                .prepare_cached("INSERT OR REPLACE INTO readings VALUES (?, ?, ?, ?, ?, ?)")?
                .execute(params![boat.0, track.as_str(), signed(*unix_s), version, score, is_unhealthy])?;
            let widen = "INSERT INTO reported VALUES (?1, ?2, ?3, ?4, ?4)
                ON CONFLICT DO UPDATE SET first_s = min(first_s, ?4), last_s = max(last_s, ?4)";
            if let Some(version) = version {
                connection.prepare_cached(widen)?.execute(params![
                    track.as_str(),
                    version,
                    boat.0,
                    signed(*unix_s)
                ])?;
            }
        }
    }
    Ok(None)
}

/// Lends `work` a chronicle with only these runs, and saves those that it changes.
fn change<T>(
    connection: &Connection,
    boat: BoatId,
    ids: impl Iterator<Item = RunId>,
    work: impl FnOnce(&mut Chronicle) -> T,
) -> Result<T> {
    let before = runs(connection, boat, ids)?;
    let mut after = before.clone();
    let result = work(&mut after);
    for run in after.runs().filter(|run| before.run(run.id) != Some(run)) {
        save(connection, boat, run)?;
    }
    if after.runs().count() > before.runs().count() {
        drop_oldest_runs(connection, boat)?;
    }
    Ok(result)
}

fn save(connection: &Connection, boat: BoatId, run: &Run) -> Result<()> {
    let (id, body) = (run.id.0 as i64, postcard::to_stdvec(run)?);
    let body = [&body[..], &sum(boat, &body)].concat();
    let mut save = connection.prepare_cached("INSERT OR REPLACE INTO runs VALUES (?, ?, ?, ?)")?;
    save.execute(params![boat.0, id, signed(run.latest_ms()), body])?;
    let mut save =
        connection.prepare_cached("INSERT OR REPLACE INTO outlines VALUES (?, ?, ?, ?, ?, ?, ?, ?, ?)")?;
    for (track, Outline { follows, began_ms, ended, versions, .. }) in Outline::of(run) {
        let [began, known, ended] = [began_ms, ended.earliest, ended.latest].map(signed);
        let (follows, lowest, highest) =
            (follows.map(|it| it.0 as i64), versions.start().0, versions.end().0);
        save.execute(params![track.as_str(), boat.0, id, follows, began, known, ended, lowest, highest])?;
    }
    Ok(())
}

/// It frees a quarter of the boat's room at once, since finding the outlines takes long.
fn drop_oldest_runs(connection: &Connection, boat: BoatId) -> Result<()> {
    let mut size = connection.prepare_cached("SELECT sum(length(body)) FROM runs WHERE boat = ?")?;
    if size.query_row([boat.0], |row| row.get::<_, i64>(0))? > MOST_BYTES_A_BOAT {
        let runs = "DELETE FROM runs WHERE boat = ?1 AND run IN (SELECT run FROM (
            SELECT run, sum(length(body)) OVER (ORDER BY ended_ms DESC, run) AS bytes FROM runs WHERE boat = ?1
        ) WHERE bytes > ?2)";
        connection.execute(runs, params![boat.0, MOST_BYTES_A_BOAT / 4 * 3])?;
        let outlines =
            "DELETE FROM outlines WHERE boat = ?1 AND run NOT IN (SELECT run FROM runs WHERE boat = ?1)";
        connection.execute(outlines, [boat.0])?;
    }
    Ok(())
}

fn runs(connection: &Connection, boat: BoatId, ids: impl Iterator<Item = RunId>) -> Result<Chronicle> {
    let mut query = connection.prepare_cached("SELECT body FROM runs WHERE boat = ? AND run = ?")?;
    let known = ids.map(|id| query.query_row(params![boat.0, id.0 as i64], |row| run(boat, row)).optional());
    let known = known.collect::<Result<Vec<_>, _>>()?;
    Ok(known.into_iter().flatten().flatten().collect())
}

fn chronicle(connection: &Connection, boat: BoatId) -> Result<Chronicle> {
    let mut query = connection.prepare_cached("SELECT body FROM runs WHERE boat = ?")?;
    let runs = query.query_map([boat.0], |row| run(boat, row))?;
    Ok(runs.filter_map(Result::transpose).collect::<Result<_, _>>()?)
}

/// A damaged row counts as missing, and so becomes a gap until the other place has mended it.
fn run(boat: BoatId, row: &Row) -> rusqlite::Result<Option<Run>> {
    let parts = row.get_ref(0)?.as_blob().ok().and_then(<[u8]>::split_last_chunk);
    let sound = parts.filter(|&(body, found)| *found == sum(boat, body));
    Ok(sound.and_then(|(body, _)| postcard::from_bytes(body).ok()))
}

fn sum(boat: BoatId, body: &[u8]) -> [u8; 8] {
    (Hash::of(body).short() ^ u64::from(boat.0)).to_le_bytes()
}

fn reading(row: &Row) -> rusqlite::Result<Reading> {
    Ok(Reading {
        unix_s: row.get::<_, i64>(0)?.max(0) as u64,
        running: row.get::<_, Option<u32>>(1)?.map(Version),
        score: row.get::<_, Option<f64>>(2)?.map(Score::new),
        is_unhealthy: row.get(3)?,
    })
}

fn signed(number: u64) -> i64 {
    number.try_into().unwrap_or(i64::MAX)
}
