import Foundation

/// An error of the SDK. Its `code` says what the caller can do about it; see docs/go-sdk.md and docs/offline.md.
public struct ProofjoinError: LocalizedError, Decodable {
  public enum Code: String, Decodable, Sendable {
    case conflict, unavailable, canceled
    case invalidRequest = "invalid_request"
    case invalidProof = "invalid_proof"
    case staleRoot = "stale_root"
    case clockSkew = "clock_skew"
    case notRetained = "not_retained"
    case upgradeRequired = "upgrade_required"
    case writeRejected = "write_rejected"
    case unknownOutcome = "unknown_outcome"
    case signerFailed = "signer_failed"
    case storageFailed = "storage_failed"
    case invalidStorage = "invalid_storage"
    case notCached = "not_cached"
    case outboxBlocked = "outbox_blocked"
    case outboxDiverged = "outbox_diverged"
  }

  public let code: Code
  public let message: String
  /// Set for `.writeRejected` and `.unknownOutcome`.
  public private(set) var writeId: String?
  /// Set for `.writeRejected`, such as `permission_denied`.
  public private(set) var reason: String?
  /// Nil stands for 0.
  public private(set) var operationIndex: Int?

  public var errorDescription: String? { message }
}

extension ProofjoinError {
  init(json: String) {
    let decoder = JSONDecoder()
    decoder.keyDecodingStrategy = .convertFromSnakeCase
    self = (try? decoder.decode(Self.self, from: Data(json.utf8))) ?? Self(code: .invalidRequest, message: json)
  }
}
