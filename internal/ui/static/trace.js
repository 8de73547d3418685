import { runQuery } from "./api.js";
import { createBox, createElement, createLink, createNote, createTable, createToolbar } from "./dom.js";
import { buildExplorerLink } from "./explorer.js";
import { formatQuantity, formatTime, formatTimestamp, formatValue } from "./format.js";
import { createAsyncBox } from "./loading.js";
import { createRecordDetails } from "./records.js";

const maxSpanCount = 5000;
/** Spans are searched within this distance from a known time of the trace, as in the Jaeger API. */
const searchRadiusMillis = 48 * 3_600_000;
const logMarginMillis = 3_600_000;

/** @param {RecordRow} span @returns {number} Unix milliseconds with a fraction, which Date.parse would drop. */
function getStartTime(span) {
  const text = formatValue(span.start_time);
  return Date.parse(`${text.slice(0, 19)}Z`) + 1000 * Number(`0${text.slice(19, -1)}`);
}

/** @param {RecordRow[]} spans @returns {Map<RecordRow, number>} The depth of each span, in depth-first order. */
function orderSpans(spans) {
  const sorted = [...spans].sort((a, b) => getStartTime(a) - getStartTime(b));
  /** @type {Map<JSONValue, RecordRow[]>} */
  const children = new Map(sorted.map((span) => [span.span_id, []]));
  for (const span of sorted) children.get(span.parent_span_id)?.push(span);
  /** @type {Map<RecordRow, number>} */
  const depths = new Map();
  /** @param {RecordRow} span @param {number} depth */
  const visitSpan = (span, depth) => {
    if (depths.has(span)) return;
    depths.set(span, depth);
    children.get(span.span_id)?.forEach((child) => visitSpan(child, depth + 1));
  };
  // The second pass reaches spans whose parent IDs form a cycle.
  [...sorted.filter((span) => !children.has(span.parent_span_id)), ...sorted].forEach((span) => visitSpan(span, 0));
  return depths;
}

/** @param {RecordRow[]} spans @returns {Child} */
function createWaterfall(spans) {
  const start = Math.min(...spans.map(getStartTime));
  const length = Math.max(...spans.map((span) => getStartTime(span) + Number(span.duration_ns) / 1e6)) - start || 1;
  const rows = [...orderSpans(spans)].map(([span, depth]) => {
    const duration = Number(span.duration_ns) / 1e6;
    const message = formatValue(span.status_message);
    const label = createBox("", createRecordDetails(span, `${span.service}: ${span.name}`),
      message && createElement("code", { className: "harmed" }, message));
    label.style.paddingLeft = `${Math.min(depth, 30) * 2}%`;
    const bar = createBox(span.status === "error" ? "bar failed" : "bar");
    bar.style.marginLeft = `${(100 * (getStartTime(span) - start)) / length}%`;
    bar.style.width = `${(100 * duration) / length}%`;
    return [label, formatQuantity(duration, "ms"), bar];
  });
  const serviceCount = new Set(spans.map(({ service }) => service)).size;
  return [
    createNote(`Started ${formatTime(formatTimestamp(start))} · spans: ${rows.length} · services: ${serviceCount}`),
    createBox("card waterfall", createTable(["Span", "Duration", `0 – ${formatQuantity(length, "ms")}`], rows)),
  ];
}

/** @param {number[]} times Unix milliseconds. @param {number} marginMillis @returns {TimeWindow} */
function getSearchWindow(times, marginMillis) {
  const [start, end] = [Math.min(...times) - marginMillis, Math.max(...times) + marginMillis].map(formatTimestamp);
  return { start, end };
}

/**
 * Searches all retained data, unless the spans near time include a root that starts there.
 * @param {Omit<Query, "start" | "end">} query @param {number} time NaN if unknown.
 * @returns {Promise<QueryResult<RecordRow>>}
 */
async function fetchSpans(query, time) {
  if (time) {
    /** @type {QueryResult<RecordRow>} */
    const near = await runQuery({ ...query, ...getSearchWindow([time], searchRadiusMillis) });
    if (near.rows.some((span) => !span.parent_span_id && getStartTime(span) >= time - searchRadiusMillis)) return near;
  }
  return runQuery(query);
}

/** @param {string} traceID @param {ViewParameters} parameters @returns {Child} */
export function renderTrace(traceID, { snapshot, time = "" }) {
  const selection = { snapshot, filter: [{ field: "trace_id", op: "=", value: traceID }] };
  const toolbar = createToolbar(`Trace ${traceID}`, createBox("spacer"));
  return [toolbar, createAsyncBox(async () => {
    const result = await fetchSpans({ ...selection, signal: "traces", limit: maxSpanCount }, Date.parse(time));
    const times = result.rows.flatMap((span) => [getStartTime(span), Date.parse(formatValue(span.time))]);
    const window = getSearchWindow(times.length ? times : [Date.parse(time) || Date.now()], logMarginMillis);
    toolbar.append(createLink(buildExplorerLink({ ...selection, signal: "logs", ...window }), "Logs of this trace"));
    if (result.rows.length === 0) return createBox("state empty", "No retained span has this trace ID.");
    const note = result.next_cursor && createNote(`Only the first ${maxSpanCount} spans are shown.`);
    return [note, createWaterfall(result.rows)];
  })];
}
