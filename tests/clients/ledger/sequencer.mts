// A sequencer on the installed package, for the circuits beside this file. It keeps its own chain, and takes one
// step of crates/service/cli/tests/relay/live.rs for each line that it reads. It answers with its root.

import assert from "node:assert/strict";
import { writeFileSync } from "node:fs";
import { createInterface } from "node:readline";
import { Client, Refused } from "shardproof";

const P = 21888242871839275222246405745257275088548364400416034343698204186575808495617n;
const FIRST = 1_204_331;

type Batch = { circuit: string; input: { oldRoot: bigint; newRoot: bigint; data: bigint; fee?: bigint } };

const client = new Client();
const chain: Batch[] = [];
let [circuit, hasFee, data] = ["", false, 0n];
const root = () => chain.at(-1)?.input.newRoot ?? 1n;

async function sendFrom(first: number) {
  for (const [at, batch] of chain.entries()) {
    if (FIRST + at >= first) await client.submitInputs(batch.circuit, FIRST + at, [batch.input]);
  }
}

const steps: Record<string, (word: string) => Promise<unknown>> = {
  async start() {
    await client.start(FIRST);
    await client.setSpans("both");
  },

  async register(name) {
    const width = name === "second" ? 2 : 1;
    const info = await client.register(`${name}.r1cs`, { calculator: `${name}_js/${name}.wasm`, witnesses: 4, width });
    assert.ok(info.slots && info.slots <= 4 / width);
    circuit = info.id;
    writeFileSync("verifying.key", await client.verifyingKey(circuit));
    hasFee = name === "second";
  },

  /** Makes three batches, each with data that none has had, and returns once they are acknowledged. */
  async make() {
    const first = FIRST + chain.length;
    for (let count = 0; count < 3; count++) {
      const input = { oldRoot: root(), newRoot: root(), data: ++data, ...(hasFee ? { fee: 7n } : {}) };
      for (let round = 0; round < 100; round++) input.newRoot = (input.newRoot ** 2n + data + (input.fee ?? 0n)) % P;
      chain.push({ circuit, input });
    }
    await sendFrom(first);
  },

  /** Has the last three batches proved, and then proved as this span. */
  async span(number) {
    const last = FIRST + chain.length - 1;
    await client.proof(last);
    await client.submitSpan(Number(number), { first: last - 2, last });
    const span = await client.proof(Number(number), { spans: true });
    assert.deepEqual(span.batches, { first: last - 2, last });
  },

  async rewind(batch) {
    await client.rewind(Number(batch));
    chain.length = Number(batch) - FIRST;
  },

  async delete(batch) {
    await client.deleteBefore(Number(batch));
    const isToldWhereToGoOn = (error: unknown) => error instanceof Refused && error.code === "deleted" && error.next === Number(batch);
    await assert.rejects(new Client().proofs(FIRST).next(), isToldWhereToGoOn);
  },

  resend: (batch) => sendFrom(Number(batch)),
};

for await (const line of createInterface({ input: process.stdin })) {
  const [name, word] = line.split(" ");
  await steps[name](word);
  console.log(root().toString(16).padStart(64, "0"));
}
