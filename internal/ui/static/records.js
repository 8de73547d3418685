// Tables of query rows.

import { createBadge, createBox, createElement, createLink, createTable } from "./dom.js";
import { formatFilter, formatQuantity, formatValue } from "./format.js";
import { buildLink } from "./links.js";

/**
 * @param {RecordRow} row @param {string} text @param {(filter: Filter) => string} [buildFilterLink]
 * @returns {HTMLElement} text, which expands into the fields of row.
 */
export function createRecordDetails(row, text, buildFilterLink) {
  const details = createElement("details", {}, createElement("summary", {}, createElement("code", {}, text)));
  /** @param {[string, JSONValue]} entry */
  const createEntry = ([field, value]) => [
    createElement("dt", {}, field),
    createElement("dd", {}, createElement("code", {}, formatValue(value)),
      buildFilterLink && typeof value !== "object" && Object.entries({ only: "=", exclude: "!=" }).map(([label, op]) =>
        createLink(buildFilterLink({ field, op, value }), label))),
  ];
  const appendFields = () => details.append(createElement("dl", {}, Object.entries(row).map(createEntry)));
  details.addEventListener("toggle", appendFields, { once: true });
  return details;
}

/** @param {Signal} signal @param {RecordRow} row @returns {string} */
function describeRecord(signal, { body, name, duration_ns, status_message, value, count, sum, unit }) {
  if (signal === "logs") return formatValue(body) || "(no body)";
  if (signal === "traces") {
    return [name, formatQuantity(Number(duration_ns), "ns"), status_message].filter(Boolean).join(" · ");
  }
  return `${name} = ${formatValue(value ?? { count, sum })} ${formatValue(unit)}`;
}

/**
 * @param {Query} query @param {RecordRow[]} rows @param {(filter: Filter) => string} [buildFilterLink]
 * @returns {HTMLElement}
 */
export function createRecordTable({ signal, snapshot }, rows, buildFilterLink) {
  return createBox("records", createTable(["Time", "Service", "Host", "", "Record", ""], rows.map((row) => {
    const level = formatValue(row.severity ?? row.status).replace("unset", "");
    const time = formatValue(row.time);
    return [
      new Date(time).toISOString().slice(0, -1).replace("T", " "), formatValue(row.service), formatValue(row.host),
      level && createBadge(level), createRecordDetails(row, describeRecord(signal, row), buildFilterLink),
      row.trace_id ? createLink(buildLink(`traces/${row.trace_id}`, { snapshot, time }), "Trace") : null,
    ];
  }), "No record matches."));
}

/** @param {Aggregate} aggregate @returns {string} */
function describeAggregate({ op, field, q, filter }) {
  const name = [q === undefined ? op : `p${100 * q}`, field?.replace("duration_ns", "duration")].join(" ").trim();
  return filter?.length ? `${name} where ${filter.map(formatFilter).join(" and ")}` : name;
}

/** @param {Query} query @param {AggregateRow[]} rows @returns {HTMLElement} A table without the empty columns. */
export function createAggregateTable({ group_by = [], aggregates = [] }, rows) {
  const fields = group_by.filter((field) => rows.some(({ group }) => (group?.[field] ?? "") !== ""));
  const columns = [...aggregates.entries()].filter(([index, { op }]) =>
    rows.some(({ values }) => values[index] !== (op === "sum" ? 0 : null)));
  const headings = [...fields, ...columns.map(([, aggregate]) => describeAggregate(aggregate))];
  return createTable(headings, rows.map(({ group, values }) => [
    ...fields.map((field) => formatValue(group?.[field] ?? "")),
    ...columns.map(([index, { field }]) => {
      const value = values[index];
      if (typeof value !== "number") return value;
      if (field === "duration_ns") return formatQuantity(value, "ns");
      return value.toLocaleString("en", { maximumSignificantDigits: Number.isInteger(value) ? 21 : 5 });
    }),
  ]));
}
