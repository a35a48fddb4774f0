// Every link between the pages and into the code leads somewhere, and to the function that it names.

import assert from "node:assert/strict";
import { existsSync, readFileSync } from "node:fs";
import { dirname, join } from "node:path";
import { test } from "node:test";
import { CLONE } from "../../sdk/typescript/test/cluster.js";
import { MANUAL, pagesIn, read } from "./pages.js";

const links = [...MANUAL, ...pagesIn("journal")].flatMap((page) =>
  Array.from(
    read(page).matchAll(/\[([^\]]*)\]\(([^)#:]*)(?:#([^)]*))?\)/g),
    ([, text, target, anchor]) => ({
      page,
      text,
      anchor,
      path: join(CLONE, target ? join(dirname(page), target) : page),
    }),
  ),
);

test("every link leads to a file", () => {
  assert.deepEqual(
    links.filter(({ path }) => !existsSync(path)),
    [],
  );
});

test("every link in the manual leads to the heading that it names", () => {
  const anchorsOf = (/** @type {string} */ path) =>
    Array.from(readFileSync(path, "utf8").matchAll(/^#+ (.*)/gm), ([, heading]) =>
      heading
        .toLowerCase()
        .replace(/[^\w -]/g, "")
        .replaceAll(" ", "-"),
    );
  const named = links.filter(({ page, anchor }) => anchor && MANUAL.includes(page));
  assert.deepEqual(
    named.filter(({ path, anchor }) => !anchorsOf(path).includes(anchor)),
    [],
  );
});

test("the tour names only what the code defines", () => {
  const named = links.filter(
    ({ page, text, path }) =>
      page === "docs/internals/architecture.md" && path.endsWith(".rs") && /^`[\w:]+`$/.test(text),
  );
  const isDefined = (/** @type {(typeof links)[0]} */ { text, path }) => {
    const name = text.slice(1, -1).split("::").at(-1);
    return new RegExp(`(fn|struct) ${name}\\b`).test(readFileSync(path, "utf8"));
  };
  assert.ok(named.length > 20);
  assert.deepEqual(
    named.filter((link) => !isDefined(link)),
    [],
  );
});
