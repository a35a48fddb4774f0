// Every link between the pages and into the code leads to the file, heading or function
// that it names.

import assert from "node:assert/strict";
import { existsSync, readdirSync, readFileSync } from "node:fs";
import { basename, dirname, join } from "node:path";
import { test } from "node:test";
import { fileURLToPath } from "node:url";

const ROOT = fileURLToPath(new URL("../..", import.meta.url));

/** @param {string} path */
const read = (path) => readFileSync(join(ROOT, path), "utf8");

/** Every file of the project's own. @param {string} folder @returns {string[]} */
const filesIn = (folder) =>
  readdirSync(join(ROOT, folder), { withFileTypes: true })
    .filter(({ name }) => !/^(\..*|target|node_modules|build)$/.test(name))
    .flatMap((it) => (it.isDirectory() ? filesIn(join(folder, it.name)) : join(folder, it.name)));

const FOLDERS = "crates dashboard docs examples journal packaging scripts sdk tools".split(" ");
const files = ["README.md", "CHANGELOG.md", "CONTRIBUTING.md", ...FOLDERS.flatMap(filesIn)];

const links = files
  .filter((file) => file.endsWith(".md"))
  .flatMap((page) =>
    [...read(page).matchAll(/\[([^\]]*)\]\(([^)#:]*)(?:#([^)]*))?\)/g)].map(
      ([, text = "", target, anchor]) => {
        return { page, text, anchor, path: join(ROOT, dirname(page), target || basename(page)) };
      },
    ),
  );

/** A page's headings, spelled as in links. @param {string} path */
const anchorsOf = (path) =>
  [...readFileSync(path, "utf8").matchAll(/^#+ (.*)/gm)].map(([, heading]) =>
    heading
      .toLowerCase()
      .replace(/[^\p{L}\p{N}_ -]/gu, "")
      .replaceAll(" ", "-"),
  );

test("every link leads to a file", () => {
  assert.deepEqual(
    links.filter(({ path }) => !existsSync(path)),
    [],
  );
});

test("every anchor is a heading", () => {
  assert.deepEqual(
    links.filter(({ path, anchor }) => anchor && !anchorsOf(path).includes(anchor)),
    [],
  );
});

test("every page that the code names exists", () => {
  const named = files
    .filter((file) => !/\.(md|png|xz|pyc)$/.test(file))
    .flatMap((file) =>
      [...read(file).matchAll(/\b(?:docs|journal)\/[\w/-]+\.md/g)].map(([page]) => ({
        file,
        page,
      })),
    );
  assert.ok(named.length > 20);
  assert.deepEqual(
    named.filter(({ page }) => !existsSync(join(ROOT, page))),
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
