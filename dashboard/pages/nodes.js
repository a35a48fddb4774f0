// Every worker and store node, those in trouble first.

import { bytes, count, decimal, milliseconds } from "../format.js";
import { judgedWorkers, storeState } from "../health.js";
import { badge, bar, card, column, hint, name, numeric, table } from "../parts.js";

export const title = "Nodes";
export const purpose = "Workers hold leases and run workflows. Store nodes keep the data.";
export const icon = "M4 4h16v6H4zM4 14h16v6H4zM8 7h.01M8 17h.01";

export function draw(feed) {
  const [{ overview }, workers] = [feed, judgedWorkers(feed)];
  workers.sort((one, other) => (one.state[0] === "good") - (other.state[0] === "good"));
  return [
    card(
      "Store nodes",
      hint(`The cluster is at version ${overview.version}`),
      storeTable(overview.stores),
    ),
    card(
      "Workers",
      hint("A request is answered where it enters, and runs where its keys are"),
      workerTable(workers),
    ),
  ];
}

const releaseColumn = column("Release", ({ program }) =>
  hint(program ? `${program.release}, up to version ${program.versions.newest}` : ""),
);

function workerTable(workers) {
  const most = Math.max(...workers.map(({ vitals }) => vitals?.runs_per_second ?? 0));
  const runs = (vitals) => [count(vitals?.runs_per_second), bar(vitals?.runs_per_second / most)];
  return table(
    workers,
    [
      column("Name", (worker) => name(worker.name)),
      column("State", ({ state }) => badge(...state)),
      releaseColumn,
      column("Address", ({ url }) => hint(url)),
      numeric("Tenure", ({ tenure }) => count(tenure)),
      numeric("Answers/s", ({ vitals }) => count(vitals?.answers_per_second)),
      numeric("p99 ms", ({ vitals }) => milliseconds(vitals?.wait_p99_ms)),
      numeric("Runs/s", ({ vitals }) => runs(vitals)),
      numeric("Cores", ({ vitals }) => decimal(vitals?.cpu_cores)),
      numeric("Memory", ({ vitals }) => bytes(vitals?.resident_bytes)),
      numeric("Cached keys", ({ vitals }) => count(vitals?.cached_keys)),
      numeric("Journal", ({ vitals }) => bytes(vitals?.journal_bytes)),
    ],
    "The cluster has no workers.",
  );
}

const storeTable = (stores) =>
  table(
    stores,
    [
      column("Name", (store) => name(store.name)),
      column("State", (store) => badge(...storeState(store))),
      releaseColumn,
      column("Peer address", ({ address }) => hint(address)),
    ],
    "This store is not Leaseflow's own. Watch it with its own tools.",
  );
