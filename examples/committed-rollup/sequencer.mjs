// The sequencer of contracts/CommittedRollup.sol, for the circuit beside this file. The account of PRIVATE_KEY
// on the node at RPC_URL pays, or else the node's own first account, as anvil has. With FIRST_BATCH set,
// `deploy` starts the rollup's numbers there.

import { execFileSync } from "node:child_process";
import { mkdirSync, writeFileSync } from "node:fs";
import { join, resolve } from "node:path";
import { Contract, EventLog, ZeroHash, concat, isError, keccak256, solidityPacked, toBeHex } from "ethers";
import { Draws } from "../../circuits/inputs/draws.mjs";
import { inputs } from "../../circuits/inputs/payments.mjs";
import { account, compile, deploy, deployVerifier } from "../verifier.mjs";

const USAGE = `usage: node sequencer.mjs COMMAND
  compile FOLDER             compiles the circuit with circom, into a new folder
  deploy Verifier.sol        deploys that, the rollup and a registry, and prints their addresses for \`source\`
  commit COUNT FOLDER        commits so many batches of made-up payments, and writes their inputs to a new folder
  settle                     settles each span that the registry has
  change Verifier.sol BATCH  deploys the verifier for the batches from BATCH on, and prints its address`;

/** `settle` finds a span even if others have settled so many of its first batches. */
const OVERLAP = 64;

/** @typedef {{ oldRoot: bigint, newRoot: bigint, from: number[], to: number[], amount: bigint[] }} Payments */

/**
 * The same batches on every call, of one payment each.
 * @returns {AsyncGenerator<Payments, never>}
 */
const madeUp = () => /** @type {any} */ (inputs(1, new Draws("1")));

/** @param {string} name */
const compiled = (name) => compile(new URL(`../../contracts/${name}.sol`, import.meta.url))[name];

/** @returns {Promise<Contract>} */
async function connect() {
  const address = process.env.COMMITTED_ROLLUP;
  if (address === undefined) throw new Error("set COMMITTED_ROLLUP, as `deploy` prints it");
  return new Contract(address, compiled("CommittedRollup").abi, await account());
}

/**
 * What the rollup said when this batch was last committed.
 * @param {Contract} rollup
 * @param {number} number
 * @returns {Promise<import("ethers").Result>}
 */
async function commitment(rollup, number) {
  const event = (await rollup.queryFilter(rollup.filters.Committed(number))).at(-1);
  if (!(event instanceof EventLog)) throw new Error(`the node has no event of batch ${number}`);
  return event.args;
}

/**
 * A rollup that was deployed before there was `startAt` has no such call.
 * @type {(rollup: Contract) => Promise<number>}
 */
const firstBatchOf = (rollup) =>
  rollup.firstBatch().then(Number, (error) => (isError(error, "CALL_EXCEPTION") ? 0 : Promise.reject(error)));

/** @type {(rollup: Contract, number: number) => Promise<string>} */
const historyBefore = async (rollup, number) =>
  number === (await firstBatchOf(rollup)) ? ZeroHash : (await commitment(rollup, number - 1)).newHistory;

/** @type {Record<string, (...parameters: string[]) => Promise<void>>} */
const commands = {
  async compile(folder) {
    mkdirSync(folder);
    const flags = ["examples/committed-rollup/circuit.circom", "--r1cs", "--wasm", "-l", "node_modules"];
    const cwd = new URL("../..", import.meta.url);
    execFileSync("node_modules/.bin/circom2", [...flags, "-o", resolve(folder)], { cwd, stdio: ["ignore", 2, 2] });
  },

  async deploy(verifierFile) {
    const deployer = await account();
    const verifier = (await deployVerifier(deployer, verifierFile)).target;
    const registry = (await deploy(deployer, compiled("Registry"))).target;
    const { oldRoot } = (await madeUp().next()).value;
    const contract = await deploy(deployer, compiled("CommittedRollup"), registry, verifier, oldRoot);
    if (process.env.FIRST_BATCH) await (await contract.getFunction("startAt")(process.env.FIRST_BATCH)).wait();
    const rollup = contract.target;
    console.log(`export SHARDPROOF_REGISTRY=${registry} SHARDPROOF_VERIFIER=${verifier} COMMITTED_ROLLUP=${rollup}`);
  },

  async commit(count, folder) {
    const [rollup, batches] = [await connect(), madeUp()];
    const first = Number(await rollup.committed());
    mkdirSync(folder);
    for (let number = await firstBatchOf(rollup); number < first + Number(count); number++) {
      const batch = (await batches.next()).value;
      if (number < first) continue;
      const data = solidityPacked(["uint24", "uint24", "uint48"], [...batch.from, ...batch.to, ...batch.amount]);
      const input = { ...batch, context: await rollup.contextOf(number) };
      const text = JSON.stringify(input, (_, value) => (typeof value === "bigint" ? value.toString() : value));
      writeFileSync(join(folder, `${number}.json`), text);
      const history = await historyBefore(rollup, number);
      const { gasUsed } = await (await rollup.commit(history, batch.oldRoot, batch.newRoot, data)).wait();
      console.log(`committed batch ${number}, for ${gasUsed} gas`);
    }
  },

  async settle() {
    const rollup = await connect();
    const committed = Number(await rollup.committed());
    let settled = Number(await rollup.settled());
    const firstBatch = await firstBatchOf(rollup);
    const registry = new Contract(await rollup.registry(), compiled("Registry").abi, rollup.runner);
    const filter = registry.filters.Proved([await rollup.verifier(), await rollup.nextVerifier()]);
    const statements = new Set((await registry.queryFilter(filter)).map((log) => log.topics[2]));
    /** @type {string[]} */
    const words = [];
    for (let last = Math.max(firstBatch, settled - OVERLAP); last < committed; last++) {
      const { publicInput, newRoot } = await commitment(rollup, last);
      words[last] = toBeHex(publicInput, 32);
      for (let first = Math.max(firstBatch, settled - OVERLAP); first <= settled && settled <= last; first++) {
        if (!statements.has(keccak256(concat(words.slice(first))))) continue;
        const call = [await historyBefore(rollup, first), words.slice(first), newRoot, last + 1];
        try {
          await rollup.settle.staticCall(...call);
        } catch (error) {
          // It may be recorded under the other verifier.
          if (isError(error, "CALL_EXCEPTION") && error.revert !== null) continue;
          throw error;
        }
        const { gasUsed } = await (await rollup.settle(...call)).wait();
        console.log(`settled batches ${settled} to ${last}, for ${gasUsed} gas`);
        settled = last + 1;
      }
    }
    if (settled < committed) console.log(`the registry has no proof yet that starts at batch ${settled}`);
  },

  async change(verifierFile, first) {
    const rollup = await connect();
    const verifier = (await deployVerifier(await account(), verifierFile)).target;
    await (await rollup.changeCircuit(verifier, first)).wait();
    console.log(verifier);
  },
};

const [name, ...parameters] = process.argv.slice(2);
if (!Object.hasOwn(commands, name) || commands[name].length !== parameters.length) {
  console.error(USAGE);
  process.exit(2);
}
await commands[name](...parameters);
