// Compiles one of the programs here, and makes batches for it.
//
//   node circuits/noir/make.mjs NAME OUT [--size N] [--batches N] [--seed TEXT]
//
// OUT gets program.json, and for each batch its inputs, 0.json, and its witness, 0.gz, as nargo writes it.
import { createHash } from "node:crypto";
import { cpSync, readdirSync, readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { parseArgs } from "node:util";
import { Noir } from "@noir-lang/noir_js";
import { compile } from "./compile.mjs";
import rollup from "./rollup/inputs.mjs";

const text = { type: "string" };
const options = { size: text, batches: { ...text, default: "1" }, seed: { ...text, default: "0" } };
const { values, positionals: [name, out] } = parseArgs({ options, allowPositionals: true });

let draws = 0;
const random = (bits) => BigInt.asUintN(bits, BigInt(`0x${createHash("sha512").update(`${values.seed} ${draws++}`).digest("hex")}`));
const list = (length, item) => Array.from({ length }, item);
const json = (value) => JSON.stringify(value, (_, it) => (typeof it === "bigint" ? String(it) : it));
const each = (batch) => ({ size }) => ({ next: () => ({ value: batch(size) }) });
const makers = {
  rollup,
  poseidon2: each((size) => ({ items: list(size, () => random(253)) })),
  sha256: each((size) => ({ start: list(8, () => random(32)), blocks: list(size, () => list(16, () => random(32))) })),
  keccak: each((size) => ({ blocks: list(size, () => list(17, () => random(64))) })),
};
if (!out || !makers[name]) throw new Error(`give one of ${Object.keys(makers).join(", ")}, and a folder to write`);

const [copy, sources] = [join(out, "package"), join(out, "package/src")];
cpSync(new URL(name, import.meta.url), copy, { recursive: true });
let size;
for (const file of readdirSync(sources).map((file) => join(sources, file))) {
  writeFileSync(file, readFileSync(file, "utf8").replace(/(?<=global SIZE: u32 = )\d+/, (own) => (size = Number(values.size ?? own))));
}
const program = await compile(copy);
writeFileSync(join(out, "program.json"), json(program));

/** A function of `x` that is written in Noir. */
async function evaluator(parameter, type, body) {
  const folder = join(out, "evaluator");
  cpSync(copy, folder, { recursive: true });
  writeFileSync(join(folder, "src/main.nr"), `fn main(${parameter}) -> pub ${type} { ${body} }`);
  const noir = new Noir(await compile(folder));
  return async (x) => (await noir.execute(JSON.parse(json({ x })))).returnValue;
}

const batches = makers[name]({ size, random, evaluator });
for (let batch = 0; batch < Number(values.batches); batch++) {
  const inputs = json((await batches.next()).value);
  writeFileSync(join(out, `${batch}.json`), inputs);
  writeFileSync(join(out, `${batch}.gz`), (await new Noir(program).execute(JSON.parse(inputs))).witness);
}
