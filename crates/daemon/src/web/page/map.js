// The map of the mesh. It is painted only when something has changed or is moving.

import { heard, matches, searchFor } from "./boats.js";
import { $, boatCount, count, dot, el, fill, prose, sentence, span } from "./common.js";
import { SHORE, graph, groups } from "./mesh.js";
import { byPosition } from "./positions.js";

const GLIDE_MS = 600;
/** A map that moved with every report could not be read. */
const LAYOUT_EVERY_MS = 20000;
/** Room for shore's label and the caption below it. */
const MARGIN_PX = 52;
const LEAST_KM = 0.1;
const ISLANDS_NAMED = 6;

const canvas = $("#sea canvas");
const pen = canvas.getContext("2d");
const worker = new Worker("layout.js");
const style = getComputedStyle(document.body);
const colour = (name) => style.getPropertyValue(`--${name}`);

let mesh = { stations: [], links: [] };
let asked = { at: -Infinity, size: 0, links: "", ids: null };
/** For each station's number: where it glides `from` and `to`, from 0 to 1 each way. */
let places = new Map();
/** The width and height in kilometres, if the map is drawn from positions. */
let extent = null;
let glideEnds = 0;
let view = { zoom: 1, x: 0, y: 0 };
let marks = [];
let painting = false;

function askForLayout() {
  const [links, size] = [JSON.stringify(mesh.links), mesh.stations.length];
  const due = size !== asked.size || (links !== asked.links && performance.now() > asked.at + LAYOUT_EVERY_MS);
  if (asked.ids || !due) return;
  asked = { at: performance.now(), size, links, ids: mesh.stations.map(({ id }) => id) };
  worker.postMessage(mesh.links);
}

/** Moves these stations to a layout, which is taken to be at least `least` each way. Returns its size. */
function glideTo(ids, layout, least) {
  const size = [layout.x, layout.y].map((values) => Math.max(Math.max(...values) - Math.min(...values), least));
  const [x, y] = [layout.x, layout.y].map((values, axis) => {
    const middle = (Math.min(...values) + Math.max(...values)) / 2;
    return values.map((value) => 0.5 + (value - middle) / size[axis]);
  });
  const glide = (id, index) => [id, { from: places.get(id)?.to ?? [x[index], y[index]], to: [x[index], y[index]] }];
  places = new Map(ids.map(glide));
  if ([...places.values()].some(({ from, to }) => `${from}` !== `${to}`)) glideEnds = performance.now() + GLIDE_MS;
  repaint();
  return size;
}

worker.onmessage = ({ data }) => {
  if (!extent) glideTo(asked.ids, data, 1);
  asked.ids = null;
};

function layOut() {
  const layout = byPosition(mesh);
  extent = layout && glideTo(mesh.stations.map(({ id }) => id), layout, LEAST_KM);
  if (layout) asked.size = 0;
  else askForLayout();
  const guessed = layout?.guessed ? ` ${count(layout.guessed)} with no position drawn among their neighbours.` : "";
  const source = layout ? `Positions as last reported: north up, ${extent[0].toFixed(1)} km across.` : "Drawn from who hears whom, not from positions.";
  const boxed = mesh.stations.some((it) => it.radio_trouble && !it.silent) ? " A boat in a box has a radio with no neighbours." : "";
  fill($("#sea > p"), `${source}${guessed}${boxed} Scroll to zoom, double-click to see all.`);
}

/** Each station with its place on the screen, if it has one yet. */
function project(width, height) {
  const left = Math.max(0, (glideEnds - performance.now()) / GLIDE_MS) ** 2;
  const room = [width - 2 * MARGIN_PX, height - 2 * MARGIN_PX];
  const used = extent?.map((km) => km * Math.min(room[0] / extent[0], room[1] / extent[1])) ?? room;
  return mesh.stations.map((station) => {
    if (!places.has(station.id)) return null;
    const { from, to } = places.get(station.id);
    const along = (axis, size) => size / 2 + (to[axis] + (from[axis] - to[axis]) * left - 0.5) * used[axis];
    return { station, x: view.x + view.zoom * along(0, width), y: view.y + view.zoom * along(1, height) };
  });
}

function disc({ x, y }, radius, share = 1) {
  pen.moveTo(x, share < 1 ? y : y - radius);
  pen.arc(x, y, radius, -Math.PI / 2, (2 * share - 0.5) * Math.PI);
}

function ink(name, alpha, draw, how = "fill") {
  pen.beginPath();
  draw();
  pen[`${how}Style`] = colour(name);
  pen.globalAlpha = alpha;
  pen[how]();
}

function label(text, x, y, name) {
  const width = pen.measureText(text).width + 14;
  const left = Math.min(Math.max(x - width / 2, 4), canvas.clientWidth - width - 4);
  ink("page", 0.85, () => pen.roundRect(left, y - 10, width, 20, 10));
  Object.assign(pen, { fillStyle: colour(name), globalAlpha: 1 });
  pen.fillText(text, left + 7, y + 4);
}

