// The packed bodies of docs/spec/proof.md.
import { Reader, Writer } from "../bytes.js";

/** In a leaf's part count, this means that part 0 is a packed body. */
export const PACKED_BODY_FLAG = 64;
const MIN_PACKED_BYTES = 33;
const BODY_VERSION = 1;
/** The length of the longest field whose header is one byte, with that header. */
const MAX_FIELD_BYTES = 0x7f;
const NUMBER_BYTES = 8;
const [SENT_FIELD, STRING_COMPONENT, NUMBER_COMPONENT] = [0, 1, 2];

/** Returns the body that `packed` encodes in the leaf with `key`. */
export function unpackBody(key: Uint8Array, packed: Uint8Array): Uint8Array {
  const reader = new Reader(packed, "packed body");
  if (packed.length < MIN_PACKED_BYTES) reader.fail(`it has ${packed.length} bytes, expected at least ${MIN_PACKED_BYTES}`);
  const writer = new Writer().writeByte(BODY_VERSION);
  for (let sources = reader.readByte(); sources !== 0; sources >>>= 2) {
    const source = sources & 3;
    const length = source === NUMBER_COMPONENT ? NUMBER_BYTES : key.indexOf(0);
    if (source === SENT_FIELD) {
      const header = reader.readUvarint(MAX_FIELD_BYTES);
      writer.writeByte(header).writeBytes(reader.readBytes(Math.max(header - 1, 0)));
    } else if (source <= NUMBER_COMPONENT && length >= 0 && length < MAX_FIELD_BYTES && length <= key.length) {
      writer.writeByte(length + 1).writeBytes(key.subarray(0, length));
      key = key.subarray(source === STRING_COMPONENT ? length + 1 : length);
    } else {
      reader.fail(`the key has no component for the source ${source}`);
    }
  }
  return writer.writeBytes(reader.readRest()).finish();
}
