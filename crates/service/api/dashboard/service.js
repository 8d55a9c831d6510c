// Reads the API of whichever coordinator leads.

const TIMEOUT_MS = 5000;
const EVIDENCE_TIMEOUT_MS = 600e3;

/** The token is missing, unknown, or not an operator's. */
export class Unauthorized extends Error {}

// The token and the addresses that it may be sent to are only ever replaced together, so that a
// link cannot direct a token that is already here to a stranger.
let access = JSON.parse(sessionStorage.getItem("access")) ?? { token: "", urls: [location.origin] };

export function signIn(token, others = []) {
  access = { token, urls: [...new Set([location.origin, ...others])] };
  sessionStorage.setItem("access", JSON.stringify(access));
}

/** Takes #token=…&also=URL out of the address bar, where it would be seen and bookmarked. */
export function signInByAddress() {
  const given = new URLSearchParams(location.hash.slice(1));
  if (given.has("token")) signIn(given.get("token"), given.getAll("also"));
  history.replaceState(null, "", location.pathname);
}

/** The coordinator that answered last. */
export const leader = () => access.urls[0];

async function call(path, timeout) {
  if (!access.token) throw new Unauthorized("This page needs an operator's token.");
  const headers = { Authorization: `Bearer ${access.token}` };
  const untried = [...access.urls];
  const tried = new Set();
  const refusals = [];
  while (untried.length) {
    const url = untried.shift();
    if (tried.has(url)) continue;
    tried.add(url);
    const signal = AbortSignal.timeout(timeout);
    const response = await fetch(url + path, { headers, signal }).catch(() => null);
    if (response?.ok) {
      access.urls = [...new Set([url, ...access.urls])];
      return response;
    }
    const refusal = await response?.json().catch(() => null);
    if (!refusal) continue;
    if (refusal.leader) untried.unshift(refusal.leader.replace(/\/$/, ""));
    refusals.push(refusal);
  }
  // One coordinator's tenants file may be behind the others'.
  const trouble = refusals.findLast(({ code }) => !["unauthenticated", "forbidden"].includes(code));
  if (refusals.length && !trouble) throw new Unauthorized("That is not an operator's token.");
  const { message, code } = refusals.find(({ code }) => code === "not_found") ?? trouble ?? {};
  throw new Error(message ?? "no coordinator answers", { cause: code });
}

export const read = async (path) => (await call(path, TIMEOUT_MS)).json();
export const evidence = async (digest) => (await call(`/v1/evidence/${digest}`, EVIDENCE_TIMEOUT_MS)).blob();
