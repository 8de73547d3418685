import { fetchJSON } from "./api.js";
import { createElement } from "./dom.js";
import { formatBytes } from "./format.js";

/**
 * The last result. A refresh of the page shows it until the next one arrives.
 * @type {Usage | null}
 */
let lastUsage = null;

/** Forgets the result of another view, which can have been that of another tenant. */
export function resetUsage() {
  lastUsage = null;
}

/** @param {string[]} services @returns {Promise<Usage | null>} Null after a failure, which must not hide the charts. */
export async function fetchUsage(services) {
  const parameters = new URLSearchParams(services.map((service) => ["service", service]));
  return (lastUsage = await fetchJSON(`usage?${parameters}`).catch(() => null));
}

/** @param {Promise<Usage | null>} pendingUsage @param {string} service @returns {HTMLElement} */
export function createStoredBytes(pendingUsage, service) {
  const element = createElement("span", { className: "muted stored" });
  /** @param {Usage | null} usage */
  const showUsage = (usage) => {
    const sizes = usage?.services.find((entry) => entry.service === service);
    element.textContent = sizes ? `${usage?.sampled ? "about " : ""}${formatBytes(sizes.bytes)} stored: ` +
      `metrics ${formatBytes(sizes.metrics_bytes)}, traces ${formatBytes(sizes.traces_bytes)}, logs ${formatBytes(sizes.logs_bytes)}` : "";
  };
  showUsage(lastUsage);
  pendingUsage.then(showUsage);
  return element;
}
