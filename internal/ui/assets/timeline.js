// The timeline of one volume. The URL fragment holds the volume and the interval, in Unix milliseconds.

import { drawChart } from "./chart.js";
import { createBadge, createElement, createNote, fetchJSON, formatDuration, formatTime, getElement, renderTable } from "./common.js";

const minIntervalMilliseconds = 1000;

let pendingRequest;
// current is the displayed response.
let current;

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

function fetchTimeline({ volume, from, to }, signal) {
  const request = { name: volume, from: from && new Date(Number(from)), to: to && new Date(Number(to)) };
  return fetchJSON(`history?${new URLSearchParams({ request: JSON.stringify(request) })}`, signal);
}

function createFinding(finding) {
  const zoomButton = createElement("button", { class: "trailing" }, "Zoom in");
  zoomButton.onclick = () => selectAround(finding.start_time, finding.end_time);
  const element = createElement("div", { class: `finding ${finding.kind}` },
    createElement("div", { class: "toolbar" }, createBadge(finding.kind.replace("-", " "), finding.kind),
      createElement("strong", {}, formatTime(finding.start_time)), createNote(`until ${formatTime(finding.end_time)}`), zoomButton),
    createElement("p", {}, finding.description), createElement("code", {}, finding.restore_command));
  if (finding.fallback_command) {
    element.append(createElement("p", { class: "note" }, "If files are missing or empty there, go back past the kernel's writeback delay:"),
      createElement("code", {}, finding.fallback_command));
  }
  return element;
}

function renderTimeline() {
  getElement("timeline-content").hidden = getElement("timeline-range").hidden = getElement("zoom-out").disabled = !current;
  if (!current) return;
  const { history, findings, omitted_finding_count: omittedCount } = current;
  getElement("timeline-range").textContent =
    `${formatTime(history.from)} to ${formatTime(history.to)} · ${formatDuration(parseFloat(history.step))} per bar`;
  drawChart(history, findings, selectInterval);
  getElement("findings").replaceChildren(...findings.map(createFinding));
  if (!findings.length) getElement("findings").append(createNote("No findings in this interval."));
  if (omittedCount) getElement("findings").append(createNote(`${omittedCount} more findings are omitted; zoom in to see them.`));
  const omission = history.omitted_event_count > 0 ? `; zoom in to see ${history.omitted_event_count} earlier ones` : "";
  getElement("event-count").textContent = `Events (${history.events.length}${omission})`;
  renderTable("events", ["Time", "Event", "Detail"], history.events.map((event) => [event.time, event.kind, event.detail]), "No events");
}

async function loadTimeline() {
  pendingRequest?.abort();
  const { signal } = (pendingRequest = new AbortController());
  const selection = getSelection();
  getElement("timeline").hidden = !selection.volume;
  if (!selection.volume) return;
  if (getElement("timeline-name").textContent !== selection.volume) {
    getElement("timeline-name").textContent = selection.volume;
    current = undefined; // The restore commands of another volume must not stay visible.
    renderTimeline();
    scrollTo(0, 0);
  }
  getElement("timeline-content").ariaBusy = true;
  const [outcome] = await Promise.allSettled([fetchTimeline(selection, signal)]);
  if (signal.aborted) return;
  current = outcome.value;
  getElement("history-error").textContent = outcome.reason?.message ?? "";
  getElement("timeline-content").ariaBusy = false;
  renderTimeline();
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
}
