import { createHash } from "node:crypto";
import { buildEddsa } from "circomlibjs";
import { times, toInteger } from "./draws.mjs";

const DEPTH = 20;
const USERS = 64;

export const main = (size) => `{ public [oldRoot, newRoot, dataHash] } = Payments(${size})`;

/** A Merkle tree that stores only the nodes above leaves that were set. Other leaves are 0. */
class Tree {
  #hash;
  #empty = [0n];
  #levels = times(DEPTH + 1, () => new Map());

  constructor(hash) {
    this.#hash = hash;
    times(DEPTH, (level) => this.#empty.push(hash([this.#empty[level], this.#empty[level]])));
  }

  #node(level, index) {
    return this.#levels[level].get(index) ?? this.#empty[level];
  }

  get root() {
    return this.#node(DEPTH, 0);
  }

  siblings(index) {
    return times(DEPTH, (level) => this.#node(level, (index >> level) ^ 1));
  }

  set(index, leaf) {
    this.#levels[0].set(index, leaf);
    for (let level = 0; level < DEPTH; level++) {
      const parent = index >> (level + 1);
      const children = [this.#node(level, 2 * parent), this.#node(level, 2 * parent + 1)];
      this.#levels[level + 1].set(parent, this.#hash(children));
    }
  }
}

/** Each batch starts from the root that the one before ended with. */
export async function* inputs(size, draws) {
  const eddsa = await buildEddsa();
  const integer = (element) => eddsa.F.toObject(element);
  const hash = (values) => integer(eddsa.poseidon(values));
  const tree = new Tree(hash);
  const account = (user) => [...user.key, user.balance, user.nonce];
  const store = (user) => tree.set(user.index, hash(account(user)));

  const stride = 2 ** DEPTH / USERS;
  const users = times(USERS, (number) => {
    const secret = draws.bytes(32);
    const index = number * stride + (Number(draws.integer(DEPTH)) % stride);
    return { index, secret, key: eddsa.prv2pub(secret).map(integer), balance: 1n << 56n, nonce: 0n };
  });
  users.forEach(store);

  const pay = () => {
    const [sender, receiver] = times(2, () => users[Number(draws.integer(16)) % USERS]);
    const [from, to, amount] = [sender.index, receiver.index, draws.integer(32)];
    const { R8, S } = eddsa.signPoseidon(sender.secret, eddsa.poseidon([from, to, amount, sender.nonce]));
    const debit = { sender: account(sender), senderSiblings: tree.siblings(from) };
    sender.balance -= amount;
    sender.nonce += 1n;
    store(sender);
    const credit = { receiver: account(receiver), receiverSiblings: tree.siblings(to) };
    receiver.balance += amount;
    store(receiver);
    return { from, to, amount, signature: [...R8.map(integer), S], ...debit, ...credit };
  };

  for (;;) {
    const oldRoot = tree.root;
    const payments = times(size, pay);
    const digest = createHash("sha256");
    for (const { from, to, amount } of payments) {
      const data = Buffer.alloc(12);
      data.writeUIntBE(from, 0, 3);
      data.writeUIntBE(to, 3, 3);
      data.writeUIntBE(Number(amount), 6, 6);
      digest.update(data);
    }
    const columns = Object.keys(payments[0]).map((name) => [name, payments.map((payment) => payment[name])]);
    const dataHash = BigInt.asUintN(253, toInteger(digest.digest()));
    yield { oldRoot, newRoot: tree.root, dataHash, ...Object.fromEntries(columns) };
  }
}
