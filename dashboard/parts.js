// The parts that pages are made of. parts.css styles them.

import { element } from "./dom.js";
import { code, json, visible } from "./text.js";

const OUTCOMES = {
  committed: ["good", "Its writes are on a majority of the store."],
  aborted: ["warn", "It had no effects."],
  refused: ["bad", "This request had no effects, and never will."],
  unknown: ["bad", "It may have committed, or may yet. Send it again under the same id."],
};

export const badge = (tone, text) => element(`span.badge.${tone}`, text);
export const notice = (tone, text) => element(`p.notice.${tone}`, text);
export const empty = (text) => element("p.empty", text);
export const hint = (...text) => element("span.hint", text);
export const name = (text) => element("span.name", visible(text));
export const field = (label, control) => element("label", label, control);
export const padded = (...children) => element("div.padded.stack", children);

export const link = (page, parameters, ...children) =>
  element("a", { href: `#/${page}?${new URLSearchParams(parameters)}` }, children);

export const keyLink = (key) => link("keys", { key }, code(key));

export const card = (title, aside, ...body) =>
  element(
    "section.card",
    { "aria-label": title },
    element("header", element("h2", title), aside),
    body,
  );

export const figure = (title, value, unit, caption, tone) =>
  element(
    tone ? `section.figure.${tone}` : "section.figure",
    { "aria-label": title },
    element("h2", title),
    element("p", element("strong", value), element("small", unit)),
    element("p.hint", caption),
  );

export const bar = (share) =>
  element(
    "svg.bar",
    element("rect", { width: `${Math.round(100 * share) || 0}%`, height: "100%" }),
  );

export const column = (heading, cell) => ({ heading, cell, kind: "" });
export const numeric = (heading, cell) => ({ heading, cell, kind: ".number" });

export function table(rows, columns, ifEmpty) {
  if (rows.length === 0) return empty(ifEmpty);
  const head = columns.map(({ heading, kind }) => element(`th${kind}`, heading));
  const cells = (row) => columns.map(({ cell, kind }) => element(`td${kind}`, cell(row)));
  const body = element(
    "tbody",
    rows.map((row) => element("tr", cells(row))),
  );
  return element("div.scroll", element("table", element("thead", element("tr", head)), body));
}

/** Its button is disabled while `submit` runs. */
export function form(layout, action, submit, ...fields) {
  const button = element("button.primary", action);
  const onsubmit = async (event) => {
    event.preventDefault();
    const hadFocus = document.activeElement === button;
    button.disabled = true;
    await submit().finally(() => (button.disabled = false));
    if (hadFocus && document.activeElement === document.body) button.focus();
  };
  return element(`form.padded.${layout}`, { onsubmit }, fields, element("div", button));
}

/** One of the API's four answers. */
export function outcome({ body, text }, ...remarks) {
  const [tone, meaning] = OUTCOMES[body.status];
  return padded(element("p.wrap", badge(tone, body.status), meaning, remarks), json(text));
}
