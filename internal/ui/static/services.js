import { buildLink, chooseStepSeconds, fetchOverview } from "./api.js";
import { createChart, listMeasurePoints, measures } from "./chart.js";
import { createAsyncBox, createBox, createElement, createForm, createInput, createLink, createNote, createToolbar } from "./dom.js";
import { formatTimestamp, formatWindow } from "./format.js";

const maxServiceCount = 50;
/** The default range ends this long ago, because senders batch their newest records. */
const senderDelay = 10_000;
const rangeMinutes = { "15m": 15, "1h": 60, "6h": 360, "24h": 1440 };

/** @param {number} minutes @returns {TimeWindow} */
function getRecentWindow(minutes) {
  const end = 10_000 * Math.floor((Date.now() - senderDelay) / 10_000);
  return { start: formatTimestamp(end - minutes * 60_000), end: formatTimestamp(end) };
}

/** @param {Overview} overview @param {ServiceSeries} series @param {TimeWindow} window @returns {HTMLElement} */
function createServiceCard(overview, series, window) {
  const { service } = series;
  /** @param {number} start @param {number} end */
  const onSelect = (start, end) => {
    location.hash = buildLink("investigate", { service, start: formatTimestamp(start), end: formatTimestamp(end) });
  };
  const logs = { signal: "logs", ...window, filter: [{ field: "service", op: "=", value: service }], order: "desc", limit: 200 };
  const shown = series.requests.some(Boolean) ? measures.slice(0, 3) : measures.slice(3);
  return createBox("card service",
    createBox("toolbar", createElement("h2", {}, service), createBox("spacer"),
      createLink(buildLink("query", { query: JSON.stringify(logs) }), "Logs"),
      createLink(buildLink("coverage", { service }), "Coverage"),
      createLink(buildLink("investigate", { service }), "Investigate")),
    createBox("grid", shown.map((measure, index) => createChart({
      title: measure.title, start: Date.parse(window.start), end: Date.parse(window.end), onSelect,
      series: [{ label: measure.title, style: `series-${index}`, points: listMeasurePoints(overview, series, measure, window) }],
    }))));
}

/** @param {number[]} values @returns {number} */
function computeSum(values) {
  return values.reduce((a, b) => a + b, 0);
}

/** @param {URLSearchParams} parameters @returns {Child} */
export function renderServices(parameters) {
  const recent = getRecentWindow(15);
  const window = { start: parameters.get("start") ?? recent.start, end: parameters.get("end") ?? recent.end };
  const name = parameters.get("name") ?? "";
  const fields = { name: createInput("Service name", name), start: createInput("Start", window.start), end: createInput("End", window.end) };
  return [
    createToolbar("Services", createBox("spacer"), Object.entries(rangeMinutes).map(([label, minutes]) =>
      createLink(buildLink("services", { name, ...getRecentWindow(minutes) }), `Last ${label}`))),
    createForm(fields, "Show", (values) => { location.hash = buildLink("services", values); }),
    createAsyncBox(async () => {
      const overview = await fetchOverview(window, chooseStepSeconds(Date.parse(window.start), Date.parse(window.end)), parameters.get("snapshot"));
      const services = overview.services.filter(({ service }) => service.toLowerCase().includes(name.toLowerCase()));
      if (services.length === 0) return createBox("state empty", `No matching service has data in ${formatWindow(window)}.`);
      services.sort((a, b) => computeSum(b.errors) - computeSum(a.errors) || computeSum(b.requests) - computeSum(a.requests));
      return [
        createNote(`${Math.min(services.length, maxServiceCount)} of ${services.length} services, most errors first. Drag over a chart to investigate that time.`),
        services.slice(0, maxServiceCount).map((series) => createServiceCard(overview, series, window)),
      ];
    }),
  ];
}
