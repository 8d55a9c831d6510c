// The account that deploys and posts.

import { JsonRpcProvider, Wallet } from "ethers";

/** The account of PRIVATE_KEY on the node at RPC_URL, or else the node's own first, as anvil has. */
export async function account() {
  const { RPC_URL = "http://127.0.0.1:8545", PRIVATE_KEY } = process.env;
  // Without this, ethers answers from a cache and may miss a block that was just mined.
  const node = new JsonRpcProvider(RPC_URL, undefined, { cacheTimeout: -1 });
  node.pollingInterval = 250;
  return PRIVATE_KEY ? new Wallet(PRIVATE_KEY, node) : node.getSigner();
}
