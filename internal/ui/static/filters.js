// Converts the inputs of the explorer into query filters.

import { InputError } from "./api.js";

const conditionPattern = /^([^\s=!<>]+)\s*(!=|<=|>=|=~|==?|<|>|(?<=\s)(?:contains|regex|(?:not )?exists)\b)\s*(.*)$/s;
const numericFields = ["duration_ns", "severity_number", "value", "count", "sum", "min", "max"];

/**
 * JSON.parse, but an integer beyond 2^53 becomes a value that JSON.stringify writes with all of its digits.
 * @param {string} text @returns {any}
 */
export function parseExactJSON(text) {
  // TypeScript declares neither the third argument of a reviver nor JSON.rawJSON.
  const { parse, rawJSON = String } = /** @type {any} */ (JSON);
  return parse(text, (/** @type {string} */ _, /** @type {JSONValue} */ value, { source = "" } = {}) =>
    (/^-?\d+$/.test(source) && !Number.isSafeInteger(value) ? rawJSON(source) : value));
}

/** @param {string} text Such as `attr.http.route = /pay`. @returns {Filter} */
export function parseCondition(text) {
  const [, field, op, literal] = conditionPattern.exec(text) ?? [];
  if (op?.endsWith("exists") && !literal) return { field, op: "exists", value: op === "exists" };
  if (!literal || op.endsWith("exists")) {
    throw new InputError({ condition: "expected a field, then =, !=, <, <=, >, >=, contains or regex, then a value" });
  }
  const [, quote, quotedText] = /^(["'])(.*)\1$/s.exec(literal) ?? [];
  return quote ? { field, op, value: quotedText } : buildFilter(field, op, literal);
}

/** @param {string} field @param {string} op @param {string} literal The value, of any type. @returns {Filter} */
export function buildFilter(field, op, literal) {
  const isAttribute = field.includes(".");
  const isTyped = /^(-?(0|[1-9]\d{0,18})(\.\d+)?|true|false)$/.test(literal) && /^[=!<>]+$/.test(op) &&
    (isAttribute || numericFields.includes(field));
  if (!isTyped) return { field, op, value: literal };
  if (!isAttribute || /[<>]/.test(op)) return { field, op, value: parseExactJSON(literal) };
  // Senders differ in the type of an attribute such as a status code.
  return { field, op: op === "!=" ? "not in" : "in", value: [parseExactJSON(literal), literal] };
}

/** @param {Signal} signal @param {ViewParameters} parameters @returns {Filter[]} Those of the form's fields. */
export function listFormFilters(signal, { service, severity, status, min_duration, name, search = "" }) {
  if (Number(min_duration)) throw new InputError({ min_duration: `expected a unit, as in ${min_duration}ms` });
  const terms = [...search.matchAll(/"([^"]+)"|\S+/g)].map(([word, phrase]) => phrase ?? word);
  return [
    { field: "service", op: "=", value: service }, { field: "severity", op: ">=", value: severity },
    { field: "status", op: "=", value: status }, { field: "duration_ns", op: ">=", value: min_duration },
    { field: "name", op: "=", value: name },
    ...terms.map((term) => ({
      field: signal === "logs" ? "body" : "name", op: "regex",
      value: `(?i)${term.replace(/[\\^$.*+?()[\]{}|]/g, "\\$&")}`,
    })),
  ].filter(({ value }) => value);
}
