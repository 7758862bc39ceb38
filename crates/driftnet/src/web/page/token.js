// The page's token. It lasts as long as the tab, and goes only into the header of each request.

import { $, fill } from "./common.js";

/** The token that shore last answered with 401. The page then asks with none, which is enough to look on loopback. */
let refused = null;

/** A token can come after the address's `#`, which a browser never sends. It is then taken out of sight. */
function token() {
  if (location.hash) {
    sessionStorage.setItem("token", location.hash.slice(1));
    history.replaceState(null, "", location.pathname + location.search);
  }
  return sessionStorage.getItem("token");
}

export const wasRefused = () => refused !== null && token() === refused;
export const credentials = () => (token() && !wasRefused() ? { Authorization: `Bearer ${token()}` } : {});
/** Whether the token has a name of its own, so that the page need not ask for one. */
export const isNamed = () => token()?.startsWith("driftnet-token-");

export function noteRefusal({ Authorization }) {
  refused = Authorization.slice("Bearer ".length);
}

/** Shows the form for a token in place of the fleet, or the other way round. */
export function askForToken(isNeeded) {
  document.body.classList.toggle("locked", isNeeded);
  $("#sign-in").hidden = !isNeeded;
  fill($("#sign-in .trouble"), wasRefused() && "That token is wrong, or has been revoked.");
}

$("#sign-in").onsubmit = (event) => {
  event.preventDefault();
  // A header can hold only some characters, and a true token needs no escaping.
  sessionStorage.setItem("token", encodeURIComponent($("#sign-in input").value.trim()));
  $("#sign-in input").value = "";
  refused = null;
};
