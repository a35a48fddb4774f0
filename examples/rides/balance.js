// Prints a driver's balance, and again whenever it changes: `node balance.js di`.

import { Client } from "leaseflow/client";

for await (const cents of new Client().watch("balance", { driver: process.argv[2] })) {
  console.log(`${cents} cents`);
}
