/** What a tenant does: register a circuit, submit batches, and read their proofs. And what a market reads. */

import { setTimeout as sleep } from "node:timers/promises";
import { Refused, Unreachable } from "./errors.js";
import { type Input, readInputs } from "./inputs.js";
import { Files, JsonText, PAUSE_MS, Source, Transport, fewAtOnce } from "./transport.js";
import type { CellStatus, CircuitInfo, Deleted, Generation, JobStatus, NumberedReceipt, OpenUpload, ProofPage, PublishedProof, Registration, SpanMode, SpanRange, Spanning, Usage, VerdictSummary } from "./types.js";
import { Upload, publicInputs } from "./upload.js";

const POLL_MS = 10_000;
/** A leader that falls takes an unfinished registration with it. */
const MAX_SENDS = 20;

export type Query = Record<string, string | number | boolean | undefined>;

export interface Series {
  /** Take the tenant's spans in place of its batches. Numbers are then those of spans. */
  spans?: boolean;
}

export interface Options {
  /** Every coordinator's API. The default is SHARDPROOF_URL, which has commas between them. */
  urls?: string[];
  /** The default is SHARDPROOF_TOKEN. */
  token?: string;
  /** A PEM file to trust beside Node's own authorities. The default is SHARDPROOF_CA. */
  ca?: string;
  /** How long a call is repeated while the service is unreachable, has no leader or is full: 120 s. */
  patienceMs?: number;
  /** How long a coordinator may be silent before it counts as unreachable: 60 s. If it still leads, a write gets twice as long, up to five times. */
  timeoutMs?: number;
  /**
   * The generation that calls name. The default is the one that the client finds at its first change, and then each that it begins.
   * So if another client rewinds, this one is refused as `forked` for the batches that were withdrawn.
   */
  generation?: number;
}

/** The batch failed, was skipped, or has another statement now. `job` is how it stands. */
export class NotPublished extends Error {
  constructor(
    readonly job: JobStatus,
    reason = job.failure?.reason ?? (job.state === "spanned" ? `spanned, so its proof is that of span ${job.span}` : job.state),
  ) {
    super(`${job.tenant?.endsWith(".spans") ? "span" : "batch"} ${job.batch}: ${reason}`);
  }
}

export class Client {
  readonly #transport: Transport;
  readonly #poll: Query;
  /** For batches, and for spans. */
  readonly #histories = new Map<boolean, string | undefined>();
  /** A rewind puts another object here, so calls that have begun keep theirs. */
  #known: { number?: Promise<number> };

  constructor({
    urls = process.env.SHARDPROOF_URL?.split(",") ?? [],
    token = process.env.SHARDPROOF_TOKEN ?? "",
    ca = process.env.SHARDPROOF_CA,
    patienceMs = 120_000,
    timeoutMs = 60_000,
    generation,
  }: Options = {}) {
    this.#transport = new Transport(urls, token, ca, patienceMs, timeoutMs);
    this.#known = generation === undefined ? {} : { number: Promise.resolve(generation) };
    this.#poll = { wait_ms: Math.min(POLL_MS, Math.floor(timeoutMs / 2)) };
  }

  /** Any operation of /openapi.json. Returns the answer's JSON value, or else its bytes. */
  async call<T = unknown>(method: string, path: string, query?: Query, body?: unknown): Promise<T> {
    const changesBatch = method !== "GET" && /^\/v1\/(batches\/|spans\/|uploads|delete)/.test(path);
    return this.#call(method, path, query, body, changesBatch ? await this.#naming() : {});
  }

