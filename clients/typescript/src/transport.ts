/** One call to a coordinator, and repeating it until the leader answers. */

import { createHash } from "node:crypto";
import { type BigIntStats, readFileSync, statSync } from "node:fs";
import { open, stat } from "node:fs/promises";
import http from "node:http";
import https from "node:https";
import { buffer } from "node:stream/consumers";
import { pipeline } from "node:stream/promises";
import { setTimeout as sleep } from "node:timers/promises";
import { type TLSSocket, createSecureContext, rootCertificates } from "node:tls";
import type { Query } from "./client.js";
import { Refused, Unreachable } from "./errors.js";

export const PAUSE_MS = 200;
const PROBE_MS = 10000;
const PROBE_EVERY_MS = 2000;
const BLOCK_BYTES = 1 << 20;
/** So many times a write gets twice as long, and uses up no patience. */
const MAX_OVERRUNS = 5;
export const PASSING = ["not_leader", "unavailable", "queue_full"];

/** A leader that is alive needs longer for a write. */
class Overrun extends Unreachable {}

class Silent extends Error {}

/** A coordinator's certificate is not to be trusted. */
class Untrusted extends Error {}

/** A file cannot be sent, and another try would not help. */
class BadFile extends Error {}

/**
 * A file as it was when a call began. What is read once it has changed may be part of another, and is never sent.
 *
 * A write through a mapping changes none of its times. So each block is hashed first, and compared when it is read
 * again. If all agree, the file held just that between the two passes.
 */
export class Source {
  readonly #stat: BigIntStats;
  readonly #digests: string[] = [];
  readonly size: number;

