# A type says how durable an answer is

## The problem

A record becomes durable twice: in the metadata store, and then in a mark. Whatever a client or a worker is told must have had both. Each caller of the leader made the second wait by hand, and a review counted 34 such places in 11 files.
Three bugs were one wait too few: [a job](bugs/shown-without-a-mark.md), [a ban](bugs/ban-shown-before-its-mark.md) and [a span](bugs/span-shown-before-its-mark.md). In each, the code that forgot looked just like code that need not wait.

## The options

We chose by reading, and measured none.

| option | why not |
|---|---|
| Every call waits for a mark of all commits. | A full bucket would refuse every read, and a tenant could not cancel the jobs that fill it. Once marks [trail the barriers](barrier-waits-for-etcd.md), each poll of a status would also force a mark. |
| Each type of answer names its records, through a trait. | A refusal shows something too, and has no such type. `not_found` for a batch rests on records that only the question names. |
| The core notes each record that a call reads. | The ledger reads its own maps, and not records. Every accessor would need a key. |
| **A call gives a `Committed<T>`, whose holder must say what it rests on.** | Chosen. |

## The design

`Leader::call` gives a `Committed<T>`, whose fields are private. It opens as a `Marked<T>` in one of these ways, or is taken as it is with `provisional`.

| for | it waits for |
|---|---|
| a change | a mark of every commit so far |
| a read | a mark of the records that it names |
| a list | the same, and leaves out what the bucket refuses |
| the operator's counts and timelines | nothing, and leaves out what no mark holds |

So a new call does not compile until its author has chosen, and `grep provisional` lists every call's answer that the loss of the metadata store can take back. No call's behaviour changed.

## What it does not do

- The type forces a choice, and cannot tell whether the keys that are named are the right ones. The simulator's disasters check that.
- `Leader::peek` still gives a plain value, for the leader's own use.
- Deletions, the archive and the notices between cells still wait through the term itself. They run during a cold start's hearing, when no answer may leave.
