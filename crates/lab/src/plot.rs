//! Draws a run as one SVG. Each release gets a row: its delivery curve, and a map of when each boat held it.

use std::{
    collections::BTreeMap,
    fmt::{self, Display, Formatter},
    io,
};

use plotters::{coord::Shift, prelude::*};

use crate::{
    history::{Happening, Line},
    scenario::{Chart, Station, Version},
    units::Size,
};

/// In pixels, as are the other sizes.
const WIDTH: u32 = 900;
const ROW: u32 = 400;
/// The side of the square that the map fills.
const MAP: u32 = 340;
const FONT: &str = "sans-serif";
const MISSED: RGBColor = RGBColor(204, 204, 204);

type Area<'a> = DrawingArea<SVGBackend<'a>, Shift>;
type Drawn = Result<(), DrawingAreaErrorKind<io::Error>>;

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
    /// The times of arrival, in rising order.
    times: Vec<f64>,
}

impl Display for Plot<'_> {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        let releases: Vec<_> = self.history.iter().filter_map(|line| self.release(line)).collect();
        let mut svg = String::new();
        draw(&releases, &mut svg).map_err(|_| fmt::Error)?;
        f.write_str(&svg)
    }
}

fn draw(releases: &[Release], svg: &mut String) -> Drawn {
    let rows = releases.len().max(1);
    let page = SVGBackend::with_string(svg, (WIDTH, ROW * rows as u32)).into_drawing_area();
    page.fill(&WHITE)?;
    for (release, row) in releases.iter().zip(page.split_evenly((rows, 1))) {
        release.heading(&row)?;
        release.curve(&row.clone().shrink((16, 80), (420, 300)))?;
        release.map(&row.clone().shrink((470, 24), (MAP, MAP)))?;
        release.legend(&row.shrink((826, 84), (66, 260)))?;
    }
    page.present()
}

impl Plot<'_> {
    fn release(&self, publish: &Line) -> Option<Release<'_>> {
        let Happening::Publish { version, delta, .. } = publish.event else { return None };
        // Backwards, so that what a boat says again after a restart is overwritten.
        let deliveries =
            self.history.iter().rev().filter(|line| line.event == Happening::Delivered { version });
        let arrivals = deliveries.filter_map(|line| Some((self.chart.find(&line.boat)?, line.t - publish.t)));
        let arrivals: BTreeMap<_, _> =
            arrivals.filter(|&(station, _)| !self.chart.is_shore(station)).collect();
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

    /// Dark for the first arrival, and bright for the last.
    fn colour(&self, time: f64) -> RGBColor {
        let [first, last] = self.span();
        ViridisRGB.get_color(((time - first) / (last - first).max(f64::EPSILON)).clamp(0.0, 1.0))
    }

    fn heading(&self, row: &Area) -> Drawn {
        let (Self { version, delta, times, .. }, [first, last]) = (self, self.span());
        let boats = self.chart.boats().len();
        let mut title = format!("{delta} to {} of {boats} boats", times.len());
        if let Some(median) = times.get(times.len().saturating_sub(1) / 2) {
            title += &format!(" in {last:.0} s");
            let detail =
                format!("Boats that hold version {version}. First at {first:.0} s, median {median:.0} s.");
            row.draw(&Text::new(detail, (24, 48), (FONT, 15)))?;
        }
        row.draw(&Text::new(title, (24, 22), (FONT, 21, FontStyle::Bold)))?;
        let missed = if times.len() < boats { " Grey boats never held it." } else { "" };
        let caption = format!("When each boat held it. The red square is shore.{missed}");
        row.draw(&Text::new(caption, (440, 378), (FONT, 15)))
    }

    fn curve(&self, area: &Area) -> Drawn {
        let end = self.span()[1].max(1.0) * 1.05;
        let mut plot = ChartBuilder::on(area)
            .x_label_area_size(28)
            .y_label_area_size(48)
            .build_cartesian_2d(0.0..end, 0.0..100.0)?;
        plot.configure_mesh()
            .disable_x_mesh()
            .max_light_lines(0)
            .x_labels(7)
            .y_labels(6)
            .label_style((FONT, 15))
            .x_label_formatter(&|time| format!("{} s", *time as f32))
            .y_label_formatter(&|percent| format!("{percent}%"))
            .draw()?;
        let percent = |held: usize| 100.0 * held as f64 / self.chart.boats().len() as f64;
        let steps = self
            .times
            .iter()
            .enumerate()
            .flat_map(|(before, &time)| [(time, percent(before)), (time, percent(before + 1))]);
        let corners = [(0.0, 0.0)].into_iter().chain(steps).chain([(end, percent(self.times.len()))]);
        plot.draw_series(LineSeries::new(corners, ViridisRGB.get_color(0.5).stroke_width(2))).map(drop)
    }

    /// Boats are drawn where they began, with the same scale both ways.
    fn map(&self, area: &Area) -> Drawn {
        let points = self.chart.points();
        let [x, y] = [0, 1].map(|axis| {
            let values = points.iter().map(|point| point[axis]);
            (values.clone().fold(f64::MAX, f64::min), values.fold(f64::MIN, f64::max))
        });
        let half = (x.1 - x.0).max(y.1 - y.0).max(1.0) * 0.52;
        let [x, y] = [x, y].map(|(low, high)| low.midpoint(high) - half..low.midpoint(high) + half);
        let mut plot = ChartBuilder::on(area).build_cartesian_2d(x, y)?;
        let radius = (f64::from(MAP) / 4.0 / (points.len() as f64).sqrt()).clamp(1.0, 7.0).round();
        plot.draw_series(self.chart.boats().map(|boat| {
            let colour = self.arrivals.get(&boat).map_or(MISSED, |&time| self.colour(time));
            Circle::new(points[boat].into(), radius, colour.filled())
        }))?;
        let mark = |shore: Station| {
            EmptyElement::at(points[shore].into()) + Rectangle::new([(-5, -5), (5, 5)], RED.filled())
        };
        plot.draw_series(self.chart.shores().map(mark)).map(drop)
    }

    /// Says which time each of the map's colours stands for.
    fn legend(&self, area: &Area) -> Drawn {
        const STEPS: usize = 7;
        let [first, last] = self.span();
        for (step, cell) in area.split_evenly((STEPS, 1)).iter().rev().enumerate() {
            let time = first + (last - first) * step as f64 / (STEPS - 1) as f64;
            cell.draw(&Circle::new((6, 6), 5, self.colour(time).filled()))?;
            cell.draw(&Text::new(format!("{time:.0} s"), (16, 1), (FONT, 15)))?;
        }
        Ok(())
    }
}
