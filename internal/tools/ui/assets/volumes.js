// The volume list. A node applies the label selector; the page matches names, sorts and pages.

import {
  createBadge, createElement, createNote, formatBytes, formatCount, formatDuration, getElement, renderTable, repeatWhileVisible, runQuery,
} from "./common.js";

const pageSize = 12;
const typingDelayMilliseconds = 250;
const sortHeadings = { name: "Name", size_bytes: "Size", live_bytes: "Live", history_bytes: "History", written_bytes_per_second: "Writes" };

// volumes is undefined until the first response.
let volumes;
let encryptedNames = new Set();
let pageIndex = 0;
let sortField = "name";
let requestedSelector = "";
let pendingRequest;
let typingTimer;

// parseFilter treats the words with "=" or "," as a selector, and the others as search terms.
function parseFilter() {
  const words = getElement("filter").value.replace(/\s*(!?=|,)\s*/g, "$1").split(/\s+/);
  const isSelector = (word) => /[=,]/.test(word);
  return { selector: words.filter(isSelector).join(","), terms: words.filter((word) => !isSelector(word)) };
}

const matchesTerm = (volume, term) =>
  [volume.name, volume.attached_node, ...Object.values(volume.labels)].join(" ").toLowerCase().includes(term.toLowerCase()) || Object.hasOwn(volume.labels, term);

function createSortButton([field, heading]) {
  const button = createElement("button", { "data-sort": field, "aria-pressed": field === sortField }, heading);
  button.onclick = () => {
    sortField = field;
    renderPage(0);
  };
  return button;
}

const createRow = (volume) => [
  createElement("span", {}, createElement("a", { href: `#${new URLSearchParams({ volume: volume.name })}` }, volume.name),
    ...(encryptedNames.has(volume.name) ? [" ", createBadge("possible encryption", "danger")] : [])),
  ...[volume.size_bytes, volume.live_bytes, volume.history_bytes].map(formatBytes), `${formatBytes(volume.written_bytes_per_second)}/s`,
  volume.attached_node || createNote("detached"), volume.hold ? createBadge("hold", "warning") : formatDuration(parseFloat(volume.retention)),
  createNote(Object.entries(volume.labels).map((label) => label.join("=")).join(" ")),
];

function renderPage(requestedIndex) {
  if (!volumes) return;
  const { terms } = parseFilter();
  const matches = volumes.filter((volume) => terms.every((term) => matchesTerm(volume, term)));
  const getSortKey = (volume) => (sortField === "name" ? encryptedNames.has(volume.name) : volume[sortField]);
  matches.sort((a, b) => getSortKey(b) - getSortKey(a));
  const lastPageIndex = Math.max(Math.ceil(matches.length / pageSize) - 1, 0);
  pageIndex = Math.min(requestedIndex, lastPageIndex);
  const offset = pageIndex * pageSize;
  const page = matches.slice(offset, offset + pageSize);
  getElement("volume-count").textContent = page.length ? `${offset + 1}–${offset + page.length} of ${formatCount(matches.length)}` : "";
  getElement("previous-page").disabled = pageIndex === 0;
  getElement("next-page").disabled = pageIndex === lastPageIndex;
  renderTable("volumes", [...Object.entries(sortHeadings).map(createSortButton), "Node", "Retention", "Labels"], page.map(createRow), "No matching volumes");
}

function loadVolumes() {
  pendingRequest?.abort();
  pendingRequest = new AbortController();
  requestedSelector = parseFilter().selector;
  const renderResult = (response) => {
    volumes = response.volumes;
    renderPage(pageIndex);
  };
  return runQuery("volumes", { parameters: { selector: requestedSelector }, signal: pendingRequest.signal, renderResult });
}

// markEncryptedVolumes gives the named volumes a badge, and puts them first in the order by name.
export function markEncryptedVolumes(names) {
  if (names.join() === [...encryptedNames].join()) return;
  encryptedNames = new Set(names);
  renderPage(pageIndex);
}

export function startVolumeList() {
  getElement("filter").oninput = () => {
    clearTimeout(typingTimer);
    if (parseFilter().selector !== requestedSelector) typingTimer = setTimeout(loadVolumes, typingDelayMilliseconds);
    renderPage(0);
  };
  getElement("previous-page").onclick = () => renderPage(pageIndex - 1);
  getElement("next-page").onclick = () => renderPage(pageIndex + 1);
  repeatWhileVisible(15, loadVolumes);
}
