// The first page: how much, how fast, and whether anything needs a look.

import { chart } from "../chart.js";
import { element } from "../dom.js";
import { rate } from "../feed.js";
import { count, milliseconds, percent, plural } from "../format.js";
import { judgedWorkers, storeState } from "../health.js";
import { card, figure, hint, link, padded } from "../parts.js";
import { hotKeyTable } from "./leases.js";
import { workflowTable } from "./workflows.js";

export const title = "Overview";
export const purpose = "The whole cluster, over the last second.";
export const icon = "M3 12h4l3-8 4 16 3-8h4";

const HOT_KEYS_MAX = 8;
const WORKFLOWS_MAX = 4;
const NAMED_NODES_MAX = 24;

const undecided = (traffic) => rate(traffic, "refused", "unknown");

export function draw(feed) {
  const { overview, history } = feed;
  const more = (page, text) => link(page, {}, hint(`${text} →`));
  const busiest = overview.workflows.toSorted((one, other) => other.committed - one.committed);
  return [
    figures(overview.traffic),
    element(
      "div.columns",
      chart("Answers a second", history, [
        ["committed", "accent", (traffic) => rate(traffic, "committed")],
        ["read", "blue", (traffic) => rate(traffic, "read")],
        ["aborted", "warn", (traffic) => rate(traffic, "aborted")],
        ["no outcome", "bad", undecided],
      ]),
      chart("Waits, in ms", history, [
        ["median", "blue", (traffic) => traffic.wait_p50_ms],
        ["p99", "violet", (traffic) => traffic.wait_p99_ms],
      ]),
    ),
    element(
      "div.columns",
      card(
        "Hot keys",
        more("leases", "Leases"),
        hotKeyTable(overview.hot_keys.slice(0, HOT_KEYS_MAX)),
      ),
      element(
        "div.stack",
        card("Nodes", more("nodes", census(overview)), nodeMap(feed)),
        card(
          "Workflows",
          more("workflows", "Aborts and errors"),
          workflowTable(busiest.slice(0, WORKFLOWS_MAX)),
        ),
      ),
    ),
  ];
}

function figures(traffic) {
  const perSecond = (...names) => count(rate(traffic, ...names));
  const local = percent(rate(traffic, "finished_locally") / rate(traffic, "finished"));
  const [p50, p99] = [traffic.wait_p50_ms, traffic.wait_p99_ms].map(milliseconds);
  const alarm = undecided(traffic) > 0 && "bad";
  return element(
    "div.figures",
    figure("Commits", perSecond("committed"), "/s", `and ${perSecond("aborted")} aborts`),
    figure("Slowest 1% wait", p99, "ms", `median ${p50} ms`),
    figure("No outcome", count(undecided(traffic)), "/s", "refused or unknown", alarm),
    figure("Ran where they entered", local, "", "with no hop or lease move"),
    figure(
      "Lease moves",
      perSecond("handoffs"),
      "/s",
      `and ${perSecond("forwards")} requests sent on`,
    ),
  );
}

const census = ({ workers, stores }) =>
  plural(workers.length, "worker") +
  (stores.length > 0 ? `, ${plural(stores.length, "store node")}` : "");

function nodeMap(feed) {
  const group = (nodes, judge) => {
    const mark = (node) => {
      const [tone, words] = judge(node);
      const title = `${node.name}: ${words}`;
      return nodes.length > NAMED_NODES_MAX
        ? element(`span.square.${tone}`, { title })
        : element(`span.node.${tone}`, { title }, node.name, tone !== "good" && hint(words));
    };
    return nodes.length > 0 && element("div.wrap", nodes.map(mark));
  };
  return padded(
    group(judgedWorkers(feed), (worker) => worker.state),
    group(feed.overview.stores, storeState),
  );
}
