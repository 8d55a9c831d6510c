/** What a tenant does: register a circuit, submit batches, and read their proofs. */

import { Files, type Query, Refused, Transport, Unreachable } from "./transport.js";
import type { CircuitInfo, JobStatus, ProofPage, PublishedProof, Registration } from "./types.js";
import { Upload, publicInputs } from "./upload.js";

const POLL_MS = 10_000;

export interface Options {
  /** Every coordinator's API. The default is SHARDPROOF_URL, which has commas between them. */
  urls?: string[];
  /** The default is SHARDPROOF_TOKEN. */
  token?: string;
  /** A PEM file to trust beside Node's own authorities. The default is SHARDPROOF_CA. */
  ca?: string;
  /** How long a call is repeated while the service is unreachable, has no leader or is full: 120 s. */
  patienceMs?: number;
  /** How long a coordinator may be silent before it counts as unreachable: 60 s. */
  timeoutMs?: number;
}

/** The batch failed or was skipped. `job` has the reason. */
export class NotPublished extends Error {
  constructor(readonly job: JobStatus) {
    super(`batch ${job.batch}: ${job.failure?.reason ?? job.state}`);
  }
}

export class Client {
  readonly #transport: Transport;
  readonly #poll: Query;

  constructor({
    urls = process.env.SHARDPROOF_URL?.split(",") ?? [],
    token = process.env.SHARDPROOF_TOKEN ?? "",
    ca = process.env.SHARDPROOF_CA,
    patienceMs = 120_000,
    timeoutMs = 60_000,
  }: Options = {}) {
    this.#transport = new Transport(urls, token, ca, patienceMs, timeoutMs);
    this.#poll = { wait_ms: Math.min(POLL_MS, Math.floor(timeoutMs / 2)) };
  }

  /** Any operation of /openapi.json. Returns the answer's JSON value, or else its bytes. */
  call<T = unknown>(method: string, path: string, query?: Query, body?: unknown): Promise<T> {
    return this.#transport.repeat(() => this.#transport.once(method, path, query, body));
  }

  /** Registers a .r1cs file or a generated circuit, and waits for its keys. */
  register(file: string, { chunkSize, scheme }: { chunkSize?: number; scheme?: string } = {}): Promise<CircuitInfo> {
    return this.#transport.repeat(async () => {
      const query = { chunk_size: chunkSize, scheme };
      let circuit = await this.#transport.once<Registration>("POST", "/v1/circuits", query, new Files([file]));
      while (circuit.state !== "ready") {
        circuit = await this.#transport.once<Registration>("GET", `/v1/circuits/${circuit.id}`, this.#poll).catch((error) => {
          // A new leader does not know the circuit, and needs the file again.
          throw error instanceof Refused && error.code === "not_found" ? new Unreachable(error.message) : error;
        });
      }
      return circuit;
    });
  }

  /** The file that `shardproof verify` and `shardproof contract` read. */
  verifyingKey(circuit: string): Promise<Uint8Array> {
    return this.call("GET", `/v1/circuits/${circuit}/verifying-key`);
  }

  /** Submits one or more .wtns files for one proof. Once this resolves, the job survives any crash. */
  async submit(circuit: string, batch: number, witnesses: string[], { deadlineS }: { deadlineS?: number } = {}): Promise<JobStatus> {
    const { public_inputs = 0 } = await this.call<Partial<CircuitInfo>>("GET", `/v1/circuits/${circuit}`);
    const inputs = await Promise.all(witnesses.map((path) => publicInputs(path, public_inputs)));
    const statement = { batch, circuit, public: inputs.flat(), witnesses: witnesses.length, deadline_s: deadlineS };
    const upload = new Upload(this.#transport, statement, witnesses);
    for (;;) {
      const job = await this.#transport.repeat(() => upload.goOn());
      if (job) return job;
    }
  }

  /** How the batch stands now. */
  status(batch: number): Promise<JobStatus> {
    return this.call("GET", `/v1/batches/${batch}`);
  }

  /** Waits until the batch is published. Throws `NotPublished` if it fails or is skipped. */
  async proof(batch: number): Promise<PublishedProof> {
    for (;;) {
      const job = await this.call<JobStatus>("GET", `/v1/batches/${batch}`, this.#poll);
      if (job.state === "published") return this.call("GET", `/v1/batches/${batch}/proof`);
      if (job.state === "failed" || job.state === "skipped") throw new NotPublished(job);
    }
  }

  /** Every published proof from batch `from` on, in order and once each. It never ends. */
  async *proofs(from = 0): AsyncGenerator<PublishedProof> {
    for (;;) {
      const page = await this.call<ProofPage>("GET", "/v1/proofs", { from, ...this.#poll });
      yield* page.proofs;
      from = page.next;
    }
  }

  /** Fails a job that is not proved yet. */
  cancel(batch: number): Promise<JobStatus> {
    return this.call("POST", `/v1/batches/${batch}/cancel`);
  }

  /** Runs a failed job again. */
  retry(batch: number): Promise<JobStatus> {
    return this.call("POST", `/v1/batches/${batch}/retry`);
  }

  /** Gives a batch up, so that later ones can be published. */
  skip(batch: number): Promise<JobStatus> {
    return this.call("POST", `/v1/batches/${batch}/skip`);
  }
}
