import { InputError, fetchJSON, maxOverviewMillis } from "./api.js";
import { appendChild, createElement } from "./dom.js";
import { formatTimestamp } from "./format.js";
import { createField, createInput } from "./forms.js";
import { formatParameters } from "./links.js";

const dayMillis = 86_400_000;

/** @param {ViewParameters} range @returns {Promise<string[]>} */
async function fetchServiceNames(range) {
  return /** @type {{names: string[]}} */ (await fetchJSON(`services/names${formatParameters(range)}`)).names;
}

/** @param {ViewParameters} values @returns {HTMLElement} A field that completes the names of recent services. */
export function createServiceField(values) {
  const [input, options] = [createInput("service", values, "all"), createElement("datalist", { id: "service-names" })];
  input.setAttribute("list", options.id);
  input.addEventListener("focus", async () => {
    const names = await fetchServiceNames({}).catch(() => []); // The form reports the failure on submission.
    appendChild(options, names.map((value) => createElement("option", { value })));
  }, { once: true });
  return createField("Service", input, options);
}

/** @param {string} text @param {TimeWindow} window @returns {Promise<string>} The name, in its stored case. */
export async function resolveService(text, window) {
  if (!text) return "";
  // A service that has stopped has records only before the window.
  const [start, end] = [Date.parse(window.start) - dayMillis, Date.parse(window.end)];
  const listingStart = Math.max(start, end - maxOverviewMillis);
  const names = await fetchServiceNames({ start: formatTimestamp(listingStart), end: formatTimestamp(end) });
  const similar = names.filter((name) => name.toLowerCase().includes(text.toLowerCase()));
  const equal = similar.filter((name) => name.length === text.length);
  if (equal.length === 1) return equal[0];
  if (names.includes(text) || listingStart > Date.parse(window.start)) return text;
  const suggestion = similar.length ? `; similar names: ${similar.slice(0, 5).join(", ")}` : "";
  throw new InputError({ service: `service="${text}" has no records in this range${suggestion}` });
}
