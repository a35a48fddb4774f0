// Where the hot keys are, why they are there, and how much is moving.

import { chart } from "../chart.js";
import { element } from "../dom.js";
import { rate } from "../feed.js";
import { ago, count, duration } from "../format.js";
import { bar, card, column, hint, keyLink, name, numeric, table } from "../parts.js";

export const title = "Leases";
export const purpose = "Cold keys follow the work. Hot keys stay, and work comes to them.";
export const icon = "M4 8h15l-4-4M20 16H5l4 4";

const series = (label, tone, counter) => [label, tone, (traffic) => rate(traffic, counter)];

export const draw = ({ overview, history, moves }) => [
  element(
    "div.columns",
    chart("All keys, a second", history, [
      series("handed over", "accent", "handoffs"),
      series("asked of the store", "blue", "claims"),
      series("evicted", "warn", "evictions"),
    ]),
    chart("Hot keys, a second", history, [
      series("lent", "accent", "loans"),
      series("moved to their users", "violet", "affinity_moves"),
      series("shed", "bad", "sheds"),
      series("shared", "blue", "read_leases"),
    ]),
  ),
  moves.length > 0 &&
    card(
      "Recent moves",
      hint("Of the keys below, since this page was opened"),
      moveTable(moves, overview),
    ),
  card(
    "Hot keys",
    hint("A holder may lend its key for a moment"),
    hotKeyTable(
      overview.hot_keys,
      numeric("Entry workers", ({ workers }) => workers.toFixed(1)),
      numeric("Held for", ({ held_ms }) => duration(held_ms)),
    ),
  ),
];

export const hotKeyTable = (keys, ...details) =>
  table(
    keys,
    [
      column("Key", ({ key }) => keyLink(key)),
      numeric("Uses/s", ({ uses_per_second: uses }) => [
        count(uses),
        bar(uses / keys[0].uses_per_second),
      ]),
      column("Holder", ({ holder }) => name(holder)),
      column("Why it is there", ({ reason }) => hint(reason)),
      ...details,
    ],
    "No hot key to show.",
  );

const moveTable = (moves, { gathered_unix_ms: nowMs }) =>
  table(moves, [
    column("Key", ({ key }) => keyLink(key)),
    column("Moved", ({ from, to }) => name(`${from} → ${to}`)),
    column("Why it is there", ({ reason }) => hint(reason)),
    numeric("When", ({ unixMs }) => ago(nowMs - unixMs)),
  ]);
