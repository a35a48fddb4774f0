// The latest trial, on the page of deployments: old code beside new, and ending it.

import { call } from "./api.js";
import { element, show } from "./dom.js";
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

const INTERVAL_MS = 2000;
const STATES = {
  open: ["warn", "open"],
  promoted: ["good", "promoted"],
  stopped: ["plain", "stopped"],
  failed: ["bad", "stopped itself"],
};

export const latestTrial = () => call("GET", "v1/trial", { expected: "trial" });

/** There are none if there has been no trial. @param {Redraw} redraw @returns {Promise<Element[]>} */
export async function trialCards(redraw) {
  const { status, body } = await latestTrial();
  if (status !== 200) return [card("Trial", null, padded(notice("bad", body.message)))];
  if (!body.trial) return [];
  const shown = element("div.stack", cardsOf(body, redraw));
  if (body.trial.state === "open") keepCurrent(shown, body, redraw);
  return [shown];
}

/** @param {Element} shown @param {{ trial: Trial }} first @param {Redraw} redraw */
async function keepCurrent(shown, first, redraw) {
  for (let latest = first; ;) {
    await new Promise((resolve) => setTimeout(resolve, INTERVAL_MS));
    if (!shown.isConnected) return;
    if (document.hidden) continue;
    const { status, body } = await latestTrial();
    if (!shown.isConnected) return;
    if (status === 200 && !isStillOpen(first.trial, body.trial)) return redraw();
    if (status === 200) latest = body;
    const stale = status !== 200 && notice("bad", `These figures are old: ${body.message}`);
    show(shown, cardsOf(latest, redraw), stale);
  }
}

/** @param {Trial} shown @param {Trial | null} latest */
const isStillOpen = (shown, latest) =>
  latest?.deployment === shown.deployment && latest.state === "open";

/** @param {{ trial: Trial, is_data_withheld?: boolean }} body @param {Redraw} redraw */
function cardsOf(body, redraw) {
  const { trial } = body;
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
  const isAgreed =
    verb === "promote"
      ? await confirmPromotion(trial, redraw)
      : confirm(`Stop trial ${trial.deployment}, and keep the current code?`);
  if (!isAgreed) return;
  const path = `v1/trials/${trial.deployment}/${verb}?author=dashboard`;
  const { status, body } = await call("POST", path, { expected: "trial" });
  await redraw(
    status === 200
      ? notice("good", `Every worker serves deployment ${body.trial.ended_by}.`)
      : notice("bad", `${body.status}: ${body.message}`),
  );
}

/**
 * Asks with what the trial has found by now, and again if it finds its first fault while the
 * question is open.
 * @param {Trial} shown @param {Redraw} redraw
 */
async function confirmPromotion(shown, redraw) {
  const faultsOf = (/** @type {Trial} */ it) =>
    `${[total(it, "failures") > 0, total(it, "differences") > 0]}`;
  for (let told; ;) {
    const { status, body } = await latestTrial();
    if (status !== 200 || !isStillOpen(shown, body.trial)) {
      const why = status === 200 ? `trial ${shown.deployment} has ended` : body.message;
      await redraw(notice("bad", `Nothing was promoted, since ${why}.`));
      return false;
    }
    if (told === faultsOf(body.trial)) return true;
    told = faultsOf(body.trial);
    const question = `Make every worker serve the code of trial ${shown.deployment}?`;
    if (!confirm(`${question} It has had ${findings(body.trial)}.`)) return false;
  }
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
