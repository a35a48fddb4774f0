// Calls to the worker that served the page, which is the only host that it talks to.
//
// A page that has shown anything to one token is never shown to another. When its token is
// forgotten or refused, it is loaded afresh.

import { element } from "./dom.js";
import { withholdRunsOf } from "./runs.js";

const TIMEOUT_MS = 10_000;
/** The worker gets the time to say what held it up. */
const PATIENCE_MS = 12_000;
const FOREIGN_CHARACTERS_MAX = 200;
/** A path up to this long is in `Accept` too, for a proxy that drops unknown headers. */
const REPEATED_PATH_BYTES_MAX = 4096;
const TOKEN_ITEM = "leaseflow-token";
/** Why the last token was refused, until the dialog has said so. */
const COMPLAINT_ITEM = "leaseflow-complaint";
/** Stands for the present token, in the entries of the tab's history that it has seen. */
const VISIT_ITEM = "leaseflow-visit";
const STRIPPED =
  "a proxy removes both Leaseflow-Target and Accept, so a changed name would go unnoticed; have it pass one";

const find = (selector) => document.querySelector(selector);

/** Set while the dialog is open, so that calls which are refused together ask once. */
let asking;
/** Whether the token was typed into this page, and no worker has taken it yet. */
let isUntried = false;
/** Stands for the sign-in that the dialog shows. An earlier one stops. */
let signingIn;
/** Whether the last read came to the worker without its target. No change is sent then. */
let isStripped = false;

/** The id of the cluster that last said which it is. @type {string | undefined} */
export let cluster;

/** @typedef {{ status: number, text: string, body: any, headers: Headers }} Answer */

/**
 * Never throws. With no answer from the worker itself, the status is 0 and the body is that
 * of an `unknown`, as the request may have arrived.
 * @param {string} method @param {string} path
 * @param {{ body?: string, headers?: object, expected?: string, onParting?: () => string }} options
 *   `expected` is a member that the body of a 200 has, unless that is an outcome. `onParting` is
 *   called if the call ends with the page, since its token is refused, and gives what to say of it.
 * @returns {Promise<Answer>}
 */
export async function call(method, path, { body, headers, expected, onParting } = {}) {
  if (isStripped && method !== "GET") return standIn("refused", STRIPPED);
  const accept = path.length < REPEATED_PATH_BYTES_MAX ? `*/*; target="/${path}"` : "*/*";
  const told = { accept, "leaseflow-timeout-ms": TIMEOUT_MS, "leaseflow-target": `/${path}` };
  for (;;) {
    const token = currentToken();
    const credentials = token ? { authorization: `Bearer ${token}` } : {};
    const answer = await attempt(path, expected, {
      method,
      body,
      headers: { ...told, ...credentials, ...headers },
    });
    const lacksTarget = answer.headers.get("leaseflow-target") === "missing";
    if (method === "GET" && answer.status !== 0) isStripped = lacksTarget;
    if (lacksTarget) return unknown(STRIPPED);
    cluster = answer.headers.get("leaseflow-cluster") ?? cluster;
    if (answer.status !== 401) {
      isUntried &&= answer.status === 0 || token !== currentToken();
      return answer;
    }
    if (token !== currentToken()) continue;
    const isParting = token && !isUntried;
    const complaint = [answer.body.message, isParting && onParting?.()].filter(Boolean).join(". ");
    if (token) sessionStorage.setItem(COMPLAINT_ITEM, complaint);
    if (isParting) await forgetToken();
    await (asking ??= askForToken());
  }
}

async function attempt(path, expected, options) {
  try {
    const signal = AbortSignal.timeout(PATIENCE_MS);
    const response = await fetch(path, { ...options, cache: "no-store", signal });
    const [{ status, headers }, text] = [response, await response.text()];
    const answer = { status, text, body: parse(text), headers };
    if (isWorkers(answer, expected)) return answer;
    const said = text.slice(0, FOREIGN_CHARACTERS_MAX);
    return unknown(`something other than a serving worker answered with ${status}: ${said}`);
  } catch {
    return unknown(`the worker at ${location.host} does not answer`);
  }
}

/** @param {string} text @returns {object} */
function parse(text) {
  try {
    return Object(JSON.parse(text));
  } catch {
    return {};
  }
}

