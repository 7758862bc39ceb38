// What every panel needs. Text from the station only ever becomes a text node, never markup.

export const $ = (selector) => document.querySelector(selector);

const track = new URLSearchParams(location.search).get("track");
/** The query that names this page's track in a request. */
export const TRACK_QUERY = track ? `?${new URLSearchParams({ track })}` : "";

const present = (children) => children.flat(Infinity).filter((child) => child || child === 0);

/** `el("p.faint", "text", child)`. Children that are null or false are left out. */
export function el(name, ...children) {
  const [tag, ...classes] = name.split(".");
  const node = document.createElement(tag);
  node.classList.add(...classes);
  node.append(...present(children));
  return node;
}

/** Leaves the page alone if nothing has changed, so that selections last. The focus stays with the button of the same
 * `data-slot`, and never passes to another. */
export function fill(parent, ...children) {
  const nodes = el("div", ...children).childNodes;
  const same = (node, index) => node.isEqualNode(parent.childNodes[index]);
  if (nodes.length === parent.childNodes.length && [...nodes].every(same)) return;
  const buttons = () => [...parent.querySelectorAll("button")];
  const focused = buttons().find((button) => button === document.activeElement);
  parent.replaceChildren(...nodes);
  if (focused) (buttons().find(({ dataset }) => dataset.slot === focused.dataset.slot) ?? parent).focus({ preventScroll: true });
}

export function button(data, tone, ...children) {
  const node = el(tone ? `button.${tone}` : "button", children);
  Object.assign(node.dataset, data);
  return node;
}

/** Shore's own words, in which a command stands between backticks. What they quote of a boat stays as it is. */
export const prose = (text) =>
  text.split(/("(?:[^"\\]|\\.)*"|`[^`]+`)/).map((part, index) => (index % 2 && part[0] === "`" ? el("code", part.slice(1, -1)) : part));

export const title = (text, ...rest) => el("div.title", el("h2", text), ...rest);
export const dot = (tone) => el(`span.dot.${tone}`);

export function bar(share, tone) {
  const part = el("i");
  part.style.width = `${100 * share}%`;
  return el(`span.bar.${tone}`, part);
}

export const TIME = new Intl.DateTimeFormat("en-GB", { day: "numeric", month: "short", hour: "2-digit", minute: "2-digit" });

/** A release's label and note, if it has either. `bdi` keeps their text from reordering what stands beside it. */
export const description = ({ label, note }) => (label || note) && el("p.description", label && [el("b", el("bdi", label)), " "], el("bdi.faint", note));

export const count = (number) => number.toLocaleString("en");
export const boatCount = (number) => `${count(number)} ${number === 1 ? "boat" : "boats"}`;
export const score = (steps) => (steps == null ? "–" : (steps / 10000).toFixed(3));
export const sentence = (text) => text.charAt(0).toUpperCase() + text.slice(1);

export function span(seconds) {
  if (seconds < 300) return `${Math.round(seconds)} s`;
  if (seconds < 90 * 60) return `${Math.round(seconds / 60)} min`;
  return `${(seconds / 3600).toFixed(1)} h`;
}
