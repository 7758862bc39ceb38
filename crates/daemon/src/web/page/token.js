// The page's token. It lasts as long as the tab, and goes only into the header of each request.

import { $, fill } from "./common.js";

/** The token that shore last answered with 401. The page then asks with none, which may be enough to look. */
let refused = null;
/** Whether the person has asked for the form. */
let wantsForm = false;

/** A token can come after the address's `#`, which a browser never sends. It is then taken out of sight. */
function token() {
  if (location.hash) {
    signIn(location.hash.slice(1));
    history.replaceState(null, "", location.pathname + location.search);
  }
  return sessionStorage.getItem("token");
}

function signIn(token) {
  sessionStorage.setItem("token", token);
  [refused, wantsForm] = [null, false];
}

const wasRefused = () => refused !== null && token() === refused;
export const credentials = () => (token() && !wasRefused() ? { Authorization: `Bearer ${token()}` } : {});
/** Whether the token has a name of its own, so that the page need not ask for one. */
export const isNamed = () => token()?.startsWith("driftnet-token-");

/** Why the token does not work, or nothing if it does. */
export function refusalOfToken() {
  if (!wasRefused()) return "";
  const isFromAnAddress = /^[0-9a-f]{64}$/.test(refused);
  return isFromAnAddress ? "Shore has restarted since this address was printed." : "That token is wrong, or has been revoked.";
}

export function noteRefusal({ Authorization }) {
  refused = Authorization.slice("Bearer ".length);
}

/** Shows the form for a token in place of the fleet, or the other way round. */
export function askForToken(isNeeded) {
  const isLocked = isNeeded || wantsForm;
  document.body.classList.toggle("locked", isLocked);
  $("#sign-in").hidden = !isLocked;
  $("#account").hidden = isLocked;
  fill($("#account"), credentials().Authorization ? "Sign out" : "Sign in");
  fill($("#sign-in .trouble"), refusalOfToken());
}

$("#account").onclick = () => {
  sessionStorage.removeItem("token");
  wantsForm = true;
  askForToken(true);
};

$("#sign-in").onsubmit = (event) => {
  event.preventDefault();
  // A header can hold only some characters, and a true token needs no escaping.
  signIn(encodeURIComponent($("#sign-in input").value.trim()));
  $("#sign-in input").value = "";
};
