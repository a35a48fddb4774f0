// The cluster's figures, fetched each second while the page is in sight, and the
// little history that the page keeps of them. Workers keep none.

import { call } from "./api.js";

const INTERVAL_MS = 1000;
const PAUSE_MS_MIN = 250;
/** After this long with no answer, the last figures no longer pass for live. */
const LATE_MS = 3000;
const HISTORY_MS = 300_000;
const MOVES_MAX = 50;

export const feed = {
  /** The last answer to `GET /v1/overview`, once there has been one. */
  overview: undefined,
  /** Why that is not up to date, if it is not. */
  problem: undefined,
  /** Whether the token lacks the scope for it. A token's scopes never change. */
  isForbidden: false,
  /** `{ unixMs, traffic }`, oldest first. */
  history: [],
  /** `{ unixMs, key, from, to, reason }`, newest first. */
  moves: [],
  /** When the page first saw the current deployment. */
  deployedUnixMs: undefined,
};

/** Calls `onChange` after each try, for as long as the token may ask. Then it only watches the token. */
export async function follow(onChange) {
  for (;;) {
    const started = performance.now();
    if (feed.isForbidden) {
      // Each refusal would be counted in the audit log, and any good token may ask for nothing.
      if (!document.hidden) await call("GET", "v1/");
    } else if (!document.hidden) {
      const late = setTimeout(() => {
        if (feed.overview) feed.problem ??= `the worker at ${location.host} has not answered yet`;
        onChange();
      }, LATE_MS);
      const { status, body } = await call("GET", "v1/overview", { expected: "gathered_by" });
      clearTimeout(late);
      feed.isForbidden = status === 403;
      feed.problem = status === 200 || feed.isForbidden ? undefined : body.message;
      if (status === 200) take(body);
      onChange();
    }
    const pauseMs = Math.max(PAUSE_MS_MIN, started + INTERVAL_MS - performance.now());
    await new Promise((resolve) => setTimeout(resolve, pauseMs));
  }
}

function take(overview) {
  const [earlier, unixMs] = [feed.overview ?? overview, overview.gathered_unix_ms];
  if (overview.deployment !== feed.overview?.deployment) feed.deployedUnixMs = unixMs;
  feed.overview = overview;
  feed.history = feed.history
    .filter((point) => point.unixMs < unixMs && point.unixMs >= unixMs - HISTORY_MS)
    .concat({ unixMs, traffic: overview.traffic });

  const holders = new Map(earlier.hot_keys.map(({ key, holder }) => [key, holder]));
  const moves = overview.hot_keys
    .map(({ key, holder, reason }) => ({ unixMs, key, from: holders.get(key), to: holder, reason }))
    .filter(({ from, to }) => from !== undefined && from !== to);
  feed.moves = [...moves, ...feed.moves].slice(0, MOVES_MAX);
}

/** The sum of the named rates. Those that are zero are not sent. */
export const rate = (traffic, ...names) =>
  names.reduce((total, name) => total + (traffic.per_second[name] ?? 0), 0);
