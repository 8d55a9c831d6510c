import { buildPoseidon } from "circomlibjs";
import { times } from "./draws.mjs";

export const main = (size) => `{ public [head] } = HashChain(${size})`;

export async function* inputs(size, draws) {
  const poseidon = await buildPoseidon();
  const link = (previous, item) => poseidon.F.toObject(poseidon([previous, item]));
  for (;;) {
    const items = times(size, () => draws.integer(253));
    yield { head: items.reduce(link, 0n), items };
  }
}
