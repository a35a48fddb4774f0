// Judging nodes, and the cluster as a whole. Each verdict is a tone and a few words.

import { plural } from "./format.js";

const VERDICTS = {
  Expired: "stopped renewing",
  Gone: "process gone",
  Unreachable: "cut off from other workers",
  Stalled: "cannot commit",
  Replaced: "restarted",
  Resigned: "leaving",
  Awaited: "kept a new store leader waiting",
  Superseded: "belongs to an earlier incarnation of the store",
};

const HEALING_TONES = {
  paused: "warn",
  waiting: "plain",
  healing: "warn",
  balancing: "plain",
  splitting: "plain",
  stuck: "bad",
};

export function workerState({ verdict, vitals }, deployment) {
  if (verdict) return ["bad", `${VERDICTS[verdict] ?? verdict}, being recovered`];
  if (!vitals) return ["bad", "does not answer"];
  if (vitals.reason_not_ready) return ["warn", vitals.reason_not_ready];
  if (vitals.serving < deployment) return ["warn", `still on deployment ${vitals.serving}`];
  return ["good", "ready"];
}

export function storeState({ state, is_ready, is_awaited }) {
  const words = state ?? "does not answer";
  if (is_awaited) return ["bad", `awaited: ${words}`];
  return [is_ready ? "good" : state ? "warn" : "bad", words];
}

export function clusterState({ overview, problem }) {
  if (problem) return ["bad", "Not live"];
  if (!overview) return ["plain", "Connecting"];
  const { workers, stores, deployment } = overview;
  const states = [...workers.map((it) => workerState(it, deployment)), ...stores.map(storeState)];
  const troubled = states.filter(([tone]) => tone !== "good").length;
  if (stores.some((store) => store.is_awaited)) return ["bad", "The store is waiting"];
  const activity = healingOf(stores)?.activity;
  if (activity === "stuck") return ["bad", "The store cannot heal"];
  if (activity === "healing") return ["warn", "The store is healing"];
  if (troubled > 0) return ["warn", `${plural(troubled, "node")} not ready`];
  const links = brokenLinks(workers).length;
  if (links > 0) return ["warn", `${plural(links, "link")} broken`];
  return ["good", "All nodes ready"];
}

function healingOf(stores) {
  return stores.find((store) => store.healing)?.healing;
}

/** Each once, though both of its ends may report it. */
function brokenLinks(workers) {
  const linksOf = ({ name, vitals }) =>
    (vitals?.broken_links ?? []).map((other) => [name, other].sort().join(" and "));
  return [...new Set(workers.flatMap(linksOf))];
}

/** What must be said on every page. */
export function notices({ overview, problem }) {
  if (problem) return [["bad", `These figures are not live: ${problem}. Trying again.`]];
  const { workers = [], stores = [] } = overview ?? {};
  const awaited = stores.filter((store) => store.is_awaited).map((store) => store.name);
  const silent = workers.filter((worker) => !worker.vitals && !worker.verdict).length;
  const advice = new Set(stores.flatMap((store) => store.advice));
  const healing = healingOf(stores);
  const healingTone = HEALING_TONES[healing?.activity];
  return [
    awaited.length > 0 && ["bad", `The store is waiting for ${awaited.join(" and ")}.`],
    ...[...advice].map((words) => ["warn", `The store says: ${words}.`]),
    healingTone && [healingTone, `Healing: ${healing.note}.`],
    ...brokenLinks(workers).map((ends) => [
      "warn",
      `The link between ${ends} is broken; work goes round it.`,
    ]),
    silent > 0 && [
      "warn",
      `The figures leave out ${plural(silent, "worker")} that did not answer.`,
    ],
    overview?.is_data_withheld && [
      "plain",
      "Hot keys and the messages of aborts are hidden. They need the read scope, and a store that can confirm it.",
    ],
  ].filter(Boolean);
}
