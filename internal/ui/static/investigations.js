import { buildLink, fetchJSON } from "./api.js";
import { createAsyncBox, createBadge, createCard, createForm, createInput, createLink, createTable, createToolbar } from "./dom.js";
import { formatTime, formatWindow } from "./format.js";

/** @returns {Child} */
export function renderInvestigations() {
  const fields = {
    service: createInput("Service (empty: all)", ""), start: createInput("Start (empty: detect)", ""), end: createInput("End", ""),
    baseline_offset: createInput("Baseline offset (168h)", ""),
  };
  return [
    createToolbar("Investigations"),
    createForm(fields, "Investigate", (values) => { location.hash = buildLink("investigate", values); }),
    createCard("", createAsyncBox(async () => {
      /** @type {{investigations: InvestigationEntry[] | null}} */
      const { investigations } = await fetchJSON("investigations");
      return createTable(["Created", "Service", "Window", "Verdict", "Summary"], (investigations ?? []).map((entry) => [
        createLink(buildLink(`investigations/${encodeURIComponent(entry.id)}`), formatTime(entry.created_at)),
        entry.service ?? "all", formatWindow(entry.current), createBadge(entry.verdict), entry.summary,
      ]), "No investigation has run yet.");
    })),
  ];
}

/** @param {URLSearchParams} parameters @returns {Child} Runs an investigation and replaces this view by its report. */
export function renderNewInvestigation(parameters) {
  /** @param {string} prefix */
  const getWindow = (prefix) => {
    const [start, end] = [parameters.get(`${prefix}start`), parameters.get(`${prefix}end`)];
    return start || end ? { start, end } : undefined;
  };
  const view = createAsyncBox(async () => {
    /** @type {Investigation} */
    const report = await fetchJSON("investigations", {
      service: parameters.get("service") ?? undefined, current: getWindow(""), baseline: getWindow("baseline_"),
      baseline_offset: parameters.get("baseline_offset") ?? undefined, max_wait: "5s",
    });
    if (view.isConnected) location.replace(buildLink(`investigations/${encodeURIComponent(report.id)}`));
    return null;
  });
  return [createToolbar(`Investigating ${parameters.get("service") ?? "all services"}`), view];
}
