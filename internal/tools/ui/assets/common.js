// DOM, request and formatting functions. Strings enter the document only as text nodes and attribute values.

export const getElement = (id) => document.getElementById(id);

function fillElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

export const createElement = (tag, attributes, ...children) => fillElement(document.createElement(tag), attributes, children);

export const createShape = (tag, attributes, ...children) =>
  fillElement(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);

export const createBadge = (text, className) => createElement("span", { class: `badge ${className}` }, text);

export const createNote = (text) => createElement("span", { class: "note" }, text);

export function renderTable(id, headings, rows, emptyText) {
  const createRow = (tag, cells) => createElement("tr", {}, ...cells.map((cell) => createElement(tag, {}, cell)));
  getElement(id).replaceChildren(createRow("th", rows.length ? headings : [emptyText]), ...rows.map((row) => createRow("td", row)));
}

// selectedCluster is empty for the first cluster.
export const selectedCluster = new URLSearchParams(location.search).get("cluster") ?? "";

// DisconnectedError means that the page's own server has not answered, which says nothing about a cluster.
export class DisconnectedError extends Error {
  message = "varve ui has ended or cannot be reached. Start it again, and open the URL that it prints.";
}

export const createVolumeLink = (cluster, volume, ...children) =>
  createElement("a", { href: `?${new URLSearchParams({ cluster })}#${new URLSearchParams({ volume })}` }, ...children);

export async function fetchJSON(name, parameters, signal) {
  const response = await fetch(`api/${name}?${new URLSearchParams({ cluster: selectedCluster, ...parameters })}`, { signal }).catch(() => undefined);
  if (!response?.headers.has("Varve-Query")) throw new DisconnectedError();
  if (!response.ok) throw new Error(await response.text());
  return response.json();
}

// runQuery renders the result of a query, or shows its error in the element NAME-error.
export async function runQuery(name, { parameters, signal, renderResult, handleError }) {
  const [{ value, reason }] = await Promise.allSettled([fetchJSON(name, parameters, signal)]);
  if (signal?.aborted) return;
  getElement(`${name}-error`).textContent = reason ? `Cannot update the ${name}: ${reason.message}` : "";
  if (reason) handleError?.(reason);
  else renderResult(value);
}

export async function repeatWhileVisible(intervalSeconds, action) {
  for (;;) {
    await action().catch(reportError);
    // A hidden page gets no animation frames.
    await new Promise((resolve) => setTimeout(() => requestAnimationFrame(resolve), 1000 * intervalSeconds));
  }
}

// formatBytes accepts a number, or a 64-bit integer of the API, which JSON holds as a string.
export function formatBytes(count) {
  const exponent = Math.floor(Math.log2(Math.max(count, 1)) / 10);
  const value = count / 1024 ** exponent;
  return `${value.toFixed(exponent && value < 10 ? 1 : 0)}\u00a0${["B", "KiB", "MiB", "GiB", "TiB", "PiB", "EiB"][exponent]}`;
}

export function formatDuration(seconds) {
  const [unitSeconds, unit] = [[86400, "d"], [3600, "h"], [60, "min"], [1, "s"]].find(([size]) => seconds >= size) ?? [0.001, "ms"];
  return `${Number((seconds / unitSeconds).toFixed(1))}\u00a0${unit}`;
}

export const formatCount = (count) => Number(count).toLocaleString("en");

export const formatShare = (share) => `${Math.round(100 * share)}%`;

export const formatTime = (time) => new Date(time).toISOString().slice(0, 19).replace("T", " ");
