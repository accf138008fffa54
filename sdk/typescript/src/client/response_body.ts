import { Writer } from "../bytes.js";

export const MAX_RESPONSE_BYTES = 64 << 20;

/** The part of a `Response` that the SDK uses. Without a `body`, only its source can end a download that is too long. */
export interface FetchResponse {
  readonly status: number;
  readonly headers: { get(name: string): string | null };
  readonly body?: { getReader(): { read(): Promise<{ readonly value?: Uint8Array | undefined }> } } | null;
  arrayBuffer(): Promise<ArrayBuffer>;
}

/**
 * Returns the decompressed body, and throws as soon as it exceeds the limit. The caller then aborts the request.
 * `Content-Length` can be absent or false, and counts compressed bytes.
 */
export async function readBody(response: FetchResponse, onProgress: (receivedBytes: number) => void): Promise<Uint8Array> {
  checkLength(Number(response.headers.get("content-length")));
  if (!response.body) {
    const whole = new Uint8Array(await response.arrayBuffer());
    checkLength(whole.length);
    return whole;
  }
  const reader = response.body.getReader();
  // One growing buffer, because a list of one-byte chunks would take far more memory than its bytes.
  const writer = new Writer();
  let length = 0;
  for (let chunk = (await reader.read()).value; chunk; chunk = (await reader.read()).value) {
    checkLength((length += chunk.length));
    writer.writeBytes(chunk);
    onProgress(length);
  }
  return writer.finish();
}

export function checkLength(length: number): void {
  if (length > MAX_RESPONSE_BYTES)
    throw new RangeError(`the response has at least ${length} bytes, expected at most ${MAX_RESPONSE_BYTES}`);
}
