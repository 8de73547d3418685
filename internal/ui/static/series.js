// Turns a selection of records into time series.

import { chooseStepSeconds, runQuery } from "./api.js";
import { formatTimestamp, formatValue } from "./format.js";
import { computeRatio, listSteps, listStepTimes } from "./measures.js";

const maxRowCount = 50_000;
const [usualStepCount, minStepCount] = [90, 10];

/**
 * Uses a longer step if the groups are too many for the first.
 * @param {Query} selection @param {string[]} fields @param {Aggregate[]} aggregates
 * @returns {Promise<StepRows>}
 */
async function fetchSteps(selection, fields, aggregates) {
  const query = { ...selection, group_by: [...new Set(fields)], aggregates, limit: maxRowCount };
  for (const maxStepCount of [usualStepCount, minStepCount]) {
    const step = chooseStepSeconds(selection, maxStepCount);
    /** @type {QueryResult<AggregateRow>} */
    const { rows, next_cursor } = await runQuery({ ...query, step: `${step}s` });
    if (!next_cursor) return { rows, step, times: listStepTimes(selection, step) };
  }
  throw new Error(`The chart needs more than ${maxRowCount} points. Select a service or add a filter.`);
}

/** @param {AggregateRow[]} rows @param {string[]} fields @returns {[label: string, rows: AggregateRow[]][]} */
function groupRows(rows, fields) {
  return [...Map.groupBy(rows, ({ group }) =>
    fields.flatMap((field) => group?.[field] ?? []).map(formatValue).join(" · ") || (fields.length ? "none" : "all"))];
}

/** @param {AggregateRow} row @returns {number} */
function getRowTime(row) {
  return Date.parse(row.time ?? "");
}

/**
 * @param {AggregateRow[]} rows @param {string[]} fields @param {(rows: AggregateRow[]) => Point[]} listPoints
 * @returns {GroupSeries[]}
 */
function buildGroups(rows, fields, listPoints) {
  return groupRows(rows, fields).map(([label, members]) =>
    ({ label, values: fields.map((field) => formatValue(members[0].group?.[field])), points: listPoints(members) }));
}

/** @param {Query} selection @param {string[]} fields @returns {Promise<Panel[]>} */
async function fetchRecordPanels(selection, fields) {
  const isSpans = selection.signal === "traces";
  const isError = isSpans ? { field: "status", op: "=" } : { field: "severity", op: ">=" };
  // Rollups provide the counts of a whole tenant, but its durations would need a scan of every span.
  const hasDuration = isSpans && Boolean(selection.filter?.length);
  const { rows, step } = await fetchSteps(selection, fields, [
    { op: "count" }, { op: "count", filter: [{ ...isError, value: "error" }] },
    ...(hasDuration ? [{ op: "avg", field: "duration_ns" }] : []),
  ]);
  /**
   * @param {string} title @param {string} unit @param {(values: number[], seconds: number) => number | null} getValue
   */
  const buildPanel = (title, unit, getValue) => ({
    title, unit, groups: buildGroups(rows, fields, (members) => {
      const valuesByTime = new Map(members.map((row) => [getRowTime(row), row.values.map(Number)]));
      return listSteps(selection, step).map(({ time, middle, seconds }) =>
        [middle, getValue(valuesByTime.get(time) ?? [0, 0], seconds)]);
    }),
  });
  const rate = buildPanel(isSpans ? "Spans" : "Logs", "1/s", ([count], seconds) => count / seconds);
  if (!isSpans) return [rate, buildPanel("Error logs", "1/s", ([, errorCount], seconds) => errorCount / seconds)];
  return [
    rate, buildPanel("Error status", "ratio", ([count, errorCount]) => computeRatio(errorCount, count)),
    ...(hasDuration ? [buildPanel("Mean duration", "ns", ([, , duration]) => duration ?? null)] : []),
  ];
}

