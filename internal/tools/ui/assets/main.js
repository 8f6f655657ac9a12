// The list of clusters, the status of the selected one, and its moves.

import {
  createBadge, createElement, createNote, DisconnectedError, fetchJSON, formatBytes, formatCount, formatDuration, formatShare, formatTime,
  getElement, renderTable, repeatWhileVisible, runQuery, selectedCluster,
} from "./common.js";
import { startTimeline } from "./timeline.js";
import { markEncryptedVolumes, startVolumeList } from "./volumes.js";

// lastNodes are the nodes of the last status.
let lastNodes = [];

// describeHealth returns the text and class of a badge for a status, or for the error of its query.
function describeHealth(status) {
  if (status instanceof Error) return status instanceof DisconnectedError ? ["unknown", "warning"] : ["unreachable", "danger"];
  const health = status.healthy ? "healthy" : "not healthy";
  if (status.possibly_encrypted_volumes.length) return [`possible encryption · ${health}`, "danger"];
  return [health, status.healthy ? "success" : "danger"];
}

function renderHealth(badge, status) {
  const [text, className] = describeHealth(status);
  Object.assign(badge, { textContent: text, className: `badge ${className}` });
}

// formatDiskBytes accepts the status of a cluster or a node.
const formatDiskBytes = (status) => formatBytes(Number(status.physical_bytes) + Number(status.log_bytes));

const renderNodes = (rows) => renderTable("nodes", ["Name", "State", "Zone", "Attached", "Disk"], rows, "No nodes");

function renderStatus(status) {
  renderHealth(getElement("health"), status);
  markEncryptedVolumes(status.possibly_encrypted_volumes);
  const isUp = (node) => node.state === "up";
  const totals = {
    "Nodes up": `${status.nodes.filter(isUp).length} of ${status.nodes.length}`,
    "Volumes": status.catalog_available ? formatCount(status.volume_count) : "unknown",
    "Logical size": status.catalog_available ? formatBytes(status.logical_bytes) : "unknown",
    "Unique data": formatBytes(status.unique_bytes),
    "On disk": formatDiskBytes(status),
  };
  if (status.standby_count > 0) {
    totals["Standbys"] = formatCount(status.standby_count);
    totals["Largest standby lag"] = status.max_standby_lag_seconds > 0 ? formatDuration(status.max_standby_lag_seconds) : "none";
  }
  getElement("totals").replaceChildren(...Object.entries(totals).map(([name, value]) =>
    createElement("div", {}, createElement("dt", {}, name), createElement("dd", {}, value))));
  const waits = status.waiting_recoveries.map((wait) => `The recovery of ${wait.subject} waits for ${wait.waiting_for.join(", ")}`);
  getElement("problems").replaceChildren(
    ...[...status.problems, ...waits].map((text) => createElement("li", { class: "danger" }, text)),
    ...status.warnings.map((text) => createElement("li", { class: "warning" }, text)));
  lastNodes = status.nodes;
  // Only a node that has answered has a version. The attachments of the others come from the catalog.
  renderNodes(status.nodes.toSorted((a, b) => isUp(a) - isUp(b)).map((node) => [
    node.name, createBadge(node.state, isUp(node) ? "success" : "danger"), node.zone,
    node.version || status.catalog_available ? formatCount(node.attached_volume_count) : createNote("unknown"),
    node.capacity_bytes > 0 ? `${formatDiskBytes(node)} of ${formatBytes(node.capacity_bytes)}` : "",
  ]));
}

function clearStatus(error) {
  renderHealth(getElement("health"), error);
  getElement("totals").replaceChildren();
  getElement("problems").replaceChildren();
  renderNodes(lastNodes.map((node) => [node.name, createBadge("unknown", "warning"), node.zone, "", ""]));
}

function createMoveRow(move) {
  const state = move.ended_time ? createBadge(move.state, move.state === "completed" ? "success" : "danger") : move.state;
  const progress = move.ended_time ? [createNote(`ended ${formatTime(move.ended_time)}`), "", ""] : [
    createElement("span", {}, createElement("progress", { value: move.completed_fraction }), ` ${formatShare(move.completed_fraction)}`),
    `${formatBytes(move.bytes_per_second)}/s`, move.remaining_time ? formatDuration(parseFloat(move.remaining_time)) : "",
  ];
  return [
    move.volume, `${move.direction === "outgoing" ? "to" : "from"} ${move.peer}`,
    createElement("div", {}, state, createElement("div", { class: "error" }, move.problem)), ...progress,
  ];
}

function renderMoves({ moves }) {
  const ordered = [...moves.filter((move) => !move.ended_time), ...moves.filter((move) => move.ended_time).reverse()];
  renderTable("moves", ["Volume", "Peer", "State", "Progress", "Rate", "Left"], ordered.map(createMoveRow), "No moves");
}

function createClusterLink(name) {
  const badge = createBadge("connecting", "");
  repeatWhileVisible(5, async () => renderHealth(badge, await fetchJSON("status", { cluster: name }).catch((error) => error)));
  return createElement("a", { href: `?${new URLSearchParams({ cluster: name })}` }, `${name} `, badge);
}

function renderClusters(names) {
  const selected = selectedCluster || names[0];
  getElement("cluster-name").textContent = `/ ${selected}`;
  getElement("clusters").replaceChildren(...names.filter((name) => name !== selected).map(createClusterLink));
}

repeatWhileVisible(5, () => runQuery("status", { renderResult: renderStatus, handleError: clearStatus }));
repeatWhileVisible(3, () => runQuery("moves", { renderResult: renderMoves }));
startVolumeList();
startTimeline();
renderClusters(await fetchJSON("clusters"));
