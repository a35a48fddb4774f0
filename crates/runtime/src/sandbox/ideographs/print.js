// `node print.js LOCALE > LOCALE.txt` writes one of the tables here, from Node's copy of CLDR.

const { compare } = new Intl.Collator(process.argv[2], { sensitivity: "base" });
const IDEOGRAPH = /^[\p{Unified_Ideograph}\p{Radical}]$/u;
const all = Array.from({ length: 0x40000 }, (_, point) => String.fromCodePoint(point))
  .filter((it) => IDEOGRAPH.test(it.normalize("NFKD")))
  .sort(compare);

/** @type {string[][]} */
const runs = [];
for (const [at, it] of all.entries()) {
  if (at > 0 && compare(it, all[at - 1]) === 0) runs.push([`=${it}`]);
  else if (it.codePointAt(0) - 1 === runs.at(-1)?.at(-1).codePointAt(0)) runs.at(-1).push(it);
  else runs.push([it]);
}
const spelled = runs.map((run) => (run.length > 2 ? `${run[0]}-${run.at(-1)}` : run.join("")));
while (spelled.length > 0) console.log(spelled.splice(0, 200).join(""));
