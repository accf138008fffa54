import type { ErrorList } from "./error_list.js";
import { callWorker } from "./worker_client.js";

/**
 * Resolves to the visitor's account name. The key is stored in `localStorage` under `clusterId`, so that a reload keeps the account
 * and a new cluster at the same URL gets a new one. A failure is shown in `errors`, whose Retry button signs up again.
 */
export async function signIn(clusterId: string, errors: ErrorList): Promise<string> {
  const storageKey = `key:${clusterId}`;
  const loadAccount = async () => {
    const savedKey = accessStorage(errors, (storage) => storage.getItem(storageKey));
    const savedAccount = savedKey && (await callWorker("loadKey", savedKey).catch(() => undefined));
    if (savedAccount) return savedAccount;
    const keyText = await callWorker("signUp");
    accessStorage(errors, (storage) => {
      storage.setItem(storageKey, keyText);
    });
    return callWorker("loadKey", keyText);
  };
  for (;;) {
    try {
      // The lock makes a second tab wait for the key of the first.
      return await ((await canRequestLocks()) ? navigator.locks.request(storageKey, loadAccount) : loadAccount());
    } catch (error) {
      await new Promise<void>((resolve) => {
        errors.show("sign-up", "Sign-up failed.", error, { Retry: resolve });
      });
    }
  }
}

/** A page from another host over HTTP has no locks, and a browser that blocks site data denies them. */
async function canRequestLocks(): Promise<boolean> {
  return isSecureContext && (await navigator.locks.query().then(Boolean, () => false));
}

/** Returns undefined, and tells the visitor, if the browser blocks `localStorage` or it is full. */
function accessStorage<Result>(errors: ErrorList, access: (storage: Storage) => Result): Result | undefined {
  try {
    return access(localStorage);
  } catch (error) {
    errors.show("storage", "This browser cannot store your key, so a reload gives you another account.", error, {
      Dismiss: () => undefined,
    });
    return undefined;
  }
}