/** A gateway may answer with any status, and any JSON. @param {Answer} answer @param {string} [expected] */
function isWorkers({ status, body }, expected) {
  if (status === 200) return expected ? expected in body : body.status === "committed";
  if (typeof body.code !== "string" || typeof body.message !== "string") return false;
  if (body.status === "aborted") return status === 409;
  if (body.status === "refused") return (status >= 400 && status < 500) || status === 503;
  if (body.status === "unknown") return true;
  return status === 404 && / has no (value|outcome yet)$/.test(body.message);
}

/** @param {string} message @returns {Answer} */
export const unknown = (message) => standIn("unknown", message);

/** @param {"refused" | "unknown"} status @param {string} message @returns {Answer} */
function standIn(status, message) {
  const body = { status, code: "unavailable", message };
  return { status: 0, text: JSON.stringify(body), body, headers: new Headers() };
}

/** @param {Answer} answer */
export const isDecided = ({ body }) => body.status === "committed" || body.status === "aborted";

async function askForToken() {
  const complaint = sessionStorage.getItem(COMPLAINT_ITEM);
  const [dialog, input] = [find("dialog"), find("#token")];
  find("#token-reason").textContent = complaint
    ? `That token was refused: ${complaint}.`
    : "The monitor scope shows figures, and read shows keys too. Running and rolling back need their own.";
  find("#sign-in").onclick = () => signIn(dialog, input);
  dialog.showModal();
  await new Promise((resolve) => dialog.addEventListener("close", resolve, { once: true }));
  signingIn = undefined;
  find("#sign-in-state").replaceChildren();
  // Escape closes the dialog without checking what was typed.
  if (input.validity.valid) sessionStorage.setItem(TOKEN_ITEM, input.value.trim());
  sessionStorage.removeItem(COMPLAINT_ITEM);
  [input.value, isUntried] = ["", true];
  find("#forget-token").hidden = !hasToken();
  asking = undefined;
}

/**
 * The device flow, through the worker. The person agrees in another tab, so this one talks to no
 * issuer. It ends as if they had typed the token.
 */
async function signIn(dialog, input) {
  const own = (signingIn = {});
  const say = (...parts) => signingIn === own && find("#sign-in-state").replaceChildren(...parts);
  const post = (path, expected, body) =>
    attempt(path, expected, { method: "POST", body: JSON.stringify(body) });
  say("Asking the issuer…");
  const { status, body: prompt } = await post("v1/sign-in", "user_code", {});
  if (status !== 200) return say(prompt.message);
  const link = element("a", { href: prompt.url, target: "_blank", rel: "noopener" }, "your issuer");
  say("Open ", link, ", and confirm the code ", element("code", prompt.user_code));
  for (let pauseMs = prompt.interval_ms; ;) {
    await new Promise((resolve) => setTimeout(resolve, pauseMs));
    if (signingIn !== own) return;
    const { status, body } = await post("v1/sign-in/poll", "signed_in", prompt.attempt);
    if (signingIn !== own) return;
    if (status !== 200 && body.code !== "overloaded") return say(body.message);
    if (body.signed_in) {
      input.value = body.signed_in.token;
      return dialog.close();
    }
    pauseMs += body.slow_down_ms ?? 0;
  }
}

export const currentToken = () => sessionStorage.getItem(TOKEN_ITEM);
export const hasToken = () => currentToken() !== null;

/** Drops all that the token was shown or has typed, by loading the page afresh. It never ends. */
export function forgetToken() {
  withholdRunsOf(currentToken());
  sessionStorage.removeItem(TOKEN_ITEM);
  sessionStorage.removeItem(VISIT_ITEM);
  claimAddress();
  document.body.hidden = true;
  location.reload();
  return (asking = new Promise(() => {}));
}

/** An address may name a key or an id, so one that an earlier token has seen loses its query. */
export function claimAddress() {
  const visit = sessionStorage.getItem(VISIT_ITEM) ?? String(Math.random());
  sessionStorage.setItem(VISIT_ITEM, visit);
  const isOwn = (history.state?.visit ?? visit) === visit;
  history.replaceState({ visit }, "", isOwn ? undefined : location.hash.split("?")[0] || "#/");
}

/** The path and query of a call about `name`. Browsers and proxies rewrite only paths. */
export const target = (collection, name) =>
  /^[a-z0-9_-]+([.:][a-z0-9_-]+)*$/.test(name)
    ? `v1/${collection}/${name}`
    : `v1/by-name/${collection}?name=${encodeURIComponent(name)}`;
