// No order takes another's place under the pointer. Wherever one would, the old button stays on top, struck out, for as
// long as the pointer rests there. It also stays for a moment elsewhere, since a hand may be on its way.

import { $, el, fill } from "./common.js";

/** Longer than it takes to see a button and reach it. */
const LEAST_MS = 1500;

/** Where the mouse is, as a box of no size. A finger is nowhere until it taps. */
let pointer = null;
/** Where buttons have lately stood, oldest first. */
let places = [];

const standing = () =>
  [...document.querySelectorAll("#orders button")].map((button) => ({
    meaning: button.dataset.meaning,
    label: button.textContent,
    box: button.getBoundingClientRect(),
  }));

/** The part that two boxes share, or null. */
function overlap(a, b) {
  const [left, top] = [Math.max(a.left, b.left), Math.max(a.top, b.top)];
  const [width, height] = [Math.min(a.right, b.right) - left, Math.min(a.bottom, b.bottom) - top];
  return width >= 0 && height >= 0 ? new DOMRect(left, top, width, height) : null;
}

function cover(label, { left, top, width, height }) {
  const node = Object.assign(el("s", label), { title: "The orders have changed. Move the pointer away to see them." });
  Object.assign(node.style, { left: `${left}px`, top: `${top}px`, width: `${width}px`, height: `${height}px` });
  return node;
}

function showCovers() {
  places = places.filter(({ box, at }) => performance.now() - at < LEAST_MS || (pointer && overlap(box, pointer)));
  const buttons = standing();
  const covers = places.map(({ meaning, label, box }) => {
    const taken = buttons.filter((it) => it.meaning !== meaning).map((it) => overlap(it.box, box));
    return taken.filter(Boolean).map((part) => cover(label, part));
  });
  // The oldest is what the person was aiming at, so it goes on top.
  fill($("#covers"), covers.reverse());
}

/** Any change to the page can move the buttons, so each goes through this. */
export function keepingAim(draw) {
  const before = standing();
  const result = draw();
  const after = new Set(standing().map((it) => JSON.stringify(it)));
  const left = before.filter((it) => !after.has(JSON.stringify(it)));
  places.push(...left.map((it) => ({ ...it, at: performance.now() })));
  showCovers();
  return result;
}

function follow(position) {
  pointer = position;
  if (places.length > 0) showCovers();
}

document.onpointermove = ({ pointerType, x, y }) => follow(pointerType === "touch" ? null : new DOMRect(x, y));
document.documentElement.onpointerleave = () => follow(null);
