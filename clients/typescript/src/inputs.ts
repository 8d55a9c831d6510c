/** Reading a batch's JSON inputs. */

import { readFile, readdir, stat } from "node:fs/promises";
import { join } from "node:path";
import { isTypedArray } from "node:util/types";

/** A batch may have more files than a process may have open. */
const FILES_AT_ONCE = 16;

/** An `input.json` of circom's, a folder of them, or an object of the signals that such a file has. */
export type Input = string | object;

/** As the items of a JSON array. A file's own text is sent, since parsing would round its long numbers. */
export async function readInputs(inputs: Input[]): Promise<string> {
  const texts: string[] = [];
  for (let at = 0; at < inputs.length; at += FILES_AT_ONCE) {
    texts.push(...(await Promise.all(inputs.slice(at, at + FILES_AT_ONCE).map(read))));
  }
  return texts.filter(Boolean).join(",");
}

async function read(input: Input): Promise<string> {
  if (typeof input !== "string") return JSON.stringify(input, exactly);
  if ((await stat(input)).isDirectory()) return readInputs(await filesIn(input));
  const text = new TextDecoder().decode(await readFile(input)).trim();
  try {
    return Array.isArray(JSON.parse(text)) ? text.slice(1, -1).trim() : text;
  } catch (cause) {
    throw new Error(`${input} is not JSON in UTF-8: ${(cause as Error).message}`, { cause });
  }
}

/** Its .json files, with 2.json before 10.json. */
async function filesIn(folder: string): Promise<string[]> {
  const names = (await readdir(folder)).filter((name) => /^[^.].*\.json$/i.test(name));
  if (names.length === 0) throw new Error(`${folder} has no .json file`);
  const key = (name: string) => `${name.replace(/[0-9]+/g, (number) => number.padStart(40, "0"))}/${name}`;
  return names.sort((a, b) => (key(a) < key(b) ? -1 : 1)).map((name) => join(folder, name));
}

function exactly(this: Record<string, unknown>, name: string, value: unknown): unknown {
  if (typeof value === "number" && !Number.isSafeInteger(value)) {
    throw new Error(`${value}, at "${name}" in an input, is not an exact integer: use a bigint or a string`);
  }
  // `value` has been through any `toJSON`, which makes an object of a Buffer.
  const given = this[name];
  if (isTypedArray(given)) return [...given];
  return typeof value === "bigint" ? value.toString() : value;
}
