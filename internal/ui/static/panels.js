import { createChart, getAxisRange } from "./chart.js";
import { createBox } from "./dom.js";
import { buildFilter } from "./filters.js";
import { createHeatmap } from "./heatmap.js";
import { createAsyncBox } from "./loading.js";
import { fetchPanels } from "./series.js";

const colorCount = 8;

/**
 * @param {GroupSeries[]} groups @param {string | undefined} causeValue
 * @returns {{label: string, points: Point[], isCause: boolean}[]} Those of causeValue, and then the others by their peak.
 */
function rankGroups(groups, causeValue) {
  return groups.map(({ label, values, points }) => ({
    label, points, isCause: Boolean(causeValue) && values.some((value) => value === causeValue),
    peak: Math.max(0, ...points.map(([, value]) => value ?? 0)),
  })).sort((left, right) => Number(right.isCause) - Number(left.isCause) || right.peak - left.peak);
}

/**
 * Gives a group one colour in all panels: red for causeValue, and another for the first groups of each panel.
 * @param {GroupSeries[][]} panelGroups @param {string | undefined} causeValue @returns {ChartSeries[][]}
 */
function styleGroups(panelGroups, causeValue) {
  const rankings = panelGroups.map((groups) => rankGroups(groups, causeValue));
  const candidates = rankings.flatMap((ranking) => ranking.filter(({ isCause }) => !isCause).map(({ label }, rank) => ({ label, rank })))
    .sort((left, right) => left.rank - right.rank);
  const coloredLabels = [...new Set(candidates.map(({ label }) => label))].slice(0, colorCount).sort();
  return rankings.map((ranking) => ranking.map(({ label, points, isCause }) => (isCause
    ? { label: `${label} (cause)`, points, style: "cause-series" }
    : { label, points, style: coloredLabels.includes(label) ? `series-${coloredLabels.indexOf(label)}` : "other" })));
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
 * @param {Query} selection @param {Breakdown} breakdown @param {Partial<ChartOptions>} options @param {string} [emptyMessage]
 * @returns {HTMLElement} The charts of the records in selection.
 */
export function createPanels(selection, breakdown, options, emptyMessage) {
  return createAsyncBox(async () => {
    const panels = await fetchComparison(selection, breakdown);
    const styledGroups = styleGroups(panels.map(({ groups }) => groups), breakdown.causeValue);
    const charts = panels.map(({ title, unit }, index) => {
      const series = styledGroups[index].map((group) => (breakdown.fields.length ? group : { ...group, label: title }));
      const hasPoints = series.some(({ points }) => points.length > 0);
      return hasPoints && createChart({ title, unit, series, ...getAxisRange(selection), ...options });
    });
    if (panels.every(({ groups }) => groups.length === 0)) return emptyMessage && createBox("state empty", emptyMessage);
    return createBox("grid panels", charts, selection.signal === "traces" && Boolean(selection.filter?.length) && createHeatmap(selection, options));
  });
}
