// Deploys a verifier and the example rollup, and prints the rollup's address. The rollup starts at the old root
// of a batch, whose inputs `shardproof proof --public` wrote. The account of PRIVATE_KEY on the node at RPC_URL
// pays, or else the node's own first account, as anvil has.

import { readFileSync } from "node:fs";
import { ContractFactory, JsonRpcProvider, Wallet } from "ethers";
import solc from "solc";

const [verifierFile, publicFile] = process.argv.slice(2);
if (publicFile === undefined) {
  console.error("usage: node deploy.mjs Verifier.sol public.json");
  process.exit(2);
}
// A batch of several witnesses has an array for each.
const batch = JSON.parse(readFileSync(publicFile, "utf8"));
const inputs = Array.isArray(batch[0]) ? batch[0] : batch;

const { RPC_URL = "http://127.0.0.1:8545", PRIVATE_KEY } = process.env;
// With its cache, ethers may give the second transaction the nonce of the first.
const node = new JsonRpcProvider(RPC_URL, undefined, { cacheTimeout: -1, pollingInterval: 250 });
const deployer = PRIVATE_KEY ? new Wallet(PRIVATE_KEY, node) : await node.getSigner();

async function deploy(file, name, ...constructorArguments) {
  const input = {
    language: "Solidity",
    sources: { source: { content: readFileSync(file, "utf8") } },
    settings: { optimizer: { enabled: true }, outputSelection: { "*": { "*": ["abi", "evm.bytecode.object"] } } },
  };
  const { contracts, errors = [] } = JSON.parse(solc.compile(JSON.stringify(input)));
  errors.forEach((error) => console.error(error.formattedMessage));
  const { abi, evm } = contracts.source[name];
  const contract = await new ContractFactory(abi, evm.bytecode.object, deployer).deploy(...constructorArguments);
  return (await contract.waitForDeployment()).target;
}

const verifier = await deploy(verifierFile, "Verifier");
const rollupFile = new URL("../../contracts/Rollup.sol", import.meta.url);
console.log(await deploy(rollupFile, "Rollup", verifier, inputs.length, inputs[0]));
