import { APIError, keyStorageName, sendOnce, sendRequest, validateInput } from "./api.js";
import { createBox, createButton, createCard, createLink, createNote, createToolbar } from "./dom.js";
import { discardDrafts } from "./drafts.js";
import { createField, createForm, createInput } from "./forms.js";
import { buildLink, getTenant, openLink } from "./links.js";
import { createAsyncBox, createErrorState } from "./loading.js";

const attemptStorageName = "sign_in";
// After a sign-out, the provider must ask for credentials although it still has a session.
const signedOutStorageName = "signed_out";
const tenantStorageName = "tenant";
/** @type {Error | null} */
let signInError = null;

/** @param {string | undefined} link @param {string} tenant @returns {string} The view of link for tenant. */
function replaceTenant(link, tenant) {
  const [path, search] = (link || "#/services").slice(2).split("?");
  return buildLink(path, { ...Object.fromEntries(new URLSearchParams(search)), tenant });
}

/** @param {string} key It determines the tenant, which the drafts of the previous key do not name. Empty for none. */
function setKey(key) {
  if (key !== (sessionStorage.getItem(keyStorageName) ?? "")) discardDrafts();
  if (key) sessionStorage.setItem(keyStorageName, key);
  else sessionStorage.removeItem(keyStorageName);
}

/** @returns {Promise<Session>} */
async function fetchSession() {
  try {
    return await (await sendRequest("ui/session")).json();
  } catch (error) {
    if (!(error instanceof APIError && [401, 503].includes(error.status))) throw error;
    return { has_provider: true, tenant: "", errors: { key: error.message } };
  }
}

/** Leaves for the provider's page. @param {string | undefined} next */
async function startSignIn(next) {
  if (!isSecureContext) throw new Error("Single sign-on needs HTTPS, or an address on loopback.");
  const body = { redirect_uri: location.origin + location.pathname, requires_login: signedOutStorageName in localStorage };
  const { url, attempt } = await (await sendOnce("ui/sign-in/start", { body })).json();
  sessionStorage.setItem(attemptStorageName, JSON.stringify({ attempt, next: next || buildLink("services") }));
  location.assign(url);
}

/** Completes a sign-in, if the provider has redirected to this page. */
export async function finishSignIn() {
  const parameters = new URLSearchParams(location.search);
  if (!parameters.has("state")) return;
  const { attempt, next = "" } = JSON.parse(sessionStorage.getItem(attemptStorageName) ?? "{}");
  sessionStorage.removeItem(attemptStorageName);
  history.replaceState(null, "", location.pathname + buildLink("access", { next }));
  const error = [parameters.get("error"), parameters.get("error_description")].filter(Boolean).join(": ");
  try {
    await sendOnce("ui/sign-in/finish", { body: { attempt, error, state: parameters.get("state"), code: parameters.get("code") } });
    setKey("");
    localStorage.removeItem(signedOutStorageName);
    history.replaceState(null, "", `${location.pathname}#${next.slice(1)}`);
  } catch (cause) {
    signInError = new Error(/** @type {Error} */ (cause).message);
  }
}

/** @param {ViewParameters} parameters @returns {HTMLElement} */
function createKeyCard(parameters) {
  const keyInput = createInput("key", { key: sessionStorage.getItem(keyStorageName) ?? "" });
  keyInput.type = "password";
  const fields = [createField("API key", keyInput), createField("Tenant", createInput("tenant", parameters))];
  return createCard("",
    createNote("The key stays in this browser tab and determines the tenant. Without keys, enter only a tenant."),
    createForm(fields, "Sign in", async ({ key, tenant }) => {
      await validateInput("session", { key, tenant });
      setKey(key);
      return replaceTenant(parameters.next, tenant);
    }));
}

/** @param {Session} session @param {string | undefined} next @returns {HTMLElement} */
function createUserCard({ user, tenants = [] }, next) {
  const status = createBox("", signInError && createBox("state error", signInError.message));
  signInError = null;
  const start = () => startSignIn(next).catch((error) => status.replaceChildren(createErrorState(error, start)));
  const links = tenants.map((tenant) => createLink(replaceTenant(next, tenant), tenant));
  return createCard("",
    user && createNote(`Signed in as ${user}. ${links.length ? "Select a tenant:" : "Your groups can read no tenant."}`),
    user ? createBox("links", links) : createButton("Use single sign-on", start), status);
}

/** @param {ViewParameters} parameters @returns {Child} */
export function renderAccess(parameters) {
  const loadUserCard = async () => {
    const session = await fetchSession();
    return session.has_provider && createUserCard(session, parameters.next);
  };
  return [createToolbar("Sign in"), createAsyncBox(loadUserCard), createKeyCard(parameters)];
}

function forgetKey() {
  discardDrafts();
  sessionStorage.removeItem(keyStorageName);
  openLink("#/access");
}

/** @returns {HTMLElement} */
function createSignOutButton() {
  const button = createButton("Sign out", () => button.replaceWith(createAsyncBox(async () => {
    // A sign-out that cannot revoke the token fails, but also deletes the cookies.
    localStorage.setItem(signedOutStorageName, "true");
    discardDrafts();
    // Under the lock, so that a renewal in flight cannot set the cookies again.
    await navigator.locks.request("renewal", () => sendOnce("ui/sign-out", { body: {}, outlivesView: true }));
    forgetKey();
    return null;
  })));
  return button;
}

/** @returns {Promise<Child>} The user, the tenant and the sign-out button, or a link to the sign-in form. */
export async function loadSession() {
  const session = await fetchSession().catch(() => null);
  const next = location.hash.startsWith("#/access") ? "" : location.hash;
  const { user, tenant = "", tenants = [] } = session ?? {};
  if (user && tenant) localStorage.setItem(tenantStorageName, tenant);
  if (tenants.length > 0 && !getTenant() && !location.hash.startsWith("#/access")) { // A shared link must name the tenant.
    location.replace(replaceTenant(next, tenants.find((name) => name === localStorage.getItem(tenantStorageName)) ?? tenants[0]));
  }
  const hasKey = Boolean(sessionStorage.getItem(keyStorageName));
  const label = tenant ? `Tenant: ${tenant}` : user ? "Select a tenant" : hasKey ? "Change the key" : "Sign in";
  return [
    user && createBox("user muted", user), createLink(buildLink("access", { next }), label),
    user ? createSignOutButton() : hasKey && createButton("Sign out", forgetKey),
  ];
}
