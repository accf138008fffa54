// Drives the page of `proofjoin demo --serve`, and leaves screenshots in build/screenshots.
import assert from "node:assert/strict";
import { mkdir, mkdtemp, rm, writeFile } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, test } from "node:test";
import { chromium, type Locator, type Page } from "playwright-core";
import { generateKey } from "../src/index.js";
import { findChromium, launchChromium, startProofjoin } from "./processes.js";

const DESKTOP = { width: 1180, height: 800 };
const PHONE = { width: 390, height: 844 };

const browser = await launchChromium();
const demo = await startProofjoin(["demo", "--serve"], /(?<=Open )http:\S+/);
after(() => Promise.all([browser.close(), demo.stop()]));

/** Runs `steps` on a blank page, and fails on any script error, policy violation, dialog or remaining error message. */
async function useBlankPage(viewport: typeof DESKTOP, steps: (page: Page) => Promise<void>): Promise<void> {
  const page = await browser.newPage({ viewport, deviceScaleFactor: 1.5 });
  page.setDefaultTimeout(15_000);
  const problems: string[] = [];
  page.on("pageerror", (error) => problems.push(error.message));
  page.on("dialog", (dialog) => problems.push(`dialog ${dialog.message()}`));
  page.on("console", (message) => message.text().includes("Content Security Policy") && problems.push(message.text()));
  await steps(page);
  assert.deepEqual(await page.getByRole("alert").allTextContents(), []);
  await page.close();
  assert.deepEqual(problems, []);
}

/** Runs `steps` as `useBlankPage` does, on the default feed of a signed-up visitor. */
function usePage(viewport: typeof DESKTOP, steps: (page: Page) => Promise<void>): Promise<void> {
  return useBlankPage(viewport, async (page) => {
    await page.goto(demo.match);
    await waitForAccount(page);
    await page.locator(".verdict").waitFor();
    await steps(page);
  });
}

/** Returns the composer's placeholder, which names the account. */
function waitForAccount(page: Page): Promise<string | null> {
  return page.getByPlaceholder("Post as @").getAttribute("placeholder");
}

/** Waits until the first page has been verified under a later root. */
async function waitForRefresh(page: Page): Promise<void> {
  const height = page.locator(".metrics dd").first();
  await height.filter({ hasNotText: await height.innerText() }).waitFor();
}

async function openFeed(page: Page, label: string): Promise<void> {
  await page.getByRole("navigation").getByRole("link", { name: label }).click();
  await page.locator("[aria-current]", { hasText: label }).waitFor();
  await page.locator(".verdict").first().waitFor();
}

async function readByteCounts(elements: Locator): Promise<number[]> {
  return (await elements.allTextContents()).map((text) => parseInt(text.replaceAll(",", "")));
}

async function submitPost(page: Page, text: string): Promise<void> {
  await page.getByRole("textbox").fill(text);
  await page.getByRole("button", { name: "Post" }).click();
}

async function writePost(page: Page, text: string) {
  await submitPost(page, text);
  const post = page.locator(".post", { hasText: text }).first();
  await post.waitFor();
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
      await page.locator(".refusal:visible", { hasText: refusal }).waitFor();
      await page.getByText(/Page 1 verified. Retried on replica [1-3]/).waitFor();
      assert.deepEqual(await page.locator(".text").allTextContents(), honestTexts);
    }
    await page.screenshot({ path: "build/screenshots/desktop.png" });
    await page.getByText("Honest").click();
    await page.locator(".proof .refusal").waitFor({ state: "detached" });
  }));

test("with a fast clock, only the lying replica is refused", () =>
  useBlankPage(DESKTOP, async (page) => {
    await page.route("**/worker.js", async (route) => {
      const response = await route.fetch();
      await route.fulfill({ response, body: `Date.now = ((now) => () => now() + 8000)(Date.now);${await response.text()}` });
    });
    await page.goto(demo.match);
    await page.locator(".verdict").waitFor();
    await page.getByText("Omit", { exact: true }).click();
    await page.locator(".refusal:visible").first().waitFor();
    assert.deepEqual(await page.locator("#attack-result strong").allTextContents(), ["✕ Refused replica 0: invalid proof"]);
  }));

