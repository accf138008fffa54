export function formatBytes(byteCount: number): string {
  return `${byteCount.toLocaleString("en")} B`;
}

/** Shortens each hash or write id in `message` to its last 8 hexadecimal digits. A write id starts with its expiry. */
export function abbreviateHashes(message: string): string {
  return message.replace(/[0-9a-f]{56,}([0-9a-f]{8})/g, "…$1");
}
