//! Draws a run as one SVG. Each release gets a row: its delivery curve, and a map of when each boat held it.

use std::{
    collections::BTreeMap,
    fmt::{self, Display, Formatter},
};

use crate::{
    history::{Happening, Line},
    scenario::{Chart, Point, SHORE, Station, Version},
    units::Size,
};

const WIDTH: f64 = 900.0;
const ROW: f64 = 400.0;
const CURVE: Area = Area { left: 64.0, top: 84.0, width: 360.0, height: 260.0 };
const MAP: Area = Area { left: 480.0, top: 30.0, width: 340.0, height: 340.0 };
const SCALE: Area = Area { left: 836.0, top: 84.0, width: 10.0, height: 260.0 };
/// Boats of one shade share a path, which keeps a thousand of them to a few kilobytes.
const SHADES: usize = 20;
const STYLE: &str = "text{font:12px system-ui,sans-serif;fill:#566}.title{font-size:17px;font-weight:600;fill:#123}\
                     .end{text-anchor:end}.middle{text-anchor:middle}path{fill:none;stroke-linecap:round}";

struct Area {
    left: f64,
    top: f64,
    width: f64,
    height: f64,
}

impl Area {
    /// From shares of its width and height, counted from the bottom left.
    fn at(&self, x: f64, y: f64) -> Point {
        [self.left + x * self.width, self.top + (1.0 - y) * self.height]
    }
}

pub struct Plot<'a> {
    pub chart: &'a Chart,
    pub history: &'a [Line],
}

struct Release<'a> {
    chart: &'a Chart,
    version: Version,
    delta: Size,
    /// Seconds from `publish` until each boat first held it.
    arrivals: BTreeMap<Station, f64>,
    /// The same, in rising order.
    times: Vec<f64>,
}

impl Display for Plot<'_> {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        let releases: Vec<_> = self.history.iter().filter_map(|line| self.release(line)).collect();
        let height = ROW * releases.len() as f64;
        writeln!(f, r#"<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 {WIDTH} {height}">"#)?;
        writeln!(f, r#"<style>{STYLE}</style><rect width="100%" height="100%" rx="8" fill="white"/>"#)?;
        for (row, release) in releases.iter().enumerate() {
            writeln!(f, r#"<g transform="translate(0 {})">"#, ROW * row as f64)?;
            release.heading(f)?;
            release.curve(f)?;
            release.map(f)?;
            release.scale(f)?;
            writeln!(f, "</g>")?;
        }
        writeln!(f, "</svg>")
    }
}

impl Plot<'_> {
    fn release(&self, publish: &Line) -> Option<Release<'_>> {
        let Happening::Publish { version, delta, .. } = publish.event else { return None };
        // Backwards, so that what a boat says again after a restart is overwritten.
        let deliveries =
            self.history.iter().rev().filter(|line| line.event == Happening::Delivered { version });
        let arrivals = deliveries.filter_map(|line| Some((self.chart.find(&line.boat)?, line.t - publish.t)));
        let arrivals: BTreeMap<_, _> = arrivals.filter(|&(station, _)| station != SHORE).collect();
        let mut times: Vec<_> = arrivals.values().copied().collect();
        times.sort_by(f64::total_cmp);
        Some(Release { chart: self.chart, version, delta, arrivals, times })
    }
}

