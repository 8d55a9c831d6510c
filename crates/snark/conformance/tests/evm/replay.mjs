// Sends the transactions of a JSON file to a new anvil, from the zero address, and prints the gas of each.

import { spawn } from "node:child_process";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { createInterface } from "node:readline";
import { fileURLToPath } from "node:url";
import { JsonRpcProvider, ZeroAddress } from "ethers";

const program = fileURLToPath(new URL("../../../../../node_modules/.bin/anvil", import.meta.url));
const flags = ["--port", "0", "--chain-id", "1", "--auto-impersonate", "--gas-price", "0", "--base-fee", "0"];
const anvil = spawn(program, flags, { stdio: ["ignore", "pipe", "inherit"], detached: true });
try {
  let address = "";
  for await (const line of createInterface(anvil.stdout)) {
    address = line.match(/Listening on (.*)/)?.[1] ?? "";
    if (address) break;
  }
  anvil.stdout.resume();
  const node = new JsonRpcProvider(`http://${address}`, 1, { staticNetwork: true });
  for (const { to, data } of JSON.parse(readFileSync(process.argv[2], "utf8"))) {
    const transaction = { from: ZeroAddress, to, data, gas: "0x1000000", gasPrice: "0x0" };
    const hash = await node.send("eth_sendTransaction", [transaction]);
    let receipt = null;
    while (receipt === null) receipt = await node.send("eth_getTransactionReceipt", [hash]);
    if (receipt.status !== "0x1") throw new Error(`${hash} failed`);
    console.log(Number(receipt.gasUsed));
  }
} finally {
  // The program is a script that starts the node, so its whole group is ended.
  process.kill(-Number(anvil.pid));
  await once(anvil, "exit");
}