const streamFields = ["service", "process", "name", "temporality", "labels", "resource_hash"];
// After a longer pause, a delta without an interval is a burst in its own step.
const maxExportMillis = 120_000;
const counterFields = ["value", "count", "sum"];
const counterAggregates = [
  { op: "max", field: "time" }, ...counterFields.flatMap((field) => ["max", "sum", "min"].map((op) => ({ op, field }))),
  { op: "min", field: "start_time" },
];

/** @param {AggregateRow} row With counterAggregates. @param {string} op @param {string} field @returns {number} */
function getAggregate(row, op, field) {
  return Number(row.values[counterAggregates.findIndex((other) => other.op === op && other.field === field)] ?? NaN);
}

/** @param {AggregateRow} row @returns {boolean} */
function isDelta(row) {
  return row.group?.temporality === "delta";
}

/**
 * @param {AggregateRow[]} rows With counterAggregates, in time order. @param {string} field One of counterFields.
 * @returns {{start: number, end: number, increase: number, isLast: boolean}[]} Of the delta rows, in milliseconds.
 */
function listDeltas(rows, field) {
  const deltaRows = rows.filter((row) => isDelta(row) && Number.isFinite(getAggregate(row, "max", field)));
  /** @param {AggregateRow} [row] */
  const getTimes = (row) => [row?.values.at(-1), row?.values[0]].map((nanos) => Number(nanos ?? 0) / 1e6);
  return groupRows(deltaRows, streamFields).flatMap(([, stream]) => stream.map((row, index) => {
    const [[start, end], [previousStart, previousEnd]] = [getTimes(row), getTimes(stream[index - 1])];
    const hasOwnStart = start > previousStart && start < end; // Some senders omit or repeat the start time.
    const followsPrevious = previousEnd > 0 && (end - previousEnd <= maxExportMillis || (start > 0 && start < end));
    return {
      start: hasOwnStart ? start : followsPrevious ? previousEnd : Math.min(getRowTime(row), end - 1), end,
      increase: getAggregate(row, "sum", field), isLast: index === stream.length - 1,
    };
  }));
}

/** @typedef {{previous: AggregateRow, row: AggregateRow, increase: number}} Increase From the last point of previous to that of row. */

/**
 * @param {AggregateRow[]} rows With counterAggregates, in time order. @param {string} field One of counterFields.
 * @returns {AggregateRow[][]} The rows of each cumulative stream.
 */
function listCumulativeStreams(rows, field) {
  const numericRows = rows.filter((row) => !isDelta(row) && Number.isFinite(getAggregate(row, "max", field)));
  return groupRows(numericRows, streamFields).map(([, stream]) => stream);
}

/** @param {AggregateRow[]} rows @param {string} field @returns {Increase[]} Between the maxima of successive cumulative rows. */
function listIncreases(rows, field) {
  return listCumulativeStreams(rows, field).flatMap((stream) => stream.slice(1).map((row, index) =>
    ({ previous: stream[index], row, increase: getAggregate(row, "max", field) - getAggregate(stream[index], "max", field) })));
}

/**
 * A decrease by over half is a reset to 0, if the maxima fall too, which those of two senders with one identity do not.
 * A smaller one, as from skewed clocks, stays negative. If a reset follows the maximum of a row, its last value is unknown,
 * so the increase extends to the next row. At an end of stream it is then NaN.
 * @param {AggregateRow[]} stream @param {string} field @returns {Increase[]}
 */
function listIncreasesAcrossResets(stream, field) {
  /** @type {Increase[]} */
  const increases = [];
  let [previous, value, increase] = [stream[0], getAggregate(stream[0], "max", field), 0];
  for (const [index, row] of stream.entries()) {
    const [min, max, next] = [getAggregate(row, "min", field), getAggregate(row, "max", field), stream[index + 1]];
    const hasReset = min >= 0 && min < value / 2;
    const endsAfterReset = hasReset && max >= value && (!next || getAggregate(next, "max", field) < max);
    if (index === 0) {
      if (endsAfterReset) [value, increase] = [0, NaN];
    } else if (endsAfterReset && next) {
      [value, increase] = [0, increase + max - value];
    } else {
      increases.push({ previous, row, increase: endsAfterReset ? NaN : increase + max - (hasReset && max < value ? 0 : value) });
      [previous, value, increase] = [row, max, 0];
    }
  }
  return increases;
}

