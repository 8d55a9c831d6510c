/** Sending a batch's .wtns files, and going on from where a broken connection left them. */

import { Refused, Unreachable } from "./errors.js";
import { Files, PASSING, type Source, type Transport } from "./transport.js";
import type { JobStatus, NewUpload, Submission, UploadStatus } from "./types.js";

/** In a .wtns file, after the header and the constant 1. */
const PUBLIC_INPUTS_AT = 76 + 32;
const [FIRST_SECTION_AT, VALUES_SECTION] = [12, 2];

export async function publicInputs(source: Source, count: number): Promise<string[]> {
  const length = PUBLIC_INPUTS_AT + 32 * count;
  let start: Buffer = Buffer.alloc(0);
  for await (const block of source.read(0)) {
    start = Buffer.concat([start, block]);
    if (start.length >= length) break;
  }
  if (start.toString("latin1", 0, 4) !== "wtns" || start.length < length) {
    throw new Error(`${source.path} is not a .wtns file for this circuit`);
  }
  if (start[FIRST_SECTION_AT] === VALUES_SECTION) {
    throw new Error(`the first section of ${source.path} must be its header, and is its values`);
  }
  return Array.from({ length: count }, (_, index) => {
    const littleEndian = start.subarray(PUBLIC_INPUTS_AT + 32 * index).subarray(0, 32);
    return BigInt(`0x${littleEndian.reverse().toString("hex")}`).toString();
  });
}

export class Upload {
  #route?: string;
  #furthest = 0;

  constructor(
    private readonly transport: Transport,
    private readonly statement: NewUpload,
    private readonly sources: Source[],
    private readonly headers: object,
  ) {}

  /** Where the upload stands, or nothing if that is further than ever before. */
  async #offset(route: string): Promise<number | undefined> {
    const { offset } = await this.transport.once<UploadStatus>("GET", route);
    if (offset <= this.#furthest) return offset;
    this.#furthest = offset;
  }

  async #sendRest(route: string): Promise<Submission | undefined> {
    const offset = await this.#offset(route);
    if (offset === undefined) return;
    try {
      return await this.transport.once<Submission>("PUT", `${route}/witness`, { offset }, new Files(this.sources, offset));
    } catch (error) {
      // The time in which it moved may have used up the patience, so asking how far it came has its own.
      const isPassing = error instanceof Unreachable || (error instanceof Refused && PASSING.includes(error.code));
      if (!isPassing || (await this.transport.repeat(() => this.#offset(route))) !== undefined) throw error;
    }
  }

  /** Returns the job, or nothing if more has arrived than ever before, which earns fresh patience. */
  async goOn(): Promise<JobStatus | undefined> {
    let answer;
    if (!this.#route) {
      answer = await this.transport.once<Submission>("POST", "/v1/uploads", {}, this.statement, this.headers);
      if ("job" in answer) return answer.job;
      this.#route = `/v1/uploads/${answer.upload.id}`;
    }
    try {
      answer = await this.#sendRest(this.#route);
      if (!answer) return;
    } catch (error) {
      if (!(error instanceof Refused && error.code === "not_found")) throw error;
      // It has expired, or became a job whose acknowledgement was lost. Opening it again tells which.
      this.#route = undefined;
      throw new Unreachable(error.message);
    }
    if ("job" in answer) return answer.job;
    if (answer.upload.offset >= new Files(this.sources).length) throw new Error("the witnesses are too short for this circuit");
    throw new Unreachable("the leader lost the start of the upload");
  }
}
