import { fetchJSON } from "./api.js";
import { createBadge, createCard, createLink, createPager, createTable, createToolbar } from "./dom.js";
import { formatTime, formatWindow } from "./format.js";
import { createField, createForm, createInput } from "./forms.js";
import { buildLink, formatParameters } from "./links.js";
import { createAsyncBox } from "./loading.js";
import { createServiceField, resolveService } from "./service_field.js";
import { createRangeFields, resolveTimes, resolveWindow } from "./time_fields.js";

const pageSize = 50;

/** @param {ViewParameters} parameters @returns {HTMLElement} */
function createInvestigationForm(parameters) {
  const fields = [
    createServiceField(parameters), createRangeFields(parameters, "detect"),
    createField("Baseline offset", createInput("baseline_offset", parameters, "optional, such as 1w")),
  ];
  return createForm(fields, "Investigate", async (values) => {
    const window = await resolveWindow(values);
    const offset = values.baseline_offset.replace(/^-/, "");
    await resolveTimes({ baseline_offset: offset && `-${offset}` });
    const service = await resolveService(values.service, window);
    return buildLink("investigate", { ...values, service, baseline_offset: offset });
  });
}

/** @param {ViewParameters} parameters @returns {Promise<Child>} */
async function loadReports({ search, before }) {
  const path = `investigations${formatParameters({ search, before, limit: String(pageSize + 1) })}`;
  const { investigations } = /** @type {{investigations: InvestigationEntry[]}} */ (await fetchJSON(path));
  const rows = investigations.slice(0, pageSize).map((entry) => [
    createLink(buildLink(`investigations/${encodeURIComponent(entry.id)}`), formatTime(entry.created_at)),
    entry.service ?? "all", formatWindow(entry.current), createBadge(entry.verdict), entry.summary,
  ]);
  const emptyMessage = search || before ? "No report matches." : "No investigation has run yet.";
  return [
    createTable(["Created", "Service", "Window", "Verdict", "Summary"], rows, emptyMessage),
    createPager({
      "First page": before && buildLink("investigations", { search }),
      "Next page": investigations.length > pageSize &&
        buildLink("investigations", { search, before: investigations[pageSize - 1].created_at }),
    }),
  ];
}

/** @param {ViewParameters} parameters @returns {Child} */
export function renderInvestigations(parameters) {
  const search = createField("Service, verdict, date or words", createInput("search", parameters));
  return [
    createToolbar("Investigations"), createInvestigationForm(parameters),
    createCard("Reports", createForm([search], "Search", (values) => buildLink("investigations", values)),
      createAsyncBox(() => loadReports(parameters))),
  ];
}

/** @param {ViewParameters} parameters @returns {Child} Runs an investigation and replaces this view by its report. */
export function renderNewInvestigation(parameters) {
  const { service, start, end, baseline_start, baseline_end, baseline_offset } = parameters;
  const view = createAsyncBox(async () => {
    /** @type {Investigation} */
    const report = await fetchJSON("investigations", {
      service, baseline_offset, max_wait: "5s", current: start || end ? await resolveWindow(parameters) : undefined,
      open_ended: !end || end.trim().toLowerCase() === "now",
      baseline: baseline_start && { start: baseline_start, end: baseline_end },
    });
    if (view.isConnected) location.replace(buildLink(`investigations/${encodeURIComponent(report.id)}`));
    return null;
  });
  return [createToolbar(`Investigating ${service ?? "all services"}`), createInvestigationForm(parameters), view];
}
