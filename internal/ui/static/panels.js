import { createChart, getAxisRange } from "./chart.js";
import { createBox } from "./dom.js";
import { createAsyncBox } from "./loading.js";
import { fetchPanels } from "./series.js";

const colorCount = 8;

/**
 * Orders groups with the blamed ones first and the others by their peak. Only blamed groups are red.
 * @param {GroupSeries[]} groups @param {string | undefined} blamedValue @returns {ChartSeries[]}
 */
function styleGroups(groups, blamedValue) {
  return groups.map(({ label, values, points }) => ({
    label, points, isBlamed: Boolean(blamedValue) && values.some((value) => value === blamedValue),
    peak: Math.max(0, ...points.map(([, value]) => value ?? 0)),
  })).sort((left, right) => Number(right.isBlamed) - Number(left.isBlamed) || right.peak - left.peak)
    .map(({ label, points, isBlamed }, index) => (isBlamed
      ? { label: `${label} (cause)`, points, style: "blamed" }
      : { label, points, style: index < colorCount ? `series-${index}` : "other" }));
}

/**
 * @param {Query} selection @param {Breakdown} breakdown @param {Partial<ChartOptions>} options
 * @returns {HTMLElement} The charts of the records in selection.
 */
export function createPanels(selection, breakdown, options) {
  return createAsyncBox(async () => {
    const panels = await fetchPanels(selection, breakdown);
    return createBox("grid panels", panels.map(({ title, unit, groups }) => {
      const labelled = breakdown.fields.length ? groups : groups.map((group) => ({ ...group, label: title }));
      const series = styleGroups(labelled, breakdown.blamedValue);
      const hasPoints = series.some(({ points }) => points.length > 0);
      return hasPoints && createChart({ title, unit, series, ...getAxisRange(selection), ...options });
    }));
  });
}
