// What every panel needs. Text from the station only ever becomes a text node, never markup.

export const $ = (selector) => document.querySelector(selector);

const present = (children) => children.flat().filter((child) => child || child === 0);

/** `el("p.faint", "text", child)`. Children that are null or false are left out. */
export function el(name, ...children) {
  const [tag, ...classes] = name.split(".");
  const node = document.createElement(tag);
  node.classList.add(...classes);
  node.append(...present(children));
  return node;
}

/** Leaves the page alone if nothing has changed, so that focus and selections last. */
export function fill(parent, ...children) {
  const nodes = el("div", ...children).childNodes;
  const same = (node, index) => node.isEqualNode(parent.childNodes[index]);
  if (nodes.length !== parent.childNodes.length || ![...nodes].every(same)) parent.replaceChildren(...nodes);
}

export const title = (text, ...rest) => el("div.title", el("h2", text), ...rest);
export const dot = (tone) => el(`span.dot.${tone}`);

export function bar(share, tone) {
  const part = el("i");
  part.style.width = `${100 * share}%`;
  return el(`span.bar.${tone}`, part);
}

export const TIME = new Intl.DateTimeFormat("en-GB", { day: "numeric", month: "short", hour: "2-digit", minute: "2-digit" });

/** A release's label and note, if it has either. */
export function description(release) {
  const { label, note } = release?.description ?? {};
  return (label || note) && el("p.description", label && el("b", `${label} `), el("span.faint", note));
}

export const count = (number) => number.toLocaleString("en");
export const boatCount = (number) => `${count(number)} ${number === 1 ? "boat" : "boats"}`;
export const score = (steps) => (steps == null ? "–" : (steps / 10000).toFixed(3));
export const sentence = (text) => text[0].toUpperCase() + text.slice(1);

export function span(seconds) {
  if (seconds < 300) return `${Math.round(seconds)} s`;
  if (seconds < 90 * 60) return `${Math.round(seconds / 60)} min`;
  return `${(seconds / 3600).toFixed(1)} h`;
}

export const newestLive = (fleet) => fleet.releases.find((release) => !release.rolled_back).version;

/** How much of the newest live release a boat has said it holds, from 0 to 1. */
export function held(boat, fleet) {
  if (boat.running === newestLive(fleet)) return 1;
  return boat.newest === newestLive(fleet) ? boat.held_percent / 100 : 0;
}

/** A boat's colour. */
export function tone(boat, fleet) {
  const rolledBack = fleet.releases.some((release) => release.rolled_back && release.version === boat.running);
  if (boat.no_fallback) return "trouble";
  if (boat.silent) return "silent";
  if (boat.heard_s_ago == null) return "unheard";
  if (boat.unhealthy || rolledBack) return "trouble";
  if (boat.running === newestLive(fleet)) return "newest";
  if (held(boat, fleet) === 1) return "holding";
  return held(boat, fleet) > 0 ? "fetching" : "older";
}
