// The ids that the Run page has used, kept in the browser so that they outlive the page and the tab.
//
// A run is *unsettled* from before it is sent until somebody has seen its outcome. After that only
// its id is kept, under a digest of its request. Each is an item of its own, so tabs lose none of
// each other's. A request keeps its id whichever token sends it, but only the token that sent a run
// is shown its workflow and its arguments.

const UNSETTLED = "leaseflow-run:";
const DECIDED = "leaseflow-decided:";

/**
 * @typedef {object} Run
 * @property {string} request the digest of its workflow and its arguments
 * @property {string} id
 * @property {number} [firstSentMs] never made up for an id that the user chose
 * @property {boolean} isTyped whether the user chose the id
 * @property {number} [sentMs] when this browser first sent it
 * @property {string} [cluster] the one that it was sent to, which alone knows its id
 * @property {string} [owner] a digest of the token that sent it
 * @property {string} [workflow] absent if it is not this token's to see
 * @property {string} [args] likewise
 */

/** FNV-1a, since `crypto.subtle` is missing from pages that are served over plain HTTP. */
function digest(text) {
  const mix = (hash, byte) => BigInt.asUintN(64, (hash ^ BigInt(byte)) * 0x100000001b3n);
  return new TextEncoder().encode(text).reduce(mix, 0xcbf29ce484222325n).toString(16);
}

/** It is too short to help in guessing the token. @param {string | null} token */
const ownerOf = (token) => (token === null ? undefined : digest(token).slice(0, 8));

/** As in the API, how the arguments are spelled does not count. @param {Pick<Run, "workflow" | "args">} run */
export function requestOf(run) {
  try {
    return digest(JSON.stringify([run.workflow, JSON.parse(run.args, inOneSpelling)]));
  } catch {
    return requestAsSpelled(run);
  }
}

/** @param {string} _ @param {unknown} value */
function inOneSpelling(_, value) {
  if (typeof value !== "object" || value === null || Array.isArray(value)) return value;
  return Object.fromEntries(Object.entries(value).sort(([one], [other]) => (one < other ? -1 : 1)));
}

/** An earlier release has kept its runs under this. @param {Pick<Run, "workflow" | "args">} run */
export const requestAsSpelled = ({ workflow, args }) =>
  digest(JSON.stringify([workflow, args.match(/"(?:[^"\\]|\\.)*"|[\w.+-]+|\S/g)]));

/** @param {Run} run @returns {Run} */
const withheld = ({ workflow, args, owner, ...rest }) => rest;

/** @param {Run} run */
const store = (run) => localStorage.setItem(UNSETTLED + run.id, JSON.stringify(run));

/** Those of an earlier release have no `request` and no `sentMs`. @returns {Run[]} */
const stored = () =>
  Object.entries(localStorage)
    .filter(([item]) => item.startsWith(UNSETTLED))
    .map(([, text]) => JSON.parse(text))
    .map((run) => ({ sentMs: run.firstSentMs, ...run, request: run.request ?? requestOf(run) }));

/** @param {Run} run @param {string | null} token */
export const remember = (run, token) =>
  store({ sentMs: Date.now(), ...run, owner: ownerOf(token) });

/** @param {Run} run */
export const forget = (run) => localStorage.removeItem(UNSETTLED + run.id);

/** If the browser has no room for its id, the run stays unsettled. @param {Run} run */
export function settle(run) {
  try {
    localStorage.setItem(DECIDED + run.request, JSON.stringify(withheld(run)));
  } catch {
    return;
  }
  forget(run);
}

/** The last run of a request whose outcome was seen. @param {string} request @returns {Run | null} */
export const decidedRun = (request) => JSON.parse(localStorage.getItem(DECIDED + request));

/** Lets the request run again, under a new id. @param {Run} run */
export const renew = (run) => localStorage.removeItem(DECIDED + run.request);

/** @param {string | null} token @returns {Run[]} the newest first */
export const unsettledRuns = (token) =>
  stored()
    .map((run) => (run.owner === ownerOf(token) ? run : withheld(run)))
    .sort((one, other) => other.sentMs - one.sentMs);

/** Deletes the workflows and arguments that a token has left, and keeps the ids. @param {string} token */
export const withholdRunsOf = (token) =>
  stored()
    .filter((run) => run.owner === ownerOf(token))
    .forEach((run) => store(withheld(run)));
