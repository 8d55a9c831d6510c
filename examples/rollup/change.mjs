// Deploys a verifier, gives it to the example rollup for the batches from its number FIRST on, and prints its address.
// The rollup's deployer pays: the account of PRIVATE_KEY on the node at RPC_URL, or else the node's own first account.

import { Contract } from "ethers";
import { account, compile, deployVerifier } from "../verifier.mjs";

const [address, verifierFile, first] = process.argv.slice(2);
if (first === undefined) {
  console.error("usage: node change.mjs ROLLUP Verifier.sol FIRST");
  process.exit(2);
}
const deployer = await account();
const { Rollup } = compile(new URL("../../contracts/Rollup.sol", import.meta.url));
const verifier = await deployVerifier(deployer, verifierFile);
await (await new Contract(address, Rollup.abi, deployer).changeCircuit(verifier.target, first)).wait();
console.log(verifier.target);