test("the page does not retry the request of an invalid feed", () =>
  usePage(DESKTOP, async (page) => {
    await page.goto(`${demo.match}#topic=${"x".repeat(600)}`);
    await page.getByRole("alert").filter({ hasText: "This feed's address is invalid." }).waitFor();
    await openFeed(page, "Mine");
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
    for (const summary of await page.locator("summary").all()) await summary.click();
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
    await openFeed(page, "Liked");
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
    await openFeed(page, "#travel");
    for (const pageNumber of [2, 3]) {
      await page.getByText(`Page ${pageNumber - 1} verified`).waitFor();
      await page.locator("#end").scrollIntoViewIfNeeded();
    }
    const third = page.locator(".page").nth(2);
    await third.waitFor();
    assert.equal(await third.locator(".post").count(), 20);
    assert.match(
      (await third.locator(".metrics").textContent()) ?? "",
      /^Height\d+Root age[\d.]+ sSigners[34] of 4Verification[\d.]+ msDocuments[\d,]+ B\+ Proof[\d,]+ B= Response[\d,]+ B$/,
    );
    assert.equal(await third.getByRole("img", { name: "The proof of posts/by_topic" }).count(), 1);
    for (const text of await third.locator(".text").allTextContents()) assert.match(text, /^[A-Z][a-z]* [a-zA-Z ,.?]+[.?]$/);
    const times = await page
      .locator(".post > div > div > .byline time")
      .evaluateAll((all) => all.map((time) => Date.parse(time.getAttribute("datetime") ?? "")));
    assert.deepEqual(
      times,
      [...new Set(times)].sort((left, right) => right - left),
    );
    await page.screenshot({ path: "build/screenshots/generated.png" });
  }));

test("a reload keeps the account, its posts and its likes", () =>
  usePage(DESKTOP, async (page) => {
    const account = await waitForAccount(page);
    const post = await writePost(page, "Written before the reload");
    await post.locator(".like").click();
    await post.getByRole("button", { pressed: true }).waitFor();
    await page.reload();
    assert.equal(await waitForAccount(page), account);
    await openFeed(page, "Mine");
    await post.getByRole("button", { name: "1", pressed: true }).waitFor();
  }));

test("the error of a sign-up outlasts later reads, and Retry signs up", () =>
  useBlankPage(PHONE, async (page) => {
    await page.route("**/sign-up", (route) => route.fulfill({ status: 502, body: "no quorum" }), { times: 1 });
    await page.goto(demo.match);
    await page.getByRole("alert").waitFor();
    await waitForRefresh(page);
    assert.match(await page.getByRole("alert").innerText(), /Sign-up failed.*502: no quorum/s);
    await page.getByRole("button", { name: "Retry" }).click();
    await writePost(page, "Signed up at the second attempt");
  }));

test("after lost replies, neither Retry nor retyping duplicates a post, and later typing is kept", () =>
  usePage(PHONE, async (page) => {
    await page.route("**/v1/write?*", async (route) => {
      await route.fetch();
      await route.abort();
    });
    await page.locator(".post", { hasText: "stay text" }).locator(".like").click();
    await submitPost(page, "First lost reply");
    await submitPost(page, "Second lost reply");
    const [firstError, secondError] = ["First", "Second"].map((hasText) => page.getByRole("alert").filter({ hasText })) as [
      Locator,
      Locator,
    ];
    await secondError.waitFor();
    await waitForRefresh(page);
    await page.screenshot({ path: "build/screenshots/phone-errors.png" });
    assert.match(await firstError.innerText(), /Not confirmed: “First lost reply”.*unknown outcome/s);
    const [firstId, secondId] = await Promise.all(
      [firstError, secondError].map(async (error) => /[0-9a-f]{8}/.exec(await error.innerText())?.[0]),
    );
    assert.notEqual(firstId, secondId);
    await page.unrouteAll({ behavior: "wait" });
    const receipt = page.getByText("The receipt is verified");
    await page.getByRole("alert").filter({ hasText: "a like" }).getByRole("button", { name: "Retry" }).click();
    await receipt.waitFor();
    await firstError.getByRole("button", { name: "Retry" }).click();
    await receipt.waitFor();
    assert.equal(await secondError.count(), 1);

    // The write is delayed until the next text has been typed.
    await page.route(
      "**/v1/write?*",
      (route) =>
        page
          .getByRole("textbox")
          .fill("Typed during the send")
          .then(() => route.continue()),
      { times: 1 },
    );
    await submitPost(page, "Second lost reply");
    await receipt.waitFor();
    await openFeed(page, "Mine");
    assert.deepEqual((await page.locator(".text").allTextContents()).sort(), ["First lost reply", "Second lost reply"]);
    assert.equal(await page.getByRole("textbox").inputValue(), "Typed during the send");
  }));

