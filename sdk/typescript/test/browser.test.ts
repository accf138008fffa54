// Drives the page of `proofjoin demo --serve`, and leaves screenshots in build/screenshots.
import assert from "node:assert/strict";
import { after, test } from "node:test";
import type { Page } from "playwright-core";
import { generateKey } from "../src/index.js";
import { launchChromium, startProofjoin } from "./processes.js";

const DESKTOP = { width: 1180, height: 800 };
const PHONE = { width: 375, height: 812 };

const browser = await launchChromium();
const demo = await startProofjoin(["demo", "--serve"], /(?<=Open )http:\S+/);
after(() => Promise.all([browser.close(), demo.stop()]));

/** Runs `steps` on a signed-up page, and fails on any script error, policy violation or dialog. */
async function usePage(viewport: typeof DESKTOP, steps: (page: Page) => Promise<void>): Promise<void> {
  const page = await browser.newPage({ viewport, deviceScaleFactor: 1.5 });
  page.setDefaultTimeout(15_000);
  const problems: string[] = [];
  page.on("pageerror", (error) => problems.push(error.message));
  page.on("dialog", (dialog) => problems.push(`dialog ${dialog.message()}`));
  page.on("console", (message) => message.text().includes("Content Security Policy") && problems.push(message.text()));
  await page.goto(demo.match);
  await page.getByPlaceholder("Write a post as").waitFor();
  await page.locator(".verdict").waitFor();
  await steps(page);
  assert.equal(await page.locator("#error").isHidden(), true);
  await page.close();
  assert.deepEqual(problems, []);
}

async function writePost(page: Page, text: string) {
  await page.getByRole("textbox").fill(text);
  await page.getByRole("button", { name: "Post" }).click();
  const post = page.locator(".post", { hasText: text }).first();
  await post.waitFor();
  await page.locator("#composer button:enabled").waitFor();
  return post;
}

test("each lie is refused, and the retry shows the true page", () =>
  usePage(DESKTOP, async (page) => {
    const honestTexts = await page.locator(".text").allTextContents();
    for (const [attack, refusal] of [
      ["Inject", /invalid proof.*expected the signed root/],
      ["Replay", /old root.*expected at least/],
      ["Swap", /invalid proof.*expected the signed root/],
      ["Omit", /invalid proof.*posts\/by_topic is pruned/],
    ] as const) {
      await page.getByText(attack, { exact: true }).click();
      await page.locator(".refusal", { hasText: refusal }).waitFor();
      await page.getByText(/Page 1 verified. Retried on replica [1-3]/).waitFor();
      assert.deepEqual(await page.locator(".text").allTextContents(), honestTexts);
    }
    await page.screenshot({ path: "build/screenshots/desktop.png" });
    await page.getByText("Honest").click();
    await page.locator(".refusal").waitFor({ state: "detached" });
  }));

test("a phone shows markup as text and right-to-left text from the right, without overflow", () =>
  usePage(PHONE, async (page) => {
    await page.screenshot({ path: "build/screenshots/phone.png" });
    const markup = `<img src=x onerror=alert(1)><i>${"long".repeat(40)}</i>`;
    const post = await writePost(page, markup);
    assert.equal(await post.locator(".text").textContent(), markup);
    assert.equal(await page.locator("#pages :is(img, i, script)").count(), 0);
    const rightToLeft = await writePost(page, "مرحبا بالعالم 123");
    assert.equal(await rightToLeft.locator(".text").evaluate((element) => getComputedStyle(element).direction), "rtl");
    await page.locator("summary").click();
    assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), PHONE.width);
    await page.emulateMedia({ colorScheme: "dark" });
    await page.screenshot({ path: "build/screenshots/phone-dark.png", fullPage: true });
  }));

test("a like changes the count for its author and for another visitor", () =>
  usePage(DESKTOP, async (page) => {
    const post = await writePost(page, "Please like this");
    await post.locator(".like").click();
    await post.getByRole("button", { name: "1", pressed: true }).waitFor();
    await usePage(PHONE, async (other) => {
      await other.locator(".post", { hasText: "Please like this" }).getByRole("button", { name: "1", pressed: false }).click();
      await post.getByRole("button", { name: "2", pressed: true }).waitFor();
    });
    await page.getByRole("button", { name: "Liked" }).click();
    await post.locator(".like").click();
    await page.getByText("It is proven that there are no posts here.").waitFor();
  }));

test("sign-up refuses a malformed key and a request from another site", async () => {
  const signUp = async (body: string, headers = {}) => (await fetch(`${demo.match}/sign-up`, { method: "POST", body, headers })).status;
  assert.equal(await signUp('"00"'), 400);
  assert.equal(await signUp(JSON.stringify(generateKey("").publicKey), { "Sec-Fetch-Site": "cross-site" }), 403);
});

test("scrolling loads further pages, each with its own figures and drawing", () =>
  usePage(DESKTOP, async (page) => {
    await page.locator("#timelines button").nth(1).click();
    for (const pageNumber of [2, 3]) {
      await page.getByText(`Page ${pageNumber - 1} verified`).waitFor();
      await page.locator("#end").scrollIntoViewIfNeeded();
    }
    const third = page.locator(".page").nth(2);
    await third.waitFor();
    assert.equal(await third.locator(".post").count(), 20);
    assert.match(
      (await third.locator("dl").textContent()) ?? "",
      /^Height\d+Root age[\d.]+ sSigners[34] of 4Proof[\d,]+ B.*Verification[\d.]+ ms$/,
    );
    assert.equal(await third.getByRole("img", { name: "The proof of posts/by_topic" }).count(), 1);
    const times = await page
      .locator(".post > div > div > .byline time")
      .evaluateAll((all) => all.map((time) => Date.parse(time.getAttribute("datetime") ?? "")));
    assert.deepEqual(
      times,
      [...new Set(times)].sort((left, right) => right - left),
    );
    await page.screenshot({ path: "build/screenshots/generated.png" });
  }));

test("without a server, the page ages its root, withdraws its verdict and proves no feed's end", async () => {
  const page = await browser.newPage({ viewport: DESKTOP });
  page.setDefaultTimeout(15_000);
  await page.goto(demo.match);
  await page.getByRole("button", { name: "Mine" }).click();
  const provenEnd = page.getByText("The end of this feed is proven");
  await provenEnd.waitFor();
  await demo.stop();
  await page.getByText("Page 1 is out of date").waitFor();
  assert.ok(parseFloat((await page.locator("dt:text-is('Root age') + dd").textContent()) ?? "") >= 5);
  assert.deepEqual([await page.getByText("Page 1 verified").count(), await provenEnd.count()], [0, 0]);
  await page.getByRole("button", { name: "Liked" }).click();
  assert.equal(await provenEnd.count(), 0);
});
