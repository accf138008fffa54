import Foundation
import Mobile

#if canImport(FoundationNetworking)
  import FoundationNetworking
#endif

/// Keeps a session, its cached pages and its outboxes. `load` returns empty data for an absent name. The data of `save`
/// is valid only during that call.
public typealias Storage = MobileStorageProtocol

/// Fails while another session has `directory` open. It excludes the directory from the device's backups.
public func openDirectoryStorage(_ directory: URL) throws -> Storage {
  let storage = try callBinding { MobileOpenDirectoryStorage(directory.path, &$0) }
  #if canImport(Darwin)
    try (directory as NSURL).setResourceValue(true, forKey: .isExcludedFromBackupKey)
  #endif
  return storage
}

/// Deletes all of `storage` but its outboxes, after `.invalidStorage`, and closes it.
public func clearSession(_ storage: Storage) throws {
  _ = try callBinding { MobileClearSession(storage, &$0) ? true : nil }
}

/// Returns a new document id.
public func generateID() -> String { MobileGenerateID() }

/// The options of the Go SDK with the same names. Nil selects the default.
public struct Options: Encodable, Sendable {
  public var endpoints: [String]?
  public var maxAgeMs, timeoutMs, cacheBytes: Int?
  public var trustWallClock, preferVerifiedRoot, compressResponses: Bool?
  public var expectedSchema: String?

  public init() {}
}

/// Verified reads and writes of one user. Keep one for the life of the process. Each method throws `ProofjoinError`.
public final class Session: @unchecked Sendable {
  /// The three functions of docs/spec/mobile.md, which a React Native module forwards.
  public let binding: MobileSession

  /// Reads `storage`, and sends no request.
  public init(
    clusterJSON: String, storage: Storage? = nil, options: Options = Options(), configuration: URLSessionConfiguration = .ephemeral
  ) throws {
    let encoder = JSONEncoder()
    encoder.keyEncodingStrategy = .convertToSnakeCase
    let optionsJSON = String(decoding: try encoder.encode(options), as: UTF8.self)
    let transport = URLSessionTransport(configuration)
    binding = try callBinding { MobileOpen(clusterJSON, optionsJSON, storage, transport, &$0) }
  }

  deinit { close() }

  /// Ends all calls with `.canceled`, and closes the storage.
  public func close() { binding.close() }

  /// `Rows` is an array, an optional row or a count, as the query says.
  public func query<Rows>(_ query: Query, as _: Rows.Type = Rows.self) async throws -> Page<Rows> {
    try await start("query", query.arguments).receiveValue()
  }

  /// Returns the stored page of `query` without a request, or nil unless it is at most `maxAge` old.
  public func queryCached<Rows>(_ query: Query, maxAge: TimeInterval, as _: Rows.Type = Rows.self) async throws -> Page<Rows>? {
    try await readCached("query", query.arguments, maxAge)
  }

  /// Yields the page, and then the page again after each change.
  public func watch<Rows>(_ query: Query, as _: Rows.Type = Rows.self) throws -> AsyncThrowingStream<Page<Rows>, Error> {
    try start("watch", query.arguments).makeStream()
  }

  public func readFeed(_ query: FeedQuery) async throws -> Feed { try await start("feed", query.arguments).receiveValue() }

  public func readCachedFeed(_ query: FeedQuery, maxAge: TimeInterval) async throws -> Feed? {
    try await readCached("feed", query.arguments, maxAge)
  }

  public func watchFeed(_ query: FeedQuery) throws -> AsyncThrowingStream<Feed, Error> {
    try start("watch_feed", query.arguments).makeStream()
  }

  /// Applies `operations` atomically. After a cancellation the write may apply, and `listUnresolved` then has its id until `resolve`.
  @discardableResult
  public func write(_ operations: [WriteOperation], key: Key) async throws -> Receipt {
    try await start("write", ["operations": operations], key: key).receiveValue()
  }

  /// Returns the final outcome of a write after `.unknownOutcome`, as `write` does.
  public func resolve(writeID: String) async throws -> Receipt { try await start("resolve", ["write_id": writeID]).receiveValue() }

  public func listUnresolved() async throws -> [String] { try await start("list_unresolved", [:]).receiveValue() }

  /// The session must have storage.
  public func outbox(of account: String) -> Outbox { Outbox(session: self, account: account) }

  private func readCached<Value: Decodable>(_ method: String, _ arguments: Members, _ maxAge: TimeInterval) async throws -> Value? {
    let maxAgeMs = Int64(exactly: (1000 * maxAge).rounded()) ?? (maxAge > 0 ? .max : 0)
    do {
      return .some(try await start(method, arguments.merging(["cached_max_age_ms": maxAgeMs]) { $1 }).receiveValue())
    } catch let error as ProofjoinError where error.code == .notCached {
      return nil
    }
  }

  func start(_ method: String, _ arguments: Members, key: Key? = nil) throws -> Call {
    let encoder = JSONEncoder()
    encoder.dateEncodingStrategy = .custom { try formatTimestamp($0).encode(to: $1) }
    let text = String(decoding: try encoder.encode(JSONObject(arguments)), as: UTF8.self)
    return Call(session: self, id: binding.start(method, argumentsJSON: text, key: key?.binding))
  }
}
