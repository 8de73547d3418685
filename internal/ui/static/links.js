// The URL fragment holds the whole state of a view.

/** @returns {URLSearchParams} The parameters of the current view. */
export function getParameters() {
  return new URLSearchParams(location.hash.slice(location.hash.indexOf("?") + 1 || location.hash.length));
}

/** @returns {string} The tenant in the URL. It applies to signed-in users, and to clusters without keys. */
export function getTenant() {
  return getParameters().get("tenant") ?? "";
}

/** @param {ViewParameters} parameters @returns {string} A query string without the empty parameters. */
export function formatParameters(parameters) {
  const entries = Object.entries(parameters).flatMap(([name, value]) => (value ? [[name, value]] : []));
  return entries.length ? `?${new URLSearchParams(entries)}` : "";
}

/** @param {string} path @param {ViewParameters} [parameters] @returns {string} The shareable URL of a view. */
export function buildLink(path, parameters = {}) {
  return `#/${path}${formatParameters({ tenant: getTenant(), ...parameters })}`;
}

/** Renders the view of link, even if it is the current one. @param {string} link */
export function openLink(link) {
  if (link === location.hash) dispatchEvent(new HashChangeEvent("hashchange"));
  else location.hash = link;
}
