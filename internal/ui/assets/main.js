// The cluster status, the volume list and the moves.

import {
  createBadge, createElement, createNote, fetchJSON, formatBytes, formatCount, formatDuration, formatShare, getElement, renderTable,
} from "./common.js";
import { startTimeline } from "./timeline.js";

const pageSize = 12;
let volumes = [];
let pageIndex = 0;

function renderHealth(text, className) {
  Object.assign(getElement("health"), { textContent: text, className: `badge ${className}` });
}

function renderStatus(status) {
  getElement("cluster-name").textContent = `/ ${status.cluster}`;
  if (status.healthy) renderHealth("healthy", "success");
  else renderHealth("not healthy", "danger");
  const isUp = (node) => node.state === "up";
  const totals = {
    "Nodes up": `${status.nodes.filter(isUp).length} of ${status.nodes.length}`,
    "Volumes": status.catalog_available ? formatCount(status.volume_count) : "unknown",
    "Logical size": status.catalog_available ? formatBytes(status.logical_bytes) : "unknown",
    "Unique data": formatBytes(status.unique_bytes),
    "On disk": formatBytes(status.physical_bytes),
  };
  getElement("totals").replaceChildren(...Object.entries(totals).map(([name, value]) =>
    createElement("div", {}, createElement("dt", {}, name), createElement("dd", {}, value))));
  const waits = status.waiting_recoveries.map((wait) => `The recovery of ${wait.subject} waits for ${wait.waiting_for.join(", ")}`);
  getElement("problems").replaceChildren(
    ...[...status.problems, ...waits].map((text) => createElement("li", { class: "danger" }, text)),
    ...status.warnings.map((text) => createElement("li", { class: "warning" }, text)));
  renderTable("nodes", ["Name", "State", "Zone", "Attached", "Disk"], status.nodes.toSorted((a, b) => isUp(a) - isUp(b)).map((node) => [
    node.name, createBadge(node.state, isUp(node) ? "success" : "danger"), node.zone, formatCount(node.attached_volume_count),
    node.capacity_bytes > 0 ? `${formatBytes(node.physical_bytes)} of ${formatBytes(node.capacity_bytes)}` : "",
  ]), "No nodes");
}

const createVolumeLink = (name) => createElement("a", { href: `#${new URLSearchParams({ volume: name })}` }, name);

function setVolumes(response) {
  volumes = response.volumes.map((volume) => {
    const labelText = Object.entries(volume.labels).map((label) => label.join("=")).join(" ");
    return { ...volume, labelText, searchText: `${volume.name} ${volume.attached_node} ${labelText}`.toLowerCase() };
  });
  renderVolumePage(pageIndex);
}

function renderVolumePage(requestedIndex) {
  const terms = getElement("filter").value.toLowerCase().split(/\s+/);
  const matches = volumes.filter((volume) => terms.every((term) => volume.searchText.includes(term)));
  const lastPageIndex = Math.max(Math.ceil(matches.length / pageSize) - 1, 0);
  pageIndex = Math.min(requestedIndex, lastPageIndex);
  const offset = pageIndex * pageSize;
  const page = matches.slice(offset, offset + pageSize);
  getElement("volume-count").textContent = page.length ? `${offset + 1}–${offset + page.length} of ${formatCount(matches.length)}` : "";
  getElement("previous-page").disabled = pageIndex === 0;
  getElement("next-page").disabled = pageIndex === lastPageIndex;
  renderTable("volumes", ["Name", "Size", "Node", "Retention", "Labels"], page.map((volume) => [
    createVolumeLink(volume.name), formatBytes(volume.size_bytes), volume.attached_node || createNote("detached"),
    volume.hold ? createBadge("hold", "warning") : formatDuration(parseFloat(volume.retention)), createNote(volume.labelText),
  ]), "No matching volumes");
}

function renderMoves({ moves }) {
  renderTable("moves", ["Volume", "Peer", "State", "Progress", "Rate", "Left"], moves.map((move) => [
    move.volume, `${move.direction === "outgoing" ? "to" : "from"} ${move.peer}`,
    createElement("div", {}, move.state, createElement("div", { class: "error" }, move.problem)),
    createElement("span", {}, createElement("progress", { value: move.completed_fraction }), ` ${formatShare(move.completed_fraction)}`),
    `${formatBytes(move.bytes_per_second)}/s`, move.remaining_time ? formatDuration(parseFloat(move.remaining_time)) : "",
  ]), "No move is in progress");
}

// pollQuery renders the result of a query every intervalSeconds while the page is visible.
async function pollQuery(name, intervalSeconds, renderResult, handleError) {
  for (;;) {
    try {
      renderResult(await fetchJSON(name));
      getElement(`${name}-error`).textContent = "";
    } catch (error) {
      getElement(`${name}-error`).textContent = `Cannot update the ${name}: ${error.message}`;
      handleError?.();
    }
    // A hidden page gets no animation frames.
    await new Promise((resolve) => setTimeout(() => requestAnimationFrame(resolve), 1000 * intervalSeconds));
  }
}

getElement("filter").oninput = () => renderVolumePage(0);
getElement("previous-page").onclick = () => renderVolumePage(pageIndex - 1);
getElement("next-page").onclick = () => renderVolumePage(pageIndex + 1);
pollQuery("status", 5, renderStatus, () => renderHealth("unreachable", "danger"));
pollQuery("volumes", 30, setVolumes);
pollQuery("moves", 2, renderMoves);
startTimeline();
