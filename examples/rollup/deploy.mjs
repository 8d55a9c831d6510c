// Deploys a verifier and the example rollup, and prints the rollup's address. The rollup starts at the old root
// of a batch, whose inputs `shardproof proof --public` wrote. The account of PRIVATE_KEY on the node at RPC_URL
// pays, or else the node's own first account, as anvil has. That account may post, and so may each POSTER.
// With FIRST_BATCH set, the rollup's numbers start there.

import { readFileSync } from "node:fs";
import { account, compile, deploy, deployVerifier } from "../verifier.mjs";

const [verifierFile, publicFile, ...posters] = process.argv.slice(2);
if (publicFile === undefined) {
  console.error("usage: node deploy.mjs Verifier.sol public.json [POSTER...]");
  process.exit(2);
}
// A batch of several witnesses has an array for each.
const batch = JSON.parse(readFileSync(publicFile, "utf8"));
const inputs = Array.isArray(batch[0]) ? batch[0] : batch;

const deployer = await account();
const verifier = await deployVerifier(deployer, verifierFile);
const { Rollup } = compile(new URL("../../contracts/Rollup.sol", import.meta.url));
const rollup = await deploy(deployer, Rollup, verifier.target, inputs[0]);
if (process.env.FIRST_BATCH) await (await rollup.startAt(process.env.FIRST_BATCH)).wait();
for (const poster of posters) await (await rollup.allow(poster, true)).wait();
console.log(rollup.target);
