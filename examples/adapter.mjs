// Deploys an adapter of contracts/Adapters.sol, and prints its address. It pays as verifier.mjs does.

import { account, compile, deploy } from "./verifier.mjs";

const [name, ...constructorArguments] = process.argv.slice(2);
if (!["SP1Adapter", "RiscZeroAdapter"].includes(name)) {
  console.error("usage: node adapter.mjs SP1Adapter VERIFIER REGISTRY VK_ROOT");
  console.error("       node adapter.mjs RiscZeroAdapter VERIFIER REGISTRY CONTROL_ROOT BN254_CONTROL_ID");
  process.exit(2);
}
const contracts = compile(new URL("../contracts/Adapters.sol", import.meta.url));
console.log((await deploy(await account(), contracts[name], ...constructorArguments)).target);
