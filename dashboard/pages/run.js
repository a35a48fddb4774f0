// Running a workflow by hand. Every run has an id, and the same request keeps its id until the
// user asks for a new one. So no double click, reload or retry can run it twice.

import { call, cluster, currentToken, isDecided, target, unknown } from "../api.js";
import { element } from "../dom.js";
import { milliseconds } from "../format.js";
import { badge, card, empty, field, form, hint, link, notice, outcome, padded } from "../parts.js";
import { decidedRun, forget, remember, renew, settle, unsettledRuns } from "../runs.js";
import { requestAsSpelled, requestOf } from "../runs.js";
import { code } from "../text.js";
import { ID_PATTERN } from "./outcomes.js";

/** @typedef {import("../runs.js").Run} Run */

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
    field("First sent, in Unix milliseconds", page.firstSent),
    hint(
      `Only this browser knows the ids that it has used, and only at ${location.host}. `,
      "To try a run again anywhere else, type its id and its time there.",
    ),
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
    oninput: () => (this.leftId = undefined),
  });
  firstSent = element("input", {
    pattern: "[0-9]{1,15}",
    placeholder: "With an id window, an id that you type needs this",
  });
  problems = element("div.stack");
  unsettled = element("div.stack");
  result = element("div", empty("Nothing has been run."));
  /** The workflows that store no id, and so have no outcome to link to. @type {string[]} */
  queries = [];
  /** A refusal leaves its id in the form, and this has that id's time. @type {Run | undefined} */
  last;
  /** The id that the page itself has put in the form, until the user edits that. @type {string | undefined} */
  leftId;

  /** @param {string | null} chosen the workflow that the address names */
  async prepare(chosen) {
    // Only this answer says that the token is good, and so whose runs may be shown.
    const { status, body } = await call("GET", "v1/status", { expected: "queries" });
    const isChosen = ({ workflow }) => workflow !== undefined && workflow === (chosen ?? workflow);
    const earlier = unsettledRuns(currentToken()).find(isChosen);
    this.listUnsettled();
    if (earlier) this.fillIn(earlier);
    if (status === 403) return this.askForName(this.last?.workflow ?? chosen ?? "");
    if (status !== 200) return this.problems.append(notice("bad", body.message));
    this.queries = body.queries;
    const label = (name) => (body.queries.includes(name) ? `${name} (query)` : name);
    this.workflow.append(...body.workflows.map((name) => new Option(label(name), name)));
    const wanted = this.last?.workflow ?? chosen;
    if (wanted !== null) this.choose(wanted);
  }

  /** A token may run workflows that it may not list. @param {string} value */
  askForName(value) {
    const typed = element("input", { required: "", spellcheck: false, value });
    this.workflow.replaceWith(typed);
    this.workflow = typed;
  }

  /** Chooses none if there is no such workflow. @param {string} name */
  choose(name) {
    this.workflow.value = name;
    this.problems.replaceChildren();
    if (this.workflow.value === name) return;
    this.problems.append(notice("bad", ["No workflow called ", code(name), " is deployed."]));
  }

  /** @param {Run} run */
  fillIn(run) {
    [this.last, this.args.value, this.id.value, this.leftId] = [run, run.args, run.id, run.id];
    if (this.workflow.length !== 0) this.choose(run.workflow);
  }

  listUnsettled() {
    const describe = (run) => {
      const drop = () => {
        if (confirm("Forget its id? If it committed, another run repeats it.")) forget(run);
        this.listUnsettled();
      };
      const sent = ` at ${new Date(run.sentMs).toLocaleString()} may have committed`;
      const own = () => [
        element("span", "The run of ", code(run.workflow), `${sent}, as `, outcomeLink(run)),
        element("button", { onclick: () => this.fillIn(run) }, "Fill in"),
      ];
      const others = `A run with an earlier token${sent}. The same request keeps its id.`;
      return element(
        "p.notice.warn.wrap",
        run.workflow === undefined ? element("span", others) : own(),
        element("button", { onclick: drop }, "Forget"),
      );
    };
    this.unsettled.replaceChildren(...unsettledRuns(currentToken()).map(describe));
  }

  /** What the form asks for. Unless the user has typed an id, a request keeps its own. @returns {Run} */
  read() {
    const [workflow, args, id] = [this.workflow.value, this.args.value, this.id.value.trim()];
    const requests = [requestOf, requestAsSpelled].map((of) => of({ workflow, args }));
    const runs = [
      ...unsettledRuns(currentToken()),
      ...requests.flatMap((it) => decidedRun(it) ?? []),
    ];
    const same = runs.filter((run) => requests.includes(run.request));
    const byId = (run) => run.id === id;
    const own = same.find(byId) ?? (!id || id === this.leftId ? same[0] : undefined);
    const request = own?.request ?? requests[0];
    const run =
      own ?? runs.concat(this.last ?? []).find(byId) ?? (id ? { id, isTyped: true } : newRun());
    // A typed id may be old, and with a new time an id window would take it for a new request.
    const firstSentMs = run.firstSentMs ?? (Number(this.firstSent.value) || undefined);
    return { ...run, firstSentMs, request, workflow, args };
  }

  async run() {
    const run = this.read();
    const earlier = unsettledRuns(currentToken()).find(({ id }) => id === run.id);
    const hasEnded = decidedRun(run.request)?.id === run.id;
    [run.cluster, run.sentMs] = [earlier?.cluster ?? cluster, earlier?.sentMs ?? Date.now()];
    if (earlier && earlier.request !== run.request) {
      this.listUnsettled();
      const why = "that is the id of another request, which may have committed";
      return this.holdBack(`${why}. Clear the Id field to run this one.`);
    }
    try {
      remember(run, currentToken());
    } catch (error) {
      return this.holdBack(`the browser cannot keep its id: ${error.message}`);
    }
    if (this.id.value.trim() !== run.id) this.leftId = run.id;
    [this.last, this.id.value] = [run, run.id];
    this.result.replaceChildren(empty("Running…"));
    const started = performance.now();
    const answer = await send(run, () => {
      if (earlier) return "The run was not tried again, and may have committed before";
      forget(run);
      return hasEnded ? "The run was not replayed" : "The run was refused, and had no effects";
    });
    // Whoever has left the page has not seen this answer.
    if (!this.result.isConnected) return;
    if (isDecided(answer)) settle(run);
    // A refusal says nothing of an earlier try under the same id, which may have committed.
    if (!earlier && answer.body.status === "refused") forget(run);
    if (isDecided(answer) && !run.isTyped && this.id.value === run.id) this.id.value = "";
    this.listUnsettled();
    const took = `${milliseconds(performance.now() - started)} ms`;
    const { status, code, message } = answer.body;
    // A refusal speaks for its own try alone, unless the id is another request's.
    const isOfThisTry = status === "refused" && code !== "id_reused";
    if (isOfThisTry && earlier) {
      const doubt = unknown(
        `only this try was refused, and not the earlier one: ${code}: ${message}`,
      );
      return this.show(run, { ...doubt, body: { ...doubt.body, code } }, took);
    }
    this.show(run, answer, took);
    const past = "This request has run before, under that id. Only its replay was refused.";
    if (isOfThisTry && hasEnded) this.result.prepend(padded(notice("warn", past)));
  }

  /** @param {string} why */
  holdBack(why) {
    this.result.replaceChildren(padded(notice("bad", `Nothing was sent, since ${why}`)));
  }

  /** @param {Run} run @param {import("../api.js").Answer} answer @param {string} took */
  show(run, answer, took) {
    const useNewId = () => {
      renew(run);
      forget(run);
      this.listUnsettled();
      [this.id.value, this.firstSent.value] = ["", ""];
      again.replaceChildren(hint("The next run is a new one."));
    };
    const again = element(
      "p.wrap",
      hint("The same request keeps this id, so it does not run again. To repeat it:"),
      element("button", { onclick: useNewId }, "Use a new id"),
    );
    const isReplayed = answer.headers.has("idempotent-replayed");
    const isUsedUp = isDecided(answer) || answer.body.code === "id_expired";
    const time = run.firstSentMs ? [", first sent at ", code(String(run.firstSentMs))] : [];
    const along = [
      "Another worker's dashboard would run it again, unless you type its id there: ",
      code(run.id),
      time,
      ".",
    ];
    this.result.replaceChildren(
      outcome(answer, isReplayed && badge("blue", "replayed")),
      answer.body.status === "unknown" ? padded(notice("warn", along)) : "",
      isDecided(answer) && !isReplayed && this.queries.includes(run.workflow)
        ? padded(hint(`${took}. A query stores nothing.`))
        : padded(hint(`${took}, under the id `, outcomeLink(run)), isUsedUp && again),
    );
  }
}

/** @param {Run} run */
const outcomeLink = ({ id }) => link("outcomes", { id }, code(id));

/** @param {Run} run @param {() => string} onParting */
function send({ workflow, args, id, firstSentMs, cluster }, onParting) {
  const headers = {
    "content-type": "application/json",
    "idempotency-key": id,
    ...(firstSentMs && { "leaseflow-first-sent": firstSentMs }),
    ...(cluster && { "leaseflow-cluster": cluster }),
  };
  return call("POST", target("workflows", workflow), { body: args, headers, onParting });
}

/** `crypto.randomUUID` is missing from pages that are served over plain HTTP. */
function newRun() {
  const hex = (byte) => byte.toString(16).padStart(2, "0");
  const id = Array.from(crypto.getRandomValues(new Uint8Array(16)), hex).join("");
  return { id, firstSentMs: Date.now(), isTyped: false };
}
