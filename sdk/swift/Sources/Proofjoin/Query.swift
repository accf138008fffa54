import Foundation

/// `template` is the text of a query file; see docs/queries.md. For the next page, set `cursor` to a `PageInfo.nextCursor`.
public struct Query {
  public var template: String
  public var parameters: Members
  public var limit: Int?
  public var offset: Int?
  public var cursor: String?

  public init(_ template: String, parameters: Members = [:], limit: Int? = nil, offset: Int? = nil, cursor: String? = nil) {
    (self.template, self.parameters, self.limit, self.offset, self.cursor) = (template, parameters, limit, offset, cursor)
  }

  var arguments: Members { ["template": template, "parameters": JSONObject(parameters), "limit": limit, "offset": offset, "cursor": cursor] }
}

/// How a page was proven.
public struct PageInfo: Decodable, Sendable {
  private enum CodingKeys: String, CodingKey {
    case height, certificate
    case rootTime = "root_time"
    case isCached = "cached"
    case responseBytes = "response_bytes"
    case hasMore = "has_more"
    case isTruncated = "truncated"
    case nextCursor = "next_cursor"
    case previousCursor = "previous_cursor"
  }

  public let height: UInt64
  public let rootTime: Date
  /// The verified certificate in hexadecimal, for `proofjoin witness`. It is empty for a cached page.
  public let certificate: String
  /// The page is from storage, and is not proven fresh.
  public let isCached: Bool
  public let responseBytes: Int
  public let hasMore: Bool
  /// An exclusion reached its scan limit.
  public let isTruncated: Bool
  /// Nil if it is proven that no rows follow.
  public let nextCursor: String?
  public let previousCursor: String
}

/// A verified answer.
public struct Page<Rows: Decodable>: Decodable {
  private enum CodingKeys: String, CodingKey { case page, siblings, info }

  public let rows: Rows
  public let info: PageInfo
  private let container: KeyedDecodingContainer<CodingKeys>

  public init(from decoder: Decoder) throws {
    container = try decoder.container(keyedBy: CodingKeys.self)
    rows = try container.decode(Rows.self, forKey: .page)
    info = try container.decode(PageInfo.self, forKey: .info)
  }

  /// `Siblings` has a property for each sibling of the query.
  public func decodeSiblings<Siblings: Decodable>(as type: Siblings.Type) throws -> Siblings { try container.decode(type, forKey: .siblings) }
}
