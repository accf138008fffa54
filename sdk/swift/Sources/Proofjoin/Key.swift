import Foundation
import Mobile

#if canImport(CryptoKit)
  import CryptoKit
#endif

/// Signs the writes of one account. It can sign once the account lists its `publicKey`.
public struct Key: @unchecked Sendable {
  public let binding: MobileKey

  public var account: String { binding.account() }
  /// In hexadecimal.
  public var publicKey: String { binding.publicKey() }

  /// Creates a new Ed25519 key in memory.
  public init(account: String) { binding = MobileGenerateKey(account)! }

  public init(keyFile: String) throws { binding = try callBinding { MobileParseKey(keyFile, &$0) } }

  /// `publicKeyDER` is an X.509 SubjectPublicKeyInfo. `sign` runs on a background thread, and may block. A P-256 signature is in ASN.1 DER.
  public init(account: String, publicKeyDER: Data, sign: @escaping (Data) throws -> Data) throws {
    binding = try callBinding { MobileWrapSigner(account, publicKeyDER, ClosureSigner(sign), &$0) }
  }

  #if canImport(CryptoKit)
    public init(account: String, secureEnclaveKey key: SecureEnclave.P256.Signing.PrivateKey) throws {
      try self.init(account: account, publicKeyDER: key.publicKey.derRepresentation) { try key.signature(for: $0).derRepresentation }
    }
  #endif

  /// Returns the text of the key file of a key in memory, which is secret.
  public func format() -> String { binding.format() }
}

private final class ClosureSigner: NSObject, MobileSignerProtocol {
  private let closure: (Data) throws -> Data

  init(_ closure: @escaping (Data) throws -> Data) { self.closure = closure }

  func sign(_ message: Data?) throws -> Data { try closure(copyLentBytes(message)) }
}
