#!/usr/bin/env node
// Compiles one of these circuits at a size, and makes witnesses for it. See README.md.
import { execFileSync } from "node:child_process";
import { existsSync, mkdirSync, mkdtempSync, readFileSync, renameSync, rmSync, writeFileSync } from "node:fs";
import { join, resolve } from "node:path";
import { fileURLToPath } from "node:url";
import { parseArgs } from "node:util";
import { WitnessCalculatorBuilder } from "circom_runtime";
import { Draws } from "./inputs/draws.mjs";

const DEFAULT_SIZES = { payments: 4, sha256: 4, curve: 32, bigint: 16, poseidon: 256 };
const ROOT = fileURLToPath(new URL("..", import.meta.url));

const { positionals, values: options } = parseArgs({
  allowPositionals: true,
  options: {
    size: { type: "string" },
    times: { type: "string" },
    serial: { type: "boolean" },
    O2: { type: "boolean" },
    witnesses: { type: "string", default: "8" },
    seed: { type: "string", default: "1" },
  },
});
const [name, folder] = positionals;
const [size, count] = [(options.size ?? DEFAULT_SIZES[name]) * (options.times ?? 1), options.witnesses].map(Number);
const isCount = (number) => Number.isInteger(number) && number > 0;
if (!Object.hasOwn(DEFAULT_SIZES, name) || positionals.length !== 2 || ![size, count].every(isCount)) {
  const names = Object.keys(DEFAULT_SIZES).join("|");
  console.error(`usage: make.mjs ${names} NEW_FOLDER [--size N] [--times N] [--serial] [--O2] [--witnesses 8] [--seed 1]`);
  process.exit(2);
}
if (existsSync(folder)) {
  console.error(`${folder} exists: name a new folder`);
  process.exit(2);
}

// The folder gets its name last, so one that exists is complete.
mkdirSync(resolve(folder, ".."), { recursive: true });
const draft = mkdtempSync(`${resolve(folder)}.draft`);
process.on("exit", () => rmSync(draft, { recursive: true, force: true }));

const circuit = await import(`./inputs/${name}.mjs`);
const [drawn, inputs] = [circuit.inputs(size, new Draws(options.seed)), []];
while (inputs.length < count) inputs.push((await drawn.next()).value);

/** The same circuit, whose only public input is a `serial` that may be anything. */
function withSerial() {
  const lengths = (value) => (Array.isArray(value) ? `[${value.length}]${lengths(value[0])}` : "");
  const passed = Object.entries(inputs[0]).map(([name, value]) => `signal input ${name}${lengths(value)}; inner.${name} <== ${name};`);
  const inner = `component inner = ${circuit.main(size).split(" = ")[1]};`;
  const template = ["template Numbered() {", "signal input serial; signal square <== serial * serial;", inner, ...passed, "}"];
  return `${template.join("\n")}\ncomponent main { public [serial] } = Numbered()`;
}

const source = join(draft, "circuit.circom");
const main = options.serial ? withSerial() : `component main ${circuit.main(size)}`;
writeFileSync(source, `pragma circom 2.1.0;\ninclude "circuits/${name}.circom";\n${main};\n`);
const flags = ["--r1cs", "--wasm", options.O2 ? "--O2" : "--O1", "-l", ".", "-l", "node_modules", "-o", draft];
execFileSync(join(ROOT, "node_modules/.bin/circom2"), [source, ...flags], { cwd: ROOT, stdio: ["ignore", 2, 2] });

const calculator = await WitnessCalculatorBuilder(readFileSync(join(draft, "circuit_js/circuit.wasm")));
const decimal = (_, value) => (typeof value === "bigint" ? value.toString() : value);
["inputs", "witnesses"].forEach((part) => mkdirSync(join(draft, part)));
for (const [batch, input] of inputs.entries()) {
  const stem = String(batch).padStart(4, "0");
  writeFileSync(join(draft, "inputs", `${stem}.json`), JSON.stringify(options.serial ? { serial: batch, ...input } : input, decimal));
  if (!options.serial) writeFileSync(join(draft, "witnesses", `${stem}.wtns`), await calculator.calculateWTNSBin(input));
}
renameSync(draft, folder);
