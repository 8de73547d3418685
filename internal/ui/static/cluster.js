import { fetchJSON } from "./api.js";
import {
  createBadge, createBox, createCard, createElement, createLink, createNote, createTable, createToolbar,
} from "./dom.js";
import { capitalizeText, formatBytes, formatTime } from "./format.js";
import { buildLink } from "./links.js";
import { createLiveBox } from "./loading.js";

/** @param {string} label @param {Child} value @param {string} [className] @returns {HTMLElement} */
function createTile(label, value, className = "") {
  return createBox(`card ${className}`, createNote(label), createElement("strong", {}, value));
}

/** @param {ClusterStatus} status @returns {Problem[]} */
function listProblems({ health, awaited_nodes, nodes, object_store }) {
  const awaited = (awaited_nodes ?? []).map(({ name, blocks_catalog, blocked_shards }) => {
    const groups = [...(blocks_catalog ? ["catalog"] : []), ...(blocked_shards ?? []).map((id) => `shard ${id}`)];
    return {
      severity: "critical", message: `Restarted replicas wait for node ${name}: ${groups.join(", ")}.`,
      action: `Start it or, if its disk is permanently lost, run "epochstore admin declare-lost ${name}".`,
    };
  });
  const drains = nodes.flatMap(({ name, drain_blockers }) => (drain_blockers ?? []).map((action) =>
    ({ severity: "warning", message: `The drain of node ${name} cannot finish.`, action })));
  const versioning = object_store?.versioning === "disabled" ? [{
    severity: "warning", message: "The bucket has no versioning.",
    action: "Enable it, or a cold object that is deleted or overwritten cannot be restored.",
  }] : [];
  return [...awaited, ...health.problems, ...drains, ...versioning];
}

/** @param {ClusterStatus} status @returns {Child} */
function createHealth(status) {
  const { safe, readable, writable } = status.health;
  const properties = { "Safe from one more failure": safe, Readable: readable, Writable: writable };
  return [
    createBox("tiles health", Object.entries(properties).map(([label, holds]) =>
      createTile(label, holds ? "Yes" : "No", holds ? "good" : "critical"))),
    listProblems(status).map(({ severity, message, action }) => createBox(`card problem ${severity}`,
      createBadge(severity), " ", createElement("strong", {}, message), createElement("p", {}, action))),
  ];
}

/** @param {ClusterStatus["nodes"]} nodes @returns {HTMLElement} */
function createNodeTable(nodes) {
  const headings = ["Name", "State", "Zone", "Roles", "Replicas", "Leaders", "Part copies", "Disk"];
  return createTable(headings, nodes.toSorted((left, right) => Number(left.up) - Number(right.up)).map((node) => [
    node.name,
    [
      node.up ? "up" : "down", node.degraded && "degraded", node.draining && "draining",
      node.disk_pressure && "disk_pressure",
    ].map((state) => state && createBadge(state)),
    node.zone, node.roles.join(", "), String(node.replicas), String(node.leaders), String(node.part_copies),
    `${formatBytes(node.disk_used_bytes)} of ${formatBytes(node.disk_capacity_bytes)}`,
  ]));
}

/** @returns {Child} */
export function renderCluster() {
  return [createToolbar("Cluster"), createLiveBox(async () => {
    /** @type {ClusterStatus} */
    const status = await fetchJSON("admin/status");
    const shardRows = status.shards.map(({ id, leader, voters, cut, flushed_index, reported_at }) =>
      [String(id), leader, voters.join(", "), String(cut), String(flushed_index), formatTime(reported_at)]);
    const backlog = status.object_store?.awaiting_upload;
    return [
      createNote(`Epoch ${status.epoch}, sealed at ${formatTime(status.sealed_at)}`),
      createHealth(status),
      createBox("tiles",
        ["hot", "warm", "cold"].map((tier) => createTile(
          `${capitalizeText(tier)} tier, ${status.tiers[tier].files} files`, formatBytes(status.tiers[tier].bytes))),
        backlog && createTile(`Awaiting upload, ${backlog.files} files`, formatBytes(backlog.bytes)),
        createTile("Under-replicated", String(status.under_replicated)),
        createTile("Pinned snapshots", createLink(buildLink("snapshots"), String(status.snapshots))),
        createTile("Retained only by pins", formatBytes(status.pinned_only_bytes))),
      createCard("Nodes", createNodeTable(status.nodes)),
      createCard("Shards",
        createTable(["Shard", "Leader", "Voters", "Cut", "Flushed index", "Last report"], shardRows)),
    ];
  })];
}
