// Running a workflow by hand. Every run has an id, and the same request keeps its id until the
// user asks for a new one. So no double click, reload or retry can run it twice.

import { call, isDecided, target } from "../api.js";
import { element } from "../dom.js";
import { milliseconds } from "../format.js";
import { badge, card, empty, field, form, hint, link, notice, outcome, padded } from "../parts.js";
import { code } from "../text.js";
import { forget, remember, unsettledRuns } from "../unsettled.js";
import { ID_PATTERN } from "./outcomes.js";

/** @typedef {import("../unsettled.js").Run} Run */

export const title = "Run";
export const purpose = "Runs a workflow for real, on this cluster's keys.";
export const icon = "M7 4l13 8-13 8z";

/** @param {URLSearchParams} parameters */
export function open(parameters) {
  const page = new RunPage();
  page.prepare(parameters.get("workflow"));
  const fields = [
    field("Workflow", page.workflow),
    field("Arguments, as JSON", page.args),
    field("Id", page.id),
    page.windowHint,
  ];
  const request = form("stack", "Run", () => page.run(), fields);
  const answers = element("div.stack", page.unsettled, card("Answer", false, page.result));
  return element(
    "div.stack",
    page.problems,
    element("div.columns.top", card("Request", false, request), answers),
  );
}

class RunPage {
  workflow = element("select", { required: "" });
  args = element("textarea", { rows: 10, required: "", spellcheck: false }, "{}");
  id = element("input", {
    pattern: ID_PATTERN,
    spellcheck: false,
    placeholder: "A new one for each new request",
  });
  windowHint = element(
    "p.hint",
    { hidden: "" },
    "An id that you type counts as first sent now. One that the id window has forgotten runs again.",
  );
  problems = element("div.stack");
  unsettled = element("div.stack");
  result = element("div", empty("Nothing has been run."));
  /** The workflows that store no id, and so have no outcome to link to. @type {string[]} */
  queries = [];
  /** @type {Run | undefined} */
  last;

  /** @param {string | null} chosen the workflow that the address names */
  async prepare(chosen) {
    const earlier = unsettledRuns().find((run) => run.workflow === (chosen ?? run.workflow));
    this.listUnsettled();
    if (earlier) this.fillIn(earlier);
    const { status, body } = await call("GET", "v1/status", { expected: "queries" });
    if (status !== 200) return this.problems.append(notice("bad", body.message));
    this.queries = body.queries;
    this.windowHint.hidden = !body.view.id_window.horizon_ms;
    const label = (name) => (body.queries.includes(name) ? `${name} (query)` : name);
    this.workflow.append(...body.workflows.map((name) => new Option(label(name), name)));
    const wanted = this.last?.workflow ?? chosen;
    if (wanted !== null) this.choose(wanted);
  }

  /** Chooses none if there is no such workflow. @param {string} name */
  choose(name) {
    this.workflow.value = name;
    this.problems.replaceChildren();
    if (this.workflow.selectedIndex >= 0) return;
    this.problems.append(notice("bad", ["No workflow called ", code(name), " is deployed."]));
  }

  /** @param {Run} run */
  fillIn(run) {
    [this.last, this.args.value, this.id.value] = [run, run.args, run.id];
    if (this.workflow.length > 0) this.choose(run.workflow);
  }

  listUnsettled() {
    const describe = (run) => {
      const drop = () => {
        if (confirm("Forget its id? If it committed, another run repeats it.")) forget(run);
        this.listUnsettled();
      };
      const sent = ` at ${new Date(run.firstSentMs).toLocaleString()} may have committed, as `;
      return element(
        "p.notice.warn.wrap",
        element("span", "The run of ", code(run.workflow), sent, outcomeLink(run)),
        element("button", { onclick: () => this.fillIn(run) }, "Fill in"),
        element("button", { onclick: drop }, "Forget"),
      );
    };
    this.unsettled.replaceChildren(...unsettledRuns().map(describe));
  }

  /** What the form asks for. With no id, it takes that of the same request. @returns {Run} */
  read() {
    const [workflow, args, id] = [this.workflow.value, this.args.value, this.id.value];
    const isAsked = (run) => isSameRequest(run, { workflow, args });
    const runs = [this.last ?? [], unsettledRuns()].flat();
    const known = runs.find((run) => (id ? run.id === id : isAsked(run)));
    if (known && isAsked(known)) return known;
    const fresh = { id: id || newId(), firstSentMs: Date.now(), isTyped: id !== "" };
    return { ...(known ?? fresh), workflow, args };
  }

  async run() {
    const run = this.read();
    const earlier = unsettledRuns().find(({ id }) => id === run.id);
    if (earlier && !isSameRequest(earlier, run)) {
      this.listUnsettled();
      const why = "that is the id of another request, which may have committed";
      return this.holdBack(`${why}. Clear the Id field to run this one.`);
    }
    try {
      remember(run);
    } catch (error) {
      return this.holdBack(`the browser cannot keep its id: ${error.message}`);
    }
    [this.last, this.id.value] = [run, run.id];
    this.result.replaceChildren(empty("Running…"));
    const started = performance.now();
    const answer = await send(run);
    // Whoever has left the page has not seen this answer.
    if (!this.result.isConnected) return;
    // A refusal says nothing of an earlier try under the same id, which may have committed.
    if (isDecided(answer) || (!earlier && answer.body.status === "refused")) forget(run);
    if (answer.body.code === "id_reused") this.last = undefined;
    if (isDecided(answer) && !run.isTyped && this.id.value === run.id) this.id.value = "";
    this.listUnsettled();
    this.show(run, answer, `${milliseconds(performance.now() - started)} ms`);
  }

  /** @param {string} why */
  holdBack(why) {
    this.result.replaceChildren(padded(notice("bad", `Nothing was sent, since ${why}`)));
  }

  /** @param {Run} run @param {import("../api.js").Answer} answer @param {string} took */
  show(run, answer, took) {
    const renew = () => {
      [this.last, this.id.value] = [undefined, ""];
      again.replaceChildren(hint("The next run is a new one."));
    };
    const again = element(
      "p.wrap",
      hint("Running the same request again only replays it. To repeat it:"),
      element("button", { onclick: renew }, "Use a new id"),
    );
    this.result.replaceChildren(
      outcome(answer, answer.headers.has("idempotent-replayed") && badge("blue", "replayed")),
      isDecided(answer) && this.queries.includes(run.workflow)
        ? padded(hint(`${took}. A query stores nothing.`))
        : padded(hint(`${took}, under the id `, outcomeLink(run)), isDecided(answer) && again),
    );
  }
}

/** @param {string} json */
const compact = (json) => json.match(/"(?:[^"\\]|\\.)*"|[\w.+-]+|\S/g)?.join(" ");

/** @param {Run} one @param {Pick<Run, "workflow" | "args">} other */
const isSameRequest = (one, other) =>
  one.workflow === other.workflow && compact(one.args) === compact(other.args);

/** @param {Run} run */
const outcomeLink = ({ id }) => link("outcomes", { id }, code(id));

/** @param {Run} run */
function send({ workflow, args, id, firstSentMs }) {
  const headers = {
    "content-type": "application/json",
    "idempotency-key": id,
    "leaseflow-first-sent": firstSentMs,
  };
  return call("POST", target("workflows", workflow), { body: args, headers });
}

/** `crypto.randomUUID` is missing from pages that are served over plain HTTP. */
function newId() {
  const hex = (byte) => byte.toString(16).padStart(2, "0");
  return Array.from(crypto.getRandomValues(new Uint8Array(16)), hex).join("");
}
