public struct OutboxEntry: Decodable, Sendable {
  public let sequence: UInt64
  public let label: String
}

public struct OutboxOutcome: Decodable, Sendable {
  private enum CodingKeys: String, CodingKey {
    case sequence, label, reason
    case operationIndex = "operation_index"
  }

  public let sequence: UInt64
  public let label: String
  /// Empty if the write was applied, and otherwise `canceled`, `damaged` or that of a rejection.
  public let reason: String
  public let operationIndex: Int
}

/// A durable queue of one account's writes, each of which takes effect at most once and in order. See docs/offline.md.
public struct Outbox: Sendable {
  let session: Session
  let account: String

  /// Stores one atomic write without a request, and returns its sequence number. `label` is the app's own, and is never sent.
  /// After a cancellation the entry may exist, and `listPending` then has it.
  @discardableResult
  public func enqueue(_ operations: [WriteOperation], label: String) async throws -> UInt64 {
    try await session.start("enqueue", ["account": account, "label": label, "operations": operations]).receiveValue()
  }

  public func listPending() async throws -> [OutboxEntry] { try await session.start("list_pending", ["account": account]).receiveValue() }

  /// Sends all entries. Each is removed after `handleOutcome` has returned for it. After an error, call this again.
  public func flush(key: Key, handleOutcome: (OutboxOutcome) async throws -> Void = { _ in }) async throws {
    let call = try session.start("flush", ["account": account], key: key)
    while let outcome = try await call.receiveNext(OutboxOutcome.self) { try await handleOutcome(outcome) }
  }

  /// Withdraws an entry, unless an earlier attempt has applied it. `flush` reports which.
  public func cancel(sequence: UInt64) async throws { try await run("cancel_entry", ["account": account, "sequence": sequence]) }

  /// Continues after `.outboxDiverged`. Pending entries that a copy of the storage has applied then apply again.
  public func restart() async throws { try await run("restart_outbox", ["account": account]) }

  /// Discards the outbox with its pending entries, also if it is damaged.
  public func delete() async throws { try await run("delete_outbox", ["account": account]) }

  private func run(_ method: String, _ arguments: Members) async throws {
    _ = try await session.start(method, arguments).receiveNext(Bool?.self)
  }
}
