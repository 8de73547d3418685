import { InputError, fetchJSON, fetchOverview, maxOverviewMillis } from "./api.js";
import { createChart, getAxisRange } from "./chart.js";
import { createBadge, createBox, createElement, createLink, createNote, createPager, createToolbar } from "./dom.js";
import { formatQuantity, formatTime, formatTimestamp, formatWindow } from "./format.js";
import { createField, createForm, createInput } from "./forms.js";
import { buildLink, openLink } from "./links.js";
import { createLiveBox } from "./loading.js";
import { evaluateMeasure, measures } from "./measures.js";
import { createRangeFields, resolveWindow } from "./time_fields.js";

const pageSize = 20;
/** @type {Record<string, string>} */
const symptomLabels = { throughput: "low throughput", latency: "high latency", lag: "queue lag" };
/** Charts that end now omit this much, because senders batch their newest records. */
const senderDelayMillis = 10_000;

/**
 * @param {Overview} overview @param {ServiceSeries} series @param {TimeWindow} window
 * @param {ViewParameters} range The range that the user chose, if any. @param {RecentOverview} recent
 * @returns {HTMLElement}
 */
function createServiceCard(overview, series, window, range, recent) {
  const { service, symptoms } = series;
  const recentSeries = recent.overview.services.find((other) => other.service === service);
  const hasRequests = series.requests.some(Boolean) || symptoms.some(({ kind }) => kind === "throughput");
  const chartedMeasures = hasRequests ? measures.filter(({ title }) => title !== "Logs") : measures.slice(3);
  const charts = chartedMeasures.map((measure) => {
    const { points } = evaluateMeasure(overview, series, measure, window, !range.end);
    const recentValue = evaluateMeasure(recent.overview, recentSeries, measure, recent.window).meanValue;
    const isHarmed = symptoms.some(({ kind }) => kind === measure.symptomKind);
    return createChart({
      ...measure, ...getAxisRange(window), onset: symptoms[0] && Date.parse(symptoms[0].onset),
      figure: recentValue === null ? "no data" : formatQuantity(recentValue, measure.unit),
      series: [{ label: measure.title, style: isHarmed ? "harmed" : "series-0", points }],
      onSelect: (selection) => openLink(buildLink("investigate", { service, ...selection })),
    });
  });
  const views = { Logs: "logs", Traces: "traces", Metrics: "metrics", Investigate: "investigate" };
  return createBox(`card service ${symptoms.length ? "unhealthy" : "healthy"}`,
    createBox("toolbar", createElement("h2", {}, service),
      symptoms.map(({ kind, onset }) =>
        createBadge(`${symptomLabels[kind] ?? kind} since ${formatTime(onset).slice(11)}`)),
      createBox("spacer"),
      createBox("links", Object.entries(views).map(([label, view]) =>
        createLink(buildLink(view, { service, ...range }), label)))),
    createBox("grid", charts));
}

/** @param {ViewParameters} values @returns {Promise<TimeWindow>} */
async function resolveOverviewWindow(values) {
  const window = await resolveWindow(values);
  const { start, end } = getAxisRange(window);
  if (end - start > maxOverviewMillis) throw new InputError({ start: "start and end must be at most 7 days apart" });
  return window;
}

/**
 * Returns the last minute of window, in steps of 10 s, for the services of overview.
 * @param {Overview} overview @param {TimeWindow} window @returns {Promise<RecentOverview>}
 */
async function fetchRecentOverview(overview, window) {
  const end = Math.floor(Date.parse(window.end) / 10_000) * 10_000;
  const lastMinute = { start: formatTimestamp(end - 60_000), end: formatTimestamp(end) };
  const parameters = new URLSearchParams({ ...lastMinute, step: "10s", snapshot: overview.snapshot });
  for (const { service } of overview.services) parameters.append("service", service);
  return { window: lastMinute, overview: await fetchJSON(`services?${parameters}`) };
}

/** @param {ViewParameters} parameters @returns {Promise<Child>} */
async function loadServices(parameters) {
  const { search, snapshot, start, end } = parameters;
  const window = await resolveOverviewWindow(parameters);
  const overview = await fetchOverview(window, { search, snapshot, offset: parameters.offset, limit: `${pageSize}` });
  const { services, service_count: serviceCount, unhealthy_count: unhealthyCount } = overview;
  if (serviceCount === 0) return createBox("state empty", `No matching service has data in ${formatWindow(window)}.`);
  const offset = Number(parameters.offset ?? 0);
  const chartWindow = end ? window : { ...window, end: formatTimestamp(Date.parse(window.end) - senderDelayMillis) };
  const recent = await fetchRecentOverview(overview, chartWindow);
  /** @param {number} pageOffset */
  const buildPageLink = (pageOffset) => buildLink("services", { ...parameters, offset: `${Math.max(0, pageOffset)}` });
  return [
    createNote(createElement("strong", {}, `${unhealthyCount} unhealthy of ${serviceCount}.`),
      " Figures are of the last minute of the range. Drag over a chart to investigate that time."),
    services.map((series) => createServiceCard(overview, series, chartWindow, { start, end }, recent)),
    createPager({
      "Previous page": offset > 0 && buildPageLink(offset - pageSize),
      "Next page": offset + pageSize < serviceCount && buildPageLink(offset + pageSize),
    }),
  ];
}

/** @param {ViewParameters} parameters @returns {Child} */
export function renderServices(parameters) {
  const fields = [createField("Name contains", createInput("search", parameters)), createRangeFields(parameters)];
  const form = createForm(fields, "Show", async (values) => {
    await resolveOverviewWindow(values);
    return buildLink("services", values);
  });
  form.querySelector("select")?.addEventListener("change", () => form.requestSubmit());
  return [createToolbar("Services"), form, createLiveBox(() => loadServices(parameters))];
}
