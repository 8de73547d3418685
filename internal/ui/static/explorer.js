// The search pages of logs, spans and metrics.

import { APIError, InputError, fetchJSON, readWithFallback, runQuery } from "./api.js";
import { fetchChanges } from "./changes.js";
import { buildComparisonParameters, createComparison } from "./comparison.js";
import {
  createBox, createCard, createElement, createLink, createNote, createPager, createTable, createToolbar,
} from "./dom.js";
import { listFormFilters, parseCondition } from "./filters.js";
import { capitalizeText, formatFilter, formatValue } from "./format.js";
import { createField, createForm, createInput, createSelect } from "./forms.js";
import { buildLink, openLink } from "./links.js";
import { createAsyncBox } from "./loading.js";
import { createPanels } from "./panels.js";
import { createRecordTable } from "./records.js";
import { createServiceField, resolveService } from "./service_field.js";
import { createRangeFields, resolveWindow } from "./time_fields.js";

const pageSize = 100;
const maxQueryLimit = 100_000;
const withoutComparison = { selected: "", baseline_start: "", baseline_end: "" };
const traceIDPattern = /^(00-)?[\da-f]{32}(-[\da-f]{16}-\d\d)?$/i;

/**
 * Lets the node validate part of a query, over a range without records.
 * @param {string} fieldName The form field that shows the error. @param {Partial<Query>} query
 */
async function validateQuery(fieldName, query) {
  await fetchJSON("query", { ...query, start: "1971-01-01", end: "1971-01-02" }).catch((error) => {
    throw error instanceof APIError && error.status === 400 ? new InputError({ [fieldName]: error.message }) : error;
  });
}

/** @returns {HTMLElement} */
function createTraceLookup() {
  const field = createField("Trace ID, of any age", createInput("trace_id", {}));
  return createForm([field], "Open", async ({ trace_id: value }) => {
    if (!value) throw new InputError({ trace_id: "expected a trace ID or a traceparent header" });
    await validateQuery("trace_id", { signal: "traces", filter: [{ field: "trace_id", op: "=", value }] });
    return buildLink(`traces/${encodeURIComponent(value)}`);
  });
}

class Explorer {
  /** @param {Signal} signal @param {ViewParameters} parameters */
  constructor(signal, { cursor, before, tie_count, page_end, ...parameters }) {
    this.signal = signal;
    /** @type {Filter[]} Those that a comparison applies only to its selection. */
    this.selectedFilters = JSON.parse(parameters.selected ?? "[]");
    this.page = { cursor, before, tieCount: Number(tie_count ?? 0), end: page_end };
    this.parameters = parameters;
    /** @type {Filter[]} Those without a form field. */
    this.filters = JSON.parse(parameters.filter ?? "[]");
  }

  /** @param {ViewParameters} changes @returns {string} */
  buildLink(changes) {
    return buildLink(this.signal, { ...this.parameters, ...changes });
  }

  /** @returns {Child[]} */
  createSignalFields() {
    const { signal, parameters } = this;
    if (signal === "metrics") return [createField("Metric", createInput("name", parameters, "list all"))];
    if (signal === "logs") {
      const levels = { "": "all", info: "info and above", warn: "warn and above", error: "error and above" };
      return [
        createField("Search", createInput("search", parameters, 'words or "a phrase"')),
        createField("Severity", createSelect("severity", parameters, levels)),
      ];
    }
    return [
      createField("Span name contains", createInput("search", parameters)),
      createField("Status", createSelect("status", parameters, { "": "all", error: "error" })),
      createField("Minimum duration", createInput("min_duration", parameters, "such as 250ms")),
    ];
  }