function paintLinks() {
  const link = (from, to) => from && to && (pen.moveTo(from.x, from.y), pen.lineTo(to.x, to.y));
  const all = () => mesh.links.forEach((others, a) => others.forEach((b) => a < b && link(marks[a], marks[b])));
  ink("older", marks.length > 200 ? 0.2 : 0.4, all, "stroke");
}

function paintBoat(mark, radius) {
  const [name, alpha] = [mark.station.tone, matches(mark.station) ? 1 : 0.15];
  ink("sea", alpha, () => disc(mark, radius + 0.8));
  if (name === "silent") return ink("warning", alpha, () => disc(mark, Math.max(0, radius - 0.5)), "stroke");
  if (mark.station.radio_trouble) ink("warning", alpha, () => pen.rect(mark.x - radius - 2, mark.y - radius - 2, 2 * radius + 4, 2 * radius + 4), "stroke");
  ink(name === "fetching" ? "older" : name, alpha, () => disc(mark, radius));
  if (name === "fetching") ink("holding", alpha, () => disc(mark, radius, mark.station.held_percent / 100));
}

/** The groups of silent boats, largest first. */
function islands() {
  const silent = marks.flatMap((mark, place) => (mark?.station.silent ? [place] : []));
  return groups(silent, mesh.links).map((group) => group.map((place) => marks[place])).sort((a, b) => b.length - a.length);
}

function nameIsland(island, radius) {
  const silence = Math.min(...island.map(({ station }) => station.heard_s_ago ?? Infinity));
  const who = island.length === 1 ? island[0].station.name : boatCount(island.length);
  const x = island.reduce((total, mark) => total + mark.x, 0) / island.length;
  label(`${who} · silent${silence < Infinity ? ` for ${span(silence)}` : ""}`, x, Math.min(...island.map(({ y }) => y)) - radius - 16, "warning");
}

function paint() {
  const { clientWidth: width, clientHeight: height } = canvas;
  if (!width || !height) return;
  Object.assign(canvas, { width: width * devicePixelRatio, height: height * devicePixelRatio });
  pen.scale(devicePixelRatio, devicePixelRatio);
  pen.font = `600 12px ${style.fontFamily}`;
  marks = project(width, height);
  const radius = Math.min(9, Math.sqrt((view.zoom * width * height) / marks.length) / 6.5);
  const [[shore, ...boats], cutOff] = [marks, islands()];
  ink("warning", 0.1, () => cutOff.flat().forEach((mark) => disc(mark, radius + 12)));
  paintLinks();
  pen.lineWidth = 1.3;
  boats.forEach((mark) => mark && paintBoat(mark, radius));
  cutOff.slice(0, ISLANDS_NAMED).forEach((island) => nameIsland(island, radius));
  if (shore) {
    ink("text", 1, () => pen.roundRect(shore.x - 7, shore.y - 7, 14, 14, 3));
    label("Shore", shore.x, shore.y + 21, "text");
  }
}

function repaint() {
  if (painting) return;
  painting = true;
  requestAnimationFrame(() => {
    painting = false;
    paint();
    if (performance.now() < glideEnds) repaint();
  });
}

export function showMap(fleet) {
  mesh = graph(fleet);
  layOut();
  fill($("#legend"), fleet.legend.map(({ tone, boats, text }) => el("span", dot(tone), el("b", count(boats)), ` ${text}`)));
  repaint();
}

function boatAt({ offsetX, offsetY }) {
  const distance = ({ x, y }) => Math.hypot(x - offsetX, y - offsetY);
  const near = marks.filter((mark) => mark && mark.station.id !== SHORE && distance(mark) < 12);
  return near.sort((a, b) => distance(a) - distance(b))[0];
}

function look(next) {
  view = next.zoom > 1 ? next : { zoom: 1, x: 0, y: 0 };
  repaint();
}

canvas.onpointermove = (event) => {
  if (event.buttons) look({ ...view, x: view.x + event.movementX, y: view.y + event.movementY });
  const [mark, tip] = [boatAt(event), $("#tip")];
  tip.hidden = !mark;
  if (!mark) return;
  const { name, state, why, radio_trouble } = mark.station;
  fill(tip, el("b", name), [state, why, radio_trouble].filter(Boolean).map((text) => el("p", prose(sentence(text)))), el("p.faint", `Heard: ${heard(mark.station)}`));
  tip.style.left = `${Math.min(mark.x + 14, canvas.clientWidth - tip.offsetWidth)}px`;
  tip.style.top = `${Math.min(mark.y + 14, canvas.clientHeight - tip.offsetHeight)}px`;
};
canvas.onpointerleave = () => ($("#tip").hidden = true);
canvas.onclick = (event) => boatAt(event) && searchFor(boatAt(event).station.name);
canvas.ondblclick = () => (look({ zoom: 1 }), searchFor(""));
canvas.onwheel = (event) => {
  event.preventDefault();
  const by = Math.min(Math.exp(-event.deltaY / 400), 20 / view.zoom);
  const about = (at, origin) => at - (at - origin) * by;
  look({ zoom: view.zoom * by, x: about(event.offsetX, view.x), y: about(event.offsetY, view.y) });
};
$("#boats input").addEventListener("input", repaint);
new ResizeObserver(repaint).observe($("#sea"));
