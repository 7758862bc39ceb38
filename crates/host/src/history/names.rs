//! The boats' names, which outlast their revocation. A name's sum is in a table of its own, and is null if 0.4.0 wrote the name.

use std::collections::BTreeMap;

use anyhow::Result;
use driftnet_release::BoatId;
use rusqlite::{Connection, params};

use super::sums::{Found, sum_of};

pub(super) const SUMS: &str = "
    CREATE TABLE IF NOT EXISTS name_sums (boat INTEGER PRIMARY KEY, sum INTEGER);
    CREATE TRIGGER IF NOT EXISTS name_is_unsummed AFTER INSERT ON boats BEGIN
        INSERT OR REPLACE INTO name_sums VALUES (new.boat, NULL);
    END;
    INSERT OR IGNORE INTO name_sums SELECT boat, NULL FROM boats;";

pub(super) fn all(connection: &Connection, has_sums: bool) -> Found<BTreeMap<BoatId, String>> {
    let sql = match has_sums {
        true => {
            "SELECT boats.boat, name, iif(name_sums.boat IS NULL, 0, sum) FROM boats LEFT JOIN name_sums USING (boat)"
        }
        false => "SELECT boat, name, NULL FROM boats",
    };
    Found::by(|names: &mut BTreeMap<_, _>| {
        let (mut query, mut is_sound) = (connection.prepare_cached(sql)?, true);
        let mut rows = query.query([])?;
        while let Some(row) = rows.next()? {
            let row = <(u16, String, Option<i64>)>::try_from(row).ok();
            let sound = row.filter(|(boat, name, found)| found.is_none_or(|it| it == sum(*boat, name)));
            is_sound &= sound.is_some();
            names.extend(sound.map(|(boat, name, _)| (BoatId(boat), name)));
        }
        Ok(is_sound)
    })
}

/// Writes nothing if the file has the name and its sum.
pub(super) fn save(connection: &Connection, BoatId(boat): BoatId, name: &str) -> Result<()> {
    let is_there = "SELECT 1 FROM boats JOIN name_sums USING (boat) WHERE boat = ? AND name = ? AND sum = ?";
    if !connection.prepare_cached(is_there)?.exists(params![boat, name, sum(boat, name)])? {
        connection.execute("INSERT OR REPLACE INTO boats VALUES (?, ?)", params![boat, name])?;
        connection
            .execute("INSERT OR REPLACE INTO name_sums VALUES (?, ?)", params![boat, sum(boat, name)])?;
    }
    Ok(())
}

fn sum(boat: u16, name: &str) -> i64 {
    sum_of(&(boat, name)) as i64
}
