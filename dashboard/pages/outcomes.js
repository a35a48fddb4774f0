// Looking up what became of an id.

import { call, isDecided, target } from "../api.js";
import { element } from "../dom.js";
import { card, field, form, notice, outcome, padded } from "../parts.js";

export const title = "Outcomes";
export const purpose = "What became of a request. Asking runs nothing.";
export const icon = "M11 4a7 7 0 1 0 0 14 7 7 0 0 0 0-14zM21 21l-5-5M8 11l2 2 4-4";

/** Spaces around an id come with pasting, and are left out. */
export const ID_PATTERN = " *[!-~]{1,256} *";

export function open(parameters) {
  const value = parameters.get("id") ?? "";
  const id = element("input", { value, required: "", pattern: ID_PATTERN, spellcheck: false });
  const found = element("div");
  const lookUp = async () => {
    found.replaceChildren();
    found.replaceChildren(describe(await call("GET", target("outcomes", id.value.trim()))));
  };
  const search = form("row", "Look up", lookUp, field("Id", id));
  if (value) queueMicrotask(() => search.requestSubmit());
  return card("Outcome", false, search, found);
}

function describe(answer) {
  if (isDecided(answer)) return outcome(answer);
  const undecided =
    "No outcome is kept for this id. A request that is still under way may yet commit.";
  const { status, message } = answer.body;
  return padded(status === undefined ? notice("plain", undecided) : notice("bad", message));
}
