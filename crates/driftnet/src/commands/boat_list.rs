//! The boats to enrol, from a table that a spreadsheet has saved.
//!
//! Boats and labels are permanent, so a table that could be read in two ways is refused.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    path::Path,
};

use anyhow::{Context, Result, bail, ensure};
use csv::ReaderBuilder;
use driftnet_control::status::words::list;
use driftnet_release::Label;

/// A boat's name can be as long as a host name.
const MAX_NAME: usize = 63;
const NAME_HEADINGS: [&str; 3] = ["name", "boat name", "vessel name"];
/// These can head the names too. But they also turn up in other cells, such as those of a column `type`.
const VAGUE_NAME_HEADINGS: [&str; 2] = ["boat", "vessel"];
const LABEL_HEADINGS: [&str; 2] = ["labels", "label"];
const FOOTERS: [&str; 6] = ["count", "grand total", "subtotal", "sum", "total", "totals"];
/// Spreadsheets part their cells with one of these, by the user's language and the form that was chosen.
const DELIMITERS: [u8; 3] = [b'\t', b';', b','];

#[derive(Clone, Debug, PartialEq)]
pub struct Listed {
    pub name: String,
    pub labels: BTreeSet<Label>,
}

#[derive(Debug)]
pub struct BoatList {
    pub boats: Vec<Listed>,
    /// A sentence on which columns were read.
    pub columns: String,
}

pub fn read(path: &Path) -> Result<BoatList> {
    let read = || parse(&fs::read(path)?);
    read().with_context(|| format!("cannot use {}", path.display()))
}

fn parse(bytes: &[u8]) -> Result<BoatList> {
    ensure!(!bytes.starts_with(b"PK\x03\x04"), "it is a workbook; save the sheet as CSV");
    let (text, ..) = encoding_rs::UTF_8.decode(bytes);
    let text = text.replace("\r\n", "\n").replace('\r', "\n") + "\n";
    let width =
        |rows: &Vec<Row>| rows.iter().filter(|row| row.may_be_headings()).map(|it| it.cells.len()).max();
    let rows = DELIMITERS.map(|delimiter| Row::all(&text, delimiter)).into_iter().max_by_key(width);
    let rows = rows.expect("there are delimiters");
    rows.iter()
        .try_for_each(|row| row.ensure_quotes_are_sound().with_context(|| format!("line {}", row.line)))?;

    // A title may stand above the headings.
    let mut rows = rows.iter().skip_while(|row| !row.may_be_headings());
    let headings = rows.next().context("no column is headed `name`; put that word above the boats' names")?;
    let table = Table::under(headings).with_context(|| format!("line {}", headings.line))?;
    let (mut boats, mut rows_by_name) = (Vec::new(), BTreeMap::new());
    for row in rows.filter(|row| table.is_about_a_boat(row)) {
        let line = row.line;
        let boat = table.boat(row).with_context(|| format!("line {line}"))?;
        if let Some(earlier) = rows_by_name.insert(boat.name.to_ascii_lowercase(), line) {
            bail!("{} is on lines {earlier} and {line}; list each boat once", boat.name);
        }
        boats.push(boat);
    }
    ensure!(!boats.is_empty(), "it lists no boat");
    Ok(BoatList { boats, columns: table.columns_in_words() })
}

struct Row {
    line: usize,
    /// As they were saved, with any spaces around them.
    cells: Vec<String>,
}

impl Row {
    fn all(text: &str, delimiter: u8) -> Vec<Self> {
        let mut reader = ReaderBuilder::new();
        reader.delimiter(delimiter).has_headers(false).flexible(true);
        let row = |record: csv::StringRecord| {
            let at = record.position().expect("a record that was read has a position");
            // The position is that of any blank lines before the record.
            let blank = text.as_bytes()[at.byte() as usize..].iter().take_while(|&&it| it == b'\n').count();
            Self { line: at.line() as usize + blank, cells: record.iter().map(str::to_owned).collect() }
        };
        reader.from_reader(text.as_bytes()).into_records().map_while(Result::ok).map(row).collect()
    }

    fn cell(&self, column: usize) -> &str {
        self.cells.get(column).map_or("", |cell| cell.trim())
    }

    fn columns(&self, is_wanted: impl Fn(&str) -> bool) -> Vec<usize> {
        (0..self.cells.len()).filter(|&column| is_wanted(self.cell(column))).collect()
    }

    fn may_be_headings(&self) -> bool {
        !self.columns(heads_names).is_empty()
    }

    /// A stray quote, such as a ditto mark, swallows all that comes before the next.
    fn ensure_quotes_are_sound(&self) -> Result<()> {
        ensure!(
            !self.cells.iter().any(|cell| cell.contains('\n')),
            "a cell runs on into the next line, perhaps because a quote is never closed; keep each cell on one line"
        );
        let is_swallowed = |cell: &String| matches!(cell.as_bytes(), [only] if DELIMITERS.contains(only));
        ensure!(
            !self.cells.iter().any(is_swallowed),
            "two quotes have made two cells into one; take them out"
        );
        Ok(())
    }
}

struct Table<'a> {
    headings: &'a Row,
    names: usize,
    labels: Option<usize>,
}

impl<'a> Table<'a> {
    fn under(headings: &'a Row) -> Result<Self> {
        let only = |columns: Vec<usize>, what: &str| {
            let all = || list(columns.iter().map(|&column| format!("{:?}", headings.cell(column))));
            ensure!(columns.len() < 2, "the headings {} could each be that of the {what}; keep one", all());
            Ok(columns.first().copied())
        };
        let names = only(headings.columns(heads_names), "names")?.expect("these are headings");
        let labels = only(headings.columns(|cell| plain(cell).starts_with("label")), "labels")?;
        if let Some(heading) = labels.map(|it| headings.cell(it)).filter(|it| !is_one_of(&LABEL_HEADINGS, it))
        {
            bail!("the heading {heading:?} may be that of the labels; write just `labels`, or another word");
        }
        Ok(Self { headings, names, labels })
    }

