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

/** @param {TimeWindow} window @returns {TimeWindow} The whole steps of 10 s in its last minute. It can be empty. */
function getLastMinute(window) {
  const end = Math.floor(Date.parse(window.end) / 10_000) * 10_000;
  const start = Math.max(end - 60_000, Math.ceil(Date.parse(window.start) / 10_000) * 10_000);
  return { start: formatTimestamp(Math.min(start, end)), end: formatTimestamp(end) };
}

/**
 * @param {RecentOverview[]} recents @param {string} service @param {Measure} measure @param {TimeWindow} window
 * @returns {number | null} The value in the last minute of window.
 */
function getRecentValue(recents, service, measure, window) {
  const recent = recents.find((other) => other.window.end === getLastMinute(window).end);
  const series = recent?.overview.services.find((other) => other.service === service);
  return recent ? evaluateMeasure(recent.overview, series, measure, recent.window).meanValue : null;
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
  const endsNow = !series.late_since && Date.parse(window.end) >= getNewestTime(overview);
  const hasRequests = series.requests.some(Boolean) || symptoms.some(({ kind }) => kind === "throughput");
  const chartedMeasures = hasRequests ? measures.filter(({ title }) => title !== "Logs") : measures.slice(3);
  const charts = chartedMeasures.map((measure) => {
    const [deliveredValue, newestValue] = [deliveredWindow, window].map((times) => getRecentValue(recents, service, measure, times));
    // The records that have arrived give a ratio of their own, but only a lower bound of a rate.
    const isPartial = Boolean(series.late_since) && newestValue !== null &&
      (deliveredValue === null || measure.unit !== "1/s" || newestValue > deliveredValue);
    const recentValue = isPartial ? newestValue : deliveredValue;
    const { points } = evaluateMeasure(overview, series, measure, isPartial ? window : deliveredWindow, endsNow);
    const isHarmed = symptoms.some(({ kind }) => kind === measure.symptomKind);
    return createChart({
      ...measure, ...getAxisRange(window), onset: symptoms[0] && Date.parse(symptoms[0].onset),
      uncoveredFrom: series.late_since ? Date.parse(series.late_since) : undefined,
      changes: selectChanges(changes, service),
      figure: recentValue === null ? "no data" : `${formatQuantity(recentValue, measure.unit)}${isPartial ? " (partial)" : ""}`,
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
 * Returns the last minute of window, and the last delivered one, for each service of overview, with one request for each
 * distinct minute.
 * @param {Overview} overview @param {TimeWindow} window @returns {Promise<RecentOverview[]>}
 */
function fetchRecentOverviews(overview, window) {
  const ends = overview.services.map((series) => getLastMinute(getDeliveredWindow(window, series)).end);
  const newestEnd = getLastMinute(window).end;
  const minutes = [...new Set([newestEnd, ...ends])].map((end) => getLastMinute({ ...window, end }));
  return Promise.all(minutes.filter(({ start, end }) => start !== end).map(async (lastMinute) => {
    const parameters = new URLSearchParams({ ...lastMinute, step: "10s", snapshot: overview.snapshot });
    for (const [index, { service }] of overview.services.entries()) {
      if ([newestEnd, ends[index]].includes(lastMinute.end)) parameters.append("service", service);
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
  const isAfterNewest = Date.parse(window.start) >= getNewestTime(overview);
  const chartWindow = isAfterNewest
    ? window : { ...window, end: formatTimestamp(Math.min(Date.parse(window.end), getNewestTime(overview))) };
  const changes = fetchChanges(chartWindow, services.map(({ service }) => service), overview.snapshot);
  const usage = fetchUsage(services.map(({ service }) => service));
  const recents = await fetchRecentOverviews(overview, chartWindow);
  /** @param {number} pageOffset */
  const buildPageLink = (pageOffset) => buildLink("services", { ...parameters, offset: `${Math.max(0, pageOffset)}` });
  return [
    createNote(createElement("strong", {}, `${unhealthyCount} unhealthy of ${serviceCount}.`),
      " Figures are of the last minute of the range whose data has arrived, unless they are partial. Drag over a chart to investigate that time."),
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
