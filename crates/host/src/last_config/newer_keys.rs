//! How the copy of the last config stays readable for a boat's packaged program, which may be years old.
//!
//! That program refuses a config with a key that it does not know, and then turns to the copy. The launcher depends on it
//! at every start. So the copy of such a config leaves those keys out, and has the whole text in comments.

use toml::Table;

/// The keys that have come since version 0.3.0. One within a table is written as `table.key`, and `*` is every table.
const NEWER_KEYS: &[&str] = &[
    "radios",
    "radio.other_traffic",
    "radio.counters",
    "radio.gate",
    "detector.may_switch",
    "detector.may_switch_limit",
    "tracks.*.may_switch",
    "tracks.*.may_switch_limit",
];
/// Begins each line of the whole text.
const MARK: &str = "#whole: ";

pub fn hidden(text: &str) -> String {
    let whole: Table = text.parse().expect("the station has started on it");
    let mut known = whole.clone();
    NEWER_KEYS.iter().for_each(|key| remove(&mut known, key));
    if known == whole {
        return text.into();
    }
    String::from_iter(text.lines().map(|line| format!("{MARK}{line}\n"))) + &known.to_string()
}

pub fn revealed(copy: String) -> String {
    let lines = copy.lines().map_while(|line| line.strip_prefix(MARK));
    Some(String::from_iter(lines.flat_map(|line| [line, "\n"]))).filter(|it| !it.is_empty()).unwrap_or(copy)
}

fn remove(table: &mut Table, key: &str) {
    let Some((name, rest)) = key.split_once('.') else { return drop(table.remove(key)) };
    let named = table.iter_mut().filter(|(its_name, _)| name == "*" || name == *its_name);
    named.filter_map(|(_, value)| value.as_table_mut()).for_each(|inner| remove(inner, rest));
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_older_program_sees_only_the_keys_that_it_knows_and_this_one_sees_all() {
        let known = "[radio] # the first\nrate = '2Mbps'\n[detector]\nstop = \'\'\'\n#whole: a\n\nb\'\'\'\n";
        assert_eq!(revealed(hidden(known)), known);
        assert_eq!(hidden(known), known);

        let whole = format!("{known}[radios.2]\nrate = '11Mbps'\n");
        assert_eq!(hidden(&whole).parse::<Table>(), known.parse());
        assert_eq!(revealed(hidden(&whole)), whole);

        let asks = "may_switch = 'true'\nmay_switch_limit = '1s'\n";
        let whole = format!("{known}{asks}[tracks.sorter]\n{asks}");
        assert_eq!(hidden(&whole).parse::<Table>(), format!("{known}[tracks.sorter]").parse());
        assert_eq!(revealed(hidden(&whole)), whole);
    }
}
