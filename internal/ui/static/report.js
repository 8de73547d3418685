import { buildLink, chooseStepSeconds, fetchJSON, fetchOverview, runQuery, sendRequest } from "./api.js";
import { createChart, listMeasurePoints, measures } from "./chart.js";
import { createAsyncBox, createBadge, createBox, createCard, createElement, createLink, createNote, createTable, createToolbar } from "./dom.js";
import { formatAttributes, formatNumber, formatQuantity, formatTime, formatWindow } from "./format.js";
import { createRows } from "./records.js";

/** @param {Investigation} report @param {string} service @param {Cause | undefined} cause @returns {Promise<Filter[] | null>} The filter of the metric to chart. */
async function chooseMetric(report, service, cause) {
  const fromEvidence = cause?.evidence.find(({ signal, query }) => signal === "metrics" && query.filter?.some(({ field, op }) => field === "name" && op === "="));
  if (fromEvidence) return fromEvidence.query.filter ?? null;
  const filter = [{ field: "service", op: "=", value: service }];
  const { rows } = await runQuery({ snapshot: report.snapshot, signal: "metrics", ...report.current, filter, limit: 1 });
  return rows.length ? [...filter, { field: "name", op: "=", value: /** @type {RecordRow} */ (rows[0]).name }] : null;
}

/** @param {string} snapshot @param {Filter[]} filter @param {TimeWindow} window @param {number} stepSeconds @returns {Promise<ChartSeries["points"]>} */
async function fetchMetricPoints(snapshot, filter, window, stepSeconds) {
  const aggregates = [{ op: "avg", field: "value" }, { op: "sum", field: "sum" }, { op: "sum", field: "count" }];
  const { rows } = await runQuery({ snapshot, signal: "metrics", ...window, filter, step: `${stepSeconds}s`, aggregates });
  return /** @type {AggregateRow[]} */ (rows).map(({ time, values: [mean, sum, count] }) => {
    const value = mean === null ? Number(sum) / Number(count) : Number(mean);
    return [Date.parse(time ?? "") + stepSeconds * 500, Number.isFinite(value) ? value : null];
  });
}

/** @param {Investigation} report @param {string} service @param {Cause} [cause] @returns {Promise<Child>} The baseline is shifted onto the axis of the current window. */
async function loadCharts(report, service, cause) {
  const [start, end] = [Date.parse(report.current.start), Date.parse(report.current.end)];
  const shift = end - Date.parse(report.baseline.end);
  const step = chooseStepSeconds(start, end);
  const windows = [report.baseline, report.current];
  const [metric, ...overviews] = await Promise.all([
    chooseMetric(report, service, cause), ...windows.map((window) => fetchOverview(window, step, report.snapshot, service))]);
  /** @param {string} title @param {Signal} signal @param {ChartSeries["points"][]} points */
  const createComparison = (title, signal, [baseline, current]) => {
    const gap = report.coverage?.find((entry) => entry.service === service && entry.signal === signal && !entry.complete);
    /** @type {ChartSeries["points"]} */
    const shifted = baseline.flatMap(([time, value]) => (time + shift >= start ? [[time + shift, value]] : []));
    return createChart({
      title: `${signal}: ${title}`, start, end, onset: cause && Date.parse(cause.onset), uncoveredFrom: gap && Date.parse(gap.covered_through),
      series: [{ label: "baseline", style: "baseline", points: shifted }, { label: "current", style: "series-0", points: current }],
    });
  };
  const metricPoints = metric ? await Promise.all(windows.map((window) => fetchMetricPoints(report.snapshot, metric, window, step))) : [[], []];
  return createBox("grid",
    measures.map((measure) => createComparison(measure.title, measure.signal,
      overviews.map((overview, index) => listMeasurePoints(overview, overview.services[0], measure, windows[index])))),
    createComparison(metric ? `mean ${metric.find(({ field }) => field === "name")?.value}` : "no data", "metrics", metricPoints));
}

/** @param {Investigation} report @param {Cause} cause @returns {string} An uninstrumented dependency has no records, so its caller is charted. */
function getChartedService(report, cause) {
  return cause.kind === "dependency" ? (cause.path?.at(-2) ?? report.service ?? cause.service) : cause.service;
}

