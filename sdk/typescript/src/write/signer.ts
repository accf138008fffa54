import { ed25519 } from "@noble/curves/ed25519.js";
import { p256 } from "@noble/curves/nist.js";
import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex, concatBytes } from "@noble/hashes/utils.js";
import { encodeUtf8 } from "../bytes.js";
import { ProofjoinError, rejectRequest } from "../errors.js";

const SIGNATURE_BYTES = 64;
const P256_KEY_BYTES = 65;

/** A private key that the app cannot read, such as a non-extractable `CryptoKey` or one in secure hardware. */
export interface Signer {
  readonly algorithm: "Ed25519" | "P-256";
  /** As the WebCrypto format `raw`: 32 bytes for Ed25519, and an uncompressed point of 65 bytes for P-256. */
  readonly publicKey: Uint8Array | ArrayBuffer;
  /** P-256 is ECDSA with SHA-256, whose signature has 64 bytes or is in ASN.1 DER. */
  sign(message: Uint8Array<ArrayBuffer>): Uint8Array | ArrayBuffer | Promise<Uint8Array | ArrayBuffer>;
}

/** Signs the writes of one account through a `Signer`. It can sign once the account lists its `publicKey`. */
export class SignerKey {
  /** In hexadecimal. For P-256 it is the hash of `p256Key`. */
  readonly publicKey: string;
  /** The point and the counter of docs/spec/write.md in hexadecimal, or undefined for Ed25519. */
  readonly p256Key: string | undefined;
  private readonly point: Uint8Array;

  constructor(
    readonly account: string,
    private readonly signer: Signer,
  ) {
    const algorithm: string = signer.algorithm;
    this.point = new Uint8Array(signer.publicKey);
    if (algorithm === "Ed25519") {
      if (!isAccountKey(this.point)) rejectRequest(`publicKey of ${this.point.length} bytes is not an Ed25519 point of large order`);
      this.publicKey = bytesToHex(this.point);
      return;
    }
    if (algorithm !== "P-256") rejectRequest(`algorithm is ${JSON.stringify(algorithm)}, expected "Ed25519" or "P-256"`);
    if (this.point.length !== P256_KEY_BYTES || !p256.utils.isValidPublicKey(this.point, false))
      rejectRequest(`publicKey of ${this.point.length} bytes is not an uncompressed P-256 point of ${P256_KEY_BYTES} bytes`);
    // Each counter succeeds with probability 1/2.
    for (let counter = 0; ; counter++) {
      const p256Key = concatBytes(this.point, Uint8Array.of(counter));
      const hash = sha256(concatBytes(encodeUtf8("proofjoin p256 key\0"), p256Key));
      if (!isAccountKey(hash)) continue;
      this.publicKey = bytesToHex(hash);
      this.p256Key = bytesToHex(p256Key);
      return;
    }
  }

  /** Verifies the signature, because a replica refuses a whole request, with the writes of other sessions, for an invalid one. */
  async sign(message: Uint8Array): Promise<Uint8Array> {
    try {
      const returned = new Uint8Array(await this.signer.sign(Uint8Array.from(message)));
      const isP256 = this.p256Key !== undefined;
      const isDer = isP256 && returned.length !== SIGNATURE_BYTES;
      const signature = isDer ? p256.Signature.fromBytes(returned, "der").toBytes("compact") : returned;
      if (isP256 ? p256.verify(signature, message, this.point, { lowS: false }) : ed25519.verify(signature, message, this.point))
        return signature;
      throw new Error(`the signature is not valid for public key ${this.publicKey}`);
    } catch (cause) {
      throw new ProofjoinError("signer_failed", String(cause), { cause });
    }
  }
}

function isAccountKey(key: Uint8Array): boolean {
  try {
    return !ed25519.Point.fromBytes(key, true).isSmallOrder();
  } catch {
    return false;
  }
}
