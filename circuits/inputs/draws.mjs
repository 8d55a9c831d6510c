import { createHash } from "node:crypto";

export const toInteger = (bytes) => BigInt(`0x${Buffer.from(bytes).toString("hex")}`);

export const times = (count, make) => Array.from({ length: count }, (_, index) => make(index));

/** Repeatable randomness: the same seed gives the same witnesses. */
export class Draws {
  #seed;
  #count = 0;

  constructor(seed) {
    this.#seed = seed;
  }

  bytes(outputLength) {
    return createHash("shake256", { outputLength }).update(`${this.#seed} ${this.#count++}`).digest();
  }

  integer(bits) {
    return BigInt.asUintN(bits, toInteger(this.bytes(Math.ceil(bits / 8))));
  }
}
