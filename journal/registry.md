# Serving any rollup through a registry

## The problem

The relay knew one interface, which needs two roots as public inputs. Hermez's circuit has one hash, so the relay could not post its proofs at all.
Rollups in service also publish a batch's data first, prove it later, and settle many batches with one verification.

## Options

Of these, only the chosen ones were built.

| question | options | |
|---|---|---|
| How does a proof reach a rollup? | An adapter in the relay for each rollup | Each needs data that the service never sees, and its own rules for races. |
| | **A registry that the rollup asks** | The relay needs nothing of the rollup. It costs a write and a second transaction for each proof. |
| What is recorded? | A word for each batch | A write is 22,100 gas, of a budget of 25,000. |
| | A Merkle root over the witnesses | A rollup could settle a part of a span, but every proof would pay for the tree. |
| | **One hash of all public inputs** | It says nothing of how the witnesses lie in the proof, so it serves stacked ones too. `Rollup.sol` uses the same hash. |
| Under what name? | The hash of the verifying key | A false verifier can report any key. |
| | **The verifier's address** | Verifiers that are deployed already need no change. |
| How does the relay know what is missing? | A counter for each poster | Two relays on different accounts would each pay for every proof. |
| | **It asks how many of its queued statements are recorded** | That number takes the place of the rollup's `nextBatch`, so one loop serves both contracts, with its handling of nonces, fees and reorganizations. |

## Settling a span

| the example's `settle`, for 32 batches | gas |
|---|---:|
| It reads each batch's hash from storage. Built first, in eccfd566. | 127,111 |
| **The caller lists the hashes, and a running hash checks them.** | 69,643 |

We had guessed that the reads would fit the budget of 800,000. With a quintic proof of about 677,000 they did not.
A running hash would cost `commit` one more read. So its caller repeats the last root too, and one stored word covers both.

## What an independent review found

- Anybody could void a span's proof by settling its first batch alone, since a span had to start at the first unsettled batch. A span may now start earlier.
- A false verifier could record statements, destroy itself in the same transaction, and leave its address to a true one. The recorded word is now the hash of the verifier's code, and counts only while that code is there.
  A split verifier checks its parts at every call, so that hash covers them too.

## Chained roots

Past about 350 public inputs a transaction pays EIP-7623's floor, which is 1,280 gas a word whatever the contract does. So only sending fewer words helps. `registerChain` takes each root once, and rebuilds the inputs in memory. For 512 witnesses of three inputs, that takes 1,465,900 gas in place of 2,118,780.
Its first version copied overlapping runs of words, which is right only for two inputs a witness. A test with three caught it.

## A second kind of node

The relay had run only on anvil. On Hardhat it could read nothing: it named blocks by a bare hash, which the specification allows and Hardhat refuses. It now sends EIP-1898's object.
So checking calls against the specification would not have been enough. `eth_estimateGas` gets the block's number, which every version of the specification allows.

## Waiting for cheap gas

A deadline that counts from when the relay first sees a batch would start again with each restart. It counts from the service's acknowledgement. If the service cannot be asked for that, the relay posts at once.

## Signers

The relay checks that a remote signer's signature is for the very transaction that it asked for. A signer that is set to another chain, or that changes the fees, is named, and nothing is sent.
The keystore's library reads what geth and Foundry write. ethers writes `Crypto` for `crypto`, and the error says to rename it.

## Under load

One run by the relay's author: a local cluster proved 300 batches, and five relays posted them to both contracts on anvil, with a block each second. Two pairs shared an account.
There were 11 kills, 3 pauses, 6 reorganizations, 6 emptied pools and 6 spikes of the base fee. The registry had each statement once, the rollup had all in order, and each of the registry's relays had printed every batch with its true statement.
A relay with `--max-batches 1` held its twin back by winning their nonce, so relays on one account should have the same options.
