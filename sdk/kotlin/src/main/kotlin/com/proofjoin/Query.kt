package com.proofjoin

import kotlinx.serialization.SerialName
import kotlinx.serialization.Serializable
import kotlinx.serialization.json.JsonElement
import kotlinx.serialization.json.JsonPrimitive
import kotlinx.serialization.json.decodeFromJsonElement

/** [template] is the text of a query file; see docs/queries.md. For the next page, copy the query with a [PageInfo.nextCursor]. */
@Serializable
data class Query(
    val template: String,
    val parameters: Map<String, JsonElement> = emptyMap(),
    val limit: Int = 0,
    val offset: Long? = null,
    val cursor: String? = null,
) {
    fun bind(name: String, value: JsonElement): Query = copy(parameters = parameters + (name to value))

    fun bind(name: String, value: String): Query = bind(name, JsonPrimitive(value))

    fun bind(name: String, value: Long): Query = bind(name, JsonPrimitive(value))
}

/** How a page was proven. */
@Serializable
data class PageInfo(
    val height: Long,
    /** RFC 3339 in UTC. */
    @SerialName("root_time") val rootTime: String,
    /** The page is from storage, and is not proven fresh. */
    @SerialName("cached") val isCached: Boolean,
    @SerialName("response_bytes") val responseBytes: Int,
    @SerialName("has_more") val hasMore: Boolean,
    /** An exclusion reached its scan limit. */
    @SerialName("truncated") val isTruncated: Boolean,
    /** Null if it is proven that no rows follow. */
    @SerialName("next_cursor") val nextCursor: String?,
    @SerialName("previous_cursor") val previousCursor: String,
    /** The verified certificate in hexadecimal, for `proofjoin witness`. It is empty for a cached page. */
    val certificate: String = "",
)

/** A verified answer. [rows] is a list, a single row, `null` or a count, as the query says. */
@Serializable
data class Page(@SerialName("page") val rows: JsonElement, val siblings: Map<String, JsonElement> = emptyMap(), val info: PageInfo) {
    /** Ignores the fields that [T] lacks. */
    inline fun <reified T> decodeRows(): T = json.decodeFromJsonElement(rows)
}

/** The exact text of a `json` field. */
@Serializable
data class JsonText(@SerialName("\$json") val text: String)
