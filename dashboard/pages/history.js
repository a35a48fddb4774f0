// One key's history, on the Keys page. It is read from the archive, so it moves no lease.

import { call, target } from "../api.js";
import { element } from "../dom.js";
import {
  badge,
  column,
  empty,
  field,
  form,
  hint,
  link,
  name,
  notice,
  padded,
  table,
} from "../parts.js";
import { code, membersOf } from "../text.js";

/** A form for the times, and the lines between them. @param {string} key */
export function historyOf(key) {
  const [since, until] = [0, 1].map(() => element("input", { type: "datetime-local" }));
  const found = element("div");
  const show = () => {
    const given = Object.entries({ since_unix_ms: since.value, until_unix_ms: until.value });
    const times = given.filter(([, it]) => it).map(([name, it]) => [name, Date.parse(it)]);
    // Each search goes to an element of its own, so a slow one cannot replace a newer one.
    found.replaceChildren(element("div.stack"));
    return addPage(found.firstChild, key, Object.fromEntries(times));
  };
  show();
  const fields = [field("Since", since), field("Until", until)];
  return [
    padded(code(key), hint("With no times, the last day.")),
    form("stack", "Show", show, element("div.wrap", fields)),
    found,
  ];
}

async function addPage(pages, key, query) {
  const waiting = pages.appendChild(empty("Reading…"));
  const path = target("history", key);
  const parameters = `${new URLSearchParams(query)}`;
  const joint = path.includes("?") ? "&" : "?";
  const { status, body, text } = await call("GET", parameters ? path + joint + parameters : path, {
    expected: "lines",
  });
  if (status !== 200) return waiting.replaceWith(padded(notice("bad", body.message)));
  const texts = body.lines.length > 0 ? membersOf(membersOf(text).get("lines")) : new Map();
  const lines = body.lines.map((line, index) => ({ ...line, text: texts.get(index) }));
  waiting.replaceWith(table(lines, COLUMNS, query.after ? "No more." : "No change in that time."));
  if (body.next) {
    const onclick = () => (more.remove(), addPage(pages, key, { ...query, after: body.next }));
    const more = pages.appendChild(element("button", { onclick }, "Show later changes"));
  }
}

const COLUMNS = [
  column("Time", ({ at, gap }) => new Date(at ?? gap.from).toLocaleString()),
  column("Run", ({ workflow, id, deployment, caller }) => [
    element("p.wrap", workflow && name(workflow), id && link("outcomes", { id }, code(id))),
    element(
      "p.wrap",
      caller && hint("by ", name(caller)),
      deployment !== undefined && hint(`deployment ${deployment}`),
    ),
  ]),
  column("Change", ({ gap, aborted, changes, text }) => [
    gap &&
      notice(
        "warn",
        `Changes until ${new Date(gap.to).toLocaleString()} may be missing: ${gap.reason}`,
      ),
    aborted !== undefined && element("p.wrap", badge("warn", "aborted"), code(aborted)),
    changes.length > 0 && [...membersOf(membersOf(text).get("changes")).values()].map(change),
  ]),
];

/** @param {string} text */
function change(text) {
  const members = membersOf(text);
  const sortKey = members.has("sortKey") && code(members.get("sortKey"));
  return element("p.wrap", sortKey, held(members.get("before")), "→", held(members.get("after")));
}

/** @param {string | undefined} text */
function held(text) {
  if (text === undefined) return hint("unknown");
  const members = membersOf(text);
  if (!members.has("value")) return hint("no value");
  const end = members.has("expiresAtMs") && new Date(Number(members.get("expiresAtMs")));
  return [code(members.get("value")), end && hint(`until ${end.toLocaleString()}`)];
}