impl Release<'_> {
    /// The first and last arrival.
    fn span(&self) -> [f64; 2] {
        [self.times.first(), self.times.last()].map(|time| time.copied().unwrap_or(0.0))
    }

    fn shade(&self, time: f64) -> usize {
        let [first, last] = self.span();
        (((time - first) / (last - first) * SHADES as f64) as usize).min(SHADES - 1)
    }

    fn heading(&self, f: &mut Formatter) -> fmt::Result {
        let (Self { version, delta, times, .. }, [first, last]) = (self, self.span());
        let title = format!("{delta} to {} of {} boats", times.len(), self.chart.boats().len());
        let Some(median) = times.get(times.len().saturating_sub(1) / 2) else {
            return text(f, [24.0, 36.0], "title", title);
        };
        text(f, [24.0, 36.0], "title", format_args!("{title} in {last:.0} s"))?;
        let detail =
            format!("Boats that hold version {version}. First at {first:.0} s, median {median:.0} s.");
        text(f, [24.0, 56.0], "", detail)
    }

    fn curve(&self, f: &mut Formatter) -> fmt::Result {
        let (boats, last) = (self.chart.boats().len() as f64, self.span()[1].max(1.0));
        let step = round_step(last);
        let end = (last / step).ceil() * step;
        for share in [0.0, 0.25, 0.5, 0.75, 1.0] {
            let [x, y] = CURVE.at(0.0, share);
            writeln!(f, r##"<path d="M{x} {y}h{}" stroke="#e3e8ec"/>"##, CURVE.width)?;
            text(f, [x - 8.0, y + 4.0], "end", format_args!("{}%", share * 100.0))?;
        }
        for time in (0..).map(|tick| f64::from(tick) * step).take_while(|&time| time <= end) {
            let [x, y] = CURVE.at(time / end, 0.0);
            text(f, [x, y + 20.0], "middle", format_args!("{time} s"))?;
        }
        let corner =
            |(time, held): (&f64, u32)| CURVE.at(time / end, f64::from(held) / boats).map(f64::round);
        let mut corners: Vec<_> = self.times.iter().zip(1..).map(corner).collect();
        corners.dedup();
        let steps: String = corners.iter().map(|[x, y]| format!("H{x}V{y}")).collect();
        let ([x, y], [right, _]) = (CURVE.at(0.0, 0.0), CURVE.at(1.0, 0.0));
        writeln!(f, r##"<path d="M{x} {y}{steps}H{right}" stroke="#21918c" stroke-width="2.5"/>"##)
    }

    /// Boats are drawn where they began.
    fn map(&self, f: &mut Formatter) -> fmt::Result {
        let places = fit(&self.chart.points());
        let size = (170.0 / (places.len() as f64).sqrt()).clamp(2.0, 14.0);
        let mut dots = BTreeMap::<_, String>::new();
        for boat in self.chart.boats() {
            let ([x, y], shade) = (places[boat], self.arrivals.get(&boat).map(|&time| self.shade(time)));
            *dots.entry(shade).or_default() += &format!("M{x:.1} {y:.1}h0");
        }
        for (shade, dots) in dots {
            let colour = shade.map_or("#ccc".into(), colour);
            writeln!(f, r#"<path d="{dots}" stroke="{colour}" stroke-width="{size:.1}"/>"#)?;
        }
        let [x, y] = places[SHORE];
        writeln!(
            f,
            r##"<rect x="{:.0}" y="{:.0}" width="10" height="10" fill="#d33" stroke="white"/>"##,
            x - 5.0,
            y - 5.0
        )?;
        let missed =
            if self.times.len() < self.chart.boats().len() { " Grey boats never held it." } else { "" };
        let caption = format!("When each boat held it. The red square is shore.{missed}");
        text(f, [MAP.at(0.5, 0.0)[0], ROW - 12.0], "middle", caption)
    }

    fn scale(&self, f: &mut Formatter) -> fmt::Result {
        let (width, height) = (SCALE.width, SCALE.height / SHADES as f64);
        for shade in 0..SHADES {
            let ([x, y], fill) = (SCALE.at(0.0, (shade + 1) as f64 / SHADES as f64), colour(shade));
            writeln!(f, r#"<rect x="{x}" y="{y:.0}" width="{width}" height="{height}" fill="{fill}"/>"#)?;
        }
        let [first, last] = self.span();
        [0.0, 0.5, 1.0].into_iter().try_for_each(|share| {
            let [x, y] = SCALE.at(1.0, share);
            text(f, [x + 6.0, y + 4.0], "", format_args!("{:.0} s", first + share * (last - first)))
        })
    }
}

/// Into the map's square, with the same scale both ways.
fn fit(points: &[Point]) -> Vec<Point> {
    let [(middle_x, width), (middle_y, height)] = [0, 1].map(|axis| {
        let values = points.iter().map(|point| point[axis]);
        let (low, high) = (values.clone().fold(f64::MAX, f64::min), values.fold(f64::MIN, f64::max));
        (low.midpoint(high), high - low)
    });
    let size = width.max(height).max(1.0);
    points.iter().map(|[x, y]| MAP.at(0.5 + (x - middle_x) / size, 0.5 + (y - middle_y) / size)).collect()
}

/// 1, 2 or 5 times a power of ten, of which six at most cover `span`.
fn round_step(span: f64) -> f64 {
    let mut steps = (0..).flat_map(|power| [1.0, 2.0, 5.0].map(|digit| digit * 10_f64.powi(power)));
    steps.find(|step| span / step <= 6.0).expect("steps grow without end")
}

fn colour(shade: usize) -> String {
    format!("#{:x}", colorous::VIRIDIS.eval_rational(shade, SHADES))
}

fn text(f: &mut Formatter, [x, y]: Point, class: &str, words: impl Display) -> fmt::Result {
    writeln!(f, r#"<text x="{x:.0}" y="{y:.0}" class="{class}">{words}</text>"#)
}
