// Deploys the file that `shardproof contract` wrote, whether it is whole or in parts.
// As a command it prints the verifier's address, and then the gas of a transaction for each proof.

import { readFileSync, realpathSync } from "node:fs";
import { fileURLToPath } from "node:url";
import { inspect } from "node:util";
import { ContractFactory, FetchRequest, JsonRpcProvider, Wallet } from "ethers";
import solc from "solc";

/** The account of PRIVATE_KEY on the node at RPC_URL, or else the node's own first account, as anvil has. */
export async function account() {
  const { RPC_URL = "http://127.0.0.1:8545", PRIVATE_KEY } = process.env;
  // The errors of ethers quote a bad key, and the node's URL, which may hold a key too.
  if (PRIVATE_KEY && !/^(0x)?[0-9a-f]{64}$/i.test(PRIVATE_KEY)) throw new Error("PRIVATE_KEY is not 64 hexadecimal digits");
  process.once("uncaughtException", (error) => {
    console.error(inspect(error).replaceAll(RPC_URL, "RPC_URL"));
    process.exit(1);
  });
  // The compiler blocks this thread, which would then not notice that the node has closed an idle connection.
  const request = new FetchRequest(RPC_URL);
  request.setHeader("connection", "close");
  // With its cache, ethers may give a transaction the nonce of the one before.
  const node = new JsonRpcProvider(request, undefined, { cacheTimeout: -1, pollingInterval: 250 });
  return PRIVATE_KEY ? new Wallet(PRIVATE_KEY, node) : node.getSigner();
}

/** The contracts of a Solidity file, by name. */
export function compile(file) {
  const input = {
    language: "Solidity",
    sources: { source: { content: readFileSync(file, "utf8") } },
    settings: { optimizer: { enabled: true }, outputSelection: { "*": { "*": ["abi", "evm.bytecode.object"] } } },
  };
  const { contracts, errors = [] } = JSON.parse(solc.compile(JSON.stringify(input)));
  errors.forEach((error) => console.error(error.formattedMessage));
  return contracts.source;
}

export async function deploy(deployer, { abi, evm }, ...constructorArguments) {
  const contract = await new ContractFactory(abi, evm.bytecode.object, deployer).deploy(...constructorArguments);
  return contract.waitForDeployment();
}

export async function deployVerifier(deployer, file) {
  const [contracts, parts] = [compile(file), []];
  while (contracts[`Part${parts.length}`]) parts.push((await deploy(deployer, contracts[`Part${parts.length}`])).target);
  return deploy(deployer, contracts.Verifier, ...(parts.length > 0 ? [parts] : []));
}

if (realpathSync(process.argv[1]) === fileURLToPath(import.meta.url)) {
  const [file, ...rest] = process.argv.slice(2);
  if (file === undefined || rest.length % 2 !== 0) {
    console.error("usage: node verifier.mjs Verifier.sol [PROOF PUBLIC.json]...");
    process.exit(2);
  }
  const verifier = await deployVerifier(await account(), file);
  console.log(verifier.target);
  while (rest.length > 0) {
    const [proof, inputs] = rest.splice(0, 2).map((path) => readFileSync(path));
    const call = [proof, JSON.parse(inputs).flat()];
    const { gasUsed } = await (await verifier.verify.send(...call)).wait();
    console.log(`${(await verifier.verify(...call)) ? "valid" : "invalid"}, ${gasUsed} gas`);
  }
}
