import { formatParameters, getTenant } from "./links.js";

const requestTimeoutSeconds = 60;
export const maxOverviewMillis = 7 * 86_400_000;
export const keyStorageName = "api_key";
let viewController = new AbortController();

/** An error response of the API. */
export class APIError extends Error {
  /** @param {number} status @param {string} message */
  constructor(status, message) {
    super(message);
    this.status = status;
  }
}

/** Invalid input, with a message for each field name. */
export class InputError extends Error {
  /** @param {Record<string, string>} messages */
  constructor(messages) {
    super(Object.entries(messages).map(([name, message]) => `${name}: ${message}`).join("; "));
    this.messages = messages;
  }
}

/** Cancels the requests of the previous view. */
export function cancelRequests() {
  viewController.abort();
  viewController = new AbortController();
}

/** @param {string} text @returns {string} The UTF-8 bytes of text, since a header value is a byte string. */
function encodeHeaderValue(text) {
  return String.fromCharCode(...new TextEncoder().encode(text));
}

/** @type {Promise<unknown> | null} */
let renewal = null;

/** Renews the session's cookies, in one tab at a time, since a provider can accept each refresh token only once. */
function renewSession() {
  const send = () => sendOnce("ui/sign-in/renew", { body: {}, outlivesView: true });
  renewal ??= navigator.locks.request("renewal", send).finally(() => { renewal = null; });
  return renewal;
}

/** @param {string} url @param {RequestOptions} [options] @returns {Promise<Response>} */
export async function sendRequest(url, options = {}) {
  try {
    return await sendOnce(url, options);
  } catch (error) {
    const hasKey = options.key || sessionStorage.getItem(keyStorageName);
    if (!(error instanceof APIError && error.status === 401) || hasKey || !isSecureContext) throw error;
    await renewSession().catch((cause) => { throw cause.status === 503 ? cause : error; });
    return sendOnce(url, options);
  }
}

/** @param {string} url @param {RequestOptions} options @returns {Promise<Response>} */
export async function sendOnce(url, options) {
  const { body, method = body ? "POST" : "GET", keepalive } = options;
  const { key = sessionStorage.getItem(keyStorageName), tenant = getTenant() } = options;
  const headers = new Headers({ "X-Use-Session": "true" });
  if (key) headers.set("Authorization", `Bearer ${encodeHeaderValue(key)}`);
  if (tenant) headers.set("X-Scope-OrgID", encodeHeaderValue(tenant));
  const timeout = AbortSignal.timeout(1000 * requestTimeoutSeconds);
  const signal = options.outlivesView ? timeout : AbortSignal.any([viewController.signal, timeout]);
  const request = fetch(url, { method, headers, signal, keepalive, cache: "no-store", body: body && JSON.stringify(body) });
  const response = await request.catch((cause) => {
    const reason = cause.name === "TimeoutError" ? `did not respond in ${requestTimeoutSeconds} s` : "is unreachable";
    throw new Error(`The node ${location.host} ${reason}. Every node serves this page.`, { cause });
  });
  if (!response.ok) {
    const failure = await response.json().catch(() => null);
    throw new APIError(response.status, failure?.error?.message ?? failure?.error ?? `HTTP status ${response.status}`);
  }
  return response;
}

/** @template Result @param {string} path @param {object} [body] @returns {Promise<Result>} */
export async function fetchJSON(path, body) {
  return (await sendRequest(`api/v1/${path}`, { body })).json();
}

/** @param {string} path @param {string} fileName */
export async function downloadFile(path, fileName) {
  const href = URL.createObjectURL(await (await sendRequest(`api/v1/${path}`)).blob());
  Object.assign(document.createElement("a"), { href, download: fileName }).click();
  URL.revokeObjectURL(href);
}

/**
 * Calls an endpoint under ui/, and throws an InputError if it rejects a field.
 * @param {string} path @param {RequestOptions} [options]
 * @returns {Promise<Session & {times: Record<string, string>}>}
 */
export async function validateInput(path, options) {
  const result = await (await sendRequest(`ui/${path}`, options)).json();
  if (Object.keys(result.errors).length > 0) throw new InputError(result.errors);
  return result;
}

/**
 * Calls read with snapshot. If that has ended or predates a restore, it shows a notice and reads the newest epoch.
 * @template Result
 * @param {string | undefined} snapshot @param {(snapshot: string | undefined) => Promise<Result>} read
 * @returns {Promise<Result>}
 */
export async function readWithFallback(snapshot, read) {
  try {
    return await read(snapshot || undefined);
  } catch (error) {
    if (!snapshot || !(error instanceof APIError) || ![404, 410].includes(error.status)) throw error;
    document.querySelector("#snapshot-notice")?.removeAttribute("hidden");
    return read(undefined);
  }
}

/** @template Row @param {Partial<Query>} query @returns {Promise<QueryResult<Row>>} */
export function runQuery(query) {
  return readWithFallback(query.snapshot, (snapshot) => fetchJSON("query", { ...query, snapshot }));
}

/** @param {TimeWindow} window @param {number} [maxStepCount] @returns {number} A step that rollups can serve. */
export function chooseStepSeconds({ start, end }, maxStepCount = 120) {
  const minimum = (Date.parse(end) - Date.parse(start)) / 1000 / maxStepCount;
  const unit = minimum > 1800 ? 3600 : minimum > 30 ? 60 : 10;
  return unit * Math.max(1, Math.ceil(minimum / unit));
}

/** @param {TimeWindow} window @param {ViewParameters} parameters @returns {Promise<Overview>} */
export function fetchOverview(window, parameters) {
  const step = `${chooseStepSeconds(window)}s`;
  return readWithFallback(parameters.snapshot, (snapshot) =>
    fetchJSON(`services${formatParameters({ ...parameters, ...window, step, snapshot })}`));
}
