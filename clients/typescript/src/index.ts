/** A tenant's client for the Shardproof proving service. Start at `Client`. */

export { Client, NotPublished, type Options } from "./client.js";
export type { Input } from "./inputs.js";
export { Refused, Unreachable } from "./errors.js";
export type * from "./types.js";
