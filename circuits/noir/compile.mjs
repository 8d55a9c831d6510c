// Noir's compiler, from its npm package. `node circuits/noir/compile.mjs PACKAGE OUT.json` does what `nargo compile` does.
import { writeFileSync } from "node:fs";
import { resolve } from "node:path";
import { fileURLToPath } from "node:url";
import * as compiler from "@noir-lang/noir_wasm";

export async function compile(folder) {
  const quiet = () => {};
  return (await compiler.compile(compiler.createFileManager(resolve(folder)), undefined, quiet, quiet)).program;
}

const [, script, folder, out] = process.argv;
if (script === fileURLToPath(import.meta.url)) writeFileSync(out, JSON.stringify(await compile(folder)));
