//! Draws who sent what, and when: a row for each station that sent symbols, with shore at the top.

use std::{
    collections::BTreeMap,
    fmt::{self, Display, Formatter},
    ops::Range,
};

use plotters::style::{RGBColor, full_palette::*};

use super::timeline::{Seconds, Timeline, Timelines};
use crate::scenario::{Point, Station};

const WIDTH: f64 = 1100.0;
const LEFT: f64 = 120.0;
const RIGHT: f64 = WIDTH - 24.0;
const TOP: f64 = 92.0;
/// Rows share this height, within the bounds below.
const HEIGHT: f64 = 1000.0;
const LOWEST_ROW: f64 = 1.5;
const TALLEST_ROW: f64 = 22.0;
/// Text needs this much room.
const LINE: f64 = 13.0;
/// The height of the strip that counts the listeners who lost a round.
const STRIP: f64 = 36.0;
/// About the most bars that are drawn outside rounds. Beyond it, a bar stands for several seconds.
const MOST_BARS: f64 = 60_000.0;
const COLOURS: [RGBColor; 10] = [
    BLUE_400, ORANGE_400, RED_400, TEAL_300, GREEN_500, YELLOW_600, PURPLE_300, PINK_200, BROWN_300, GREY_400,
];
const STYLE: &str = "text{font:12px system-ui,sans-serif;fill:#566}.title{font-size:17px;font-weight:600;fill:#123}\
                     .end{text-anchor:end}.middle{text-anchor:middle}path{fill:none}\
                     .chunk{font-size:10px;fill:#000;text-anchor:middle}";

pub struct Drawing<'a>(pub &'a Timelines<'a>);

/// A stretch of sending.
struct Bar {
    span: Range<Seconds>,
    chunk: u64,
    is_round: bool,
}

struct Sheet<'a> {
    timelines: &'a Timelines<'a>,
    rows: Vec<(Station, &'a Timeline)>,
    row_height: f64,
    /// From the first symbol to the last.
    span: Range<Seconds>,
}

impl Display for Drawing<'_> {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        let sheet = Sheet::new(self.0);
        let height = sheet.bottom() + STRIP + 48.0;
        writeln!(f, r#"<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 {WIDTH} {height:.0}">"#)?;
        write!(f, "<style>{STYLE}</style>")?;
        writeln!(f, r#"<rect width="100%" height="100%" rx="8" fill="white"/>"#)?;
        sheet.heading(f)?;
        sheet.axes(f)?;
        sheet.bars(f)?;
        sheet.collisions(f)?;
        sheet.lost_rounds(f)?;
        writeln!(f, "</svg>")
    }
}

impl<'a> Sheet<'a> {
    fn new(timelines: &'a Timelines) -> Self {
        let sending = |boat: &'a Timeline| boat.traffic.iter().filter(|traffic| traffic.sent.is_some());
        let stations = timelines.boats.iter().enumerate();
        let mut rows: Vec<_> = stations.filter(|(_, boat)| sending(boat).next().is_some()).collect();
        rows.sort_by_key(|(_, boat)| boat.hops.unwrap_or(usize::MAX));
        let spans = rows.iter().flat_map(|(_, boat)| sending(boat)).map(|traffic| traffic.span.clone());
        let span = spans.reduce(|a, b| a.start.min(b.start)..a.end.max(b.end)).unwrap_or(0.0..1.0);
        let row_height = (HEIGHT / rows.len() as f64).clamp(LOWEST_ROW, TALLEST_ROW);
        Self { timelines, rows, row_height, span }
    }

    fn x(&self, time: Seconds) -> f64 {
        LEFT + (RIGHT - LEFT) * ((time - self.span.start) / (self.span.end - self.span.start)).clamp(0.0, 1.0)
    }

    /// The middle of a row.
    fn y(&self, row: usize) -> f64 {
        TOP + (row as f64 + 0.5) * self.row_height
    }

    fn bottom(&self) -> f64 {
        TOP + self.rows.len() as f64 * self.row_height
    }

    fn heading(&self, f: &mut Formatter) -> fmt::Result {
        let (senders, stations) = (self.rows.len(), self.timelines.boats.len());
        text(f, [24.0, 32.0], "title", format_args!("Who sent when: {senders} of {stations} stations"))?;
        let key = "A block is a round that was won, and a thin bar is sending outside any round. The colour is the \
                   chunk, and repeats after ten. A cross is a sender that met another.";
        text(f, [24.0, 52.0], "", key)
    }

