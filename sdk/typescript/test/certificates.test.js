// Files of certificates as people save them. The nodes and the other SDKs read the same samples.

import assert from "node:assert/strict";
import { X509Certificate } from "node:crypto";
import { mkdtempSync, readFileSync, rmSync, symlinkSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import test from "node:test";
import { certificatesIn, checkUnlessRevoked } from "../src/revoked.js";
import { CLONE } from "./cluster.js";

const SAMPLES = join(CLONE, "crates/net/src/tls/samples");

for (const line of readFileSync(join(SAMPLES, "expected.txt"), "utf8").match(/^[^#\n].*/gm) ?? []) {
  const [name, ...expected] = line.split(" | ");
  test(`${name} gives its certificates, or the cause of its refusal`, () => {
    for (const [index, isOfRevocations] of [false, true].entries()) {
      const choices = expected[index].split(" or ");
      let found;
      try {
        found = certificatesIn(join(SAMPLES, name), isOfRevocations);
      } catch (error) {
        assert.ok(
          choices.some((it) => Number.isNaN(Number(it)) && `${error}`.includes(it)),
          `${error}`,
        );
        continue;
      }
      const subjects = new Set(found.map((it) => new X509Certificate(it).subject));
      assert.ok(choices.includes(`${subjects.size}`), `it gave ${subjects.size}`);
    }
  });
}

test("a list of revocations that is a link to nothing is not taken for none", (t) => {
  const dir = mkdtempSync(join(tmpdir(), "leaseflow-"));
  t.after(() => rmSync(dir, { recursive: true }));
  symlinkSync("gone", join(dir, "revoked.pem"));
  const shown = new X509Certificate(readFileSync(join(SAMPLES, "clean.pem"))).toLegacyObject();
  const refusal = checkUnlessRevoked(join(dir, "ca.pem"))("ann", shown);
  assert.match(`${refusal}`, /cannot tell what is revoked/);
});
