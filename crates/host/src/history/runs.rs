//! The boats' journals. Each run of a boat's daemon is one row, which holds its own sum.

use anyhow::Result;
use driftnet_history::{Chronicle, Outline, Run};
use driftnet_release::{BoatId, journal::RunId};
use rusqlite::{Connection, Rows, params};

use super::{
    database::signed,
    sums::{Found, seal, unseal},
};

/// A boat that restarts every day takes about 200 kB a year. Beyond this its oldest runs go, so that no boat can fill the disk.
pub(super) const MOST_BYTES_A_BOAT: i64 = 8 << 20;

pub(super) fn all(connection: &Connection, boat: BoatId) -> Found<Chronicle> {
    let found = Found::by(|runs| {
        let mut query = connection.prepare_cached("SELECT run, body FROM runs WHERE boat = ?")?;
        take_sound(boat, query.query([boat.0])?, runs)
    });
    found.map(Chronicle::from_iter)
}

fn some(connection: &Connection, boat: BoatId, ids: impl Iterator<Item = RunId>) -> Found<Chronicle> {
    let found = Found::by(|runs| {
        let mut query = connection.prepare_cached("SELECT run, body FROM runs WHERE boat = ? AND run = ?")?;
        let mut is_sound = true;
        for id in ids {
            is_sound &= take_sound(boat, query.query(params![boat.0, id.0 as i64])?, runs)?;
        }
        Ok(is_sound)
    });
    found.map(Chronicle::from_iter)
}

fn take_sound(boat: BoatId, mut rows: Rows, runs: &mut Vec<Run>) -> Result<bool> {
    let mut is_sound = true;
    while let Some(row) = rows.next()? {
        let run = unseal::<Run>(boat.0.into(), row.get_ref(1)?);
        is_sound &= run.as_ref().is_some_and(|run| row.get(0).ok() == Some(run.id.0 as i64));
        runs.extend(run);
    }
    Ok(is_sound)
}

/// Lends `work` a chronicle with only these runs, and saves those that it changes.
pub(super) fn change<T>(
    connection: &Connection,
    boat: BoatId,
    ids: impl Iterator<Item = RunId>,
    is_damaged: &mut bool,
    work: impl FnOnce(&mut Chronicle) -> T,
) -> Result<T> {
    let before = some(connection, boat, ids).or_rewritten(is_damaged)?;
    let mut after = before.clone();
    let result = work(&mut after);
    for run in after.runs().filter(|run| before.run(run.id) != Some(run)) {
        save(connection, boat, run)?;
    }
    if after.size() > before.size() {
        drop_oldest(connection, boat)?;
    }
    Ok(result)
}

fn save(connection: &Connection, boat: BoatId, run: &Run) -> Result<()> {
    let id = run.id.0 as i64;
    let mut save = connection.prepare_cached("INSERT OR REPLACE INTO runs VALUES (?, ?, ?, ?)")?;
    save.execute(params![boat.0, id, signed(run.latest_ms()), seal(boat.0.into(), run)])?;
    let mut save =
        connection.prepare_cached("INSERT OR REPLACE INTO outlines VALUES (?, ?, ?, ?, ?, ?, ?, ?, ?)")?;
    for (track, Outline { follows, began_ms, ended, versions }) in Outline::of(run) {
        let [began, known, ended] = [began_ms, ended.earliest, ended.latest].map(signed);
        let (follows, lowest, highest) =
            (follows.map(|it| it.0 as i64), versions.start().0, versions.end().0);
        save.execute(params![track.as_str(), boat.0, id, follows, began, known, ended, lowest, highest])?;
    }
    Ok(())
}

/// It frees a quarter of the boat's room at once, since finding the outlines takes long.
fn drop_oldest(connection: &Connection, boat: BoatId) -> Result<()> {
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
