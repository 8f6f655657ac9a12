// The timeline of one volume. The URL fragment holds the volume and the interval, in Unix milliseconds.

import { drawChart, isDragging } from "./chart.js";
import {
  createBadge, createElement, createNote, createVolumeLink, formatDuration, formatTime, getElement, renderTable, repeatWhileVisible, runQuery,
} from "./common.js";

const minIntervalMilliseconds = 1000;

let pendingRequest;
// current is the displayed response.
let current;
// renderedFindings is the JSON of the displayed findings.
let renderedFindings;

const getSelection = () => Object.fromEntries(new URLSearchParams(location.hash.slice(1)));

function selectInterval(from, to) {
  const padding = Math.max(minIntervalMilliseconds - (to - from), 0) / 2;
  location.hash = new URLSearchParams({ volume: getSelection().volume, from: Math.floor(from - padding), to: Math.ceil(to + padding) });
}

// selectAround selects the interval between two RFC 3339 times, extended by its length on both sides.
function selectAround(startTime, endTime) {
  const [from, to] = [startTime, endTime].map(Date.parse);
  selectInterval(2 * from - to, 2 * to - from);
}

// selectUntilPresent loads the timeline even if the fragment stays the same.
function selectUntilPresent(parameters) {
  window.history.pushState(null, "", `#${new URLSearchParams({ volume: getSelection().volume, ...parameters })}`);
  loadTimeline();
}

function createCommand(command) {
  const code = createElement("code", {}, command);
  const button = createElement("button", {}, "Copy");
  button.onclick = async () => {
    await navigator.clipboard.writeText(command);
    button.textContent = "Copied";
  };
  button.onblur = () => (button.textContent = "Copy");
  return createElement("div", { class: "command" }, code, button);
}

function createFinding(finding) {
  const zoomButton = createElement("button", { class: "trailing" }, "Zoom in");
  zoomButton.onclick = () => selectAround(finding.start_time, finding.end_time);
  const element = createElement("div", { class: `finding ${finding.kind}` },
    createElement("div", { class: "toolbar" }, createBadge(finding.kind.replace("-", " "), finding.kind),
      createElement("strong", {}, formatTime(finding.start_time)), createNote(`until ${formatTime(finding.end_time)}`), zoomButton),
    createElement("p", {}, finding.description));
  if (finding.restored) {
    element.append(createBadge("already restored", "success"), createNote(` at ${formatTime(finding.reverted_time)}`));
    return element;
  }
  element.append(createCommand(finding.restore_command));
  if (finding.fallback_command) {
    element.append(createElement("p", { class: "note" }, "If files are missing or empty there, go back past the kernel's writeback delay:"),
      createCommand(finding.fallback_command));
  }
  return element;
}

// renderFindings leaves unchanged findings in place, so that a refresh keeps the focus and the selected text.
function renderFindings(findings, omittedCount) {
  const text = JSON.stringify([findings, omittedCount]);
  if (text === renderedFindings) return;
  renderedFindings = text;
  getElement("findings").replaceChildren(...findings.map(createFinding));
  if (!findings.length) getElement("findings").append(createNote("No findings in the retained history."));
  if (omittedCount) getElement("findings").append(createNote(`${omittedCount} less severe findings are omitted.`));
}

function renderTimeline() {
  getElement("timeline-content").hidden = getElement("timeline-range").hidden = getElement("zoom-out").disabled = !current;
  if (!current) return;
  const { history, findings, omitted_finding_count: omittedCount } = current;
  getElement("timeline-range").textContent =
    `${formatTime(history.from)} to ${formatTime(history.to)} · ${formatDuration(parseFloat(history.step))} per bar`;
  if (!isDragging()) drawChart(history, findings, selectInterval);
  renderFindings(findings, omittedCount);
  const omission = history.omitted_event_count > 0 ? `; zoom in to see ${history.omitted_event_count} earlier ones` : "";
  getElement("event-count").textContent = `Events (${history.events.length}${omission})`;
  renderTable("events", ["Time", "Event", "Detail"], history.events.map((event) => [event.time, event.kind, event.detail]), "No events");
}

function setLoading(isLoading) {
  getElement("timeline-content").ariaBusy = isLoading;
  getElement("timeline-loading").hidden = !isLoading;
}

// setTimeline shows the history in response, or the move with which the volume has left. Without a response, it shows neither.
function setTimeline(response) {
  const move = response?.departure;
  getElement("departure").replaceChildren(...(move ? [
    `This volume moved to cluster ${move.peer} at ${formatTime(move.imported_time)}. `, createVolumeLink(move.peer, move.volume, "Open its history there"),
  ] : []));
  current = move ? undefined : response;
  setLoading(false);
  renderTimeline();
}

async function fetchTimeline() {
  pendingRequest?.abort();
  pendingRequest = new AbortController();
  const { volume, from, to } = getSelection();
  if (!volume) return;
  const request = JSON.stringify({ name: volume, from: from && new Date(Number(from)), to: to && new Date(Number(to)) });
  await runQuery("history", { parameters: { request }, signal: pendingRequest.signal, renderResult: setTimeline, handleError: () => setTimeline() });
}

function loadTimeline() {
  const { volume = "" } = getSelection();
  getElement("timeline").hidden = !volume;
  if (getElement("timeline-name").textContent !== volume) {
    getElement("timeline-name").textContent = volume;
    setTimeline(undefined); // The restore commands of another volume must not stay visible.
    scrollTo(0, 0);
  }
  setLoading(true);
  fetchTimeline();
}

async function refreshTimeline() {
  if (getElement("timeline-content").ariaBusy !== "true") await fetchTimeline();
}

export function startTimeline() {
  getElement("zoom-out").onclick = () => selectAround(current.history.from, current.history.to);
  getElement("zoom-all").onclick = () => selectUntilPresent({});
  for (const button of document.querySelectorAll("[data-seconds]")) {
    button.onclick = () => selectUntilPresent({ from: Date.now() - 1000 * button.dataset.seconds });
  }
  addEventListener("hashchange", loadTimeline);
  addEventListener("resize", renderTimeline);
  loadTimeline();
  repeatWhileVisible(5, refreshTimeline);
}
