// Boxes whose content is fetched: once, or periodically.

import { APIError } from "./api.js";
import { appendChild, createBox, createButton, createElement, createLink } from "./dom.js";
import { formatSeconds } from "./format.js";
import { buildLink, openLink } from "./links.js";

const slowResponseMillis = 5000;
const refreshIntervalMillis = 10_000;

function reloadView() {
  openLink(location.hash);
}

/** @param {Error} error @param {() => void} [retry] @returns {HTMLElement} */
export function createErrorState(error, retry = reloadView) {
  const remedy = error instanceof APIError && [401, 403].includes(error.status)
    ? createLink(buildLink("access", { next: location.hash }), "Sign in")
    : createButton("Retry", retry);
  const message = createElement("p", {}, error.message);
  return createElement("div", { className: "state error", role: "alert" }, message, remedy);
}

/** @param {() => void} [retry] @returns {HTMLElement} */
export function createLoadingState(retry = reloadView) {
  const state = createBox("state loading", "Loading…");
  const hint = `The node ${location.host} has not responded yet. The request is large, or the node is overloaded or ` +
    "frozen. Every node serves this page.";
  setTimeout(() => state.append(createElement("p", {}, hint), createButton("Retry", retry)), slowResponseMillis);
  return state;
}

/** @param {() => Promise<Child>} load @returns {HTMLElement} A box with the loading and error states of load. */
export function createAsyncBox(load) {
  const box = createBox("", createLoadingState());
  load().catch(createErrorState).then((content) => {
    box.replaceChildren();
    appendChild(box, content);
  });
  return box;
}

/**
 * Returns a box that repeats load and shows the age of its content. A failure keeps the last content, marked as stale.
 * @param {() => Promise<Child>} load @returns {HTMLElement}
 */
export function createLiveBox(load) {
  const [age, status, content] = [createBox("age muted"), createBox("", createLoadingState()), createBox("content")];
  let [loadedAt, finishedAt, isLoading] = [0, 0, false];
  const updateAge = () => {
    if (!loadedAt) return;
    const ageMillis = Date.now() - loadedAt;
    const isOverdue = ageMillis > refreshIntervalMillis + slowResponseMillis;
    const suffix = isOverdue && isLoading ? `; the node ${location.host} has not responded yet` : "";
    age.textContent = `Updated ${formatSeconds(Math.floor(ageMillis / 1000))} ago${suffix}`;
    box.classList.toggle("stale", isOverdue || status.hasChildNodes());
  };
  const refreshContent = async () => {
    if (isLoading) return;
    isLoading = true;
    try {
      content.replaceChildren(createBox("", await load()));
      status.replaceChildren();
      loadedAt = Date.now();
    } catch (error) {
      status.replaceChildren(createErrorState(/** @type {Error} */ (error), refreshContent));
    }
    [finishedAt, isLoading] = [Date.now(), false];
    updateAge();
  };
  const box = createBox("live", createBox("refresh", age, createButton("Refresh", refreshContent)), status, content);
  const timer = setInterval(() => {
    if (!box.isConnected) return clearInterval(timer);
    const isInUse = content.matches(":active") || getSelection()?.isCollapsed === false;
    if (!document.hidden && !isInUse && Date.now() - finishedAt >= refreshIntervalMillis) refreshContent();
    updateAge();
  }, 1000);
  refreshContent();
  return box;
}
