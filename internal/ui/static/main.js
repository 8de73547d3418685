import { finishSignIn, loadSession, renderAccess } from "./access.js";
import { renderAlerts } from "./alerts.js";
import { cancelRequests } from "./api.js";
import { renderCluster } from "./cluster.js";
import { renderCoverage } from "./coverage.js";
import { appendChild, createBox, createElement } from "./dom.js";
import { renderExplorer } from "./explorer.js";
import { capitalizeText } from "./format.js";
import { renderIncident, renderIncidents } from "./incidents.js";
import { renderInvestigations, renderNewInvestigation } from "./investigations.js";
import { buildLink, getParameters } from "./links.js";
import { renderReport } from "./report.js";
import { renderServices } from "./services.js";
import { renderSnapshots } from "./snapshots.js";
import { renderTrace } from "./trace.js";

const navigationViews = [
  "services", "alerts", "incidents", "investigations", "logs", "traces", "metrics", "coverage", "snapshots",
  "cluster",
];

/** @param {string} view @param {string} id @param {ViewParameters} parameters @returns {Child} */
function renderView(view, id, parameters) {
  switch (view) {
    case "services": return renderServices(parameters);
    case "alerts": return renderAlerts(parameters);
    case "incidents": return id ? renderIncident(id) : renderIncidents(parameters);
    case "investigate": return renderNewInvestigation(parameters);
    case "investigations": return id ? renderReport(id) : renderInvestigations(parameters);
    case "logs": case "metrics": return renderExplorer(view, parameters);
    case "traces": return id ? renderTrace(id, parameters) : renderExplorer(view, parameters);
    case "coverage": return renderCoverage(parameters);
    case "snapshots": return renderSnapshots(parameters);
    case "cluster": return renderCluster();
    case "access": return renderAccess(parameters);
    default: throw new Error(`no view has the name "${view}"`);
  }
}

/** @param {string} selector @param {Child} content */
function replaceContent(selector, content) {
  document.querySelector(selector)?.replaceChildren(createBox("", content));
}

function renderPage() {
  cancelRequests();
  const [, name, id = ""] = location.hash.split("?")[0].split("/");
  const view = name || "services";
  document.title = `${capitalizeText(view)} · epochstore`;
  document.querySelector("#snapshot-notice")?.setAttribute("hidden", "");
  replaceContent("nav", navigationViews.map((target) => createElement("a",
    { href: buildLink(target), ariaCurrent: target === view ? "page" : null }, capitalizeText(target))));
  const session = createBox("session");
  replaceContent("#session", session);
  loadSession().then((content) => appendChild(session, content));
  try {
    replaceContent("main", renderView(view, decodeURIComponent(id), Object.fromEntries(getParameters())));
  } catch (error) {
    const reason = /** @type {Error} */ (error).message;
    replaceContent("main", createBox("state error", `This link is invalid or truncated: ${reason}.`));
  }
  scrollTo(0, 0);
}

addEventListener("hashchange", renderPage);
// A link to the current URL causes no hashchange event.
addEventListener("click", ({ target }) => {
  if (target instanceof HTMLAnchorElement && target.href === location.href) renderPage();
});
finishSignIn().then(renderPage);
