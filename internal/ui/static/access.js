import { keyStorageName, validateInput } from "./api.js";
import { createButton, createCard, createLink, createNote, createToolbar } from "./dom.js";
import { createField, createForm, createInput } from "./forms.js";
import { buildLink, openLink } from "./links.js";

/** @param {ViewParameters} parameters @returns {Child} */
export function renderAccess(parameters) {
  const keyInput = createInput("key", { key: sessionStorage.getItem(keyStorageName) ?? "" });
  keyInput.type = "password";
  const fields = [createField("API key", keyInput), createField("Tenant", createInput("tenant", parameters))];
  return [createToolbar("Sign in"), createCard("",
    createNote("The key stays in this browser tab and determines the tenant. Without keys, enter only a tenant."),
    createForm(fields, "Sign in", async ({ key, tenant }) => {
      await validateInput("session", { key, tenant });
      sessionStorage.setItem(keyStorageName, key);
      const [path, search] = (parameters.next ?? "#/services").slice(2).split("?");
      return buildLink(path, { ...Object.fromEntries(new URLSearchParams(search)), tenant });
    }))];
}

function signOut() {
  sessionStorage.removeItem(keyStorageName);
  openLink("#/access");
}

/** @returns {Promise<Child>} The tenant and the sign-out button, or a link to the sign-in form. */
export async function loadSession() {
  const session = await validateInput("session").catch(() => null);
  const next = location.hash.startsWith("#/access") ? "" : location.hash;
  return [
    createLink(buildLink("access", { next }), session ? `Tenant: ${session.tenant}` : "Sign in"),
    sessionStorage.getItem(keyStorageName) && createButton("Sign out", signOut),
  ];
}
