// The unsent values of forms, which a browser tab keeps through navigation and reloads until the user signs out.

const storagePrefix = "draft:";

/** @typedef {{values: Record<string, string>, requestID: string}} Draft */

/**
 * Fills form with the draft of name, and saves each edit. Equal values keep their request ID, so that the server
 * recognizes a repeated submission.
 * @param {HTMLFormElement} form @param {string} name
 * @returns {{getRequestID: () => string, discardIfSent: (requestID: string) => void}}
 */
export function attachDraft(form, name) {
  const storageName = storagePrefix + name;
  /** @returns {Draft | null} */
  const loadDraft = () => JSON.parse(sessionStorage.getItem(storageName) ?? "null");
  const saveDraft = () => {
    const values = Object.fromEntries([...new FormData(form)].map(([field, value]) => [field, String(value)]));
    const stored = loadDraft();
    if (stored && JSON.stringify(stored.values) === JSON.stringify(values)) return stored.requestID;
    const requestID = crypto.getRandomValues(new Uint32Array(3)).join("-");
    sessionStorage.setItem(storageName, JSON.stringify({ values, requestID }));
    return requestID;
  };
  for (const [field, value] of Object.entries(loadDraft()?.values ?? {})) {
    Object.assign(form.elements.namedItem(field) ?? {}, { value });
  }
  form.addEventListener("input", saveDraft);
  return {
    getRequestID: saveDraft,
    discardIfSent: (requestID) => {
      if (loadDraft()?.requestID === requestID) sessionStorage.removeItem(storageName);
    },
  };
}

export function discardDrafts() {
  for (const name of Object.keys(sessionStorage)) {
    if (name.startsWith(storagePrefix)) sessionStorage.removeItem(name);
  }
}
