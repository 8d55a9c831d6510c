// A tenant's program on the installed package. crates/service/cli/tests/clients.rs runs it, as it does tenant.py.

import assert from "node:assert/strict";
import { writeFileSync } from "node:fs";
import { Client, NotPublished, Refused, type Registration, Unreachable } from "shardproof";

const client = new Client();
const [task, ...rest] = process.argv.slice(2);

async function fails(kind: new (...args: never[]) => Error, text: string, call: Promise<unknown>) {
  await assert.rejects(call, (error) => error instanceof kind && error.message.includes(text));
}

if (task === "register") {
  const { id } = await client.register("circuit", { chunkSize: 1 << 10 });
  writeFileSync("verifying.key", await client.verifyingKey(id));
  console.log(id);
} else if (task === "prove") {
  const [circuit, batch, ...witnesses] = rest;
  const job = await client.submit(circuit, Number(batch), witnesses);
  const published = await client.proof(job);
  assert.deepEqual(await client.proof(Number(batch)), published);
  await fails(NotPublished, "another statement", client.proof({ ...job, statement: "0".repeat(64) }));
  writeFileSync("proof.bin", Buffer.from(published.proof, "hex"));
  writeFileSync("public.json", JSON.stringify(witnesses.map((_, at) => published.public.slice(2 * at, 2 * at + 2))));
} else if (task === "inputs") {
  const { id } = await client.register("unused_inputs.r1cs", { calculator: "unused_inputs_js/unused_inputs.wasm" });
  await fails(Error, "not an exact integer", client.submitInputs(id, 3, [{ secret: 2 ** 60 }]));
  const wrong = await client.submitInputs(id, 3, [{ secret: [1, 2] }]);
  await fails(NotPublished, "Too many values for input signal secret", client.proof(wrong));
  const job = await client.submitInputs(id, 3, ["inputs", { recipient: 2n ** 70n, secret: Buffer.from([1]), fee: 2, nonce: 3 }]);
  const stated = (await client.proof(job)).public.slice(0, 4);
  await fails(NotPublished, "not the stated", client.proof(await client.submitInputs(id, 4, ["inputs/10.json"], { public: stated })));
  const again = await client.submitInputs(id, 4, ["inputs/9.json"], { public: stated.map(BigInt) });
  assert.deepEqual((await client.proof(again)).public, stated);
  await client.call("POST", "/v1/uploads", {}, { batch: 9, circuit: id, public: ["1", "1", "1", "1"] });
  await fails(Refused, "in use by upload", client.retire(id));
  for (const upload of await client.openUploads()) await client.deleteUpload(upload.id);
  const others = (await client.circuits()).filter((info) => info.id !== id);
  assert.deepEqual([await client.retire(id), await client.circuits()], [others, others]);
  console.log((await client.proof(job)).public.filter((_, at) => at % 4 === 1).join(" "));
} else if (task === "rewind") {
  const [[circuit], stale, old, follower] = [rest, new Client({ generation: 0 }), await client.proof(2), client.proofs(2)];
  assert.deepEqual((await follower.next()).value, old);
  assert.equal((await client.rewind(0)).number, 1);
  const begun = await client.start(1_204_331);
  assert.deepEqual([await client.generation(), (await client.generations())[2]], [begun, begun]);
  await fails(Refused, "forked", (async () => { for await (const _ of follower); })());
  await fails(Refused, "forked", stale.submit(circuit, 1_204_331, ["1.wtns"]));
  await fails(Refused, "forked", stale.skip(1_204_331));
  await fails(Refused, "forked", stale.call("POST", "/v1/batches/1204331/skip"));
  assert.equal((await client.proof(await client.submit(circuit, 1_204_331, ["2.wtns"]))).proof, old.proof);
  assert.equal((await new Client().skip(1_204_332)).state, "skipped");
  assert.deepEqual([await client.proofIn(0, 2), (await new Client().proofs().next()).value.batch], [old, 1_204_331]);
} else if (task === "spans") {
  const [[circuit], first, spans] = [rest, 1_204_333, { spans: true }];
  const batches = { first, last: first + 1 };
  await fails(Refused, "not_found", client.proof(0, spans));
  assert.equal((await client.setSpans("only", { from: first })).next_batch, first);
  const early = client.proof(0, spans);
  await client.submit(circuit, first, ["0.wtns"]);
  const second = await client.submit(circuit, first + 1, ["1.wtns"]);
  assert.deepEqual((await client.spanning()).next, { state: "ready", batches, can_grow: true });
  await client.submitSpan(0, batches);
  const span = await early;
  const job = await client.status(0, spans);
  assert.deepEqual([span.witnesses, span.batches, job.batches], [2, batches, batches]);
  assert.deepEqual([await client.proof(job), (await client.proofs(0, spans).next()).value], [span, span]);
  await fails(NotPublished, "that of span 0", client.proof(second));
  const generation = (await client.rewind(first)).number - 1;
  await fails(Refused, "forked", new Client({ generation }).submitSpan(0, batches));
  assert.equal((await client.proofIn(generation, 0, spans)).proof, span.proof);
  await fails(Refused, "forked", client.proofs(0, spans).next());
} else if (task === "delete") {
  const deleted = { before_batch: 1_204_332, before_span: 0 };
  await fails(Refused, "forked", new Client({ generation: 0 }).deleteBefore(1_204_332));
  assert.deepEqual([await client.deleteBefore(1_204_332), await client.deleted()], [deleted, deleted]);
  await fails(Refused, "deleted", client.proof(1_204_331));
  await assert.rejects(client.proofs().next(), { code: "deleted", next: 1_204_332 });
  const [used, ...others] = await client.usage({ from: "2020-01-01" });
  assert(used.tenant === "tollgate" && used.batches >= 2 && used.worker_us > 0);
  assert.deepEqual([others, await client.usage({ until: "2020-01-01" })], [[], []]);
} else if (task === "follow") {
  let left = Number(rest[0]);
  for await (const published of client.proofs()) {
    console.log(String(published.batch));
    if (--left === 0) break;
  }
} else {
  assert.equal(task, "mistakes");
  const [circuit] = rest;
  await fails(Refused, "conflict", client.submit(circuit, 0, ["2.wtns"]));
  await fails(Error, "not a .wtns file", client.submit(circuit, 1, ["circuit"]));
  await fails(Error, "must be its header", client.submit(circuit, 1, ["swapped.wtns"]));
  await fails(Error, "too short", client.submit(circuit, 1, ["short.wtns"]));
  await client.submit(circuit, 1, ["spoiled.wtns"]);
  await fails(NotPublished, "gate", client.proof(1));
  assert.deepEqual([(await client.skip(1)).state, (await client.status(1)).state], ["skipped", "skipped"]);
  await fails(Refused, "conflict", client.retry(1));
  await fails(Refused, "conflict", client.cancel(0));
  assert.equal((await client.call<Registration>("GET", `/v1/circuits/${circuit}`, { check: true })).state, "ready");
  await fails(Refused, "unauthenticated", new Client({ token: "wrong" }).register("large"));
  await fails(Unreachable, "127.0.0.1:1", new Client({ urls: ["https://127.0.0.1:1"], patienceMs: 0 }).status(0));
  delete process.env.SHARDPROOF_CA;
  await fails(Error, "SHARDPROOF_CA", new Client().status(0));
}
