// What ./bench deploys: Kestrel's settle, and a query of its accounts.

import { query } from "leaseflow";

export { settle } from "../examples/kestrel/settle";

export const balance = query({
  keys: ({ rider }: { rider: string }) => [`wallet:${rider}`],
  run: (tx, { rider }) => tx.get<{ cents: number }>(`wallet:${rider}`)?.cents,
});
