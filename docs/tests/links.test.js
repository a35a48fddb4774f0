// Every link between the pages and into the code leads somewhere, and to the function that it names.

import assert from "node:assert/strict";
import { existsSync, readdirSync, readFileSync } from "node:fs";
import { dirname, join } from "node:path";
import { test } from "node:test";
import { fileURLToPath } from "node:url";

const ROOT = fileURLToPath(new URL("../..", import.meta.url));

const pages = ["docs", "journal"]
  .flatMap((folder) =>
    readdirSync(join(ROOT, folder), { recursive: true, encoding: "utf8" }).map((name) =>
      join(folder, name),
    ),
  )
  .filter((page) => page.endsWith(".md"));

const links = ["README.md", ...pages].flatMap((page) =>
  [...readFileSync(join(ROOT, page), "utf8").matchAll(/\[([^\]]*)\]\(([^)#:]+)[)#]/g)].map(
    ([, text = "", target = ""]) => ({ page, text, path: join(ROOT, dirname(page), target) }),
  ),
);

test("every link leads to a file", () => {
  assert.deepEqual(
    links.filter(({ path }) => !existsSync(path)),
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