/**
 * An increase is divided by the time between its points and not by the step, which would cause aliasing.
 * @param {AggregateRow[]} rows @param {string} field @param {number} step In seconds. @param {number[]} times Steps.
 * @returns {Map<number, number>} The increase per second of all streams, by the start of the step. NaN is unknown.
 */
function computeRates(rows, field, step, times) {
  const deltas = listDeltas(rows, field);
  // Senders omit the deltas of idle intervals.
  const rates = new Map(deltas.length ? times.map((time) => [time, 0]) : []);
  for (const { start, end, increase } of deltas) {
    for (const time of times.filter((time) => time < end && time + 1000 * step > start)) {
      const share = (Math.min(end, time + 1000 * step) - Math.max(start, time)) / (end - start);
      rates.set(time, (rates.get(time) ?? 0) + (share * increase) / step);
    }
  }
  const increases = listCumulativeStreams(rows, field).flatMap((stream) => listIncreasesAcrossResets(stream, field));
  for (const { previous, row, increase } of increases) {
    if (increase < 0) continue;
    const rate = (1e9 * increase) / (Number(row.values[0]) - Number(previous.values[0]));
    for (let time = getRowTime(row); time > getRowTime(previous); time -= 1000 * step) {
      rates.set(time, (rates.get(time) ?? 0) + rate);
    }
  }
  return rates;
}

/**
 * Returns the steps in which every stream can have a rate. Within one interval of either end of the data, only some do.
 * @param {AggregateRow[]} rows @param {number[]} times @param {number} step In seconds. @returns {number[]}
 */
function selectCompleteSteps(rows, times, step) {
  const deltas = ["value", "count"].flatMap((field) => listDeltas(rows, field));
  if (deltas.length > 0) {
    // A delta that ends after the range also covers some of it.
    const durations = deltas.map(({ start, end }) => end - start).sort((left, right) => left - right);
    const reportedEnd = deltas.reduce((time, { end, isLast }) => (isLast ? Math.min(time, end) : time), Infinity);
    const idleEnd = times[times.length - 1] - durations[Math.floor(durations.length / 2)];
    return times.filter((time) => time + 1000 * step <= Math.max(reportedEnd, idleEnd));
  }
  const intervals = ["value", "count"].flatMap((field) => listIncreases(rows, field))
    .map(({ previous, row }) => getRowTime(row) - getRowTime(previous)).sort((left, right) => left - right);
  if (intervals.length === 0) return [];
  const interval = intervals[Math.floor(0.9 * intervals.length)];
  const [first, last] = [rows[0], rows[rows.length - 1]].map(getRowTime);
  return times.filter((time) => time >= first + interval && time <= last - interval + 1000 * step);
}

/**
 * Records do not say whether a sum is monotonic. A counter decreases only when it is reset.
 * @param {AggregateRow[]} rows @returns {boolean}
 */
function isMonotonic(rows) {
  const changes = listIncreases(rows, "value").filter(({ increase }) => increase !== 0);
  return changes.filter(({ increase }) => increase < 0).length < 0.05 * changes.length;
}

/**
 * @param {StepRows} result @param {string[]} fields @param {string} name @param {string} unit
 * @returns {Panel[]} The rate of a counter, or the mean and the observation rate of a distribution.
 */
