package com.proofjoin

import kotlinx.serialization.SerialName
import kotlinx.serialization.Serializable
import kotlinx.serialization.json.JsonObject
import kotlinx.serialization.json.JsonPrimitive

/** Selects a page of the bundled schema, newest first, by exactly one of [topic], [author] and [liked]. */
@Serializable
data class FeedQuery(
    val topic: String = "",
    val author: String = "",
    val liked: Boolean = false,
    val viewer: String = "",
    val limit: Int = 0,
    val cursor: String? = null,
)

@Serializable
data class Feed(val posts: List<Post>, val info: PageInfo)

/** A null join is a proven absence. A liked post that [isDeleted] has only its [id]. */
@Serializable
data class Post(
    val id: String,
    @SerialName("deleted") val isDeleted: Boolean = false,
    val owner: String = "",
    val topic: String = "",
    val text: String = "",
    @SerialName("created_at") val createdAt: String = "",
    val quote: String? = null,
    @SerialName("like_count") val likeCount: Long = 0,
    @SerialName("viewer_liked") val viewerLiked: Boolean = false,
    val author: Profile? = null,
    val moderation: Moderation? = null,
    val quoted: Post? = null,
)

@Serializable
data class Profile(val owner: String, val name: String, val bio: String)

@Serializable
data class Moderation(val label: Long, val reason: String? = null)

/** The writes of the bundled schema. Each keeps the fields that a cluster has added to it. */
object Social {
    fun putProfile(owner: String, name: String, bio: String): Operation =
        Operation.upsert("profiles", buildFields("id" to owner, "owner" to owner, "name" to name, "bio" to bio))

    fun putPost(id: String, owner: String, topic: String, text: String, quote: String? = null): Operation =
        Operation.upsert("posts", buildFields("id" to id, "owner" to owner, "topic" to topic, "text" to text, "quote" to quote))

    fun deletePost(id: String): Operation = Operation.delete("posts", buildFields("id" to id))

    fun likePost(owner: String, postId: String): Operation = Operation.upsert("likes", buildFields("owner" to owner, "post" to postId))

    fun unlikePost(owner: String, postId: String): Operation = Operation.delete("likes", buildFields("owner" to owner, "post" to postId))

    private fun buildFields(vararg fields: Pair<String, String?>) = JsonObject(fields.toMap().mapValues { JsonPrimitive(it.value) })
}
