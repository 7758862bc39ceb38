// The order that pauses deliveries, caps them or gives them all the air. It is confirmed as any other is.

import { $, el, fill } from "./common.js";
import { confirmFirst } from "./orders.js";

const form = $("#air");
const [choice, length] = form.querySelectorAll("select");
let offers = [];

const needsALength = () => offers[choice.selectedIndex]?.allowance !== "usual";

export function showAirOffers({ air_offers }) {
  offers = air_offers;
  fill(choice, offers.map(({ label }) => el("option", label)));
  form.hidden = offers.length === 0;
}

export function withdrawAirOffers() {
  form.hidden = true;
}

choice.onchange = () => (length.hidden = !needsALength());
form.onsubmit = (event) => {
  event.preventDefault();
  const offer = offers[choice.selectedIndex];
  const [secs, time] = needsALength() ? [Number(length.value), ` ${length.selectedOptions[0].text}`] : [0, ""];
  const order = { Air: { allowance: offer.allowance, length: { secs, nanos: 0 } } };
  confirmFirst({ ...offer, question: `${offer.label}${time}?`, order });
};
