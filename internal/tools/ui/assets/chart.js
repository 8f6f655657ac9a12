// The SVG chart of a timeline. Coordinates are CSS pixels, and times are Unix milliseconds.

import { createShape, formatBytes, formatShare, formatTime, getElement } from "./common.js";

const plot = { left: 74, top: 26, bottom: 308 };
const minLabelSpacing = 110;
const minDragWidth = 4;
const day = 86400e3;
const tickIntervals = [100, 200, 500, 1e3, 2e3, 5e3, 15e3, 30e3, 60e3, 120e3, 300e3, 900e3, 1800e3, 3600e3, day / 8, day / 4, day / 2];
const usageHint = "Drag across the chart to zoom in; point at a bar for its values.";
// A detach precedes every restore and move of an attached volume.
const eventPriorities = { restore: 2, move: 1, attach: -1, detach: -1 };

let dragStartX;

export const isDragging = () => dragStartX !== undefined;

function createScale(history, right) {
  const [from, to] = [history.from, history.to].map(Date.parse);
  const timePerPixel = Math.max(to - from, 1) / (right - plot.left);
  const clampX = (x) => Math.min(Math.max(x, plot.left), right);
  return {
    from, to, right, timePerPixel,
    getX: (time) => clampX(plot.left + (time - from) / timePerPixel),
    getTime: (x) => from + (clampX(x) - plot.left) * timePerPixel,
  };
}

function convertBuckets(history, scale) {
  const step = 1000 * parseFloat(history.step);
  return history.buckets.map((bucket) => {
    const start = Date.parse(bucket.start_time);
    const end = Math.min(start + step, scale.to);
    const seconds = Math.max(end - start, 1) / 1000;
    return {
      start, end, written: bucket.written_bytes / seconds, incompressible: bucket.incompressible_bytes / seconds,
      overwritten: bucket.overwritten_share, stored: Math.min(bucket.stored_bytes / Math.max(bucket.written_bytes, 1), 1),
      zeroedBytes: bucket.zeroed_bytes,
    };
  });
}

const createVerticalLine = (x, className) => createShape("line", { class: className, x1: x, x2: x, y1: plot.top, y2: plot.bottom });

const createHighlight = (x1, x2, className) => createShape("rect", {
  class: `highlight ${className}`, x: Math.min(x1, x2), width: Math.abs(x2 - x1), y: plot.top, height: plot.bottom - plot.top,
});

// createTrack draws one series of bars for each key of labels, which is a field of a bar and a CSS class.
function createTrack(scale, bars, { labels, top, height, maximum, maximumLabel }) {
  const track = createShape("g", {}, createShape("text", { x: plot.left + 6, y: top - 7 },
    ...Object.entries(labels).map(([field, label], index) => createShape("tspan", { class: field, dx: index && 14 }, `■ ${label}`))));
  for (const [y, label] of [[top, maximumLabel], [top + height, "0"]]) {
    track.append(createShape("line", { x1: plot.left, x2: scale.right, y1: y, y2: y }),
      createShape("text", { x: plot.left - 8, y: y + 4, "text-anchor": "end" }, label));
  }
  for (const field of Object.keys(labels)) {
    for (const bar of bars.filter((candidate) => candidate[field] > 0)) {
      const x = scale.getX(bar.start);
      const barHeight = Math.max(height * bar[field] / maximum, 1);
      track.append(createShape("rect", {
        class: field, x, width: Math.max(scale.getX(bar.end) - x - 1, 1), y: top + height - barHeight, height: barHeight,
      }));
    }
  }
  return track;
}

function createTimeAxis(scale) {
  const minInterval = minLabelSpacing * scale.timePerPixel;
  const interval = tickIntervals.find((candidate) => candidate >= minInterval) ?? Math.ceil(minInterval / day) * day;
  const axis = createShape("g", {});
  for (let time = Math.ceil(scale.from / interval) * interval; time < scale.to - minInterval / 3; time += interval) {
    const text = new Date(time).toISOString();
    const label = time % day === 0 ? text.slice(0, 10) : text.slice(11, interval < 1e3 ? 21 : 19);
    axis.append(createVerticalLine(scale.getX(time), "tick"),
      createShape("text", { x: scale.getX(time), y: plot.bottom + 16, "text-anchor": "middle" }, label));
  }
  return axis;
}

