import Foundation

/// The verified result of a write that was applied.
public struct Receipt: Decodable, Sendable {
  private enum CodingKeys: String, CodingKey {
    case height, time, position
    case writeID = "write_id"
  }

  public let writeID: String
  public let height: UInt64
  public let time: Date
  public let position: Int
}

/// One step of an atomic write. docs/writes.md describes each kind, and who may apply it.
public struct WriteOperation: Encodable {
  private var members: Members

  private init(_ kind: String, _ collection: String, _ fields: Members) {
    members = ["kind": kind, "collection": collection, "fields": JSONObject(fields)]
  }

  private init(_ kind: String, owner: String, _ others: Members) { members = others.merging(["kind": kind, "owner": owner]) { $1 } }

  public func encode(to encoder: Encoder) throws { try JSONObject(members).encode(to: encoder) }

  public func ifAbsent() -> Self { withCondition("absent") }

  public func ifPresent() -> Self { withCondition("present") }

  /// `row` is the whole document as a query returned it, without its joins.
  public func ifUnchanged(_ row: some Encodable) -> Self { withCondition(["unchanged": row]) }

  private func withCondition(_ condition: some Encodable) -> Self {
    var copy = self
    copy.members["if"] = condition
    return copy
  }

  /// Creates or replaces a whole document.
  public static func put(_ collection: String, _ fields: Members) -> Self { Self("put", collection, fields) }

  /// Sets `fields` of an existing document, removes those that are `null`, and keeps the others.
  public static func update(_ collection: String, _ fields: Members) -> Self { Self("update", collection, fields) }

  /// `update` that also creates.
  public static func upsert(_ collection: String, _ fields: Members) -> Self { Self("upsert", collection, fields) }

  /// `upsert` that adds each int of `addends` to the stored one, or to 0.
  public static func increment(_ collection: String, _ addends: Members) -> Self { Self("increment", collection, addends) }

  public static func delete(_ collection: String, _ key: Members) -> Self { Self("delete", collection, key) }

  public static func takedown(_ collection: String, _ key: Members) -> Self { Self("takedown", collection, key) }

  public static func check(_ collection: String, _ key: Members) -> Self { Self("check", collection, key) }

  public static func createAccount(_ owner: String, keys: [String]) -> Self { Self("create_account", owner: owner, ["keys": keys]) }

  public static func addKeys(_ owner: String, keys: [String]) -> Self { Self("add_keys", owner: owner, ["keys": keys]) }

  public static func revokeKeys(_ owner: String, keys: [String]) -> Self { Self("revoke_keys", owner: owner, ["keys": keys]) }

  public static func replaceKeys(_ owner: String, keys: [String]) -> Self { Self("replace_keys", owner: owner, ["keys": keys]) }

  public static func setRecoveryKey(_ owner: String, key: String?) -> Self { Self("set_recovery_key", owner: owner, ["recovery_key": key]) }

  public static func deleteAccount(_ owner: String) -> Self { Self("delete_account", owner: owner, [:]) }
}