function buildCounterPanels({ rows, step, times }, fields, name, unit) {
  const completeTimes = selectCompleteSteps(rows, times, step);
  /** @param {AggregateRow[]} members @param {string} field Remote write has a series for each field. */
  const selectSeries = (members, field) => members.filter(({ group }) => `${group?.name}`.endsWith(`_${field}`));
  const isSplit = ["sum", "count"].every((field) => selectSeries(rows, field).length > 0);
  /** @param {AggregateRow[]} members @param {string} field */
  const getRates = (members, field) =>
    computeRates(isSplit ? selectSeries(members, field) : members, isSplit ? "value" : field, step, completeTimes);
  /** @param {string} field @param {string} [divisorField] */
  const buildRateGroups = (field, divisorField) => buildGroups(rows, fields, (members) => {
    const [rates, divisors] = [getRates(members, field), divisorField && getRates(members, divisorField)];
    return completeTimes.map((time) => {
      const [rate = NaN, divisor = NaN] = [rates.get(time), divisors ? divisors.get(time) : 1];
      return [time + 500 * step, Number.isNaN(rate + divisor) ? null : computeRatio(rate, divisor)];
    });
  });
  if (!isSplit && rows.some(({ values }) => values[1] !== null)) {
    return [{ title: `Rate of ${name}`, unit: `${unit}/s`, groups: buildRateGroups("value") }];
  }
  const family = isSplit ? name.replace(/_(sum|count)$/, "") : name;
  return [
    { title: `Mean of ${family}`, unit, groups: buildRateGroups("sum", "count") },
    { title: `Rate of ${family}`, unit: "1/s", groups: buildRateGroups("count") },
  ];
}

/**
 * A cumulative rate needs several steps with points, so the range narrows to the points if they fill only a few.
 * @param {Query} selection @param {string[]} fields @returns {Promise<StepRows>}
 */
async function fetchCounterSteps(selection, fields) {
  const result = await fetchSteps(selection, [...fields, ...streamFields], counterAggregates);
  if (result.rows.every(isDelta)) return result;
  const start = Math.max(getRowTime(result.rows[0]), Date.parse(selection.start));
  const end = Math.min(getRowTime(result.rows[result.rows.length - 1]) + 1000 * result.step, Date.parse(selection.end));
  const narrowed = { ...selection, start: formatTimestamp(start), end: formatTimestamp(end) };
  const isFiner = chooseStepSeconds(narrowed, usualStepCount) < chooseStepSeconds(selection, usualStepCount);
  return isFiner && end - start < 1000 * minStepCount * result.step ? fetchCounterSteps(narrowed, fields) : result;
}

/** @param {Query} selection @param {Breakdown} breakdown @returns {Promise<Panel[]>} */
export async function fetchPanels(selection, { fields, isCounter }) {
  if (selection.signal !== "metrics") return fetchRecordPanels(selection, fields);
  /** @type {QueryResult<RecordRow>} */
  const { rows: [point] } = await runQuery({ ...selection, limit: 1 });
  if (!point) return [];
  const [name, unit] = [formatValue(point.name), formatValue(point.unit)];
  const hasRate = isCounter || point.temporality === "delta" || "count" in point || name.endsWith("_total");
  if (hasRate || (point.type === "sum" && isCounter === undefined)) {
    const result = await fetchCounterSteps(selection, fields);
    if (hasRate || isMonotonic(result.rows)) return buildCounterPanels(result, fields, name, unit);
  }
  const isNumber = { field: "value", op: ">", value: -Number.MAX_VALUE };
  const aggregates = ["avg", "max"].map((op) => ({ op, field: "value", filter: [isNumber] }));
  const { rows, step } = await fetchSteps(selection, fields, aggregates);
  return ["Mean", "Maximum"].map((label, index) => ({
    title: `${label} of ${name}`, unit, groups: buildGroups(rows, fields, (members) => members.map((row) => {
      const value = Number(row.values[index] ?? NaN);
      return [getRowTime(row) + 500 * step, Number.isFinite(value) ? value : null];
    })),
  }));
}
