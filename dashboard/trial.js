// The latest trial, on the page of deployments: old code beside new, and ending it.

import { call } from "./api.js";
import { element } from "./dom.js";
import { count, plural, sum } from "./format.js";
import { badge, card, column, hint, link, name, notice, numeric, padded, table } from "./parts.js";
import { code } from "./text.js";

/**
 * @typedef {{ committed: number, aborted: Record<string, number> }} Endings
 * @typedef {{ old: Endings, new: Endings, failures: number, differences: number, skipped: number }} Counts
 * @typedef {{ what: string, old: string | null, new: string | null }} Item
 * @typedef {{ id: string | null, workflow: string, items: Item[], is_partial: boolean }} Difference
 * @typedef {{ deployment: number, percent: number, compare: boolean, state: keyof typeof STATES,
 *   loading: string[], workflows: Record<string, Counts>, latest_differences: Difference[] }} Trial
 * @typedef {(...news: Element[]) => Promise<void>} Redraw
 */

const STATES = {
  open: ["warn", "open"],
  promoted: ["good", "promoted"],
  stopped: ["plain", "stopped"],
  failed: ["bad", "stopped itself"],
};

/** There are none if there has been no trial. @param {Redraw} redraw @returns {Promise<Element[]>} */
export async function trialCards(redraw) {
  const { status, body } = await call("GET", "v1/trial", { expected: "trial" });
  if (status !== 200) return [card("Trial", null, padded(notice("bad", body.message)))];
  /** @type {Trial | null} */
  const trial = body.trial;
  if (!trial) return [];
  const cards = [card("Trial", badge(...STATES[trial.state]), summary(trial, redraw), runs(trial))];
  return trial.compare ? [...cards, differences(trial, body.is_data_withheld)] : cards;
}

/** @param {Trial} trial @param {"failures" | "differences"} what */
const total = (trial, what) => sum(Object.values(trial.workflows).map((counts) => counts[what]));

/** @param {Trial} trial */
const findings = (trial) =>
  plural(total(trial, "failures"), "failure") +
  (trial.compare ? ` and ${plural(total(trial, "differences"), "difference")}` : "");

/** @param {Trial} trial @param {Redraw} redraw */
function summary(trial, redraw) {
  const mode = trial.compare ? "compared" : "live";
  const loading = trial.loading.length > 0 ? ` Not loaded by ${trial.loading.join(", ")}.` : "";
  const text = `Trial ${trial.deployment}, ${mode} on ${trial.percent}% of runs, has had ${findings(trial)}.`;
  const button = (/** @type {string} */ label, /** @type {() => unknown} */ onclick) =>
    element("button", { onclick }, label);
  const buttons = [
    button("Refresh", () => redraw()),
    button("Promote", () => end(trial, "promote", redraw)),
    button("Stop", () => end(trial, "stop", redraw)),
  ];
  return padded(
    element("p", text + loading),
    ...(trial.state === "open" ? [element("p.wrap", buttons)] : []),
  );
}

/** It names the trial that the page showed. @param {Trial} trial @param {string} verb @param {Redraw} redraw */
async function end(trial, verb, redraw) {
  const question =
    verb === "promote"
      ? `Make every worker serve the code of trial ${trial.deployment}? It has had ${findings(trial)}.`
      : `Stop trial ${trial.deployment}, and keep the current code?`;
  if (!confirm(question)) return;
  const path = `v1/trials/${trial.deployment}/${verb}?author=dashboard`;
  const { status, body } = await call("POST", path, { expected: "trial" });
  await redraw(
    status === 200
      ? notice("good", `Every worker serves deployment ${body.trial.ended_by}.`)
      : notice("bad", `${body.status}: ${body.message}`),
  );
}

/** @param {Trial} trial */
function runs(trial) {
  const endings = (/** @type {Endings} */ { committed, aborted }) =>
    [
      `${count(committed)} committed`,
      ...Object.entries(aborted).map(([code, times]) => `${code} × ${count(times)}`),
    ].join(", ");
  return table(
    Object.entries(trial.workflows),
    [
      column("Workflow", ([workflow]) => name(workflow)),
      column("Old code", ([, counts]) => endings(counts.old)),
      column("New code", ([, counts]) => endings(counts.new)),
      numeric("Failures", ([, { failures }]) => link("failures", {}, count(failures))),
      numeric("Differences", ([, counts]) => (trial.compare ? count(counts.differences) : "–")),
      numeric("Skipped", ([, { skipped }]) => count(skipped)),
    ],
    "It has had no runs.",
  );
}

/** @param {Trial} trial @param {boolean} isWithheld */
function differences(trial, isWithheld) {
  const rows = trial.latest_differences.flatMap(({ items, ...run }) =>
    items.map((item) => ({ ...run, ...item })),
  );
  const shown = (/** @type {string | null} */ text) => (text === null ? hint("none") : code(text));
  const columns = [
    column("Workflow", ({ workflow }) => name(workflow)),
    column("Id", ({ id }) => (id ? link("outcomes", { id }, code(id)) : hint("none"))),
    column("What", ({ what, is_partial }) => [
      code(what),
      is_partial ? hint(" a split key's numbers are one portion's") : null,
    ]),
    column("Old code", (row) => shown(row.old)),
    column("New code", (row) => shown(row.new)),
  ];
  const ifEmpty = isWithheld ? "Differences are hidden from this token." : "None has been found.";
  return card("Latest differences", hint("Newest first"), table(rows, columns, ifEmpty));
}
