import { sendRequest } from "./api.js";
import { createBadge, createBox, createCard, createElement, createNote, createTable, createToolbar } from "./dom.js";
import { formatNumber, formatSeconds, formatTime } from "./format.js";
import { createField, createForm, createInput } from "./forms.js";
import { buildLink } from "./links.js";
import { createLiveBox } from "./loading.js";

const maxRowCount = 200;

/** @param {Record<string, string>} labels @returns {HTMLElement} All but the alert's name. */
function createLabelList(labels) {
  const entries = Object.entries(labels).filter(([name]) => name !== "alertname");
  return createElement("code", {}, entries.map(([name, value]) => `${name}=${value}`).join(" "));
}

/** @param {string[]} headings @param {(() => Child[])[]} rows @param {string} emptyMessage @returns {Child} */
function createLimitedTable(headings, rows, emptyMessage) {
  return [
    createTable(headings, rows.slice(0, maxRowCount).map((createRow) => createRow()), emptyMessage),
    rows.length > maxRowCount && createNote(`These are ${maxRowCount} of ${rows.length}. Search for others.`),
  ];
}

/** @param {RuleAlert} alert @returns {Child[]} */
function createAlertRow({ labels, annotations, state, activeAt, value, waitingFor }) {
  return [
    labels.alertname, createBadge(state), formatTime(activeAt), createLabelList(labels),
    Number.isFinite(Number(value)) ? formatNumber(Number(value)) : value,
    [
      annotations.summary ?? annotations.description ?? annotations.message,
      waitingFor && createNote(`It keeps its state until late data arrives: ${waitingFor.join("; ")}.`),
    ],
  ];
}

/** @param {RuleGroup} group @param {Rule} rule @returns {Child[]} */
function createRuleRow(group, rule) {
  return [
    [rule.name, createBox("muted", `${group.file}: ${group.name}, every ${formatSeconds(group.interval)}`)],
    createBadge(rule.health === "err" ? "error" : rule.state ?? rule.type),
    [createElement("code", {}, rule.query.trim()), rule.lastError && createBox("harmed", rule.lastError)],
    Date.parse(rule.lastEvaluation) > 0
      ? [formatTime(rule.lastEvaluation), " ", group.incomplete && createBadge("incomplete")] : "not yet",
  ];
}

/** @param {string} search @returns {Promise<Child>} */
async function loadRules(search) {
  /** @type {{data: {groups: RuleGroup[]}}} */
  const { data } = await (await sendRequest("prometheus/api/v1/rules")).json();
  const words = search.toLowerCase().split(/\s+/);
  /** @param {(string | undefined)[]} texts @param {Record<string, string>} labels */
  const isMatch = (texts, labels) => {
    const text = [...texts, ...Object.entries(labels).map((entry) => entry.join("="))].join(" ").toLowerCase();
    return words.every((word) => text.includes(word));
  };
  const rules = data.groups.flatMap((group) => group.rules.map((rule) => ({ group, rule })));
  const alerts = rules.flatMap(({ rule }) => rule.alerts ?? []).filter((alert) => isMatch([alert.state], alert.labels))
    .sort((a, b) => a.state.localeCompare(b.state) || Date.parse(b.activeAt) - Date.parse(a.activeAt));
  const ruleRows = rules
    .filter(({ group, rule }) => isMatch([group.file, group.name, rule.name, rule.state, rule.query], rule.labels))
    .sort((a, b) => Number(b.rule.health === "err") - Number(a.rule.health === "err"))
    .map(({ group, rule }) => () => createRuleRow(group, rule));
  return createBox("alerts",
    createCard("Active alerts", createLimitedTable(["Alert", "State", "Since", "Labels", "Value", "Summary"],
      alerts.map((alert) => () => createAlertRow(alert)), search ? "No alert matches." : "No alert is active.")),
    createCard("Rules", createLimitedTable(["Rule", "State", "Expression", "Evaluated"], ruleRows,
      rules.length ? "No rule matches." : 'There are no rules. Add some with "epochstore rules load FILE".')));
}

/** @param {ViewParameters} parameters @returns {Child} */
export function renderAlerts(parameters) {
  const search = createField("Name, label or state", createInput("search", parameters));
  return [
    createToolbar("Alerts"), createForm([search], "Search", (values) => buildLink("alerts", values)),
    createLiveBox(() => loadRules(parameters.search ?? "")),
  ];
}
