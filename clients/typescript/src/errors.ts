/** Why a call fails. The package's declarations reach no type of Node's from here, so they need no @types/node. */

import type { ApiError, ErrorCode } from "./types.js";

/** The service said no. `code` is stable, and the message is not. */
export class Refused extends Error {
  readonly code: ErrorCode;
  readonly retryAfterMs?: number;
  /** With the code `deleted`, the number from which to go on. */
  readonly next?: number;

  constructor(error: ApiError) {
    super(`${error.code}: ${error.message}`);
    this.code = error.code;
    this.retryAfterMs = error.retry_after_ms ?? undefined;
    this.next = error.next ?? undefined;
  }
}

/** No answer came. The call may or may not have taken effect, and is safe to repeat. */
export class Unreachable extends Error {}
