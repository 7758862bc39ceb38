//! Reads the positions file as spreadsheets save it.
//!
//! The headings may be in any case and order, below a title, and among other columns. They show which separator the
//! file uses. Where that is not a comma, a decimal comma is taken too.

use anyhow::{Context, Result, ensure};
use csv::{ReaderBuilder, StringRecord, Trim};

use super::chart::Place;

const HEADINGS: [&str; 4] = ["name", "x", "y", "group"];
const SEPARATORS: [u8; 4] = *b",;\t|";
/// Fifteen hops of ten kilometres are under this many degrees, as far north as Norway.
const WIDEST_IN_DEGREES: f64 = 3.0;
/// A fleet that small, if it is drawn in ranges, has no reason to be further than this from 0,0.
const NEAR_THE_ORIGIN: f64 = 5.0;

pub fn read(text: &str) -> Result<Vec<Place>> {
    for separator in SEPARATORS {
        let mut reader = ReaderBuilder::new();
        reader.delimiter(separator).has_headers(false).flexible(true).trim(Trim::All);
        let mut rows = reader.from_reader(text.as_bytes()).into_records();
        let Some((columns, width)) = rows.find_map(|row| headings(&row.ok()?)) else { continue };
        let mut places = Vec::new();
        for row in rows {
            let row = row?;
            if row.iter().any(|cell| !cell.is_empty()) {
                let line = row.position().map_or(0, csv::Position::line);
                places.push(place(&row, columns, width, separator).with_context(|| format!("line {line}"))?);
            }
        }
        ensure!(
            !are_degrees(&places),
            "x and y look like degrees of longitude and latitude, and must be in radio ranges: give each station's \
             distance east and north of shore, divided by the radio's range, so that shore is at 0,0"
        );
        return Ok(places);
    }
    anyhow::bail!("no row has the headings name, x, y and group, once each; x and y are in radio ranges")
}

/// Whether the fleet is a speck far from the origin, at a place that longitude and latitude could name in either order.
fn are_degrees(places: &[Place]) -> bool {
    let Some(first) = places.first() else { return false };
    let (east, north) = (first.x.abs(), first.y.abs());
    let is_on_the_globe = east.min(north) <= 90.0 && east.max(north) <= 360.0;
    // The date line parts a fleet by a whole turn.
    let apart = |a: f64, b: f64| (a - b + 180.0).rem_euclid(360.0) - 180.0;
    let reach = places.iter().map(|it| apart(it.x, first.x).hypot(apart(it.y, first.y))).fold(0.0, f64::max);
    is_on_the_globe && reach <= WIDEST_IN_DEGREES && east.hypot(north) > NEAR_THE_ORIGIN
}

/// The column of each heading and the count of all columns, if this is the row of headings.
fn headings(row: &StringRecord) -> Option<([usize; 4], usize)> {
    let column = |heading: &str| {
        let mut found = row.iter().enumerate().filter(|(_, cell)| cell.eq_ignore_ascii_case(heading));
        found.next().filter(|_| found.next().is_none()).map(|(column, _)| column)
    };
    let [name, x, y, group] = HEADINGS.map(column);
    Some(([name?, x?, y?, group?], row.len()))
}

fn place(row: &StringRecord, columns: [usize; 4], width: usize, separator: u8) -> Result<Place> {
    ensure!(
        row.iter().skip(width).all(str::is_empty),
        "it has more cells than there are headings; write decimals with a point, and quote a cell that has the separator"
    );
    let [name, x, y, group] = columns.map(|column| row.get(column).unwrap_or_default());
    ensure!(!name.is_empty(), "it has no name");
    ensure!(!name.eq_ignore_ascii_case("total"), "it is a row of totals, and no boat; remove it");
    let number = |cell: &str, heading: &str| {
        // In a file of commas, "1,234" may be a thousand and more.
        let plain = if separator == b',' { cell.to_owned() } else { cell.replace(',', ".") };
        let parsed = plain.replace('\u{2212}', "-").parse().ok();
        parsed.with_context(|| format!("{heading} is {cell:?}, and must be a number such as -1.5"))
    };
    Ok(Place { name: name.to_owned(), x: number(x, "x")?, y: number(y, "y")?, group: group.to_owned() })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_spreadsheets_habits_change_nothing() {
        for text in [
            "\u{feff}Name,X,Y,Group\r\nauk,-0.5,2,bay\r\n,,,\r\n",
            "sep=;\nFleet, spring;;;\n\n GROUP ;name;notes;x;y\nbay;\"auk\";new, red;\u{2212}0,5;2,0;\n",
            "name\tx\ty\tgroup\rauk\t-5E-1\t+2\tbay",
        ] {
            let [Place { name, x, y, group }] = &read(text).unwrap()[..] else { panic!("{text}") };
            assert_eq!((name.as_str(), *x, *y, group.as_str()), ("auk", -0.5, 2.0, "bay"), "{text}");
        }
    }

    #[test]
    fn degrees_are_not_taken_for_ranges() {
        let read = |shore, boat| read(&format!("name,x,y,group\nshore,{shore},shore\nauk,{boat},bay\n"));
        for (shore, boat) in [
            ("5.32,60.39", "5.05,60.47"),
            ("-33.86,151.21", "-33.9,152.6"),
            ("179.9,-16.8", "-179.8,-16.7"),
            ("237.6,37.8", "237.3,37.7"),
        ] {
            assert!(read(shore, boat).unwrap_err().to_string().contains("look like degrees"), "{shore}");
        }
        for (shore, boat) in
            [("0,0", "0.1,0.1"), ("-3.7,0", "-3,0"), ("50,50", "58,50"), ("100,1340", "100.5,1340")]
        {
            assert!(read(shore, boat).is_ok(), "{shore}");
        }
    }

    #[test]
    fn a_doubtful_row_is_refused_with_its_line() {
        for row in ["auk,0,5,2,bay", "auk,\"1,234\",2,bay", "auk,,2,bay", ",1,2,bay", "Total,3,4,"] {
            let error = read(&format!("name,x,y,group\n{row}\n")).unwrap_err();
            assert!(format!("{error:#}").starts_with("line 2: "), "{row}");
        }
    }
}
