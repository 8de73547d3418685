// Data enters the page only through text nodes and attribute values, never as HTML.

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

/** @param {string} label @param {() => void} onclick @returns {HTMLButtonElement} */
export function createButton(label, onclick) {
  return createElement("button", { type: "button", onclick }, label);
}

/** @param {string} title @param {Child} content @returns {Child} Nothing if content is empty. */
export function createSection(title, content) {
  return [content].flat().some(Boolean) && [createElement("h3", {}, title), content];
}

/**
 * On a narrow screen, each row is a block whose cells show their heading.
 * @param {string[]} headings @param {Child[][]} rows @param {string} [emptyMessage] @returns {HTMLElement}
 */
export function createTable(headings, rows, emptyMessage = "No rows.") {
  if (rows.length === 0) return createBox("state empty", emptyMessage);
  return createBox("scroll", createElement("table", {},
    createElement("thead", {}, createElement("tr", {}, headings.map((heading) => createElement("th", {}, heading)))),
    createElement("tbody", {}, rows.map((cells) => createElement("tr", {}, cells.map((content, index) => {
      const cell = createElement("td", {}, content);
      cell.dataset.heading = headings[index];
      return cell;
    }))))));
}

/** @param {Record<string, string | false | undefined>} links By label. @returns {HTMLElement} */
export function createPager(links) {
  return createBox("toolbar pager", Object.entries(links).map(([label, href]) => href && createLink(href, label)));
}
