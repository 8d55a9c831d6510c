// An operator's visit. crates/service/cli/tests/operator/dashboard.rs runs it, and does what it prints.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { once } from "node:events";
import { chromium } from "playwright-core";

const [address, leader, follower, tenantToken] = process.argv.slice(2);
const token = new URLSearchParams(new URL(address).hash.slice(1)).get("token");
const coordinators = address.match(/http:\/\/[\d.:]+/g);
const cue = console.log;

const browser = await chromium.launch({
  executablePath: process.env.CHROMIUM ?? execFileSync("which", ["chromium"]).toString().trim(),
  args: ["--disable-gpu", "--disable-quic"],
});
const complaints = [];

async function open(url) {
  const page = await browser.newPage({ viewport: { width: 1440, height: 900 } });
  page.setDefaultTimeout(120e3);
  page.on("pageerror", (error) => complaints.push(error.stack));
  page.on("console", (line) => /Content Security Policy/.test(line.text()) && complaints.push(line.text()));
  page.on("request", (request) => {
    if (!coordinators.includes(new URL(request.url()).origin)) complaints.push(`asked ${request.url()}`);
  });
  await page.goto(url);
  return Object.assign(page, { sees: (selector, hasText) => page.locator(selector, { hasText }).first().waitFor() });
}

/** Where the timeline has a patch of 3 by 3 pixels in this kind's colour, if anywhere. */
const patchOf = (page, kind) =>
  page.locator("canvas").evaluate((canvas, kind) => {
    const rgb = parseInt(getComputedStyle(canvas).getPropertyValue(`--${kind}`).trim().slice(1), 16);
    const { data, width, height } = canvas.getContext("2d").getImageData(0, 0, canvas.width, canvas.height);
    const has = (at) => new DataView(data.buffer).getUint32(4 * at) === rgb * 256 + 255;
    const around = [-width, 0, width].flatMap((row) => [row - 1, row, row + 1]);
    // From below, so that the headings do not count.
    for (let at = width * (height - 2); at > width * 26; at--) {
      if (around.every((step) => has(at + step))) return { x: at % width, y: Math.floor(at / width) };
    }
  }, kind);

async function signsIn() {
  const page = await open(`${follower}/dashboard`);
  await page.sees("#refusal", "needs an operator's token");
  const enter = (token) => page.fill("[name=token]", token).then(() => page.press("[name=token]", "Enter"));
  await enter(tenantToken);
  await page.sees("#refusal", "not an operator's token");
  assert(await page.isHidden("main"));
  await enter(token);
  await page.sees("#leader.good", new URL(leader).host);
  await page.goto(`${follower}/dashboard#also=http://stranger.invalid`);
  await page.reload();
  await page.sees("#leader.good");
  assert(!(await page.evaluate(() => sessionStorage.access)).includes("stranger"));
  await page.close();
}

