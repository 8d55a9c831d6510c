// Deploys contracts/Registry.sol, and prints its address. The account of PRIVATE_KEY on the node at RPC_URL
// pays, or else the node's own first account, as anvil has.

import { account, compile, deploy } from "./verifier.mjs";

const { Registry } = compile(new URL("../contracts/Registry.sol", import.meta.url));
console.log((await deploy(await account(), Registry)).target);
