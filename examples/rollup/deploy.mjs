// Deploys a verifier and the example rollup, and prints the rollup's address.

import { readFileSync } from "node:fs";
import { ContractFactory } from "ethers";
import solc from "solc";
import { account } from "./chain.mjs";

const [verifierFile, genesisRoot] = process.argv.slice(2);
if (genesisRoot === undefined) {
  console.error("usage: node deploy.mjs Verifier.sol GENESIS_ROOT");
  process.exit(2);
}
const deployer = await account();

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
console.log(await deploy(new URL("../../contracts/Rollup.sol", import.meta.url), "Rollup", verifier, genesisRoot));
