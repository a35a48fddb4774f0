// The workflows that the manual's examples call.

export { deposit, pay } from "../../crates/cli/src/init/project/workflows.ts";
export { topUp } from "../../examples/holds/index.ts";
export { balance, ride } from "../../examples/rides/index.ts";
