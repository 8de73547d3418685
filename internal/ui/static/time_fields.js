// Time inputs. The node parses their text, so they accept the same forms as the API and the command line.

import { InputError, validateInput } from "./api.js";
import { createButton, createElement } from "./dom.js";
import { formatTime, formatTimestamp } from "./format.js";
import { createField, createInput, createSelect } from "./forms.js";
import { formatParameters } from "./links.js";

const defaultRangeMinutes = 15;
export const defaultStart = `-${defaultRangeMinutes}m`;
const presets = ["5m", "15m", "1h", "6h", "24h", "7d"];

/** @param {ViewParameters} texts By field name. @returns {Promise<Record<string, string>>} RFC 3339 times. */
export async function resolveTimes(texts) {
  return (await validateInput(`times${formatParameters(texts)}`)).times;
}

/** @param {string} text @returns {string} A duration without a sign, such as 3w, as an offset into the past. */
function convertToOffset(text) {
  return /^([\d.]+\s*[a-z]+\s*)+$/i.test(text) ? `-${text}` : text;
}

/** @param {ViewParameters} values @returns {Promise<TimeWindow>} */
export async function resolveWindow(values) {
  const { start: givenStart, end } = await resolveTimes({
    start: values.start && convertToOffset(values.start), end: convertToOffset(values.end || "now"),
  });
  const start = givenStart ?? formatTimestamp(Date.parse(end) - 60_000 * defaultRangeMinutes);
  if (Date.parse(start) >= Date.parse(end)) {
    throw new InputError({ start: `start=${formatTime(start)} must be before end=${formatTime(end)}` });
  }
  return { start, end };
}

/** @param {string} label @param {HTMLInputElement} input @returns {HTMLElement} */
function createTimeField(label, input) {
  input.value = input.value.replace(/^([\d-]{10})T([\d:.]+)Z$/, "$1 $2");
  const picker = createElement("input", { type: "datetime-local", className: "picker", tabIndex: -1 });
  picker.onchange = () => { input.value = formatTime(picker.value); };
  const button = createButton("▾", () => {
    picker.value = input.value.slice(0, 16);
    picker.showPicker();
  });
  button.title = button.ariaLabel = "Choose a date and time";
  return createField(label, input, button, picker);
}

/** @param {ViewParameters} values @param {string} [startPlaceholder] @returns {Child} */
export function createRangeFields(values, startPlaceholder = defaultStart) {
  const [start, end] = [createInput("start", values, startPlaceholder), createInput("end", values, "now")];
  const labels = Object.fromEntries(presets.map((duration) => [`-${duration}`, `Last ${duration}`]));
  const offset = values.end ? "" : (values.start ?? startPlaceholder);
  const preset = createSelect("", { "": Object.hasOwn(labels, offset) ? offset : "" }, { "": "Custom", ...labels });
  preset.onchange = () => { [start.value, end.value] = [preset.value, ""]; };
  start.oninput = end.oninput = () => { preset.value = ""; };
  return [createField("Range", preset), createTimeField("Start (UTC)", start), createTimeField("End (UTC)", end)];
}
