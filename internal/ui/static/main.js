import { buildLink, getParameters, getTenant } from "./api.js";
import { renderCluster, renderCoverage } from "./cluster.js";
import { appendChild, createBox, createCard, createForm, createInput, createNote, createToolbar } from "./dom.js";
import { renderInvestigations, renderNewInvestigation } from "./investigations.js";
import { renderQuery } from "./records.js";
import { renderReport } from "./report.js";
import { renderServices } from "./services.js";
import { renderTrace } from "./trace.js";

/** @param {URLSearchParams} parameters @returns {Child} */
function renderAccess(parameters) {
  const fields = { key: createInput("API key", sessionStorage.getItem("api_key"), "password"), tenant: createInput("Tenant", getTenant()) };
  return [createToolbar("Access"), createCard("",
    createNote("The key stays in this browser tab and determines the tenant. Enter a tenant only on a cluster without keys."),
    createForm(fields, "Save", ({ key, tenant }) => {
      sessionStorage.setItem("api_key", key);
      location.hash = parameters.get("next") ?? buildLink("services", { tenant });
    }))];
}

/** @param {string} view @param {string | undefined} id @param {URLSearchParams} parameters @returns {Child} */
function renderView(view, id, parameters) {
  switch (view) {
    case "services": return renderServices(parameters);
    case "investigate": return renderNewInvestigation(parameters);
    case "investigations": return id ? renderReport(id) : renderInvestigations();
    case "query": return renderQuery(parameters);
    case "traces": return renderTrace(id ?? "", parameters);
    case "coverage": return renderCoverage(parameters);
    case "cluster": return renderCluster();
    case "access": return renderAccess(parameters);
    default: return createBox("state error", `No view has the name "${view}".`);
  }
}

function renderPage() {
  const [, name, id] = location.hash.split("?")[0].split("/");
  const view = name || "services";
  for (const link of /** @type {NodeListOf<HTMLAnchorElement>} */ (document.querySelectorAll("nav a"))) {
    const target = link.hash.slice(2).split("?")[0];
    link.href = buildLink(target);
    link.ariaCurrent = target === view ? "page" : null;
  }
  const main = /** @type {HTMLElement} */ (document.querySelector("main"));
  main.replaceChildren();
  appendChild(main, renderView(view, id && decodeURIComponent(id), getParameters()));
  document.title = `${view} · epochstore`;
  scrollTo(0, 0);
}

addEventListener("hashchange", renderPage);
renderPage();
