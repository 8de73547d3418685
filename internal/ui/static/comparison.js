// What distinguishes a selection of records from the others.

import { readWithFallback, sendRequest } from "./api.js";
import { getAxisRange } from "./chart.js";
import { createBox, createCard, createElement, createLink, createNote, createTable } from "./dom.js";
import { formatFilter, formatNumber, formatQuantity, formatTime, formatTimestamp, formatWindow } from "./format.js";
import { createAsyncBox } from "./loading.js";

/**
 * @param {TimeWindow} baseline @param {TimeWindow} window @param {Filter[]} filters
 * @returns {ViewParameters} Those of an explorer that selects window and filters within baseline. If they select all of
 * baseline, that is extended by as much earlier time.
 */
export function buildComparisonParameters(baseline, { start, end }, filters) {
  const selected = filters.length ? JSON.stringify(filters) : "";
  const [selection, whole] = [{ start, end }, baseline].map(getAxisRange);
  // A selection has whole seconds.
  const selectsAll = !selected && selection.start < whole.start + 1000 && selection.end > whole.end - 1000;
  const baselineStart = selectsAll ? formatTimestamp(2 * selection.start - selection.end) : baseline.start;
  return { start, end, selected, baseline_start: baselineStart, baseline_end: baseline.end };
}

/** @param {Filter} filter @returns {string} */
function formatCondition(filter) {
  const { field, op, value } = filter;
  if (op === "exists") return `${field} ${value ? "exists" : "is absent"}`;
  const isDuration = field === "duration_ns" && typeof value === "number";
  return isDuration ? `duration ${op} ${formatQuantity(value, "ns")}` : formatFilter(filter);
}

/** @param {string} side @param {number} share @param {number} count @returns {HTMLElement} */
function createShareBar(side, share, count) {
  return createBox(`share ${side}`, createElement("progress", { value: share, ariaHidden: "true" }),
    `${formatQuantity(share, "ratio")} (${formatNumber(count)})`);
}

/** @param {Headers} headers @returns {Child} */
function createCoverageNote(headers) {
  const status = headers.get("X-Coverage") ?? "unknown";
  if (status === "unknown") return createNote("Whether records are missing is unknown.");
  if (status === "expired") return createNote("Records of these windows have expired.");
  return !["complete", "estimated"].includes(status) &&
    createNote(`Records after ${formatTime(headers.get("X-Covered-Through") ?? "")} can be missing.`);
}

/**
 * @param {Query} shared The filters of both sides, and the window of the selection.
 * @param {Filter[]} selectedFilters @param {TimeWindow} baseline
 * @param {(filters: Filter[]) => string} buildNarrowLink @param {string} closeLink @returns {HTMLElement}
 */
export function createComparison({ start, end, ...shared }, selectedFilters, baseline, buildNarrowLink, closeLink) {
  const content = createAsyncBox(async () => {
    const request = { ...shared, selection: { start, end, filter: selectedFilters }, baseline };
    const response = await readWithFallback(shared.snapshot, (snapshot) =>
      sendRequest("api/v1/compare", { body: { ...request, snapshot } }));
    /** @type {Comparison} */
    const result = await response.json();
    const rows = result.differences.map((difference) => [
      [
        createLink(buildNarrowLink(difference.filter), difference.filter.map(formatCondition).join(" and ")),
        difference.aliases && createBox("muted", `also ${difference.aliases.map(formatCondition).join(", ")}`),
      ],
      createShareBar("selected", difference.selection_share, difference.selection_count),
      createShareBar("unselected", difference.baseline_share, difference.baseline_count),
    ]);
    const conditions = selectedFilters.length ? ` with ${selectedFilters.map(formatCondition).join(" and ")}` : "";
    return [
      createNote(`${formatNumber(result.selection.count)} records of ${formatWindow({ start, end })}${conditions}, `,
        `against the ${formatNumber(result.baseline.count)} others of ${formatWindow(baseline)}. `,
        createLink(closeLink, "Clear the selection")),
      createCoverageNote(response.headers),
      createTable(["Condition", "Selection", "Others"], rows, result.selection.count && result.baseline.count
        ? "No field differs by more than chance." : "A side has no records, so nothing was compared."),
    ];
  });
  return createBox("comparison", createCard("What distinguishes the selection", content));
}
