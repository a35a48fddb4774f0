// How each workflow's requests ended, and what its last aborts said.

import { chart } from "../chart.js";
import { element } from "../dom.js";
import { rate } from "../feed.js";
import { ago, count, percent, sum } from "../format.js";
import { badge, card, column, hint, link, name, numeric, table } from "../parts.js";

export const title = "Workflows";
export const purpose =
  "An exception or a limit is a bug. Any other abort is a workflow's own decision.";
export const icon = "M8 6l-6 6 6 6M16 6l6 6-6 6";

const isError = (code) => code === "exception" || code === "limit_exceeded";
const codeBadge = (code, text = code) => badge(isError(code) ? "bad" : "warn", text);

const series = (label, tone, counter) => [label, tone, (traffic) => rate(traffic, counter)];

export function draw({
  overview: { workflows, traces = [], latest_aborts, backlog, gathered_unix_ms },
  history,
}) {
  return [
    card(
      "Deployed",
      hint("Totals run from each worker's start"),
      workflowTable(
        workflows,
        numeric("Replayed", ({ replayed }) => count(replayed)),
        numeric("No outcome", ({ undecided }) => count(undecided)),
        column("Aborts by code", ({ aborted }) => element("div.wrap", byCode(aborted))),
      ),
    ),
    card("Traces", hint("A traced run takes about a tenth of the CPU"), traceTable(traces)),
    element(
      "div.columns",
      chart("Events, a second", history, [
        series("emitted", "accent", "events_queued"),
        series("delivered", "blue", "events_delivered"),
        series("acknowledged", "violet", "events_acknowledged"),
      ]),
      chart("Timers, a second", history, [
        series("set", "accent", "timers_queued"),
        series("run", "blue", "timers_run"),
        series("put off", "warn", "timers_deferred"),
      ]),
    ),
    card("Backlog", hint("About what is waiting"), backlogTable(backlog)),
    card(
      "Latest aborts",
      hint("The last of each kind"),
      abortTable(latest_aborts, gathered_unix_ms),
    ),
  ];
}

export const workflowTable = (workflows, ...details) =>
  table(
    workflows,
    [
      column("Workflow", (workflow) =>
        link("run", { workflow: workflow.name }, name(workflow.name)),
      ),
      numeric("Commits/s", (workflow) => count(workflow.committed_per_second)),
      numeric("Aborts/s", (workflow) => count(workflow.aborted_per_second)),
      numeric("Committed", ({ committed }) => count(committed)),
      numeric("Aborted", ({ aborted }) => count(sum(Object.values(aborted)))),
      ...details,
    ],
    ["Nothing is deployed. Try ", element("code", "leaseflow deploy FILE"), "."],
  );

const runs = ({ traced, checked, interpreted }) => traced + checked + interpreted;

const traceTable = (traces) =>
  table(
    traces,
    [
      column("Workflow", ({ workflow }) => name(workflow)),
      numeric("Runs", (stats) => count(runs(stats))),
      numeric("Traced", (stats) => percent(1 - stats.interpreted / runs(stats))),
      numeric("Paths", ({ paths }) => count(paths)),
      column("Last stopped by", ({ obstacle, differences }) =>
        differences > 0 ? badge("bad", obstacle) : (obstacle ?? ""),
      ),
    ],
    "Nothing has run with traces on.",
  );

function backlogTable(backlog) {
  const topics = Object.entries(backlog?.topics ?? {}).sort(([, one], [, other]) => other - one);
  return table(
    backlog ? [...topics, ["(timers)", backlog.timers]] : [],
    [column("Topic", ([topic]) => name(topic)), numeric("Waiting", ([, size]) => count(size))],
    "The worker that counts it has not answered.",
  );
}

const byCode = (aborted) =>
  Object.entries(aborted)
    .sort(([, one], [, other]) => other - one)
    .map(([code, number]) => codeBadge(code, `${code} × ${count(number)}`));

const abortTable = (aborts, nowMs) =>
  table(
    aborts,
    [
      column("Workflow", ({ workflow }) => name(workflow)),
      column("Code", ({ code }) => codeBadge(code)),
      column("Message", ({ message }) => element("code", message)),
      numeric("When", ({ unix_ms }) => ago(nowMs - unix_ms)),
    ],
    "No abort to show.",
  );
