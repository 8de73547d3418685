import { downloadFile, fetchJSON } from "./api.js";
import {
  appendChild, createBadge, createBox, createButton, createCard, createElement, createLink, createNote, createSection,
  createTable, createToolbar,
} from "./dom.js";
import { createEvidence, loadServiceCharts } from "./evidence.js";
import { formatAttributes, formatQuantity, formatSeconds, formatTime, formatWindow } from "./format.js";
import { createIncidentPicker } from "./incidents.js";
import { buildLink } from "./links.js";
import { createAsyncBox } from "./loading.js";

/** The charts of later causes load when they are expanded. */
const expandedCauseCount = 2;

/**
 * An uninstrumented dependency has no records, so its caller is charted.
 * @param {Investigation} report @param {Cause} cause @returns {string}
 */
function getChartedService(report, cause) {
  return cause.kind === "dependency" ? (cause.path?.at(-2) ?? report.service ?? cause.service) : cause.service;
}

/** @param {ReportEvent[] | undefined} events @returns {Child[]} */
function createTimeline(events) {
  return (events ?? []).map(({ time, summary }) => createBox("event",
    createElement("time", { className: "muted" }, formatTime(time)), summary));
}

/** @param {Investigation} report @param {Cause} cause @returns {HTMLElement} */
function createMeasurements(report, cause) {
  const service = getChartedService(report, cause);
  const figures = (cause.figures ?? []).map(({ signal, name, unit, baseline, current, baseline_unknown }) => [
    createBadge(signal), name, baseline_unknown ? "unknown" : formatQuantity(baseline, unit),
    createElement("strong", {}, formatQuantity(current, unit)),
  ]);
  const createContent = () => [
    createSection(`Signals of ${service}`, createAsyncBox(() => loadServiceCharts(report, service, cause))),
    figures.length > 0 && createTable(["Signal", "Measurement", "Baseline", "Current"], figures),
    createSection("Evidence", cause.evidence?.map((evidence) => createEvidence(report, cause, evidence))),
  ];
  if (cause.rank <= expandedCauseCount) return createBox("", createContent());
  const details = createElement("details", {}, createElement("summary", {}, "Charts and evidence"));
  details.addEventListener("toggle", () => appendChild(details, createContent()), { once: true });
  return details;
}

/** @param {Investigation} report @param {Cause} cause @returns {Child} */
function createChain(report, cause) {
  const items = (cause.chain ?? []).map(({ role, service, time, summary, evidence: indexes }) => {
    const details = createElement("details", {}, createElement("summary", { className: "muted" }, "Evidence"));
    details.addEventListener("toggle", () => appendChild(details, cause.evidence?.map((evidence, index) =>
      indexes.includes(index) && createEvidence(report, cause, evidence))), { once: true });
    return createElement("li", {},
      createBox("toolbar", createBadge(role), createElement("strong", {}, service),
        time && createElement("time", { className: "muted" }, formatTime(time))),
      createElement("p", {}, summary), details);
  });
  return items.length > 0 &&
    createSection("From trigger to impact", createElement("ol", { className: "chain" }, items));
}

/** @param {Cause} cause @returns {Child} */
function createAlternatives({ alternatives }) {
  const rows = (alternatives ?? []).map(({ probability, kind, summary, distinction }) =>
    [formatQuantity(probability, "ratio"), createBadge(kind), summary, distinction]);
  return rows.length > 0 &&
    createSection("Alternatives", createTable(["Probability", "Kind", "Explanation", "What would decide"], rows));
}

