//! Reads the positions file as spreadsheets save it.
//!
//! The headings may be in any case and order, below a title, and among other columns. They show which separator the
//! file uses. Where that is not a comma, a decimal comma is taken too.

use anyhow::{Context, Result, ensure};
use csv::{ReaderBuilder, StringRecord, Trim};

use super::chart::Place;

const HEADINGS: [&str; 4] = ["name", "x", "y", "group"];
const SEPARATORS: [u8; 4] = *b",;\t|";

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
        return Ok(places);
    }
    anyhow::bail!("no row has the headings name, x, y and group, once each")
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
    fn a_doubtful_row_is_refused_with_its_line() {
        for row in ["auk,0,5,2,bay", "auk,\"1,234\",2,bay", "auk,,2,bay", ",1,2,bay", "Total,3,4,"] {
            let error = read(&format!("name,x,y,group\n{row}\n")).unwrap_err();
            assert!(format!("{error:#}").starts_with("line 2: "), "{row}");
        }
    }
}
