export function formatBytes(byteCount: number): string {
  return `${byteCount.toLocaleString("en")} B`;
}

/** Shortens each hash or write id in `message` to its first 8 hexadecimal digits. */
export function abbreviateHashes(message: string): string {
  return message.replace(/([0-9a-f]{8})[0-9a-f]{56,}/g, "$1…");
}
