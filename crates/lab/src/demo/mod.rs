//! A short show on real processes: `scenarios/demo.toml` in the rig, told as it happens.

mod panel;
mod story;

use std::io::{self, Write};

use anyhow::Result;
use console::Term;

use self::story::Story;
use crate::{
    rig::{self, View},
    scenario::{Chart, Scenario},
    units::{MILLISECOND, Micros, SECOND},
};

const SCENARIO: &str = include_str!("../../../../scenarios/demo.toml");
const POSITIONS: &str = include_str!("../../../../scenarios/demo.csv");

const REDRAW_EVERY: Micros = 100 * MILLISECOND;
/// Without a terminal, a line of progress takes the panel's place.
const LINE_EVERY: Micros = 5 * SECOND;

/// Returns whether every promise was kept and the fleet ended as the scenario expects.
pub fn run(options: &rig::Options) -> Result<bool> {
    let scenario = Scenario::parse(SCENARIO, Chart::read(POSITIONS.as_bytes())?)?;
    let mut screen =
        Screen { term: Term::buffered_stdout(), story: Story::default(), panel_lines: 0, due: 0 };
    let report = rig::watch(&scenario, options, &[], |view| Ok(screen.show(&scenario, view)?))?.report;
    writeln!(screen.term, "\n{}", story::summary(&report))?;
    screen.term.flush()?;
    Ok(report.passed())
}

/// The story scrolls, and the panel is redrawn below it.
struct Screen {
    term: Term,
    story: Story,
    panel_lines: usize,
    due: Micros,
}

impl Screen {
    fn show(&mut self, scenario: &Scenario, view: &View) -> io::Result<()> {
        let (news, due) = (self.story.news(scenario, view), view.now >= self.due);
        if news.is_empty() && !due {
            return Ok(());
        }
        let (rows, columns) = self.term.size();
        let live =
            self.term.is_term() && usize::from(rows) > panel::HEIGHT && usize::from(columns) >= panel::WIDTH;
        if self.panel_lines > 0 {
            self.term.clear_last_lines(std::mem::take(&mut self.panel_lines))?;
        }
        news.iter().try_for_each(|line| self.term.write_line(line))?;
        if live {
            let panel = panel::draw(scenario, view);
            panel.iter().try_for_each(|line| self.term.write_line(line))?;
            (self.panel_lines, self.due) = (panel.len(), view.now + REDRAW_EVERY);
        } else if due {
            self.term.write_line(&view.director.progress(view.now))?;
            self.due = view.now + LINE_EVERY;
        }
        self.term.flush()
    }
}
