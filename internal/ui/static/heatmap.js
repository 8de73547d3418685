// The number of spans by time and duration.

import { chooseStepSeconds, runQuery } from "./api.js";
import { Chart, createShape, getAxisRange } from "./chart.js";
import { createBox, createElement } from "./dom.js";
import { formatQuantity } from "./format.js";
import { createAsyncBox } from "./loading.js";

const [bucketCount, maxStepCount] = [16, 60];
const title = "Spans by duration";

/** A chart whose values are the indexes of buckets, and whose selection is a rectangle. */
class Heatmap extends Chart {
  /**
   * @param {ChartOptions} options @param {number[]} bounds Of the buckets. The first bucket also has shorter spans.
   * @param {number} stepMillis @param {AggregateRow[]} rows The number of spans below the end of each bucket.
   */
  constructor(options, bounds, stepMillis, rows) {
    super(options);
    this.high = bucketCount;
    this.bounds = bounds;
    this.stepMillis = stepMillis;
    this.cells = rows.flatMap(({ time, values }) => values.map((value, bucket) =>
      ({ time: Date.parse(time ?? ""), bucket, count: Number(value) - Number(values[bucket - 1] ?? 0) })));
    /** The buckets where the drag has started, and where the pointer is. */
    this.selectedBuckets = [0, 0];
  }

  /** @param {number} bucket @returns {string} */
  formatAxisValue(bucket) {
    return formatQuantity(this.bounds[bucket], "ns");
  }

  /** @param {SVGElement} band @param {number} firstBucket @param {number} endBucket @returns {SVGElement} */
  restrictBand(band, firstBucket, endBucket) {
    band.setAttribute("y", `${this.getY(endBucket)}`);
    band.setAttribute("height", `${this.getY(firstBucket) - this.getY(endBucket)}`);
    return band;
  }

  drawChart() {
    super.drawChart();
    const [cells, maxCount] = [createShape("g", {}), Math.max(...this.cells.map(({ count }) => count))];
    for (const { time, bucket, count } of this.cells.filter((cell) => cell.count > 0)) {
      const cell = this.restrictBand(this.createBand("cell", time, time + this.stepMillis), bucket, bucket + 1);
      cell.setAttribute("opacity", `${0.15 + (0.85 * Math.log(count + 1)) / Math.log(maxCount + 1)}`);
      cells.append(cell);
    }
    this.svg.prepend(cells);
  }

  /** @param {PointerEvent} event @returns {number} */
  getBucket(event) {
    const y = event.clientY - this.svg.getBoundingClientRect().top;
    return Math.min(bucketCount - 1, Math.max(0, Math.floor((this.getY(0) - y) / (this.getY(0) - this.getY(1)))));
  }

  /** @returns {[first: number, end: number]} */
  getSelectedBuckets() {
    return [Math.min(...this.selectedBuckets), Math.max(...this.selectedBuckets) + 1];
  }

  /** @param {PointerEvent} event */
  startDrag(event) {
    super.startDrag(event);
    this.selectedBuckets.fill(this.getBucket(event));
  }

  /** @param {PointerEvent} event */
  showCursor(event) {
    super.showCursor(event);
    this.selectedBuckets.fill(this.getBucket(event), this.dragStartTime === null ? 0 : 1);
    const [first, end] = this.getSelectedBuckets();
    this.restrictBand(/** @type {SVGElement} */ (this.overlay.firstElementChild), first, end);
    this.tooltip.append(createBox("", `${this.formatAxisValue(first)} to ${this.formatAxisValue(end)}`));
  }

  /** @param {PointerEvent} event */
  finishDrag(event) {
    this.selectedBuckets[1] = this.getBucket(event);
    super.finishDrag(event);
  }

  /** @returns {Filter[]} */
  listSelectedFilters() {
    const [first, end] = this.getSelectedBuckets();
    return [
      ...(first > 0 ? [{ field: "duration_ns", op: ">=", value: this.bounds[first] }] : []),
      ...(end < bucketCount ? [{ field: "duration_ns", op: "<", value: this.bounds[end] }] : []),
    ];
  }
}

/** @param {Query} selection Of spans. @param {Partial<ChartOptions>} options @returns {HTMLElement} */
export function createHeatmap(selection, options) {
  return createAsyncBox(async () => {
    const field = "duration_ns";
    /** @type {QueryResult<AggregateRow>} */
    const range = await runQuery({ ...selection, aggregates: [{ op: "quantile", field, q: 0.01 }, { op: "max", field }] });
    if (range.rows[0].values[1] === null) return null;
    const low = Math.max(1000, Number(range.rows[0].values[0]));
    const ratio = Math.max(2, Number(range.rows[0].values[1]) / low);
    const bounds = Array.from({ length: bucketCount + 1 }, (_, index) =>
      Number((low * ratio ** (index / bucketCount)).toPrecision(3)));
    const aggregates = [
      ...bounds.slice(1, -1).map((value) => ({ op: "count", filter: [{ field, op: "<", value }] })), { op: "count" },
    ];
    const step = chooseStepSeconds(selection, maxStepCount);
    /** @type {QueryResult<AggregateRow>} */
    const { rows } = await runQuery({ ...selection, aggregates, step: `${step}s` });
    const chartOptions = { title, unit: "ns", series: [], ...getAxisRange(selection), ...options };
    const { svg, tooltip } = new Heatmap(chartOptions, bounds, 1000 * step, rows);
    return createElement("figure", { className: "heatmap" }, createElement("figcaption", {}, title), svg, tooltip);
  });
}
