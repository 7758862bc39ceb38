"""Writes figures as Markdown, as CSV, and as a grid of SVG charts."""

import csv
import math
import statistics
from dataclasses import dataclass

WIDTH, HEIGHT = 380, 230  # Of one chart, with its labels.
LEFT, RIGHT, TOP, BOTTOM = 50, 360, 30, 185  # Of its plotting area.
LEGEND = 30
COLOURS = {"baseline": "#888888", "current": "#0b62c4"}


@dataclass
class Chart:
    title: str
    x_label: str
    lines: dict[str, dict[float, list[float]]]  # For each program, at each x, a value for each seed.
    log_x: bool = False
    log_y: bool = False


def shown(seconds, digits=0):
    return f"{seconds:,.{digits}f}" if math.isfinite(seconds) else "never"


def print_table(header, rows):
    for row in (header, ["---"] * len(header), *rows):
        print("| " + " | ".join(map(str, row)) + " |")


def write_csv(path, header, rows):
    path.parent.mkdir(parents=True, exist_ok=True)
    with open(path, "w", newline="") as file:
        csv.writer(file, lineterminator="\n").writerows([header, *rows])


def write_svg(path, grid):
    """`grid` is a list of rows of charts."""
    width, height = WIDTH * max(map(len, grid)), HEIGHT * len(grid) + LEGEND
    key = " ".join(f'<tspan fill="{colour}">■ {name}</tspan>' for name, colour in COLOURS.items())
    parts = [
        f'<svg xmlns="http://www.w3.org/2000/svg" width="{width}" height="{height}"'
        ' font-family="sans-serif" font-size="11" text-anchor="middle">',
        '<rect width="100%" height="100%" fill="white"/>',
        text(LEFT, 20, f"{key} · dots: seeds · line: median · ×: never", "start"),
    ]
    for row, charts in enumerate(grid):
        for column, chart in enumerate(charts):
            parts += [
                f'<g transform="translate({WIDTH * column} {HEIGHT * row + LEGEND})">',
                *draw(chart),
                "</g>",
            ]
    path.write_text("\n".join([*parts, "</svg>\n"]))


def draw(chart):
    xs = sorted({x for line in chart.lines.values() for x in line})
    ys = [y for line in chart.lines.values() for seeds in line.values() for y in seeds if math.isfinite(y)]
    x_ticks, y_ticks = ticks(xs[0], xs[-1], chart.log_x), ticks(min(ys) * chart.log_y, max(ys), chart.log_y)
    across, up = scale(x_ticks, LEFT, RIGHT, chart.log_x), scale(y_ticks, BOTTOM, TOP, chart.log_y)
    yield text((LEFT + RIGHT) / 2, TOP - 12, f'<tspan font-weight="bold">{chart.title}</tspan>')
    yield text((LEFT + RIGHT) / 2, BOTTOM + 32, chart.x_label)
    for x in x_ticks:
        yield text(across(x), BOTTOM + 16, f"{x:,g}")
    for y in y_ticks:
        yield f'<path d="M{LEFT} {up(y)}H{RIGHT}" stroke="#e2e2e2"/>' + text(
            LEFT - 6, up(y) + 4, f"{y:,g}", "end"
        )
    for name, line in chart.lines.items():
        yield from draw_line(line, COLOURS[name], across, up)


def draw_line(line, colour, across, up):
    medians = {x: statistics.median(seeds) for x, seeds in line.items()}
    points = " ".join(f"{across(x)},{up(y)}" for x, y in medians.items() if math.isfinite(y))
    yield f'<g fill="{colour}"><polyline points="{points}" fill="none" stroke="{colour}" stroke-width="1.5"/>'
    for x, seeds in line.items():
        dot = f'<circle cx="{across(x)}" cy="{{}}" r="2"/>'
        yield "".join(dot.format(up(y)) if math.isfinite(y) else text(across(x), TOP, "×") for y in seeds)
    yield "</g>"


def text(x, y, words, anchor="middle"):
    return f'<text x="{x:g}" y="{y:g}" text-anchor="{anchor}">{words}</text>'


def ticks(low, high, log):
    """A few round numbers that span `low` to `high`."""
    if log:
        return [10**power for power in range(math.floor(math.log10(low)), math.ceil(math.log10(high)) + 1)]
    decade = 10 ** math.floor(math.log10((high - low) / 6))
    step = next(decade * n for n in (1, 2, 5, 10) if (high - low) / (decade * n) <= 6.01)
    return [step * n for n in range(math.floor(low / step + 1e-9), math.ceil(high / step - 1e-9) + 1)]


def scale(ticks, start, end, log):
    """The function from a value to its place on the page."""
    warp = math.log if log else float
    low, high = warp(ticks[0]), warp(ticks[-1])
    return lambda value: round(start + (end - start) * (warp(value) - low) / (high - low), 1)
