// Converts the inputs of the explorer into query filters.

import { InputError } from "./api.js";

const conditionPattern = /^([^\s=!<>]+)\s*(!=|<>|<=|>=|=~|==?|<|>|(?<=\s)(?:contains|regex|(?:not )?exists)\b)\s*(.*)$/s;
const numericFields = ["duration_ns", "severity_number", "value", "count", "sum", "min", "max"];

/** @param {string} text Such as `attr.http.route = /pay`. @returns {Filter} */
export function parseCondition(text) {
  const [, field, spelling, literal] = conditionPattern.exec(text) ?? [];
  const op = spelling === "<>" ? "!=" : spelling;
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
  // The API takes an integer beyond 2^53 as a string.
  const isTyped = /^(-?(0|[1-9]\d*)(\.\d+)?|true|false)$/.test(literal) && /^[=!<>]+$/.test(op) &&
    !(Math.abs(Number(literal)) > 2 ** 53 - 1) && (isAttribute || numericFields.includes(field));
  if (!isTyped) return { field, op, value: literal };
  if (!isAttribute || /[<>]/.test(op)) return { field, op, value: JSON.parse(literal) };
  // Senders differ in the type of an attribute such as a status code.
  return { field, op: op === "!=" ? "not in" : "in", value: [JSON.parse(literal), literal] };
}

/** @param {Signal} signal @param {ViewParameters} parameters @returns {Filter[]} Those of the form's fields. */
export function listFormFilters(signal, { service, severity, status, min_duration, name, search = "" }) {
  if (Number(min_duration)) throw new InputError({ min_duration: `expected a unit, as in ${min_duration}ms` });
  // A quotation mark without a partner is no part of its word.
  const terms = [...search.matchAll(/["“”„]([^"“”„]+)["“”„]|\S+/g)]
    .map(([word, phrase]) => phrase ?? (word.replace(/^["“”„]+|["“”„]+$/g, "") || word));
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
