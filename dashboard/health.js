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

/** A worker that takes longer to load a deployment is in trouble. */
const ROLLOUT_MS_MAX = 10_000;
const LOADING = "loading the current deployment";

export function workerState({ verdict, vitals }, deployment, isRollingOut) {
  if (verdict) return ["bad", `${VERDICTS[verdict] ?? verdict}, being recovered`];
  if (!vitals) return ["bad", "does not answer"];
  const { reason_not_ready: reason, serving } = vitals;
  if (reason && reason !== LOADING) return ["warn", reason];
  if (!reason && serving >= deployment) return ["good", "ready"];
  return isRollingOut ? ["plain", LOADING] : ["warn", `still on deployment ${serving}`];
}

/** Every worker with its `state`, and those that have gone. @param {typeof import("./feed.js").feed} feed */
export function judgedWorkers({ overview, deployedUnixMs }) {
  const { workers, departed = [], deployment, gathered_unix_ms: nowMs } = overview;
  const isRollingOut = nowMs - deployedUnixMs < ROLLOUT_MS_MAX;
  return [
    ...workers.map((it) => ({ ...it, state: workerState(it, deployment, isRollingOut) })),
    ...departed
      .filter((name) => workers.every((worker) => worker.name !== name))
      .map((name) => ({ name, state: ["warn", "gone within the last hour"] })),
  ];
}

export function storeState({ state, is_ready, is_awaited, is_filling }) {
  const words = state ?? "does not answer";
  if (is_awaited) return ["bad", `awaited: ${words}`];
  if (is_ready && is_filling) return ["warn", `disk filling: ${words}`];
  return [is_ready ? "good" : state ? "warn" : "bad", words];
}

export function clusterState(feed) {
  const { overview, problem } = feed;
  if (feed.isForbidden) return ["plain", "No figures"];
  if (problem) return ["bad", "Not live"];
  if (!overview) return ["plain", "Connecting"];
  const { workers, stores } = overview;
  const judged = judgedWorkers(feed);
  const served = stores.map((store) => storeState({ ...store, is_filling: false }));
  const tones = [...judged.map((it) => it.state), ...served].map(([tone]) => tone);
  const gone = judged.length - workers.length;
  const troubled = tones.filter((tone) => tone === "warn" || tone === "bad").length - gone;
  if (isNothingServed(overview)) return ["bad", "Nothing is served"];
  if (stores.some((store) => store.is_awaited)) return ["bad", "The store is waiting"];
  if (lacksMajority(stores)) return ["bad", "The store has no majority"];
  const activity = healingOf(stores)?.activity;
  if (activity === "stuck") return ["bad", "The store cannot heal"];
  if (activity === "healing") return ["warn", "The store is healing"];
  if (troubled > 0) return ["warn", `${plural(troubled + gone, "node")} not ready`];
  if (gone > 0) return ["warn", `${plural(gone, "worker")} gone`];
  const links = brokenLinks(workers).length;
  if (links > 0) return ["warn", `${plural(links, "link")} broken`];
  if (tones.includes("plain")) return ["plain", "Deploying"];
  const disks = stores.filter((store) => store.is_filling).length;
  if (disks > 0) return ["warn", `All nodes ready, ${plural(disks, "disk")} filling`];
  return ["good", "All nodes ready"];
}

/** A worker that is loading a deployment only makes requests wait. */
const isNothingServed = ({ workers }) =>
  workers.some(({ vitals }) => vitals) &&
  workers.every(({ vitals }) => !vitals || (vitals.reason_not_ready ?? LOADING) !== LOADING);

const lacksMajority = (stores) => stores.some((store) => store.lacks_majority);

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
export function notices({ overview, problem, isForbidden }) {
  const without = "This token lacks the monitor scope, so the cluster's figures are not shown.";
  if (isForbidden) return [["plain", `${without} Keys and Run work within its scopes.`]];
  if (problem) return [["bad", `These figures are not live: ${problem}. Trying again.`]];
  const { workers = [], stores = [] } = overview ?? {};
  const awaited = stores.filter((store) => store.is_awaited).map((store) => store.name);
  const silent = workers.filter((worker) => !worker.vitals && !worker.verdict).length;
  const advice = new Set(stores.flatMap((store) => store.advice));
  const healing = healingOf(stores);
  const healingTone = HEALING_TONES[healing?.activity];
  return [
    isNothingServed({ workers }) && ["bad", "Nothing is served: no worker that answers is ready."],
    lacksMajority(stores) && [
      "bad",
      "A group of the store has no majority, so what needs it is not served. Bring its nodes back.",
    ],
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
