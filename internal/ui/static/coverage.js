import { fetchJSON, readWithFallback } from "./api.js";
import {
  createBadge, createBox, createCard, createLink, createNote, createPager, createTable, createToolbar,
} from "./dom.js";
import { formatSeconds, formatTime } from "./format.js";
import { createField, createForm, createInput, createSelect } from "./forms.js";
import { buildLink, formatParameters } from "./links.js";
import { createLiveBox } from "./loading.js";

const states = ["lagging", "unaccounted", "current", "ended"];

/** @param {ViewParameters} parameters @returns {Promise<Child>} */
async function loadOrigins({ search, signal, state, snapshot, cursor }) {
  const filters = { search, signal, state, snapshot };
  // A cursor names its own snapshot. Once that has ended, the listing starts again in the newest epoch.
  const parameterName = cursor ? "cursor" : "snapshot";
  /** @type {OriginPage} */
  const page = await readWithFallback(cursor || snapshot, (available) =>
    fetchJSON(`origins${formatParameters({ search, signal, state, [parameterName]: available, limit: "100" })}`));
  const headings = ["Instance", "Service", "Signal", "State", "Delay", "Covered through", "Watermark"];
  return [
    createBox("toolbar counts", states.map((name) => createLink(buildLink("coverage", { ...filters, state: name }),
      [createBadge(name), ` ${page.counts[name] ?? 0}`]))),
    createCard("", createTable(headings, page.origins.map((origin) => [
      [...new Set([origin.host, origin.instance])].filter(Boolean).join(" · "), origin.service, origin.signal,
      createBadge(origin.state), formatSeconds(origin.delay_seconds), formatTime(origin.covered_through ?? ""),
      origin.watermark_kind,
    ]), "No instance matches.")),
    createPager({
      "First page": cursor && buildLink("coverage", filters),
      "Next page": page.next_cursor && buildLink("coverage", { ...filters, cursor: page.next_cursor }),
    }),
  ];
}

/** @param {ViewParameters} parameters @returns {Child} */
export function renderCoverage(parameters) {
  const { snapshot } = parameters;
  /** @param {string} name @param {string[]} values */
  const createChoice = (name, values) =>
    createSelect(name, parameters, { "": "all", ...Object.fromEntries(values.map((value) => [value, value])) });
  const fields = [
    createField("Service or instance contains", createInput("search", parameters)),
    createField("Signal", createChoice("signal", ["metrics", "traces", "logs"])),
    createField("State", createChoice("state", states)),
  ];
  return [
    createToolbar("Coverage"),
    createNote("How far each instance has delivered each signal", snapshot && ` in snapshot ${snapshot}`, "."),
    createForm(fields, "Filter", (values) => buildLink("coverage", { ...values, snapshot })),
    createLiveBox(() => loadOrigins(parameters)),
  ];
}
