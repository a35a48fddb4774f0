// The exceptions and passed limits that workers have lately logged.

import { element } from "../dom.js";
import { ago, count, plural } from "../format.js";
import { badge, card, column, hint, link, name, numeric, table } from "../parts.js";

export const title = "Failures";
export const purpose = "A failure is an exception or a passed limit. It had no effects.";
export const icon = "M12 3l10 18H2zM12 10v5M12 18v.01";

const DEAD_LETTERS = "leaseflow.dead-letters";

export function draw({ overview: { failures, backlog, gathered_unix_ms, is_data_withheld } }) {
  const waiting = backlog?.topics[DEAD_LETTERS];
  const advice = waiting
    ? [`Dead letters: about ${count(waiting)}. See `, element("code", "leaseflow dead-letters")]
    : "The last few of each workflow";
  const columns = [
    column("Workflow", ({ workflow }) => name(workflow)),
    numeric("Deployment", ({ deployment, trial }) => `${trial ? "trial " : ""}${deployment}`),
    column("Id", ({ id }) => (id ? link("outcomes", { id }, element("code", id)) : hint("none"))),
    column("Code", ({ code }) => badge("bad", code)),
    column("Message and stack", (failure) => element("code", details(failure))),
    numeric("When", ({ unix_ms }) => ago(gathered_unix_ms - unix_ms)),
  ];
  const ifEmpty = whyEmpty(backlog, is_data_withheld);
  return card("Latest failures", hint(advice), table(failures, columns, ifEmpty));
}

/**
 * A worker forgets its failures when it stops, while their dead letters stay.
 * @param {{ topics: Record<string, number> } | null} backlog @param {boolean} isWithheld
 */
function whyEmpty(backlog, isWithheld) {
  const waiting = backlog?.topics[DEAD_LETTERS];
  const reason = isWithheld
    ? "Failures are hidden from this token."
    : "No running worker has logged a failure.";
  if (waiting) return `${reason} Still to be dealt with: about ${plural(waiting, "dead letter")}.`;
  return backlog ? reason : `${reason} Dead letters could not be counted.`;
}

const details = ({ message, stack, traceparent }) =>
  [
    message,
    ...stack.map((frame) => `  at ${frame}`),
    ...(traceparent ? [`traceparent ${traceparent}`] : []),
  ].join("\n");
