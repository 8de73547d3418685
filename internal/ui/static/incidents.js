import { downloadFile, fetchJSON, InputError, sendRequest } from "./api.js";
import { fetchChanges } from "./changes.js";
import {
  createBadge, createBox, createButton, createCard, createElement, createLink, createNote, createPager, createSection,
  createTable, createToolbar,
} from "./dom.js";
import { attachDraft } from "./drafts.js";
import { formatQuantity, formatTime, formatTimestamp } from "./format.js";
import { createField, createForm, createInput, createSelect } from "./forms.js";
import { buildLink, formatParameters, getTenant } from "./links.js";
import { createAsyncBox, createLiveBox } from "./loading.js";

const pageSize = 50;
const authorStorageName = "author";
const changeService = "epochstore-changes";

/** @param {string} [before] @returns {Promise<IncidentSummary[]>} */
async function fetchIncidents(before) {
  /** @type {{incidents: IncidentSummary[]}} */
  const { incidents } = await fetchJSON(`incidents${formatParameters({ before, limit: String(pageSize + 1) })}`);
  return incidents;
}

/**
 * Submitting the same values again, as after a timeout, changes nothing more. Neither does the same note beside other values.
 * @param {Child[]} fields One named id selects the incident; without it, the form opens one.
 * @param {string} submitLabel @param {Record<string, string>} [fixedValues] @returns {HTMLFormElement}
 */
function createUpdateForm(fields, submitLabel, fixedValues) {
  const form = createForm(fields, submitLabel, async (values) => {
    const { id, author = localStorage.getItem(authorStorageName) ?? "", ...changes } = { ...fixedValues, ...values };
    if (!Object.values(changes).some(Boolean)) throw new InputError({ [id ? "note" : "title"]: "Enter a text." });
    localStorage.setItem(authorStorageName, author);
    const sent = draft.recordSubmission();
    const { note, ...otherChanges } = changes;
    // An earlier request can have stored the note, which is therefore repeated alone under the ID of that request.
    const updates = note && sent.sentNote && sent.sentNote.requestID !== sent.requestID
      ? new Map([[sent.sentNote.requestID, { note }], [sent.requestID, otherChanges]]) : new Map([[sent.requestID, changes]]);
    let incident;
    for (const [requestID, update] of updates) {
      if (!Object.values(update).some(Boolean)) continue;
      const response = await sendRequest(id ? `api/v1/incidents/${encodeURIComponent(id)}` : "api/v1/incidents",
        { method: id ? "PATCH" : "POST", body: { ...update, author, request_id: requestID } });
      incident = await response.json();
    }
    draft.discardSentValues(sent);
    return buildLink(`incidents/${incident.id}`);
  });
  const draft = attachDraft(form, JSON.stringify([getTenant(), submitLabel, fixedValues]));
  return form;
}

/** @param {string} report @returns {HTMLElement} A form that adds the investigation to an incident. */
export function createIncidentPicker(report) {
  const details = createElement("details", {}, createElement("summary", {}, "Add to an incident"));
  const loadForm = async () => {
    const select = createSelect("id", {}, { "": "A new incident" });
    select.append(...(await fetchIncidents()).filter(({ status }) => status !== "closed")
      .map(({ id, title }) => new Option(`${id}: ${title.slice(0, 60)}`, String(id))));
    return createUpdateForm([createField("Incident", select)], "Add the report", { report });
  };
  details.addEventListener("toggle", () => details.append(createAsyncBox(loadForm)), { once: true });
  return details;
}

/** @param {ViewParameters} parameters @returns {Child} */
export function renderIncidents({ before }) {
  const loadList = async () => {
    const incidents = await fetchIncidents(before);
    const rows = incidents.slice(0, pageSize).map(({ id, title, status, created_at, likely_cause, confirmed_cause }) => [
      formatTime(created_at), createLink(buildLink(`incidents/${id}`), `${id}: ${title}`), createBadge(status),
      confirmed_cause ? [createBadge("confirmed"), ` ${confirmed_cause}`] : likely_cause?.split(". ")[0],
    ]);
    return createBox("card incidents",
      createTable(["Opened", "Incident", "Status", "Cause"], rows, "There is no incident. A firing alert opens one."),
      createPager({
        "First page": before && buildLink("incidents"),
        "Next page": incidents.length > pageSize && buildLink("incidents", { before: `${incidents[pageSize - 1].id}` }),
      }));
  };
  return [
    createToolbar("Incidents"), createUpdateForm([createField("Title", createInput("title", {}))], "Open an incident"),
    createLiveBox(loadList),
  ];
}

/** @param {string[] | undefined} sentences @returns {Child} */
function createParagraphs(sentences) {
  return sentences?.map((sentence) => createElement("p", {}, sentence));
}

/** @param {string} [snapshot] @param {string} [until] @param {TimeWindow} [window] @returns {Child} */
function createHoldNote(snapshot, until, window) {
  return until && createNote(
    createLink(buildLink("logs", { snapshot, ...window }), "The snapshot"), ` is held until ${formatTime(until)}.`);
}

/** @param {IncidentFindings} findings @returns {Child} */
function createFindings({ probability, summary, detail, report, snapshot, held_until, current }) {
  return [
    createElement("p", {}, probability !== undefined &&
      createBadge(`${formatQuantity(probability, "ratio")} probable`), ` ${summary}`),
    detail && createElement("pre", { className: "detail" }, detail),
    createLink(buildLink(`investigations/${encodeURIComponent(report)}`), "Charts and evidence"),
    createHoldNote(snapshot, held_until, current),
  ];
}

