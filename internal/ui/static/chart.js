import { createBox, createElement } from "./dom.js";
import { formatQuantity, formatTime, formatTimestamp } from "./format.js";

const margin = { left: 54, right: 6, top: 8, bottom: 18 };
const minDragPixels = 5;
const minDatedAxisMillis = 12 * 3_600_000;
const maxListedSeriesCount = 8;
/** The tooltip lists up to maxListedChangeCount changes within this distance of the pointer. */
const markerPixels = 6;
const maxListedChangeCount = 3;

/**
 * @param {string} tag @param {Record<string, string | number>} attributes @param {string} [text]
 * @returns {SVGElement}
 */
export function createShape(tag, attributes, text = "") {
  const shape = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) shape.setAttribute(name, String(value));
  shape.textContent = text;
  return shape;
}

/** A line chart with a tooltip and, optionally, selection of a time range. */
export class Chart {
  /** @param {ChartOptions} options */
  constructor(options) {
    this.options = options;
    this.svg = createShape("svg", { class: "chart", role: "img", "aria-label": options.title });
    this.svg.classList.toggle("selectable", Boolean(options.onSelect));
    this.tooltip = createBox("tooltip");
    this.overlay = createShape("g", {});
    /** @type {number | null} */
    this.dragStartTime = null;
    const values = options.series.flatMap(({ points }) => points.map(([, value]) => value ?? 0));
    const maximum = values.reduce((left, right) => Math.max(left, right), options.minAxisValue ?? 0) || 1;
    const magnitude = 10 ** Math.floor(Math.log10(maximum));
    this.low = values.reduce((left, right) => Math.min(left, right), 0);
    this.high = magnitude * Math.ceil(maximum / magnitude);
    new ResizeObserver(() => this.svg.isConnected && this.drawChart()).observe(this.svg);
    /** @type {Change[] | null} */
    this.changes = [];
    options.changes?.then((changes) => {
      this.changes = changes?.filter(({ time, end }) =>
        Date.parse(end) >= options.start && Date.parse(time) < options.end) ?? null;
      if (this.svg.isConnected) this.drawChart();
    });
    this.svg.onpointerdown = (event) => this.startDrag(event);
    this.svg.onpointermove = (event) => this.showCursor(event);
    this.svg.onpointerup = (event) => this.finishDrag(event);
    this.svg.onpointerleave = this.svg.onpointercancel = () => this.hideCursor();
  }

  /** @returns {number} */
  getPlotWidth() {
    return this.svg.clientWidth - margin.left - margin.right;
  }

  /** @param {number} time @returns {number} */
  getX(time) {
    const { start, end } = this.options;
    return margin.left + Math.min(1, Math.max(0, (time - start) / (end - start))) * this.getPlotWidth();
  }

  /** @param {number} value @returns {number} */
  getY(value) {
    const height = this.svg.clientHeight - margin.top - margin.bottom;
    return margin.top + ((this.high - value) / (this.high - this.low)) * height;
  }

  /** @param {PointerEvent} event @returns {number} The time under the pointer, in whole seconds. */
  getTime(event) {
    const { start, end } = this.options;
    const fraction = (event.clientX - this.svg.getBoundingClientRect().left - margin.left) / this.getPlotWidth();
    return 1000 * Math.round((start + Math.min(1, Math.max(0, fraction)) * (end - start)) / 1000);
  }

  /** @param {string} className @param {number} fromTime @param {number} toTime @returns {SVGElement} */
  createBand(className, fromTime, toTime) {
    const [from, to, height] = [this.getX(fromTime), this.getX(toTime), this.getY(this.low) - margin.top];
    const width = Math.max(1, Math.abs(to - from));
    return createShape("rect", { class: className, x: Math.min(from, to), y: margin.top, width, height });
  }

  /** @param {number} value @returns {string} */
  formatAxisValue(value) {
    return formatQuantity(value, this.options.unit);
  }

  drawAxes() {
    const { start, end } = this.options;
    for (const [fraction, anchor] of /** @type {const} */ ([[0, "start"], [0.5, "middle"], [1, "end"]])) {
      const [value, time] = [this.low + fraction * (this.high - this.low), start + fraction * (end - start)];
      const [y, timeText] = [this.getY(value), formatTime(formatTimestamp(time))];
      this.svg.append(
        createShape("line", { class: "gridline", x1: margin.left, x2: this.getX(end), y1: y, y2: y }),
        createShape("text", { x: margin.left - 5, y: y + 3, "text-anchor": "end" }, this.formatAxisValue(value)),
        createShape("text", { x: this.getX(time), y: this.getY(this.low) + 14, "text-anchor": anchor },
          end - start >= minDatedAxisMillis ? timeText.slice(5, 16) : timeText.slice(11)));
    }
  }

