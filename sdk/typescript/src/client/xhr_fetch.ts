// A `Fetch` for runtimes whose own cannot stream a response, such as React Native.
import { EMPTY_BYTES } from "../bytes.js";
import { getMessage } from "../errors.js";
import type { Fetch } from "./transport/request.js";
import { checkLength, type FetchResponse } from "./response_body.js";

/** Returns the runtime's `fetch`, unless that would buffer a response of any length. */
export function selectFetch(): Fetch {
  return "XMLHttpRequest" in globalThis && "Response" in globalThis && !("body" in Response.prototype) ? fetchWithXhr : fetch;
}

/** Resolves when the headers have arrived. A progress event beyond the limit of a response aborts the download. */
const fetchWithXhr: Fetch = (url, { method, headers, body, signal }) =>
  new Promise<FetchResponse>((resolveResponse, rejectResponse) => {
    const request = new XMLHttpRequest();
    let reportProgress: (() => void) | undefined;
    let isRead = false;
    // The bytes are available only at the end, so each progress event before that is an empty chunk.
    const read = async () => {
      if (isRead) return {};
      const whole = await Promise.race([download, new Promise<void>((resolve) => (reportProgress = resolve))]);
      isRead = Boolean(whole);
      return { value: whole ? new Uint8Array(whole) : EMPTY_BYTES };
    };
    const download = new Promise<ArrayBuffer>((resolve, reject) => {
      const guard = (check: () => void) => {
        try {
          check();
        } catch (error) {
          reject(new Error(getMessage(error)));
          request.abort();
        }
      };
      request.onreadystatechange = () => {
        if (request.readyState !== request.HEADERS_RECEIVED) return;
        guard(() => {
          checkUncompressed(request.getResponseHeader("content-encoding"));
          resolveResponse({
            status: request.status,
            headers: { get: (name) => request.getResponseHeader(name) },
            body: { getReader: () => ({ read }) },
            arrayBuffer: () => download,
          });
        });
      };
      request.onprogress = ({ loaded }) => {
        guard(() => {
          checkLength(loaded);
          reportProgress?.();
        });
      };
      request.onload = () => {
        resolve((request.response as ArrayBuffer | null) ?? new ArrayBuffer(0));
      };
      request.onerror =
        request.onabort =
        request.ontimeout =
          ({ type }) => {
            reject(new Error(`the request ended with the event ${type}`));
          };
    });
    download.catch(rejectResponse);
    signal.addEventListener("abort", () => {
      request.abort();
    });
    request.open(method, url);
    request.responseType = "arraybuffer";
    for (const [name, value] of Object.entries({ ...headers, "Accept-Encoding": "identity" })) request.setRequestHeader(name, value);
    request.send(body);
  });

/** On Android, progress events count the bytes before decompression, and so do not bound a compressed body. */
function checkUncompressed(encoding: string | null): void {
  if (encoding && encoding.toLowerCase() !== "identity")
    throw new Error(`the response has Content-Encoding ${JSON.stringify(encoding)}, expected none`);
}