/** @param {Investigation} report @param {Cause} cause @returns {HTMLElement} */
function createCause(report, cause) {
  const [headline, ...sentences] = cause.summary.split(/(?<=\.) (?=[A-Z])/);
  const { example_trace_id: traceID, detail, probability } = cause;
  const path = (cause.path ?? []).map((name, index) => [index > 0 && " → ", createElement("span", {}, name)]);
  const traceLink = buildLink(`traces/${traceID}`, { snapshot: report.snapshot, time: report.current.end });
  return createBox("card cause",
    createBox("toolbar", createElement("span", {}, `Cause ${cause.rank}: ${cause.service}`), createBadge(cause.kind),
      createElement("code", {}, formatAttributes(cause.attributes)),
      cause.already_present && createBadge("already_present"),
      createBox("spacer"),
      probability !== undefined && createElement("strong", {}, `${formatQuantity(probability, "ratio")} probable`)),
    createElement("h2", {}, headline),
    createBox("columns",
      createBox("", createElement("p", {}, sentences.join(" ")),
        detail && createElement("pre", { className: "detail" }, detail),
        traceID && createElement("p", {}, createLink(traceLink, "Example trace")),
        path.length > 1 && createElement("p", { className: "path" }, path)),
      createBox("timeline", createSection("What changed when", createTimeline(cause.events)))),
    createChain(report, cause),
    createAlternatives(cause),
    createMeasurements(report, cause));
}

/** @param {Investigation} report @returns {Child} */
function createImpact({ symptoms, causes }) {
  return Boolean(symptoms?.length) && createBox("card impact", createSection("Impact", symptoms?.map((symptom) =>
    createElement("p", {}, createBadge(symptom.ongoing ? "ongoing" : "ended"), ` ${symptom.summary} `,
      (causes?.length ?? 0) > 1 && createElement("span", { className: "muted" }, `Cause ${symptom.cause_rank}`)))));
}

/** @param {Investigation} report @returns {Child} */
function createGaps({ coverage, gaps }) {
  const rows = (coverage ?? []).filter(({ complete }) => !complete).map((gap) => [
    gap.service, gap.signal, gap.status && createBadge(gap.status), formatTime(gap.covered_through),
    formatSeconds(gap.lag_seconds), gap.lagging_sources?.join(", "),
  ]);
  return (rows.length > 0 || Boolean(gaps?.length)) && createCard("Missing data",
    gaps?.map((sentence) => createElement("p", {}, sentence)),
    rows.length > 0 && createTable(["Service", "Signal", "Status", "Covered through", "Lag", "Sources"], rows));
}

/** @param {string} id @returns {Child} */
export function renderReport(id) {
  return createAsyncBox(async () => {
    /** @type {Investigation} */
    const report = await fetchJSON(`investigations/${encodeURIComponent(id)}`);
    const { service, snapshot, current, baseline, causes, observations } = report;
    const hasBaseline = Date.parse(baseline.start) < Date.parse(baseline.end);
    const isRepeatable = hasBaseline && Date.parse(baseline.end) <= Date.parse(current.start);
    const baselineRange = isRepeatable ? { baseline_start: baseline.start, baseline_end: baseline.end } : {};
    const ruledOut = (report.ruled_out ?? []).map((entry) =>
      [entry.service, createBadge(entry.kind), formatAttributes(entry.attributes), entry.reason]);
    return [
      createToolbar(`Investigation of ${service ?? "all services"}`, createBadge(report.verdict), createBox("spacer"),
        createLink(buildLink("coverage", { snapshot }), "Coverage"),
        createLink(buildLink("investigate", { service, ...current, ...baselineRange }), "Run again"),
        createButton("Export Markdown", () =>
          downloadFile(`investigations/${encodeURIComponent(id)}/markdown`, `investigation-${id}.md`).catch(alert))),
      createNote(`Current ${formatWindow(current)}`, hasBaseline && ` · baseline ${formatWindow(baseline)}`,
        ` · snapshot ${snapshot}`),
      createIncidentPicker(id),
      report.verdict !== "cause_found" && createCard("", createElement("p", {}, report.summary),
        service && !causes?.length && createAsyncBox(() => loadServiceCharts(report, service))),
      createImpact(report),
      causes?.map((cause) => createCause(report, cause)),
      createGaps(report),
      Boolean(observations?.length) && createCard("Other observations", createTimeline(observations)),
      ruledOut.length > 0 &&
        createCard("Ruled out", createTable(["Service", "Kind", "Attributes", "Reason"], ruledOut)),
    ];
  });
}
