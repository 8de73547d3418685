import { APIError, fetchJSON, readWithFallback, sendRequest } from "./api.js";
import {
  createBadge, createBox, createCard, createLink, createNote, createPager, createTable, createToolbar,
} from "./dom.js";
import { formatSeconds, formatTime } from "./format.js";
import { createField, createForm, createInput, createSelect } from "./forms.js";
import { buildLink, formatParameters, getTenant, openLink } from "./links.js";
import { createAsyncBox, createLiveBox } from "./loading.js";

const states = ["lagging", "unaccounted", "current", "ended"];

/** @type {{id: string, tenant: string} | undefined} The snapshot that this tab has pinned for a listing of several pages. */
let listingPin;

/** @param {ViewParameters} parameters @returns {Promise<OriginPage>} */
function fetchOrigins({ search, signal, state, snapshot, cursor }) {
  return fetchJSON(`origins${formatParameters({ search, signal, state, snapshot, cursor, limit: "100" })}`);
}

function releaseListing() {
  if (!listingPin) return;
  const options = { method: "DELETE", tenant: listingPin.tenant, outlivesView: true, keepalive: true };
  sendRequest(`api/v1/snapshots/${listingPin.id}`, options).catch(() => {}); // It can have expired.
  listingPin = undefined;
}

addEventListener("pagehide", releaseListing);

/** @returns {Promise<string>} A new snapshot. It replaces the one that this tab pinned for its last listing. */
async function pinListing() {
  releaseListing();
  /** @type {{id: string}} */
  const { id } = await fetchJSON("snapshots", {});
  listingPin = { id, tenant: getTenant() };
  return id;
}

/** @param {ViewParameters} filters @param {string} [pin] @returns {Promise<OriginPage & {pin?: string}>} */
async function fetchFirstPage(filters, pin) {
  if (!pin || pin !== listingPin?.id) {
    const page = await readWithFallback(filters.snapshot, (snapshot) => fetchOrigins({ ...filters, snapshot }));
    if (!page.next_cursor || filters.snapshot) return page;
    // The order differs between epochs, so all pages need one snapshot. Without a pin, a cursor lasts for 2 minutes.
    if (!(pin = await pinListing().catch(() => undefined))) return page;
    history.replaceState(null, "", buildLink("coverage", { ...filters, pin })); // The browser's Back returns to it.
  }
  return { ...await readWithFallback(pin, (snapshot) => fetchOrigins({ ...filters, snapshot })), pin };
}

/** @param {ViewParameters} parameters @returns {Promise<Child>} A listing, which refreshes only if it has one page. */
async function loadOrigins({ search, signal, state, snapshot, cursor, pin }) {
  const filters = { search, signal, state, snapshot };
  const request = cursor
    ? fetchOrigins({ search, signal, state, cursor }).then((next) => ({ ...next, pin })) : fetchFirstPage(filters, pin);
  const page = await request.catch((error) => {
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

/** @param {OriginPage & {pin?: string}} page @param {ViewParameters} filters @param {string} [cursor] @returns {Child} */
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
      "First page": cursor && buildLink("coverage", { ...filters, pin: page.pin }),
      "Next page": page.next_cursor && buildLink("coverage", { ...filters, pin: page.pin, cursor: page.next_cursor }),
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
