// The banner that marks the page as out of date.

import { createElement, getElement, renderInto, showMessage } from "./dom.js";
import { formatTime } from "./format.js";

let coordinatorUrls = {};
let lastUpdateMillis;

export function recordCoordinatorUrls(cluster) {
  coordinatorUrls = cluster.coordinator_urls;
}

export function markCurrent() {
  lastUpdateMillis = Date.now();
  showMessage("connection-error", "");
}

/** `fragment` selects the run on the other coordinators. */
export function markOutOfDate(cause, fragment) {
  const links = Object.entries(coordinatorUrls)
    .filter(([, url]) => new URL(url).origin !== location.origin)
    .sort()
    .map(([name, url]) => Object.assign(createElement("a", "", name), { href: `${url}/${fragment}` }));
  const sentences = [
    `This page is out of date (${cause}).`,
    lastUpdateMillis && `Last update: ${formatTime(lastUpdateMillis)}.`,
    "Retrying.",
    links.length > 0 && "Other coordinators:",
  ];
  renderInto("connection-error", createElement("span", "", sentences.filter(Boolean).join(" ")), ...links);
  getElement("connection-error").hidden = false;
}