  #call<T>(method: string, path: string, query: Query | undefined, body: unknown, headers: object): Promise<T> {
    return this.#transport.repeat(() => this.#transport.once(method, path, query, body, headers));
  }

  /**
   * Registers a .r1cs file or a generated circuit, and waits for its keys. `submitInputs` needs a `calculator`, the .wasm file of `circom --wasm`.
   * `witnesses` is the most that a batch will have, up to 4,096. They are then stacked, which saves CPU and gas.
   * Up to `width` of them share a slot. A proof that is so wide takes less CPU and more gas, which suits spans.
   */
  async register(
    file: string,
    { chunkSize, scheme, calculator, witnesses, width }: { chunkSize?: number; scheme?: string; calculator?: string; witnesses?: number; width?: number } = {},
  ): Promise<CircuitInfo> {
    const body = new Files([await Source.open(file)]);
    const wasm = calculator && new Files([await Source.open(calculator)]);
    const send = () => this.call<Registration>("POST", "/v1/circuits", { chunk_size: chunkSize, scheme, witnesses, width }, body);
    const isAsAsked = (info: CircuitInfo) => (!scheme || scheme === info.scheme) && (!chunkSize || chunkSize === 2 ** info.log_chunk);
    let [circuit, sends] = [await send(), 1];
    while (circuit.state !== "ready") {
      const now = await this.call<Registration>("GET", `/v1/circuits/${circuit.id}`, this.#poll).catch((error) => {
        // A new leader does not know the circuit, and needs the file again.
        if (!(error instanceof Refused && error.code === "not_found") || sends === MAX_SENDS) throw error;
      });
      // It may have been another caller's registration. The answer to a send is for our options.
      if (now && (now.state !== "ready" || isAsAsked(now))) {
        circuit = now;
        continue;
      }
      if (sends === MAX_SENDS) throw new Unreachable(`the circuit was sent ${sends} times, and is not registered`);
      await sleep(PAUSE_MS * sends++);
      circuit = await send();
    }
    if (wasm) await this.#set("PUT", `/v1/circuits/${circuit.id}/calculator`, wasm);
    return circuit;
  }

  /** Those that are registered, and not retired. */
  circuits(): Promise<CircuitInfo[]> {
    return this.call("GET", "/v1/circuits");
  }

  /**
   * Frees a circuit's place, proving keys and calculator, and returns the circuits that are left.
   * Its verifying key and proofs stay, and registering its file again gives the same keys.
   */
  retire(circuit: string): Promise<CircuitInfo[]> {
    return this.#set("DELETE", `/v1/circuits/${circuit}`);
  }

  /** The file that `shardproof verify` and `shardproof contract` read. */
  verifyingKey(circuit: string): Promise<Uint8Array> {
    return this.call("GET", `/v1/circuits/${circuit}/verifying-key`);
  }

  /** Submits one or more .wtns files for one proof. Once this resolves, the job survives any crash. */
  async submit(circuit: string, batch: number, witnesses: string[], { deadlineS }: { deadlineS?: number } = {}): Promise<JobStatus> {
    const [known, sources] = [this.#known, await Source.openAll(witnesses)];
    const headers = await this.#naming(known);
    let info = await this.call<Registration>("GET", `/v1/circuits/${circuit}`);
    while (info.state !== "ready") info = await this.call<Registration>("GET", `/v1/circuits/${circuit}`, this.#poll);
    const { public_inputs } = info;
    const inputs = await fewAtOnce(sources, (source) => publicInputs(source, public_inputs));
    const statement = { batch, circuit, public: inputs.flat(), witnesses: witnesses.length, deadline_s: deadlineS };
    const upload = new Upload(this.#transport, statement, sources, headers);
    for (;;) {
      const job = await this.#transport.repeat(() => upload.goOn());
      if (job) return job;
    }
  }

  /**
   * Like `submit`, but the service calculates the witnesses.
   * With `public`, the public values that the inputs must give in turn, the job fails if they give any others.
   */
  async submitInputs(
    circuit: string,
    batch: number,
    inputs: Input[],
    { deadlineS, public: stated }: { deadlineS?: number; public?: (string | bigint)[] } = {},
  ): Promise<JobStatus> {
    const [known, signals] = [this.#known, `[${await readInputs(inputs)}]`];
    const [call, body] = stated ? ["stated-inputs", `{"public":${JSON.stringify(stated.map(String))},"inputs":${signals}}`] : ["inputs", signals];
    return this.#call("PUT", `/v1/batches/${batch}/${call}`, { circuit, deadline_s: deadlineS }, new JsonText(body), await this.#naming(known));
  }

  /** The uploads that were neither submitted nor deleted. They count against the limits until they expire. */
  openUploads(): Promise<OpenUpload[]> {
    return this.call("GET", "/v1/uploads");
  }

  /** Deletes an open upload, and its slices. No job is touched. */
  async deleteUpload(upload: string): Promise<void> {
    await this.call("DELETE", `/v1/uploads/${upload}`);
  }

  /** How the batch stands now. That of a span has its `batches`. */
  status(batch: number, { spans }: Series = {}): Promise<JobStatus> {
    return this.call("GET", `/v1/batches/${batch}`, { spans });
  }

  /**
   * Waits until the batch is published. Throws `NotPublished` if it fails, is skipped, or is proved only in a span.
   * Given the job that `submit` returned, it also throws that if the batch has since been given another statement.
   * It waits for a span that has yet to be asked for, unless spans are off.
   */
  async proof(wanted: number | JobStatus, { spans }: Series = {}): Promise<PublishedProof> {
    const { batch, statement } = typeof wanted === "number" ? { batch: wanted, statement: undefined } : wanted;
    if (typeof wanted !== "number" && wanted.tenant?.endsWith(".spans")) spans = true;
    let proof: PublishedProof | undefined;
    for (;;) {
      const job = await this.call<JobStatus>("GET", `/v1/batches/${batch}`, { spans, ...this.#poll }).catch(async (error) => {
        if (!(spans && error instanceof Refused && error.code === "not_found") || (await this.spanning()).mode === "off") throw error;
        await sleep(PAUSE_MS);
      });
      if (!job) continue;
      if (statement && (job.statement ?? statement) !== statement) {
        throw new NotPublished(job, "it has since been given another statement");
      }
      if (job.state === "published") {
        // The service may be restored between two calls, so the status is read after the proof too.
        if (proof) return proof;
        proof = await this.call<PublishedProof>("GET", `/v1/batches/${batch}/proof`, { spans });
        if (!statement) return proof;
      } else if (!["queued", "proving", "proved"].includes(job.state)) {
        throw new NotPublished(job);
      }
    }
  }

  /**
   * Every published proof from batch `from` on, in order and once each. It never ends.
   * It throws `Refused` with the code `forked` after a restore or a rewind, since those numbers may be used again.
   * It does so too if that came since this client last read proofs. The call after that starts afresh.
   * If `from` is deleted, the code is `deleted`, and the error's `next` says where to go on.
   */
  async *proofs(from = 0, { spans }: Series = {}): AsyncGenerator<PublishedProof> {
    let history = this.#histories.get(Boolean(spans));
    for (;;) {
      const page = await this.call<ProofPage>("GET", "/v1/proofs", { from, spans, ...this.#poll });
      this.#histories.set(Boolean(spans), page.history ?? history);
      if (page.history && page.history !== (history ??= page.history)) {
        throw new Refused({ code: "forked", message: "the service was restored or the tenant has rewound, so batch numbers may be used again" });
      }
      yield* page.proofs;
      from = page.next;
    }
  }

  /**
   * Every cell's receipts so far. It leaves out those up to the last that `after` has of each cell.
   * It throws `Refused` with the code `forked` if that one is no longer in its feed, as after a restore.
   */
  receipts(after: NumberedReceipt[] = []): AsyncGenerator<NumberedReceipt> {
    const last = new Map(after.map((entry) => [entry.receipt.receipt.cell ?? 0, entry]));
    return this.#feeds("receipts", last, (entry) => ({ from: entry.number + 1, after: entry.receipt.digest }));
  }

  /** Every cell's verdicts so far. It leaves out those up to the last that `after` has of each cell. */
  verdicts(after: VerdictSummary[] = []): AsyncGenerator<VerdictSummary> {
    const last = new Map(after.map((entry) => [entry.cell ?? 0, entry]));
    return this.#feeds("verdicts", last, (entry) => ({ from: entry.number + 1 }));
  }

  async *#feeds<T>(name: string, last: Map<number, T>, cursor: (entry: T) => Query): AsyncGenerator<T> {
    const cells = await this.call<CellStatus[]>("GET", "/v1/cells").catch((error) => {
      // A market upgrades first, so the service may be from before cells.
      if (!(error instanceof Refused && error.code === "not_found")) throw error;
      return [{ cell: 0 }];
    });
    for (const { cell } of cells) {
      const named = cells.length > 1 ? { cell } : {};
      let entry = last.get(cell);
      do {
        const page = await this.call<T[]>("GET", `/v1/${name}`, { ...named, ...(entry ? cursor(entry) : {}) });
        entry = page.at(-1);
        yield* page;
      } while (entry);
    }
  }

  /** Fails a job that is not proved yet. */
  cancel(batch: number): Promise<JobStatus> {
    return this.#steer(batch, "cancel");
  }

  /** Runs a failed job again, with `deadlineS` in place of the deadline that it had. */
  retry(batch: number, { deadlineS }: { deadlineS?: number } = {}): Promise<JobStatus> {
    return this.#steer(batch, "retry", { deadline_s: deadlineS });
  }

  /** Gives a batch up, so that later ones can be published. */
  skip(batch: number): Promise<JobStatus> {
    return this.#steer(batch, "skip");
  }

  /** Makes this the first batch of a tenant that has none. If it is the first already, nothing changes. */
  start(batch: number): Promise<Generation> {
    return this.#begin("start", batch);
  }

  /** Withdraws every batch from this one on, proved or not, and every span that reaches it. */
  rewind(batch: number): Promise<Generation> {
    return this.#begin("rewind", batch);
  }

  /** The tenant's present generation. Asking does not move this client into it. */
  generation(): Promise<Generation> {
    return this.call("GET", "/v1/generation");
  }

  /** All of them, the oldest first. */
  generations(): Promise<Generation[]> {
    return this.call("GET", "/v1/generations");
  }

  /** The proof that this number had in that generation, even if it has been withdrawn. */
  proofIn(generation: number, batch: number, { spans }: Series = {}): Promise<PublishedProof> {
    return this.call("GET", `/v1/batches/${batch}/proof`, { generation, spans });
  }

  /** Says whether batches are kept for spans: `both` also gives each its own proof, and `only` does not. `from` is the first, if spans were off. */
  setSpans(mode: SpanMode, { from }: { from?: number } = {}): Promise<Spanning> {
    return this.#set("PUT", "/v1/spans", { mode, from });
  }

  /** How far spans have come. `next` has the batches that span `next_span` can have. */
  spanning(): Promise<Spanning> {
    return this.call("GET", "/v1/spans");
  }

  /** Has these batches proved as that span. They must start where `spanning().next` does. It is safe to repeat. */
  submitSpan(span: number, { first, last }: SpanRange): Promise<Spanning> {
    return this.call("PUT", `/v1/spans/${span}`, {}, { first, last });
  }

  /** Deletes the batches before this one for good, with their proofs and spans. A span that reaches it stays whole. */
  deleteBefore(batch: number): Promise<Deleted> {
    return this.call("POST", "/v1/delete", {}, { before: batch });
  }

  /** How much of the tenant's past is deleted. */
  deleted(): Promise<Deleted> {
    return this.call("GET", "/v1/deleted");
  }

  /** What the tenant has used on the days from `from` and before `until`, each as 2027-01-31 in UTC. An operator gets each tenant's. */
  usage({ from, until, tenant }: { from?: string; until?: string; tenant?: string } = {}): Promise<Usage[]> {
    return this.call("GET", "/v1/usage", { from, until, tenant });
  }

  async #begin(verb: string, batch: number): Promise<Generation> {
    const begun = await this.call<Generation>("POST", `/v1/${verb}`, {}, { batch, after: await this.#named() });
    // A later rewind may have been answered first.
    this.#known = { number: this.#named().then((number) => Math.max(number, begun.number)) };
    return begun;
  }

  /** A call takes `known` as it begins, and names that generation in all its tries. */
  #named(known = this.#known): Promise<number> {
    return (known.number ??= this.generation().then(
      (present) => present.number,
      (error) => {
        // The way back from an upgrade leads to a service from before generations.
        if (error instanceof Refused && error.code === "not_found") return 0;
        known.number = undefined;
        throw error;
      },
    ));
  }

  async #naming(known = this.#known): Promise<object> {
    return { "shardproof-generation": String(await this.#named(known)) };
  }

  /** Changes a setting. Each try names its moment, so that one which arrives late does nothing. */
  #set<T>(method: string, path: string, body?: unknown): Promise<T> {
    return this.#transport.repeat(async () => {
      const seen = await this.#transport.once<Buffer>("GET", "/v1/seen");
      return this.#transport.once<T>(method, path, {}, body, { "shardproof-seen": seen.toString() });
    });
  }

  /** A try that was given up may still arrive, after later calls. So each names the job that it means. */
  async #steer(batch: number, verb: string, query: Query = {}): Promise<JobStatus> {
    const named = await this.#naming();
    const seen = await this.call<Buffer>("GET", `/v1/batches/${batch}/seen`);
    return this.#call("POST", `/v1/batches/${batch}/${verb}`, query, undefined, { ...named, "shardproof-seen": seen.toString() });
  }
}
