// The time series that an Overview provides.

const minPartialStepSeconds = 120;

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
 * Returns the whole steps of window, and the partial ones at its ends that are long enough to give a rate.
 * @param {TimeWindow} window @param {number} stepSeconds @returns {Step[]}
 */
export function listSteps(window, stepSeconds) {
  const [start, end, step] = [Date.parse(window.start), Date.parse(window.end), 1000 * stepSeconds];
  const first = Math.floor(start / step);
  return Array.from({ length: Math.ceil(end / step) - first }, (_, index) => {
    const time = (first + index) * step;
    const [from, to] = [Math.max(time, start), Math.min(time + step, end)];
    return { time, middle: (from + to) / 2, seconds: (to - from) / 1000 };
  }).filter(({ seconds }) => seconds >= Math.min(stepSeconds, minPartialStepSeconds));
}

/**
 * @param {Overview} overview @param {ServiceSeries | undefined} series @param {Measure} measure
 * @param {TimeWindow} window
 * @param {boolean} [endsNow] An overview counts whole steps, so a partial one has a rate only if nothing follows it.
 * @returns {{points: Point[], meanValue: number | null}}
 */
export function evaluateMeasure(overview, series, measure, window, endsNow = false) {
  const step = overview.step_seconds;
  const samples = listSteps(window, step).flatMap(({ time, middle, seconds }) => {
    const index = (time - Date.parse(overview.start)) / 1000 / step;
    const hasRate = seconds === step || (endsNow && time >= Date.parse(window.start));
    return hasRate && series && index in series.requests
      ? [{ middle, terms: measure.getTerms(series, index, seconds) }] : [];
  });
  const [dividend, divisor] = [0, 1].map((index) => samples.reduce((sum, { terms }) => sum + terms[index], 0));
  return {
    points: samples.map(({ middle, terms }) => [middle, computeRatio(...terms)]),
    meanValue: computeRatio(dividend, divisor),
  };
}
