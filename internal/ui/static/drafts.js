// The unsent values of forms, which a browser tab keeps through navigation and reloads until the user signs out or changes the key.

const storagePrefix = "draft:";

/**
 * sentNote is the note if it is unedited since a submission without a confirmation, and the ID of the first such request.
 * @typedef {{values: Record<string, string>, requestID: string, sentNote?: {text: string, requestID: string}}} Draft
 */

/**
 * Fills form with the draft of name, and saves each edit. Equal values keep their request ID, so that the server
 * recognizes a repeated submission.
 * @param {HTMLFormElement} form @param {string} name
 * @returns {{recordSubmission: () => Draft, discardSentValues: (sent: Draft) => void}} Values that were edited since stay.
 */
export function attachDraft(form, name) {
  const storageName = storagePrefix + name;
  /** @returns {Draft | null} */
  const loadDraft = () => JSON.parse(sessionStorage.getItem(storageName) ?? "null");
  /** @param {Draft} draft */
  const storeDraft = (draft) => {
    sessionStorage.setItem(storageName, JSON.stringify(draft));
    return draft;
  };
  const saveDraft = () => {
    const values = Object.fromEntries([...new FormData(form)].map(([field, value]) => [field, String(value)]));
    const stored = loadDraft();
    if (stored && JSON.stringify(stored.values) === JSON.stringify(values)) return stored;
    const sentNote = stored?.sentNote?.text === values.note?.trim() ? stored?.sentNote : undefined;
    return storeDraft({ values, sentNote, requestID: crypto.getRandomValues(new Uint32Array(3)).join("-") });
  };
  for (const [field, value] of Object.entries(loadDraft()?.values ?? {})) {
    Object.assign(form.elements.namedItem(field) ?? {}, { value });
  }
  form.addEventListener("input", saveDraft);
  return {
    recordSubmission: () => {
      const draft = saveDraft();
      const text = draft.values.note?.trim();
      return text && text !== draft.sentNote?.text ? storeDraft({ ...draft, sentNote: { text, requestID: draft.requestID } }) : draft;
    },
    discardSentValues: (sent) => {
      const stored = loadDraft();
      const entries = Object.entries(stored?.values ?? {}).filter(([field, value]) => value !== sent.values[field]);
      if (!stored || entries.length === 0) return sessionStorage.removeItem(storageName);
      const sentNote = stored.sentNote?.requestID === sent.sentNote?.requestID ? undefined : stored.sentNote;
      storeDraft({ ...stored, sentNote, values: Object.fromEntries(entries) });
    },
  };
}

export function discardDrafts() {
  for (const name of Object.keys(sessionStorage)) {
    if (name.startsWith(storagePrefix)) sessionStorage.removeItem(name);
  }
}
