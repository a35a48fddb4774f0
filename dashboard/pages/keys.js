// Listing keys by prefix, and reading one. Only a key that is chosen is read, since
// a read is a transaction and may move its lease.

import { call, target } from "../api.js";
import { element } from "../dom.js";
import { badge, card, column, empty, field, form, hint, notice, padded, table } from "../parts.js";
import { code, json, membersOf } from "../text.js";
import { historyOf } from "./history.js";

export const title = "Keys";
export const purpose = "A listing is not a snapshot. Reading a key is strictly serializable.";
export const icon = "M15 4a5 5 0 1 1-3.5 8.5L4 20v-4l6.3-5.3A5 5 0 0 1 15 4zM16 8h.01";

const ENTRIES_SHOWN = 20;

export function open(parameters) {
  const chosen = parameters.get("key");
  const prefix = element("input", {
    value: parameters.get("prefix") ?? chosen ?? "",
    spellcheck: false,
    placeholder: "Empty for all keys",
  });
  const [listing, details] = [element("div"), element("div", empty("Choose a key."))];
  // Each answer goes to an element of its own, so a slow one cannot replace a newer one.
  const within = (parent) => (parent.replaceChildren(element("div")), parent.firstChild);
  let [current, tab] = [chosen, "Value"];
  const choose = (key) => {
    current = key;
    if (tab === "Value") read(within(details), key);
    else within(details).append(...historyOf(key));
  };
  const tabs = ["Value", "History"].map((name) => {
    const onclick = () => {
      tab = name;
      for (const each of tabs) each.setAttribute("aria-pressed", `${each.textContent === tab}`);
      if (current !== null) choose(current);
    };
    return element("button", { onclick, "aria-pressed": `${name === tab}` }, name);
  });
  const search = () =>
    list(within(listing).appendChild(element("ul.names")), prefix.value, "", choose);
  const listed = search();
  if (chosen !== null) read(within(details), chosen, listed);
  return element(
    "div.columns.top",
    card("Names", false, form("row", "List", search, field("Prefix", prefix)), listing),
    card("Value", element("div.wrap", tabs), details),
  );
}

/** Puts these in the address, so that a reload or a link shows the same. @param {Record<string, string>} members */
function keepInAddress(members) {
  const kept = Object.fromEntries(new URLSearchParams(location.hash.replace(/^[^?]*/, "")));
  history.replaceState(history.state, "", `#/keys?${new URLSearchParams({ ...kept, ...members })}`);
}

async function list(names, prefix, start, choose) {
  if (prefix !== "" || location.hash.includes("?")) keepInAddress({ prefix });
  const path = `v1/keys?${new URLSearchParams({ prefix, start })}`;
  const { status, body } = await call("GET", path, { expected: "keys" });
  const add = (child) => names.appendChild(element("li", child));
  const offerMore = (from, ...news) => {
    const onclick = () => (more.remove(), list(names, prefix, from, choose));
    const more = add([news, element("button", { onclick }, "Show more")]);
  };
  if (status !== 200) {
    const failure = padded(notice("bad", body.message));
    return start === "" ? add(failure) : offerMore(start, failure);
  }
  for (const key of body.keys) {
    const onclick = ({ currentTarget }) => {
      names.querySelector("[aria-current]")?.removeAttribute("aria-current");
      currentTarget.setAttribute("aria-current", "true");
      keepInAddress({ prefix, key });
      choose(key);
    };
    add(element("button", { onclick }, key === "" ? hint("the empty key") : code(key)));
  }
  if (body.next !== null) {
    offerMore(body.next);
  } else if (!names.hasChildNodes()) {
    add(empty("No key begins with that."));
  }
}

async function read(details, key, listed) {
  details.append(empty("Reading…"));
  // The lease of a key that was only just made is known once a listing has had it written back.
  await listed;
  const lease = await call("GET", target("leases", key), { expected: "holder" });
  const { status, body, text } = await call("GET", target("keys", key), { expected: "value" });
  const value = () => json(membersOf(text).get("value"));
  const problem = () => notice(status === 404 ? "plain" : "bad", body.message);
  // Of the keys that a listing gives, only a collection is refused so.
  const entries = status === 400 && (await range(element("div.stack"), key));
  details.replaceChildren(
    padded(
      code(key),
      entries || (status === 200 ? value() : problem()),
      lease.status === 200
        ? [status === 200 && deadline(lease.body), holder(lease.body)]
        : notice("warn", `Its holder and any deadline are not known: ${lease.body.message}`),
    ),
  );
}

/** Adds the next entries of a sorted collection to `pages`. Each page is one transaction. */
async function range(pages, key, after) {
  const options = `{"limit":${ENTRIES_SHOWN}${after ? `,"after":${after}` : ""}}`;
  const request = { body: options, expected: "entries" };
  const { status, body, text } = await call("POST", target("ranges", key), request);
  // Then it is no collection, and its read was refused for another reason.
  if (!after && body.entries?.length === 0) return undefined;
  const page = membersOf(text);
  const entries = () => [...membersOf(page.get("entries")).values()].map(membersOf);
  const shown = (part) => (entry) => code(entry.get(part));
  const columns = [column("Sort key", shown("key")), column("Value", shown("value"))];
  pages.append(
    status === 200 ? table(entries(), columns, "No more entries.") : notice("bad", body.message),
  );
  if (body.next) {
    const onclick = () => (more.remove(), range(pages, key, page.get("next")));
    const more = pages.appendChild(element("button", { onclick }, "Show more entries"));
  }
  return pages;
}

/** @param {{ expiresAtMs?: number }} lease */
const deadline = ({ expiresAtMs }) =>
  expiresAtMs !== undefined &&
  element(
    "p.wrap",
    badge("warn", `expires ${new Date(expiresAtMs).toLocaleString()}`),
    hint(`Its deadline is ${new Date(expiresAtMs).toISOString()}`),
  );

const holder = ({ holder, token }) =>
  element(
    "p.wrap",
    holder === null ? badge("plain", "no holder") : badge("accent", `held by ${holder}`),
    hint(`with token ${token}, just before this read`),
  );
