// The exceptions and passed limits that workers have lately logged.

import { element } from "../dom.js";
import { ago, count } from "../format.js";
import { badge, card, column, hint, link, name, numeric, table } from "../parts.js";

export const title = "Failures";
export const purpose = "A failure is an exception or a passed limit. It had no effects.";
export const icon = "M12 3l10 18H2zM12 10v5M12 18v.01";

const DEAD_LETTERS = "leaseflow.dead-letters";

export function draw({ overview: { failures, backlog, gathered_unix_ms } }) {
  const waiting = backlog?.topics[DEAD_LETTERS];
  const advice = waiting
    ? [`Dead letters: about ${count(waiting)}. See `, element("code", "leaseflow dead-letters")]
    : "The last few of each workflow";
  const columns = [
    column("Workflow", ({ workflow }) => name(workflow)),
    numeric("Deployment", ({ deployment }) => String(deployment)),
    column("Id", ({ id }) => (id ? link("outcomes", { id }, element("code", id)) : hint("none"))),
    column("Code", ({ code }) => badge("bad", code)),
    column("Message and stack", (failure) => element("code", details(failure))),
    numeric("When", ({ unix_ms }) => ago(gathered_unix_ms - unix_ms)),
  ];
  return card("Latest failures", hint(advice), table(failures, columns, "No failure to show."));
}

const details = ({ message, stack, traceparent }) =>
  [
    message,
    ...stack.map((frame) => `  at ${frame}`),
    ...(traceparent ? [`traceparent ${traceparent}`] : []),
  ].join("\n");
