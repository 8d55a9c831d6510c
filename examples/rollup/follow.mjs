// Follows a tenant's published proofs and posts each to the example rollup, once.
//
// It keeps no state, so it can be killed at any moment: the service gives proofs in order, and the
// contract counts those it has taken. The n-th published proof is the contract's batch n, which
// differs from the service's number once the tenant has skipped a batch.

import { setTimeout as sleep } from "node:timers/promises";
import { Contract } from "ethers";
import { account } from "./chain.mjs";

const ABI = [
  "function nextBatch() view returns (uint256)",
  "function postSteps(uint256 batch, uint256[] newRoots, bytes proof)",
  "error InvalidProof()",
  "error OutOfOrder(uint256 nextBatch)",
];
const TRANSIENT = ["not_leader", "queue_full", "unavailable"];
const POLL_MS = 20_000;
const PAUSE_MS = 500;

const [address, until = Infinity] = process.argv.slice(2);
const { SHARDPROOF_URL, SHARDPROOF_TOKEN } = process.env;
if (!address || !SHARDPROOF_URL || !SHARDPROOF_TOKEN) {
  stop("usage: SHARDPROOF_URL=... SHARDPROOF_TOKEN=... node follow.mjs ROLLUP_ADDRESS [STOP_AFTER_BATCHES]", 2);
}
const poster = await account();
const rollup = new Contract(address, ABI, poster);

let accepted = await acceptedBatches();
let seen = 0;
console.log(`the chain is waiting for batch ${accepted}`);
for (let from = 0; accepted < Number(until); ) {
  const page = await patiently((attempt) => proofsFrom(from, attempt));
  for (const proof of page.proofs) {
    const batch = seen++;
    while (accepted === batch && accepted < Number(until)) {
      await patiently(() => post(batch, proof));
      accepted = await patiently(acceptedBatches);
    }
    if (accepted < batch && accepted < Number(until)) stop("the chain has lost a batch: start again", 1);
  }
  from = page.next;
}

/** Waits out this account's pending transactions first: one may be a post from before a crash. */
async function acceptedBatches() {
  while ((await poster.getNonce("pending")) > (await poster.getNonce("latest"))) await sleep(PAUSE_MS);
  return Number(await rollup.nextBatch());
}

async function post(batch, published) {
  if ((await acceptedBatches()) !== batch) return;
  const newRoots = published.public.filter((_, at) => at % 2 === 1);
  const call = [batch, newRoots, `0x${published.proof}`];
  await rollup.postSteps.staticCall(...call).catch((error) => {
    if (error.revert?.name !== "InvalidProof") throw error;
    stop(`the service's batch ${published.batch} is for another circuit, or its roots do not follow on from the chain's`, 1);
  });
  const { gasUsed, hash } = await (await rollup.postSteps(...call)).wait();
  console.log(`batch ${batch} accepted for ${gasUsed} gas in ${hash}`);
}

/** Each attempt goes to the next coordinator, since only the leader answers. */
async function proofsFrom(from, attempt) {
  const urls = SHARDPROOF_URL.split(",");
  const response = await fetch(`${urls[attempt % urls.length]}/v1/proofs?from=${from}&wait_ms=${POLL_MS}`, {
    headers: { Authorization: `Bearer ${SHARDPROOF_TOKEN}` },
    signal: AbortSignal.timeout(2 * POLL_MS),
  });
  const body = await response.json();
  if (response.ok) return body;
  if (!TRANSIENT.includes(body.code)) stop(body.message, 2);
  throw new Error(body.message);
}

async function patiently(action) {
  for (let attempt = 0; ; attempt++) {
    try {
      return await action(attempt);
    } catch (error) {
      console.error(`trying again: ${error.shortMessage ?? error.message}`);
      await sleep(PAUSE_MS);
    }
  }
}

function stop(reason, status) {
  console.error(reason);
  process.exit(status);
}
