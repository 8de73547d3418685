import { buildLink, fetchJSON, formatParameters, runQuery } from "./api.js";
import { createAsyncBox, createBadge, createBox, createCard, createElement, createForm, createInput, createLink, createNote, createTable, createToolbar } from "./dom.js";
import { formatBytes, formatTime, formatTimestamp } from "./format.js";

/** @returns {Promise<string>} The ID of the newest epoch, which every read returns without taking a pin. */
async function fetchNewestSnapshot() {
  return (await runQuery({ signal: "logs", start: formatTimestamp(0), end: formatTimestamp(1) })).snapshot;
}

/** @param {URLSearchParams} parameters @returns {Child} */
export function renderCoverage(parameters) {
  const filters = { service: parameters.get("service"), signal: parameters.get("signal"), source: parameters.get("source") };
  const fields = { service: createInput("Service", filters.service), signal: createInput("Signal", filters.signal), source: createInput("Source", filters.source) };
  return [
    createToolbar("Source coverage"),
    createForm(fields, "Filter", (values) => { location.hash = buildLink("coverage", { ...values, snapshot: parameters.get("snapshot") }); }),
    createAsyncBox(async () => {
      const snapshot = parameters.get("snapshot") ?? (await fetchNewestSnapshot());
      /** @type {{streams: Stream[] | null, next_cursor: string}} */
      const page = await fetchJSON(`snapshots/${encodeURIComponent(snapshot)}/coverage${formatParameters({ ...filters, limit: "500", cursor: parameters.get("cursor") })}`);
      return [
        createNote(`Snapshot ${snapshot} holds every record that each stream sent before its watermark.`),
        createCard("", createTable(["Source", "Signal", "Services", "State", "Watermark", "Kind", "Sequence", "Late records"], (page.streams ?? []).map((stream) => [
          stream.source, stream.signal, (stream.services ?? []).join(", "), createBadge(stream.state), formatTime(stream.watermark ?? ""),
          stream.watermark_kind, String(stream.sequence), String(stream.late_records),
        ]), "No stream matches.")),
        page.next_cursor && createLink(buildLink("coverage", { ...filters, snapshot, cursor: page.next_cursor }), "Next page"),
      ];
    }),
  ];
}

/** @param {string} label @param {string} value @returns {HTMLElement} */
function createTile(label, value) {
  return createBox("card", createNote(label), createElement("strong", {}, value));
}

/** @returns {Child} */
export function renderCluster() {
  return [createToolbar("Cluster"), createAsyncBox(async () => {
    /** @type {ClusterStatus} */
    const status = await fetchJSON("admin/status");
    return [
      createNote(`Epoch ${status.epoch}, sealed at ${formatTime(status.sealed_at)}`),
      createBox("tiles",
        ["hot", "warm", "cold"].map((tier) => createTile(`Tier ${tier}, ${status.tiers[tier].files} files`, formatBytes(status.tiers[tier].bytes))),
        createTile("Pinned snapshots", String(status.snapshots)), createTile("Kept only by pins", formatBytes(status.pinned_only_bytes)),
        createTile("Under-replicated", String(status.under_replicated))),
      createCard("Nodes", createTable(["Name", "State", "Zone", "Roles", "Replicas", "Leaders", "Part copies", "Disk"], status.nodes.map((node) => [
        node.name, [createBadge(node.up ? "up" : "down"), node.draining && createBadge("draining")], node.zone, node.roles.join(", "),
        String(node.replicas), String(node.leaders), String(node.part_copies), `${formatBytes(node.disk_used_bytes)} of ${formatBytes(node.disk_capacity_bytes)}`,
      ]))),
      createCard("Shards", createTable(["Shard", "Leader", "Voters", "Cut", "Flushed index", "Last report"], status.shards.map((shard) =>
        [String(shard.id), shard.leader, shard.voters.join(", "), String(shard.cut), String(shard.flushed_index), formatTime(shard.reported_at)]))),
    ];
  })];
}
