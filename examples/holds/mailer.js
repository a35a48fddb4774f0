// A consumer. Run as many as you like: each event goes to one of them at a time.

import { Client } from "leaseflow/client";

for await (const { id, value } of new Client().events("emails")) {
  // An event may come twice, so give a real mail service `id` as its idempotency key.
  console.log(`${id}: ${value.rider}, we have added ${value.cents} cents`);
}
