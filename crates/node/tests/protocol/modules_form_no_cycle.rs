//! Reads every `crate::` path in the sources, and fails if the top-level modules depend on each other in a circle.
//! A name that `lib.rs` re-exports counts as a use of the module that defines it.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    path::Path,
};

type Graph = BTreeMap<String, BTreeSet<String>>;

#[test]
fn modules_form_no_cycle() {
    assert_eq!(without_leaves(graph()), Graph::new(), "these modules are in a cycle, or use one that is");
}

#[test]
fn a_cycle_would_be_found() {
    let mut graph = graph();
    assert!(graph["node"].contains("ledger"));
    graph.get_mut("ledger").unwrap().insert("node".into());
    assert!(without_leaves(graph).contains_key("ledger"));
}

/// Removes modules that use no remaining one, for as long as there are any.
fn without_leaves(mut graph: Graph) -> Graph {
    let is_leaf = |graph: &Graph, module: &String| graph[module].iter().all(|used| !graph.contains_key(used));
    while let Some(leaf) = graph.keys().find(|module| is_leaf(&graph, module)).cloned() {
        graph.remove(&leaf);
    }
    graph
}

fn graph() -> Graph {
    let src = Path::new(env!("CARGO_MANIFEST_DIR")).join("src");
    let lib = code(&src.join("lib.rs"));
    let mut homes = BTreeMap::new();
    for export in lib.split("pub use ").skip(1) {
        let mut names = words(export.split(';').next().unwrap());
        let module = names.next().unwrap();
        homes.extend(names.map(|name| (name, module)));
    }
    let mut graph = Graph::new();
    for path in fs::read_dir(&src).unwrap().map(|entry| entry.unwrap().path()) {
        let (module, code) = (path.file_stem().unwrap().to_str().unwrap(), code(&path));
        let names = code.split("crate::").skip(1).flat_map(first_segments);
        let used = names.map(|name| *homes.get(name).unwrap_or(&name)).filter(|&used| used != module);
        graph.insert(module.into(), used.map(String::from).collect());
    }
    graph
}

/// The text of a file, or of all files in a folder, without comments.
fn code(path: &Path) -> String {
    if path.is_dir() {
        return fs::read_dir(path).unwrap().map(|entry| code(&entry.unwrap().path())).collect();
    }
    let text = fs::read_to_string(path).unwrap();
    text.lines().flat_map(|line| [line.split("//").next().unwrap(), "\n"]).collect()
}

/// For `a::b`, this gives `a`. For `{a::{b, c}, D}`, it gives `a` and `D`.
fn first_segments(path: &str) -> Vec<&str> {
    let (mut depth, mut starts) = (0, Vec::new());
    for (at, envelope) in path.char_indices() {
        depth += i32::from(envelope == '{') - i32::from(envelope == '}');
        if at == 0 || depth == 1 && envelope == ',' && !path[at + 1..].trim_start().starts_with('}') {
            starts.push(at);
        }
        if depth == 0 {
            break;
        }
    }
    starts.into_iter().filter_map(|at| words(&path[at..]).next()).collect()
}

fn words(text: &str) -> impl Iterator<Item = &str> {
    text.split(|envelope: char| !envelope.is_alphanumeric() && envelope != '_')
        .filter(|word| !word.is_empty())
}