test("the sizes in the proof view add up, also after a refresh, and each of its terms is defined", () =>
  usePage(DESKTOP, async (page) => {
    await waitForRefresh(page);
    // One call reads all sizes, so that no refresh comes between them.
    const [documentBytes = 0, proofBytes = 0, responseBytes, ...rows] = await readByteCounts(
      page.locator(".metrics div:nth-child(n + 5) dd, figcaption b"),
    );
    assert.ok(rows.length >= 3 && rows.every((byteCount) => byteCount > 0), `the rows have the sizes ${rows.join(", ")}`);
    assert.equal(documentBytes + proofBytes, responseBytes);
    assert.equal(
      rows.reduce((total, byteCount) => total + byteCount),
      responseBytes,
    );
    await page.getByText("What these terms mean").click();
    const defined = await page.locator(".glossary dt:visible").allTextContents();
    for (const term of ["Height", "Root age", "Signers", "Documents", "Proof", "Revealed", "Pruned"])
      assert.ok(defined.includes(term), term);
    await page.screenshot({ path: "build/screenshots/glossary.png" });
  }));

test("a phone shows a refusal in the viewport after scrolling", () =>
  usePage(PHONE, async (page) => {
    await openFeed(page, "#cooking");
    await page.locator(".post").nth(10).scrollIntoViewIfNeeded();
    await page.getByText("Omit", { exact: true }).click();
    const refusal = page.locator(".refusal:visible");
    await refusal.waitFor();
    const { top, bottom } = await page.evaluate(
      () => document.querySelector("#attack-result")?.getBoundingClientRect().toJSON() as DOMRect,
    );
    assert.ok(top >= 0 && bottom > top && bottom <= PHONE.height, `the refusal spans ${top} to ${bottom} px`);
    assert.ok((await page.evaluate(() => scrollY)) > PHONE.height / 2);
    await page.screenshot({ path: "build/screenshots/phone-refusal.png" });
  }));

test("on an empty feed, the page says that replica 0 had no post to lie about", () =>
  usePage(PHONE, async (page) => {
    await openFeed(page, "Liked");
    for (const [attack, reason] of [
      ["Omit", /no post to omit/],
      ["Inject", /no post to copy/],
      ["Swap", /two posts to swap/],
    ] as const) {
      await page.getByText(attack, { exact: true }).click();
      await page.locator(".no-attack:visible", { hasText: "Replica 0 did not lie" }).filter({ hasText: reason }).waitFor();
    }
    await page.screenshot({ path: "build/screenshots/phone-empty.png" });
    await page.getByText("Replay", { exact: true }).click();
    await page.locator(".refusal:visible", { hasText: "old root" }).waitFor();
  }));

