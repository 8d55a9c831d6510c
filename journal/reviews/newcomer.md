# A newcomer's first try

A model that had not seen the project read only the README, and followed the tutorial. It then said where three changes would go, from `ARCHITECTURE.md` alone, and checked that against the code. The documents were those of 96b93dd5.
It was given built programs and npm's packages, so `cargo install`, `npm ci` and the README's two commands were not tried. It had been told the rule for new fields of stored records.

## The tutorial

The other twelve commands worked as written, and ended in `settled batches 0 to 1`. So did the first step under "Next". Compiling the circuit took 21 s on a busy machine, and the rest about as long.
A first try failed, since circom cannot follow a `node_modules` that is a symbolic link. `npm ci` makes none.

| what misled | now |
|---|---|
| "Wait until they are up" named no line, and `up` prints commands of its own, for another terminal and another circuit. | The page names the line, and says to skip them. |
| The relay is given no address. It finds the registry in a variable that an earlier `source` has set. | The page says so. |
| `--until 1` looks like a batch's number, and counts spans. | The page says so. |

## Three changes

| change | the answer | the code | result |
|---|---|---|---|
| A limit on a tenant's spans an hour | `ledger/quota.rs`, called from `ledger/spans`, with a field of `Limits` and an option in `options/policy.rs`. Or perhaps the crate `limits`, which has "so much in a period". | The first. The place is `may_plan`. `limits` needs a runtime, and forgets its counts with the process. | Right, with a doubt. |
| A new field in a receipt | `proving/receipts`, `records`, the API's value in `protocol`, and `clients/generate`. Perhaps `pay`, `payroll` and `leader/usage`. | The first four. But the signature covers the JSON, so an empty field must be left out, or every old receipt fails. The `format` test changes too. | Right files, and a missed trap. |
| A frontend for another format | A crate in `frontends/`, and one new command in `cli`. | The crate, and no command. `layout.rs`, `noir.rs` and `foreign.rs` recognise the files for six existing commands. | Half right. |

`ARCHITECTURE.md` now has all three under "Where a change goes".
Its table of the coordinator's modules also mixed three crates, even within a row, and did not say which had what. It is now one table for `state` and one for `coordinator`.