  /** @returns {HTMLElement} */
  createSearchForm() {
    const { signal, parameters } = this;
    const fields = [
      this.createSignalFields(), createServiceField(parameters), createBox("line-break"),
      createField("Add a filter", createInput("condition", {}, "attr.http.route = /pay")),
      createField("Group charts by", createInput("group", parameters, "such as version")),
      createRangeFields(parameters),
    ];
    return createForm(fields, "Search", async ({ condition, ...values }) => {
      const { min_duration, group } = values;
      const added = condition ? [parseCondition(condition)] : [];
      const durationFilter = listFormFilters(signal, { min_duration });
      const [service] = await Promise.all([
        resolveWindow(values).then((window) => resolveService(values.service, window)),
        condition && validateQuery("condition", { signal, filter: added }),
        min_duration && validateQuery("min_duration", { signal, filter: durationFilter }),
        group && validateQuery("group", { signal, group_by: splitFields(group), aggregates: [{ op: "count" }] }),
      ]);
      const filter = encodeFilters([...this.filters, ...added]);
      const counter = values.name ? "" : parameters.counter; // It describes the metric of the evidence.
      return this.buildLink({ ...values, service, filter, counter, snapshot: "", ...withoutComparison });
    });
  }

  /** @returns {HTMLElement} */
  createFilterList() {
    const { search = "" } = this.parameters;
    return createBox("toolbar", this.filters.map((filter, index) => {
      const href = this.buildLink({ filter: encodeFilters(this.filters.toSpliced(index, 1)) });
      return createElement("a", { className: "chip", href, title: "Remove this filter" }, `${formatFilter(filter)} ×`);
    }), traceIDPattern.test(search) && createLink(buildLink(`traces/${search}`), `Open trace ${search}`));
  }

  /** @param {Query} selection @returns {Promise<Child>} */
  async loadRecords(selection) {
    const { cursor, before, tieCount } = this.page;
    let [end, repeatedCount] = [this.page.end ?? selection.end, 0];
    /** @type {QueryResult<RecordRow>} */
    const result = await readWithFallback(selection.snapshot, (available) => {
      // A cursor ends with its snapshot. The page then starts at the time of the previous page's last record, after
      // the tieCount records of that time that earlier pages have shown.
      if (!available && before) [end, repeatedCount] = [addNanosecond(before), tieCount];
      const limit = Math.min(pageSize + repeatedCount, maxQueryLimit);
      const page = { snapshot: available, cursor: available && cursor, end, order: "desc", limit };
      return fetchJSON("query", { ...selection, ...page });
    });
    const { snapshot, next_cursor } = result;
    const rows = result.rows.filter(({ time }, index) => index >= repeatedCount || time !== before);
    const lastTime = formatValue(rows.at(-1)?.time);
    const lastTieCount = rows.filter(({ time }) => time === lastTime).length + (lastTime === before ? tieCount : 0);
    const next = {
      start: selection.start, end: selection.end, page_end: end === selection.end ? "" : end,
      snapshot, cursor: next_cursor, before: lastTime, tie_count: `${lastTieCount}`,
    };
    return [
      createCard("", createRecordTable(selection, rows, (filter) =>
        this.buildLink({ filter: encodeFilters([...this.filters, filter]) }))),
      createPager({ "First page": cursor && this.buildLink({}), "Next page": next_cursor && this.buildLink(next) }),
    ];
  }

  /** @param {Query} selection @returns {Promise<Child>} */
  async loadMetricNames(selection) {
    if (!selection.filter?.length) return createBox("state empty", "Enter a service to list its metrics.");
    const aggregates = [{ op: "count" }];
    const query = { ...selection, group_by: ["name", "type", "unit"], aggregates, limit: maxQueryLimit };
    /** @type {QueryResult<AggregateRow>} */
    const { rows } = await runQuery(query);
    return createCard("", createTable(["Metric", "Type", "Unit", "Points"], rows.map(({ group, values }) => {
      const [name, type, unit] = query.group_by.map((field) => formatValue(group?.[field] ?? ""));
      return [createLink(this.buildLink({ name }), name), type, unit, String(values[0])];
    }), "No metric matches."));
  }

  /** @param {Query} shared The selection without selectedFilters. @returns {Child} */
  createComparisonOrLink(shared) {
    const { baseline_start: start, baseline_end: end } = this.parameters;
    if (!start || !end) {
      const isError = this.signal === "traces" ? { field: "status", op: "=" } : { field: "severity", op: ">=" };
      const link = this.buildLink(buildComparisonParameters(shared, shared, [{ ...isError, value: "error" }]));
      return createNote("Drag over a chart to compare those records with the others, or ",
        createLink(link, "compare the errors"), ".");
    }
    const narrowLink = (/** @type {Filter[]} */ filters) =>
      this.buildLink({ filter: encodeFilters([...this.filters, ...filters]) });
    return createComparison(shared, this.selectedFilters, { start, end }, narrowLink,
      this.buildLink({ start, end, ...withoutComparison }));
  }