test("the URL holds the topic or the author, and the page says what is simulated", () =>
  usePage(DESKTOP, async (page) => {
    assert.equal(await page.getByText("their likes are simulated").isVisible(), true);
    const listDistinct = async (selector: string) => [...new Set(await page.locator(selector).allTextContents())];
    await openFeed(page, "#cooking");
    assert.equal(new URL(page.url()).hash, "#topic=cooking");
    await page.reload();
    await page.getByRole("link", { name: "Ada Okafor" }).first().waitFor();
    assert.deepEqual(await listDistinct(".topic"), ["#cooking"]);
    await page.getByRole("link", { name: "Ada Okafor" }).first().click();
    await page.locator(".topic", { hasText: "#travel" }).first().waitFor();
    assert.equal(new URL(page.url()).hash, "#author=ada");
    assert.deepEqual(await listDistinct(".name"), ["Ada Okafor"]);
    await page.goBack();
    await page.getByPlaceholder("in #cooking").waitFor();
  }));

test("an injection is refused on a page whose only post has an adjacent id", () =>
  usePage(DESKTOP, async (page) => {
    await page.locator(".post", { hasText: "stay text" }).locator(".like").click();
    await page.getByRole("button", { pressed: true }).waitFor();
    await openFeed(page, "Liked");
    await page.getByText("Inject", { exact: true }).click();
    await page.locator(".refusal:visible", { hasText: "invalid proof" }).waitFor();
  }));

test("two tabs that open at once share one account", async (testContext) => {
  const context = await browser.newContext();
  testContext.after(() => context.close());
  let signUpCount = 0;
  await context.route("**/sign-up", async (route) => {
    signUpCount++;
    // The other tab starts while this request is in flight.
    await Promise.all(tabs.map((tab) => tab.locator(".verdict").waitFor()));
    await route.continue();
  });
  const tabs = [await context.newPage(), await context.newPage()];
  await Promise.all(tabs.map((tab) => tab.goto(demo.match)));
  const [first, second] = await Promise.all(tabs.map(waitForAccount));
  assert.deepEqual([second, signUpCount], [first, 1]);
});

test("without localStorage, the page says so and the account works", () =>
  useBlankPage(PHONE, async (page) => {
    await page.addInitScript(
      `Object.defineProperty(window, "localStorage", { get() { throw new DOMException("denied", "SecurityError"); } })`,
    );
    await page.goto(demo.match);
    await waitForAccount(page);
    await page.getByRole("alert").filter({ hasText: "cannot store your key" }).getByRole("button", { name: "Dismiss" }).click();
    await writePost(page, "Written without storage");
  }));

test("in a browser that blocks site data, the page says so and the account works", async (context) => {
  const BLOCK = 2;
  const profile = await mkdtemp(join(tmpdir(), "proofjoin-profile-"));
  await mkdir(join(profile, "Default"));
  await writeFile(
    join(profile, "Default", "Preferences"),
    JSON.stringify({ profile: { default_content_setting_values: { cookies: BLOCK } } }),
  );
  const blockingBrowser = await chromium.launchPersistentContext(profile, { executablePath: findChromium() });
  context.after(async () => {
    await blockingBrowser.close();
    await rm(profile, { recursive: true, maxRetries: 5 });
  });
  const page = await blockingBrowser.newPage();
  await page.goto(demo.match);
  await waitForAccount(page);
  await page.getByRole("alert").filter({ hasText: "cannot store your key" }).getByRole("button", { name: "Dismiss" }).click();
  await writePost(page, "Written without site data");
});

test("a new post never leaves a gap between the loaded pages", () =>
  usePage(DESKTOP, async (page) => {
    await openFeed(page, "#travel");
    for (const pageNumber of [2, 3, 4]) {
      await page.locator("#end").scrollIntoViewIfNeeded();
      await page.getByText(`Page ${pageNumber} verified`).waitFor();
    }
    const recording = await page.evaluateHandle(() => {
      scrollTo(0, 0);
      const listTimes = () =>
        Array.from(document.querySelectorAll<HTMLTimeElement>(".post > div > div > .byline time"), (time) => time.dateTime);
      const lists = [listTimes()];
      new MutationObserver(() => lists.push(listTimes())).observe(document.body, { childList: true, subtree: true });
      return lists;
    });
    await writePost(page, "Moves every page by one post");
    await waitForRefresh(page);
    const [before = [], ...lists] = await recording.jsonValue();
    assert.ok(before.length > 60, `the four pages have ${before.length} posts`);
    for (const list of lists) assert.deepEqual(list.filter((time) => before.includes(time)).slice(0, 61), before.slice(0, 61));
  }));