  private constructor(readonly path: string) {
    this.#stat = statSync(path, { bigint: true });
    this.size = Number(this.#stat.size);
  }

  static async open(path: string): Promise<Source> {
    return new Source(path).#hashed();
  }

  /** Hashing takes a while, so the times of all are noted first. */
  static async openAll(paths: string[]): Promise<Source[]> {
    const sources = paths.map((path) => new Source(path));
    return fewAtOnce(sources, (source) => source.#hashed());
  }

  async #hashed(): Promise<Source> {
    for await (const block of this.#blocks(0)) this.#digests.push(digest(block));
    return this;
  }

  async *read(start: number): AsyncGenerator<Buffer> {
    if (start >= this.size) return;
    let [number, skip] = [Math.floor(start / BLOCK_BYTES), start % BLOCK_BYTES];
    for await (const block of this.#blocks(number)) {
      if (digest(block) !== this.#digests[number++]) throw new BadFile(`${this.path} changed while it was sent`);
      yield block.subarray(skip);
      skip = 0;
    }
  }

  async *#blocks(first: number): AsyncGenerator<Buffer> {
    const file = await open(this.path).catch((error) => Promise.reject(new BadFile(error.message)));
    try {
      for (let start = first * BLOCK_BYTES; start < this.size; start += BLOCK_BYTES) {
        const block = Buffer.allocUnsafe(Math.min(BLOCK_BYTES, this.size - start));
        let [filled, bytesRead] = [0, 1];
        while (filled < block.length && bytesRead > 0) {
          ({ bytesRead } = await file.read(block, filled, block.length - filled, start + filled));
          filled += bytesRead;
        }
        const [now, was] = [await file.stat({ bigint: true }), this.#stat];
        // `cp -p` puts the time of writing back, and not that of change. Moving the file alters the latter
        // too, and does no harm, so it counts only while the file has its name.
        const named = await stat(this.path, { bigint: true }).catch(() => undefined);
        const isTouched = named?.ino === was.ino && named.ctimeNs !== was.ctimeNs;
        if (bytesRead === 0 || isTouched || now.ino !== was.ino || now.size !== was.size || now.mtimeNs !== was.mtimeNs) {
          throw new BadFile(`${this.path} changed while it was sent`);
        }
        yield block;
      }
    } finally {
      await file.close();
    }
  }
}

/** A batch may have thousands of files, and each takes a descriptor and a block while it is read. */
export async function fewAtOnce<T>(sources: Source[], read: (source: Source) => Promise<T>): Promise<T[]> {
  const [results, next]: [T[], IterableIterator<[number, Source]>] = [[], sources.entries()];
  const reader = async () => {
    for (const [at, source] of next) results[at] = await read(source);
  };
  await Promise.all(Array.from({ length: 16 }, reader));
  return results;
}

/** A body of files laid end to end, from some offset on. A witness can be a gigabyte, so it is streamed. */
export class Files {
  constructor(
    private readonly sources: Source[],
    private readonly offset = 0,
  ) {}

  get length(): number {
    return Math.max(0, this.sources.reduce((sum, source) => sum + source.size, 0) - this.offset);
  }

  async *[Symbol.asyncIterator](): AsyncGenerator<Uint8Array> {
    let skip = this.offset;
    for (const source of this.sources) {
      yield* source.read(skip);
      skip -= Math.min(skip, source.size);
    }
  }
}

/** A body that is JSON already. */
export class JsonText {
  constructor(readonly text: string) {}
}

export class Transport {
  readonly #urls: string[];
  readonly #token: string;
  readonly #tls: object;
  #current = 0;
  readonly #overruns = new Map<string, number>();
  /** A probe can queue behind the call's own bytes, so a call is cut only once at each coordinator. */
  readonly #cut = new Set<string>();
  /** Shown with each call, so that a service whose stores have gone back learns of it. Each cell has its own. */
  readonly #marks = new Map<string, string>();
  /** The first that has answered. Each call names it, and any other refuses the call. */
  #service = "";

  constructor(
    urls: string[],
    token: string,
    ca: string | undefined,
    private readonly patienceMs: number,
    private readonly timeoutMs: number,
  ) {
    if (urls.length === 0 || !urls.every((url) => /^https?:\/\//.test(url))) {
      throw new Error("give each coordinator's address, such as https://host:7400, or set SHARDPROOF_URL");
    }
    if (urls.some((url) => url.includes("@"))) throw new Error("an address takes no user or password; give a token");
    if (!token) throw new Error("give a token, or set SHARDPROOF_TOKEN");
    if (/[^!-~]/.test(token)) throw new Error("the token has a space or a control character in it");
    this.#urls = urls.map((url) => url.replace(/\/$/, ""));
    this.#token = token;
    this.#tls = ca ? { secureContext: createSecureContext({ ca: [...rootCertificates, readFileSync(ca)] }) } : {};
  }

  /** Only the leader answers, so after an outage the next coordinator is tried. */
  async repeat<T>(attempt: () => Promise<T>): Promise<T> {
    let giveUp;
    const doubted = new Set<number>();
    for (;;) {
      const tried = this.#current;
      let pause = PAUSE_MS;
      try {
        return await attempt();
      } catch (error) {
        if (error instanceof Overrun) {
          giveUp = undefined;
          continue;
        }
        const refusal = error instanceof Refused ? error : undefined;
        const isElsewhere = refusal?.code === "wrong_service";
        if (error instanceof Untrusted || refusal?.code === "unauthenticated") {
          // A standby's tokens or certificate may be out of date.
          if (doubted.add(tried).size === this.#urls.length || (refusal && (await this.#leads(tried)))) throw error;
        } else if (!(error instanceof Unreachable || isElsewhere || PASSING.includes(refusal?.code ?? ""))) {
          throw error;
        }
        if (refusal?.code === "queue_full") {
          pause = Math.max(pause, refusal.retryAfterMs ?? 0);
        } else if (this.#current === tried) {
          // Calls that fail together move on by one coordinator, and not by one each.
          this.#current = (tried + 1) % this.#urls.length;
        }
        giveUp ??= performance.now() + this.patienceMs;
        if (isElsewhere || performance.now() + pause > giveUp) throw error;
      }
      await sleep(pause);
    }
  }

  /** Returns the answer's JSON value, or else its bytes. `body` is `Files` or a JSON value. */
  once<T>(method: string, path: string, query: Query = {}, body?: unknown, more?: object): Promise<T> {
    return this.#onceAt(this.#current, method, path, query, body, more);
  }

  #leads(index: number): Promise<boolean> {
    return this.#onceAt(index, "GET", "/readyz", {}).then(Boolean, () => false);
  }

  /** A call may honestly take minutes. So it is ended from the side, once its coordinator answers no probe. */
  async #watch(index: number, call: string, request: http.ClientRequest): Promise<void> {
    for (;;) {
      await sleep(PROBE_EVERY_MS, undefined, { ref: false });
      if (request.destroyed) return;
      await this.#onceAt(index, "GET", "/readyz", {}).catch((error) => {
        if (!(error.cause instanceof Silent) || request.destroyed) return;
        this.#cut.add(call);
        request.destroy(new Error("it stopped answering"));
      });
    }
  }

  async #onceAt<T>(index: number, method: string, path: string, query: Query, body?: unknown, more?: object): Promise<T> {
    const url = new URL(this.#urls[index] + path);
    for (const [name, value] of Object.entries(query)) {
      if (value !== undefined) url.searchParams.set(name, String(value));
    }
    const text = () => (body instanceof JsonText ? body.text : JSON.stringify(body));
    const json = Buffer.from(body instanceof Files || body === undefined ? "" : text());
    const [type, length] = body instanceof Files ? ["octet-stream", body.length] : ["json", json.length];
    const described = body === undefined ? {} : { "content-type": `application/${type}`, "content-length": length };
    const cell = url.searchParams.get("cell") ?? "0";
    const known = () => this.#marks.get(cell) ?? "";
    const remembered = { "shardproof-mark": known(), "shardproof-service": this.#service };
    const headers = { authorization: `Bearer ${this.#token}`, ...remembered, ...described, ...more };
    const overruns = method === "GET" ? 0 : (this.#overruns.get(path) ?? 0);
    const timeout = path === "/readyz" ? Math.min(this.timeoutMs, PROBE_MS) : this.timeoutMs * 2 ** overruns;
    // With no agent, each call has its own connection, and so no other client's trust.
    const options = { method, headers, timeout, agent: false, ...this.#tls };
    const request = (url.protocol === "https:" ? https : http).request(url, options);
    const call = this.#urls[index] + path;
    if (this.#urls.length > 1 && path !== "/readyz" && !this.#cut.has(call)) void this.#watch(index, call, request);

    let response, content;
    try {
      response = await new Promise<http.IncomingMessage>((resolve, reject) => {
        request.on("response", resolve).on("error", reject);
        request.on("timeout", () => request.destroy(new Silent("it is silent")));
        // The request would report a file's error as a broken connection, so that is passed on first.
        const content = async function* () {
          try {
            yield* body instanceof Files ? body : [json];
          } catch (error) {
            reject(error);
            throw error;
          }
        };
        pipeline(content, request).catch(reject);
      });
      content = await buffer(response);
    } catch (cause) {
      if (cause instanceof BadFile) throw cause;
      const reason = `${url.host}: ${(cause as Error).message}`;
      if ((request.socket as TLSSocket | null)?.authorizationError) {
        throw new Untrusted(`${reason}; check \`ca\` or SHARDPROOF_CA`, { cause });
      }
      if (cause instanceof Silent && method !== "GET" && overruns < MAX_OVERRUNS && (await this.#leads(index))) {
        this.#overruns.set(path, overruns + 1);
        throw new Overrun(reason, { cause });
      }
      throw new Unreachable(reason, { cause });
    } finally {
      // A refusal can come before the whole body is sent.
      request.destroy();
    }

    const status = response.statusCode!;
    // Every answer of the service names its version. Any other is a proxy's own, and says nothing of the call.
    if (!("shardproof-version" in response.headers)) {
      throw new Unreachable(`${url.host}: a proxy said ${status}, with no Shardproof-Version; is that the address of the API?`);
    }
    this.#cut.delete(call);
    if (method !== "GET") this.#overruns.delete(path);
    const service = response.headers["shardproof-service"];
    // A call that began before the first answer came has named none.
    if (typeof service === "string" && service !== (this.#service ||= service)) {
      const message = `${url.host} is service ${service}, but this client has been using service ${this.#service}`;
      throw new Refused({ code: "wrong_service", message });
    }
    const mark = response.headers["shardproof-mark"];
    if (typeof mark === "string" && (mark > known() || !known().startsWith(mark.slice(0, 16)))) this.#marks.set(cell, mark);
    const isJson = response.headers["content-type"]?.startsWith("application/json");
    const answer = isJson ? parse(content) : content;
    if (status === 200) {
      // Without a length its end is that of the connection, which a broken one has too.
      const coding = response.headers["transfer-encoding"];
      const isFramed = coding === undefined ? "content-length" in response.headers : /chunked$/i.test(coding);
      // The start of a number is JSON too.
      const isWhole = isFramed ? answer !== undefined : isJson && answer instanceof Object;
      if (!isWhole) throw new Unreachable(`${url.host}: the answer may be cut off`);
      return answer;
    }
    if (answer?.code === "wrong_service") answer.message = `${url.host}: ${answer.message}`;
    if (answer?.code && answer.message) throw new Refused(answer);
    throw new Unreachable(`${url.host}: the reason for ${status} cannot be read`);
  }
}

function digest(block: Buffer): string {
  return createHash("sha256").update(block).digest("base64");
}

function parse(content: Buffer) {
  try {
    return JSON.parse(content.toString());
  } catch {
    return undefined;
  }
}
