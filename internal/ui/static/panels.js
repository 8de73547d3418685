import { createChart, getAxisRange } from "./chart.js";
import { createBox } from "./dom.js";
import { parseCondition } from "./filters.js";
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
 * An attribute can have millions of values, so a blamed one is compared with the total of the others.
 * @param {Query} selection @param {Breakdown} breakdown @returns {Promise<Panel[]>}
 */
async function fetchComparison(selection, breakdown) {
  const { fields, blamedValue } = breakdown;
  if (!blamedValue || fields.length !== 1 || !fields[0].startsWith("attr.") || selection.signal === "metrics") {
    return fetchPanels(selection, breakdown);
  }
  const [blamed, others] = await Promise.all(["=", "!="].map((op) => {
    const filter = [...(selection.filter ?? []), parseCondition(`${fields[0]} ${op} ${blamedValue}`)];
    return fetchPanels({ ...selection, filter }, { fields: [] });
  }));
  return blamed.map((panel, index) => ({
    ...panel,
    groups: [
      ...panel.groups.map((group) => ({ ...group, label: blamedValue, values: [blamedValue] })),
      ...others[index].groups.map((group) => ({ ...group, label: "all others" })),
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
      const series = styleGroups(labelled, breakdown.blamedValue);
      const hasPoints = series.some(({ points }) => points.length > 0);
      return hasPoints && createChart({ title, unit, series, ...getAxisRange(selection), ...options });
    }));
  });
}
