// The time series that an Overview provides.

/** @param {number} dividend @param {number} divisor @returns {number | null} */
export function computeRatio(dividend, divisor) {
  return divisor ? dividend / divisor : null;
}

/** @type {Measure[]} A value is the ratio of two terms, each of which can be summed over steps. */
export const measures = [
  {
    title: "Requests", unit: "1/s", signal: "traces", symptomKind: "throughput",
    getTerms: (series, index, step) => [series.requests[index], step],
  },
  {
    title: "Errors", unit: "ratio", signal: "traces", symptomKind: "failures", minAxisValue: 0.1,
    getTerms: (series, index) => [series.errors[index], series.requests[index]],
  },
  {
    title: "Mean latency", unit: "ms", signal: "traces", symptomKind: "latency",
    getTerms: (series, index) => [series.mean_latency_ms[index] * series.requests[index], series.requests[index]],
  },
  { title: "Logs", unit: "1/s", signal: "logs", getTerms: (series, index, step) => [series.logs[index], step] },
  {
    title: "Error logs", unit: "1/s", signal: "logs", symptomKind: "error_logs", minAxisValue: 1,
    getTerms: (series, index, step) => [series.error_logs[index], step],
  },
];

/**
 * Returns the start of each step that lies wholly inside window, since a partial step would look like a drop.
 * @param {TimeWindow} window @param {number} stepSeconds @returns {number[]} Unix milliseconds.
 */
export function listStepTimes(window, stepSeconds) {
  const step = 1000 * stepSeconds;
  const first = Math.ceil(Date.parse(window.start) / step);
  const length = Math.floor(Date.parse(window.end) / step) - first;
  return Array.from({ length }, (_, index) => (first + index) * step);
}

/**
 * @param {Overview} overview @param {ServiceSeries | undefined} series @param {Measure} measure
 * @param {TimeWindow} window
 * @returns {{points: Point[], recentValue: number | null}} recentValue is of the last minute.
 */
export function evaluateMeasure(overview, series, measure, window) {
  const step = overview.step_seconds;
  const samples = listStepTimes(window, step).flatMap((time) => {
    const index = (time - Date.parse(overview.start)) / 1000 / step;
    return series && index in series.requests ? [{ time, terms: measure.getTerms(series, index, step) }] : [];
  });
  const recent = samples.slice(-Math.ceil(60 / step));
  const [dividend, divisor] = [0, 1].map((index) => recent.reduce((sum, { terms }) => sum + terms[index], 0));
  return {
    points: samples.map(({ time, terms }) => [time + 500 * step, computeRatio(...terms)]),
    recentValue: computeRatio(dividend, divisor),
  };
}
