// A sequencer for the rollup, with made-up accounts whose secrets anyone can work out.
const DEPTH = 20;
const ACCOUNTS = 16;
const ORDER = 0x30644e72e131a029b85045b68181585d97816a916871ca8d3c208c16d87cfd47n;

export default async function* batches({ size, random, evaluator }) {
  const hash = await evaluator("x: [Field; 4]", "Field", "std::hash::poseidon2_permutation(x)[0]");
  const curve = "std::embedded_curve_ops";
  const times = await evaluator(`x: ${curve}::EmbeddedCurveScalar`, `${curve}::EmbeddedCurvePoint`, `${curve}::fixed_base_scalar_mul(x)`);
  const limbs = (scalar) => ({ lo: BigInt.asUintN(128, scalar), hi: scalar >> 128n });

  // The root is node 1, and a node with no account below it is zero.
  const nodes = new Map();
  const store = async ({ index, key, balance, nonce }) => {
    let at = 2 ** DEPTH + Number(index);
    nodes.set(at, await hash([key.x, key.y, (balance << 32n) + nonce, 2]));
    while ((at >>= 1)) nodes.set(at, await hash([nodes.get(2 * at) ?? 0, nodes.get(2 * at + 1) ?? 0, 0, 1]));
  };
  const open = ({ index, key, balance, nonce }) => {
    const sibling = (_, level) => nodes.get(((2 ** DEPTH + Number(index)) >> level) ^ 1) ?? 0;
    return { index, account: { key, balance, nonce }, path: Array.from({ length: DEPTH }, sibling) };
  };

  const accounts = [];
  for (let number = 0n; number < ACCOUNTS; number++) {
    const secret = random(248);
    accounts.push({ index: (number << 16n) + random(16), secret, key: await times(limbs(secret)), balance: 1n << 40n, nonce: 0n });
    await store(accounts.at(-1));
  }
  for (;;) {
    const batch = { old_root: nodes.get(1), transfers: [] };
    while (batch.transfers.length < size) {
      const [from, to, amount, blind] = [accounts[random(4)], accounts[random(4)], random(20), random(512) % ORDER];
      const message = [from.nonce, from.index, to.index].reduce((all, part) => (all << 32n) + part, amount);
      const commitment = await times(limbs(blind));
      const challenge = await hash([commitment.x, commitment.y, await hash([from.key.x, from.key.y, message, 3]), 4]);
      const response = limbs((blind + BigInt(challenge) * from.secret) % ORDER);
      const sender = open(from);
      await store(Object.assign(from, { balance: from.balance - amount, nonce: from.nonce + 1n }));
      const receiver = open(to);
      await store(Object.assign(to, { balance: to.balance + amount }));
      batch.transfers.push({ sender, receiver, amount, commitment, response });
    }
    yield batch;
  }
}
