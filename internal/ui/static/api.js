/** An error response of the API. */
export class APIError extends Error {
  /** @param {number} status @param {string} message */
  constructor(status, message) {
    super(message);
    this.status = status;
  }
}

/** @returns {URLSearchParams} The parameters of the current view. */
export function getParameters() {
  return new URLSearchParams(location.hash.slice(location.hash.indexOf("?") + 1 || location.hash.length));
}

/** @returns {string} The tenant in the URL. It applies to clusters without keys. */
export function getTenant() {
  return getParameters().get("tenant") ?? "";
}

/** @param {Record<string, string | null | undefined>} parameters @returns {string} */
export function formatParameters(parameters) {
  const encoded = new URLSearchParams(Object.entries(parameters).flatMap(([name, value]) => (value ? [[name, value]] : []))).toString();
  return encoded && `?${encoded}`;
}

/** @param {string} path @param {Record<string, string | null | undefined>} [parameters] @returns {string} The shareable URL of a view. */
export function buildLink(path, parameters = {}) {
  return `#/${path}${formatParameters({ tenant: getTenant(), ...parameters })}`;
}

/** @param {string} path @param {object} [body] @returns {Promise<Response>} */
export async function sendRequest(path, body) {
  const headers = new Headers();
  const key = sessionStorage.getItem("api_key");
  if (key) headers.set("Authorization", `Bearer ${key}`);
  // A header value is a byte string, so the tenant is sent as its UTF-8 bytes.
  if (getTenant()) headers.set("X-Scope-OrgID", String.fromCharCode(...new TextEncoder().encode(getTenant())));
  const response = await fetch(`api/v1/${path}`, { method: body ? "POST" : "GET", headers, body: body && JSON.stringify(body) });
  if (!response.ok) {
    const failure = await response.json().catch(() => null);
    throw new APIError(response.status, failure?.error?.message ?? response.statusText);
  }
  return response;
}

/** @template Result @param {string} path @param {object} [body] @returns {Promise<Result>} */
export async function fetchJSON(path, body) {
  return (await sendRequest(path, body)).json();
}

/** @param {Query} query @returns {Promise<QueryResult>} */
export function runQuery(query) {
  return fetchJSON("query", query);
}

/** @param {number} start @param {number} end @returns {number} A step in seconds that gives at most 120 points. */
export function chooseStepSeconds(start, end) {
  const minimum = (end - start) / 120_000;
  return minimum > 10 ? 60 * Math.ceil(minimum / 60) : 10;
}

/** @param {TimeWindow} window @param {number} stepSeconds @param {string | null} snapshot @param {string} [service] @returns {Promise<Overview>} */
export function fetchOverview(window, stepSeconds, snapshot, service) {
  return fetchJSON(`services${formatParameters({ start: window.start, end: window.end, step: `${stepSeconds}s`, snapshot, service })}`);
}
