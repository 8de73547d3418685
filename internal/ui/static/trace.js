import { buildLink, runQuery } from "./api.js";
import { createAsyncBox, createBox, createLink, createNote, createTable, createToolbar } from "./dom.js";
import { formatNumber, formatTimestamp, formatValue } from "./format.js";
import { createRecordDetails } from "./records.js";

const maxSpanCount = 5000;
/** Spans are searched within this many milliseconds of the record that links to the trace. */
const searchRadius = 3_600_000;

/** @param {RecordRow} span @returns {number} Unix milliseconds with a fraction, which Date.parse would drop. */
function getStartTime(span) {
  const text = formatValue(span.start_time);
  return Date.parse(`${text.slice(0, 19)}Z`) + 1000 * Number(`0${text.slice(19, -1)}`);
}

/** @param {RecordRow[]} spans @returns {Map<RecordRow, number>} The depth of each span, in depth-first order. */
function orderSpans(spans) {
  // A span that was sent in two batches has two records.
  const distinct = new Map(spans.map((span) => [
    JSON.stringify([span.span_id ?? span.name, span.kind, span.start_time, span.time, span.service]), span]));
  const sorted = [...distinct.values()].sort((a, b) => getStartTime(a) - getStartTime(b));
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

/** @param {RecordRow[]} spans @returns {HTMLElement} */
function createWaterfall(spans) {
  const start = Math.min(...spans.map(getStartTime));
  const length = Math.max(...spans.map((span) => getStartTime(span) + Number(span.duration_ns) / 1e6)) - start || 1;
  return createBox("card waterfall", createTable(["Span", "Duration", `0 – ${formatNumber(length)} ms`], [...orderSpans(spans)].map(([span, depth]) => {
    const duration = Number(span.duration_ns) / 1e6;
    const label = createRecordDetails(span, `${span.service}: ${span.name}`);
    label.style.paddingLeft = `${14 * Math.min(depth, 30)}px`;
    const bar = createBox(span.status === "error" ? "bar failed" : "bar");
    bar.style.marginLeft = `${(100 * (getStartTime(span) - start)) / length}%`;
    bar.style.width = `${(100 * duration) / length}%`;
    return [label, `${formatNumber(duration)}\u00a0ms`, bar];
  }), "The snapshot has no span of this trace."));
}

/** @param {string} traceID @param {URLSearchParams} parameters @returns {Child} */
export function renderTrace(traceID, parameters) {
  const time = Date.parse(parameters.get("time") ?? "") || Date.now();
  const selection = {
    snapshot: parameters.get("snapshot") ?? undefined, start: formatTimestamp(time - searchRadius), end: formatTimestamp(time + searchRadius),
    filter: [{ field: "trace_id", op: "=", value: traceID }],
  };
  return [
    createToolbar(`Trace ${traceID}`, createBox("spacer"), createLink(buildLink("query", { query: JSON.stringify({ ...selection, signal: "logs" }) }), "Logs of this trace")),
    createAsyncBox(async () => {
      const result = await runQuery({ ...selection, signal: "traces", limit: maxSpanCount });
      return [result.next_cursor && createNote(`Only the first ${maxSpanCount} spans are shown.`), createWaterfall(/** @type {RecordRow[]} */ (result.rows))];
    }),
  ];
}
