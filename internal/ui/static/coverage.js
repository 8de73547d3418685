import { APIError, fetchJSON, readWithFallback, sendRequest } from "./api.js";
import {
  createBadge, createBox, createCard, createLink, createNote, createPager, createTable, createToolbar,
} from "./dom.js";
import { formatSeconds, formatTime } from "./format.js";
import { createField, createForm, createInput, createSelect } from "./forms.js";
import { buildLink, formatParameters, openLink } from "./links.js";
import { createAsyncBox, createLiveBox } from "./loading.js";

const states = ["lagging", "unaccounted", "current", "ended"];

const pinStorageName = "coverage-snapshot";

/** @param {ViewParameters} parameters @returns {Promise<OriginPage>} */
function fetchOrigins({ search, signal, state, snapshot, cursor }) {
  return fetchJSON(`origins${formatParameters({ search, signal, state, snapshot, cursor, limit: "100" })}`);
}

/** @returns {Promise<string>} A new snapshot. It replaces the one that this tab pinned for its last listing. */
async function pinListing() {
  const previous = sessionStorage.getItem(pinStorageName);
  // That one can have expired, or belong to another tenant.
  if (previous) sendRequest(`api/v1/snapshots/${previous}`, { method: "DELETE" }).catch(() => {});
  /** @type {{id: string}} */
  const { id } = await fetchJSON("snapshots", {});
  sessionStorage.setItem(pinStorageName, id);
  return id;
}

/** @param {ViewParameters} parameters @returns {Promise<OriginPage>} */
async function fetchFirstPage(parameters) {
  const page = await readWithFallback(parameters.snapshot, (snapshot) => fetchOrigins({ ...parameters, snapshot }));
  if (!page.next_cursor || parameters.snapshot) return page;
  // The order differs between epochs, so all pages need one snapshot. Without a pin, a cursor lasts for 2 minutes.
  return pinListing().then((snapshot) => fetchOrigins({ ...parameters, snapshot }), () => page);
}

/** @param {ViewParameters} parameters @returns {Promise<Child>} A listing, which refreshes only if it has one page. */
async function loadOrigins({ search, signal, state, snapshot, cursor }) {
  const filters = { search, signal, state, snapshot };
  const page = await (cursor ? fetchOrigins({ search, signal, state, cursor }) : fetchFirstPage(filters)).catch((error) => {
    if (!cursor || !(error instanceof APIError) || ![404, 410].includes(error.status)) throw error;
  });
  const restart = createLink(buildLink("coverage", { search, signal, state }), "List the newest state");
  if (!page) return createNote("The snapshot of this page has ended. ", restart);
  if (cursor || page.next_cursor || snapshot) {
    return [createNote("All pages show one moment. ", restart), createListing(page, filters, cursor)];
  }
  return createLiveBox(async () => {
    const newest = await fetchOrigins(filters);
    if (newest.next_cursor) openLink(location.hash);
    return createListing(newest, filters);
  });
}

/** @param {OriginPage} page @param {ViewParameters} filters @param {string} [cursor] @returns {Child} */
function createListing(page, filters, cursor) {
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
    createAsyncBox(() => loadOrigins(parameters)),
  ];
}
