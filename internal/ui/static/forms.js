import { InputError } from "./api.js";
import { createBox, createElement } from "./dom.js";
import { openLink } from "./links.js";
import { createErrorState, createLoadingState } from "./loading.js";

/** @param {string} label @param {Child[]} controls @returns {HTMLElement} */
export function createField(label, ...controls) {
  return createElement("label", { className: "field" }, createElement("span", {}, label),
    createBox("controls", controls), createElement("span", { className: "field-error", role: "alert" }));
}

/** @param {string} name @param {ViewParameters} values @param {string} [placeholder] @returns {HTMLInputElement} */
export function createInput(name, values, placeholder = "") {
  const value = values[name] ?? "";
  return createElement("input", { name, value, placeholder, autocapitalize: "off", spellcheck: false });
}

/**
 * @param {string} name @param {ViewParameters} values @param {Record<string, string>} labels By value.
 *   A value from the URL that has no label is added, so that the form shows every filter in effect.
 * @returns {HTMLSelectElement}
 */
export function createSelect(name, values, labels) {
  const selectedValue = values[name] ?? "";
  const options = Object.hasOwn(labels, selectedValue) ? labels : { ...labels, [selectedValue]: selectedValue };
  return createElement("select", { name }, Object.entries(options).map(([value, label]) =>
    createElement("option", { value, selected: value === selectedValue }, label)));
}

/**
 * @param {Child[]} fields @param {string} submitLabel
 * @param {(values: Record<string, string>) => Promise<string> | string} getLink Returns the view to open. The messages
 *   of an InputError appear beside their fields.
 * @returns {HTMLFormElement}
 */
export function createForm(fields, submitLabel, getLink) {
  const status = createBox("form-status");
  const submitButton = createElement("button", { className: "primary" }, submitLabel);
  const form = createElement("form", { noValidate: true }, fields, submitButton, status);
  /** @param {Record<string, string>} messages */
  const showMessages = (messages) => {
    for (const input of [...form.querySelectorAll("input"), ...form.querySelectorAll("textarea")]) {
      if (!input.name) continue;
      input.ariaInvalid = String(input.name in messages);
      input.closest(".field")?.querySelector(".field-error")?.replaceChildren(messages[input.name] ?? "");
    }
  };
  form.onsubmit = async (event) => {
    event.preventDefault();
    const values = Object.fromEntries([...new FormData(form)].map(([name, value]) => [name, String(value).trim()]));
    showMessages({});
    status.replaceChildren(createLoadingState(() => form.requestSubmit()));
    try {
      const link = await getLink(values);
      if (form.isConnected) openLink(link);
    } catch (error) {
      status.replaceChildren();
      if (error instanceof InputError) showMessages(error.messages);
      else status.append(createErrorState(/** @type {Error} */ (error), () => form.requestSubmit()));
    }
  };
  return form;
}
