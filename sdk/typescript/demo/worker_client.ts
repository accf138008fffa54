import { InvalidRequestError, type WorkerApi, type WorkerReply, type WorkerRequest } from "./protocol.js";

const worker = new Worker(new URL("worker.js", import.meta.url), { type: "module" });

export function callWorker<Method extends keyof WorkerApi>(
  method: Method,
  ...parameters: Parameters<WorkerApi[Method]>
): ReturnType<WorkerApi[Method]> {
  const { port1, port2 } = new MessageChannel();
  worker.postMessage({ method, parameters } satisfies WorkerRequest, [port2]);
  return new Promise((resolve, reject) => {
    port1.onmessage = ({ data }: MessageEvent<WorkerReply>) => {
      port1.close();
      if ("error" in data) reject(new (data.isInvalidRequest ? InvalidRequestError : Error)(data.error));
      else resolve(data.value as never);
    };
  }) as ReturnType<WorkerApi[Method]>;
}
