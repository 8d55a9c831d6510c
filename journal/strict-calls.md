# Calls, versions and keys: refusing instead of guessing

Three faults had one cause: the program was given something that it did not understand, and went on.

## Parameters

On b28f2c6, `POST /v1/batches/7/skip?tenant=g` skipped the caller's own batch 7.

`deny_unknown_fields` on each query type would not do. A handler reads one query string through up to three types, and
`skip` reads it through none. So one layer takes what each operation accepts from the OpenAPI document, which is made from the
handlers' own annotations, and a new route is strict without anybody asking. The same search found two more ways to be
ignored: a body on a call that takes none, and `?tenant=g&tenant=g`, which failed to parse and was read as no tenant.
JSON bodies go through `serde_ignored`, because the attribute was on two outer types and on none inside them.

Two tests of access sent `?tenant=` or a body with every call, and so had relied on the fault.

## Versions

A worker that computes an older function signs a wrong answer, and would be convicted. So the version is checked
before the login, and again by the worker in the welcome, since an old coordinator checks nothing. The refusal's gRPC code is
`ABORTED`: b28f2c6's worker logs it and waits two seconds. It redials every 100 ms on `FAILED_PRECONDITION`, which would be the usual choice.

The API has a number of its own, so that a change for workers does not make every tenant upgrade. A caller that sends none is
served. That leaves one hole: b28f2c6's client sends none, and slices witnesses. It works today. When the format of a slice changes,
the `CutKey` must change so that this client cannot decode it, or it will fail its own jobs.

Tried by hand with b28f2c6 on each side: both workers, and the new client, named the side to upgrade, and there was no verdict.

## Keys

`identity` made a key at any path, and printed its address. So did `--receipt-key`, where a typing error changed who signs
receipts; a coordinator of a group with no such flag; and a worker whose ticket named another key. A key is now made only
when asked for, or where nobody else can know it yet. Coordinators that are given different keys are still not noticed,
until `tally` refuses their receipts.