  /**
   * @param {TimeWindow} window
   * @returns {Promise<Filter | undefined>} If the search is the ID of a trace that has records in window, their filter.
   */
  async findTraceFilter(window) {
    const { search = "", snapshot } = this.parameters;
    if (!traceIDPattern.test(search)) return undefined;
    const filter = { field: "trace_id", op: "=", value: search };
    const { rows } = await runQuery({ signal: this.signal, snapshot, filter: [filter], ...window, limit: 1 });
    return rows.length > 0 ? filter : undefined;
  }

  /** @returns {Promise<Child>} */
  async loadResults() {
    const { signal, parameters } = this;
    const { snapshot, group = "", cause, counter } = parameters;
    const range = await resolveWindow(parameters);
    const traceFilter = await this.findTraceFilter(range);
    const formFilters = traceFilter
      ? [...listFormFilters(signal, { ...parameters, search: "" }), traceFilter] : listFormFilters(signal, parameters);
    const filter = [...formFilters, ...this.filters];
    const selection = { signal, snapshot, filter: [...filter, ...this.selectedFilters], ...range };
    if (signal === "metrics" && !filter.some(({ field }) => field === "name")) return this.loadMetricNames(selection);
    const isCounter = counter ? counter === "true" : undefined;
    const breakdown = { fields: splitFields(group), causeValue: cause, isCounter };
    const changes = parameters.service ? fetchChanges(selection, [parameters.service], snapshot) : undefined;
    const ownFilters = encodeFilters([...this.filters, ...this.selectedFilters]);
    /** @type {ChartOptions["onSelect"]} */
    const onSelect = (window, filters) =>
      openLink(this.buildLink({ filter: ownFilters, ...buildComparisonParameters(selection, window, filters) }));
    return [
      traceFilter && createNote("These are the records of that trace. ",
        createLink(this.buildLink({ search: `"${parameters.search}"` }), "Search for its ID as text")),
      signal !== "metrics" && this.createComparisonOrLink({ ...selection, filter }),
      createPanels(selection, breakdown, { changes, onSelect }),
      createAsyncBox(() => this.loadRecords(selection)),
    ];
  }
}

/** @param {string} text @returns {string[]} */
function splitFields(text) {
  return text.match(/[^\s,]+/g) ?? [];
}

/** @param {Filter[]} filters @returns {string} */
function encodeFilters(filters) {
  return filters.length ? JSON.stringify(filters) : "";
}

/** @param {string} time RFC 3339 in UTC. @returns {string} */
function addNanosecond(time) {
  const nanos = Number(time.slice(20, -1).padEnd(9, "0")) + 1;
  const second = new Date(Date.parse(`${time.slice(0, 19)}Z`) + 1000 * Math.floor(nanos / 1e9));
  return `${second.toISOString().slice(0, 20)}${String(nanos % 1e9).padStart(9, "0")}Z`;
}

/** @param {Query} selection @param {Breakdown} [breakdown] @param {ViewParameters} [overrides] @returns {string} */
export function buildExplorerLink({ signal, snapshot, start, end, filter = [] }, breakdown, overrides) {
  const service = filter.find(({ field, op }) => field === "service" && op === "=");
  return buildLink(signal, {
    snapshot, start, end, service: formatValue(service?.value),
    filter: encodeFilters(filter.filter((other) => other !== service)),
    group: breakdown?.fields.join(", "), cause: breakdown?.causeValue, counter: breakdown?.isCounter?.toString(),
    ...overrides,
  });
}

/** @param {Signal} signal @param {ViewParameters} parameters @returns {Child} */
export function renderExplorer(signal, parameters) {
  const explorer = new Explorer(signal, parameters);
  return createBox("explorer",
    createToolbar(capitalizeText(signal), createBox("spacer"), signal === "traces" && createTraceLookup()),
    explorer.createSearchForm(), explorer.createFilterList(), createAsyncBox(() => explorer.loadResults()));
}
