import { createElement } from "./dom.js";
import { formatNumber, formatTimestamp } from "./format.js";

const plot = { left: 42, right: 6, top: 8, bottom: 102 };
const minimumDragPixels = 5;

/** @param {string} tag @param {Record<string, string | number>} attributes @param {string} [text] @returns {SVGElement} */
function createShape(tag, attributes, text = "") {
  const shape = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) shape.setAttribute(name, String(value));
  shape.textContent = text;
  return shape;
}

/** @param {string} className @param {number} from @param {number} to @returns {SVGElement} */
function createBand(className, from, to) {
  return createShape("rect", { class: className, x: Math.min(from, to), width: Math.abs(to - from), y: plot.top, height: plot.bottom - plot.top });
}

/** @param {SVGElement} svg @param {ChartOptions} options */
function drawChart(svg, { start, end, series, uncoveredFrom, onset }) {
  const right = svg.clientWidth - plot.right;
  const values = series.flatMap(({ points }) => points.map(([, value]) => value ?? 0));
  const low = values.reduce((a, b) => Math.min(a, b), 0);
  const maximum = values.reduce((a, b) => Math.max(a, b), 0) || 1;
  const magnitude = 10 ** Math.floor(Math.log10(maximum));
  const high = magnitude * Math.ceil(maximum / magnitude);
  /** @param {number} time */
  const getX = (time) => plot.left + Math.min(1, Math.max(0, (time - start) / (end - start))) * (right - plot.left);
  /** @param {number} value */
  const getY = (value) => plot.bottom - ((value - low) / (high - low)) * (plot.bottom - plot.top);
  svg.replaceChildren();
  for (const [fraction, anchor] of /** @type {const} */ ([[0, "start"], [0.5, "middle"], [1, "end"]])) {
    const value = low + fraction * (high - low);
    const time = start + fraction * (end - start);
    const timeLabel = end - start > 86_400_000 ? formatTimestamp(time).slice(5, 16).replace("T", " ") : formatTimestamp(time).slice(11, 19);
    svg.append(
      createShape("line", { class: "gridline", x1: plot.left, x2: right, y1: getY(value), y2: getY(value) }),
      createShape("text", { x: plot.left - 5, y: getY(value) + 3, "text-anchor": "end" }, formatNumber(value)),
      createShape("text", { x: getX(time), y: plot.bottom + 14, "text-anchor": anchor }, timeLabel));
  }
  if (uncoveredFrom !== undefined) {
    svg.append(createBand("uncovered", getX(uncoveredFrom), right), createShape("text", { x: right - 3, y: plot.top + 11, "text-anchor": "end" }, "not covered"));
  }
  if (onset !== undefined) svg.append(createShape("line", { class: "onset", x1: getX(onset), x2: getX(onset), y1: plot.top, y2: plot.bottom }));
  for (const { points, style } of series) {
    // "h0" draws a point that has no neighbour as a dot.
    const commands = points.map(([time, value], index) =>
      value === null ? "" : `${(points[index - 1]?.[1] ?? null) === null ? "M" : "L"}${getX(time).toFixed(1)} ${getY(value).toFixed(1)}h0`);
    svg.append(createShape("path", { class: style, d: commands.join("") }));
  }
}

/** @param {SVGElement} svg @param {ChartOptions} options @param {(start: number, end: number) => void} onSelect */
function enableSelection(svg, { start, end }, onSelect) {
  svg.classList.add("selectable");
  /** @param {PointerEvent} event */
  const getX = (event) => Math.min(svg.clientWidth - plot.right, Math.max(plot.left, event.clientX - svg.getBoundingClientRect().left));
  /** @param {number} x */
  const getTime = (x) => 1000 * Math.round((start + ((x - plot.left) / (svg.clientWidth - plot.right - plot.left)) * (end - start)) / 1000);
  svg.onpointerdown = (down) => {
    const origin = getX(down);
    svg.setPointerCapture(down.pointerId);
    svg.onpointermove = (move) => {
      svg.querySelector(".selection")?.remove();
      svg.append(createBand("selection", origin, getX(move)));
    };
    svg.onpointerup = svg.onpointercancel = (up) => {
      svg.onpointermove = svg.onpointerup = svg.onpointercancel = null;
      svg.querySelector(".selection")?.remove();
      if (up.type === "pointerup" && Math.abs(getX(up) - origin) >= minimumDragPixels) {
        onSelect(getTime(Math.min(origin, getX(up))), getTime(Math.max(origin, getX(up))));
      }
    };
  };
}

/** @param {ChartOptions} options @returns {HTMLElement} */
export function createChart(options) {
  const svg = createShape("svg", { class: "chart", role: "img", "aria-label": options.title });
  new ResizeObserver(() => drawChart(svg, options)).observe(svg);
  if (options.onSelect) enableSelection(svg, options, options.onSelect);
  const legend = options.series.length > 1 && options.series.map(({ label, style }) => createElement("span", { className: style }, label));
  return createElement("figure", {}, createElement("figcaption", {}, createElement("strong", {}, options.title), legend), svg);
}

/** @typedef {{title: string, signal: Signal, getValue: (series: ServiceSeries, index: number, stepSeconds: number) => number | null}} Measure */

/** @type {Measure[]} The measures that an Overview provides. */
export const measures = [
  { title: "Requests/s", signal: "traces", getValue: (series, index, step) => series.requests[index] / step },
  { title: "Errors, %", signal: "traces", getValue: (series, index) => (series.requests[index] ? (100 * series.errors[index]) / series.requests[index] : null) },
  { title: "Mean latency, ms", signal: "traces", getValue: (series, index) => (series.requests[index] ? series.mean_latency_ms[index] : null) },
  { title: "Log lines/s", signal: "logs", getValue: (series, index, step) => series.logs[index] / step },
  { title: "Error log lines/s", signal: "logs", getValue: (series, index, step) => series.error_logs[index] / step },
];

/**
 * Returns one point for each step that lies wholly inside window, since a partial step would look like a drop.
 * @param {Overview} overview @param {ServiceSeries | undefined} series @param {Measure} measure @param {TimeWindow} window
 * @returns {ChartSeries["points"]}
 */
export function listMeasurePoints(overview, series, measure, window) {
  const step = overview.step_seconds * 1000;
  return (series?.requests ?? []).flatMap((_, index) => {
    const time = Date.parse(overview.start) + index * step;
    if (!series || time < Date.parse(window.start) || time + step > Date.parse(window.end)) return [];
    return [[time + step / 2, measure.getValue(series, index, overview.step_seconds)]];
  });
}
