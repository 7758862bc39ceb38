//! The boats to enrol, from a table that a spreadsheet has saved.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    path::Path,
};

use anyhow::{Context, Result, bail, ensure};
use csv::{ReaderBuilder, StringRecord, Trim};
use driftnet_release::Label;

/// A boat's name can be as long as a host name.
const MAX_NAME: usize = 63;
/// What may stand above the names, the best first.
const NAME_HEADINGS: [&str; 5] = ["name", "boat name", "vessel name", "boat", "vessel"];
const LABEL_HEADINGS: [&str; 2] = ["labels", "label"];
/// Spreadsheets part their cells with one of these, by the user's language and the form that was chosen.
const DELIMITERS: [u8; 3] = [b'\t', b';', b','];

#[derive(Clone, Debug, PartialEq)]
pub struct Listed {
    pub name: String,
    pub labels: BTreeSet<Label>,
}

pub fn read(path: &Path) -> Result<Vec<Listed>> {
    let read = || parse(&fs::read(path)?);
    read().with_context(|| format!("cannot use {}", path.display()))
}

fn parse(bytes: &[u8]) -> Result<Vec<Listed>> {
    ensure!(!bytes.starts_with(b"PK\x03\x04"), "it is a workbook; save the sheet as CSV");
    let (text, ..) = encoding_rs::UTF_8.decode(bytes);
    let tables = DELIMITERS.into_iter().filter_map(|delimiter| Table::find(&text, delimiter));
    let table = tables.max_by_key(|table| table.headings.len());
    let table = table.context("no column is headed `name`; put that word above the boats' names")?;

    // Such a quote would swallow the rows after it, and their boats would be missed.
    ensure!(text.matches('"').count() % 2 == 0, "a quote is never closed");

    let (mut boats, mut rows_by_name) = (Vec::new(), BTreeMap::new());
    for row in table.rows.iter().filter(|row| table.is_about_a_boat(row)) {
        let line = row.position().map_or(0, csv::Position::line);
        let boat = table.boat(row).with_context(|| format!("line {line}"))?;
        if let Some(earlier) = rows_by_name.insert(boat.name.clone(), line) {
            bail!("{} is on lines {earlier} and {line}; list each boat once", boat.name);
        }
        boats.push(boat);
    }
    ensure!(!boats.is_empty(), "it lists no boat");
    Ok(boats)
}

struct Table {
    headings: StringRecord,
    names: usize,
    labels: Option<usize>,
    /// Those below the headings.
    rows: Vec<StringRecord>,
}

impl Table {
    /// A title may stand above the headings.
    fn find(text: &str, delimiter: u8) -> Option<Self> {
        let mut reader = ReaderBuilder::new();
        reader.delimiter(delimiter).has_headers(false).flexible(true).trim(Trim::All);
        let mut rows = reader.from_reader(text.as_bytes()).into_records().map_while(Result::ok);
        let (names, headings) = rows.find_map(|row| Some((column(&row, &NAME_HEADINGS)?, row)))?;
        Some(Self { names, labels: column(&headings, &LABEL_HEADINGS), headings, rows: rows.collect() })
    }

    /// Lists that were joined repeat their headings.
    fn is_about_a_boat(&self, row: &StringRecord) -> bool {
        *row != self.headings && row.iter().any(|cell| !cell.is_empty())
    }

    fn boat(&self, row: &StringRecord) -> Result<Listed> {
        let is_whole = row.iter().skip(self.headings.len()).all(str::is_empty);
        ensure!(is_whole, "it has more cells than there are headings; put quotes around a cell with a comma");
        let name = row.get(self.names).unwrap_or_default();
        ensure!(!name.is_empty(), "it has no name");
        check_name(name)?;
        let labels = self.labels.and_then(|column| row.get(column)).unwrap_or_default();
        let labels = labels.split([',', ';', ' ']).filter(|label| !label.is_empty());
        Ok(Listed { name: name.into(), labels: labels.map(str::parse).collect::<Result<_, _>>()? })
    }
}

fn column(row: &StringRecord, headings: &[&str]) -> Option<usize> {
    let is_headed = |cell: &str, heading| cell.replace(['_', '-'], " ").eq_ignore_ascii_case(heading);
    headings.iter().find_map(|heading| row.iter().position(|cell| is_headed(cell, heading)))
}

pub fn is_name(name: &str) -> bool {
    (1..=MAX_NAME).contains(&name.len())
        && name.chars().all(|c| c.is_ascii_alphanumeric() || "-_".contains(c))
}

pub fn check_name(name: &str) -> Result<()> {
    ensure!(is_name(name), "{name:?} cannot name a boat; use up to {MAX_NAME} letters, digits, - and _");
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn boats(bytes: impl AsRef<[u8]>) -> Vec<String> {
        let line = |Listed { name, labels }| {
            format!("{name} {}", Vec::from_iter(labels.iter().map(Label::to_string)).join("+"))
        };
        parse(bytes.as_ref()).unwrap().into_iter().map(line).collect()
    }

    #[test]
    fn every_way_to_save_a_list_gives_the_same_boats() {
        let tabs = "MMSI\tName\tLabels\r\n1\tauk\torin north\r\n2\tbrant\t\r\n";
        let utf16: Vec<u8> =
            "\u{feff}".encode_utf16().chain(tabs.encode_utf16()).flat_map(u16::to_le_bytes).collect();
        for saved in [
            &b"name,labels\nauk,\"orin, north\"\nbrant"[..],
            b"\xef\xbb\xbfBoat_name;Yard;Labels\r\nauk;Troms\xf8, Norway;orin,north\r\n;;\r\n brant ;;\r\n",
            b"Fleet of 2027,,\n\nboat,name,label,\n7,auk,north;orin,\nboat,name,label,\n8,brant,,\n",
            tabs.as_bytes(),
            &utf16,
        ] {
            assert_eq!(boats(saved), ["auk north+orin", "brant "], "{}", saved.escape_ascii());
        }
    }

    #[test]
    fn a_list_that_cannot_be_used_names_the_cause() {
        for (list, cause) in [
            ("auk\nbrant\n", "no column is headed `name`"),
            ("name\n", "it lists no boat"),
            ("name\nauk\nSea Otter\n", "line 3: \"Sea Otter\" cannot name a boat"),
            ("name,mmsi\nauk,1\n,2\n", "line 3: it has no name"),
            ("name\nauk\nbrant\nauk\n", "auk is on lines 2 and 4"),
            ("name,labels\nauk,orin,north\n", "line 2: it has more cells"),
            ("name,yard\nauk,\"Oban\nbrant,Leith\n", "a quote is never closed"),
            ("PK\x03\x04", "save the sheet as CSV"),
        ] {
            let said = format!("{:#}", parse(list.as_bytes()).unwrap_err());
            assert!(said.contains(cause), "{list:?}: {said}");
        }
    }
}
