// Calls to the worker that served the page, which is the only host that it talks to.

const TIMEOUT_MS = 10_000;
/** The worker gets the time to say what held it up. */
const PATIENCE_MS = 12_000;
const TOKEN_ITEM = "leaseflow-token";

const find = (selector) => document.querySelector(selector);

/** Set while the dialog is open, so that calls which are refused together ask once. */
let asking;

/**
 * Gives `{ status, text, body, headers }`, and never throws. With no answer, the
 * status is 0 and the body is that of an `unknown`, as the request may have arrived.
 */
export async function call(method, path, { body, headers } = {}) {
  const told = { "leaseflow-timeout-ms": TIMEOUT_MS, "leaseflow-target": `/${path}` };
  for (;;) {
    const token = sessionStorage.getItem(TOKEN_ITEM);
    const credentials = token ? { authorization: `Bearer ${token}` } : {};
    const answer = await attempt(path, {
      method,
      body,
      headers: { ...told, ...credentials, ...headers },
    });
    if (answer.status !== 401) return answer;
    if (token === sessionStorage.getItem(TOKEN_ITEM)) {
      await (asking ??= askForToken(token ? answer.body.message : ""));
    }
  }
}

async function attempt(path, options) {
  try {
    const signal = AbortSignal.timeout(PATIENCE_MS);
    const response = await fetch(path, { ...options, cache: "no-store", signal });
    const text = await response.text();
    return { status: response.status, text, body: JSON.parse(text), headers: response.headers };
  } catch {
    const message = `the worker at ${location.host} does not answer`;
    const body = { status: "unknown", code: "unavailable", message };
    return { status: 0, text: JSON.stringify(body), body, headers: new Headers() };
  }
}

async function askForToken(complaint) {
  const [dialog, input] = [find("dialog"), find("#token")];
  find("#token-reason").textContent = complaint
    ? `That token was refused: ${complaint}.`
    : "The monitor scope shows figures, and read shows keys too. Running and rolling back need their own.";
  dialog.showModal();
  await new Promise((resolve) => dialog.addEventListener("close", resolve, { once: true }));
  // Escape closes the dialog without checking what was typed.
  if (input.validity.valid) sessionStorage.setItem(TOKEN_ITEM, input.value.trim());
  input.value = "";
  find("#forget-token").hidden = !hasToken();
  asking = undefined;
}

export const hasToken = () => sessionStorage.getItem(TOKEN_ITEM) !== null;
export const forgetToken = () => sessionStorage.removeItem(TOKEN_ITEM);

/** The path and query of a call about `name`. Browsers and proxies rewrite only paths. */
export const target = (collection, name) =>
  /^[a-z0-9_-]+([.:][a-z0-9_-]+)*$/.test(name)
    ? `v1/${collection}/${name}`
    : `v1/by-name/${collection}?name=${encodeURIComponent(name)}`;
