import { bls12_381 } from "@noble/curves/bls12-381.js";
import { ed25519 } from "@noble/curves/ed25519.js";
import { sha256 } from "@noble/hashes/sha2.js";
import { randomBytes } from "@noble/hashes/utils.js";

export type HashFunction = (data: Uint8Array) => Uint8Array;

/** The primitives that the SDK uses. An app may replace any of them with a native implementation. */
export interface CryptoProvider {
  /** Returns a new array. `data` is valid only during the call. A feed takes several hundred calls. */
  readonly sha256: HashFunction;
  /** Returns the RFC 8032 signature of `message` by the key with the 32-byte `seed`. */
  signEd25519(message: Uint8Array, seed: Uint8Array): Uint8Array | Promise<Uint8Array>;
  /**
   * FastAggregateVerify of the suite `BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_`. `publicKeys` are
   * distinct trusted points of G2, uncompressed and in hexadecimal. `signature` is untrusted: the result
   * is false unless it is a compressed point of the prime-order subgroup of G1 other than the identity.
   */
  verifyBls(publicKeys: readonly string[], message: Uint8Array, signature: Uint8Array): boolean | Promise<boolean>;
  getRandomBytes(length: number): Uint8Array;
}

const SIGNATURE_TAG = "BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";
const COORDINATE_DIGITS = 96;

type G1Point = typeof bls12_381.G1.Point.BASE;
type G2Point = typeof bls12_381.G2.Point.BASE;
type PairingLines = ReturnType<typeof bls12_381.utils.calcPairingPrecomputes>;

/** Returns the noble implementation, with the members of `overrides` in place of its own. */
export function createCryptoProvider(overrides: Partial<CryptoProvider> = {}): CryptoProvider {
  const verifier = new BlsVerifier();
  return {
    sha256: overrides.sha256?.bind(overrides) ?? sha256,
    signEd25519: overrides.signEd25519?.bind(overrides) ?? ((message, seed) => ed25519.sign(message, seed)),
    verifyBls: overrides.verifyBls?.bind(overrides) ?? verifier.verify.bind(verifier),
    getRandomBytes: overrides.getRandomBytes?.bind(overrides) ?? randomBytes,
  };
}

/** Keeps the last aggregate key, because consecutive certificates have mostly the same signers. */
class BlsVerifier {
  /** Invariant: `sum` is the sum of `signers`, and `sumLines`, if defined, belongs to `sum`. */
  private signers = new Set<string>();
  private sum = bls12_381.G2.Point.ZERO;
  private sumLines: PairingLines | undefined;
  private generatorLines: PairingLines | undefined;

  verify(publicKeys: readonly string[], message: Uint8Array, signature: Uint8Array): boolean {
    const signaturePoint = decodeSignature(signature);
    if (!signaturePoint) return false;
    this.updateSum(publicKeys);
    if (this.sum.is0()) return false;
    const { fields, utils } = bls12_381;
    this.sumLines ??= utils.calcPairingPrecomputes(this.sum);
    this.generatorLines ??= utils.calcPairingPrecomputes(bls12_381.G2.Point.BASE);
    const hashed = bls12_381.shortSignatures.hash(message, SIGNATURE_TAG).toAffine();
    const negated = signaturePoint.negate().toAffine();
    const product = bls12_381.millerLoopBatch([
      [this.sumLines, hashed.x, hashed.y],
      [this.generatorLines, negated.x, negated.y],
    ]);
    return fields.Fp12.eql(fields.Fp12.finalExponentiate(product), fields.Fp12.ONE);
  }

  private updateSum(publicKeys: readonly string[]): void {
    const signers = new Set(publicKeys);
    const added = publicKeys.filter((key) => !this.signers.has(key));
    const removed = [...this.signers].filter((key) => !signers.has(key));
    if (added.length + removed.length === 0) return;
    const addKey = (sum: G2Point, key: string) => sum.add(decodeTrustedKey(key));
    const { ZERO } = bls12_381.G2.Point;
    this.sum =
      added.length + removed.length < publicKeys.length
        ? added.reduce(addKey, this.sum).subtract(removed.reduce(addKey, ZERO))
        : publicKeys.reduce(addKey, ZERO);
    this.signers = signers;
    this.sumLines = undefined;
  }
}

function decodeSignature(signature: Uint8Array): G1Point | undefined {
  if (((signature[0] ?? 0) & 0xc0) !== 0x80) return undefined;
  try {
    // fromBytes checks the coordinate's range and the subgroup.
    return bls12_381.G1.Point.fromBytes(signature);
  } catch {
    return undefined;
  }
}

/** Skips the subgroup check, which costs milliseconds for each key and which the voters have done. */
function decodeTrustedKey(hex: string): G2Point {
  const readCoordinate = (index: number) => BigInt(`0x${hex.slice(index * COORDINATE_DIGITS, (index + 1) * COORDINATE_DIGITS)}`);
  return bls12_381.G2.Point.fromAffine({
    x: { c1: readCoordinate(0), c0: readCoordinate(1) },
    y: { c1: readCoordinate(2), c0: readCoordinate(3) },
  });
}
