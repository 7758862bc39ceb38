//! The boats' reports. The rows of one boat, track and day share a sum, which also shows if one is missing.
//!
//! A trigger empties a day's sum whenever a row is added. So what a shore writes while it has fallen back to 0.4.0, which knows
//! of no sums, is not taken for damage.

use std::{collections::BTreeMap, ops::RangeInclusive};

use anyhow::Result;
use driftnet_history::{Reading, When};
use driftnet_release::{BoatId, Score, TrackName, Version};
use rusqlite::{Connection, Row, params, types::ValueRef};
use serde::{Deserialize, Serialize};

use super::{
    database::signed,
    sums::{BadSum, Found, seal, sum_of, unseal},
};

const DAY_S: u64 = 86_400;
pub(super) const ALWAYS: RangeInclusive<u64> = 0..=u64::MAX;
/// One every 20 seconds, which only a boat that changes its word all day long can reach. Later ones are not kept.
pub(super) const MOST_A_DAY: usize = 4320;
/// One an hour for over 28 years. Beyond this the oldest days of the boat's track go, so that no boat can fill the disk.
pub(super) const MOST_A_TRACK: i64 = 250_000;
/// That is checked whenever a day has so many more.
const COUNTED_EVERY: usize = 64;

pub(super) const SUMS: &str = "
    CREATE TABLE IF NOT EXISTS days (
        boat INTEGER, track TEXT, day INTEGER, body BLOB, PRIMARY KEY (boat, track, day)
    ) WITHOUT ROWID;
    CREATE TRIGGER IF NOT EXISTS day_is_unsummed AFTER INSERT ON readings BEGIN
        INSERT OR REPLACE INTO days VALUES (new.boat, new.track, new.unix_s / 86400, NULL);
    END;
    INSERT OR IGNORE INTO days SELECT DISTINCT boat, track, unix_s / 86400, NULL FROM readings;";

/// The row about one day's readings.
#[derive(PartialEq, Serialize, Deserialize)]
struct Day {
    sum: u64,
    /// The times of the first and the last that name each version.
    versions: BTreeMap<Version, (u64, u64)>,
}

impl Day {
    fn of(readings: &[Reading]) -> Self {
        let mut versions = BTreeMap::new();
        for (version, unix_s) in readings.iter().filter_map(|it| Some((it.running?, it.unix_s))) {
            versions.entry(version).or_insert((unix_s, unix_s)).1 = unix_s;
        }
        Self { sum: sum_of(&readings), versions }
    }
}

enum Sum {
    Sound(Day),
    Unsummed,
    Damaged,
}

/// The readings of one boat's track.
#[derive(Clone, Copy)]
pub(super) struct Readings<'a> {
    pub connection: &'a Connection,
    pub has_sums: bool,
    pub boat: BoatId,
    pub track: TrackName,
}

/// The tracks on which the boat has any.
pub(super) fn tracks(connection: &Connection, boat: BoatId) -> Found<Vec<TrackName>> {
    Found::by(|tracks: &mut Vec<_>| {
        let mut next =
            connection.prepare_cached("SELECT min(track) FROM readings WHERE boat = ? AND track > ?")?;
        let (mut last, mut is_sound) = (String::new(), true);
        while let Some(name) = next.query_row(params![boat.0, last], |row| row.get::<_, Option<String>>(0))? {
            anyhow::ensure!(name > last, BadSum);
            is_sound &= name.parse().map(|track| tracks.push(track)).is_ok();
            last = name;
        }
        Ok(is_sound)
    })
}

