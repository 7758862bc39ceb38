//! The demo in pictures: a chart of the fleet, and bars for each release.

use console::{Style, style};

use crate::{
    rig::View,
    scenario::{FACTORY, SHORE, Scenario, Station, Version},
};

/// With two releases. It fits a terminal of 80 by 24.
pub const WIDTH: usize = 76;
pub const HEIGHT: usize = CHART_ROWS + 7;

const CHART_ROWS: usize = 10;
const CHART_COLUMNS: usize = 68;
const BAR: usize = 16;
/// A boat that is fetching a delta, by how much of it it holds.
const FILLING: [char; 4] = ['○', '◔', '◑', '◕'];

pub fn draw(scenario: &Scenario, view: &View) -> Vec<String> {
    let mut lines = vec![String::new()];
    lines.extend(chart(scenario, view));
    lines.push(
        style("  ■ shore   ○◔◑◕ fetching   ● up to date   colour: the version it runs").dim().to_string(),
    );
    lines.push(String::new());
    let knowledge = view.director.knowledge();
    let (boats, count) = (scenario.chart.boats(), scenario.chart.boats().len());
    for &version in [FACTORY].iter().chain(knowledge.releases.keys()) {
        let running = boats.clone().filter(|&boat| knowledge.stations[boat].running == Some(version)).count();
        let fetched = boats.clone().map(|boat| held(view, boat, version)).sum::<f64>() / count as f64;
        let bytes = match version {
            FACTORY => "from the factory".into(),
            _ if knowledge.rollbacks.contains_key(&version) => style("rolled back").red().to_string(),
            _ => format!("fetched {} {:3.0}%", bar(fetched, version), fetched * 100.0),
        };
        let (name, runs) = (colour(version).apply_to("version"), bar(running as f64 / count as f64, version));
        lines.push(format!(
            "  {name} {}  run by {runs} {running:2}   {bytes}",
            colour(version).apply_to(version)
        ));
    }
    lines
}

fn chart(scenario: &Scenario, view: &View) -> Vec<String> {
    let points = scenario.chart.points();
    let scale = |axis: usize, cells: usize| {
        let values = points.iter().map(|point| point[axis]);
        let (low, high) = (values.clone().fold(f64::MAX, f64::min), values.fold(f64::MIN, f64::max));
        move |value: f64| ((value - low) / (high - low) * (cells - 1) as f64).round() as usize
    };
    let (column, row) = (scale(0, CHART_COLUMNS), scale(1, CHART_ROWS));
    let mut cells = vec![vec![" ".to_owned(); CHART_COLUMNS]; CHART_ROWS];
    for (station, &[x, y]) in points.iter().enumerate() {
        cells[row(y)][column(x)] = mark(view, station);
    }
    cells.iter().rev().map(|row| format!("  {}", row.concat())).collect()
}

fn mark(view: &View, station: Station) -> String {
    if station == SHORE {
        return style('■').bold().to_string();
    }
    let knowledge = view.director.knowledge();
    let share = held(view, station, knowledge.newest_live());
    let shape = FILLING.get((share * FILLING.len() as f64) as usize).unwrap_or(&'●');
    colour(knowledge.stations[station].running.unwrap_or(FACTORY)).apply_to(shape).to_string()
}

fn held(view: &View, boat: Station, version: Version) -> f64 {
    let whole = version == FACTORY || view.director.knowledge().stations[boat].holds.contains(&version);
    if whole { 1.0 } else { view.held_share(boat, version) }
}

fn bar(share: f64, version: Version) -> String {
    let full = (share * BAR as f64).round() as usize;
    format!("{}{}", colour(version).apply_to("━".repeat(full)), style("─".repeat(BAR - full)).dim())
}

fn colour(version: Version) -> Style {
    match version {
        FACTORY => Style::new().blue(),
        _ if version.is_multiple_of(2) => Style::new().green(),
        _ => Style::new().yellow(),
    }
}
