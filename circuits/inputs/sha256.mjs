import { createHash } from "node:crypto";
import { toInteger } from "./draws.mjs";

export const main = (size) => `{ public [digest] } = Preimage(${size})`;

export async function* inputs(size, draws) {
  for (;;) {
    const message = draws.bytes(64 * size - 9);
    const digest = createHash("sha256").update(message).digest();
    yield { digest: [digest.subarray(0, 16), digest.subarray(16)].map(toInteger), message: [...message] };
  }
}
