// Users' text as it is stored. JSON is never parsed for showing, which would round large numbers
// and reorder members, and a character that cannot be seen gets a mark.

import { element } from "./dom.js";

const JSON_TOKENS = /"(?:[^"\\]|\\.)*"(?:\s*:)?|\[\s*\]|\{\s*\}|[[\]{},]|[^\s[\]{},"]+/g;
/** Beyond these, laying a value out would stall the page. */
const JSON_CHARACTERS_MAX = 100_000;
const JSON_INDENTS_MAX = 32;
/** A plain space counts only at either end. */
const INVISIBLE = /((?! )[\p{C}\p{Z}\p{Default_Ignorable_Code_Point}\u2800]|^ | $)/u;

/** @param {string} text @returns {(string | Element)[]} */
export const visible = (text) =>
  text.split(INVISIBLE).map((piece, index) => (index % 2 === 0 ? piece : mark(piece)));

/** @param {string} character */
function mark(character) {
  const hex = character.codePointAt(0).toString(16).toUpperCase().padStart(4, "0");
  return element("span.invisible", { title: "An invisible character" }, `U+${hex}`);
}

/** @param {string} text */
export const code = (text) => element("code", visible(text));

/** Lays JSON out. @param {string} text */
export function json(text) {
  if (text.length > JSON_CHARACTERS_MAX) return element("pre", text);
  let depth = 0;
  const line = (change) => `\n${"  ".repeat(Math.min((depth += change), JSON_INDENTS_MAX))}`;
  const pieces = text.match(JSON_TOKENS).map((token) => {
    if (token === "{" || token === "[") return token + line(1);
    if (token === "}" || token === "]") return line(-1) + token;
    if (token === ",") return token + line(0);
    if (token.endsWith(":")) return element("span.plain", visible(token), " ");
    return element(token.startsWith('"') ? "span.accent" : "span.blue", visible(token));
  });
  return element("pre", pieces);
}

/**
 * The text of each member of a JSON object by its name, or of each item of an array by its index.
 * @param {string} text @returns {Map<string | number, string>}
 */
export function membersOf(text) {
  const members = new Map();
  let [depth, start, name] = [0, 0, undefined];
  for (const { 0: token, index } of text.matchAll(JSON_TOKENS)) {
    const [opens, closes] = [token === "{" || token === "[", token === "}" || token === "]"];
    if (depth === 1 && (closes || token === ",")) {
      members.set(name ?? members.size, text.slice(start, index).trim());
      start = index + 1;
    } else if (depth === 1 && token.endsWith(":")) {
      [name, start] = [JSON.parse(token.slice(0, -1)), index + token.length];
    } else if (depth === 0) {
      start = index + 1;
    }
    depth += opens - closes;
  }
  return members;
}
