const numberFormat = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });
/** @type {Record<string, number>} In ascending order. */
const unitSeconds = { ns: 1e-9, us: 1e-6, ms: 1e-3, s: 1, min: 60, h: 3600, d: 86_400 };

/** @param {number} value @returns {string} */
export function formatNumber(value) {
  return numberFormat.format(value);
}

/** @param {number} seconds @returns {string} */
export function formatSeconds(seconds) {
  const [unit, length] = Object.entries(unitSeconds).findLast(([, length]) => Math.abs(seconds) >= length) ?? ["s", 1];
  return `${formatNumber(seconds / length)} ${unit.replace("us", "µs")}`;
}

/** @param {number} byteCount @returns {string} */
export function formatBytes(byteCount) {
  const units = ["B", "KiB", "MiB", "GiB", "TiB", "PiB"];
  const exponent = Math.max(0, units.findLastIndex((_, index) => Math.abs(byteCount) >= 1024 ** index));
  return `${(byteCount / 1024 ** exponent).toFixed(exponent && 1)} ${units[exponent]}`;
}

/** @param {number} value @param {string} unit "ratio", or a UCUM unit as in OTLP. @returns {string} */
export function formatQuantity(value, unit) {
  const [numerator, ...denominators] = unit.replace(/\{.*?\}/g, "").split("/");
  if (denominators.length > 0) return [formatQuantity(value, numerator), ...denominators].join("/");
  if (numerator === "ratio") return `${formatNumber(100 * value)}%`;
  if (numerator === "By") return formatBytes(value);
  if (Object.hasOwn(unitSeconds, numerator)) return formatSeconds(value * unitSeconds[numerator]);
  return ["", "1"].includes(numerator) ? formatNumber(value) : `${formatNumber(value)} ${numerator}`;
}

/** @param {string} text @returns {string} */
export function capitalizeText(text) {
  return text.charAt(0).toUpperCase() + text.slice(1);
}

/** @param {number} time Unix milliseconds. @returns {string} RFC 3339. */
export function formatTimestamp(time) {
  return new Date(time).toISOString().replace(".000Z", "Z");
}

/** @param {string} time RFC 3339. @returns {string} */
export function formatTime(time) {
  return time.slice(0, 19).replace("T", " ");
}

/** @param {TimeWindow} window @returns {string} */
export function formatWindow({ start, end }) {
  return `${formatTime(start)} – ${formatTime(end).slice(start.slice(0, 10) === end.slice(0, 10) ? 11 : 0)}`;
}

/** @param {JSONValue | undefined} value @returns {string} */
export function formatValue(value) {
  return typeof value === "string" ? value : (JSON.stringify(value) ?? "");
}

/** @param {RecordRow | null | undefined} attributes @returns {string} */
export function formatAttributes(attributes) {
  return Object.entries(attributes ?? {}).map(([key, value]) => `${key}=${formatValue(value)}`).join(", ");
}

/** @param {Filter} filter @returns {string} */
export function formatFilter({ field, op, value }) {
  return `${field} ${op} ${[...new Set([value].flat().map(formatValue))].join(", ")}`.trim();
}
