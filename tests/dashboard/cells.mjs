// A visit to a service of three cells. crates/service/cli/tests/operator/cells/feeds.rs runs it.
// It takes the address, and then the number of a cell that is away, if one is.

import { execFileSync } from "node:child_process";
import { chromium } from "playwright-core";

const browser = await chromium.launch({
  executablePath: process.env.CHROMIUM ?? execFileSync("which", ["chromium"]).toString().trim(),
  args: ["--disable-gpu", "--disable-quic"],
});
const page = await browser.newPage();
page.setDefaultTimeout(120e3);
await page.goto(process.argv[2]);
const sees = (selector, hasText) => page.locator(selector, { hasText }).first().waitFor();

if (process.argv[3]) {
  await sees("#leader", `no answer from cell ${process.argv[3]}`);
  await sees("#jobs h3", "east");
  await sees("#verdicts", "east #0");
} else {
  await sees("#leader", /3 cells, led by .* \(0, 1, 2\)/);
  await sees("#jobs h3", "north");
  await sees("#jobs h3", "east");
  await sees("#verdicts", "east #0");
  const [download] = await Promise.all([page.waitForEvent("download"), page.click("text=↓ Evidence")]);
  await download.saveAs(download.suggestedFilename());
}
await browser.close();