/** @param {Evidence} evidence @returns {HTMLElement} */
function createEvidence({ signal, summary, query, rows }) {
  return createElement("details", { className: "evidence" },
    createElement("summary", {}, createBadge(signal), " ", summary, " ", createLink(buildLink("query", { query: JSON.stringify(query) }), "Open")),
    createRows(query, rows));
}

/** @param {Investigation} report @param {Cause} cause @returns {HTMLElement} */
function createCause(report, cause) {
  const service = getChartedService(report, cause);
  const figures = (cause.figures ?? []).map(({ signal, name, unit, baseline, current }) =>
    [createBadge(signal), name, formatQuantity(baseline, unit), createElement("strong", {}, formatQuantity(current, unit))]);
  return createBox("card cause",
    createBox("toolbar", createElement("h2", {}, `${cause.rank}. ${cause.service}`), createBadge(cause.kind),
      createElement("code", {}, formatAttributes(cause.attributes)), createBox("spacer"),
      createNote(`onset ${formatTime(cause.onset)} · score ${cause.score.toFixed(2)}`)),
    createElement("p", {}, cause.summary),
    createElement("h3", {}, "Dependency path"),
    createElement("p", { className: "path" }, (cause.path ?? [cause.service]).map((name, index) => [index > 0 && " → ", createElement("span", {}, name)])),
    createElement("h3", {}, `Signals of ${service}`),
    createAsyncBox(() => loadCharts(report, service, cause)),
    figures.length > 0 && [createElement("h3", {}, "Figures"), createTable(["Signal", "Measurement", "Baseline", "Current"], figures)],
    createElement("h3", {}, "Evidence"),
    cause.evidence.map(createEvidence));
}

/** @param {string} id */
async function downloadMarkdown(id) {
  const href = URL.createObjectURL(await (await sendRequest(`investigations/${encodeURIComponent(id)}/markdown`)).blob());
  createElement("a", { href, download: `investigation-${id}.md` }).click();
  URL.revokeObjectURL(href);
}

/** @param {string} id @returns {Child} */
export function renderReport(id) {
  return createAsyncBox(async () => {
    /** @type {Investigation} */
    const report = await fetchJSON(`investigations/${encodeURIComponent(id)}`);
    const { service, snapshot } = report;
    const gaps = (report.coverage ?? []).filter(({ complete }) => !complete);
    const rerun = { service, ...report.current, baseline_start: report.baseline.start, baseline_end: report.baseline.end };
    return [
      createToolbar(`Investigation of ${service ?? "all services"}`, createBadge(report.verdict), createBox("spacer"),
        createLink(buildLink("coverage", { snapshot }), "Coverage"), createLink(buildLink("investigate", rerun), "Run again"),
        createElement("button", { onclick: () => downloadMarkdown(id).catch(alert) }, "Export Markdown")),
      createNote(`Current ${formatWindow(report.current)} · baseline ${formatWindow(report.baseline)} · snapshot ${snapshot}`),
      report.causes?.length
        ? report.causes.map((cause) => createCause(report, cause))
        : createCard("", createElement("p", {}, report.summary), service ? createAsyncBox(() => loadCharts(report, service)) : null),
      (gaps.length > 0 || Boolean(report.gaps?.length)) && createCard("What could not be seen",
        (report.gaps ?? []).map((sentence) => createElement("p", {}, sentence)),
        gaps.length > 0 && createTable(["Service", "Signal", "Covered through", "Lag", "Lagging sources"], gaps.map((gap) =>
          [gap.service, gap.signal, formatTime(gap.covered_through), `${formatNumber(gap.lag_seconds)} s`, (gap.lagging_sources ?? []).join(", ")]))),
      createCard("Ruled out", createTable(["Service", "Kind", "Attributes", "Reason"], (report.ruled_out ?? []).map((entry) =>
        [entry.service, createBadge(entry.kind), formatAttributes(entry.attributes), entry.reason]), "No other candidate was found.")),
    ];
  });
}
