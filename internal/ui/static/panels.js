import { createChart, getAxisRange } from "./chart.js";
import { createBox } from "./dom.js";
import { buildFilter } from "./filters.js";
import { createHeatmap } from "./heatmap.js";
import { createAsyncBox } from "./loading.js";
import { fetchPanels } from "./series.js";

const colorCount = 8;

/**
 * Orders groups with those of causeValue first, in red, and the others by their peak.
 * @param {GroupSeries[]} groups @param {string | undefined} causeValue @returns {ChartSeries[]}
 */
function styleGroups(groups, causeValue) {
  return groups.map(({ label, values, points }) => ({
    label, points, isCause: Boolean(causeValue) && values.some((value) => value === causeValue),
    peak: Math.max(0, ...points.map(([, value]) => value ?? 0)),
  })).sort((left, right) => Number(right.isCause) - Number(left.isCause) || right.peak - left.peak)
    .map(({ label, points, isCause }, index) => (isCause
      ? { label: `${label} (cause)`, points, style: "cause-series" }
      : { label, points, style: index < colorCount ? `series-${index}` : "other" }));
}

/**
 * An attribute can have millions of values, so that of the cause is compared with the total of the others.
 * @param {Query} selection @param {Breakdown} breakdown @returns {Promise<Panel[]>}
 */
async function fetchComparison(selection, breakdown) {
  const { fields, causeValue } = breakdown;
  if (!causeValue || fields.length !== 1 || !fields[0].startsWith("attr.") || selection.signal === "metrics") {
    return fetchPanels(selection, breakdown);
  }
  const [causePanels, otherPanels] = await Promise.all(["=", "!="].map((op) => {
    const filter = [...(selection.filter ?? []), buildFilter(fields[0], op, causeValue)];
    return fetchPanels({ ...selection, filter }, { fields: [] });
  }));
  return causePanels.map((panel, index) => ({
    ...panel,
    groups: [
      ...panel.groups.map((group) => ({ ...group, label: causeValue, values: [causeValue] })),
      ...otherPanels[index].groups.map((group) => ({ ...group, label: "all others" })),
    ],
  }));
}

/**
 * @param {Query} selection @param {Breakdown} breakdown @param {Partial<ChartOptions>} options
 * @returns {HTMLElement} The charts of the records in selection.
 */
export function createPanels(selection, breakdown, options) {
  return createAsyncBox(async () => {
    const panels = await fetchComparison(selection, breakdown);
    return createBox("grid panels", panels.map(({ title, unit, groups }) => {
      const labelled = breakdown.fields.length ? groups : groups.map((group) => ({ ...group, label: title }));
      const series = styleGroups(labelled, breakdown.causeValue);
      const hasPoints = series.some(({ points }) => points.length > 0);
      return hasPoints && createChart({ title, unit, series, ...getAxisRange(selection), ...options });
    }), selection.signal === "traces" && Boolean(selection.filter?.length) && createHeatmap(selection, options));
  });
}
