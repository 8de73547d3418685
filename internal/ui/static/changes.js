// The markers of changes on charts.

import { fetchJSON, maxOverviewMillis, readWithFallback } from "./api.js";
import { formatTimestamp } from "./format.js";

const maxChangeCount = 1000;

/**
 * A chart neither waits for its markers nor fails with them.
 * @param {TimeWindow} window @param {string[]} services @param {string | undefined} snapshot
 * @returns {Promise<Change[] | null>} Null if they cannot be read.
 */
export function fetchChanges(window, services, snapshot) {
  const start = formatTimestamp(Math.max(Date.parse(window.start), Date.parse(window.end) - maxOverviewMillis + 1));
  return readWithFallback(snapshot, async (available = "") => {
    const parameters = new URLSearchParams({ start, end: window.end, snapshot: available, limit: `${maxChangeCount}` });
    services.forEach((service) => parameters.append("service", service));
    return (await /** @type {Promise<{changes: Change[]}>} */ (fetchJSON(`changes?${parameters}`))).changes;
  }).catch(() => null);
}

/**
 * @param {Promise<Change[] | null>} changes @param {string} service
 * @returns {Promise<Change[] | null>} Those of service, and those that were recorded for any service.
 */
export async function selectChanges(changes, service) {
  return (await changes)?.filter(({ services }) => services.length === 0 || services.includes(service)) ?? null;
}

/**
 * @param {Promise<Change[] | null>} changes @param {Change[]} triggers They can be changes of other services.
 * @returns {Promise<Change[] | null>}
 */
export async function addTriggers(changes, triggers) {
  const others = (await changes)?.filter(({ time }) => !triggers.some((trigger) => trigger.time === time));
  return others || triggers.length > 0 ? [...(others ?? []), ...triggers] : null;
}
