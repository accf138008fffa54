import Foundation

/// Selects a page of the bundled schema, newest first, by exactly one of `topic`, `author` and `liked`.
public struct FeedQuery: Sendable {
  public var topic, author, viewer, cursor: String?
  public var liked: Bool
  public var limit: Int?

  public init(topic: String? = nil, author: String? = nil, liked: Bool = false, viewer: String? = nil, limit: Int? = nil, cursor: String? = nil) {
    (self.topic, self.author, self.liked, self.viewer, self.limit, self.cursor) = (topic, author, liked, viewer, limit, cursor)
  }

  var arguments: Members { ["topic": topic, "author": author, "liked": liked, "viewer": viewer, "limit": limit, "cursor": cursor] }
}

public struct Feed: Decodable, Sendable {
  public let posts: [Post]
  public let info: PageInfo
}

/// A nil join is a proven absence. A liked post that is `deleted` has only its `id`.
public final class Post: Decodable, Identifiable, Sendable {
  private enum CodingKeys: String, CodingKey {
    case id, deleted, owner, topic, text, quote, author, moderation, quoted
    case createdAt = "created_at"
    case likeCount = "like_count"
    case viewerLiked = "viewer_liked"
  }

  public let id: String
  public let owner, topic, text, quote: String?
  public let deleted, viewerLiked: Bool?
  public let createdAt: Date?
  public let likeCount: Int?
  public let author: Profile?
  public let moderation: Moderation?
  public let quoted: Post?
}

public struct Profile: Decodable, Sendable {
  public let owner, name, bio: String
}

public struct Moderation: Decodable, Sendable {
  public let label: Int64
  public let reason: String?
}

/// The writes of the bundled schema. Each keeps the fields that a cluster has added to it.
extension WriteOperation {
  public static func putProfile(owner: String, name: String, bio: String) -> Self {
    upsert("profiles", ["id": owner, "owner": owner, "name": name, "bio": bio])
  }

  public static func putPost(id: String, owner: String, topic: String, text: String, quote: String? = nil) -> Self {
    upsert("posts", ["id": id, "owner": owner, "topic": topic, "text": text, "quote": quote])
  }

  public static func deletePost(id: String) -> Self { delete("posts", ["id": id]) }

  public static func likePost(id: String, owner: String) -> Self { upsert("likes", ["owner": owner, "post": id]) }

  public static func unlikePost(id: String, owner: String) -> Self { delete("likes", ["owner": owner, "post": id]) }
}
