// Running a workflow by hand. Every run has an id, and one whose outcome is unknown
// leaves it in the form, so that pressing the button again cannot run it twice.

import { call, target } from "../api.js";
import { element } from "../dom.js";
import { milliseconds } from "../format.js";
import { badge, card, empty, field, form, hint, link, notice, outcome, padded } from "../parts.js";
import { ID_PATTERN } from "./outcomes.js";

export const title = "Run";
export const purpose = "Runs a workflow for real, on this cluster's keys.";
export const icon = "M7 4l13 8-13 8z";

export function open(parameters) {
  const controls = {
    workflow: element("select", { required: "" }),
    args: element("textarea", { rows: 10, required: "", spellcheck: false }, "{}"),
    id: element("input", {
      pattern: ID_PATTERN,
      spellcheck: false,
      placeholder: "A new one for each run",
    }),
  };
  const result = element("div", empty("Nothing has been run."));
  offerWorkflows(controls.workflow, parameters.get("workflow"), result);
  const fields = [
    field("Workflow", controls.workflow),
    field("Arguments, as JSON", controls.args),
    field("Id", controls.id),
  ];
  return element(
    "div.columns.top",
    card(
      "Request",
      false,
      form("stack", "Run", () => run(controls, result), fields),
    ),
    card("Answer", false, result),
  );
}

/** The workflows that store no id, and so have no outcome to link to. */
let queries = [];

async function offerWorkflows(select, chosen, result) {
  const { status, body } = await call("GET", "v1/status");
  if (status !== 200) return result.replaceChildren(padded(notice("bad", body.message)));
  const label = (name) => (body.queries.includes(name) ? `${name} (query)` : name);
  queries = body.queries;
  select.append(
    ...body.workflows.map((name) => new Option(label(name), name, false, name === chosen)),
  );
}

/** The last id that this page made. Only for that does it know when it was first sent. */
let made;

async function run({ workflow, args, id }, result) {
  if (!id.value) {
    made = { id: newId(), firstSentMs: Date.now() };
    id.value = made.id;
  }
  const [sentId, isOurs] = [id.value, id.value === made?.id];
  const headers = { "content-type": "application/json", "idempotency-key": sentId };
  if (isOurs) headers["leaseflow-first-sent"] = made.firstSentMs;

  result.replaceChildren(empty("Running…"));
  const started = performance.now();
  const path = target("workflows", workflow.value);
  const answer = await call("POST", path, { body: args.value, headers });
  const took = `${milliseconds(performance.now() - started)} ms`;
  // A refusal says nothing of an earlier try under the same id, which may have committed.
  if (isOurs && (answer.status === 200 || answer.status === 409)) id.value = "";
  result.replaceChildren(
    outcome(answer, answer.headers.has("idempotent-replayed") && badge("blue", "replayed")),
    padded(
      queries.includes(workflow.value)
        ? hint(`${took}. A query stores nothing.`)
        : hint(`${took}, under the id `, link("outcomes", { id: sentId }, element("code", sentId))),
    ),
  );
}

/** `crypto.randomUUID` is missing from pages that are served over plain HTTP. */
function newId() {
  const hex = (byte) => byte.toString(16).padStart(2, "0");
  return Array.from(crypto.getRandomValues(new Uint8Array(16)), hex).join("");
}