test("the proof card fits a width of 320 px and of 360 px", () =>
  usePage(PHONE, async (page) => {
    await page.evaluate(() => {
      for (const details of document.querySelectorAll("details")) details.open = true;
    });
    for (const width of [320, 360]) {
      await page.setViewportSize({ width, height: PHONE.height });
      const overflowing = await page
        .locator("html, .proof, .metrics div")
        .evaluateAll((all) =>
          all.filter((element) => element.scrollWidth > element.clientWidth).map((element) => element.outerHTML.slice(0, 60)),
        );
      assert.deepEqual(overflowing, []);
    }
    await page.screenshot({ path: "build/screenshots/phone-narrow.png" });
  }));

test("the glossary explains exactly the trees that the proof view shows", () =>
  usePage(DESKTOP, async (page) => {
    await page.locator(".like").first().click();
    await page.getByRole("button", { pressed: true }).waitFor();
    for (const label of ["#cooking", "Liked", "Mine"]) {
      await openFeed(page, label);
      const [shown, explained] = await page
        .locator(".proof")
        .first()
        .evaluate((proof) =>
          ["figcaption code", "dt code"].map((selector) => Array.from(proof.querySelectorAll(selector), (code) => code.textContent).sort()),
        );
      assert.deepEqual(explained, shown);
    }
  }));

test("a like keeps the focus, and Back restores the position and the focus", () =>
  usePage(DESKTOP, async (page) => {
    await openFeed(page, "#cooking");
    await page.locator("#end").scrollIntoViewIfNeeded();
    const post = page.locator(".post").nth(25);
    const hasFocus = (element: Locator) => element.evaluate((element) => element === document.activeElement);
    await post.locator(".like").press("Enter");
    await post.getByRole("button", { pressed: true, disabled: false }).waitFor();
    assert.ok(await hasFocus(post.locator(".like")));

    const author = post.locator(".name").first();
    await author.focus();
    const position = await page.evaluate(() => scrollY);
    await author.press("Enter");
    await page.locator("[aria-current]", { hasText: "@" }).waitFor();
    await page.goBack();
    await page.locator("[aria-current]", { hasText: "#cooking" }).waitFor();
    assert.deepEqual([await page.evaluate(() => scrollY), await hasFocus(author)], [position, true]);
  }));

test("after a restart of the demo, the page offers to reload", async (context) => {
  const first = await startProofjoin(["demo", "--serve"], /(?<=Open )http:\S+/);
  context.after(first.stop);
  await useBlankPage(DESKTOP, async (page) => {
    await page.goto(first.match);
    await waitForAccount(page);
    await first.stop();
    const second = await startProofjoin(["demo", "--serve", "--listen", new URL(first.match).host], /(?<=Open )http:\S+/);
    context.after(second.stop);
    await page.getByRole("alert").filter({ hasText: "another cluster" }).getByRole("button", { name: "Reload" }).click();
    await waitForAccount(page);
    await page.locator(".verdict").waitFor();
  });
});

test("without a server, the page ages its root, withdraws its verdict and proves no feed's end", async () => {
  const page = await browser.newPage({ viewport: DESKTOP });
  page.setDefaultTimeout(15_000);
  await page.goto(demo.match);
  await openFeed(page, "Mine");
  const provenEnd = page.getByText("The end of this feed is proven");
  await provenEnd.waitFor();
  await demo.stop();
  await page.getByText("Page 1 is out of date").waitFor();
  assert.ok(parseFloat((await page.locator(".metrics dt:text-is('Root age') + dd").textContent()) ?? "") >= 5);
  assert.deepEqual([await page.getByText("Page 1 verified").count(), await provenEnd.count()], [0, 0]);
  await page.getByRole("link", { name: "Liked" }).click();
  await page.locator("[aria-current]", { hasText: "Liked" }).waitFor();
  assert.equal(await provenEnd.count(), 0);
});
