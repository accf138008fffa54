import { rejectProof, rejectRequest } from "./errors.js";

/**
 * A byte string with one byte in each UTF-16 code unit. Keys have this form, because the engine then
 * compares, concatenates and hashes them natively, with or without a JIT compiler.
 */
export type Binary = string;

export const EMPTY_BYTES: Uint8Array = new Uint8Array(0);

const MAX_ARGUMENT_COUNT = 4096;
const MAX_UVARINT_BYTES = 10;
const BASE64URL_ALPHABET = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789-_";
const textEncoder = new TextEncoder();
const textDecoder = new TextDecoder("utf-8", { ignoreBOM: true });

export function bytesToBinary(bytes: Uint8Array): Binary {
  if (bytes.length <= MAX_ARGUMENT_COUNT) return String.fromCharCode.apply(null, bytes as unknown as number[]);
  return bytesToBinary(bytes.subarray(0, MAX_ARGUMENT_COUNT)) + bytesToBinary(bytes.subarray(MAX_ARGUMENT_COUNT));
}

export function binaryToBytes(binary: Binary): Uint8Array {
  const bytes = new Uint8Array(binary.length);
  for (let index = 0; index < binary.length; index++) bytes[index] = binary.charCodeAt(index);
  return bytes;
}

/** Throws for an unpaired surrogate, which `TextEncoder` would replace silently. */
export function encodeUtf8(text: string): Uint8Array {
  const index = text.search(/[\ud800-\udfff]/u);
  if (index >= 0) rejectRequest(`the string has an unpaired surrogate at index ${index}`);
  return textEncoder.encode(text);
}

export function decodeUtf8(bytes: Uint8Array): string {
  return textDecoder.decode(bytes);
}

export function areBytesEqual(left: Uint8Array, right: Uint8Array): boolean {
  return left.length === right.length && left.every((byte, index) => byte === right[index]);
}

export function encodeBase64Url(binary: Binary): string {
  return btoa(binary).replace(/\+/g, "-").replace(/\//g, "_").replace(/=/g, "");
}

/** Returns undefined unless `text` is canonical unpadded base64url. */
export function decodeBase64Url(text: string): Binary | undefined {
  if (text.length % 4 === 1 || Array.from(text).some((character) => !BASE64URL_ALPHABET.includes(character))) return undefined;
  const binary = atob(text.replace(/-/g, "+").replace(/_/g, "/"));
  return encodeBase64Url(binary) === text ? binary : undefined;
}

/** A bounded decoder of untrusted input. Each malformed value throws `invalid_proof`. */
export class Reader {
  offset = 0;

  constructor(
    readonly data: Uint8Array,
    private readonly format: string,
  ) {}

  get isAtEnd(): boolean {
    return this.offset === this.data.length;
  }

  fail(message: string): never {
    return rejectProof(`${this.format}, byte ${this.offset}: ${message}`);
  }

  readByte(): number {
    return this.data[this.offset++] ?? this.fail("the input is truncated");
  }

  readBytes(length: number): Uint8Array {
    const remaining = this.data.length - this.offset;
    if (length > remaining) this.fail(`${remaining} bytes remain, expected ${length}`);
    return this.data.subarray(this.offset, (this.offset += length));
  }

  readRest(): Uint8Array {
    return this.readBytes(this.data.length - this.offset);
  }

  readPrefixed(): Uint8Array {
    return this.readBytes(this.readUvarint());
  }

  /** Reads a big-endian unsigned integer of `length` bytes, which must be below 2^53. */
  readUint(length: number): number {
    let value = 0;
    for (let index = 0; index < length; index++) value = value * 256 + this.readByte();
    return this.checkRange(value, Number.MAX_SAFE_INTEGER);
  }

  readUvarint(maximum = Number.MAX_SAFE_INTEGER): number {
    let value = 0;
    for (let index = 0, scale = 1; index < MAX_UVARINT_BYTES; index++, scale *= 128) {
      const byte = this.readByte();
      value += (byte & 0x7f) * scale;
      if (byte === 0 && index > 0) break;
      if (byte < 0x80) return this.checkRange(value, maximum);
    }
    return this.fail("the uvarint is not minimal");
  }

  readVarint(): bigint {
    let value = 0n;
    for (let index = 0; index < MAX_UVARINT_BYTES; index++) {
      const byte = this.readByte();
      value |= BigInt(byte & 0x7f) << BigInt(7 * index);
      if ((byte === 0 && index > 0) || value >> 64n > 0n) break;
      if (byte < 0x80) return (value >> 1n) ^ -(value & 1n);
    }
    return this.fail("the varint is not minimal or exceeds 64 bits");
  }

  finish(): void {
    if (!this.isAtEnd) this.fail(`${this.data.length - this.offset} trailing bytes`);
  }

  private checkRange(value: number, maximum: number): number {
    return value <= maximum ? value : this.fail(`the value is ${value}, expected at most ${maximum}`);
  }
}

/** An encoder into a growing buffer. */
export class Writer {
  private buffer = new Uint8Array(256);
  private length = 0;

  writeByte(byte: number): this {
    this.reserve(1);
    this.buffer[this.length++] = byte;
    return this;
  }

  writeBytes(bytes: Uint8Array): this {
    this.reserve(bytes.length);
    this.buffer.set(bytes, this.length);
    this.length += bytes.length;
    return this;
  }

  writePrefixed(bytes: Uint8Array): this {
    return this.writeUvarint(bytes.length).writeBytes(bytes);
  }

  writeList(items: readonly Uint8Array[]): this {
    this.writeUvarint(items.length);
    for (const item of items) this.writePrefixed(item);
    return this;
  }

  writeUvarint(value: number): this {
    for (; value >= 0x80; value = Math.floor(value / 128)) this.writeByte(0x80 | (value % 128));
    return this.writeByte(value);
  }

  /** Writes a non-negative safe integer as 8 big-endian bytes. */
  writeUint64(value: number): this {
    this.reserve(8);
    putUint64(this.buffer, this.length, value);
    this.length += 8;
    return this;
  }

  finish(): Uint8Array {
    return this.buffer.slice(0, this.length);
  }

  private reserve(byteCount: number): void {
    if (this.length + byteCount <= this.buffer.length) return;
    const grown = new Uint8Array(2 * (this.length + byteCount));
    grown.set(this.buffer);
    this.buffer = grown;
  }
}

/** Stores a non-negative safe integer as 8 big-endian bytes at `offset`. */
export function putUint64(destination: Uint8Array, offset: number, value: number): void {
  for (let index = 7; index >= 0; index--, value = Math.floor(value / 256)) destination[offset + index] = value % 256;
}
