const numberFormat = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });

/** @param {number} value @returns {string} */
export function formatNumber(value) {
  return numberFormat.format(value);
}

/** @param {number} value @param {string} unit @returns {string} */
export function formatQuantity(value, unit) {
  return unit === "ratio" ? `${formatNumber(100 * value)}%` : `${formatNumber(value)} ${unit}`.replace(" 1/s", "/s");
}

/** @param {number} byteCount @returns {string} */
export function formatBytes(byteCount) {
  const exponent = Math.max(0, Math.floor(Math.log2(byteCount) / 10));
  return `${(byteCount / 1024 ** exponent).toFixed(exponent && 1)} ${["B", "KiB", "MiB", "GiB", "TiB", "PiB"][exponent]}`;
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
