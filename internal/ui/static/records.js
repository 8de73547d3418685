import { buildLink, runQuery } from "./api.js";
import { createChart } from "./chart.js";
import { createAsyncBox, createBadge, createBox, createCard, createElement, createLink, createNote, createTable, createToolbar } from "./dom.js";
import { formatNumber, formatTime, formatValue, formatWindow } from "./format.js";

const chartColorCount = 6;

/** @param {RecordRow} row @param {string} text @returns {HTMLElement} */
export function createRecordDetails(row, text) {
  return createElement("details", {}, createElement("summary", {}, createElement("code", {}, text)), createElement("pre", {}, JSON.stringify(row, null, 2)));
}

/** @param {Query} query @param {RecordRow[]} rows @returns {HTMLElement} */
function createRecordTable({ signal, snapshot }, rows) {
  return createTable(["Time", "Service", "Host", "", "Record", ""], rows.map((row) => {
    const level = formatValue(row.severity ?? row.status);
    const text = {
      logs: formatValue(row.body),
      traces: `${row.name}, ${formatNumber(Number(row.duration_ns) / 1e6)} ms`,
      metrics: `${row.name} = ${formatValue(row.value ?? { count: row.count, sum: row.sum })}`,
    }[signal];
    const trace = row.trace_id ? createLink(buildLink(`traces/${row.trace_id}`, { snapshot, time: formatValue(row.time) }), "Trace") : null;
    return [formatTime(formatValue(row.time)), formatValue(row.service), formatValue(row.host), level && createBadge(level), createRecordDetails(row, text), trace];
  }));
}

/** @param {Query} query @param {AggregateRow[]} rows @returns {Child} */
function createAggregateView(query, rows) {
  const names = (query.aggregates ?? []).map(({ op, field, q }) => (field ? `${op}(${field}${q ? `, ${q}` : ""})` : op));
  const fields = query.group_by ?? [];
  const table = createTable([...(query.step ? ["time"] : []), ...fields, ...names], rows.map(({ time, group, values }) => [
    ...(time ? [formatTime(time)] : []), ...fields.map((field) => formatValue(group?.[field])),
    ...values.map((value) => (typeof value === "number" ? value.toLocaleString("en", { maximumSignificantDigits: Number.isInteger(value) ? 21 : 5 }) : formatValue(value))),
  ]));
  if (!query.step || rows.length === 0) return table;
  /** @param {AggregateRow} row */
  const getLabel = ({ group }) => Object.values(group ?? {}).map(formatValue).join(" ");
  const groups = [...new Set(rows.map(getLabel))];
  return [
    createBox("grid", names.map((title, valueIndex) => createChart({
      title, start: Date.parse(query.start), end: Date.parse(query.end),
      series: groups.slice(0, chartColorCount).map((label, index) => ({
        label, style: `series-${index}`,
        points: rows.filter((row) => getLabel(row) === label).map(({ time, values }) =>
          [Date.parse(time ?? ""), values[valueIndex] !== null && Number.isFinite(Number(values[valueIndex])) ? Number(values[valueIndex]) : null]),
      })),
    }))),
    groups.length > chartColorCount && createNote(`The charts show the first ${chartColorCount} of ${groups.length} groups.`),
    table,
  ];
}

/** @param {Query} query @param {QueryResult["rows"]} rows @returns {Child} */
export function createRows(query, rows) {
  return query.aggregates?.length
    ? createAggregateView(query, /** @type {AggregateRow[]} */ (rows))
    : createRecordTable(query, /** @type {RecordRow[]} */ (rows));
}

/** @param {Query} query @returns {Child} Links to the same selection as records and as a chart. */
function createAlternativeViews({ snapshot, signal, start, end, filter, group_by, aggregates, step }) {
  const selection = { snapshot, signal, start, end, filter };
  const chartStep = `${10 * Math.ceil((Date.parse(end) - Date.parse(start)) / 600_000)}s`;
  const defaultAggregate = signal === "metrics" ? { op: "avg", field: "value" } : { op: "count" };
  const chart = { ...selection, group_by, aggregates: aggregates ?? [defaultAggregate], step: chartStep };
  return [
    Boolean(aggregates) && createLink(buildLink("query", { query: JSON.stringify({ ...selection, limit: 200 }) }), "Records"),
    step !== chartStep && createLink(buildLink("query", { query: JSON.stringify(chart) }), "Chart"),
  ];
}

/** @param {URLSearchParams} parameters @returns {Child} */
export function renderQuery(parameters) {
  return createAsyncBox(async () => {
    /** @type {Query} */
    const query = JSON.parse(parameters.get("query") ?? "{}");
    const result = await runQuery(query);
    const pinned = { ...query, snapshot: result.snapshot };
    const conditions = (query.filter ?? []).map(({ field, op, value }) => `${field} ${op} ${formatValue(value)}`);
    return [
      createToolbar({ logs: "Logs", traces: "Spans", metrics: "Metrics" }[query.signal], createBox("spacer"), createAlternativeViews(query)),
      createNote([formatWindow(query), ...conditions, `snapshot ${result.snapshot}`].join(" · ")),
      createCard("", createRows(query, result.rows)),
      result.next_cursor && createLink(buildLink("query", { query: JSON.stringify({ ...pinned, cursor: result.next_cursor }) }), "Next page"),
    ];
  });
}