impl Readings<'_> {
    /// Oldest first. Call within a transaction.
    pub fn during(self, unix_s: &RangeInclusive<u64>) -> Found<Vec<Reading>> {
        Found::by(|sound: &mut Vec<_>| {
            let days = unix_s.start() / DAY_S..=unix_s.end() / DAY_S;
            let (mut sums, Found { sound: rows, fault }) = (self.sums(&days)?, self.rows(&days));
            let mut is_sound = true;
            for day in rows.chunk_by(|a, b| a.unix_s / DAY_S == b.unix_s / DAY_S) {
                let holds = match sums.remove(&(day[0].unix_s / DAY_S)) {
                    Some(Sum::Sound(found)) => found.sum == sum_of(&day),
                    Some(Sum::Unsummed) => true,
                    Some(Sum::Damaged) => false,
                    None => !self.has_sums,
                };
                is_sound &= holds;
                sound.extend(day.iter().filter(|it| holds && unix_s.contains(&it.unix_s)));
            }
            fault.map_or(Ok(is_sound && sums.is_empty()), Err)
        })
    }

    /// From the first reading that names the version to the last.
    pub fn naming(self, version: Version) -> Found<Option<When>> {
        let sound = |sum| if let Sum::Sound(day) = sum { Some(day) } else { None };
        let sums = self.sums(&ALWAYS).ok().filter(|_| self.has_sums);
        let days = match sums.and_then(|sums| sums.into_values().map(sound).collect()) {
            Some(days) => Found { sound: days, fault: None },
            None => self.during(&ALWAYS).map(|readings| vec![Day::of(&readings)]),
        };
        let range = |&(first_s, last_s): &(u64, u64)| When {
            earliest: first_s.saturating_mul(1000),
            latest: last_s.saturating_mul(1000).saturating_add(999),
        };
        days.map(|days| {
            days.iter().filter_map(|day| day.versions.get(&version)).map(range).reduce(When::join)
        })
    }

    fn rows(self, days: &RangeInclusive<u64>) -> Found<Vec<Reading>> {
        Found::by(|readings: &mut Vec<_>| {
            let mut query = self.connection.prepare_cached(
                "SELECT unix_s, version, score, is_unhealthy FROM readings
                 WHERE boat = ? AND track = ? AND unix_s BETWEEN ? AND ? ORDER BY unix_s",
            )?;
            let (from_s, to_s) = seconds_of(days);
            let (mut rows, mut is_sound) =
                (query.query(params![self.boat.0, self.track.as_str(), from_s, to_s])?, true);
            while let Some(row) = rows.next()? {
                is_sound &= reading(row).map(|it| readings.push(it)).is_ok();
            }
            Ok(is_sound)
        })
    }

    fn sums(self, days: &RangeInclusive<u64>) -> Result<BTreeMap<u64, Sum>> {
        if !self.has_sums {
            return Ok(BTreeMap::new());
        }
        let sql = "SELECT day, body FROM days WHERE boat = ? AND track = ? AND day BETWEEN ? AND ?";
        let (mut query, key) = (self.connection.prepare_cached(sql)?, self.key());
        let range = params![self.boat.0, self.track.as_str(), signed(*days.start()), signed(*days.end())];
        let sums = query.query_map(range, |row| {
            let day = row.get::<_, i64>(0)? as u64;
            Ok(match row.get_ref(1)? {
                ValueRef::Null => (day, Sum::Unsummed),
                body => (day, unseal(key ^ day, body).map_or(Sum::Damaged, Sum::Sound)),
            })
        })?;
        Ok(sums.collect::<Result<_, _>>()?)
    }

    fn key(self) -> u64 {
        sum_of(&(self.boat, self.track))
    }

    /// A reading of the same second as one that is there `replaces` that, or else is dropped.
    pub fn add(self, new: &[Reading], replaces: bool, is_damaged: &mut bool) -> Result<()> {
        let (Self { connection, boat, track, .. }, mut must_count) = (self, false);
        for new in new.chunk_by(|a, b| a.unix_s / DAY_S == b.unix_s / DAY_S) {
            let day = new[0].unix_s / DAY_S;
            let (from_s, to_s) = seconds_of(&(day..=day));
            let (known, mut is_changed) = (self.during(&(from_s as u64..=to_s as u64)), false);
            let mut all = known.or_rewritten(&mut is_changed)?;
            if is_changed {
                let clear = "DELETE FROM readings WHERE boat = ? AND track = ? AND unix_s BETWEEN ? AND ?";
                connection.execute(clear, params![boat.0, track.as_str(), from_s, to_s])?;
                all.iter().try_for_each(|&reading| self.save(reading))?;
                *is_damaged = true;
            }
            let before = all.len();
            for &reading in new {
                match all.binary_search_by_key(&reading.unix_s, |it| it.unix_s) {
                    Ok(at) if replaces && all[at] != reading => all[at] = reading,
                    Err(at) if all.len() < MOST_A_DAY => all.insert(at, reading),
                    _ => continue,
                }
                self.save(reading)?;
                is_changed = true;
            }
            if is_changed {
                self.save_day(day, &all)?;
            }
            must_count |= all.len().div_ceil(COUNTED_EVERY) > before.div_ceil(COUNTED_EVERY);
        }
        if must_count { self.drop_oldest() } else { Ok(()) }
    }

    /// Gives a sum to each day that 0.4.0 has written to.
    pub fn sum_up(self) -> Result<()> {
        let mut unsummed = self.sums(&ALWAYS)?.into_iter().filter(|(_, sum)| matches!(sum, Sum::Unsummed));
        unsummed.try_for_each(|(day, _)| self.save_day(day, &self.rows(&(day..=day)).whole()?))
    }

    fn save(self, Reading { unix_s, running, score, is_unhealthy }: Reading) -> Result<()> {
        let (version, score) = (running.map(|it| it.0), score.map(Score::value));
        let mut save =
            self.connection.prepare_cached("INSERT OR REPLACE INTO readings VALUES (?, ?, ?, ?, ?, ?)")?;
        save.execute(params![
            self.boat.0,
            self.track.as_str(),
            signed(unix_s),
            version,
            score,
            is_unhealthy
        ])?;
        Ok(())
    }

    /// The table `reported` is read only by 0.4.0, as the outlines are.
    fn save_day(self, day: u64, readings: &[Reading]) -> Result<()> {
        let (boat, track, about) = (self.boat.0, self.track.as_str(), Day::of(readings));
        let mut save = self.connection.prepare_cached("INSERT OR REPLACE INTO days VALUES (?, ?, ?, ?)")?;
        save.execute(params![boat, track, signed(day), seal(self.key() ^ day, &about)])?;
        let mut widen = self.connection.prepare_cached(
            "INSERT INTO reported VALUES (?1, ?2, ?3, ?4, ?5)
             ON CONFLICT DO UPDATE SET first_s = min(first_s, ?4), last_s = max(last_s, ?5)",
        )?;
        for (version, (first_s, last_s)) in about.versions {
            widen.execute(params![track, version.0, boat, signed(first_s), signed(last_s)])?;
        }
        Ok(())
    }

    /// It frees about a quarter of the room at once.
    fn drop_oldest(self) -> Result<()> {
        let (boat, track) = (self.boat.0, self.track.as_str());
        let mut nth_latest = self.connection.prepare_cached(
            "SELECT unix_s / 86400 FROM readings WHERE boat = ? AND track = ? ORDER BY unix_s DESC LIMIT 1 OFFSET ?",
        )?;
        if nth_latest.exists(params![boat, track, MOST_A_TRACK])? {
            let day: i64 =
                nth_latest.query_row(params![boat, track, MOST_A_TRACK / 4 * 3], |row| row.get(0))?;
            for sql in [
                "DELETE FROM readings WHERE boat = ? AND track = ? AND unix_s < ? * 86400",
                "DELETE FROM days WHERE boat = ? AND track = ? AND day < ?",
                "DELETE FROM reported WHERE boat = ? AND track = ? AND last_s < ? * 86400",
            ] {
                self.connection.execute(sql, params![boat, track, day])?;
            }
        }
        Ok(())
    }
}

fn seconds_of(days: &RangeInclusive<u64>) -> (i64, i64) {
    let first_of = |day: u64| day.saturating_mul(DAY_S);
    (signed(first_of(*days.start())), signed(first_of(*days.end()).saturating_add(DAY_S - 1)))
}

fn reading(row: &Row) -> rusqlite::Result<Reading> {
    Ok(Reading {
        unix_s: row.get::<_, i64>(0)?.max(0) as u64,
        running: row.get::<_, Option<u32>>(1)?.map(Version),
        score: row.get::<_, Option<f64>>(2)?.map(Score::new),
        is_unhealthy: row.get(3)?,
    })
}
