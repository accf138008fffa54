import type { ErrorList } from "./error_list.js";
import { callWorker } from "./worker_client.js";

/**
 * Resolves to the visitor's account name. The key is stored in `localStorage` under `clusterId`, so that a reload keeps the account
 * and a new cluster at the same URL gets a new one. A failure is shown in `errors`, whose Retry button signs up again.
 */
export async function signIn(clusterId: string, errors: ErrorList): Promise<string> {
  const storageKey = `key:${clusterId}`;
  for (let savedKey = localStorage.getItem(storageKey); ; savedKey = null) {
    try {
      const keyText = savedKey ?? (await callWorker("signUp"));
      localStorage.setItem(storageKey, keyText);
      return await callWorker("loadKey", keyText);
    } catch (error) {
      await new Promise<void>((resolve) => {
        errors.show("sign-up", "Sign-up failed.", error, { Retry: resolve });
      });
    }
  }
}
