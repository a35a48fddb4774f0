// Every `leaseflow` command in the manual has only subcommands and flags that the program has.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import test from "node:test";
import { PROGRAM } from "../../sdk/typescript/test/cluster.js";
import { MANUAL, read } from "./pages.js";

/** @type {Record<string, string>} */
const helps = {};

/** The help of the innermost subcommand that `words` begin with. @param {string[]} words @returns {string} */
function helpFor(words, depth = 1) {
  const command = words.slice(0, depth);
  const help = (helps[`${command}`] ??= `${execFileSync(PROGRAM, ["help", ...command])}`);
  const goesOn = /^Commands:/m.test(help) && /^[a-z]/.test(words[depth] ?? "");
  return goesOn ? helpFor(words, depth + 1) : help;
}

test("the manual's commands have only flags that the program has", () => {
  const commands = MANUAL.flatMap((page) => {
    const text = read(page).replaceAll("\\\n", " ");
    const found = text.matchAll(/(?:^ *|[`(]|[$|] )leaseflow ([a-z][^`#\n)]*)/gm);
    return Array.from(found, ([, line]) => ({ page, line: line.replace(/"[^"]*"|'[^']*'/g, "") }));
  });
  assert.ok(commands.length > 200);
  const unknown = commands.flatMap(({ page, line }) => {
    const flagsOf = (/** @type {string} */ text) => [...(text.match(/(?<=[ [])--[\w-]+/g) ?? [])];
    const known = flagsOf(helpFor(line.split(/ +/)));
    return flagsOf(line)
      .filter((flag) => !known.includes(flag))
      .map((flag) => ({ page, line, flag }));
  });
  assert.deepEqual(unknown, []);
});
