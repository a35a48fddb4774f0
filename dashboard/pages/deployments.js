// What has been deployed, and going back to it.

import { call } from "../api.js";
import { element } from "../dom.js";
import { badge, card, column, hint, name, notice, numeric, padded, table } from "../parts.js";
import { latestTrial, trialCards } from "../trial.js";

export const title = "Deployments";
export const purpose = "Rolling back deploys old code under a new number. Keys are not changed.";
export const icon = "M12 3l9 5-9 5-9-5zM3 12l9 5 9-5M3 16l9 5 9-5";

export function open() {
  const page = element("div.stack");
  list(page);
  return page;
}

async function list(page, ...news) {
  const { status, body } = await call("GET", "v1/deployments", { expected: "deployments" });
  const trial = status === 200 ? await trialCards((...news) => list(page, ...news)) : [];
  const history =
    status === 200 ? deploymentTable(page, body.deployments) : padded(notice("bad", body.message));
  const caption = hint(`Newest first, as of ${new Date().toLocaleTimeString()}`);
  page.replaceChildren(...news, ...trial, card("History", caption, history));
}

function deploymentTable(page, deployments) {
  const action = ({ id, has_code }) => {
    if (id === deployments[0].id) return badge("good", "current");
    if (!has_code) return hint("its code is no longer kept");
    return element("button", { onclick: () => rollBack(page, id, deployments[0].id) }, "Roll back");
  };
  return table(
    deployments,
    [
      column("Number", ({ id }) => name(`Deployment ${id}`)),
      column("Deployed", ({ deployed_unix_ms }) => new Date(deployed_unix_ms).toLocaleString()),
      column("By", ({ note }) => [note.author, note.token && hint(` with token ${note.token}`)]),
      column("Message", ({ note }) => note.message),
      column("Digest", ({ digest }) => element("code", digest)),
      numeric("", action),
    ],
    "Nothing has been deployed.",
  );
}

/** A rollback does not wait for a trial. */
async function warningOfTrial() {
  const { status, body } = await latestTrial();
  if (status !== 200) return " That stops any trial that is open, and drops its code.";
  if (body.trial?.state !== "open") return "";
  return ` That stops trial ${body.trial.deployment}, which is open, and drops its code.`;
}

/** It is refused unless `current`, which the page showed as such, still is. */
async function rollBack(page, id, current) {
  const warning = await warningOfTrial();
  if (!confirm(`Make every worker serve the code of deployment ${id}?${warning}`)) return;
  page.replaceChildren(notice("plain", `Rolling back to deployment ${id}…`));
  const send = (flags = "") =>
    call("POST", `v1/deployments/${id}/rollback?author=dashboard${flags}`, {
      headers: { "leaseflow-replaces": current },
      expected: "deployment",
    });
  let { status, body } = await send();
  const removed = body.status === "refused" && /^this would remove (.*), which/s.exec(body.message);
  if (removed) {
    const lack = `Deployment ${id} lacks ${removed[1]}, which clients and timers may still call.`;
    if (!confirm(`${lack} Roll back even so?`)) {
      return list(page, notice("warn", `${lack} Nothing was rolled back.`));
    }
    ({ status, body } = await send("&allow_removing=true"));
  }
  const done = `Every worker serves the code of deployment ${id}, as deployment ${body.deployment}.`;
  await list(
    page,
    status === 200 ? notice("good", done) : notice("bad", `${body.status}: ${body.message}`),
  );
}