/** @param {Incident} incident @returns {HTMLElement} */
function createCause({ confirmed_cause, findings, other_findings = [], held_snapshot, held_until }) {
  return createCard("Cause",
    confirmed_cause
      ? createElement("p", {}, createBadge("confirmed"), " ", createElement("strong", {}, confirmed_cause))
      : createNote("Nobody has confirmed a cause."),
    findings && [
      createFindings(findings),
      createSection("Further causes", createParagraphs(findings.other_causes)),
      createSection("What could not be seen", createParagraphs(findings.gaps)),
    ],
    other_findings.map((other) => createSection(
      `From ${formatTime(other.current.start)} to ${formatTime(other.current.end)}`,
      [createFindings(other), createParagraphs(other.impact)])),
    ![findings, ...other_findings].some((other) => other?.snapshot === held_snapshot) &&
      createHoldNote(held_snapshot, held_until));
}

/** @param {Incident} incident @returns {Promise<Change[] | null>} Those of its services while it has been open. */
function fetchIncidentChanges({ status, created_at, alerts, earlier_alerts = [], findings, other_findings = [], timeline }) {
  const episodes = [...earlier_alerts, ...alerts];
  const start = Math.min(Date.parse(created_at), ...episodes.map(({ starts_at }) => Date.parse(starts_at)));
  // The browser's clock can be behind that of the cluster.
  const end = status === "open" ? Date.now() + 3_600_000 : Math.max(start, ...timeline.map(({ time }) => Date.parse(time))) + 1;
  const services = [...episodes.map(({ service }) => service), ...[findings, ...other_findings].map((other) => other?.cause_service)];
  // Without any service, the request would list the changes of all.
  return fetchChanges({ start: formatTimestamp(start), end: formatTimestamp(end) },
    [...new Set([changeService, ...services.flatMap((service) => service || [])])], undefined);
}

/** @param {Incident} incident @param {Change[] | null} changes @returns {HTMLElement} */
function createTimeline({ timeline }, changes) {
  const changeEvents = (changes ?? []).map(({ time, summary }) => ({ time, author: "", text: summary }));
  const events = [...timeline, ...changeEvents].sort((left, right) => Date.parse(left.time) - Date.parse(right.time));
  return createCard("Timeline", !changes && createNote("Changes are unavailable."), events.map(({ time, author, text }) =>
    createBox("event", createElement("time", { className: "muted" }, formatTime(time)),
      createElement("span", {}, author && createElement("strong", {}, `${author}: `), text))));
}

/**
 * @param {string} id @param {{changes: Change[] | null}} known The page shows these until it has fetched the changes again.
 * @returns {Promise<Child>}
 */
async function loadIncident(id, known) {
  /** @type {Incident} */
  const incident = await fetchJSON(`incidents/${encodeURIComponent(id)}`);
  const exportPage = () => downloadFile(`incidents/${incident.id}/markdown`, `incident-${incident.id}.md`).catch(alert);
  const alerts = [...incident.earlier_alerts ?? [], ...incident.alerts].map(({
    name, service, starts_at, ends_at, summary, labels, cause,
  }) => [
    formatTime(starts_at), name, service, createBadge(ends_at ? "resolved" : "firing"),
    summary ?? createElement("code", {}, labels), cause?.split(". ")[0],
  ]);
  const reports = incident.reports.map((report) => [
    createLink(buildLink(`investigations/${encodeURIComponent(report.id)}`), formatTime(report.added_at)),
    report.service ?? "all", createBadge(report.verdict),
  ]);
  const timeline = createTimeline(incident, known.changes);
  fetchIncidentChanges(incident).then((changes) => {
    known.changes = changes;
    timeline.replaceChildren(...createTimeline(incident, changes).childNodes);
  });
  return createBox("incidents",
    createToolbar(`Incident ${incident.id}: ${incident.title}`, createBadge(incident.status),
      createButton("Export Markdown", exportPage)),
    incident.findings?.impact &&
      createBox("card impact", createSection("Impact", createParagraphs(incident.findings.impact))),
    createCause(incident),
    alerts.length > 0 &&
      createCard("Alerts", createTable(["Since", "Alert", "Service", "State", "Summary", "Cause"], alerts)),
    reports.length > 0 && createCard("Reports", createTable(["Added", "Service", "Verdict"], reports)),
    timeline);
}

/** @param {string} id @returns {Child} The form is outside of the live box, whose refresh would discard a draft. */
export function renderIncident(id) {
  const fields = [
    createField("Note", createElement("textarea", { name: "note", rows: 2 })),
    createField("Confirmed cause", createInput("confirmed_cause", {})),
    createBox("line-break"),
    createBox("author", createField("Your name", createInput("author", { author: localStorage.getItem(authorStorageName) ?? "" }))),
    createField("Title", createInput("title", {}, "unchanged")),
    createField("Hold the snapshot", createSelect("hold", {},
      { "": "unchanged", "1d": "for 1 day", "7d": "for 7 days", "30d": "for 30 days", "0s": "no longer" })),
    createField("Status", createSelect("status", {}, { "": "unchanged", open: "open", closed: "closed" })),
  ];
  const known = { changes: [] };
  return [createLiveBox(() => loadIncident(id, known)), createBox("card incidents", createUpdateForm(fields, "Update", { id }))];
}
