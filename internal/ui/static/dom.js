// Data enters the page only through text nodes and attribute values, never as HTML.

import { APIError, buildLink } from "./api.js";

/** @param {Element} parent @param {Child} child */
export function appendChild(parent, child) {
  if (Array.isArray(child)) child.forEach((nested) => appendChild(parent, nested));
  else if (child) parent.append(child);
}

/**
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag @param {Partial<HTMLElementTagNameMap[Tag]>} properties @param {Child[]} children
 * @returns {HTMLElementTagNameMap[Tag]}
 */
export function createElement(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  appendChild(element, children);
  return element;
}

/** @param {string} className @param {Child[]} children @returns {HTMLElement} */
export function createBox(className, ...children) {
  return createElement("div", { className }, children);
}

/** @param {string} href @param {Child} content @returns {HTMLElement} */
export function createLink(href, content) {
  return createElement("a", { href }, content);
}

/** @param {string} title @param {Child[]} controls @returns {HTMLElement} */
export function createToolbar(title, ...controls) {
  return createBox("toolbar", createElement("h1", {}, title), controls);
}

/** @param {string} title @param {Child[]} children @returns {HTMLElement} */
export function createCard(title, ...children) {
  return createBox("card", title && createElement("h2", {}, title), children);
}

/** @param {Child[]} children @returns {HTMLElement} */
export function createNote(...children) {
  return createElement("p", { className: "muted" }, children);
}

/** @param {string} value @returns {HTMLElement} */
export function createBadge(value) {
  const badge = createElement("span", { className: "badge" }, value.replaceAll("_", " "));
  badge.dataset.value = value;
  return badge;
}

/** @param {string[]} headings @param {Child[][]} rows @param {string} [emptyMessage] @returns {HTMLElement} */
export function createTable(headings, rows, emptyMessage = "No rows.") {
  if (rows.length === 0) return createBox("state empty", emptyMessage);
  return createBox("scroll", createElement("table", {},
    createElement("tr", {}, headings.map((heading) => createElement("th", {}, heading))),
    rows.map((cells) => createElement("tr", {}, cells.map((cell) => createElement("td", {}, cell))))));
}

/** @param {Record<string, HTMLInputElement | HTMLSelectElement>} fields @param {string} label @param {(values: Record<string, string>) => void} submit @returns {HTMLElement} */
export function createForm(fields, label, submit) {
  /** @param {Event} event */
  const onsubmit = (event) => {
    event.preventDefault();
    submit(Object.fromEntries(Object.entries(fields).map(([name, field]) => [name, field.value.trim()])));
  };
  return createElement("form", { className: "toolbar", onsubmit }, Object.values(fields), createElement("button", { className: "primary" }, label));
}

/** @param {string} label @param {string | null} value @param {string} [type] @returns {HTMLInputElement} */
export function createInput(label, value, type = "text") {
  return createElement("input", { placeholder: label, ariaLabel: label, value: value ?? "", type });
}

/** @param {unknown} error @returns {HTMLElement} */
function createErrorState(error) {
  const status = error instanceof APIError ? error.status : 0;
  if (status === 410) return createBox("state expired", "The snapshot has expired or was released. A report keeps its evidence rows.");
  const remedy = status === 401 || status === 403
    ? createLink(buildLink("access", { next: location.hash }), "Enter an API key")
    : createElement("button", { onclick: () => location.reload() }, "Retry");
  return createBox("state error", createElement("p", {}, error instanceof Error ? error.message : String(error)), remedy);
}

/** @param {() => Promise<Child>} load @returns {HTMLElement} A box that shows the loading, error and expired states of load. */
export function createAsyncBox(load) {
  const box = createBox("", createBox("state loading", "Loading…"));
  load().catch(createErrorState).then((content) => {
    box.replaceChildren();
    appendChild(box, content);
  });
  return box;
}
