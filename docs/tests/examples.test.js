// Pastes the commands of each example's README into a shell, beside the `leaseflow dev` that it names.

import assert from "node:assert/strict";
import { describe, it } from "node:test";
import { blocks, openTerminal, read, readmesIn } from "./pages.js";

/**
 * What each README says will be seen. Programs in the background are waited for, by `later`.
 * @type {Record<string, { printed: RegExp, later?: string[] }>}
 */
const EXAMPLES = {
  holds: { printed: /"result":"ride-1"[^]*^[69]00$/m, later: ["ann, we have added 900 cents"] },
  indexes: { printed: /"committed".*di.*4\.8/ },
  kestrel: { printed: /"cents":4400[^]*"shares":\[600,600\]/ },
  ledger: { printed: /"posting":"top-up-1","cents":900,"balance":900/ },
  migration: { printed: /"value":\{"cents":500,"currency":"EUR"\}/ },
  quotas: { printed: /"allowed":true.*\n.*"allowed":/ },
  rides: {
    printed: /"driver":"di","cents":900[^]*"cents":500/,
    later: ["night 1 is paid", "^0 cents"],
  },
  tickets: { printed: /seat:hamlet:A1\nseat:hamlet:A2\nseat:hamlet:A3/ },
};

describe("the examples' READMEs", { concurrency: 3 }, () => {
  for (const page of readmesIn("examples")) {
    it(page, async (t) => {
      const { printed, later = [] } = EXAMPLES[page.split("/")[1]];
      const [, file] =
        /`leaseflow dev (\S+)`/.exec(read(page)) ?? assert.fail("it names no module");
      const { paste } = await openTerminal(t, file);
      const waits = later.map((line) => `until grep -q '${line}' seen; do sleep 0.05; done`);
      const script = ["{", ...blocks(page, "sh"), "} >> seen", ...waits, "cat seen"];
      assert.match(await paste(script.join("\n")), printed);
    });
  }
});
