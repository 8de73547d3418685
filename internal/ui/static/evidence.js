// The charts and the evidence of a report.

import { fetchOverview, maxOverviewMillis } from "./api.js";
import { addTriggers, fetchChanges } from "./changes.js";
import { createChart, getAxisRange } from "./chart.js";
import { buildComparisonParameters } from "./comparison.js";
import { appendChild, createBadge, createBox, createElement, createLink, createNote } from "./dom.js";
import { buildExplorerLink } from "./explorer.js";
import { formatTimestamp, formatValue, formatWindow } from "./format.js";
import { openLink } from "./links.js";
import { evaluateMeasure, measures } from "./measures.js";
import { createPanels } from "./panels.js";
import { createAggregateTable, createRecordTable } from "./records.js";

const minContextMillis = 300_000;

/** @param {Investigation} report @returns {TimeWindow} The current window, the first onset and some time before. */
function getChartWindow({ current, baseline, causes }) {
  const start = Math.min(Date.parse(current.start), getOnset(causes?.[0]) ?? Infinity);
  const end = Date.parse(current.end);
  const earliest = start - Math.max(minContextMillis, end - start);
  const baselineStart = Date.parse(baseline.start);
  const isAdjacent = baselineStart > earliest && baselineStart < start;
  return { start: formatTimestamp(isAdjacent ? baselineStart : earliest), end: current.end };
}

/**
 * A cause other than the first can have a baseline of its own.
 * @param {Investigation} report @param {Query} query @returns {TimeWindow} The baseline that contains query.
 */
function getBaselineWindow({ baseline }, query) {
  const [reported, measured] = [baseline, query].map(getAxisRange);
  const isInside = measured.end > reported.start && measured.end <= reported.end;
  return isInside ? baseline : { start: formatTimestamp(measured.start), end: formatTimestamp(measured.end) };
}

/** @param {TimeWindow} window @returns {TimeWindow} The last maxOverviewMillis of window. */
function limitWindow({ start, end }) {
  // The millisecond makes up for the fraction of end that Date.parse drops.
  return { start: formatTimestamp(Math.max(Date.parse(start), Date.parse(end) - maxOverviewMillis + 1)), end };
}

/** @param {Cause | undefined} cause @returns {number | undefined} */
function getOnset(cause) {
  return cause && !cause.already_present ? Date.parse(cause.onset) : undefined;
}

/**
 * A baseline that precedes the axis is shifted onto the current window.
 * @param {Investigation} report @param {string} service @param {Cause} [cause] @returns {Promise<Child>}
 */
export async function loadServiceCharts(report, service, cause) {
  const window = limitWindow(getChartWindow(report));
  const [axis, baseline] = [window, report.baseline].map(getAxisRange);
  const isShifted = baseline.start < baseline.end && baseline.end <= axis.start;
  const windows = isShifted ? [window, limitWindow(report.baseline)] : [window];
  const changes = addTriggers(fetchChanges(window, [service], report.snapshot), cause?.triggers ?? []);
  const overviews = await Promise.all(windows.map((times) =>
    fetchOverview(times, { service, snapshot: report.snapshot })));
  const shift = axis.end - baseline.end;
  return createBox("grid signals", measures.map((measure) => {
    const [points, baselinePoints] = overviews.map((overview, index) =>
      evaluateMeasure(overview, overview.services[0], measure, windows[index]).points);
    const series = [{ label: baselinePoints ? "current" : measure.title, style: "series-0", points }];
    if (baselinePoints) {
      const visible = baselinePoints.filter(([time]) => time + shift >= axis.start);
      series.push({ label: "baseline", style: "baseline", points: visible.map(([time, y]) => [time + shift, y]) });
    }
    const gap = report.coverage?.find((entry) =>
      entry.service === service && entry.signal === measure.signal && !entry.complete);
    const uncoveredFrom = gap && Date.parse(gap.covered_through);
    return createChart({ ...measure, ...axis, series, uncoveredFrom, changes, onset: getOnset(cause) });
  }));
}

/**
 * A version or a host is that of the cause's service only. The evidence's filters tell the field of any other key.
 * @param {Cause} cause @param {Query} query @param {string} key @returns {string[]} The fields that can hold key.
 */
function listCauseFields({ kind, service, evidence }, { filter = [] }, key) {
  const ownField = { release: "version", host: "host" }[kind];
  if (ownField) return filter.some(({ field, value }) => field === "service" && value === service) ? [ownField] : [];
  const candidates = [`attr.${key}`, `resource.${key}`];
  const used = evidence?.flatMap(({ query }) => query.aggregates ?? []).flatMap((aggregate) => aggregate.filter ?? [])
    .find(({ field }) => field === key || candidates.includes(field));
  return used ? [used.field] : candidates;
}

/** @param {Cause} cause @param {Query} query @returns {Breakdown} The groups that separate the cause from the rest. */
function chooseBreakdown(cause, query) {
  const { signal, group_by = [] } = query;
  const [key, value] = Object.entries(cause.attributes ?? {}).find(([name]) => !name.startsWith("change.")) ?? [];
  const causeFields = key ? listCauseFields(cause, query, key) : [];
  // The evidence of a counter has a row for each stream, with the attributes that tell the outcome.
  const isCounter = group_by.includes("process");
  const fields = isCounter ? group_by.filter((field) => field.startsWith("attr.")) : [];
  if (causeFields.length === 0) return { fields: signal === "metrics" && !isCounter ? ["host"] : fields, isCounter };
  return { fields: [...new Set([...causeFields, ...fields])], causeValue: formatValue(value), isCounter };
}

/** @param {Investigation} report @param {Cause} cause @param {Evidence} evidence @returns {HTMLDetailsElement} */
export function createEvidence(report, cause, { signal, summary, query, rows }) {
  const breakdown = chooseBreakdown(cause, query);
  const window = summary.endsWith(" the baseline.") ? getBaselineWindow(report, query) : getChartWindow(report);
  const selection = { signal, snapshot: report.snapshot, filter: query.filter, ...window };
  const details = createElement("details", { className: "evidence" }, createElement("summary", {},
    createBadge(signal), ` ${summary} `, createLink(buildExplorerLink(selection, breakdown), "Explore")));
  /** @type {ChartOptions["onSelect"]} */
  const onSelect = (selectedWindow, filters) =>
    openLink(buildExplorerLink(selection, breakdown, buildComparisonParameters(selection, selectedWindow, filters)));
  details.addEventListener("toggle", () => appendChild(details, [
    query.aggregates
      ? createPanels(selection, breakdown, { onset: getOnset(cause), onSelect }, `No record matches in ${formatWindow(window)}.`)
      : createRecordTable(query, /** @type {RecordRow[]} */ (rows)),
    createElement("details", {}, createElement("summary", { className: "muted" }, "Stored query and rows"),
      createNote(formatWindow(query)),
      query.aggregates && createAggregateTable(query, /** @type {AggregateRow[]} */ (rows)),
      createElement("pre", {}, `POST /api/v1/query ${JSON.stringify(query)}`)),
  ]), { once: true });
  return details;
}
