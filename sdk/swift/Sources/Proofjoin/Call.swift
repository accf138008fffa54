import Foundation
import Mobile

/// A running method of the binding, which ends with its last reference or with the task that awaits it.
final class Call: Sendable {
  private let session: Session
  private let id: Int32

  init(session: Session, id: Int32) {
    self.session = session
    self.id = id
  }

  deinit { session.binding.cancel(id) }

  /// Returns nil at the end. Calling it acknowledges the previous value.
  func receiveNext<Value: Decodable>(_: Value.Type) async throws -> Value? {
    let (value, error): (String, String) = await withTaskCancellationHandler {
      await withCheckedContinuation { session.binding.next(id, listener: ContinuationListener($0)) }
    } onCancel: {
      session.binding.cancel(id)
    }
    if !error.isEmpty {
      try Task.checkCancellation()
      throw ProofjoinError(json: error)
    }
    if value.isEmpty { return nil }
    let decoder = JSONDecoder()
    decoder.dateDecodingStrategy = .custom { try parseTimestamp(String(from: $0)) }
    return .some(try decoder.decode(Value.self, from: Data(value.utf8)))
  }

  /// For a method that yields exactly one value, or fails.
  func receiveValue<Value: Decodable>() async throws -> Value { try await receiveNext(Value.self)! }

  func makeStream<Value: Decodable>() -> AsyncThrowingStream<Value, Error> {
    AsyncThrowingStream { try await self.receiveNext(Value.self) }
  }
}

private final class ContinuationListener: NSObject, MobileListenerProtocol {
  private let continuation: CheckedContinuation<(String, String), Never>

  init(_ continuation: CheckedContinuation<(String, String), Never>) { self.continuation = continuation }

  func onNext(_ valueJSON: String?, errorJSON: String?) { continuation.resume(returning: (valueJSON ?? "", errorJSON ?? "")) }
}

/// The binding passes Go's memory, which is valid only during the call. Assigning a `Data` does not copy its bytes.
func copyLentBytes(_ data: Data?) -> Data { data?.withUnsafeBytes { (bytes: UnsafeRawBufferPointer) in Data(bytes) } ?? Data() }

/// Converts the error of a synchronous function of the binding, which returns nil if it fails.
func callBinding<Value>(_ function: (inout NSError?) -> Value?) throws -> Value {
  var error: NSError?
  guard let value = function(&error), error == nil else { throw ProofjoinError(json: error?.localizedDescription ?? "") }
  return value
}