async function showsJobs(page) {
  await page.sees("#jobs", "No batch has been submitted");
  assert(!page.url().includes(token));
  cue("freeze workers");
  cue("submit 0");
  await page.sees(".job", /#0.*waits for workers.* of 6 h/);
  cue("thaw workers");
  for (const batch of [0, 1, 2]) {
    if (batch) cue(`${batch === 2 ? "lie" : "submit"} ${batch}`);
    await page.sees(".job.published", `#${batch}`);
    await page.sees("#shown", new RegExp(`#${batch}, circuit [0-9a-f]{8}`));
  }
  cue("submit 4");
  await page.sees(".job.held", /#4.*waits for #3/);
  assert.deepEqual(await page.locator(".job code").allTextContents(), ["#0", "#1", "#2", "#3", "#4"]);
  await page.sees(".job.missing", "#3");
}

async function showsALie(page) {
  await page.click(".job:has-text('#1')");
  await page.sees("#shown", "#1");
  await page.click("#verdicts .link");
  const liar = await page.getAttribute("#verdicts code", "title");
  await page.sees("#findings .lie", `${liar.slice(0, 8)} lied at helper`);
  await page.hover("canvas", { position: await patchOf(page, "lie") });
  await page.sees("#tip", liar);
  await page.sees("#states .faulty", "1 faulty");

  const [download] = await Promise.all([page.waitForEvent("download"), page.click("text=↓ Evidence")]);
  await download.saveAs(download.suggestedFilename());
}

/** The target and the wanted cores are made up, and the rest is real. */
async function comparesCoresAndTimes(page) {
  await page.sees("#cores .present", /[1-9] present/);
  for (const [target_ms, tone, kept] of [[3600e3, "good", /^(\d) of \1$/], [1, "bad", /^0 of \d$/]]) {
    await page.route("**/v1/capacity", async (route) => {
      const response = await route.fetch();
      const real = await response.json();
      const tenants = real.tenants.map((tenant) => ({ ...tenant, target_ms }));
      await route.fulfill({ response, json: { ...real, wanted_cores: 1234, tenants } });
    });
    await page.sees(`#targets .pill.${tone}`, kept);
    await page.sees("#cores .wanted", "1,234 wanted");
    await page.sees("#cores-scale", "0 to 1,234 cores");
    await page.unrouteAll({ behavior: "wait" });
  }
}

/** On made-up data: batches that have failed at length, before one that is held. */
async function keepsAHeldBatchInView(page) {
  await page.route("**/v1/batches?*", async (route) => {
    const response = await route.fetch();
    const real = (await response.json()).jobs.at(-1);
    const failed = (_, batch) => ({ ...real, batch, state: "failed", failure: { reason: "a long reason ".repeat(40) } });
    await route.fulfill({ response, json: { next_batch: 0, jobs: [...Array.from({ length: 8 }, failed), { ...real, batch: 8 }] } });
  });
  await page.sees(".job.held", "#8");
  const [list, held] = await Promise.all(["#jobs", ".job.held"].map((each) => page.locator(each).boundingBox()));
  assert(held.y + held.height <= list.y + list.height + 1, "the held batch is out of view");
  await page.unrouteAll({ behavior: "wait" });
}

/** On made-up data: a real worker's status, a thousand times. */
async function fitsAThousandWorkers(page) {
  await page.route("**/v1/workers", async (route) => {
    const response = await route.fetch();
    const real = (await response.json()).find((worker) => worker.connected);
    const copy = (_, n) => ({ ...real, address: `0x${`${n}`.padStart(6, "0").padEnd(40, "f")}`, state: n === 777 ? "unresponsive" : "ready" });
    await route.fulfill({ response, json: Array.from({ length: 1000 }, copy) });
  });
  await page.sees("#tiles i:nth-child(1000)");
  assert((await page.locator("#fleet").boundingBox()).height < 500);
  await page.sees("#workers tr:nth-child(2)", "0x000777");
  await page.fill("#search", "0x000123");
  await page.sees("#workers tr:nth-child(2)", "0x000123");
  assert.equal(await page.locator("#tiles i:not(.unmatched)").count(), 1);
  await page.unrouteAll({ behavior: "wait" });
}

/** On made-up data: a restore has put a verdict in a span, which it has also lost, in the real one's place. */
async function followsARestore(page) {
  await page.route("**/v1/verdicts?*", async (route) => {
    const response = await route.fetch();
    const other = (verdict) => ({ ...verdict, tenant: `${verdict.tenant}.spans`, evidence: "0".repeat(64) });
    await route.fulfill({ response, json: (await response.json()).map(other) });
  });
  await page.sees("#verdicts", ".spans");
  const [answer] = await Promise.all([page.waitForResponse(/batches\/\d+\?.*spans/), page.click("#verdicts .link")]);
  assert.equal(answer.status(), 404);
  await page.sees("#follow", "Following live");
  await page.unrouteAll({ behavior: "wait" });
}

async function passesAStandbyThatLacksTheToken() {
  const page = await open(`${follower}/dashboard`);
  await page.route(`${follower}/v1/**`, (route) => route.fulfill({ status: 401, json: { code: "unauthenticated" } }));
  await page.goto(`${follower}/dashboard#token=${token}&also=${leader}`);
  await page.sees("#leader.good");
  await page.close();
}

async function followsTheLeader(page) {
  await page.click("#follow");
  cue("kill leader");
  cue("submit 3");
  await page.sees(".job.published", "#4");
  await page.sees("#shown", "#3");
  await page.sees("#leader.good");
  assert(!(await page.textContent("#leader")).includes(new URL(leader).host));
}

/** It is told which batch had the straggler. */
async function showsAStraggler(page) {
  cue("straggle 5");
  const batch = `#${await once(process.stdin, "data")}`;
  await page.click(`.job.published:has(code:text-is('${batch}'))`);
  await page.sees("#shown", batch);
  await page.sees("#findings .straggler");
  await page.sees("#findings .hedge", /[1-9]\d* won/);
  assert(await patchOf(page, "straggler"), "no straggler is drawn");
  assert(await patchOf(page, "hedge"), "no hedge is drawn");
  assert(!(await patchOf(page, "lie")), "a lie is drawn where there was none");
}

try {
  await signsIn();
  await passesAStandbyThatLacksTheToken();
  // Served by the leader, which will be killed, and told of the others by its address.
  const page = await open(`${leader}/dashboard${new URL(address).hash}&also=${coordinators[0]}`);
  for (const scene of [showsJobs, showsALie, followsARestore, comparesCoresAndTimes, keepsAHeldBatchInView, fitsAThousandWorkers, followsTheLeader, showsAStraggler]) await scene(page);
} finally {
  await browser.close();
  if (complaints.length) console.error(complaints);
}
assert.deepEqual(complaints, []);