// createEventMarkers labels an event only where the label overlaps none of the same or a higher priority.
function createEventMarkers(scale, events) {
  const labelWidth = minLabelSpacing / 1.5;
  const labelPositions = [];
  const getPriority = (event) => eventPriorities[event.kind] ?? 0;
  return events.toSorted((a, b) => getPriority(b) - getPriority(a)).map((event) => {
    const x = scale.getX(Date.parse(event.time));
    const marker = createShape("g", {}, createShape("title", {}, `${event.time} ${event.kind} ${event.detail}`), createVerticalLine(x, "event"));
    const labelX = Math.min(x, scale.right - labelWidth / 2);
    if (labelPositions.every((position) => Math.abs(position - labelX) >= labelWidth)) {
      marker.append(createShape("text", { class: "event-label", x: labelX, y: plot.top - 5, "text-anchor": "middle" }, event.kind));
      labelPositions.push(labelX);
    }
    return marker;
  });
}

const describeBar = (bar) => [
  formatTime(bar.start), `${formatBytes(bar.written)}/s written`, `${formatBytes(bar.incompressible)}/s incompressible`,
  `${formatShare(bar.overwritten)} overwritten`, `${formatShare(bar.stored)} after compression`, `${formatBytes(bar.zeroedBytes)} zeroed`,
].join(" · ");

function addPointerHandlers(chart, scale, bars, selectInterval) {
  const selection = chart.appendChild(createShape("g", {}));
  const getPointerX = (event) => event.clientX - chart.getBoundingClientRect().left;
  chart.onpointerdown = (event) => {
    if (event.button !== 0) return;
    dragStartX = getPointerX(event);
    chart.setPointerCapture(event.pointerId);
  };
  chart.onpointermove = (event) => {
    const x = getPointerX(event);
    getElement("readout").textContent = describeBar(bars.findLast((bar) => bar.start <= scale.getTime(x)));
    if (dragStartX !== undefined) selection.replaceChildren(createHighlight(dragStartX, x, "written"));
  };
  chart.onpointerup = (event) => {
    const x = getPointerX(event);
    if (dragStartX === undefined || Math.abs(x - dragStartX) < minDragWidth) return;
    selectInterval(scale.getTime(Math.min(x, dragStartX)), scale.getTime(Math.max(x, dragStartX)));
  };
  chart.onlostpointercapture = () => {
    dragStartX = undefined;
    selection.replaceChildren();
  };
  chart.onpointerleave = () => (getElement("readout").textContent = usageHint);
}

// drawChart replaces the chart. A drag across it calls selectInterval(from, to).
export function drawChart(history, findings, selectInterval) {
  const chart = getElement("chart");
  const scale = createScale(history, chart.clientWidth);
  const bars = convertBuckets(history, scale);
  const peakRate = Math.max(1, ...bars.map((bar) => bar.written));
  const shareTrack = { height: 40, maximum: 1, maximumLabel: "100%" };
  chart.replaceChildren(
    createTimeAxis(scale),
    ...findings.filter((finding) => Date.parse(finding.start_time) < scale.to && Date.parse(finding.end_time) >= scale.from).flatMap((finding) => {
      const [x1, x2] = [finding.start_time, finding.end_time].map((time) => scale.getX(Date.parse(time)));
      return [createHighlight(x1, x2, finding.kind), createVerticalLine(x1, finding.kind)];
    }),
    createTrack(scale, bars, {
      labels: { written: "Write rate", incompressible: "Incompressible" },
      top: 48, height: 120, maximum: peakRate, maximumLabel: `${formatBytes(peakRate)}/s`,
    }),
    createTrack(scale, bars, { ...shareTrack, labels: { overwritten: "Overwritten share" }, top: 198 }),
    createTrack(scale, bars, { ...shareTrack, labels: { stored: "Size after compression" }, top: 268 }),
    ...createEventMarkers(scale, history.events));
  addPointerHandlers(chart, scale, bars, selectInterval);
  getElement("readout").textContent = usageHint;
}
