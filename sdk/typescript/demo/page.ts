// The page of `proofjoin demo --serve`. It only renders; worker.ts signs and verifies.
import type { Receipt } from "../src/index.js";
import { signIn } from "./account.js";
import { renderAttackResult } from "./attack_result.js";
import { Composer } from "./composer.js";
import { createElement, findElement } from "./dom.js";
import { ErrorList } from "./error_list.js";
import { type Attack, InvalidRequestError } from "./protocol.js";
import { formatRoute, getRouteLabel, parseRoute, type Route } from "./route.js";
import { PRELOAD_PIXELS, Timeline } from "./timeline.js";
import { TimelineHistory } from "./timeline_history.js";
import { callWorker } from "./worker_client.js";

const PAGE_SIZE = 20;
const REFRESH_INTERVAL_MS = 1500;
const AGE_INTERVAL_MS = 250;

const attackSwitch = findElement("#attacks", HTMLFieldSetElement);
const attackResult = findElement("#attack-result", HTMLElement);
const endMarker = findElement("#end", HTMLElement);
const navigation = findElement("#feeds", HTMLElement);
const pageList = findElement("#pages", HTMLElement);
const receiptStatus = findElement("#receipt", HTMLElement);
const errors = new ErrorList(findElement("#errors", HTMLElement));
const composer = new Composer(findElement("#composer", HTMLFormElement), errors, (draft) => sendWrite(callWorker("writePost", draft)));

const { clusterId, topics } = await callWorker("describeApp").catch((error: unknown) => {
  errors.show("start", "The demo could not start.", error, { Retry: location.reload.bind(location) });
  throw error;
});
const [defaultTopic] = topics;
const signedIn = signIn(clusterId, errors);
let account: string | undefined;
let isClusterReplaced = false;
const timelines = new TimelineHistory(pageList, createTimeline);
let timeline = openTimeline();

function createTimeline(): Timeline {
  const route = parseRoute(location.hash, defaultTopic);
  return new Timeline({
    endMarker,
    setLike,
    async readPage(cursor) {
      if ("liked" in route) await signedIn;
      const attack = findElement("input:checked", HTMLInputElement, attackSwitch).value as Attack | "";
      return callWorker("readPage", { ...route, limit: PAGE_SIZE, cursor }, attack);
    },
    onPage(page) {
      errors.clear("read");
      attackResult.replaceChildren(...renderAttackResult(page));
    },
    onError(error) {
      showReadError(error);
      attackResult.replaceChildren();
    },
  });
}

/** The page trusts only the cluster that it was loaded with, so it leaves the change to another one to the visitor. */
function showReadError(error: unknown): void {
  if (isClusterReplaced) return;
  if (error instanceof InvalidRequestError) {
    errors.show("read", "This feed's address is invalid.", error);
    return;
  }
  errors.show("read", "The feed could not be verified. Retrying…", error);
  void callWorker("fetchClusterId").then(
    (servedId) => {
      if (servedId === clusterId) return;
      isClusterReplaced = true;
      errors.show("read", "The demo has restarted with another cluster.", error, { Reload: location.reload.bind(location) });
    },
    // The error of the read already shows that the server is down.
    () => undefined,
  );
}

/** Replaces the pages with those of the feed that the URL selects. */
function openTimeline(): Timeline {
  const opened = timelines.showTimeline();
  attackResult.replaceChildren();
  updateControls();
  opened.updateStatus();
  void opened.refresh();
  return opened;
}

/** Brings the links, the title and the composer in line with the URL and the account. */
function updateControls(): void {
  const current = parseRoute(location.hash, defaultTopic);
  const routes: Route[] = [...topics.map((topic) => ({ topic })), { liked: true }, ...(account ? [{ author: account }] : []), current];
  const links = [...new Map(routes.map((route) => [formatRoute(route), route]))].map(([href, route]) => {
    const label = "author" in route && route.author === account ? "Mine" : getRouteLabel(route);
    return createElement("a", { href, ariaCurrent: route === current ? "page" : null }, label);
  });
  navigation.replaceChildren(...links);
  document.title = `${getRouteLabel(current)} · proofjoin demo`;
  composer.update(account, "topic" in current ? current.topic : defaultTopic);
}

/** Shows the receipt, and then the feed under a root that includes the write. */
async function sendWrite(write: Promise<Receipt>): Promise<void> {
  receiptStatus.textContent = "Sending…";
  const { height } = await write.finally(() => (receiptStatus.textContent = ""));
  receiptStatus.textContent = `✓ Signed in this browser. The receipt is verified at height ${height}.`;
  await timeline.refresh();
}

async function setLike(postId: string, isLiked: boolean): Promise<void> {
  const actionId = `like:${postId}`;
  errors.clear(actionId);
  await signedIn;
  try {
    await sendWrite(callWorker("setLike", postId, isLiked));
  } catch (error) {
    errors.show(actionId, "Your change to a like is not confirmed.", error, {
      Retry: () => setLike(postId, isLiked),
      Dismiss: () => undefined,
    });
  }
}

void signedIn.then((name) => {
  account = name;
  updateControls();
});
addEventListener("hashchange", () => {
  timeline = openTimeline();
});
attackSwitch.addEventListener("change", () => void timeline.refresh());
new IntersectionObserver(() => void timeline.refresh(), { rootMargin: `${PRELOAD_PIXELS}px` }).observe(endMarker);
setInterval(() => {
  timeline.updateStatus();
}, AGE_INTERVAL_MS);

for (;;) {
  await new Promise((resolve) => setTimeout(resolve, REFRESH_INTERVAL_MS));
  if (!document.hidden) await timeline.refresh();
}
