// The table of boats. Only the rows in view exist, so a thousand cost no more than twenty.

import { $, bar, button, count, dot, el, fill, prose, score, sentence, span } from "./common.js";
import { showHistoryOf } from "./history.js";

/** As in style.css. */
const ROW_PX = 28;
const SPARE_ROWS = 10;
const TROUBLES_SHOWN = 3;
const TROUBLES_NAMED = 8;

const COLUMNS = [
  { name: "Boat", key: (boat) => boat.name, cell: (boat) => [dot(boat.tone), boat.name, boat.labels && el("span.faint", ` ${boat.labels}`)] },
  { name: "State", key: (boat) => boat.rank, cell: (boat) => prose(sentence([boat.state, boat.waited].filter(Boolean).join("; "))) },
  { name: "Holds", key: (boat) => boat.held_percent ?? -1, cell: (boat) => (boat.held_percent == null ? "–" : bar(boat.held_percent / 100, "holding")) },
  { name: "Staged", key: (boat) => !boat.staged, cell: (boat) => (boat.staged ? "Yes" : "–") },
  { name: "Health", key: (boat) => boat.score ?? Infinity, cell: (boat) => score(boat.score) },
  { name: "Hops", key: (boat) => boat.hops ?? Infinity, cell: (boat) => boat.hops ?? "–" },
  { name: "Heard", key: (boat) => -(boat.heard_s_ago ?? Infinity), cell: heard },
  { name: "Daemon", key: (boat) => boat.daemon ?? "~", cell: (boat) => boat.daemon ?? "–" },
];

const [search, scroller] = [$("#boats input"), $("#boats .scroll")];
let fleet = { boats: [] };
let order = { column: COLUMNS[1], direction: 1 };
let rows = [];

/** Why the first few boats of the table are stuck. A row has no room for it. */
function showTroubles() {
  const troubled = rows.filter((boat) => boat.why);
  const rest = troubled.slice(TROUBLES_SHOWN).map((boat) => boat.name);
  const more = rest.length > TROUBLES_NAMED ? ` and ${count(rest.length - TROUBLES_NAMED)} more` : "";
  fill(
    $("#troubles"),
    troubled.slice(0, TROUBLES_SHOWN).map((boat) => el("p", el("b.warning", boat.name), " ", prose(boat.why))),
    rest.length > 0 && el("p.faint", `Also in trouble: ${rest.slice(0, TROUBLES_NAMED).join(", ")}${more}. Search for one to see why.`),
  );
}

/** Shore forgets at each start when it heard a boat. */
export function heard(boat) {
  return boat.heard_s_ago == null ? "Unknown" : `${span(boat.heard_s_ago)} ago`;
}

/** Whether the search finds this boat. Commas separate phrases, of which any may match. */
export function matches(boat) {
  const phrases = search.value.toLowerCase().split(",").map((phrase) => phrase.trim()).filter(Boolean);
  return phrases.length === 0 || phrases.some((phrase) => boat.keywords.includes(phrase));
}

export function searchFor(text) {
  search.value = text;
  search.dispatchEvent(new Event("input"));
}

function arrange() {
  const { column: { key }, direction } = order;
  rows = fleet.boats.filter(matches).sort((a, b) => direction * ((key(a) > key(b)) - (key(a) < key(b))));
  const arrow = (column) => column === order.column && (direction > 0 ? " ↓" : " ↑");
  fill($("thead"), el("tr", COLUMNS.map((column) => el("th", button({ slot: column.name }, null, column.name, arrow(column))))));
  fill($("#matches"), search.value && `${count(rows.length)} of ${count(fleet.boats.length)}`);
  showTroubles();
  showRows();
}

function showRows() {
  const first = Math.max(0, Math.min(Math.floor(scroller.scrollTop / ROW_PX), rows.length) - SPARE_ROWS);
  const shown = rows.slice(first, first + Math.ceil(innerHeight / ROW_PX) + 2 * SPARE_ROWS);
  const gap = (length) => {
    const row = el("tr");
    row.style.height = `${length * ROW_PX}px`;
    return row;
  };
  const titled = (cell) => Object.assign(cell, { title: cell.textContent });
  const row = (boat) => {
    const node = el("tr", COLUMNS.map(({ cell }) => titled(el("td", cell(boat)))));
    node.dataset.boat = boat.name;
    return node;
  };
  fill($("tbody"), gap(first), shown.map(row), gap(rows.length - first - shown.length));
}

const nameLength = ({ name, labels }) => name.length + (labels ? labels.length + 1 : 0);

export function showBoats(latest) {
  fleet = latest;
  $("table").style.setProperty("--longest-name", fleet.boats.reduce((most, boat) => Math.max(most, nameLength(boat)), 0));
  arrange();
}

search.addEventListener("input", arrange);
scroller.onscroll = showRows;
$("tbody").onclick = ({ target }) => {
  const boat = target.closest("tr")?.dataset.boat;
  if (boat) showHistoryOf(boat);
};
$("thead").onclick = ({ target }) => {
  const column = COLUMNS[target.closest("th").cellIndex];
  order = { column, direction: column === order.column ? -order.direction : 1 };
  arrange();
};