  drawChanges() {
    if (!this.changes) {
      this.svg.append(createShape("text", { x: margin.left + 3, y: margin.top + 11 }, "changes are unavailable"));
    }
    for (const { time, probability } of this.changes ?? []) {
      const x = this.getX(Date.parse(time));
      const points = [[x, this.getY(this.low)], [x, margin.top], [x - 4, 1], [x + 4, 1], [x, margin.top]].join(" ");
      this.svg.append(createShape("polygon", { class: probability ? "change trigger" : "change", points }));
    }
  }

  drawChart() {
    const { start, end, series, uncoveredFrom, onset } = this.options;
    this.svg.replaceChildren(this.overlay);
    this.drawAxes();
    if (uncoveredFrom !== undefined) {
      this.svg.append(this.createBand("uncovered", uncoveredFrom, end),
        createShape("text", { x: this.getX(end) - 3, y: margin.top + 11, "text-anchor": "end" }, "not covered"));
    }
    if (onset !== undefined && onset >= start && onset < end) this.svg.append(this.createBand("onset", onset, onset));
    this.drawChanges();
    for (const { points, style } of series.toReversed()) {
      const commands = points.map(([time, value], index) => {
        const command = (points[index - 1]?.[1] ?? null) === null ? "M" : "L";
        // "h0" draws a point that has no neighbour as a dot.
        return value === null ? "" : `${command}${this.getX(time).toFixed(1)} ${this.getY(value).toFixed(1)}h0`;
      });
      this.svg.append(createShape("path", { class: style, d: commands.join("") }));
    }
  }

  /** @param {PointerEvent} event */
  showCursor(event) {
    const { start, end, series, unit } = this.options;
    const time = this.getTime(event);
    const entries = series.flatMap(({ label, style, points }) => {
      const nearest = points.toSorted(([left], [right]) => Math.abs(left - time) - Math.abs(right - time))[0];
      return typeof nearest?.[1] === "number" ? [{ label, style, value: nearest[1] }] : [];
    }).sort((left, right) => right.value - left.value).slice(0, maxListedSeriesCount);
    const nearChanges = (this.changes ?? [])
      .filter((change) => Math.abs(this.getX(Date.parse(change.time)) - this.getX(time)) <= markerPixels)
      .sort((left, right) => (right.probability ?? 0) - (left.probability ?? 0)).slice(0, maxListedChangeCount);
    this.overlay.replaceChildren(this.createBand("selection", this.dragStartTime ?? time, time));
    this.tooltip.classList.toggle("left", time > (start + end) / 2);
    this.tooltip.replaceChildren(formatTime(formatTimestamp(time)),
      ...entries.map(({ label, style, value }) => createBox(style, `${label}: ${formatQuantity(value, unit)}`)),
      ...nearChanges.map(({ summary, records }) => createBox("change", `${summary} ${records[0]?.text ?? ""}`)));
  }

  hideCursor() {
    this.dragStartTime = null;
    this.overlay.replaceChildren();
    this.tooltip.replaceChildren();
  }

  /** @param {PointerEvent} event */
  startDrag(event) {
    if (!this.options.onSelect || event.button !== 0) return;
    this.dragStartTime = this.getTime(event);
    this.svg.setPointerCapture(event.pointerId);
  }

  /** @param {PointerEvent} event */
  finishDrag(event) {
    const times = [this.dragStartTime ?? this.getTime(event), this.getTime(event)];
    const [start, end] = [Math.min(...times), Math.max(...times)];
    this.hideCursor();
    if (this.getX(end) - this.getX(start) >= minDragPixels) {
      this.options.onSelect?.({ start: formatTimestamp(start), end: formatTimestamp(end) }, this.listSelectedFilters());
    }
  }

  /** @returns {Filter[]} What the last drag has selected apart from time. */
  listSelectedFilters() {
    return [];
  }
}

/** @param {ChartOptions} options The first series is drawn on top. @returns {HTMLElement} */
export function createChart(options) {
  const { title, figure, series } = options;
  const { svg, tooltip } = new Chart(options);
  const unlistedCount = series.length - maxListedSeriesCount;
  const legend = series.some(({ label }) => label !== title) && createBox("legend",
    series.slice(0, maxListedSeriesCount).map(({ label, style }) => createElement("span", { className: style }, label)),
    unlistedCount > 0 && createElement("span", { className: "other" }, `${unlistedCount} more`));
  const caption = createElement("figcaption", {}, title, figure && createElement("strong", {}, figure));
  return createElement("figure", {}, caption, svg, legend, tooltip);
}

/** @param {TimeWindow} window @returns {{start: number, end: number}} */
export function getAxisRange({ start, end }) {
  return { start: Date.parse(start), end: Date.parse(end) };
}
