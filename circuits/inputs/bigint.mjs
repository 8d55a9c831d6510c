import { times } from "./draws.mjs";

export const main = (size) => `{ public [result] } = Squarings(${size})`;

const limbs = (integer) => times(32, (i) => BigInt.asUintN(64, integer >> BigInt(64 * i)));

export async function* inputs(size, draws) {
  for (;;) {
    const modulus = draws.integer(2048) | (1n << 2047n) | 1n;
    const powers = [draws.integer(2047)];
    const quotients = times(size, (i) => {
      powers.push(powers[i] ** 2n % modulus);
      return powers[i] ** 2n / modulus;
    });
    yield {
      result: limbs(powers[size]).slice(0, 2),
      modulus: limbs(modulus),
      powers: powers.map(limbs),
      quotients: quotients.map(limbs),
    };
  }
}
