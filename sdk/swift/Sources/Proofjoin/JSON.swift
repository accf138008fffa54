import Foundation

/// The members of a JSON object, such as the fields of a document. `Optional.none` is `null`.
public typealias Members = [String: any Encodable]

struct JSONObject: Encodable {
  private struct Name: CodingKey {
    let stringValue: String
    var intValue: Int? { nil }

    init(stringValue: String) { self.stringValue = stringValue }
    init?(intValue: Int) { nil }
  }

  private let members: Members

  init(_ members: Members) { self.members = members }

  func encode(to encoder: Encoder) throws {
    var container = encoder.container(keyedBy: Name.self)
    for (name, value) in members { try container.encode(value, forKey: Name(stringValue: name)) }
  }
}

/// The exact text of a `json` field.
public struct JSONText: Codable, Hashable, Sendable {
  private enum CodingKeys: String, CodingKey { case text = "$json" }

  public let text: String

  public init(_ text: String) { self.text = text }
}

// A timestamp has microseconds, and Foundation's formatters keep only milliseconds.

func formatTimestamp(_ date: Date) -> String {
  let microseconds = (date.timeIntervalSince1970 * 1e6).rounded()
  let seconds = (microseconds / 1e6).rounded(.down)
  let whole = ISO8601DateFormatter().string(from: Date(timeIntervalSince1970: seconds)).dropLast()
  return whole + String(format: ".%06dZ", Int(microseconds - seconds * 1e6))
}

func parseTimestamp(_ text: String) throws -> Date {
  let parts = text.dropLast().split(separator: ".")
  guard let whole = parts.first.flatMap({ ISO8601DateFormatter().date(from: $0 + "Z") }) else {
    throw DecodingError.dataCorrupted(.init(codingPath: [], debugDescription: "\(text) is not an RFC 3339 time in UTC"))
  }
  return whole + (parts.dropFirst().first.flatMap { Double("0." + $0) } ?? 0)
}
