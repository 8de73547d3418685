import { APIError, fetchJSON, sendRequest } from "./api.js";
import { createButton, createCard, createElement, createPager, createTable, createToolbar } from "./dom.js";
import { formatTime } from "./format.js";
import { buildLink, formatParameters, openLink } from "./links.js";
import { createAsyncBox, createLiveBox } from "./loading.js";

/** @param {string} path @param {string} id @returns {HTMLElement} */
function createReleaseButton(path, id) {
  const button = createButton("Release", () => {
    if (!confirm(`Release snapshot ${id}? Reads under it will fail.`)) return;
    button.replaceWith(createAsyncBox(async () => {
      await sendRequest(`api/v1/${path}/${id}`, { method: "DELETE" });
      openLink(location.hash);
      return null;
    }));
  });
  return button;
}

/** @param {boolean} isAdmin @param {string | undefined} cursor @returns {Promise<Child>} */
async function loadSnapshots(isAdmin, cursor) {
  const path = isAdmin ? "admin/snapshots" : "snapshots";
  /** @type {SnapshotPage} */
  const page = await fetchJSON(path + formatParameters({ cursor }));
  const rows = page.snapshots.map(({ id, tenant, sealed_at, expires_at }) => [
    createElement("code", {}, id), tenant, formatTime(sealed_at), formatTime(expires_at),
    createReleaseButton(isAdmin ? `${path}/${encodeURIComponent(tenant)}` : path, id),
  ]);
  return [
    createCard(isAdmin ? "All tenants" : "This tenant",
      createTable(["Snapshot", "Tenant", "Sealed", "Expires", ""], rows, "No snapshot is pinned.")),
    createPager({
      "First page": cursor && buildLink("snapshots"),
      "Next page": page.next_cursor && buildLink("snapshots", { cursor: page.next_cursor }),
    }),
  ];
}

/** @param {ViewParameters} parameters @returns {Child} */
export function renderSnapshots({ cursor }) {
  return [createToolbar("Pinned snapshots"), createLiveBox(() => loadSnapshots(true, cursor).catch((error) => {
    if (error instanceof APIError && error.status === 403) return loadSnapshots(false, cursor);
    throw error;
  }))];
}
