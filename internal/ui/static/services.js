import { InputError, fetchJSON, fetchOverview, maxOverviewMillis } from "./api.js";
import { fetchChanges, selectChanges } from "./changes.js";
import { createChart, getAxisRange } from "./chart.js";
import { createBadge, createBox, createElement, createLink, createNote, createPager, createToolbar } from "./dom.js";
import { formatQuantity, formatTime, formatTimestamp, formatWindow } from "./format.js";
import { createField, createForm, createInput } from "./forms.js";
import { buildLink, openLink } from "./links.js";
import { createLiveBox } from "./loading.js";
import { evaluateMeasure, measures } from "./measures.js";
import { createRangeFields, resolveWindow } from "./time_fields.js";
import { createStoredBytes, fetchUsage, resetUsage } from "./usage.js";

const pageSize = 20;
/** @type {Record<string, string>} */
const symptomLabels = { throughput: "low throughput", latency: "high latency", lag: "queue lag" };
/** Charts that end now omit this much, because senders batch their newest records. */
const senderDelayMillis = 10_000;

/** @param {Overview} overview @returns {number} The Unix milliseconds at which its charts end at the latest. */
function getNewestTime(overview) {
  return Math.floor(Date.parse(overview.sealed_at) / 1000) * 1000 - senderDelayMillis;
}

/** @param {TimeWindow} window @param {ServiceSeries} series @returns {TimeWindow} The part without late data. */
function getDeliveredWindow(window, series) {
  const end = Math.min(Date.parse(window.end), Date.parse(series.late_since ?? window.end));
  return { ...window, end: formatTimestamp(end) };
}

/** @param {TimeWindow} window @returns {TimeWindow} Its last minute in whole steps of 10 s. */
function getLastMinute(window) {
  const end = Math.floor(Date.parse(window.end) / 10_000) * 10_000;
  return { start: formatTimestamp(end - 60_000), end: formatTimestamp(end) };
}

/**
 * @param {Overview} overview @param {ServiceSeries} series @param {TimeWindow} window
 * @param {ViewParameters} range The range that the user chose, if any. @param {RecentOverview[]} recents
 * @param {Promise<Change[] | null>} changes Those of all services of overview.
 * @param {Promise<Usage | null>} usage Likewise. @returns {HTMLElement}
 */
function createServiceCard(overview, series, window, range, recents, changes, usage) {
  const { service, symptoms } = series;
  const deliveredWindow = getDeliveredWindow(window, series);
  const [recent] = recents.filter((other) => other.window.end === getLastMinute(deliveredWindow).end);
  const endsNow = !series.late_since && Date.parse(window.end) >= getNewestTime(overview);
  const recentSeries = recent.overview.services.find((other) => other.service === service);
  const hasRequests = series.requests.some(Boolean) || symptoms.some(({ kind }) => kind === "throughput");
  const chartedMeasures = hasRequests ? measures.filter(({ title }) => title !== "Logs") : measures.slice(3);
  const charts = chartedMeasures.map((measure) => {
    const { points } = evaluateMeasure(overview, series, measure, deliveredWindow, endsNow);
    const recentValue = evaluateMeasure(recent.overview, recentSeries, measure, recent.window).meanValue;
    const isHarmed = symptoms.some(({ kind }) => kind === measure.symptomKind);
    return createChart({
      ...measure, ...getAxisRange(window), onset: symptoms[0] && Date.parse(symptoms[0].onset),
      uncoveredFrom: series.late_since ? Date.parse(series.late_since) : undefined,
      changes: selectChanges(changes, service),
      figure: recentValue === null ? "no data" : formatQuantity(recentValue, measure.unit),
      series: [{ label: measure.title, style: isHarmed ? "harmed" : "series-0", points }],
      onSelect: (selection) => openLink(buildLink("investigate", { service, ...selection })),
    });
  });
  const views = { Logs: "logs", Traces: "traces", Metrics: "metrics", Investigate: "investigate" };
  const stateWithoutSymptoms = series.late_since || overview.expired ? "late" : "healthy";
  return createBox(`card service ${symptoms.length ? "unhealthy" : stateWithoutSymptoms}`,
    createBox("toolbar", createElement("h2", {}, service),
      symptoms.map(({ kind, onset }) =>
        createBadge(`${symptomLabels[kind] ?? kind} since ${formatTime(onset).slice(11)}`)),
      series.late_since && createBadge(`data is late after ${formatTime(series.late_since).slice(11, 19)}`),
      createStoredBytes(usage, service),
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
 * Returns the last delivered minute of window for each service of overview, with one request for each distinct minute.
 * @param {Overview} overview @param {TimeWindow} window @returns {Promise<RecentOverview[]>}
 */
function fetchRecentOverviews(overview, window) {
  const ends = overview.services.map((series) => getLastMinute(getDeliveredWindow(window, series)).end);
  return Promise.all([...new Set(ends)].map(async (end) => {
    const lastMinute = getLastMinute({ ...window, end });
    const parameters = new URLSearchParams({ ...lastMinute, step: "10s", snapshot: overview.snapshot });
    for (const [index, { service }] of overview.services.entries()) {
      if (ends[index] === end) parameters.append("service", service);
    }
    return { window: lastMinute, overview: await fetchJSON(`services?${parameters}`) };
  }));
}

/** @param {ViewParameters} parameters @returns {Promise<Child>} */
async function loadServices(parameters) {
  const { search, snapshot, start, end } = parameters;
  const window = await resolveOverviewWindow(parameters);
  const overview = await fetchOverview(window, { search, snapshot, offset: parameters.offset, limit: `${pageSize}` });
  const { services, service_count: serviceCount, unhealthy_count: unhealthyCount } = overview;
  if (serviceCount === 0) {
    return createBox("state empty", `No matching service has data in ${formatWindow(window)}. ${overview.expired ?? ""}`.trim());
  }
  const offset = Number(parameters.offset ?? 0);
  const chartWindow = { ...window, end: formatTimestamp(Math.min(Date.parse(window.end), getNewestTime(overview))) };
  const changes = fetchChanges(chartWindow, services.map(({ service }) => service), overview.snapshot);
  const usage = fetchUsage(services.map(({ service }) => service));
  const recents = await fetchRecentOverviews(overview, chartWindow);
  /** @param {number} pageOffset */
  const buildPageLink = (pageOffset) => buildLink("services", { ...parameters, offset: `${Math.max(0, pageOffset)}` });
  return [
    createNote(createElement("strong", {}, `${unhealthyCount} unhealthy of ${serviceCount}.`),
      " Figures are of the last minute of the range whose data has arrived. Drag over a chart to investigate that time."),
    overview.expired && createNote(createElement("strong", {}, overview.expired), " Charts and symptoms lack them."),
    services.map((series) => createServiceCard(overview, series, chartWindow, { start, end }, recents, changes, usage)),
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
  resetUsage();
  return [createToolbar("Services"), form, createLiveBox(() => loadServices(parameters))];
}
