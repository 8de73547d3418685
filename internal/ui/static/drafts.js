// The unsent values of forms, which a browser tab keeps through navigation and reloads until the user signs out or changes the key.

const storagePrefix = "draft:";

/** @typedef {{values: Record<string, string>, requestID: string}} Draft */

/**
 * Fills form with the draft of name, and saves each edit. Equal values keep their request ID, so that the server
 * recognizes a repeated submission.
 * @param {HTMLFormElement} form @param {string} name
 * @returns {{save: () => Draft, discardSentValues: (sent: Draft) => void}} Values that were edited since stay.
 */
export function attachDraft(form, name) {
  const storageName = storagePrefix + name;
  /** @returns {Draft | null} */
  const loadDraft = () => JSON.parse(sessionStorage.getItem(storageName) ?? "null");
  const saveDraft = () => {
    const values = Object.fromEntries([...new FormData(form)].map(([field, value]) => [field, String(value)]));
    const stored = loadDraft();
    if (stored && JSON.stringify(stored.values) === JSON.stringify(values)) return stored;
    const requestID = crypto.getRandomValues(new Uint32Array(3)).join("-");
    sessionStorage.setItem(storageName, JSON.stringify({ values, requestID }));
    return { values, requestID };
  };
  for (const [field, value] of Object.entries(loadDraft()?.values ?? {})) {
    Object.assign(form.elements.namedItem(field) ?? {}, { value });
  }
  form.addEventListener("input", saveDraft);
  return {
    save: saveDraft,
    discardSentValues: (sent) => {
      const stored = loadDraft();
      const entries = Object.entries(stored?.values ?? {}).filter(([field, value]) => value !== sent.values[field]);
      if (entries.length === 0) sessionStorage.removeItem(storageName);
      else sessionStorage.setItem(storageName, JSON.stringify({ ...stored, values: Object.fromEntries(entries) }));
    },
  };
}

export function discardDrafts() {
  for (const name of Object.keys(sessionStorage)) {
    if (name.startsWith(storagePrefix)) sessionStorage.removeItem(name);
  }
}
