// Plain HTTP, with no SDK between a test and the answer that it judges.

import assert from "node:assert/strict";
import { fileURLToPath } from "node:url";
import { PATIENCE_MS, eventually } from "../../sdk/typescript/test/cluster.js";

export const SCRIPTED = fileURLToPath(new URL("scripted.ts", import.meta.url));
export const patient = { timeout: 3 * PATIENCE_MS };

/**
 * Sends a request, such as `GET /v1/status`, and again for as long as it is refused for a while.
 * @param {string} url @param {string} request @param {unknown} [body]
 * @param {Record<string, string>} [headers]
 * @returns {Promise<any>} The answer's members, and its number as `http`.
 */
export function call(url, request, body, headers) {
  const [method, path] = request.split(" ");
  headers = { "leaseflow-timeout-ms": String(PATIENCE_MS), ...headers };
  return eventually(async () => {
    const response = await fetch(url + path, { method, headers, body: JSON.stringify(body) });
    const answer = { .../** @type {any} */ (await response.json()), http: response.status };
    return !(answer.http === 503 && answer.status === "refused") && answer;
  });
}

/** Runs code that must commit, and gives its result. @param {string} url @param {string} source */
export async function commit(url, source, workflow = "script") {
  const answer = await call(url, `POST /v1/workflows/${workflow}`, source);
  assert.equal(answer.status, "committed", answer.message);
  return answer.result;
}

/** @param {string} text @returns {any[]} */
export const parseLines = (text) =>
  text
    .split("\n")
    .filter(Boolean)
    .map((line) => JSON.parse(line));
