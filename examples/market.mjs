// Deploys contracts/Market.sol, and prints its address. The account of PRIVATE_KEY on the node at RPC_URL
// pays, or else the node's own first account, as anvil has.

import { parseArgs } from "node:util";
import { parseEther } from "ethers";
import { account, compile, deploy } from "./verifier.mjs";

const DAY = 86400;
const option = (value) => ({ type: "string", ...(value && { default: String(value) }) });
const options = { ether: option(), payer: option(), quorum: option(), unbonding: option(7 * DAY), window: option(2 * DAY) };
const { values, positionals: judges } = parseArgs({ options, allowPositionals: true });
if (values.ether === undefined || judges.length === 0) {
  console.error("usage: node market.mjs --ether STAKE [--payer ADDRESS] [--quorum N] [--unbonding SECONDS] [--window SECONDS] JUDGE...");
  process.exit(2);
}

const deployer = await account();
const { ether, unbonding, window, payer = deployer.address, quorum = Math.floor(judges.length / 2) + 1 } = values;
const { Market } = compile(new URL("../contracts/Market.sol", import.meta.url));
console.log((await deploy(deployer, Market, judges, quorum, parseEther(ether), unbonding, window, payer)).target);