    /// Rows are named while there is room. After that only the hops are.
    fn axes(&self, f: &mut Formatter) -> fmt::Result {
        let (mut last_label, width) = (f64::MIN, RIGHT - LEFT);
        for (row, &(station, boat)) in self.rows.iter().enumerate() {
            let (y, top) = (self.y(row), self.y(row) - self.row_height / 2.0);
            if self.row_height >= LINE {
                text(f, [LEFT - 6.0, y + 4.0], "end", escape(self.timelines.name(station)))?;
            }
            if row == 0 || boat.hops != self.rows[row - 1].1.hops {
                writeln!(f, r##"<path d="M{LEFT} {top:.1}h{width}" stroke="#e3e8ec"/>"##)?;
                if y >= last_label + LINE {
                    text(
                        f,
                        [12.0, y + 4.0],
                        "",
                        boat.hops.map_or("apart".into(), |hops| format!("hop {hops}")),
                    )?;
                    last_label = y;
                }
            }
        }
        let step = round_step(self.span.end - self.span.start);
        for tick in (self.span.start / step).ceil() as i64..=(self.span.end / step) as i64 {
            let (time, x) = (tick as f64 * step, self.x(tick as f64 * step));
            writeln!(f, r##"<path d="M{x:.1} {TOP}V{:.0}" stroke="#e3e8ec"/>"##, self.bottom())?;
            text(f, [x, TOP - 8.0], "middle", format_args!("{time} s"))?;
        }
        Ok(())
    }

    fn bars_of(&self, boat: &Timeline) -> Vec<Bar> {
        let longest = (self.span.end - self.span.start) * self.rows.len() as f64 / MOST_BARS;
        let mut bars = Vec::<Bar>::new();
        for traffic in &boat.traffic {
            let Range { start, end } = traffic.span;
            let mut rounds = boat.rounds[boat.rounds.partition_point(|round| round.span.end <= start)..]
                .iter()
                .take_while(|round| round.span.start < end);
            let Some(chunk) = traffic.sent.filter(|_| rounds.all(|round| round.won.is_none())) else {
                continue;
            };
            match bars.last_mut() {
                Some(last) if start - last.span.end < 1e-3 && end - last.span.start < longest => {
                    last.span.end = end
                }
                _ => bars.push(Bar { span: start..end, chunk, is_round: false }),
            }
        }
        let rounds = boat.rounds.iter();
        bars.extend(
            rounds.filter_map(|round| {
                Some(Bar { span: round.span.clone(), chunk: round.won?, is_round: true })
            }),
        );
        bars
    }

    /// Bars that look alike share a path, which keeps the file small.
    fn bars(&self, f: &mut Formatter) -> fmt::Result {
        let (mut paths, mut numbers) = (BTreeMap::<_, String>::new(), Vec::new());
        for (row, (_, boat)) in self.rows.iter().enumerate() {
            for Bar { span, chunk, is_round } in self.bars_of(boat) {
                let (x, y, width) = (self.x(span.start), self.y(row), self.x(span.end) - self.x(span.start));
                let path = paths.entry((is_round, chunk as usize % COLOURS.len())).or_default();
                *path += &format!("M{x:.1} {y:.1}h{:.1}", if width > 4.0 { width - 1.0 } else { width });
                if is_round && width >= LINE && self.row_height >= LINE {
                    numbers.push(([x + width / 2.0, y + 4.0], chunk));
                }
            }
        }
        for ((is_round, colour), path) in paths {
            let thickness = (self.row_height * if is_round { 0.85 } else { 0.3 }).max(1.0);
            let RGBColor(red, green, blue) = COLOURS[colour];
            let style = format!("stroke:rgb({red},{green},{blue});stroke-width:{thickness:.1}");
            writeln!(f, r#"<path d="{path}" style="{style}"/>"#)?;
        }
        numbers.into_iter().try_for_each(|(place, chunk)| text(f, place, "chunk", chunk))
    }

    fn collisions(&self, f: &mut Formatter) -> fmt::Result {
        let (size, mut path) = ((self.row_height * 0.4).max(2.0), String::new());
        for (row, (_, boat)) in self.rows.iter().enumerate() {
            for at in self.timelines.times_of(boat, "collision") {
                let (x, y) = (self.x(at) - size / 2.0, self.y(row) - size / 2.0);
                path += &format!("M{x:.1} {y:.1}l{size:.1} {size:.1}m0 -{size:.1}l-{size:.1} {size:.1}");
            }
        }
        writeln!(
            f,
            r#"<path class="collisions" d="{path}" stroke="black" stroke-width="{:.1}"/>"#,
            size / 5.0
        )
    }

    /// Senders that cannot hear each other never learn that they collided. Their listeners do.
    fn lost_rounds(&self, f: &mut Formatter) -> fmt::Result {
        let mut listeners = vec![0_u32; (RIGHT - LEFT) as usize];
        let rounds = self.timelines.boats.iter().flat_map(|boat| &boat.rounds);
        for round in rounds.filter(|round| self.timelines.kinds[round.kind].1 == "collision") {
            let [from, to] = [round.span.start, round.span.end].map(|time| (self.x(time) - LEFT) as usize);
            listeners[from..to].iter_mut().for_each(|count| *count += 1);
        }
        let (most, base) = (listeners.iter().copied().max().unwrap_or(0), self.bottom() + STRIP + 12.0);
        if most == 0 {
            return text(f, [LEFT, base], "", "No listener lost a round to senders that collided.");
        }
        let column = |(x, &count): (usize, &u32)| {
            format!("M{} {base:.0}v-{:.1}", LEFT + x as f64, STRIP * f64::from(count) / f64::from(most))
        };
        let path: String =
            listeners.iter().enumerate().filter(|(_, count)| **count > 0).map(column).collect();
        writeln!(
            f,
            r##"<path d="M{LEFT} {base:.0}H{RIGHT}" stroke="#e3e8ec"/><path d="{path}" stroke="#d33"/>"##
        )?;
        let caption =
            format!("Listeners that lost a round to senders that collided: {most} at once, at most.");
        text(f, [LEFT, base + 20.0], "", caption)
    }
}

/// 1, 2 or 5 times a power of ten, of which twelve at most cover `span`.
fn round_step(span: f64) -> f64 {
    let mut steps = (0..).flat_map(|power| [1.0, 2.0, 5.0].map(|digit| digit * 10_f64.powi(power)));
    steps.find(|step| span / step <= 12.0).expect("steps grow without end")
}

fn text(f: &mut Formatter, [x, y]: Point, class: &str, words: impl Display) -> fmt::Result {
    writeln!(f, r#"<text x="{x:.0}" y="{y:.0}" class="{class}">{words}</text>"#)
}

fn escape(name: &str) -> String {
    name.replace('&', "&amp;").replace('<', "&lt;")
}