    /// Lists that were joined repeat their headings.
    fn is_about_a_boat(&self, row: &Row) -> bool {
        let mut columns = 0..row.cells.len().max(self.headings.cells.len());
        columns.any(|it| plain(row.cell(it)) != plain(self.headings.cell(it)))
            && !row.columns(|cell| !cell.is_empty()).is_empty()
    }

    fn boat(&self, row: &Row) -> Result<Listed> {
        let is_a_heading = |column: usize| match row.cell(column) {
            cell if is_one_of(&NAME_HEADINGS, cell) || is_one_of(&LABEL_HEADINGS, cell) => true,
            cell => heads_names(cell) && (column == self.names || self.headings.cell(column).is_empty()),
        };
        ensure!(
            !(0..row.cells.len()).any(is_a_heading),
            "it could be the row of headings, and so could line {}; keep only one of the two",
            self.headings.line
        );
        let is_whole = (self.headings.cells.len()..row.cells.len()).all(|it| row.cell(it).is_empty());
        ensure!(is_whole, "it has more cells than there are headings; put quotes around a cell with a comma");
        let name = row.cell(self.names);
        ensure!(!name.is_empty(), "it has no name");
        ensure!(!is_one_of(&FOOTERS, name), "{name:?} looks like a sum and not a boat; take the row out");
        check_name(name)?;
        let labels = self.labels.map_or("", |column| row.cell(column));
        let labels = labels.split([',', ';']).map(str::trim).filter(|label| !label.is_empty());
        Ok(Listed { name: name.into(), labels: labels.map(str::parse).collect::<Result<_, _>>()? })
    }

    fn columns_in_words(&self) -> String {
        let heading = |column| format!("{:?}", self.headings.cell(column));
        let mut others = self.headings.columns(|cell| !cell.is_empty());
        others.retain(|&column| column != self.names && Some(column) != self.labels);
        let ignored =
            (!others.is_empty()).then(|| format!(" Ignored {}.", list(others.into_iter().map(heading))));
        format!(
            "Read the names from the column {} of line {}, and {}.{}",
            heading(self.names),
            self.headings.line,
            self.labels
                .map_or("found no column `labels`".into(), |it| format!("the labels from {}", heading(it))),
            ignored.unwrap_or_default()
        )
    }
}

fn heads_names(cell: &str) -> bool {
    is_one_of(&NAME_HEADINGS, cell) || is_one_of(&VAGUE_NAME_HEADINGS, cell)
}

fn is_one_of(words: &[&str], cell: &str) -> bool {
    words.contains(&plain(cell).as_str())
}

fn plain(cell: &str) -> String {
    cell.replace(['_', '-'], " ").to_lowercase()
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
        parse(bytes.as_ref()).unwrap().boats.into_iter().map(line).collect()
    }

    #[test]
    fn every_way_to_save_a_list_gives_the_same_boats() {
        let tabs = "MMSI\tName\tLabels\r\n1\tauk\torin, north\r\n2\tbrant\t\r\n";
        let utf16: Vec<u8> =
            "\u{feff}".encode_utf16().chain(tabs.encode_utf16()).flat_map(u16::to_le_bytes).collect();
        for saved in [
            &b"name,labels\nauk,\"orin, north\"\nbrant"[..],
            b"\xef\xbb\xbfBoat_name;Yard;Labels\r\nauk;Troms\xf8, Norway;orin,north\r\n;;\r\n brant ;;\r\n",
            b"Fleet of 2027,,\n\nhull,name,label,\n7,auk,north;orin,\nHull,Name,Label,\n8,brant,,\n",
            b"vessel,type,labels,screen\rauk,boat,orin; north,12\"\rbrant,vessel,,\r",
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
            ("name\r\n\r\nbrant\r\nBrant\r\n", "Brant is on lines 3 and 4"),
            ("name;labels\nauk;gpu\nbrant;no gpu\n", "line 3: \"no gpu\" cannot be a label"),
            (
                "Vessel,,\nname,labels,hull\nauk,gpu,1\n",
                "line 2: it could be the row of headings, and so could line 1",
            ),
            ("Vessel\nhull;name\n1;auk\n", "line 2: it could be the row of headings"),
            ("Name,\nhull,boat\nK1,auk\n", "line 2: it could be the row of headings"),
            ("name,labels\nauk,gpu\nlabels,name\ngpu,brant\n", "line 3: it could be the row of headings"),
            ("Vessel,Name\nauk,Ann\n", "line 1: the headings \"Vessel\", \"Name\" could each"),
            ("name,label,Label 2\nauk,gpu,ice\n", "could each be that of the labels"),
            ("name,Label(s)\nauk,gpu\n", "may be that of the labels"),
            ("name,labels\nauk,gpu\nTotal,1\n", "line 3: \"Total\" looks like a sum"),
            ("name\tyard\nauk\tOban\nbrant\t\"\ncoot\t\"\n", "line 3: a cell runs on"),
            ("name,yard,labels\nauk,\"Oban,gpu", "line 2: a cell runs on"),
            ("name,yard,hull,labels\nauk,\",\",gpu\n", "line 2: two quotes"),
            ("PK\x03\x04", "save the sheet as CSV"),
        ] {
            let said = format!("{:#}", parse(list.as_bytes()).unwrap_err());
            assert!(said.contains(cause), "{list:?}: {said}");
        }
    }
}
